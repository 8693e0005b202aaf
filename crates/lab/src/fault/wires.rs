//! A bad network, as a program sees it through TCP: bytes come late or not yet, never wrong.
//!
//! Each of an edge's connections passes through a relay inside its process. A lost packet holds up
//! all behind it until it is sent again. A cut is a black hole: nothing crosses, not even a close,
//! and no connection opens. The edge that dials a link relays both its directions, as only it knows
//! both ends. Cost: two more copies of each byte, and at most 2 MB in flight each way.

use std::{io, path::PathBuf, pin::pin, sync::Arc, time::Duration};

use driftwood_edge::network::{CONNECT_LIMIT, Dialling, Direct, Network, Stream};
use driftwood_protocol::EdgeId;
use futures_util::future::{Either, select};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::mpsc,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{Conditions, dials::Dials};

/// What one Ethernet packet holds.
const PACKET_BYTES: usize = 1448;
const CHUNK_BYTES: usize = 64 << 10;
/// Most lanes carry little, and get a large buffer only after filling a small one.
const SMALL_CHUNK_BYTES: usize = 512;
const CHUNKS_IN_FLIGHT: usize = 32;
/// Linux's first timeouts, for data and for a new connection. Each doubles, up to the last.
const RESEND_AFTER: Duration = Duration::from_millis(200);
const RECONNECT_AFTER: Duration = Duration::from_secs(1);
const RESEND_AFTER_MAX: Duration = Duration::from_secs(120);
/// A loss is noticed without a timeout if this many packets follow it.
const FAST_RESEND_PACKETS: usize = 3;
/// How long one direction may go on after the other has ended.
const LINGER: Duration = Duration::from_secs(60);

/// One edge's network.
#[derive(Debug)]
pub struct Wires {
    /// Holds the memory folder of each edge's machine, named for its seat.
    machines: PathBuf,
    own: Arc<Dials>,
}

/// One direction of a connection. An end that is `None` is a client, which no fault hits.
#[derive(Clone)]
struct Lane {
    from: Option<Arc<Dials>>,
    to: Option<Arc<Dials>>,
}

impl Wires {
    /// For the edge in `seat`. The memory of the machine in seat N is the folder `machines`/N.
    pub fn new(machines: PathBuf, seat: EdgeId) -> io::Result<Self> {
        Ok(Self { own: Dials::open(&machines.join(seat.0.to_string()))?.into(), machines })
    }
}

impl Network for Wires {
    fn dial<'a>(&'a self, edge: EdgeId, address: &'a str) -> Dialling<'a> {
        Box::pin(async move {
            let other = Dials::open(&self.machines.join(edge.0.to_string()))?;
            let out = Lane { from: Some(self.own.clone()), to: Some(other.into()) };
            tokio::time::timeout(CONNECT_LIMIT, shake_hands(&out)).await?;
            let (near, far) = tokio::io::duplex(CHUNK_BYTES);
            tokio::spawn(relay(far, Direct.dial(edge, address).await?, out));
            Ok(Box::new(near) as _)
        })
    }

    fn admit_client(&self, socket: Box<dyn Stream>) -> Box<dyn Stream> {
        let out = Lane { from: Some(self.own.clone()), to: None };
        let (near, far) = tokio::io::duplex(CHUNK_BYTES);
        tokio::spawn(async move {
            shake_hands(&out).await;
            relay(far, socket, out).await;
        });
        Box::new(near)
    }
}

/// Waits until a packet has gone each way.
async fn shake_hands(out: &Lane) {
    let (back, mut wait) = (out.reversed(), RECONNECT_AFTER);
    while [out, &back].iter().any(|lane| !lane.is_open() || lane.loses_packet()) {
        back_off(&mut wait).await;
    }
    hold_until(Instant::now() + out.delay() + back.delay()).await;
}

async fn relay(edge: impl Stream, socket: impl Stream, out: Lane) {
    let ((from_edge, to_edge), (from_socket, to_socket)) =
        (tokio::io::split(edge), tokio::io::split(socket));
    let back = pin!(out.reversed().carry(from_socket, to_edge));
    _ = match select(pin!(out.carry(from_edge, to_socket)), back).await {
        Either::Left((_, other)) => timeout(LINGER, other).await,
        Either::Right((_, other)) => timeout(LINGER, other).await,
    };
}

impl Lane {
    /// Carries bytes, in order, and then their end.
    async fn carry(self, mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) {
        let (wire, mut in_flight) = mpsc::channel(CHUNKS_IN_FLIGHT);
        let send = async {
            let (wire, mut room_bytes) = (wire, SMALL_CHUNK_BYTES);
            loop {
                let mut chunk = Vec::with_capacity(room_bytes);
                let length = from.read_buf(&mut chunk).await.unwrap_or(0);
                let more_follow = length == room_bytes;
                room_bytes = if more_follow { CHUNK_BYTES } else { SMALL_CHUNK_BYTES };
                let arrival = Instant::now() + self.transit(length, more_follow);
                if wire.send((arrival, chunk)).await.is_err() || length == 0 {
                    return io::Result::Ok(());
                }
            }
        };
        let deliver = async {
            while let Some((arrival, chunk)) = in_flight.recv().await {
                hold_until(arrival).await;
                let mut wait = RESEND_AFTER;
                while !self.is_open() {
                    back_off(&mut wait).await;
                }
                to.write_all(&chunk).await?;
            }
            to.shutdown().await
        };
        // A write fails when the other end has gone, and the other lane tells of that.
        _ = tokio::try_join!(send, deliver);
    }

    /// How long until the last of a chunk's packets has arrived.
    fn transit(&self, length: usize, more_follow: bool) -> Duration {
        let Conditions { packet_loss, packet_delay_ms, .. } = self.sender();
        if packet_loss == 0.0 && packet_delay_ms == 0.0 {
            return Duration::ZERO;
        }
        let one = |following: usize| {
            let (mut lost_for, mut wait) = (Duration::ZERO, RESEND_AFTER);
            if (more_follow || following >= FAST_RESEND_PACKETS) && packet_loss < 1.0 {
                if !self.loses_packet() {
                    return self.delay();
                }
                lost_for = self.delay() + self.reversed().delay();
            }
            while wait < RESEND_AFTER_MAX && self.loses_packet() {
                (lost_for, wait) = (lost_for + wait, 2 * wait);
            }
            lost_for + self.delay()
        };
        (0..length.div_ceil(PACKET_BYTES).max(1)).map(one).max().unwrap_or_default()
    }

    fn is_open(&self) -> bool {
        let ends = self.from.as_ref().zip(self.to.as_ref());
        ends.is_none_or(|(from, to)| from.conditions().reaches(&to.conditions()))
    }

    fn loses_packet(&self) -> bool {
        rand::random::<f64>() < self.sender().packet_loss
    }

    fn delay(&self) -> Duration {
        let delay_ms = self.sender().packet_delay_ms * rand::random_range(0.5..1.5);
        Duration::from_secs_f64(delay_ms / 1000.0)
    }

    fn sender(&self) -> Conditions {
        self.from.as_ref().map(|dials| dials.conditions()).unwrap_or_default()
    }

    fn reversed(&self) -> Self {
        Self { from: self.to.clone(), to: self.from.clone() }
    }
}

async fn back_off(wait: &mut Duration) {
    sleep(*wait).await;
    *wait = RESEND_AFTER_MAX.min(2 * *wait);
}

/// A timer, even one that is due, can take a millisecond.
async fn hold_until(time: Instant) {
    if Instant::now() < time {
        sleep_until(time).await;
    }
}
