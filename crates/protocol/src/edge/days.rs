//! An edge's date, the date that the cluster agrees on, and the closing of old days.
//!
//! An edge whose clock has reached the charter's date *votes* for its own, and hellos pass the votes on.
//! Whoever holds votes of a majority of all the edges raises the charter's date to the least of them.
//! That date is part of the era, so no edge takes totals that lack a day before it has closed that day.
//! It is only a lower bound. So it overrules a device's clock only while a majority votes for that very date.
//!
//! Invariant: the charter's date is one that most clocks had reached within the same few seconds. Some edge has
//! an operator's word for it, or else has measured the time until then, and none of that majority has seen its
//! clock step there. No one edge's charter brings a date by itself.
//! Cost: a few bits for each edge in each hello, and a pass over the totals once a day.

use std::collections::BTreeMap;

use driftwood_flow::{Calendar, Date};
use driftwood_wire::edge as proto;
use serde::{Deserialize, Serialize};

use super::{Edge, Millis, State};
use crate::{Charter, EdgeId, Layout, Storage, storage::Space, stored, wire::fields};

/// A vote that is not renewed lapses, so clocks that are wrong one after another never add up.
const VOTE_LIFE_S: u8 = 20;
const DAY_S: i64 = 24 * 60 * 60;
/// How far a running edge's clock may be put forward, in all, and still be believed.
const STEP_S_MAX: i64 = 60 * 60;
/// A lead is stored again once it, or the clock, has moved so far.
const LEAD_GRAIN_S: u64 = 60;

/// The edge's own date, and the votes that it has heard.
#[derive(Default)]
pub(super) struct Clocks {
    own: Option<Date>,
    /// The latest date that measured time accounts for, or that an operator has confirmed.
    credible: Option<Date>,
    confirmed: Option<Date>,
    /// Its clock has yet to give that date. The word vouches for the first such reading, and for no later step.
    awaits_confirmed: bool,
    /// When the system began to run, by a reading of the clock that is believed.
    boot_s: Option<i64>,
    /// Its clock was seen to step to a date that has not come. That is stored, since a start measures nothing.
    has_stepped: bool,
    /// Stored too, since a step within a day shows in no date until midnight.
    lead: Option<Lead>,
    stored_lead: Option<Lead>,
    /// The dates that other edges' charters have had, with the digests of those.
    claims: BTreeMap<EdgeId, (Date, u64)>,
    votes: BTreeMap<EdgeId, Vote>,
}

/// How far a clock is ahead of the measured time, if that is more than is believed.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Lead {
    seconds: i64,
    /// What the clock gave. One that starts with less has been put back since.
    unix_s: i64,
}

#[derive(Clone, Copy)]
struct Vote {
    date: Date,
    has_stepped: bool,
    lapses_at: Millis,
}

/// The votes for one date that have equally long to live.
#[derive(Clone, Debug)]
pub(super) struct DateVotes {
    date: Date,
    has_stepped: bool,
    life_s: u8,
    /// A bit for each seat.
    seats: bytes::Bytes,
}

fields!(DateVotes => proto::DateVotes { date, has_stepped, life_s, seats });

fn stepped_key() -> Vec<u8> {
    Space::Edge.key(&[b"clock has stepped"])
}

fn lead_key() -> Vec<u8> {
    Space::Edge.key(&[b"lead of the clock"])
}

impl Clocks {
    pub fn open(disk: &mut dyn Storage) -> Self {
        let (has_stepped, lead) = (
            disk.get(&stepped_key()).is_some(),
            stored::read(&lead_key(), "lead of the clock", disk),
        );
        Self { has_stepped, lead, stored_lead: lead, ..Self::default() }
    }

    /// What a hello says. Each hop costs a vote a second, so that it cannot circle for ever.
    pub fn report(&self, now: Millis) -> Vec<DateVotes> {
        let mut groups = BTreeMap::<_, Vec<u8>>::new();
        for (seat, vote) in &self.votes {
            let life_s = (vote.lapses_at.saturating_sub(now) / 1000).saturating_sub(1) as u8;
            let bits = groups.entry((vote.date, vote.has_stepped, life_s)).or_default();
            let seat = usize::from(seat.0);
            bits.resize(seat / 8 + 1, 0);
            bits[seat / 8] |= 1 << (seat % 8);
        }
        let groups = groups.into_iter().filter(|&((.., life_s), _)| life_s > 0);
        groups
            .map(|((date, has_stepped, life_s), bits)| DateVotes {
                date,
                has_stepped,
                life_s,
                seats: bits.into(),
            })
            .collect()
    }

