//! Making one ledger out of disks that have folded different updates, as on both sides of a restore.
//!
//! One disk's book is taken whole, and the rest is counted again from batches, so marks keep anything from
//! doubling. Invariant: a book is chosen only if it and those batches have every stamp that any disk has folded.
//!
//! Any book will do, since each has the totals of distinct updates within its marks: a sealed one, or a third copy.
//!
//! Cost: memory for every disk's marks, and for one copy of each logged batch.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{restore_log, retained_log::FoldedLog};
use crate::{
    LedgerId, Mark, OpenError, Span, Storage, WriterId,
    batch::{Batch, BatchId},
    edge::ledger::{Book, Marks, Past},
};

/// What some stopped disks have folded.
#[derive(Default)]
pub(in crate::edge) struct Histories {
    books: BTreeMap<LedgerId, Vec<Folded>>,
    logged: BTreeMap<BatchId, Batch>,
}

struct Folded {
    disk: usize,
    marks: Marks,
    past: Past,
}

/// The book from which a ledger goes on.
pub(in crate::edge) struct Choice {
    pub disk: usize,
    /// The logged batches of which it lacks something.
    pub lacked: Vec<Batch>,
}

impl Histories {
    /// Reads the books of `ledgers` from `disk`, which is then known by its `number`.
    pub fn add(
        &mut self,
        number: usize,
        ledgers: impl Iterator<Item = LedgerId>,
        disk: &mut dyn Storage,
    ) -> Result<(), OpenError> {
        let mut keep = |batch: Batch| _ = self.logged.insert(batch.id, batch);
        restore_log::each(disk, &mut keep);
        for ledger in ledgers {
            let Some(past) = Book::stored_past(ledger, disk)? else { continue };
            for log in [FoldedLog::Retained(ledger), FoldedLog::Recovery(ledger)] {
                log.each(disk, |batch, _| keep(batch));
            }
            let marks = Marks::load(ledger, disk)?;
            let marks = if past == Past::Sealed { without_seals_own(&marks) } else { marks };
            self.books.entry(ledger).or_default().push(Folded { disk: number, marks, past });
        }
        Ok(())
    }

    /// The ledgers of which some disk has folded anything.
    pub fn ledgers(&self) -> impl Iterator<Item = LedgerId> {
        let is_used = |books: &[Folded]| books.iter().any(|it| !it.marks.is_empty());
        self.books.iter().filter(move |(_, books)| is_used(books)).map(|(&ledger, _)| ledger)
    }

    /// Makes the [chosen](Self::choose) book of `ledger`, which has been copied to `disk`, fit for a keeper.
    pub fn install(&self, ledger: LedgerId, disk: &mut dyn Storage) {
        if self.ledgers().any(|it| it == ledger) {
            Book::store_past_as_found(ledger, disk);
        }
    }

    /// The fullest book of `ledger` that the logs and the `pending` batches can complete, if there is one.
    pub fn choose(
        &self,
        ledger: LedgerId,
        pending: impl Iterator<Item = BatchId>,
    ) -> Option<Choice> {
        let books = self.books.get(&ledger)?;
        let ids = self.logged.keys().copied().chain(pending);
        let in_batches = Marks::from_iter(ids.filter(|it| it.ledger == ledger).map(span));
        let is_complete = |chosen: &&Folded| {
            books.iter().flat_map(|it| it.marks.iter()).all(|(writer, span)| {
                let lacked = chosen.marks.lacking(writer, &span.run().into());
                in_batches.lacking(writer, &lacked).is_empty()
            })
        };
        let mut candidates = Vec::from_iter(books);
        // Beside a sealed book or a third copy, the spool may lack entries.
        candidates.sort_by_cached_key(|it| {
            let updates = it.marks.iter().map(|(_, span)| u128::from(span.run().len()));
            (it.past != Past::Known, Reverse(updates.sum::<u128>()))
        });
        let chosen = candidates.into_iter().find(is_complete)?;
        let is_lacked =
            |it: &&Batch| it.id.ledger == ledger && !chosen.marks.covers(it.id.writer, it.id.run());
        Some(Choice {
            disk: chosen.disk,
            lacked: self.logged.values().filter(is_lacked).cloned().collect(),
        })
    }
}

/// The marks of a sealed book, but for those which say what its summary had. They stand for no update.
fn without_seals_own(marks: &Marks) -> Marks {
    let own = marks.iter().map(|(writer, _)| writer.of_summary()).chain([WriterId::of_seal()]);
    let own = BTreeSet::from_iter(own);
    marks.iter().filter(|(writer, _)| !own.contains(writer)).collect()
}

/// The stamps of a batch. Whether marks cover them does not depend on hashes.
fn span(id: BatchId) -> (WriterId, Span) {
    let [start, end] = [id.after, id.last].map(|seq| Mark { seq, chain: 0 });
    (id.writer, Span { start, end })
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    const LEDGER: LedgerId = LedgerId(0);

    fn id(writer: u8, after: u64, last: u64) -> BatchId {
        BatchId { ledger: LEDGER, writer: WriterId([writer; 16]), after, last, digest: None }
    }

    /// The disk that is chosen, and the batches that it must count again.
    fn choose(books: &[&[BatchId]], logged: &[BatchId]) -> Option<(usize, Vec<BatchId>)> {
        let folded = |(disk, ids): (usize, &&[BatchId])| Folded {
            disk,
            marks: ids.iter().copied().map(span).collect(),
            past: Past::Known,
        };
        let histories = Histories {
            books: [(LEDGER, books.iter().enumerate().map(folded).collect())].into(),
            logged: logged.iter().map(|&id| (id, Batch::new(id, 0, Bytes::new()))).collect(),
        };
        let choice = histories.choose(LEDGER, [].into_iter())?;
        Some((choice.disk, choice.lacked.iter().map(|it| it.id).collect()))
    }

    #[test]
    fn a_book_is_chosen_only_if_the_logs_have_all_that_it_lacks() {
        let old: &[_] = &[id(1, 0, 5), id(2, 0, 1)];
        let restored: &[_] = &[id(1, 0, 8), id(3, 0, 90)];
        let log = [id(1, 2, 4), id(1, 4, 8), id(3, 0, 90)];
        assert_eq!(choose(&[restored, old], &log), Some((1, log[1..].to_vec())));
        assert_eq!(choose(&[restored, old], &log[..2]), None);
        assert_eq!(choose(&[restored, old], &[id(1, 6, 8), id(3, 0, 90)]), None);
        assert_eq!(choose(&[old, &old[..1]], &[]), Some((0, Vec::new())));
    }
}
