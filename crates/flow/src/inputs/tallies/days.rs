//! The closed days of partitioned tallies. Their keys have no level, and cannot be raised.

use driftwood_lattice::Level;

use super::{Tallies, Tally};
use crate::{Calendar, Key, RelationId, Value};

impl Tallies {
    pub fn calendar(&self) -> Calendar {
        self.calendar
    }

    #[inline]
    pub fn has_closed(&self, id: RelationId, key: &[Value]) -> bool {
        self.partitioned.get(&id).is_some_and(|it| it.has_closed(key, self.calendar))
    }

    /// What a lookup of `key` gives. A closed day is unknown, and not zero.
    pub fn value(&self, id: RelationId, key: &Key) -> Value {
        let tally = self.get(id).filter(|_| !self.has_closed(id, key));
        tally.map_or(Value::Null, |tally| tally.kind.value(tally.level(key)))
    }

    /// Drops the keys that `calendar` closes, and returns the tallies that had some. No rise tells of
    /// that, so whatever reads a partitioned tally must be built again.
    pub fn set_calendar(&mut self, calendar: Calendar) -> Vec<RelationId> {
        debug_assert!(self.rung.is_empty(), "rises are passed on before anything else");
        self.calendar = calendar;
        let emptied = self.partitioned.iter().filter(|&(&id, retention)| {
            let tally = self.tallies.get_mut(id);
            tally.is_some_and(|it| it.remove(|key| retention.has_closed(key, calendar)))
        });
        emptied.map(|(&id, _)| id).collect()
    }
}

impl Tally {
    /// Moves the other keys, with their alarms, to new slots. Says whether any was left behind.
    fn remove(&mut self, is_closed: impl Fn(&Key) -> bool) -> bool {
        if !self.slots.keys().any(|key| is_closed(&key)) {
            return false;
        }
        let mut rest = Self {
            slots: self.slots.without_keys(),
            downs: Default::default(),
            order: Default::default(),
            present: 0,
            ..*self
        };
        for key in self.slots.keys().filter(|key| !is_closed(key)) {
            let level: Level = self.level(&key);
            rest.raise(&key, level);
            *rest.slots.get_or_insert(&key) = *self.slots.get(&key).expect("it has a slot");
        }
        *self = rest;
        true
    }
}
