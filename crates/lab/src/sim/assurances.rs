//! Checks of what an edge says, at the moment that it says it: "safe", "caught up", and "here is
//! your list". Each looks behind the edge's back, at the other edges' disks.

use anyhow::{Result, ensure};
use bytes::Bytes;
use driftwood_protocol::{
    Durability, EdgeId, Millis, RequestId, Response, SyncReply, Updates, WriterId,
};

use super::{
    copies::UpdateStamp,
    operators::Job,
    record::{Effect, Probe, Reading},
    world::{Call, World},
};

/// While nothing fails, a list reflects everything older than this.
const FRESH_MS: u64 = 5000;
/// An edge with a full disk has heard its mates by then: two rounds of hellos, and their way.
const NOTICE_MS: u64 = 2500;
/// An edge may not have heard that a mate has lost its disk until then: a round of hellos, and its way.
const UNHEARD_MS: u64 = 1000;

/// What each edge showed when one of them began to catch up.
pub(super) struct Debt {
    since: Millis,
    disks_lost: u32,
    readings: Vec<Reading>,
    /// The charter's, if every edge had come that far.
    revision: Option<u64>,
}

/// An edit that an edge has called safe.
pub(super) struct SafeEdit {
    effect: Effect,
    /// The other edges that showed it then, each with how many disks it had lost. If no keeper did,
    /// also the mates whose disks had just been lost with it.
    holders: Vec<(usize, u32)>,
    /// The charter's, at that edge.
    revision: u64,
}

