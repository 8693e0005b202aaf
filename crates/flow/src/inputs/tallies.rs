//! The levels of every tally, and which of their rises anyone needs to hear of.
//!
//! Counts rise millions of times a second, and almost no rise changes a view. So each key has an
//! *alarm*: the least count that matters to anyone. Below it, a raise is a read and a compare.
//!
//! Invariant: the rise that reaches a key's alarm is reported, and an earlier one may be.
//! A report clears the alarm, and whoever still cares sets it again. A followed tally reports all.

mod days;

use std::{collections::BTreeMap, sync::OnceLock};

use driftwood_lattice::{Lattice, Level, PackedMap};

use super::slots::Slots;
use crate::{
    App, ByRelation, Calendar, Key, RelationId, Retention, Row, TallyKind, Value,
    graph::{Batch, DenseMap},
    read::hash_row,
};

/// Every tally of an application, by relation.
#[derive(Clone, Default)]
pub(crate) struct Tallies {
    tallies: ByRelation<Tally>,
    /// Each key once, with the level that it had just before its alarm rang.
    rung: Vec<(RelationId, Key, Level)>,
    /// The keys for which new rows have set alarms, as far as one past [`NEW_ALARMS_MAX`].
    new_alarms: Vec<(RelationId, Key)>,
    partitioned: BTreeMap<RelationId, Retention>,
    calendar: Calendar,
}

/// One reported rise. Any rises before it were below the alarm, and so made no difference.
pub(crate) struct Rise {
    pub tally: RelationId,
    pub key: Key,
    pub before: Level,
    pub after: Level,
}

/// The levels of one tally.
#[derive(Clone)]
pub(crate) struct Tally {
    kind: TallyKind,
    key_len: usize,
    slots: Slots,
    /// Only PN-counters have any, so slots leave no room for them. Each key here has a slot too.
    downs: DenseMap<Key, u64>,
    /// The keys above the bottom, sorted when they are first paged. A first raise adds to it.
    order: OnceLock<PackedMap<Key, ()>>,
    present: u64,
}

const NEW_ALARMS_MAX: usize = 256;

const ALWAYS: u64 = 0;
const NEVER: u64 = u64::MAX - 1;
const RUNG: u64 = u64::MAX;

impl Rise {
    /// From the bottom, for whoever starts to follow a tally.
    pub fn first(tally: RelationId, key: &Key, level: Level) -> Self {
        Self { tally, key: key.clone(), before: Level::default(), after: level }
    }
}

impl Tallies {
    pub fn new(app: &App) -> Self {
        let mut tallies = Self::default();
        tallies.declare(app);
        tallies
    }

    /// Adds the tallies of `app` that are not here yet.
    pub fn declare(&mut self, app: &App) {
        for (id, relation) in app.relations() {
            self.partitioned.extend(relation.is_partitioned().then_some((id, relation.retention)));
            let Some(kind) = relation.tally_kind() else { continue };
            self.tallies.get_or_insert_with(id, || Tally {
                kind,
                key_len: relation.key_len,
                slots: Slots::new(NEVER),
                downs: DenseMap::default(),
                order: OnceLock::new(),
                present: 0,
            });
        }
    }

    /// Raises a key to at least `level`. Ignores what is no tally, no key of it, or closed.
    #[inline]
    pub fn raise(&mut self, id: RelationId, key: &Key, level: Level) {
        if self.get_mut(id).is_some_and(|tally| !tally.raise_quietly(key, level)) {
            self.raise_and_ring(id, key, level);
        }
    }

    /// Prepares for raising some integer `keys`.
    #[inline]
    pub fn prefetch(&self, id: RelationId, keys: impl Iterator<Item = u32>) {
        self.get(id).inspect(|tally| tally.slots.prefetch(keys));
    }

    /// Raises integer keys until one needs more than a new number in its slot, and returns that one.
    #[inline]
    pub fn raise_while_quiet(
        &mut self,
        id: RelationId,
        counts: &mut impl Iterator<Item = (u32, u64)>,
    ) -> Option<(u32, u64)> {
        let tally = self.get_mut(id)?;
        if tally.kind == TallyKind::Set || !tally.downs.is_empty() {
            return counts.next();
        }
        // A key's first raise must add it to the order, if there is one.
        let least = u64::from(tally.order.get().is_some());
        counts.find(|&(key, count)| {
            let before = tally.slots.raise_below_alarm(key, count, least);
            tally.present += u64::from((before == Some(0)) & (count != 0));
            before.is_none()
        })
    }

