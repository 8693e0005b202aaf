//! The virtual clock, and everything that runs on it.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use driftwood_protocol::{EdgeId, Layout, Millis, Refusal, Request, RequestId, Response, Write};
use rand::RngExt;

use super::{
    Counts, Fates,
    changes::Administration,
    dice::{Dice, Rng, Source},
    digest::Digest,
    edges::EdgeNode,
    export::Export,
    faults::Undo,
    ghosts::Ghost,
    mix::Mix,
    network::{Network, Route},
    operators::{Job, Reader},
    packs::Packs,
    phones::{Attempt, OpenSync, Phone},
    record::Record,
    schema::{HAS_DAYS, HAS_EXPORT, HAS_ROWS},
    slices::Models,
    sources::Ceiling,
    upgrades::Upgrades,
};

/// After which a client gives up on a request.
const CLIENT_PATIENCE_MS: u64 = 2500;
const UPGRADE_GAP_MS: u64 = 1000;

pub(super) struct World {
    pub now: Millis,
    /// That of the event under way. Between events, that of the plot.
    pub rng: Rng,
    pub dice: Dice,
    /// Of every message, reply and write to a disk so far.
    pub digest: Digest,
    pub mix: Mix,
    /// The latest that has been chosen.
    pub layout: Layout,
    pub administration: Administration,
    pub ghost: Option<Ghost>,
    pub edges: Vec<EdgeNode>,
    pub phones: Vec<Phone>,
    pub reader: Reader,
    pub network: Network,
    /// What the cache in front of the edges has kept.
    pub cache: Packs,
    /// Every pack that any edge has made.
    pub packs_made: Packs,
    pub record: Record,
    pub upgrades: Upgrades,
    pub export: Export,
    pub models: Models,
    pub ceiling: Ceiling,
    pub calls: BTreeMap<RequestId, Call>,
    /// What happened, for a person to read.
    pub story: Vec<String>,
    pub faults: Counts,
    pub paths: Counts,
    /// What the last verdict made of the writes.
    pub fates: Fates,
    events: BTreeMap<(Millis, u64), Event>,
    serial: u64,
}

pub(super) enum Event {
    Message(Route, Bytes),
    Request(EdgeId, RequestId, Request),
    /// An edge takes what has arrived, in one transaction.
    Wake(EdgeId),
    Reply(RequestId, Result<Response, Refusal>),
    GiveUp(RequestId),
    /// A phone is due the next part of its pack.
    Part(Box<Attempt>),
    /// Some client does something.
    Act,
    Strike,
    /// All the disks of some write that has so many are lost.
    Aim(usize),
    Upgrade,
    /// Some edge goes away for long.
    Absence,
    /// Some edges fall silent for longer than `replace-after`.
    Silence,
    /// Some edge, its disk or its links get slow.
    Slowdown,
    /// This edge goes away again, for so long.
    Flap(EdgeId, u64),
    /// Some administrator starts to change the cluster.
    Change,
    /// This administrator ends a round of questions.
    Round(u64),
    Undo(Undo),
    /// Some exporter asks an edge, commits, or is killed.
    Export,
}

/// Who waits for a reply.
pub(super) enum Call {
    Phone(Box<OpenSync>),
    Operator(Job),
    /// With its number, and the round.
    Administrator(u64, u64),
    /// With its number, and the edge that it asks.
    Exporter(usize, EdgeId),
}

impl World {
    pub fn new(seed: u64, mix: Mix) -> Self {
        HAS_DAYS.set(mix.day_ms.is_some());
        HAS_EXPORT.set(mix.has_export);
        HAS_ROWS.set(mix.has_rows);
        let zone =
            |seat: u16| if mix.has_guests { (seat / 2).min(2).to_string() } else { String::new() };
        let layout = Layout::for_domains((0..mix.edges).map(zone).collect())
            .expect("the edges have numbers");
        let node = |_| EdgeNode { file: layout.clone().into(), ..EdgeNode::default() };
        let mut dice = Dice::new(seed);
        let mut world = Self {
            now: 0,
            rng: dice.next(Source::Plot, 0),
            dice,
            digest: Digest::default(),
            edges: layout.edges().map(node).collect(),
            administration: Administration::new(layout.clone()),
            ghost: None,
            phones: Vec::new(),
            reader: Reader::default(),
            network: Network::default(),
            cache: Packs::new(),
            packs_made: Packs::new(),
            record: Record::default(),
            upgrades: Upgrades::default(),
            export: Export::default(),
            models: Models::default(),
            ceiling: Ceiling::default(),
            calls: BTreeMap::new(),
            story: Vec::new(),
            faults: Counts::new(),
            paths: Counts::new(),
            fates: Fates::new(),
            events: BTreeMap::new(),
            serial: 0,
            layout,
            mix,
        };
        world.layout.edges().for_each(|edge| world.wake(edge, 0));
        world
    }

