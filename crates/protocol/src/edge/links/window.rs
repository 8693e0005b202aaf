//! How many bytes may be on their way to one peer.
//!
//! Every message says how many bytes its sender has sent on the link, and how many the peer had sent
//! with the last message that arrived. Bulk is sent only while the difference is small. So a slow link
//! has about half a second of queue, and hellos and answers still come in time. Lost bytes take no
//! room once any later message has arrived.

use std::collections::VecDeque;

use crate::{
    Millis,
    edge::tuning::{RETRY_MS, SILENCE_MS},
};

/// The window is twice what has been acknowledged in about this time. A link that is fast but long
/// acknowledges a whole window at once, and so doubles it with each round trip.
const MEASURE_MS: u64 = 250;
/// The least and the most of a window, in pieces.
const PIECES_MIN: usize = 4;
const PIECES_MAX: usize = 64;
/// How many times of sending are remembered, and how far apart.
const SENDINGS_MAX: usize = 128;
const SENDING_MS: u64 = 100;

/// Places in the two directions of a link, in bytes since each end started.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::edge) struct Places {
    /// Where this message begins.
    pub sent: u64,
    /// Where the furthest message that has come from the other end ended.
    pub received: u64,
}

#[derive(Default)]
pub(super) struct Window {
    places: Places,
    acknowledged: u64,
    /// A sum of acknowledged bytes that fades, as it was at `acknowledged_at`.
    recent_bytes: u64,
    acknowledged_at: Millis,
    /// The unacknowledged bytes, oldest first: when some began to be sent, and where they end.
    sendings: VecDeque<(Millis, u64)>,
    /// When bytes were last sent with room to spare.
    roomy_at: Millis,
    /// On this edge's clock, the message that came last was sent no earlier than this.
    pub sent_after: Option<Millis>,
    /// When the last acknowledged byte was sent, at the earliest.
    acknowledged_sent_at: Option<Millis>,
}

impl Window {
    /// What to put in the next message.
    pub fn places(&self) -> Places {
        self.places
    }

    pub fn note_sent(&mut self, bytes: usize, piece_bytes: usize, now: Millis) {
        if self.unacknowledged_bytes() < self.bytes(piece_bytes, now) {
            self.roomy_at = now;
        }
        self.places.sent += bytes as u64;
        let is_full = self.sendings.len() == SENDINGS_MAX;
        match self.sendings.back_mut() {
            Some((since, end)) if is_full || now < *since + SENDING_MS => *end = self.places.sent,
            _ => self.sendings.push_back((now, self.places.sent)),
        }
    }

    /// If either end `straggles`, acknowledgements come in bursts, and the pauses say nothing of the link.
    /// The window would otherwise shrink to its least whenever a round trip takes over half a second.
    pub fn note_received(&mut self, theirs: Places, bytes: usize, straggles: bool, now: Millis) {
        self.places.received = self.places.received.max(theirs.sent.saturating_add(bytes as u64));
        // A place beyond the end is one of this edge's earlier run.
        if (self.acknowledged + 1..=self.places.sent).contains(&theirs.received) {
            let faded_at = if straggles { now.min(self.acknowledged_at + MEASURE_MS) } else { now };
            self.recent_bytes = self.recent_bytes(faded_at) + theirs.received - self.acknowledged;
            (self.acknowledged, self.acknowledged_at) = (theirs.received, now);
            let last = self.sendings.iter().find(|(_, end)| theirs.received <= *end);
            self.acknowledged_sent_at = last.map(|&(since, _)| since);
            while self.sendings.pop_front_if(|(_, end)| *end <= theirs.received).is_some() {}
        }
        self.sent_after =
            self.acknowledged_sent_at.filter(|_| theirs.received == self.acknowledged);
    }

    /// The peer has started again, and counts from nothing. What is on its way to it still takes
    /// room, until the new run acknowledges something later.
    pub fn on_new_session(&mut self) {
        self.places.received = 0;
    }

    pub fn unacknowledged_bytes(&self) -> usize {
        (self.places.sent - self.acknowledged) as usize
    }

    pub fn bytes(&self, piece_bytes: usize, now: Millis) -> usize {
        let measured = 2 * self.recent_bytes(now) as usize;
        measured.clamp(PIECES_MIN * piece_bytes, PIECES_MAX * piece_bytes)
    }

    /// When the peer last showed that it had received something new.
    pub fn acknowledged_at(&self) -> Millis {
        self.acknowledged_at
    }

    /// Whether a full window has drawn no acknowledgement for a while.
    pub fn is_stalled(&self, now: Millis) -> bool {
        self.acknowledged_at.max(self.roomy_at) + SILENCE_MS <= now
    }

    /// Whether what was sent at `sent_at` is behind earlier bytes, on a link that is moving.
    pub fn is_queued(&self, sent_at: Millis, piece_bytes: usize, now: Millis) -> bool {
        let is_full = self.unacknowledged_bytes() >= self.bytes(piece_bytes, now);
        let is_moving = now < self.acknowledged_at + RETRY_MS || is_full && !self.is_stalled(now);
        is_moving && self.sendings.front().is_some_and(|&(since, _)| since <= sent_at)
    }

    fn recent_bytes(&self, now: Millis) -> u64 {
        self.recent_bytes * MEASURE_MS / (MEASURE_MS + now.saturating_sub(self.acknowledged_at))
    }
}
