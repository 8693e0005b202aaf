//! The books' part in batches that [wait](crate::edge::waiting) to be counted.

use bytes::Bytes;
use driftwood_flow::Combine;

use super::pending_log::PendingLog;
use crate::{
    EdgeId, LedgerId, Storage, Updates,
    batch::{Batch, BatchId},
    edge::{
        Io,
        ledger::{Ledgers, Offered},
        links::Session,
        tree::{Slot, Tree},
    },
    ranges::Runs,
};

impl Ledgers {
    /// Those of its own ledgers, each with a mate that has counted it, if one has.
    pub fn waiting(&self) -> Vec<(BatchId, Option<EdgeId>)> {
        let waiting = self.books.keys().flat_map(|&ledger| self.pending.waiting(ledger));
        waiting.map(|(&id, wait)| (id, wait.counted_at)).collect()
    }

    /// Notes that a carrier has asked for the totals of a batch, if that waits. Says whether it does.
    pub(in crate::edge::ledger) fn put_off_inquiry(
        &mut self,
        id: BatchId,
        inquirer: (EdgeId, Session),
    ) -> bool {
        self.pending.wait_mut(id).map(|it| it.inquirer = Some(inquirer)).is_some()
    }

    pub fn enclosed_in(id: BatchId, disk: &mut dyn Storage) -> Option<Bytes> {
        PendingLog::load(id, disk).map(|batch| batch.edits)
    }

    pub fn updates_of(id: BatchId, disk: &mut dyn Storage) -> Option<crate::Updates> {
        PendingLog::load_updates(id, disk).map(|(_, updates)| updates)
    }

    /// The stamps whose writes its book will count of a batch, if it has counted the rest already.
    pub fn partly_admitted(&self, id: BatchId) -> Option<Runs> {
        let book = self.books.get(&id.ledger)?;
        let all = Runs::from(id.run());
        let mut admitted = book.lacking(id.writer, &all);
        if let Some(held) = self.pending.get(id) {
            admitted = admitted.with(&held.admitted);
        }
        (admitted != all).then_some(admitted)
    }

    pub fn load_waiting(id: BatchId, disk: &mut dyn Storage) -> Option<(Batch, Updates)> {
        PendingLog::load_updates(id, disk)
    }

    /// Whether this edge keeps `ledger`, and its totals rise by what it counts there.
    pub fn shows_counts_of(&self, ledger: LedgerId) -> bool {
        let book = self.books.get(&ledger);
        book.is_some_and(|it| it.is_publishing() && !it.awaits_its_past() && !it.wants_summary())
    }

    /// Whether a batch adds to any of `slots`, and a total that was only heard would hide that add.
    pub fn would_hide(&self, id: BatchId, slots: &[Slot], tree: &mut Tree, io: &mut Io) -> bool {
        let Some(book) = self.books.get(&id.ledger) else { return false };
        let is_hidden = |&slot: &Slot| {
            tree.cells.combine(slot) == Combine::Sum
                && tree.exceeds_count(id.ledger, slot, book.shown_sum(slot))
        };
        let hidden = Vec::from_iter(slots.iter().copied().filter(is_hidden));
        !hidden.is_empty()
            && PendingLog::load_updates(id, io.disk)
                .and_then(|(_, updates)| tree.cells.slots(updates.cells()))
                .is_some_and(|added| added.iter().any(|slot| hidden.contains(slot)))
    }

    /// Counts and shows a batch if it waits, and answers the carrier that has asked for its totals meanwhile.
    pub fn count_waiting(&mut self, id: BatchId, tree: &mut Tree, io: &mut Io) {
        let Some(book) = self.books.get_mut(&id.ledger).filter(|_| self.pending.is_waiting(id))
        else {
            return;
        };
        let Some((batch, updates)) = PendingLog::load_updates(id, io.disk) else { return };
        let inquirer = self.pending.end_wait(&batch, io.disk);
        book.count(&batch, &updates, &mut self.pending, tree, io.disk);
        self.reflect(id, &updates, tree);
        if let Some((carrier, session)) = inquirer {
            self.on_offer(carrier, session, vec![Offered::Inquiry(batch)], tree, io);
        }
        self.fold(id, tree, io);
    }
}