    /// Raises the keys from 0 on to `counts`, and returns those that need more than a new number in their slots.
    pub fn raise_all_quietly(&mut self, id: RelationId, counts: &[u64]) -> Vec<usize> {
        let Some(tally) = self.get_mut(id) else { return Vec::new() };
        if tally.kind == TallyKind::Set || !tally.downs.is_empty() {
            return (0..counts.len()).filter(|&key| counts[key] > 0).collect();
        }
        let least = u64::from(tally.order.get().is_some());
        let (first_raises, left) = tally.slots.raise_all_below_alarms(counts, least);
        tally.present += first_raises;
        left
    }

    #[cold]
    fn raise_and_ring(&mut self, id: RelationId, key: &Key, level: Level) {
        if !self.has_closed(id, key)
            && let Some(before) = self.get_mut(id).and_then(|tally| tally.raise(key, level))
        {
            self.rung.push((id, key.clone(), before));
        }
    }

    #[inline]
    pub fn level(&self, id: RelationId, key: &Key) -> Level {
        self.get(id).map(|tally| tally.level(key)).unwrap_or_default()
    }

    /// Tells whether a rise of an integer key by an amount may reach its alarm.
    #[inline]
    pub fn may_ring(&self, id: RelationId) -> impl Fn(i64, u64) -> bool {
        let tally = self.get(id).filter(|_| self.rung.is_empty());
        move |key, amount| tally.is_none_or(|tally| tally.slots.may_ring(key, amount))
    }

    /// Asks to hear when `key` reaches `count`.
    pub fn set_alarm(&mut self, id: RelationId, key: &Key, count: u64) {
        debug_assert!(self.rung.is_empty(), "rises are passed on before anything else");
        if let Some(tally) = self.get_mut(id).filter(|tally| count < tally.slots.unset_alarm()) {
            tally.slots.set_alarm(key, count);
        }
    }

    /// As [`Self::set_alarm`], for a row that has just come.
    pub fn set_new_alarm(&mut self, id: RelationId, key: &Key, count: u64) {
        self.set_alarm(id, key, count);
        if self.new_alarms.len() <= NEW_ALARMS_MAX {
            self.new_alarms.push((id, key.clone()));
        }
    }

    /// The keys of the new alarms since the last call, or `None` if there were too many to list.
    pub fn take_new_alarms(&mut self) -> Option<Vec<(RelationId, Key)>> {
        Some(std::mem::take(&mut self.new_alarms)).filter(|keys| keys.len() <= NEW_ALARMS_MAX)
    }

    /// Asks to hear of every rise, from now on.
    pub fn follow(&mut self, id: RelationId) {
        debug_assert!(self.rung.is_empty(), "rises are passed on before anything else");
        if let Some(tally) = self.get_mut(id).filter(|tally| tally.slots.unset_alarm() != ALWAYS) {
            tally.slots.set_every_alarm(ALWAYS);
        }
    }

    /// How many rises wait to be taken.
    #[inline]
    pub fn rises_waiting(&self) -> usize {
        self.rung.len()
    }

    /// The rises to report. Everyone who has set an alarm must be shown them.
    pub fn take_rises(&mut self) -> Vec<Rise> {
        let report = |(id, key, before): (RelationId, Key, Level)| {
            let tally = self.tallies.get_mut(id)?;
            tally.slots.get_mut(&key)?.alarm = tally.slots.unset_alarm();
            Some(Rise { tally: id, after: tally.level(&key), key, before })
        };
        self.rung.drain(..).filter_map(report).collect()
    }

    /// Adds to `batch` what `rises` do to the rows of a followed tally.
    pub fn push_changes(&self, id: RelationId, rises: &[Rise], batch: &mut Batch<Row>) {
        let Some(tally) = self.get(id) else { return };
        for rise in rises.iter().filter(|rise| rise.tally == id) {
            batch.replace(tally.row(&rise.key, rise.before), tally.row(&rise.key, rise.after));
        }
    }

    #[inline]
    pub fn get(&self, id: RelationId) -> Option<&Tally> {
        self.tallies.get(id)
    }

