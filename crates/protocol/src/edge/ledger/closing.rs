//! What the ledgers let go of when [days close](crate::edge::days).
//!
//! Marks and batches stay as they are, so a late update is still counted once, for the export.

use super::Ledgers;
use crate::{
    Millis,
    edge::tree::{Cells, ClosedSlots},
};

impl Ledgers {
    /// All that has been counted must have been [shown](Self::show_all).
    pub fn forget(&mut self, closed: &ClosedSlots, cells: &mut Cells, now: Millis) {
        self.seals.values_mut().for_each(|seal| *seal = seal.decoded_again(cells).into());
        self.former.forget(closed);
        self.barrier.forget(closed);
        self.shortfalls.forget(closed);
        let given_up = self.given_up.values_mut().map(|it| &mut it.book);
        for book in self.books.values_mut().chain(given_up) {
            book.forget(closed);
            book.seal = book.seal.take().and_then(|_| self.seals.get(&book.id).cloned());
        }
        self.books.values_mut().for_each(|book| book.plan_checkpoint(now));
    }
}