    /// A hello may have waited long, on its link or in this edge. So its votes age from `sent_after`.
    pub fn on_hello(&mut self, heard: &[DateVotes], layout: &Layout, sent_after: Millis) {
        for &DateVotes { date, has_stepped, life_s, ref seats } in heard {
            let lapses_at = sent_after + 1000 * Millis::from(VOTE_LIFE_S.min(life_s));
            let has_voted = |&seat: &u16| {
                seats.get(usize::from(seat / 8)).is_some_and(|it| it >> (seat % 8) & 1 == 1)
            };
            for seat in (0..layout.edge_count()).filter(has_voted).map(EdgeId) {
                if self.votes.get(&seat).is_none_or(|known| known.lapses_at < lapses_at) {
                    self.votes.insert(seat, Vote { date, has_stepped, lapses_at });
                }
            }
        }
    }

    /// Notes that its clock is past the measured date, or that its date has come after all.
    fn note_step(&mut self, agreed: Option<Date>, disk: &mut dyn Storage) {
        let is_ahead = self.own > self.credible.max(agreed);
        // After a start it may have no clock yet, or no measure.
        let has_stepped = match self.has_stepped {
            true => is_ahead || self.own.is_none(),
            false => is_ahead && self.boot_s.is_some(),
        };
        match (std::mem::replace(&mut self.has_stepped, has_stepped), has_stepped) {
            (false, true) => disk.put(&stepped_key(), &[1]),
            (true, false) => disk.delete(&stepped_key()),
            _ => {}
        }
    }

    fn store_lead(&mut self, disk: &mut dyn Storage) {
        let is_near = |a: Lead, b: Lead| {
            a.seconds.abs_diff(b.seconds).max(a.unix_s.abs_diff(b.unix_s)) < LEAD_GRAIN_S
        };
        match (self.lead, self.stored_lead) {
            (None, None) => return,
            (Some(lead), Some(stored)) if is_near(lead, stored) => return,
            (Some(lead), _) => disk.put(&lead_key(), &stored::encode(&lead)),
            (None, Some(_)) => disk.delete(&lead_key()),
        }
        self.stored_lead = self.lead;
    }

    /// Renews its own vote. Returns the date that a majority has reached, if that is past the charter's.
    fn count(&mut self, me: EdgeId, charter: &Charter, now: Millis) -> Option<Date> {
        let lapses_at = now + 1000 * Millis::from(VOTE_LIFE_S);
        let has_stepped = self.has_stepped;
        self.votes.extend(self.own.map(|date| (me, Vote { date, has_stepped, lapses_at })));
        self.votes.retain(|_, vote| now < vote.lapses_at && Some(vote.date) >= charter.date);
        let counts = |vote: &&Vote| !vote.has_stepped || Some(vote.date) <= self.confirmed;
        let dates =
            charter.layout.edges().map(|edge| Some(self.votes.get(&edge).filter(counts)?.date));
        let mut dates = Vec::from_iter(dates);
        // An edge that has not voted sorts first, so it counts against, whether it is in reach or not.
        dates.sort_unstable();
        let date = *dates.iter().nth_back(dates.len() / 2)?;
        date.filter(|_| charter.date < date && date <= self.credible)
    }

    /// The latest date that another edge has in its charter, and that its own clock or a second edge bears out.
    fn borne_out(&self) -> Option<Date> {
        let mut dates = Vec::from_iter(self.claims.values().map(|&(date, _)| date));
        dates.sort_unstable();
        let reached = dates.iter().rfind(|&&date| self.own.is_none_or(|own| date <= own));
        reached.max(dates.iter().nth_back(1)).copied()
    }

    /// Notes the `date` in the charter of edge `from`, which has this `digest`. Says whether it may be taken.
    pub fn believes(&mut self, from: EdgeId, date: Date, digest: u64) -> bool {
        self.claims.insert(from, (date, digest));
        Some(date) <= self.borne_out()
    }

    /// Whether that charter has been heard, and its date is not believed. To fetch it again would tell nothing.
    pub fn doubts(&self, from: EdgeId, digest: u64) -> bool {
        let claim = self.claims.get(&from);
        claim.is_some_and(|&(date, known)| known == digest && Some(date) > self.borne_out())
    }

    /// Whether its own clock gives the charter's date, and so do those of a majority of all the edges.
    fn confirm(&self, me: EdgeId, charter: &Charter) -> bool {
        let agrees =
            |edge: &EdgeId| *edge == me || self.votes.get(edge).map(|it| it.date) == self.own;
        self.own.is_some()
            && self.own == charter.date
            && 2 * charter.layout.edges().filter(agrees).count() > charter.layout.edges().count()
    }
}

impl Edge {
    /// Tells it the date in UTC, by its machine's clock. Its own readers get that for `CURRENT_DATE`,
    /// unless the cluster has agreed on a later one.
    pub fn set_date(&mut self, today: Date) {
        self.clocks.own = Some(today);
        self.show_date();
    }

