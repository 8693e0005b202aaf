//! One connection over a slow link.
//!
//! What the server sends stays in the phone's socket until the link would have carried it, so the
//! socket's buffer is all that the phone's side holds. What the phone sends is held back for a whole
//! round trip. That stands for both ways: the phone cannot tell, since a server only ever answers.
//!
//! Only reading moves time on, so the phone must read while it waits for an answer.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep_until},
};

use super::{Direction, Link, Slow};

/// Bytes cross in chunks that take at most this long. A chunk arrives when its last byte would.
const CHUNK_S: f64 = 0.25;
/// The link does not stand still while the tool is late to read, up to this long.
const LATENESS_MAX: Duration = Duration::from_millis(250);

/// The phone's end.
pub(super) struct Paced {
    socket: TcpStream,
    link: Arc<Link>,
    cut_at: Instant,
    /// The first so many bytes in the socket, and when they arrive.
    incoming: Option<(Instant, usize)>,
    /// A chunk has just been read, so whatever the socket has now was waiting behind it.
    is_flowing: bool,
    /// Each chunk with the time when it goes to the server.
    outgoing: VecDeque<(Instant, Bytes)>,
    timer: Pin<Box<Sleep>>,
}

impl Paced {
    pub fn new(socket: TcpStream, link: Arc<Link>, cut_at: Instant) -> Self {
        let (outgoing, timer) = (VecDeque::new(), Box::pin(sleep_until(cut_at)));
        Self { socket, link, cut_at, incoming: None, is_flowing: false, outgoing, timer }
    }

    fn slow(&self) -> &Slow {
        self.link.slow.as_ref().expect("only a slow link is paced")
    }

    /// Puts the first of `bytes` on the link, no sooner than `earliest`. Gives how many, and when
    /// they will have crossed. It takes none that would cross after the cut.
    fn schedule(&self, way: &Direction, bytes: usize, earliest: Instant) -> (Instant, usize) {
        let mut free_at = way.free_at.lock();
        let begins_at = earliest.max(*free_at);
        let time_s = (self.cut_at - begins_at).as_secs_f64().min(CHUNK_S);
        let bytes = bytes.min((way.bytes_per_s * time_s).ceil() as usize);
        *free_at = (begins_at + way.time_of(bytes as u64)).min(self.cut_at).max(*free_at);
        (*free_at, bytes)
    }

    /// Looks for the next chunk in the socket. `false` if the server has closed it.
    fn poll_look(&mut self, context: &mut Context<'_>) -> Poll<io::Result<bool>> {
        let was_flowing = std::mem::take(&mut self.is_flowing);
        let count = || match rustix::io::ioctl_fionread(&self.socket)? {
            0 => Ok(rustix::net::recv(&self.socket, &mut [0], rustix::net::RecvFlags::PEEK)?.1),
            bytes => Ok(bytes as usize),
        };
        let waiting = loop {
            ready!(self.socket.poll_read_ready(context))?;
            match self.socket.try_io(Interest::READABLE, count) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                waiting => break waiting?,
            }
        };
        if waiting > 0 {
            let earliest = Instant::now() - if was_flowing { LATENESS_MAX } else { Duration::ZERO };
            self.incoming = Some(self.schedule(&self.slow().down, waiting, earliest));
        }
        Poll::Ready(Ok(waiting > 0))
    }

    /// Hands the server what is due. Gives when more will be, unless that is up to the server.
    fn send_due(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        while let Some((due_at, chunk)) = self.outgoing.front_mut() {
            if *due_at > Instant::now().min(self.cut_at) {
                return Some(*due_at);
            }
            match Pin::new(&mut self.socket).poll_write(context, chunk) {
                Poll::Pending => return None,
                Poll::Ready(Ok(bytes)) => {
                    self.link.meter.up.fetch_add(bytes as u64, Relaxed);
                    chunk.advance(bytes);
                }
                // What the server said before it closed must still arrive.
                Poll::Ready(Err(_)) => chunk.clear(),
            }
            self.outgoing.pop_front_if(|(_, chunk)| chunk.is_empty());
        }
        None
    }

    /// Waits until `at`, or the cut if that comes first. Fails once the link has been cut.
    fn poll_until(
        &mut self,
        context: &mut Context<'_>,
        at: Option<Instant>,
    ) -> Poll<io::Result<()>> {
        if self.cut_at <= Instant::now() {
            // Closing then resets the connection.
            self.socket.set_zero_linger()?;
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        let at = at.map_or(self.cut_at, |at| at.min(self.cut_at));
        if self.timer.deadline() != at {
            self.timer.as_mut().reset(at);
        }
        self.timer.as_mut().poll(context).map(Ok)
    }

    /// Waits until at most `bytes` are on their way to the server.
    fn poll_sent(&mut self, context: &mut Context<'_>, bytes: usize) -> Poll<io::Result<()>> {
        loop {
            let due_at = self.send_due(context);
            if self.outgoing.iter().map(|(_, chunk)| chunk.len()).sum::<usize>() <= bytes {
                return Poll::Ready(Ok(()));
            }
            ready!(self.poll_until(context, due_at))?;
        }
    }
}

impl AsyncRead for Paced {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            let due_at = self.send_due(context);
            if self.incoming.is_none() && self.poll_look(context)? == Poll::Ready(false) {
                return Poll::Ready(Ok(()));
            }
            // A chunk is empty if the link is full until the cut.
            let incoming = self.incoming.filter(|&(_, bytes)| bytes > 0);
            if let Some((at, bytes)) = incoming.filter(|&(at, _)| at <= Instant::now()) {
                let room = buffer.initialize_unfilled_to(bytes.min(buffer.remaining()));
                let (read, _) =
                    rustix::net::recv(&self.socket, room, rustix::net::RecvFlags::empty())?;
                buffer.advance(read);
                self.link.meter.down.fetch_add(read as u64, Relaxed);
                self.incoming = (read < bytes).then_some((at, bytes - read));
                self.is_flowing = true;
                return Poll::Ready(Ok(()));
            }
            let next_at = due_at.into_iter().chain(incoming.map(|(at, _)| at)).min();
            ready!(self.poll_until(context, next_at))?;
        }
    }
}

impl AsyncWrite for Paced {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Slow { up, round_trip, .. } = self.slow();
        let (window, round_trip) = (up.window_bytes(*round_trip), *round_trip);
        ready!(self.poll_sent(context, window / 2))?;
        let offered = bytes.len().min(window / 2);
        let (sent_at, taken) = self.schedule(&self.slow().up, offered, Instant::now());
        // What the link has no time for before the cut is lost with the connection.
        let (due_at, taken) = match taken {
            0 => (self.cut_at + LATENESS_MAX, offered),
            _ => (sent_at + round_trip, taken),
        };
        self.outgoing.push_back((due_at, Bytes::copy_from_slice(&bytes[..taken])));
        self.is_flowing = false;
        // The reader must hear of the new chunk, which it is to send.
        context.waker().wake_by_ref();
        Poll::Ready(Ok(taken))
    }

    /// To wait here would make each write pay a round trip of its own.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_sent(context, 0))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
