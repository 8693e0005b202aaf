//! What becomes of a ledger whose disks were all lost, once an operator has sealed it.
//!
//! Its published totals stay in the tree for good, but nobody knows which updates they count. So the
//! book starts afresh from the ledger's last [summary](super::summary), which does know, and counts
//! what it is handed as any book does, each update once. What it publishes is a sum of distinct
//! updates, and so merges by max with the old totals. Where those are higher, updates are [in doubt](super::doubts).
//!
//! The charter holds only totals, and the digest of the summary's marks. A keeper takes that summary as
//! its folded state, and from then on it is copied and recovered with the rest of the book. An
//! [old summary](crate::migration::old_summary) cannot be taken so. It stays in the charter, beside the book.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use driftwood_flow::Combine;

use super::{
    summary::{Summary, Writers},
    summary_log,
};
use crate::{
    LedgerId, Mark, Refusal, Run, Seals, Span, Storage, Updates, WriterId,
    batch::BatchId,
    edge::{
        Io,
        ledger::{Book, Keeper, Ledgers, Marks, Past, PendingLog, Slice},
        tree::{Cells, Entries, Slot, Tree, Vector},
    },
    migration::old_summary::Coverage,
    ranges::Runs,
    stored,
};

/// The mark of [`WriterId::of_seal`] in a book that has taken its seal's summary.
const TAKEN: Span = Span { start: Mark { seq: 0, chain: 0 }, end: Mark { seq: 1, chain: 0 } };

/// One of the charter's seals, decoded.
#[derive(Default)]
pub(in crate::edge::ledger) struct Seal {
    encoded: Bytes,
    pub published: Vector<u64>,
    summary: Summary,
    /// The summary's totals.
    pub base: Vector<u64>,
}

/// What a sealed ledger makes of one update.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::edge::ledger) enum Fate {
    /// An old summary has it.
    Summarized,
    /// It is added to the summary's total.
    Added,
    /// The same, but the published total is higher than the summary's, and may hide it.
    PerhapsHidden,
    /// It is added and shows, but its write has another update that is in doubt.
    BesideDoubt,
    /// A coarse summary may have it, so it is only recorded.
    Recorded,
}

impl Fate {
    pub fn is_in_doubt(self) -> bool {
        matches!(self, Self::PerhapsHidden | Self::BesideDoubt | Self::Recorded)
    }
}

impl Seal {
    fn decode(encoded: &Bytes, cells: &mut Cells) -> Self {
        let (totals, rest): (Entries, _) = stored::decode_front(encoded).unwrap_or_default();
        // Without a summary, the book starts from nothing, which is as sound.
        let summary = Summary::decode(rest).unwrap_or_default();
        let [published, base] = [&totals, &summary.totals].map(|it| cells.vector(it));
        Self { encoded: encoded.clone(), published, summary, base }
    }

    pub fn decoded_again(&self, cells: &mut Cells) -> Self {
        Self::decode(&self.encoded, cells)
    }

    /// The totals that the book's own are added to: those of an old summary.
    pub fn beside_book(&self) -> impl Iterator<Item = (Slot, u64)> {
        self.base.iter().filter(|it| it.1 > 0 && self.summary.digest().is_none())
    }

    pub fn names(&self, summary: &Summary) -> bool {
        self.summary.digest().is_some_and(|digest| summary.digest() == Some(digest))
    }

    /// The summary that it names, if that is on this disk.
    pub fn load_summary(&self, ledger: LedgerId, disk: &mut dyn Storage) -> Option<Summary> {
        self.summary.digest().and_then(|_| summary_log::load_same(ledger, &self.summary, disk))
    }

    /// What an old summary says of the writer.
    pub fn coverage(&self, writer: WriterId) -> Coverage {
        match &self.summary.writers {
            Writers::Bucketed(buckets) => buckets.coverage(writer),
            _ => Coverage::default(),
        }
    }

    /// How far the published total is above the summary's.
    pub fn orphan(&self, slot: Slot) -> u64 {
        self.published.get(slot).saturating_sub(self.base.get(slot))
    }

