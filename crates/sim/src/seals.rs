//! Histories in which a ledger loses all its disks, and is sealed.
//!
//! Every phone must then be released, and each update that one is told is in doubt must be in every
//! keeper's report, once. Each that one is told is safe must be in the counts. Later counts must add up exactly, though each edge is wiped in turn.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use driftwood_flow::TallyOp;
use driftwood_protocol::{
    Charter, Coordinator, Doubts, EdgeId, Goal, LedgerId, Progress, Refusal, Request, Response,
    Testimony, Update, device::Stage,
};
use rand::{RngExt, seq::IteratorRandom};

use super::{
    disk::Disk,
    faults::Fault,
    record::{Claim, Probe, Told},
    schema::relation,
    verdict::AGREEMENT_MS,
    world::World,
};

/// How often an administrator tries, a round or two seconds apart.
const ATTEMPTS: usize = 100;

impl World {
    /// Starts from a sound cluster, and returns how long the last agreement took.
    pub fn outlast_a_ledger(&mut self) -> Result<u64> {
        let ledger = self.layout.ledgers().choose(&mut self.rng).context("no ledger")?;
        let keepers = self.layout.keepers(ledger).to_vec();
        let faults = std::mem::take(&mut self.mix.faults);
        self.count_exactly_at(&keepers[..1])?;
        // What is lost in the middle of a report may have reached a parent, and not its leaf.
        let is_quiet = self.rng.random_bool(0.5);
        self.act_for(3000)?;
        self.run_for(if is_quiet { 5000 } else { 0 })?;
        self.tell_story(format!("FAULT ledger {ledger} loses all its disks"));
        let backup = self.node(keepers[0]).disk.backup();
        keepers.iter().for_each(|&keeper| self.replace_disk(keeper, Disk::default()));
        self.record.sealed = Some(ledger);
        self.act_for(4000)?;

        self.mix.faults = faults;
        self.mix.duration_ms = self.now + 10_000;
        self.act_and_strike();
        let charter = self.seal(ledger)?;
        let turns_up = self.rng.random_bool(0.5);
        if turns_up {
            self.tell_story(format!("the disk of edge {} turns up", keepers[0]));
            self.replace_disk(keepers[0], backup);
        }
        self.succeed(ledger, charter)?;
        self.run_for(self.mix.duration_ms.saturating_sub(self.now))?;
        self.heal_and_judge()?;
        self.release_phones()?;

        for edge in self.layout.edges() {
            self.replace_disk(edge, Disk::default());
            let began = self.now;
            self.run_for(4000)?;
            // A slow link adds the time that its bytes need.
            let limit_ms = if self.mix.capacity.is_some() { AGREEMENT_MS } else { 0 };
            while self.node(edge).is_damaged && self.now < began + limit_ms {
                self.run_for(500)?;
            }
            ensure!(!self.node(edge).is_damaged, "edge {edge} does not recover");
        }
        self.inject(Fault::TotalPowerCut, keepers[0], 0, 400)?;
        let counted = self.record.claims_for(ledger).filter(|claim| claim.outlives_seal).count();
        *self.paths.entry("writes_counted_after_a_seal").or_default() += counted as u64;
        keepers.iter().try_for_each(|&keeper| self.check_doubts(keeper, ledger))?;
        if is_quiet {
            self.add_and_count_at(&Vec::from_iter(self.layout.edges()), usize::MAX)?;
        }
        self.heal_and_judge()
    }

    pub fn seal(&mut self, ledger: LedgerId) -> Result<Charter> {
        for attempt in 0..ATTEMPTS {
            // A ledger that has counted all its published totals again cannot tell that it was lost.
            let (keeper, anyway) = (self.layout.keepers(ledger)[attempt % 3], attempt >= 20);
            if let Some(Ok(Response::Amended(it))) =
                self.call_and_wait(keeper, Request::Seal { ledger, anyway })?
            {
                self.tell_story(format!("edge {keeper} seals ledger {ledger}"));
                return Ok(it.charter);
            }
            self.run_for(500)?;
        }
        bail!("ledger {ledger} cannot be sealed")
    }

