//! Batches that an edge holds for ledgers which it does not count.
//!
//! A carrier counts none of them. Only a keeper can tell whether a total has a batch already, or whether
//! a clone has had other updates counted under its stamps. An add that this edge has saved over HTTP
//! shows [all the same](crate::edge::own_adds), and its batch is then [overlaid](super::overlaid).

use std::collections::BTreeSet;

use crate::{
    EdgeId, LedgerId, Storage, Update, WriterId,
    edge::{
        ledger::{Book, Ledgers, Past, PendingLog},
        tree::Tree,
    },
    updates::summed,
};

/// With more batches of one writer than this, the edge does not read them to see what they may change.
const WEIGHED_MAX: usize = 64;

impl Ledgers {
    /// Whether `ledger` is known to have lost its past, or this edge's copy of it may have. Its totals
    /// may then count writes that no longer exist.
    pub fn may_have_lost_past(&self, ledger: LedgerId) -> bool {
        let past = self.books.get(&ledger).map(|book| book.past());
        matches!(past, Some(Past::Unknown | Past::Missing)) || self.is_destroyed(ledger)
    }

    pub fn are_all_publishing(&self) -> bool {
        self.books.values().all(Book::is_publishing)
    }

    /// The edge has caught up, with no operator's word. A book is not old if the edge is the first in its
    /// seat, or if no mate was in doubt, and it has counted all that the others remember.
    pub fn note_caught_up(&mut self, is_first: bool, tree: &Tree, disk: &mut dyn Storage) {
        for book in self.books.values_mut() {
            if is_first || book.doubted().is_empty() && book.uncounted(tree) == 0 {
                book.set_may_be_old(false, disk);
            }
        }
    }

    /// Whether some book's counts are hidden until a mate brings its past.
    pub fn awaits_a_past(&self) -> bool {
        self.books.values().any(Book::awaits_its_past)
    }

    pub fn mates_by_book(&self) -> impl Iterator<Item = &[EdgeId]> {
        self.books.values().map(|book| &book.mates[..])
    }

    /// The mates that a book has yet to cover, or that may publish while it does not.
    pub fn uncovered_mates(
        &self,
        is_caught_up: impl Fn(EdgeId) -> bool + Copy,
    ) -> impl Iterator<Item = EdgeId> {
        self.books.values().flat_map(move |book| {
            book.mates.iter().copied().filter(move |&mate| {
                book.awaited().contains(&mate) || !book.is_publishing() && is_caught_up(mate)
            })
        })
    }

    /// What the updates that this edge holds of `writers` come to in each cell. `None` if they are too many to read.
    pub fn held_sums(
        &self,
        writers: &BTreeSet<(LedgerId, WriterId)>,
        disk: &mut dyn Storage,
    ) -> Option<Vec<Update>> {
        let (mut sums, mut summed_len) = (Vec::new(), 0);
        for &(ledger, writer) in writers {
            if self.pending.of_writer(ledger, writer).nth(WEIGHED_MAX).is_some() {
                return None;
            }
            let mut summed_up_to = 0_u64;
            for (id, _) in self.pending.of_writer(ledger, writer) {
                // A device that has lost a reply sends a longer batch over the same updates.
                let first = summed_up_to.saturating_sub(id.after) as usize;
                summed_up_to = summed_up_to.max(id.last);
                let Some((_, updates)) = PendingLog::load_updates(id, disk) else { continue };
                sums.extend(updates.sums(first.min(updates.len())..updates.len()));
                if sums.len() > 2 * summed_len {
                    sums = summed(sums);
                    summed_len = sums.len();
                }
            }
        }
        Some(summed(sums))
    }
}