impl World {
    pub fn check_reply(&mut self, edge: EdgeId, id: RequestId, reply: &Response) -> Result<()> {
        match (self.calls.get(&id), reply) {
            (Some(Call::Phone(sync)), Response::Synced(chunks)) => {
                let reply = SyncReply::decode(&Bytes::from(chunks.concat()))?;
                let subject = &self.phones[sync.phone].identity.subject;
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
                    self.note_safe_edit(edge, self.record.claims[claim].effect);
                }
            }
            _ => {}
        }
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
        let reading = &self.phones[phone].folder.reading;
        for effect in self.old_effects(began).filter(|_| self.mix.is_calm) {
            ensure!(self.record.shows_edit(reading, effect), "phone {phone} misses {effect:?}");
        }
        Ok(())
    }

    pub fn debt(&self) -> Debt {
        let readings = self.edges.iter().map(|node| node.reading.clone()).collect();
        let revision = self.administration.charter.revision();
        let is_current = |edge: EdgeId| {
            let process = self.edges[usize::from(edge.0)].process.as_ref();
            process.is_none_or(|process| process.edge.charter().revision() >= revision)
        };
        let revision = self.present_edges().all(is_current).then_some(revision);
        Debt { since: self.now, disks_lost: self.record.disks_lost, readings, revision }
    }

    fn note_safe_edit(&mut self, edge: EdgeId, effect: Effect) {
        let seat = usize::from(edge.0);
        let Some(process) = &self.edges[seat].process else { return };
        if matches!(effect, Effect::Inserts(_) | Effect::Deletes(_)) {
            let revision = process.edge.charter().revision();
            let others = self.edges.iter().enumerate().filter(|&(other, _)| other != seat);
            let holders = others.filter(|(_, it)| self.record.shows_edit(&it.reading, effect));
            let mut holders = Vec::from_iter(holders.map(|(other, node)| (other, node.losses)));
            // No quorum has an edge that keeps no ledger. If only those have the edit, it was called
            // safe on the word of a disk that is gone, which is right only if that has just happened.
            let keeps_nothing = |&(other, _): &(usize, u32)| {
                self.layout.ledgers_of(EdgeId(other as u16)).next().is_none()
            };
            if holders.iter().all(keeps_nothing) {
                holders.extend(self.mates_that_just_lost(edge, effect));
            }
            self.node(edge).safe_edits.push(SafeEdit { effect, holders, revision });
        }
    }

    /// Each with how many disks it had lost before that one.
    fn mates_that_just_lost(&self, edge: EdgeId, effect: Effect) -> Vec<(usize, u32)> {
        let ledgers = self.layout.ledgers_near(edge).into_iter();
        let mates = ledgers.flat_map(|it| self.layout.keepers(it)).filter(|&&mate| mate != edge);
        let just_lost = |mate: &EdgeId| {
            let node = &self.edges[usize::from(mate.0)];
            let (at, shown) = node.last_loss.as_ref()?;
            (self.now < at + UNHEARD_MS && self.record.shows_edit(shown, effect))
                .then(|| (usize::from(mate.0), node.losses - 1))
        };
        mates.filter_map(just_lost).collect()
    }

    /// An edge that has just caught up must show each edit that it called safe before, wherever the
    /// second copy is and whatever is cut off. It could have waited, unless a copy's disk is lost.
    fn check_safe_edits_are_back(&mut self, edge: EdgeId) -> Result<()> {
        let node = &self.edges[usize::from(edge.0)];
        let is_intact = |&(seat, losses): &(usize, u32)| self.edges[seat].losses == losses;
        let is_due = |it: &&SafeEdit| {
            it.revision == self.administration.charter.revision()
                && !it.holders.is_empty()
                && it.holders.iter().all(is_intact)
        };
        for &SafeEdit { effect, .. } in node.safe_edits.iter().filter(is_due) {
            let is_back = self.record.shows_edit(&node.reading, effect);
            ensure!(is_back, "it lacks {effect:?}, which it called safe");
            *self.paths.entry("safe_edits_recovered").or_default() += 1;
        }
        Ok(())
    }

    /// An edge with a full disk must know that it is behind, once a mate has had more for a while.
    pub fn check_knows_it_is_behind(&mut self, edge: EdgeId) -> Result<()> {
        let (mine, now) = (self.read_edge(edge)?, self.now);
        let Some(process) = &self.edges[usize::from(edge.0)].process else { return Ok(()) };
        let layout = &process.edge.charter().layout;
        let is_ahead = |&mate: &EdgeId| {
            self.read_edge(mate).is_ok_and(|it| it.covers(&mine) && !mine.covers(&it))
        };
        let is_sound = |&(mate, since): &(EdgeId, Millis)| {
            self.is_untroubled((edge, mate), since) && !self.edges[usize::from(mate.0)].disk.is_full
        };
        let mates = layout.ledgers_of(edge).flat_map(|it| layout.keepers(it)).copied();
        let ahead = Vec::from_iter(mates).into_iter().find(is_ahead);
        let outrun = process.outrun.filter(|it| is_sound(it) && self.ghost.is_none());
        if let Some((mate, _)) = outrun.filter(|&(_, since)| since + NOTICE_MS <= now) {
            ensure!(process.edge.is_behind(), "edge {edge} cannot tell that it is behind {mate}");
            *self.paths.entry("full_disks_found_behind").or_default() += 1;
        }
        let outrun = outrun.or(ahead.map(|mate| (mate, now)));
        self.node(edge).process.iter_mut().for_each(|process| process.outrun = outrun);
        Ok(())
    }

    /// An edge that has just caught up must have all that some other edge had when it began, all
    /// that each reachable mate had, and all that some edge of the reachable rest had.
    pub fn check_caught_up(&mut self, edge: EdgeId, debt: &Debt, is_first: bool) -> Result<()> {
        if self.layout.is_alone(edge) {
            return Ok(());
        }
        self.check_safe_edits_are_back(edge)?;
        // Who its mates are is clear only while the layout stays as it was, and it knows that layout.
        let revision = self.administration.charter.revision();
        let process = self.edges[usize::from(edge.0)].process.as_ref();
        let is_current = process.is_some_and(|it| it.edge.charter().revision() >= revision);
        if debt.revision != Some(revision) || !is_current || self.layout.is_retired(edge) {
            return Ok(());
        }
        let mine = &self.edges[usize::from(edge.0)].reading;
        let covers = |other: &EdgeId| mine.covers(&debt.readings[usize::from(other.0)]);
        // An edge with a full disk answers no question. The first edge in a seat has lost nothing,
        // and waits for no edge that is silent.
        let is_silent = |other: EdgeId| {
            let process = &self.edges[usize::from(other.0)].process;
            is_first && process.as_ref().is_some_and(|it| it.is_frozen)
        };
        let is_reachable =
            |&other: &EdgeId| self.is_untroubled((edge, other), debt.since) && !is_silent(other);
        let shares_ledger =
            |a, b| self.layout.ledgers_of(a).any(|l| self.layout.keepers(l).contains(&b));
        let others = self.layout.edges().filter(|&other| other != edge);
        let (mates, mut rest): (Vec<_>, Vec<_>) = others.partition(|&it| shares_ledger(edge, it));

        let may_all_be_lost = self.record.disks_lost > debt.disks_lost;
        ensure!(may_all_be_lost || mates.iter().chain(&rest).any(covers), "it has no edge's state");
        for mate in mates.iter().filter(|mate| is_reachable(mate)) {
            ensure!(covers(mate), "it lacks something that its mate {mate} had");
        }
        // An edge that keeps no ledger is in no subtree.
        rest.retain(|&it| self.layout.ledgers_of(it).next().is_some());
        // A mate that keeps a second ledger may answer for that one's subtree.
        let is_apart = rest.iter().all(|&it| mates.iter().all(|&mate| !shares_ledger(mate, it)));
        if !rest.is_empty() && is_apart && rest.iter().all(is_reachable) {
            ensure!(rest.iter().any(covers), "it has the state of no edge beyond its mates");
        }
        *self.paths.entry("catch_ups_checked").or_default() += 1;
        Ok(())
    }

    /// Whether both edges have run, and all their messages have been on time, ever `since`.
    fn is_untroubled(&self, (a, b): (EdgeId, EdgeId), since: Millis) -> bool {
        let nodes = [a, b].map(|edge| &self.edges[usize::from(edge.0)]);
        let routes = [(a, b), (b, a)].map(|route| self.network.troubled_until.get(&route));
        nodes.iter().all(|node| node.stopped == 0 && node.troubled_until <= since)
            && routes.iter().flatten().all(|&&until| until <= since)
    }
}
