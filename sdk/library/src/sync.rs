//! The one thread that syncs, and how applications hear from it.
//!
//! Invariant: syncs are numbered as they begin, and one covers all the writes of those before it. So
//! only the latest outcome is kept, and any number of requests share a sync: nothing queues.

use std::{sync::Arc, time::Duration};

use driftwood::{BackgroundSync, Error};
use parking_lot::Mutex;

use crate::{bell::Bell, error::Result};

/// How a sync ended, if any edge served it.
#[derive(Clone, Copy, uniffi::Record)]
#[repr(C)]
pub struct SyncReport {
    /// Every earlier write is on two edges' disks. If not, the edge is cut off, or some are in doubt,
    /// waiting or refused.
    pub safe: bool,
    /// Every subscription is as current as the edge's. If not, the edge may be behind, or see below.
    pub current: bool,
    /// Syncing again will not make it current: the token's role is unknown to the cluster, or may
    /// not read something that the device has subscribed to.
    pub denied: bool,
    /// A view has outgrown its room at the edges. It keeps its last rows until an operator sees to that.
    pub suspended: bool,
    /// Bytes sent, with TLS and HTTP.
    pub bytes_up: u64,
    /// Bytes received, likewise.
    pub bytes_down: u64,
    /// How many of all the device's writes may not be counted, as after a seal, a clone or a restore.
    pub in_doubt: u64,
    /// How many writes an edge has declined for now. Later ones go on without them.
    pub waiting: u64,
    /// How many writes are refused for good, and not yet discarded.
    pub refused: u64,
}

/// The outcomes of a device's syncs. A slow reader is given only the latest.
#[derive(uniffi::Object)]
pub struct SyncWatch {
    board: Arc<Board>,
    /// The number of the first sync that is still of interest.
    wanted: Mutex<u64>,
    /// What `first` has taken.
    first: Mutex<Option<Result<SyncReport>>>,
}

pub(crate) struct Syncer {
    device: driftwood::Device,
    interval: Option<Duration>,
    /// Without an interval, it is started by the first request.
    thread: Mutex<Option<BackgroundSync>>,
    board: Arc<Board>,
}

struct Board {
    /// The process that has the thread. A fork of it has not, and must not wait for its locks.
    process: u32,
    latest: Mutex<Latest>,
    posted: Bell,
}

#[derive(Default)]
struct Latest {
    number: u64,
    outcome: Option<Result<SyncReport>>,
    is_closed: bool,
}

#[uniffi::export]
impl SyncWatch {
    /// The next sync's report or error, if it ends within `timeout_ms`.
    pub fn poll(&self, timeout_ms: u32) -> Result<Option<SyncReport>> {
        self.board.posted.wait(timeout_ms, || self.take())
    }

    /// Waits until `poll` would give something, or for `timeout_ms`. It takes nothing.
    pub fn wait(&self, timeout_ms: u32) {
        _ = self.board.posted.wait(timeout_ms, || Ok(self.has_news().then_some(())));
    }

    /// As `poll`, but once it has given an outcome it gives the same again, to any caller.
    pub fn first(&self, timeout_ms: u32) -> Result<Option<SyncReport>> {
        self.board.posted.wait(timeout_ms, || {
            if self.board.is_forked() {
                return Err(Error::Forked.into());
            }
            let mut first = self.first.lock();
            if first.is_none() {
                *first = self.take().transpose();
            }
            first.clone().transpose()
        })
    }

    /// The next sync's report or error.
    pub async fn next(&self) -> Result<SyncReport> {
        self.board.posted.until(|| self.take()).await
    }
}

impl SyncWatch {
    fn has_news(&self) -> bool {
        self.board.is_forked() || {
            let (wanted, latest) = (self.wanted.lock(), self.board.latest.lock());
            latest.number >= *wanted || latest.is_closed
        }
    }

    fn take(&self) -> Result<Option<SyncReport>> {
        if self.board.is_forked() {
            return Err(Error::Forked.into());
        }
        let (mut wanted, latest) = (self.wanted.lock(), self.board.latest.lock());
        if latest.number < *wanted {
            return if latest.is_closed { Err(Error::Closed.into()) } else { Ok(None) };
        }
        *wanted = latest.number + 1;
        latest.outcome.clone().transpose()
    }
}

impl Syncer {
    pub fn new(device: driftwood::Device, interval: Option<Duration>) -> Self {
        let (latest, posted) = Default::default();
        let board = Arc::new(Board { process: std::process::id(), latest, posted });
        let syncer = Self { device, interval, thread: Mutex::new(None), board };
        syncer.hurry();
        syncer
    }

    /// Has a sync begin as soon as it can, and watches from that one on.
    pub fn ask(&self) -> SyncWatch {
        if self.board.is_forked() {
            return self.watch_from(0);
        }
        let mut thread = self.thread.lock();
        let number = match &*thread {
            Some(running) => running.wake(),
            None if self.board.latest.lock().is_closed => u64::MAX,
            None => {
                *thread = Some(self.start());
                1
            }
        };
        self.watch_from(number)
    }

    /// Brings the next sync forward, if the device syncs unasked.
    pub fn hurry(&self) {
        if self.interval.is_some() {
            self.ask();
        }
    }

    pub fn watch(&self) -> SyncWatch {
        self.watch_from(self.board.latest.lock().number + 1)
    }

    /// Ends every watch. It does not wait for the request in flight.
    pub fn stop(&self) {
        if self.board.is_forked() {
            return;
        }
        self.board.latest.lock().is_closed = true;
        if let Some(running) = self.thread.lock().take() {
            running.stop();
        }
        self.board.posted.ring();
    }

    fn start(&self) -> BackgroundSync {
        let board = self.board.clone();
        self.device.sync_in_background(self.interval.unwrap_or(Duration::MAX), move |outcome| {
            board.post(outcome.map(SyncReport::from).map_err(Into::into));
        })
    }

    fn watch_from(&self, number: u64) -> SyncWatch {
        SyncWatch { board: self.board.clone(), wanted: Mutex::new(number), first: Mutex::new(None) }
    }
}

impl Board {
    fn is_forked(&self) -> bool {
        self.process != std::process::id()
    }

    fn post(&self, outcome: Result<SyncReport>) {
        let mut latest = self.latest.lock();
        (latest.number, latest.outcome) = (latest.number + 1, Some(outcome));
        drop(latest);
        self.posted.ring();
    }
}

impl From<driftwood::SyncReport> for SyncReport {
    fn from(report: driftwood::SyncReport) -> Self {
        let suspended = report.suspended.is_some();
        let driftwood::SyncReport {
            safe,
            current,
            denied,
            bytes_up,
            bytes_down,
            in_doubt,
            waiting,
            refused,
            ..
        } = report;
        Self {
            safe,
            current,
            denied: denied.is_some(),
            suspended,
            bytes_up,
            bytes_down,
            in_doubt,
            waiting,
            refused,
        }
    }
}