    pub fn succeed(&mut self, ledger: LedgerId, charter: Charter) -> Result<()> {
        let mut coordinator = Coordinator::new(Goal::Succeed(ledger), charter, self.rng.random());
        for _ in 0..ATTEMPTS {
            let mut testimonies = Vec::<Testimony>::new();
            for edge in coordinator.audience() {
                let request = Request::Amend(coordinator.charter().clone().into());
                if let Some(Ok(Response::Amended(it))) = self.call_and_wait(edge, request)? {
                    testimonies.push(*it);
                }
            }
            match coordinator.hear(&testimonies)? {
                Progress::Done => {
                    self.layout = coordinator.charter().layout.clone();
                    return Ok(());
                }
                Progress::Moving => {}
                _ => self.run_for(1000)?,
            }
        }
        bail!("ledger {ledger} gets no successor")
    }

    fn release_phones(&mut self) -> Result<()> {
        for number in 0..self.phones.len() {
            for _ in 0..8 {
                let edge = self.any_edge();
                self.sync(number, edge)?;
                self.run_for(1000)?;
            }
            let device = &mut self.phones[number].device;
            let status = device.status();
            let has_moved = Some(status.home) != self.record.sealed;
            let is_free = status.folded + status.in_doubt == status.saved && has_moved;
            let holds_nothing = status.folded == status.safe && device.begin_sync().unsent() == 0;
            ensure!(is_free && holds_nothing, "phone {number} is not released: {status:?}");
        }
        Ok(())
    }

    /// Asks the sealed ledger's keepers what is in doubt. One that does not say reports nothing.
    pub fn note_doubts(&mut self) -> Result<()> {
        let Some(ledger) = self.record.sealed else { return Ok(()) };
        self.record.doubts.clear();
        for keeper in self.layout.keepers(ledger).to_vec() {
            let doubts = match self.call_and_wait(keeper, Request::Doubts(ledger, None))? {
                Some(Ok(Response::Doubts(doubts))) => doubts,
                _ => Doubts::default(),
            };
            self.record.doubts.push(doubts);
        }
        Ok(())
    }

