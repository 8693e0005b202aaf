//! Which levels a published view sends for a lookup over a carrier.
//!
//! Counts change between any two syncs, so a gate sends coarse ones: a count rounded down to a
//! quarter of its limit, or the limit itself once reached.
//!
//! Invariant: for each live derivation, a bound has been sent that is at most the true level and
//! gives the same answer. Cost: a gate's key is heard of about four times for each limit.
//!
//! A lookup by `CURRENT_DATE` is sent every day that has been written, so no clock decides what is sent.

use std::collections::BTreeMap;

use driftwood_lattice::{Lattice, Level};

use super::cut::CarrierLookup;
use crate::{
    Derivation, Key, RelationId, Value,
    graph::{Batch, Index, Sign},
    inputs::tallies::{Rise, Tallies},
    operators::Limit,
};

/// The bounds that wait to be sent.
pub(super) type Outbox = BTreeMap<(RelationId, Key), Level>;

/// Follows the keys that one carrier looks up in one tally.
pub(super) struct Bounds {
    lookup: CarrierLookup,
    needs: Index<Key, Need>,
    /// For a daily lookup: the days that have been written of each key, which is [on any day](Key::on_any_day).
    days: Index<Key, Value>,
}

/// What one derivation needs to know of a level.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Exact,
    /// Whether the count has reached this.
    Threshold(u64),
}

const STEPS_TO_THRESHOLD: u64 = 4;

impl Bounds {
    pub fn new(lookup: CarrierLookup, tallies: &mut Tallies) -> Self {
        if lookup.limits.is_none() {
            tallies.follow(lookup.tally);
        }
        let mut bounds = Self { lookup, needs: Index::default(), days: Index::default() };
        if bounds.lookup.is_daily {
            // No key starts with null, so this alarm is that of all the keys that are not written yet.
            tallies.set_alarm(bounds.lookup.tally, &Key::new([Value::Null]), 0);
            let written =
                tallies.get(bounds.lookup.tally).into_iter().flat_map(|it| it.levels_from(&[]));
            written.for_each(|(key, _)| bounds.note_written(key));
        }
        bounds
    }

    fn note_written(&mut self, key: &Key) {
        self.days.apply(&self.need_key(key), &key[0], Sign::Added);
    }

    /// The key under which the needs for a written `key` are.
    fn need_key(&self, key: &Key) -> Key {
        self.lookup.is_daily.then(|| key.on_any_day()).flatten().unwrap_or_else(|| key.clone())
    }

    pub fn carrier(&self) -> usize {
        self.lookup.carrier
    }

    pub fn derivations_changed(
        &mut self,
        changes: &Batch<Derivation>,
        tallies: &mut Tallies,
        outbox: &mut Outbox,
    ) {
        let tally = self.lookup.tally;
        for (Derivation { row, .. }, sign) in changes.iter() {
            let key = self.lookup.key_of(row);
            let limits = self.lookup.limits.iter().flatten();
            let thresholds = limits.filter_map(|limit| limit.threshold(row)).map(Need::Threshold);
            for need in thresholds.chain(self.lookup.limits.is_none().then_some(Need::Exact)) {
                self.needs.apply(&key, &need, sign);
                let mut meet = |key: &Key| {
                    let level = tallies.level(tally, key);
                    send(outbox, tally, key, need.bound(level));
                    tallies.set_new_alarm(tally, key, need.next_change(level));
                };
                match sign {
                    Sign::Added if self.lookup.is_daily => self
                        .days
                        .get(&key)
                        .for_each(|day| meet(&Key::on_day(day.clone(), &key[1..]))),
                    Sign::Added => meet(&key),
                    Sign::Removed => {}
                }
            }
        }
    }

    /// Whether the holder may answer otherwise for `key` once its `level` has risen by `amount`.
    pub fn is_sensitive(&self, tally: RelationId, key: &Key, level: Level, amount: u64) -> bool {
        let count = Limit::count(level);
        tally == self.lookup.tally
            && self.needs.get(&self.need_key(key)).any(|need| match *need {
                Need::Exact => true,
                Need::Threshold(threshold) => count < threshold && threshold - count <= amount,
            })
    }

    pub fn level_rose(&mut self, rise: &Rise, tallies: &mut Tallies, outbox: &mut Outbox) {
        if rise.tally != self.lookup.tally {
            return;
        }
        if self.lookup.is_daily && rise.before == Level::default() {
            self.note_written(&rise.key);
        }
        for need in self.needs.get(&self.need_key(&rise.key)) {
            if need.bound(rise.after) != need.bound(rise.before) {
                send(outbox, rise.tally, &rise.key, need.bound(rise.after));
            }
            tallies.set_alarm(rise.tally, &rise.key, need.next_change(rise.after));
        }
    }
}

pub(super) fn send(outbox: &mut Outbox, tally: RelationId, key: &Key, bound: Level) {
    if bound != Level::default() {
        outbox.entry((tally, key.clone())).or_default().merge(&bound);
    }
}

impl Need {
    fn bound(self, level: Level) -> Level {
        let Self::Threshold(threshold) = self else { return level };
        let count = Limit::count(level);
        let up = if count >= threshold { threshold } else { count - count % step(threshold) };
        Level { up, down: 0 }
    }

    /// The least count at which the bound may be another.
    fn next_change(self, level: Level) -> u64 {
        match self {
            Self::Exact => 0,
            Self::Threshold(threshold) if level.up >= threshold => u64::MAX,
            Self::Threshold(threshold) => threshold.min(self.bound(level).up + step(threshold)),
        }
    }
}

fn step(threshold: u64) -> u64 {
    (threshold / STEPS_TO_THRESHOLD).max(1)
}
