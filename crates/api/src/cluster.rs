//! How the whole cluster is doing: what follows from what each edge says of itself.
//!
//! `driftwood status` and the console both show this, so they never disagree on what is wrong.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use driftwood_protocol::Layout;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Digest, EdgeStatus, LedgerReport, Severity, copies, export, findings, verdict, webhooks,
};

const DIFFERENCE: &str =
    "the edges differ, as they do while writes spread; they agree within a minute of the last";
const NOTHING_READ: &str =
    "this role may read nothing, so there is nothing to compare; GRANT it SELECT";

/// Every edge and ledger. The edges were not all asked at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// Whether all is well.
    pub ok: bool,
    /// If not, the gravest thing that is wrong, and what to do.
    pub shortfall: Option<String>,
    /// How much it needs an operator.
    pub severity: Severity,
    /// A few lines that sum up the edges and the ledgers.
    pub summary: String,
    /// What else an operator should know, though it is no shortfall.
    pub notes: Vec<String>,
    /// Whether every edge is known to show the same rows.
    pub agree: bool,
    /// By seat.
    pub edges: Vec<EdgeReport>,
    /// By number.
    pub ledgers: BTreeMap<u16, LedgerReport>,
    /// The digests that most edges gave.
    pub digests: Vec<Digest>,
}

/// The cluster, as one edge found it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Survey {
    /// When it began to ask, in milliseconds since its process started.
    pub taken_ms: u64,
    /// What it found.
    pub cluster: ClusterStatus,
}

/// What came of asking one edge.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EdgeReport {
    /// Its seat.
    pub edge: u16,
    /// Where it was asked.
    pub url: String,
    /// What is wrong with it, apart from its rows.
    pub trouble: Option<String>,
    /// The variables and views in which it differs from most edges.
    pub differs_in: BTreeSet<String>,
    /// What it said, if it answered.
    pub status: Option<EdgeStatus>,
    /// Its digests, likewise.
    pub digests: Option<Vec<Digest>>,
}

impl EdgeReport {
    /// The report on an edge that gave `answer`. The error says why it gave none.
    pub fn new(edge: u16, url: String, answer: Result<(EdgeStatus, Vec<Digest>), String>) -> Self {
        let trouble = match &answer {
            Err(error) => Some(error.clone()),
            Ok((status, _)) => own_trouble(status),
        };
        let (status, digests) = answer.ok().unzip();
        Self { edge, url, trouble, differs_in: BTreeSet::new(), status, digests }
    }
}

/// What is wrong with an edge by its own word. The pattern names every field, so that a new one cannot go unjudged.
fn own_trouble(status: &EdgeStatus) -> Option<String> {
    let EdgeStatus {
        disk_error,
        waits_for,
        caught_up,
        // It comes and goes within seconds, and mostly for another edge's sake.
        not_current: _,
        // In `agree`.
        keeps_no_values: _,
        // Judged in `copies`.
        ledgers: _,
        // In `gravest_trouble`.
        application: _,
        rivals: _,
        large_joins: _,
        export: _,
        webhooks: _,
        // In `findings`.
        silent: _,
        layout_version: _,
        clock_s: _,
        agreed_date: _,
        rival_restores: _,
        // In the notes of `verdict`.
        file_unapplied: _,
        lacks_date: _,
        turned_away: _,
        restore_unfinished: _,
        resets_await: _,
        replace_after_s: _,
        overdue: _,
        away: _,
        repairs_await: _,
        stray_batches: _,
        // Any load has these. They last only beside a silent link, a failing disk or a ledger in trouble.
        carried_batches: _,
        unsafe_batches: _,
        unsafe_edits: _,
        // These only describe the edge.
        cluster: _,
        edge: _,
        version: _,
        run: _,
        uptime_s: _,
        process: _,
        advice: _,
        linked: _,
        progress: _,
        syncs: _,
        devices_by_sdk: _,
        received: _,
        sent: _,
        events: _,
    } = status;
    match disk_error {
        Some(error) => Some(format!("disk failing: {error}")),
        None if waits_for.is_empty() => (!caught_up).then(|| "catching up".into()),
        None => Some(format!("catching up: waits for {}", copies::list(waits_for))),
    }
}

