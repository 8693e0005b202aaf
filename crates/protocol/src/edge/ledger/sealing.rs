//! What becomes of a ledger whose disks were all lost, once an operator has sealed it.
//!
//! Its published totals stay in the tree for good. Nobody knows which of the updates that writers
//! still hold are in those, so none is counted. The book starts afresh, and folds what it is handed
//! as any book does, each update once. But it publishes nothing: it is the record of what is in doubt.
//!
//! A writer's sequence resumes beyond a [gap](super::gaps), so its mark does not say how much it has
//! handed over. In a sealed book, the mark's hash counts that instead.

use std::collections::BTreeMap;

use super::{Ledgers, book::Book, past::Past, slice::Slice};
use crate::{
    Cell, LedgerId, Mark, Refusal, Seals, WriterId,
    edge::{
        Io,
        tree::{Entries, Tree, Vector},
    },
    stored,
};

/// How many writers a page of [`Doubts`] names at most.
const PAGE_WRITERS: usize = 20_000;

/// What a sealed ledger has been handed. Each update may be in its published totals, or may not.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Doubts {
    /// What the updates come to for each cell. Only the first page has this.
    pub cells: Vec<(Cell, u64)>,
    /// How many of them each writer handed over, in the order of the writers.
    pub writers: Vec<(WriterId, u64)>,
    /// Whether more writers follow.
    pub has_more: bool,
}

impl Ledgers {
    pub fn is_sealed(&self, ledger: LedgerId) -> bool {
        self.sealed.contains(&ledger)
    }

    pub fn sealed(&self) -> Vec<LedgerId> {
        self.sealed.iter().copied().collect()
    }

    /// A seal for one of this edge's ledgers. Unless `anyway`, it must know the ledger to be lost.
    pub fn draft_seal(
        &mut self,
        ledger: LedgerId,
        anyway: bool,
        tree: &mut Tree,
    ) -> Result<Seals, Refusal> {
        let book = self.books.get_mut(&ledger).ok_or(Refusal::NotAKeeper(ledger))?;
        if book.past == Past::Sealed {
            return Ok(Seals::default());
        }
        // A book that is not publishing may not have heard the totals yet.
        if !(book.is_destroyed() || anyway && book.is_publishing()) {
            return Err(Refusal::NotDestroyed(ledger));
        }
        book.show_all(tree);
        let mut published = Vector::default();
        tree.published(ledger.into()).for_each(|(slot, total)| *published.entry(slot) = total);
        let totals = tree.cells.entries(|slot| published.get(slot));
        Ok(Seals([(ledger, stored::encode(&totals))].into()))
    }

    /// Takes up the charter's seals, at a start or in a new era.
    pub fn honour(&mut self, seals: &Seals, tree: &mut Tree, io: &mut Io) {
        self.sealed = seals.ledgers().collect();
        for (&ledger, totals) in &seals.0 {
            let Some(book) = self.books.get_mut(&ledger) else { continue };
            let totals: Entries = stored::decode(totals).unwrap_or_default();
            let totals = Vec::from_iter(tree.cells.resolve(&totals));
            tree.count(ledger.into(), totals.into_iter());
            if book.past != Past::Sealed {
                io.note("ledgers_sealed");
                // A disk that has turned up after all may have counted more than was published.
                book.publish_all(tree);
                tree.save(io.disk);
                let mates = book.mates.clone();
                self.books.remove(&ledger).into_iter().for_each(|book| book.erase(io.disk));
                self.withhold_former(ledger, tree, io.disk);
                self.take_on(ledger, mates, Past::Sealed, tree, io);
                for id in Vec::from_iter(self.pile.of_ledger(ledger)) {
                    self.ask_afresh(id, tree, io);
                }
            }
        }
    }

    /// The page of a sealed ledger's record that follows the writer `after`.
    pub fn doubts(
        &mut self,
        ledger: LedgerId,
        after: Option<WriterId>,
        tree: &mut Tree,
        io: &mut Io,
    ) -> Result<Doubts, Refusal> {
        let book = self.books.get_mut(&ledger).ok_or(Refusal::NotAKeeper(ledger))?;
        if book.past != Past::Sealed {
            return Err(Refusal::NotSealed(ledger));
        }
        if !book.awaited.is_empty() {
            return Err(Refusal::CatchingUp);
        }
        // Batches behind a gap are in doubt too, though the gap may never close.
        let (mut totals, mut marks) =
            (book.counted_totals(&tree.cells), book.applied_marks.clone());
        for id in self.pile.of_ledger(ledger) {
            let mark = marks.get(&id.writer).copied().unwrap_or(book.folded(id.writer));
            if mark.seq < id.last
                && let Some(slice) =
                    Slice::load(id, mark.seq.max(id.after), id.last, &mut tree.cells, io.disk)
            {
                slice.add_to(&mut totals);
                marks.insert(id.writer, book.mark_after(mark, &slice));
            }
        }
        let cells = tree.cells.entries(|slot| if after.is_none() { totals.get(slot) } else { 0 });
        let is_listed = |&(writer, mark): &(WriterId, Mark)| after < Some(writer) && mark.chain > 0;
        let folded = book.folded_marks.iter().filter(is_listed).take(PAGE_WRITERS + 1);
        let page = BTreeMap::from_iter(folded.chain(marks.into_iter().filter(is_listed)));
        let has_more = page.len() > PAGE_WRITERS;
        let writers = page.into_iter().take(PAGE_WRITERS).map(|(it, mark)| (it, mark.chain.into()));
        Ok(Doubts { cells: cells.iter().collect(), writers: writers.collect(), has_more })
    }
}

impl Book {
    /// Where `slice` takes a writer that was at `mark`.
    pub(super) fn mark_after(&self, mark: Mark, slice: &Slice) -> Mark {
        if self.past != Past::Sealed {
            // The hash is of what was really counted, so a fork shows in every later receipt, and not
            // only in one that may be lost. A filler has no updates, and brings its own hash.
            let is_filler = slice.slots.is_empty();
            return if is_filler { slice.end } else { mark.then(slice.end.since(slice.start)) };
        }
        let recorded = if slice.slots.is_empty() { 0 } else { slice.end.seq - slice.start.seq };
        Mark { seq: slice.end.seq, chain: mark.chain.saturating_add(recorded as u32) }
    }
}
