//! Which watchers of a node are sent its [rises](super::rises), and when their stream begins again.
//!
//! All of them share one stream, so a report is coded once. A watcher that is new, or has missed a frame,
//! is sent plain totals. Once those have cost as much as plain totals for every watcher, the stream begins
//! again and takes it in. So a bad link costs the other watchers no more than it costs its own.

use super::{
    entries::Unpacked,
    rises::{Frame, Model},
};

/// The reporter's end.
#[derive(Default)]
pub(super) struct Stream {
    model: Model,
    /// What a watcher must have been sent, to be sent the next frame.
    next: Position,
    /// How many plain reports have gone to watchers that could have read a frame.
    plain_reports: usize,
}

/// What a watcher has been sent.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Position {
    /// Every change up to this tick.
    pub tick: u32,
    /// The checksum of its model, or 0 if its last totals were plain.
    pub model: u64,
}

impl Position {
    pub fn plain(tick: u32) -> Self {
        Self { tick, model: 0 }
    }
}

impl Stream {
    /// Must come before the watchers at `due` are sent a report. Those at `all` can read frames.
    pub fn prepare(&mut self, due: &[Position], all: &[Position]) {
        let follower_in = |some: &[Position]| some.iter().any(|&it| self.is_followed_at(it));
        if !follower_in(all) || follower_in(due) && self.plain_reports >= all.len() {
            let tick = due.iter().map(|it| it.tick).max().unwrap_or(0);
            *self = Self { next: Position::plain(tick), ..Self::default() };
        }
        self.plain_reports += due.iter().filter(|&&it| !self.is_followed_at(it)).count();
    }

    pub fn is_followed_at(&self, position: Position) -> bool {
        self.next == position || self.next == Position::plain(position.tick)
    }

    /// Codes the changes up to `tick`, and gives the position of a watcher that has been sent them.
    pub fn encode(&mut self, changes: &Unpacked, tick: u32) -> (Frame, Position) {
        let frame = self.model.encode(changes);
        self.next = Position { tick, model: frame.after };
        (frame, self.next)
    }
}
