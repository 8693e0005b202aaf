//! What a spool holds. An entry is stored, copied between keepers and sent to the exporter in one form.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{WriterId, ranges::Runs, stored};

/// The updates of one writer that a keeper has folded in one step.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// How many of them are exported. It comes first, so that it can be read alone.
    pub updates: u64,
    pub writer: WriterId,
    /// All of them, exported or not. So a writer's mark at the destination is nearly always one range.
    pub stamps: Runs,
    /// One, or none if no update is exported. A clone's twins are several, under the same stamps.
    pub parts: Vec<Part>,
}

/// A batch, as its writer sent it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    /// How many of the writer's updates come before it.
    pub after: u64,
    /// The updates that the keeper has counted from it.
    pub counted: Runs,
    /// Encoded [`Updates`](crate::Updates).
    pub body: Bytes,
}

/// A place in a spool, as the amount that lies before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offset {
    pub entries: u64,
    pub bytes: u64,
    pub updates: u64,
}

impl Offset {
    /// The place after one more encoded entry.
    #[must_use]
    pub fn after(self, entry: &[u8]) -> Self {
        let updates = stored::decode_front(entry).map_or(0, |(updates, _)| updates);
        Self {
            entries: self.entries.saturating_add(1),
            bytes: self.bytes.saturating_add(entry.len() as u64),
            updates: self.updates.saturating_add(updates),
        }
    }

    pub fn covers(self, other: Self) -> bool {
        self.entries >= other.entries && self.bytes >= other.bytes && self.updates >= other.updates
    }

    /// The amount between `start`, which it must cover, and here.
    #[must_use]
    pub fn since(self, start: Self) -> Self {
        Self {
            entries: self.entries - start.entries,
            bytes: self.bytes - start.bytes,
            updates: self.updates - start.updates,
        }
    }
}
