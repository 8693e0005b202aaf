//! Waiting for something to happen, and watching that something does not.

use std::{
    fmt::Debug,
    thread::sleep,
    time::{Duration, Instant},
};

/// The time in which replicas are promised to agree.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// Longer than an edge takes to give up on a silent one, or a total to reach every edge.
const A_WHILE: Duration = Duration::from_secs(12);
const GAP: Duration = Duration::from_millis(20);

/// Looks until what it sees is `wanted`, and gives that.
#[track_caller]
pub fn until<T: Debug>(look: impl FnMut() -> T, wanted: impl FnMut(&T) -> bool) -> T {
    match look_for(PATIENCE, look, wanted) {
        Ok(seen) => seen,
        Err(seen) => panic!("after {PATIENCE:?} it is still {seen:?}"),
    }
}

/// Waits until `condition` holds.
#[track_caller]
pub fn eventually(condition: impl FnMut() -> bool) {
    within(PATIENCE, "the condition holds", condition);
}

/// Waits until `condition` holds, for at most `limit`. `what` says it in words.
#[track_caller]
pub fn within(limit: Duration, what: &str, condition: impl FnMut() -> bool) {
    assert!(
        look_for(limit, condition, |&holds| holds).is_ok(),
        "waited {limit:?} in vain until {what}"
    );
}

/// What was wanted, or else the last thing that was seen.
fn look_for<T>(
    limit: Duration,
    mut look: impl FnMut() -> T,
    mut wanted: impl FnMut(&T) -> bool,
) -> Result<T, T> {
    let began = Instant::now();
    loop {
        let seen = look();
        if wanted(&seen) {
            return Ok(seen);
        }
        if began.elapsed() >= limit {
            return Err(seen);
        }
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
