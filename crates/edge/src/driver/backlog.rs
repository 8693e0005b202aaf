//! Clients' requests that wait for the core. Other edges' messages never wait behind them.
//!
//! A batch is safe after a turn here, one at a mate and another here. With long turns mates seem
//! dead, and every batch is sent again (`journal/retry-storm.md`). So a turn takes requests for a
//! limited time, and the core limits the replies that it builds.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use driftwood_protocol::Request;

use super::{inbox::Replier, pace::FULL_GROUP_SYNCS};
use crate::budget::Share;

/// A sync that has queued for half of a device's 2 s is turned away. That wastes its handshake and
/// its upload, so the [intake](super::intake) keeps the queue far shorter.
const SYNC_QUEUE_LIMIT: Duration = Duration::from_secs(1);

/// Bounded by the inbox's budget for requests, of which each holds a share.
#[derive(Default)]
pub(super) struct Backlog {
    requests: VecDeque<Queued>,
    /// Syncs that wait for the [pace](super::pace) to let their group go.
    gathering: Vec<Queued>,
}

pub(super) struct Queued {
    pub request: Request,
    pub replier: Replier,
    pub arrived: Instant,
    pub _share: Option<Share>,
}

impl Backlog {
    /// Whether [`Self::pop`] has nothing to give.
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn is_gathering(&self) -> bool {
        !self.gathering.is_empty()
    }

    pub fn has_full_group(&self) -> bool {
        self.gathering.len() >= FULL_GROUP_SYNCS
    }

    pub fn push(&mut self, queued: Queued) {
        match queued.is_sync() {
            true => self.gathering.push(queued),
            false => self.requests.push_back(queued),
        }
    }

    /// Their waits count from `since`, at the earliest.
    pub fn release_group(&mut self, since: Option<Instant>) {
        for mut queued in self.gathering.drain(..) {
            queued.arrived = since.map_or(queued.arrived, |since| since.max(queued.arrived));
            self.requests.push_back(queued);
        }
    }

    /// The oldest request.
    pub fn pop(&mut self) -> Option<Queued> {
        self.requests.pop_front()
    }
}

impl Queued {
    pub fn is_sync(&self) -> bool {
        matches!(self.request, Request::Sync(..))
    }

    /// Whether it is a sync whose device would most likely give up before the answer.
    pub fn is_hopeless(&self) -> bool {
        self.is_sync() && self.arrived.elapsed() > SYNC_QUEUE_LIMIT
    }
}
