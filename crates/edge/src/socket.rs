//! A TCP stream that counts its bytes, and fails rather than wait for ever.
//!
//! It lies under TLS, so it counts what crosses the wire and sees progress within a record.

use std::{
    any::Any,
    fs::File,
    future::poll_fn,
    io::{self, IoSlice},
    net::SocketAddr,
    num::NonZero,
    ops::Range,
    os::unix::fs::FileExt,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use prometheus_client::metrics::counter::Counter;
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest, ReadBuf},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Sleep, sleep},
};

use crate::{
    network::Stream,
    readers::{Reader, Wait},
};

/// How much the kernel takes for a client beyond what the link has accepted. Left alone it takes
/// megabytes. A small send buffer would also limit what is in flight, and so the speed.
const UNSENT_BYTES: u32 = 64 << 10;
/// How much of a file is copied at a time, where the kernel cannot send it.
const COPY_BYTES: u64 = 32 << 10;

/// A connection to a client or to another edge.
pub(crate) struct Socket {
    stream: Box<dyn Stream>,
    wire: WireBytes,
    reading: Patience,
    writing: Patience,
    /// Only a client has one.
    reader: Option<Arc<Reader>>,
    wait: Option<Wait>,
    /// A read has found that the other end has closed.
    has_ended: bool,
}

/// Where sockets count their bytes.
#[derive(Clone, Default)]
pub(crate) struct WireBytes {
    pub received: Counter,
    pub sent: Counter,
}

/// How long one read or write may make no progress.
struct Patience {
    limit: Option<Duration>,
    stalled: Option<Pin<Box<Sleep>>>,
}

impl Socket {
    pub fn new(
        stream: Box<dyn Stream>,
        wire: WireBytes,
        read_limit: Option<Duration>,
        write_limit: Duration,
    ) -> Self {
        let patience = |limit| Patience { limit, stalled: None };
        let (reading, writing) = (patience(read_limit), patience(Some(write_limit)));
        Self { stream, wire, reading, writing, reader: None, wait: None, has_ended: false }
    }

    /// Tells `reader` whenever a write waits.
    pub fn read_by(mut self, reader: Arc<Reader>) -> Self {
        self.reader = Some(reader);
        self
    }

    /// Writes bytes that may wait for the next write, and so share a packet with it.
    pub async fn write_prefix(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        if let Some(tcp) = self.tcp()
            && let Ok(sent) = SockRef::from(tcp).send_with_flags(bytes, libc::MSG_MORE)
        {
            self.wire.sent.inc_by(sent as u64);
            bytes = &bytes[sent..];
        }
        self.write_all(bytes).await
    }

    /// Writes the start of `range`, and says how much. Fails if the file ends before it.
    pub async fn write_from_file(&mut self, file: &File, range: Range<u64>) -> io::Result<usize> {
        // Other systems' `sendfile` reports a partial write in another way.
        if self.tcp().is_none() || !cfg!(target_os = "linux") {
            let mut chunk = vec![0; COPY_BYTES.min(range.end - range.start) as usize];
            file.read_exact_at(&mut chunk, range.start)?;
            return self.write_all(&chunk).await.map(|()| chunk.len());
        }
        let sent = poll_fn(|cx| {
            let poll = poll_send_file(self.tcp().expect("it was just there"), cx, file, &range);
            self.note_write(cx, poll)
        });
        Some(sent.await?).filter(|&bytes| bytes > 0).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    /// The kernel's socket, unless a [`Network`](crate::network::Network) has come between.
    fn tcp(&self) -> Option<&TcpStream> {
        (&*self.stream as &dyn Any).downcast_ref()
    }

    fn note_write(
        &mut self,
        cx: &mut Context,
        poll: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        match poll {
            Poll::Ready(Ok(written)) => {
                self.wire.sent.inc_by(written as u64);
                self.wait = None;
            }
            Poll::Pending if self.wait.is_none() => {
                self.wait = self.reader.as_ref().map(Reader::begin_wait);
            }
            _ => {}
        }
        self.writing.watch(cx, poll)
    }
}

impl Drop for Socket {
    /// Resets a connection whose reply is cut off. After an ordinary close, the kernel would hold
    /// the unsent bytes for minutes.
    fn drop(&mut self) {
        if let (Some(tcp), Some(_)) = (self.tcp(), &self.wait) {
            drop(SockRef::from(tcp).set_linger(Some(Duration::ZERO)));
        }
    }
}

fn poll_send_file(
    tcp: &TcpStream,
    cx: &mut Context,
    file: &File,
    range: &Range<u64>,
) -> Poll<io::Result<usize>> {
    let (start, bytes) = (range.start as usize, NonZero::new((range.end - range.start) as usize));
    loop {
        ready!(tcp.poll_write_ready(cx))?;
        match tcp.try_io(Interest::WRITABLE, || SockRef::from(tcp).sendfile(file, start, bytes)) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            outcome => return Poll::Ready(outcome),
        }
    }
}

/// Bounds the kernel's memory for each connection that `listener` accepts from now on.
pub(crate) fn limit_unsent(listener: &TcpSocket) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(listener).set_tcp_notsent_lowat(UNSENT_BYTES)?;
    Ok(())
}

/// Takes an address. Connections to it are refused until [`listen`] is called.
pub(crate) fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    if address.is_ipv6() && address.ip().is_unspecified() {
        // IPv4 too, whatever the system's default is.
        socket2::SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.bind(address)?;
    Ok(socket)
}

/// Listens with a backlog that holds a burst of devices. Call it inside the runtime.
pub(crate) fn listen(socket: TcpSocket) -> io::Result<TcpListener> {
    socket.listen(4096)
}

/// The next connection. Failures, such as running out of descriptors, pass in time.
pub(crate) async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Fails if `work` takes longer than `limit`.
pub(crate) async fn within<T>(
    limit: Duration,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::time::timeout(limit, work).await?
}

impl Patience {
    fn watch<T>(&mut self, cx: &mut Context, poll: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if let (Poll::Pending, Some(limit)) = (&poll, self.limit) {
            ready!(self.stalled.get_or_insert_with(|| Box::pin(sleep(limit))).as_mut().poll(cx));
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        self.stalled = None;
        poll
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let poll = Pin::new(&mut self.stream).poll_read(cx, buffer);
        let read = buffer.filled().len() - before;
        self.wire.received.inc_by(read as u64);
        self.has_ended |= poll.is_ready() && read == 0 && buffer.remaining() > 0;
        self.reading.watch(cx, poll)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        // TLS would say goodbye, and the other end's kernel would answer with a reset.
        if self.has_ended {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let poll = Pin::new(&mut self.stream).poll_write_vectored(cx, slices);
        self.note_write(cx, poll)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
