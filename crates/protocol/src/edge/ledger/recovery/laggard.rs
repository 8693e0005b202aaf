//! When two keepers make a [pact](super::pact) without a mate that answers, but cannot keep up.
//!
//! Such a *laggard* would hold every batch on its mates' disks and at a stand-in, and would have to read them all
//! in the end. Left out, it is sent none, and later takes their book in one piece. It has its chance again soon.
//!
//! Invariant: this decides only when a pact is wished for or ended, which any keeper may do at any time.
//! Cost: a pass over the pending log once a round, while that is full.

use crate::{
    EdgeId, Millis,
    edge::{
        Io,
        ledger::{Book, Pact, PendingLog},
        tuning::ROUND_MS,
    },
};

/// A mate is judged by what it lacks of the batches that are two rounds old, over this many rounds.
const JUDGED_ROUNDS: u32 = 4;
/// It lags unless it has made up this part of them by then.
const MADE_UP: usize = 4;
/// The longest that it is left out at a time, and the time that it then has to take the book.
const LEFT_OUT_MS: Millis = 20 * ROUND_MS;
const GRACE_MS: Millis = 15 * ROUND_MS;
/// It is taken back as soon as the pair folds fewer batches than this in a round.
const BUSY_BATCHES: u64 = 16;

#[derive(Default)]
pub(in crate::edge::ledger) struct Watch {
    state: State,
    review_at: Millis,
    /// How many batches had come by each of the last two reviews, oldest first.
    arrivals: [u64; 2],
    /// The book's generation at the last review.
    generation: u64,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Level,
    /// The mate lacked so many old batches, so many rounds ago.
    Late {
        mate: EdgeId,
        lacked: usize,
        rounds: u32,
    },
    LeftOut {
        mate: EdgeId,
        until: Millis,
    },
    Grace {
        until: Millis,
    },
}

impl Book {
    /// The mate that this keeper would do without, or does, though it answers.
    pub fn laggard(&self) -> Option<EdgeId> {
        match self.talks.watch.state {
            State::Late { mate, rounds: JUDGED_ROUNDS.., .. } | State::LeftOut { mate, .. } => {
                Some(mate)
            }
            _ => None,
        }
    }

    /// Must come before [`Self::mind_pact`]. The pending log `is_full` if a pair would fold it.
    pub fn watch_mates(&mut self, is_full: bool, pending: &PendingLog, io: &mut Io) {
        if io.now < self.talks.watch.review_at {
            return;
        }
        let Watch { state, arrivals: [old, newer], generation, .. } = self.talks.watch;
        let late = is_full.then(|| self.sole_late_mate(old, pending, io)).flatten();
        let is_busy = self.generation() >= generation + BUSY_BATCHES;
        let state = match (state, late) {
            (State::Grace { until }, _) if io.now < until => state,
            (State::LeftOut { mate, until }, _) => {
                let is_bound = matches!(self.pact(), Pact::Bound(partner) if partner != mate);
                match is_bound && is_busy && io.now < until {
                    true => state,
                    false => State::Grace { until: io.now + GRACE_MS },
                }
            }
            (State::Late { mate, rounds: JUDGED_ROUNDS.., .. }, _)
                if self.left_out() == Some(mate) =>
            {
                io.note("laggards_left_out");
                State::LeftOut { mate, until: io.now + LEFT_OUT_MS }
            }
            (State::Late { mate, lacked, rounds }, Some((late, left)))
                if late == mate && left > lacked - lacked / MADE_UP =>
            {
                State::Late { mate, lacked, rounds: rounds.saturating_add(1) }
            }
            (_, Some((mate, lacked))) => State::Late { mate, lacked, rounds: 0 },
            (_, None) => State::Level,
        };
        let (review_at, arrivals) = (io.now + ROUND_MS, [newer, pending.arrivals]);
        self.talks.watch = Watch { state, review_at, arrivals, generation: self.generation() };
    }

    /// Of two mates that both answer, the one that lacks far more of the batches that came before so many, and how many.
    fn sole_late_mate(
        &self,
        before: u64,
        pending: &PendingLog,
        io: &Io,
    ) -> Option<(EdgeId, usize)> {
        let mates = <[EdgeId; 2]>::try_from(&self.mates[..]).ok();
        let mates = mates.filter(|it| it.iter().all(|&mate| io.links.is_alive(mate, io.now)))?;
        let mut lacked = mates.map(|mate| {
            let old = pending.held(self.id).filter(|(_, held)| held.arrival < before);
            let is_lacked = |&(id, _): &_| io.links.confirmations.holders(id).all(|it| it != mate);
            (mate, old.filter(is_lacked).count())
        });
        lacked.sort_by_key(|&(_, count)| count);
        let [(_, fewer), late] = lacked;
        (late.1 > MADE_UP * fewer && !self.is_sealed()).then_some(late)
    }
}
