//! The clients that the edge is waiting for, because they have not yet taken what it has sent.
//!
//! Each holds a place under the connection limit and some buffers, and reading slowly needs no
//! token. So their number is bounded, and the one that has taken nothing for longest gives way. A
//! socket is ready again once it has sent a fixed amount, so that one is also the slowest.
//! Cost: a lock when a write begins to wait, and another when it goes on.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tokio::sync::Notify;

/// Half of the connection limit, so that the other half is always there for new requests.
const WAITING_MAX: usize = 2048;
/// A reply up to this size is never refused for lack of memory. The bound above is its bound.
pub(crate) const SMALL_REPLY_BYTES: usize = 128 << 10;

/// All the connections whose writes are waiting.
#[derive(Clone, Default)]
pub(crate) struct Readers(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    next_ticket: u64,
    /// By ticket, so the longest wait is first.
    waiting: BTreeMap<u64, (Instant, Arc<Reader>)>,
}

/// One connection.
pub(crate) struct Reader {
    readers: Readers,
    /// Whether its replies may be in memory, and not only in files.
    holds_replies: AtomicBool,
    is_waiting: AtomicBool,
    evicted: Notify,
}

/// Lasts for as long as one write waits.
pub(crate) struct Wait {
    reader: Arc<Reader>,
    ticket: u64,
}

impl Readers {
    pub fn new_reader(&self) -> Arc<Reader> {
        Arc::new(Reader {
            readers: self.clone(),
            holds_replies: false.into(),
            is_waiting: false.into(),
            evicted: Notify::new(),
        })
    }

    pub fn waiting(&self) -> usize {
        self.lock().waiting.len()
    }

    /// Evicts those that hold replies in memory, and have taken nothing for `limit`.
    pub fn evict_stalled(&self, limit: Duration) {
        let queue = self.lock();
        let stalled = queue.waiting.values().take_while(|(since, _)| since.elapsed() >= limit);
        for (_, reader) in stalled.filter(|(_, reader)| reader.holds_replies.load(Relaxed)) {
            reader.evict();
        }
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Reader {
    pub fn note_holds_replies(&self) {
        self.holds_replies.store(true, Relaxed);
    }

    pub fn note_holds_only_files(&self) {
        self.holds_replies.store(false, Relaxed);
    }

    pub fn begin_wait(self: &Arc<Self>) -> Wait {
        self.is_waiting.store(true, Relaxed);
        let mut queue = self.readers.lock();
        if queue.waiting.len() >= WAITING_MAX
            && let Some((_, (_, slowest))) = queue.waiting.pop_first()
        {
            slowest.evict();
        }
        let ticket = queue.next_ticket;
        queue.next_ticket += 1;
        queue.waiting.insert(ticket, (Instant::now(), self.clone()));
        Wait { reader: self.clone(), ticket }
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting.load(Relaxed)
    }

    pub fn evict(&self) {
        self.evicted.notify_one();
    }

    /// Ends if the connection must give way.
    pub async fn eviction(&self) {
        self.evicted.notified().await;
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        self.reader.is_waiting.store(false, Relaxed);
        self.reader.readers.lock().waiting.remove(&self.ticket);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn evicted(readers: &[Arc<Reader>]) -> Vec<usize> {
        (0..readers.len()).filter(|&n| readers[n].eviction().now_or_never().is_some()).collect()
    }

    #[test]
    fn the_reader_that_has_taken_nothing_for_longest_gives_way() {
        let all = Readers::default();
        let readers = Vec::from_iter((0..=WAITING_MAX).map(|_| all.new_reader()));
        let mut waits = Vec::from_iter(readers[..WAITING_MAX].iter().map(Reader::begin_wait));
        drop(waits.remove(0));
        waits.push(readers[0].begin_wait());
        assert!(evicted(&readers).is_empty());
        waits.push(readers[WAITING_MAX].begin_wait());
        assert_eq!(evicted(&readers), [1]);
    }

    #[test]
    fn only_stalled_readers_that_hold_replies_are_evicted_for_memory() {
        let all = Readers::default();
        let readers = [(); 3].map(|()| all.new_reader());
        readers[1..].iter().for_each(|reader| reader.note_holds_replies());
        let _waits = [readers[0].begin_wait(), readers[1].begin_wait()];
        all.evict_stalled(Duration::from_secs(3600));
        assert!(evicted(&readers).is_empty());
        all.evict_stalled(Duration::ZERO);
        assert_eq!(evicted(&readers), [1]);
    }
}
