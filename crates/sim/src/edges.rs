//! The shell around each simulated edge: take a group of events, flush, commit, and only then send.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result, ensure};
use driftwood_protocol::{
    Charter, Edge, EdgeId, LedgerStatus, Millis, Outage, Output, Refusal, RelayKeys, Request,
    RequestId, Response, Start, Storage, VersionId,
};
use rand::RngExt;

use super::{
    add,
    assurances::{Debt, SafeEdit},
    copies::Contents,
    currency::Shown,
    dice::Source,
    disk::{CommitError, Disk},
    mix::Mix,
    packs::Packs,
    record::{Claim, Reading, Record},
    schema::relation,
    sources::{SILENCE_MS, Sights, TURN_MAX_MS},
    work_queue::WorkQueue,
    world::{Event, World},
};

/// The longest that a running edge may keep a client waiting, connected or not.
const ANSWER_MS: u64 = 1600;
const RESTART_MS: u64 = 200;
/// Between looks at whether a full disk has room.
const PROBE_MS: u64 = 100;

#[derive(Default)]
pub(super) struct EdgeNode {
    pub process: Option<Process>,
    pub disk: Disk,
    /// What its cluster file says.
    pub file: Charter,
    /// The copy of the rules beside its witness.
    pub rules: Option<Charter>,
    /// It has retired, and its disk has been thrown away.
    pub is_released: bool,
    /// Its disk was put in after it last said that it had handed over, so it never spoke for that one.
    pub has_new_disk: bool,
    pub backups: Vec<Disk>,
    /// How many faults keep it from running.
    pub stopped: u32,
    pub clock_ahead_ms: u64,
    /// Where in its next transaction it will die.
    pub doom: Option<Doom>,
    /// Its disk has been old or empty, and it has not yet covered its mates.
    pub is_damaged: bool,
    /// It has been whole at some time on this disk.
    pub was_whole: bool,
    /// The last that was read from this disk.
    pub reading: Reading,
    /// The version of the application that is in force on this disk.
    pub version: Option<VersionId>,
    /// When it was last down, paused or wrong about the time.
    pub troubled_until: Millis,
    pub wakes_at: Option<Millis>,
    /// The file that lets it take itself for the first edge in its seat is used up, or gone.
    pub is_founded: bool,
    /// An operator has given it that file again by mistake, and it has not caught up since.
    pub has_first_files: bool,
    /// It was a cluster of one at its last commit, on this disk. A real edge notes that in a file.
    pub is_noted_alone: bool,
    /// Its books that had a pact or fewer than three keepers, at its last commit.
    pub short_books: Vec<LedgerStatus>,
    /// How often its disk has been replaced.
    pub losses: u32,
    /// What it has called safe, on any of its disks.
    pub safe_edits: Vec<SafeEdit>,
    /// What the core that met a full disk hands on to the next.
    pub outage: Outage,
    /// When it last got room on a disk that was full.
    pub thawed_at: Millis,
    /// How long a commit that writes takes. Nothing leaves the edge, and it takes nothing, meanwhile.
    pub commit_ms: u64,
    pub commits_until: Millis,
    /// The same for every turn, whether it writes or not: the edge is starved of its core.
    pub turn_ms: u64,
    /// If set, messages queue up, and it takes a millisecond to read so many bytes of them.
    pub work_bytes_per_ms: Option<usize>,
    /// When it was last so slow that it may have seemed silent.
    pub slow_until: Millis,
    /// The same for one that is as long as a silence.
    pub stalled_until: Millis,
}

pub(super) struct Process {
    pub edge: Edge,
    /// In memory, so a restart loses them.
    pub packs: Packs,
    pub shown: Shown,
    pub sights: Sights,
    inbox: Vec<Event>,
    work_queue: WorkQueue,
    /// When each open request was taken.
    open: BTreeMap<RequestId, Millis>,
    /// What each request of the open transaction has put on the disk.
    wrote: Vec<(RequestId, Contents)>,
    /// It was a cluster of one when its last transaction began.
    was_alone: bool,
    /// If so, what requests wrote in that transaction after it had heard that the cluster has grown.
    wrote_since_alone: Vec<Contents>,
    /// While it catches up.
    pub debt: Option<Debt>,
    /// It opened on a full disk, whose transaction stays open until there is room.
    pub is_frozen: bool,
    /// While it is frozen: a mate that has had more than it, and since when.
    pub outrun: Option<(EdgeId, Millis)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Doom {
    BeforeCommit,
    /// With only some of its outputs sent.
    AfterCommit,
}

impl World {
    pub fn node(&mut self, edge: EdgeId) -> &mut EdgeNode {
        &mut self.edges[usize::from(edge.0)]
    }

