//! Which updates a [sealed](super::sealing) ledger leaves in doubt: for their devices, and for operators.
//!
//! An update is *in doubt* if a total that is not known to count it stands above its cell's, so that
//! adding it need not show. So is one that a [note](super::notes) covers, or that a coarse summary may
//! have. Only a keeper can tell. A mark does not say which of its updates are in doubt, so the book
//! also counts those for each writer.
//!
//! Invariant: the report has each update that a device is told is in doubt, and none twice. It
//! also has those that a carrier kept after their device had let go of them.

use std::collections::BTreeMap;

use driftwood_flow::Combine;

use crate::{
    Cell, LedgerId, Refusal, Run, Updates, WriterId,
    batch::BatchId,
    edge::{
        Io,
        ledger::{Book, Ledgers, Slice},
        tree::{Cells, Slot, Tree, Vector},
    },
    ranges::Runs,
};

/// How many writers a page of [`Doubts`] names at most.
const PAGE_WRITERS: usize = 20_000;

/// The updates that a sealed ledger has been handed, and that may or may not be in its totals.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Doubts {
    /// What they come to for each cell. Only the first page has this.
    pub cells: Vec<CellInDoubt>,
    /// How many of them each writer handed over, in the order of the writers.
    pub writers: Vec<(WriterId, u64)>,
    /// Whether more writers follow.
    pub has_more: bool,
}

/// The updates in doubt for one cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CellInDoubt {
    /// The cell.
    pub cell: Cell,
    /// What they come to.
    pub amount: u64,
    /// The most that the cell's total can lack of that.
    pub missing_max: u64,
}

/// What a sealed book knows of the doubts among some updates.
#[derive(Clone, Default)]
pub(in crate::edge::ledger) struct DoubtRecord {
    /// What was recorded for each cell, and not counted.
    pub recorded: Vector<u64>,
    /// How many of each writer's updates are in doubt, unless that is none.
    pub by_writer: BTreeMap<WriterId, u64>,
}

impl DoubtRecord {
    pub fn of(&self, writer: WriterId) -> u64 {
        self.by_writer.get(&writer).copied().unwrap_or(0)
    }

    /// A book stores this only for a writer that has just gained a span.
    pub fn set(&mut self, writer: WriterId, doubts: u64) {
        match doubts {
            0 => self.by_writer.remove(&writer),
            _ => self.by_writer.insert(writer, doubts),
        };
    }

    pub fn add(&mut self, writer: WriterId, slice: &Slice) {
        slice.add_doubts_to(&mut self.recorded);
        self.set(writer, self.of(writer) + u64::from(slice.updates_in_doubt));
    }
}

impl Ledgers {
    /// The updates of a batch that its ledger's seal alone would put in doubt.
    pub fn runs_under_seal(&self, id: BatchId, updates: &Updates, cells: &mut Cells) -> Runs {
        let (mut runs, mut last) = (Vec::new(), id.after);
        if let Some(seal) = self.seals.get(&id.ledger)
            && let Some(slots) = cells.slots(updates.cells())
        {
            seal.judge(id, updates, 0..updates.len(), &slots, cells, |_, _, fate| {
                last += 1;
                runs.extend(fate.is_in_doubt().then_some(Run { after: last - 1, last }));
            });
        }
        runs.into()
    }

    /// The updates of a batch that are in doubt, given those that are [under the seal](Self::runs_under_seal).
    /// There are none unless this edge keeps its ledger, and that is sealed.
    pub fn runs_in_doubt(&self, id: BatchId, under_seal: &Runs) -> Runs {
        let Some(book) = self.books.get(&id.ledger).filter(|book| book.seal.is_some()) else {
            return Runs::default();
        };
        let summarized = book.summarized(id.writer);
        // The summary's marks may themselves cover updates in doubt, and then it has the note.
        let noted_before = book.summarized(id.writer.of_notes()).iter().last().unwrap_or_default();
        let noted = Run { after: 0, last: book.skipped(id.writer) }.within(id.run());
        let in_doubt = under_seal.with(&noted.into()).without(summarized.iter());
        in_doubt.with(&noted_before.within(id.run()).into())
    }

