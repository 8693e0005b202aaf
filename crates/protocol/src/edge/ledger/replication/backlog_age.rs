//! How far a mate is behind with the batches of the ledgers that it shares with this edge.
//!
//! A keeper cannot know of batches that have not reached it, so each hello to it says how old the
//! oldest is. Cost: one pass over the pending log for each hello to a mate.

use std::collections::VecDeque;

use crate::{
    EdgeId, LedgerId, Millis,
    batch::BatchId,
    edge::{ledger::Ledgers, links::Links, tuning::AGE_MAX_MS},
};

/// Ages beyond this many rounds are all alike.
const ROUNDS_KEPT: usize = 8;
/// A batch is dated to within this. Each current read pays for the rounding out of its five seconds.
const GRAIN_MS: Millis = 50;
/// A slow edge's hello names the unconfirmed batches that are this old.
const NAMED_AGE_MS: Millis = 300;
/// And at most so many, which is about 12 KB. Slow mates must read them too.
const NAMED_MAX: usize = 256;

/// The batches that a keeper has not confirmed.
#[derive(Debug, Default)]
pub(in crate::edge) struct Owed {
    /// This edge has had none of them for longer.
    pub age_ms: Millis,
    /// The oldest.
    pub named: Vec<BatchId>,
    /// The same as `age_ms` for the rest, if any are named.
    pub unnamed_age_ms: Millis,
}

impl Owed {
    pub const UNDATED: Self = Self { age_ms: Millis::MAX, named: Vec::new(), unnamed_age_ms: 0 };
}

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
        let oldest = shared.flat_map(|book| self.lacked(book.id, mate, links)).map(|it| it.0).min();
        let is_left_out = self.has_folded_without(mate);
        let had_come = |&&(_, arrivals): &&_| is_left_out || oldest.is_some_and(|it| it < arrivals);
        self.arrivals.rounds.iter().find(had_come).map_or(0, |&(at, _)| now - at)
    }

    /// The same as an upper bound, and with the batches that it carries for the ledgers of `keeper`.
    pub fn owed_to(&self, keeper: EdgeId, links: &Links, now: Millis) -> Owed {
        self.owed_among(|_| true, keeper, links, now)
    }

    /// The part of that which may be safe, and which no prompt edge owes too.
    pub fn safe_owed_to(&self, keeper: EdgeId, links: &Links, now: Millis) -> Owed {
        let is_left_to_this_edge = |id: BatchId| {
            // A stand-in owes a batch only if it has been told to, which one of an earlier release is not.
            let will_pass_on = |it| {
                links.is_prompt(it, now)
                    && (self.is_keeper(it, id.ledger) || !self.keeps(id.ledger))
            };
            !self.pending.is_lone(id) && !links.confirmations.holders(id).any(will_pass_on)
        };
        self.owed_among(is_left_to_this_edge, keeper, links, now)
    }

    fn owed_among(
        &self,
        is_owed: impl Fn(BatchId) -> bool,
        keeper: EdgeId,
        links: &Links,
        now: Millis,
    ) -> Owed {
        if self.has_folded_without(keeper) || !links.is_heard(keeper, now) {
            return Owed::UNDATED;
        }
        let ledgers = self.layout.ledgers_of(keeper);
        let lacked = ledgers.flat_map(|it| self.lacked(it, keeper, links));
        let mut lacked = Vec::from_iter(lacked.filter(|it| is_owed(it.1)));
        if lacked.len() > NAMED_MAX {
            lacked.select_nth_unstable(NAMED_MAX);
            lacked.truncate(NAMED_MAX + 1);
        }
        lacked.sort_unstable();
        let age_ms = |&(arrival, _): &(u64, BatchId)| {
            let before = self.arrivals.turns.iter().rfind(|&&(_, arrivals)| arrivals <= arrival);
            before.map_or(Millis::MAX, |&(at, _)| now - at)
        };
        let count = lacked.partition_point(|it| age_ms(it) >= NAMED_AGE_MS).min(NAMED_MAX);
        // Names are of no use if the rest are too old as well. Nor if the link is the slow one, which they would fill.
        let rest_ms = lacked.get(count).map_or(0, age_ms);
        let count = if rest_ms < AGE_MAX_MS && links.is_slow() { count } else { 0 };
        Owed {
            age_ms: lacked.first().map_or(0, age_ms),
            named: lacked[..count].iter().map(|it| it.1).collect(),
            unnamed_age_ms: if count > 0 { rest_ms } else { 0 },
        }
    }

    fn has_folded_without(&self, mate: EdgeId) -> bool {
        self.books.values().any(|book| book.mates.contains(&mate) && book.behind().contains(&mate))
    }

    /// The batches that `keeper` has not confirmed, each after its arrival. A carrier owes one to only one keeper.
    fn lacked(
        &self,
        ledger: LedgerId,
        keeper: EdgeId,
        links: &Links,
    ) -> impl Iterator<Item = (u64, BatchId)> {
        let is_carried = !self.keeps(ledger);
        let will_do =
            move |holder| holder == keeper || is_carried && self.is_keeper(holder, ledger);
        let held = self.pending.held(ledger);
        let lacked = held.filter(move |&(id, _)| !links.confirmations.holders(id).any(will_do));
        lacked.map(|(id, it)| (it.arrival, id))
    }
}
