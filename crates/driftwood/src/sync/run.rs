//! One sync: attempts at one edge after another, until the writes are safe and the views current.
//!
//! Each reply is committed before the next request is built, and each part of a pack as it arrives,
//! so an attempt that fails loses only what was in flight.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use driftwood_dial::{Backoff, Reached};
use driftwood_protocol::batch_pieces::{self, Sending};
use driftwood_protocol::device::{Exchange, Outcome, Session};
use driftwood_protocol::{Coverage, Remnant, Storage, SyncRequest};
use driftwood_store::Term;

use super::connection::{Answer, Connection, InPieces, Settings};
use super::edges::{self, Edges};
use super::meter::Meter;
use super::neighbourhood::Neighbourhood;
use super::packs::Transfer;
use super::signal::{Call, Signal};
use super::sources::Sources;
use crate::device::lock;
use crate::state::Commit;
use crate::{Config, Device, DeviceError, Error, Retry, StoreError};

/// A reply with this many bytes of pieces is a step of a large download.
const LARGE_REPLY_BYTES: usize = 32 << 10;

/// A request that fails after this many bytes is sent again in smaller batches.
const LARGE_REQUEST_BYTES: u64 = 32 << 10;

/// Edges nearly always agree on which views are suspended, so a sync ends once it is told so this often.
const SUSPENSIONS_MAX: u32 = 3;

/// One edge's refusal may be its own fault, as with a wrong clock. After this many, a sync tries one
/// edge more, so that an expired token does not cost a round of the whole cluster.
const REFUSALS_BELIEVED: usize = 2;

/// Once a sync has had to give up so many interrupted sessions, or has ended one, answers to questions no longer prolong it.
const SESSIONS_GIVEN_UP_MAX: u32 = 3;

/// How a sync ended, if any edge served it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct SyncReport {
    /// The URL of the edge that served it.
    pub edge: String,
    /// Every write made before the sync is safe. If not, the edge has them but is cut off, or some
    /// are in doubt. After that no sync is safe until the application has [discarded](Device::discard) those.
    pub safe: bool,
    /// How many of all the device's writes are [in doubt](crate::Stage::InDoubt). Syncing again
    /// does not change them.
    pub in_doubt: u64,
    /// How many writes the edge has declined for now. Later ones go on without them, and each sync
    /// offers them again. See [`Device::undelivered`].
    #[serde(skip_serializing_if = "is_zero")]
    pub waiting: u64,
    /// How many writes are [refused for good](crate::Stage::Refused). No sync is safe until the application
    /// has [discarded](Device::discard) them.
    #[serde(skip_serializing_if = "is_zero")]
    pub refused: u64,
    /// The writes are not safe because this ledger has lost all its disks. They wait
    /// until an operator seals it. None is lost meanwhile.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub short_ledger: Option<u16>,
    /// Every subscription is as current as the edge's. If not, the edge is catching up, or cannot yet
    /// tell whether something that the device has is lost; or see `denied` and `suspended`.
    pub current: bool,
    /// Why no edge would make the device current: its role is unknown, or may not read a subscription.
    pub denied: Option<String>,
    /// The device keeps its last rows of this view, which has outgrown its room at the edge. It
    /// returns once an operator has made it smaller.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub suspended: Option<String>,
    /// How many times an edge was tried.
    pub attempts: u32,
    /// Bytes sent, with TLS and HTTP, in all attempts, to edges and to caches.
    pub bytes_up: u64,
    /// Bytes received, likewise.
    pub bytes_down: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// How far a sync has come. It is told before each request, and as the parts of a pack arrive.
#[derive(Clone, Copy, Debug)]
pub struct SyncProgress<'a> {
    /// The URL of the edge that is being tried.
    pub edge: &'a str,
    /// Which attempt this is, from 1.
    pub attempt: u32,
    /// How many updates are still to be sent to it.
    pub unsent: u64,
    /// Bytes sent so far.
    pub bytes_up: u64,
    /// Bytes received so far.
    pub bytes_down: u64,
}

