//! Fetching the pack that a reply has named: from a cache, or else from the edge.
//!
//! The core checks each part against a hash that came over TLS, so a source can waste only time.
//! Parts are committed as they arrive, and a link that drops costs only the bytes in flight.

use std::io::Read;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{io, thread};

use driftwood_protocol::device::Session;
use driftwood_protocol::download::{DownloadError, PackId};

use driftwood_dial::Backoff;

use super::connection::{Connection, Failure};
use super::meter::SLOW_LINK_BYTES_PER_S;
use super::run::{Run, now_ms};
use super::signal::Call;
use super::sources::Source;
use crate::device::lock;
use crate::{DeviceError, Error};

/// For how long a link that has dropped is waited for, before the sync starts again at another edge.
const OUTAGE_MAX: Duration = Duration::from_secs(2);
const RECONNECT_WAIT_FIRST: Duration = Duration::from_millis(50);
const RECONNECT_WAIT_MAX: Duration = Duration::from_millis(200);

/// A cache that is slower is left, or it could hold a sync for ever by trickling. The edge's plain HTTP
/// need only keep up with the slowest link, and over TLS there is no floor.
const CACHE_BYTES_PER_S_MIN: f64 = 16_000.0;

/// A part that is larger has a record which it could not split.
const LARGE_PART_BYTES: usize = 128 << 10;

/// While a commit is under way, up to this many reads of up to this size wait for the next.
const WAITING_READS_MAX: usize = 16;
const READ_BYTES: usize = 16 << 10;

/// The download of one pack.
pub(super) struct Transfer<'a, 'r> {
    run: &'a mut Run<'r>,
    connection: &'a Connection<'a>,
    session: &'a mut Session,
    id: PackId,
    /// Where the next part begins in the pack.
    offset: u64,
    sources: Vec<Source>,
    /// The source that last sent anything, as a place in `sources`.
    sender: Option<usize>,
    /// What `sender` has sent from `offset` on. No other source adds to it, so that a wrong part is
    /// blamed on the right one.
    held: Vec<u8>,
    /// When `sender` began on the next part.
    part_began: Instant,
    last_byte_at: Instant,
}

impl<'a, 'r> Transfer<'a, 'r> {
    /// `None` if the session has no pack to fetch.
    pub(super) fn begin(
        run: &'a mut Run<'r>,
        connection: &'a Connection<'a>,
        session: &'a mut Session,
    ) -> Option<Self> {
        let (id, offset) = session.fetch().map(|fetch| (fetch.id(), fetch.range().start))?;
        let now = Instant::now();
        let sources = lock(&run.device.network().sources).in_order(connection.cache(), now);
        let (sender, held, part_began, last_byte_at) = (None, Vec::new(), now, now);
        Some(Self {
            run,
            connection,
            session,
            id,
            offset,
            sources,
            sender,
            held,
            part_began,
            last_byte_at,
        })
    }

    /// Takes the whole pack, or gives it up if no source has it. Fails if the edge cannot be reached.
    pub(super) fn finish(mut self) -> Result<(), Error> {
        let mut is_unfit = vec![false; self.sources.len()];
        let mut backoff = Backoff::new(RECONNECT_WAIT_FIRST, RECONNECT_WAIT_MAX);
        let mut place = 0;
        loop {
            let is_last = place + 1 == self.sources.len();
            let failure = match is_unfit[place] {
                true => Failure::Unfit,
                false => match self.take_from(place) {
                    Ok(()) => return Ok(()),
                    Err(failure) => failure,
                },
            };
            let may_wait = self.last_byte_at.elapsed() < OUTAGE_MAX;
            let next = match failure {
                Failure::Fatal(error) => return Err(error),
                Failure::Unfit if is_last => {
                    self.session.give_up_pack();
                    return Ok(());
                }
                Failure::Unfit => {
                    is_unfit[place] = true;
                    place + 1
                }
                // A source that was working is not to blame for a link that drops.
                Failure::Broken(_) if may_wait && self.sender == Some(place) => place,
                Failure::Broken(_) if !is_last => place + 1,
                // Nothing answers, so it is the link: when that is back, any source may work.
                Failure::Broken(_) if may_wait => 0,
                Failure::Broken(error) => {
                    let is_large = self.part_bytes().is_some_and(|it| it > LARGE_PART_BYTES);
                    self.run.device.network().shuns_packs.fetch_or(is_large, Relaxed);
                    return Err(error);
                }
            };
            let wait = if next > place { Duration::ZERO } else { backoff.next_wait() };
            if !self.run.signal.sleep(wait, Call::Stop) {
                return Err(self.connection.stopped());
            }
            place = next;
        }
    }

