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
    Millis,
    edge::{links::Neighbours, tuning::ROUND_MS},
};

/// A list must reflect what is five seconds old.
const AGE_MAX_MS: Millis = 4800;

#[derive(Default)]
pub(in crate::edge) struct Ages {
    /// For each sibling node: this edge has been sent its totals as they were at this time.
    reported: BTreeMap<Node, Millis>,
    /// The same as of the last round, which merged those reports and this edge's own counts.
    as_of: BTreeMap<Node, Millis>,
    round_at: Millis,
    /// Since when this edge has known that it is running late itself.
    late_since: Option<Millis>,
}

impl Ages {
    /// A report has come that leaves no gap.
    pub fn on_report(&mut self, node: Node, as_of: Millis, now: Millis) {
        self.reported.entry(node).and_modify(|at| *at = as_of.min(now).max(*at));
    }

    pub fn on_round(&mut self, neighbours: &Neighbours, now: Millis) {
        self.on_merged(neighbours, now);
        self.round_at = now;
    }

    /// The reports that have come are merged, but perhaps not this edge's own latest counts.
    pub fn on_merged(&mut self, neighbours: &Neighbours, now: Millis) {
        let as_of = neighbours.siblings.iter().map(|sibling| {
            let known =
                self.reported.get(&sibling.node).filter(|_| !neighbours.has_given_up(sibling));
            (sibling.node, known.copied().unwrap_or(now))
        });
        self.as_of = as_of.collect();
        self.reported.clone_from(&self.as_of);
    }

    pub fn set_late_since(&mut self, late_since: Option<Millis>) {
        self.late_since = late_since;
    }

    /// The age of the totals at a node that this edge holds.
    pub fn age_ms(&self, node: Node, shape: &Shape, now: Millis) -> Millis {
        let is_under =
            |below| std::iter::successors(Some(below), |&it| shape.parent(it)).any(|it| it == node);
        let heard = self.as_of.iter().filter(|&(&it, _)| is_under(it)).map(|(_, &at)| at);
        now.saturating_sub(heard.chain(self.late_since).fold(self.round_at, Millis::min))
    }

    /// Whether some total may be too old for a current list.
    pub fn is_too_old(&self, shape: &Shape, now: Millis) -> bool {
        // In a taller tree than that of 1,000 edges, totals are older without any fault.
        let most_ms = AGE_MAX_MS.max((Millis::from(shape.root().level()) + 3) * ROUND_MS);
        self.as_of.values().any(|&at| at + most_ms < now)
    }
}
