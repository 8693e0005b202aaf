//! What becomes of a ledger whose disks were all lost, once an operator has sealed it.
//!
//! Its published totals stay in the tree for good, but nobody knows which updates they count. So the
//! book starts afresh from the ledger's last [summary](super::summary), which does know, and counts
//! what it is handed as any book does, each update once. What it publishes is a sum of distinct
//! updates, and so merges by max with the old totals.
//!
//! An update is *in doubt* if the summary may or may not have it, or if its cell's published total
//! is above the summary's, so that adding it to that need not show. Every edge can tell from the seal.
//!
//! A mark does not say which of its updates are in doubt, so the book also counts those for each writer.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use driftwood_flow::Combine;

use super::{
    Ledgers,
    book::Book,
    past::Past,
    pile::Pile,
    slice::Slice,
    summary::{Coverage, Summary},
};
use crate::{
    Cell, LedgerId, Mark, Refusal, Run, Seals, Standing, Storage, Tuning, Updates, WriterId,
    batch::BatchId,
    edge::{
        Io,
        tree::{Cells, Entries, Slot, Tree, Vector},
    },
    ranges::Runs,
    stored,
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

/// One of the charter's seals, decoded.
#[derive(Default)]
pub(super) struct Seal {
    encoded: Bytes,
    pub published: Vector<u64>,
    summary: Summary,
    bucket_bits: u32,
    /// The summary's totals, which the book adds to.
    pub base: Vector<u64>,
}

/// What a sealed ledger makes of one update.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    /// The summary has it.
    Summarized,
    /// It is added to the summary's total.
    Added,
    /// The same, but the published total is higher than the summary's, and may hide it.
    PerhapsHidden,
    /// The summary may have it, so it is only recorded.
    Recorded,
}

impl Fate {
    pub fn is_in_doubt(self) -> bool {
        matches!(self, Self::PerhapsHidden | Self::Recorded)
    }
}

impl Seal {
    fn decode(encoded: &Bytes, tuning: Tuning, cells: &mut Cells) -> Self {
        let (totals, rest): (Entries, _) = stored::decode_front(encoded).unwrap_or_default();
        // Without a summary, the book starts from nothing, which is as sound.
        let summary = Summary::decode(rest).unwrap_or_default();
        let [published, base] = [&totals, &summary.totals].map(|entries| {
            let mut totals = Vector::default();
            cells.resolve(entries).for_each(|(slot, total)| *totals.entry(slot) = total);
            totals
        });
        Self {
            encoded: encoded.clone(),
            published,
            summary,
            bucket_bits: tuning.summary_bucket_bits,
            base,
        }
    }

    /// How many of the writer's updates the summary is known to have.
    pub fn summarized_up_to(&self, writer: WriterId) -> u64 {
        self.summarized(writer).map_or(0, |mark| mark.seq)
    }

    /// The writer's updates that the summary is known to have.
    fn summarized_runs(&self, writer: WriterId) -> Runs {
        let Coverage { all_up_to, later, .. } = self.summary.coverage(writer, self.bucket_bits);
        later.with(&Run { after: 0, last: all_up_to.seq }.into())
    }

    /// The writer's mark in the summary, if that tells it apart.
    pub fn summarized(&self, writer: WriterId) -> Option<Mark> {
        Some(self.summary.coverage(writer, self.bucket_bits).all_up_to).filter(|mark| mark.seq > 0)
    }

    /// How far the published total is above the summary's.
    fn excess(&self, slot: Slot) -> u64 {
        self.published.get(slot).saturating_sub(self.base.get(slot))
    }

    /// Visits the updates in `range` of the batch `id`, each as its cell's position in `slots`, its
    /// amount and its fate.
    pub fn judge(
        &self,
        id: BatchId,
        updates: &Updates,
        range: Range<usize>,
        slots: &[Slot],
        cells: &Cells,
        mut visit: impl FnMut(usize, u64, Fate),
    ) {
        let Coverage { all_up_to, none_above, later } =
            self.summary.coverage(id.writer, self.bucket_bits);
        let mut later = later.iter().peekable();
        let mut seq = id.after + range.start as u64;
        updates.each(range, |position, amount| {
            seq += 1;
            while later.next_if(|run| run.last < seq).is_some() {}
            let is_later = later.peek().is_some_and(|run| run.after < seq);
            let slot = slots[position];
            let fate = if cells.combine(slot) == Combine::Max {
                // To count it twice would change nothing.
                Fate::Added
            } else if (seq <= none_above || is_later) && self.base.get(slot) > 0 {
                if seq <= all_up_to.seq || is_later { Fate::Summarized } else { Fate::Recorded }
            } else if self.excess(slot) > 0 {
                Fate::PerhapsHidden
            } else {
                Fate::Added
            };
            visit(position, amount, fate);
        });
    }
}

impl Ledgers {
    pub fn is_sealed(&self, ledger: LedgerId) -> bool {
        self.seals.contains_key(&ledger)
    }

    pub fn sealed(&self) -> Vec<LedgerId> {
        self.seals.keys().copied().collect()
    }

