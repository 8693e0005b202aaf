//! A peer's large edit is acknowledged as soon as it is on disk, and merged in the next turn.
//!
//! Its client waits for a second copy, and not for this edge's views. So the two edges derive at once.
//!
//! Invariant: the edit is merged before the next message, request or turn, and before any other edit or
//! checkpoint. Until then, all but the log and the acknowledgement are as if it had not come.

use bytes::Bytes;
use driftwood_flow::Catalog;

use super::{Edits, log::Origin};
use crate::{EdgeId, Storage};

/// The last entry of the log, which neither replica has yet.
pub(super) struct Unmerged {
    pub edit: Catalog,
    bytes: Bytes,
    /// No checkpoint was due before it, so one may wait a turn.
    pub puts_off_checkpoint: bool,
}

impl Edits {
    /// Stores a new `edit`, whose encoding is `bytes`, and has peers told of it.
    pub(super) fn log_unmerged(
        &mut self,
        from: EdgeId,
        edit: Catalog,
        bytes: Bytes,
        disk: &mut dyn Storage,
    ) {
        self.note_news(Some(from), &edit);
        self.publish_copied(disk);
        let puts_off_checkpoint = !self.log.is_checkpoint_due();
        self.record(Origin::Peer, &edit, &bytes, disk);
        self.unmerged = Some(Unmerged { edit, bytes, puts_off_checkpoint });
    }

    /// Merges the edit that is only in the log, if there is one.
    pub fn merge_logged(&mut self) {
        if let Some(Unmerged { edit, bytes, .. }) = self.unmerged.take() {
            self.merge_into_both(Origin::Peer, &edit, &bytes);
        }
    }

    pub fn has_unmerged(&self) -> bool {
        self.unmerged.is_some()
    }
}