    /// Plays the whole history, and returns how long agreement took after healing.
    pub fn play(&mut self) -> Result<u64> {
        self.install_phones()?;
        self.act_and_strike();
        if self.mix.has_export {
            self.after(0, Event::Export);
        }
        if self.mix.has_upgrades {
            self.after(1000, Event::Upgrade);
        }
        if self.mix.change_gap_ms.is_some() {
            self.after(1500, Event::Change);
        }
        if let Some(disks) = self.mix.aimed_disks {
            self.after(5000, Event::Aim(disks));
        }
        if self.mix.has_absences {
            self.after(2000, Event::Absence);
        }
        if self.mix.has_slow_edges {
            self.after(4000, Event::Slowdown);
        }
        if self.mix.replace_after_s.is_some() {
            self.after(2000, Event::Silence);
        }
        self.run_for(self.mix.duration_ms)?;
        if std::mem::take(&mut self.mix.has_absences) && self.heal_and_judge()? > 0 {
            self.run_for(5000)?;
            self.outlast_a_keeper()?;
        }
        let agreement_ms = self.heal_and_judge()?;
        match () {
            () if self.mix.has_a_seal => self.outlast_a_ledger(),
            () if self.mix.has_a_restore => self.outlast_the_cluster(),
            () if self.mix.has_double_losses && agreement_ms > 0 => self.outlast_double_losses(),
            () if self.mix.replace_after_s.is_some() && agreement_ms > 0 => self.end_with_deaths(),
            () => Ok(agreement_ms),
        }
    }

    /// Sets the clients and the faults going, until the mix's duration is over.
    pub fn act_and_strike(&mut self) {
        self.after(0, Event::Act);
        self.after(1000, Event::Strike);
    }

