//! Edits that were committed with a read token, and must show nowhere without what that stands for.
//!
//! The committing edge has reached the token, and an edge [fetches](super::fetching) an edit only after
//! those that its peer had before. But totals spread apart from edits, and more slowly. So an edit that
//! follows counts goes to a peer only in an [answer](crate::edge::catch_up), which has the totals too.
//!
//! Invariant: an edge that shows such an edit shows all the totals of the edge that it came from.
//! Cost: such an edit takes a comparison of totals at each hop. A record of one dot for each author.

use driftwood_lattice::{DotRun, DotSet, Lattice};

use crate::{OpenError, ReadToken, Storage, storage::Space, stored};

/// What a write must not overtake.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum Order {
    #[default]
    Free,
    /// These edits, which are all that the token stands for.
    AfterListed(Box<DotSet>),
    /// The edits that its edge has.
    AfterEdits,
    /// Those, and its totals.
    AfterCounts,
}

impl Order {
    /// A batch carries a token's dots up to this many runs.
    const LISTED_RUNS_MAX: usize = 2048;

    pub fn after(token: &ReadToken) -> Self {
        if token.has_counts() {
            Self::AfterCounts
        } else if token.more.edits.is_some() || token.seen.runs().len() > Self::LISTED_RUNS_MAX {
            Self::AfterEdits
        } else {
            Self::AfterListed(token.seen.clone().into())
        }
    }
}

/// The edits that follow counts. Each author's earlier ones are taken to do so too, which keeps the set short.
pub(in crate::edge) struct AfterCounts(DotSet);

fn key() -> Vec<u8> {
    Space::Edge.key(&[b"edits after counts"])
}

impl AfterCounts {
    pub fn open(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let dots = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        Ok(Self(dots.map_err(|_| OpenError::Damaged("order of edits"))?.unwrap_or_default()))
    }

    pub fn note(&mut self, dots: &DotSet, disk: &mut dyn Storage) {
        if self.0.merge(&dots.runs().map(|it| DotRun { first: 1, ..it }).collect()) {
            disk.put(&key(), &stored::encode(&self.0));
        }
    }

    pub fn among(&self, dots: &DotSet) -> DotSet {
        self.0.intersection(dots)
    }
}