/// How a device reaches its cluster.
pub(crate) struct Network {
    settings: Settings,
    pub(super) retry: Retry,
    edges: Mutex<Edges>,
    pub(super) sources: Mutex<Sources>,
    /// Since a sync last ended, a reply or a large request has been cut short, or a request has been
    /// refused as too large. So all is sent and asked for in small pieces.
    is_dropping: AtomicBool,
    /// The link went down in a part of a pack that has a large record, since a sync last ended. What came
    /// of a part is of no use at another edge, so downloads come in replies, whose remnants are.
    pub(super) shuns_packs: AtomicBool,
    /// What has arrived of the last reply that was cut.
    remnant: Mutex<Remnant>,
    /// Held for an attempt: two at once would only fetch the same pieces twice. It counts the attempts.
    turn: Mutex<u64>,
}

pub(super) struct Run<'a> {
    pub(super) device: &'a Device,
    pub(super) signal: &'a Signal,
    on_progress: &'a mut dyn FnMut(SyncProgress),
    meter: Meter,
    attempts: u32,
    /// This attempt has done some of a long upload or download, which the next need not repeat.
    pub(super) has_advanced: bool,
    /// How far this attempt has got.
    reached: Reached,
    /// The largest remnant since a large reply last came whole.
    remnant_bytes: usize,
    /// Some edge has answered a request for the views.
    has_asked_for_views: bool,
    /// The link has dropped again within one write, of which no smaller batch can be made.
    is_large_write_cut: bool,
    /// The most pieces that an edge has had of each such write.
    pieces_taken: BTreeMap<batch_pieces::Name, u32>,
    /// This attempt has added to those.
    has_sent_pieces: bool,
    /// The edges that have left writes waiting.
    decliners: Vec<String>,
    interrupted: Option<Interrupted>,
    sessions_given_up: u32,
    /// Some edge has answered a question or a check.
    has_had_answers: bool,
    /// This attempt's last request had only a question or a check, and got no whole reply.
    may_ask_again: bool,
    /// There is no room for the views, so the rest of the sync only hands over the writes.
    is_disk_full: bool,
}

/// A session whose link dropped in a question or a check. Those are many requests, of which only the
/// session knows how far they have come. So it goes on, at the same edge, unless another has come between.
struct Interrupted {
    session: Session,
    edge: String,
    turn: u64,
}

impl Network {
    pub(crate) fn new(config: &Config) -> Result<Self, Error> {
        let settings = Settings::new(config)?;
        let edges = Mutex::new(Edges::new(config.edges.clone())?);
        let (sources, is_dropping, shuns_packs, remnant, turn) = Default::default();
        Ok(Self {
            settings,
            retry: config.retry,
            edges,
            sources,
            is_dropping,
            shuns_packs,
            remnant,
            turn,
        })
    }

    /// Has the device learn of edges, starting from what it has learned before.
    pub(crate) fn learn_from(&self, disk: &mut dyn Storage) {
        lock(&self.edges).learn(Neighbourhood::load(disk));
    }
}

impl Device {
    /// Hands over the writes, and brings the subscriptions up to date.
    ///
    /// Tries other edges until the writes are safe or in doubt and the views current, or
    /// [`Retry::patience`] runs out. Then it reports the last attempt that an edge served, or fails if none did.
    /// Other threads read and write meanwhile.
    pub fn sync(&self) -> Result<SyncReport, Error> {
        self.sync_with_progress(|_| {})
    }

    /// The same as [`Self::sync`], and tells `on_progress` how it is going.
    pub fn sync_with_progress(
        &self,
        mut on_progress: impl FnMut(SyncProgress),
    ) -> Result<SyncReport, Error> {
        self.sync_until_stopped(&Signal::default(), &mut on_progress)
    }

    /// Makes one attempt at the edge with this URL, and tries no other. If the link drops while a
    /// pack is being fetched, the attempt goes on when it is back, within two seconds.
    pub fn sync_at(&self, edge: &str) -> Result<SyncReport, Error> {
        let edge = edges::checked_url(edge)?;
        let (signal, mut on_progress) = (Signal::default(), |_: SyncProgress| {});
        let mut run = Run::new(self, &signal, &mut on_progress);
        self.guard(|| {
            let report = run.attempt(edge, None).map(|outcome| run.report(edge.into(), outcome));
            run.unless_full(report)
        })
    }

