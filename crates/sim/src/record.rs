//! What has been written, what each write was told, and the invariants that every reading obeys.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::{Result, ensure};
use driftwood_flow::{Date, Key, RelationId, Rows, TallyKind, TallyOp};
use driftwood_lattice::{DotSet, Lane, Lattice, Level};
use driftwood_protocol::{
    Cell, Doubts, Edge, EdgeId, LedgerId, Millis, RequestId, Update, VersionId,
};

use super::{
    copies::{Copies, Name},
    days::key_of,
    operators::OPERATOR,
    schema::{WIDEST, relation},
    spread::Spread,
};

const PROBES_PER_KEY: u32 = 24;
/// The number of the first probe that shares its write with another.
const FIRST_FAR_PROBE: u32 = 1000 * PROBES_PER_KEY;

/// A key of a tally.
pub(super) type Place = (RelationId, i64);

#[derive(Default)]
pub(super) struct Record {
    /// No replica may ever be above these.
    pub ceilings: BTreeMap<Place, Level>,
    pub claims: Vec<Claim>,
    /// The claims that each request to write is for. An edge may take one long after its client left.
    pub requests: BTreeMap<RequestId, Vec<usize>>,
    /// For each request to prepare a write of tallies, how often an edge has stamped it. The network
    /// may repeat such a request.
    pub prepares: BTreeMap<RequestId, usize>,
    /// The first claim of each prepared write that has been sent to be committed.
    pub commits: BTreeSet<usize>,
    /// For the first claim of each write in order: the token of its commits, and what that stands for.
    pub follows: BTreeMap<usize, (driftwood_protocol::ReadToken, Reading)>,
    /// Tracers that someone has tried to delete.
    pub doomed: BTreeSet<i64>,
    probes: u32,
    far_probes: u32,
    tracers: i64,
    /// How many edges' disks have been wiped, rolled back or damaged.
    pub disks_lost: u32,
    /// Ledgers that lost a disk when no other keeper had yet been whole.
    pub unfounded: BTreeSet<LedgerId>,
    /// The ledger that has lost all its disks, and is to be sealed.
    pub sealed: Option<LedgerId>,
    /// The edges that were retired without waiting for other keepers to have what they had.
    pub given_up: BTreeSet<EdgeId>,
    /// Two keepers have folded something without the third.
    pub has_folded_at_two: bool,
    /// The whole cluster has gone back to a backup.
    pub is_restored: bool,
    /// What each keeper of the sealed ledger last reported.
    pub doubts: Vec<Doubts>,
    /// Phones that were cloned with their witness, and so may write twice under one stamp.
    pub forked: BTreeSet<String>,
    /// Every version of the application that has been applied, and in force at some edge.
    pub versions: BTreeSet<VersionId>,
    /// The first edge that stored each version.
    pub first_holders: BTreeMap<VersionId, EdgeId>,
    /// Those that a second edge has stored too, or a cluster of one.
    pub safe_versions: BTreeSet<VersionId>,
    /// Those that a lost disk has left above the version of every edge.
    pub lost_versions: BTreeSet<VersionId>,
    /// The digests of the SQL files that have been proposed, and make `ads` a slice.
    pub files_that_slice_ads: BTreeSet<u64>,
}

