//! Replies to an edge that is [catching up](super::catch_up), which a new layout has overtaken.
//!
//! A peer vouches, and gives its books and totals, only under one layout, so it is asked again. But
//! edits and batches mean the same under any. The asker takes those from the outdated reply, and the
//! next reply need not bring them.
//!
//! Invariant: an outdated reply never counts as an answer.

use std::collections::BTreeSet;

use super::{
    Io, State,
    message::{Answer, Message, Topic},
};
use crate::{EdgeId, WireError, batch::Batch};

/// The replies that may still come to questions of earlier layouts. Each is taken once.
#[derive(Default)]
pub(super) struct Outdated {
    expected: BTreeSet<Reply>,
    /// One that has overtaken its last page of edits, and its sender.
    pub answer: Option<(EdgeId, Box<Answer>)>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Reply {
    from: EdgeId,
    topic: Topic,
    /// This edge has been in that era, and so has its SQL files.
    era: u64,
    nonce: u64,
}

impl Outdated {
    pub fn expect(&mut self, from: EdgeId, era: u64, nonce: u64) {
        self.expected.extend([Topic::Page, Topic::Answer].map(|topic| Reply {
            from,
            topic,
            era,
            nonce,
        }));
    }

    pub fn expects(&self, peer: EdgeId) -> bool {
        self.expected.iter().any(|reply| reply.from == peer)
    }

    /// `peer` has replied to a later question.
    pub fn forget(&mut self, peer: EdgeId) {
        self.expected.retain(|reply| reply.from != peer);
        self.answer.take_if(|(from, _)| *from == peer);
    }

    /// Whether `message` is one of them. It is then no longer expected.
    pub fn claim(&mut self, from: EdgeId, era: u64, message: &Message) -> bool {
        let (topic, nonce) = match *message {
            Message::Page { nonce, .. } => (Topic::Page, nonce),
            Message::Answer(Answer { nonce, .. }) => (Topic::Answer, nonce),
            _ => return false,
        };
        self.expected.remove(&Reply { from, topic, era, nonce })
    }
}

impl Answer {
    /// Whether its edits may not come without its totals. An asker that is catching up shows neither yet.
    pub fn needs_totals(&self) -> bool {
        let is_catching_up = self.disk_incarnations.is_some();
        !self.after_counts.is_empty() || !self.ties.is_empty() && !is_catching_up
    }

    /// Nor may batches come without the edits.
    fn outlives_a_layout(&self) -> bool {
        !self.needs_totals()
    }

    /// The size of what [`Self::take_lasting`] takes.
    pub fn lasting_bytes(&self) -> usize {
        let bytes = self.edits.bytes() + self.carried.iter().map(Batch::bytes).sum::<usize>();
        if self.outlives_a_layout() { bytes } else { 0 }
    }

    /// Takes its edits and batches.
    pub fn take_lasting(
        &self,
        from: EdgeId,
        state: &mut State,
        io: &mut Io,
    ) -> Result<(), WireError> {
        if self.outlives_a_layout() && state.edits.on_missing(from, &self.edits, io)? {
            for batch in &self.carried {
                state.ledgers.take(batch, &batch.updates()?, Some(from), &mut state.tree, io);
            }
        }
        Ok(())
    }
}
