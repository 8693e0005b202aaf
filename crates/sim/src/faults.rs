//! The faults, and how each ends.

use anyhow::Result;
use driftwood_protocol::EdgeId;
use rand::{RngExt, seq::IndexedRandom};

use super::{
    disk::Disk,
    edges::Doom,
    network::Route,
    phones::Folder,
    world::{Event, World},
};

const PHONES_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Fault {
    Kill,
    /// Also erases the witness.
    PowerLoss,
    TotalPowerCut,
    CrashInTransaction,
    Pause,
    ClockJump,
    FullDisk,
    WipeDisk,
    OldDisk,
    CorruptDisk,
    Partition,
    PartitionOneWay,
    /// Random routes are cut, so that A may reach B and B reach C, but A not C.
    PartitionNonTransitive,
    PhoneKilled,
    PhonePowerLoss,
    PhoneFullDisk,
    PhoneRestored,
    PhoneCloned,
    /// Cloned together with its witness.
    PhoneForked,
}

pub(super) enum Undo {
    Resume(EdgeId),
    FreeDisk(EdgeId),
    FreePhoneDisk(usize),
    Mend(Vec<Route>),
    EndGhost,
    SpeedUp(EdgeId),
}

impl World {
    pub fn strike(&mut self) -> Result<()> {
        let (edge, phone) = (self.any_edge(), self.rng.random_range(0..self.phones.len()));
        let backup = self.node(edge).disk.backup();
        self.node(edge).backups.push(backup);
        let folder = &self.phones[phone].folder;
        let backup = Folder { disk: folder.disk.backup(), ..folder.clone() };
        self.phones[phone].backups.push(backup);

        let Some(&fault) = self.mix.faults.choose(&mut self.rng) else { return Ok(()) };
        let for_ms = *[100, 1000, 4000, 12_000].choose(&mut self.rng).unwrap_or(&0);
        let for_ms = self.rng.random_range(1..=for_ms);
        self.inject(fault, edge, phone, for_ms)
    }

    /// Has `fault` strike `edge` or `phone`, whichever it concerns.
    pub fn inject(&mut self, fault: Fault, edge: EdgeId, phone: usize, for_ms: u64) -> Result<()> {
        self.drawing_apart(|world| world.injure(fault, edge, phone, for_ms))
    }

    fn injure(&mut self, fault: Fault, edge: EdgeId, phone: usize, for_ms: u64) -> Result<()> {
        let is_possible = match fault {
            Fault::WipeDisk | Fault::OldDisk | Fault::CorruptDisk => self.may_lose_disk(edge),
            Fault::PhoneCloned | Fault::PhoneForked => self.phones.len() < PHONES_MAX,
            _ => true,
        };
        if !is_possible {
            return Ok(());
        }
        let name: &str = fault.into();
        *self.faults.entry(name).or_default() += 1;
        let victim = if name.starts_with("phone") {
            format!("phone {phone}")
        } else {
            format!("edge {edge}")
        };
        self.tell_story(format!("FAULT {name}: {victim}, for {for_ms} ms"));
        // Whatever it showed without a write must be there after the fault too.
        if self.node(edge).process.is_some() {
            self.check_edge(edge)?;
        }
        match fault {
            Fault::Kill => self.crash(edge, false, for_ms),
            Fault::PowerLoss => self.crash(edge, true, for_ms),
            Fault::TotalPowerCut => {
                self.present_edges().for_each(|edge| self.crash(edge, true, for_ms / 4))
            }
            Fault::CrashInTransaction => {
                self.node(edge).doom =
                    [Doom::BeforeCommit, Doom::AfterCommit].choose(&mut self.rng).copied();
            }
            Fault::Pause => self.stop(edge, for_ms),
            Fault::ClockJump => {
                self.node(edge).clock_ahead_ms += for_ms * for_ms / 100;
                self.node(edge).troubled_until = self.now + 1;
            }
            Fault::FullDisk => {
                self.node(edge).disk.is_full = true;
                self.after(for_ms, Event::Undo(Undo::FreeDisk(edge)));
            }
            Fault::WipeDisk => {
                let has_first_files = self.is_known_to_all(edge) && self.rng.random_bool(0.4);
                self.replace_disk(edge, Disk::default());
                self.node(edge).has_first_files |= has_first_files;
            }
            Fault::OldDisk => {
                let backup = self.edges[usize::from(edge.0)].backups.choose(&mut self.rng).cloned();
                self.replace_disk(edge, backup.unwrap_or_default());
            }
            Fault::CorruptDisk => {
                let draw = self.rng.random::<u16>().into();
                self.node(edge).disk.rot(draw);
                self.node(edge).is_damaged = true;
            }
            Fault::Partition | Fault::PartitionOneWay | Fault::PartitionNonTransitive => {
                let routes = self.routes_to_cut(fault, edge);
                self.network.cut(&routes);
                self.after(for_ms, Event::Undo(Undo::Mend(routes)));
            }
            _ => self.injure_phone(fault, phone, for_ms)?,
        }
        Ok(())
    }

