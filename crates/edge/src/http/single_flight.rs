//! Lets many tasks that need the same thing at once share one computation of it.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Mutex, PoisonError},
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};

/// The computations that somebody is waiting for. One ends when its last waiter leaves.
pub(super) struct SingleFlight<K, T>(Mutex<HashMap<K, WeakShared<BoxFuture<'static, T>>>>);

impl<K, T> Default for SingleFlight<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, T: Clone> SingleFlight<K, T> {
    /// The computation that is under way for `key`, or else the one that `start` gives.
    pub fn join<Work: Future<Output = T> + Send + 'static>(
        &self,
        key: K,
        start: impl FnOnce() -> Work,
    ) -> Shared<BoxFuture<'static, T>> {
        let mut flights = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(flight) = flights.get(&key).and_then(WeakShared::upgrade) {
            return flight;
        }
        // Ended ones are swept out only when the table would have to grow.
        if flights.len() == flights.capacity() {
            flights.retain(|_, flight| flight.upgrade().is_some());
        }
        let flight = start().boxed().shared();
        flights.extend(flight.downgrade().map(|weak| (key, weak)));
        flight
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[test]
    fn work_is_shared_by_key_while_anyone_waits_and_is_then_forgotten() {
        let flights = SingleFlight::default();
        let first = flights.join(0, || ready("first"));
        let second = flights.join(0, || ready("second"));
        drop(first);
        assert_eq!(flights.join(1, || ready("other")).now_or_never(), Some("other"));
        assert_eq!(second.now_or_never(), Some("first"));
        for key in 0..1000 {
            assert_eq!(flights.join(key, || ready("new")).now_or_never(), Some("new"));
        }
        assert!(flights.0.lock().unwrap().len() < 10);
    }
}
