//! What a book tells the [spool](crate::edge::spool).
//!
//! Invariant: whatever becomes folded passes through one of the first two functions here.

use std::{collections::BTreeSet, sync::Arc};

use super::{Book, Ledgers, Marks, Offered, PendingLog, Slice};
use crate::{
    EdgeId, LedgerId, Storage, Updates,
    batch::{Batch, BatchId},
    edge::{
        Io,
        spool::{Log, SpoolPage},
        tree::Cells,
    },
    export::{Backlog, Entry, Part},
    ranges::Runs,
};

/// Spools the slices of one writer that have been folded together: one, or else twins.
pub(super) fn spool_folded(slices: &[(BatchId, Arc<Slice>)], disk: &mut dyn Storage) {
    let Some(&(BatchId { ledger, writer, .. }, _)) = slices.first() else { return };
    let parts = slices.iter().filter(|(_, slice)| slice.exported > 0).filter_map(|(id, slice)| {
        let body = PendingLog::load(*id, disk)?.body;
        Some(Part { after: id.after, counted: slice.whole.clone(), body })
    });
    let entry = Entry {
        writer,
        stamps: slices.iter().flat_map(|(_, slice)| &slice.spans).map(|it| it.run()).collect(),
        updates: slices.iter().map(|(_, slice)| slice.exported).sum(),
        parts: parts.collect(),
    };
    Log::open(ledger, disk).append(&entry, disk);
}

impl Book {
    /// `marks` are about to be folded on another's word, without their batches.
    pub(super) fn spool_adopted(
        &mut self,
        marks: &Marks,
        pending: &PendingLog,
        cells: &mut Cells,
        io: &mut Io,
    ) {
        if !cells.has_exports() {
            return;
        }
        // The pending log is about to drop what it has of them, which may be the last copy. But what
        // a new book has there may be a clone's, and is not counted.
        let mut spooled = BTreeSet::new();
        for (id, _) in pending.counted(self.id).filter(|_| self.is_publishing()) {
            let twins = pending.with_twins(id).into_iter().filter(|&it| spooled.insert(it));
            let slices = Vec::from_iter(twins.filter_map(|id| {
                let counted = &pending.get(id)?.counted;
                let runs = counted.without(marks.lacking(id.writer, counted).iter());
                let slice =
                    (!runs.is_empty()).then(|| Slice::load(id, &runs, None, cells, io.disk));
                Some((id, Arc::new(slice??)))
            }));
            spool_folded(&slices, io.disk);
        }
        let gaps = marks.iter().map(|(it, span)| (it, self.unfolded(it, &span.run().into())));
        let gaps = Vec::from_iter(gaps.filter(|(_, runs)| !runs.is_empty()));
        self.refill.add_gaps(&gaps, io);
    }

    /// The updates of a batch that a seal's summary has counted, and that may be in no spool that is left.
    pub(super) fn unspooled(&self, id: BatchId, cells: &Cells, disk: &mut dyn Storage) -> Runs {
        if self.seal.is_none() || !cells.has_exports() {
            return Runs::default();
        }
        let summarized = self.summarized(id.writer).within(&id.run().into());
        summarized.without(Log::open(self.id, disk).recovered(id.writer, disk).iter())
    }
}

impl Ledgers {
    /// Spools what is [unspooled](Book::unspooled) of a batch, and has the mates do so. The book takes
    /// those updates for a repeat, and never folds them. The destination's marks skip any that it has.
    pub(super) fn spool_summarized(
        &mut self,
        batch: &Batch,
        updates: &Updates,
        cells: &mut Cells,
        io: &mut Io,
    ) {
        let BatchId { ledger, writer, after, .. } = batch.id;
        let Some(book) = self.books.get(&ledger) else { return };
        let stamps = book.unspooled(batch.id, cells, io.disk);
        if stamps.is_empty() {
            return;
        }
        let (mut log, slice) =
            (Log::open(ledger, io.disk), Slice::cut(batch, updates, &stamps, None, cells));
        log.note_recovered(writer, &stamps, io.disk);
        if slice.exported > 0 {
            let parts = vec![Part { after, counted: slice.whole, body: batch.body.clone() }];
            log.append(&Entry { updates: slice.exported, writer, stamps, parts }, io.disk);
            for &mate in &book.mates {
                self.offers.entry(mate).or_default().push(Offered::Batch(batch.clone()));
            }
        }
    }

    /// How far folding has come with the batches that it has counted for `ledger`.
    pub fn backlog_of(&self, ledger: LedgerId) -> Backlog {
        self.backlog_among(self.pending.counted(ledger).map(|(id, _)| id))
    }

    /// The same for all the batches that it holds for ledgers that exist, carried ones too.
    pub fn backlog(&self) -> Backlog {
        self.backlog_among(self.pending.ids().filter(|id| self.exists(id.ledger)))
    }

    fn backlog_among(&self, ids: impl Iterator<Item = BatchId>) -> Backlog {
        let oldest = ids.filter_map(|id| Some(self.pending.get(id)?.arrival)).min();
        Backlog { received: self.pending.arrivals, folded: oldest.unwrap_or(self.pending.arrivals) }
    }

    pub fn on_spool_page(&mut self, from: EdgeId, page: &SpoolPage, io: &mut Io) {
        let held = self.given_up.get_mut(&page.ledger).map(|it| &mut it.book);
        if let Some(book) = self.books.get_mut(&page.ledger).or(held) {
            book.refill.on_page(from, page, io);
        }
    }
}