    pub fn arrive(&mut self, edge: EdgeId, event: Event) {
        let now = self.now;
        if let EdgeNode { process: Some(process), work_bytes_per_ms, .. } = self.node(edge) {
            match (event, *work_bytes_per_ms) {
                (Event::Message((from, _), message), Some(speed)) => {
                    process.work_queue.push(from, message, speed, now)
                }
                (event, _) => process.inbox.push(event),
            }
            let commit_ms = self.rng_of(Source::Turn(edge)).random_range(0..4);
            self.wake(edge, commit_ms);
        }
    }

    pub fn wake(&mut self, edge: EdgeId, delay_ms: u64) {
        let at = (self.now + delay_ms).max(self.node(edge).commits_until);
        if self.node(edge).wakes_at.is_none_or(|planned| at < planned) {
            self.node(edge).wakes_at = Some(at);
            self.after(at - self.now, Event::Wake(edge));
        }
    }

    /// Ends the process, whose disk loses what was not committed. It starts again when it may.
    pub fn kill(&mut self, edge: EdgeId) {
        let node = self.node(edge);
        node.disk.roll_back();
        node.wakes_at = None;
        if let Some(process) = node.process.take() {
            if !process.edge.holds_uploads() {
                node.rules = Some(process.edge.charter().rules());
            }
            add(&mut self.paths, process.edge.status(0).events);
        }
        self.node(edge).troubled_until = self.now + RESTART_MS;
        self.wake(edge, RESTART_MS);
    }

    /// Kills an edge, and gives it another disk.
    pub fn replace_disk(&mut self, edge: EdgeId, disk: Disk) {
        self.kill(edge);
        let node = self.node(edge);
        (node.is_damaged, node.was_whole) = (true, false);
        // Its witness overrules the file, or else the whole machine is lost, and gets no new one.
        node.is_founded = true;
        self.swap_disk(edge, disk);
        let is_unfounded = |&ledger: &_| {
            // A keeper of a new ledger may have been whole only in its older ones.
            let is_new = self.layout.established(ledger).next().is_none();
            let has_it = |process: &Process| {
                let status = process.edge.status(0);
                let mut books = status.ledgers.iter().filter(|_| !status.catching_up);
                books.any(|it| it.id == ledger && it.awaited.is_empty() && !it.destroyed)
            };
            let keepers = self.layout.keepers(ledger).iter();
            !keepers.map(|keeper| &self.edges[usize::from(keeper.0)]).any(|node| {
                node.was_whole && (!is_new || node.process.as_ref().is_some_and(has_it))
            })
        };
        self.record.unfounded.extend(self.layout.ledgers_of(edge).filter(is_unfounded));
    }

    /// Destroys the disk of an edge that is down, and puts another in its place.
    pub fn swap_disk(&mut self, edge: EdgeId, disk: Disk) {
        let contents = disk.contents().clone();
        let lost = std::mem::replace(&mut self.node(edge).disk, disk);
        self.node(edge).reading = Reading::default();
        self.node(edge).is_noted_alone = false;
        self.node(edge).version = None;
        let highest = self.edges.iter().filter_map(|node| node.version).max();
        let Record { versions, lost_versions, .. } = &mut self.record;
        lost_versions.extend(versions.iter().filter(|&&version| Some(version) > highest));
        self.node(edge).losses += 1;
        self.node(edge).has_new_disk = true;
        self.note_stored(edge, &contents);
        self.note_destroyed(edge, lost.contents());
    }

    pub fn wipe_rotten_disks(&mut self) {
        for edge in self.present_edges() {
            if self.node(edge).disk.is_rotten() {
                self.replace_disk(edge, Disk::default());
            }
        }
    }

    fn judge_current(&mut self, id: EdgeId, clock: Millis) -> Result<()> {
        self.check_currency(id, clock)?;
        self.check_sources(id, clock)
    }

