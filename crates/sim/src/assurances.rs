//! Checks of what an edge says, at the moment that it says it: "safe", "caught up", and "here is
//! your list". Each looks behind the edge's back, at the other edges' disks.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use driftwood_flow::Replica;
use driftwood_lattice::{DotSet, Lattice};
use driftwood_protocol::{
    Charter, Durability, EdgeId, Mark, Millis, RequestId, Response, SyncReply, SyncRequest,
    Updates, Write, WriterId, device::Stage,
};

use super::{
    copies::{Name, UpdateStamp},
    days::{is_closed, number_of},
    edges::Process,
    operators::Job,
    phones::Phone,
    record::{Effect, Probe, Reading},
    schema::relation,
    sources::SILENCE_MS,
    world::{Call, World},
};

/// While nothing fails, a list reflects everything older than this.
pub(super) const FRESH_MS: u64 = 5000;
/// An edge with a full disk has heard its mates by then: two rounds of hellos, and their way.
const NOTICE_MS: u64 = 2500;

/// What each edge showed when one of them began to catch up.
pub(super) struct Debt {
    since: Millis,
    disks_lost: u32,
    readings: Vec<Reading>,
    /// How many disks each had lost.
    losses: Vec<u32>,
    /// The seat and tenure of a replaced machine that still ran, what it had, and the losses until then.
    ghost: Option<(EdgeId, u64, Reading, Vec<u32>)>,
}

impl Debt {
    /// Whether `write` could come out differently at `replica` than at an edge that had more.
    pub fn is_needed_by(&self, write: &Write, replica: &Replica) -> bool {
        let mut readings = self.readings.iter();
        let Write::Tally(tally, key, op) = write else {
            return readings.any(|it| !replica.catalog().seen().covers(&it.dots));
        };
        let amount = |level| Some(replica.app().get(*tally)?.tally_kind()?.amount(*op, level).ok());
        let own = replica.level(*tally, key);
        let mut levels = readings.filter_map(|it| it.levels.get(&(*tally, number_of(key)?)));
        !number_of(key).is_some_and(|it| is_closed((*tally, it), replica.calendar().agreed))
            && levels.any(|level| amount(own.joined(level)) != amount(own))
    }
}

/// An edit that an edge has called safe.
pub(super) struct SafeEdit {
    dots: DotSet,
    /// The other edges that had it then, each with how many disks it had lost.
    holders: Vec<(usize, u32)>,
    /// The charter's, at that edge.
    revision: u64,
}

impl World {
    pub fn check_reply(&mut self, edge: EdgeId, id: RequestId, reply: &Response) -> Result<()> {
        match (self.calls.get(&id), reply) {
            (Some(Call::Phone(sync)), Response::Synced(chunks)) => {
                let reply = SyncReply::decode(&Bytes::from(chunks.concat()))?;
                self.check_packs_are_kept(edge, &reply)?;
                if let Some(version) = reply.version.as_ref().map(|it| it.id) {
                    let is_safe =
                        version.number == 1 || self.record.safe_versions.contains(&version);
                    ensure!(is_safe, "edge {edge} sends version {version}, which only it has had");
                }
                let subject = self.phones[sync.attempt.phone].identity.subject();
                let (mut own, mut safe) = (Vec::new(), Vec::new());
                for (upload, receipt) in sync.exchange.request.uploads.iter().zip(&reply.receipts) {
                    let updates = Updates::decode(&upload.updates)?.unpack();
                    own.extend(updates.iter().filter_map(Probe::of));
                    let writer = WriterId::of_device(subject, upload.nonce);
                    let places = upload.base.seq + 1..=upload.base.seq + updates.len() as u64;
                    let is_sent = |it: UpdateStamp| it.writer == writer && places.contains(&it.seq);
                    let claims = self.record.claims.iter().enumerate();
                    let sent = claims.filter(|(_, claim)| claim.stamp().is_some_and(is_sent));
                    safe.extend(sent.filter(|_| receipt.safe).map(|(number, _)| number));
                }
                safe.into_iter().try_for_each(|claim| self.check_is_safe(claim))?;
                if self.mix.is_calm && !reply.catching_up {
                    self.check_totals_are_fresh(edge, own)?;
                }
            }
            (
                Some(Call::Operator(Job::Write(claims) | Job::Commit(claims, ..))),
                Response::Written(Durability::Safe, _),
            ) => {
                for claim in claims.clone() {
                    self.check_is_safe(claim)?;
                    self.note_safe_edit(edge, claim);
                }
            }
            (Some(Call::Operator(Job::Prepare(claims))), Response::Prepared(_)) => {
                self.note_stamp(edge, &claims.clone())
            }
            (_, Response::Amended(testimony)) if testimony.has_handed_over => {
                self.node(edge).has_new_disk = false;
            }
            _ => {}
        }
        Ok(())
    }

