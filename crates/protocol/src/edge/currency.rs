//! Whether this edge may call a page or a list *current*.
//!
//! The rule: for each source of writes, it has all that the source had five seconds ago, or has found
//! the source silent while it was itself running on time. The sources are its linked edges, whose hellos
//! give that evidence, and its sibling subtrees, whose reports do by their [ages](super::tree). Its own
//! reports are no newer than its evidence, so the rule holds along the whole way of a write.
//!
//! Invariant: without evidence the answer is no. Evidence ages, so time can end "current", and never brings it back.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
};

use driftwood_lattice::{DotSet, Lattice};

use super::{
    Edge,
    lag::DELAY_MAX_MS,
    ledger::Owed,
    links::{LATE_EVIDENCE_MS, Links, Neighbours},
    message::Hello,
    tuning::{AGE_MAX_MS, ROUND_MS, SHOW_MS, SILENCE_MS},
};
use crate::{EdgeId, LedgerId, Millis, batch::BatchId};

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
pub(super) struct Lead {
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
}

/// Why an edge is not current. An age is `None` if it has had no evidence at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Staleness {
    /// The totals of a sibling subtree are too old.
    Totals {
        /// The subtree's first and last ledger.
        ledgers: [LedgerId; 2],
        /// The edge that reports them.
        contact: Option<EdgeId>,
        /// Their age.
        age_ms: Option<Millis>,
    },
    /// Its last evidence that it has a linked edge's writes is too old.
    Peer {
        /// That edge.
        peer: EdgeId,
        /// The age of the evidence.
        age_ms: Option<Millis>,
    },
    /// It runs late, or lacks writes that a peer has announced.
    Behind,
    /// Any other reason, in words.
    Other(&'static str),
}

impl Staleness {
    /// The event that counts the rounds which begin so.
    pub fn event(self) -> &'static str {
        match self {
            Self::Totals { .. } => "rounds_with_old_totals",
            Self::Peer { .. } => "rounds_with_old_hellos",
            Self::Behind => "rounds_behind",
            Self::Other(_) => "rounds_otherwise_stale",
        }
    }
}

impl fmt::Display for Staleness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let age_ms = match *self {
            Self::Totals { ledgers: [first, last], contact, age_ms } => {
                write!(f, "the totals of ledgers {first} to {last}")?;
                contact.iter().try_for_each(|edge| write!(f, ", from edge {edge},"))?;
                age_ms
            }
            Self::Peer { peer, age_ms } => {
                write!(f, "the writes of edge {peer}").map(|()| age_ms)?
            }
            Self::Behind => return f.write_str("it runs late, or lacks writes that it knows of"),
            Self::Other(why) => return f.write_str(why),
        };
        match age_ms {
            Some(age_ms) => write!(f, " may be {age_ms} ms old"),
            None => f.write_str(" are of unknown age"),
        }
    }
}

#[derive(Default)]
pub(super) struct Currency {
    peers: BTreeMap<EdgeId, Evidence>,
    /// Its first round since it started, or took up another layout.
    began_at: Option<Millis>,
    next_round_at: Millis,
    /// The last turn in which it was current.
    current_at: Option<Millis>,
}

#[derive(Default)]
struct Evidence {
    /// This edge has all that the peer had then.
    as_of: Option<Millis>,
    /// The same, once these edits have come. Oldest first.
    awaited: VecDeque<(Millis, DotSet)>,
    /// As of its last hello.
    hears_us: Option<bool>,
    quiet_rounds: u32,
    /// When it was last found silent, unless it has been heard since.
    silent_at: Option<Millis>,
}

impl Edge {
    /// Whether it can tell that it shows every write that is five seconds old, but for those across a partition.
    pub fn is_current(&self, now: Millis) -> bool {
        self.staleness(now).is_none()
    }

    /// Why it is not current. Of several reasons it gives the nearest to home.
    pub fn staleness(&self, now: Millis) -> Option<Staleness> {
        let Self { currency, links, reports, state, .. } = self;
        let is_linked = links.alive(now).next().is_some();
        let others = [
            (self.outage.is_on(), "its disk has failed"),
            (self.charter().restores.is_disputed(), "it has met a rival restore"),
            (state.ledgers.awaits_a_past(), "only a silent mate may have its ledger's past"),
            (reports.awaits_own_totals(), "other edges may have higher totals of its ledger"),
            (state.edits.withholds_safe_edits(), "it withholds edits that may be safe"),
            // It is then its own messages that are held up.
            (!is_linked && currency.is_unheard(links, now), "it hears others, and none hears it"),
        ];
        if let Some((_, why)) = others.into_iter().find(|it| it.0) {
            return Some(Staleness::Other(why));
        }
        if self.lag.is_behind(now) {
            return Some(Staleness::Behind);
        }
        let age_ms = |as_of: Option<Millis>| as_of.map(|at| now.saturating_sub(at));
        if let Some(peer) = currency.overdue(&self.neighbours, links, now).next() {
            return Some(Staleness::Peer { peer, age_ms: age_ms(currency.as_of(peer)) });
        }
        let (node, contact, as_of) = reports.ages.too_old(now).filter(|_| is_linked)?;
        let mut ledgers = state.tree.shape.ledgers_under(node);
        let first = ledgers.next().unwrap_or(LedgerId(0));
        let ledgers = [first, ledgers.last().unwrap_or(first)];
        Some(Staleness::Totals { ledgers, contact, age_ms: age_ms(as_of) })
    }

