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
use crate::{EdgeId, Millis, edge::message::Hello};

/// More silent edges than this are a split.
const LISTED_MAX: usize = 16;

/// Silent edges, each with how many more hops the report may travel.
pub(in crate::edge) type Silent = BTreeMap<EdgeId, u8>;

#[derive(Default)]
pub(in crate::edge) struct Silences {
    /// From each peer's last hello.
    reports: BTreeMap<EdgeId, Silent>,
    known: Silent,
    /// The silences that each peer's last hello does not list, as hops by seat.
    unlisted_reports: BTreeMap<EdgeId, Bytes>,
    unlisted: Silent,
    unlisted_report: Bytes,
}

impl Silences {
    pub fn on_hello(&mut self, from: EdgeId, hello: &Hello) {
        self.reports.insert(from, hello.silent.clone());
        self.unlisted_reports.insert(from, Bytes::copy_from_slice(&hello.more_silent));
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
        self.known = merge(missed.chain(reported), links, now);
        self.review_unlisted(neighbours, links, now);
    }

    fn review_unlisted(&mut self, neighbours: &Neighbours, links: &Links, now: Millis) {
        self.unlisted_reports.retain(|&peer, _| links.is_heard(peer, now));
        let mut most = Vec::<u8>::new();
        for report in self.unlisted_reports.values() {
            most.resize(most.len().max(report.len()), 0);
            most.iter_mut().zip(report.iter()).for_each(|(most, &hops)| *most = hops.max(*most));
        }
        let others = neighbours.members.iter().chain(&neighbours.outsiders);
        let reported =
            others.filter_map(|&edge| Some((edge, most.get(usize::from(edge.0))?.checked_sub(1)?)));
        // If a whole subtree is dead, so may be all that had a link to one of its edges.
        let unreached = neighbours.siblings.iter().filter(|it| neighbours.has_given_up(it));
        let unreached = unreached.flat_map(|it| &it.edges).map(|&edge| (edge, neighbours.hops));
        let known = self.known.iter().map(|(&edge, &hops)| (edge, hops));
        self.unlisted = merge(known.chain(reported).chain(unreached), links, now);
        let listed = self.report();
        self.unlisted.retain(|edge, hops| listed.get(edge) != Some(hops));
        let mut by_seat = Vec::new();
        for (edge, &hops) in self.unlisted.iter().filter(|&(_, &hops)| hops > 0) {
            by_seat.resize(edge.0.into(), 0);
            by_seat.push(hops);
        }
        self.unlisted_report = by_seat.into();
    }

    pub fn has(&self, edge: EdgeId) -> bool {
        self.known.contains_key(&edge) || self.unlisted.contains_key(&edge)
    }

    /// Whether every edge answers, as far as this one can tell.
    pub fn misses_none(&self, neighbours: &Neighbours) -> bool {
        self.known.is_empty()
            && self.unlisted.is_empty()
            && neighbours.away.is_empty()
            && neighbours.handing_over.is_empty()
            && neighbours.siblings.iter().all(|it| it.contact.is_some())
    }

    pub fn is_missed_by(&self, peer: EdgeId, edge: EdgeId) -> bool {
        let unlisted = self.unlisted_reports.get(&peer).and_then(|it| it.get(usize::from(edge.0)));
        unlisted.is_some_and(|&hops| hops > 0)
            || self.reports.get(&peer).is_some_and(|silent| silent.contains_key(&edge))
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

    /// What a hello says of the silences that [`Self::report`] does not list.
    pub fn report_more(&self) -> Bytes {
        self.unlisted_report.clone()
    }
}

/// Keeps the report with the most hops, for each edge to which this one has no live link.
fn merge(reports: impl Iterator<Item = (EdgeId, u8)>, links: &Links, now: Millis) -> Silent {
    let mut silent = Silent::new();
    for (edge, hops) in reports.filter(|it| !links.is_alive(it.0, now)) {
        silent.entry(edge).and_modify(|most| *most = hops.max(*most)).or_insert(hops);
    }
    silent
}
