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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// The level itself.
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
            for need in Need::all_of(&self.lookup, row) {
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

    /// The bound that the present derivations need of `key`, which is at `level`.
    pub fn needed(&self, tally: RelationId, key: &Key, level: Level) -> Level {
        let needs = self.needs.get(&self.need_key(key)).take_while(|_| tally == self.lookup.tally);
        needs.fold(Level::default(), |all, need| all.joined(&need.bound(level)))
    }

    /// The keys that were looked up by the derivations that `changes` remove.
    pub fn released(&self, changes: &Batch<Derivation>) -> impl Iterator<Item = (RelationId, Key)> {
        let removed = changes.iter().filter(|&(_, sign)| sign == Sign::Removed);
        let keys = removed.map(|(it, _)| self.lookup.key_of(&it.row)).flat_map(|key| {
            let (days, plain) = (self.days.get(&key), (!self.lookup.is_daily).then(|| key.clone()));
            days.map(move |day| Key::on_day(day.clone(), &key[1..])).chain(plain)
        });
        keys.map(|key| (self.lookup.tally, key))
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
    /// What `lookup` needs for this `row`.
    pub(crate) fn all_of(lookup: &CarrierLookup, row: &[Value]) -> impl Iterator<Item = Self> {
        let thresholds = lookup.limits.iter().flatten().filter_map(|limit| limit.threshold(row));
        thresholds.map(Self::Threshold).chain(lookup.limits.is_none().then_some(Self::Exact))
    }

    /// All that the derivation's holder is told of `level`.
    pub fn bound(self, level: Level) -> Level {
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
