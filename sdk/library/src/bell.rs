//! Waiting for something that another thread brings about, as a future or by blocking.

use std::time::{Duration, Instant};

use event_listener::{Event, Listener as _};

use crate::error::Result;

/// Rung whenever a wait may be over. A waiter listens before it checks, so it misses no ring.
#[derive(Default)]
pub(crate) struct Bell(Event);

impl Bell {
    pub fn ring(&self) {
        self.0.notify(usize::MAX);
    }

    /// Calls `check` now and after each ring, until it gives something.
    pub async fn until<T>(&self, check: impl Fn() -> Result<Option<T>>) -> Result<T> {
        loop {
            let ring = self.0.listen();
            if let Some(found) = check()? {
                return Ok(found);
            }
            ring.await;
        }
    }

    /// The same, but blocks, and gives `None` after `timeout_ms`.
    pub fn wait<T>(
        &self,
        timeout_ms: u32,
        check: impl Fn() -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let deadline = Instant::now() + Duration::from_millis(timeout_ms.into());
        loop {
            let (ring, found) = (self.0.listen(), check()?);
            if found.is_some() || timeout_ms == 0 || ring.wait_deadline(deadline).is_none() {
                return Ok(found);
            }
        }
    }
}
