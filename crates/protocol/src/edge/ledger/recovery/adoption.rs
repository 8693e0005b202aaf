//! How a keeper whose disk is in doubt gets back what it may have lost.
//!
//! Unfolded batches come back as all batches do. Folded ones exist only as totals, and totals of
//! two different sets of updates cannot be merged. So a keeper takes a mate's folded state only
//! if that covers its own for *every* writer, and never overwrites anything else. Where it
//! is ahead, it asks the mate to advance its copy that far, from the mate's unfolded batches.
//!
//! It has *covered* the mate once it has also counted what the mate had counted but not folded:
//! some other keeper may have folded that, and told its writer to let go.
//!
//! A mate that is in doubt itself may have folded something on the word of this keeper's lost
//! disk, *after* the other mate answered, and then lost it. So the other is asked once more.
//!
//! A keeper covers a mate in the same way to make a [pact](super::pact), to catch up after one,
//! and to [compare](crate::edge::ledger::loss::comparison) their totals.
//!
//! Cost: the marks in the buckets that differ, and the totals once.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    EdgeId, LedgerId, Millis, Run, Span, WriterId,
    edge::{
        Io,
        ledger::{Book, Event, Marks, Pact, Past, PendingLog, Pledge, Slice},
        tree::{Cells, Entries, Tree, Vector},
    },
};

/// Once none of the batches that a mate spoke of has come for so long, it is asked again: it may
/// have lost them.
const CLOSING_MS: u64 = 5000;

/// What a mate had counted but not folded when it answered. Its batches are on their way.
pub(in crate::edge::ledger) struct Closing {
    marks: Vec<(WriterId, Run)>,
    pub pledge: Option<Pledge>,
    expires: Millis,
}

#[derive(Debug)]
pub(in crate::edge) struct FoldedAsk {
    pub(in crate::edge::ledger) ledger: LedgerId,
    pub(in crate::edge::ledger) generation: u64,
    pub(in crate::edge::ledger) ticket: u64,
    pub(in crate::edge::ledger) digests: Vec<u64>,
    pub(in crate::edge::ledger) at_least: Marks,
}

#[derive(Debug)]
pub(in crate::edge) struct FoldedAnswer {
    pub(in crate::edge::ledger) ledger: LedgerId,
    /// Of the asker's state, to which the buckets are relative.
    pub(in crate::edge::ledger) generation: u64,
    pub(in crate::edge::ledger) ticket: u64,
    pub(in crate::edge::ledger) pledge: Option<Pledge>,
    /// The keepers that may lack some of it.
    pub(in crate::edge::ledger) behind: BTreeSet<EdgeId>,
    pub(in crate::edge::ledger) differs: Vec<bool>,
    /// All the marks in the buckets that differ.
    pub(in crate::edge::ledger) marks: Marks,
    pub(in crate::edge::ledger) totals: Entries,
    pub(in crate::edge::ledger) doubts: Entries,
    pub(in crate::edge::ledger) lost_totals: Entries,
    /// For the writers of `marks`.
    pub(in crate::edge::ledger) doubts_by_writer: BTreeMap<WriterId, u64>,
    /// The spans with some update that is not folded.
    pub(in crate::edge::ledger) applied: Marks,
    /// The mate awaits others itself.
    pub(in crate::edge::ledger) is_in_doubt: bool,
    pub(in crate::edge::ledger) past: Past,
}

impl Book {
    pub fn ask(&self) -> FoldedAsk {
        let (ledger, generation) = (self.id, self.generation());
        let (digests, mut at_least) =
            (self.folded_marks().digests(), self.comparison.at_least.clone());
        at_least.extend(self.ahead.iter());
        FoldedAsk { ledger, generation, ticket: self.talks.ticket, digests, at_least }
    }

    /// A mate may bring more from before a seal than this book has. Then this one must cover it.
    pub fn await_if_short(
        &mut self,
        asker: EdgeId,
        ask: &FoldedAsk,
        cells: &mut Cells,
        io: &mut Io,
    ) {
        let is_short = ask.at_least.iter().any(|(it, span)| !self.has_counted(it, span.run()));
        let is_sealed_mate = self.is_sealed() && self.mates.contains(&asker);
        if is_short && is_sealed_mate {
            self.apply_and_save(Event::MayLack(asker), cells, io.disk);
        }
    }