    /// One GET for the rest of the pack.
    fn take_from(&mut self, place: usize) -> Result<(), Failure> {
        let held = if self.sender == Some(place) { self.held.len() } else { 0 };
        let body = self.connection.get(&self.sources[place], self.id, self.offset + held as u64)?;
        if self.sources[place] != Source::Tls {
            // Most syncs end with the pack, and an idle connection costs the edge memory meanwhile.
            self.connection.hang_up();
        }
        let reads = read_ahead(body);
        while let Some(part_bytes) = self.part_bytes() {
            if self.run.signal.is_stopped() {
                return Err(Failure::Fatal(self.connection.stopped()));
            }
            // A source can keep its connection busy with HTTP's framing, and never send a byte of the pack.
            let is_trusted = self.sources[place] == Source::Tls;
            let patience =
                if is_trusted { Duration::MAX } else { self.time_for(place, part_bytes) };
            let first = reads.recv_timeout(patience).map_err(|error| match error {
                RecvTimeoutError::Timeout => Failure::Unfit,
                RecvTimeoutError::Disconnected => {
                    Failure::Broken(self.connection.unavailable("a pack was cut short"))
                }
            })?;
            self.last_byte_at = Instant::now();
            if self.sender.replace(place) != Some(place) {
                (self.held, self.part_began) = (Vec::new(), self.last_byte_at);
            }
            // Whatever arrived during the last commit shares the next.
            let arrived = [first].into_iter().chain(reads.try_iter().take(WAITING_READS_MAX));
            arrived.for_each(|read| self.held.extend(read));
            if self.held.len() >= part_bytes {
                self.commit_parts(place)?;
            } else if !is_trusted && self.part_began.elapsed() > patience {
                return Err(Failure::Unfit);
            }
        }
        Ok(())
    }

    /// The length of this pack's next part. The session may have gone on to another pack.
    fn part_bytes(&self) -> Option<usize> {
        let fetch = self.session.fetch()?;
        fetch.part_bytes().filter(|_| (fetch.id(), fetch.range().start) == (self.id, self.offset))
    }

    /// How long an untrusted source may take over a part.
    fn time_for(&self, place: usize, part_bytes: usize) -> Duration {
        let is_cache = matches!(self.sources[place], Source::Cache(_));
        let rate = if is_cache { CACHE_BYTES_PER_S_MIN } else { SLOW_LINK_BYTES_PER_S };
        self.connection.silence().saturating_add(Duration::from_secs_f64(part_bytes as f64 / rate))
    }

    /// Gives the core every whole part that is held, in one transaction.
    fn commit_parts(&mut self, place: usize) -> Result<(), Failure> {
        let (device, start) = (self.run.device, self.offset);
        let received = device.transact(|core, disk| {
            while let Some(length) = self.part_bytes() {
                let Some(part) = self.held[(self.offset - start) as usize..].get(..length) else {
                    break;
                };
                core.receive_part(now_ms(), disk, self.session, part)?;
                self.offset += length as u64;
            }
            Ok(())
        });
        self.held.drain(..(self.offset - start) as usize);
        self.part_began = Instant::now();
        if self.offset > start {
            // The link works, so the earlier sources failed by themselves.
            lock(&device.network().sources).avoid(&self.sources[..place], self.part_began);
            self.run.has_advanced = true;
        }
        self.run.tell_progress(self.connection, self.session);
        // The commit and the application's callback took time that was no outage.
        self.last_byte_at = Instant::now();
        match received {
            Err(Error::Device(DeviceError::Download(DownloadError::WrongPart))) => {
                Err(Failure::Unfit)
            }
            received => self.run.blame_edge(self.connection, received).map_err(Failure::Fatal),
        }
    }
}

/// Reads `body` on a thread of its own, so that the link keeps moving during a commit. The channel
/// closes when the body ends or breaks. The thread ends then, or at its first read that nobody wants.
fn read_ahead(mut body: impl Read + Send + 'static) -> Receiver<Vec<u8>> {
    let (sender, reads) = mpsc::sync_channel(WAITING_READS_MAX);
    thread::spawn(move || {
        let mut buffer = vec![0; READ_BYTES];
        loop {
            match body.read(&mut buffer) {
                Ok(length) if length > 0 && sender.send(buffer[..length].to_vec()).is_ok() => {}
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                _ => return,
            }
        }
    });
    reads
}
