//! How far a mate is behind with the batches of the ledgers that it shares with this edge.
//!
//! A keeper cannot know of batches that have not reached it, so each hello to it says how old the
//! oldest is. Cost: one pass over the pending log for each hello to a mate.

use std::collections::VecDeque;

use crate::{
    EdgeId, LedgerId, Millis,
    edge::{ledger::Ledgers, links::Links},
};

/// Ages beyond this many rounds are all alike.
const ROUNDS_KEPT: usize = 8;
/// A batch is dated to within this. Each current read pays for the rounding out of its five seconds.
const GRAIN_MS: Millis = 50;

/// When the latest batches came.
#[derive(Default)]
pub(in crate::edge::ledger) struct Arrivals {
    /// When each of the last rounds began, oldest first, and how many batches had come by then.
    rounds: VecDeque<(Millis, u64)>,
    /// The turns since then that brought batches, and how many had come before each.
    turns: VecDeque<(Millis, u64)>,
    /// How many had come by the last turn. Those that were on the disk at the start have no date.
    count: Option<u64>,
}

impl Ledgers {
    /// Notes the batches that have come since the last call. Call it in each turn, before any hello.
    pub fn date_arrivals(&mut self, is_new_round: bool, now: Millis) {
        let Arrivals { rounds, turns, count } = &mut self.arrivals;
        let before = count.replace(self.pending.arrivals).filter(|&it| it < self.pending.arrivals);
        if turns.back().is_none_or(|&(at, _)| at + GRAIN_MS <= now) {
            turns.extend(before.map(|before| (now, before)));
        }
        if is_new_round {
            if rounds.len() == ROUNDS_KEPT {
                rounds.pop_front();
            }
            rounds.push_back((now, self.pending.arrivals));
            while turns.pop_front_if(|(at, _)| *at < rounds[0].0).is_some() {}
        }
    }

    /// For at least how long this edge has had a batch that `mate` has not confirmed, or has folded
    /// one without it. It is 0 if there is none.
    pub fn backlog_age_ms(&self, mate: EdgeId, links: &Links, now: Millis) -> Millis {
        let shared = self.books.values().filter(|book| book.mates.contains(&mate));
        let oldest = shared.filter_map(|book| self.oldest_lacked(book.id, mate, links)).min();
        let is_left_out = self.has_folded_without(mate);
        let had_come = |&&(_, arrivals): &&_| is_left_out || oldest.is_some_and(|it| it < arrivals);
        self.arrivals.rounds.iter().find(had_come).map_or(0, |&(at, _)| now - at)
    }

    /// For at most how long, with the batches that it carries for the ledgers of `keeper`.
    pub fn backlog_age_max_ms(&self, keeper: EdgeId, links: &Links, now: Millis) -> Millis {
        if self.has_folded_without(keeper) || !links.is_heard(keeper, now) {
            return Millis::MAX;
        }
        let ledgers = self.layout.ledgers_of(keeper);
        ledgers.filter_map(|it| self.oldest_lacked(it, keeper, links)).min().map_or(0, |oldest| {
            let before = self.arrivals.turns.iter().rfind(|&&(_, arrivals)| arrivals <= oldest);
            before.map_or(Millis::MAX, |&(at, _)| now - at)
        })
    }

    fn has_folded_without(&self, mate: EdgeId) -> bool {
        self.books.values().any(|book| book.mates.contains(&mate) && book.behind().contains(&mate))
    }

    /// The arrival of the oldest batch that `keeper` has not confirmed. A carrier owes it to only one keeper.
    fn oldest_lacked(&self, ledger: LedgerId, keeper: EdgeId, links: &Links) -> Option<u64> {
        let is_carried = !self.keeps(ledger);
        let will_do = |holder| holder == keeper || is_carried && self.is_keeper(holder, ledger);
        let held = self.pending.held(ledger);
        let lacked = held.filter(|&(id, _)| !links.confirmations.holders(id).any(will_do));
        lacked.map(|(_, it)| it.arrival).min()
    }
}