    pub fn answer(
        &self,
        asker: EdgeId,
        ask: &FoldedAsk,
        pending: &PendingLog,
        cells: &mut Cells,
        io: &mut Io,
    ) -> FoldedAnswer {
        let digests = self.folded_marks().digests().into_iter().enumerate();
        let differs: Vec<_> =
            digests.map(|(at, mine)| ask.digests.get(at) != Some(&mine)).collect();
        let is_sent = |writer| differs[Marks::bucket(writer)];
        let mut marks = Marks::from_iter(self.folded_marks().iter().filter(|it| is_sent(it.0)));
        let (mut totals, mut doubts) = (self.folded_totals(), self.doubts.clone());
        doubts.by_writer.retain(|&writer, _| is_sent(writer));
        let wanted = Marks::from_iter(ask.at_least.iter().filter(|it| is_sent(it.0)));
        self.each_unfolded(&wanted, pending, cells, io, |writer, slice| {
            slice.add_to(&mut totals);
            doubts.add(writer, &slice);
            marks.extend(slice.spans.iter().map(|&span| (writer, span)));
        });

        FoldedAnswer {
            ledger: self.id,
            generation: ask.generation,
            ticket: ask.ticket,
            pledge: self.pledge_to(asker),
            behind: self.behind().clone(),
            differs,
            marks,
            totals: cells.entries(|slot| totals.get(slot)),
            doubts: cells.entries(|slot| doubts.recorded.get(slot)),
            lost_totals: cells.entries(|slot| self.lost_totals.get(slot)),
            doubts_by_writer: doubts.by_writer,
            applied: self.applied_marks().clone(),
            is_in_doubt: self.is_in_doubt(),
            past: self.past(),
        }
    }

    /// Visits what this keeper has counted within `marks`, and not folded.
    fn each_unfolded(
        &self,
        marks: &Marks,
        pending: &PendingLog,
        cells: &mut Cells,
        io: &mut Io,
        mut visit: impl FnMut(WriterId, Slice),
    ) {
        for (id, counted) in pending.counted(self.id) {
            let runs = counted.without(marks.lacking(id.writer, counted).iter());
            if !runs.is_empty()
                && let Some(slice) = Slice::load(id, &runs, self.seal.as_deref(), cells, io.disk)
            {
                visit(id.writer, slice);
            }
        }
    }

    /// The folded totals, with what the pending log has within `marks`.
    pub fn totals_at(
        &self,
        marks: &Marks,
        pending: &PendingLog,
        cells: &mut Cells,
        io: &mut Io,
    ) -> Vector<u64> {
        let mut totals = self.folded_totals();
        self.each_unfolded(marks, pending, cells, io, |_, slice| slice.add_to(&mut totals));
        totals
    }

    fn is_void(&self, answer: &FoldedAnswer) -> bool {
        answer.generation != self.generation()
            || answer.pledge.is_some() && answer.ticket != self.talks.ticket
    }

    /// Whether this keeper lacks some of a mate's book, and can adopt only the answer to another question. It must
    /// not take the totals that came with this one.
    pub fn must_ask_again(&mut self, mate: EdgeId, answer: &FoldedAnswer) -> bool {
        if !self.mates.contains(&mate) || !self.lacks_some_of(answer) || self.is_sealed() {
            return false;
        }
        if self.is_void(answer) || !self.must_cover(mate) {
            return true;
        }
        let mut unasked = self.marks_ahead_of(answer);
        unasked.retain(|&(writer, span)| !self.ahead.covers(writer, span.run()));
        self.ahead.extend(unasked.iter().copied());
        !unasked.is_empty()
    }

    /// Takes in a mate's answer.
    pub fn adopt(
        &mut self,
        mate: EdgeId,
        answer: &FoldedAnswer,
        pending: &mut PendingLog,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        if self.is_void(answer) || !self.must_cover(mate) {
            return;
        }
        self.lost_totals.raise(tree.cells.resolve(&answer.lost_totals));
        let ahead = self.marks_ahead_of(answer);
        if self.lacks_some_of(answer) {
            let was_provisional = self.is_provisional();
            self.apply(Event::Confirmed);
            if was_provisional && !ahead.is_empty() {
                // The mate has gone on without this book, perhaps from the summary alone.
                return self.start_afresh(pending, tree, io);
            }
            if !ahead.is_empty() {
                io.note("ledgers_ahead_of_mate");
                return self.ahead.extend(ahead);
            }
            io.note("ledgers_adopted");
            self.replace_folded(answer, pending, tree, io);
        } else if self.has_past() && answer.past == self.past() && !self.is_provisional() {
            if self.must_ask_further(mate, &ahead) {
                return;
            }
            if ahead.is_empty() && self.is_short_of(answer, pending, &mut tree.cells, io) {
                io.note("totals_raised_to_a_mates");
                self.replace_folded(answer, pending, tree, io);
            }
        }
        self.end_comparison(mate, io.now);
        if self.is_provisional() {
            // The mate is not covered until it has all that this book kept. The next ask tells it so.
            let mut lacked = self.marks_ahead_of(answer);
            lacked.retain(|&(it, mine)| !answer.applied.covers(it, mine.run()));
            if !lacked.is_empty() {
                return self.ahead.extend(lacked);
            }
        }
        self.ahead = Marks::default();
        if answer.past == Past::Known {
            self.learn_past(Event::PastFound, tree, io);
        }
        let are_both_in_doubt = answer.is_in_doubt && !self.awaited().is_empty();
        if are_both_in_doubt && !self.is_sealed() {
            self.begin_recovery_log(io);
        }
        if are_both_in_doubt && !self.doubted().contains(&mate) {
            self.apply(Event::MateInDoubt(Some(mate)));
            self.await_mates();
        }
        let marks = answer.applied.iter().map(|(writer, span)| (writer, span.run())).collect();
        let (pledge, expires) = (answer.pledge, io.now + CLOSING_MS);
        self.closing.insert(mate, Closing { marks, pledge, expires });
    }

