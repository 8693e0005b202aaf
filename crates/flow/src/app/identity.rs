//! The names by which replicas know relations and columns.
//!
//! Invariant: an id is a hash of all that stored data depends on, and of nothing else. So it is the
//! same in every file that declares the thing, in any order, and two files that were written apart
//! give one id two meanings only by rare chance, which `App::clashes_with` finds when they meet.

use driftwood_lattice::table::ColumnId;
use serde::{Deserialize, Serialize};

use super::{Column, Definition, Relation};

/// A variable, by its name, kind and key; or a view, by its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationId(pub u32);

impl Relation {
    pub(super) fn id(&self) -> RelationId {
        RelationId(self.identity() as u32)
    }

    /// A hash of a variable's whole declaration, which is the same in every file that has it.
    pub fn declaration_digest(&self) -> u64 {
        digest(self)
    }

    /// The hash of which the id is half.
    pub(crate) fn identity(&self) -> u64 {
        match &self.definition {
            Definition::View(_) => digest(&self.name),
            Definition::Table(_) if self.is_device_table() => {
                let key = &self.columns[..self.key_len];
                digest(&(&self.name, &self.definition, key, self.export, self.retention))
            }
            Definition::Table(_) => {
                digest(&(&self.name, &self.definition, &self.columns[..self.key_len]))
            }
            Definition::Tally(_) => digest(self),
        }
    }
}

impl Column {
    /// A hash of its whole declaration, under which its values are stored.
    pub fn id(&self) -> ColumnId {
        ColumnId(digest(self) as u32)
    }
}

/// A hash that is the same on every machine.
pub(crate) fn digest(value: &impl Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(value).expect("declarations serialize"))
}

/// A value for each of some relations. Ids are hashes, so a lookup is nearly always one comparison.
#[derive(Clone, Debug)]
pub struct ByRelation<T> {
    /// A power of two, at most half of them taken.
    slots: Vec<Option<(RelationId, T)>>,
    len: usize,
}

impl<T> ByRelation<T> {
    /// The value for `id`.
    #[inline]
    pub fn get(&self, id: RelationId) -> Option<&T> {
        self.slots[self.place(id)].as_ref().map(|(_, value)| value)
    }

    /// The value for `id`, to change.
    #[inline]
    pub fn get_mut(&mut self, id: RelationId) -> Option<&mut T> {
        let place = self.place(id);
        self.slots[place].as_mut().map(|(_, value)| value)
    }

    /// The value for `id`, which `make` makes if there is none.
    pub fn get_or_insert_with(&mut self, id: RelationId, make: impl FnOnce() -> T) -> &mut T {
        if self.get(id).is_none() {
            self.len += 1;
            self.make_room();
        }
        let place = self.place(id);
        &mut self.slots[place].get_or_insert_with(|| (id, make())).1
    }

    #[inline]
    fn place(&self, id: RelationId) -> usize {
        let mask = self.slots.len() - 1;
        let mut place = id.0 as usize & mask;
        while self.slots[place].as_ref().is_some_and(|(other, _)| *other != id) {
            place = (place + 1) & mask;
        }
        place
    }

    fn make_room(&mut self) {
        if 2 * self.len > self.slots.len() {
            let larger = Vec::from_iter((0..2 * self.slots.len()).map(|_| None));
            for (id, value) in std::mem::replace(&mut self.slots, larger).into_iter().flatten() {
                let place = self.place(id);
                self.slots[place] = Some((id, value));
            }
        }
    }
}

impl<T> Default for ByRelation<T> {
    fn default() -> Self {
        Self { slots: vec![None], len: 0 }
    }
}
