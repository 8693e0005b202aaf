//! Which edges there are, and which of them keep each ledger.
//!
//! Layouts form one chain of versions: [`changes`] makes a successor, and a vote chooses among
//! successors. Seats move between edges, but a ledger's number, like an edge's, is never used again.

mod changes;
mod draft;
mod placement;

use std::{collections::BTreeSet, fmt};

pub(crate) use draft::Draft;
use driftwood_lattice::Lattice;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// A seat in the cluster. Seats move between machines, and are numbered from 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct EdgeId(pub u16);

/// A ledger: the place where some devices' updates are counted. Numbered from 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LedgerId(pub u16);

/// The edges, and the keepers of each ledger. Of two layouts, the later version wins.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Layout {
    version: u32,
    /// By ledger, the longest-serving first.
    keepers: Vec<Vec<EdgeId>>,
    /// Keepers that may not have their ledger yet.
    arriving: BTreeSet<(LedgerId, EdgeId)>,
    /// Keepers that stay only until those have it.
    leaving: BTreeSet<(LedgerId, EdgeId)>,
    /// By seat.
    members: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Member {
    stage: Stage,
    /// Empty if the edge names none.
    domain: String,
}

/// Where an edge is in its life. It passes through these in the order of their numbers, but that
/// one which serves may be away for a time.
///
/// They are stored by their places in this list, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It has a seat, but is given no ledger until it is known to run.
    Joining = 1,
    /// It may keep ledgers.
    Serving = 2,
    /// It keeps its ledgers until other edges have them.
    Retiring = 3,
    /// It has handed over, or has been given up. If it runs, it hands over what it still holds.
    Retired = 5,
    /// It keeps nothing and serves nobody, but may still have the last copy of something.
    HandingOver = 4,
    /// It was silent for so long that its ledgers went to others. It is in no quorum until it returns.
    Away = 0,
}

/// A layout, or a change of one, that cannot be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// There are more edges or ledgers than can be numbered.
    #[error("a cluster has at most 65,535 edges and ledgers, retired ones included")]
    TooLarge,
    /// A ledger has the wrong keepers.
    #[error("ledger {0} needs keepers that are different edges, neither joining nor retired")]
    Keepers(LedgerId),
    /// The seat is not one of the cluster's.
    #[error("the cluster has no edge {0}")]
    NoSuchEdge(EdgeId),
    /// Nobody would be left to keep the ledgers.
    #[error("edge {0} is the last that serves; add another first")]
    LastEdge(EdgeId),
}

impl Layout {
    /// How many edges keep each ledger, in a cluster of at least that many, while no seat moves.
    pub const KEEPERS: u16 = 3;

    /// Consecutive edges in threes. The last ledger makes up its number from the edges before it.
    pub fn for_edges(edges: u16) -> Self {
        let edges = edges.max(1);
        let size = edges.min(Self::KEEPERS);
        let ledger = |first: u16| (first..first + size).map(EdgeId).collect();
        let firsts = (0..edges).step_by(size.into()).map(|first| first.min(edges - size));
        let members = vec![Member { stage: Stage::Serving, domain: String::new() }; edges.into()];
        Self { keepers: firsts.map(ledger).collect(), members, ..Self::default() }
    }

    /// A first layout for edges in these failure domains. An empty name is no domain.
    pub fn for_domains(domains: Vec<String>) -> Result<Self, LayoutError> {
        let edges = u16::try_from(domains.len()).map_err(|_| LayoutError::TooLarge)?;
        if domains.iter().all(String::is_empty) {
            return Ok(Self::for_edges(edges));
        }
        let members = domains.into_iter().map(|domain| Member { stage: Stage::Serving, domain });
        let layout = Self { members: members.collect(), ..Self::default() };
        Ok(Self { keepers: placement::place(&layout), ..layout })
    }

    /// How many changes have led to this layout.
    pub fn version(&self) -> u32 {
        self.version
    }

    /// How many seats there are, those of retired edges included.
    pub fn edge_count(&self) -> u16 {
        self.members.len() as u16
    }

    /// Every edge that has not retired.
    pub fn edges(&self) -> impl Iterator<Item = EdgeId> + use<> {
        let seats = (0..self.edge_count()).map(EdgeId);
        Vec::from_iter(seats.filter(|&edge| !self.is_retired(edge))).into_iter()
    }

    /// `None` if there is no such edge.
    pub fn stage(&self, edge: EdgeId) -> Option<Stage> {
        self.members.get(usize::from(edge.0)).map(|member| member.stage)
    }

