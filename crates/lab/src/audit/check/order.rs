//! A reading is at or above those before it on the same disk, and those whose tokens it brings.

use std::collections::BTreeMap;

use super::{Case, Promise, Verdict, readings::Reading, trace::Fact};
use crate::audit::{
    app::Relation,
    history::{Entry, Event, Replica, Status, Synced},
    story::tuple,
};

/// For each relation's facts: an entry that showed it, and a later one that did not.
type Removals<'a> = BTreeMap<(Relation, Fact<'a>), Vec<[usize; 2]>>;

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    let mut removals = Removals::new();
    let mut seen = BTreeMap::<Relation, Vec<&Reading>>::new();
    for reading in case.readings.iter().filter(|it| !it.is_stale && it.relation.traced().is_some())
    {
        let earlier = seen.entry(reading.relation).or_default();
        // Each earlier reading was compared in its turn, so only the last whole one is needed,
        // with those of single keys since.
        for before in
            earlier.iter().rev().filter(|it| case.timeline.precedes(it.entry, reading.entry))
        {
            for fact in compare(case, before, reading, Promise::NeverBackward, verdict) {
                removals
                    .entry((reading.relation, fact))
                    .or_default()
                    .push([before.entry, reading.entry]);
            }
            if before.key.is_empty() {
                break;
            }
        }
        for before in earlier.iter().filter(|it| reading.tokens.contains(&it.entry)) {
            compare(case, before, reading, Promise::ReadTokens, verdict);
        }
        check_comebacks(case, reading, &removals, verdict);
        earlier.push(reading);
    }
    check_current_syncs(case, verdict);
    check_statuses(case, verdict);
}

/// An edge that calls a phone current has every edit that the phone has shown, even from another
/// side of a partition. So its next reading of a table is at or above the phone's last.
fn check_current_syncs(case @ Case { timeline, readings, .. }: &Case, verdict: &mut Verdict) {
    let is_of_table = |it: &&Reading| {
        !it.is_stale && it.key.is_empty() && it.relation.traced().is_some_and(Relation::is_table)
    };
    let readings = Vec::from_iter(readings.iter().filter(is_of_table));
    for (sync, Entry { event, during_us, .. }) in timeline.entries.iter().enumerate() {
        let &Event::Sync { edge: Some(edge), answer: Ok(Synced { current: true, .. }) } = event
        else {
            continue;
        };
        let earlier = readings.iter().filter(|it| timeline.precedes(it.entry, sync));
        for (relation, before) in BTreeMap::from_iter(earlier.map(|it| (it.relation, it))) {
            let is_next = |it: &&&Reading| {
                let Entry { at, during_us: read_us, .. } = &timeline[it.entry];
                (*at, it.relation) == (Replica::Edge(edge), relation)
                    && during_us.end <= read_us.start
                    && !timeline.loses_disk(Some(*at), during_us.start..read_us.end)
            };
            if let Some(after) = readings.iter().find(is_next) {
                compare(case, before, after, Promise::NeverBackward, verdict);
            }
        }
    }
}

/// Requires `after` to be at or above `before`. Returns the lasting facts that have gone.
pub(super) fn compare<'a>(
    Case { timeline, writes, .. }: &Case<'a>,
    before: &Reading<'a>,
    after: &Reading<'a>,
    promise: Promise,
    verdict: &mut Verdict,
) -> Vec<Fact<'a>> {
    let entries = || vec![before.entry, after.entry];
    for (key, level) in before.levels() {
        let Some(now) = after.level(key) else { continue };
        verdict.require(promise, now.covers(level), key, || {
            (format!("{}{} fell from {level} to {now}", after.relation, tuple(key)), entries())
        });
    }
    let mut gone = Vec::new();
    for fact in before.facts().filter(|it| it.is_lasting() && after.spans(it.variable, it.key)) {
        let is_shown = after.shows(&fact);
        let holds = is_shown || writes.may_remove(&fact, after.entry, timeline);
        verdict.require(promise, holds, fact.key, || {
            let story = writes.story(fact.variable, fact.key, after.entry);
            (format!("{fact} went, though nobody removed it"), [entries(), story].concat())
        });
        gone.extend((!is_shown).then_some(fact));
    }
    gone
}

fn check_comebacks<'a>(
    case: &Case<'a>,
    reading: &Reading<'a>,
    removals: &Removals<'a>,
    verdict: &mut Verdict,
) {
    for fact in reading.facts().filter(Fact::is_lasting) {
        let removal =
            removals.get(&(reading.relation, fact)).into_iter().flatten().find(|[_, gone]| {
                case.timeline.precedes(*gone, reading.entry) || reading.tokens.contains(gone)
            });
        verdict.require(Promise::NothingComesBack, removal.is_none(), fact.key, || {
            let mut story = case.writes.story(fact.variable, fact.key, reading.entry);
            story.extend(removal.into_iter().flatten());
            (format!("{fact} showed, went, and showed again"), story)
        });
    }
}

/// A phone's count of saved updates never falls. No witness is cloned, so none reports a fork.
/// No round loses two disks, so no phone has cause to reset.
fn check_statuses(Case { timeline, .. }: &Case, verdict: &mut Verdict) {
    let mut earlier = Vec::new();
    for (entry, Entry { event, .. }) in timeline.entries.iter().enumerate() {
        let &Event::Status { answer: Ok(Status { saved, safe, folded, forks, resets }) } = event
        else {
            continue;
        };
        let before = earlier.iter().rev().find(|&&(it, _)| timeline.precedes(it, entry));
        let (first, saved_before) = before.copied().unwrap_or((entry, 0));
        let holds = saved_before <= saved && folded <= safe && safe <= saved && forks == 0;
        verdict.require(Promise::NeverBackward, holds, &[], || {
            ("a phone's status cannot be right".into(), vec![first, entry])
        });
        verdict.require(Promise::NeverBackward, resets == 0, &[], || {
            ("a phone has reset, though nothing safe was lost".into(), vec![entry])
        });
        earlier.push((entry, saved));
    }
}
