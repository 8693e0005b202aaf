//! The bound on a queue or on some buffers, in bytes or in items.

use std::sync::{Arc, Mutex};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// An amount that many tasks share.
#[derive(Clone)]
pub(crate) struct Budget(Arc<Semaphore>);

/// Part of a [`Budget`], which goes back when it is dropped.
pub(crate) type Share = OwnedSemaphorePermit;

tokio::task_local! {
    static CHARGES: Charges;
}

/// What one client's request is charged for. A client that hangs up ends its handler, but not its
/// request in the core, so the core keeps a clone until it has answered.
#[derive(Clone, Default)]
pub(crate) struct Charges(Arc<Mutex<Vec<Box<dyn Send>>>>);

impl Charges {
    /// Runs `handler` with these as the [current](Self::current) charges.
    pub fn apply_to<T>(self, handler: impl Future<Output = T>) -> impl Future<Output = T> {
        CHARGES.scope(self, handler)
    }

    /// Those of the request that this task is handling, or else new ones.
    pub fn current() -> Self {
        CHARGES.try_with(Self::clone).unwrap_or_default()
    }

    /// Keeps `charge` until the last clone is dropped.
    pub fn add(&self, charge: impl Send + 'static) {
        self.0.lock().expect("nothing panics under this lock").push(Box::new(charge));
    }
}

impl Budget {
    pub fn new(amount: usize) -> Self {
        Self(Arc::new(Semaphore::new(amount)))
    }

    /// How much is not taken.
    pub fn left(&self) -> usize {
        self.0.available_permits()
    }

    /// A share, if there is that much left.
    pub fn try_take(&self, amount: usize) -> Option<Share> {
        self.0.clone().try_acquire_many_owned(amount.try_into().ok()?).ok()
    }

    /// A share, as soon as there is that much left. `amount` must not exceed the whole.
    pub async fn take(&self, amount: u32) -> Share {
        self.0.clone().acquire_many_owned(amount).await.expect("a budget is never closed")
    }
}
