//! Waiting until the batches that an edge holds are in its keepers' totals.
//!
//! Two keepers that each lack one of the other's batches have totals that do not merge to the sum of
//! both, and a carried batch is in no total at all. So a [roll call](crate::edge::roll_call) waits.

use crate::{
    batch::BatchId,
    edge::{Io, ledger::Ledgers},
};

impl Ledgers {
    /// Has [`Self::is_drained`] wait for the batches that are held now.
    pub fn begin_drain(&mut self, io: &Io) {
        self.undrained = self.pending.ids().collect();
        for id in Vec::from_iter(self.pending.ids().filter(|id| !self.keeps(id.ledger))) {
            self.carry(id, io.now, io);
        }
    }

    /// Whether each of them is folded, or was carried and is with a keeper, or cannot be counted.
    pub fn is_drained(&mut self) -> bool {
        while self.undrained.first().is_some_and(|&id| !self.is_under_way(id)) {
            self.undrained.pop_first();
        }
        self.undrained.is_empty()
    }

    fn is_under_way(&self, id: BatchId) -> bool {
        self.pending.get(id).is_some_and(|_| match self.books.get(&id.ledger) {
            // It may be waiting for this very roll call, and is in no total.
            Some(_) if self.pending.is_waiting(id) => false,
            // A muted book has not published the batch, and a device must not be told that it is lost.
            Some(book) => !book.is_destroyed() || book.is_muted(),
            None => self.exists(id.ledger),
        })
    }
}