    /// Replaces [`Config::edges`](crate::Config::edges). The next sync starts at the first.
    pub fn set_edges(&self, edges: impl IntoIterator<Item: Into<String>>) -> Result<(), Error> {
        self.guard(|| {
            lock(&self.network().edges).configure(edges.into_iter().map(Into::into).collect())
        })
    }

    pub(super) fn sync_until_stopped(
        &self,
        signal: &Signal,
        on_progress: &mut dyn FnMut(SyncProgress),
    ) -> Result<SyncReport, Error> {
        self.guard(|| {
            let mut run = Run::new(self, signal, on_progress);
            let report = run.fail_over();
            run.unless_full(report)
        })
    }

    /// Keeps a forked child from the network's locks, and a panic from the caller's thread.
    fn guard<T>(&self, call: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        if self.is_forked() {
            return Err(Error::Forked);
        }
        catch_unwind(AssertUnwindSafe(call)).unwrap_or(Err(Error::Panicked))
    }
}

impl<'a> Run<'a> {
    fn new(
        device: &'a Device,
        signal: &'a Signal,
        on_progress: &'a mut dyn FnMut(SyncProgress),
    ) -> Self {
        Self {
            device,
            signal,
            on_progress,
            meter: Meter::default(),
            attempts: 0,
            has_advanced: false,
            reached: Reached::Nothing,
            remnant_bytes: 0,
            has_asked_for_views: false,
            is_large_write_cut: false,
            pieces_taken: BTreeMap::new(),
            has_sent_pieces: false,
            decliners: Vec::new(),
            interrupted: None,
            sessions_given_up: 0,
            has_had_answers: false,
            may_ask_again: false,
            is_disk_full: false,
        }
    }

    /// The caller hears of a full disk, whatever has then become of the writes.
    fn unless_full(&self, report: Result<SyncReport, Error>) -> Result<SyncReport, Error> {
        if self.is_disk_full { Err(StoreError::Full.into()) } else { report }
    }

    fn fail_over(&mut self) -> Result<SyncReport, Error> {
        let Network { retry, edges, settings, turn, .. } = self.device.network();
        let afresh = || (Instant::now(), Backoff::new(retry.backoff_first, retry.backoff_max));
        let (mut started, mut backoff) = afresh();
        let (mut served, mut failure, mut suspensions) = (None, None, 0);
        let (mut refusers, mut refusal) = (Vec::new(), None);
        let is_second_chance = lock(edges).begin_sync();
        loop {
            let (mut edge, asked) = lock(edges).current()?;
            let wait = if self.attempts == 0 { asked } else { asked.max(backoff.next_wait()) };
            let has_time = wait <= retry.patience.saturating_sub(started.elapsed());
            if !has_time || !self.signal.sleep(wait, Call::Stop) {
                let delaying = lock(edges).delaying().filter(|_| !self.has_asked_for_views);
                if let Some(edge) = delaying {
                    let _turn = lock(turn);
                    self.only_download(&Connection::new(&edge, settings, &self.meter));
                }
                let (cause, retry_after) = ("it asked for a pause".into(), Some(asked));
                let failure =
                    refusal.or(failure).unwrap_or(Error::Unavailable { edge, cause, retry_after });
                return served.map(|(edge, outcome)| self.report(edge, outcome)).ok_or(failure);
            }
            let staying_at = lock(edges).staying_at();
            if let Some(staying_at) = staying_at.filter(|it| *it != edge) {
                if let Err(error) = self.try_link(&edge) {
                    failure = Some(error);
                    continue;
                }
                (edge, (started, backoff)) = (staying_at, afresh());
            }
            let is_last_chance = refusers.len() >= REFUSALS_BELIEVED;
            let outcome = match self.attempts {
                0 => self.first_attempt(&edge, is_second_chance),
                _ => self.attempt(&edge, None),
            };
            if !matches!(outcome, Err(Error::Unavailable { .. })) {
                lock(edges).end_stay();
            }
            match outcome {
                Ok(outcome)
                    if outcome.settled
                        && (outcome.current || outcome.denied || self.is_disk_full)
                        && (outcome.waiting == 0 || !self.tries_elsewhere(&edge)) =>
                {
                    lock(edges).finish_sync(&edge);
                    if outcome.stranded {
                        lock(edges).leave(&edge, self.reached, None);
                    }
                    return Ok(self.report(edge, outcome));
                }
                Ok(outcome) => {
                    lock(edges).leave(&edge, self.reached, None);
                    suspensions += u32::from(outcome.settled && outcome.suspended.is_some());
                    if suspensions == SUSPENSIONS_MAX {
                        return Ok(self.report(edge, outcome));
                    }
                    served = Some((edge, outcome));
                }
                Err(error @ Error::Unavailable { retry_after, .. }) => {
                    tracing::debug!(%error, "trying again");
                    failure = Some(error);
                    if self.note_unavailable(&edge, retry_after) {
                        (started, backoff) = afresh();
                    }
                }
                Err(error @ (Error::Refused { .. } | Error::Unauthorized { .. })) => {
                    lock(edges).leave(&edge, Reached::Nothing, None);
                    refusers.push(edge);
                    refusal = Some(error);
                }
                Err(error) => return Err(error),
            }
            let has_another = lock(edges).shun(&refusers);
            let is_believed = is_last_chance && served.is_none() && !self.has_advanced;
            if let Some(error) = refusal.take_if(|_| is_believed || !has_another) {
                return Err(error);
            }
        }
    }

