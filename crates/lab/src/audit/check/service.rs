//! Every refusal has a reason that the documents allow. The network is never one.

use super::{
    Case, Promise, Verdict,
    reflection::reflects,
    timeline::{Timeline, loses_disk},
    writes::Write,
};
use crate::{
    audit::{
        app::Relation,
        history::{Action, Entry, Event, Failure, Op, Replica},
    },
    workload::FaultKind,
};

/// A cut-off edge that says nothing for this long has refused. Slowness is not judged.
const SILENCE_MAX_US: u64 = 20_000_000;
/// An edge notices that its disk has room within 8 s, and then needs a few more to catch up.
const BEHIND_MAX_US: u64 = 15_000_000;
/// By then an edge has left a destroyed one out of its quorum, and its mates have noted that.
const LEAVE_OUT_US: u64 = 10_000_000;

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    let timeline = &case.timeline;
    for (entry, Entry { at, event, .. }) in timeline.entries.iter().enumerate() {
        let failure = match event {
            Event::Write { answer, .. } => answer.as_ref().err(),
            Event::Read { answer, .. } => answer.as_ref().err(),
            Event::Sync { answer, .. } => answer.as_ref().err(),
            Event::Opened { answer, .. } => answer.as_ref().err(),
            Event::Status { answer } => answer.as_ref().err(),
            Event::StreamRefused { failure, .. } => Some(failure),
            Event::StoppedWaiting { waits_for, mates } => {
                verdict.excuse("needed_an_operator");
                for &awaited in waits_for {
                    let had_to = had_to_wait(timeline, entry, Replica::Edge(awaited), mates);
                    verdict.require(Promise::NeverRefused, had_to, &[], || {
                        (format!("{at} had no reason to wait for edge {awaited}"), vec![entry])
                    });
                }
                continue;
            }
            _ => continue,
        };
        let is_allowed = failure.is_none_or(|failure| match at {
            Replica::Phone(_) => phone_may_fail(timeline, entry, failure),
            _ => edge_may_fail(case, entry, failure),
        });
        verdict.require(Promise::NeverRefused, is_allowed, &[], || {
            (format!("{at} had no reason not to serve this"), vec![entry])
        });
    }
}

fn phone_may_fail(timeline: &Timeline, entry: usize, failure: &Failure) -> bool {
    let Entry { at, event, during_us } = &timeline[entry];
    let faults = timeline.suffers(*at, during_us.clone());
    match failure {
        Failure::Silent(_) => {
            faults.contains(&FaultKind::Kill) || faults.contains(&FaultKind::PowerLoss)
        }
        Failure::Refused { code, .. } => match (&**code, event) {
            ("unavailable", &Event::Sync { edge, .. }) => {
                // A phone is given the addresses of edges that a `grow` has yet to start.
                let has_served = |edge| {
                    timeline.entries[..entry].iter().any(|it| {
                        it.at == Replica::Edge(edge)
                            && it.during_us.end <= during_us.start
                            && matches!(&it.event, Event::Read { query, answer: Ok(_) } if !query.stale)
                    })
                };
                may_be_disturbed(timeline, entry) || edge.is_some_and(|it| !has_served(it))
            }
            ("disk_full", Event::Write { .. } | Event::Sync { .. }) => {
                faults.contains(&FaultKind::FullDisk)
            }
            _ => false,
        },
    }
}

fn edge_may_fail(case: &Case, entry: usize, failure: &Failure) -> bool {
    let timeline = &case.timeline;
    let Entry { at, event, during_us } = &timeline[entry];
    let Failure::Refused { code, .. } = failure else {
        return during_us.end - during_us.start < SILENCE_MAX_US
            || !timeline.is_cut_off(*at, during_us.clone())
            || timeline.suffers(*at, during_us.clone()).len() > 1;
    };
    let any_op =
        |test: fn(&Op) -> bool| matches!(event, Event::Write { ops, .. } if ops.iter().any(test));
    match (&**code, event) {
        ("overloaded" | "slow_down" | "slow_request", _) => may_be_disturbed(timeline, entry),
        ("unavailable", _) if timeline.is_retiring(*at, during_us.end) => true,
        ("disk_full" | "unavailable", Event::Write { .. }) => may_be_full(timeline, entry),
        ("catching_up", Event::Read { query, .. }) => {
            !query.stale && (may_be_in_doubt(timeline, entry) || may_be_behind(case, entry))
        }
        ("catching_up", Event::StreamRefused { .. }) => {
            may_be_in_doubt(timeline, entry) || may_be_behind(case, entry)
        }
        ("behind" | "conflict", Event::StreamRefused { resumes, .. }) => *resumes,
        ("catching_up", _) => {
            let needs_past = |op: &Op| match op.action {
                Action::Insert(_) => !matches!(op.variable, Relation::Banned | Relation::Badges),
                Action::Update(..) | Action::Delete => true,
                Action::Add(_) | Action::Offer(_) => false,
            };
            any_op(needs_past) && may_be_in_doubt(timeline, entry)
        }
        ("not_reached", Event::Read { query, .. }) => query.until.is_some(),
        ("behind" | "conflict", Event::Read { query, .. }) => !query.tokens.is_empty(),
        ("invalid", Event::Write { ops, .. }) => {
            ops.iter().any(|op| may_lack_its_row(case, entry, op))
        }
        _ => false,
    }
}

/// Whether a fault or a change of the cluster is under way, or has only just ended.
fn may_be_disturbed(timeline: &Timeline, entry: usize) -> bool {
    let during_us = &timeline[entry].during_us;
    let lately = during_us.start.saturating_sub(BEHIND_MAX_US)..during_us.end;
    let is_waiting_for_good =
        |fault| matches!(timeline[fault].event, Event::Fault { kind: FaultKind::Destroy, .. });
    timeline.faults_during(lately).next().is_some()
        || timeline.faults_during(0..during_us.end).any(is_waiting_for_good)
        || timeline.has_retirements_by(during_us.end)
}

