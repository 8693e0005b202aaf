//! A cluster that repairs itself: a silent edge's ledgers go to others, and it rejoins if it returns.
//!
//! Each edge [times](watch) its neighbours' silences, and alerts the electors when one has lasted for
//! `replace-after`. The first elector that is alive then does what an operator's command would: it
//! polls every edge, [plans](plan) the next layout, and takes the usual [vote](crate::Election) on it.
//! Nothing here is stored. If that elector dies the next starts afresh, and the vote keeps two apart.
//!
//! Cost: no message while every edge answers. Then one question to each edge for each poll.

mod plan;
mod watch;

use std::collections::{BTreeMap, BTreeSet};

pub(super) use plan::Health;
pub use plan::RepairWait;
use watch::Watch;

use super::{
    Edge, Io, Millis,
    message::Message,
    tuning::{RETRY_MS, ROUND_MS},
};
use crate::{
    Charter, EdgeId, Election, Layout, Storage,
    charter::{Count, Vote},
};

/// How long a poll waits for edges that do not answer. Each is asked once a round.
const POLL_MS: u64 = 2 * ROUND_MS;
/// The pause after a poll, or a new layout. It doubles while polls change nothing.
const PAUSE_MIN_MS: u64 = RETRY_MS;
/// The longest pause, and how long a layout stands before it is rebalanced, unless `replace-after` is less.
const CALM_MS: u64 = 60_000;
/// How long two new keepers wait for a third that has never run, unless `replace-after` is less.
const UNSTARTED_MS: u64 = 30_000;
/// How long the command that has sealed the last ledger gets to make the next, unless `replace-after` is less.
const SUCCESSION_MS: u64 = 10_000;
/// Between calls to an edge that has left the layout, and may not know whom to ask.
const CALL_MS: u64 = 5000;

#[derive(Debug)]
pub(super) enum RepairMessage {
    /// To the electors: "A neighbour is overdue, or I am back."
    Alert,
    /// "How do you stand?" An elector is also given the vote, to merge first.
    Ask { nonce: u64, election: Option<Box<Election>> },
    /// The answer, with the vote as it now is on the sender's disk.
    Answer { nonce: u64, election: Option<Box<Election>>, health: Box<Health> },
}

#[derive(Default)]
pub(super) struct Repairs {
    watch: Watch,
    call_at: Millis,
    coordination: Coordination,
}

/// The coordinating elector's state, under one layout.
#[derive(Default)]
struct Coordination {
    began_at: Millis,
    is_alerted: bool,
    /// Whether the layout has moves to end or to start, or edges to admit. It is worked out once, when it has stood long enough.
    is_untidy: Option<bool>,
    /// Since when a vote has been left unfinished, as by a proposer that died.
    pending_since: Option<Millis>,
    poll_at: Millis,
    pause_ms: u64,
    round: Option<Round>,
    waits: BTreeSet<RepairWait>,
}

/// One question: to every edge in a poll, or to the electors in a vote.
struct Round {
    nonce: u64,
    ends_at: Millis,
    vote: Option<Vote>,
    unheard: BTreeSet<EdgeId>,
    heard: BTreeMap<EdgeId, Health>,
}

impl Coordination {
    /// The next repair would otherwise enact that vote's layout, however much has changed by then.
    fn must_finish_vote(&self, calm_ms: u64, now: Millis) -> bool {
        self.pending_since.is_some_and(|since| since + calm_ms <= now)
    }
}

impl Repairs {
    /// Answers that were given under another layout say nothing of this one.
    pub fn begin_era(&mut self, now: Millis) {
        let poll_at = now + PAUSE_MIN_MS;
        self.coordination = Coordination { began_at: now, poll_at, ..Coordination::default() };
    }
}

impl Edge {
    /// What repairs wait for. Only the elector that coordinates them knows.
    pub fn repairs_await(&self) -> Vec<RepairWait> {
        self.repairs.coordination.waits.iter().cloned().collect()
    }

    /// The neighbours that have been silent for `replace-after`.
    pub(super) fn overdue(&self, now: Millis) -> BTreeSet<EdgeId> {
        let after_ms = self.replace_after_ms();
        self.repairs.watch.silent_for(after_ms, &self.links, now)
    }

    fn replace_after_ms(&self) -> u64 {
        self.charter().settings.replace_after_s().map_or(u64::MAX, |it| 1000 * u64::from(it))
    }

