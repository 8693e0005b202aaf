//! How old an edge's totals may be.
//!
//! Each report says how old the oldest part of its node's totals is, and comes every round or wave, even if it
//! is empty. So a starved edge or a broken link anywhere on the way shows at every edge beyond it.
//! The time is given on the watcher's clock, counted on from its last hello, so delays on the way
//! make totals seem older, and never newer.
//!
//! A subtree of which no edge answers is given up once the search for another contact has had its
//! turn. It is then across a partition, as far as anyone can tell, and counts as up to date.
//!
//! Invariant: an age decides only whether a list is called current, and never whether it is sent.

use std::collections::BTreeMap;

use super::{Node, Shape};
use crate::{
    EdgeId, Millis,
    edge::{
        links::{Neighbours, Sibling},
        tuning::{AGE_MAX_MS, ROUND_MS},
    },
};

#[derive(Default)]
pub(in crate::edge) struct Ages {
    /// For each sibling node: this edge has been sent its totals as they were at this time.
    reported: BTreeMap<Node, Millis>,
    /// The same as of the last round, which merged those reports and this edge's own counts. `None` if none has come.
    as_of: BTreeMap<Node, Option<Millis>>,
    /// The subtrees that are given up, with their edges.
    given_up: BTreeMap<Node, Vec<EdgeId>>,
    round_at: Millis,
    /// Since when this edge has known that it is running late itself.
    late_since: Option<Millis>,
}

impl Ages {
    /// A report has come that leaves no gap. It is as of 0 if its sender cannot tell.
    pub fn on_report(&mut self, from: EdgeId, node: Node, as_of: Millis, now: Millis) {
        // A mate that stands in may have given the subtree up too.
        if as_of > 0 && self.given_up.get(&node).is_none_or(|edges| edges.contains(&from)) {
            let at = self.reported.entry(node).or_default();
            *at = as_of.min(now).max(*at);
        }
    }

    pub fn on_round(&mut self, neighbours: &Neighbours, now: Millis) {
        self.on_merged(neighbours, now);
        self.round_at = now;
    }

    /// The reports that have come are merged, but perhaps not this edge's own latest counts.
    pub fn on_merged(&mut self, neighbours: &Neighbours, now: Millis) {
        for sibling @ Sibling { node, edges, .. } in &neighbours.siblings {
            if neighbours.has_given_up(sibling) {
                self.given_up.entry(*node).or_insert_with(|| edges.clone());
                self.as_of.insert(*node, Some(now));
            } else {
                self.as_of.insert(*node, self.reported.get(node).copied());
            }
        }
    }

    /// Must come in each turn. A subtree that answers again is of unknown age until its report is merged.
    pub fn poll(&mut self, late_since: Option<Millis>, neighbours: &Neighbours) {
        self.late_since = late_since;
        for sibling in neighbours.siblings.iter().filter(|it| it.contact.is_some()) {
            if self.given_up.remove(&sibling.node).is_some() {
                self.as_of.insert(sibling.node, None);
            }
        }
    }

    /// The age of the totals at a node that this edge holds.
    pub fn age_ms(&self, node: Node, shape: &Shape, now: Millis) -> Millis {
        let is_under =
            |below| std::iter::successors(Some(below), |&it| shape.parent(it)).any(|it| it == node);
        let heard = self.as_of.iter().filter(|&(&it, _)| is_under(it)).map(|(_, &at)| at);
        let oldest = heard.chain(self.late_since.map(Some)).fold(Some(self.round_at), Option::min);
        oldest.map_or(Millis::MAX, |at| now.saturating_sub(at))
    }

    /// Whether some total may be too old for a current list.
    pub fn is_too_old(&self, shape: &Shape, now: Millis) -> bool {
        // In a taller tree than that of 1,000 edges, totals are older without any fault.
        let most_ms = AGE_MAX_MS.max((Millis::from(shape.root().level()) + 3) * ROUND_MS);
        self.as_of.values().any(|at| at.is_none_or(|at| at + most_ms < now))
    }
}
