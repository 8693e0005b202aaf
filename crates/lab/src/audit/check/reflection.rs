//! A reading reflects its replica's own writes, those whose tokens it brings, and its threshold.

use super::{Case, Promise, Verdict, readings::Reading, trace::Level, writes::Write};
use crate::audit::{
    history::{Action, Event, Op, Query},
    story::tuple,
};

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for reading in case.readings.iter().filter(|reading| !reading.is_stale) {
        let is_own =
            |write: &Write, _: &Op| write.saved_before(reading.entry, &case.timeline).is_some();
        reflects(case, reading, is_own, Promise::NothingLost, verdict);
        for &token in reading.tokens {
            if let Some(write) = case.writes.all.iter().find(|it| it.attempts.contains(&token)) {
                let is_brought = |it: &Write, op: &Op| {
                    std::ptr::eq(it, write) && !matches!(op.action, Action::Add(_))
                };
                reflects(case, reading, is_brought, Promise::ReadTokens, verdict);
                check_totals(case, reading, write, token, verdict);
            }
        }
        let event = &case.timeline[reading.entry].event;
        if let Event::Read { query: Query { until: Some(op), .. }, .. } = event {
            let is_met =
                reading.level(&op.key).zip(op.level()).is_some_and(|(it, goal)| it.covers(goal));
            verdict.require(Promise::Thresholds, is_met, &op.key, || {
                ("a threshold read returned too soon".into(), vec![reading.entry])
            });
        }
    }
}

/// The token of an add stands for the total that its edge showed just after it. That is at least
/// what the edge had shown before, and at least the sum of the adds that it had saved.
fn check_totals<'a>(
    case: &Case<'a>,
    reading: &Reading,
    write: &Write<'a>,
    token: usize,
    verdict: &mut Verdict,
) {
    let Case { timeline, writes, readings } = case;
    let is_add = |op: &&Op| op.variable == reading.relation && matches!(op.action, Action::Add(_));
    for op @ Op { variable, key, .. } in write.ops.iter().filter(is_add) {
        let Some(level) = reading.level(key) else { continue };
        let earlier = readings.iter().rev().filter(|it| it.relation == *variable && !it.is_stale);
        let mut earlier = earlier.filter(|it| timeline.precedes(it.entry, token));
        let shown = earlier.find_map(|it| Some((it.level(key)?, it.entry)));
        let saved = writes.to(*variable, key).iter().filter(|effect| {
            let other = &writes.all[effect.write];
            // An edge may only be carrying a write that was stamped elsewhere.
            let is_stamped_here =
                other.stamped.is_some_and(|it| timeline[it].at == timeline[token].at);
            std::ptr::eq(other, write) && is_stamped_here
                || other.saved_before(token, timeline).is_some()
        });
        let saved = saved.fold(Level::default(), |sum, effect| sum.after(effect.op));
        // Even if it is only carried, the token covers the add itself.
        let own = Level::default().after(op);
        for (floor, proof) in shown.into_iter().chain([(saved, token), (own, token)]) {
            verdict.require(Promise::ReadTokens, level.covers(floor), key, || {
                let what = format!("the read gives {level}, but its edge had {floor} after {op}");
                (what, [&write.attempts[..], &[proof, reading.entry]].concat())
            });
        }
    }
}

/// Requires `reading` to show what the writes that are `due` made, and not what they removed.
pub(super) fn reflects<'a>(
    Case { timeline, writes, .. }: &Case<'a>,
    reading: &Reading<'a>,
    is_due: impl Fn(&Write, &Op) -> bool,
    promise: Promise,
    verdict: &mut Verdict,
) {
    let Some(variable) = reading.relation.traced() else { return };
    for (key, effects) in writes.by_key(variable).filter(|(key, _)| reading.spans(variable, key)) {
        let due = Vec::from_iter(effects.iter().filter(|it| is_due(&writes.all[it.write], it.op)));
        let story = |write: usize| [&writes.all[write].attempts[..], &[reading.entry]].concat();
        for effect in &due {
            for fact in effect.op.facts().iter().filter(|fact| fact.is_lasting()) {
                let holds = reading.shows(fact) || writes.may_remove(fact, reading.entry, timeline);
                verdict.require(promise, holds, key, || {
                    (format!("{fact} is missing"), story(effect.write))
                });
            }
            for (fact, known) in &effect.removes {
                verdict.require(Promise::NothingComesBack, !reading.shows(fact), key, || {
                    let what = format!("{fact} shows after a write that knew it and removed it");
                    (what, [story(effect.write), vec![*known]].concat())
                });
            }
        }
        let floor = due.iter().fold(Level::default(), |level, effect| level.after(effect.op));
        let Some(level) = reading.level(key).filter(|_| !due.is_empty()) else { continue };
        verdict.require(promise, level.covers(floor), key, || {
            let what = format!("{variable}{} is at {level}; its writes give {floor}", tuple(key));
            (what, due.iter().rev().take(3).flat_map(|effect| story(effect.write)).collect())
        });
    }
}
