//! When what a book has counted is raised in the tree.
//!
//! Nearly all of it waits for [`Ledgers::show_all`], by when many batches have touched the same cells.
//! A device's list must reflect its own batch, but a count that stays short of its key's alarm changes
//! no view. So only the few cells that the batch takes to an alarm are shown, as soon as it is safe.
//!
//! Invariant: whatever is shown is at most what has been counted.

use std::collections::BTreeSet;

use super::withheld::{Part, Urgency};
use crate::{
    LedgerId, Updates, WriterId,
    batch::BatchId,
    cell::{CellList, Keys},
    download::Publisher,
    edge::{
        ledger::{Book, Ledgers, Slice},
        tree::{Slot, Tree},
    },
};

/// Whose updates have been counted since everything was last shown.
#[derive(Default)]
pub(in crate::edge::ledger) struct Unshown {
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
        book.withheld.show(
            BatchId::all_of(id.ledger, id.writer),
            |_| true,
            |it| withheld.extend(it),
        );
        book.show(&withheld, tree);
        let slots = tree.cells.slots(updates.cells()).unwrap_or_default();
        book.show(&slots, tree);
        slots
    }

    /// As [`Self::reflect`], but may wait until the batch is safe.
    pub fn reflect_when_safe(&mut self, id: BatchId, updates: &Updates, tree: &mut Tree) {
        match self.books.get_mut(&id.ledger).and_then(|book| book.withheld.unshown_mut(id)) {
            Some(part) => part.urgency = Urgency::All,
            None => drop(self.reflect(id, updates, tree)),
        }
    }

    /// As [`Self::reflect_when_safe`], but may leave out each cell that stays within its headroom in
    /// `publisher`.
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
                let amounts = beyond_headroom(&part.slice, updates.cells(), publisher);
                part.urgency = Urgency::Some(amounts, updates.cells().clone());
                return;
            }
            // In a cluster of one it is safe already.
            let is_alone = self.layout.is_alone(self.me);
            if let Some(slice) = book.applied_totals.last_waiting().filter(|_| is_alone) {
                return book.show_more(
                    beyond_headroom(slice, updates.cells(), publisher).into_iter(),
                    tree,
                );
            }
        }
        self.reflect_when_safe(id, updates, tree);
    }

    /// Raises the tree at `slots`, if the ledger's book has counted all of `batches` as safe. Says
    /// whether it has.
    pub fn show_safe(
        &mut self,
        ledger: LedgerId,
        batches: &[BatchId],
        slots: &[Slot],
        tree: &mut Tree,
    ) -> bool {
        let is_withheld = batches.iter().any(|&id| self.withholds(id));
        let Some(book) = self.books.get_mut(&ledger).filter(|_| !is_withheld) else { return false };
        book.show(slots, tree);
        book.has_past()
            && !book.awaits_its_past()
            && batches.iter().all(|id| book.has_counted(id.writer, id.run()))
    }

    /// Raises the tree at `slots` to all that is safe.
    pub fn show_cells(&mut self, slots: &[Slot], tree: &mut Tree) {
        self.books.values_mut().for_each(|book| book.show(slots, tree));
    }

    /// Raises the tree at `slots` to all that is counted. A lone batch is shown whole, or not at all.
    pub fn show_to_reader(&mut self, slots: &[Slot], tree: &mut Tree) {
        for book in self.books.values_mut() {
            let mut shown = slots.to_vec();
            let has_any = |part: &Part| slots.iter().any(|it| part.slice.slots.contains(it));
            book.withheld.show(.., has_any, |it| shown.extend(it));
            book.show(&shown, tree);
        }
    }

    pub fn show_all(&mut self, tree: &mut Tree) {
        self.books.values_mut().for_each(|book| book.show_all(tree));
    }

    /// As [`Self::show_all`], but leaves out the lone batches that came since the last round. They
    /// are nearly always safe a moment later, and are cheaper to show then.
    pub fn show_most(&mut self, tree: &mut Tree) {
        self.books.values_mut().for_each(|book| book.show_with(|part| part.is_old, tree));
    }

    pub fn age_withheld(&mut self) {
        let parts = self.books.values_mut().flat_map(|book| book.withheld.all_unshown_mut());
        parts.for_each(|part| part.is_old = true);
    }

    /// Finds afresh what the lone batches take to an alarm, after the headroom has changed.
    pub fn review_headroom(&mut self, publisher: &Publisher) {
        for part in self.books.values_mut().flat_map(|book| book.withheld.all_unshown_mut()) {
            if let Urgency::Some(amounts, cells) = &mut part.urgency {
                *amounts = beyond_headroom(&part.slice, cells, publisher);
            }
        }
    }

    /// About how many cells have counts that the tree does not show yet. It may stop counting at `most`.
    pub fn unshown_count(&self, most: usize) -> usize {
        let count = |it: &Book| it.applied_totals.changed_count(most) + it.withheld.unshown_cells();
        self.books.values().map(count).sum()
    }
}