    pub fn run_edge(&mut self, id: EdgeId) -> Result<()> {
        let now = self.now;
        let node = self.node(id);
        if node.wakes_at.take_if(|at| *at == now).is_none() || node.stopped > 0 {
            return Ok(());
        }
        let clock = now + node.clock_ahead_ms;
        let is_starting = node.process.is_none();
        if is_starting {
            self.start(id, clock)?;
        }
        if let Some((date, process)) = self.date_at(id).zip(self.node(id).process.as_mut()) {
            // So only the majority guards against a wrong clock.
            process.edge.confirm_date(date);
            process.edge.set_date(date);
        }
        let unix_ms = self.now;
        self.node(id).process.iter_mut().for_each(|process| process.edge.set_time(unix_ms));
        let has_the_word = !self.node(id).is_founded || self.node(id).has_first_files;
        let EdgeNode { process, disk, doom, is_noted_alone, thawed_at, .. } =
            &mut self.edges[usize::from(id.0)];
        // A lone edge that has only rebooted founds itself, as a real one does, though a later
        // layout may have been chosen. An operator founds other lone edges, and is never wrong about it.
        if let Some(Process { edge, .. }) = process {
            let is_alone =
                edge.is_unfounded() && (*is_noted_alone || edge.charter().layout == self.layout);
            if is_alone || has_the_word && !edge.is_unfounded() {
                edge.found(clock, disk);
            }
        }
        if let Some(process) = process {
            process.was_alone = is_alone(&process.edge, id);
            process.wrote_since_alone.clear();
        }
        let mut outputs = process
            .as_mut()
            .map_or(Ok(Vec::new()), |it| it.run(id, now, clock, &self.mix, disk))?;
        if doom.take_if(|doom| *doom == Doom::BeforeCommit && !outputs.is_empty()).is_some() {
            self.kill(id);
            return Ok(());
        }
        self.digest.add_numbers(&[disk.written.0]);
        let before = disk.contents().clone();
        if let Some(process) = process.as_mut().filter(|it| it.is_frozen) {
            if disk.is_full && !disk.is_rotten() {
                outputs.into_iter().try_for_each(|output| self.release(id, output))?;
                self.wake(id, PROBE_MS);
                self.judge_current(id, clock)?;
                return self.check_knows_it_is_behind(id);
            }
            (process.is_frozen, *thawed_at) = (false, now);
            process.edge.end_outage();
        }
        match disk.commit() {
            Err(CommitError::Full) => {
                let outage = process.as_ref().map(|it| it.edge.outage().clone());
                self.kill(id);
                self.node(id).outage = outage.unwrap_or_default();
            }
            Err(CommitError::Damaged) => {
                self.tell_story(format!("edge {id} meets the damage on its disk, and is wiped"));
                self.replace_disk(id, Disk::default());
            }
            Ok(has_written) => {
                let dies = doom.take_if(|doom| *doom == Doom::AfterCommit && has_written).is_some();
                if dies {
                    outputs.truncate(self.rng_of(Source::Turn(id)).random_range(0..=outputs.len()));
                }
                let node = self.node(id);
                let work_ms = node.process.as_ref().map_or(0, |it| it.work_queue.turn_ms);
                node.commits_until =
                    now + work_ms + node.turn_ms + if has_written { node.commit_ms } else { 0 };
                if node.commits_until > now + TURN_MAX_MS {
                    node.slow_until = node.commits_until;
                }
                if node.commits_until >= now + SILENCE_MS {
                    node.stalled_until = node.commits_until;
                }
                self.note_commit(id, &before)?;
                if has_written || is_starting {
                    self.check_edge(id)?;
                } else if !self.node(id).short_books.is_empty() {
                    // A fold needs no write.
                    self.note_left_out(id);
                }
                self.note_edges_charter(id)?;
                self.judge_current(id, clock)?;
                outputs.into_iter().try_for_each(|output| self.release(id, output))?;
                match &self.node(id).process {
                    Some(process) if !dies => {
                        let delay_ms = process.edge.next_timer().saturating_sub(clock).max(1);
                        let delay_ms = if process.work_queue.is_empty() { delay_ms } else { 1 };
                        self.wake(id, delay_ms);
                    }
                    _ => self.kill(id),
                }
            }
        }
        Ok(())
    }

