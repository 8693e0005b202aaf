//! Counts that are kept from devices, because only this disk has their batches.
//!
//! A device merges counts by max, so one that died with this disk would stay on it for good. The
//! edge's own readers must see such counts all the same, and they read the tree. So wherever the
//! tree holds a withheld count, devices are sent a sum of their own: what has been heard, and what
//! the books have counted safely. All that is safe gets through, however long one batch stays lone.
//!
//! Cost: nearly every batch is safe before a reader asks for it, and then it has only waited here.
//! One that was shown first is added to one more vector, and later taken out of it.

use std::{collections::BTreeMap, ops::RangeBounds, sync::Arc};

use crate::{
    LedgerId, Storage,
    batch::BatchId,
    cell::CellList,
    edge::{
        ledger::{
            Book, Ledgers, Past, Slice,
            book::pending_log::{key_in, parse_key},
            loss::sealing::Seal,
        },
        tree::{Cells, ClosedSlots, Slot, SlotSet, Tree, Vector},
    },
    ranges::Runs,
    storage::Space,
};

/// About 6 MB of slices. With more, they are shown before their time.
const UNSHOWN_CELLS_MAX: usize = 1 << 19;

/// The counted parts of batches that are not safe yet.
#[derive(Default)]
pub(in crate::edge::ledger) struct Withheld {
    /// The runs of each batch that are in the tree.
    shown: BTreeMap<BatchId, Runs>,
    unshown: BTreeMap<BatchId, Part>,
    unshown_cells: usize,
    /// What the shown parts come to. A maximum cannot be taken back, and stays until none is left.
    shown_totals: Vector<u64>,
    /// At least the slots at which that is not zero.
    shown_slots: SlotSet,
}

/// A withheld part of a batch, while it is not in the tree.
pub(in crate::edge::ledger) struct Part {
    pub batch: BatchId,
    pub slice: Arc<Slice>,
    pub urgency: Urgency,
    /// It was here at the last round.
    pub is_old: bool,
}

/// What a device's list must reflect of a part, as soon as that is safe.
pub(in crate::edge::ledger) enum Urgency {
    /// No device waits for it.
    None,
    /// The amounts that reach an alarm; and the batch's cells, to find them again after an edit.
    Some(Vec<(Slot, u64)>, CellList),
    All,
}

impl Withheld {
    pub fn forget(&mut self, closed: &ClosedSlots) {
        debug_assert!(self.unshown.is_empty(), "its slices would keep the slots");
        closed.clear(&mut self.shown_totals);
    }

    pub fn is_full(&self) -> bool {
        self.unshown_cells >= UNSHOWN_CELLS_MAX
    }

    pub fn has_shown(&self) -> bool {
        !self.shown.is_empty()
    }

    pub fn unshown_cells(&self) -> usize {
        self.unshown_cells
    }

    /// Whether it holds anything of this batch.
    pub fn has(&self, id: BatchId) -> bool {
        self.shown.contains_key(&id) || self.unshown.contains_key(&id)
    }

    pub fn has_unshown(&self, id: BatchId) -> bool {
        self.unshown.contains_key(&id)
    }

    /// Holds what it has shown of `parts` under the name of the batch that replaces them.
    pub fn note_merged(&mut self, parts: &[BatchId], merged: BatchId) {
        let shown = Vec::from_iter(parts.iter().filter_map(|part| self.shown.remove(part)));
        if !shown.is_empty() {
            self.shown.insert(merged, shown.iter().flat_map(Runs::iter).collect());
        }
    }

    /// Whether it holds a batch that has some of the stamps of `id`.
    fn overlaps(&self, id: BatchId) -> bool {
        let below = BatchId::start(id.ledger, id.writer)..BatchId {
            after: id.last,
            last: 0,
            digest: None,
            ..id
        };
        let shown = self.shown.range(below.clone()).rev().map(|it| it.0);
        let mut held = shown.chain(self.unshown.range(below).rev().map(|it| it.0));
        self.has(id) || held.any(|other| id.after < other.last)
    }

