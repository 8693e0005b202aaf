//! Where each write is, as the disks show it, and which writes that excuses.
//!
//! A write must be there in the end, whatever its client was told, unless its last copy went with
//! a disk that a fault destroyed. A replica that drops the last copy by itself excuses nothing.
//! A write that comes back, in a late message or on a backup, is required again.

use std::{collections::BTreeSet, fmt, sync::Arc};

use anyhow::{Result, bail, ensure};
use driftwood_lattice::{DotSet, Lattice, Level};
use driftwood_protocol::{
    EdgeId, LedgerId, Stage, Storage, StoredForm, StoredRun, Update, Updates, WriterId,
    stored_edits, stored_runs,
};

use super::{
    days::number_of,
    record::{Claim, Effect, Told},
    rows,
    world::World,
};

/// The writes on an edge's disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Contents {
    pub edits: DotSet,
    pub runs: Vec<StoredRun>,
}

/// What a write is stored under.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Name {
    Edit(DotSet),
    Update(UpdateStamp),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct UpdateStamp {
    pub ledger: LedgerId,
    pub writer: WriterId,
    pub seq: u64,
}

/// What has become of one write's copies.
#[derive(Debug, Default)]
pub(super) struct Copies {
    /// The edges that have ever had it on disk.
    stored_at: BTreeSet<EdgeId>,
    /// The edges that had it on a disk when that was destroyed.
    lost_at: BTreeSet<EdgeId>,
    /// Those of them that lost it after it had last left the edges' disks, if it ever has.
    lost_since_back: BTreeSet<EdgeId>,
    /// The edge of a cluster of one has had it, so one copy made it safe.
    was_alone: bool,
    /// At some time a fault left it on no edge's disk.
    pub has_left_the_edges: bool,
    /// At some time after it was safe, only edges that had been given up, or had handed over, had it on disk.
    pub was_out_of_reach: bool,
    /// A fault destroyed its last copy, the phones' included, and none has come back.
    pub is_destroyed: bool,
}

/// Why a write need not be there in the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Excuse {
    /// Its request was lost or refused, or it was only prepared.
    NeverStored,
    Destroyed,
    /// A phone that was cloned with its witness wrote another update under the same stamp, which may
    /// have been first at every keeper.
    SharesStamp,
    /// It has outlived its ledger's disks. One of them had it, or its phone or the keepers say that
    /// it is in doubt. No phone has been told since that it counts.
    LedgerSealed,
}

impl Contents {
    pub fn read(disk: &mut dyn Storage) -> Self {
        Self { edits: stored_edits(disk), runs: stored_runs(disk) }
    }

    pub fn holds(&self, claim: &Claim) -> bool {
        match &claim.name {
            Some(Name::Edit(dots)) => self.edits.covers(dots),
            Some(Name::Update(stamp)) => self.runs.iter().any(|it| stamp.is_in(it)),
            None => false,
        }
    }

    /// Whether it holds this very update, and not another under its stamp, as far as can be told.
    pub fn holds_itself(&self, claim: &Claim) -> bool {
        let Some(stamp) = claim.stamp() else { return false };
        self.runs.iter().filter(|run| stamp.is_in(run)).any(|run| match &run.form {
            StoredForm::Batch(body) => Updates::decode(body).is_ok_and(|updates| {
                let Update { cell, amount } =
                    &updates.unpack()[(stamp.seq - run.after - 1) as usize];
                let stored = Level::in_lane(cell.lane, *amount);
                let is_at = |(tally, key)| cell.tally == tally && number_of(&cell.key) == Some(key);
                match claim.effect {
                    Effect::Adds(place, level) => is_at(place) && level == stored,
                    Effect::Reaches(place, level) => is_at(place) && level.covers(&stored),
                    Effect::Row(digest) => digest == rows::digest(cell),
                    _ => false,
                }
            }),
            StoredForm::Folded => true,
        })
    }
}

impl fmt::Debug for UpdateStamp {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            out,
            "ledger {}, writer {:.6}, number {}",
            self.ledger,
            self.writer.to_string(),
            self.seq
        )
    }
}

impl UpdateStamp {
    fn is_in(self, run: &StoredRun) -> bool {
        (run.after < self.seq && self.seq <= run.last)
            && (run.ledger, run.writer) == (self.ledger, self.writer)
    }
}

impl Copies {
    fn due_for_safe(&self) -> usize {
        if self.was_alone { 1 } else { 2 }
    }

    pub fn was_ever_lost(&self) -> bool {
        !self.lost_at.is_empty()
    }

    /// Whether enough edges have had it, though perhaps not at once: an edge cannot know that the
    /// sender's disk went while a message was on its way.
    pub fn has_been_safe(&self) -> bool {
        self.stored_at.len() >= self.due_for_safe()
    }
}

