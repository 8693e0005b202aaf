//! What is said of a whole cluster, in the words that `driftwood status` and the console both show.

use std::collections::BTreeSet;

use driftwood_text::counted;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ClusterStatus, export, findings::named, list, webhooks};

/// How much a cluster needs an operator, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// There is nothing to tell.
    Well,
    /// The edges' rows differ, as they do under load, and nothing else is wrong.
    Spreading,
    /// No edge or ledger is in trouble, but the summary or a note has something to look into.
    Notice,
    /// Something is wrong. The shortfall says what.
    Warning,
    /// An edge that is not away does not answer or cannot write, or a ledger has lost all its disks.
    Critical,
}

impl Severity {
    /// `has_trouble` is whether there is a shortfall other than rows that differ.
    pub(super) fn of(survey: &ClusterStatus, has_trouble: bool) -> Self {
        let away = away(survey);
        let needed = survey.edges.iter().filter(|it| !away.contains(&it.edge));
        let mut statuses = needed.map(|edge| edge.status.as_ref());
        let ledgers = || survey.ledgers.values();
        if statuses.any(|status| status.is_none_or(|it| it.disk_error.is_some()))
            || ledgers().any(|ledger| !ledger.destroyed.is_empty())
        {
            Self::Critical
        } else if has_trouble {
            Self::Warning
        } else if !survey.notes.is_empty()
            || survey.digests.is_empty()
            || ledgers().any(|ledger| ledger.is_short())
        {
            Self::Notice
        } else if survey.agree {
            Self::Well
        } else {
            Self::Spreading
        }
    }
}

pub(super) fn notes(survey: &ClusterStatus) -> Vec<String> {
    [
        coming_repairs,
        edges_away,
        waiting_repairs,
        strays,
        unapplied_files,
        delayed_resets,
        export::note,
        webhooks::note,
    ]
    .iter()
    .filter_map(|note| note(survey))
    .collect()
}

pub(super) fn summary(survey: &ClusterStatus) -> String {
    let answering = || survey.edges.iter().filter(|edge| edge.status.is_some());
    let agreeing = answering().filter(|edge| edge.differs_in.is_empty()).count();
    let short = Vec::from_iter(survey.ledgers.iter().filter(|it| it.1.is_short()).map(|it| it.0));
    let of_short = (!short.is_empty())
        .then(|| format!("Ledgers that are short of their published totals: {}.", list(short)));
    let of_all = match (&survey.shortfall, survey.edges.len()) {
        (None, count) if of_short.is_some() => format!("All {} agree.", counted(count, "edge")),
        (None, 1) => "The one edge is well.".into(),
        (None, count) => {
            format!("All {} agree, and every ledger is whole.", counted(count, "edge"))
        }
        (Some(_), count) => {
            let ledgers = || survey.ledgers.values();
            let rows = match survey.digests.is_empty() {
                true => String::new(),
                false => format!(", {agreeing} with the rows of the majority"),
            };
            format!(
                "Of {}: {} answering{rows}.\n\
                 Of {}: {} short of copies, {} not folding.",
                counted(count, "edge"),
                answering().count(),
                counted(ledgers().count(), "ledger"),
                ledgers().filter(|it| it.copies < it.keepers.len()).count(),
                ledgers().filter(|it| !it.folding).count(),
            )
        }
    };
    Vec::from_iter(of_short.into_iter().chain([of_all])).join("\n")
}

/// No shortfall, since any device can make one up.
fn strays(survey: &ClusterStatus) -> Option<String> {
    let count: usize =
        survey.edges.iter().flat_map(|edge| &edge.status).map(|it| it.stray_batches).sum();
    (count > 0).then(|| {
        format!(
            "Batches that wait for ledgers that do not exist: {count}. If the cluster was larger \
             before a restore, `driftwood cluster grow` it again, and they will count."
        )
    })
}

/// No shortfall, since those edges run the version in force like the others.
fn unapplied_files(survey: &ClusterStatus) -> Option<String> {
    let statuses = survey.edges.iter().flat_map(|edge| &edge.status);
    let edges = Vec::from_iter(statuses.filter(|it| it.file_unapplied).map(|it| &it.edge));
    (!edges.is_empty()).then(|| {
        format!(
            "Edges that were started with a SQL file that was never applied: {}. They do not run \
             it until you `driftwood apply` it.",
            list(edges)
        )
    })
}

fn away(survey: &ClusterStatus) -> BTreeSet<&u16> {
    survey.edges.iter().flat_map(|edge| &edge.status).flat_map(|it| &it.away).collect()
}

fn coming_repairs(survey: &ClusterStatus) -> Option<String> {
    let statuses = || survey.edges.iter().flat_map(|edge| &edge.status);
    let is_coming = survey.ledgers.values().any(|it| !it.silent.is_empty())
        && statuses().count() >= 3
        && statuses().all(|it| it.overdue.is_empty());
    let after_s = statuses().next()?.replace_after_s.filter(|_| is_coming)?;
    Some(format!(
        "If a keeper stays silent for {after_s} s (replace-after), its ledgers go to other edges."
    ))
}

fn edges_away(survey: &ClusterStatus) -> Option<String> {
    named(away(survey).into_iter().copied()).map(|away| {
        format!(
            "Away: {away}, whose ledgers have gone to others after too long a silence. \
             Each rejoins by itself when it runs again. If one never will, `driftwood cluster \
             replace` it, or `driftwood cluster retire --gone`."
        )
    })
}

fn waiting_repairs(survey: &ClusterStatus) -> Option<String> {
    const SHOWN_MAX: usize = 10;
    let statuses = || survey.edges.iter().flat_map(|edge| &edge.status);
    let overdue = BTreeSet::from_iter(statuses().flat_map(|it| &it.overdue));
    let waits = BTreeSet::from_iter(statuses().flat_map(|it| &it.repairs_await));
    let heading = (!overdue.is_empty()).then(|| {
        format!("Edges that have been silent for all of replace-after: {}.", list(overdue))
    });
    let lines = waits.iter().take(SHOWN_MAX).map(|wait| format!("A repair waits for {wait}."));
    let more = (waits.len() > SHOWN_MAX).then(|| "--json lists what else repairs wait for.".into());
    let all = Vec::from_iter(heading.into_iter().chain(lines).chain(more));
    (!all.is_empty()).then(|| all.join("\n"))
}

fn delayed_resets(survey: &ClusterStatus) -> Option<String> {
    let statuses = survey.edges.iter().flat_map(|edge| &edge.status);
    let awaited = BTreeSet::from_iter(statuses.flat_map(|it| &it.resets_await));
    (!awaited.is_empty()).then(|| {
        format!(
            "Some device holds data that its edge lacks, and that may have been lost with a disk. Its \
             later writes may wait, and it is not current, and is not reset, until these edges answer: \
             {}. Bring each one back, or give its disk up with `driftwood cluster replace` or \
             `driftwood cluster retire --gone`. If one has retired, run `driftwood cluster retire` again.",
            list(awaited)
        )
    })
}
