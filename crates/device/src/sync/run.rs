//! One sync: attempts at one edge after another, until the writes are safe and the views current.
//!
//! Each reply is committed before the next request is built, and each part of a pack as it arrives,
//! so an attempt that fails loses only what was in flight.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use driftwood_protocol::batch_pieces::{self, Sending};
use driftwood_protocol::device::{Device as Core, DeviceError, Exchange, Outcome, Session};
use driftwood_protocol::{Coverage, Remnant, SyncRequest};

use super::connection::{Answer, Connection, InPieces};
use super::edges::checked_url;
use super::network::lock;
use super::packs::Transfer;
use super::shell::Result;
use super::{Backoff, Commit, Network, Reached, Shell, SyncProgress, SyncReport, Traffic, Waits};
use crate::{DiskError, Error, ErrorKind};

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

/// Hands over the writes, and brings the subscriptions up to date.
///
/// Tries other edges until the writes are safe or in doubt and the views current, or patience
/// runs out. Then it reports the last attempt that an edge served, or fails if none did.
pub async fn sync<S: Shell>(network: &Network, shell: &S) -> Result<SyncReport, S> {
    let mut run = Run::new(network, shell);
    let report = run.fail_over().await;
    run.unless_full(report)
}

/// Makes one attempt at the edge with this URL, and tries no other.
pub async fn sync_at<S: Shell>(network: &Network, shell: &S, edge: &str) -> Result<SyncReport, S> {
    let (edge, mut run) = (checked_url(edge, network.platform)?, Run::new(network, shell));
    let report = match run.attempt(edge, None).await {
        Ok(outcome) => Ok(run.report(edge.into(), outcome).await),
        Err(error) => Err(error),
    };
    run.unless_full(report)
}

pub(super) struct Run<'a, S> {
    pub(super) network: &'a Network,
    pub(super) shell: &'a S,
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

