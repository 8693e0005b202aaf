//! The report of a run on many machines. A key that `load` has too means the same here.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::Serialize;

use super::{
    RunRecord,
    costs::Costs,
    counts::{Counted, Fate},
    phases::Phases,
    replay::Lags,
    sums::Sums,
};
use crate::{
    load::{
        bounds::Bounds,
        currency::CurrencyReport,
        findings::{Finding, FindingsReport},
        report::{CohortReport, quantile_ms, shown},
        score::{CohortScore, by_cause, by_kind},
        settle::AGREE_MAX,
        timing::{Stalls, TimingReport},
    },
    workload::FaultKind,
};

/// The figures of one run. `None` is one that was not measured.
#[derive(Serialize)]
pub struct Report {
    pub passed: bool,
    seed: u64,
    edges: usize,
    machines: usize,
    duration_s: f64,
    /// Those that finished a sync, as far as the histories show.
    phones: usize,
    real_phones: usize,
    /// Those of destroyed machines are left out, unless they are known to have finished.
    syncs_due: u64,
    syncs_finished: u64,
    /// Syncs that were open when the tool's process stopped, and that its successor finished.
    syncs_resumed: u64,
    #[serde(flatten)]
    timing: TimingReport,
    retries: BTreeMap<String, u64>,
    retry_causes: BTreeMap<String, u64>,
    #[serde(flatten)]
    currency: CurrencyReport,
    impressions: u64,
    lost: Option<u64>,
    doubled: Option<u64>,
    /// If some syncs never finished, or the edges do not agree.
    bounds: Option<Bounds>,
    /// Batches that no history shows to be safe: counted, not counted, and either.
    batches_in_doubt: [usize; 3],
    /// The impressions of the last kind. An error could hide only among these.
    impressions_in_doubt: u64,
    /// Of those that are not counted, the longest that one may have been safe with no record of it.
    uncounted_unwatched_s: Option<f64>,
    /// How many machines each kind hit, summed over the faults.
    faults_declared: BTreeMap<FaultKind, usize>,
    caps_reached: usize,
    cap_lag_p50_ms: Option<f64>,
    cap_lag_p99_ms: Option<f64>,
    cap_lag_calm_p99_ms: Option<f64>,
    removal_lag_calm_p99_ms: Option<f64>,
    impressions_past_cap: u64,
    agree_s: Option<f64>,
    agree_after_faults_s: Option<f64>,
    #[serde(flatten)]
    stalls: Stalls,
    edits_accepted: u64,
    edits_refused: u64,
    edits_unanswered: u64,
    cohorts: BTreeMap<String, CohortReport>,
    #[serde(flatten)]
    costs: Costs,
    phases: Phases,
    #[serde(flatten)]
    findings: FindingsReport,
}