/// An update is of a row that its edge has just shown, but that may since have gone.
fn may_lack_its_row<'a>(
    Case { timeline, writes, .. }: &Case<'a>,
    entry: usize,
    op: &'a Op,
) -> bool {
    let mut effects = writes.visible_to(entry, op.variable, &op.key, timeline);
    let is_read = |event: &Event| matches!(event, Event::Read { answer: Ok(_), .. });
    matches!(op.action, Action::Update(..))
        && (effects.any(|effect| effect.op.action == Action::Delete)
            || faults_since(timeline, entry, is_read).is_some_and(|it| it.iter().any(loses_disk)))
}

/// Whether the edge's disk has been full since it last took a write.
fn may_be_full(timeline: &Timeline, entry: usize) -> bool {
    let is_write = |event: &Event| matches!(event, Event::Write { answer: Ok(_), .. });
    let ever = || timeline.suffers(timeline[entry].at, 0..timeline[entry].during_us.end);
    faults_since(timeline, entry, is_write).unwrap_or_else(ever).contains(&FaultKind::FullDisk)
}

/// Whether the edge may have missed writes for a full disk, and not have fetched them yet.
fn may_be_behind(case: &Case, entry: usize) -> bool {
    let timeline = &case.timeline;
    let Entry { at, during_us, .. } = &timeline[entry];
    let lately = during_us.start.saturating_sub(BEHIND_MAX_US)..during_us.end;
    let is_elsewhere = |&attempt: &usize| {
        let unsettled_us = timeline.until_settled(attempt);
        timeline[attempt].at != *at
            && unsettled_us.start <= during_us.end
            && during_us.start < unsettled_us.end
    };
    let may_be_missed =
        |write: &Write| write.applying.iter().any(is_elsewhere) && !has_shown(case, entry, write);
    timeline.suffers(*at, lately).contains(&FaultKind::FullDisk)
        && case.writes.all.iter().rev().any(may_be_missed)
}

/// Whether the edge of `entry` had shown every operation of `write`, in its last reading of each.
fn has_shown(case: &Case, entry: usize, write: &Write) -> bool {
    let Case { timeline, readings, .. } = case;
    let sent_us = timeline[write.attempts[0]].during_us.start;
    let earlier = &readings[..readings.partition_point(|it| it.entry < entry)];
    write.ops.iter().all(|op| {
        let last = earlier.iter().rev().find(|it| {
            !it.is_stale && it.spans(op.variable, &op.key) && timeline.precedes(it.entry, entry)
        });
        last.filter(|it| sent_us <= timeline[it.entry].during_us.end).is_some_and(|reading| {
            let (is_it, mut trial) =
                (|_: &Write, it: &Op| std::ptr::eq(it, op), Verdict::default());
            reflects(case, reading, is_it, Promise::NothingLost, &mut trial);
            trial.passed()
        })
    })
}

/// Whether `awaited` was destroyed, and the edge of `entry` came to be in doubt before it could
/// leave that one out: at about the same time, or while none of its `mates` could take note.
fn had_to_wait(timeline: &Timeline, entry: usize, awaited: Replica, mates: &[usize]) -> bool {
    use FaultKind::*;
    let Entry { at: edge, during_us, .. } = &timeline[entry];
    let spans_us = |replica: Replica, kinds: &'static [FaultKind]| {
        let faults = timeline.faults_during(0..during_us.end).map(|it| &timeline[it]);
        faults.filter_map(move |it| match it.event {
            Event::Fault { kind, .. } if it.at == replica && kinds.contains(&kind) => {
                Some(&it.during_us)
            }
            _ => None,
        })
    };
    let Some(destroyed_us) = spans_us(awaited, &[Destroy]).next().map(|it| it.start) else {
        return false;
    };
    let is_cut = |kind: &FaultKind| matches!(kind, Partition | PartitionOneWay);
    spans_us(*edge, &[WipeDisk, OldDisk, PowerLoss]).any(|doubt_us| {
        let between = |replica| timeline.suffers(replica, destroyed_us..doubt_us.end);
        let is_away = |&mate: &usize| {
            between(Replica::Edge(mate)).iter().any(|it| it.stops_the_edge() || is_cut(it))
        };
        if doubt_us.start <= destroyed_us + LEAVE_OUT_US {
            destroyed_us <= doubt_us.end + LEAVE_OUT_US
        } else {
            mates.iter().all(is_away) || between(*edge).iter().any(is_cut)
        }
    })
}

/// Whether the edge is new, or has lost its witness or its disk since it last answered a read.
fn may_be_in_doubt(timeline: &Timeline, entry: usize) -> bool {
    let is_read =
        |event: &Event| matches!(event, Event::Read { query, answer: Ok(_) } if !query.stale);
    faults_since(timeline, entry, is_read)
        .is_none_or(|faults| faults.iter().any(|it| *it == FaultKind::PowerLoss || loses_disk(it)))
}

/// The faults of the edge of `entry` since the last such event there, if there was one.
fn faults_since(
    timeline: &Timeline,
    entry: usize,
    is_such: fn(&Event) -> bool,
) -> Option<Vec<FaultKind>> {
    let Entry { at, during_us, .. } = &timeline[entry];
    let mut earlier = timeline.entries[..entry].iter().rev();
    let last = earlier
        .find(|it| it.at == *at && it.during_us.end <= during_us.start && is_such(&it.event))?;
    Some(timeline.suffers(*at, last.during_us.start..during_us.end))
}
