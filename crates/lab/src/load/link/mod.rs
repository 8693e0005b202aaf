//! A sync's link: the way from one phone to the edges. It may be slow, and may keep dropping.
//!
//! Invariant: every connection of the sync shares the link's rate, no byte arrives sooner than that
//! rate allows, and no answer sooner than a round trip after its request. A connection holds at most
//! a round trip's bytes plus 64 KB on the phone's side, so the sender feels the rest.
//! Cost: a slow connection wakes its reader once for each 30 KB or more.

mod address;
mod paced;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, sleep, sleep_until},
};
use tokio_util::{
    either::Either,
    io::{InspectReader, InspectWriter},
    task::AbortOnDropHandle,
};

use self::paced::Paced;
use super::timing::Stopwatch;
use crate::workload::{Cuts, PlannedLink};

/// What a phone may buffer beyond a round trip's bytes.
const SPARE_BYTES: f64 = 64_000.0;
/// Bounds a link that has a round trip but no rate.
const WINDOW_BYTES_MAX: f64 = 4e6;
const RELAY_BYTES: usize = 32 << 10;

/// What a sync's connections go through. The default is as fast as loopback, and only counts.
#[derive(Default)]
pub struct Link {
    /// What has crossed it.
    pub meter: Meter,
    /// Where the sync's time has gone.
    pub watch: Stopwatch,
    /// Whether an edge has said to come back later.
    pub was_refused: AtomicBool,
    /// Set when the head of a successful reply arrives.
    pub was_answered: AtomicBool,
    slow: Option<Slow>,
}

/// Bytes that crossed some sockets, TLS included.
#[derive(Debug, Default)]
pub struct Meter {
    /// Received.
    pub down: AtomicU64,
    /// Sent.
    pub up: AtomicU64,
    /// Of those received, the bytes of packs that a cache served without asking an edge.
    pub cached: AtomicU64,
    /// Of those received, the bytes of packs that came without TLS.
    pub packs: AtomicU64,
}

/// The phone's end of a connection.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// An HTTP proxy on loopback, which puts all of one real phone's connections on its sync's link.
pub struct Relay {
    url: String,
    link: Arc<Mutex<Arc<Link>>>,
    _listener: AbortOnDropHandle<()>,
}

struct Slow {
    round_trip: Duration,
    down: Direction,
    up: Direction,
    began: Instant,
    cuts: Mutex<Cuts>,
}

struct Direction {
    bytes_per_s: f64,
    /// When the last byte that any connection has handed over will have been sent.
    free_at: Mutex<Instant>,
}

impl Link {
    /// A link that is up now, and as `planned`.
    pub fn new(planned: Option<PlannedLink>) -> Arc<Self> {
        let began = Instant::now();
        let direction = |bytes_per_s| Direction { bytes_per_s, free_at: Mutex::new(began) };
        let slow = planned.map(|planned| Slow {
            round_trip: Duration::from_secs_f64(planned.round_trip_s),
            down: direction(planned.down_bytes_per_s),
            up: direction(planned.up_bytes_per_s()),
            began,
            cuts: Mutex::new(planned.cuts()),
        });
        Arc::new(Self { slow, ..Self::default() })
    }

    /// Four round trips, plus the bytes so far at the link's rates. `None` if that is no time.
    pub fn own_time(&self) -> Option<Duration> {
        let Slow { round_trip, down, up, .. } = self.slow.as_ref()?;
        let Meter { down: down_bytes, up: up_bytes, .. } = &self.meter;
        let moving = down.time_of(down_bytes.load(Relaxed)) + up.time_of(up_bytes.load(Relaxed));
        Some(4 * *round_trip + moving).filter(|time| !time.is_zero())
    }

    /// Counts the bytes of a real phone that has no relay, as its library reports them.
    pub fn count(&self, down_bytes: u64, up_bytes: u64) {
        self.meter.down.fetch_add(down_bytes, Relaxed);
        self.meter.up.fetch_add(up_bytes, Relaxed);
    }

    /// Returns when nothing has crossed for `silence`, counted from now at the earliest.
    pub async fn silent_for(&self, silence: Duration) {
        sleep(silence).await;
        let Some(Slow { round_trip, down, up, .. }) = &self.slow else { return };
        loop {
            let sent_at = Instant::max(*down.free_at.lock(), *up.free_at.lock());
            let deadline = sent_at + *round_trip + silence;
            if deadline <= Instant::now() {
                return;
            }
            sleep_until(deadline).await;
        }
    }

