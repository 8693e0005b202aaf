//! How a light phone fetches a pack: from the cache, then from the edge as plain HTTP, then over TLS.
//!
//! It chooses sources and waits as the device library does (`sync/packs.rs` there), but does not
//! remember from one pack to the next which sources have failed.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use driftwood_protocol::download::Fetch;
use hyper::{StatusCode, Uri, body::Incoming};

use super::{Attempt, SILENCE, Setback};
use crate::load::{
    https::{CallError, Connection, Patience, broken},
    model::Wrong,
    plain::PlainGet,
    run::Run,
};

/// For how long a link that has dropped is waited for, before the sync starts again at another edge.
const OUTAGE_MAX: Duration = Duration::from_secs(2);
const RECONNECT_WAIT_FIRST: Duration = Duration::from_millis(50);
const RECONNECT_WAIT_MAX: Duration = Duration::from_millis(200);

/// Room for a few parts. With more, it would not stay in a core's cache.
const HELD_BYTES: usize = 256 << 10;

/// The download of one pack.
pub(super) struct Transfer<'a, Take> {
    run: &'a Run,
    attempt: &'a Attempt<'a>,
    /// The sync's own connection.
    tls: &'a mut Connection,
    fetch: &'a mut Fetch,
    /// Takes the next part, and says whether it was the right one.
    take: Take,
    /// The source that last sent anything.
    sender: Option<Source<'a>>,
    /// What `sender` has sent of the next part.
    held: Vec<u8>,
    last_byte_at: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source<'a> {
    Cache(&'a Uri),
    Plain,
    Tls,
}

/// The rest of a pack, as it comes.
enum Body<'a> {
    Tls(&'a Connection, Incoming),
    Plain(PlainGet),
}

/// Why a GET did not bring the rest of the pack.
enum Failure {
    /// The source answers, but not with the pack.
    Unfit,
    Broken(CallError),
    /// It ends the attempt.
    Fatal(Setback),
}

impl<'a, Take: FnMut(&mut Fetch, &[u8]) -> Result<bool, Wrong>> Transfer<'a, Take> {
    pub fn new(
        run: &'a Run,
        attempt: &'a Attempt<'a>,
        tls: &'a mut Connection,
        fetch: &'a mut Fetch,
        take: Take,
    ) -> Self {
        let (sender, held, last_byte_at) = (None, Vec::new(), Instant::now());
        Self { run, attempt, tls, fetch, take, sender, held, last_byte_at }
    }

    /// Takes the whole pack, and says so. `false` if no source has it.
    pub async fn finish(mut self, cache: Option<&'a Uri>) -> Result<bool, Setback> {
        let mut sources = Vec::from_iter(cache.map(Source::Cache));
        sources.extend([Source::Plain, Source::Tls]);
        let (mut place, mut wait) = (0, RECONNECT_WAIT_FIRST);
        loop {
            let source = sources[place];
            let error = match self.take_from(source).await {
                Ok(()) => return Ok(true),
                Err(Failure::Fatal(setback)) => return Err(setback),
                Err(Failure::Broken(error)) => error,
                Err(Failure::Unfit) => {
                    self.run.score.retry("source without the pack");
                    sources.remove(place);
                    if source == Source::Tls {
                        return Ok(false);
                    }
                    continue;
                }
            };
            let may_wait = self.last_byte_at.elapsed() < OUTAGE_MAX;
            // A source that was working is not to blame for a link that drops.
            if !(may_wait && self.sender == Some(source)) {
                place = (place + 1) % sources.len();
                if source != Source::Tls {
                    continue;
                }
            }
            if !may_wait {
                return Err(error.into());
            }
            tokio::time::sleep(wait.mul_f64(rand::random_range(0.5..1.0))).await;
            wait = (2 * wait).min(RECONNECT_WAIT_MAX);
        }
    }

