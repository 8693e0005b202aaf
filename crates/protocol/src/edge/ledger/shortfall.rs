//! Making a ledger's totals good for a [carried sum](super::carried) that its keepers never counted.
//!
//! A clone, or a hostile phone, can give a carrier and a keeper different updates under one stamp.
//! The carrier's sum then stands above the ledger for good, and hides as many later counts. Hashes
//! cannot find that: a writer chooses its own, and a keeper has only the last. So once its summed
//! batches are folded, a carrier sends its sums to the keepers, which raise their totals to them.
//!
//! That counts nothing twice. A keeper does so only once it has folded past every summed update. The
//! sum is then one of distinct updates below its marks, as its own total is, and all that it counts later
//! lies above them. So the two merge by max, as [keepers' totals](super::comparison) do. To add the
//! difference instead would be wrong at a keeper that has since lost its disk, and counted the other body.
//!
//! Cost: after a partition, a carrier sends each sum to one keeper. It stores the sum until then.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::Combine;
use serde::{Deserialize, Serialize};

use super::{Ledgers, past::Past};
use crate::{
    EdgeId, LedgerId, Millis, OpenError, WriterId,
    edge::{
        Io,
        message::Message,
        tree::{Cells, Entries, Slot, Tree, Vector},
        tuning::RETRY_MS,
    },
    storage::Space,
    stored,
};

/// The cells in one question.
const PAGE_CELLS: usize = 256;
/// A question with more writers would be too long for a message.
const WRITERS_MAX: usize = 1 << 16;
/// How far each shortfall moves the mark of its note. A folder of storage version 4 may hold a batch of
/// this length that adds a difference, and a keeper that has made the note must skip all of that.
const NOTE_STEP: u64 = 256;

/// What a carrier has shown for one ledger, and does not yet know its keepers to have.
#[derive(Default)]
pub(super) struct Shown {
    sums: BTreeMap<Slot, u64>,
    /// How far the sums reach in each writer's sequence.
    reach: BTreeMap<WriterId, u64>,
    question: Option<Question>,
    ask_at: Millis,
    /// Questions about this page so far. Each waits twice as long, since only the last counts.
    questions: u32,
    pub is_unsaved: bool,
}

/// `ledger` is empty for the prefix of them all. The record is there from when a sum begins.
fn key(ledger: &[u8]) -> Vec<u8> {
    Space::Edge.key(&[b"shown sum", ledger])
}

struct Question {
    nonce: u64,
    /// If all the keepers were asked to make up the page: those that have.
    made_up_by: Option<BTreeSet<EdgeId>>,
}

/// What a carrier and a keeper say about a sum. The carrier repeats its question.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::edge) enum SumWord {
    /// "Have you counted this much?" With `reach`: "Answer only if you have folded these writers this
    /// far, and raise your totals first."
    Ask {
        nonce: u64,
        sums: Entries,
        reach: Option<BTreeMap<WriterId, u64>>,
    },
    Counted {
        nonce: u64,
        has_all: bool,
    },
}

impl Shown {
    /// Takes up a sum that has ended. Two sums may share updates, so they merge by max.
    pub fn merge(
        &mut self,
        sums: &Vector<u64>,
        reach: impl Iterator<Item = (WriterId, u64)>,
        cells: &Cells,
    ) {
        // A maximum hides nothing.
        for (slot, sum) in sums.iter().filter(|it| it.1 > 0 && cells.combine(it.0) == Combine::Sum)
        {
            self.sums.entry(slot).and_modify(|it| *it = sum.max(*it)).or_insert(sum);
        }
        for (writer, seq) in reach {
            self.reach.entry(writer).and_modify(|it| *it = seq.max(*it)).or_insert(seq);
        }
        (self.question, self.is_unsaved) = (None, true);
    }
}

impl Ledgers {
    /// Takes up the sums that an earlier run has shown, and not compared.
    pub(super) fn load_shown(&mut self, tree: &mut Tree, io: &mut Io) -> Result<(), OpenError> {
        let mut records = Vec::new();
        io.disk.scan(&key(&[]), &mut |_, record| records.push(stored::decode(record)));
        for record in records {
            let (ledger, sums, reach): (_, Entries, _) =
                record.map_err(|_| OpenError::Damaged("carried sum"))?;
            let sums = tree.cells.resolve(&sums).collect();
            self.shown.insert(ledger, Shown { sums, reach, ..Shown::default() });
            self.recall_sum(ledger, tree, io);
        }
        Ok(())
    }