impl<'a, S: Shell> Run<'a, S> {
    fn new(network: &'a Network, shell: &'a S) -> Self {
        Self {
            network,
            shell,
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
    fn unless_full(&self, report: Result<SyncReport, S>) -> Result<SyncReport, S> {
        if self.is_disk_full { Err(S::DiskError::full().into()) } else { report }
    }

    async fn fail_over(&mut self) -> Result<SyncReport, S> {
        let (Network { retry, edges, rng, .. }, shell) = (self.network, self.shell);
        let afresh = || (shell.now(), Backoff::new(retry.backoff_first, retry.backoff_max));
        let (mut started, mut backoff) = afresh();
        let (mut served, mut failure, mut suspensions) = (None, None, 0);
        let (mut refusers, mut refusal) = (Vec::new(), None);
        let is_second_chance = lock(edges).begin_sync();
        loop {
            let (mut edge, asked) = lock(edges).current(shell.now())?;
            let wait = match self.attempts {
                0 => asked,
                _ => asked.max(backoff.next_wait(&mut *lock(rng))),
            };
            let has_time = wait <= retry.patience.saturating_sub(shell.now() - started);
            if !has_time || !shell.sleep(wait).await {
                let delaying =
                    lock(edges).delaying(shell.now()).filter(|_| !self.has_asked_for_views);
                if let Some(edge) = delaying {
                    let _turn = shell.take_turn();
                    self.only_download(&self.connect(&edge, None)).await;
                }
                let (cause, retry_after) = ("it asked for a pause".into(), Some(asked));
                let failure =
                    refusal.or(failure).unwrap_or(Error::Unavailable { edge, cause, retry_after });
                let (edge, outcome) = served.ok_or(failure)?;
                return Ok(self.report(edge, outcome).await);
            }
            let staying_at = lock(edges).staying_at();
            if let Some(staying_at) = staying_at.filter(|it| *it != edge) {
                if let Err(error) = self.try_link(&edge).await {
                    failure = Some(error);
                    continue;
                }
                (edge, (started, backoff)) = (staying_at, afresh());
            }
            let is_last_chance = refusers.len() >= REFUSALS_BELIEVED;
            let outcome = match self.attempts {
                0 => self.first_attempt(&edge, is_second_chance).await,
                _ => self.attempt(&edge, None).await,
            };
            if !matches!(outcome, Err(Error::Unavailable { .. })) {
                lock(edges).end_stay();
            }
            match outcome {
                Ok(outcome)
                    if outcome.settled
                        && (outcome.current
                            || outcome.denied
                            || outcome.best_effort
                            || self.is_disk_full)
                        && (outcome.waiting == 0 || !self.tries_elsewhere(&edge)) =>
                {
                    lock(edges).finish_sync(&edge);
                    if outcome.stranded {
                        lock(edges).leave(shell.now(), &edge, self.reached, None);
                    }
                    return Ok(self.report(edge, outcome).await);
                }
                Ok(outcome) => {
                    lock(edges).leave(shell.now(), &edge, self.reached, None);
                    suspensions += u32::from(outcome.settled && outcome.suspended.is_some());
                    if suspensions == SUSPENSIONS_MAX {
                        return Ok(self.report(edge, outcome).await);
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
                    lock(edges).leave(shell.now(), &edge, Reached::Nothing, None);
                    refusers.push(edge);
                    refusal = Some(error);
                }
                Err(error) => return Err(error),
            }
            let has_another = lock(edges).shun(shell.now(), &refusers);
            let is_believed = is_last_chance && served.is_none() && !self.has_advanced;
            if let Some(error) = refusal.take_if(|_| is_believed || !has_another) {
                return Err(error);
            }
        }
    }

    /// Chooses where to go on after an attempt at `edge` has failed. Says whether patience begins anew.
    fn note_unavailable(&self, edge: &str, retry_after: Option<Duration>) -> bool {
        let mut edges = lock(&self.network.edges);
        // An edge that lacks edits sends the same removals in every attempt.
        let can_go_on =
            self.reached == Reached::Views || self.interrupted.is_some() || self.has_sent_pieces;
        if self.has_advanced && can_go_on && retry_after.is_none() {
            edges.note_drop(self.shell.now(), edge);
            return true;
        }
        // To wait for an edge that has died must not take the time of the others.
        edges.note_failure(self.shell.now(), edge, retry_after) || self.has_advanced
    }

    /// Asks `edge` for something small, only to learn whether the link is back.
    async fn try_link(&mut self, edge: &str) -> Result<(), S> {
        let edges = &self.network.edges;
        let (token, bytes_down) = (self.shell.token(), self.shell.traffic().bytes_down);
        self.attempts += 1;
        match self.connect(edge, None).ask_for_edges(&token).await {
            Err(error) if self.shell.traffic().bytes_down == bytes_down => {
                lock(edges).leave(self.shell.now(), edge, Reached::Nothing, None);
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
    async fn first_attempt(&mut self, edge: &str, is_second_chance: bool) -> Result<Outcome, S> {
        let Network { retry, edges, silence, .. } = self.network;
        let (limit, began) = (silence.allowed_for_first_connection(), self.shell.now());
        let is_hurried =
            retry.patience > silence.allowed() && lock(edges).has_another_ready(began, edge);
        let outcome = self.attempt(edge, is_hurried.then_some(limit)).await;
        let was_silent = self.shell.traffic().bytes_down == 0
            && self.shell.now() - began >= super::first_answer_limit(limit, Duration::ZERO);
        if is_hurried && was_silent && !is_second_chance {
            lock(edges).grant_second_chance(edge);
        }
        outcome
    }

    async fn attempt(
        &mut self,
        edge: &str,
        connect_within: Option<Duration>,
    ) -> Result<Outcome, S> {
        let (shell, network) = (self.shell, self.network);
        let _turn = shell.take_turn();
        let turn = network.turns.fetch_add(1, Relaxed) + 1;
        (self.attempts, self.has_advanced) = (self.attempts + 1, false);
        (self.reached, self.has_sent_pieces) = (Reached::Nothing, false);
        let connection = self.connect(edge, connect_within);
        if shell.unix_ms().is_none() {
            return Err(connection.unavailable("this device's clock is before 1970; set it right"));
        }
        let is_full = |outcome: &Result<_, S>| {
            outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::DiskFull)
        };
        let mut outcome = Err(S::DiskError::full().into());
        if !self.is_disk_full {
            outcome = self.exchange_all(&connection, turn).await;
            if is_full(&outcome)
                && shell
                    .transact(Commit::Now, |core, disk| Ok(core.compact(disk)))
                    .await
                    .unwrap_or(false)
            {
                outcome = self.exchange_all(&connection, turn).await;
            }
        }
        if is_full(&outcome) {
            // The views must wait, but the writes need not.
            self.is_disk_full = true;
            let mut session = shell.with_core(Core::begin_sync).await?.without_downloads();
            outcome = self.converse(&connection, &mut session, Commit::WhenThereIsRoom).await;
        } else if connection.turned_uploads_down()
            || outcome.is_err() && self.is_large_write_cut && !self.has_asked_for_views
        {
            self.only_download(&connection).await;
            network.is_dropping.fetch_or(self.is_large_write_cut, Relaxed);
        }
        lock(&network.edges).note_delay(edge, connection.turned_uploads_down());
        self.has_asked_for_views |= outcome.is_ok() || self.is_disk_full;
        let is_outdated = lock(&network.edges).is_older_than(connection.revision.get());
        if is_outdated && let Err(error) = self.learn_edges(&connection).await {
            tracing::debug!(%error, "cannot learn the cluster's edges");
        }
        outcome
    }

    /// Plays a whole session in this `turn`, or the rest of one that the last turn left.
    async fn exchange_all(
        &mut self,
        connection: &Connection<'_, S>,
        turn: u64,
    ) -> Result<Outcome, S> {
        let (network, edge) = (self.network, connection.edge);
        let mut session = match self.interrupted.take() {
            Some(it) if it.edge == edge && it.turn + 1 == turn => it.session,
            other => {
                self.sessions_given_up += u32::from(other.is_some());
                self.shell.with_core(Core::begin_sync).await?
            }
        };
        let had_small_pieces = network.is_dropping.load(Relaxed);
        let outcome = self.converse(connection, &mut session, Commit::Now).await;
        if outcome.is_ok() && self.has_had_answers {
            // A later session would only be told the same again.
            self.sessions_given_up = SESSIONS_GIVEN_UP_MAX;
        }
        // A session that was planned in large requests might never get one through.
        if take(&mut self.may_ask_again) && had_small_pieces {
            self.interrupted = Some(Interrupted { session, edge: edge.into(), turn });
        }
        outcome
    }

    /// The writes must wait, but the views need not.
    async fn only_download(&mut self, connection: &Connection<'_, S>) {
        self.has_asked_for_views = true;
        let downloaded = match self.shell.with_core(|core| core.begin_download()).await {
            Ok(mut session) => self.converse(connection, &mut session, Commit::Now).await,
            Err(error) => Err(error),
        };
        if let Err(error) = downloaded {
            tracing::debug!(%error, "cannot download either");
        }
    }

    async fn learn_edges(&self, connection: &Connection<'_, S>) -> Result<(), S> {
        let token = self.shell.token();
        let learned = connection.ask_for_edges(&token).await?;
        lock(&self.network.edges).learn(learned.clone());
        let saved = self.shell.transact(Commit::WhenThereIsRoom, |_, disk| {
            learned.save(disk);
            Ok(())
        });
        saved.await
    }

    /// Plays `session` to its end, and learns from that how long an edge may be silent.
    async fn converse(
        &mut self,
        connection: &Connection<'_, S>,
        session: &mut Session,
        commit: Commit,
    ) -> Result<Outcome, S> {
        let outcome = self.play(connection, session, commit).await;
        let Waits { has_timed_out, longest } = self.shell.take_waits();
        match &outcome {
            Ok(_) => self.network.silence.shrink(longest),
            Err(_) if has_timed_out => self.network.silence.grow(),
            Err(_) => {}
        }
        outcome
    }

    async fn play(
        &mut self,
        connection: &Connection<'_, S>,
        session: &mut Session,
        commit: Commit,
    ) -> Result<Outcome, S> {
        let Network { is_dropping, shuns_packs, remnant, .. } = self.network;
        let sized = session.clone().with_small_pieces(is_dropping.load(Relaxed));
        *session = if shuns_packs.load(Relaxed) { sized } else { sized.with_packs() };
        loop {
            if let Some(outcome) = session.outcome() {
                is_dropping.store(false, Relaxed);
                shuns_packs.store(false, Relaxed);
                *lock(remnant) = Remnant::default();
                self.shell.trim_disk();
                return Ok(outcome);
            }
            if self.shell.is_stopped() {
                return Err(connection.stopped());
            }
            self.tell_progress(connection, session);
            match Transfer::begin(self, connection, session) {
                Some(transfer) => transfer.finish().await?,
                None => self.exchange(connection, session, commit).await?,
            }
        }
    }

    /// Sends a request: on a link that drops, with any large write in pieces.
    async fn send(
        &mut self,
        connection: &Connection<'_, S>,
        Exchange { request, token, .. }: &Exchange,
        remnant: &mut Remnant,
    ) -> Result<Answer<S>, S> {
        let (is_dropping, bytes_up) = (&self.network.is_dropping, self.shell.traffic().bytes_up);
        let batch = request.uploads.last().filter(|_| is_dropping.load(Relaxed));
        let large = batch.filter(|it| it.updates.len() as u64 > LARGE_REQUEST_BYTES);
        let on_piece = &mut |sending: &Sending| {
            let (name, taken) = sending.progress();
            let most = self.pieces_taken.entry(name).or_default();
            if taken > *most {
                (*most, self.has_advanced, self.has_sent_pieces) = (taken, true, true);
            }
            if self.shell.is_stopped() { Err(connection.stopped()) } else { Ok(()) }
        };
        let sending = large.map(|it| Sending::new(it.updates.clone(), connection.unix_ms()));
        let in_pieces = sending.map(|sending| InPieces { sending, on_piece });
        connection.send(token, request, remnant, in_pieces).await.inspect_err(|_| {
            let is_large = self.shell.traffic().bytes_up - bytes_up > LARGE_REQUEST_BYTES;
            let is_cut =
                !connection.turned_uploads_down() && self.shell.traffic().bytes_up > bytes_up;
            is_dropping.fetch_or(is_cut && is_large, Relaxed);
            self.is_large_write_cut |= is_cut && large.is_some();
        })
    }

    /// One request, and its reply.
    async fn exchange(
        &mut self,
        connection: &Connection<'_, S>,
        session: &mut Session,
        commit: Commit,
    ) -> Result<(), S> {
        let (shell, network) = (self.shell, self.network);
        let exchange =
            shell.transact(Commit::WhenThereIsRoom, |core, disk| core.request(disk, session));
        let exchange = exchange.await?;
        shell.prepare_to_send()?;
        // It is this attempt's turn, so no other misses the remnant meanwhile.
        let mut remnant = take(&mut *lock(&network.remnant));
        let answer = self.send(connection, &exchange, &mut remnant).await;
        let remnant_bytes = remnant.bytes();
        *lock(&network.remnant) = remnant;
        if connection.was_too_large() && !network.is_dropping.swap(true, Relaxed) {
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
                network.is_dropping.store(true, Relaxed);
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
                let safe_before = self.safe_updates().await?;
                let received = shell.transact(commit, |core, disk| {
                    core.receive(connection.unix_ms(), disk, session, &exchange, &reply)
                });
                self.blame_edge(connection, received.await)?;
                // Only a step of something long counts. Every attempt gets some reply, and an
                // application that keeps writing would keep a failing sync going for ever.
                let has_uploaded = session.unsent() > 0 && self.safe_updates().await? > safe_before;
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
                network.is_dropping.store(true, Relaxed);
                if remnant_bytes >= self.remnant_bytes + LARGE_REPLY_BYTES {
                    (self.has_advanced, self.remnant_bytes) = (true, remnant_bytes);
                }
                let received = shell.transact(commit, |core, disk| {
                    let staged_bytes = core.partial_download_bytes();
                    core.receive_head(
                        connection.unix_ms(),
                        disk,
                        session.clone(),
                        &exchange,
                        &head,
                    )?;
                    self.has_advanced |=
                        core.partial_download_bytes() >= staged_bytes + LARGE_REPLY_BYTES as u64;
                    Ok(())
                });
                let received = received.await;
                self.blame_edge(connection, received).and(Err(error))
            }
        }
    }

    /// Turns the core's complaints about what an edge has sent into that edge's failure.
    pub(super) fn blame_edge(
        &mut self,
        connection: &Connection<'_, S>,
        received: Result<(), S>,
    ) -> Result<(), S> {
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

    pub(super) fn tell_progress(&self, connection: &Connection<'_, S>, session: &Session) {
        let Traffic { bytes_up, bytes_down } = self.shell.traffic();
        let (edge, attempt, unsent) = (connection.edge, self.attempts, session.unsent());
        self.shell.tell_progress(SyncProgress { edge, attempt, unsent, bytes_up, bytes_down });
    }

    fn connect<'e>(&self, edge: &'e str, within: Option<Duration>) -> Connection<'e, S>
    where
        'a: 'e,
    {
        Connection::new(edge, self.shell, &self.network.silence, within)
    }

    async fn safe_updates(&self) -> Result<u64, S> {
        self.shell.with_core(|core| core.status().safe).await
    }

    async fn report(&self, edge: String, outcome: Outcome) -> SyncReport {
        let Outcome { safe, in_doubt, waiting, refused, current, denied, .. } = outcome;
        let explain = |core: &mut Core| {
            let denial = denied.then(|| core.denial()).flatten();
            let suspended = outcome.suspended.and_then(|view| core.holder().app().get(view));
            (denial.map(|it| it.to_string()), suspended.map(|it| it.name.clone()))
        };
        let (denied, suspended) = match denied || outcome.suspended.is_some() {
            true => self.shell.with_core(explain).await.unwrap_or_default(),
            false => (None, None),
        };
        let Traffic { bytes_up, bytes_down } = self.shell.traffic();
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
            suspended,
            attempts,
            bytes_up,
            bytes_down,
        }
    }
}