/// One operation of a write, which must show in the end unless it is excused.
pub(super) struct Claim {
    /// The numbers of all the claims of its write.
    pub write: Range<usize>,
    pub effect: Effect,
    pub told: Told,
    pub safe_at: Option<Millis>,
    pub writer: String,
    /// Whether a phone has said that it cannot know if the write was counted.
    pub is_in_doubt: bool,
    /// Whether a phone has had a reason for that besides a seal, so that no keeper need report it.
    pub has_other_doubt: bool,
    /// Whether a phone that knew of its ledger's seal has called it safe.
    pub outlives_seal: bool,
    /// Whether some keeper has stored its write before any other under the same stamps.
    pub was_first_at_a_keeper: bool,
    /// Once it has been on some disk.
    pub name: Option<Name>,
    pub copies: Copies,
    pub spread: Spread,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Effect {
    Adds(Place, Level),
    Reaches(Place, Level),
    Inserts(i64),
    Deletes(i64),
    /// Any other edit, or a write to a set that no edge has stamped yet.
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Told {
    Nothing,
    /// It is on one edge's disk.
    Saved,
    /// It is on two.
    Safe,
    /// Its phone has let go of it.
    Folded,
}

/// A write to `probes`, by number. Each adds a power of four of its own, so it shows in any total.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Probe(u32);

/// What one replica shows.
#[derive(Clone, Debug, Default)]
pub(super) struct Reading {
    /// An edge's edits, or the removed dots that a phone knows of.
    pub dots: DotSet,
    pub levels: BTreeMap<Place, Level>,
    /// The date by which it has closed days. Their levels are at the bottom.
    pub agreed: Option<Date>,
    tracers: BTreeSet<i64>,
    /// Tracers that this replica has shown and then dropped.
    dropped: BTreeSet<i64>,
}

impl Record {
    pub fn next_probe(&mut self) -> (RelationId, i64, TallyOp) {
        self.probes += 1;
        Probe(self.probes - 1).operation()
    }

    /// Two probes for one write. They have different keys, since totals merge key by key.
    pub fn next_two_probes(&mut self) -> [(RelationId, i64, TallyOp); 2] {
        self.far_probes += 1;
        [self.next_probe(), Probe(FIRST_FAR_PROBE + self.far_probes - 1).operation()]
    }

    pub fn next_tracer(&mut self) -> i64 {
        self.tracers += 1;
        self.tracers
    }

    /// Allows for an operation that is about to be sent, and says what it does if that is known
    /// without the writer's level.
    pub fn allow(&mut self, tally: RelationId, key: i64, op: TallyOp) -> Option<Effect> {
        let kind = WIDEST[tally].tally_kind()?;
        let (lane, amount) = kind.amount(op, Level::default()).ok()?;
        let (place, level) = ((tally, key), Level::in_lane(lane, amount));
        let ceiling = self.ceilings.entry(place).or_default();
        match kind {
            TallyKind::Set => {
                ceiling.up += 1;
                None
            }
            TallyKind::Counter | TallyKind::PnCounter => {
                *ceiling = Level { up: ceiling.up + level.up, down: ceiling.down + level.down };
                Some(Effect::Adds(place, level))
            }
            _ => {
                ceiling.merge(&level);
                Some(Effect::Reaches(place, level))
            }
        }
    }

    #[cfg(test)]
    pub fn claim(&mut self, effect: Effect, writer: &str) -> usize {
        self.claim_together(&[effect], writer).start
    }

    pub fn claim_together(&mut self, effects: &[Effect], writer: &str) -> Range<usize> {
        let write = self.claims.len()..self.claims.len() + effects.len();
        self.claims.extend(effects.iter().map(|&effect| Claim {
            write: write.clone(),
            effect,
            told: Told::Nothing,
            safe_at: None,
            writer: writer.into(),
            is_in_doubt: false,
            has_other_doubt: false,
            outlives_seal: false,
            was_first_at_a_keeper: false,
            name: None,
            copies: Copies::default(),
            spread: Spread::default(),
        }));
        write
    }

    /// Notes that a machine in `seat` has stored `version`.
    pub fn note_version(&mut self, version: VersionId, seat: EdgeId, is_alone: bool) {
        if *self.first_holders.entry(version).or_insert(seat) != seat || is_alone {
            self.safe_versions.insert(version);
        }
    }

    pub fn tell(&mut self, claim: usize, told: Told, now: Millis) {
        let claim = &mut self.claims[claim];
        claim.told = told.max(claim.told);
        claim.safe_at = claim.safe_at.or((told >= Told::Safe).then_some(now));
    }

    /// Whether `reading` reflects `effect`, if that is an edit.
    pub fn shows_edit(&self, reading: &Reading, effect: Effect) -> bool {
        match effect {
            Effect::Inserts(id) => reading.has_tracer(id) || self.doomed.contains(&id),
            Effect::Deletes(id) => !reading.has_tracer(id),
            Effect::Adds(..) | Effect::Reaches(..) | Effect::Other => true,
        }
    }

    pub fn claims_for(&self, ledger: LedgerId) -> impl Iterator<Item = &Claim> {
        self.claims.iter().filter(move |claim| claim.stamp().is_some_and(|it| it.ledger == ledger))
    }

    /// How many prepared writes of tallies have reached no disk.
    pub fn uncommitted_adds(&self) -> usize {
        let is_stored = |&&first: &&usize| {
            self.claims[self.claims[first].write.clone()].iter().any(|it| it.stamp().is_some())
        };
        let stamped: usize = self.prepares.values().sum();
        stamped.saturating_sub(self.commits.iter().filter(is_stored).count())
    }

    /// Whether its phone was forked, and a copy wrote another update under a stamp of its write.
    pub fn shares_stamp(&self, claim: &Claim) -> bool {
        self.forked.contains(&claim.writer)
            && self.claims[claim.write.clone()].iter().any(|it| self.is_stamp_reused(it))
    }

    pub fn is_stamp_reused(&self, claim: &Claim) -> bool {
        self.under_stamp_of(claim).count() > 1
    }

    /// Whether every keeper of the sealed ledger reports the write's writer, and its amount.
    pub fn is_reported_in_doubt(&self, claim: &Claim) -> bool {
        let (Some(stamp), Effect::Adds((tally, key), level) | Effect::Reaches((tally, key), level)) =
            (claim.stamp(), claim.effect)
        else {
            return false;
        };
        let has_amount = |sum: Update| match Probe::of_effect(claim.effect) {
            Some(probe) => probe.is_in(&sum),
            None => {
                (sum.cell.tally, &sum.cell.key) == (tally, &key_of((tally, key)))
                    && Level::in_lane(sum.cell.lane, sum.amount).covers(&level)
            }
        };
        let reports_it = |Doubts { cells, writers, .. }: &Doubts| {
            let mut sums =
                cells.iter().map(|it| Update { cell: it.cell.clone(), amount: it.amount });
            writers.iter().any(|&(writer, _)| writer == stamp.writer) && sums.any(has_amount)
        };
        !self.doubts.is_empty() && self.doubts.iter().all(reports_it)
    }

    /// Whether a write that may have been shown anywhere has since been on no edge's disk. Disks
    /// are searched by stamp, so that may be so of any write that shares its own.
    pub fn is_safe_and_lost(&self, claim: &Claim) -> bool {
        claim.copies.has_been_safe()
            && (claim.copies.has_left_the_edges || self.shares_stamp(claim))
    }

    /// Whether `claim` adds to a key whose total may count an add that has left the edges' disks.
    pub fn may_be_under_a_lost_total(&self, claim: &Claim) -> bool {
        let Effect::Adds(place, _) = claim.effect else { return false };
        let is_here = |it: &&Claim| matches!(it.effect, Effect::Adds(at, _) if at == place);
        let mut adds = self.claims.iter().filter(is_here);
        adds.any(|it| self.may_be_outlived(it))
    }

    /// Whether a total may have counted the write, and no edge's book ever will.
    pub fn may_be_outlived(&self, claim: &Claim) -> bool {
        // Every keeper counts a fork's write that one has admitted, unless its disk is lost first or a
        // pact has left it out.
        let may_drop_a_fork =
            self.disks_lost > 0 || self.has_folded_at_two || !self.given_up.is_empty();
        // A maximum that has outlived its write hides nothing.
        matches!(claim.effect, Effect::Adds(..)) && claim.spread.may_be_outlived
            || may_drop_a_fork && claim.copies.has_been_safe() && self.shares_stamp(claim)
    }

    /// Reads a replica, and checks that it shows nothing that was not written, or twice.
    pub fn read(
        &self,
        dots: DotSet,
        level: impl Fn(RelationId, &Key) -> Level,
        tracers: Option<Rows>,
    ) -> Result<Reading> {
        let mut reading = Reading { dots, ..Reading::default() };
        let probes = relation("probes");
        for (&(tally, key), ceiling) in &self.ceilings {
            let (name, level) = (&WIDEST[tally].name, level(tally, &key_of((tally, key))));
            ensure!(
                ceiling.covers(&level),
                "{name}[{key}] is {level:?}, above all written: {ceiling:?}"
            );
            let is_doubled = tally == probes && level.up & 0xaaaa_aaaa_aaaa_aaaa != 0;
            ensure!(!is_doubled, "{name}[{key}] counts a write twice: {:#b}", level.up);
            reading.levels.insert((tally, key), level);
        }
        reading
            .tracers
            .extend(tracers.iter().flat_map(Rows::iter).filter_map(|row| row[0].as_int()));
        ensure!(reading.tracers.last() <= Some(&self.tracers), "a tracer was never inserted");
        Ok(reading)
    }
}

impl Claim {
    /// An edit that changed nothing, such as the delete of a missing row, is stored nowhere.
    pub fn is_void(&self) -> bool {
        self.name.is_none() && matches!(self.effect, Effect::Other)
    }

    pub fn is_by_an_operator(&self) -> bool {
        self.writer == OPERATOR
    }

    /// The most that its client has heard.
    pub fn status(&self) -> &'static str {
        match self.told {
            Told::Safe | Told::Folded => "safe",
            _ if self.is_in_doubt => "in doubt",
            Told::Nothing if self.is_by_an_operator() => "unacknowledged",
            Told::Nothing | Told::Saved => "saved",
        }
    }
}

impl Effect {
    pub fn place(self) -> Option<Place> {
        let (Self::Adds(place, _) | Self::Reaches(place, _)) = self else { return None };
        Some(place)
    }
}

impl Probe {
    pub fn of(update: &Update) -> Option<Self> {
        Self::adding((update.cell.tally, update.cell.key.first()?.as_int()?), update.amount)
    }

