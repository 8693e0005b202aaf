//! The judge of "current", under every fault. After each turn in which an edge would call a page or a
//! list current, it must show what each of its mates showed five seconds before.
//!
//! Only a mate that may have seemed silent is excused. The edge's own faults excuse nothing.
//! Counts are due of each ledger that has no such keeper, and of all the others too if no edge may have seemed silent.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, VecDeque},
};

use anyhow::{Result, ensure};
use driftwood_lattice::{Lattice, Level};
use driftwood_protocol::{EdgeId, LedgerId, Millis};

use super::{
    assurances::FRESH_MS,
    holdings::raised,
    record::{Claim, Effect, Place, Reading, Record},
    spread::DISKS,
    world::World,
};

/// What one run of an edge has shown in the last five seconds, and just before. Oldest first.
#[derive(Default)]
pub(super) struct Shown(VecDeque<Sight>);

struct Sight {
    at: Millis,
    reading: Reading,
    /// The adds that were on its disk. A fork's need not count.
    adds: Vec<(LedgerId, Effect)>,
    /// Those of them that three disks held.
    spread: Vec<(LedgerId, Effect)>,
}

impl Shown {
    pub fn note(&mut self, seat: EdgeId, reading: Reading, record: &Record, now: Millis) {
        let held = record.claims.iter().filter(|it| {
            matches!(it.effect, Effect::Adds(..))
                && it.spread.holders.contains(&seat)
                && !record.forked.contains(&it.writer)
        });
        let add = |it: &Claim| Some((it.stamp()?.ledger, it.effect));
        let spread = held.clone().filter(|it| it.spread.holders.len() >= DISKS).filter_map(add);
        let (spread, adds) = (spread.collect(), held.filter_map(add).collect());
        self.0.push_back(Sight { at: now, reading, adds, spread });
        while self.0.get(1).is_some_and(|it| it.at + FRESH_MS <= now) {
            self.0.pop_front();
        }
    }

    /// The totals that a keeper of `ledger` had shown at `time`, as far as three disks held their adds.
    pub fn published(&self, ledger: LedgerId, time: Millis) -> BTreeMap<Place, Level> {
        let Some(Sight { spread, reading, .. }) = self.at(time) else { return BTreeMap::new() };
        let adds = spread.iter().filter(|it| it.0 == ledger).map(|it| it.1);
        let mut totals = raised(BTreeMap::new(), adds);
        for (&place, total) in &mut totals {
            let shown = reading.level(place);
            *total = Level { up: total.up.min(shown.up), down: total.down.min(shown.down) };
        }
        totals
    }

    fn at(&self, time: Millis) -> Option<&Sight> {
        self.0.iter().rfind(|it| it.at <= time)
    }
}

impl Sight {
    /// Whether `reading` has these counts, as far as the adds of `ledgers` account for them.
    fn is_counted_in(&self, reading: &Reading, ledgers: &[LedgerId]) -> bool {
        let adds = self.adds.iter().filter(|it| ledgers.contains(&it.0)).map(|it| it.1);
        raised(BTreeMap::new(), adds).into_iter().all(|(place, sum)| {
            let [mine, theirs] = [reading, &self.reading].map(|it| it.level(place));
            reading.is_closed(place)
                || mine.up >= sum.up.min(theirs.up) && mine.down >= sum.down.min(theirs.down)
        })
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
        // Judged once for each edge, since a side has thousands of pairs.
        let has_run = Vec::from_iter(self.edges.iter().map(|_| OnceCell::new()));
        let is_sound = |from: EdgeId, other: EdgeId| {
            let routes =
                [(from, other), (other, from)].map(|it| self.network.troubled_until.get(&it));
            let has_run =
                has_run[usize::from(other.0)].get_or_init(|| self.has_run(other, id, since));
            let is_between = |route| route == (from, other) || route == (other, from);
            other == id
                || *has_run
                    && routes.iter().flatten().all(|&&until| until <= self.now)
                    && self.network.delayed_from(is_between, since).is_none()
        };
        // Otherwise a mate may have counts that reach this edge by another way, or not at all.
        let is_intact = self.record.disks_lost == 0;
        let is_whole = |&ledger: &LedgerId| {
            is_intact && layout.keepers(ledger).iter().all(|&it| is_sound(id, it))
        };
        let whole = Vec::from_iter(layout.ledgers_of(id).filter(is_whole));
        let has_same_sources = || {
            whole.len() == layout.ledgers().len()
                || is_intact
                    && layout.edges().all(|from| layout.edges().all(|it| is_sound(from, it)))
        };
        for mate in mates.filter(|&it| it != id && is_sound(id, it)) {
            let process = self.edges[usize::from(mate.0)].process.as_ref();
            let Some(due) = process.and_then(|it| it.shown.at(since)) else { continue };
            let is_fresh = |it: &Reading| {
                it.dots.covers(&due.reading.dots)
                    && (whole.is_empty()
                        || it.covers(&due.reading)
                        || due.is_counted_in(it, &whole) && !has_same_sources())
            };
            ensure!(
                is_fresh(&self.edges[usize::from(id.0)].reading) || is_fresh(&self.read_edge(id)?),
                "edge {id} is current without what edge {mate} showed five seconds ago"
            );
            judged += 1;
        }
        let is_split = self.check_counts_of_its_side(id, since, is_sound)?;
        *self.paths.entry("current_sides_judged").or_default() += u64::from(is_split);
        *self.paths.entry("current_edges_judged").or_default() += judged;
        Ok(())
    }
}
