//! Meter: passes rows on while the text that the next operator computes from them fits its room.
//!
//! Stored text is shared by all the rows that show it, but each computed text is a copy. So a few
//! rows, or the pairs of a small join, can take any amount of memory.
//!
//! Invariant: as for a join, it is suspended for what it holds now, and not for how it came to.
//! Cost: it keeps its input, though not the text, which it measures without building.

use crate::{
    Expr,
    graph::{Bag, Batch, Sign, Tuple},
};

pub(crate) struct Meter<T> {
    texts: Vec<Expr>,
    tuples: Bag<T>,
    pub rows: u64,
    /// Of the text that is computed from all the rows.
    pub bytes: u64,
    pub is_suspended: bool,
}

impl<T: Tuple> Meter<T> {
    /// `None` if none of `expressions` computes text.
    pub fn new<'a>(expressions: impl IntoIterator<Item = &'a Expr>) -> Option<Self> {
        let texts =
            Vec::from_iter(expressions.into_iter().filter(|it| it.computes_text()).cloned());
        let (tuples, rows, bytes, is_suspended) = Default::default();
        (!texts.is_empty()).then_some(Self { texts, tuples, rows, bytes, is_suspended })
    }

    /// Runs a pass, and says whether the meter was suspended at any point of it.
    pub fn run(&mut self, input: &Batch<T>, room_bytes: u64, output: &mut Batch<T>) -> bool {
        let mut keeps_up = !self.is_suspended;
        for (tuple, sign) in input.iter() {
            if self.count(tuple, sign) && keeps_up {
                output.push(tuple.clone(), sign);
                keeps_up = self.bytes <= room_bytes;
            }
        }
        if keeps_up && self.bytes <= room_bytes {
            return false;
        }
        if !self.is_suspended {
            // Take back what had been passed on before this pass, in place of half a pass.
            output.clear();
            input.iter().rev().for_each(|(tuple, sign)| _ = self.count(tuple, sign.opposite()));
            self.tuples.iter().for_each(|tuple| output.push(tuple.clone(), Sign::Removed));
            input.iter().for_each(|(tuple, sign)| _ = self.count(tuple, sign));
        }
        self.is_suspended = self.bytes > room_bytes;
        if !self.is_suspended {
            self.tuples.iter().for_each(|tuple| output.push(tuple.clone(), Sign::Added));
        }
        true
    }

    /// Counts a change, and says whether the tuple came or went by it.
    fn count(&mut self, tuple: &T, sign: Sign) -> bool {
        let has_moved = self.tuples.apply(tuple, sign);
        if has_moved {
            let bytes = self.texts.iter().map(|text| text.computed_bytes(tuple.row())).sum();
            (self.rows, self.bytes) =
                (sign.applied_to(self.rows), sign.applied_by(bytes, self.bytes));
        }
        has_moved
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Function, Row};

    /// The limit is crossed often, in either direction and within a pass.
    #[test]
    fn the_output_is_the_input_if_its_text_fits_and_else_nothing_whatever_came_before() {
        let twice = Expr::Call(Function::Concat, vec![Expr::Column(0), Expr::Column(0)]);
        let mut meter = Meter::new([&twice]).unwrap();
        let (mut lengths, mut shown) = (BTreeSet::new(), BTreeSet::new());
        let mut dice = crate::operators::dice();
        let row = |length: u64| Row::new(["x".repeat(length as usize).as_str().into()]);
        for _ in 0..2_000 {
            let (mut input, mut output) = (Batch::default(), Batch::default());
            for _ in 0..dice(6) {
                let length = dice(10);
                let is_new = !lengths.remove(&length) && lengths.insert(length);
                input.push(row(length), if is_new { Sign::Added } else { Sign::Removed });
            }
            let room_bytes = 40 + dice(10);
            meter.run(&input, room_bytes, &mut output);
            for (row, sign) in output.iter() {
                assert!(if sign == Sign::Added {
                    shown.insert(row.clone())
                } else {
                    shown.remove(row)
                });
            }
            let fits = 2 * lengths.iter().sum::<u64>() <= room_bytes;
            assert_eq!(meter.is_suspended, !fits);
            assert_eq!(shown, lengths.iter().filter(|_| fits).map(|&it| row(it)).collect());
        }
    }
}
