//! Results that many phones would work out alike, by a digest of all that they depend on.
//!
//! Invariant: forgetting one costs time or memory, and changes no answer. What has not been asked
//! for since the last half of the budget filled is forgotten when the next does.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::RwLock;

/// What an entry takes beyond its own [`Weigh::bytes`].
const ENTRY_BYTES: usize = 256;

/// Something whose memory is bounded by a [`Memo`].
pub(super) trait Weigh {
    /// The most that all the remembered ones may take.
    const BUDGET_BYTES: usize;

    fn bytes(&self) -> usize;
}

#[derive(Debug)]
pub(super) struct Memo<T>(RwLock<Generations<T>>);

#[derive(Debug)]
struct Generations<T> {
    young: HashMap<u128, Arc<T>>,
    young_bytes: usize,
    old: HashMap<u128, Arc<T>>,
}

impl<T: Weigh> Memo<T> {
    pub fn get_or(&self, digest: u128, make: impl FnOnce() -> T) -> Arc<T> {
        self.get(digest).unwrap_or_else(|| self.keep(digest, Arc::new(make())))
    }

    pub fn get(&self, digest: u128) -> Option<Arc<T>> {
        let generations = self.0.read();
        if let Some(found) = generations.young.get(&digest) {
            return Some(found.clone());
        }
        let found = generations.old.get(&digest)?.clone();
        drop(generations);
        Some(self.keep(digest, found))
    }

    /// Gives back this one, or its like if another thread was first.
    pub fn keep(&self, digest: u128, made: Arc<T>) -> Arc<T> {
        // Declared first, so that it is freed after the lock is.
        let _forgotten;
        let Generations { young, young_bytes, old } = &mut *self.0.write();
        *young_bytes += ENTRY_BYTES + made.bytes();
        if *young_bytes > T::BUDGET_BYTES / 2 {
            _forgotten = std::mem::replace(old, std::mem::take(young));
            *young_bytes = made.bytes();
        }
        young.entry(digest).or_insert(made).clone()
    }
}

impl<T> Default for Memo<T> {
    fn default() -> Self {
        let (young, young_bytes, old) = Default::default();
        Self(RwLock::new(Generations { young, young_bytes, old }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Weigh for u128 {
        const BUDGET_BYTES: usize = 20 * ENTRY_BYTES;

        fn bytes(&self) -> usize {
            0
        }
    }

    #[test]
    fn what_is_in_use_is_kept_and_the_rest_stays_within_the_budget() {
        let memo = Memo::default();
        for digest in 0..1000 {
            memo.get_or(digest, || digest);
            assert_eq!(memo.get(0).as_deref(), Some(&0));
        }
        let generations = memo.0.read();
        assert!(generations.young.len() + generations.old.len() <= 22);
    }
}
