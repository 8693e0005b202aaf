//! The one thread that runs the core and owns the disk.
//!
//! Each turn takes a group of events, flushes the core, commits, and only then releases the core's
//! output and serves reads. So nothing is shown, acknowledged or gossiped before it is on disk.
//! Cost: one fsync for a turn that writes. [`pace`] makes turns few.

mod backlog;
mod committed;
mod disk;
mod feed;
mod founding;
mod inbox;
mod intake;
mod pace;
mod queue;
mod recovery;
mod replies;
mod rules;
mod streak;
mod tap;

use std::{
    collections::BTreeMap,
    ops::{ControlFlow, Range},
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant, SystemTime},
};

use backlog::{Backlog, Queued};
pub(crate) use committed::{Committed, weight_bytes};
pub(crate) use disk::CLUSTER_KEY;
use disk::Disk;
use driftwood_flow::{Author, Date};
use driftwood_protocol::{Edge, Millis, Output, Request, RequestId};
use driftwood_store::{Store, StoreError, Term};
pub(crate) use feed::{Cursor, Feed, Step};
use founding::Founding;
pub(crate) use inbox::Inbox;
use inbox::{Event, Events, Read, Replier};
pub(crate) use intake::Intake;
use intake::WaitMeter;
pub(crate) use pace::Priority;
use pace::{Hurry, Pace};
pub(crate) use recovery::Identity;
use recovery::Outage;
use replies::Replies;
use rules::RulesFile;
use streak::Streak;
pub(crate) use tap::Tap;

use crate::{
    ServeError,
    budget::Share,
    failure::Failure,
    links::{Label, Letter, Outbox, RulesFetcher},
    metrics::Metrics,
    packs::Packs,
    threads::PacketGap,
};

/// A group is cut off after this much work, so that its first request is not kept waiting.
const GROUP_LIMIT: Duration = Duration::from_millis(20);
/// So many commits a second that follow devices' batches are a stream.
const STREAM_COMMITS: usize = 8;
/// About 10 ms of work, so that syncs and writes go on while a large view is indexed.
const INDEXED_ROWS_PER_TURN: usize = 4096;

/// The core dates what its peers have, and that may be from before this process.
const CLOCK_START_MS: Millis = 60_000;

/// The core, and all that surrounds it on its thread.
pub(crate) struct Driver {
    edge: Edge,
    shell: Shell,
}

/// What outlives a core that a failed commit has spoiled.
struct Shell {
    identity: Identity,
    disk: Disk,
    outage: Outage,
    founding: Founding,
    rules_file: RulesFile,
    /// Random, and the same for each core that this process opens.
    process: u128,
    /// That of the last core that was spoiled.
    author: Option<Author>,
    rules_fetcher: RulesFetcher,
    events: Events,
    backlog: Backlog,
    pace: Pace,
    /// Of commits that follow devices' batches, from here or from other edges.
    batches: Streak,
    has_batches: bool,
    /// How long the next turn waits for answers to the last, because that one's commit was slow.
    linger: Duration,
    waits: WaitMeter,
    /// The time for which it dozed, or waited for the tick, before this turn.
    doze: Range<Millis>,
    /// The time that the core was given with the last message. Its clock must not go back.
    heard_at: Millis,
    hurry: Hurry,
    outbox: Outbox,
    packet_gap: PacketGap,
    packs: Arc<Packs>,
    repliers: BTreeMap<RequestId, Replier>,
    next_request: RequestId,
    reads: Vec<Read>,
    feeds: BTreeMap<feed::Streamed, Feed>,
    /// Whether a sliced view was being indexed for a read in the last turn.
    is_indexing: bool,
    started: Instant,
    metrics: Arc<Metrics>,
}

impl Driver {
    /// Opens the core from `store`.
    pub fn open(
        identity: Identity,
        store: Store,
        events: Events,
        outbox: Outbox,
        packet_gap: PacketGap,
        packs: Arc<Packs>,
        metrics: Arc<Metrics>,
    ) -> Result<Self, ServeError> {
        let mut disk = Disk::new(store);
        let founding = Founding::new(disk.provenance(), identity.foundings_path.clone());
        let mut shell = Shell {
            rules_file: RulesFile::load(identity.foundings_path.with_extension("rules")),
            process: rand::random(),
            author: None,
            rules_fetcher: RulesFetcher::default(),
            identity,
            disk,
            outage: Outage::default(),
            founding,
            events,
            backlog: Backlog::default(),
            pace: Pace::new(Instant::now()),
            batches: Streak::new(Instant::now()),
            has_batches: false,
            linger: Duration::ZERO,
            waits: WaitMeter::new(Instant::now()),
            doze: 0..0,
            heard_at: 0,
            hurry: Hurry::default(),
            outbox,
            packet_gap,
            packs,
            repliers: BTreeMap::new(),
            next_request: RequestId(0),
            reads: Vec::new(),
            feeds: BTreeMap::new(),
            is_indexing: false,
            started: Instant::now(),
            metrics,
        };
        let mut edge = shell.open_core()?;
        if let Err(error) = shell.disk.thaw(0) {
            shell.outage.begin(&error);
            edge.begin_outage(Default::default());
        }
        Ok(Self { edge, shell })
    }

