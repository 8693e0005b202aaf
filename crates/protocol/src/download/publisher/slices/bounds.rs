//! The bounds of all slices of a view. A row points to those that it looks up by their slots.
//!
//! Invariant: a key has a slot for each [`Need`], so no slice is sent a count that is rounded to
//! another slice's limit.

use driftwood_flow::{Key, Need, RelationId};
use driftwood_lattice::{Lattice, Level};
use foldhash::HashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::download::{
    format::Codebook,
    publisher::{ordered_log::BUCKETS, selection::SelectedRecord},
};

/// A slot is never given back, as a key's level outlives its rows.
#[derive(Default)]
pub(super) struct Bounds {
    slots: HashMap<(RelationId, Key), Slots>,
    /// For each slot, a hash of its key and level, or 0 while it is at the bottom. They lie apart
    /// because every sync reads them.
    digests: Vec<u64>,
    records: Vec<Bound>,
    /// For the slot of a key [on any day](Key::on_any_day), those of its days.
    days: HashMap<u32, SmallVec<[u32; 4]>>,
}

/// The slots of one key, in the order of their needs.
type Slots = SmallVec<[(Need, u32); 1]>;

#[derive(Default)]
struct Bound {
    level: Level,
    /// When it last rose.
    tick: u64,
    /// Its place in a round: the same on every edge.
    step: u16,
    shape: u32,
    bytes: SmallVec<[u8; 16]>,
}

impl Bounds {
    pub fn len(&self) -> usize {
        self.digests.len()
    }

    /// The slot of a key for one need, which is given one if it has none.
    pub fn slot(&mut self, place: (RelationId, Key), need: Need) -> u32 {
        let slots = self.slots.entry(place).or_default();
        let at = slots.binary_search_by_key(&need, |it| it.0).unwrap_or_else(|at| {
            slots.insert(at, (need, self.digests.len() as u32));
            self.digests.push(0);
            self.records.push(Bound::default());
            at
        });
        slots[at].1
    }

    pub fn slots_of(&self, place: &(RelationId, Key)) -> &[(Need, u32)] {
        self.slots.get(place).map_or(&[], |slots| slots)
    }

    pub fn exact_slot(&self, place: &(RelationId, Key)) -> Option<u32> {
        self.slots_of(place).iter().find(|it| it.0 == Need::Exact).map(|it| it.1)
    }

    /// What a row that looks up `slot` is sent.
    #[inline]
    pub fn with_days(&self, slot: u32) -> impl Iterator<Item = u32> {
        std::iter::once(slot).chain(self.days.get(&slot).into_iter().flatten().copied())
    }

    /// Brings each slot of a key up to what its need allows of the true `level`.
    pub fn raise(
        &mut self,
        place: &(RelationId, Key),
        level: Level,
        tick: u64,
        codebook: &mut Codebook,
    ) {
        let on_any_day = place.1.on_any_day().map(|key| self.slots_of(&(place.0, key)));
        for (need, any_day) in Slots::from(on_any_day.unwrap_or_default()) {
            let slot = self.slot(place.clone(), need);
            let days = self.days.entry(any_day).or_default();
            days.extend((!days.contains(&slot)).then_some(slot));
        }
        for (need, slot) in Slots::from(self.slots_of(place)) {
            self.raise_slot(slot as usize, place, need.bound(level), tick, codebook);
        }
    }

    fn raise_slot(
        &mut self,
        slot: usize,
        place: &(RelationId, Key),
        bound: Level,
        tick: u64,
        codebook: &mut Codebook,
    ) {
        let mut level = self.records[slot].level;
        if !level.merge(&bound) {
            return;
        }
        let digest = |level: Level| {
            xxh3_64(&postcard::to_stdvec(&(place, level)).expect("a bound serializes"))
        };
        let record = codebook.bound(place.0, &place.1, level);
        let step = BUCKETS + digest(Level::default()) as u16 % BUCKETS;
        let bytes = record.bytes.as_slice().into();
        self.records[slot] = Bound { level, tick, step, shape: record.shape, bytes };
        self.digests[slot] = digest(level).max(1);
    }

    #[inline]
    pub fn digest(&self, slot: u32) -> u64 {
        self.digests[slot as usize]
    }

    pub fn rose_after(&self, slot: u32, tick: u64) -> bool {
        self.records[slot as usize].tick > tick
    }

    pub fn record(&self, slot: u32) -> SelectedRecord<'_> {
        let Bound { step, shape, bytes, .. } = &self.records[slot as usize];
        SelectedRecord { step: *step, shape: *shape, bytes: [bytes, &[]] }
    }
}