    /// Asks about the next page of each sum whose batches have been folded.
    pub(super) fn compare_shown(&mut self, tree: &mut Tree, io: &mut Io) {
        let mut all = std::mem::take(&mut self.shown);
        all.retain(|&ledger, shown| {
            let is_open = !self.keeps(ledger) && !self.is_sealed(ledger);
            let has_sums = !shown.sums.is_empty() && shown.reach.len() <= WRITERS_MAX;
            let is_kept = is_open && (has_sums || self.is_summing(ledger));
            if !has_sums {
                (shown.sums, shown.reach) = Default::default();
            }
            if !is_kept {
                io.disk.delete(&key(&ledger.0.to_be_bytes()));
            } else if std::mem::take(&mut shown.is_unsaved) {
                let sums = tree.cells.entries_of(shown.sums.clone().into_iter().collect());
                let record = stored::encode(&(ledger, sums, &shown.reach));
                io.disk.put(&key(&ledger.0.to_be_bytes()), &record);
            }
            is_kept
        });
        let now = io.now;
        for (&ledger, shown) in
            all.iter_mut().filter(|it| it.1.ask_at <= now && !it.1.sums.is_empty())
        {
            shown.ask_at = now + 2 * RETRY_MS;
            let is_held = |(&writer, &seq): (&WriterId, &u64)| {
                self.pile.of_writer(ledger, writer).next().is_some_and(|(id, _)| id.after < seq)
            };
            if shown.reach.iter().any(is_held) {
                continue;
            }
            shown.ask_at = now + ((2 * RETRY_MS) << shown.questions.min(4));
            shown.questions += 1;
            // One keeper's answer nearly always settles a page. All are asked if it has not.
            let asks_all = shown.question.is_some();
            let page = shown.sums.iter().take(PAGE_CELLS).map(|(&at, &n)| (at, n));
            let sums = tree.cells.entries_of(page.collect());
            let nonce = io.links.nonce();
            for keeper in
                self.keepers_to_try(ledger, io).into_iter().take(if asks_all { 3 } else { 1 })
            {
                let (sums, reach) = (sums.clone(), asks_all.then(|| shown.reach.clone()));
                io.send(keeper, Message::Sum(ledger, SumWord::Ask { nonce, sums, reach }));
            }
            shown.question = Some(Question { nonce, made_up_by: asks_all.then(BTreeSet::new) });
        }
        self.shown = all;
    }

    pub fn on_sum_word(
        &mut self,
        from: EdgeId,
        ledger: LedgerId,
        word: SumWord,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        match word {
            SumWord::Ask { nonce, sums, reach } => {
                let Some(book) = self.books.get(&ledger) else { return };
                let is_whole = book.past == Past::Known
                    && book.awaited.is_empty()
                    && book.talks.pursued.is_empty();
                let is_folded = |(&writer, &seq): (&WriterId, &u64)| seq <= book.folded(writer).seq;
                if !is_whole || !reach.iter().flatten().all(is_folded) {
                    return;
                }
                let has_all = if reach.is_some() {
                    self.make_up(ledger, &sums, tree, io)
                } else {
                    let counted = book.counted_totals(&tree.cells);
                    tree.cells.resolve(&sums).all(|(slot, sum)| sum <= counted.get(slot))
                };
                io.send(from, Message::Sum(ledger, SumWord::Counted { nonce, has_all }));
            }
            SumWord::Counted { nonce, has_all } => {
                let keepers = self.layout.keepers(ledger);
                let shown = self.shown.get_mut(&ledger).filter(|_| keepers.contains(&from));
                shown.into_iter().for_each(|it| it.hear(from, nonce, has_all, keepers.len()));
            }
        }
    }

    /// Raises the folded totals to `sums`, whose updates must all lie below the folded marks. Says
    /// whether it has: an earlier shortfall's note must fold first.
    fn make_up(&mut self, ledger: LedgerId, sums: &Entries, tree: &mut Tree, io: &mut Io) -> bool {
        let Some(book) = self.books.get_mut(&ledger) else { return false };
        let note = WriterId::of_shortfalls();
        let (noted, is_note_folded) =
            (book.folded(note).seq, book.applied(note) == book.folded(note));
        let totals = book.folded_totals.settle();
        let short = Vec::from_iter(tree.cells.resolve(sums).filter(|it| totals.get(it.0) < it.1));
        if short.is_empty() || !is_note_folded {
            return short.is_empty();
        }
        io.note("shortfalls_made_up");
        for (slot, sum) in short {
            *totals.entry(slot) = sum;
        }
        book.generation += 1;
        book.checkpoint(&mut tree.cells, io.disk);
        book.recount(&mut self.pile, tree, io.disk);
        // A mate may do this at other marks, or never. Each compares its totals when it folds the note.
        self.move_note(ledger, note, noted + NOTE_STEP, tree, io);
        true
    }
}

impl Shown {
    /// Takes the answer of one of so many `keepers`. What had to be made up is kept until two have it.
    fn hear(&mut self, from: EdgeId, nonce: u64, has_all: bool, keepers: usize) {
        let Some(question) = self.question.as_mut().filter(|it| it.nonce == nonce) else { return };
        match &mut question.made_up_by {
            None if !has_all => return self.ask_at = 0,
            None => {}
            Some(made_up_by) => {
                made_up_by.extend(has_all.then_some(from));
                if made_up_by.len() < keepers.min(2) {
                    return;
                }
            }
        }
        (0..PAGE_CELLS).for_each(|_| _ = self.sums.pop_first());
        (self.question, self.ask_at, self.questions) = (None, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keepers differ only until they have compared their totals, so a history seldom shows this.
    #[test]
    fn a_sum_is_kept_until_two_keepers_have_made_it_up() {
        let question = Question { nonce: 1, made_up_by: Some(BTreeSet::new()) };
        let mut shown =
            Shown { sums: [(0, 1000)].into(), question: Some(question), ..Shown::default() };
        let is_kept_after = |(keeper, has_all)| {
            shown.hear(EdgeId(keeper), 1, has_all, 3);
            !shown.sums.is_empty()
        };
        let answers = [(0, true), (0, true), (1, false), (2, true)];
        assert_eq!(answers.map(is_kept_after), [true, true, true, false]);
    }
}