    pub fn of_effect(effect: Effect) -> Option<Self> {
        let Effect::Adds(place, level) = effect else { return None };
        Self::adding(place, level.up)
    }

    fn adding((tally, key): Place, amount: u64) -> Option<Self> {
        let number = || key as u32 * PROBES_PER_KEY + amount.trailing_zeros() / 2;
        (tally == relation("probes")).then(|| Self(number()))
    }

    pub fn are_at((tally, _): Place) -> bool {
        tally == relation("probes")
    }

    pub fn place(self) -> Place {
        (relation("probes"), (self.0 / PROBES_PER_KEY).into())
    }

    fn operation(self) -> (RelationId, i64, TallyOp) {
        let (tally, key) = self.place();
        (tally, key, TallyOp::Add(self.amount() as i64))
    }

    pub fn amount(self) -> u64 {
        4_u64.pow(self.0 % PROBES_PER_KEY)
    }

    /// Whether `update` is this probe, or a total that counts it.
    pub fn is_in(self, update: &Update) -> bool {
        Self::of(update).is_some_and(|other| other.place() == self.place())
            && update.amount & self.amount() != 0
    }
}

impl Reading {
    pub fn covers(&self, other: &Self) -> bool {
        self.dots.covers(&other.dots)
            && self.agreed >= other.agreed
            && other
                .levels
                .iter()
                .all(|(place, level)| self.is_closed(*place) || self.level(*place).covers(level))
    }

