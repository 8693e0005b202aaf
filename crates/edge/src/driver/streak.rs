//! Whether something has lately happened many times a second.

use std::time::{Duration, Instant};

/// A streak lasts for this long after the last second that had enough.
const LASTS: Duration = Duration::from_secs(10);

pub(super) struct Streak {
    count: usize,
    counted_from: Instant,
    until: Instant,
}

impl Streak {
    pub fn new(now: Instant) -> Self {
        Self { count: 0, counted_from: now, until: now }
    }

    pub fn add(&mut self, count: usize) {
        self.count += count;
    }

    /// Whether it has lately come to `per_s` within a second. Ask in each turn.
    pub fn is_on(&mut self, per_s: usize, now: Instant) -> bool {
        if self.count >= per_s {
            self.until = now + LASTS;
        }
        if now - self.counted_from >= Duration::from_secs(1) {
            (self.count, self.counted_from) = (0, now);
        }
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_streak_needs_enough_within_a_second_and_outlasts_it() {
        let began = Instant::now();
        let mut streak = Streak::new(began);
        let mut is_on_after = |count, at_s| {
            streak.add(count);
            streak.is_on(3, began + Duration::from_secs(at_s))
        };
        assert!(!is_on_after(2, 1) && !is_on_after(2, 2));
        assert!(is_on_after(3, 3) && is_on_after(0, 12) && !is_on_after(0, 13));
    }
}
