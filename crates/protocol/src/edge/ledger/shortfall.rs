//! Making a ledger's totals good for a [carried sum](super::carried) that its keepers never counted.
//!
//! A clone, or a hostile phone, can give a carrier and a keeper different updates under one stamp.
//! The carrier's sum then stands above the ledger for good, and hides as many later counts. Hashes
//! cannot find that: a writer chooses its own, and a keeper has only the last. So once its summed
//! batches are folded, a carrier compares the totals, and adds what all three keepers lack.
//!
//! That counts nothing twice. Each keeper says that it is past every summed update, so none of them
//! will be counted later, and the difference is made of updates that it has skipped. All carriers add
//! under one writer, from the mark at which they compared, in batches of one length. So of two that
//! find the same shortfall, a keeper counts one.
//!
//! Cost: after a partition, a carrier sends each sum to one keeper. It stores the sum until then.

use std::collections::BTreeMap;

use driftwood_flow::Combine;
use serde::{Deserialize, Serialize};

use super::{Ledgers, past::Past};
use crate::{
    Cell, EdgeId, LedgerId, Mark, Millis, OpenError, Update, Updates, WriterId,
    batch::Batch,
    edge::{
        Io,
        message::Message,
        tree::{Cells, Entries, Slot, Tree, Vector},
        tuning::RETRY_MS,
    },
    storage::Space,
    stored,
};

/// The cells in one question, and the updates in each batch that makes up a shortfall.
const PAGE_CELLS: usize = 256;
/// A question with more writers would be too long for a message.
const WRITERS_MAX: usize = 1 << 16;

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
    /// Each cell that was asked about, and the least that a keeper lacks of it.
    lacking: Vec<(Slot, u64)>,
    /// If all the keepers were asked: the mark in each one's answer.
    marks: Option<BTreeMap<EdgeId, Mark>>,
}

/// What a carrier and a keeper say about a sum. The carrier repeats its question.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::edge) enum SumWord {
    /// "What have you counted of these cells? Answer only if you have folded these writers this far."
    Ask { nonce: u64, cells: Vec<Cell>, reach: BTreeMap<WriterId, u64> },
    /// "This much, with the shortfalls up to this mark."
    Counted { nonce: u64, totals: Vec<u64>, mark: Mark },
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
            if shown.reach.iter().any(is_held) || self.holds_any(ledger, WriterId::of_shortfalls())
            {
                continue;
            }
            shown.ask_at = now + ((2 * RETRY_MS) << shown.questions.min(4));
            shown.questions += 1;
            // One keeper's answer nearly always settles a page. All are asked if it has not.
            let asks_all = shown.question.is_some();
            let lacking =
                Vec::from_iter(shown.sums.iter().take(PAGE_CELLS).map(|(&at, &n)| (at, n)));
            let nonce = io.links.nonce();
            for keeper in
                self.keepers_to_try(ledger, io).into_iter().take(if asks_all { 3 } else { 1 })
            {
                let cells =
                    lacking.iter().map(|&(slot, _)| tree.cells.cell(slot).clone()).collect();
                let reach = if asks_all { shown.reach.clone() } else { BTreeMap::new() };
                io.send(keeper, Message::Sum(ledger, SumWord::Ask { nonce, cells, reach }));
            }
            shown.question = Some(Question { nonce, lacking, marks: asks_all.then(BTreeMap::new) });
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
            SumWord::Ask { nonce, cells, reach } => {
                let Some(book) = self.books.get(&ledger) else { return };
                let is_whole = book.past == Past::Known
                    && book.awaited.is_empty()
                    && book.talks.pursued.is_empty();
                if is_whole && reach.iter().all(|(&writer, &seq)| seq <= book.folded(writer).seq) {
                    let counted = book.counted_totals(&tree.cells);
                    let total = |cell| tree.cells.find(cell).map_or(0, |slot| counted.get(slot));
                    let totals = cells.iter().map(total).collect();
                    let mark = book.applied(WriterId::of_shortfalls());
                    io.send(from, Message::Sum(ledger, SumWord::Counted { nonce, totals, mark }));
                }
            }
            SumWord::Counted { nonce, totals, mark } => {
                let keepers = self.layout.keepers(ledger);
                let shown = self.shown.get_mut(&ledger).filter(|_| keepers.contains(&from));
                let lacking = shown.and_then(|it| it.hear((from, mark), nonce, &totals, keepers));
                if let Some(lacking) = lacking.filter(|_| !self.is_sealed(ledger)) {
                    self.make_up(ledger, mark, &lacking, tree, io);
                }
            }
        }
    }

    fn make_up(
        &mut self,
        ledger: LedgerId,
        base: Mark,
        lacking: &[(Slot, u64)],
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let padded = lacking.iter().copied().chain(std::iter::repeat((lacking[0].0, 0)));
        let update = |(slot, lack)| Update { cell: tree.cells.cell(slot).clone(), amount: lack };
        let updates = Updates::pack(&Vec::from_iter(padded.take(PAGE_CELLS).map(update)));
        let writer = WriterId::of_shortfalls();
        let batch = Batch::stamp(ledger, writer, base, &updates, updates.encode(), false);
        if let Ok(batch) = batch
            && updates.len() == PAGE_CELLS
        {
            io.note("shortfalls_made_up");
            self.take(&batch, &updates, None, tree, io);
        }
    }
}

impl Shown {
    /// Takes a keeper's totals. Gives what all the keepers lack, once all have answered from one mark.
    fn hear(
        &mut self,
        (from, mark): (EdgeId, Mark),
        nonce: u64,
        totals: &[u64],
        keepers: &[EdgeId],
    ) -> Option<Vec<(Slot, u64)>> {
        let is_answered =
            |it: &&mut Question| it.nonce == nonce && it.lacking.len() == totals.len();
        let question = self.question.as_mut().filter(is_answered)?;
        for ((slot, lacking), &total) in question.lacking.iter_mut().zip(totals) {
            *lacking = self.sums.get(slot).map_or(0, |sum| sum.saturating_sub(total)).min(*lacking);
            if *lacking == 0 {
                self.sums.remove(slot);
            }
        }
        let lacking = Vec::from_iter(question.lacking.iter().copied().filter(|it| it.1 > 0));
        if lacking.is_empty() {
            (self.question, self.ask_at, self.questions) = (None, 0, 0);
            return None;
        }
        let Some(marks) = &mut question.marks else {
            self.ask_at = 0;
            return None;
        };
        marks.insert(from, mark);
        let is_agreed = keepers.iter().all(|it| marks.get(it).is_some_and(|it| it.seq == mark.seq));
        self.question.take_if(|_| is_agreed).map(|_| lacking)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keepers differ only until they have compared their totals, so a history seldom shows this.
    #[test]
    fn nothing_is_made_up_that_the_last_keeper_to_answer_has_counted() {
        let keepers = [0, 1, 2].map(EdgeId);
        let question =
            Question { nonce: 1, lacking: vec![(0, 1000)], marks: Some(BTreeMap::new()) };
        let mut shown =
            Shown { sums: [(0, 1000)].into(), question: Some(question), ..Shown::default() };
        let mut hear =
            |at: usize, total| shown.hear((keepers[at], Mark::default()), 1, &[total], &keepers);
        assert_eq!([hear(0, 0), hear(1, 0), hear(2, 900)], [None, None, Some(vec![(0, 100)])]);
    }
}
