//! The threads that serve clients. A connection stays on one, and a thread is used only once those
//! before it are full, so an edge with little to do wakes a single one.
//!
//! Each has a runtime of its own. One runtime with many threads wakes a second for nearly every
//! event (`journal/network-threads.md`).

use std::{
    io,
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use tokio::{
    net::TcpStream,
    runtime::{self, Handle, Runtime},
};

/// More than the core's one thread can keep busy.
const DEFAULT_THREADS_MAX: usize = 6;
/// A thread with so many open connections is full. A thread that falls behind gathers them.
const FULL_CONNECTIONS: usize = 64;

/// Owns the threads. Drop it outside any runtime.
pub(crate) struct NetworkThreads(Vec<Runtime>);

/// How long a thread that has run out of work rests, before it looks for more. Packets gather
/// meanwhile, and one waking does for all of them.
#[derive(Clone, Default)]
pub(crate) struct PacketGap(Arc<AtomicU64>);

/// Shares out connections, and gives each a `T` that belongs to its thread.
pub(crate) struct Dispatcher<T> {
    /// Each open connection holds a clone of its thread's `Arc`.
    threads: Vec<(Handle, Arc<T>)>,
}

impl PacketGap {
    pub fn set_ms(&self, gap_ms: u64) {
        self.0.store(gap_ms, Ordering::Relaxed);
    }

    fn rest(&self) {
        thread::sleep(Duration::from_millis(self.0.load(Ordering::Relaxed)));
    }
}

impl NetworkThreads {
    /// By default, one for each core that this process may use, but for the core's own.
    pub fn start(count: Option<NonZero<usize>>, gap: &PacketGap) -> io::Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let count = count.map_or((cores - 1).clamp(1, DEFAULT_THREADS_MAX), NonZero::get);
        let start = |_| {
            let gap = gap.clone();
            runtime::Builder::new_multi_thread()
                .worker_threads(1)
                .max_blocking_threads(4)
                .thread_name("network")
                .on_thread_park(move || gap.rest())
                .enable_all()
                .build()
        };
        (0..count).map(start).collect::<io::Result<_>>().map(Self)
    }

    /// The one that also accepts connections, and runs the links and everything else.
    pub fn first(&self) -> &Runtime {
        &self.0[0]
    }

    /// Calls `make` once for each thread.
    pub fn dispatcher<T>(&self, make: impl Fn() -> T) -> Dispatcher<T> {
        let threads = self.0.iter().map(|runtime| (runtime.handle().clone(), Arc::new(make())));
        Dispatcher { threads: threads.collect() }
    }
}

impl<T: Send + Sync + 'static> Dispatcher<T> {
    /// Runs `serve` for a connection that the first thread has accepted.
    pub fn spawn<Serving: Future<Output = ()> + Send>(
        &self,
        stream: TcpStream,
        serve: impl FnOnce(TcpStream, Arc<T>) -> Serving + Send + 'static,
    ) {
        let chosen = choose(self.threads.iter().map(|(_, local)| Arc::strong_count(local) - 1));
        let (runtime, local) = &self.threads[chosen];
        let local = local.clone();
        if chosen == 0 {
            runtime.spawn(async move { serve(stream, local).await });
            return;
        }
        // Or the first thread would go on waking for its events.
        let stream = stream.into_std();
        runtime.spawn(async move {
            match stream.and_then(TcpStream::from_std) {
                Ok(stream) => serve(stream, local).await,
                Err(error) => tracing::warn!(%error, "cannot move a connection to another thread"),
            }
        });
    }
}

/// The first thread that is not full, or else the one with the fewest connections.
fn choose(connections: impl Iterator<Item = usize>) -> usize {
    let fewest = connections.enumerate().min_by_key(|&(_, open)| open.max(FULL_CONNECTIONS - 1));
    fewest.expect("there is a thread").0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_used_only_once_those_before_it_are_full() {
        const FULL: usize = FULL_CONNECTIONS;
        assert_eq!(choose([FULL - 1, 0, 0].into_iter()), 0);
        assert_eq!(choose([FULL, FULL - 1, 0].into_iter()), 1);
        assert_eq!(choose([FULL + 2, FULL + 1, FULL].into_iter()), 2);
    }
}
