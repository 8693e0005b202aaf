//! Histories in which administrators grow the cluster, retire edges and replace machines.
//!
//! Two may work at once, each from beside some edge, so a partition can part them. They are
//! interrupted, and start again from old charters. A retired edge's disk is thrown away the moment
//! that it is said to have handed over, and that excuses no loss.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use driftwood_lattice::Lattice;
use driftwood_protocol::{
    Charter, Coordinator, EdgeId, Goal, Layout, MemberRecord, Newcomer, Progress, Request,
    Response, Stage, Testimony,
};
use rand::{RngExt, seq::IndexedRandom};

use super::{
    disk::Disk,
    edges::EdgeNode,
    world::{Call, Event, World},
};

const ADMINISTRATORS_MAX: usize = 2;
const SEATS_MAX: usize = 24;
/// After healing, for every change to end.
const FINISH_MS: u64 = 90_000;

#[derive(Default)]
pub(super) struct Administration {
    /// All that has been decided, whoever knows it.
    pub charter: Charter,
    /// Every layout that anyone has believed in.
    layouts: BTreeMap<u32, Layout>,
    /// Charters from which an administrator may start.
    earlier: Vec<Charter>,
    at_work: BTreeMap<u64, Administrator>,
    serial: u64,
}

struct Administrator {
    goal: Goal,
    coordinator: Coordinator,
    /// It reaches the edges that this one does.
    beside: EdgeId,
    round: u64,
    heard: Vec<Testimony>,
}

impl Administration {
    pub fn new(layout: Layout) -> Self {
        let charter = Charter::from(layout);
        Self { earlier: vec![charter.clone()], charter, ..Self::default() }
    }

    /// Interrupts every administrator for good.
    #[cfg(test)]
    pub fn interrupt_all(&mut self) {
        self.at_work.clear();
    }

    /// Whether some edge may be given up, or has been and its seats have not settled.
    pub fn is_giving_up(&self) -> bool {
        self.at_work.values().any(|it| matches!(it.goal, Goal::Retire { may_be_gone: true, .. }))
    }
}

impl World {
    pub fn start_change(&mut self) -> Result<()> {
        let edge = self.any_edge();
        match self.rng.random_range(0..10) {
            0 | 1 => self.replace_machine(edge)?,
            _ if self.administration.at_work.len() >= ADMINISTRATORS_MAX => {}
            2..6 if self.edges.len() < SEATS_MAX => {
                let count = *[1, 1, 2, 2, 3, 6].choose(&mut self.rng).unwrap_or(&1);
                let newcomers = (0..count).map(|_| self.newcomer()).collect();
                self.appoint(Goal::Grow(newcomers));
            }
            6 | 7 if self.may_lose_disk(edge) => {
                if self.rng.random_bool(0.5) {
                    self.replace_disk(edge, Disk::default());
                }
                let for_ms = self.rng.random_range(2000..20_000);
                self.go_away(edge, for_ms)?;
                self.appoint(Goal::Retire { edge, may_be_gone: true });
            }
            _ => self.appoint(Goal::Retire { edge, may_be_gone: false }),
        }
        Ok(())
    }

    fn newcomer(&mut self) -> Newcomer {
        self.administration.serial += 1;
        let client = format!("machine {}", self.administration.serial);
        let domain = ["", "", "a", "b", "c"].choose(&mut self.rng).unwrap_or(&"").to_string();
        Newcomer { member: MemberRecord { client, ..MemberRecord::default() }, domain }
    }

    fn appoint(&mut self, goal: Goal) {
        let beside = self.any_edge();
        self.appoint_beside(beside, goal);
    }

    pub fn appoint_beside(&mut self, beside: EdgeId, goal: Goal) {
        let charter = self.any_charter();
        self.appoint_from(charter, beside, goal);
    }

