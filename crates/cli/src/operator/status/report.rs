//! A survey, for people.

use std::{collections::BTreeMap, time::Duration};

use driftwood_client::api::{ClusterStatus, DeviceCount, EdgeReport, LedgerReport, list};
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
        Some(survey.summary.clone()),
        abridged(
            &["edge", "address", "build", "up for", "links", "not yet safe", "rows", "state"],
            edges,
            shows_all,
        ),
        abridged(
            &["ledger", "keepers", "copies", "writers", "unfolded", "state"],
            lines,
            shows_all,
        ),
        (!survey.digests.is_empty()).then(|| digests_table(&survey.digests)),
        sdk_shares(survey),
        advice("edge", for_edges),
        advice("ledger", for_ledgers),
    ];
    Vec::from_iter(sections.into_iter().flatten().chain(survey.notes.clone())).join("\n\n")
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

fn sdk_shares(survey: &ClusterStatus) -> Option<String> {
    let mut by_sdk = BTreeMap::<&str, DeviceCount>::new();
    let statuses = survey.edges.iter().flat_map(|edge| &edge.status);
    for (sdk, count) in statuses.flat_map(|status| &status.devices_by_sdk) {
        by_sdk.entry(sdk).or_default().merge(count);
    }
    let shares = by_sdk.iter().map(|(sdk, it)| format!("{sdk} ({})", HumanCount(it.devices())));
    let shares = Vec::from_iter(shares).join(", ");
    (!by_sdk.is_empty()).then(|| {
        format!("Devices by SDK version, in the last day or since each edge started: {shares}")
    })
}

fn edge_line(edge: &EdgeReport) -> Line {
    let (trouble, differences) =
        (edge.trouble.clone(), Vec::from_iter(edge.differs_in.iter().cloned()));
    let is_troubled = trouble.is_some() || !differences.is_empty();
    let figures = match &edge.status {
        None => ["-"; 5].map(String::from),
        Some(status) => [
            status.version.clone(),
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
        list(&ledger.keepers),
        ledger.copies.to_string(),
        HumanCount(ledger.writers as u64).to_string(),
        DecimalBytes(ledger.unfolded_bytes as u64).to_string(),
        ledger.state.clone(),
    ];
    (cells, !ledger.whole)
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