    fn injure_phone(&mut self, fault: Fault, number: usize, for_ms: u64) -> Result<()> {
        let phone = &mut self.phones[number];
        let backup = phone.backups.choose(&mut self.rng).cloned();
        match (fault, backup) {
            (Fault::PhonePowerLoss, _) => phone.folder.disk.vouched = false,
            (Fault::PhoneFullDisk, _) => {
                phone.folder.disk.is_full = true;
                self.after(for_ms, Event::Undo(Undo::FreePhoneDisk(number)));
            }
            (Fault::PhoneRestored, Some(backup)) => {
                let lost = std::mem::replace(&mut phone.folder, backup);
                self.note_folder_destroyed(lost.claims.into_iter().map(|(_, claim)| claim));
            }
            (Fault::PhoneCloned | Fault::PhoneForked, Some(mut folder)) => {
                let identity = phone.identity.clone();
                if fault == Fault::PhoneForked {
                    folder.disk.vouched = true;
                    self.record.forked.insert(identity.subject().into());
                }
                let edge = self.any_edge();
                return self.add_phone(identity, edge, folder);
            }
            _ => {}
        }
        self.relaunch(number)
    }

    /// Whether every edge has caught up, and has heard of this one's disk. Otherwise a wiped edge that
    /// is given its seat's first files may hear only edges that cannot know better.
    fn is_known_to_all(&self, edge: EdgeId) -> bool {
        let epoch = |it| Some(self.edge(it).filter(|it| !it.is_catching_up())?.epoch());
        epoch(edge).is_some() && self.present_edges().all(|other| epoch(other) == epoch(edge))
    }

    /// Whether each of the edge's ledgers would still have a keeper with all its data.
    pub fn may_lose_disk(&self, edge: EdgeId) -> bool {
        self.may_lose_disks(&[edge])
    }

    pub fn may_lose_disks(&self, edges: &[EdgeId]) -> bool {
        if self.ghost.is_some() || self.administration.is_giving_up() {
            return false;
        }
        edges.iter().flat_map(|&edge| self.layout.ledgers_of(edge)).all(|ledger| {
            let keepers = self.layout.keepers(ledger);
            let is_bad = |keeper: &&EdgeId| {
                edges.contains(keeper) || self.edges[usize::from(keeper.0)].is_damaged
            };
            // A ledger that is being founded has all its keepers for established ones.
            let established =
                Some(self.layout.established(ledger).count()).filter(|&count| count > 0);
            let copies = self.layout.staying(ledger).count().min(established.unwrap_or(usize::MAX));
            keepers.iter().filter(is_bad).count() <= self.mix.bad_disks.min(copies - 1)
        })
    }

    fn routes_to_cut(&mut self, fault: Fault, edge: EdgeId) -> Vec<Route> {
        let share = *[0.0, 0.3, 0.5].choose(&mut self.rng).unwrap_or(&0.0);
        let side: Vec<_> =
            self.seats().map(|it| it == edge || self.rng.random_bool(share)).collect();
        let is_inside = |edge: EdgeId| side[usize::from(edge.0)];
        let routes = self.seats().flat_map(|from| self.seats().map(move |to| (from, to)));
        let routes = Vec::from_iter(routes).into_iter();
        routes
            .filter(|&(from, to)| match fault {
                Fault::Partition => is_inside(from) != is_inside(to),
                Fault::PartitionOneWay => is_inside(from) && !is_inside(to),
                _ => self.rng.random_bool(0.3),
            })
            .collect()
    }

    fn crash(&mut self, edge: EdgeId, erases_witness: bool, for_ms: u64) {
        self.kill(edge);
        self.node(edge).disk.vouched &= !erases_witness;
        self.stop(edge, for_ms);
    }

    fn stop(&mut self, edge: EdgeId, for_ms: u64) {
        self.node(edge).stopped += 1;
        self.after(for_ms, Event::Undo(Undo::Resume(edge)));
    }

    pub fn undo(&mut self, undo: Undo) {
        match undo {
            Undo::Resume(edge) => {
                self.node(edge).stopped -= 1;
                self.node(edge).troubled_until = self.now;
                self.wake(edge, 0);
            }
            Undo::FreeDisk(edge) => self.node(edge).disk.is_full = false,
            Undo::FreePhoneDisk(phone) => self.phones[phone].folder.disk.is_full = false,
            Undo::EndGhost => self.end_ghost(),
            Undo::SpeedUp(edge) => self.speed_up(edge),
            Undo::Mend(routes) => self.network.mend(&routes),
        }
    }
}