impl Claim {
    /// Takes its name from what an edge `wrote` while it handled the request.
    pub fn name_after(&mut self, wrote: &Contents) -> Result<()> {
        if !wrote.edits.is_empty() && self.effect.place().is_none() {
            self.name = Some(Name::Edit(wrote.edits.clone()));
            return Ok(());
        }
        for run in &wrote.runs {
            let StoredForm::Batch(body) = &run.form else { continue };
            for (seq, update) in (run.after + 1..).zip(Updates::decode(body)?.unpack()) {
                let Some(key) = number_of(&update.cell.key) else { continue };
                let place = (update.cell.tally, key);
                // What a write to a set comes to depends on the level that its edge had.
                if let Effect::Other = self.effect {
                    let level = Level::in_lane(update.cell.lane, update.amount);
                    self.effect = Effect::Reaches(place, level);
                }
                if self.effect.place() == Some(place) {
                    let stamp = UpdateStamp { ledger: run.ledger, writer: run.writer, seq };
                    self.name = Some(Name::Update(stamp));
                }
            }
        }
        Ok(())
    }

    pub fn stamp(&self) -> Option<UpdateStamp> {
        let Some(Name::Update(stamp)) = self.name else { return None };
        Some(stamp)
    }

    pub fn is_for(&self, ledgers: &BTreeSet<LedgerId>) -> bool {
        self.stamp().is_some_and(|stamp| ledgers.contains(&stamp.ledger))
    }
}

impl World {
    /// Each edge's disk, and that of a ghost.
    fn edge_disks(&self) -> impl Iterator<Item = (EdgeId, &Arc<Contents>)> {
        let disks = self.seats().zip(&self.edges).map(|(seat, node)| (seat, node.disk.contents()));
        disks.chain(self.ghost.iter().map(|ghost| (ghost.seat, ghost.disk.contents())))
    }

    fn holders(&self, claim: &Claim) -> impl Iterator<Item = EdgeId> {
        self.edge_disks().filter(|(_, disk)| disk.holds(claim)).map(|(seat, _)| seat)
    }

    pub fn is_on_an_edge(&self, claim: usize) -> bool {
        self.holders(&self.record.claims[claim]).next().is_some()
    }

    pub fn is_on_a_phone(&self, claim: usize) -> bool {
        self.phones.iter().flat_map(|phone| &phone.folder.claims).any(|&(_, it)| it == claim)
    }

    /// Notes what is on a disk of `edge`, after that has changed.
    pub fn note_stored(&mut self, edge: EdgeId, disk: &Contents) {
        let process = self.edges[usize::from(edge.0)].process.as_ref();
        for claim in &mut self.record.claims {
            if disk.holds(claim) {
                claim.copies.stored_at.insert(edge);
                claim.copies.was_alone |= process.is_some_and(|it| it.had_alone(edge, claim));
                if std::mem::take(&mut claim.copies.is_destroyed) {
                    *self.paths.entry("writes_come_back").or_default() += 1;
                }
            }
        }
    }

    /// Notes that a fault has destroyed a disk of `edge`. What replaces it must be in place.
    pub fn note_destroyed(&mut self, edge: EdgeId, disk: &Contents) {
        self.record.disks_lost += 1;
        self.note_spread(edge, true);
        for number in 0..self.record.claims.len() {
            let claim = &self.record.claims[number];
            if disk.holds(claim) && self.holders(claim).all(|holder| holder != edge) {
                let copies = &mut self.record.claims[number].copies;
                copies.lost_at.insert(edge);
                copies.lost_since_back.insert(edge);
                self.note_if_last_copy(number);
            }
        }
        self.note_out_of_reach();
    }

    /// Notes the writes that are left only on edges for which an administrator has said not to wait.
    pub fn note_out_of_reach(&mut self) {
        self.note_outlived();
        for number in 0..self.record.claims.len() {
            let is_given_up = |edge| self.layout.stage(edge) == Some(Stage::Retired);
            let holders = Vec::from_iter(self.holders(&self.record.claims[number]));
            let copies = &mut self.record.claims[number].copies;
            copies.was_out_of_reach |= copies.has_been_safe()
                && !holders.is_empty()
                && holders.into_iter().all(is_given_up);
        }
    }

    /// Notes that a retired edge's disk has been thrown away. It had handed everything over, so
    /// that excuses a write only if those who took it have lost it since.
    ///
    /// If the disk `is_new`, a fault put it in after the edge had said so. A write that faults had
    /// destroyed, and that came back on that backup, is then destroyed again.
    pub fn note_released(&mut self, disk: &Contents, is_new: bool) {
        for number in 0..self.record.claims.len() {
            let claim = &self.record.claims[number];
            let came_too_late = is_new && claim.copies.has_left_the_edges;
            if disk.holds(claim) && (claim.copies.lost_at.len() >= 2 || came_too_late) {
                self.note_if_last_copy(number);
            }
        }
    }