    /// Opens a TCP connection. It fails at once while the link is down, as on a phone with no signal.
    pub async fn open(self: &Arc<Self>, address: &str) -> io::Result<impl Stream + use<>> {
        let Some(slow) = &self.slow else {
            let socket = TcpStream::connect(address::resolve(address).await?).await?;
            socket.set_nodelay(true)?;
            let (down, up) = (self.clone(), self.clone());
            let socket = InspectWriter::new(socket, move |sent: &[u8]| {
                up.meter.up.fetch_add(sent.len() as u64, Relaxed);
            });
            return Ok(Either::Left(InspectReader::new(socket, move |received: &[u8]| {
                down.meter.down.fetch_add(received.len() as u64, Relaxed);
            })));
        };
        let (server, cut_at) = slow.connect(address).await?;
        Ok(Either::Right(Paced::new(server, self.clone(), cut_at)))
    }

    /// Serves a `CONNECT` request. The request and its answer do not cross the link.
    async fn tunnel(self: Arc<Self>, phone: &mut TcpStream) -> io::Result<()> {
        phone.set_nodelay(true)?;
        // The phone sends nothing more until it is answered, so this reads only the head.
        let mut head = BufReader::new(&mut *phone).lines();
        let request = head.next_line().await?.unwrap_or_default();
        while head.next_line().await?.is_some_and(|line| !line.is_empty()) {}
        let address = request.strip_prefix("CONNECT ").and_then(|rest| rest.split(' ').next());
        let address = address.ok_or(io::ErrorKind::InvalidData)?;
        let mut server = self.open(address).await?;
        phone.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
        tokio::io::copy_bidirectional_with_sizes(phone, &mut server, RELAY_BYTES, RELAY_BYTES)
            .await?;
        Ok(())
    }
}

impl Relay {
    pub fn start() -> io::Result<Self> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        listener.set_nonblocking(true)?;
        let url = format!("http://{}", listener.local_addr()?);
        let (listener, link) =
            (TcpListener::from_std(listener)?, Arc::<Mutex<Arc<Link>>>::default());
        let current = link.clone();
        let accept = async move {
            loop {
                let Ok((mut phone, _)) = listener.accept().await else {
                    // The tool is out of files, until some sync ends.
                    sleep(Duration::from_millis(10)).await;
                    continue;
                };
                let link = current.lock().clone();
                tokio::spawn(async move {
                    if link.tunnel(&mut phone).await.is_err() {
                        // Closing then resets the connection.
                        _ = phone.set_zero_linger();
                    }
                });
            }
        };
        Ok(Self { url, link, _listener: AbortOnDropHandle::new(tokio::spawn(accept)) })
    }

    /// For the library's `Config::proxy`.
    pub fn url(&self) -> String {
        self.url.clone()
    }

    /// Puts the connections that the phone opens from now on on `link`.
    pub fn switch_to(&self, link: &Arc<Link>) {
        *self.link.lock() = link.clone();
    }
}

impl Slow {
    /// Gives the connection, and when the link will next drop.
    async fn connect(&self, address: &str) -> io::Result<(TcpStream, Instant)> {
        let up = self.cuts.lock().up_around(self.began.elapsed());
        let cut_at = self.began + up.ok_or(io::ErrorKind::NetworkDown)?.end;
        let shaken_at = Instant::now() + self.round_trip;
        sleep_until(shaken_at.min(cut_at)).await;
        if cut_at <= shaken_at {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        let address = address::resolve(address).await?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if self.down.bytes_per_s.is_finite() {
            // Before connecting, since the handshake already announces a window. Linux doubles it.
            socket.set_recv_buffer_size(self.down.window_bytes(self.round_trip) as u32 / 2)?;
        }
        let socket = socket.connect(address).await?;
        socket.set_nodelay(true)?;
        Ok((socket, cut_at))
    }
}

impl Direction {
    fn time_of(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s)
    }

