//! The changes that pass along one edge of a graph.
//!
//! Invariant: they are in an order in which they could have happened: nothing is removed more
//! often than it has been added. So there are no weights to multiply, and no batch is ever sorted.
//! A tuple may be added twice; operators with state count it, and treat their inputs as sets.

use super::PASS_CHANGES_MAX;

/// A sequence of additions and removals.
#[derive(Debug)]
pub(crate) struct Batch<T>(Vec<(T, Sign)>);

/// Which way a change goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sign {
    Added,
    Removed,
}

impl Sign {
    /// `count` after one change of this sign.
    pub fn applied_to(self, count: u64) -> u64 {
        self.applied_by(1, count)
    }

    /// `total` after a change of this sign by `amount`.
    pub fn applied_by(self, amount: u64, total: u64) -> u64 {
        if self == Self::Added { total + amount } else { total - amount }
    }

    pub fn opposite(self) -> Self {
        if self == Self::Added { Self::Removed } else { Self::Added }
    }
}

impl<T: Clone + Eq> Batch<T> {
    /// Appends a change, or cancels the last if this undoes it. That is what stops an update of a
    /// column at the first operator that drops the column.
    pub fn push(&mut self, tuple: T, sign: Sign) {
        if self.0.pop_if(|(last, last_sign)| *last_sign != sign && *last == tuple).is_none() {
            self.0.push((tuple, sign));
        }
    }

    /// Removes `before` and adds `after`.
    pub fn replace(&mut self, before: Option<T>, after: Option<T>) {
        before.into_iter().for_each(|tuple| self.push(tuple, Sign::Removed));
        after.into_iter().for_each(|tuple| self.push(tuple, Sign::Added));
    }

    pub fn append(&mut self, other: &Self) {
        self.0.extend_from_slice(&other.0);
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&T, Sign)> {
        self.0.iter().map(|(tuple, sign)| (tuple, *sign))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it is time to run it.
    pub fn is_full(&self) -> bool {
        self.0.len() >= PASS_CHANGES_MAX
    }

    /// Empties it, and gives back the room that an unusually large pass took.
    pub fn clear(&mut self) {
        self.0.clear();
        self.0.shrink_to(2 * PASS_CHANGES_MAX);
    }
}

impl<T> Default for Batch<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}
