//! The end of a history: everything heals, all replicas must agree, and no write may be missing.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use driftwood_flow::Replica;
use driftwood_lattice::{Lane, Lattice, Level};
use driftwood_protocol::{Cell, Edge, LedgerId, Millis, VersionId};

use super::{
    copies::Name,
    days::key_of,
    mix::Weather,
    record::{Claim, Effect, Place, Probe, Reading, Record},
    schema::{WIDEST, relation},
    world::World,
};

/// The promise is 60 s. Stragglers take ten, and phones need a few syncs more.
pub(super) const AGREEMENT_MS: u64 = 30_000;
const ROUND_MS: u64 = 1000;

type Ledgers = BTreeSet<LedgerId>;

/// What all edges have shown for some time.
#[derive(Clone)]
struct Agreement {
    since: Millis,
    reading: Reading,
    version: Option<VersionId>,
    /// Each total that has outlived its writes, and that edges have kept from phones: until when, at most.
    withheld: BTreeMap<Place, Millis>,
}

/// The adds to one key that one ledger has been sent.
#[derive(Default)]
struct Due {
    /// Of those that are required.
    sum: Level,
    /// The probes that share their stamps with a fork's updates.
    forked: u64,
}

impl World {
    /// Returns how long it took until everything agreed.
    pub fn heal_and_judge(&mut self) -> Result<u64> {
        self.drawing_apart(Self::judge_the_end)
    }

    fn judge_the_end(&mut self) -> Result<u64> {
        let stragglers_ms = if self.mix.weather.stragglers > 0.0 { 10_000 } else { ROUND_MS };
        self.heal();
        if self.mix.change_gap_ms.is_some() || self.mix.replace_after_s.is_none() {
            self.finish_changes()?;
        }
        let healed_at = self.now;
        self.run_for(stragglers_ms)?;
        let mut lost = self.await_agreement(healed_at)?;
        let agreed_at = self.now;
        // Agreement does not wait for repairs, and must hold again once they have ended.
        if self.mix.replace_after_s.is_some() {
            self.finish_repairs()?;
            lost = self.await_agreement(self.now)?;
        }
        if self.mix.has_export {
            self.judge_export(&lost)?;
        }
        self.count_fates()?;
        self.layout.edges().for_each(|edge| self.kill(edge));
        if lost.iter().any(|&ledger| Some(ledger) != self.record.sealed) {
            *self.paths.entry("unfounded_ledgers_lost").or_default() += 1;
            return Ok(0);
        }
        Ok(agreed_at - healed_at)
    }

    /// Has the phones sync until all agree. Returns the ledgers that are lost.
    fn await_agreement(&mut self, healed_at: Millis) -> Result<Ledgers> {
        let mut agreement = None;
        loop {
            let round = self.now;
            let is_reconciled = self.reconcile_versions()?;
            self.note_doubts()?;
            for number in 0..self.phones.len() {
                let edge = self.any_edge();
                self.sync(number, edge)?;
            }
            self.run_for(ROUND_MS)?;
            let is_late = self.now >= healed_at + AGREEMENT_MS;
            let mut lost = if is_late { self.lost_unfounded_ledgers() } else { Ledgers::new() };
            lost.extend(self.record.sealed);
            let agreed = self.judge_edges(&lost);
            agreement = self.judge_current_phones(agreement, agreed.as_ref().ok())?;
            match agreed.and_then(|it| self.judge_phones(&it, round, &lost)) {
                Ok(()) if is_reconciled => return Ok(lost),
                Ok(()) => ensure!(!is_late, "30 s after healing, the last file is not in force"),
                Err(why) if is_late => bail!("30 s after healing, {why:#}"),
                Err(_) => {}
            }
        }
    }