    /// Runs until it is told to stop, or the disk turns out to be damaged.
    pub fn run(mut self) -> Result<(), ServeError> {
        loop {
            let first_request = self.shell.next_request;
            let (began, flow) = self.handle_group();
            self.hear_rules();
            for peer in self.shell.outbox.broken_links() {
                self.edge.note_broken_link(self.shell.now(), peer);
            }
            self.shell.tell_date(&mut self.edge);
            let sync_arrivals = self.take_requests();
            self.shell.found_if_allowed(&mut self.edge);
            for rival in self.shell.outbox.directory().rival_restores() {
                self.edge.note_rival_restore(rival, self.shell.now(), &mut self.shell.disk);
            }
            // The flush may take the edge to have caught up, with writes whose commit then fails.
            let so_far = self.edge.outage().clone();
            let outputs = self.edge.flush(self.shell.now(), &mut self.shell.disk);
            // An edge that is catching up is in doubt anyway, and need not pay for a witness that
            // outlives a reboot. One that has a founding to use must not seem to have lost a disk.
            let is_in_doubt = self.edge.is_catching_up()
                && !self.edge.is_unfounded()
                && self.shell.founding.honoured.is_none();
            let term = if is_in_doubt { Term::Provisional } else { Term::Lasting };
            let is_alone = self.edge.charter().layout.is_alone(self.shell.identity.seat);
            self.shell.disk.set_alone(is_alone);
            if std::mem::take(&mut self.shell.has_batches) && self.shell.disk.has_written() {
                self.shell.batches.add(1);
            }
            let commit_began = Instant::now();
            self.shell.note_delays(&sync_arrivals, began..commit_began);
            match self.shell.disk.commit(term) {
                Ok(()) => {
                    self.shell.linger = pace::linger(commit_began.elapsed());
                    self.shell.waits.disk_wait = commit_began..Instant::now() + self.shell.linger;
                    self.shell.publish_charter(&self.edge)?;
                    self.shell.note_standing(&self.edge);
                    self.shell.rules_file.update(&self.edge, self.shell.now());
                    self.shell.release(outputs);
                }
                Err(error) => {
                    self.shell.author = Some(self.edge.author().clone());
                    drop(self.edge);
                    // The next core will not know these, and the disk may be full.
                    self.shell.packs.clear();
                    self.shell.fail_requests(&error, first_request);
                    // Opening the core again might not meet the same record.
                    if let StoreError::Damaged(_) = error {
                        return Err(error.into());
                    }
                    match self.shell.reopen_core()? {
                        Some(edge) => self.edge = edge,
                        None => return Ok(()),
                    }
                    self.edge.begin_outage(so_far);
                }
            }
            self.shell.metrics.group_seconds.observe(began.elapsed().as_secs_f64());
            self.shell.events.is_catching_up.store(self.edge.is_catching_up(), Ordering::Relaxed);
            self.shell.packet_gap.set_ms(self.edge.packet_gap_ms());
            if self.edge.is_swamped(self.shell.now()) {
                self.shell.events.intake.note_swamped(Instant::now());
            }
            if !self.edge.awaits_rules(self.shell.now()) {
                self.shell.identity.awaiting_rules = None;
            }
            self.serve_reads();
            if self.shell.events.ticks.is_crowded(began) {
                self.shell.events.ticks.ring();
            }
            if flow.is_break() {
                if self.shell.disk.has_logged() {
                    tracing::warn!(
                        "the latest writes are in driftwood.redo; keep the whole folder"
                    );
                }
                return Ok(());
            }
            if self.shell.outage.try_to_end(&mut self.shell.disk) {
                self.edge.end_outage();
            }
        }
    }