    /// Visits the updates in `range` of the batch `id`, each as its cell's position in `slots`, its
    /// amount and its fate. The range must be whole writes.
    pub fn judge(
        &self,
        id: BatchId,
        updates: &Updates,
        range: Range<usize>,
        slots: &[Slot],
        cells: &Cells,
        mut visit: impl FnMut(usize, u64, Fate),
    ) {
        let Coverage { all_up_to, none_above } = self.coverage(id.writer);
        let (mut count, mut write) = (range.start, Vec::new());
        updates.each(range, |position, amount| {
            count += 1;
            let seq = id.after + count as u64;
            let slot = slots[position];
            let fate = if cells.combine(slot) == Combine::Max {
                // To count it twice would change nothing.
                Fate::Added
            } else if seq <= none_above && self.base.get(slot) > 0 {
                if seq <= all_up_to.seq { Fate::Summarized } else { Fate::Recorded }
            } else if self.orphan(slot) > 0 {
                Fate::PerhapsHidden
            } else {
                Fate::Added
            };
            write.push((position, amount, fate));
            // A device is told of each write as a whole.
            if updates.is_between_writes(count) {
                let is_in_doubt = write.iter().any(|(.., fate)| fate.is_in_doubt());
                for (position, amount, fate) in write.drain(..) {
                    let is_beside = is_in_doubt && fate == Fate::Added;
                    visit(position, amount, if is_beside { Fate::BesideDoubt } else { fate });
                }
            }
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
        if book.is_sealed() {
            return Ok(Seals::default());
        }
        let is_empty = book.awaited().is_empty()
            && book.folded_marks().is_empty()
            && book.applied_marks().is_empty();
        // A book that is not publishing may not have heard the totals yet.
        if !(book.is_destroyed() || (anyway || is_empty) && book.is_publishing()) {
            return Err(Refusal::NotDestroyed(ledger));
        }
        book.show_all(tree);
        let own = book.has_past().then(|| book.summarize_folded(&mut tree.cells));
        let summary =
            Summary::load(ledger, 0, disk).into_iter().chain(own).max_by_key(|it| it.updates);
        // A total that this book accounts for hides nothing: the summary or the pending log has its
        // updates. That is not so of a muted book, whose seal may leave some of those out.
        let (counted, mut published) = (book.counted_totals(&tree.cells), Vector::default());
        for (slot, total) in tree.published(ledger.into()) {
            *published.entry(slot) =
                if book.is_muted() || total > counted.get(slot) { total } else { 0 };
        }
        // The summary's totals go in too, so that they stay if another seal displaces it.
        published.raise(summary.iter().flat_map(|it| tree.cells.resolve(&it.totals)));
        let totals = tree.cells.entries(|slot| published.get(slot));
        summary.iter().for_each(|summary| summary.save(ledger, disk));
        let summary = summary.map(|it| it.for_seal().encode()).unwrap_or_default();
        Ok(Seals([(ledger, [stored::encode(&totals), summary].concat().into())].into()))
    }

    /// Decodes those of `seals` that are not among the `known` ones.
    pub(in crate::edge::ledger) fn decode_seals(
        seals: &Seals,
        known: &BTreeMap<LedgerId, Arc<Seal>>,
        cells: &mut Cells,
    ) -> BTreeMap<LedgerId, Arc<Seal>> {
        let decode = |(&ledger, encoded): (&LedgerId, &Bytes)| {
            let known = known.get(&ledger).filter(|seal| seal.encoded == encoded).cloned();
            (ledger, known.unwrap_or_else(|| Seal::decode(encoded, cells).into()))
        };
        seals.0.iter().map(decode).collect()
    }

    /// Takes up the charter's seals, at a start or in a new era.
    pub fn honour(&mut self, seals: &Seals, tree: &mut Tree, io: &mut Io) {
        self.seals = Self::decode_seals(seals, &self.seals, &mut tree.cells);
        for (ledger, seal) in self.seals.clone() {
            let Some(book) = self.books.get_mut(&ledger) else { continue };
            tree.count(ledger.into(), seal.published.iter());
            if book.seal.as_ref().is_some_and(|known| Arc::ptr_eq(known, &seal)) {
                continue;
            }
            // A disk that has turned up after all may have counted more than was published.
            book.publish_all(tree);
            tree.save(io.disk);
            if book.is_sealed() {
                // Two seals have met. What the book has added so far is still distinct updates.
                book.seal = Some(seal);
                book.recount(&mut self.pending, tree, io.disk);
                continue;
            }
            io.note("ledgers_sealed");
            let successor = book.sealed(seal, &self.pending, &mut tree.cells, io);
            self.books.remove(&ledger).into_iter().for_each(|book| book.erase(io.disk));
            self.withhold_former(ledger, tree, io.disk);
            self.take_on(successor, tree, io);
            self.take_summary(ledger, tree, io);
            for id in Vec::from_iter(self.pending.of_ledger(ledger)) {
                self.ask_afresh(id, tree, io);
            }
        }
    }

    /// Has a sealed book take its seal's summary, if it wants that, and this disk has it.
    pub(super) fn take_summary(&mut self, ledger: LedgerId, tree: &mut Tree, io: &mut Io) {
        if let Some(book) = self.books.get_mut(&ledger).filter(|book| book.wants_summary())
            && let Some(summary) =
                book.seal.as_ref().and_then(|it| it.load_summary(ledger, io.disk))
        {
            io.note("summaries_taken");
            book.take_summary(&summary, &mut self.pending, tree, io);
        }
    }
}

impl Book {
    /// Whether its seal names a summary that is not in its folded part.
    pub(super) fn lacks_summary(&self) -> bool {
        self.seal.as_ref().is_some_and(|seal| seal.summary.digest().is_some())
            && !self.folded_marks().covers(WriterId::of_seal(), TAKEN.run())
    }

    /// Once the keepers have gone on without the summary, its totals cannot be merged with theirs.
    pub fn wants_summary(&self) -> bool {
        self.is_provisional() && self.lacks_summary()
    }

    /// The writer's updates that the seal's summary is known to have.
    pub fn summarized(&self, writer: WriterId) -> Runs {
        let Some(seal) = &self.seal else { return Runs::default() };
        let old = Run { after: 0, last: seal.coverage(writer).all_up_to.seq };
        let taken =
            self.folded_marks().touching(writer.of_summary(), Run { after: 0, last: u64::MAX });
        taken.map(Span::run).chain([old]).collect()
    }

    /// The writer's mark in the seal's summary, if that tells it apart.
    pub fn summarized_mark(&self, writer: WriterId) -> Option<Mark> {
        let old = self.seal.as_ref()?.coverage(writer).all_up_to;
        let taken = self.folded_marks().below(writer.of_summary(), 1).end;
        [old, taken].into_iter().find(|mark| mark.seq > 0)
    }

    /// Merges the summary into the folded part. Each span is also marked under a second writer, so that
    /// a device which sends it again is not told that it is in doubt.
    fn take_summary(
        &mut self,
        summary: &Summary,
        pending: &mut PendingLog,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let Writers::Listed(spans) = &summary.writers else { return };
        let mut marks = Marks::dense();
        marks.extend(spans.iter().copied());
        for &(writer, span) in spans {
            let known = span.run().len() - self.unfolded(writer, &span.run().into()).len();
            self.doubts.set(writer, self.doubts.of(writer).saturating_sub(known));
            self.add_folded(writer.of_summary(), span);
        }
        self.merge_folded((&marks, &summary.totals), pending, &mut tree.cells, io);
        self.add_folded(WriterId::of_seal(), TAKEN);
        self.await_mates();
        self.checkpoint(&mut tree.cells, io.disk);
        self.recount(pending, tree, io.disk);
    }

    /// The book that takes this one's place under `seal`.
    ///
    /// A ledger may be alive when its seal arrives, and have folded more than the summary has. The
    /// book keeps that: later updates lie above both its marks and the summary's, and so add to the
    /// greater of the two totals. But it may be on an old disk, whose mates have gone on without it.
    /// So what it keeps is *provisional* until both mates have it too. So is a summary that it takes.
    fn sealed(
        &mut self,
        seal: Arc<Seal>,
        pending: &PendingLog,
        cells: &mut Cells,
        io: &mut Io,
    ) -> Self {
        let mut book = Self::new(self.id, self.mates.clone(), self.retained_bytes, io);
        let is_alive = self.has_past();
        book.keeper = Keeper::new(Past::Sealed, is_alive || seal.summary.digest().is_some());
        book.seal = Some(seal.clone());
        if is_alive {
            // Devices are told by the seal alone what is in doubt. Which cells the folded updates
            // were for is no longer known, so the record must allow for any above the summary.
            let is_hiding =
                |(slot, _)| seal.orphan(slot) > 0 && cells.combine(slot) == Combine::Sum;
            let may_hide = seal.published.iter().any(is_hiding);
            for (writer, span) in self.folded_marks().iter() {
                book.add_folded(writer, span);
                let above = Runs::from(span.run()).without(book.summarized(writer).iter());
                book.doubts
                    .set(writer, book.doubts.of(writer) + if may_hide { above.len() } else { 0 });
            }
            let (folded, sums) = (self.folded_totals(), book.folded_totals_mut());
            sums.clone_from(&folded);
            self.add_summarized(sums, &seal, pending, cells, io.disk);
            for (slot, base) in seal.beside_book() {
                *sums.entry(slot) = sums.get(slot).saturating_sub(base);
            }
            for slot in (0..cells.len() as Slot).filter(|&it| cells.combine(it) == Combine::Max) {
                *sums.entry(slot) = folded.get(slot);
            }
        }
        book
    }

    /// Adds to `sums` the unfolded updates that the sealed book will leave to an old summary. Without
    /// them, taking the summary's totals from the folded ones would take away other updates.
    fn add_summarized(
        &self,
        sums: &mut Vector<u64>,
        seal: &Seal,
        pending: &PendingLog,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) {
        for (id, runs) in pending.counted(self.id) {
            if let Some(all) = Slice::load(id, runs, None, cells, disk)
                && let Some(added) = Slice::load(id, runs, Some(seal), cells, disk)
            {
                all.add_to(sums);
                added.take_from(sums);
            }
        }
    }
}
