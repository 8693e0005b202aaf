//! What linked edges' hellos prove: how far this edge has come with their writes, or that they are silent.

use std::collections::{BTreeMap, VecDeque};

use driftwood_lattice::{DotSet, Lattice};

use super::{Staleness, is_recent};
use crate::{
    EdgeId, Millis,
    batch::BatchId,
    edge::{
        Edge,
        lag::DELAY_MAX_MS,
        ledger::Owed,
        links::{Links, Neighbours},
        message::Hello,
        tuning::{DETOUR_MS, REQUEST_MS, ROUND_MS, SHOW_MS, SILENCE_MS},
    },
};

/// A peer is silent once so many rounds in a row have begun on time, with no word from it, or only the word that it does not hear this edge.
const SILENT_ROUNDS: u32 = (SILENCE_MS / ROUND_MS) as u32;
/// An edge that is not cut off has nearly always been answered so long after its start.
const GREETING_MS: Millis = 1200;
/// A hello names at most so many runs of edits, which is about 12 KB.
const NAMED_RUNS_MAX: usize = 1024;
/// Of each peer, so many hellos wait for their edits. An older one would make nothing current.
const AWAITED_MAX: usize = 8;

/// What the sender of a hello has, and does not know its receiver to have.
#[derive(Debug)]
pub(in crate::edge) struct Lead {
    /// Since the sender got the message that the hello acknowledges. That dates the hello on the receiver's clock.
    pub heard_ago_ms: Millis,
    /// `None` if they are too many to name.
    pub edits: Option<DotSet>,
    /// The receiver has every update to a tally that the sender owes it, and has had for longer than this.
    pub updates_ms: Millis,
    /// The oldest of the batches that it owes. A slow sender has yet to read that they have arrived.
    pub batches: Vec<BatchId>,
    /// What `updates_ms` is for a receiver that has all of those.
    pub unnamed_ms: Millis,
    /// Only to a mate: for so long the sender has carried batches that others' totals may lack, or 0.
    pub carried_ms: Millis,
    /// From a [slow](Links::is_excused) edge: the safe batches among those that it owes, as far as no prompt edge has them.
    pub safe: Option<Owed>,
}

/// Which of two edges in different eras must take the other's charter.
#[derive(Clone, Copy)]
pub(in crate::edge) enum Merger {
    Ours,
    Theirs,
    /// This edge would, but cannot read it, or it is of another application.
    Refused,
    /// This edge would, but does not yet believe its date.
    Doubted,
}

#[derive(Default)]
pub(in crate::edge) struct Currency {
    peers: BTreeMap<EdgeId, Evidence>,
    /// Its first round since it started, or took up another layout.
    began_at: Option<Millis>,
    next_round_at: Millis,
    /// The last turn in which it was current.
    current_at: Option<Millis>,
    /// In its last turn.
    was_current: bool,
}

#[derive(Default)]
struct Evidence {
    /// This edge has all that the peer had then.
    as_of: Option<Millis>,
    /// The same, once these edits have come. Oldest first.
    awaited: VecDeque<(Millis, DotSet)>,
    /// As of its last hello. The first is `None` while the two cannot come to one era.
    hears_us: Option<bool>,
    carried_since: Option<Millis>,
    /// When its last hello came, if that owed no batch for longer than a prompt edge does.
    unburdened_at: Option<Millis>,
    is_caught_up: bool,
    is_stale: bool,
    is_refused: bool,
    quiet_rounds: u32,
    /// When it was last found silent, unless it has been heard since.
    silent_at: Option<Millis>,
}

impl Edge {
    pub(in crate::edge) fn lead_over(&self, peer: EdgeId, now: Millis) -> Lead {
        let edits = self.links.confirmations.unconfirmed_edits(peer, self.state.edits.seen());
        let owed = match self.state.tree.owes_levels(peer) {
            true => Owed::UNDATED,
            false => self.state.ledgers.owed_to(peer, &self.links, now),
        };
        let is_excused = self.links.is_excused() && !self.state.tree.owes_levels(peer);
        let carried_since =
            self.state.ledgers.carried_since().filter(|_| self.neighbours.mates.contains(&peer));
        Lead {
            carried_ms: carried_since.map_or(0, |at| now.saturating_sub(at)),
            heard_ago_ms: self.links.heard_ago_ms(peer, now),
            edits: Some(edits).filter(|it| it.runs().len() <= NAMED_RUNS_MAX),
            updates_ms: owed.age_ms,
            batches: owed.named,
            unnamed_ms: owed.unnamed_age_ms,
            safe: is_excused.then(|| self.state.ledgers.safe_owed_to(peer, &self.links, now)),
        }
    }

