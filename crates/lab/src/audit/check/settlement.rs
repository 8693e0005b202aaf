//! After healing: all replicas agree, and hold every write that was promised to survive.
//!
//! Invariant: between two settlements at most one edge loses its disk, so nothing safe is excused.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Case, Promise, Verdict, order,
    readings::Reading,
    reflection::reflects,
    views::{self, Readings},
    writes::Write,
};
use crate::audit::{
    app::Relation,
    history::{Action, Event, Op, Replica, Synced, Told},
    story::tuple,
};

/// One settlement.
struct Settlement<'c, 'a> {
    case: &'c Case<'a>,
    entry: usize,
    replicas: &'a [Replica],
    /// Each replica's last readings.
    last: BTreeMap<Replica, Readings<'c, 'a>>,
    safe_syncs: Vec<usize>,
}

pub(super) fn check(case: &Case, entry: usize, verdict: &mut Verdict) {
    let settlement = Settlement::new(case, entry);
    for replica in settlement.replicas {
        verdict.require(Promise::Agreement, settlement.last.contains_key(replica), &[], || {
            (format!("{replica} gives no rows, or cannot sync, after healing"), vec![entry])
        });
    }
    let Some(first) = settlement.last.values().next() else { return };
    views::check(first, verdict);
    settlement.check_agreement(first, verdict);
    settlement.check_writes(first, verdict);
    let earlier = case.timeline.settlements.iter().rfind(|&&it| it < entry);
    let Some(earlier) = earlier.map(|&it| Settlement::new(case, it)) else { return };
    for (relation, before) in earlier.last.values().next().into_iter().flatten() {
        if let Some(after) = first.get(relation) {
            order::compare(case, before, after, Promise::NothingLost, verdict);
        }
    }
}

impl<'c, 'a> Settlement<'c, 'a> {
    fn new(case: &'c Case<'a>, entry: usize) -> Self {
        let entries = &case.timeline.entries[..=entry];
        let replicas = match &entries[entry].event {
            Event::Settled { replicas } => &replicas[..],
            _ => &[],
        };
        let is_safe = |&it: &usize| {
            matches!(entries[it].event, Event::Sync { answer: Ok(Synced { safe: true, .. }), .. })
        };
        let mut last = BTreeMap::<_, Readings>::new();
        for reading in case.readings.iter().take_while(|reading| reading.entry < entry) {
            let read = &entries[reading.entry];
            let is_recent = read.during_us.start >= entries[entry].during_us.start;
            if replicas.contains(&read.at) && (is_recent || matches!(read.at, Replica::Stream(_))) {
                last.entry(read.at).or_default().insert(reading.relation, reading);
            }
        }
        Self { case, entry, replicas, last, safe_syncs: (0..entry).filter(is_safe).collect() }
    }

    fn writes(&self) -> impl Iterator<Item = &Write<'a>> {
        self.case.writes.all.iter().filter(|write| write.attempts[0] < self.entry)
    }

    /// Safe survives. Saved survives with the disk that it is on, or a copy.
    fn must_survive(&self, write: &Write) -> bool {
        let timeline = &self.case.timeline;
        write.confirmed.iter().filter(|it| it.0 < self.entry).any(|&(attempt, told)| {
            told == Told::Safe
                || self.has_its_disk(attempt)
                || self.safe_syncs.iter().any(|&sync| timeline.precedes(attempt, sync))
        })
    }

    fn has_its_disk(&self, attempt: usize) -> bool {
        let timeline = &self.case.timeline;
        match timeline[attempt].at {
            edge @ Replica::Edge(_) => {
                !timeline.loses_disk(Some(edge), timeline.until_settled(attempt))
            }
            _ => self.replicas.iter().any(|&phone| timeline.inherits(phone, attempt)),
        }
    }

    fn check_writes(&self, shown: &Readings<'_, 'a>, verdict: &mut Verdict) {
        for reading in shown.values() {
            reflects(
                self.case,
                reading,
                |it, _| self.must_survive(it),
                Promise::NothingLost,
                verdict,
            );
        }
        for write in self.writes() {
            let traces = write.ops.iter().filter_map(|op| {
                let reading = shown.get(&op.variable)?;
                Some((op, reading.entry, self.shows(reading, op)?))
            });
            let (traces, must_survive) = (Vec::from_iter(traces), self.must_survive(write));
            let is_all_or_none = write.applying.iter().all(|&it| self.has_its_disk(it));
            if !must_survive && !write.confirmed.is_empty() && write.confirmed[0].0 < self.entry {
                verdict.excuse("saved_on_a_lost_disk");
            }
            for &(op, read, shows) in &traces {
                let tell = |how| (format!("{op} {how}"), [&write.attempts[..], &[read]].concat());
                if must_survive {
                    verdict.require(Promise::NothingLost, shows, &op.key, || tell("is lost"));
                }
                if is_all_or_none && traces.len() > 1 {
                    let is_whole = shows || traces.iter().all(|trace| !trace.2);
                    verdict.require(Promise::AllOrNone, is_whole, &op.key, || {
                        tell("alone is missing")
                    });
                }
            }
        }
    }

    /// Whether `op` took effect, if that can be told.
    fn shows(&self, reading: &Reading<'a>, op: &'a Op) -> Option<bool> {
        let Case { timeline, writes, .. } = self.case;
        match (&op.action, op.variable) {
            (&Action::Add(amount), variable) if variable.has_digits() => {
                Some(reading.digits(&op.key).any(|(power, _)| power == amount.abs()))
            }
            (_, Relation::Banned | Relation::Badges) => Some(reading.level(&op.key)?.0 > 0),
            _ => {
                let fact = op.facts().into_iter().find(|fact| fact.is_lasting())?;
                (!writes.may_remove(&fact, reading.entry, timeline)).then(|| reading.shows(&fact))
            }
        }
    }

    fn check_agreement(&self, first: &Readings, verdict: &mut Verdict) {
        for readings in self.last.values().skip(1) {
            for (relation, reading) in readings {
                if let Some(expected) = first.get(relation) {
                    self.compare(reading, expected, verdict);
                }
            }
        }
    }

    fn compare(&self, reading: &Reading, expected: &Reading, verdict: &mut Verdict) {
        let (replica, relation) = (self.case.timeline[reading.entry].at, reading.relation);
        let [ours, theirs] =
            [reading, expected].map(|it| BTreeSet::from_iter(it.rows.iter().copied()));
        for &row in ours.union(&theirs) {
            let (has, should_have) = (ours.contains(row), theirs.contains(row));
            let key = &row[..relation.key_len()];
            let is_view = Relation::views().contains(&relation);
            let promise =
                if is_view && should_have { Promise::NothingVanishes } else { Promise::Agreement };
            verdict.require(promise, has == should_have, key, || {
                let how = if has { "alone has" } else { "lacks" };
                let what = format!("after healing, {replica} {how} {relation}{}", tuple(row));
                (what, vec![reading.entry, expected.entry, self.entry])
            });
        }
    }
}