    /// A seal for one of this edge's ledgers. Unless `anyway`, it must know the ledger to be lost,
    /// or have counted nothing: one that is lost before it has published looks like a new one.
    pub fn draft_seal(
        &mut self,
        ledger: LedgerId,
        anyway: bool,
        tree: &mut Tree,
        disk: &mut dyn Storage,
    ) -> Result<Seals, Refusal> {
        let book = self.books.get_mut(&ledger).ok_or(Refusal::NotAKeeper(ledger))?;
        if book.past == Past::Sealed {
            return Ok(Seals::default());
        }
        let is_empty = book.awaited.is_empty()
            && book.folded_marks.is_empty()
            && book.applied_marks.is_empty();
        // A book that is not publishing may not have heard the totals yet.
        if !(book.is_destroyed() || (anyway || is_empty) && book.is_publishing()) {
            return Err(Refusal::NotDestroyed(ledger));
        }
        book.show_all(tree);
        let own = book.may_fold().then(|| book.summarize(self.tuning, &mut tree.cells));
        let summary =
            Summary::load(ledger, disk).into_iter().chain(own).max_by_key(|it| it.updates);
        // A total that this book accounts for hides nothing: the summary or the pile has its updates.
        // That is not so of a muted book, whose seal may leave some of those out.
        let (counted, mut published) = (book.counted_totals(&tree.cells), Vector::default());
        for (slot, total) in tree.published(ledger.into()) {
            *published.entry(slot) =
                if book.is_muted || total > counted.get(slot) { total } else { 0 };
        }
        // The summary's totals go in too, so that they stay if another seal displaces it.
        for (slot, total) in summary.iter().flat_map(|it| tree.cells.resolve(&it.totals)) {
            *published.entry(slot) = total.max(published.get(slot));
        }
        let totals = tree.cells.entries(|slot| published.get(slot));
        let summary = summary.as_ref().map(stored::encode).unwrap_or_default();
        Ok(Seals([(ledger, [stored::encode(&totals), summary].concat().into())].into()))
    }

    /// Decodes those of `seals` that are not among the `known` ones.
    pub(super) fn decode_seals(
        seals: &Seals,
        known: &BTreeMap<LedgerId, Arc<Seal>>,
        tuning: Tuning,
        cells: &mut Cells,
    ) -> BTreeMap<LedgerId, Arc<Seal>> {
        let decode = |(&ledger, encoded): (&LedgerId, &Bytes)| {
            let known = known.get(&ledger).filter(|seal| seal.encoded == encoded).cloned();
            (ledger, known.unwrap_or_else(|| Seal::decode(encoded, tuning, cells).into()))
        };
        seals.0.iter().map(decode).collect()
    }

    /// Takes up the charter's seals, at a start or in a new era.
    pub fn honour(&mut self, seals: &Seals, tree: &mut Tree, io: &mut Io) {
        self.seals = Self::decode_seals(seals, &self.seals, self.tuning, &mut tree.cells);
        for (ledger, seal) in self.seals.clone() {
            let Some(book) = self.books.get_mut(&ledger) else { continue };
            tree.count(ledger.into(), seal.published.iter());
            if book.seal.as_ref().is_some_and(|known| Arc::ptr_eq(known, &seal)) {
                continue;
            }
            // A disk that has turned up after all may have counted more than was published.
            book.publish_all(tree);
            tree.save(io.disk);
            if book.past == Past::Sealed {
                // Two seals have met. What the book has added so far is still distinct updates.
                book.seal = Some(seal);
                book.recount(&mut self.pile, tree, io.disk);
                continue;
            }
            io.note("ledgers_sealed");
            let successor = book.sealed(seal, &self.pile, &mut tree.cells, io);
            self.books.remove(&ledger).into_iter().for_each(|book| book.erase(io.disk));
            self.withhold_former(ledger, tree, io.disk);
            self.take_on(successor, Past::Sealed, tree, io);
            for id in Vec::from_iter(self.pile.of_ledger(ledger)) {
                self.ask_afresh(id, tree, io);
            }
        }
    }

    /// The runs of a batch's updates that are in doubt, each above one place and up to another.
    pub fn runs_in_doubt(
        &self,
        id: BatchId,
        updates: &Updates,
        cells: &mut Cells,
    ) -> Vec<(u64, u64)> {
        let (mut runs, mut seq) = (Vec::new(), id.after);
        if let Some(seal) = self.seals.get(&id.ledger)
            && let Some(slots) = cells.slots(updates.cells())
        {
            seal.judge(id, updates, 0..updates.len(), &slots, cells, |_, _, fate| {
                seq += 1;
                match runs.last_mut() {
                    // A device knows a write by its last update, so a doubt reaches to the end of it.
                    Some((_, last))
                        if *last + 1 == seq
                            && !updates.is_between_writes((*last - id.after) as usize) =>
                    {
                        *last = seq
                    }
                    _ if !fate.is_in_doubt() => {}
                    Some((_, last)) if *last + 1 == seq => *last = seq,
                    _ => runs.push((seq - 1, seq)),
                }
            });
        }
        runs
    }