impl ClusterStatus {
    /// Compares the reports on all edges. Only `layout` knows of a ledger whose keepers are all down.
    pub fn new(mut edges: Vec<EdgeReport>, layout: &Layout) -> Self {
        let digests = majority(&edges);
        for edge in &mut edges {
            let Some(own) = &edge.digests else { continue };
            let is_shared = |digest: &&Digest| own.contains(digest) && digests.contains(digest);
            let unshared = own.iter().chain(&digests).filter(|digest| !is_shared(digest));
            edge.differs_in = unshared.map(|digest| digest.name.clone()).collect();
        }
        let agrees = |edge: &EdgeReport| edge.status.is_some() && edge.differs_in.is_empty();
        // No digest means that the role may read nothing, unless there is nothing to read.
        let is_empty = edges.iter().flat_map(|it| &it.status).all(|it| it.keeps_no_values);
        let agree = (is_empty || !digests.is_empty()) && edges.iter().all(agrees);
        let ledgers = copies::ledgers(&edges, layout);
        let mut status = Self {
            ok: false,
            shortfall: None,
            severity: Severity::Well,
            summary: String::new(),
            notes: Vec::new(),
            agree,
            edges,
            ledgers,
            digests,
        };
        // No digest is taken of a view that follows the calendar.
        status.agree &= findings::wrong_dates(&status).is_none();
        let trouble = status.gravest_trouble(layout);
        status.notes =
            verdict::notes(&status).into_iter().chain(findings::notes(&status, layout)).collect();
        status.severity = Severity::of(&status, trouble.is_some());
        let disagreement = if status.digests.is_empty() { NOTHING_READ } else { DIFFERENCE };
        status.shortfall = trouble.or_else(|| (!agree).then(|| disagreement.into()));
        status.ok = status.shortfall.is_none();
        status.summary = verdict::summary(&status);
        status
    }

    /// The same, as found by the edge in `seat`. If it reaches few others, the fault may be its own.
    pub fn seen_from(mut self, seat: u16) -> Self {
        let (reached, count) = (self.statuses().count(), self.edges.len());
        if let Some(shortfall) =
            self.shortfall.as_mut().filter(|_| count > 1 && 2 * reached <= count)
        {
            *shortfall = format!(
                "edge {seat} reaches only {reached} of {count} edges, so it may be the one that is cut \
                 off; see `driftwood status`. If it is not, {shortfall}"
            );
        }
        self
    }

    /// What the edges that answered have said.
    pub(super) fn statuses(&self) -> impl Iterator<Item = &EdgeStatus> {
        self.edges.iter().flat_map(|edge| &edge.status)
    }

    /// Rows that differ are no trouble by themselves.
    fn gravest_trouble(&self, layout: &Layout) -> Option<String> {
        if let Some((id, _)) = self.ledgers.iter().find(|(_, it)| !it.destroyed.is_empty()) {
            return Some(format!(
                "ledger {id} has lost all its disks; restore one from a backup, or seal it"
            ));
        }
        let statuses = || self.statuses();
        let text = if let Some(trouble) = findings::rival_restores(self) {
            return Some(trouble);
        } else if self.edges.iter().any(|edge| edge.status.is_none()) {
            "not every edge answers; start those that are down"
        } else if self.edges.iter().any(|edge| edge.trouble.is_some()) {
            "not every edge is well; see their logs, or wait if they have only just started"
        } else if self.ledgers.values().any(|ledger| ledger.trouble.is_some()) {
            "not every ledger is whole; check the network between its keepers, or wait a minute"
        } else if let Some(trouble) = findings::trouble(self, layout) {
            return Some(trouble);
        } else if let Some(join) = statuses().flat_map(|status| &status.large_joins).next() {
            return Some(format!(
                "a view is suspended: {join}; delete rows, or apply a file with a better key"
            ));
        } else if let Some(rival) = statuses().flat_map(|status| &status.rivals).next() {
            return Some(format!(
                "version {rival} was applied apart from the one in force; apply a file that has what both add"
            ));
        } else if BTreeSet::from_iter(statuses().map(|status| &status.application)).len() > 1 {
            "the edges have different versions of the application, as they do while one spreads"
        } else if export::is_overdue(self) {
            "updates have waited over 5 minutes to be exported, and will fill the disks; run \
             `driftwood export --to`, or see why it has stalled"
        } else if webhooks::is_stalled(self) {
            "a webhook's events have waited over 5 minutes, or cannot be recorded; its note says why"
        } else {
            return None;
        };
        Some(text.into())
    }
}

/// A tie goes to the lowest seat.
fn majority(edges: &[EdgeReport]) -> Vec<Digest> {
    let all = || edges.iter().filter_map(|edge| edge.digests.as_ref());
    let mut votes = BTreeMap::<_, usize>::new();
    all().for_each(|digests| *votes.entry(digests).or_default() += 1);
    all().min_by_key(|digests| Reverse(votes[digests])).cloned().unwrap_or_default()
}
