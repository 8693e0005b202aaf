//! A device's updates, with where each write ends.
//!
//! A batch ends between two writes, and one that is too large for its link goes in [pieces](crate::batch_pieces).
//! A call that fits in no batch is refused. Up to storage version 10, each of its updates was a write of its own.
//!
//! Invariant: the ends are fixed when the call is made. So every copy of the folder sends the same writes.
//!
//! Two copies of a folder may make equal writes under one stamp. So a write can have a random *tag*, which is
//! added to the writer's hash. A keeper takes the writer's word for the hash at the end of a batch, and
//! works out those within it. So a tagged write ends its batch.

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
    /// Each tag, after the number of updates up to the end of its write.
    pub tags: Vec<(usize, u32)>,
}

impl Writes {
    /// One call's updates, as one write. `None` if they fit in no batch.
    pub fn of_call(updates: Vec<Update>) -> Option<Self> {
        let count = updates.len();
        let fits =
            Updates::pack(&updates).len() == count && wire::size(&updates) <= STORED_BYTES_MAX;
        let continued = (1..=count).map(|place| place < count).collect();
        fits.then_some(Self { continued, updates, tags: Vec::new() })
    }

    /// The tag of the write that ends after `count` updates, or else 0.
    pub fn tag_at(&self, count: usize) -> u32 {
        self.tags.iter().find(|(end, _)| *end == count).map_or(0, |&(_, tag)| tag)
    }

    /// How many of the first `count` updates are in whole writes.
    pub fn whole(&self, count: usize) -> usize {
        self.continued[..count].iter().rposition(|&goes_on| !goes_on).map_or(0, |last| last + 1)
    }

    /// The whole writes among the first `count` updates, as far as they fit in a batch. At least one.
    pub fn pack(&self, count: usize) -> Updates {
        let first = self.continued.iter().position(|&goes_on| !goes_on).map_or(0, |last| last + 1);
        let pack = |count| Updates::pack(&self.updates[..self.whole(count).max(first)]);
        let batch = pack(self.tags.first().map_or(count, |&(end, _)| end.min(count)));
        let is_whole = self.whole(batch.len()) == batch.len();
        let batch = if is_whole { batch } else { pack(batch.len()) };
        let tag = self.tag_at(batch.len());
        batch.in_writes(&self.continued).tagged(tag)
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
