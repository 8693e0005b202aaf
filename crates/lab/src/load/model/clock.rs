//! The model's time: the real one, or a record's while this thread replays it.
//!
//! Invariant: nothing else in the model reads a clock.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

thread_local! {
    static REPLAYED: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// From now on it is at least `at`, for every model that this thread calls.
pub fn replay_at(at: Instant) {
    REPLAYED.set(REPLAYED.get().max(Some(at)));
}

/// A replayed time too moves between any two readings, so that what was done first is earlier.
pub(super) fn now() -> Instant {
    REPLAYED.set(REPLAYED.get().map(|at| at + Duration::from_nanos(1)));
    REPLAYED.get().unwrap_or_else(Instant::now)
}