    /// A place that was first written after the reading is at the bottom.
    pub fn level(&self, place: Place) -> Level {
        self.levels.get(&place).copied().unwrap_or_default()
    }

    /// This reading of `edge`, without what that shows only to its own readers.
    pub fn shared_by(&self, edge: &Edge) -> Self {
        let mut shared = self.clone();
        for (&place, Level { up, down }) in &mut shared.levels {
            for (lane, total) in
                [(Lane::Up, up), (Lane::Down, down)].into_iter().filter(|it| *it.1 > 0)
            {
                let cell = Cell { tally: place.0, lane, key: key_of(place) };
                *total = edge.shared_total(&cell).min(*total);
            }
        }
        shared
    }

    /// Moves on to a later reading, which must not have gone backward.
    pub fn advance(&mut self, next: Self) -> Result<()> {
        ensure!(
            next.dots.covers(&self.dots),
            "edits went backward: {:?} are gone",
            self.dots.difference(&next.dots)
        );
        ensure!(next.agreed >= self.agreed, "closed days are open again");
        for (place @ (tally, key), before) in self.levels.iter().filter(|it| !next.is_closed(*it.0))
        {
            let (name, after) = (&WIDEST[*tally].name, next.levels[place]);
            ensure!(after.covers(before), "{name}[{key}] went back from {before:?} to {after:?}");
        }
        let back: Vec<_> = next.tracers.intersection(&self.dropped).collect();
        ensure!(back.is_empty(), "removed tracers came back: {back:?}");
        let mut dropped = std::mem::take(&mut self.dropped);
        dropped.extend(self.tracers.difference(&next.tracers));
        *self = Self { dropped, ..next };
        Ok(())
    }

    pub fn tracers_not_in(&self, other: &Self) -> impl Iterator<Item = i64> {
        self.tracers.iter().copied().filter(|&id| !other.has_tracer(id))
    }

    /// Whether `effect` is a probe, and its digit is set.
    pub fn has_probe(&self, effect: Effect) -> bool {
        let is_set = |probe: Probe| Some(self.levels.get(&probe.place())?.up & probe.amount() != 0);
        Probe::of_effect(effect).and_then(is_set) == Some(true)
    }

    pub fn has_tracer(&self, id: i64) -> bool {
        self.tracers.contains(&id)
    }
}