    /// Call it once a round.
    pub(super) fn mind_repairs(&mut self, now: Millis, disk: &mut dyn Storage) {
        if self.is_retired() {
            return;
        }
        self.repairs.watch.on_round(&self.neighbours, &self.links, now);
        self.do_without_unstarted_mates(now, disk);
        self.call_the_departed(now);

        let (charter, me) = (self.charter().clone(), self.identity.seat);
        let electors = Election::electors(&charter.layout);
        let is_back = charter.layout.is_away(me) && !self.identity.catching_up;
        // One round later, so that the poll finds the other neighbours' counts run out too.
        let alert_after_ms = self.replace_after_ms().saturating_add(ROUND_MS);
        if is_back || !self.repairs.watch.silent_for(alert_after_ms, &self.links, now).is_empty() {
            self.repairs.coordination.is_alerted = true;
            for &elector in electors.iter().filter(|&&it| it != me) {
                self.links.send(elector, Message::Repair(RepairMessage::Alert), now);
            }
        }
        match electors.iter().find(|&&it| it == me || self.links.is_alive(it, now)) == Some(&me) {
            true => self.coordinate(&charter.layout, now, disk),
            false => self.repairs.begin_era(now),
        }
    }

    /// The first edge in a seat has lost nothing, and a mate that has never run holds nothing. So
    /// there is no state of that mate's to wait for, and the other two may make a pact.
    fn do_without_unstarted_mates(&mut self, now: Millis, disk: &mut dyn Storage) {
        let roll_call = &self.state.roll_call;
        if !self.identity.may_vote || roll_call.has_a_predecessor() {
            return;
        }
        let after_ms = self.replace_after_ms().min(UNSTARTED_MS);
        let mut unstarted = self.repairs.watch.silent_for(after_ms, &self.links, now);
        unstarted.retain(|&mate| !roll_call.disk_incarnations().has(mate));
        let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };
        for mate in unstarted {
            self.state.ledgers.stop_awaiting(mate, &mut self.state.tree, io);
        }
    }

    /// An edge that was given up may return knowing only edges that have gone since. So the keepers
    /// that it would take for its mates greet it now and then, and it fetches the charter from them.
    fn call_the_departed(&mut self, now: Millis) {
        if now < self.repairs.call_at {
            return;
        }
        self.repairs.call_at = now + CALL_MS;
        for edge in self.neighbours.departed.clone() {
            if !self.charter().keys.expelled.contains(&edge) && !self.links.is_heard(edge, now) {
                self.say_hello(edge, false, now);
            }
        }
    }

    fn coordinate(&mut self, layout: &Layout, now: Millis, disk: &mut dyn Storage) {
        let (calm_ms, is_pending) = (self.calm_ms(), self.charter().election.pending().is_some());
        let has_open_ledger = self.charter().has_open_ledger();
        let succession_ms = calm_ms.min(SUCCESSION_MS);
        let it = &mut self.repairs.coordination;
        it.pending_since = is_pending.then(|| it.pending_since.unwrap_or(now));
        match &it.round {
            Some(round) if round.ends_at <= now => self.end_round(now, disk),
            Some(_) => self.ask_unheard(now),
            None if now < it.poll_at => {}
            None => {
                // A first layout is the operator's own choice.
                let is_untidy = || {
                    !layout.unsettled().is_empty()
                        || !layout.better_places().is_empty()
                        || layout.joining().next().is_some()
                };
                let may_tidy = layout.version() > 0 && it.began_at + calm_ms <= now;
                let wants_tidying = may_tidy && *it.is_untidy.get_or_insert_with(is_untidy);
                if std::mem::take(&mut it.is_alerted)
                    || wants_tidying
                    || !has_open_ledger && it.began_at + succession_ms <= now
                    || it.must_finish_vote(calm_ms, now)
                {
                    *self.counts.events.entry("repair_polls").or_default() += 1;
                    self.begin_repair_round(layout.edges().collect(), None, now);
                } else {
                    (it.waits, it.pause_ms) = (BTreeSet::new(), 0);
                }
            }
        }
    }

    fn calm_ms(&self) -> u64 {
        self.replace_after_ms().min(CALM_MS)
    }

    fn begin_repair_round(
        &mut self,
        mut unheard: BTreeSet<EdgeId>,
        vote: Option<Vote>,
        now: Millis,
    ) {
        unheard.remove(&self.identity.seat);
        let (nonce, ends_at) = (self.links.nonce(), now + POLL_MS + self.links.patience_ms());
        let round = Round { nonce, ends_at, vote, unheard, heard: BTreeMap::new() };
        self.repairs.coordination.round = Some(round);
        self.ask_unheard(now);
    }

    fn ask_unheard(&mut self, now: Millis) {
        let Some(Round { nonce, vote, unheard, .. }) = &self.repairs.coordination.round else {
            return;
        };
        let election = vote.as_ref().map(|_| Box::new(self.charter().election.clone()));
        for &edge in unheard {
            let ask = RepairMessage::Ask { nonce: *nonce, election: election.clone() };
            self.links.send(edge, Message::Repair(ask), now);
        }
    }

    pub(super) fn on_repair_message(
        &mut self,
        from: EdgeId,
        message: RepairMessage,
        now: Millis,
        disk: &mut dyn Storage,
    ) {
        match message {
            RepairMessage::Alert => self.repairs.coordination.is_alerted = true,
            RepairMessage::Ask { nonce, election } => {
                let election = election.map(|it| {
                    self.merge_election(*it, now, disk);
                    Box::new(self.charter().election.clone())
                });
                let answer =
                    RepairMessage::Answer { nonce, election, health: self.health(now).into() };
                self.links.send(from, Message::Repair(answer), now);
            }
            RepairMessage::Answer { nonce, election, health } => {
                if let Some(election) = election {
                    self.merge_election(*election, now, disk);
                }
                if let Some(round) = &mut self.repairs.coordination.round
                    && round.nonce == nonce
                    && round.unheard.remove(&from)
                {
                    round.heard.insert(from, *health);
                    if round.unheard.is_empty() {
                        self.end_round(now, disk);
                    }
                }
            }
        }
    }

    fn merge_election(&mut self, election: Election, now: Millis, disk: &mut dyn Storage) {
        if election != self.charter().election {
            self.amend(&Charter { election, ..Charter::default() }, now, disk);
        }
    }

    fn health(&self, now: Millis) -> Health {
        let mut health = Health {
            disk_incarnation: self.identity.disk_incarnation(),
            may_vote: self.identity.may_vote,
            is_caught_up: !self.identity.catching_up,
            alive: self.links.alive(now).collect(),
            overdue: self.overdue(now),
            ..Health::default()
        };
        self.state.ledgers.describe_books(&mut health);
        health
    }

    /// A poll leads to a vote if there is something to change, and a round of a vote to the next.
    fn end_round(&mut self, now: Millis, disk: &mut dyn Storage) {
        let Some(Round { vote, mut heard, .. }) = self.repairs.coordination.round.take() else {
            return;
        };
        heard.insert(self.identity.seat, self.health(now));
        let mut charter = Charter::clone(self.charter());
        let electors = Election::electors(&charter.layout).to_vec();
        let vote = match vote {
            None => self.conclude_poll(&mut charter, &heard, now),
            Some(mut vote) => {
                let voters = heard.iter().filter(|(_, it)| it.may_vote);
                match vote
                    .count(&mut charter, voters.map(|(&edge, it)| (edge, it.disk_incarnation)))
                {
                    Count::Open => Some(vote),
                    Count::Outbid => None,
                    Count::Short => {
                        let wait = RepairWait::Electors(electors.clone());
                        self.repairs.coordination.waits.insert(wait);
                        None
                    }
                    Count::Chosen => {
                        *self.counts.events.entry("repairs_chosen").or_default() += 1;
                        None
                    }
                }
            }
        };
        self.amend(&charter, now, disk);
        if vote.is_some() {
            let alive = electors.into_iter().filter(|&it| self.links.is_alive(it, now));
            self.begin_repair_round(alive.collect(), vote, now);
        }
    }

    /// Opens a vote in `charter`, if the answers call for another layout.
    fn conclude_poll(
        &mut self,
        charter: &mut Charter,
        heard: &BTreeMap<EdgeId, Health>,
        now: Millis,
    ) -> Option<Vote> {
        let calm_ms = self.calm_ms();
        let it = &mut self.repairs.coordination;
        let mut plan = plan::plan(&charter.layout, heard, it.began_at + calm_ms <= now);
        if plan.next.is_none() && !charter.has_open_ledger() {
            plan.next = plan::succeed(&charter.layout, heard);
        }
        if plan.next.is_none() && it.must_finish_vote(calm_ms, now) {
            plan.next = charter.election.pending().cloned();
        }
        // A ballot that cannot win would still spread to every edge, and outbid an operator's.
        let electors = Election::electors(&charter.layout);
        let voters = electors.iter().filter(|it| heard.get(it).is_some_and(|it| it.may_vote));
        if 2 * voters.count() <= electors.len() && plan.next.take().is_some() {
            plan.waits.retain(|wait| !matches!(wait, RepairWait::Turn(_)));
            plan.waits.insert(RepairWait::Electors(electors.to_vec()));
        }
        it.pause_ms = (2 * it.pause_ms).clamp(PAUSE_MIN_MS, calm_ms / 4);
        (it.poll_at, it.waits) = (now + it.pause_ms, plan.waits);
        Some(Vote::open(charter, plan.next?.into(), self.links.nonce()))
    }
}