    /// Starts an administrator whose folder has `charter`.
    pub fn appoint_from(&mut self, charter: Charter, beside: EdgeId, goal: Goal) {
        self.administration.serial += 1;
        let number = self.administration.serial;
        self.tell_story(format!("administrator {number}, beside edge {beside}, wants {goal:?}"));
        let coordinator = Coordinator::new(goal.clone(), charter, self.rng.random());
        let administrator =
            Administrator { goal, coordinator, beside, round: 0, heard: Vec::new() };
        self.administration.at_work.insert(number, administrator);
        self.after(0, Event::Round(number));
    }

    fn coordinator_for(&mut self, goal: &Goal) -> Coordinator {
        Coordinator::new(goal.clone(), self.any_charter(), self.rng.random())
    }

    /// In place of one so old that its edges may all be gone, it gives the latest.
    fn any_charter(&mut self) -> Charter {
        let Administration { earlier, charter, .. } = &self.administration;
        let is_of_use = |old: &&Charter| old.layout.edges().any(|it| !self.layout.is_retired(it));
        earlier.choose(&mut self.rng).filter(is_of_use).unwrap_or(charter).clone()
    }

    /// Ends one round of an administrator's, and begins the next.
    pub fn turn_round(&mut self, number: u64) -> Result<()> {
        let Some(mut it) = self.administration.at_work.remove(&number) else { return Ok(()) };
        let progress = it.coordinator.hear(&std::mem::take(&mut it.heard));
        self.note_charter(it.coordinator.charter())?;
        let is_healed = self.now >= self.mix.duration_ms;
        match progress {
            Ok(Progress::Done) => {
                self.conclude_change(number, &it.goal);
                return Ok(());
            }
            Ok(Progress::Rival) => self.note_path("votes_outbid"),
            Ok(Progress::Electors(_)) => self.note_path("votes_short"),
            Ok(_) => {}
            Err(refusal) => {
                self.tell_story(format!("administrator {number} is refused: {refusal}"));
                // It may have been of use only because the coordinator's charter was old.
                if self.layout.is_settled() && self.is_known_to(&it.coordinator) {
                    return Ok(());
                }
                // The real command ends here, and is run again from a later folder.
                if is_healed && self.knows_only_former_edges(&it.coordinator) {
                    self.note_path("administrators_misled");
                    it.coordinator = self.coordinator_for(&it.goal);
                }
            }
        }
        let is_rival = self.administration.at_work.range(..number).next().is_some();
        if !is_healed && self.befalls("administrator_interrupted", 0.02)
            || !self.is_in_touch(&it.coordinator)
        {
            it.coordinator = self.coordinator_for(&it.goal);
        }
        it.round += 1;
        // Once all is healed they take turns, as two people would in the end.
        for edge in it.coordinator.audience().into_iter().filter(|_| !(is_healed && is_rival)) {
            if !self.network.is_cut((it.beside, edge)) && !self.network.is_cut((edge, it.beside)) {
                let request = Request::Amend(it.coordinator.charter().clone().into());
                self.call(edge, request, Call::Administrator(number, it.round));
            }
        }
        self.administration.at_work.insert(number, it);
        let round_ms = 2 * self.mix.weather.delay_ms + self.rng.random_range(10..100);
        self.after(round_ms, Event::Round(number));
        Ok(())
    }

    fn is_known_to(&self, coordinator: &Coordinator) -> bool {
        coordinator.charter().layout == self.layout
    }

    /// Nobody need tell those of a later layout, though one that was given up may still answer.
    fn knows_only_former_edges(&self, coordinator: &Coordinator) -> bool {
        coordinator
            .charter()
            .layout
            .edges()
            .all(|edge| self.layout.stage(edge) == Some(Stage::Retired))
    }

    fn is_in_touch(&self, coordinator: &Coordinator) -> bool {
        coordinator
            .charter()
            .layout
            .edges()
            .any(|edge| !self.edges[usize::from(edge.0)].is_released)
    }

    pub fn on_testimony(&mut self, number: u64, round: u64, response: Response) {
        if let Response::Amended(testimony) = response
            && let Some(it) = self.administration.at_work.get_mut(&number)
            && it.round == round
        {
            it.heard.push(*testimony);
        }
    }