    /// Chooses where to go on after an attempt at `edge` has failed. Says whether patience begins anew.
    fn note_unavailable(&self, edge: &str, retry_after: Option<Duration>) -> bool {
        let mut edges = lock(&self.device.network().edges);
        // An edge that lacks edits sends the same removals in every attempt.
        let can_go_on =
            self.reached == Reached::Views || self.interrupted.is_some() || self.has_sent_pieces;
        if self.has_advanced && can_go_on && retry_after.is_none() {
            edges.note_drop(edge);
            return true;
        }
        // To wait for an edge that has died must not take the time of the others.
        edges.note_failure(edge, retry_after) || self.has_advanced
    }

    /// Asks `edge` for something small, only to learn whether the link is back.
    fn try_link(&mut self, edge: &str) -> Result<(), Error> {
        let Network { edges, settings, .. } = self.device.network();
        let (token, bytes_down) = (self.device.state().token.text.clone(), self.meter.bytes_down());
        self.attempts += 1;
        match Connection::new(edge, settings, &self.meter).ask_for_edges(&token) {
            Err(error) if self.meter.bytes_down() == bytes_down => {
                lock(edges).leave(edge, Reached::Nothing, None);
                Err(error)
            }
            _ => {
                lock(edges).note_link_is_up();
                Ok(())
            }
        }
    }

    /// Notes that `edge` has left writes waiting, and says whether to offer them to another.
    fn tries_elsewhere(&mut self, edge: &str) -> bool {
        let is_new = !self.decliners.iter().any(|known| known == edge);
        self.decliners.push(edge.into());
        is_new && self.decliners.len() <= REFUSALS_BELIEVED
    }

    /// Waits less for the handshakes, if the sync can go on elsewhere.
    fn first_attempt(&mut self, edge: &str, is_second_chance: bool) -> Result<Outcome, Error> {
        let Network { retry, edges, settings, .. } = self.device.network();
        let (limit, began) = (settings.silence.allowed_for_first_connection(), Instant::now());
        let is_hurried =
            retry.patience > settings.silence.allowed() && lock(edges).has_another_ready(edge);
        let outcome = self.attempt(edge, is_hurried.then_some(limit));
        let was_silent = self.meter.bytes_down() == 0 && began.elapsed() >= limit;
        if is_hurried && was_silent && !is_second_chance {
            lock(edges).grant_second_chance(edge);
        }
        outcome
    }

