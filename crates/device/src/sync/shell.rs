//! What a sync needs of its platform: a clock, a disk and HTTP.

// A sync stays on the thread that began it, so its futures need not be `Send`.
#![allow(async_fn_in_trait)]

use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::Storage;
use driftwood_protocol::device::{Device as Core, DeviceError};

use super::SyncProgress;
use crate::{DiskError, Error};

/// A request sits in the socket's buffer long after it was "sent". Allow it the least rate that an edge takes.
pub const SLOW_LINK_BYTES_PER_S: f64 = 2_000.0;

pub(super) type Result<T, S> = std::result::Result<T, Error<<S as Shell>::DiskError>>;

/// The surroundings of one sync.
pub trait Shell {
    /// How its disk fails.
    type DiskError: DiskError;
    /// How it speaks HTTP.
    type Link: Link;

    /// A clock that never goes back. Every sync of a device counts from the same moment.
    fn now(&self) -> Duration;

    /// The time of day, unless the clock is before 1970.
    fn unix_ms(&self) -> Option<u64>;

    /// Waits for `time`. Returns false, as soon as it can, if the sync is to stop.
    async fn sleep(&self, time: Duration) -> bool;

    /// Whether the sync is to stop.
    fn is_stopped(&self) -> bool;

    /// Keeps the device's other syncs from making an attempt, until what it returns is dropped.
    fn take_turn(&self) -> impl Sized;

    /// The device's present token.
    fn token(&self) -> String;

    /// Makes a call that does not touch the disk.
    async fn with_core<T>(&self, call: impl FnOnce(&mut Core) -> T) -> Result<T, Self>;

    /// Makes `call`, and commits what it wrote, even if it failed.
    async fn transact<T>(
        &self,
        commit: Commit,
        call: impl FnOnce(&mut Core, &mut dyn Storage) -> std::result::Result<T, DeviceError>,
    ) -> Result<T, Self>;

    /// Called before each request that may carry writes. A failure keeps it from being sent.
    fn prepare_to_send(&self) -> Result<(), Self> {
        Ok(())
    }

    /// Called when a session has ended, which may have left the disk with room to give back.
    fn trim_disk(&self) {}

    /// Hears how far the sync has come.
    fn tell_progress(&self, _progress: SyncProgress) {}

    /// The connections of one attempt at `edge`, which are opened by its first requests. Each fails after
    /// this much `silence`, and the first to the edge if its handshakes are not over within `connect_within`.
    fn link(&self, edge: &str, silence: Duration, connect_within: Duration) -> Self::Link;

    /// The bytes on all of this sync's links so far.
    fn traffic(&self) -> Traffic;

    /// How its links have waited since this was last called.
    fn take_waits(&self) -> Waits;
}

/// How a transaction ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Commit {
    /// It is on disk, or it fails.
    Now,
    /// On a full disk it is held for the next commit.
    WhenThereIsRoom,
}

/// Counts of bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Sent.
    pub bytes_up: u64,
    /// Received.
    pub bytes_down: u64,
}

/// What tells a slow link from a dead edge.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    /// Some wait ran out.
    pub has_timed_out: bool,
    /// The longest that bytes have ended.
    pub longest: Duration,
}

/// The connections of one attempt. It follows no redirect.
pub trait Link {
    /// What it gets back.
    type Response: Response;

    /// Sends `request`, and waits for the head of the response. An error is the cause, in words.
    async fn send(&self, request: Request) -> std::result::Result<Self::Response, String>;

    /// Hangs up, and sends an untrusted `GET` without TLS on the same TCP connection. `None` if that cannot be done or fails.
    async fn get_after_tls(
        &self,
        _request: &Request,
        _silence: Duration,
    ) -> Option<Self::Response> {
        None
    }

    /// Closes the connection to the edge. The next request opens another, which allows this much `silence`.
    fn hang_up(&self, _silence: Duration) {}

    /// Something that is not an edge has answered, so the edge's name may have another address by now.
    fn doubt_address(&self) {}
}

/// An HTTP request.
#[derive(Debug)]
pub struct Request {
    /// Where it goes.
    pub url: String,
    /// Otherwise it carries no secret, is not believed, and shares no connection with those that are.
    pub is_trusted: bool,
    /// Each one's name and value.
    pub headers: Vec<(&'static str, String)>,
    /// With one it is a `POST`, and without a `GET`.
    pub body: Option<Bytes>,
    /// How long the whole head of the response may take, if that is bounded.
    pub head_within: Option<Duration>,
}

/// An HTTP response whose body is still to be read.
pub trait Response {
    /// Such as 200.
    fn status(&self) -> u16;

    /// The header of this name, which is in lower case.
    fn header(&self, name: &str) -> Option<&str>;

    /// Adds the body to `into`, as far as it arrives. Fails if it is cut, or is over `bytes_max`.
    async fn read_to_end(
        self,
        into: &mut Vec<u8>,
        bytes_max: u64,
    ) -> std::result::Result<(), String>;

    /// The body, which goes on arriving while its reader is busy.
    fn into_body(self) -> impl Body;
}

/// A body that is read as it arrives.
pub trait Body {
    /// What has arrived since the last call: at least a byte, for which it waits up to `patience`.
    async fn read(&mut self, patience: Duration) -> std::result::Result<Vec<u8>, Stall>;
}

/// Why no more of a body has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    /// The reader's patience has run out.
    TooSlow,
    /// It has ended, or its connection has broken or fallen silent.
    Ended,
}

/// Runs a sync whose shell blocks, and so never suspends it.
pub fn run_blocking<T>(sync: impl Future<Output = T>) -> T {
    match pin!(sync).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(outcome) => outcome,
        Poll::Pending => unreachable!("a shell that blocks has suspended its sync"),
    }
}
