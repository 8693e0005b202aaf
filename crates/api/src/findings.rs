//! What is wrong with a cluster though each edge, taken alone, is well.

use std::{
    collections::BTreeSet,
    time::{Duration, UNIX_EPOCH},
};

use driftwood_flow::Date;
use driftwood_protocol::{EdgeId, Layout, Stage};

use crate::{ClusterStatus, EdgeStatus, list};

/// By this much a clock may be off. It also covers the time that a survey, or the vote on a new day, takes.
const CLOCK_SLACK_S: u64 = 300;

/// The gravest of these troubles.
pub(super) fn trouble(survey: &ClusterStatus, layout: &Layout) -> Option<String> {
    split(survey)
        .or_else(|| no_open_ledger(survey))
        .or_else(|| unfinished_retirement(layout))
        .or_else(|| too_few_keepers(layout))
        .or_else(|| wrong_dates(survey))
}

/// What ends by itself, or changes no answer yet.
pub(super) fn notes(survey: &ClusterStatus, layout: &Layout) -> impl Iterator<Item = String> {
    [unfinished_growth(layout), moves(layout), old_layouts(survey), skewed_clocks(survey)]
        .into_iter()
        .flatten()
        .chain(turned_away(survey))
        .chain(no_date(survey))
        .chain(unfinished_restore(survey))
}

fn unfinished_restore(survey: &ClusterStatus) -> Option<String> {
    survey.statuses().any(|it| it.restore_unfinished).then(|| {
        "Since the restore, keepers log all that they fold, so their disks grow. Once no old \
         machine has anything to keep, run `driftwood cluster finish-restore`."
            .into()
    })
}

/// Only a note, since the first vote takes some seconds after a file with dates is applied.
fn no_date(survey: &ClusterStatus) -> Option<String> {
    let lacks = survey.statuses().any(|it| it.lacks_date && it.uptime_s > 60);
    let advice = "No date is agreed, so no day closes. If that lasts, run `driftwood cluster confirm-date` with today's date.";
    lacks.then(|| advice.into())
}

/// Only a note, since a caller without a good certificate can claim any seat.
fn turned_away(survey: &ClusterStatus) -> Option<String> {
    let edge = survey.statuses().flat_map(|it| &it.turned_away).min()?;
    Some(format!(
        "Edge {edge} has retired, but runs, and has missed a rotation. It may have the last copy of \
         a write. Unless it was stolen, run `driftwood cluster retire {edge}` again."
    ))
}

/// Only an operator knows which of two unrelated restores is the later.
pub(super) fn rival_restores(survey: &ClusterStatus) -> Option<String> {
    survey.statuses().any(|it| !it.rival_restores.is_empty()).then(|| {
        "machines of two restores have met, and neither restore knew of the other, so nothing is \
         folded or current; run `driftwood cluster finish-restore` with the folder of the one to keep"
            .into()
    })
}

/// Edges that answer the survey, but not each other.
fn split(survey: &ClusterStatus) -> Option<String> {
    let running = BTreeSet::from_iter(survey.statuses().map(|it| it.edge));
    let missed_by = |it: &EdgeStatus| &running & &BTreeSet::from_iter(it.silent.iter().copied());
    let missed = survey.statuses().map(missed_by).find(|it| !it.is_empty())?;
    let side = survey.statuses().filter(|it| missed_by(it).is_superset(&missed));
    Some(format!(
        "{} cannot reach {}, though all of them run; check the network between them",
        named(side.map(|it| it.edge))?,
        named(missed.iter().copied())?
    ))
}

/// Such an edge's views of `CURRENT_DATE` are of another day, or it closes the day that it is in.
pub(super) fn wrong_dates(survey: &ClusterStatus) -> Option<String> {
    let dates = survey.statuses().filter_map(|it| it.agreed_date.as_ref()?.parse::<Date>().ok());
    let agreed = dates.max()?;
    let date_at = |unix_s| Date::in_utc(UNIX_EPOCH.checked_add(Duration::from_secs(unix_s))?);
    let is_wrong = |it: &&EdgeStatus| {
        date_at(it.clock_s.saturating_sub(CLOCK_SLACK_S)) > Some(agreed)
            || date_at(it.clock_s.saturating_add(CLOCK_SLACK_S)) < Some(agreed)
    };
    let edges = named(with_clocks(survey).filter(is_wrong).map(|it| it.edge))?;
    Some(format!(
        "the cluster's date is {agreed}, but it is another day at {edges}; set the clocks right, \
         or if they are, run `driftwood cluster confirm-date` with today's date"
    ))
}

