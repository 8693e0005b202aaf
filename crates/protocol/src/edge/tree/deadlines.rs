//! Reports that cannot wait for the next round or wave.
//!
//! Waiting for those uses up most of a total's five seconds, so any delay on top would make lists stale.
//! Each level of the tree therefore has a deadline, which leaves time for the hops above it. Once what a
//! node's watchers were told is that old, they are sent fresher totals as soon as there are any.
//!
//! Cost: nothing among prompt edges, or where totals are too old anyway. Otherwise one more merge in [`GAP_MS`] at most.

use std::collections::{BTreeMap, BTreeSet};

use super::{Ages, Node, Shape};
use crate::{
    Millis,
    edge::tuning::{AGE_MAX_MS, ROUND_MS},
};

/// For a report to pass the barrier, travel and be merged. Its dating costs a second trip.
const HOP_MS: Millis = 500;
/// Between such reports. Each must also be this much fresher than the last.
const GAP_MS: Millis = 200;

#[derive(Default)]
pub(super) struct Deadlines {
    /// As of when the last report was, of each watched node under which this edge keeps a ledger.
    told: BTreeMap<Node, Millis>,
    rests_until: Millis,
    /// Those that this turn must report.
    due: BTreeSet<Node>,
}

impl Deadlines {
    pub fn note_report(&mut self, node: Node, as_of: Millis) {
        self.told.insert(node, as_of);
    }

    pub fn retain(&mut self, is_watched: impl Fn(Node) -> bool) {
        self.told.retain(|&node, _| is_watched(node));
    }

    /// Must begin each turn. Says whether any node is due in it.
    pub fn advance(&mut self, may_hurry: bool, ages: &Ages, shape: &Shape, now: Millis) -> bool {
        if !may_hurry {
            self.told.clear();
        }
        let due = Vec::from_iter(self.improvable(ages, shape, now).filter(|it| it.at <= now));
        self.due = due.iter().map(|it| it.node).collect();
        for it in due {
            self.told.insert(it.node, it.as_of);
            self.rests_until = now + GAP_MS;
        }
        !self.due.is_empty()
    }

    pub fn is_due(&self, node: Node) -> bool {
        self.due.contains(&node)
    }

    /// When a node will be due, if nothing else comes.
    pub fn next_timer(&self, ages: &Ages, shape: &Shape, now: Millis) -> Option<Millis> {
        self.improvable(ages, shape, now).map(|it| it.at.max(now)).min()
    }

    /// From when a hello or a report may make a node due, so that none should be left to wait.
    pub fn first(&self, shape: &Shape, now: Millis) -> Option<Millis> {
        let in_time = self.told.iter().filter(|&(_, &told)| now <= told + AGE_MAX_MS);
        in_time.map(|(&node, &told)| self.deadline(node, told, shape)).min()
    }

    fn deadline(&self, node: Node, told: Millis, shape: &Shape) -> Millis {
        let hops = Millis::from(shape.root().level().saturating_sub(node.level())).max(1);
        // In a very tall tree, deadlines would otherwise come before the next round could.
        let age_ms = AGE_MAX_MS.saturating_sub(hops * HOP_MS).max(AGE_MAX_MS / 2);
        self.rests_until.max(told + age_ms)
    }

    /// The nodes of which a report would now be fresher, and fresh enough.
    fn improvable(&self, ages: &Ages, shape: &Shape, now: Millis) -> impl Iterator<Item = Fresher> {
        self.told.iter().filter_map(move |(&node, &told)| {
            let at = self.deadline(node, told, shape);
            // The next round comes before a later deadline, and most turns need look no further.
            let as_of =
                (at <= now + ROUND_MS).then(|| ages.as_of_once_merged(node, shape, now))??;
            (told + GAP_MS <= as_of && now < as_of + AGE_MAX_MS).then_some(Fresher {
                node,
                as_of,
                at,
            })
        })
    }
}

struct Fresher {
    node: Node,
    as_of: Millis,
    /// Its deadline.
    at: Millis,
}