    /// A phone has just called `claims` safe. No keeper's answer in `reply` may have shown that its
    /// ledger has passed over one for a clone's update.
    pub fn check_not_known_to_be_dropped(
        &self,
        claims: &BTreeSet<usize>,
        request: &SyncRequest,
        reply: &SyncReply,
    ) -> Result<()> {
        for (upload, receipt) in request.uploads.iter().zip(&reply.receipts) {
            let Some(standing) = receipt.standing else { continue };
            let end =
                Updates::decode(&upload.updates)?.unpack().iter().fold(upload.base, Mark::after);
            let mut marks = [standing.applied.end].into_iter().chain(standing.summarized);
            let differs = marks.any(|mark| mark.seq == end.seq && mark != end);
            for &number in claims {
                let claim = &self.record.claims[number];
                let writer = WriterId::of_device(&claim.writer, upload.nonce);
                ensure!(
                    !differs || claim.stamp().is_none_or(|it| it.writer != writer),
                    "{:?} is called safe, though its keeper has counted {standing:?} without it",
                    claim.effect
                );
            }
        }
        Ok(())
    }

    /// A phone may doubt a write only if its ledger is sealed, or a clone has written under its writer.
    pub fn check_new_doubts(&mut self, number: usize) -> Result<()> {
        let phone = &self.phones[number];
        let doubted = phone.claims_at(Stage::InDoubt..=Stage::InDoubt);
        for &at in doubted.difference(&phone.folder.doubted) {
            let claim = &self.record.claims[at];
            let stamp = claim.stamp().context("a phone's write has a stamp")?;
            let mut is_cloned = false;
            for (number, other) in self.record.claims.iter().enumerate() {
                if other.stamp().is_some_and(|it| it.writer == stamp.writer) {
                    is_cloned |= !phone.folder.wrote.contains(&number);
                }
            }
            is_cloned &= self.record.forked.contains(&claim.writer);
            let is_sealed =
                phone.folder.knows_seal && self.record.sealed.is_none_or(|it| it == stamp.ledger);
            ensure!(
                is_sealed || is_cloned,
                "phone {number} doubts {:?} for no reason",
                claim.effect
            );
            let has_other_doubt = !is_sealed || is_cloned && phone.device.status().forks > 0;
            let claim = &mut self.record.claims[at];
            // A clone's doubt excuses nothing: only a stamp that is really shared does.
            claim.is_in_doubt |= is_sealed;
            claim.has_other_doubt |= has_other_doubt;
            *self.paths.entry("doubts_explained").or_default() += 1;
        }
        // An earlier sync's "current" was said of a phone whose write was still on its way.
        let phone = &mut self.phones[number];
        phone.current_from.take_if(|_| !doubted.is_subset(&phone.folder.doubted));
        phone.folder.doubted = doubted;
        Ok(())
    }

    fn old_effects(&self, now: Millis) -> impl Iterator<Item = Effect> {
        let is_old = move |at: Millis| at + FRESH_MS <= now;
        let claims = self.record.claims.iter().filter(move |it| it.safe_at.is_some_and(is_old));
        claims.map(|claim| claim.effect)
    }

