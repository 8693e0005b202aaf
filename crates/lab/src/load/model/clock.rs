//! The model's time: the real one, or a record's while this thread replays it.
//!
//! Invariant: nothing else in the model reads a clock.

use std::{cell::Cell, time::Instant};

thread_local! {
    static REPLAYED: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// From now on it is `at` for every model that this thread calls, until this is called again.
pub fn replay_at(at: Instant) {
    REPLAYED.set(Some(at));
}

pub(super) fn now() -> Instant {
    REPLAYED.get().unwrap_or_else(Instant::now)
}
