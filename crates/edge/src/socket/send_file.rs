//! Sends a file in bursts that follow the link's speed.
//!
//! A burst is handed to the kernel once the last has nearly left. So a slow link holds little of the
//! kernel's memory, and a fast one costs few wake-ups (`journal/network-threads.md`). While
//! nearly all links are fast, a new one is taken to be, and gets a pack in one call (`journal/ticks.md`).
//!
//! Invariant: a socket with more than [`UNSENT_BYTES`] queued by one burst holds a share of a budget
//! and counts as waiting for its reader, so it is timed, and is reset if it is dropped.

use std::{
    fs::File,
    future::poll_fn,
    io,
    num::NonZero,
    ops::Range,
    os::unix::fs::FileExt,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use prometheus_client::metrics::counter::Counter;
use rustix::event::{PollFd, PollFlags, Timespec};
use socket2::SockRef;
use tokio::{
    io::{AsyncWriteExt, Interest},
    net::TcpStream,
};

use super::{
    Socket,
    listen::{UNSENT_BYTES, limit_unsent},
};
use crate::budget::Budget;

/// The bound on all bursts together that are larger than [`UNSENT_BYTES`].
const LARGE_BURSTS_BYTES: usize = 64 << 20;
/// A burst is what the link carries in this time.
const BURST_TIME: Duration = Duration::from_millis(50);
const BURST_BYTES_MIN: u32 = 32 << 10;
const BURST_BYTES_MAX: u32 = 2 << 20;
/// The buffers at both ends take this much at once, however slow the reader is.
const BUFFERED_BYTES: u64 = 192 << 10;
/// How much of a file is copied at a time, where the kernel cannot send it.
const COPY_BYTES: u64 = 32 << 10;

/// A download is fast if it takes no longer than this, and its bytes at that rate.
const FAST_START: Duration = Duration::from_millis(100);
const FAST_BYTES_PER_S: f64 = 10e6;
/// A slow download takes away the credit of so many fast ones, and a new link is trusted at so much credit.
const SLOW_DEBIT: u32 = 8;
const CREDIT_MAX: u32 = 64;

/// What the downloads of one edge share.
pub(crate) struct Bursts {
    large: Budget,
    credit: AtomicU32,
}

impl Default for Bursts {
    fn default() -> Self {
        Self { large: Budget::new(LARGE_BURSTS_BYTES), credit: 0.into() }
    }
}

impl Bursts {
    /// For a link of unknown speed. A part of the budget is kept for those that have shown theirs.
    fn first_bytes(&self) -> u32 {
        let is_trusted = self.credit.load(Relaxed) >= SLOW_DEBIT;
        if is_trusted && self.large.left() > LARGE_BURSTS_BYTES / 8 {
            BURST_BYTES_MAX
        } else {
            UNSENT_BYTES
        }
    }

    fn note_download(&self, bytes: u64, took: Duration) {
        let is_fast = took <= FAST_START + Duration::from_secs_f64(bytes as f64 / FAST_BYTES_PER_S);
        if bytes > 2 * BUFFERED_BYTES {
            self.credit.update(Relaxed, Relaxed, |credit| match is_fast {
                true => CREDIT_MAX.min(credit + 1),
                false => credit.saturating_sub(SLOW_DEBIT),
            });
        }
    }
}

impl Socket {
    /// Writes `range` of a file, and counts it in `sent`. Fails if the file ends before it.
    pub async fn send_file(
        &mut self,
        file: &File,
        range: Range<u64>,
        bursts: &Bursts,
        sent: &Counter,
    ) -> io::Result<()> {
        let (began, mut rest) = (Instant::now(), range.clone());
        while !rest.is_empty() {
            // Other systems' `sendfile` reports a partial write in another way.
            let bytes = if self.tcp().is_some() && cfg!(target_os = "linux") {
                let burst = match rest.start - range.start {
                    0 => bursts.first_bytes(),
                    sent_bytes => burst_bytes(sent_bytes, began.elapsed()),
                };
                self.send_burst(file, &rest, burst, &bursts.large, sent).await?
            } else {
                let mut chunk = vec![0; COPY_BYTES.min(rest.end - rest.start) as usize];
                file.read_exact_at(&mut chunk, rest.start)?;
                self.write_all(&chunk).await?;
                sent.inc_by(chunk.len() as u64);
                chunk.len()
            };
            rest.start += bytes as u64;
        }
        bursts.note_download(range.end - range.start, began.elapsed());
        Ok(())
    }

    /// Sends up to `burst` bytes of `rest`, and waits until the socket is ready for more.
    async fn send_burst(
        &mut self,
        file: &File,
        rest: &Range<u64>,
        burst: u32,
        large_bursts: &Budget,
        sent: &Counter,
    ) -> io::Result<usize> {
        let left = rest.end - rest.start;
        let wanted = left.min(burst.into()) as u32;
        let share = (wanted > UNSENT_BYTES).then(|| large_bursts.try_take(wanted as usize));
        let is_large = matches!(share, Some(Some(_)));
        let allowed = if is_large { wanted } else { wanted.min(UNSENT_BYTES) };
        let send = |tcp: &TcpStream| {
            let socket = SockRef::from(tcp);
            if is_large {
                limit_unsent(&socket, UNSENT_BYTES + allowed)?;
            }
            let outcome =
                socket.sendfile(file, rest.start as usize, NonZero::new(allowed as usize));
            if is_large {
                limit_unsent(&socket, UNSENT_BYTES)?;
            }
            outcome
        };
        let bytes = self.when_writable(send).await?;
        sent.inc_by(bytes as u64);
        if bytes == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        } else if is_large || (bytes as u64) < left {
            // Cheaper than a `sendfile` that fails, which first looks up sixteen pages.
            self.when_writable(|tcp| check_has_room(tcp).map(|()| 0)).await?;
        }
        Ok(bytes)
    }

    /// Repeats `write`, which says how many bytes it has sent, until it does not block.
    async fn when_writable(
        &mut self,
        write: impl Fn(&TcpStream) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let poll_write = |tcp: &TcpStream, cx: &mut Context| loop {
            ready!(tcp.poll_write_ready(cx))?;
            match tcp.try_io(Interest::WRITABLE, || write(tcp)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => return Poll::Ready(outcome),
            }
        };
        poll_fn(|cx| {
            let poll = poll_write(self.tcp().expect("the caller has checked"), cx);
            self.note_write(cx, poll)
        })
        .await
    }
}