    /// Names the writes that an edge has just committed, and notes what its disk now holds.
    fn note_commit(&mut self, id: EdgeId, before: &Arc<Contents>) -> Result<()> {
        let EdgeNode { process: Some(process), disk, .. } = &mut self.edges[usize::from(id.0)]
        else {
            return Ok(());
        };
        for (request, wrote) in process.wrote.drain(..) {
            self.record.prepares.entry(request).and_modify(|stamps| *stamps += 1);
            for &claim in self.record.requests.get(&request).into_iter().flatten() {
                let claim = Some(&mut self.record.claims[claim]).filter(|it| it.name.is_none());
                claim.map_or(Ok(()), |it| it.name_after(&wrote))?;
            }
        }
        let contents = disk.contents().clone();
        if !Arc::ptr_eq(before, &contents) || process.was_alone || is_alone(&process.edge, id) {
            self.note_stored(id, &contents);
            self.note_firsts(id, before, &contents);
            self.note_spread(id, false);
        }
        Ok(())
    }

    /// Even seats keep their files current. Odd ones cannot write them.
    fn note_edges_charter(&mut self, id: EdgeId) -> Result<()> {
        let EdgeNode { process: Some(process), file, version, is_noted_alone, .. } =
            &mut self.edges[usize::from(id.0)]
        else {
            return Ok(());
        };
        *is_noted_alone = is_alone(&process.edge, id);
        let Charter { layout, roster, versions, .. } = &**process.edge.charter();
        let before = std::mem::replace(version, versions.current().map(|it| it.id()));
        ensure!(before <= *version, "edge {id} goes back from version {before:?} to {version:?}");
        // The first version is in every edge's file, so no lost disk takes it along.
        self.record.versions.extend(version.filter(|it| it.number > 1));
        // A version may have come and been outranked in one transaction. The disk has it all the same.
        for version in versions.standing() {
            self.record.note_version(version.id(), id, *is_noted_alone);
        }
        if layout.version() > file.layout.version() && id.0.is_multiple_of(2) {
            *file = Charter { roster: roster.clone(), ..layout.clone().into() };
        }
        // The edges have chosen it themselves.
        if layout.version() >= self.layout.version() && *layout != self.layout {
            let chosen = Charter { roster: roster.clone(), ..layout.clone().into() };
            self.note_charter(&chosen)?;
        }
        Ok(())
    }

    fn start(&mut self, id: EdgeId, clock: Millis) -> Result<()> {
        let app = self.file_for_start();
        let entropy = self.rng_of(Source::EdgeStart(id)).random();
        let node = &mut self.edges[usize::from(id.0)];
        let start = Start { vouched: node.disk.vouched, entropy };
        let (mut charter, tuning) = (node.file.clone(), self.mix.tuning);
        if self.mix.replace_after_s.is_some() {
            charter.settings.set_replace_after_s(self.mix.replace_after_s);
        }
        let is_recalled = |it: &&Charter| {
            self.mix.keeps_rules && !start.vouched && it.restoration == charter.restoration
        };
        let rules = node.rules.as_ref().filter(is_recalled).cloned();
        rules.iter().for_each(|it| charter.versions = it.versions.clone());
        match Edge::open_tuned(app, charter, id, start, tuning, &mut node.disk, clock) {
            Ok(mut edge) => {
                edge.set_relay_keys(&RelayKeys::new(["the cluster's secret"]));
                if let Some(rules) = &rules {
                    edge.recall_rules(rules, clock, &mut node.disk);
                    *self.paths.entry("rules_recalled").or_default() += 1;
                }
                // This start may have put another first version in the place of an assumed one.
                node.version.take_if(|it| it.number == 1 && edge.has_assumed_file());
                let (is_frozen, so_far) = (node.disk.is_full, std::mem::take(&mut node.outage));
                if is_frozen {
                    edge.begin_outage(so_far);
                }
                let debt = edge.is_catching_up().then(|| self.debt());
                let (inbox, open, wrote, was_alone, wrote_since_alone) = Default::default();
                let process = Process {
                    edge,
                    packs: Packs::new(),
                    shown: Shown::default(),
                    sights: Sights::default(),
                    inbox,
                    work_queue: WorkQueue::default(),
                    open,
                    wrote,
                    was_alone,
                    wrote_since_alone,
                    debt,
                    is_frozen,
                    outrun: None,
                };
                self.node(id).process = Some(process);
            }
            Err(error) => {
                ensure!(node.disk.is_rotten(), "edge {id} does not start: {error}");
                node.disk.report_damage("record");
            }
        }
        Ok(())
    }

