//! When the devices that an overloaded edge refuses should come back.
//!
//! If each were told "in a second", the crowd would ask every second, and grow for as long as the
//! overload lasts. So each is given a time after those who were refused before it.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use crate::failure::Failure;

/// About the rate at which one core serves the largest syncs.
const GAP: Duration = Duration::from_millis(5);
const WAIT_MAX_S: u64 = 30;

/// When the last device that was refused is due back.
pub(crate) struct RetrySlots(Mutex<Instant>);

impl RetrySlots {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(now))
    }

    pub(super) fn refuse(&self, now: Instant) -> Failure {
        Failure::overloaded().retry_after(self.next_wait_s(now))
    }

    fn next_wait_s(&self, now: Instant) -> u64 {
        let mut last_due_at = self.0.lock().expect("nothing panics under this lock");
        let wait = last_due_at.saturating_duration_since(now) + GAP;
        if wait.as_secs() >= WAIT_MAX_S {
            return rand::random_range(WAIT_MAX_S / 2..=WAIT_MAX_S);
        }
        *last_due_at = now + wait;
        wait.as_secs() + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_is_told_to_come_back_a_few_at_a_time_and_never_too_late() {
        let now = Instant::now();
        let retry_slots = RetrySlots::new(now);
        let waits = Vec::from_iter((0..10_000).map(|_| retry_slots.next_wait_s(now)));
        assert_eq!(waits[0], 1);
        assert_eq!(waits.iter().filter(|&&wait| wait == 2).count(), 200);
        assert_eq!(waits.iter().max(), Some(&WAIT_MAX_S));
        assert_eq!(retry_slots.next_wait_s(now + Duration::from_secs(60)), 1);
    }
}
