//! When what a book has counted is raised in the tree.
//!
//! Nearly all of it waits for [`Ledgers::show_all`], by when many batches have touched the same cells.
//! A device's list must reflect its own batch, but a count that stays short of its key's alarm changes
//! no view. So only the few cells that the batch takes to an alarm are shown, as soon as it is safe.
//!
//! Invariant: whatever is shown is at most what has been counted.

use std::collections::BTreeSet;

use super::{Ledgers, book::Book, slice::Slice};
use crate::{
    Updates, WriterId,
    batch::BatchId,
    cell::Keys,
    download::Publisher,
    edge::tree::{Slot, Tree},
};

/// Whose updates have been counted since everything was last shown.
#[derive(Default)]
pub(super) struct Unshown {
    writers: BTreeSet<WriterId>,
    /// The batch that was counted last, if it was counted whole and its writer has nothing else here.
    sole: Option<BatchId>,
}

impl Unshown {
    pub fn note(&mut self, id: BatchId, is_all_of_writer: bool) {
        self.sole = (self.writers.insert(id.writer) && is_all_of_writer).then_some(id);
    }
}

impl Ledgers {
    /// Raises the tree at once for the cells of a client's batch, and returns their slots.
    pub fn reflect(&mut self, id: BatchId, updates: &Updates, tree: &mut Tree) -> Vec<Slot> {
        let Some(book) = self.books.get_mut(&id.ledger) else { return Vec::new() };
        let mut withheld = Vec::new();
        book.withheld.show(BatchId::all_of(id.ledger, id.writer), |it| withheld.extend(it));
        book.show(&withheld, tree);
        let slots = tree.cells.slots(updates.cells()).unwrap_or_default();
        book.show(&slots, tree);
        slots
    }

    /// As [`Self::reflect`], but may wait until the batch is safe, and then leave out each cell that
    /// stays within its headroom in `publisher`.
    pub fn reflect_beyond(
        &mut self,
        id: BatchId,
        updates: &Updates,
        publisher: &Publisher,
        tree: &mut Tree,
    ) {
        if let Some(book) = self.books.get_mut(&id.ledger).filter(|it| it.unshown.sole == Some(id))
        {
            if let Some(part) = book.withheld.unshown_mut(id) {
                part.urgent = beyond_headroom(&part.slice, updates, publisher);
                return;
            }
            // In a cluster of one it is safe already.
            let is_alone = self.layout.is_alone(self.me);
            if let Some(slice) = book.applied_totals.last_waiting().filter(|_| is_alone) {
                return book
                    .show_more(beyond_headroom(slice, updates, publisher).into_iter(), tree);
            }
        }
        self.reflect(id, updates, tree);
    }

    pub fn show_all(&mut self, tree: &mut Tree) {
        self.books.values_mut().for_each(|book| book.show_all(tree));
    }

    /// About how many cells have counts that the tree does not show yet.
    pub fn unshown_count(&self) -> usize {
        let count = |it: &Book| it.applied_totals.changed_count() + it.withheld.unshown_cells();
        self.books.values().map(count).sum()
    }
}

/// The amounts of a whole batch that take their cells to an alarm.
fn beyond_headroom(slice: &Slice, updates: &Updates, publisher: &Publisher) -> Vec<(Slot, u64)> {
    let (mut amounts, mut beyond) = (slice.slots.iter().zip(slice.amounts()), Vec::new());
    for group in updates.cells().groups() {
        let headrooms = match &group.keys {
            Keys::Ints(keys) => publisher.headrooms(group.tally, keys),
            Keys::Any(keys) => vec![0; keys.len()],
        };
        for (headroom, (&slot, &amount)) in headrooms.into_iter().zip(&mut amounts) {
            if amount >= headroom {
                beyond.push((slot, amount));
            }
        }
    }
    beyond
}

impl Book {
    pub(super) fn show_all(&mut self, tree: &mut Tree) {
        self.unshown = Unshown::default();
        self.withheld.show(.., |slots| self.applied_totals.note_changed(slots));
        let slots = self.applied_totals.take_changed();
        self.show(&slots, tree);
    }

    /// Shows every total, changed or not.
    pub(super) fn publish_all(&mut self, tree: &mut Tree) {
        self.show(&Vec::from_iter(0..tree.cells.len() as Slot), tree);
    }

    fn show(&mut self, slots: &[Slot], tree: &mut Tree) {
        if self.is_publishing() {
            self.applied_totals.settle();
            self.show_more(slots.iter().map(|&slot| (slot, 0)), tree);
        }
    }

    /// Shows each slot's total with an amount on top, which the totals do not have yet.
    pub(super) fn show_more(&self, amounts: impl Iterator<Item = (Slot, u64)>, tree: &mut Tree) {
        if self.is_publishing() {
            let totals = Vec::from_iter(amounts.map(|(slot, amount)| {
                let combine = tree.cells.combine(slot);
                let safe = combine.apply(self.applied_totals.at_least(slot), amount);
                (slot, combine.apply(safe, self.withheld.shown_total(slot)))
            }));
            tree.count(self.id.into(), totals.into_iter());
        }
    }
}