    /// Takes the evidence in a hello of this era.
    pub(in crate::edge) fn weigh_hello(&mut self, from: EdgeId, hello: &Hello, now: Millis) {
        self.currency.note_hello(from, hello);
        let Some((sent_after, lead)) = self.links.sent_after(from).zip(hello.lead.as_ref()) else {
            return;
        };
        // Devices are not sent a batch until an answer has shown that it has a second copy.
        let is_in_lists =
            |&id: &BatchId| self.state.ledgers.has(id) && !self.state.ledgers.withholds(id);
        let lacked_ms = |age_ms: Millis, named: &[BatchId], unnamed_ms: Millis| {
            if !named.is_empty() && named.iter().all(is_in_lists) { unnamed_ms } else { age_ms }
        };
        let mut updates_ms = lacked_ms(lead.updates_ms, &lead.batches, lead.unnamed_ms);
        // What a slow edge leaves to its mates must be able to come from those.
        let mates = &self.neighbours.mates;
        let are_mates_heard = !mates.contains(&from)
            || mates.len() > 1
                && mates.iter().all(|&it| {
                    self.currency.is_speaking(it) || self.silences.is_missed_by(from, it)
                });
        let safe = lead.safe.as_ref().filter(|_| are_mates_heard);
        let safe_ms = safe.map(|it| lacked_ms(it.age_ms, &it.named, it.unnamed_age_ms));
        if updates_ms > 0
            && hello.totals_digest.is_some()
            && hello.totals_digest == self.reports.digest(from, &mut self.state.tree, now)
        {
            updates_ms = 0;
        }
        let has_same_edits = hello.edits_digest == self.state.edits.digest();
        let edits = has_same_edits.then(DotSet::new).or_else(|| lead.edits.clone());
        let sent_at = sent_after.saturating_add(lead.heard_ago_ms).min(now);
        // A slow edge has read little lately, so it cannot prove when it wrote this. But a write that has
        // become safe since has a second holder, which owes it. Only an old debt is dated as usual.
        let came_at = now - self.links.heard_ago_ms(from, now);
        let dated_at = if self.is_covered(from, now) { came_at } else { sent_at };
        let safe_as_of = |it| (if it < DETOUR_MS { dated_at } else { sent_at }).checked_sub(it);
        let as_of = sent_at.checked_sub(updates_ms).max(safe_ms.and_then(safe_as_of));
        let Evidence { awaited, carried_since, unburdened_at, .. } =
            self.currency.peers.entry(from).or_default();
        let carried_at = if safe.is_some() { dated_at } else { sent_at };
        *carried_since = (lead.carried_ms > 0).then(|| carried_at.saturating_sub(lead.carried_ms));
        let is_unburdened =
            as_of.is_some_and(|at| came_at <= at + DETOUR_MS) && lead.carried_ms < REQUEST_MS;
        *unburdened_at = is_unburdened.then_some(came_at);
        awaited.extend(as_of.zip(edits));
        if awaited.len() > AWAITED_MAX {
            awaited.pop_front();
        }
    }

    /// Whether the other holders of a `slow` edge's writes answer for them. If one is excused too, nothing would show
    /// a delay on the way here.
    fn is_covered(&self, slow: EdgeId, now: Millis) -> bool {
        let (layout, links) = (&self.charter().layout, &self.links);
        let mut its_mates = layout.ledgers_of(slow).flat_map(|it| layout.keepers(it));
        self.neighbours.mates.iter().any(|&it| it != slow && links.is_prompt(it, now))
            && !its_mates.any(|&it| it != slow && links.is_alive(it, now) && links.is_straggler(it))
    }
}

impl Currency {
    /// A peer that does not hear this edge cannot be asked for anything, and stays across a partition.
    fn note_hello(&mut self, from: EdgeId, hello: &Hello) {
        let evidence = self.peers.entry(from).or_default();
        (evidence.hears_us, evidence.is_refused) = (Some(hello.hears_you), false);
        (evidence.is_caught_up, evidence.is_stale) = (hello.is_caught_up, hello.is_stale);
        self.note_message(from);
    }

    /// A peer is not silent just because its hellos wait behind other messages.
    pub fn note_message(&mut self, from: EdgeId) {
        if let Some(evidence) = self.peers.get_mut(&from).filter(|it| it.hears_us == Some(true)) {
            (evidence.quiet_rounds, evidence.silent_at) = (0, None);
        }
    }

    /// Whether a peer that it hears has said that it does not hear this edge.
    pub(super) fn is_unheard(&self, links: &Links, now: Millis) -> bool {
        self.peers.iter().any(|(&peer, it)| it.hears_us == Some(false) && links.is_heard(peer, now))
    }