    /// A keeper that has never been whole cannot be told from a wiped one. If published updates then
    /// die with three disks, or with one and a fork, the ledger rightly says that it is destroyed.
    /// That excuses its batches from folding, and no write from counting.
    fn lost_unfounded_ledgers(&self) -> Ledgers {
        let processes = self.edges.iter().filter_map(|node| node.process.as_ref());
        let ledgers = processes.flat_map(|process| process.edge.status(self.now).ledgers);
        // A maximum or a set shows that the ledger had a past, as a sum does, but only if it got out.
        let is_shown = |effect| match effect {
            Effect::Adds(place, level) | Effect::Reaches(place, level) => {
                self.edges.iter().any(|node| {
                    node.reading.is_closed(place) || node.reading.level(place).covers(&level)
                })
            }
            _ => false,
        };
        let is_outlived = |it: &Claim| {
            (it.spread.may_be_outlived || self.record.may_be_outlived(it)) && is_shown(it.effect)
        };
        let has_lost_a_total = |ledger| self.record.claims_for(ledger).any(is_outlived);
        let destroyed =
            ledgers.filter(|it| it.destroyed && has_lost_a_total(it.id)).map(|it| it.id);
        &destroyed.collect() & &self.record.unfounded
    }

    fn heal(&mut self) {
        self.tell_story("everything heals".into());
        self.mix.weather = Weather::CALM;
        self.undo_everything();
        self.edges.iter_mut().for_each(|node| node.doom = None);
        self.wipe_rotten_disks();
    }

    fn count_fates(&mut self) -> Result<()> {
        self.fates.clear();
        for (number, claim) in self.record.claims.iter().enumerate() {
            let fate = self.excuse(number)?.map_or("required", <&str>::from);
            *self.fates.entry(claim.status()).or_default().entry(fate).or_default() += 1;
        }
        Ok(())
    }

    fn judge_edges(&self, lost: &Ledgers) -> Result<Agreement> {
        ensure!(self.layout.edges().eq(self.layout.present()), "an edge has not rejoined");
        let edges = self
            .layout
            .edges()
            .map(|it| Some(&self.edges[usize::from(it.0)].process.as_ref()?.edge));
        let edges: Vec<&Edge> = edges.collect::<Option<_>>().context("an edge is down")?;
        Self::judge_versions(&edges)?;
        let replica = edges[0].replica();
        let reading = self.read_edge(edges[0].status(self.now).id)?;
        edges.iter().try_for_each(|edge| self.judge_edge(edge, replica, lost))?;
        self.judge_days(&edges, &reading)?;
        self.judge_batches(&edges, lost)?;
        judge_views(replica, &reading)?;
        self.judge_claims(&reading)?;
        self.judge_books(&edges, &reading)?;
        self.judge_totals(&edges, &reading)?;
        let version = edges[0].charter().versions.current().map(|it| it.id());
        let withheld = self.withheld_losses(&reading).map(|place| (place, Millis::MAX)).collect();
        Ok(Agreement { since: self.now, reading, version, withheld })
    }

    /// The totals that have outlived their writes, and that edges show their own readers but do not share yet.
    /// No phone is sent one until a roll call has sought the writes. In the end each must have it all the same.
    fn withheld_losses(&self, reading: &Reading) -> impl Iterator<Item = Place> {
        let outlived = self.record.claims.iter().filter(|it| self.record.may_be_outlived(it));
        let places = BTreeSet::from_iter(outlived.filter_map(|it| it.effect.place()));
        let edges = self.layout.edges().filter_map(|it| self.edge(it));
        let shared = Vec::from_iter(edges.map(|edge| reading.shared_by(edge)));
        places
            .into_iter()
            .filter(move |&it| shared.iter().any(|at| at.level(it) != reading.level(it)))
    }

