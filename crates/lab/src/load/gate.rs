//! Lets phones connect only as fast as the tool gets through its own work.
//!
//! A tool that is short of CPU would otherwise open connections that it cannot read in time, give
//! up on them as silent, retry them, and run out of files. Phones wait here instead. Their waits
//! still count from when they were due, and the report says that the tool was the limit.

use std::convert::Infallible;

use rustix::process::{Resource, getrlimit};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use crate::workload::Plan;

/// Each may hold a reply of 2 MB.
const CONNECTIONS_MAX: usize = 4096;
/// A sync on a slow link stays open for many seconds, however fast the tool and the edges are.
const SLOW_CONNECTIONS_MAX: usize = 16_384;
/// An edge's pipe, its change stream, and the operator's connections to it.
const FILES_PER_EDGE: usize = 6;
/// For real phones' folders, and the tool's own few.
const FILES_RESERVED: usize = 1024;
const CONNECTIONS_MIN: usize = 64;
const NARROW_PER_CORE: usize = 64;

/// Turns are handed out so many at a time, for each of the tool's cores.
const TURNS_PER_CORE: usize = 8;

/// The way to the edges.
pub struct Gate {
    width: usize,
    connections: Semaphore,
    turns: Semaphore,
    ran_out: Notify,
}

impl Gate {
    /// A gate that leaves enough files for watching the edges.
    pub fn new(plan: &Plan) -> Self {
        let is_slow =
            plan.cohorts().any(|(_, phones)| !phones.is_empty() && plan.has_link(phones.start));
        let most = if is_slow { SLOW_CONNECTIONS_MAX } else { CONNECTIONS_MAX };
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        let spare = files.saturating_sub(FILES_RESERVED + FILES_PER_EDGE * plan.edges());
        Self::of_width(spare.clamp(CONNECTIONS_MIN, most))
    }

    /// A gate for a tool that shares its machine with edges, and so has little memory to spare.
    pub fn narrow() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self::of_width(NARROW_PER_CORE * cores)
    }

    fn of_width(width: usize) -> Self {
        let connections = Semaphore::new(width);
        Self { width, connections, turns: Semaphore::new(0), ran_out: Notify::new() }
    }

    /// How many connections the tool can afford at once.
    pub fn width(&self) -> usize {
        self.width
    }

    /// Waits in line. Keep the pass for as long as the connection.
    pub async fn enter(&self) -> SemaphorePermit<'_> {
        let pass = self.connections.acquire().await.expect("the gate is never closed");
        self.turns.acquire().await.expect("the gate is never closed").forget();
        if self.turns.available_permits() == 0 {
            self.ran_out.notify_one();
        }
        pass
    }

    /// Hands out turns. Each ration waits behind the tool's other tasks, so they slow as those pile up.
    pub async fn keep_turning(&self) -> Infallible {
        let ration = TURNS_PER_CORE * tokio::runtime::Handle::current().metrics().num_workers();
        loop {
            self.turns.add_permits(ration.saturating_sub(self.turns.available_permits()));
            self.ran_out.notified().await;
            _ = tokio::spawn(tokio::task::yield_now()).await;
        }
    }
}