    /// A total may be one that another edge added up, so its digits need not be these; its size must.
    fn check_totals_are_fresh(&mut self, edge: EdgeId, mut probes: Vec<Probe>) -> Result<()> {
        probes.extend(self.old_effects(self.now).filter_map(Probe::of_effect));
        probes.sort();
        probes.dedup();
        let reading = self.read_edge(edge)?;
        for probes in probes.chunk_by(|a, b| a.place() == b.place()) {
            let total = reading.levels[&probes[0].place()].up;
            let due: u64 = probes.iter().map(|probe| probe.amount()).sum();
            ensure!(total >= due, "edge {edge} answers a sync with {total:#b}, short of {due:#b}");
            *self.paths.entry("fresh_totals_checked").or_default() += 1;
        }
        Ok(())
    }

    /// After a sync that `began` then, and ended current.
    pub fn check_rows_are_fresh(&self, phone: usize, began: Millis) -> Result<()> {
        let Phone { device, folder, .. } = &self.phones[phone];
        let has_all_tracers = device.subscribed().any(|id| id == relation("tracers"));
        let has_forms =
            device.subscribed().any(|id| device.holder().app().table_fed_by(id).is_some());
        for effect in self.old_effects(began).filter(|_| self.mix.is_calm) {
            let is_held = if let Effect::Row(_) = effect { has_forms } else { has_all_tracers };
            let is_shown = !is_held || self.record.shows_edit(&folder.reading, effect);
            ensure!(is_shown && self.slice_shows(phone, effect), "phone {phone} misses {effect:?}");
        }
        Ok(())
    }

    /// After a sync that `began` then, and ended safe and current. The phone's own writes count on top
    /// of all old ones, whichever attempts made them safe.
    pub fn check_own_writes_are_reflected(&mut self, number: usize, began: Millis) -> Result<()> {
        let Phone { device, folder, .. } = &mut self.phones[number];
        let own = Vec::from_iter(folder.unreflected.extract_if(.., |&mut (at, _)| at < began));
        if !self.mix.is_calm || !device.subscribed().any(|id| id == relation("probes")) {
            return Ok(());
        }
        let own = own.into_iter().map(|(_, claim)| self.record.claims[claim].effect);
        let probes = own.chain(self.old_effects(began)).filter_map(Probe::of_effect);
        let probes = Vec::from_iter(BTreeSet::from_iter(probes));
        for probes in probes.chunk_by(|a, b| a.place() == b.place()) {
            let total = self.phones[number].folder.reading.levels[&probes[0].place()].up;
            let due: u64 = probes.iter().map(|probe| probe.amount()).sum();
            ensure!(total >= due, "phone {number} is current with {total:#b}, short of {due:#b}");
            *self.paths.entry("own_writes_checked").or_default() += 1;
        }
        Ok(())
    }

    pub fn debt(&self) -> Debt {
        let readings = self.edges.iter().map(|node| node.reading.clone()).collect();
        let losses = self.edges.iter().map(|node| node.losses).collect();
        let ghost = self
            .ghost
            .as_ref()
            .map(|it| (it.seat, it.tenure, it.reading.clone(), it.losses.clone()));
        Debt { since: self.now, disks_lost: self.record.disks_lost, readings, losses, ghost }
    }

    fn note_safe_edit(&mut self, edge: EdgeId, claim: usize) {
        let seat = usize::from(edge.0);
        let Some(process) = &self.edges[seat].process else { return };
        let Some(Name::Edit(dots)) = self.record.claims[claim].name.clone() else { return };
        let revision = process.edge.charter().revision();
        let others = self.edges.iter().enumerate().filter(|&(other, _)| other != seat);
        let holders = others.filter(|(_, it)| it.reading.dots.covers(&dots));
        let holders = holders.map(|(other, node)| (other, node.losses)).collect();
        self.node(edge).safe_edits.push(SafeEdit { dots, holders, revision });
    }