    fn release(&mut self, from: EdgeId, output: Output) -> Result<()> {
        match output {
            Output::Send { is_batches: true, .. } if self.network.drops_batches => {}
            Output::Send { to, message, .. } => self.transmit((from, to), &message),
            Output::Reply { id, response } => {
                response.iter().try_for_each(|response| self.check_reply(from, id, response))?;
                self.note_offer(from, id);
                self.observe_reply(from, id, &response)?;
                self.digest_reply(&response);
                self.travel(from, || Event::Reply(id, response.clone()));
            }
            Output::Pack { id, bytes } => {
                self.digest.add(&bytes);
                self.keep_pack(from, id, bytes)?;
            }
            Output::Changed(_) => {}
        }
        Ok(())
    }

    fn digest_reply(&mut self, response: &Result<Response, Refusal>) {
        self.digest.add_numbers(&[self.now]);
        match response {
            Ok(Response::Synced(chunks)) => self.digest.add(&chunks.concat()),
            Ok(Response::Written(how, token)) => {
                self.digest.add_numbers(&[*how as u64]);
                self.digest.add(token.encode().as_ref());
            }
            Ok(Response::Prepared(stamp)) => self.digest.add(stamp.encode().as_ref()),
            Ok(Response::Drained(page)) => self.digest.add(&page.encode()),
            // These are made from what is stored, and have no encoding of their own.
            Ok(Response::Reached | Response::Doubts(_) | Response::Amended(_)) => {}
            Err(refusal) => self.digest.add(refusal.to_string().as_bytes()),
        }
    }

    /// What a running edge shows now.
    pub fn read_edge(&self, id: EdgeId) -> Result<Reading> {
        let process = self.edges[usize::from(id.0)].process.as_ref().context("it is down")?;
        let replica = process.edge.replica();
        let (seen, tracers) = (replica.catalog().seen().clone(), replica.read(relation("tracers")));
        let mut reading =
            self.record.read(seen, |tally, key| replica.level(tally, key), Some(tracers))?;
        reading.agreed = process.edge.charter().date;
        reading.forms = self.record.forms_at(replica);
        self.check_days_at(&process.edge, &reading).map(|()| reading)
    }

    pub fn check_edge(&mut self, id: EdgeId) -> Result<()> {
        let reading = self.read_edge(id).with_context(|| format!("edge {id}"))?;
        let EdgeNode { disk, process, .. } = &self.edges[usize::from(id.0)];
        let unstored = reading.dots.difference(&disk.contents().edits);
        let is_frozen = process.as_ref().is_some_and(|it| it.is_frozen);
        ensure!(
            unstored.is_empty() || is_frozen,
            "edge {id} shows {unstored:?}, which its disk lacks"
        );
        self.note_left_out(id);
        // An edge that is catching up answers no read.
        if self.edge(id).is_some_and(|it| !it.is_catching_up()) {
            self.check_order(&reading).with_context(|| format!("edge {id}"))?;
        }
        self.check_shows_only_what_has_spread(id, &reading)
            .with_context(|| format!("edge {id}"))?;
        let now = self.now;
        let node = &mut self.edges[usize::from(id.0)];
        if let Some(process) = &mut node.process {
            process.shown.note(id, reading.shared_by(&process.edge), &self.record, now);
            process.sights.note(id, &process.edge, &self.record, now);
        }
        node.reading.advance(reading).with_context(|| format!("edge {id}"))?;
        if let Some(process) = node.process.as_ref().filter(|_| node.is_damaged || !node.was_whole)
        {
            let status = process.edge.status(0);
            let is_waiting = status.catching_up
                || status.ledgers.iter().any(|l| !l.awaited.is_empty() || l.is_copying_export);
            node.is_damaged &= is_waiting || node.disk.is_rotten();
            node.was_whole |= !is_waiting && status.ledgers.iter().all(|l| !l.destroyed);
        }
        let caught_up = node.process.as_mut().filter(|process| !process.edge.is_catching_up());
        let is_first = !node.is_founded;
        node.is_founded |= caught_up.is_some();
        node.has_first_files &= caught_up.is_none();
        let Some(debt) = caught_up.and_then(|process| process.debt.take()) else { return Ok(()) };
        self.check_caught_up(id, &debt, is_first)
            .with_context(|| format!("edge {id} says it has caught up"))
    }
}

fn is_alone(edge: &Edge, id: EdgeId) -> bool {
    edge.charter().layout.is_alone(id) && !edge.is_catching_up()
}

impl Process {
    /// Whether it has had a write on its disk as a cluster of one, in its last transaction. It may
    /// have taken the write, and then heard that the cluster has grown.
    pub fn had_alone(&self, id: EdgeId, claim: &Claim) -> bool {
        let came_later = self.wrote_since_alone.iter().any(|wrote| wrote.holds(claim));
        self.was_alone && !came_later || is_alone(&self.edge, id)
    }

