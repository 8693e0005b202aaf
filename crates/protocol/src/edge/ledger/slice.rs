//! What some of a batch's updates come to.

use std::{collections::BTreeMap, sync::Arc};

use driftwood_flow::Combine;

use super::{
    pile::Pile,
    sealing::{Fate, Seal},
};
use crate::{
    Mark, Millis, Storage, Updates,
    batch::{Batch, BatchId},
    edge::tree::{Cells, Slot, Vector},
};

/// The updates between two places in a batch, summed by cell.
#[derive(Default)]
pub(super) struct Slice {
    pub start: Mark,
    pub end: Mark,
    pub slots: Vec<Slot>,
    amounts: Vec<u64>,
    /// How the cells combine: so many in this way, then so many in that.
    combines: Vec<(usize, Combine)>,
    /// In a sealed ledger, what is recorded for each cell instead of being counted. Else empty.
    doubts: Vec<u64>,
    pub updates_in_doubt: u32,
}

/// The slices that were counted lately. Most are folded within a second, and need not be read and
/// summed again for that.
#[derive(Default)]
pub(super) struct RecentSlices {
    newer: BTreeMap<BatchId, Arc<Slice>>,
    older: BTreeMap<BatchId, Arc<Slice>>,
    newer_cells: usize,
    turn_at: Millis,
}

impl Slice {
    /// The updates above `after`, up to and including `last`. Both must lie within the batch.
    pub fn cut(
        batch: &Batch,
        updates: &Updates,
        after: u64,
        last: u64,
        seal: Option<&Seal>,
        cells: &mut Cells,
    ) -> Self {
        let [from, to] = [after, last].map(|seq| (seq - batch.id.after) as usize);
        let [start, end] = match batch.is_filler() {
            true => [after, last].map(|seq| Mark { seq, chain: batch.chain }),
            false => [from, to].map(|count| updates.mark_after(batch.base(), count)),
        };
        // Only a faulty edge passes on cells that the application lacks. Every keeper skips them.
        let Some(slots) = cells.slots(updates.cells()).filter(|_| !batch.is_filler()) else {
            return Self { start, end, ..Self::default() };
        };
        let mut first = 0;
        let combines = Vec::from_iter(updates.cells().groups().iter().map(|group| {
            first += group.len();
            (group.len(), cells.combine(slots[first - group.len()]))
        }));
        let Some(seal) = seal else {
            let amounts = updates.totals(from..to, &combines);
            return Self { start, end, amounts, slots, combines, ..Self::default() };
        };
        let (mut amounts, mut doubts) = (vec![0; slots.len()], vec![0; slots.len()]);
        let mut updates_in_doubt = 0;
        seal.judge(batch.id, updates, from..to, &slots, cells, |position, amount, fate| {
            updates_in_doubt += u32::from(fate.is_in_doubt());
            let total = match fate {
                Fate::Summarized => return,
                Fate::Added | Fate::PerhapsHidden => &mut amounts[position],
                Fate::Recorded => &mut doubts[position],
            };
            *total = cells.combine(slots[position]).apply(*total, amount);
        });
        Self { start, end, slots, amounts, combines, doubts, updates_in_doubt }
    }

    pub fn load(
        id: BatchId,
        after: u64,
        last: u64,
        seal: Option<&Seal>,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) -> Option<Self> {
        let (batch, updates) = Pile::load_updates(id, disk)?;
        Some(Self::cut(&batch, &updates, after, last, seal, cells))
    }

    pub fn is_filler(&self) -> bool {
        self.slots.is_empty()
    }

    /// Where it takes a writer that was at `mark`.
    pub fn mark_after(&self, mark: Mark) -> Mark {
        // The hash is of what was really counted, so a fork shows in every later receipt, and not
        // only in one that may be lost. A filler has no updates, and brings its own hash.
        if self.is_filler() || mark.lacks_hash() {
            self.end
        } else {
            mark.then(self.end.since(self.start))
        }
    }

    pub fn add_to(&self, totals: &mut Vector<u64>) {
        self.add(&self.amounts, totals);
    }

    pub fn add_doubts_to(&self, totals: &mut Vector<u64>) {
        if !self.doubts.is_empty() {
            self.add(&self.doubts, totals);
        }
    }

    /// Has all its updates recorded instead of counted.
    pub fn put_in_doubt(&mut self) {
        self.doubts = std::mem::replace(&mut self.amounts, vec![0; self.slots.len()]);
        self.updates_in_doubt =
            if self.slots.is_empty() { 0 } else { (self.end.seq - self.start.seq) as u32 };
    }

    fn add(&self, amounts: &[u64], totals: &mut Vector<u64>) {
        let mut first = 0;
        for &(count, combine) in &self.combines {
            for (&slot, &amount) in self.slots[first..][..count].iter().zip(&amounts[first..]) {
                let total = totals.entry(slot);
                *total = combine.apply(*total, amount);
            }
            first += count;
        }
    }

    /// Undoes [`Self::add_to`] for the sums. Maxima stay as they are.
    pub fn take_from(&self, totals: &mut Vector<u64>) {
        let combines = self.combines.iter().flat_map(|&(count, it)| std::iter::repeat_n(it, count));
        for ((&slot, &amount), combine) in self.slots.iter().zip(&self.amounts).zip(combines) {
            if combine == Combine::Sum {
                *totals.entry(slot) = totals.get(slot).saturating_sub(amount);
            }
        }
    }

    /// What it comes to for each of its batch's cells, in their order.
    pub fn amounts(&self) -> &[u64] {
        &self.amounts
    }

    /// Its size in memory. Its own fields count as a few cells.
    pub fn weight_cells(&self) -> usize {
        self.slots.len() + 16
    }
}

impl RecentSlices {
    const TURN_MS: u64 = 1000;
    /// About 6 MB.
    const CELLS_MAX: usize = 1 << 19;

    pub fn keep(&mut self, id: BatchId, slice: Arc<Slice>) {
        if self.newer_cells < Self::CELLS_MAX {
            self.newer_cells += slice.weight_cells();
            self.newer.insert(id, slice);
        }
    }

    /// The slice of the batch that starts above `after`, if it is still here.
    pub fn get(&self, id: BatchId, after: u64) -> Option<Arc<Slice>> {
        self.newer.get(&id).or(self.older.get(&id)).filter(|it| it.start.seq == after).cloned()
    }

    /// As [`Self::get`], for the last time.
    pub fn take(&mut self, id: BatchId, after: u64) -> Option<Arc<Slice>> {
        let newer = self.newer.remove(&id).inspect(|it| self.newer_cells -= it.weight_cells());
        newer.or_else(|| self.older.remove(&id)).filter(|slice| slice.start.seq == after)
    }

    pub fn forget_old(&mut self, now: Millis) {
        if self.turn_at <= now {
            self.older = std::mem::take(&mut self.newer);
            (self.newer_cells, self.turn_at) = (0, now + Self::TURN_MS);
        }
    }
}