    /// An edge that has just caught up must have each edit that it called safe before, if any edge
    /// has had it all the while, whatever is cut off. It may do without an edge that was left out,
    /// but that is an excuse only if a second disk with the edit has been lost.
    fn check_safe_edits_are_back(&mut self, edge: EdgeId, debt: &Debt) -> Result<()> {
        let safe_edits = std::mem::take(&mut self.node(edge).safe_edits);
        let node = &self.edges[usize::from(edge.0)];
        let Some(Process { edge: core, .. }) = &node.process else { return Ok(()) };
        // What it may be without now, it does not owe after its next loss.
        let (back, missing): (Vec<_>, Vec<_>) =
            safe_edits.into_iter().partition(|it| node.reading.dots.covers(&it.dots));
        let latest = self.administration.charter.revision();
        for SafeEdit { dots, holders, revision } in missing {
            // An edge cannot wait for those that it does not know of.
            let known = core.charter();
            let is_unknown = |other: EdgeId| {
                revision < latest
                    && known.revision() < latest
                    && (known.revision() < revision || known.layout.stage(other).is_none())
            };
            let is_intact = |&(seat, losses): &(usize, u32)| self.edges[seat].losses == losses;
            let has_lost_a_copy = !holders.iter().all(is_intact);
            let others = self.layout.edges().chain(self.layout.handing_over());
            for other in others.filter(|&other| other != edge && !is_unknown(other)) {
                let seat = usize::from(other.0);
                let had_it = debt.readings.get(seat).is_some_and(|it| it.dots.covers(&dots));
                if had_it && is_intact(&(seat, debt.losses[seat])) {
                    ensure!(
                        has_lost_a_copy
                            && core.may_catch_up_without(other)
                            && self.was_ever_silent(other),
                        "it lacks {dots:?}, which it called safe, and edge {other} has"
                    );
                    *self.paths.entry("third_copies_left_out").or_default() += 1;
                }
            }
        }
        if !back.is_empty() {
            *self.paths.entry("safe_edits_recovered").or_default() += back.len() as u64;
        }
        self.node(edge).safe_edits = back;
        Ok(())
    }

    /// An edge with a full disk must know that it is behind, once a mate has had more for a while.
    pub fn check_knows_it_is_behind(&mut self, edge: EdgeId) -> Result<()> {
        let (mine, now) = (self.read_edge(edge)?, self.now);
        let Some(process) = &self.edges[usize::from(edge.0)].process else { return Ok(()) };
        let layout = &process.edge.charter().layout;
        let is_ahead = |&mate: &EdgeId| {
            let theirs = self.read_edge(mate).ok().zip(self.edge(mate));
            theirs.is_some_and(|(it, mate)| it.covers(&mine) && !mine.covers(&it.shared_by(mate)))
        };
        let is_sound = |&(mate, since): &(EdgeId, Millis)| {
            self.is_untroubled((edge, mate), since) && !self.edges[usize::from(mate.0)].disk.is_full
        };
        let mates = layout.ledgers_of(edge).flat_map(|it| layout.keepers(it)).copied();
        let ahead = Vec::from_iter(mates).into_iter().find(is_ahead);
        let outrun = process.outrun.filter(|it| is_sound(it) && self.ghost.is_none());
        let is_due = |&(mate, since): &(EdgeId, Millis)| {
            since + NOTICE_MS + self.network.longest_delay_ms((mate, edge), since) <= now
        };
        if let Some((mate, _)) = outrun.filter(is_due) {
            ensure!(process.edge.is_behind(), "edge {edge} cannot tell that it is behind {mate}");
            *self.paths.entry("full_disks_found_behind").or_default() += 1;
        }
        let outrun = outrun.or(ahead.map(|mate| (mate, now)));
        self.node(edge).process.iter_mut().for_each(|process| process.outrun = outrun);
        Ok(())
    }