    pub fn has_found_lost_total(&self, ledger: LedgerId, slot: Slot) -> bool {
        self.books.get(&ledger).is_some_and(|book| book.lost_totals.get(slot) > 0)
    }

    /// The page of a sealed ledger's record that follows the writer `after`.
    pub fn doubts(
        &mut self,
        ledger: LedgerId,
        after: Option<WriterId>,
        tree: &mut Tree,
        io: &mut Io,
    ) -> Result<Doubts, Refusal> {
        let book = self.books.get(&ledger).ok_or(Refusal::NotAKeeper(ledger))?;
        let seal = book.seal.as_deref().ok_or(Refusal::NotSealed(ledger))?;
        if !book.awaited().is_empty() {
            return Err(Refusal::CatchingUp);
        }
        let mut record = book.doubts.clone();
        for (id, runs) in self.pending.counted(ledger) {
            let slice = Slice::load(id, runs, Some(seal), &mut tree.cells, io.disk);
            slice.inspect(|slice| record.add(id.writer, slice));
        }
        let DoubtRecord { recorded, mut by_writer } = record;
        let counted = book.counted_totals(&tree.cells);
        let slots = (0..tree.cells.len() as Slot).filter(|_| after.is_none());
        let in_doubt =
            slots.filter(|&it| tree.cells.combine(it) == Combine::Sum).filter_map(|slot| {
                let (base, lost_total) = (seal.base.get(slot), book.lost_totals.get(slot));
                // Without the summary's marks, the book has counted from nothing.
                let base = if book.lacks_summary() { 0 } else { base };
                let orphan = seal.published.get(slot).max(lost_total).saturating_sub(base);
                let is_hiding = seal.orphan(slot) > 0 || lost_total > 0;
                let hidden = if is_hiding { counted.get(slot).saturating_sub(base) } else { 0 };
                // The greater of the two sums shows, so the total can lack only the lesser.
                let [amount, missing_max] =
                    [hidden, hidden.min(orphan)].map(|it| it.saturating_add(recorded.get(slot)));
                let cell = || tree.cells.cell(slot).clone();
                (amount > 0).then(|| CellInDoubt { cell: cell(), amount, missing_max })
            });
        let mut cells = Vec::from_iter(in_doubt);
        cells.sort_by(|a, b| a.cell.cmp(&b.cell));

        book.add_noted(&mut by_writer, after);
        let mut writers =
            by_writer.into_iter().filter(|&(it, count)| after < Some(it) && count > 0);
        let page = writers.by_ref().take(PAGE_WRITERS).collect();
        Ok(Doubts { cells, writers: page, has_more: writers.next().is_some() })
    }
}

impl Book {
    /// Notes for the report that what this book counts at `slot` is hidden, up to `total`.
    pub(super) fn note_lost_total(&mut self, slot: Slot, total: u64, io: &Io) {
        if self.seal.is_some() {
            self.lost_totals.raise([(slot, total)]);
            self.plan_checkpoint(io.now);
        }
    }

    /// Raises the counts of the writers above `after` to what notes have put in doubt since the summary.
    fn add_noted(&self, by_writer: &mut BTreeMap<WriterId, u64>, after: Option<WriterId>) {
        for (writer, _) in self.counted_marks().filter(|&(writer, _)| after < Some(writer)) {
            let noted = Runs::from(Run { after: 0, last: self.skipped(writer) });
            if !noted.is_empty() {
                let noted = noted.without(self.summarized(writer).iter());
                let counted = noted.without(self.lacking(writer, &noted).iter());
                let count = by_writer.entry(writer).or_default();
                *count = counted.len().max(*count);
            }
        }
    }
}