    fn run(
        &mut self,
        seat: EdgeId,
        now: Millis,
        clock: Millis,
        mix: &Mix,
        disk: &mut Disk,
    ) -> Result<Vec<Output>> {
        let was_catching_up = self.edge.is_catching_up();
        // A keeper cannot list a ledger's doubts while it is still getting that ledger from a mate.
        let mut too_early = Vec::new();
        // Writes that depend on something which the edge has yet to get back.
        let mut blind = Vec::new();
        self.work_queue.work(&mut self.edge, now, clock, disk);
        for event in self.inbox.drain(..) {
            match event {
                Event::Message((from, _), bytes) => {
                    self.edge.handle_message(clock, disk, from, bytes)
                }
                Event::Request(..) if self.is_frozen => {}
                Event::Request(_, id, request) => {
                    self.open.insert(id, now);
                    if let Request::Doubts(ledger, _) = request {
                        let books = self.edge.status(clock).ledgers;
                        let awaits =
                            books.iter().any(|it| it.id == ledger && !it.awaited.is_empty());
                        too_early.extend(awaits.then_some(id));
                    }
                    if let (Request::Write(_, writes, _) | Request::Prepare(_, writes), Some(debt)) =
                        (&request, self.debt.as_ref().filter(|_| self.edge.is_catching_up()))
                        && writes.iter().any(|write| debt.is_needed_by(write, self.edge.replica()))
                    {
                        blind.push(id);
                    }
                    let position = disk.position();
                    let has_grown = self.was_alone && !is_alone(&self.edge, seat);
                    self.edge.handle_request(clock, disk, id, request);
                    self.wrote_since_alone.extend(has_grown.then(|| disk.written_since(position)));
                    self.wrote.push((id, disk.written_since(position)));
                }
                _ => unreachable!("nothing else arrives"),
            }
        }
        let outputs = self.edge.flush(clock, disk);
        for output in &outputs {
            let Output::Reply { id, response } = output else { continue };
            self.open.remove(id);
            blind.retain(|it| it != id || response.is_ok());
            let is_allowed = match response {
                Ok(_) | Err(Refusal::Invalid(_)) => true,
                Err(Refusal::CatchingUp) if too_early.contains(id) => true,
                Err(Refusal::CatchingUp | Refusal::Unanswered) => was_catching_up,
                Err(
                    Refusal::BehindToken | Refusal::IssuerSilent(_) | Refusal::IssuerReplaced(_),
                ) => true,
                Err(Refusal::Sealed(_) | Refusal::NotDestroyed(_)) => mix.has_a_seal,
                Err(Refusal::BehindVersion | Refusal::BehindStamp | Refusal::UnknownRelation) => {
                    mix.has_upgrades
                }
                Err(Refusal::Departed) => self.edge.is_retired(),
                Err(_) => false,
            };
            ensure!(is_allowed, "an edge refused a request: {response:?}");
        }
        ensure!(blind.is_empty(), "edge {seat} takes a write without the past that it depends on");
        ensure!(
            self.open.values().all(|&taken| now <= taken + ANSWER_MS),
            "a request got no answer"
        );
        Ok(outputs)
    }
}
