//! One writer's inserts of one key. Each is named by its time, and follows those before it.
//!
//! So whoever has seen one has seen the earlier ones, and a delete needs only the time of the last.

use std::collections::BTreeMap;

use crate::table::ColumnId;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Inserter<V> {
    /// The latest that has come, or 0 if that is removed. Edits of a later one may come before it.
    pub born: u64,
    /// Those up to this time are removed.
    pub removed: u64,
    /// The time and the value of each column of each insert.
    pub cells: BTreeMap<(ColumnId, u64), (u64, V)>,
}

impl<V> Default for Inserter<V> {
    fn default() -> Self {
        Self::removed(0)
    }
}

impl<V> Inserter<V> {
    pub fn removed(removed: u64) -> Self {
        Self { born: 0, removed, cells: BTreeMap::new() }
    }

    pub fn stands(&self) -> bool {
        self.born > 0
    }

    /// The latest that it has heard of.
    pub fn latest(&self) -> u64 {
        self.cells.keys().map(|&(_, born)| born).fold(self.born.max(self.removed), u64::max)
    }
}

impl<V: Clone + Ord> Inserter<V> {
    /// Gives `values` to the insert of time `born`.
    pub fn write(&mut self, born: u64, time: u64, values: &[(ColumnId, V)]) {
        let cells = values.iter().map(|(column, value)| ((*column, born), (time, value.clone())));
        self.cells.extend(cells);
    }

    /// Takes in all of `other`. [`Self::tidy`] must follow.
    pub fn add(&mut self, other: &Self) {
        (self.born, self.removed) = (self.born.max(other.born), self.removed.max(other.removed));
        for (&place, cell) in &other.cells {
            if self.cells.get(&place) < Some(cell) {
                self.cells.insert(place, cell.clone());
            }
        }
    }

    /// Drops what is removed or beaten, and all about the inserts up to the time `forgotten`.
    pub fn tidy(&mut self, forgotten: u64) {
        let gone = self.removed.max(forgotten);
        self.born = if self.born > gone { self.born } else { 0 };
        self.removed = if self.removed > forgotten { self.removed } else { 0 };
        // A value is beaten for good only by one of a later insert, which no delete can take alone.
        let (mut dropped, mut best) = (Vec::new(), None);
        for (&(column, born), cell) in self.cells.iter().rev() {
            match born <= gone || best.is_some_and(|(of, best)| of == column && best >= cell) {
                true => dropped.push((column, born)),
                false => best = Some((column, cell)),
            }
        }
        dropped.iter().for_each(|place| _ = self.cells.remove(place));
    }
}
