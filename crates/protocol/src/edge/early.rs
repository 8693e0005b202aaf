//! Messages that came a moment before the version of the application that they were made under.
//!
//! An edge that takes a version up speaks in it at once, a round trip before its peers have fetched
//! it. Dropping those messages would be safe, but each batch would wait a second for its retry.
//! To hand them in later is only to delay them, which any message may be.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{Millis, tuning::RETRY_MS};
use crate::EdgeId;

const BYTES_MAX: usize = 4 << 20;
/// What a message costs to keep, beyond its bytes.
const OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct Early {
    /// Each with when its sender will have repeated it.
    messages: VecDeque<(Millis, EdgeId, Bytes)>,
    bytes: usize,
    /// The era in which they could not be read.
    era: u64,
}

impl Early {
    /// Keeps a message that an edge in `era` cannot read, if there is room.
    pub fn keep(&mut self, era: u64, from: EdgeId, message: Bytes, now: Millis) {
        if self.messages.is_empty() {
            self.era = era;
        }
        if self.bytes + message.len() < BYTES_MAX {
            self.bytes += message.len() + OVERHEAD_BYTES;
            self.messages.push_back((now + RETRY_MS, from, message));
        }
    }

    /// Forgets those that are too old, and returns the rest if the edge has moved on to `era`.
    pub fn take(&mut self, era: u64, now: Millis) -> Vec<(EdgeId, Bytes)> {
        let mut readable = Vec::new();
        let is_due = |(until, ..): &mut (Millis, _, _)| *until <= now || era != self.era;
        while let Some((until, from, message)) = self.messages.pop_front_if(is_due) {
            self.bytes -= message.len() + OVERHEAD_BYTES;
            readable.extend((now < until).then_some((from, message)));
        }
        readable
    }
}
