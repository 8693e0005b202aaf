//! A device's updates, with where each write ends.
//!
//! A batch ends between two writes, and one that is too large for its link goes in [pieces](crate::batch_pieces).
//! A call that fits in no batch is refused. Up to storage version 10, each of its updates was a write of its own.
//!
//! Invariant: the ends are fixed when the call is made. So every copy of the folder sends the same writes.

use crate::{Update, Updates, wire};

/// About the most that one batch of updates takes on a link that drops.
const SMALL_BATCH_BYTES: usize = 32 << 10;
/// The most that one write takes as it is stored. With its pages' own bytes, it must be within what is read for one batch.
const STORED_BYTES_MAX: usize = Updates::BYTES_MAX - (64 << 10);

#[derive(Default)]
pub(super) struct Writes {
    pub updates: Vec<Update>,
    /// For each update, whether the next belongs to the same write.
    pub continued: Vec<bool>,
}

impl Writes {
    /// One call's updates, as one write. `None` if they fit in no batch.
    pub fn of_call(updates: Vec<Update>) -> Option<Self> {
        let count = updates.len();
        let fits =
            Updates::pack(&updates).len() == count && wire::size(&updates) <= STORED_BYTES_MAX;
        fits.then(|| Self { continued: (1..=count).map(|place| place < count).collect(), updates })
    }

    /// How many of the first `count` updates are in whole writes.
    pub fn whole(&self, count: usize) -> usize {
        self.continued[..count].iter().rposition(|&goes_on| !goes_on).map_or(0, |last| last + 1)
    }

    /// The whole writes among the first `count` updates, as far as they fit in a batch. At least one.
    pub fn pack(&self, count: usize) -> Updates {
        let first = self.continued.iter().position(|&goes_on| !goes_on).map_or(0, |last| last + 1);
        let pack = |count| Updates::pack(&self.updates[..self.whole(count).max(first)]);
        let batch = pack(count);
        let is_whole = self.whole(batch.len()) == batch.len();
        if is_whole { batch } else { pack(batch.len()) }.in_writes(&self.continued)
    }
}

/// How many of the first `updates` a link that drops is trusted with at once. At least one.
pub(super) fn small_len(updates: &[Update]) -> usize {
    let mut bytes = 0;
    let has_room = |update: &&Update| {
        let before = bytes;
        bytes += wire::size(update);
        before < SMALL_BATCH_BYTES
    };
    updates.iter().take_while(has_room).count()
}