    fn attempt(&mut self, edge: &str, connect_within: Option<Duration>) -> Result<Outcome, Error> {
        let (device, network) = (self.device, self.device.network());
        let mut turn = lock(&network.turn);
        *turn += 1;
        (self.attempts, self.has_advanced) = (self.attempts + 1, false);
        (self.reached, self.has_sent_pieces) = (Reached::Nothing, false);
        let connection = Connection::new(edge, &network.settings, &self.meter);
        if let Some(limit) = connect_within {
            connection.connect_within(limit);
        }
        if SystemTime::UNIX_EPOCH.elapsed().is_err() {
            return Err(connection.unavailable("this device's clock is before 1970; set it right"));
        }
        let is_full =
            |outcome: &Result<_, _>| matches!(outcome, Err(Error::Store(StoreError::Full)));
        let mut outcome = Err(StoreError::Full.into());
        if !self.is_disk_full {
            outcome = self.exchange_all(&connection, *turn);
            if is_full(&outcome)
                && device.transact(|core, disk| Ok(core.compact(disk))).unwrap_or(false)
            {
                outcome = self.exchange_all(&connection, *turn);
            }
        }
        if is_full(&outcome) {
            // The views must wait, but the writes need not.
            self.is_disk_full = true;
            let mut session = device.state().core()?.begin_sync().without_downloads();
            outcome = self.converse(&connection, &mut session, Commit::WhenThereIsRoom);
        } else if connection.turned_uploads_down()
            || outcome.is_err() && self.is_large_write_cut && !self.has_asked_for_views
        {
            self.only_download(&connection);
            network.is_dropping.fetch_or(self.is_large_write_cut, Relaxed);
        }
        lock(&network.edges).note_delay(edge, connection.turned_uploads_down());
        self.has_asked_for_views |= outcome.is_ok() || self.is_disk_full;
        let is_outdated = lock(&network.edges).is_older_than(connection.revision.get());
        if is_outdated && let Err(error) = self.learn_edges(&connection) {
            tracing::debug!(%error, "cannot learn the cluster's edges");
        }
        outcome
    }

    /// Plays a whole session in this `turn`, or the rest of one that the last turn left.
    fn exchange_all(&mut self, connection: &Connection, turn: u64) -> Result<Outcome, Error> {
        let (device, network, edge) = (self.device, self.device.network(), connection.edge);
        let mut session = match self.interrupted.take() {
            Some(it) if it.edge == edge && it.turn + 1 == turn => it.session,
            other => {
                self.sessions_given_up += u32::from(other.is_some());
                device.state().core()?.begin_sync()
            }
        };
        let had_small_pieces = network.is_dropping.load(Relaxed);
        let outcome = self.converse(connection, &mut session, Commit::Now(Term::Lasting));
        if outcome.is_ok() && self.has_had_answers {
            // A later session would only be told the same again.
            self.sessions_given_up = SESSIONS_GIVEN_UP_MAX;
        }
        // A session that was planned in large requests might never get one through.
        if std::mem::take(&mut self.may_ask_again) && had_small_pieces {
            self.interrupted = Some(Interrupted { session, edge: edge.into(), turn });
        }
        outcome
    }

    /// The writes must wait, but the views need not.
    fn only_download(&mut self, connection: &Connection) {
        self.has_asked_for_views = true;
        let session = self.device.state().core().map(|core| core.begin_download());
        let commit = Commit::Now(Term::Lasting);
        if let Err(error) = session.and_then(|mut it| self.converse(connection, &mut it, commit)) {
            tracing::debug!(%error, "cannot download either");
        }
    }

    fn learn_edges(&self, connection: &Connection) -> Result<(), Error> {
        let token = self.device.state().token.text.clone();
        let learned = connection.ask_for_edges(&token)?;
        lock(&self.device.network().edges).learn(learned.clone());
        self.device.transact_with(Commit::WhenThereIsRoom, |_, disk| {
            learned.save(disk);
            Ok(())
        })
    }

