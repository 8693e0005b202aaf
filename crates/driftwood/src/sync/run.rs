//! One sync: attempts at one edge after another, until the writes are safe and the views current.
//!
//! Each reply is committed before the next request is built, so an attempt that fails loses only
//! the request in flight.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use driftwood_protocol::Storage;
use driftwood_protocol::device::{Outcome, Session};
use ureq::tls::TlsConfig;

use super::backoff::Backoff;
use super::connection::{self, Connection};
use super::edges::{self, Edges};
use super::meter::Meter;
use super::neighbourhood::Neighbourhood;
use super::signal::{Call, Signal};
use crate::device::lock;
use crate::{Device, DeviceError, Error, Retry};

/// How a sync ended, if any edge served it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct SyncReport {
    /// The URL of the edge that served it.
    pub edge: String,
    /// Every write made before the sync is safe. If not, the edge has them but is cut off, or some
    /// are in doubt. After that no sync is safe until the next write, and then this speaks of the
    /// writes since.
    pub safe: bool,
    /// How many of all the device's writes are [in doubt](crate::Stage::InDoubt). Syncing again
    /// does not change them.
    pub in_doubt: u64,
    /// Every subscription is as current as the edge's. If not, the edge is catching up, or cannot yet
    /// tell whether something that the device has is lost; or see `denied`.
    pub current: bool,
    /// Why no edge would make the device current: its role is unknown, or may not read a subscription.
    pub denied: Option<String>,
    /// How many times an edge was tried.
    pub attempts: u32,
    /// Bytes sent, with TLS and HTTP, in all attempts.
    pub bytes_up: u64,
    /// Bytes received, likewise.
    pub bytes_down: u64,
}

/// How far a sync has come. It is told before each request.
#[derive(Clone, Copy, Debug)]
pub struct SyncProgress<'a> {
    /// The URL of the edge that is being tried.
    pub edge: &'a str,
    /// Which attempt this is, from 1.
    pub attempt: u32,
    /// How many updates are still to be sent to it.
    pub unsent: u64,
    /// Bytes sent so far.
    pub bytes_up: u64,
    /// Bytes received so far.
    pub bytes_down: u64,
}

/// How a device reaches its cluster.
pub(crate) struct Network {
    tls: TlsConfig,
    pub(super) retry: Retry,
    edges: Mutex<Edges>,
    /// Held for an attempt: two at once would only fetch the same pieces twice.
    turn: Mutex<()>,
}

struct Run<'a> {
    device: &'a Device,
    signal: &'a Signal,
    on_progress: &'a mut dyn FnMut(SyncProgress),
    meter: Meter,
    attempts: u32,
}

impl Network {
    pub(crate) fn new(edges: Vec<String>, ca_pem: &str, retry: Retry) -> Result<Self, Error> {
        let (tls, edges) = (connection::trusting(ca_pem)?, Mutex::new(Edges::new(edges)?));
        Ok(Self { tls, retry, edges, turn: Mutex::new(()) })
    }

    /// Has the device learn of edges, starting from what it has learned before.
    pub(crate) fn learn_from(&self, disk: &mut dyn Storage) {
        lock(&self.edges).learn(Neighbourhood::load(disk));
    }
}

impl Device {
    /// Hands over the writes, and brings the subscriptions up to date.
    ///
    /// Tries other edges until the writes are safe or in doubt and the views current, or
    /// [`Retry::patience`] runs out. Then it reports the last attempt that an edge served, or fails if none did.
    /// Other threads read and write meanwhile.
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

    /// Makes one attempt at the edge with this URL, and tries no other.
    pub fn sync_at(&self, edge: &str) -> Result<SyncReport, Error> {
        let edge = edges::checked_url(edge)?;
        let (signal, mut on_progress) = (Signal::default(), |_: SyncProgress| {});
        let mut run = Run::new(self, &signal, &mut on_progress);
        run.attempt(edge).map(|outcome| run.report(edge.into(), outcome))
    }

    /// Replaces [`Config::edges`](crate::Config::edges). The next sync starts at the first.
    pub fn set_edges(&self, edges: impl IntoIterator<Item: Into<String>>) -> Result<(), Error> {
        lock(&self.network().edges).configure(edges.into_iter().map(Into::into).collect())
    }

    pub(super) fn sync_until_stopped(
        &self,
        signal: &Signal,
        on_progress: &mut dyn FnMut(SyncProgress),
    ) -> Result<SyncReport, Error> {
        Run::new(self, signal, on_progress).fail_over()
    }
}

impl<'a> Run<'a> {
    fn new(
        device: &'a Device,
        signal: &'a Signal,
        on_progress: &'a mut dyn FnMut(SyncProgress),
    ) -> Self {
        Self { device, signal, on_progress, meter: Meter::default(), attempts: 0 }
    }

