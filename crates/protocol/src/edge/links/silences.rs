//! Which edges are silent, of those to which this one has no link.
//!
//! It is hearsay, and only decides whom an edge [leaves out](crate::edge::quorum), where it seeks totals, and how long it waits for them. Each hello lists
//! the edges that its sender misses, and passes on what others have said for a few more hops. So a
//! report dies out some rounds after its edge is back.
//!
//! Cost: three bytes in each hello for each silent edge, up to [`LISTED_MAX`]. Beyond that, or while
//! a whole subtree is silent, a byte for each seat.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Links, Neighbours};
use crate::{
    EdgeId, Millis,
    edge::{message::Hello, tuning::SILENCE_MS},
};

/// More silent edges than this are a split.
const LISTED_MAX: usize = 16;

/// Silent edges, each with how many more hops the report may travel.
pub(in crate::edge) type Silent = BTreeMap<EdgeId, u8>;

#[derive(Default)]
pub(in crate::edge) struct Silences {
    reports: BTreeMap<EdgeId, Report>,
    known: Silent,
    /// For each seat, 0 unless it is silent, and else one more than the hops. It has the known ones too.
    by_seat: Vec<u8>,
    unlisted_report: Bytes,
}

/// What a peer's last hello has said.
struct Report {
    heard_at: Millis,
    listed: Silent,
    /// The other silences, as hops by seat.
    unlisted: Bytes,
}

impl Silences {
    pub fn on_hello(&mut self, from: EdgeId, hello: &Hello, now: Millis) {
        let (listed, unlisted) = (hello.silent.clone(), Bytes::copy_from_slice(&hello.more_silent));
        self.reports.insert(from, Report { heard_at: now, listed, unlisted });
    }

    /// An edge that `has_just_started` has had no time to hear anyone, and misses nobody yet.
    pub fn on_round(
        &mut self,
        has_just_started: bool,
        neighbours: &Neighbours,
        links: &Links,
        now: Millis,
    ) {
        // A link that has been given up still counts as heard for as long as a slow edge is patient.
        // Its last word must not keep a split alive for all that time.
        let needed = neighbours.needed();
        self.reports.retain(|peer, report| {
            let is_kept_up = needed.contains(peer) || neighbours.guests.contains(peer);
            links.is_heard(*peer, now) && (is_kept_up || now < report.heard_at + SILENCE_MS)
        });
        let linked = neighbours.members.iter().chain(&neighbours.guests);
        let missed = linked.filter(|_| !has_just_started).map(|&edge| (edge, neighbours.hops));
        let reported = self.reports.values().flat_map(|report| &report.listed);
        let reported = reported.map(|(&edge, hops)| (edge, hops.saturating_sub(1)));
        self.known.clear();
        for (edge, hops) in missed.chain(reported).filter(|it| !links.is_alive(it.0, now)) {
            self.known.entry(edge).and_modify(|most| *most = hops.max(*most)).or_insert(hops);
        }
        self.review_unlisted(neighbours, links, now);
    }

    fn review_unlisted(&mut self, neighbours: &Neighbours, links: &Links, now: Millis) {
        let mut most = Vec::<u8>::new();
        for Report { unlisted, .. } in self.reports.values() {
            most.resize(most.len().max(unlisted.len()), 0);
            most.iter_mut().zip(unlisted.iter()).for_each(|(most, &hops)| *most = hops.max(*most));
        }
        let others = neighbours.members.iter().chain(&neighbours.outsiders);
        let reported =
            others.filter_map(|&edge| Some((edge, most.get(usize::from(edge.0))?.checked_sub(1)?)));
        // If a whole subtree is dead, so may be all that had a link to one of its edges.
        let unreached = neighbours.siblings.iter().filter(|it| neighbours.has_given_up(it));
        let unreached = unreached.flat_map(|it| &it.edges).map(|&edge| (edge, neighbours.hops));
        let known = self.known.iter().map(|(&edge, &hops)| (edge, hops));
        self.by_seat.clear();
        for (edge, hops) in known.chain(reported).chain(unreached) {
            let seat = usize::from(edge.0);
            self.by_seat.resize(self.by_seat.len().max(seat + 1), 0);
            self.by_seat[seat] = self.by_seat[seat].max(hops.saturating_add(1));
        }
        for edge in links.alive(now) {
            self.by_seat.get_mut(usize::from(edge.0)).into_iter().for_each(|it| *it = 0);
        }
        let mut unlisted = Vec::from_iter(self.by_seat.iter().map(|it| it.saturating_sub(1)));
        for (edge, hops) in self.report() {
            unlisted
                .get_mut(usize::from(edge.0))
                .into_iter()
                .filter(|it| **it == hops)
                .for_each(|it| *it = 0);
        }
        while unlisted.pop_if(|hops| *hops == 0).is_some() {}
        self.unlisted_report = unlisted.into();
    }

    pub fn has(&self, edge: EdgeId) -> bool {
        self.by_seat.get(usize::from(edge.0)).is_some_and(|&it| it > 0)
    }

    /// Whether every edge answers, as far as this one can tell.
    pub fn misses_none(&self, neighbours: &Neighbours) -> bool {
        self.by_seat.iter().all(|&it| it == 0)
            && neighbours.away.is_empty()
            && neighbours.handing_over.is_empty()
            && neighbours.siblings.iter().all(|it| it.contact.is_some())
    }

    pub fn is_missed_by(&self, peer: EdgeId, edge: EdgeId) -> bool {
        self.reports.get(&peer).is_some_and(|Report { listed, unlisted, .. }| {
            unlisted.get(usize::from(edge.0)).is_some_and(|&hops| hops > 0)
                || listed.contains_key(&edge)
        })
    }

    /// Whether `peer` has a live link to `edge`, if it has been told that this edge misses that one.
    pub fn is_heard_by(&self, peer: EdgeId, edge: EdgeId) -> bool {
        self.reports.contains_key(&peer) && !self.is_missed_by(peer, edge)
    }

    /// Whether `peer` misses more edges than it can list.
    pub fn is_split_at(&self, peer: EdgeId) -> bool {
        self.reports.get(&peer).is_some_and(|report| report.listed.len() >= LISTED_MAX)
    }

    /// What to put in a hello.
    pub fn report(&self) -> Silent {
        let travelling = self.known.iter().filter(|&(_, &hops)| hops > 0);
        travelling.take(LISTED_MAX).map(|(&edge, &hops)| (edge, hops)).collect()
    }

    /// What a hello says of the silences that [`Self::report`] does not list.
    pub fn report_more(&self) -> Bytes {
        self.unlisted_report.clone()
    }
}