    pub fn add(&mut self, batch: BatchId, slice: Arc<Slice>) {
        self.unshown_cells += slice.weight_cells();
        self.unshown.insert(batch, Part { batch, slice, urgency: Urgency::None, is_old: false });
    }

    /// A batch's part, if that has not been shown.
    pub fn unshown_mut(&mut self, batch: BatchId) -> Option<&mut Part> {
        self.unshown.get_mut(&batch)
    }

    pub fn all_unshown_mut(&mut self) -> impl Iterator<Item = &mut Part> {
        self.unshown.values_mut()
    }

    /// What the tree may hold at `slot` that is not safe.
    #[inline]
    pub fn shown_total(&self, slot: Slot) -> u64 {
        if self.shown_slots.contains(slot) { self.shown_totals.get(slot) } else { 0 }
    }

    /// Takes the `parts` that are due as shown, and tells `note` where the tree must be raised.
    pub fn show(
        &mut self,
        parts: impl RangeBounds<BatchId>,
        is_due: impl Fn(&Part) -> bool,
        mut note: impl FnMut(&[Slot]),
    ) {
        for (batch, Part { slice, .. }) in self.unshown.extract_if(parts, |_, it| is_due(it)) {
            self.unshown_cells -= slice.weight_cells();
            slice.add_to(&mut self.shown_totals);
            self.shown_slots.extend(&slice.slots);
            self.shown.insert(batch, slice.runs());
            note(&slice.slots);
        }
    }

    /// Adds all that it holds to `totals`.
    pub fn add_to(&self, totals: &mut Vector<u64>, cells: &Cells) {
        cells.add(totals, self.shown_totals.iter());
        self.unshown.values().for_each(|it| it.slice.add_to(totals));
    }

    /// Lets go of a batch's part, if that has been shown. `load` gives some runs of its updates.
    pub fn release_shown(
        &mut self,
        id: BatchId,
        load: impl FnOnce(&Runs) -> Option<Arc<Slice>>,
    ) -> Option<Arc<Slice>> {
        let slice = load(self.shown.get(&id)?)?;
        self.shown.remove(&id);
        match self.shown.is_empty() {
            true => {
                self.shown_slots.take().into_iter().for_each(|it| *self.shown_totals.entry(it) = 0)
            }
            false => slice.take_from(&mut self.shown_totals),
        }
        Some(slice)
    }

    /// Lets go of a batch's part, if that has not been shown.
    pub fn release_unshown(&mut self, id: BatchId) -> Option<Part> {
        self.unshown.remove(&id).inspect(|part| self.unshown_cells -= part.slice.weight_cells())
    }
}

impl Ledgers {
    /// At least the slots at which the tree holds something that is not safe.
    pub fn withheld_slots(&self) -> SlotSet {
        let mut slots = SlotSet::default();
        let all = self.books.values().map(|book| &book.withheld);
        all.chain([&self.former]).for_each(|it| slots.merge(&it.shown_slots));
        slots
    }

    /// Gives the total that devices may be sent.
    pub fn safe_totals(&self, tree: &Tree) -> impl Fn(Slot) -> u64 {
        let books = Vec::from_iter(self.books.values());
        move |slot| self.safe_total(slot, &books, tree)
    }

    #[inline]
    fn safe_total(&self, slot: Slot, books: &[&Book], tree: &Tree) -> u64 {
        if self.former.shown_total(slot) > 0 {
            // It may be among the totals that pass for heard, or not, so it cannot be taken out of them.
            // Devices keep what they were sent before.
            return 0;
        }
        if books.iter().all(|book| book.withheld.shown_total(slot) == 0) {
            return tree.total_at(slot);
        }
        let combine = tree.cells.combine(slot);
        let own = books.iter().map(|book| {
            let leaf = tree.total_of(book.id.into(), slot);
            let safe = book.safe_at_least(slot);
            let withheld = book.withheld.shown_total(slot);
            // A book that has lost its past is below a leaf that other edges remember, which is safe.
            // Any other may have shown more than it now counts, if it has adopted a clone's updates.
            let is_short = book.past() != Past::Known && leaf > combine.apply(safe, withheld);
            let is_heard = is_short || !book.is_publishing() || book.is_muted();
            if withheld == 0 || is_heard { leaf } else { safe }
        });
        own.fold(tree.heard_total(slot), |sum, own| combine.apply(sum, own))
    }

