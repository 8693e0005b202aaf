//! What some of a batch's updates come to.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use driftwood_flow::Combine;
use smallvec::SmallVec;

use super::pending_log::PendingLog;
use crate::{
    Mark, Millis, Run, Span, Storage, Updates,
    batch::{Batch, BatchId},
    edge::{
        ledger::loss::sealing::{Fate, Seal},
        tree::{Cells, Slot, Vector},
    },
    ranges::Runs,
};

/// Some of a batch's updates, summed by cell.
///
/// A write that lies only in part within its spans is not in the sums: a clone has used the rest of
/// its stamps.
#[derive(Default)]
pub(in crate::edge::ledger) struct Slice {
    pub spans: SmallVec<[Span; 1]>,
    /// The updates that are in the sums.
    pub whole: Runs,
    pub slots: Vec<Slot>,
    /// None of `slots` is above this.
    last_slot: Slot,
    amounts: Amounts,
    /// How the cells combine: so many in this way, then so many in that.
    combines: Vec<(usize, Combine)>,
    /// In a sealed ledger, what is recorded for each cell instead of being counted. Else empty.
    doubts: Vec<u64>,
    pub updates_in_doubt: u32,
    /// How many of the updates in `whole` go to the export.
    pub exported: u64,
}

/// A number for each cell. Adding a slice waits on memory, so the usual ones take few bytes.
enum Amounts {
    Narrow(Vec<u16>),
    Wide(Vec<u64>),
}

impl Default for Amounts {
    fn default() -> Self {
        Self::Narrow(Vec::new())
    }
}

/// The slices that were counted lately. Most are folded within a second, and need not be read and
/// summed again for that.
#[derive(Default)]
pub(in crate::edge::ledger) struct RecentSlices {
    newer: BTreeMap<BatchId, Arc<Slice>>,
    older: BTreeMap<BatchId, Arc<Slice>>,
    newer_cells: usize,
    turn_at: Millis,
}

impl Slice {
    /// The updates in `runs`, which must lie within the batch.
    pub fn cut(
        batch: &Batch,
        updates: &Updates,
        runs: &Runs,
        seal: Option<&Seal>,
        cells: &mut Cells,
    ) -> Self {
        let after = batch.id.after;
        if batch.is_note() {
            let (start, end) =
                (|seq| Mark { seq, chain: 0 }, |seq| Mark { seq, chain: batch.chain });
            let spans = runs.iter().map(|it| Span { start: start(it.after), end: end(it.last) });
            return Self { spans: spans.collect(), whole: runs.clone(), ..Self::default() };
        }
        let ranges = runs.iter().map(|it| (it.after - after) as usize..(it.last - after) as usize);
        let ranges = SmallVec::<[_; 1]>::from_iter(ranges);
        let mark = updates.marks(if after == 0 { Mark::default() } else { batch.base() });
        let span = |range: &Range<usize>| {
            let (start, mut end) = (mark(range.start), mark(range.end));
            // The clone must learn that its write is left out, even if its twin's began alike.
            end.chain ^= u32::from(updates.whole_writes(range.clone()) != *range);
            Span { start, end }
        };
        let spans = ranges.iter().map(span).collect();
        let ranges =
            SmallVec::<[_; 1]>::from_iter(ranges.into_iter().map(|it| updates.whole_writes(it)));
        let place = |count: usize| after + count as u64;
        let whole =
            ranges.iter().map(|it| Run { after: place(it.start), last: place(it.end) }).collect();
        // Only a faulty edge passes on cells that the application lacks. Every keeper skips them.
        let Some(slots) = cells.slots(updates.cells()) else {
            return Self { spans, whole, ..Self::default() };
        };
        let last_slot = cells.len().saturating_sub(1) as Slot;
        let combines = cells.combines(updates.cells(), &slots);
        let exported = match cells.has_exports() {
            true => updates.count_of(&ranges, |tally| cells.is_exported(tally)),
            false => 0,
        };
        let Some(seal) = seal else {
            let are_sums = combines.iter().all(|&(_, combine)| combine == Combine::Sum);
            let amounts = match are_sums && updates.are_all_ones() {
                true => Amounts::Narrow(updates.tally(&ranges).0.into_owned()),
                false => Amounts::Wide(updates.totals(&ranges, &combines)),
            };
            return Self {
                spans,
                whole,
                amounts,
                slots,
                last_slot,
                combines,
                exported,
                ..Self::default()
            };
        };
        let (mut amounts, mut doubts) = (vec![0; slots.len()], vec![0; slots.len()]);
        let mut updates_in_doubt = 0;
        for range in ranges {
            seal.judge(batch.id, updates, range, &slots, cells, |position, amount, fate| {
                updates_in_doubt += u32::from(fate.is_in_doubt());
                let total = match fate {
                    Fate::Summarized => return,
                    Fate::Added | Fate::PerhapsHidden | Fate::BesideDoubt => &mut amounts[position],
                    Fate::Recorded => &mut doubts[position],
                };
                *total = cells.combine(slots[position]).apply(*total, amount);
            });
        }
        let amounts = Amounts::Wide(amounts);
        Self {
            spans,
            whole,
            slots,
            last_slot,
            amounts,
            combines,
            doubts,
            updates_in_doubt,
            exported,
        }
    }

