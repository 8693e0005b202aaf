//! Whether this edge can tell that it is behind the others, and so has no current list or read to give.
//!
//! Silence is never evidence, so an edge that is cut off serves what it has. A write that is announced
//! and does not come may be held up by its sender or by the link, so it only takes away "current".
//! To see no sign of lateness is not enough to be [current](super::currency).
//!
//! Invariant: only this edge's own delay sends clients elsewhere, and that ends within seconds.

use std::collections::BTreeMap;

use driftwood_lattice::{DotSet, Lattice};

use super::{links::Links, outage::Progress, tuning::ROUND_MS};
use crate::{EdgeId, Millis};

/// The part of a list's five seconds that one edge may use up by running late.
pub(super) const DELAY_MAX_MS: u64 = 1000;
/// After any delay, links are up again and have repaired edits and totals within this time.
const RECOVERY_MS: u64 = 3000;
/// How long announced edits may take to arrive. One lost message is retried within it.
const FETCH_MAX_MS: u64 = 2000;
/// A peer that has been silent for longer may have died with what it announced.
const HEARD_MS: u64 = 1500;
/// A read must show what is five seconds old, and a backlog's age is known only to within a round.
const BACKLOG_AGE_MAX_MS: u64 = 4000;
/// For so long after a start or a delay, a batch that this keeper lacks is taken for an old one.
const WARY_MS: u64 = 10_000;
/// The batches of a backlog come at least this often.
const BACKLOG_GAP_MS: u64 = 300;
/// Rounds of hellos without a word from anyone, after which the edge is cut off. Rounds and not
/// time, so that a pause of this process proves nothing about the others.
const SILENT_ROUNDS: u32 = 3;

pub(super) struct Lag {
    /// The longest delay in this round.
    round_delay_ms: Millis,
    /// When the delay began that `behind_until` is for.
    late_since: Millis,
    behind_until: Millis,
    wary_until: Millis,
    silent_rounds: u32,
    announced: BTreeMap<EdgeId, Announced>,
    backlogs: BTreeMap<EdgeId, Backlog>,
    /// When each peer last seemed not to hear this edge. Until then, what it offered could not be fetched.
    deaf_at: BTreeMap<EdgeId, Millis>,
}

/// Batches that one mate has, and says that this keeper lacks.
struct Backlog {
    heard_at: Millis,
    /// Since when each of the mate's hellos has said so.
    told_since: Millis,
    /// When the oldest came to the mate, or when the link did if that was later.
    since: Millis,
    /// The sum of the mate's totals in each of its last two hellos.
    sums: [u128; 2],
    /// This edge has less than the mate had two rounds ago. Without that, the mate may be the slow
    /// one, and only behind with this edge's answers. One slow edge must not stop its mates' reads.
    is_proved: bool,
}

/// Edits that one peer has spoken of.
struct Announced {
    heard_at: Millis,
    /// The oldest that are lacking, and since when.
    first: (DotSet, Millis),
    /// All the later ones, and when the first of those was announced.
    rest: Option<(DotSet, Millis)>,
}

impl Lag {
    /// It counts as cut off until it hears from another edge.
    pub fn new(now: Millis) -> Self {
        let (silent_rounds, announced) = (SILENT_ROUNDS, BTreeMap::new());
        Self {
            round_delay_ms: 0,
            late_since: now,
            behind_until: 0,
            wary_until: now + WARY_MS,
            silent_rounds,
            announced,
            backlogs: BTreeMap::new(),
            deaf_at: BTreeMap::new(),
        }
    }

    /// Something has been done `delay_ms` after it should have been.
    pub fn note_delay(&mut self, delay_ms: Millis, now: Millis) {
        self.round_delay_ms = self.round_delay_ms.max(delay_ms);
        if let Some(excess_ms) = delay_ms.checked_sub(DELAY_MAX_MS) {
            let began = now.saturating_sub(delay_ms);
            self.late_since =
                if now < self.behind_until { self.late_since.min(began) } else { began };
            self.behind_until = self.behind_until.max(now + excess_ms.min(RECOVERY_MS));
            self.wary_until = now + WARY_MS;
        }
    }

    /// A mate has spoken of a batch of their ledger that this keeper lacks.
    pub fn note_missed_batch(&mut self, now: Millis) {
        if now < self.wary_until {
            self.late_since = if now < self.behind_until { self.late_since } else { now };
            self.behind_until = self.behind_until.max(now + BACKLOG_GAP_MS);
        }
    }

    pub fn note_message(&mut self, from: EdgeId, is_new_session: bool, now: Millis) {
        self.silent_rounds = 0;
        if is_new_session {
            self.announced.remove(&from);
            self.backlogs.remove(&from);
        }
        self.announced.entry(from).and_modify(|announced| announced.heard_at = now);
        self.backlogs.entry(from).and_modify(|backlog| backlog.heard_at = now);
    }

