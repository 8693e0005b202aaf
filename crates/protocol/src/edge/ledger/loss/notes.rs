//! Remembering that some of a writer's updates are in doubt, though its marks cover them.
//!
//! A *note* says how far such updates reach. It is a batch with no updates, of a second writer that is
//! derived from the first. So it is copied, folded and recovered like any other, and lasts as a mark.

use bytes::Bytes;

use crate::{
    Span, Updates,
    batch::{Batch, BatchId},
    edge::{Io, ledger::Ledgers, tree::Tree},
};

/// The hash of every note.
const NOTE_CHAIN: u32 = 0x6e6f_7465;

impl Ledgers {
    /// Takes a mate's span for the writer of `id`. Two hashes at one place mean that each keeper has
    /// counted another clone's updates. Either may be lost with a single disk.
    pub(in crate::edge::ledger) fn compare_marks(
        &mut self,
        id: BatchId,
        theirs: Span,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let Some(book) = self.books.get(&id.ledger) else { return };
        let ours = book.applied_below(id.writer, id.last).end;
        if ours.contradicts(theirs.end) {
            io.note("keepers_forked");
            self.note_skipped(id, ours.seq, tree, io);
        } else if ours.seq < theirs.end.seq {
            self.answers.further.push((id, theirs.end));
        }
    }

    /// Notes that updates of the writer of `id` are in doubt, up to the place `last`.
    pub(super) fn note_skipped(&mut self, id: BatchId, last: u64, tree: &mut Tree, io: &mut Io) {
        if self.books[&id.ledger].skipped(id.writer) < last {
            self.take(
                &Self::note_up_to(BatchId { last, ..id }),
                &Updates::default(),
                None,
                tree,
                io,
            );
        }
    }

    /// The note for the updates of a writer, up to the end of `id`.
    pub(in crate::edge) fn note_up_to(id: BatchId) -> Batch {
        let id = BatchId { writer: id.writer.of_notes(), after: 0, digest: None, ..id };
        Batch::new(id, NOTE_CHAIN, Bytes::new())
    }
}
