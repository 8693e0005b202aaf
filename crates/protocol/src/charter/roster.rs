//! Which machine holds each seat, and where it is reached.

use std::collections::BTreeMap;

use driftwood_lattice::Lattice;
use serde::{Deserialize, Serialize};

use crate::EdgeId;

/// Each seat's member record. The later tenure wins, so replacing a machine needs no vote, and works
/// however many edges are dead.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Roster(BTreeMap<EdgeId, MemberRecord>);

/// One machine's stay in a seat.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MemberRecord {
    /// 0 for the first machine in the seat, and greater for each that replaces it.
    pub tenure: u64,
    /// `host:port` for devices and other clients.
    pub client: String,
    /// `host:port` for other edges.
    pub peer: String,
}

impl MemberRecord {
    /// A seat comes to this by 65,536 replacements, or by a stolen edge's lie.
    pub const FIRST_RESERVED: u64 = 1 << 48;

    /// Whether only the CA's endorsement can give a seat this tenure. Lesser ones need none, since
    /// earlier versions made them without, and edges that differ on a tenure do not talk.
    pub fn is_reserved(&self) -> bool {
        self.tenure >= Self::FIRST_RESERVED
    }
}

impl Roster {
    /// Where `edge` is.
    pub fn get(&self, edge: EdgeId) -> Option<&MemberRecord> {
        self.0.get(&edge)
    }

    /// Every seat that has a member record, in order.
    pub fn iter(&self) -> impl Iterator<Item = (EdgeId, &MemberRecord)> {
        self.0.iter().map(|(&edge, member)| (edge, member))
    }

    /// Whether it has one edge, with no port for others. No other edge has a copy of such a roster.
    pub fn is_portless(&self) -> bool {
        self.0.len() == 1 && self.0.values().all(|it| !it.client.is_empty() && it.client == it.peer)
    }

    /// The tenure of the machine that holds the seat.
    pub fn tenure(&self, edge: EdgeId) -> u64 {
        self.get(edge).map_or(0, |member| member.tenure)
    }

    /// A tenure that ends the present one. `entropy` sets apart two replacements that know nothing
    /// of each other, so that one of them ends the other too.
    pub fn next_tenure(&self, edge: EdgeId, entropy: u32) -> u64 {
        ((self.tenure(edge) >> 32) + 1) << 32 | u64::from(entropy)
    }

    /// Whether the machine that holds the seat came directly after the one of `tenure`.
    pub(crate) fn is_successor(&self, edge: EdgeId, tenure: u64) -> bool {
        self.tenure(edge) >> 32 == (tenure >> 32) + 1
    }

    /// Merges one seat's member record, and says whether it was news.
    pub fn raise(&mut self, edge: EdgeId, member: &MemberRecord) -> bool {
        let is_later = self.get(edge).is_none_or(|known| known < member);
        if is_later {
            self.0.insert(edge, member.clone());
        }
        is_later
    }

    /// The part of it that `is_kept`.
    pub(super) fn only(&self, is_kept: impl Fn(EdgeId, &MemberRecord) -> bool) -> Self {
        let kept = self.iter().filter(|&(edge, it)| is_kept(edge, it));
        kept.map(|(edge, it)| (edge, it.clone())).collect()
    }

    /// The seats whose first machine has been replaced, with their tenures.
    pub(super) fn replaced(&self) -> impl Iterator<Item = (EdgeId, u64)> {
        self.iter().map(|(edge, it)| (edge, it.tenure)).filter(|&(_, tenure)| tenure > 0)
    }
}

impl Lattice for Roster {
    fn merge(&mut self, other: &Self) -> bool {
        other.iter().filter(|(edge, member)| self.raise(*edge, member)).count() > 0
    }
}

impl FromIterator<(EdgeId, MemberRecord)> for Roster {
    fn from_iter<T: IntoIterator<Item = (EdgeId, MemberRecord)>>(members: T) -> Self {
        Self(members.into_iter().collect())
    }
}