    pub fn run_for(&mut self, duration_ms: u64) -> Result<()> {
        let end = self.now + duration_ms;
        // So that a script which waits for something fails, and does not hang.
        anyhow::ensure!(end < 3_600_000, "the history has gone on for an hour");
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), event) = next.remove_entry();
            (self.now, self.network.now) = (at, at);
            match self.source_of(&event) {
                Some(source) => self.drawing_from(source, |world| world.handle(event))?,
                None => self.handle(event)?,
            }
        }
        (self.now, self.network.now) = (end, end);
        Ok(())
    }

    /// Whose generator an event draws from. The others draw only through their edge or link.
    fn source_of(&self, event: &Event) -> Option<Source> {
        Some(match event {
            Event::Act => Source::Workload,
            Event::Strike => Source::Faults,
            Event::Aim(_) => Source::Aims,
            Event::Upgrade => Source::Upgrades,
            Event::Export => Source::Export,
            Event::Absence => Source::Absences,
            Event::Silence | Event::Flap(..) => Source::Silences,
            Event::Slowdown => Source::Slowdowns,
            Event::Change => Source::Changes,
            &Event::Round(administrator) => Source::Administrator(administrator),
            Event::Part(attempt) => Source::Download(attempt.phone),
            Event::Reply(id, _) | Event::GiveUp(id) => match self.calls.get(id)? {
                Call::Phone(sync) => Source::Download(sync.attempt.phone),
                Call::Operator(_) | Call::Administrator(..) => Source::Operators,
                Call::Exporter(..) => Source::Export,
            },
            Event::Message(..) | Event::Request(..) | Event::Wake(_) | Event::Undo(_) => {
                return None;
            }
        })
    }

    fn handle(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Message(route, message) if self.reaches_ghost(route) => {
                self.run_ghost(route.0, message)
            }
            Event::Message(route @ (_, to), _) => {
                self.network.heard_at.insert(route, self.now);
                self.arrive(to, event)
            }
            Event::Request(to, ..) => self.arrive(to, event),
            Event::Wake(edge) => self.run_edge(edge)?,
            Event::Reply(id, response) => self.conclude(id, Some(response))?,
            Event::GiveUp(id) => self.conclude(id, None)?,
            Event::Part(attempt) => self.on_part(*attempt)?,
            Event::Undo(undo) => self.undo(undo),
            Event::Export => self.move_an_exporter()?,
            Event::Round(administrator) => self.turn_round(administrator)?,
            Event::Act | Event::Upgrade | Event::Strike | Event::Change | Event::Aim(_)
                if self.now >= self.mix.duration_ms => {}
            Event::Change => {
                self.again(self.mix.change_gap_ms.unwrap_or(1), event);
                self.start_change()?;
            }
            Event::Absence if self.mix.has_absences => self.start_absence()?,
            Event::Absence => {}
            Event::Silence | Event::Flap(..) | Event::Slowdown
                if self.now >= self.mix.duration_ms => {}
            Event::Slowdown => self.slow_down(),
            Event::Silence => self.start_silence()?,
            Event::Flap(edge, for_ms) => self.go_away(edge, for_ms)?,
            Event::Aim(disks) => self.aim_a_loss(disks)?,
            Event::Act => {
                self.again(self.mix.action_gap_ms, event);
                let phone = self.rng.random_range(0..self.phones.len());
                if self.rng.random_bool(0.5) { self.use_phone(phone)? } else { self.operate() }
            }
            Event::Upgrade => {
                self.again(UPGRADE_GAP_MS, event);
                self.upgrade()?;
            }
            Event::Strike => {
                self.again(self.mix.fault_gap_ms, event);
                self.strike()?;
            }
        }
        Ok(())
    }

    fn conclude(
        &mut self,
        id: RequestId,
        response: Option<Result<Response, Refusal>>,
    ) -> Result<()> {
        match self.calls.remove(&id) {
            Some(Call::Phone(sync)) => self.on_synced(*sync, response),
            Some(Call::Operator(job)) => self.on_answered(job, response),
            Some(Call::Exporter(number, edge)) => self.on_drained(number, edge, response),
            Some(Call::Administrator(number, round)) => {
                response.into_iter().flatten().for_each(|it| self.on_testimony(number, round, it));
                Ok(())
            }
            None => Ok(()),
        }
    }

    /// Sends a request. It may be lost or late; only one that is safe to repeat may arrive twice.
    pub fn call(&mut self, edge: EdgeId, request: Request, call: Call) {
        let id = RequestId(self.serial);
        self.after(CLIENT_PATIENCE_MS, Event::GiveUp(id));
        if let Call::Operator(Job::Write(claims) | Job::Commit(claims, ..)) = &call {
            self.record.requests.insert(id, claims.clone());
        }
        match (&request, &call) {
            (Request::Prepare(_, writes), _)
                if writes.iter().any(|it| matches!(it, Write::Tally(..))) =>
            {
                self.record.prepares.insert(id, 0);
            }
            (Request::Commit(..), Call::Operator(Job::Write(claims) | Job::Commit(claims, ..))) => {
                self.record.commits.extend(claims.first());
            }
            _ => {}
        }
        self.calls.insert(id, call);
        if !matches!(request, Request::Write(..)) {
            return self.travel(edge, || Event::Request(edge, id, request.clone()));
        }
        self.drawing_from(Source::ClientLink(edge), |world| {
            if !world.befalls("message_lost", world.mix.weather.loss) {
                world.after(1, Event::Request(edge, id, request));
            }
        });
    }

    pub fn after(&mut self, delay_ms: u64, event: Event) {
        self.serial += 1;
        self.events.insert((self.now + delay_ms, self.serial), event);
    }

    fn again(&mut self, mean_gap_ms: u64, event: Event) {
        let gap_ms = self.rng.random_range(1..=2 * mean_gap_ms);
        self.after(gap_ms, event);
    }

    /// Ends every fault that is due to end, at once.
    pub fn undo_everything(&mut self) {
        self.events.retain(|_, event| {
            !matches!(event, Event::Silence | Event::Flap(..) | Event::Slowdown)
        });
        let undos = self.events.extract_if(.., |_, event| matches!(event, Event::Undo(_)));
        for (_, event) in Vec::from_iter(undos) {
            self.after(0, event);
        }
    }

    pub fn any_edge(&mut self) -> EdgeId {
        let edges = Vec::from_iter(self.present_edges());
        edges[usize::from(self.rng.random_range(0..edges.len() as u16))]
    }

    /// Every seat that there has been.
    pub fn seats(&self) -> impl Iterator<Item = EdgeId> + use<> {
        (0..self.edges.len() as u16).map(EdgeId)
    }

    /// The edges that have not been thrown away. Some may have retired.
    pub fn present_edges(&self) -> impl Iterator<Item = EdgeId> + use<> {
        let is_present = |edge: &EdgeId| !self.edges[usize::from(edge.0)].is_released;
        Vec::from_iter(self.seats().filter(is_present)).into_iter()
    }

    pub fn tell_story(&mut self, line: String) {
        self.story.push(format!("{:>6} ms  {line}", self.now));
    }
}
