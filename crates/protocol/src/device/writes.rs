//! A device's updates, with where each write ends.
//!
//! A batch ends between two writes, so a write must fit in any batch, even on a link that drops. In a
//! call that is larger, each update is a write of its own.
//!
//! Invariant: the ends are fixed when the call is made. So every copy of the folder sends the same writes.

use driftwood_flow::App;

use super::allowance;
use crate::{Update, Updates, wire};

/// About the most that one batch of updates takes on a link that drops.
const SMALL_BATCH_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Writes {
    pub updates: Vec<Update>,
    /// For each update, whether the next belongs to the same write.
    pub continued: Vec<bool>,
}

impl Writes {
    /// One call's updates: one write, if `role` may send that in a small batch under each of the `apps`.
    pub fn of_call(updates: Vec<Update>, apps: [&App; 2], role: &str) -> Self {
        let count = updates.len();
        let fits = |app| allowance::fitting(app, role, &updates) == count;
        let is_one = count > 1 && small_len(&updates) == count && apps.into_iter().all(fits);
        Self { continued: (1..=count).map(|place| is_one && place < count).collect(), updates }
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
