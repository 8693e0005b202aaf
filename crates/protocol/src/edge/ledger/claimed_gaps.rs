//! Filling a [gap](super::gaps) when no seal or restore says that anything was lost.
//!
//! All three keepers may lose folds that no other edge had heard of. The ledger then looks whole, and
//! only a device can tell: it has let go of updates that its keeper lacks. That alone proves nothing.
//! The keeper may have been left out of a pact, or some edge may still carry those updates. So it
//! first has a [roll call](crate::edge::roll_call) bring every carried batch to a keeper, and then
//! asks each mate whether it lacks exactly the same.
//!
//! The claim is a flag in the batch behind the gap, so it is on every disk that the batch is on, and
//! nobody has to repeat it.
//!
//! Invariant: a filler ends where the writer's first batch here begins, so it skips none that is held.
//! Cost: an entry for each writer that claims a gap and has a batch behind it, which is paced.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Gap, Ledgers, book::Book, pile::Pile};
use crate::{
    EdgeId, Millis, Ticket,
    batch::BatchId,
    edge::{Io, message::Message, roll_call::RollCall, tree::Tree, tuning::RETRY_MS},
};

/// What a keeper has found out since a writer said that it has nothing up to `end`.
#[derive(Default)]
pub(super) struct GapClaim {
    end: u64,
    /// A new one voids all that mates have said.
    pub ticket: Option<Ticket>,
    /// The mates that lacked some run of the updates, after the ticket's call.
    lacking: BTreeSet<(EdgeId, BatchId)>,
    ask_at: Millis,
}

/// What edges say about a gap. The keeper repeats its question.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::edge) enum GapWord {
    /// "Is this the first run that you lack?"
    Ask(BatchId, Ticket),
    /// "It is." The ticket shows that the answer is not from before the roll call.
    Lacking(BatchId, Ticket),
}

impl Book {
    /// Whether some batch waits behind updates that its writer has let go of.
    pub(super) fn has_claim(&self, pile: &Pile) -> bool {
        self.early().any(|id| pile.get(id).is_some_and(|held| held.follows_folded))
    }
}

impl Ledgers {
    /// Takes up the claims of the batches that wait behind gaps. A writer's next claim waits until the
    /// first is settled, and then gets a roll call of its own.
    fn find_claims(&mut self, now: Millis) {
        let is_claim = |&id: &BatchId| self.pile.get(id).is_some_and(|held| held.follows_folded);
        for id in self.books.values().flat_map(Book::early).filter(is_claim) {
            let claim = self.gap_claims.entry((id.ledger, id.writer)).or_default();
            if claim.end <= self.books[&id.ledger].applied(id.writer).seq {
                // A batch that has only overtaken another is not worth a roll call, so it waits.
                *claim = GapClaim { end: id.after, ask_at: now + RETRY_MS, ..GapClaim::default() };
            }
        }
        self.find_claims_at = now + RETRY_MS;
    }

    pub fn on_gap_word(&mut self, from: EdgeId, word: GapWord, io: &mut Io) {
        match word {
            GapWord::Ask(run, ticket) => {
                if self.first_gap(run).is_some_and(|(lacked, _)| lacked == run) {
                    io.send(from, Message::Gap(GapWord::Lacking(run, ticket)));
                }
            }
            GapWord::Lacking(run, ticket) => {
                let claim = self.gap_claims.get_mut(&(run.ledger, run.writer));
                if let Some(claim) = claim.filter(|it| it.ticket == Some(ticket)) {
                    claim.lacking.insert((from, run));
                }
            }
        }
    }

    /// The first run of updates that this keeper lacks of the writer of `id`, and the batch after it.
    pub(super) fn first_gap(&self, id: BatchId) -> Option<(BatchId, BatchId)> {
        let after = self.books.get(&id.ledger)?.applied(id.writer).seq;
        let (next, _) = self.pile.of_writer(id.ledger, id.writer).find(|it| it.0.after > after)?;
        Some((BatchId { after, last: next.after, ..id }, next))
    }

    /// Takes each claim a step further, and drops those whose gaps have closed.
    pub fn pursue_gaps(&mut self, roll_call: &mut RollCall, tree: &mut Tree, io: &mut Io) {
        if self.find_claims_at <= io.now {
            self.find_claims(io.now);
        }
        let mut claims = std::mem::take(&mut self.gap_claims);
        claims.retain(|&(ledger, writer), claim| {
            if io.now < claim.ask_at {
                return true;
            }
            let gap = self.first_gap(BatchId::start(ledger, writer));
            let Some((run, next)) = gap.filter(|(run, _)| run.last <= claim.end) else {
                return false;
            };
            claim.ask_at = io.now + RETRY_MS;
            let book = &self.books[&ledger];
            if !book.awaited.is_empty() || !book.may_fold() || !book.talks.pursued.is_empty() {
                return true;
            }
            let ticket = roll_call.renew(claim.ticket);
            if claim.ticket.replace(ticket) != Some(ticket) {
                claim.lacking.clear();
            }
            roll_call.want(ticket);
            if !roll_call.has_reached(ticket) {
                return true;
            }
            let unheard = book.mates.iter().filter(|&&mate| !claim.lacking.contains(&(mate, run)));
            let unheard = Vec::from_iter(unheard.copied());
            for &mate in &unheard {
                io.send(mate, Message::Gap(GapWord::Ask(run, ticket)));
            }
            // A ledger that is short of its published totals needs a seal: they would hide later counts.
            if unheard.is_empty()
                && book.uncounted(tree) == 0
                && let Some(next) = Pile::load(next, io.disk)
            {
                io.note("claimed_gaps_filled");
                self.fill(Gap::new(run, next.base()), tree, io);
            }
            true
        });
        self.gap_claims = claims;
    }
}