    /// Plays `session` to its end, and learns from that how long an edge may be silent.
    fn converse(
        &mut self,
        connection: &Connection,
        session: &mut Session,
        commit: Commit,
    ) -> Result<Outcome, Error> {
        let outcome = self.play(connection, session, commit);
        let silence = &self.device.network().settings.silence;
        match (&outcome, self.meter.take_timed_out(), self.meter.take_longest_wait()) {
            (Ok(_), _, longest_wait) => silence.shrink(longest_wait),
            (Err(_), true, _) => silence.grow(),
            (Err(_), false, _) => {}
        }
        outcome
    }

    fn play(
        &mut self,
        connection: &Connection,
        session: &mut Session,
        commit: Commit,
    ) -> Result<Outcome, Error> {
        let Network { is_dropping, shuns_packs, remnant, .. } = self.device.network();
        let sized = session.clone().with_small_pieces(is_dropping.load(Relaxed));
        *session = if shuns_packs.load(Relaxed) { sized } else { sized.with_packs() };
        loop {
            if let Some(outcome) = session.outcome() {
                is_dropping.store(false, Relaxed);
                shuns_packs.store(false, Relaxed);
                *lock(remnant) = Remnant::default();
                self.device.state().trim_disk();
                return Ok(outcome);
            }
            if self.signal.is_stopped() {
                return Err(connection.stopped());
            }
            self.tell_progress(connection, session);
            match Transfer::begin(self, connection, session) {
                Some(transfer) => transfer.finish()?,
                None => self.exchange(connection, session, commit)?,
            }
        }
    }

    /// Sends a request: on a link that drops, with any large write in pieces.
    fn send(
        &mut self,
        connection: &Connection,
        Exchange { request, token, .. }: &Exchange,
        remnant: &mut Remnant,
    ) -> Result<Answer, Error> {
        let (is_dropping, bytes_up) = (&self.device.network().is_dropping, self.meter.bytes_up());
        let batch = request.uploads.last().filter(|_| is_dropping.load(Relaxed));
        let large = batch.filter(|it| it.updates.len() as u64 > LARGE_REQUEST_BYTES);
        let on_piece = &mut |sending: &Sending| {
            let (name, taken) = sending.progress();
            let most = self.pieces_taken.entry(name).or_default();
            if taken > *most {
                (*most, self.has_advanced, self.has_sent_pieces) = (taken, true, true);
            }
            if self.signal.is_stopped() { Err(connection.stopped()) } else { Ok(()) }
        };
        let sending = large.map(|it| Sending::new(it.updates.clone(), now_ms()));
        let in_pieces = sending.map(|sending| InPieces { sending, on_piece });
        connection.send(token, request, remnant, in_pieces).inspect_err(|_| {
            let is_large = self.meter.bytes_up() - bytes_up > LARGE_REQUEST_BYTES;
            let is_cut = !connection.turned_uploads_down() && self.meter.bytes_up() > bytes_up;
            is_dropping.fetch_or(is_cut && is_large, Relaxed);
            self.is_large_write_cut |= is_cut && large.is_some();
        })
    }

