//! Batches that an edge holds for ledgers which it does not count.
//!
//! A carrier counts none of them. Only a keeper can tell whether a total has a batch already, or whether
//! a clone has had other updates counted under its stamps. An add that this edge has saved over HTTP
//! shows [all the same](crate::edge::own_adds), and its batch is then *overlaid*.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    EdgeId, LedgerId, OpenError, Run, Storage, Update, WriterId,
    batch::BatchId,
    edge::{
        Io,
        ledger::{Book, Ledgers, Past, PendingLog},
        tree::Tree,
    },
    ranges::Runs,
    storage::Space,
    stored,
    updates::summed,
};

/// With more batches of one writer than this, the edge does not read them to see what they may change.
const WEIGHED_MAX: usize = 64;

/// A writer, and the end of the overlaid batches that the record stands for.
type Overlaid = ((LedgerId, WriterId), u64);

/// A prepared stamp may come again, so it has a record of its own. A writer's other batches share one.
fn overlaid_key(BatchId { ledger, writer, after, .. }: BatchId, is_prepared: bool) -> Vec<u8> {
    let place = if is_prepared { &after.to_be_bytes()[..] } else { &[] };
    Space::Overlaid.key(&[&ledger.0.to_be_bytes(), &writer.0, place])
}

impl Ledgers {
    pub(in crate::edge::ledger) fn load_overlaid(
        disk: &mut dyn Storage,
    ) -> Result<BTreeMap<(LedgerId, WriterId), u64>, OpenError> {
        let mut ends = BTreeMap::new();
        stored::load_each(&Space::Overlaid.key(&[]), "overlay", disk, |_, record| {
            let (writer, last) = stored::decode::<Overlaid>(record).ok()?;
            ends.insert(writer, last.max(ends.get(&writer).copied().unwrap_or(0)));
            Some(())
        })?;
        Ok(ends)
    }

    /// Notes that the overlay has a batch. No total leaves before that batch may.
    pub fn note_overlaid(&mut self, id: BatchId, is_prepared: bool, io: &mut Io) {
        let last = self.overlaid.entry((id.ledger, id.writer)).or_default();
        *last = id.last.max(*last);
        let end = if is_prepared { id.last } else { *last };
        let record = stored::encode(&((id.ledger, id.writer), end));
        io.disk.put(&overlaid_key(id, is_prepared), &record);
        self.expose(id, io.now, io);
    }

    pub(in crate::edge::ledger) fn is_overlaid(&self, id: BatchId) -> bool {
        self.overlaid.contains_key(&(id.ledger, id.writer))
    }

    /// Whether the overlay has a prepared stamp, folded or not.
    pub fn was_overlaid(id: BatchId, disk: &mut dyn Storage) -> bool {
        let record = stored::read::<Overlaid>(&overlaid_key(id, true), "overlay", disk);
        record.is_some_and(|(_, last)| id.last <= last)
    }

    /// The stamps of a batch's writer that the overlay has from prepared or relayed batches.
    pub fn overlaid_stamps(id: BatchId, disk: &mut dyn Storage) -> Runs {
        let (prefix, mut stamps) = (overlaid_key(id, false), Runs::default());
        disk.scan(&prefix, &mut |key, record| {
            let after = key.last_chunk().filter(|_| key.len() > prefix.len());
            if let (Some(&after), Ok((_, last))) = (after, stored::decode::<Overlaid>(record)) {
                stamps.insert(Run { after: u64::from_be_bytes(after), last });
            }
        });
        stamps
    }

    /// Whether this edge still holds an overlaid batch, or the layout lacks the ledger of one.
    pub fn awaits_overlaid(&mut self) -> bool {
        while let Some((&(ledger, writer), &last)) = self.overlaid.first_key_value() {
            let first = self.pending.of_writer(ledger, writer).next();
            if !self.exists(ledger) || first.is_some_and(|(id, _)| id.after < last) {
                return true;
            }
            self.overlaid.pop_first();
        }
        false
    }

    /// The highest ledger of an overlaid batch, if the layout does not have it yet.
    pub fn future_overlaid(&self) -> Option<LedgerId> {
        self.overlaid.keys().next_back().map(|it| it.0).filter(|&ledger| !self.exists(ledger))
    }

    /// The overlay has been emptied.
    pub fn forget_overlaid(disk: &mut dyn Storage) {
        disk.delete_prefix(&Space::Overlaid.key(&[]));
    }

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