    /// Holds its clock against the system's uptime, which nobody can set. `founded` is the date on which the
    /// cluster was made.
    pub fn measure_clock(&mut self, unix_s: i64, uptime_s: i64, founded: Option<Date>) {
        let known = self.charter().date.or(founded).map(Date::days);
        let (clocks, today) = (&mut self.clocks, unix_s.div_euclid(DAY_S));
        // The time for which no edge ran cannot be measured, so a start is believed as far as the next day.
        let unmeasured_days = i64::from(!clocks.has_stepped);
        let is_start = clocks.boot_s.is_none() && Some(today - unmeasured_days) <= known;
        let confirmed = clocks.confirmed.map(Date::days);
        let is_confirmed = Some(today) < confirmed
            || Some(today) == confirmed && std::mem::take(&mut clocks.awaits_confirmed);
        if is_start || is_confirmed {
            let lead = clocks.lead.filter(|it| !is_confirmed && it.unix_s <= unix_s);
            clocks.boot_s = Some(unix_s - uptime_s - lead.map_or(0, |it| it.seconds));
        }
        // A clock that is behind is measured afresh once it has been put right.
        clocks.boot_s.take_if(|_| {
            Some(today) < known && clocks.confirmed.is_none_or(|it| it.days() != today)
        });
        // The agreed date has come, though an operator may have told only another edge so.
        let least_boot_s = known.map(|it| it * DAY_S - STEP_S_MAX - uptime_s);
        clocks.boot_s = clocks.boot_s.and(clocks.boot_s.max(least_boot_s));
        if let Some(boot_s) = clocks.boot_s {
            let seconds = unix_s - uptime_s - boot_s;
            clocks.lead = (seconds > STEP_S_MAX).then_some(Lead { seconds, unix_s });
        }
        let measured_s = clocks.boot_s.map(|boot_s| unix_s.min(boot_s + uptime_s + STEP_S_MAX));
        let date = measured_s.and_then(|it| Date::from_days(it.div_euclid(DAY_S)));
        clocks.credible = clocks.credible.max(date);
    }

    /// Takes it as known that `date` has come. The agreed date goes there once most clocks give it.
    pub fn confirm_date(&mut self, date: Date) {
        let clocks = &mut self.clocks;
        // A date that measured time accounts for says nothing of the hour, and so excuses no step.
        clocks.awaits_confirmed = clocks.boot_s.is_none()
            || Some(date) > clocks.credible
            || clocks.awaits_confirmed && clocks.confirmed == Some(date);
        clocks.confirmed = Some(date);
        clocks.credible = clocks.credible.max(Some(date));
    }

    /// Whether a majority of all the edges have just voted for an earlier date than its own clock gives.
    pub fn is_date_outvoted(&self) -> bool {
        let (Clocks { own, votes, .. }, layout) = (&self.clocks, &self.charter().layout);
        let is_earlier = |edge: &EdgeId| votes.get(edge).is_some_and(|it| Some(it.date) < *own);
        *own > self.charter().date
            && 2 * layout.edges().filter(is_earlier).count() > layout.edges().count()
    }

    fn show_date(&mut self) {
        let agreed = self.charter().date;
        self.state.is_date_confirmed = self.clocks.confirm(self.identity.seat, self.charter());
        self.state
            .edits
            .latest
            .set_calendar(Calendar { today: self.clocks.own.max(agreed), agreed });
    }

    /// Once a round. An edge that is catching up may have an old layout, with too few edges in it.
    pub(super) fn mind_clocks(&mut self, now: Millis, disk: &mut dyn Storage) {
        if !self.replica().app().uses_days() && !self.state.edits.vocabulary.uses_days() {
            return;
        }
        self.clocks.note_step(self.charter().date, disk);
        self.clocks.store_lead(disk);
        let date = self.clocks.count(self.identity.seat, &self.state.amendments.charter, now);
        self.state.is_date_confirmed = self.clocks.confirm(self.identity.seat, self.charter());
        let date = date.filter(|_| !self.identity.catching_up).max(self.clocks.borne_out());
        if date > self.charter().date {
            self.amend(&Charter { date, ..Charter::default() }, now, disk);
        }
    }

    /// The charter's date has risen. Whatever holds a number by slot must let go of the closed ones,
    /// which the next new cells will take.
    pub(super) fn close_days(&mut self, now: Millis, disk: &mut dyn Storage) {
        *self.counts.events.entry("dates_agreed").or_default() += 1;
        let agreed = self.charter().date;
        let State { ledgers, tree, own_adds, edits, views, .. } = &mut self.state;
        // After this no summed batch waits, so only vectors are left to clear.
        ledgers.show_all(tree);
        if let Some(closed) = tree.close_days(agreed, disk) {
            ledgers.forget(&closed, &mut tree.cells, now);
            own_adds.forget(&closed);
            self.clients.forget(&closed);
            self.lag.forget_sums();
        }
        edits.safe.close_days(agreed);
        views.refresh();
        self.show_date();
    }
}