    #[inline]
    fn get_mut(&mut self, id: RelationId) -> Option<&mut Tally> {
        self.tallies.get_mut(id)
    }
}

impl Tally {
    pub fn key_len(&self) -> usize {
        self.key_len
    }

    /// How many rows it has.
    pub fn len(&self) -> u64 {
        self.present
    }

    /// The sum of all levels, wrapping.
    pub fn volume(&self) -> u64 {
        let downs = self.downs.keys().filter_map(|key| self.downs.get(key)).copied();
        self.slots.counts().chain(downs).fold(0, u64::wrapping_add)
    }

    /// The sum of its rows' hashes. Levels rise too often for that to be kept.
    pub fn hash(&self) -> u64 {
        let hash = |key: Key| {
            let level = Some(self.level(&key)).filter(|level| self.kind.is_present(*level))?;
            let value = (!self.kind.is_set()).then(|| self.kind.value(level));
            Some(hash_row(key.iter().chain(&value)))
        };
        self.slots.keys().filter_map(hash).fold(0, u64::wrapping_add)
    }

    /// The keys with their levels, in order, from the one with which `start` begins.
    pub fn levels_from(&self, start: &[Value]) -> impl Iterator<Item = (&Key, Level)> + use<'_> {
        let key = Key::new(start.iter().take(self.key_len).cloned());
        let order = self.order.get_or_init(|| {
            let mut order = PackedMap::new();
            let risen = self.slots.keys().filter(|key| self.level(key) != Level::default());
            risen.for_each(|key| _ = order.get_or_insert(key, ()));
            order
        });
        order.starting_at(&key).map(|(key, ())| (key, self.level(key)))
    }

    /// The rows, in order, from the key with which `start` begins.
    pub fn rows_from(&self, start: &[Value]) -> impl Iterator<Item = Row> + use<'_> {
        self.levels_from(start).filter_map(|(key, level)| self.row(key, level))
    }

    /// The row, if any, that a key at `level` makes.
    fn row(&self, key: &Key, level: Level) -> Option<Row> {
        let value = (!self.kind.is_set()).then(|| self.kind.value(level));
        self.kind.is_present(level).then(|| Row::concat(key, value.as_slice()))
    }

    #[inline]
    fn level(&self, key: &Key) -> Level {
        let up = self.slots.get(key).map_or(0, |slot| slot.up);
        let down = if self.downs.is_empty() { None } else { self.downs.get(key) };
        Level { up, down: down.copied().unwrap_or(0) }
    }

    /// Raises a counter that stays below its alarm, and says whether that was the case.
    ///
    /// Whether the count is new, or has risen at all, is unpredictable and waits on memory. With
    /// no branch on either, the processor overlaps the cache misses of many raises.
    #[inline]
    fn raise_quietly(&mut self, key: &Key, level: Level) -> bool {
        if self.kind == TallyKind::Set || level.down != 0 || !self.downs.is_empty() {
            return false;
        }
        let Some(slot) = self.slots.get_mut(key).filter(|slot| level.up < slot.alarm) else {
            return false;
        };
        let is_new = (slot.up == 0) & (level.up != 0);
        if self.order.get().is_some() && is_new {
            return false;
        }
        self.present += u64::from(is_new);
        slot.up = slot.up.max(level.up);
        true
    }

    /// Raises any key. Returns the level before, if this rings the key's alarm.
    fn raise(&mut self, key: &Key, level: Level) -> Option<Level> {
        let before = self.level(key);
        let mut after = before;
        if key.len() != self.key_len || !after.merge(&level) {
            return None;
        }
        self.present += u64::from(self.kind.is_present(after));
        self.present -= u64::from(self.kind.is_present(before));
        if let Some(order) = self.order.get_mut().filter(|_| before == Level::default()) {
            order.get_or_insert(key.clone(), ());
        }
        if after.down != before.down {
            match self.downs.get_mut(key) {
                Some(down) => *down = after.down,
                None => self.downs.insert_new(key.clone(), after.down),
            }
        }
        let slot = self.slots.get_or_insert(key);
        slot.up = after.up;
        (slot.up >= slot.alarm && slot.alarm != RUNG).then(|| {
            slot.alarm = RUNG;
            before
        })
    }
}