    /// One request, and its reply.
    fn exchange(
        &mut self,
        connection: &Connection,
        session: &mut Session,
        commit: Commit,
    ) -> Result<(), Error> {
        let device = self.device;
        let exchange = device
            .transact_with(Commit::WhenThereIsRoom, |core, disk| core.request(disk, session))?;
        device.state().update_witness()?;
        let mut remnant = lock(&device.network().remnant);
        let answer = self.send(connection, &exchange, &mut remnant);
        if connection.was_too_large() && !device.network().is_dropping.swap(true, Relaxed) {
            connection.forget_refusal();
            *session = session.clone().with_small_pieces(true);
            return Ok(());
        }
        let SyncRequest { uploads, downloads, check, relay, .. } = &exchange.request;
        let only_asks = uploads.is_empty()
            && downloads.is_empty()
            && (check.is_some() || !relay.question.is_empty());
        let answer = match answer {
            Err(error @ Error::Unavailable { .. }) | Ok(Answer::Cut(_, error)) if only_asks => {
                device.network().is_dropping.store(true, Relaxed);
                self.may_ask_again = true;
                return Err(error);
            }
            answer => answer?,
        };
        let (Answer::Whole(reply) | Answer::Cut(reply, _)) = &answer;
        let has_views = !reply.catching_up && reply.relay.coverage == Coverage::Whole;
        self.reached = if has_views { Reached::Views } else { Reached::Answer };
        match answer {
            Answer::Whole(reply) => {
                let safe_before = device.status()?.safe;
                let received = device.transact_with(commit, |core, disk| {
                    core.receive(now_ms(), disk, session, &exchange, &reply)
                });
                self.blame_edge(connection, received)?;
                // Only a step of something long counts. Every attempt gets some reply, and an
                // application that keeps writing would keep a failing sync going for ever.
                let has_uploaded = session.unsent() > 0 && device.status()?.safe > safe_before;
                let piece_bytes: usize = reply.pieces.iter().map(|piece| piece.len()).sum();
                let has_downloaded = piece_bytes >= LARGE_REPLY_BYTES && session.fetch().is_none();
                let is_answered = only_asks && self.sessions_given_up < SESSIONS_GIVEN_UP_MAX;
                self.has_advanced |= has_uploaded || has_downloaded || is_answered;
                self.has_had_answers |= only_asks && !reply.catching_up;
                if has_downloaded {
                    self.remnant_bytes = 0;
                }
                Ok(())
            }
            Answer::Cut(head, error) => {
                device.network().is_dropping.store(true, Relaxed);
                if remnant.bytes() >= self.remnant_bytes + LARGE_REPLY_BYTES {
                    (self.has_advanced, self.remnant_bytes) = (true, remnant.bytes());
                }
                let received = device.transact_with(commit, |core, disk| {
                    let staged_bytes = core.partial_download_bytes();
                    core.receive_head(now_ms(), disk, session.clone(), &exchange, &head)?;
                    self.has_advanced |=
                        core.partial_download_bytes() >= staged_bytes + LARGE_REPLY_BYTES as u64;
                    Ok(())
                });
                self.blame_edge(connection, received).and(Err(error))
            }
        }
    }

    /// Turns the core's complaints about what an edge has sent into that edge's failure.
    pub(super) fn blame_edge(
        &mut self,
        connection: &Connection,
        received: Result<(), Error>,
    ) -> Result<(), Error> {
        match received {
            Err(Error::Device(cause @ (DeviceError::WrongReply | DeviceError::Download(_)))) => {
                // The download may have started over, and may do so at every attempt.
                self.has_advanced = false;
                Err(connection.unavailable(cause))
            }
            Err(Error::Device(cause @ DeviceError::OtherApp)) => {
                Err(Error::Refused { edge: connection.edge.into(), message: cause.to_string() })
            }
            received => received,
        }
    }

    pub(super) fn tell_progress(&mut self, connection: &Connection, session: &Session) {
        (self.on_progress)(SyncProgress {
            edge: connection.edge,
            attempt: self.attempts,
            unsent: session.unsent(),
            bytes_up: self.meter.bytes_up(),
            bytes_down: self.meter.bytes_down(),
        });
    }

    fn report(&self, edge: String, outcome: Outcome) -> SyncReport {
        let Outcome { safe, in_doubt, waiting, refused, current, denied, .. } = outcome;
        let denial = denied.then(|| self.device.state().core().ok()?.denial()).flatten();
        let denied = denial.map(|denial| denial.to_string());
        let (bytes_up, bytes_down) = (self.meter.bytes_up(), self.meter.bytes_down());
        let attempts = self.attempts;
        let short_ledger = outcome.short_ledger.map(|ledger| ledger.0);
        SyncReport {
            edge,
            safe,
            in_doubt,
            waiting,
            refused,
            short_ledger,
            current,
            denied,
            suspended: outcome
                .suspended
                .and_then(|view| Some(self.device.app().get(view)?.name.clone())),
            attempts,
            bytes_up,
            bytes_down,
        }
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        self.meter.end();
    }
}

pub(super) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO).as_millis() as u64
}
