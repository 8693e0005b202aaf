//! When the devices that an overloaded edge refuses should come back.
//!
//! If each were told "in a second", the crowd would ask every second, and grow for as long as the
//! overload lasts. So each is given a time after those who were refused before it.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use crate::failure::Failure;

/// About the rate at which a whole core serves the largest syncs.
const GAP_MIN: Duration = Duration::from_millis(5);
const WAIT_MAX_S: u64 = 30;

/// When the last device that was refused is due back.
pub(crate) struct RetrySlots(Mutex<Instant>);

impl RetrySlots {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(now))
    }

    /// The edge takes one sync in each `gap`.
    pub(super) fn refuse(&self, gap: Duration, now: Instant) -> Failure {
        Failure::overloaded().retry_after(self.next_wait_s(gap, now))
    }

    fn next_wait_s(&self, gap: Duration, now: Instant) -> u64 {
        let mut last_due_at = self.0.lock().expect("nothing panics under this lock");
        let wait = last_due_at.saturating_duration_since(now) + gap.max(GAP_MIN);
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
        let waits = Vec::from_iter((0..10_000).map(|_| retry_slots.next_wait_s(GAP_MIN, now)));
        assert_eq!(waits[0], 1);
        assert_eq!(waits.iter().filter(|&&wait| wait == 2).count(), 200);
        assert_eq!(waits.iter().max(), Some(&WAIT_MAX_S));
        assert_eq!(retry_slots.next_wait_s(GAP_MIN, now + Duration::from_secs(60)), 1);
    }

    #[test]
    fn a_slow_edge_calls_back_no_more_devices_than_it_can_take() {
        let (now, gap) = (Instant::now(), Duration::from_millis(100));
        let retry_slots = RetrySlots::new(now);
        let waits = (0..100).map(|_| retry_slots.next_wait_s(gap, now));
        assert_eq!(waits.filter(|&wait| wait == 2).count(), 10);
    }
}
