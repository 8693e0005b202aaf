//! Padding: what makes a left join of a join. It passes on the pairs, and adds each left row that
//! has none, followed by nulls.
//!
//! Its left input is the join's, and its right input the join's output.
//! Invariant: a row is padded while it has been added more often than removed, and has no pair.
//! Cost: constant for each change of either input.

use crate::{
    Row, Value,
    graph::{DenseMap, Operator, Pass, Sign},
};

pub(crate) struct Padding {
    left_width: usize,
    nulls: Vec<Value>,
    rows: DenseMap<Row, Counts>,
}

#[derive(Default)]
struct Counts {
    copies: u64,
    pairs: u64,
    is_padded: bool,
}

impl Padding {
    pub fn new(left_width: usize, right_width: usize) -> Self {
        Self { left_width, nulls: vec![Value::Null; right_width], rows: DenseMap::default() }
    }

    fn counts(&mut self, row: &Row) -> &mut Counts {
        if self.rows.get(row).is_none() {
            self.rows.insert_new(row.clone(), Counts::default());
        }
        self.rows.get_mut(row).expect("it is there now")
    }
}

impl Operator<Row> for Padding {
    fn run(&mut self, pass: Pass<Row>) {
        let mut touched = Vec::new();
        for (row, sign) in pass.left.iter() {
            let counts = self.counts(row);
            counts.copies = sign.applied_to(counts.copies);
            touched.push(row.clone());
        }
        for (pair, sign) in pass.right.iter() {
            let row = Row::new(pair[..self.left_width].iter().cloned());
            let counts = self.counts(&row);
            counts.pairs = sign.applied_to(counts.pairs);
            touched.push(row);
        }
        pass.output.append(pass.right);
        // Only now, so that a row which comes together with its partner is never padded.
        for row in touched {
            let Some(counts) = self.rows.get_mut(&row) else { continue };
            let is_padded = counts.copies > 0 && counts.pairs == 0;
            if std::mem::replace(&mut counts.is_padded, is_padded) != is_padded {
                let sign = if is_padded { Sign::Added } else { Sign::Removed };
                pass.output.push(Row::concat(&row, &self.nulls), sign);
            }
            if counts.copies == 0 && counts.pairs == 0 {
                self.rows.remove(&row);
            }
        }
    }
}