    /// Sleeps until an event or a timer, then handles all that waits. Returns when it woke.
    fn handle_group(&mut self) -> (Instant, ControlFlow<()>) {
        self.shell.hurry = Hurry::default();
        let linger = std::mem::take(&mut self.shell.linger);
        std::thread::sleep(linger);
        let rest = self.rest();
        let is_early = self.shell.pace.until_tick(Instant::now()).is_some_and(|it| !it.is_zero());
        let mut next = if is_early { None } else { self.shell.events.queue.next(rest) };
        let (began, mut count, mut has_more) = (Instant::now(), 0, false);
        let has_many_links = self.edge.has_many_links();
        let streams_batches = self.shell.batches.is_on(STREAM_COMMITS, began);
        self.shell.disk.begin_turn(has_many_links, streams_batches, began);
        while let Some((event, share)) = next.take().or_else(|| self.shell.next_event(began)) {
            if self.handle(event, share).is_break() {
                return (began, ControlFlow::Break(()));
            }
            count += 1;
            if began.elapsed() >= GROUP_LIMIT + linger {
                // More is waiting, so the next turn has nothing to pause for.
                (self.shell.pace, has_more) = (Pace::new(began), true);
                break;
            }
        }
        let is_due = self.shell.is_group_due(began);
        let Shell { pace, backlog, metrics, events, .. } = &mut self.shell;
        if is_due && (count > 0 || backlog.is_gathering()) {
            backlog.release_group(pace.gathered_until().map(|until| until.min(began)));
            pace.note_turn(began);
            let is_ticking = events.ticks.is_crowded(began) || has_many_links && streams_batches;
            events.is_ticking.store(is_ticking, Ordering::Relaxed);
            let tick = if has_many_links { pace::TICK_AMONG_MANY } else { pace::TICK };
            pace.plan_tick(began, (is_ticking && !has_more).then_some(tick));
            events.ticks.note_tick(began, pace.pause(began));
        }
        metrics.group_events.observe(count.into());
        (began, ControlFlow::Continue(()))
    }

    /// Pauses as the pace asks, dozes as the core allows, and says how much longer it may sleep if no event comes.
    fn rest(&mut self) -> Duration {
        let rested_from = self.shell.now();
        self.shell.doze = rested_from..rested_from;
        if !self.shell.backlog.is_empty() || self.shell.is_indexing {
            return Duration::ZERO;
        }
        let until_tick = self.shell.pace.until_tick(Instant::now()).unwrap_or_default();
        self.shell.events.queue.pause(self.shell.pace.pause(Instant::now()));
        self.shell.doze.end = self.shell.now().min(rested_from + until_tick.as_millis() as Millis);
        if self.shell.backlog.is_gathering() {
            return Duration::ZERO;
        }
        let until = |at: Millis| Duration::from_millis(at.saturating_sub(self.shell.now()));
        let doze_end = self.edge.next_timer().min(rested_from + self.edge.doze_ms(rested_from));
        self.shell.events.queue.doze(until(doze_end));
        let rest = until(self.edge.next_timer()).min(Outage::PROBE_EVERY);
        self.shell.doze.end = doze_end.clamp(self.shell.doze.end, self.shell.now());
        rest
    }

    fn handle(&mut self, event: Event, _share: Option<Share>) -> ControlFlow<()> {
        let shell = &mut self.shell;
        match event {
            Event::Message(from, message, label, arrived) => {
                let (now, waited_ms) = (shell.now(), arrived.elapsed().as_millis() as Millis);
                // A doze is no lateness, and must not make what the message says seem older.
                let came_at = now.saturating_sub(waited_ms).max(shell.doze.start);
                let dozed_ms = shell.doze.end.saturating_sub(came_at);
                shell.heard_at = shell.heard_at.max(now - dozed_ms);
                self.edge.note_wait(shell.heard_at, waited_ms - dozed_ms);
                shell.hurry.note_message(from, label);
                shell.has_batches |= label.is_for_devices();
                self.edge.handle_message(shell.heard_at, &mut shell.disk, from, message);
            }
            Event::Request(request, replier, arrived) => {
                shell.backlog.push(Queued { request: *request, replier, arrived, _share })
            }
            Event::Read(read) => shell.reads.push(read),
            Event::Refresh(None) => self.edge.refresh(),
            Event::Refresh(Some((relation, key))) => self.edge.refresh_rows(relation, Some(&key)),
            Event::Checkpoint => shell.disk.checkpoint(),
            Event::Stop => {
                shell.backlog.release_group(None);
                shell.disk.checkpoint();
                return ControlFlow::Break(());
            }
        }
        ControlFlow::Continue(())
    }

    /// In an outage the core fetches no charter, so the shell gets it the rules.
    fn hear_rules(&mut self) {
        let now = self.shell.now();
        let Shell { rules_fetcher, outbox, disk, .. } = &mut self.shell;
        for (peer, digest) in self.edge.take_unknown_charters() {
            rules_fetcher.want(peer, digest, outbox);
        }
        while let Some(rules) = rules_fetcher.take() {
            self.edge.recall_rules(&rules, now, disk);
        }
    }

