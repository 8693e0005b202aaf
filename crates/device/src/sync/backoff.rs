//! Waits that double, with jitter, so that devices that failed together do not return together.

use std::time::Duration;

use rand::{Rng, RngExt};

/// The waits of one series of attempts.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    next: Duration,
    max: Duration,
}

impl Backoff {
    /// The nominal wait starts at `first`, and stops growing at `max`.
    pub fn new(first: Duration, max: Duration) -> Self {
        Self { next: first, max: max.max(first) }
    }

    /// From half to all of the nominal wait, which then doubles.
    pub fn next_wait(&mut self, rng: &mut impl Rng) -> Duration {
        let nominal = self.next;
        self.next = nominal.saturating_mul(2).min(self.max);
        nominal - nominal.mul_f64(rng.random_range(0.0..0.5))
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn waits_double_up_to_the_longest_and_differ() {
        let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(5));
        let rng = &mut SmallRng::seed_from_u64(1);
        let waits = [100, 200, 400, 800, 1600, 3200, 5000, 5000].map(|nominal_ms| {
            let (wait, nominal) = (backoff.next_wait(rng), Duration::from_millis(nominal_ms));
            assert!((nominal / 2..=nominal).contains(&wait));
            wait
        });
        assert_ne!(waits[6], waits[7]);
    }
}