    /// Whether it is a straggler that has fallen behind its peers. Its shell should then take few syncs: it has no
    /// current list for them, and no edge in the cluster is current while their writes wait here.
    pub fn is_swamped(&self, now: Millis) -> bool {
        self.links.straggling.is_on()
            && self.links.is_slow()
            && self.unproven_since(now).is_some_and(|at| at + LATE_EVIDENCE_MS <= now)
    }

    /// The age of its best evidence about a mate. If even that is old, the delay is probably its own.
    pub(super) fn mates_age_ms(&self, now: Millis) -> Millis {
        let Self { currency, neighbours, links, .. } = self;
        let is_settled = |&mate: &EdgeId| links.is_alive(mate, now) && !links.is_healing(mate, now);
        let mates = neighbours.mates.iter().copied().filter(is_settled);
        mates.filter_map(|it| currency.as_of(it)).max().map_or(0, |at| now.saturating_sub(at))
    }

    /// Since when it may have lacked what a live peer has. Its reports are no newer than that.
    pub(super) fn unproven_since(&self, now: Millis) -> Option<Millis> {
        let Self { currency, neighbours, links, .. } = self;
        let as_of = |peer| currency.as_of(peer);
        let is_alive = |&peer: &EdgeId| links.is_alive(peer, now);
        let mates = neighbours.mates.iter().copied().filter(is_alive);
        let mates = mates.map(|mate| as_of(mate).unwrap_or(0));
        mates
            .chain(currency.overdue(neighbours, links, now).filter(is_alive).filter_map(as_of))
            .min()
    }

    /// Whether [`Self::unproven_since`] rests on what each mate has said, and on no mate's silence.
    pub(super) fn excuses_no_mate(&self, now: Millis) -> bool {
        self.neighbours.mates.iter().all(|mate| {
            self.links.is_alive(*mate, now)
                && self.currency.peers.get(mate).is_some_and(|it| it.silent_at.is_none())
        })
    }

    pub(super) fn lead_over(&self, peer: EdgeId, now: Millis) -> Lead {
        let edits = self.links.confirmations.unconfirmed_edits(peer, self.state.edits.seen());
        let owed = match self.state.tree.owes_levels(peer) {
            true => Owed::UNDATED,
            false => self.state.ledgers.owed_to(peer, &self.links, now),
        };
        Lead {
            heard_ago_ms: self.links.heard_ago_ms(peer, now),
            edits: Some(edits).filter(|it| it.runs().len() <= NAMED_RUNS_MAX),
            updates_ms: owed.age_ms,
            batches: owed.named,
            unnamed_ms: owed.unnamed_age_ms,
        }
    }

    /// Takes the evidence in a hello of this era.
    pub(super) fn weigh_hello(&mut self, from: EdgeId, hello: &Hello, now: Millis) {
        self.currency.note_hello(from, hello);
        let Some((sent_after, lead)) = self.links.sent_after(from).zip(hello.lead.as_ref()) else {
            return;
        };
        let (heard_ago_ms, mut updates_ms) = (lead.heard_ago_ms, lead.updates_ms);
        // Devices are not sent a batch until an answer has shown that it has a second copy.
        let is_in_lists =
            |&id: &BatchId| self.state.ledgers.has(id) && !self.state.ledgers.withholds(id);
        if !lead.batches.is_empty() && lead.batches.iter().all(is_in_lists) {
            updates_ms = lead.unnamed_ms;
        }
        if updates_ms > 0
            && hello.totals_digest.is_some()
            && hello.totals_digest == self.reports.digest(from, &mut self.state.tree, now)
        {
            updates_ms = 0;
        }
        let has_same_edits = hello.edits_digest == self.state.edits.digest();
        let edits = has_same_edits.then(DotSet::new).or_else(|| lead.edits.clone());
        let as_of = sent_after.saturating_add(heard_ago_ms).min(now).checked_sub(updates_ms);
        let awaited = &mut self.currency.peers.entry(from).or_default().awaited;
        awaited.extend(as_of.zip(edits));
        if awaited.len() > AWAITED_MAX {
            awaited.pop_front();
        }
    }
}

impl Currency {
    /// A peer that does not hear this edge cannot be asked for anything, and stays across a partition.
    pub fn note_hello(&mut self, from: EdgeId, hello: &Hello) {
        self.peers.entry(from).or_default().hears_us = Some(hello.hears_you);
        self.note_message(from);
    }

    /// A peer is not silent just because its hellos wait behind other messages.
    pub fn note_message(&mut self, from: EdgeId) {
        if let Some(evidence) = self.peers.get_mut(&from).filter(|it| it.hears_us == Some(true)) {
            (evidence.quiet_rounds, evidence.silent_at) = (0, None);
        }
    }

    /// Whether a peer that it hears has said that it does not hear this edge.
    fn is_unheard(&self, links: &Links, now: Millis) -> bool {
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
        self.current_at = staleness.is_none().then_some(now).or(self.current_at);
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
    fn as_of(&self, peer: EdgeId) -> Option<Millis> {
        self.peers.get(&peer).and_then(|it| it.as_of.max(it.silent_at))
    }

    /// The edges about which it needs recent evidence, and has none.
    fn overdue(
        &self,
        neighbours: &Neighbours,
        links: &Links,
        now: Millis,
    ) -> impl Iterator<Item = EdgeId> {
        let contacts = neighbours.siblings.iter().filter_map(|sibling| sibling.contact);
        let guests = neighbours.guests.iter().copied().filter(move |&it| links.is_alive(it, now));
        neighbours
            .members
            .iter()
            .copied()
            .chain(contacts)
            .chain(guests)
            .filter(move |&peer| !is_recent(self.as_of(peer), now))
    }
}

fn is_recent(at: Option<Millis>, now: Millis) -> bool {
    at.is_some_and(|at| now <= at + AGE_MAX_MS)
}