    /// Returns when each of the syncs among them arrived.
    fn take_requests(&mut self) -> Vec<Instant> {
        let (began, mut sync_arrivals) = (Instant::now(), Vec::new());
        self.edge.set_relay_keys(&self.shell.identity.keyring.keys().relay);
        while let Some(queued) = self.shell.backlog.pop() {
            sync_arrivals.extend(queued.is_sync().then_some(queued.arrived));
            match queued.is_hopeless() {
                true => queued.replier.send(Err(Failure::overloaded())),
                false => self.handle_request(queued.request, queued.replier),
            }
            if began.elapsed() >= GROUP_LIMIT {
                break;
            }
        }
        sync_arrivals
    }

    fn handle_request(&mut self, request: Request, replier: Replier) {
        let shell = &mut self.shell;
        // A drain makes room. What it drops is only held, and at worst is given out again.
        if let Some(failure) = shell.outage.failure()
            && !matches!(request, Request::Reach(_) | Request::Drain(_))
        {
            return replier.send(Err(failure.clone()));
        }
        match &request {
            Request::Sync(_, sync) => shell.has_batches |= !sync.uploads.is_empty(),
            _ => shell.hurry.note_servers_request(),
        }
        let id = shell.next_request;
        shell.next_request.0 += 1;
        shell.repliers.insert(id, replier);
        self.edge.handle_request(shell.now(), &mut shell.disk, id, request);
    }

    fn serve_reads(&mut self) {
        let now = self.shell.now();
        let Shell { reads, feeds, outage, disk, .. } = &mut self.shell;
        let mut committed = Committed {
            edge: &mut self.edge,
            feeds,
            now,
            disk_failure: outage.failure(),
            has_logged: disk.has_logged(),
            is_current: Default::default(),
        };
        committed.serve(reads);
        self.shell.is_indexing = self.edge.index_more(INDEXED_ROWS_PER_TURN);
    }
}

impl Shell {
    /// Whether the turn that `began` takes the syncs that have gathered.
    fn is_group_due(&self, began: Instant) -> bool {
        self.pace.is_due(began, self.disk.has_written()) || self.backlog.has_full_group()
    }

    /// Between two ticks, other edges' batches wait as syncs do.
    fn next_event(&self, began: Instant) -> Option<(Event, Option<Share>)> {
        match self.pace.until_tick(began).is_some() && !self.is_group_due(began) {
            true => self.events.queue.next_hurried(),
            false => self.events.queue.next(Duration::ZERO),
        }
    }

    fn tell_date(&self, edge: &mut Edge) {
        let now = SystemTime::now();
        let since_1970 = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let unix_s = since_1970.as_secs();
        Date::in_utc(now).into_iter().for_each(|today| edge.set_date(today));
        edge.set_time(since_1970.as_millis() as u64);
        let uptime_s = driftwood_store::uptime_s().unwrap_or((self.now() / 1000).cast_signed());
        edge.measure_clock(unix_s.cast_signed(), uptime_s, self.identity.folder.file().founded);
    }

    fn now(&self) -> Millis {
        CLOCK_START_MS + self.started.elapsed().as_millis() as Millis
    }

    /// Tells the [`Intake`] how long this turn took, and how long each of its syncs has waited.
    fn note_delays(&mut self, sync_arrivals: &[Instant], turn: Range<Instant>) {
        self.waits.note_turn(turn.end);
        self.events.intake.note_turn(turn.end - turn.start, turn.end);
        for &arrived in sync_arrivals {
            self.events.intake.note_sync(self.waits.delay(arrived, turn.end), turn.end);
        }
    }

    /// Hands a turn's messages to the links in one task. Piece by piece, each would wake their
    /// thread, and two messages for one edge would go in two packets.
    fn release(&mut self, outputs: Vec<Output>) {
        let (mut letters, mut replies) = (Vec::new(), Vec::new());
        for output in outputs {
            match output {
                Output::Pack { id, bytes } => self.packs.keep(id, &bytes),
                Output::Send { to, message, is_batches, is_awaited } => {
                    let own = if is_awaited { Priority::ROUND_TRIP } else { Priority::NONE };
                    let label = Label {
                        is_batches,
                        priority: self.hurry.priority_to(to, is_batches).max(own),
                    };
                    letters.extend(self.outbox.address(to, message, label));
                }
                Output::Reply { id, response } => {
                    let Some(replier) = self.repliers.remove(&id) else { continue };
                    let answer = response.map_err(Failure::from).and_then(|it| replier.charge(it));
                    replies.push((replier, answer));
                }
                Output::Changed(changes) => {
                    for (relation, changes) in changes {
                        self.feeds
                            .entry(feed::Streamed::Whole(relation))
                            .and_modify(|feed| feed.record(&changes));
                    }
                }
            }
        }
        if !letters.is_empty() {
            self.outbox.runtime().spawn(async move { letters.into_iter().for_each(Letter::post) });
        }
        replies.into_iter().for_each(|(replier, answer)| replier.send(answer));
    }
}
