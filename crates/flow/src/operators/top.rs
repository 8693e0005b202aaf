//! Top: the first rows in some order.
//!
//! Invariant: `shown` has the least `limit` of the rows, or all of them, and `waiting` has the rest.
//! Those are kept because any row may leave. Cost: logarithmic for each change, which moves at most
//! one other row.

use std::collections::{BTreeMap, btree_map::Entry};

use crate::{
    Row, SortKey,
    graph::{Batch, Operator, Pass, Sign},
    plan::Ranked,
};

pub(crate) struct Top {
    order: Vec<SortKey>,
    limit: u64,
    /// Each with how often it has been added.
    shown: BTreeMap<Ranked, u64>,
    waiting: BTreeMap<Ranked, u64>,
}

impl Top {
    pub fn new(order: &[SortKey], limit: u64) -> Self {
        Self { order: order.to_vec(), limit, shown: BTreeMap::new(), waiting: BTreeMap::new() }
    }

    fn apply(&mut self, row: Ranked, sign: Sign, output: &mut Batch<Row>) {
        let has_room = (self.shown.len() as u64) < self.limit;
        let is_shown = has_room || self.shown.last_key_value().is_some_and(|it| row <= *it.0);
        let rows = if is_shown { &mut self.shown } else { &mut self.waiting };
        let moved = match rows.entry(row) {
            Entry::Vacant(entry) => {
                assert_eq!(sign, Sign::Added, "removed before added");
                entry.insert_entry(1).key().row.clone()
            }
            Entry::Occupied(entry) if sign == Sign::Removed && *entry.get() == 1 => {
                entry.remove_entry().0.row
            }
            Entry::Occupied(mut entry) => {
                entry.insert(sign.applied_to(*entry.get()));
                return;
            }
        };
        if !is_shown {
            return;
        }
        output.push(moved, sign);
        if self.shown.len() as u64 > self.limit {
            let (last, count) = self.shown.pop_last().expect("there are too many");
            output.push(last.row.clone(), Sign::Removed);
            self.waiting.insert(last, count);
        } else if sign == Sign::Removed
            && let Some((next, count)) = self.waiting.pop_first()
        {
            output.push(next.row.clone(), Sign::Added);
            self.shown.insert(next, count);
        }
    }
}

impl Operator<Row> for Top {
    fn run(&mut self, pass: Pass<Row>) {
        for (row, sign) in pass.left.iter() {
            self.apply(Ranked::new(&self.order, row.clone()), sign, pass.output);
        }
    }
}