impl Report {
    pub fn new(record: &RunRecord, counted: &Counted, Lags { caps, removals }: &Lags) -> Self {
        let (sums, plan) = (Sums::of(record), &record.plan);
        let healed_ms = record.faults.iter().map(|fault| fault.until_ms).max();
        let agreed_ms = sums.agreed_ms(&record.survivors());
        let agreed_s = |since_ms: i64| Some((agreed_ms? - since_ms).max(0) as f64 / 1e3);
        let agree_s = agreed_s(healed_ms.into_iter().fold(sums.last_write_ms, i64::max));
        if agree_s.is_none_or(|after_s| after_s > AGREE_MAX.as_secs_f64()) {
            record.score.found(
                Finding::EdgesDisagree,
                "the operator",
                "the edges' digests do not agree within a minute",
            );
        }
        let syncs_due = sums.cohorts.iter().map(|cohort| cohort.due).sum();
        let syncs_finished = sums.cohorts.iter().map(|cohort| cohort.waits.count()).sum();
        let (mut totals, [sent, accepted, refused]) = (record.score.totals(), sums.writes);
        let currency = sums.currency.judge(&record.survivors(), &mut totals.findings);
        let mut faults_declared = BTreeMap::new();
        for fault in &record.faults {
            *faults_declared.entry(fault.kind).or_default() += fault.machines.len();
        }
        let with_fate = |fate| counted.fates.values().filter(|&&it| it == fate).count();
        let cohorts = plan.cohorts().zip(&sums.cohorts);
        let timings = CohortScore::all_timings(&sums.cohorts);
        let after = |ms: i64| Duration::from_millis(ms.max(0).unsigned_abs());
        let spans = record.faults.iter().map(|fault| after(fault.from_ms)..after(fault.over_ms));
        Self {
            passed: !totals.findings.fail_the_run()
                && counted.miscount == Some(Default::default())
                && syncs_finished == syncs_due,
            seed: plan.seed(),
            edges: plan.edges(),
            machines: record.machines.len(),
            duration_s: record.terms.duration_s(plan),
            phones: sums.phones,
            real_phones: sums.real_phones,
            syncs_due,
            syncs_finished,
            syncs_resumed: sums.resumed,
            currency,
            impressions: counted.confirmed,
            lost: counted.miscount.map(|it| it.lost),
            doubled: counted
                .miscount
                .map(|it| it.doubled)
                .or(counted.bounds.map(|it| it.above_sent)),
            bounds: counted.bounds,
            batches_in_doubt: [Fate::Counted, Fate::Absent, Fate::Unknown].map(with_fate),
            impressions_in_doubt: counted.unknown,
            uncounted_unwatched_s: counted.unwatched_ms.map(|ms| ms as f64 / 1e3),
            faults_declared,
            caps_reached: caps.lags.len(),
            cap_lag_p50_ms: quantile_ms(&caps.lags, 0.5),
            cap_lag_p99_ms: quantile_ms(&caps.lags, 0.99),
            cap_lag_calm_p99_ms: quantile_ms(&caps.calm_lags, 0.99),
            removal_lag_calm_p99_ms: quantile_ms(&removals.calm_lags, 0.99),
            impressions_past_cap: caps.impressions_past,
            agree_s,
            agree_after_faults_s: healed_ms.and_then(agreed_s),
            stalls: Stalls::new(&sums.due, &timings, &Vec::from_iter(spans)),
            edits_accepted: accepted,
            edits_refused: refused,
            edits_unanswered: sent - accepted - refused,
            cohorts: cohorts.map(|((name, _), score)| (name, CohortReport::new(score))).collect(),
            costs: Costs::of(record),
            phases: Phases::of(record),
            findings: totals.findings.report(),
            timing: TimingReport::new(&timings, syncs_due),
            retries: by_kind(&sums.retries),
            retry_causes: sums.retries,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, edges, machines, duration_s, phones, real_phones, .. } = self;
        writeln!(
            f,
            "\nSeed {seed}, {edges} edges on {machines} machines for {duration_s} s, \
             {phones} phones ({real_phones} real)\n"
        )?;
        CohortReport::tables(f, &self.cohorts, &self.timing)?;
        for (name, figures) in
            self.costs.lines().into_iter().chain(self.phases.lines()).chain(self.lines())
        {
            writeln!(f, "{name:<20}{figures}")?;
        }
        self.bounds.iter().try_for_each(|bounds| writeln!(f, "{:<20}{bounds}", "bounds"))?;
        write!(f, "{}", self.findings)?;
        match (self.passed, self.syncs_due - self.syncs_finished) {
            (true, _) => write!(f, "\nPASSED"),
            (false, 0) => write!(f, "\nFAILED"),
            (false, stuck) => write!(f, "\nFAILED, and {stuck} syncs did not finish"),
        }
    }
}

impl Report {
    fn lines(&self) -> [(&'static str, String); 11] {
        let Self { caps_reached, .. } = self;
        let [lost, doubled] = [self.lost, self.doubled].map(|it| shown(it.map(|it| it as f64), 0));
        let Self { edits_accepted: ok, edits_refused, edits_unanswered, impressions, .. } = self;
        let lags = [self.cap_lag_p50_ms, self.cap_lag_p99_ms, self.cap_lag_calm_p99_ms];
        let [p50, p99, calm] = lags.map(|lag_ms| shown(lag_ms, 0));
        let caps = format!("p50 {p50} ms, p99 {p99} ms ({calm} away from faults)");
        let removal = shown(self.removal_lag_calm_p99_ms, 0);
        let [agree, healed] = [self.agree_s, self.agree_after_faults_s].map(|it| shown(it, 2));
        [
            (
                "retries",
                format!("{}; {} resumed", by_cause(&self.retry_causes), self.syncs_resumed),
            ),
            ("cap lag", format!("{caps}, over {caps_reached}")),
            ("removal lag", format!("p99 {removal} ms away from faults")),
            ("time to agree", format!("{agree} s; {healed} s after the last fault")),
            ("edits", format!("{ok} ok, {edits_refused} refused, {edits_unanswered} unanswered")),
            ("faults declared", by_cause(&self.faults_declared)),
            ("after a healing", self.stalls.to_string()),
            ("batches in doubt", self.doubts()),
            ("current", self.currency.to_string()),
            ("answers", self.findings.answers()),
            ("impressions", format!("{lost} lost, {doubled} doubled, of {impressions}")),
        ]
    }

    fn doubts(&self) -> String {
        let ([counted, absent, either], slack) = (self.batches_in_doubt, self.impressions_in_doubt);
        let age = self
            .uncounted_unwatched_s
            .map(|age_s| format!(" (unwatched for {age_s:.1} s at most)"));
        let age = age.unwrap_or_default();
        format!("{counted} counted, {absent} not{age}, {either} either ({slack} impressions)")
    }
}
