//! Fetching the pack that a reply has named: from a cache, or else from the edge.
//!
//! The core checks each part against a hash that came over TLS, so a source can waste only time.
//! Parts are committed as they arrive, and a link that drops costs only the bytes in flight.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use driftwood_protocol::device::{DeviceError, Session};
use driftwood_protocol::download::{DownloadError, PackId};

use super::connection::{Connection, Failure};
use super::network::lock;
use super::run::Run;
use super::sources::Source;
use super::{Backoff, Body, Commit, Response, SLOW_LINK_BYTES_PER_S, Shell, Stall, shell};
use crate::Error;

/// For how long a link that has dropped is waited for, before the sync starts again at another edge.
const OUTAGE_MAX: Duration = Duration::from_secs(2);
const RECONNECT_WAIT_FIRST: Duration = Duration::from_millis(50);
const RECONNECT_WAIT_MAX: Duration = Duration::from_millis(200);

/// A cache that is slower is left, or it could hold a sync for ever by trickling. The edge's plain HTTP
/// need only keep up with the slowest link, and over TLS there is no floor.
const CACHE_BYTES_PER_S_MIN: f64 = 16_000.0;

/// A part that is larger has a record which it could not split.
const LARGE_PART_BYTES: usize = 128 << 10;

/// The download of one pack.
pub(super) struct Transfer<'a, 'r, S: Shell> {
    run: &'a mut Run<'r, S>,
    connection: &'a Connection<'a, S>,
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
    part_began: Duration,
    last_byte_at: Duration,
}

impl<'a, 'r, S: Shell> Transfer<'a, 'r, S> {
    /// `None` if the session has no pack to fetch.
    pub(super) fn begin(
        run: &'a mut Run<'r, S>,
        connection: &'a Connection<'a, S>,
        session: &'a mut Session,
    ) -> Option<Self> {
        let (id, offset) = session.fetch().map(|fetch| (fetch.id(), fetch.range().start))?;
        let (network, now) = (run.network, run.shell.now());
        let sources = lock(&network.sources).in_order(connection.cache(), network.platform, now);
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
    pub(super) async fn finish(mut self) -> shell::Result<(), S> {
        let mut is_unfit = vec![false; self.sources.len()];
        let mut backoff = Backoff::new(RECONNECT_WAIT_FIRST, RECONNECT_WAIT_MAX);
        let mut place = 0;
        loop {
            let is_last = place + 1 == self.sources.len();
            let failure = match is_unfit[place] {
                true => Failure::Unfit,
                false => match self.take_from(place).await {
                    Ok(()) => return Ok(()),
                    Err(failure) => failure,
                },
            };
            let may_wait = self.since(self.last_byte_at) < OUTAGE_MAX;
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
                    self.run.network.shuns_packs.fetch_or(is_large, Relaxed);
                    return Err(error);
                }
            };
            let wait = match next > place {
                true => Duration::ZERO,
                false => backoff.next_wait(&mut *lock(&self.run.network.rng)),
            };
            if !self.run.shell.sleep(wait).await {
                return Err(self.connection.stopped());
            }
            place = next;
        }
    }

    /// One GET for the rest of the pack.
    async fn take_from(&mut self, place: usize) -> Result<(), Failure<S>> {
        let held = if self.sender == Some(place) { self.held.len() } else { 0 };
        let from = self.offset + held as u64;
        let response = self.connection.get(&self.sources[place], self.id, from).await?;
        if self.sources[place] != Source::Tls {
            // Most syncs end with the pack, and an idle connection costs the edge memory meanwhile.
            self.connection.hang_up();
        }
        let mut body = response.into_body();
        while let Some(part_bytes) = self.part_bytes() {
            if self.run.shell.is_stopped() {
                return Err(Failure::Fatal(self.connection.stopped()));
            }
            // A source can keep its connection busy with HTTP's framing, and never send a byte of the pack.
            let is_trusted = self.sources[place] == Source::Tls;
            let patience =
                if is_trusted { Duration::MAX } else { self.time_for(place, part_bytes) };
            // Whatever arrived during the last commit shares the next.
            let arrived = body.read(patience).await.map_err(|stall| match stall {
                Stall::TooSlow => Failure::Unfit,
                Stall::Ended => {
                    Failure::Broken(self.connection.unavailable("a pack was cut short"))
                }
            })?;
            self.last_byte_at = self.run.shell.now();
            if self.sender.replace(place) != Some(place) {
                (self.held, self.part_began) = (Vec::new(), self.last_byte_at);
            }
            self.held.extend(arrived);
            if self.held.len() >= part_bytes {
                self.commit_parts(place).await?;
            } else if !is_trusted && self.since(self.part_began) > patience {
                return Err(Failure::Unfit);
            }
        }
        Ok(())
    }

    fn since(&self, moment: Duration) -> Duration {
        self.run.shell.now() - moment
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
    async fn commit_parts(&mut self, place: usize) -> Result<(), Failure<S>> {
        let (shell, start) = (self.run.shell, self.offset);
        let received = shell.transact(Commit::Now, |core, disk| {
            while let Some(length) = self.part_bytes() {
                let Some(part) = self.held[(self.offset - start) as usize..].get(..length) else {
                    break;
                };
                core.receive_part(self.connection.unix_ms(), disk, self.session, part)?;
                self.offset += length as u64;
            }
            Ok(())
        });
        let received = received.await;
        self.held.drain(..(self.offset - start) as usize);
        self.part_began = self.run.shell.now();
        if self.offset > start {
            // The link works, so the earlier sources failed by themselves.
            lock(&self.run.network.sources).avoid(&self.sources[..place], self.part_began);
            self.run.has_advanced = true;
        }
        self.run.tell_progress(self.connection, self.session);
        // The commit and the application's callback took time that was no outage.
        self.last_byte_at = self.run.shell.now();
        match received {
            Err(Error::Device(DeviceError::Download(DownloadError::WrongPart))) => {
                Err(Failure::Unfit)
            }
            received => self.run.blame_edge(self.connection, received).map_err(Failure::Fatal),
        }
    }
}