    /// Whether devices are not yet sent all that has been counted of this batch's updates. A lone
    /// batch that overlaps it may have brought some of them first.
    pub fn withholds(&self, id: BatchId) -> bool {
        self.books.get(&id.ledger).is_some_and(|book| book.withheld.overlaps(id))
    }

    /// Whether a safe total may have risen where the tree has not, since the last call.
    pub fn take_has_released(&mut self) -> bool {
        std::mem::take(&mut self.has_released)
    }

    /// Stores what has become safe. Without that, an edge that restarts while it is cut off would
    /// withhold it again.
    pub fn save_copies(&mut self, disk: &mut dyn Storage) {
        let awaits_erasure =
            |id: BatchId| self.books.get(&id.ledger).is_some_and(|book| book.awaits_erasure(id));
        self.pending.save_copies(awaits_erasure, disk);
    }

    /// Lets devices have a batch's updates, if it is now safe.
    pub(in crate::edge::ledger) fn release(
        &mut self,
        id: BatchId,
        tree: &mut Tree,
        disk: &mut dyn Storage,
    ) {
        if self.pending.is_lone(id) {
            return;
        }
        let mut load = |runs: &Runs, seal: Option<&Seal>, disk: &mut dyn Storage| {
            Slice::load(id, runs, seal, &mut tree.cells, disk).map(Arc::new)
        };
        if self.former.release_shown(id, |runs| load(runs, None, disk)).is_some() {
            disk.delete(&key_in(Space::Withheld, id));
            self.has_released = true;
        }
        let Some(book) = self.books.get_mut(&id.ledger) else { return };
        let recent = book.withheld.shown.get(&id).and_then(|runs| book.recent.get(id, runs));
        let slice = |runs: &Runs| recent.or_else(|| load(runs, book.seal.as_deref(), disk));
        if let Some(slice) = book.withheld.release_shown(id, slice) {
            // The tree has it already, so the totals that later batches build on must have it too.
            book.applied_totals.add(slice);
            book.applied_totals.settle();
            self.has_released = true;
        }
        if let Some(part) = book.withheld.release_unshown(id) {
            book.show_released(part, tree);
            // Behind a withheld maximum, a safe one rises though the tree does not.
            self.has_released |= book.withheld.has_shown();
        }
    }

    /// Goes on withholding what a book that is gone had counted. The tree still has that.
    pub(in crate::edge::ledger) fn withhold_former(
        &mut self,
        ledger: LedgerId,
        tree: &mut Tree,
        disk: &mut dyn Storage,
    ) {
        for id in self.pending.of_ledger(ledger).filter(|&id| self.pending.is_lone(id)) {
            disk.put(&key_in(Space::Withheld, id), &[]);
        }
        self.load_former(tree, disk);
    }

    /// Reads what [`Self::withhold_former`] has stored. It matters only which cells
    /// a batch has, so each is taken whole.
    pub(in crate::edge::ledger) fn load_former(&mut self, tree: &mut Tree, disk: &mut dyn Storage) {
        let mut ids = Vec::new();
        disk.scan(&Space::Withheld.key(&[]), &mut |key, _| ids.extend(parse_key(key)));
        self.former = Withheld::default();
        for &id in &ids {
            if self.pending.get(id).is_none() {
                disk.delete(&key_in(Space::Withheld, id));
            } else if let Some(slice) =
                Slice::load(id, &id.run().into(), None, &mut tree.cells, disk)
            {
                self.former.add(id, Arc::new(slice));
                self.former.show(.., |_| true, |_| {});
            }
        }
        ids.into_iter().for_each(|id| self.release(id, tree, disk));
    }
}