    /// One GET, for the rest of the pack.
    async fn take_from(&mut self, source: Source<'a>) -> Result<(), Failure> {
        let Self { run, attempt, fetch, held, .. } = self;
        let is_resumed = self.sender == Some(source);
        let from = fetch.range().start + if is_resumed { held.len() as u64 } else { 0 };
        let (address, folder) = match source {
            Source::Cache(url) => {
                let host = url.host().filter(|_| url.scheme_str() == Some("http"));
                let (host, port) = (host.ok_or(Failure::Unfit)?, url.port_u16().unwrap_or(80));
                (format!("{host}:{port}"), url.path().trim_end_matches('/'))
            }
            _ => (run.cluster.folder().file().edges[attempt.edge].client.clone(), "/v1/packs"),
        };
        let path = format!("{folder}/{}", fetch.id());
        let (status, is_hit, mut body) = if source == Source::Tls {
            attempt.reconnect(run, self.tls).await?;
            let response = self.tls.get_from(&path, from).await?;
            // To give up the pack would only ask more of an edge that is busy.
            if response.status() == StatusCode::SERVICE_UNAVAILABLE {
                return Err(Failure::Fatal(self.tls.refusal(response).await?.into()));
            }
            (response.status(), false, Body::Tls(self.tls, response.into_body()))
        } else {
            let (socket, patience) = if source == Source::Plain
                && let Some(left) = self.tls.leave_tls().await
            {
                left
            } else {
                // Most syncs end with the pack, and an idle connection costs the edge memory meanwhile.
                self.tls.hang_up();
                let patience = Patience { silence: SILENCE, link: attempt.link.clone() };
                (Box::new(patience.open(&address).await?) as _, patience)
            };
            let answer = PlainGet::send(socket, patience, &address, &path, from).await?;
            (answer.status, answer.is_cache_hit, Body::Plain(answer))
        };
        if status != if from == 0 { StatusCode::OK } else { StatusCode::PARTIAL_CONTENT } {
            return Err(Failure::Unfit);
        }
        held.reserve_exact(HELD_BYTES.saturating_sub(held.len()));
        while fetch.part_bytes().is_some() {
            let before = held.len();
            body.read_onto(held).await?;
            let count = (held.len() - before) as u64;
            self.last_byte_at = Instant::now();
            // No source adds to another's bytes, so that a wrong part is blamed on the right one.
            let is_new = self.sender.replace(source) != Some(source);
            let mut rest = &held[if is_new { before } else { 0 }..];
            if source != Source::Tls {
                attempt.link.meter.packs.fetch_add(count, Relaxed);
            }
            if is_hit {
                attempt.link.meter.cached.fetch_add(count, Relaxed);
            }
            while let Some(part) = fetch.part_bytes().and_then(|length| rest.split_off(..length)) {
                if !(self.take)(fetch, part).map_err(|wrong| Failure::Fatal(wrong.into()))? {
                    return Err(source.blame(fetch));
                }
            }
            let taken = held.len() - rest.len();
            held.drain(..taken);
        }
        Ok(())
    }
}

impl Body<'_> {
    /// Appends the next bytes. A pack's end is known from its parts, so the body must not end first.
    async fn read_onto(&mut self, bytes: &mut Vec<u8>) -> Result<(), CallError> {
        let has_read = match self {
            Self::Tls(connection, body) => {
                connection.next_chunk(body).await?.map(|it| bytes.extend_from_slice(&it)).is_some()
            }
            Self::Plain(answer) => answer.read_onto(bytes).await? > 0,
        };
        if has_read { Ok(()) } else { Err(broken("a pack was cut short")) }
    }
}

impl Source<'_> {
    /// A cache may lie, at the cost of time. An edge that does has a bug, though a real phone would go on.
    fn blame(self, fetch: &Fetch) -> Failure {
        if let Self::Cache(_) = self {
            return Failure::Unfit;
        }
        let (id, offset) = (fetch.id(), fetch.range().start);
        Failure::Fatal(
            Wrong(format!("the payloads or rows at {offset} in pack {id} fail their hash")).into(),
        )
    }
}

impl From<CallError> for Failure {
    fn from(error: CallError) -> Self {
        Self::Broken(error)
    }
}
