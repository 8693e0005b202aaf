//! The writes that a ledger's keeper may lack though they are safe, by name, so that a backup can find them all.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftwood_lattice::{DotSet, Lattice};
use serde::{Deserialize, Serialize};

use super::Edge;
use crate::{LedgerId, WireError, batch::BatchId, stored};

/// Some edits, and some batches that are not folded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    edits: DotSet,
    batches: BTreeSet<BatchId>,
}

impl Holdings {
    /// Whether it names nothing.
    pub fn is_empty(&self) -> bool {
        self.edits.is_empty() && self.batches.is_empty()
    }

    /// Adds those of `other`.
    pub fn add(&mut self, other: &Self) {
        self.edits.merge(&other.edits);
        self.batches.extend(&other.batches);
    }

    /// The edits, and the batches of `ledgers`.
    #[must_use]
    pub fn for_keeper_of(&self, ledgers: &[LedgerId]) -> Self {
        let batches = self.batches.iter().filter(|id| ledgers.contains(&id.ledger));
        Self { edits: self.edits.clone(), batches: batches.copied().collect() }
    }

    /// Those that `other` lacks. An edge may have merged several batches of one writer.
    #[must_use]
    pub fn without(&self, other: &Self) -> Self {
        let is_in_other = |id: &BatchId| {
            let first = BatchId { after: 0, last: 0, digest: None, ..*id };
            let of_writer = |it: &&BatchId| (it.ledger, it.writer) == (id.ledger, id.writer);
            other.batches.contains(id)
                || (other.batches.range(first..).take_while(of_writer))
                    .any(|it| it.run().covers(id.run()))
        };
        let batches = self.batches.iter().filter(|id| !is_in_other(id)).copied().collect();
        Self { edits: self.edits.difference(&other.edits), batches }
    }

    /// As bytes.
    pub fn encode(&self) -> Bytes {
        stored::encode(self)
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        stored::decode(bytes)
    }
}

impl Edge {
    /// Its edits, and the batches that it holds.
    pub fn holdings(&self) -> Holdings {
        let edits = self.replica().catalog().seen().clone();
        Holdings { edits, batches: self.state.ledgers.held().collect() }
    }

    /// Those of `wanted` that it has, as a keeper: a batch counts also once it is folded.
    pub fn holdings_among(&self, mut wanted: Holdings) -> Holdings {
        wanted.batches.retain(|&id| self.state.ledgers.has(id));
        Holdings { edits: self.replica().catalog().seen().clone(), ..wanted }
    }
}
