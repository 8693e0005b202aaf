//! The batches about which one peer is to be asked, and when.
//!
//! A window bounds what is unanswered, so a backlog drains as fast as the peer takes it, and never
//! stands in the way of the batches that clients are waiting for.
//!
//! An answer is ten times as long as its question, and the link does not hold it back. So questions go
//! only as fast as answers come, and those that were answered "not yet" are repeated only within a
//! quota. A waiting backlog would otherwise fill a slow link, and shut out what it waits for.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    EdgeId, LedgerId, Millis,
    batch::BatchId,
    edge::{
        ledger::SETTLE_MS,
        links::Links,
        tuning::{RETRY_MS, ROUND_MS},
    },
};

/// Keepers fold at most this many batches a round trip, but for those that they took first.
const WINDOW_BATCHES: usize = 2048;
const WINDOW_BYTES: usize = 4 << 20;
/// The least time between two searches for lost questions.
const REVIEW_MS: Millis = 100;

#[derive(Default)]
pub(in crate::edge::ledger) struct RetryQueue {
    planned: BTreeMap<BatchId, (Millis, RetryKind)>,
    by_time: BTreeSet<Place>,
    /// How many questions have been repeated in this round.
    repeats: usize,
    /// How many answers came in the last round, and in this one.
    answers: [usize; 2],
    /// When each will count as lost, and its size.
    unanswered: BTreeMap<BatchId, (Millis, usize)>,
    unanswered_bytes: usize,
    /// When the last of them was answered.
    moved_at: Millis,
    /// When the latest that has been answered would have counted as lost.
    overtaken_until: Millis,
    /// No question is looked for among them before this.
    review_at: Millis,
    /// For a mate: until when the other mate is taken to be sending it a backlog.
    pub fed_until: Millis,
}

/// Orders the planned retries.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    is_repeat: bool,
    at: Millis,
    id: BatchId,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::edge::ledger) enum RetryKind {
    /// Ask whether the peer has the batch. Retries are of this kind, so they add little load.
    Ask,
    /// The same, of a peer that has the batch, but could not settle it yet.
    Repeat,
    /// The peer lacks it: send it whole.
    Deliver,
}

impl RetryKind {
    /// Its place in the queue.
    fn place(self, at: Millis, id: BatchId) -> Place {
        Place { is_repeat: self == Self::Repeat, at, id }
    }
}

impl RetryQueue {
    pub fn is_idle(&self) -> bool {
        self.planned.is_empty() && self.unanswered.is_empty()
    }

    pub fn plan(&mut self, id: BatchId, retry: RetryKind, at: Millis) {
        self.cancel(id);
        self.planned.insert(id, (at, retry));
        self.by_time.insert(retry.place(at, id));
    }

    /// Plans a question at once, unless that could overtake the batch itself.
    pub fn ask_again(&mut self, id: BatchId, now: Millis) {
        let arrived_at =
            self.unanswered.get(&id).map(|(lost_at, _)| lost_at - RETRY_MS + SETTLE_MS);
        self.plan(id, RetryKind::Ask, arrived_at.unwrap_or(0).max(now));
    }

    /// Makes every retry for `ledger` due now, whatever the quota.
    pub fn make_due(&mut self, ledger: LedgerId, now: Millis) {
        let planned = self.planned.range_mut(BatchId::first_of(ledger)..);
        for (&id, (at, retry)) in planned.take_while(|(id, _)| id.ledger == ledger) {
            self.by_time.remove(&retry.place(*at, id));
            *at = now.min(*at);
            if *retry == RetryKind::Repeat {
                *retry = RetryKind::Ask;
            }
            self.by_time.insert(retry.place(*at, id));
        }
    }

