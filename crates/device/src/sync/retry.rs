//! How long a device waits: within a sync, and between syncs.

use std::time::Duration;

use rand::{SeedableRng, rngs::SmallRng};

use super::Backoff;

/// How a sync deals with edges that fail. Every wait is jittered, so devices do not act in step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retry {
    /// How long an edge may say nothing before another is tried, at first. It grows by half after each
    /// attempt that timed out, up to 30 s, and shrinks again on a quick link. Uploads are given more.
    /// A sync's first connection is given half of this less, if there is another edge to try. On a quick
    /// link it is given less still.
    pub silence: Duration,
    /// The wait after the first failure of a sync. It doubles with each one that got no further.
    pub backoff_first: Duration,
    /// The longest wait between two attempts of a sync.
    pub backoff_max: Duration,
    /// A sync starts no new attempt once it has gone this long without getting further in a large
    /// upload or download. Zero makes a single attempt.
    pub patience: Duration,
    /// In the background, the interval doubles after each failed sync, up to this.
    pub offline_interval_max: Duration,
}

impl Default for Retry {
    fn default() -> Self {
        Self {
            silence: Duration::from_secs(2),
            backoff_first: Duration::from_millis(100),
            backoff_max: Duration::from_secs(5),
            patience: Duration::from_secs(30),
            offline_interval_max: Duration::from_secs(5 * 60),
        }
    }
}

/// The waits between the syncs that a device makes unasked.
pub struct Schedule {
    fresh: Backoff,
    backoff: Backoff,
    rng: SmallRng,
}

impl Schedule {
    /// For syncs that are to come at least every `interval`, while they succeed.
    pub fn new(interval: Duration, retry: Retry, seed: u64) -> Self {
        let fresh = Backoff::new(interval, retry.offline_interval_max);
        Self { fresh, backoff: fresh, rng: SmallRng::seed_from_u64(seed) }
    }

    /// How long to wait after a sync that an edge has served, or that has failed.
    pub fn next_wait(&mut self, was_served: bool) -> Duration {
        // An edge that answers still takes writes and serves views, even if it is cut off.
        if was_served {
            self.backoff = self.fresh;
        }
        self.backoff.next_wait(&mut self.rng)
    }
}
