//! A survey, for people.

use std::{collections::BTreeSet, time::Duration};

use driftwood_client::api::{ClusterStatus, EdgeReport, LedgerReport};
use indicatif::{DecimalBytes, HumanCount, HumanDuration};

use crate::{operator::digest::digests_table, table::table, text::counted};

/// A cluster of more edges shows only what is in trouble, and only this much of it.
const ROWS_MAX: usize = 30;
const ADVICE_MAX: usize = 10;

/// A row of a table, and whether it tells of trouble.
type Line = (Vec<String>, bool);

pub fn text(survey: &ClusterStatus, shows_all: bool) -> String {
    let shows_all = shows_all || survey.edges.len() <= ROWS_MAX;
    let edges = survey.edges.iter().map(edge_line).collect();
    let mut ledgers = Vec::from_iter(survey.ledgers.iter().map(|(&id, ledger)| (id, ledger)));
    if !shows_all {
        ledgers.sort_by_key(|(_, it)| (it.destroyed.is_empty(), it.copies, it.folding));
    }
    let lines = ledgers.iter().map(|&(id, ledger)| ledger_line(id, ledger)).collect();
    let statuses = survey.edges.iter().flat_map(|edge| &edge.status);
    let for_edges =
        statuses.filter_map(|it| Some(format!("Edge {}: {}", it.edge, it.advice.as_ref()?)));
    let for_ledgers =
        ledgers.iter().filter_map(|(id, it)| Some(format!("Ledger {id}: {}", it.advice.as_ref()?)));
    let sections = [
        Some(summary(survey)),
        abridged(
            &["edge", "address", "up for", "links", "not yet safe", "rows", "state"],
            edges,
            shows_all,
        ),
        abridged(
            &["ledger", "keepers", "copies", "writers", "unfolded", "state"],
            lines,
            shows_all,
        ),
        (!survey.digests.is_empty()).then(|| digests_table(&survey.digests)),
        advice("edge", for_edges),
        advice("ledger", for_ledgers),
        strays(survey),
        unapplied_files(survey),
        delayed_resets(survey),
    ];
    Vec::from_iter(sections.into_iter().flatten()).join("\n\n")
}

fn summary(survey: &ClusterStatus) -> String {
    let answering = || survey.edges.iter().filter(|edge| edge.status.is_some());
    let agreeing = answering().filter(|edge| edge.differs_in.is_empty()).count();
    let short =
        Vec::from_iter(survey.ledgers.iter().filter(|it| it.1.uncounted > 0).map(|it| it.0));
    let of_short = (!short.is_empty())
        .then(|| format!("Ledgers that are short of their published totals: {}.", seats(short)));
    let of_all = match (&survey.shortfall, survey.edges.len()) {
        (None, count) if of_short.is_some() => format!("All {} agree.", counted(count, "edge")),
        (None, 1) => "The one edge is well.".into(),
        (None, count) => {
            format!("All {} agree, and every ledger is whole.", counted(count, "edge"))
        }
        (Some(_), count) => {
            let ledgers = || survey.ledgers.values();
            format!(
                "Of {}: {} answering, {agreeing} with the rows of the majority.\n\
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
            seats(edges)
        )
    })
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
            seats(awaited)
        )
    })
}

/// The first few of `lines`, each of which is about one `noun`.
fn advice(noun: &str, lines: impl Iterator<Item = String>) -> Option<String> {
    let mut lines = Vec::from_iter(lines);
    if lines.len() > ADVICE_MAX {
        let more = lines.split_off(ADVICE_MAX).len();
        lines.push(format!("--json has advice for {} more.", counted(more, noun)));
    }
    (!lines.is_empty()).then(|| lines.join("\n"))
}

fn edge_line(edge: &EdgeReport) -> Line {
    let (trouble, differences) =
        (edge.trouble.clone(), Vec::from_iter(edge.differs_in.iter().cloned()));
    let is_troubled = trouble.is_some() || !differences.is_empty();
    let figures = match &edge.status {
        None => ["-"; 4].map(String::from),
        Some(status) => [
            format!("{:#}", HumanDuration(Duration::from_secs(status.uptime_s))),
            format!("{}/{}", status.linked.len(), status.linked.len() + status.silent.len()),
            (status.unsafe_batches + status.unsafe_edits).to_string(),
            if differences.is_empty() {
                "same".into()
            } else {
                format!("differ: {}", differences.join(", "))
            },
        ],
    };
    let cells = [edge.edge.to_string(), edge.url.clone()].into_iter().chain(figures);
    (cells.chain([trouble.unwrap_or_else(|| "ready".into())]).collect(), is_troubled)
}

fn ledger_line(id: u16, ledger: &LedgerReport) -> Line {
    let cells = vec![
        id.to_string(),
        seats(&ledger.keepers),
        ledger.copies.to_string(),
        HumanCount(ledger.writers as u64).to_string(),
        DecimalBytes(ledger.unfolded_bytes as u64).to_string(),
        match &ledger.trouble {
            Some(trouble) => trouble.clone(),
            None if ledger.sealed => "sealed".into(),
            None if ledger.uncounted > 0 => "short".into(),
            None => "whole".into(),
        },
    ];
    (cells, ledger.trouble.is_some() || ledger.uncounted > 0)
}

fn seats<'a>(seats: impl IntoIterator<Item = &'a u16>) -> String {
    Vec::from_iter(seats.into_iter().map(u16::to_string)).join(", ")
}

/// `None` if there is nothing to show.
fn abridged(headings: &[&str], mut lines: Vec<Line>, shows_all: bool) -> Option<String> {
    let count = lines.len();
    if shows_all {
        return (count > 0).then(|| table(headings, lines.into_iter().map(|(cells, _)| cells)));
    }
    lines.retain(|(_, is_troubled)| *is_troubled);
    let note = format!(
        "{} of {} in trouble. --all lists every one.",
        lines.len(),
        counted(count, headings[0])
    );
    lines.truncate(ROWS_MAX);
    Some(Vec::from_iter(abridged(headings, lines, true).into_iter().chain([note])).join("\n"))
}