    /// A phone gets no second try: if its sync began after the edges had come to agree, and it was
    /// told that it is current, it must be. Returns the agreement that holds `now`, from its start.
    fn judge_current_phones(
        &mut self,
        before: Option<Agreement>,
        now: Option<&Agreement>,
    ) -> Result<Option<Agreement>> {
        let is_unchanged = |before: &Agreement| {
            now.is_some_and(|now| {
                before.reading.covers(&now.reading) && before.version == now.version
            })
        };
        let Some(mut agreement) = before.filter(is_unchanged) else { return Ok(now.cloned()) };
        agreement.withheld.values_mut().for_each(|until| *until = self.now.min(*until));
        agreement.withheld.extend(now.iter().flat_map(|now| &now.withheld));
        for number in 0..self.phones.len() {
            let phone = &self.phones[number];
            if phone.current_from >= Some(agreement.since) {
                // A sync that is still open may have folded some, and not yet brought the counts.
                let mut on_the_way = phone.on_the_way();
                on_the_way.extend(phone.were_on_the_way.iter().filter(|_| phone.is_syncing));
                // An add on top of a lost total is taken back only after its keeper's next review.
                let Record { claims, .. } = &self.record;
                let wrote = phone.folder.wrote.iter().copied();
                on_the_way
                    .extend(wrote.filter(|&it| self.record.may_be_under_a_lost_total(&claims[it])));
                let withheld = agreement.withheld.iter();
                let withheld = withheld.filter(|it| phone.current_from < Some(*it.1));
                let may_lack = BTreeSet::from_iter(withheld.map(|(&place, _)| place));
                self.judge_phone(number, &agreement.reading, &on_the_way, &may_lack).with_context(
                    || format!("phone {number} is told that it is current, by edges that agree"),
                )?;
                self.note_path("current_phones_checked");
                if !may_lack.is_empty() {
                    self.note_path("current_phones_checked_beside_a_lost_total");
                }
            }
        }
        Ok(Some(agreement))
    }

    fn judge_phones(&mut self, agreement: &Agreement, round: u64, lost: &Ledgers) -> Result<()> {
        (0..self.phones.len()).try_for_each(|number| {
            self.judge_syncs(number, round, lost)
                .and_then(|()| {
                    let on_the_way = self.phones[number].on_the_way();
                    self.judge_phone(number, &agreement.reading, &on_the_way, &BTreeSet::new())
                })
                .with_context(|| format!("phone {number}"))
        })
    }

    fn judge_edge(&self, edge: &Edge, first: &Replica, lost: &Ledgers) -> Result<()> {
        let status = edge.status(self.now);
        let mut ledgers = status.ledgers.iter().filter(|ledger| !lost.contains(&ledger.id));
        let is_waiting = status.catching_up
            || ledgers.any(|ledger| {
                let is_short = ledger.partner.is_some() || !ledger.behind.is_empty();
                is_short
                    || !ledger.awaited.is_empty()
                    || ledger.destroyed
                    || ledger.is_copying_export
            });
        ensure!(!is_waiting && status.unsafe_batches + status.unsafe_edits == 0, "{status:?}");
        ensure!(edge.charter().layout == self.layout, "edge {} has an old layout", status.id);
        ensure!(!status.events.contains_key("messages_malformed"), "{status:?}");
        ensure!(
            edge.replica().catalog() == first.catalog(),
            "edge {} has other edits than edge 0",
            status.id
        );
        for (id, relation) in first.app().relations() {
            let agrees = edge.replica().read(id).iter().eq(first.read(id).iter());
            ensure!(agrees, "edge {} differs from edge 0 in {}", status.id, relation.name);
        }
        Ok(())
    }