    /// Begins a round. Returns the questions that it now repeats beyond the `quota`: the
    /// first of each ledger if its pause is long, and the one that the quota has held up longest.
    pub fn on_round(&mut self, quota: usize, now: Millis) -> Vec<BatchId> {
        let of_next_ledger = |(id, _): &(&BatchId, _)| {
            let ledger = LedgerId(id.ledger.0.checked_add(1)?);
            self.planned.range(BatchId::first_of(ledger)..).next()
        };
        let firsts = std::iter::successors(self.planned.first_key_value(), of_next_ledger);
        let is_long = |&(at, retry): &_| retry == RetryKind::Repeat && at > now + ROUND_MS;
        let paused = firsts.filter(|it| is_long(it.1)).map(|(&id, _)| id);
        let held_up = self.first_repeat().filter(|it| self.repeats >= quota && it.at <= now);
        let probes = Vec::from_iter(paused.chain(held_up.map(|it| it.id)));
        probes.iter().for_each(|&id| self.plan(id, RetryKind::Ask, now));
        (self.repeats, self.answers) = (0, [self.answers[1], 0]);
        probes
    }

    pub fn note_answers(&mut self, ids: impl ExactSizeIterator<Item = BatchId>, now: Millis) {
        self.answers[1] += ids.len();
        if let Some(lost_at) = ids.filter_map(|id| Some(self.unanswered.get(&id)?.0)).max() {
            (self.moved_at, self.overtaken_until) = (now, self.overtaken_until.max(lost_at));
        }
    }

    pub fn is_full(&self) -> bool {
        self.unanswered.len() >= WINDOW_BATCHES || self.unanswered_bytes >= WINDOW_BYTES
    }

    /// Whether as many answers are owed as have lately come in a round, and at least `quota`.
    pub fn is_owed_a_round(&self, quota: usize) -> bool {
        self.unanswered.len() >= quota.max(self.answers[0]).max(self.answers[1])
    }

    fn first_repeat(&self) -> Option<&Place> {
        self.by_time.range(RetryKind::Repeat.place(0, BatchId::first_of(LedgerId(0)))..).next()
    }

    pub fn cancel(&mut self, id: BatchId) {
        if let Some((at, retry)) = self.planned.remove(&id) {
            self.by_time.remove(&retry.place(at, id));
        }
        if let Some((_, bytes)) = self.unanswered.remove(&id) {
            self.unanswered_bytes -= bytes;
        }
    }

    pub fn note_sent(&mut self, id: BatchId, bytes: usize, now: Millis) {
        if let Some((_, RetryKind::Repeat)) = self.planned.get(&id) {
            self.repeats += 1;
        }
        self.cancel(id);
        self.unanswered.insert(id, (now + RETRY_MS, bytes));
        self.unanswered_bytes += bytes;
    }

    /// The next retry, if one is due and the window has room. [`Self::note_sent`] takes it off.
    pub fn next(&self, quota: usize, now: Millis) -> Option<(BatchId, RetryKind)> {
        let first_repeat = self.first_repeat().filter(|_| self.repeats < quota);
        let first = self.by_time.first().filter(|it| !it.is_repeat);
        let id = first.into_iter().chain(first_repeat).find(|it| it.at <= now)?.id;
        (!self.is_full()).then(|| (id, self.planned[&id].1))
    }

    /// The questions that count as lost. A peer answers in order, so one that it has yet to come to is
    /// only late, for as long as answers to earlier ones keep coming.
    pub fn overdue(&mut self, peer: EdgeId, links: &Links, now: Millis) -> Vec<BatchId> {
        if now < self.review_at {
            return Vec::new();
        }
        let is_moving = now < self.moved_at + RETRY_MS;
        let is_lost = |at: Millis| {
            at <= now
                && (!is_moving || at < self.overtaken_until)
                && !links.is_queued(peer, at, now)
        };
        let (mut lost, mut next_at) = (Vec::new(), now + RETRY_MS);
        for (&id, &(at, _)) in &self.unanswered {
            match is_lost(at) {
                true => lost.push(id),
                false => next_at = next_at.min(at),
            }
        }
        self.review_at = next_at.max(now + REVIEW_MS);
        lost
    }
}
