//! What an exporter and an edge say to each other. A later release may put further values after each
//! message, and they are ignored.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{ExportError, Offset};
use crate::{LedgerId, WireError, stored};

/// A database that is exported to. It stores this of itself, and each edge stores the last that it was told.
///
/// An edge drops what one destination has committed, so a second would get only part. Each edge therefore
/// serves one. A new destination asks with generation 0, which claims the edges that are free and is given
/// nothing. It takes generation 1 once a majority of the edges are its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    /// Drawn at random when the database is first exported to.
    pub id: u64,
    /// A greater one takes an edge over from another destination.
    pub generation: u64,
    /// The [number](super::Series) of its latest commit, or 0. An edge stores that of a commit which has
    /// all that the edge has dropped, so a database that lacks that commit has gone back.
    pub commits: u64,
}

impl Destination {
    pub(crate) fn supersedes(self, other: Self) -> bool {
        self.generation > other.generation
            || (self.id, self.generation) == (other.id, other.generation)
                && self.commits > other.commits
    }

    /// Checks that the edge which sent `page` serves this destination, and knows of no later commit.
    /// Only the destination's [series](super::Series) tell whether it still has an earlier one.
    pub fn check(self, page: &Page) -> Result<(), ExportError> {
        if page.destination.id != self.id {
            Err(ExportError::OtherDestination)
        } else if page.destination.supersedes(self) {
            Err(ExportError::WentBack)
        } else {
            Ok(())
        }
    }
}

/// "I have committed this. Drop it, and send what follows."
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainRequest {
    /// As of that commit.
    pub destination: Destination,
    /// From the page that was committed. The default covers nothing.
    pub receipt: Receipt,
}

/// Where a page ends in each of its edge's logs. It is good only in the run of the edge that gave it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// It is another number after each start of the edge.
    pub run: u64,
    pub(crate) offsets: BTreeMap<LedgerId, Offset>,
}

/// The oldest entries of one edge's spool.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// The one that the edge serves. Any other is sent no entries.
    pub destination: Destination,
    pub(crate) entries: Vec<(LedgerId, Bytes)>,
    /// For the next request, once the entries are committed.
    pub receipt: Receipt,
    /// Whether the spool has later entries.
    pub has_more: bool,
    /// What is still to reach a spool.
    pub backlog: Backlog,
    /// It changes when the cluster's edges or its SQL files do.
    pub charter_digest: u64,
}

/// How far folding has come at an edge, in its present run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// How many batches it has received.
    pub received: u64,
    /// How many of them came before the first that is not folded.
    pub folded: u64,
}

/// What waits for the exporter at one edge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExportStatus {
    /// Updates to exported tallies.
    pub updates: u64,
    /// What the spool takes on disk.
    pub bytes: u64,
    /// The oldest entry has waited at least this long. It counts from the edge's start at most.
    pub waited_ms: u64,
}

impl DrainRequest {
    /// The request as bytes.
    pub fn encode(&self) -> Bytes {
        stored::encode(self)
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        stored::decode_padded(bytes)
    }
}

impl Page {
    /// The same without its entries, as if of `generation`. To commit that only checks for lost commits.
    #[must_use]
    pub fn bare(&self, generation: u64) -> Self {
        let destination = Destination { generation, ..self.destination };
        Self { destination, entries: Vec::new(), ..self.clone() }
    }

    /// Whether it has no entries.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The page as bytes.
    pub fn encode(&self) -> Bytes {
        stored::encode(self)
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        stored::decode_padded(bytes)
    }
}
