//! The judge of "current", under every fault. After each turn in which an edge would call a page or a
//! list current, it must show what each of its mates showed five seconds before.
//!
//! Only a mate that may have seemed silent is excused. The edge's own faults excuse nothing.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use driftwood_lattice::Lattice;
use driftwood_protocol::{EdgeId, Millis};

use super::{assurances::FRESH_MS, record::Reading, world::World};

/// A mate whose turns take longer may seem silent.
const TURN_MAX_MS: Millis = 1000;

/// What one run of an edge has shown in the last five seconds, and just before. Oldest first.
#[derive(Default)]
pub(super) struct Shown(VecDeque<(Millis, Reading)>);

impl Shown {
    pub fn note(&mut self, reading: Reading, now: Millis) {
        self.0.push_back((now, reading));
        while self.0.get(1).is_some_and(|&(at, _)| at + FRESH_MS <= now) {
            self.0.pop_front();
        }
    }

    fn at(&self, time: Millis) -> Option<&Reading> {
        self.0.iter().rfind(|&&(at, _)| at <= time).map(|(_, reading)| reading)
    }
}

impl World {
    pub fn check_currency(&mut self, id: EdgeId, clock: Millis) -> Result<()> {
        let Some((edge, since)) = self.edge(id).zip(self.now.checked_sub(FRESH_MS)) else {
            return Ok(());
        };
        if edge.is_catching_up() || self.ghost.is_some() || !edge.is_current(clock) {
            return Ok(());
        }
        let (layout, mut judged) = (&edge.charter().layout, 0);
        let mates = layout.ledgers_of(id).flat_map(|it| layout.keepers(it)).copied();
        let (sound, excused): (Vec<_>, Vec<_>) = mates.filter(|&it| it != id).partition(|&mate| {
            let node = &self.edges[usize::from(mate.0)];
            let routes = [(id, mate), (mate, id)].map(|it| self.network.troubled_until.get(&it));
            self.edge(mate).is_some_and(|it| it.charter().layout == *layout)
                && node.stopped == 0
                && !node.disk.is_full
                && node.turn_ms + node.commit_ms <= TURN_MAX_MS
                && node.troubled_until.max(node.thawed_at) <= since
                && routes.iter().flatten().all(|&&until| until <= self.now)
        });
        // Otherwise a mate may have counts that reach this edge by another way, or not at all.
        let has_same_sources =
            layout.ledgers().len() == 1 && excused.is_empty() && self.record.disks_lost == 0;
        for mate in sound {
            let process = self.edges[usize::from(mate.0)].process.as_ref();
            let Some(due) = process.and_then(|it| it.shown.at(since)) else { continue };
            let is_fresh =
                |it: &Reading| it.dots.covers(&due.dots) && (!has_same_sources || it.covers(due));
            ensure!(
                is_fresh(&self.edges[usize::from(id.0)].reading) || is_fresh(&self.read_edge(id)?),
                "edge {id} is current without what edge {mate} showed five seconds ago"
            );
            judged += 1;
        }
        *self.paths.entry("current_edges_judged").or_default() += judged;
        Ok(())
    }
}