/// The amounts of a whole batch that take their cells to an alarm.
fn beyond_headroom(slice: &Slice, cells: &CellList, publisher: &Publisher) -> Vec<(Slot, u64)> {
    let (mut first, mut beyond) = (0, Vec::new());
    for group in cells.groups() {
        let may_change = publisher.replica().may_change(group.tally);
        slice.each_amount(first..first + group.len(), |at, amount| {
            let is_beyond = match &group.keys {
                Keys::Ints(keys) => may_change(keys[at - first], amount),
                Keys::Any(_) => true,
            };
            if is_beyond {
                beyond.push((slice.slots[at], amount));
            }
        });
        first += group.len();
    }
    beyond
}

impl Book {
    /// What it has counted and shown of a sum.
    pub fn shown_sum(&self, slot: Slot) -> u64 {
        self.safe_at_least(slot).saturating_add(self.withheld.shown_total(slot))
    }

    pub fn show_all(&mut self, tree: &mut Tree) {
        self.show_with(|_| true, tree);
    }

    /// Shows all that is safe, and the withheld parts that are due.
    fn show_with(&mut self, is_due: impl Fn(&Part) -> bool, tree: &mut Tree) {
        self.unshown = Unshown::default();
        self.withheld.show(.., is_due, |slots| self.applied_totals.note_changed(slots));
        let slots = self.applied_totals.take_changed(&tree.cells);
        self.show(&slots, tree);
    }

    /// Adds a part that has become safe to the totals, and shows what its client waits for.
    pub(super) fn show_released(
        &mut self,
        Part { batch, slice, urgency, .. }: Part,
        tree: &mut Tree,
    ) {
        // It may have been counted before everything else was last shown.
        self.unshown.writers.insert(batch.writer);
        if let Urgency::Some(amounts, _) = &urgency {
            self.show_more(amounts.iter().copied(), tree);
        }
        self.applied_totals.add(slice.clone());
        if let Urgency::All = urgency {
            self.show(&slice.slots, tree);
        } else if self.withheld.has_shown() {
            // Safe totals are then read from the book, which must not be behind its leaf.
            self.applied_totals.settle();
        }
    }

    /// Shows every total, changed or not.
    pub fn publish_all(&mut self, tree: &mut Tree) {
        self.show(&Vec::from_iter(0..tree.cells.len() as Slot), tree);
    }

    fn show(&mut self, slots: &[Slot], tree: &mut Tree) {
        if self.is_publishing() {
            self.applied_totals.settle();
            self.show_more(slots.iter().map(|&slot| (slot, 0)), tree);
        }
    }

    /// Shows each slot's total with an amount on top, which the totals do not have yet.
    fn show_more(&self, amounts: impl Iterator<Item = (Slot, u64)>, tree: &mut Tree) {
        if self.is_publishing() && !self.is_muted() {
            let totals = Vec::from_iter(amounts.map(|(slot, amount)| {
                let combine = tree.cells.combine(slot);
                let safe = combine.apply(self.safe_at_least(slot), amount);
                (slot, combine.apply(safe, self.withheld.shown_total(slot)))
            }));
            tree.count(self.id.into(), totals.into_iter());
        }
    }
}
