//! Getting a writer past updates that were lost with its ledger's disks.
//!
//! A sealed or restored ledger lacks what it once folded, and the writer has let go of that. The writer
//! says how far it reaches, and a keeper makes a *filler*: a batch with no updates, which moves the mark.
//!
//! An older copy of the device may yet bring what was skipped, and must not hear that it is counted.
//! So the ledger *notes* where the gap ends, as a second mark that is copied and recovered like any other.
//!
//! Invariant: only a keeper that is whole makes a filler, and only from its own mark on. A filler from
//! any lower would hide updates from a mate that has yet to get them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Ledgers, Offered, pile::Pile};
use crate::{
    LedgerId, Mark, Updates, WriterId,
    batch::{Batch, BatchId},
    edge::{Io, tree::Tree},
};

/// The hash of every note. It tells the filler that moves a note from one that needs a note.
const NOTE_CHAIN: u32 = 0x6e6f_7465;

/// A writer's word that it has nothing up to `end`. It repeats that until it is past the gap.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::edge) struct Gap {
    ledger: LedgerId,
    writer: WriterId,
    end: Mark,
}

impl Gap {
    pub fn new(BatchId { ledger, writer, .. }: BatchId, end: Mark) -> Self {
        Self { ledger, writer, end }
    }
}

impl Ledgers {
    /// Takes a gap from a client.
    pub fn report_gap(&mut self, gap: Gap, tree: &mut Tree, io: &mut Io) {
        if self.speaks_for(gap.ledger) {
            self.fill(gap, tree, io);
        } else if let Some(&keeper) = self.keepers_to_try(gap.ledger, io).first() {
            self.offers.entry(keeper).or_default().push(Offered::Gap(gap));
        }
    }

    /// Notes that a carried batch cannot be counted until its gap is filled.
    pub fn note_early(&mut self, id: BatchId) {
        let is_carried = !self.keeps(id.ledger);
        if let Some(held) = self.pile.get_mut(id).filter(|_| is_carried) {
            held.is_early = true;
        }
    }

    pub(super) fn fill(&mut self, Gap { ledger, writer, end }: Gap, tree: &mut Tree, io: &mut Io) {
        let whole =
            self.books.get(&ledger).filter(|book| book.awaited.is_empty() && book.may_fold());
        if whole.is_some_and(|book| book.applied(writer).seq < end.seq) {
            io.note("gaps_filled");
            // A batch in the middle of the gap can still be counted.
            let start = BatchId::start(ledger, writer);
            while let Some((_, next)) =
                self.first_gap(start).filter(|&(_, next)| next.after < end.seq)
                && let Some(next) = Pile::load(next, io.disk)
            {
                self.move_mark(Gap { ledger, writer, end: next.base() }, tree, io);
            }
            self.move_mark(Gap { ledger, writer, end }, tree, io);
        }
    }

    /// Each keeper does this as it takes a batch, so none has a filler without its note.
    pub(super) fn note_if_filler(&mut self, batch: &Batch, tree: &mut Tree, io: &mut Io) {
        let BatchId { ledger, writer, last, .. } = batch.id;
        let summarized = self.seals.get(&ledger).map_or(0, |it| it.summarized_up_to(writer));
        if batch.is_filler() && batch.chain != NOTE_CHAIN && summarized < last && self.keeps(ledger)
        {
            self.note_skipped(batch.id, last, tree, io);
        }
    }

    /// Takes a mate's mark for the writer of `id`. Two hashes at one place mean that each keeper has
    /// counted another clone's updates, and skipped the rest. Either may be lost with a single disk.
    pub(super) fn compare_marks(
        &mut self,
        id: BatchId,
        theirs: Mark,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let Some(book) = self.books.get(&id.ledger) else { return };
        let ours = book.applied(id.writer);
        if ours.contradicts(theirs) {
            io.note("keepers_forked");
            self.note_skipped(id, ours.seq, tree, io);
        } else if ours.seq < theirs.seq {
            self.answers.further.push((id, theirs));
        }
    }

    pub(super) fn note_skipped(&mut self, id: BatchId, seq: u64, tree: &mut Tree, io: &mut Io) {
        self.move_note(id.ledger, id.writer.of_gaps(), seq, tree, io);
    }

    /// Raises the mark of a `writer` that has no updates, and only holds a number.
    pub(super) fn move_note(
        &mut self,
        ledger: LedgerId,
        writer: WriterId,
        seq: u64,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        self.move_mark(Gap { ledger, writer, end: Mark { seq, chain: NOTE_CHAIN } }, tree, io);
    }

    fn move_mark(&mut self, Gap { ledger, writer, end }: Gap, tree: &mut Tree, io: &mut Io) {
        let after = self.books[&ledger].applied(writer).seq;
        if after < end.seq {
            let id = BatchId { ledger, writer, after, last: end.seq };
            let filler = Batch::new(id, end.chain, Bytes::new());
            self.take(&filler, &Updates::default(), None, tree, io);
        }
    }
}