    /// The run of a batch's updates that a keeper has skipped, unless the summary has them.
    pub fn run_skipped(&self, id: BatchId, standing: Standing) -> Option<(u64, u64)> {
        let seal = self.seals.get(&id.ledger)?;
        // The summary's marks may themselves cover updates in doubt, and then it has the note.
        let skipped_before = seal.summarized_up_to(id.writer.of_notes());
        let counted = if id.after < skipped_before { 0 } else { seal.summarized_up_to(id.writer) };
        let last = standing.skipped.max(skipped_before).min(id.last);
        Some((id.after.max(counted), last)).filter(|(after, last)| after < last)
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
        if !book.awaited.is_empty() {
            return Err(Refusal::CatchingUp);
        }
        let (mut recorded, mut unfolded) = (book.folded_doubts.clone(), BTreeMap::new());
        for (id, runs) in self.pile.counted(ledger) {
            if let Some(slice) = Slice::load(id, runs, Some(seal), &mut tree.cells, io.disk) {
                slice.add_doubts_to(&mut recorded);
                let count = unfolded.entry(id.writer).or_insert(book.doubts_of(id.writer));
                *count += u64::from(slice.updates_in_doubt);
            }
        }
        let counted = book.counted_totals(&tree.cells);
        let in_doubt =
            (0..tree.cells.len() as Slot).filter(|_| after.is_none()).filter_map(|slot| {
                let is_hidden = seal.excess(slot) > 0 && tree.cells.combine(slot) == Combine::Sum;
                let hidden = if is_hidden { counted.get(slot) - seal.base.get(slot) } else { 0 };
                // The greater of the two sums shows, so the total can lack only the lesser.
                let [amount, missing_max] = [hidden, hidden.min(seal.excess(slot))]
                    .map(|it| it.saturating_add(recorded.get(slot)));
                (amount > 0).then(|| CellInDoubt {
                    cell: tree.cells.cell(slot).clone(),
                    amount,
                    missing_max,
                })
            });
        let mut cells = Vec::from_iter(in_doubt);
        cells.sort_by(|a, b| a.cell.cmp(&b.cell));

        let is_listed = |&(writer, count): &(WriterId, u64)| after < Some(writer) && count > 0;
        let folded = book.doubts_by_writer.iter().map(|(&writer, &count)| (writer, count));
        let folded = folded.filter(is_listed).take(PAGE_WRITERS + 1);
        let page = BTreeMap::from_iter(folded.chain(unfolded.into_iter().filter(is_listed)));
        let has_more = page.len() > PAGE_WRITERS;
        let writers = page.into_iter().take(PAGE_WRITERS);
        Ok(Doubts { cells, writers: writers.collect(), has_more })
    }
}

impl Book {
    /// The book that takes this one's place under `seal`.
    ///
    /// A ledger may be alive when its seal arrives, and have folded more than the summary has. The
    /// book keeps that: later updates lie above both its marks and the summary's, and so add to the
    /// greater of the two totals. But it may be on an old disk, whose mates have gone on without it.
    /// So what it keeps is *provisional* until both mates have it too.
    fn sealed(&mut self, seal: Arc<Seal>, pile: &Pile, cells: &mut Cells, io: &mut Io) -> Self {
        let mut book = Self::new(self.id, self.mates.clone(), io);
        let is_alive = self.may_fold();
        if is_alive {
            book.is_provisional = true;
            // Devices are told by the seal alone what is in doubt. Which cells the folded updates
            // were for is no longer known, so the record must allow for any above the summary.
            let is_hiding =
                |(slot, _)| seal.excess(slot) > 0 && cells.combine(slot) == Combine::Sum;
            let may_hide = seal.published.iter().any(is_hiding);
            for (writer, span) in self.folded_marks.iter() {
                book.add_folded(writer, span);
                let above = Runs::from(span.run()).without(seal.summarized_runs(writer).iter());
                let above: u64 = above.iter().filter(|_| may_hide).map(Run::len).sum();
                book.set_doubts(writer, book.doubts_of(writer) + above);
            }
            let mut sums = self.folded_totals.to_vector();
            self.add_summarized(&mut sums, &seal, pile, cells, io.disk);
            for (slot, sum) in sums.iter().filter(|it| it.1 > 0) {
                *book.folded_totals.settle().entry(slot) = match cells.combine(slot) {
                    Combine::Sum => sum.saturating_sub(seal.base.get(slot)),
                    Combine::Max => self.folded_totals.settle().get(slot),
                };
            }
        }
        book.seal = Some(seal);
        book
    }

    /// Adds to `sums` the unfolded updates that the sealed book will leave to the summary. Without
    /// them, taking the summary's totals from the folded ones would take away other updates.
    fn add_summarized(
        &self,
        sums: &mut Vector<u64>,
        seal: &Seal,
        pile: &Pile,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) {
        for (id, runs) in pile.counted(self.id) {
            if let Some(all) = Slice::load(id, runs, None, cells, disk)
                && let Some(added) = Slice::load(id, runs, Some(seal), cells, disk)
            {
                all.add_to(sums);
                added.take_from(sums);
            }
        }
    }
}
