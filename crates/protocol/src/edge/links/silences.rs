//! Which edges are silent, of those to which this one has no link.
//!
//! It is hearsay, and only decides whom an edge [leaves out](crate::edge::quorum), where it seeks totals, and how long it waits for them. Each hello lists
//! the edges that its sender misses, and passes on what others have said for a few more hops. So a
//! report dies out some rounds after its edge is back.
//!
//! Cost: three bytes in each hello for each silent edge, up to [`LISTED_MAX`].

use std::collections::BTreeMap;

use super::{Links, Neighbours};
use crate::{EdgeId, Millis};

/// More silent edges than this are a split, and an edge that has to hear everyone waits that out.
const LISTED_MAX: usize = 16;

/// Silent edges, each with how many more hops the report may travel.
pub(in crate::edge) type Silent = BTreeMap<EdgeId, u8>;

#[derive(Default)]
pub(in crate::edge) struct Silences {
    /// From each peer's last hello.
    reports: BTreeMap<EdgeId, Silent>,
    known: Silent,
}

impl Silences {
    pub fn on_hello(&mut self, from: EdgeId, silent: &Silent) {
        self.reports.insert(from, silent.clone());
    }

    /// An edge that `has_just_started` has had no time to hear anyone, and misses nobody yet.
    pub fn on_round(
        &mut self,
        has_just_started: bool,
        neighbours: &Neighbours,
        links: &Links,
        now: Millis,
    ) {
        self.reports.retain(|&peer, _| links.is_heard(peer, now));
        let linked = neighbours.members.iter().chain(&neighbours.guests);
        let missed = linked.filter(|_| !has_just_started).map(|&edge| (edge, neighbours.hops));
        let reported = self.reports.values().flatten();
        let reported = reported.map(|(&edge, hops)| (edge, hops.saturating_sub(1)));
        self.known.clear();
        for (edge, hops) in missed.chain(reported).filter(|it| !links.is_alive(it.0, now)) {
            self.known.entry(edge).and_modify(|most| *most = hops.max(*most)).or_insert(hops);
        }
    }

    pub fn has(&self, edge: EdgeId) -> bool {
        self.known.contains_key(&edge)
    }

    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    pub fn is_missed_by(&self, peer: EdgeId, edge: EdgeId) -> bool {
        self.reports.get(&peer).is_some_and(|silent| silent.contains_key(&edge))
    }

    /// Whether `peer` misses more edges than it can list.
    pub fn is_split_at(&self, peer: EdgeId) -> bool {
        self.reports.get(&peer).is_some_and(|silent| silent.len() >= LISTED_MAX)
    }

    /// What to put in a hello.
    pub fn report(&self) -> Silent {
        let travelling = self.known.iter().filter(|&(_, &hops)| hops > 0);
        travelling.take(LISTED_MAX).map(|(&edge, &hops)| (edge, hops)).collect()
    }
}
