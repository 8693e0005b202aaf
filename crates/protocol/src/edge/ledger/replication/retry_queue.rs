//! The batches about which one peer is to be asked, and when.
//!
//! A window bounds what is unanswered, so a backlog drains as fast as the peer takes it, and never
//! stands in the way of the batches that clients are waiting for.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    EdgeId, LedgerId, Millis,
    batch::BatchId,
    edge::{ledger::SETTLE_MS, links::Links, tuning::RETRY_MS},
};

/// Keepers fold at most this many batches a round trip, but for those that they took first.
const WINDOW_BATCHES: usize = 2048;
const WINDOW_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(in crate::edge::ledger) struct RetryQueue {
    planned: BTreeMap<BatchId, (Millis, RetryKind)>,
    by_time: BTreeSet<(Millis, u64, BatchId)>,
    /// When each will count as lost, and its size.
    unanswered: BTreeMap<BatchId, (Millis, usize)>,
    unanswered_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::edge::ledger) enum RetryKind {
    /// Ask whether the peer has the batch. Retries are of this kind, so they add little load.
    Ask,
    /// The peer lacks it: send it whole.
    Deliver,
    /// The same for a late batch, which the barrier holds until those of earlier turns have gone.
    DeliverInTurn(u64),
}

impl RetryKind {
    /// Its place in the queue. Late batches go at once and in turn, or held ones would fill the window.
    fn place(self, at: Millis, id: BatchId) -> (Millis, u64, BatchId) {
        match self {
            Self::DeliverInTurn(turn) => (0, turn, id),
            Self::Ask | Self::Deliver => (at, 0, id),
        }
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

    /// Makes every retry for `ledger` due now.
    pub fn make_due(&mut self, ledger: LedgerId, now: Millis) {
        let planned = self.planned.range_mut(BatchId::first_of(ledger)..);
        for (&id, (at, retry)) in planned.take_while(|(id, _)| id.ledger == ledger) {
            self.by_time.remove(&retry.place(*at, id));
            *at = now.min(*at);
            self.by_time.insert(retry.place(*at, id));
        }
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
        self.cancel(id);
        self.unanswered.insert(id, (now + RETRY_MS, bytes));
        self.unanswered_bytes += bytes;
    }

    /// The next retry, if one is due and the window has room. [`Self::note_sent`] takes it off.
    pub fn next(&self, now: Millis) -> Option<(BatchId, RetryKind)> {
        let &(at, _, id) = self.by_time.first()?;
        let has_room =
            self.unanswered.len() < WINDOW_BATCHES && self.unanswered_bytes < WINDOW_BYTES;
        (at <= now && has_room).then(|| (id, self.planned[&id].1))
    }

    pub fn overdue(
        &self,
        peer: EdgeId,
        links: &Links,
        now: Millis,
    ) -> impl Iterator<Item = BatchId> {
        let is_lost = move |at: Millis| at <= now && !links.is_queued(peer, at, now);
        self.unanswered.iter().filter(move |(_, (at, _))| is_lost(*at)).map(|(&id, _)| id)
    }
}
