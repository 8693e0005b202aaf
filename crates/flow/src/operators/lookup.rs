//! Lookup: each row, followed by what a tally holds under its key.
//!
//! Invariant: rises are applied to the rows already here before rows come or go, so a row always
//! leaves with the value that it was last put out with. Cost: a row for each row that a rise touches.

use driftwood_lattice::Level;

use crate::{
    Expr, Key, RelationId, Row, TallyKind,
    graph::{Index, Operator, Pass},
};

pub(crate) struct Lookup {
    tally: RelationId,
    kind: TallyKind,
    key: Vec<Expr>,
    rows: Index<Key, Row>,
}

impl Lookup {
    pub fn new(tally: RelationId, kind: TallyKind, key: &[Expr]) -> Self {
        Self { tally, kind, key: key.to_vec(), rows: Index::default() }
    }

    fn extended(&self, row: &Row, level: Level) -> Row {
        Row::concat(row, &[self.kind.value(level)])
    }
}

impl Operator<Row> for Lookup {
    fn run(&mut self, pass: Pass<Row>) {
        for rise in pass.rises.iter().filter(|rise| rise.tally == self.tally) {
            for row in self.rows.get(&rise.key) {
                let (before, after) =
                    (self.extended(row, rise.before), self.extended(row, rise.after));
                pass.output.replace(Some(before), Some(after));
            }
        }
        for (row, sign) in pass.left.iter() {
            let key = Expr::eval_key(&self.key, row);
            if self.rows.apply(&key, row, sign) {
                pass.output.push(Row::concat(row, &[pass.tallies.value(self.tally, &key)]), sign);
            }
        }
    }
}
