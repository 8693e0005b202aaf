//! A book's total for each cell, to which slices are added in groups.
//!
//! Each reply streams megabytes through the processor's cache, so a slice added alone waits on memory
//! for nearly every cell. Those added together find the cells that the first of them fetched.
//!
//! Invariant: only [`Totals::at_least`] can see that a slice is waiting. Cost: up to 1.5 MB of slices.

use std::sync::Arc;

use super::slice::Slice;
use crate::edge::tree::{Cells, Slot, SlotSet, Vector};

const WAITING_CELLS_MAX: usize = 1 << 17;

/// After so many additions, and more than there are totals, all are taken to have changed.
const FOLLOWED_CELLS_MAX: usize = 1 << 15;

#[derive(Default)]
pub(in crate::edge::ledger) struct Totals {
    sums: Vector<u64>,
    waiting: Vec<Arc<Slice>>,
    waiting_cells: usize,
    /// The slots that slices have been added to, if anybody follows that.
    changed: Option<SlotSet>,
    /// How many cells of slices have been added since that was last emptied.
    added_cells: usize,
    /// In a storm a round changes most totals, and it is cheaper to look at all than to note which.
    has_lost_track: bool,
}

impl Totals {
    /// Totals that remember which of them change.
    pub fn followed(sums: Vector<u64>) -> Self {
        Self { sums, changed: Some(SlotSet::default()), ..Self::default() }
    }

    pub fn add(&mut self, slice: Arc<Slice>) {
        if self.waiting_cells >= WAITING_CELLS_MAX {
            self.settle();
        }
        self.waiting_cells += slice.weight_cells();
        self.waiting.push(slice);
    }

    /// Every total, with all that has been added.
    pub fn settle(&mut self) -> &mut Vector<u64> {
        self.sums.warm(self.waiting_cells);
        self.added_cells += self.waiting_cells;
        self.has_lost_track |=
            self.added_cells > FOLLOWED_CELLS_MAX.max(self.sums.as_slice().len());
        for slice in self.waiting.drain(..) {
            slice.add_to(&mut self.sums);
            if let Some(changed) = self.changed.as_mut().filter(|_| !self.has_lost_track) {
                changed.extend(&slice.slots);
            }
        }
        self.waiting_cells = 0;
        &mut self.sums
    }

    /// A copy of every total.
    pub fn to_vector(&self) -> Vector<u64> {
        let mut sums = self.sums.clone();
        self.waiting.iter().for_each(|slice| slice.add_to(&mut sums));
        sums
    }

    /// A total without the slices that wait.
    #[inline]
    pub fn at_least(&self, slot: Slot) -> u64 {
        self.sums.get(slot)
    }

    /// The last slice that was added, if it still waits.
    pub fn last_waiting(&self) -> Option<&Slice> {
        self.waiting.last().map(|slice| &**slice)
    }

    /// Has [`Self::take_changed`] give these slots too.
    pub fn note_changed(&mut self, slots: &[Slot]) {
        if let Some(changed) = &mut self.changed {
            changed.extend(slots);
        }
    }

    /// At least as many as [`Self::take_changed`] would give, or else at least `most`.
    pub fn changed_count(&self, most: usize) -> usize {
        if self.has_lost_track {
            return most;
        }
        self.changed.as_ref().map_or(0, |it| it.len_up_to(most)) + self.waiting_cells
    }

    /// At least the slots that have changed since the last call, of those that `cells` has.
    pub fn take_changed(&mut self, cells: &Cells) -> Vec<Slot> {
        self.settle();
        let noted = self.changed.as_mut().map(SlotSet::take).unwrap_or_default();
        let slots = if self.has_lost_track { (0..cells.len() as Slot).collect() } else { noted };
        (self.added_cells, self.has_lost_track) = (0, false);
        slots
    }
}
