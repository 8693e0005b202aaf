//! How a keeper whose disk is in doubt gets back what it may have lost.
//!
//! Unfolded batches come back as all batches do. Folded ones exist only as totals, and totals of
//! two different sets of updates cannot be merged. So a keeper takes a mate's folded state only
//! if that is at or above its own for *every* writer, and never overwrites anything else. Where it
//! is ahead, it asks the mate to advance its copy that far, from the mate's unfolded batches.
//!
//! It has *covered* the mate once it has also counted what the mate had counted but not folded:
//! some other keeper may have folded that, and told its writer to let go.
//!
//! A mate that is in doubt itself may have folded something on the word of this keeper's lost
//! disk, *after* the other mate answered, and then lost it. So the other is asked once more.
//!
//! A keeper covers a mate in the same way to make a [pact](super::pact), to catch up after one,
//! and to [compare](super::comparison) their totals.
//!
//! Cost: the marks in the buckets that differ, and the totals once.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    book::Book,
    marks::Marks,
    pact::{Pact, Pledge},
    past::Past,
    pile::Pile,
    slice::Slice,
};
use crate::{
    EdgeId, LedgerId, Mark, Millis, WriterId,
    edge::{
        Io,
        tree::{Cells, Entries, Tree, Vector},
    },
};

/// Once none of the batches that a mate spoke of has come for so long, it is asked again: it may
/// have lost them.
const CLOSING_MS: u64 = 5000;

/// What a mate had counted but not folded when it answered. Its batches are on their way.
pub(super) struct Closing {
    marks: Vec<(WriterId, u64)>,
    pub pledge: Option<Pledge>,
    expires: Millis,
}

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::edge) struct FoldedAsk {
    pub(super) ledger: LedgerId,
    generation: u64,
    ticket: u64,
    digests: Vec<u64>,
    at_least: BTreeMap<WriterId, Mark>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::edge) struct FoldedAnswer {
    pub(super) ledger: LedgerId,
    /// Of the asker's state, to which the buckets are relative.
    generation: u64,
    ticket: u64,
    pledge: Option<Pledge>,
    /// The keepers that may lack some of it.
    behind: BTreeSet<EdgeId>,
    differs: Vec<bool>,
    /// All the marks in the buckets that differ.
    pub(super) marks: BTreeMap<WriterId, Mark>,
    pub(super) totals: Entries,
    doubts: Entries,
    /// For the writers of `marks`.
    doubts_by_writer: BTreeMap<WriterId, u64>,
    /// The marks that are above the folded ones.
    applied: BTreeMap<WriterId, Mark>,
    /// The mate awaits others itself.
    is_in_doubt: bool,
    past: Past,
}

impl Book {
    pub(super) fn ask(&self) -> FoldedAsk {
        let (ledger, generation) = (self.id, self.generation);
        let (digests, mut at_least) =
            (self.folded_marks.digests(), self.comparison.at_least.clone());
        at_least.extend(&self.ahead);
        FoldedAsk { ledger, generation, ticket: self.talks.ticket, digests, at_least }
    }

    /// A mate may bring more from before a seal than this book has. Then this one must cover it.
    pub(super) fn await_if_short(
        &mut self,
        asker: EdgeId,
        ask: &FoldedAsk,
        cells: &mut Cells,
        io: &mut Io,
    ) {
        let is_short = ask.at_least.iter().any(|(&it, mark)| mark.seq > self.applied(it).seq);
        let is_sealed_mate = self.past == Past::Sealed && self.mates.contains(&asker);
        if is_short && is_sealed_mate && self.awaited.insert(asker) {
            self.loosen_pact();
            self.checkpoint(cells, io.disk);
        }
    }

    pub(super) fn answer(
        &self,
        asker: EdgeId,
        ask: &FoldedAsk,
        pile: &Pile,
        cells: &mut Cells,
        io: &mut Io,
    ) -> FoldedAnswer {
        let digests = self.folded_marks.digests().into_iter().enumerate();
        let differs: Vec<_> =
            digests.map(|(at, mine)| ask.digests.get(at) != Some(&mine)).collect();
        let marks = self.folded_marks.iter().filter(|&(writer, _)| differs[Marks::bucket(writer)]);
        let mut marks = BTreeMap::from_iter(marks);
        let (mut totals, mut doubts) = (self.folded_totals.to_vector(), self.folded_doubts.clone());
        let mut doubts_by_writer = self.doubts_by_writer.clone();
        doubts_by_writer.retain(|writer, _| marks.contains_key(writer));
        for (&writer, wanted) in ask.at_least.iter().filter(|&(&w, _)| differs[Marks::bucket(w)]) {
            let mut mark = self.folded(writer);
            for slice in self.unfolded(writer, wanted.seq, pile, cells, io) {
                slice.add_to(&mut totals);
                slice.add_doubts_to(&mut doubts);
                if slice.updates_in_doubt > 0 {
                    *doubts_by_writer.entry(writer).or_default() +=
                        u64::from(slice.updates_in_doubt);
                }
                mark = slice.mark_after(mark);
                marks.insert(writer, mark);
            }
        }
        let [totals, doubts] = [totals, doubts].map(|sums| cells.entries(|slot| sums.get(slot)));
        FoldedAnswer {
            ledger: self.id,
            generation: ask.generation,
            ticket: ask.ticket,
            pledge: self.pledge_to(asker),
            behind: self.behind.clone(),
            differs,
            marks,
            totals,
            doubts,
            doubts_by_writer,
            applied: self.applied_marks.clone(),
            is_in_doubt: !self.awaited.is_empty(),
            past: self.past,
        }
    }

