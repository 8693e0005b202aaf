//! The messages that wait at an edge whose core takes time to read them.
//!
//! As in a real shell, batches have a lane of their own, and the two lanes take turns.

use std::collections::VecDeque;

use bytes::Bytes;
use driftwood_protocol::{Edge, EdgeId, Millis};
use driftwood_wire::edge::{Envelope, envelope::Message};

use super::disk::Disk;

/// A turn takes no more messages after this much work.
const TURN_MS: u64 = 20;
/// A message that the core drops unread costs this many times less.
const DROP_SPEEDUP: u64 = 20;

#[derive(Default)]
pub(super) struct WorkQueue {
    lanes: [VecDeque<Queued>; 2],
    /// How long the last turn's messages took.
    pub turn_ms: u64,
}

struct Queued {
    from: EdgeId,
    message: Bytes,
    came_at: Millis,
    cost_ms: u64,
}

impl WorkQueue {
    pub fn push(&mut self, from: EdgeId, message: Bytes, bytes_per_ms: usize, now: Millis) {
        let kind =
            <Envelope as prost::Message>::decode(&message[1..]).ok().and_then(|it| it.message);
        let is_batches = matches!(kind, Some(Message::Offer(_) | Message::Have(_)));
        let cost_ms = (message.len() / bytes_per_ms) as u64;
        self.lanes[usize::from(is_batches)].push_back(Queued {
            from,
            message,
            came_at: now,
            cost_ms,
        });
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.iter().all(VecDeque::is_empty)
    }

    /// Hands `edge` the messages of one turn. Its `clock` may be ahead of `now`.
    pub fn work(&mut self, edge: &mut Edge, now: Millis, clock: Millis, disk: &mut Disk) {
        let dropped = |edge: &Edge| edge.status(clock).events.get("messages_shed").copied();
        self.turn_ms = 0;
        while self.turn_ms < TURN_MS && !self.is_empty() {
            for Queued { from, message, came_at, cost_ms } in
                self.lanes.iter_mut().filter_map(VecDeque::pop_front)
            {
                let dropped_before = dropped(edge);
                edge.note_wait(clock, now - came_at);
                edge.handle_message(clock, disk, from, message);
                let is_read = dropped(edge) == dropped_before;
                self.turn_ms += if is_read { cost_ms } else { cost_ms / DROP_SPEEDUP };
            }
        }
    }
}