    /// Notes that a phone's folder, which `held` these claims, has been replaced by a backup.
    pub fn note_folder_destroyed(&mut self, held: impl Iterator<Item = usize>) {
        held.for_each(|number| self.note_if_last_copy(number));
    }

    fn note_if_last_copy(&mut self, number: usize) {
        if self.is_on_an_edge(number) {
            return;
        }
        let is_destroyed = !self.is_on_a_phone(number);
        let copies = &mut self.record.claims[number].copies;
        (copies.has_left_the_edges, copies.is_destroyed) = (true, is_destroyed);
        copies.lost_since_back.clear();
        if copies.has_been_safe() {
            self.note_path(if is_destroyed { "safe_writes_destroyed" } else { "left_to_a_phone" });
            self.note_phones_ahead(number);
        }
        if is_destroyed {
            let Claim { effect, writer, .. } = &self.record.claims[number];
            self.tell_story(format!("the last copy of {effect:?} by {writer} is gone"));
        }
    }

    /// No edge can know that a disk has just been lost, so one that had the write counts too.
    pub fn check_is_safe(&mut self, claim: usize) -> Result<()> {
        let claim = &self.record.claims[claim];
        let mut holders = &self.holders(claim).collect() | &claim.copies.lost_at;
        let mut due = claim.copies.due_for_safe();
        if holders.len() < due && self.record.shares_stamp(claim) {
            // An edge answers for a stamp. It may hold a clone's update under it, which became safe
            // before this one was written. That one's past counts only while some disk still has it.
            for rival in self.record.claims.iter().filter(|other| other.name == claim.name) {
                let has_it = |disk: &Contents| disk.holds(rival) && disk.holds_itself(rival);
                if self.edge_disks().any(|it| has_it(it.1)) {
                    holders.extend(&rival.copies.lost_since_back);
                    if !rival.copies.has_left_the_edges {
                        due = due.min(rival.copies.due_for_safe());
                    }
                }
            }
        }
        ensure!(
            holders.len() >= due || claim.is_void(),
            "{:?} is called safe, but only edges {holders:?} have had it",
            claim.effect
        );
        self.note_path("safe_writes_checked");
        Ok(())
    }

    /// Why a write need not be there, if it need not. Fails if that reason is not good enough for
    /// what its client was told.
    pub fn excuse(&self, number: usize) -> Result<Option<Excuse>> {
        let claim = &self.record.claims[number];
        let stamp = claim.stamp();
        let is_sealed = stamp.is_some_and(|it| Some(it.ledger) == self.record.sealed);
        // A seal takes nothing that was called safe, unless two of the lost disks had it.
        let is_promised = claim.told >= Told::Safe && claim.copies.lost_at.len() < 2;
        let is_doubtful = || {
            claim.is_in_doubt
                || !claim.copies.lost_at.is_empty()
                || self.record.is_reported_in_doubt(claim)
        };
        let excuse = match () {
            _ if claim.name.is_none() => {
                let is_excused = claim.told == Told::Nothing || claim.is_void();
                return Ok(is_excused.then_some(Excuse::NeverStored));
            }
            _ if self.record.shares_stamp(claim) => {
                return Ok((!self.record.is_due_as_a_twin(claim)).then_some(Excuse::SharesStamp));
            }
            _ if self.record.is_stamp_reused(claim) => {
                bail!("{} was never forked, but wrote twice under {stamp:?}", claim.writer)
            }
            _ if claim.copies.is_destroyed => Excuse::Destroyed,
            _ if is_sealed && !claim.outlives_seal && !is_promised && is_doubtful() => {
                return Ok(Some(Excuse::LedgerSealed));
            }
            _ => return Ok(None),
        };
        let Copies { lost_at, .. } = &claim.copies;
        let is_allowed = match claim.told {
            Told::Nothing | Told::Saved => true,
            Told::Safe => lost_at.len() >= claim.copies.due_for_safe(),
            // No other fault takes all of a ledger's good disks at once.
            Told::Folded => (is_sealed || self.record.is_restored) && lost_at.len() >= 3,
        };
        ensure!(
            is_allowed,
            "{:?} by {} was told {:?}, and is lost with the disks of {lost_at:?}: {excuse:?}",
            claim.effect,
            claim.writer,
            claim.told
        );
        Ok(Some(excuse))
    }

    /// Whether some update for `ledger` has lost its last copy.
    pub fn has_destroyed_update(&self, ledger: LedgerId) -> bool {
        self.record.claims_for(ledger).any(|claim| claim.copies.is_destroyed)
    }
}
