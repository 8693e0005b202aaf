//! The network's threads: one for links and chores, and some that serve clients.
//!
//! A client's connection stays on one thread, and a thread is used only once those before it are
//! full, so an edge with little to do wakes a single one. Each has a runtime of its own. One runtime
//! with many threads wakes a second for nearly every event (`journal/network-threads.md`).

use std::{
    io,
    num::NonZero,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use tokio::{
    net::TcpStream,
    runtime::{self, Handle, Runtime},
};
use tokio_util::sync::CancellationToken;

use crate::ticks::{Bell, Ticks, count_work};

/// More than the core's one thread can keep busy.
const DEFAULT_THREADS_MAX: usize = 6;
/// A thread with so many open connections is full. A thread that falls behind gathers them.
const FULL_CONNECTIONS: usize = 64;
const BLOCKING_THREADS_MAX: usize = 4;

/// Owns the threads. Drop it outside any runtime.
pub(crate) struct NetworkThreads {
    clients: Vec<ClientsThread>,
    links: Runtime,
}

/// One that works in [ticks](crate::ticks). Dropping it ends its tasks, and waits for that.
struct ClientsThread {
    runtime: Handle,
    bell: Arc<Bell>,
    stop: CancellationToken,
    /// Taken only by `drop`.
    thread: Option<JoinHandle<()>>,
}

/// How long the links' thread rests when it has run out of work, before it looks for more. Packets gather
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
    /// By default, clients get one for each core that this process may use.
    pub fn start(
        count: Option<NonZero<usize>>,
        gap: PacketGap,
        ticks: &Arc<Ticks>,
    ) -> io::Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let count = count.map_or(cores.min(DEFAULT_THREADS_MAX), NonZero::get);
        let clients = (0..count).map(|_| ClientsThread::start(ticks));
        let links = runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(BLOCKING_THREADS_MAX)
            .thread_name("links")
            .on_thread_park(move || gap.rest())
            .enable_all()
            .build()?;
        Ok(Self { clients: clients.collect::<io::Result<_>>()?, links })
    }

    /// The one that runs the links, and everything else but clients' connections.
    pub fn links(&self) -> &Runtime {
        &self.links
    }

    /// The one that accepts clients' connections.
    pub fn acceptor(&self) -> &Handle {
        &self.clients[0].runtime
    }

    /// Calls `make` once for each thread that serves clients.
    pub fn dispatcher<T>(&self, make: impl Fn(Arc<Bell>) -> T) -> Dispatcher<T> {
        let share = |it: &ClientsThread| (it.runtime.clone(), Arc::new(make(it.bell.clone())));
        Dispatcher { threads: self.clients.iter().map(share).collect() }
    }
}

impl ClientsThread {
    fn start(ticks: &Arc<Ticks>) -> io::Result<Self> {
        let (rest, bell) = ticks.new_rest()?;
        let rest = Mutex::new(rest);
        let runtime = runtime::Builder::new_current_thread()
            .max_blocking_threads(BLOCKING_THREADS_MAX)
            .thread_name("network")
            .on_thread_park(move || rest.lock().expect("nothing panics under this lock").take())
            .enable_all()
            .build()?;
        let (handle, stop) = (runtime.handle().clone(), CancellationToken::new());
        let stopped = stop.clone().cancelled_owned();
        let thread = thread::Builder::new().name("network".into());
        let thread = thread.spawn(move || runtime.block_on(stopped))?;
        Ok(Self { runtime: handle, bell: bell.into(), stop, thread: Some(thread) })
    }
}

impl Drop for ClientsThread {
    fn drop(&mut self) {
        self.stop.cancel();
        drop(self.thread.take().map(JoinHandle::join));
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
            runtime.spawn(async move { count_work(serve(stream, local)).await });
            return;
        }
        // Or the first thread would go on waking for its events.
        let stream = stream.into_std();
        runtime.spawn(async move {
            match stream.and_then(TcpStream::from_std) {
                Ok(stream) => count_work(serve(stream, local)).await,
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
