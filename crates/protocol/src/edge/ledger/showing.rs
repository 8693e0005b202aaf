//! When what a book has counted is raised in the tree.
//!
//! Nearly all of it waits for [`Ledgers::show_all`], by when many batches have touched the same cells.
//! A device's list must reflect its own batch, but a count that stays short of its key's alarm changes
//! no view. So only the few cells that the batch takes to an alarm are shown at once.
//!
//! Invariant: whatever is shown is at most what has been counted.

use std::collections::BTreeSet;

use super::{Ledgers, book::Book};
use crate::{
    LedgerId, Updates, WriterId,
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
    pub fn note(&mut self, id: BatchId, counted_from: u64) {
        self.sole = (self.writers.insert(id.writer) && counted_from == id.after).then_some(id);
    }
}

impl Ledgers {
    /// Raises the tree at once for the cells of a client's batch, and returns their slots.
    pub fn reflect(&mut self, ledger: LedgerId, updates: &Updates, tree: &mut Tree) -> Vec<Slot> {
        let Some(book) = self.books.get_mut(&ledger) else { return Vec::new() };
        let slots = tree.cells.slots(updates.cells()).unwrap_or_default();
        book.show(&slots, tree);
        slots
    }

    /// As [`Self::reflect`], but may leave out each cell that stays within its headroom in `publisher`.
    pub fn reflect_beyond(
        &mut self,
        id: BatchId,
        updates: &Updates,
        publisher: &Publisher,
        tree: &mut Tree,
    ) {
        let book = self.books.get(&id.ledger).filter(|book| book.unshown.sole == Some(id));
        let Some((book, slice)) = book.and_then(|b| Some((b, b.applied_totals.last_waiting()?)))
        else {
            return drop(self.reflect(id.ledger, updates, tree));
        };
        let (mut amounts, mut raised) = (slice.slots.iter().zip(slice.amounts()), Vec::new());
        for group in updates.cells().groups() {
            let headrooms = match &group.keys {
                Keys::Ints(keys) => publisher.headrooms(group.tally, keys),
                Keys::Any(keys) => vec![0; keys.len()],
            };
            for (headroom, (&slot, &amount)) in headrooms.into_iter().zip(&mut amounts) {
                if amount >= headroom {
                    let before = book.applied_totals.at_least(slot);
                    raised.push((slot, tree.cells.combine(slot).apply(before, amount)));
                }
            }
        }
        if book.is_publishing() {
            tree.count(book.id.into(), raised.into_iter());
        }
    }

    pub fn show_all(&mut self, tree: &mut Tree) {
        self.books.values_mut().for_each(|book| book.show_all(tree));
    }

    /// About how many cells have counts that the tree does not show yet.
    pub fn unshown_count(&self) -> usize {
        self.books.values().map(|book| book.applied_totals.changed_count()).sum()
    }
}

impl Book {
    pub(super) fn show_all(&mut self, tree: &mut Tree) {
        self.unshown = Unshown::default();
        let slots = self.applied_totals.take_changed();
        self.show(&slots, tree);
    }

    /// Shows every total, changed or not.
    pub(super) fn publish_all(&mut self, tree: &mut Tree) {
        if self.is_publishing() {
            tree.count(self.id.into(), self.applied_totals.settle().iter());
        }
    }

    fn show(&mut self, slots: &[Slot], tree: &mut Tree) {
        if self.is_publishing() {
            let totals = self.applied_totals.settle();
            tree.count(self.id.into(), slots.iter().map(|&slot| (slot, totals.get(slot))));
        }
    }
}
