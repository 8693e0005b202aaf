//! The cluster's settings that change while it runs.
//!
//! The charter is one lattice, whose parts merge separately. Every edge keeps it on its disk, and
//! an administrator changes it by giving any edge a greater one. Only the layout needs more than
//! that: its versions are chosen by an [`election`], which a [`Steward`] conducts.
//!
//! To add a part, add a field that is a [`Lattice`], and a line to `merge`. It travels as postcard
//! between edges and as JSON over HTTP.

mod election;
mod roster;
mod seals;
mod steward;
mod trust;
mod versions;

use driftwood_lattice::Lattice;
pub use election::Election;
pub use roster::{Residence, Roster};
pub use seals::Seals;
use serde::{Deserialize, Serialize};
pub use steward::{Goal, LedgerCopy, Newcomer, Progress, Steward, StewardError, Testimony};
pub use trust::{Keys, Revocations};
pub use versions::{Proposal, Versions};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Layout, stored};

/// The cluster's settings. The default is empty, so a change may leave out the other parts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Charter {
    /// Which edges there are, and which keep each ledger.
    pub layout: Layout,
    /// Which machine holds each seat.
    pub roster: Roster,
    /// The vote on the next layout.
    pub election: Election,
    /// The application's SQL files.
    pub versions: Versions,
    /// The ledgers that count nothing more.
    pub seals: Seals,
    /// The keys and certificates that are good.
    pub keys: Keys,
    /// The subjects whose tokens are refused.
    pub revoked: Revocations,
    /// Rises whenever the whole cluster is restored from a backup.
    pub restoration: u64,
}

impl Charter {
    /// Equal for equal charters.
    pub fn digest(&self) -> u64 {
        xxh3_64(&stored::encode(self))
    }

    /// A number that grows whenever an edge comes, goes or moves.
    pub fn revision(&self) -> u64 {
        let replacements: u64 = self.roster.replaced().map(|(_, tenure)| tenure >> 32).sum();
        u64::from(self.layout.version()) + replacements
    }

    /// A digest of the parts on which the meaning of edges' messages rests.
    ///
    /// Edges of different eras tell each other nothing but their charters. So whatever an edge
    /// hears about a ledger or a subtree, it hears from one that has the same keepers in mind.
    /// Nor does it ever hear of a variable or a column that it does not know.
    pub fn era(&self) -> u64 {
        xxh3_64_with_seed(&stored::encode(&self.versions), self.seating())
    }

    /// A digest of the part of the era that says who keeps what.
    pub(crate) fn seating(&self) -> u64 {
        let replaced = Vec::from_iter(self.roster.replaced());
        xxh3_64(&stored::encode(&(&self.layout, replaced, &self.seals, self.restoration)))
    }
}

impl Lattice for Charter {
    fn merge(&mut self, other: &Self) -> bool {
        let is_restored = self.restoration < other.restoration;
        self.restoration = self.restoration.max(other.restoration);
        is_restored
            | self.layout.merge(&other.layout)
            | self.roster.merge(&other.roster)
            | self.versions.merge(&other.versions)
            | self.keys.merge(&other.keys)
            | self.revoked.merge(&other.revoked)
            | self.seals.merge(&other.seals)
            | self.election.merge_after(&self.layout, &other.election)
    }
}

impl From<Layout> for Charter {
    fn from(layout: Layout) -> Self {
        Self { layout, ..Self::default() }
    }
}