/// The next burst, for a link that has taken `sent_bytes` in `elapsed`.
fn burst_bytes(sent_bytes: u64, elapsed: Duration) -> u32 {
    if sent_bytes <= BUFFERED_BYTES {
        return UNSENT_BYTES;
    }
    let bytes = (sent_bytes - BUFFERED_BYTES) as f64 * BURST_TIME.div_duration_f64(elapsed);
    (bytes as u32).clamp(BURST_BYTES_MIN, BURST_BYTES_MAX)
}

/// Would block while the socket has half of its limit unsent. One that has failed does not block.
fn check_has_room(tcp: &TcpStream) -> io::Result<()> {
    let poll =
        || rustix::event::poll(&mut [PollFd::new(tcp, PollFlags::OUT)], Some(&Timespec::default()));
    match rustix::io::retry_on_intr(poll)? {
        0 => Err(io::ErrorKind::WouldBlock.into()),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_link_that_has_shown_its_speed_gets_a_large_burst() {
        let burst = |kb: u64, ms| burst_bytes(kb << 10, Duration::from_millis(ms));
        assert_eq!(burst(192, 0), UNSENT_BYTES);
        assert_eq!(burst(256, 0), BURST_BYTES_MAX);
        // A second at 100, 10 and 1 Mbit/s.
        assert_eq!(burst(12_192, 1000), 600 << 10);
        assert!(burst(1250, 1000) <= UNSENT_BYTES);
        assert_eq!(burst(1250, 10_000), BURST_BYTES_MIN);
    }

    #[test]
    fn a_new_link_is_trusted_only_while_nearly_all_are_fast_and_the_budget_lasts() {
        let bursts = Bursts::default();
        let download = |ms| bursts.note_download(2 << 20, Duration::from_millis(ms));
        for _ in 0..100 {
            [50, 50, 50, 2000].into_iter().for_each(download);
            assert_eq!(bursts.first_bytes(), UNSENT_BYTES);
        }
        (0..SLOW_DEBIT).for_each(|_| download(50));
        assert_eq!(bursts.first_bytes(), BURST_BYTES_MAX);
        let _held = bursts.large.try_take(LARGE_BURSTS_BYTES / 8 * 7);
        assert_eq!(bursts.first_bytes(), UNSENT_BYTES);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_large_burst_is_charged_until_it_has_left_and_is_reset_with_its_socket() {
        use tokio::{io::AsyncReadExt, time::timeout};

        use crate::{readers::Readers, socket};

        let listener = socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        socket::prepare_for_clients(&listener).unwrap();
        let listener = socket::listen(listener).unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(b"GET").await.unwrap();
        let (stream, readers) = (socket::accept(&listener).await, Readers::default());
        let mut socket = Socket::new(Box::new(stream), <_>::default(), None, Duration::MAX)
            .read_by(readers.new_reader());
        let (file, all) = (tempfile::tempfile().unwrap(), 0..BURST_BYTES_MAX.into());
        file.set_len(all.end).unwrap();
        let (budget, sent) = (Budget::new(BURST_BYTES_MAX as usize), Counter::default());

        let used_up = Budget::new(0);
        let small = socket.send_burst(&file, &all, BURST_BYTES_MAX, &used_up, &sent);
        _ = timeout(Duration::from_millis(100), small).await;
        assert_eq!(sent.get(), u64::from(UNSENT_BYTES));

        let mut large = Box::pin(socket.send_burst(&file, &all, BURST_BYTES_MAX, &budget, &sent));
        while sent.get() == u64::from(UNSENT_BYTES) {
            assert!(timeout(Duration::from_millis(50), &mut large).await.is_err());
        }
        assert_eq!((budget.left(), readers.waiting()), (0, 1));
        drop(large);
        drop(socket);
        let error = client.read_to_end(&mut Vec::new()).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
    }
}
