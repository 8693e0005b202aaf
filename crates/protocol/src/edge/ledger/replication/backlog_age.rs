//! How far a mate is behind with the batches of the ledgers that it shares with this edge.
//!
//! A keeper cannot know of batches that have not reached it, so each hello to it says how old the
//! oldest is. Cost: one pass over the pending log for each hello to a mate.

use std::collections::VecDeque;

use crate::{
    EdgeId, Millis,
    edge::{ledger::Ledgers, links::Links},
};

/// Ages beyond this many rounds are all alike.
const ROUNDS_KEPT: usize = 8;

/// When each of the last rounds began, oldest first, and how many batches had come by then.
#[derive(Default)]
pub(in crate::edge::ledger) struct ArrivalsByRound(VecDeque<(Millis, u64)>);

impl Ledgers {
    /// Notes that a round begins.
    pub fn date_arrivals(&mut self, now: Millis) {
        let rounds = &mut self.arrivals_by_round.0;
        if rounds.len() == ROUNDS_KEPT {
            rounds.pop_front();
        }
        rounds.push_back((now, self.pending.arrivals));
    }

    /// For at least how long this edge has had a batch that `mate` has not confirmed, or has folded
    /// one without it. It is 0 if there is none.
    pub fn backlog_age_ms(&self, mate: EdgeId, links: &Links, now: Millis) -> Millis {
        let mut shared = self.books.values().filter(|book| book.mates.contains(&mate));
        let held = shared.clone().flat_map(|book| self.pending.of_ledger(book.id));
        let lacked = held.filter(|&id| links.confirmations.holders(id).all(|it| it != mate));
        let oldest = lacked.filter_map(|id| self.pending.get(id)).map(|it| it.arrival).min();
        let is_left_out = shared.any(|book| book.behind.contains(&mate));
        let had_come = |&&(_, arrivals): &&_| is_left_out || oldest.is_some_and(|it| it < arrivals);
        self.arrivals_by_round.0.iter().find(had_come).map_or(0, |&(at, _)| now - at)
    }
}
