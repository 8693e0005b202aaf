//! The large values of all slices of a view, and when each was absent from it. A row points to its
//! own by their slots.

use std::ops::Range;

use driftwood_flow::Value;
use driftwood_lattice::Dot;
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::download::{
    format::{Codebook, string},
    publisher::{
        frontier::NumberedDot, ordered_log::BUCKETS, selection::SelectedRecord,
        values::ABSENCES_MAX,
    },
    slice::member_hash,
};

/// A name keeps its slot while no row uses it, so that its absences are remembered.
#[derive(Default)]
pub(super) struct Values {
    slots: HashMap<NumberedDot, u32>,
    all: Vec<LargeValue>,
}

#[derive(Default)]
pub(super) struct LargeValue {
    pub name: NumberedDot,
    /// Null while no row uses it.
    pub value: Value,
    /// The ticks during which no row used it, oldest first.
    pub absences: SmallVec<[Range<u64>; 1]>,
    uses: u32,
    /// Its place in a round: the same on every edge.
    step: u16,
    shape: u32,
    /// Its record, up to the value's own bytes.
    start: SmallVec<[u8; 16]>,
}

impl LargeValue {
    /// When it last came to be used, if it is.
    pub fn came_at(&self) -> u64 {
        self.absences.last().map_or(0, |absence| absence.end)
    }
}

impl Values {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// Counts one more use of a value, and gives its slot.
    pub fn acquire(&mut self, dot: Dot, value: &Value, tick: u64, codebook: &mut Codebook) -> u32 {
        let name = NumberedDot { actor: codebook.actor_number(dot.actor), seq: dot.seq };
        let slot = *self.slots.entry(name).or_insert_with(|| {
            let step = member_hash(0, &[dot]) as u16 % BUCKETS;
            self.all.push(LargeValue { name, step, ..LargeValue::default() });
            self.all.len() as u32 - 1
        });
        let entry = &mut self.all[slot as usize];
        if entry.uses == 0 {
            let left = entry.absences.pop().map_or(0, |open| open.start);
            entry.absences.push(left..tick);
            if entry.absences.len() > ABSENCES_MAX {
                entry.absences.remove(1);
            }
            let record = codebook.value(dot, value);
            (entry.shape, entry.start) = (record.shape, record.bytes.as_slice().into());
            entry.value = value.clone();
        }
        entry.uses += 1;
        slot
    }

    /// Counts one use less.
    pub fn release(&mut self, slot: u32, tick: u64) {
        let entry = &mut self.all[slot as usize];
        entry.uses -= 1;
        if entry.uses == 0 {
            entry.value = Value::Null;
            entry.absences.push(tick..u64::MAX);
        }
    }

    pub fn find(&self, name: Dot, codebook: &Codebook) -> Option<u32> {
        let actor = codebook.find_actor(name.actor)?;
        self.slots.get(&NumberedDot { actor, seq: name.seq }).copied()
    }

    #[inline]
    pub fn get(&self, slot: u32) -> &LargeValue {
        &self.all[slot as usize]
    }

    pub fn record(&self, slot: u32) -> SelectedRecord<'_> {
        let LargeValue { step, shape, start, value, .. } = self.get(slot);
        let bytes = [start, string(value).unwrap_or_default()];
        SelectedRecord { step: *step, shape: *shape, bytes }
    }
}
