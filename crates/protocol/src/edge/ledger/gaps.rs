//! Getting a writer past updates that were lost with its ledger's disks.
//!
//! A sealed or restored ledger lacks what it once folded, and the writer has let go of that. The writer
//! says how far it reaches, and a keeper makes a *filler*: a batch with no updates, which moves the mark.
//!
//! Invariant: only a keeper that is whole makes one, and only from its own mark on. A filler from any
//! lower would hide updates from a mate that has yet to get them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Ledgers, Offered};
use crate::{
    LedgerId, Mark, Updates, WriterId,
    batch::{Batch, BatchId},
    edge::{Io, tree::Tree},
};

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
            // An older copy of the device may yet bring what is skipped, and must not hear that it
            // is counted. A second mark remembers that, and is copied and recovered like any other.
            let seal = self.seals.get(&ledger);
            if seal.is_some_and(|it| it.summarized_up_to(writer) < end.seq) {
                self.move_mark(Gap { ledger, writer: writer.of_gaps(), end }, tree, io);
            }
            self.move_mark(Gap { ledger, writer, end }, tree, io);
        }
    }

    fn move_mark(&mut self, Gap { ledger, writer, end }: Gap, tree: &mut Tree, io: &mut Io) {
        let after = self.books[&ledger].applied(writer).seq;
        if after < end.seq {
            let id = BatchId { ledger, writer, after, last: end.seq };
            let filler = Batch { id, chain: end.chain, body: Bytes::new() };
            self.take(&filler, &Updates::default(), None, tree, io);
        }
    }
}