    pub fn load(
        id: BatchId,
        runs: &Runs,
        seal: Option<&Seal>,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) -> Option<Self> {
        let (batch, updates) = PendingLog::load_updates(id, disk)?;
        Some(Self::cut(&batch, &updates, runs, seal, cells))
    }

    pub fn is_note(&self) -> bool {
        self.slots.is_empty()
    }

    /// The stamps that it takes.
    pub fn runs(&self) -> Runs {
        self.spans.iter().map(|span| span.run()).collect()
    }

    pub fn add_to(&self, totals: &mut Vector<u64>) {
        match &self.amounts {
            Amounts::Narrow(amounts) => self.add(amounts, totals),
            Amounts::Wide(amounts) => self.add(amounts, totals),
        }
    }

    pub fn add_doubts_to(&self, totals: &mut Vector<u64>) {
        if !self.doubts.is_empty() {
            self.add(&self.doubts, totals);
        }
    }

    fn add<T: Copy + Into<u64>>(&self, amounts: &[T], totals: &mut Vector<u64>) {
        let (totals, mut first) = (totals.up_to(self.last_slot), 0);
        for &(count, combine) in &self.combines {
            let cells = self.slots[first..][..count].iter().zip(&amounts[first..]);
            let add = |combine: Combine| {
                for (&slot, &amount) in cells {
                    let total = &mut totals[slot as usize];
                    *total = combine.apply(*total, amount.into());
                }
            };
            // Sums get a loop of their own, which does not ask how each cell combines.
            if combine == Combine::Sum {
                add(Combine::Sum)
            } else {
                add(combine)
            }
            first += count;
        }
    }

    /// Undoes [`Self::add_to`] for the sums. Maxima stay as they are.
    pub fn take_from(&self, totals: &mut Vector<u64>) {
        let mut first = 0;
        for &(count, combine) in &self.combines {
            if combine == Combine::Sum {
                self.each_amount(first..first + count, |at, amount| {
                    let total = totals.entry(self.slots[at]);
                    *total = total.saturating_sub(amount);
                });
            }
            first += count;
        }
    }

    /// Visits some of its batch's cells, each as its position and what it comes to.
    #[inline]
    pub fn each_amount(&self, positions: Range<usize>, mut visit: impl FnMut(usize, u64)) {
        let positions = positions.start..positions.end.min(self.slots.len());
        match &self.amounts {
            Amounts::Narrow(amounts) => positions.for_each(|at| visit(at, amounts[at].into())),
            Amounts::Wide(amounts) => positions.for_each(|at| visit(at, amounts[at])),
        }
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

    /// The slice of these `runs` of the batch, if it is still here.
    pub fn get(&self, id: BatchId, runs: &Runs) -> Option<Arc<Slice>> {
        self.newer.get(&id).or(self.older.get(&id)).filter(|it| it.runs() == *runs).cloned()
    }

    /// As [`Self::get`], for the last time.
    pub fn take(&mut self, id: BatchId, runs: &Runs) -> Option<Arc<Slice>> {
        let newer = self.newer.remove(&id).inspect(|it| self.newer_cells -= it.weight_cells());
        newer.or_else(|| self.older.remove(&id)).filter(|slice| slice.runs() == *runs)
    }

    pub fn forget_old(&mut self, now: Millis) {
        if self.turn_at <= now {
            self.older = std::mem::take(&mut self.newer);
            (self.newer_cells, self.turn_at) = (0, now + Self::TURN_MS);
        }
    }
}
