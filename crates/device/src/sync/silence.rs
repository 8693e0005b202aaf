//! How long an edge may say nothing. A device cannot tell a dead edge from a slow link, so it learns.

use std::sync::Mutex;
use std::time::Duration;

use super::network::lock;

const SILENCE_MAX: Duration = Duration::from_secs(30);

/// Kept from one sync to the next, so that a link on which one sync cannot get far enough still works.
pub(super) struct Silence {
    least: Duration,
    allowed: Mutex<Duration>,
}

impl Silence {
    pub(super) fn new(least: Duration) -> Self {
        Self { least, allowed: Mutex::new(least) }
    }

    pub(super) fn allowed(&self) -> Duration {
        *lock(&self.allowed)
    }

    pub(super) fn allowed_for_first_connection(&self) -> Duration {
        super::first_connection_limit(self.allowed(), self.least)
    }

    /// An attempt has timed out. It grows only by half, because most often the edge is dead.
    pub(super) fn grow(&self) {
        let mut allowed = lock(&self.allowed);
        *allowed = allowed.saturating_add(*allowed / 2).min(SILENCE_MAX).max(self.least);
    }

    /// An attempt has been served. Connecting takes two such waits, and twice that leaves some slack.
    pub(super) fn shrink(&self, longest_wait: Duration) {
        let mut allowed = lock(&self.allowed);
        *allowed = longest_wait.saturating_mul(4).clamp(self.least, *allowed);
    }
}
