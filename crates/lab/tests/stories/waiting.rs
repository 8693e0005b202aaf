//! Waiting for something to happen, and watching that something does not.

use std::{
    fmt::Debug,
    thread::sleep,
    time::{Duration, Instant},
};

/// The time in which replicas are promised to agree.
const PATIENCE: Duration = Duration::from_secs(60);
/// Longer than an edge takes to give up on a silent one, or a total to reach every edge.
const A_WHILE: Duration = Duration::from_secs(12);
const GAP: Duration = Duration::from_millis(50);

/// Looks until what it sees is `wanted`, and gives that.
#[track_caller]
pub fn until<T: Debug>(mut look: impl FnMut() -> T, mut wanted: impl FnMut(&T) -> bool) -> T {
    let began = Instant::now();
    loop {
        let seen = look();
        if wanted(&seen) {
            return seen;
        }
        assert!(began.elapsed() < PATIENCE, "after {PATIENCE:?} it is still {seen:?}");
        sleep(GAP);
    }
}

/// Tries until an attempt succeeds.
#[track_caller]
pub fn until_ok<T: Debug, E: Debug>(attempt: impl FnMut() -> Result<T, E>) -> T {
    until(attempt, Result::is_ok).unwrap()
}

/// Repeats a check for long enough that an edge which was going to go wrong has.
pub fn for_a_while(mut check: impl FnMut()) {
    let began = Instant::now();
    while began.elapsed() < A_WHILE {
        check();
        sleep(GAP);
    }
}
