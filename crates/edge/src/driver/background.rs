//! Work that no client waits for, which on a busy edge rides with other work.
//!
//! A batch is safe after two messages. About ten more give it a third copy and fold it, and alone each
//! would cost a packet and a turn. So they start no turn where they arrive, and those that only ask
//! or confirm wait for the next packet to their peer.
//!
//! Invariant: each peer is sent its messages in order, and a backlog is not slowed.
//! Cost: a message is late by at most three times [`SLACK`]. See `journal/turns-of-a-return.md`.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use driftwood_protocol::EdgeId;

use super::Priority;
use crate::links::Label;

/// How long background work waits for company.
pub(super) const SLACK: Duration = Duration::from_millis(50);
/// A message of this length may be part of a backlog, which moves only as fast as it is answered.
const BULK_BYTES: usize = 32 << 10;

pub(super) fn is_bulk(message: &[u8]) -> bool {
    message.len() >= BULK_BYTES
}

pub(super) fn is_background(message: &[u8], label: Label) -> bool {
    label.is_batches && label.priority == Priority::NONE && !is_bulk(message)
}

/// Letters that are committed and not yet posted, by their peer.
pub(super) struct Postponed<T>(BTreeMap<EdgeId, Bundle<T>>);

struct Bundle<T> {
    letters: Vec<T>,
    due_at: Instant,
}

impl<T> Postponed<T> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Has `letter` go by `due_at`, and with it all that wait for the same peer.
    pub fn push(&mut self, to: EdgeId, letter: T, due_at: Instant) {
        let bundle = self.0.entry(to).or_insert(Bundle { letters: Vec::new(), due_at });
        bundle.letters.push(letter);
        bundle.due_at = bundle.due_at.min(due_at);
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.0.values().map(|bundle| bundle.due_at).min()
    }

    pub fn take_due(&mut self, now: Instant) -> Vec<T> {
        let due = self.0.extract_if(.., |_, bundle| bundle.due_at <= now);
        due.flat_map(|(_, bundle)| bundle.letters).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_letter_waits_for_the_next_to_its_own_peer_but_no_longer_than_it_may() {
        let (now, mut postponed) = (Instant::now(), Postponed::new());
        postponed.push(EdgeId(1), 'a', now + SLACK);
        postponed.push(EdgeId(2), 'b', now + SLACK);
        assert!(postponed.take_due(now).is_empty());

        postponed.push(EdgeId(1), 'c', now);
        postponed.push(EdgeId(2), 'd', now + 2 * SLACK);
        assert_eq!(postponed.take_due(now), ['a', 'c']);
        assert_eq!(postponed.next_due(), Some(now + SLACK));
        assert_eq!(postponed.take_due(now + SLACK), ['b', 'd']);
        assert_eq!(postponed.next_due(), None);
    }
}