    fn fail_over(&mut self) -> Result<SyncReport, Error> {
        let Network { retry, edges, .. } = self.device.network();
        let started = Instant::now();
        let mut backoff = Backoff::new(retry.backoff_first, retry.backoff_max);
        let (mut served, mut failure) = (None, None);
        loop {
            let (edge, asked) = lock(edges).current()?;
            let wait = if self.attempts == 0 { asked } else { asked.max(backoff.next_wait()) };
            let has_time = wait <= retry.patience.saturating_sub(started.elapsed());
            if !has_time || !self.signal.sleep(wait, Call::Stop) {
                let (cause, retry_after) = ("it asked for a pause".into(), Some(asked));
                let failure = failure.unwrap_or(Error::Unavailable { edge, cause, retry_after });
                return served.map(|(edge, outcome)| self.report(edge, outcome)).ok_or(failure);
            }
            match self.attempt(&edge) {
                Ok(outcome) if outcome.settled && (outcome.current || outcome.denied) => {
                    if outcome.stranded {
                        lock(edges).leave(&edge, None);
                    }
                    return Ok(self.report(edge, outcome));
                }
                Ok(outcome) => {
                    lock(edges).leave(&edge, None);
                    served = Some((edge, outcome));
                }
                Err(error @ Error::Unavailable { retry_after, .. }) => {
                    tracing::debug!(%error, "trying another edge");
                    lock(edges).leave(&edge, retry_after);
                    failure = Some(error);
                }
                // Most likely every edge would refuse. In case not, start elsewhere next time.
                Err(error @ (Error::Refused { .. } | Error::Unauthorized { .. })) => {
                    lock(edges).leave(&edge, None);
                    return Err(error);
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn attempt(&mut self, edge: &str) -> Result<Outcome, Error> {
        let (device, network) = (self.device, self.device.network());
        let _turn = lock(&network.turn);
        self.attempts += 1;
        let connection = Connection::new(edge, &network.tls, network.retry.silence, &self.meter);
        let session = device.state().core()?.begin_sync();
        let outcome = self.converse(&connection, edge, session);
        if connection.turned_uploads_down() {
            // The writes must wait, but the views need not. The caller hears of the first failure.
            let session = device.state().core()?.begin_download();
            if let Err(error) = self.converse(&connection, edge, session) {
                tracing::debug!(%error, "cannot download either");
            }
        }
        let is_outdated = lock(&network.edges).is_older_than(connection.revision.get());
        if is_outdated
            && outcome.is_ok()
            && let Err(error) = self.learn_edges(&connection)
        {
            tracing::debug!(%error, "cannot learn the cluster's edges");
        }
        outcome
    }

    fn learn_edges(&self, connection: &Connection) -> Result<(), Error> {
        let token = self.device.state().token.text.clone();
        let learned = connection.ask_for_edges(&token)?;
        lock(&self.device.network().edges).learn(learned.clone());
        self.device.transact(|_, disk| {
            learned.save(disk);
            Ok(())
        })
    }

    fn converse(
        &mut self,
        connection: &Connection,
        edge: &str,
        mut session: Session,
    ) -> Result<Outcome, Error> {
        let device = self.device;
        while !self.signal.is_stopped() {
            (self.on_progress)(SyncProgress {
                edge,
                attempt: self.attempts,
                unsent: session.unsent(),
                bytes_up: self.meter.bytes_up(),
                bytes_down: self.meter.bytes_down(),
            });
            let exchange = device.transact(|core, disk| core.request(disk, &session))?;
            let token = device.state().token.text.clone();
            let reply = connection.send(&token, &exchange.request)?;
            match device.transact(|core, disk| {
                core.receive(now_ms(), disk, &mut session, &exchange, &reply)
            }) {
                Err(Error::Device(
                    cause @ (DeviceError::WrongReply | DeviceError::Download(_)),
                )) => {
                    return Err(connection.unavailable(cause));
                }
                Err(Error::Device(cause @ DeviceError::OtherApp)) => {
                    return Err(Error::Refused { edge: edge.into(), message: cause.to_string() });
                }
                received => received?,
            }
            if let Some(outcome) = session.outcome() {
                device.state().trim_disk();
                return Ok(outcome);
            }
        }
        Err(connection.unavailable("syncing was stopped"))
    }

    fn report(&self, edge: String, outcome: Outcome) -> SyncReport {
        let Outcome { safe, in_doubt, current, denied, .. } = outcome;
        let denial = denied.then(|| self.device.state().core().ok()?.denial()).flatten();
        let denied = denial.map(|denial| denial.to_string());
        let (bytes_up, bytes_down) = (self.meter.bytes_up(), self.meter.bytes_down());
        let attempts = self.attempts;
        SyncReport { edge, safe, in_doubt, current, denied, attempts, bytes_up, bytes_down }
    }
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO).as_millis() as u64
}
