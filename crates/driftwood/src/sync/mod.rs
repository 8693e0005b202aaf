//! Syncing: the only part of the library that touches the network. The loop is `driftwood_device`'s.

mod background;
mod link;
mod meter;
mod reuse;
mod shell;
mod signal;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::Instant;

pub use background::BackgroundSync;
use driftwood_device::sync::{self, Platform, run_blocking};
use driftwood_protocol::Storage;
use link::Settings;
use shell::Shell;
use signal::Signal;

use crate::{Config, Device, Error, Retry, SyncProgress, SyncReport};

/// How a device reaches its cluster.
pub(crate) struct Network {
    settings: Settings,
    retry: Retry,
    memory: sync::Network,
    /// Held for an attempt.
    turn: Mutex<()>,
    /// Where the loop's clock begins.
    made_at: Instant,
}

impl Network {
    pub(crate) fn new(config: &Config) -> Result<Self, Error> {
        let settings = Settings::new(config)?;
        // A forked child has its parent's generator, but neither its id nor its devices.
        let seed = driftwood_store::random() as u64;
        let memory =
            sync::Network::new(config.edges.clone(), config.retry, Platform::Native, seed)?;
        Ok(Self {
            settings,
            retry: config.retry,
            memory,
            turn: Mutex::default(),
            made_at: Instant::now(),
        })
    }

    /// Has the device learn of edges, starting from what it has learned before.
    pub(crate) fn learn_from(&self, disk: &mut dyn Storage) {
        self.memory.learn_from(disk);
    }
}

impl Device {
    /// Hands over the writes, and brings the subscriptions up to date.
    ///
    /// Tries other edges until the writes are safe or in doubt and the views current, or
    /// [`Retry::patience`] runs out. Then it reports the last attempt that an
    /// edge served, or fails if none did. Other threads read and write meanwhile.
    pub fn sync(&self) -> Result<SyncReport, Error> {
        self.sync_with_progress(|_| {})
    }

    /// The same as [`Self::sync`], and tells `on_progress` how it is going.
    pub fn sync_with_progress(
        &self,
        mut on_progress: impl FnMut(SyncProgress),
    ) -> Result<SyncReport, Error> {
        self.sync_until_stopped(&Signal::default(), &mut on_progress)
    }

    /// Makes one attempt at the edge with this URL, and tries no other. If the link drops while a
    /// pack is being fetched, the attempt goes on when it is back, within two seconds.
    pub fn sync_at(&self, edge: &str) -> Result<SyncReport, Error> {
        let (signal, mut on_progress) = (Signal::default(), |_: SyncProgress| {});
        self.guard(|| {
            let shell = Shell::new(self, &signal, &mut on_progress);
            run_blocking(sync::sync_at(&self.network().memory, &shell, edge))
        })
    }

    /// Replaces [`Config::edges`](crate::Config::edges). The next sync starts at the first.
    pub fn set_edges(&self, edges: impl IntoIterator<Item: Into<String>>) -> Result<(), Error> {
        self.guard(|| {
            Ok(self.network().memory.set_edges(edges.into_iter().map(Into::into).collect())?)
        })
    }

    fn sync_until_stopped(
        &self,
        signal: &Signal,
        on_progress: &mut dyn FnMut(SyncProgress),
    ) -> Result<SyncReport, Error> {
        self.guard(|| {
            let shell = Shell::new(self, signal, on_progress);
            run_blocking(sync::sync(&self.network().memory, &shell))
        })
    }

    /// Keeps a forked child from the network's locks, and a panic from the caller's thread.
    fn guard<T>(&self, call: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        if self.is_forked() {
            return Err(Error::Forked);
        }
        catch_unwind(AssertUnwindSafe(call)).unwrap_or(Err(Error::Panicked))
    }
}