    /// Whether it may take the folded state of an edge that has [given up](super::given_up) the ledger.
    ///
    /// Not while its mates could fold without it, in a pact: their state and its own would never merge.
    /// But if two keepers may have lost their disks, a third copy that [comes late](super::late_copy) is
    /// taken while all the mates answer, and none may take this keeper for a [laggard](super::laggard).
    pub(super) fn may_adopt_given_up(&self, io: &Io) -> bool {
        let may_have_lost = (!self.doubted().is_empty() || self.recovery_log.is_some())
            && self.pact() == Pact::None
            && self.mates.iter().all(|&it| io.links.is_fresh(it, io.now) && !io.links.is_ahead(it));
        let is_free = self.mates.len() < 2 || may_have_lost;
        self.is_settled() && (self.past() == Past::Known && is_free || self.is_destroyed())
    }

    /// Takes an outsider's folded state, if that has more than this keeper, and can be given the rest.
    pub(super) fn adopt_covering(
        &mut self,
        mut answer: FoldedAnswer,
        pending: &mut PendingLog,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let answer = &mut answer;
        if self.recovery_log.is_some() && self.lacks_some_of(answer) {
            self.complete(answer, &mut tree.cells, io);
        }
        if self.lacks_some_of(answer) && self.marks_ahead_of(answer).is_empty() {
            io.note("given_up_ledgers_adopted");
            self.leave_behind(self.mates.clone());
            self.replace_folded(answer, pending, tree, io);
        }
    }

    fn lacks_some_of(&self, answer: &FoldedAnswer) -> bool {
        // What a new book has counted under the mate's folded stamps may be a clone's.
        let is_new = !self.is_publishing() && self.folded_marks().is_empty();
        answer.marks.iter().any(|(writer, span)| is_new || !self.has_counted(writer, span.run()))
    }

    /// Only for an answer whose marks cover this keeper's folded ones.
    fn replace_folded(
        &mut self,
        answer: &FoldedAnswer,
        pending: &mut PendingLog,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        self.leave_behind(self.mates.clone().into_iter().filter(|it| answer.behind.contains(it)));
        self.merge_folded((&answer.marks, &answer.totals), pending, &mut tree.cells, io);
        self.doubts.recorded.raise(tree.cells.resolve(&answer.doubts));
        for (writer, _) in answer.marks.iter() {
            self.doubts.set(writer, answer.doubts_by_writer.get(&writer).copied().unwrap_or(0));
        }
        self.presume_bare();
        self.rebuild(pending, tree, io.disk);
    }

    /// The folded spans that a mate's answer does not cover.
    pub(super) fn marks_ahead_of(&self, answer: &FoldedAnswer) -> Vec<(WriterId, Span)> {
        Vec::from_iter(self.folded_marks().iter().filter(|&(writer, mine)| {
            answer.differs.get(Marks::bucket(writer)) != Some(&false)
                && !answer.marks.covers(writer, mine.run())
        }))
    }

    /// Has every mate asked afresh. Answers that are on their way no longer count.
    pub fn await_mates(&mut self) {
        self.mates.clone().into_iter().for_each(|mate| self.apply(Event::MayLack(mate)));
        self.closing.clear();
        self.void_answers();
    }

    /// Finishes with the mates that are now covered, and says whether there were any.
    pub fn close(&mut self, cells: &mut Cells, io: &mut Io) -> bool {
        let mut has_covered = false;
        // One at a time, since each may void the other's pledge.
        for mate in Vec::from_iter(self.closing.keys().copied()) {
            let Some(mut closing) = self.closing.remove(&mate) else { continue };
            let is_counted = |&mut (writer, run): &mut _| self.has_counted(writer, run);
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
        let is_confirmed = self.awaited().is_empty() && self.is_provisional();
        if is_confirmed {
            self.apply(Event::Confirmed);
        }
        if has_covered || is_confirmed {
            self.checkpoint(cells, io.disk);
        }
        has_covered
    }

    fn must_cover(&self, mate: EdgeId) -> bool {
        self.awaited().contains(&mate)
            || self.pursued().contains(&mate)
            || self.pact() == Pact::Pledged(mate)
    }

    /// The mates to cover that have not given a usable answer lately.
    pub fn to_ask(&self) -> impl Iterator<Item = EdgeId> {
        let is_due = |&mate: &EdgeId| self.must_cover(mate) && !self.closing.contains_key(&mate);
        self.mates.iter().copied().filter(is_due)
    }
}