    fn conclude_change(&mut self, number: u64, goal: &Goal) {
        self.tell_story(format!("administrator {number} is done"));
        match *goal {
            Goal::Retire { edge, .. } if self.node(edge).is_released => {}
            // It comes back after all, and must hand over what it was told meanwhile.
            Goal::Retire { edge, may_be_gone: true } => {
                self.note_path("edges_given_up");
                self.appoint(Goal::Retire { edge, may_be_gone: false });
            }
            Goal::Retire { edge, .. } => {
                self.note_path("edges_retired");
                self.kill(edge);
                let node = self.node(edge);
                let stopped = node.stopped + 1;
                let released = EdgeNode { is_released: true, stopped, ..EdgeNode::default() };
                let retired = std::mem::replace(node, released);
                self.note_released(retired.disk.contents(), retired.has_new_disk);
                // A backup that came after it had handed over is lost with it.
                self.note_spread(edge, retired.has_new_disk);
                self.administration.at_work.retain(
                    |_, other| !matches!(other.goal, Goal::Retire { edge: it, .. } if it == edge),
                );
            }
            _ => self.note_path("clusters_grown"),
        }
    }

    /// Takes in what an administrator has decided, and starts the edges that it brings in.
    pub fn note_charter(&mut self, charter: &Charter) -> Result<()> {
        let Administration { layouts, earlier, charter: decided, .. } = &mut self.administration;
        let known = layouts.entry(charter.layout.version()).or_insert(charter.layout.clone());
        ensure!(
            *known == charter.layout,
            "two layouts have one version: {known:?} and {charter:?}"
        );
        let era = decided.era();
        decided.merge(&Charter { roster: charter.roster.clone(), ..charter.layout.clone().into() });
        if decided.era() == era {
            return Ok(());
        }
        earlier.push(decided.clone());
        let before = std::mem::replace(&mut self.layout, decided.layout.clone());
        let is_given_up = |&edge: &EdgeId| {
            self.layout.is_retired(edge) && !before.is_retired(edge) && !self.layout.is_settled()
        };
        self.record.given_up.extend(before.edges().filter(is_given_up));
        for seat in self.edges.len() as u16..self.layout.edge_count() {
            let file = self.administration.charter.clone();
            self.edges.push(EdgeNode { file, ..EdgeNode::default() });
            let delay_ms = self.rng.random_range(0..2000);
            self.wake(EdgeId(seat), delay_ms);
        }
        // Damage that lay unmet through many layouts could take every disk of a later ledger.
        // So it stays only where it could have struck under this one.
        for edge in self.present_edges() {
            if self.node(edge).disk.is_rotten() && !self.may_lose_disk(edge) {
                self.replace_disk(edge, Disk::default());
            }
        }
        self.note_out_of_reach();
        self.tell_story(format!("the layout is {:?}", self.layout));
        Ok(())
    }

    /// Lets every administrator finish. Nothing fails any more.
    pub fn finish_changes(&mut self) -> Result<()> {
        let deadline = self.now + FINISH_MS;
        loop {
            // A motion that its administrator gave up on may have been carried by another.
            let unreleased = self.present_edges().find(|&edge| self.layout.is_retired(edge));
            if self.administration.at_work.is_empty() {
                match unreleased {
                    Some(edge) => self.appoint(Goal::Retire { edge, may_be_gone: false }),
                    None if !self.layout.is_settled() => self.appoint(Goal::Grow(Vec::new())),
                    None => return Ok(()),
                }
            }
            let goals = Vec::from_iter(self.administration.at_work.values().map(|it| &it.goal));
            ensure!(self.now < deadline, "{goals:?} never ends; {}", self.describe_edges());
            self.run_for(500)?;
        }
    }

    pub fn describe_edges(&self) -> String {
        let processes = self.edges.iter().filter_map(|node| node.process.as_ref());
        processes.map(|process| format!("\n{:?}", process.edge.status(self.now))).collect()
    }

    pub fn note_path(&mut self, path: &'static str) {
        *self.paths.entry(path).or_default() += 1;
    }
}