    /// Every batch is folded, and a writer has a gap only where every copy was on a lost disk, or a
    /// prepared add was never committed.
    fn judge_batches(&self, edges: &[&Edge], lost: &Ledgers) -> Result<()> {
        let statuses = Vec::from_iter(edges.iter().map(|edge| edge.status(self.now)));
        let ledgers = statuses.iter().flat_map(|it| &it.ledgers);
        let with_gap = Ledgers::from_iter(ledgers.filter(|it| it.gaps > 0).map(|it| it.id));
        for ledger in self.layout.ledgers().filter(|ledger| !lost.contains(ledger)) {
            let books = statuses.iter().flat_map(|it| &it.ledgers).filter(|it| it.id == ledger);
            let writers = BTreeSet::from_iter(books.map(|it| it.writers));
            ensure!(writers.len() == 1, "the keepers of ledger {ledger} differ: {statuses:?}");
        }
        let gaps_of = |ledger| {
            let books = statuses.iter().flat_map(|it| &it.ledgers).filter(|it| it.id == ledger);
            books.map(|it| it.gaps).max().unwrap_or(0)
        };
        let whole =
            Vec::from_iter(with_gap.difference(lost).filter(|&&it| !self.has_destroyed_update(it)));
        let (gaps, uncommitted) =
            (whole.iter().map(|&&it| gaps_of(it)).sum::<usize>(), self.record.uncommitted_adds());
        ensure!(
            gaps <= uncommitted,
            "ledgers {whole:?} lack a batch that no fault has destroyed: {gaps} gaps, for {uncommitted} stamps"
        );
        for (edge, status) in edges.iter().zip(&statuses) {
            let mut kept = status.ledgers.iter().filter(|it| !lost.contains(&it.id));
            ensure!(
                kept.all(|it| it.unfolded_batches == 0)
                    && edge.carried_ledgers().all(|id| lost.contains(&id)),
                "batches are stuck: {status:?}"
            );
        }
        Ok(())
    }

    fn judge_claims(&self, reading: &Reading) -> Result<()> {
        let (mut required, mut blurred) = (Vec::new(), BTreeSet::new());
        for (number, claim) in self.record.claims.iter().enumerate() {
            match self.excuse(number)? {
                None => required.push(claim),
                // A total that outlived its update hides others of no greater sum, so that the
                // writes to its key show only as a sum. That takes three of its own disks, or a fork.
                // `judge_books` looks for each of them where nothing hides it.
                Some(_) if self.record.may_be_outlived(claim) => {
                    blurred.extend(claim.effect.place())
                }
                Some(_) => {}
            }
        }
        self.judge_wholeness(reading, &blurred)?;
        // So that a sum which falls short is blamed on a write that it lacks.
        required.sort_by_key(|claim| match claim.effect {
            Effect::Adds(place, added) => reading.levels[&place].up & added.up == 0,
            _ => false,
        });
        let mut sums = BTreeMap::<_, Level>::new();
        for claim in required {
            let survives = match claim.effect {
                effect if effect.place().is_some_and(|place| reading.is_closed(place)) => true,
                // No edge may show it. `judge_export` looks for it.
                Effect::Adds(place, _) if !WIDEST[place.0].is_live() => {
                    reading.levels[&place] == Level::default()
                }
                Effect::Adds(place, added) => {
                    let sum = sums.entry(place).or_default();
                    *sum = Level { up: sum.up + added.up, down: sum.down + added.down };
                    // An edge that knows of a seal knows which totals may hide a write, and must say so.
                    let may_be_hidden = !claim.outlives_seal || claim.has_other_doubt;
                    let is_probe = place.0 == relation("probes")
                        && !(may_be_hidden && blurred.contains(&place));
                    let total = reading.levels[&place];
                    total.covers(sum) && (!is_probe || total.up & added.up != 0)
                }
                Effect::Reaches(place, level) => reading.levels[&place].covers(&level),
                row @ Effect::Row(_) => self.record.shows_edit(reading, row),
                edit => {
                    let is_merged =
                        matches!(&claim.name, Some(Name::Edit(dots)) if reading.dots.covers(dots));
                    is_merged && self.record.shows_edit(reading, edit)
                }
            };
            ensure!(
                survives,
                "{:?} by {} was told {:?}, and is lost: {:?}, {:?}",
                claim.effect,
                claim.writer,
                claim.told,
                claim.name,
                claim.copies
            );
        }
        Ok(())
    }

