//! A TCP stream that counts its bytes, and fails rather than wait for ever.
//!
//! It lies under TLS, so it counts what crosses the wire and sees progress within a record.

mod listen;
mod send_file;

use std::{
    any::Any,
    io::{self, IoSlice},
    mem::MaybeUninit,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
pub(crate) use listen::{accept, bind, listen, prepare_for_clients};
use prometheus_client::metrics::counter::Counter;
pub(crate) use send_file::Bursts;
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
    time::{Sleep, sleep},
};

use crate::{
    network::Stream,
    readers::{Reader, Wait},
};

/// How much one system call reads. TLS asks for 4 KB at a time.
const READ_AHEAD_BYTES: usize = 32 << 10;

/// A connection to a client or to another edge.
pub(crate) struct Socket {
    stream: Box<dyn Stream>,
    wire: WireBytes,
    reading: Patience,
    writing: Patience,
    /// Only a client has one.
    reader: Option<Arc<Reader>>,
    wait: Option<Wait>,
    /// Read from the stream, and not yet asked for. It holds no memory while it is empty.
    read_ahead: Bytes,
    /// A read has found that the other end has closed.
    has_ended: bool,
    pause: Pause,
}

/// Lets one protocol follow another on the same connection.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pause {
    Never,
    /// At a read that begins with these bytes.
    Before(&'static [u8]),
    /// That read is in `read_ahead`.
    Reached,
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
        Self {
            stream,
            wire,
            reading,
            writing,
            reader: None,
            wait: None,
            read_ahead: Bytes::new(),
            has_ended: false,
            pause: Pause::Never,
        }
    }

    /// Lets a read make no progress for so long, counted from now.
    pub fn set_read_limit(&mut self, limit: Option<Duration>) {
        self.reading = Patience { limit, stalled: None };
    }

    /// Tells `reader` whenever a write waits.
    pub fn read_by(mut self, reader: Arc<Reader>) -> Self {
        self.reader = Some(reader);
        self
    }

    /// Makes the socket seem closed, in both directions, once a read begins with `marker`.
    pub fn pause_before(mut self, marker: &'static [u8]) -> Self {
        self.pause = Pause::Before(marker);
        self
    }

    /// Whether it has met the marker of [`Self::pause_before`].
    pub fn is_paused(&self) -> bool {
        self.pause == Pause::Reached
    }

    /// Ends a pause. The next read begins with the marker.
    pub fn resume(mut self) -> Self {
        self.pause = Pause::Never;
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
        if self.is_paused() {
            return Poll::Ready(Ok(()));
        } else if self.read_ahead.is_empty() {
            let mut space = [MaybeUninit::uninit(); READ_AHEAD_BYTES];
            let mut space = ReadBuf::uninit(&mut space);
            let poll = Pin::new(&mut self.stream).poll_read(cx, &mut space);
            let read = space.filled();
            self.has_ended |= poll.is_ready() && read.is_empty();
            ready!(self.reading.watch(cx, poll))?;
            self.wire.received.inc_by(read.len() as u64);
            if matches!(self.pause, Pause::Before(marker) if read.starts_with(marker)) {
                self.pause = Pause::Reached;
            }
            let room = if self.is_paused() { 0 } else { buffer.remaining() };
            let (asked, ahead) = read.split_at(read.len().min(room));
            buffer.put_slice(asked);
            self.read_ahead = Bytes::copy_from_slice(ahead);
        } else if self.read_ahead.len() <= buffer.remaining() {
            buffer.put_slice(&std::mem::take(&mut self.read_ahead));
        } else {
            let asked = buffer.remaining();
            buffer.put_slice(&self.read_ahead[..asked]);
            self.read_ahead.advance(asked);
        }
        Poll::Ready(Ok(()))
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
        if self.has_ended || self.is_paused() {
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
        if self.is_paused() {
            return Poll::Ready(Ok(()));
        }
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