    /// The writer's updates from its folded mark up to `end`, as far as the pile has them. Of two
    /// bodies under one stamp, it is the one that this keeper has counted.
    fn unfolded(
        &self,
        writer: WriterId,
        end: u64,
        pile: &Pile,
        cells: &mut Cells,
        io: &mut Io,
    ) -> Vec<Slice> {
        let (mut slices, mut seq) = (Vec::new(), self.folded(writer).seq);
        let held = pile.of_writer(self.id, writer);
        let held = held.map(|(id, held)| (held.counted_from.unwrap_or(u64::MAX), id));
        for (_, id) in BTreeSet::from_iter(held) {
            let (last, seal) = (id.last.min(end), self.seal.as_deref());
            if (id.after..last).contains(&seq)
                && let Some(slice) = Slice::load(id, seq, last, seal, cells, io.disk)
            {
                slices.push(slice);
                seq = last;
            }
        }
        slices
    }

    /// The folded totals, with what the pile has up to `marks`.
    pub(super) fn totals_at(
        &self,
        marks: &BTreeMap<WriterId, Mark>,
        pile: &Pile,
        cells: &mut Cells,
        io: &mut Io,
    ) -> Vector<u64> {
        let mut totals = self.folded_totals.to_vector();
        for &writer in self.applied_marks.keys() {
            let end = marks.get(&writer).map_or(0, |mark| mark.seq);
            let slices = self.unfolded(writer, end, pile, cells, io);
            slices.iter().for_each(|slice| slice.add_to(&mut totals));
        }
        totals
    }

    /// Takes in a mate's answer.
    pub(super) fn adopt(
        &mut self,
        mate: EdgeId,
        answer: &FoldedAnswer,
        pile: &mut Pile,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let is_void = answer.pledge.is_some() && answer.ticket != self.talks.ticket;
        if answer.generation != self.generation || is_void || !self.must_cover(mate) {
            return;
        }
        if self.lacks_some_of(answer) {
            if self.is_provisional {
                // The mate has gone on without this book, perhaps from the summary alone.
                return self.start_afresh(pile, tree, io);
            }
            let ahead = self.marks_ahead_of(answer);
            if !ahead.is_empty() {
                io.note("ledgers_ahead_of_mate");
                self.ahead.extend(ahead);
                return;
            }
            io.note("ledgers_adopted");
            self.replace_folded(answer, pile, tree, io);
        } else if self.may_fold() && answer.past == self.past && !self.is_provisional {
            let ahead = self.marks_ahead_of(answer);
            if self.must_ask_further(mate, &ahead) {
                return;
            }
            if ahead.is_empty() && self.is_short_of(answer, pile, &mut tree.cells, io) {
                io.note("totals_raised_to_a_mates");
                self.replace_folded(answer, pile, tree, io);
            }
        }
        self.end_comparison(mate, io.now);
        if self.is_provisional {
            // The mate is not covered until it has all that this book kept. The next ask tells it so.
            let mut lacked = self.marks_ahead_of(answer);
            lacked.retain(|(it, mine)| answer.applied.get(it).is_none_or(|it| it.seq < mine.seq));
            if !lacked.is_empty() {
                return self.ahead.extend(lacked);
            }
        }
        self.ahead.clear();
        if answer.past == Past::Known {
            self.set_past(Past::Known, tree, io);
        }
        if answer.is_in_doubt && !self.awaited.is_empty() && self.doubted.insert(mate) {
            self.await_mates();
        }
        let marks = answer.applied.iter().map(|(&writer, mark)| (writer, mark.seq)).collect();
        let (pledge, expires) = (answer.pledge, io.now + CLOSING_MS);
        self.closing.insert(mate, Closing { marks, pledge, expires });
    }