    /// Whether `edge` has retired, though it may still be handing over.
    pub fn is_retired(&self, edge: EdgeId) -> bool {
        self.stage(edge) >= Some(Stage::HandingOver)
    }

    /// The edges that have a seat, and have yet to be admitted.
    pub(crate) fn joining(&self) -> impl Iterator<Item = EdgeId> {
        self.edges().filter(|&edge| self.stage(edge) == Some(Stage::Joining))
    }

    /// The retired edges that have neither handed over nor been given up.
    pub fn handing_over(&self) -> impl Iterator<Item = EdgeId> {
        let seats = (0..self.edge_count()).map(EdgeId);
        seats.filter(|&edge| self.stage(edge) == Some(Stage::HandingOver))
    }

    /// The failure domain of `edge`, if it names one.
    pub fn domain(&self, edge: EdgeId) -> Option<&str> {
        let member = self.members.get(usize::from(edge.0))?;
        Some(member.domain.as_str()).filter(|domain| !domain.is_empty())
    }

    /// Whether two edges are known to fail together.
    pub fn share_domain(&self, one: EdgeId, other: EdgeId) -> bool {
        self.domain(one).is_some_and(|domain| self.domain(other) == Some(domain))
    }

    /// Every ledger.
    pub fn ledgers(&self) -> impl ExactSizeIterator<Item = LedgerId> + use<> {
        (0..self.keepers.len() as u16).map(LedgerId)
    }

    /// The keepers of `ledger`: none, if there is no such ledger.
    pub fn keepers(&self, ledger: LedgerId) -> &[EdgeId] {
        self.keepers.get(usize::from(ledger.0)).map_or(&[], Vec::as_slice)
    }

    /// The ledgers that `edge` keeps.
    pub fn ledgers_of(&self, edge: EdgeId) -> impl Iterator<Item = LedgerId> + '_ {
        self.ledgers().filter(move |&ledger| self.keepers(ledger).contains(&edge))
    }

    /// The ledgers that `edge` keeps, or if it keeps none, one whose keepers it takes for its mates.
    pub fn ledgers_near(&self, edge: EdgeId) -> Vec<LedgerId> {
        let kept = Vec::from_iter(self.ledgers_of(edge));
        if kept.is_empty() { vec![LedgerId(edge.0 % self.keepers.len() as u16)] } else { kept }
    }

    /// Whether `edge` is the only keeper in the cluster, so that its one disk counts as safe.
    pub fn is_alone(&self, edge: EdgeId) -> bool {
        self.keepers.iter().all(|keepers| keepers == &[edge])
    }

    fn check(&self) -> Result<(), LayoutError> {
        if self.keepers.len().max(self.members.len()) > usize::from(u16::MAX) {
            return Err(LayoutError::TooLarge);
        }
        if self.keepers.is_empty() && *self != Self::default() {
            return Err(LayoutError::Keepers(LedgerId(0)));
        }
        let may_keep =
            |&edge: &EdgeId| matches!(self.stage(edge), Some(Stage::Serving | Stage::Retiring));
        let is_wrong = |&ledger: &LedgerId| {
            let keepers = self.keepers(ledger);
            self.staying(ledger).next().is_none()
                || BTreeSet::from_iter(keepers).len() != keepers.len()
                || !keepers.iter().all(may_keep)
        };
        self.ledgers().find(is_wrong).map_or(Ok(()), |ledger| Err(LayoutError::Keepers(ledger)))
    }
}

impl Lattice for Layout {
    fn merge(&mut self, other: &Self) -> bool {
        let is_later = *other > *self;
        if is_later {
            self.clone_from(other);
        }
        is_later
    }
}

impl Serialize for Layout {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Layout {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let layout = Self::deserialize(deserializer)?;
        layout.check().map_err(D::Error::custom).map(|()| layout)
    }
}

impl fmt::Display for EdgeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stored;

    #[test]
    fn every_size_of_cluster_gets_a_valid_layout() {
        for edges in (1..40).chain([300, 1000]) {
            let layout = Layout::for_edges(edges);
            assert_eq!(stored::decode(&stored::encode(&layout)), Ok(layout));
        }
    }

    #[test]
    fn a_ledger_with_one_keeper_twice_is_refused() {
        let mut layout = Layout::for_edges(4);
        layout.keepers[1] = [3, 3, 0].map(EdgeId).to_vec();
        assert_eq!(layout.check(), Err(LayoutError::Keepers(LedgerId(1))));
        assert!(stored::decode::<Layout>(&stored::encode(&layout)).is_err());
    }
}
