//! What only a cut-off edge has is not called safe, and no phone is sent it.
//!
//! From outside, that is the one case in which a write is known to be on a single disk.

use std::collections::BTreeSet;

use super::{
    Case, Promise, Verdict,
    readings::Reading,
    timeline::Timeline,
    trace::Level,
    writes::{Effect, Write},
};
use crate::audit::{
    history::{Action, Entry, Event, Op, Replica, Synced, Told},
    story::tuple,
};

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    let timeline = &case.timeline;
    for write in &case.writes.all {
        for &(attempt, told) in
            write.confirmed.iter().filter(|it| is_confined(write, it.0, timeline))
        {
            verdict.require(Promise::OnlySafe, told != Told::Safe, &[], || {
                (format!("a cut-off edge called #{attempt} safe"), write.attempts.clone())
            });
        }
    }
    for reading in &case.readings {
        if matches!(timeline[reading.entry].at, Replica::Phone(_)) {
            check_edits(case, reading, verdict);
            check_counts(case, reading, verdict);
        }
    }
    check_syncs(timeline, verdict);
}

/// Whether, until `entry` ended, `write` went to one edge only, which was cut off all along.
fn is_confined(write: &Write, entry: usize, timeline: &Timeline) -> bool {
    let ended_us = timeline[entry].during_us.end;
    let attempts = write.applying.iter().map(|&attempt| &timeline[attempt]);
    let mut attempts = attempts.filter(|attempt| attempt.during_us.start <= ended_us);
    attempts.next().is_some_and(|first| {
        timeline.is_cut_off(first.at, first.during_us.start..ended_us)
            && attempts.all(|attempt| attempt.at == first.at)
    })
}

/// Whether another phone's `write` can have reached only cut-off edges by the time `entry` ended.
fn is_confined_upload(write: &Write, entry: usize, timeline: &Timeline) -> bool {
    let (written, read) = (write.attempts[0], &timeline[entry]);
    let may_have_spread = |other: &Entry| match other.event {
        Event::Opened { syncs_in_background, .. } => syncs_in_background,
        Event::Sync { edge, .. } if other.during_us.end >= timeline[written].during_us.start => {
            let since_us = other.during_us.start..read.during_us.end;
            edge.is_none_or(|edge| !timeline.is_cut_off(Replica::Edge(edge), since_us))
        }
        _ => false,
    };
    let earlier = timeline.entries.iter().filter(|it| it.during_us.start <= read.during_us.end);
    matches!(timeline[written].at, Replica::Phone(_))
        && !timeline.inherits(read.at, written)
        && !earlier.filter(|it| may_have_spread(it)).any(|it| timeline.inherits(it.at, written))
}

/// A phone counts its own writes, and those that can be on two disks.
fn check_counts<'a>(case: &Case<'a>, reading: &Reading<'a>, verdict: &mut Verdict) {
    let (Case { timeline, writes, .. }, &Reading { entry, relation, .. }) = (case, reading);
    let is_unsafe = |effect: &&Effect| {
        let write = &writes.all[effect.write];
        is_confined(write, entry, timeline) || is_confined_upload(write, entry, timeline)
    };
    for (key, level) in reading.levels().filter(|_| !relation.is_table()) {
        let (confined, others): (Vec<_>, Vec<_>) =
            writes.visible_to(entry, relation, key, timeline).partition(is_unsafe);
        let ceiling = others.iter().fold(Level::default(), |level, it| level.after(it.op));
        for effect in confined {
            let shows = match effect.op.action {
                Action::Add(amount) if relation.has_digits() => {
                    reading.digits(key).any(|(power, _)| power == amount.abs())
                }
                _ => !ceiling.covers(level),
            };
            verdict.require(Promise::OnlySafe, !shows, key, || {
                let what = format!("a phone's {relation}{} counts what is not safe", tuple(key));
                (what, [&writes.all[effect.write].attempts[..], &[entry]].concat())
            });
        }
    }
}

fn check_edits<'a>(case: &Case<'a>, reading: &Reading<'a>, verdict: &mut Verdict) {
    let Some(table) = reading.relation.traced().filter(|it| it.is_table()) else { return };
    for effect in case.writes.by_key(table).flat_map(|(_, effects)| effects) {
        let write = &case.writes.all[effect.write];
        if is_confined(write, reading.entry, &case.timeline) {
            let shows = effect.op.facts().iter().any(|fact| reading.shows(fact));
            verdict.require(Promise::OnlySafe, !shows, &effect.op.key, || {
                let what = format!("a phone shows {}, which only a cut-off edge has", effect.op);
                (what, [&write.attempts[..], &[reading.entry]].concat())
            });
        }
    }
}

/// A sync at a cut-off edge is not safe if it carries an add that no edge had been sent.
fn check_syncs(timeline: &Timeline, verdict: &mut Verdict) {
    let is_add = |op: &Op| matches!(op.action, Action::Add(_));
    let (mut unobserved, mut with_news) = (BTreeSet::new(), BTreeSet::new());
    for (entry, Entry { at, event, during_us }) in timeline.entries.iter().enumerate() {
        match event {
            Event::Opened { syncs_in_background: true, .. } => _ = unobserved.insert(at),
            Event::Write { ops, answer: Ok(_), .. } if ops.iter().any(is_add) => {
                _ = with_news.insert(at)
            }
            // The clone may deliver them first.
            &Event::Copied { from, is_clone: true } => _ = with_news.remove(&Replica::Phone(from)),
            Event::Sync { edge, answer } => {
                if with_news.remove(at)
                    && !unobserved.contains(at)
                    && let (Some(edge), Ok(Synced { safe, .. })) = (edge, answer)
                    && timeline.is_cut_off(Replica::Edge(*edge), during_us.clone())
                {
                    verdict.require(Promise::OnlySafe, !safe, &[], || {
                        ("a cut-off edge called new writes safe".into(), vec![entry])
                    });
                }
            }
            _ => {}
        }
    }
}