    /// Begins a round. In the last, this edge was at worst `delay_ms` late with something.
    pub fn on_round(&mut self, delay_ms: Millis, neighbours: &Neighbours, now: Millis) {
        self.began_at.get_or_insert(now);
        // A change of the charter begins a round early.
        if now < self.next_round_at {
            return;
        }
        self.next_round_at = now + ROUND_MS;
        neighbours.members.iter().for_each(|&member| _ = self.peers.entry(member).or_default());
        // An edge that runs late may only not have read the hellos yet.
        for evidence in self.peers.values_mut().filter(|_| delay_ms < DELAY_MAX_MS) {
            evidence.quiet_rounds = evidence.quiet_rounds.saturating_add(1);
            evidence.silent_at = (evidence.quiet_rounds >= SILENT_ROUNDS).then_some(now);
        }
    }

    pub fn begin_era(&mut self) {
        self.began_at = None;
    }

    /// Whether its first evidence may still be on the way, so that it is worth waiting for.
    pub fn is_starting(&self, links: &Links, now: Millis) -> bool {
        let wait_ms = if links.alive(now).next().is_some() { SILENCE_MS } else { GREETING_MS };
        self.began_at.is_none_or(|at| now < at + wait_ms)
    }

    /// Must come in each turn. Says whether totals have only just become too old, so that the next report will probably do.
    pub fn has_just_lapsed(&mut self, staleness: Option<Staleness>, now: Millis) -> bool {
        self.was_current = staleness.is_none();
        self.current_at = self.was_current.then_some(now).or(self.current_at);
        matches!(staleness, Some(Staleness::Totals { .. }))
            && self.current_at.is_some_and(|at| now < at + ROUND_MS)
    }

    /// Believes the hellos whose edits are all `published`. Says whether that may make the edge current,
    /// in which case no count may go on waiting to be shown.
    pub fn poll(&mut self, published: &DotSet, now: Millis) -> bool {
        let mut has_caught_up = false;
        for Evidence { as_of, awaited, .. } in self.peers.values_mut() {
            let last = awaited.iter().rposition(|(_, edits)| published.covers(edits));
            if let Some(last) = last {
                has_caught_up |= !is_recent(*as_of, now + SHOW_MS);
                *as_of = Some(awaited[last].0).max(*as_of);
                awaited.drain(..=last);
            }
        }
        has_caught_up
    }

    /// This edge has all that `peer` had then, or found it silent then.
    pub(super) fn as_of(&self, peer: EdgeId) -> Option<Millis> {
        self.peers.get(&peer).and_then(|it| it.as_of.max(it.silent_at))
    }

    /// When the last hello of `peer` came, if this edge has all that it had then, but for what was just on its way.
    pub(super) fn unburdened_at(&self, peer: EdgeId) -> Option<Millis> {
        self.peers.get(&peer).filter(|it| it.awaited.is_empty())?.unburdened_at
    }

    /// Whether `peer` has said that it hears this edge, and has not fallen silent since.
    pub(super) fn is_speaking(&self, peer: EdgeId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.hears_us == Some(true) && it.silent_at.is_none())
    }

    pub(super) fn is_long_silent(&self, peer: EdgeId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.quiet_rounds >= 2 * SILENT_ROUNDS + 2)
    }

    pub(super) fn silent_at(&self, peer: EdgeId) -> Option<Millis> {
        self.peers.get(&peer)?.silent_at
    }

    pub(super) fn carried_since(&self, peer: EdgeId) -> Option<Millis> {
        self.peers.get(&peer).filter(|it| it.silent_at.is_none())?.carried_since
    }

    pub(super) fn is_caught_up(&self, peer: EdgeId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.is_caught_up)
    }

    /// Whether this edge was not current in its last turn.
    pub fn was_stale(&self) -> bool {
        !self.was_current
    }

    /// Whether a device would probably get a current list elsewhere. It cannot tell if it hears nobody.
    pub fn may_others_do_better(&self, links: &Links, now: Millis) -> bool {
        let heard = self.peers.iter().filter(|(peer, _)| links.is_heard(**peer, now));
        heard.map(|(_, it)| if it.is_stale { -1 } else { 1 }).sum::<i32>() >= 0
    }

    /// Whether this edge will take the charter of `peer`, as far as it knows that.
    pub fn takes_charter_of(&self, peer: EdgeId) -> bool {
        self.peers.get(&peer).is_none_or(|it| !it.is_refused)
    }

    /// Takes a hello of another era. Its sender is silent only if the two charters cannot merge.
    pub fn note_hello_of_other_era(&mut self, from: EdgeId, hello: &Hello, merger: Merger) {
        let evidence = self.peers.entry(from).or_default();
        match merger {
            Merger::Refused => evidence.hears_us = None,
            Merger::Theirs if !hello.takes_your_charter => evidence.hears_us = None,
            Merger::Theirs | Merger::Ours | Merger::Doubted => self.note_hello(from, hello),
        }
        self.peers.entry(from).or_default().is_refused =
            matches!(merger, Merger::Refused | Merger::Doubted);
    }
}