    /// An edge that has just caught up must have all that some other edge had when it began, all
    /// that each mate had, and all that some edge of the reachable rest had. It may do without a
    /// mate that was silent only if that mate is left out, or if no edge has served in its own seat
    /// before: then it `is_first`, and has promised nothing.
    pub fn check_caught_up(&mut self, edge: EdgeId, debt: &Debt, is_first: bool) -> Result<()> {
        self.check_safe_edits_are_back(edge, debt)?;
        // Its mates are those of the layout that it knows, however that has moved meanwhile.
        let node = &self.edges[usize::from(edge.0)];
        let process = node.process.as_ref().context("it has just committed")?;
        let layout = &process.edge.charter().layout;
        if layout.is_alone(edge) || layout.is_retired(edge) {
            return Ok(());
        }
        let had = |other: &EdgeId| debt.readings.get(usize::from(other.0));
        let covers = |other: &EdgeId| had(other).is_none_or(|it| node.reading.covers(it));
        // An edge with a full disk answers no question.
        let has_had_room = |other: EdgeId| {
            let node = &self.edges[usize::from(other.0)];
            node.thawed_at <= debt.since && node.process.as_ref().is_none_or(|it| !it.is_frozen)
        };
        let is_untroubled = |other: EdgeId| self.is_untroubled((edge, other), debt.since);
        let is_silent = |other: EdgeId| {
            !is_untroubled(other)
                || !has_had_room(other)
                || self.may_seem_silent((edge, other), debt.since)
        };
        let may_do_without = |other: EdgeId| is_first || process.edge.may_catch_up_without(other);
        let shares_ledger = |a, b| layout.ledgers_of(a).any(|l| layout.keepers(l).contains(&b));
        let others = layout.edges().filter(|&other| other != edge);
        let (mates, mut rest): (Vec<_>, Vec<_>) = others.partition(|&it| shares_ledger(edge, it));

        let may_all_be_lost = self.record.disks_lost > debt.disks_lost;
        // An edge that has never heard of a replacement takes the earlier machine for that seat. One that
        // has lost a disk since may have forgotten it.
        let covers_ghost = debt.ghost.as_ref().is_some_and(|(seat, tenure, reading, losses)| {
            (is_first || losses.get(usize::from(edge.0)) == Some(&node.losses))
                && process.edge.charter().roster.tenure(*seat) == *tenure
                && node.reading.covers(reading)
        });
        let has_a_state = covers_ghost || mates.iter().chain(&rest).any(covers);
        ensure!(may_all_be_lost || has_a_state, "it has no edge's state");
        for &mate in &mates {
            let seat = usize::from(mate.0);
            // If it has not heard that its mate was replaced, it has asked the earlier machine.
            let tenure = |charter: &Charter| charter.roster.tenure(mate);
            let is_excused = tenure(process.edge.charter()) != tenure(&self.administration.charter)
                || Some(&self.edges[seat].losses) != debt.losses.get(seat)
                || is_silent(mate) && may_do_without(mate);
            ensure!(is_excused || covers(&mate), "it lacks something that its mate {mate} had");
        }
        // An edge that keeps no ledger is in no subtree.
        rest.retain(|&it| layout.ledgers_of(it).next().is_some());
        // A mate that keeps a second ledger may answer for that one's subtree.
        let is_apart = rest.iter().all(|&it| mates.iter().all(|&mate| !shares_ledger(mate, it)));
        let is_reachable =
            |&it: &EdgeId| is_untroubled(it) && (has_had_room(it) || !may_do_without(it));
        if !rest.is_empty() && is_apart && rest.iter().all(is_reachable) {
            ensure!(rest.iter().any(covers), "it has the state of no edge beyond its mates");
        }
        *self.paths.entry("catch_ups_checked").or_default() += 1;
        Ok(())
    }

    /// Whether `edge` has given any other a reason to leave it out: it has been down or full, or one
    /// of its messages has been lost or late.
    fn was_ever_silent(&self, edge: EdgeId) -> bool {
        let node = &self.edges[usize::from(edge.0)];
        node.stopped > 0
            || node.troubled_until > 0
            || node.process.as_ref().is_none_or(|it| it.is_frozen)
            || self.network.troubled_until.keys().any(|&(from, _)| from == edge)
    }

    /// Whether a turn of `other`, or a queue on the way from it, has taken as long as a silence after `since`.
    fn may_seem_silent(&self, (edge, other): (EdgeId, EdgeId), since: Millis) -> bool {
        self.edges[usize::from(other.0)].stalled_until > since
            || self.network.longest_delay_ms((other, edge), since) >= SILENCE_MS
    }

    /// Whether both edges have run, and all their messages have been on time, ever `since`.
    fn is_untroubled(&self, (a, b): (EdgeId, EdgeId), since: Millis) -> bool {
        let nodes = [a, b].map(|edge| &self.edges[usize::from(edge.0)]);
        let routes = [(a, b), (b, a)].map(|route| self.network.troubled_until.get(&route));
        nodes.iter().all(|node| node.stopped == 0 && node.troubled_until <= since)
            && routes.iter().flatten().all(|&&until| until <= since)
    }
}