    /// A write counts whole or not at all, excused or not. That cannot be read off a `blurred` count.
    fn judge_wholeness(&self, reading: &Reading, blurred: &BTreeSet<Place>) -> Result<()> {
        let is_counted = |claim: &Claim| match (&claim.name, claim.effect) {
            (_, Effect::Adds(place, added)) if Probe::are_at(place) => {
                (!blurred.contains(&place)).then(|| reading.levels[&place].up & added.up != 0)
            }
            (_, Effect::Row(digest)) => self.record.counts_row(&reading.forms, digest),
            (Some(Name::Edit(dots)), _) => Some(reading.dots.covers(dots)),
            _ => None,
        };
        for write in self.record.claims.chunk_by(|one, next| one.write == next.write) {
            let fates = BTreeSet::from_iter(write.iter().filter_map(is_counted));
            let parts =
                || Vec::from_iter(write.iter().map(|it| (it.effect, &it.name, is_counted(it))));
            ensure!(
                fates.len() < 2,
                "a write by {} counts in part: {:?}",
                write[0].writer,
                parts()
            );
        }
        Ok(())
    }

    /// A total that outlived its update may hide a required write from reads, but not from the write's
    /// own keepers. So each of those must have counted it, whatever else is excused at its key.
    fn judge_books(&self, edges: &[&Edge], reading: &Reading) -> Result<()> {
        let mut all = BTreeMap::<_, Due>::new();
        for (number, claim) in self.record.claims.iter().enumerate() {
            let (Some(stamp), Effect::Adds(place, added)) = (claim.stamp(), claim.effect) else {
                continue;
            };
            let due = all.entry((stamp.ledger, place)).or_default();
            if self.excuse(number)?.is_none() {
                due.sum = Level { up: due.sum.up + added.up, down: due.sum.down + added.down };
            } else if self.record.shares_stamp(claim) {
                due.forked |= added.up;
            }
        }
        all.retain(|(_, place), _| WIDEST[place.0].is_live() && !reading.is_closed(*place));
        for (&(ledger, place @ (tally, _)), Due { sum, forked }) in &all {
            for edge in edges {
                let total = |lane| edge.counted(ledger, &Cell { tally, lane, key: key_of(place) });
                let Some((up, down)) = total(Lane::Up).zip(total(Lane::Down)) else { continue };
                // Keepers that have counted different forks merge their totals by max. A fork's
                // update can then stand in for smaller ones, but for no greater one.
                let lacking = sum.up & !up;
                let has_all = lacking == 0 || lacking < up & forked;
                let is_counted =
                    Level { up, down }.covers(sum) && (!Probe::are_at(place) || has_all);
                ensure!(
                    is_counted,
                    "edge {} has counted {up:#b} at {place:?} of ledger {ledger}, short of {:#b}",
                    edge.status(self.now).id,
                    sum.up
                );
            }
        }
        Ok(())
    }

    fn judge_syncs(&self, number: usize, round: u64, lost: &Ledgers) -> Result<()> {
        let phone = &self.phones[number];
        let mut unfolded = phone.folder.claims.iter().map(|&(_, claim)| &self.record.claims[claim]);
        if unfolded.any(|claim| claim.is_for(lost)) {
            return Ok(());
        }
        ensure!(
            phone.synced_from.is_some_and(|began| began + 5 * ROUND_MS >= round),
            "its syncs do not finish"
        );
        let status = phone.device.status();
        // Each doubt was checked when the phone first had it.
        let is_done = status.folded + status.in_doubt == status.saved;
        ensure!(is_done, "its updates do not fold: {status:?}");
        Ok(())
    }
}

/// The views, which were kept up step by step, must equal those of a replica that is given the end.
fn judge_views(replica: &Replica, reading: &Reading) -> Result<()> {
    let mut fresh = Replica::new(replica.app().clone());
    fresh.set_calendar(replica.calendar());
    fresh.merge(replica.catalog());
    reading
        .levels
        .iter()
        .for_each(|(&(tally, key), &level)| fresh.raise(tally, &key_of((tally, key)), level));
    fresh.step();
    for (id, relation) in replica.app().relations() {
        let agrees = fresh.read(id).iter().eq(replica.read(id).iter());
        ensure!(agrees, "{} differs from its recomputation", relation.name);
    }
    Ok(())
}