    /// A mate's hello gives the age of the oldest batch that this keeper lacks, or 0.
    pub fn note_backlog(
        &mut self,
        mate: EdgeId,
        age_ms: Millis,
        theirs: Progress,
        own_sum: u128,
        now: Millis,
    ) {
        let before = self.backlogs.remove(&mate);
        if age_ms == 0 {
            return;
        }
        let (told_since, [older, newer]) =
            before.map_or((now, [0; 2]), |it| (it.told_since, it.sums));
        // Time in a partition does not count, or every edge would refuse reads as it heals.
        let since = now.saturating_sub(age_ms).max(told_since.saturating_sub(ROUND_MS));
        let (sums, is_proved) = ([newer, theirs.totals], own_sum < older);
        self.backlogs.insert(mate, Backlog { heard_at: now, told_since, since, sums, is_proved });
    }

    /// Days have closed, so the sums that mates have told are above any that they have now.
    pub fn forget_sums(&mut self) {
        self.backlogs.values_mut().for_each(|backlog| backlog.sums = [0; 2]);
    }

    pub fn note_news(&mut self, from: EdgeId, dots: &DotSet, now: Millis) {
        match self.announced.get_mut(&from) {
            Some(Announced { rest, .. }) => {
                _ = rest.get_or_insert((DotSet::new(), now)).0.merge(dots)
            }
            None => {
                let announced = Announced { heard_at: now, first: (dots.clone(), now), rest: None };
                self.announced.insert(from, announced);
            }
        }
    }

    /// Since when it has been running late, or has lacked writes that a peer still offers.
    pub fn late_since(&self, now: Millis) -> Option<Millis> {
        let own = (now < self.behind_until).then_some(self.late_since);
        self.offered(now).chain(self.lacked(now)).chain(own).min()
    }

    /// Whether a peer that still speaks has had, for longer than a read may lag, a write that this edge lacks.
    pub fn lacks_old_writes(&self, now: Millis) -> bool {
        self.lacked(now).any(|since| since + BACKLOG_AGE_MAX_MS <= now)
    }

    /// Since when it has lacked the edits, and the batches, of each peer that it is still linked to.
    fn lacked(&self, now: Millis) -> impl Iterator<Item = Millis> {
        let edits = self.announced.iter().map(|(peer, it)| (peer, it.heard_at, it.first.1));
        let proved = self.backlogs.iter().filter(|(_, it)| it.is_proved);
        let batches = proved.map(|(mate, it)| (mate, it.heard_at, it.since));
        edits.chain(batches).filter_map(move |(peer, heard_at, since)| {
            let is_linked = now < heard_at + HEARD_MS;
            let since = self.deaf_at.get(peer).map_or(since, |&at| at.max(since));
            // An edge that is running late may only not have read the peer's messages yet.
            (is_linked || now < self.behind_until).then_some(since)
        })
    }

    /// When each peer that still speaks announced the oldest edits that this edge lacks.
    fn offered(&self, now: Millis) -> impl Iterator<Item = Millis> {
        self.announced.values().filter(move |it| now < it.heard_at + HEARD_MS).map(|it| it.first.1)
    }

    /// Returns the longest delay in the round that has ended.
    pub fn note_round(&mut self) -> Millis {
        self.silent_rounds = self.silent_rounds.saturating_add(1);
        std::mem::take(&mut self.round_delay_ms)
    }

    /// Forgets the announcements that are among `seen`, or whose edits cannot be asked for.
    pub fn poll(&mut self, seen: &DotSet, links: &Links, now: Millis) {
        self.announced.retain(|&peer, announced| {
            while seen.covers(&announced.first.0) {
                let Some(rest) = announced.rest.take() else { return false };
                announced.first = rest;
            }
            links.is_alive(peer, now)
        });
        self.backlogs.retain(|&mate, _| links.is_heard(mate, now));
        let is_lacking = !self.announced.is_empty() || !self.backlogs.is_empty();
        if is_lacking && self.behind_until <= now {
            self.deaf_at.extend(links.deaf(now).map(|peer| (peer, now)));
        }
    }

    /// Whether this edge itself has been paused or slow, and has not yet made up for that.
    pub fn is_running_late(&self, now: Millis) -> bool {
        self.hears_others() && now < self.behind_until
    }

    /// Whether it can tell that it lacks writes, whoever is to blame.
    pub fn is_behind(&self, now: Millis) -> bool {
        self.is_running_late(now)
            || self.lacks_old_writes(now)
            || self.hears_others() && self.offered(now).any(|at| at + FETCH_MAX_MS <= now)
    }

    fn hears_others(&self) -> bool {
        self.silent_rounds < SILENT_ROUNDS
    }
}