    /// Whether it may take the folded state of an edge that has [given up](super::given_up) the ledger.
    ///
    /// Not while its mates could fold without it, in a pact: their state and its own would never merge.
    pub(super) fn may_adopt_given_up(&self) -> bool {
        let is_settled = self.awaited.is_empty() && self.talks.pursued.is_empty();
        is_settled && (self.past == Past::Known && self.mates.len() < 2 || self.is_destroyed())
    }

    /// Takes in the answer of such an edge, if that has all that this keeper has folded, and more.
    pub(super) fn adopt_given_up(
        &mut self,
        answer: &FoldedAnswer,
        pile: &mut Pile,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        // The ticket tells this run's generations from an earlier run's.
        if (answer.ticket, answer.generation) == (self.talks.ticket, self.generation)
            && self.may_adopt_given_up()
            && self.lacks_some_of(answer)
            && self.marks_ahead_of(answer).is_empty()
        {
            io.note("given_up_ledgers_adopted");
            self.leave_behind(self.mates.clone());
            self.replace_folded(answer, pile, tree, io);
        }
    }

    fn lacks_some_of(&self, answer: &FoldedAnswer) -> bool {
        answer.marks.iter().any(|(&writer, mark)| mark.seq > self.applied(writer).seq)
    }

    /// Only for an answer whose marks are all at or above this keeper's folded ones.
    fn replace_folded(
        &mut self,
        answer: &FoldedAnswer,
        pile: &mut Pile,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        self.leave_behind(self.mates.clone().into_iter().filter(|it| answer.behind.contains(it)));
        // It may have published a body that the mate has not counted.
        *self.folded_totals.settle() = self.totals_at(&answer.marks, pile, &mut tree.cells, io);
        for (&writer, &mark) in &answer.marks {
            let doubts = answer.doubts_by_writer.get(&writer).copied().unwrap_or(0);
            self.set_folded(writer, mark, doubts);
        }
        let (totals, doubts) = (self.folded_totals.settle(), &mut self.folded_doubts);
        for (ours, theirs) in [(totals, &answer.totals), (doubts, &answer.doubts)] {
            for (slot, theirs) in tree.cells.resolve(theirs) {
                *ours.entry(slot) = theirs.max(ours.get(slot));
            }
        }
        self.checkpoint(&mut tree.cells, io.disk);
        // If a writer was cloned, the mate may have counted less than this keeper has shown.
        tree.save(io.disk);
        self.recount(pile, tree, io.disk);
    }

    /// The folded marks that are above those in a mate's answer.
    fn marks_ahead_of(&self, answer: &FoldedAnswer) -> Vec<(WriterId, Mark)> {
        Vec::from_iter(self.folded_marks.iter().filter(|&(writer, mine)| {
            answer.differs.get(Marks::bucket(writer)) != Some(&false)
                && answer.marks.get(&writer).is_none_or(|theirs| theirs.seq < mine.seq)
        }))
    }

    /// Has every mate asked afresh. Answers that are on their way no longer count.
    pub(super) fn await_mates(&mut self) {
        self.awaited.extend(&self.mates);
        self.closing.clear();
        self.loosen_pact();
        self.generation += 1;
    }

    /// Finishes with the mates that are now covered, and says whether there were any.
    pub(super) fn close(&mut self, cells: &mut Cells, io: &mut Io) -> bool {
        let mut has_covered = false;
        // One at a time, since each may void the other's pledge.
        for mate in Vec::from_iter(self.closing.keys().copied()) {
            let Some(mut closing) = self.closing.remove(&mate) else { continue };
            let is_counted = |&mut (writer, seq): &mut _| self.applied(writer).seq >= seq;
            while closing.marks.pop_if(is_counted).is_some() {
                closing.expires = io.now + CLOSING_MS;
            }
            if closing.marks.is_empty() {
                self.on_covered(mate, closing.pledge, io);
                has_covered = true;
            } else if io.now < closing.expires {
                self.closing.insert(mate, closing);
            }
        }
        let is_confirmed = self.awaited.is_empty() && std::mem::take(&mut self.is_provisional);
        if has_covered || is_confirmed {
            self.checkpoint(cells, io.disk);
        }
        has_covered
    }

    fn must_cover(&self, mate: EdgeId) -> bool {
        self.awaited.contains(&mate)
            || self.talks.pursued.contains(&mate)
            || self.pact == Pact::Pledged(mate)
    }

    /// The mates to cover that have not given a usable answer lately.
    pub(super) fn to_ask(&self) -> impl Iterator<Item = EdgeId> {
        let is_due = |&mate: &EdgeId| self.must_cover(mate) && !self.closing.contains_key(&mate);
        self.mates.iter().copied().filter(is_due)
    }
}