    /// The most that one connection may have on its way.
    fn window_bytes(&self, round_trip: Duration) -> usize {
        (self.bytes_per_s * round_trip.as_secs_f64() + SPARE_BYTES).min(WINDOW_BYTES_MAX) as usize
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    /// Far more than any buffer on the way holds.
    const ENDLESS: u64 = 1 << 30;

    fn link(down_bytes_per_s: f64, round_trip_s: f64, cut_every_s: f64) -> Arc<Link> {
        Link::new(Some(PlannedLink { down_bytes_per_s, round_trip_s, cut_every_s, seed: 1 }))
    }

    /// A server that reads `asked` bytes from each connection, and then sends `answered`.
    async fn server(asked: usize, answered: u64) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                tokio::spawn(async move {
                    socket.read_exact(&mut vec![0; asked]).await?;
                    tokio::io::copy(&mut tokio::io::repeat(7).take(answered), &mut socket).await
                });
            }
        });
        address
    }

    #[tokio::test]
    async fn connections_share_the_rate_and_pay_the_round_trips() {
        let (address, link) = (server(10_000, 100_000).await, link(400_000.0, 0.2, 0.0));
        let began = Instant::now();
        let exchange = async || {
            let (mut stream, mut answer) = (link.open(&address).await.unwrap(), Vec::new());
            stream.write_all(&[1; 10_000]).await.unwrap();
            stream.read_to_end(&mut answer).await.unwrap();
            assert_eq!(answer, [7; 100_000]);
        };
        tokio::join!(exchange(), exchange());
        // TCP's handshake and the exchange, the first request, and both answers.
        assert!(began.elapsed().as_secs_f64() >= 2.0 * 0.2 + 0.1 + 0.5);
        assert_eq!(link.own_time().unwrap().as_millis(), 4 * 200 + 200 + 500);
    }

    #[tokio::test]
    async fn a_phone_that_stops_reading_holds_a_round_trips_bytes_and_64_kb() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_send_buffer_size(4096).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, link) = (socket.local_addr().unwrap().to_string(), link(1e6, 0.05, 0.0));
        let listener = socket.listen(1).unwrap();
        let (socket, cut_at) = link.slow.as_ref().unwrap().connect(&address).await.unwrap();
        let phones_socket = rustix::io::dup(&socket).unwrap();
        let _phone = Paced::new(socket, link, cut_at);
        let (mut server, mut sent) = (listener.accept().await.unwrap().0, 0);
        let patience = Duration::from_millis(500);
        while let Ok(written) = tokio::time::timeout(patience, server.write(&[0; 1000])).await {
            sent += written.unwrap();
        }
        // The rest is in the server's own socket, which may overshoot its size by a packet of 64 KB.
        let held = rustix::io::ioctl_fionread(phones_socket).unwrap() as usize;
        assert!(held <= 50_000 + 64_000, "the phone holds {held} of {sent} bytes");
        assert!(sent - held <= 2 * 4096 + (64 << 10), "{sent} were sent, and {held} are held");
    }

    #[tokio::test]
    async fn a_cut_resets_a_real_phones_connection() {
        let (address, relay) = (server(0, ENDLESS).await, Relay::start().unwrap());
        relay.switch_to(&link(100_000.0, 0.0, 0.3));
        let mut phone = TcpStream::connect(&relay.url()["http://".len()..]).await.unwrap();
        phone.write_all(format!("CONNECT {address} HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
        let ended = phone.read_to_end(&mut Vec::new()).await;
        assert_eq!(ended.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }

    #[tokio::test]
    async fn a_cut_lets_no_more_through_than_the_rate_allowed_before_it() {
        let (address, link) = (server(0, ENDLESS).await, link(100_000.0, 0.0, 0.3));
        let up_for = link.slow.as_ref().unwrap().cuts.lock().up_around(Duration::ZERO).unwrap().end;
        let (mut phone, mut received) = (link.open(&address).await.unwrap(), Vec::new());
        let ended = phone.read_to_end(&mut received).await;
        assert_eq!(ended.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
        assert!(received.len() as f64 <= 100_000.0 * up_for.as_secs_f64() + 1.0);
        assert_eq!(link.meter.down.load(Relaxed), received.len() as u64);
    }

    #[tokio::test]
    async fn a_slow_link_is_silent_only_after_its_last_byte() {
        let link = link(1000.0, 0.0, 0.0);
        let mut phone = link.open(&server(100, 0).await).await.unwrap();
        let arrives_at = Instant::now() + Duration::from_millis(100);
        phone.write_all(&[0; 100]).await.unwrap();
        link.silent_for(Duration::from_millis(10)).await;
        assert!(Instant::now() > arrives_at);
    }
}