    fn check_doubts(&mut self, keeper: EdgeId, ledger: LedgerId) -> Result<()> {
        let mut answer = None;
        for _ in 0..ATTEMPTS {
            answer = self.call_and_wait(keeper, Request::Doubts(ledger, None))?;
            if !matches!(answer, None | Some(Err(Refusal::CatchingUp))) {
                break;
            }
            self.run_for(500)?;
        }
        let Some(Ok(Response::Doubts(doubts))) = answer else { bail!("edge {keeper}: {answer:?}") };
        let after = doubts.writers.first().map(|&(writer, _)| writer);
        if let Some(Ok(Response::Doubts(rest))) =
            self.call_and_wait(keeper, Request::Doubts(ledger, after))?
        {
            ensure!(rest.writers.iter().eq(doubts.writers.iter().skip(1)), "its pages differ");
        }
        let sums = doubts.cells.into_iter().map(|it| Update { cell: it.cell, amount: it.amount });
        let sums = Vec::from_iter(sums.filter(|sum| Probe::of(sum).is_some()));
        let is_doubled = sums.iter().any(|sum| sum.amount & 0xaaaa_aaaa_aaaa_aaaa != 0);
        ensure!(!is_doubled, "edge {keeper} reports a write twice: {sums:?}");
        let mut told = BTreeMap::new();
        for phone in &self.phones {
            let claims = phone.folder.claims.iter();
            let claims = claims.filter(|&&(write, _)| phone.device.stage(write) == Stage::InDoubt);
            told.extend(claims.map(|&(_, claim)| (claim, self.record.claims[claim].effect)));
        }
        // A copy of its phone may have been told that a write was folded, and so counted.
        told.retain(|&claim, _| self.record.claims[claim].told != Told::Folded);
        told.retain(|&claim, _| !self.record.claims[claim].has_other_doubt);
        // A write is in doubt if any of its adds is, and the keepers list only that add.
        let is_listed = |it: &Claim| {
            Probe::of_effect(it.effect).is_some_and(|probe| sums.iter().any(|sum| probe.is_in(sum)))
        };
        told.retain(|&claim, _| {
            let (claims, claim) = (&self.record.claims, &self.record.claims[claim]);
            is_listed(claim) || !claims[claim.write.clone()].iter().any(is_listed)
        });
        // A write is in doubt as a whole, and the report has those of its keys that may lack it.
        for &claim in told.keys() {
            let write = &self.record.claims[self.record.claims[claim].write.clone()];
            let probes = write.iter().map(|it| Probe::of_effect(it.effect));
            let Some(probes) = probes.collect::<Option<Vec<_>>>() else { continue };
            let is_reported = probes.iter().any(|probe| sums.iter().any(|sum| probe.is_in(sum)));
            ensure!(is_reported, "edge {keeper} reports none of {probes:?}");
            *self.paths.entry("doubts_checked").or_default() += 1;
        }
        let reported: u64 = doubts.writers.iter().map(|&(_, updates)| updates).sum();
        ensure!(
            reported >= told.len() as u64,
            "edge {keeper} reports {reported} updates of {told:?}"
        );
        // A total that is found after the seal also hides what was called safe before, which has no writer listed.
        let core = self.edge(keeper).context("it has just answered")?;
        let mut due = BTreeMap::<_, u64>::new();
        for claim in self.record.claims_for(ledger) {
            let Some((probe, stamp)) = Probe::of_effect(claim.effect).zip(claim.stamp()) else {
                continue;
            };
            let Some(sum) = sums.iter().find(|sum| probe.is_in(sum)) else { continue };
            let is_hidden = core.has_found_lost_total(ledger, &sum.cell)
                && self.record.may_be_under_a_lost_total(claim);
            *due.entry(stamp.writer).or_default() += u64::from(!is_hidden);
        }
        for (writer, due) in due {
            let listed = doubts.writers.iter().find(|it| it.0 == writer).map_or(0, |it| it.1);
            ensure!(listed >= due, "edge {keeper} reports {listed} updates of {due} by {writer}");
            *self.paths.entry("doubts_matched_to_writers").or_default() += due;
        }
        Ok(())
    }

    /// Adds 1 to a count at each of `edges`, and checks that every edge then shows just that.
    pub fn count_exactly_at(&mut self, edges: &[EdgeId]) -> Result<()> {
        self.add_and_count_at(edges, 0)
    }

    /// The same, but a lost total that a status reports may hide up to `hidden_max` adds.
    fn add_and_count_at(&mut self, edges: &[EdgeId], hidden_max: usize) -> Result<()> {
        self.run_for(8000)?;
        let (tally, key) = (relation("impressions"), 0);
        let count = |world: &Self, edge| -> Result<u64> {
            Ok(world.read_edge(edge)?.levels.get(&(tally, key)).map_or(0, |level| level.up))
        };
        let expected = count(self, edges[0])? + edges.len() as u64;
        let cores = self.layout.edges().filter_map(|edge| self.edge(edge));
        let lost = cores.flat_map(|it| it.status(self.now).ledgers).map(|it| it.lost).max();
        let first = self.record.claims.len();
        for &edge in edges {
            let write = self.tally_write((tally, key, TallyOp::Add(1)));
            self.write_at(edge, write, false);
        }
        self.run_for(8000)?;
        let may_be_hidden = |it: &&Claim| self.record.may_be_under_a_lost_total(it);
        let hidden =
            self.record.claims[first..][..edges.len()].iter().filter(may_be_hidden).count();
        let least = expected - lost.unwrap_or(0).min(hidden.min(hidden_max) as u64);
        let expected = count(self, edges[0])?.clamp(least, expected);
        for edge in self.layout.edges() {
            let shown = count(self, edge)?;
            ensure!(shown == expected, "edge {edge} counts {shown}, and not {expected}");
        }
        *self.paths.entry("exact_counts_checked").or_default() += 1;
        Ok(())
    }
}