fn skewed_clocks(survey: &ClusterStatus) -> Option<String> {
    let mut clocks = Vec::from_iter(with_clocks(survey).map(|it| it.clock_s));
    clocks.sort_unstable();
    let median = *clocks.get(clocks.len() / 2)?;
    let skewed = with_clocks(survey).filter(|it| it.clock_s.abs_diff(median) > CLOCK_SLACK_S);
    Some(format!(
        "The time at {} is over {} minutes from that at the others, so tokens expire early or late.",
        named(skewed.map(|it| it.edge))?,
        CLOCK_SLACK_S / 60
    ))
}

/// An earlier release does not tell its clock.
fn with_clocks(survey: &ClusterStatus) -> impl Iterator<Item = &EdgeStatus> {
    survey.statuses().filter(|it| it.clock_s > 0)
}

fn no_open_ledger(survey: &ClusterStatus) -> Option<String> {
    let last = survey.ledgers.keys().last()?;
    survey.ledgers.values().all(|it| it.sealed).then(|| {
        format!(
            "every ledger is sealed, so no add is counted; run `driftwood ledger seal {last}` again"
        )
    })
}

fn unfinished_retirement(layout: &Layout) -> Option<String> {
    let edge =
        at_stage(layout, Stage::HandingOver).chain(at_stage(layout, Stage::Retiring)).next()?;
    Some(format!(
        "edge {edge} has not finished retiring, and may have the last copy of a write; run \
         `driftwood cluster retire {edge}` again, with --gone if it will never run"
    ))
}

fn too_few_keepers(layout: &Layout) -> Option<String> {
    let possible = at_stage(layout, Stage::Serving).count().min(Layout::KEEPERS.into());
    let ledger = layout.ledgers().find(|&it| layout.keepers(it).len() < possible)?;
    Some(format!(
        "ledger {ledger} has fewer keepers than the {possible} that it could have; the cluster adds \
         them once its layout has stood for a minute"
    ))
}

fn unfinished_growth(layout: &Layout) -> Option<String> {
    Some(format!(
        "A `driftwood cluster grow` has yet to admit {}. Run it again, or wait: the cluster does that \
         once every edge is ready. For an edge that will never run, `driftwood cluster retire --gone`.",
        named(at_stage(layout, Stage::Joining))?
    ))
}

fn moves(layout: &Layout) -> Option<String> {
    const SHOWN_MAX: usize = 5;
    let ledgers = BTreeSet::from_iter(layout.unsettled().into_iter().map(|(ledger, _)| ledger));
    let change = |&ledger| {
        let before = BTreeSet::from_iter(layout.established(ledger).map(|it| it.0));
        let after = BTreeSet::from_iter(layout.staying(ledger).map(|it| it.0));
        let from = named(before.difference(&after).copied()).map(|it| format!(" from {it}"));
        let to = named(after.difference(&before).copied()).map(|it| format!(" to {it}"));
        format!("ledger {ledger}{}{}", from.unwrap_or_default(), to.unwrap_or_default())
    };
    let more = (ledgers.len() > SHOWN_MAX).then(|| format!("{} more", ledgers.len() - SHOWN_MAX));
    let changes = Vec::from_iter(ledgers.iter().take(SHOWN_MAX).map(change).chain(more));
    (!changes.is_empty()).then(|| {
        format!(
            "Copies are moving: {}. That ends within a minute of every keeper's having its copy.",
            changes.join("; ")
        )
    })
}

fn old_layouts(survey: &ClusterStatus) -> Option<String> {
    let latest = survey.statuses().map(|it| it.layout_version).max()?;
    let edges = named(survey.statuses().filter(|it| it.layout_version < latest).map(|it| it.edge))?;
    Some(format!("The latest layout has yet to reach {edges}."))
}

fn at_stage(layout: &Layout, stage: Stage) -> impl Iterator<Item = u16> {
    (0..layout.edge_count()).filter(move |&seat| layout.stage(EdgeId(seat)) == Some(stage))
}

/// Such as "edge 0" or "edges 1, 2". `None` if there are none.
pub(super) fn named(seats: impl Iterator<Item = u16>) -> Option<String> {
    match &Vec::from_iter(seats)[..] {
        [] => None,
        [seat] => Some(format!("edge {seat}")),
        seats => Some(format!("edges {}", list(seats))),
    }
}
