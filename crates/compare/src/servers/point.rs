//! One system at one offered rate.

use std::time::Duration;

use driftwood_lab::{
    load::{
        findings::Finding,
        model::Miscount,
        score::{Score, Waits},
    },
    workload::Plan,
};
use serde::Serialize;

use super::gauge::Reading;

/// The slowest 1% must wait less than this.
pub const WAIT_MAX_MS: f64 = 250.0;
/// A point that has plainly failed this long after its window is cut off.
const GRACE: Duration = Duration::from_secs(2);
/// Beyond these the tool is too late, or too busy, for a failure to be blamed on the server.
const TOOL_LAG_MAX_MS: f64 = WAIT_MAX_MS / 5.0;
const TOOL_SHARE_MAX: f64 = 0.85;
/// Beyond this the servers did not have their cores to themselves.
const OTHERS_SHARE_MAX: f64 = 0.1;

/// What was measured at one rate. Rates are in syncs a second.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Point {
    pub offered_rate: f64,
    pub finished_rate: f64,
    pub syncs_due: u64,
    pub syncs_finished: u64,
    /// Whether any of those made do with a list that was not called current, which is no quick sync.
    pub has_stale_syncs: bool,
    /// Of all syncs that were due. `None` if that many never finished.
    pub wait_p50_ms: Option<f64>,
    pub wait_p99_ms: Option<f64>,
    pub syncs_per_cpu_s: Option<f64>,
    pub bytes_down_mean: Option<f64>,
    pub bytes_up_mean: Option<f64>,
    /// The share of the finished syncs that fetched a pack without TLS, and its mean size.
    pub pack_share: Option<f64>,
    pub pack_bytes_mean: Option<f64>,
    #[serde(flatten)]
    pub reading: Reading,
    pub verdict: Verdict,
    pub wrong_answers: u64,
    /// `None` if the counters were not read: the floor has none, and a point can be cut off.
    pub lost: Option<u64>,
    pub doubled: Option<u64>,
    pub findings: Vec<String>,
}

/// Whether a rate was met, and if not, what is to blame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    #[default]
    #[strum(to_string = "met")]
    Met,
    #[strum(to_string = "too slow")]
    ServerSlow,
    #[strum(to_string = "the load tool was the limit")]
    ToolSlow,
    #[strum(to_string = "too slow, on cores shared with other work")]
    CoresShared,
    #[strum(to_string = "WRONG")]
    Wrong,
}

impl Point {
    pub fn new(plan: &Plan, score: &Score, reading: Reading, miscount: Option<Miscount>) -> Self {
        let totals = score.totals();
        let (due, finished) = (totals.syncs_due(), totals.syncs_finished());
        let (mut waits, mut down_bytes, mut up_bytes) = (Waits::default(), 0, 0);
        for cohort in &totals.cohorts {
            waits.add(&cohort.waits);
            (down_bytes, up_bytes) = (down_bytes + cohort.down_bytes, up_bytes + cohort.up_bytes);
        }
        let pack_syncs = totals.cohorts.iter().map(|cohort| cohort.pack_syncs).sum();
        let pack_bytes = totals.cohorts.iter().map(|cohort| cohort.pack_bytes).sum();
        // A sync that never finished is slower than all that did.
        let wait_ms = |quantile: f64| {
            let of_finished = quantile * due as f64 / finished as f64;
            waits.quantile_ms(of_finished).filter(|_| of_finished <= 1.0)
        };
        let ratio = |total: u64, over: f64| (over > 0.0).then(|| total as f64 / over);
        let mut point = Self {
            offered_rate: due as f64 / plan.duration_s(),
            finished_rate: finished as f64 / reading.elapsed_s.max(plan.duration_s()),
            syncs_due: due,
            syncs_finished: finished,
            has_stale_syncs: totals.findings.has(Finding::SyncNotCurrent),
            wait_p50_ms: wait_ms(0.5),
            wait_p99_ms: wait_ms(0.99),
            syncs_per_cpu_s: ratio(finished, reading.cpu_s),
            bytes_down_mean: ratio(down_bytes, finished as f64),
            bytes_up_mean: ratio(up_bytes, finished as f64),
            pack_share: ratio(pack_syncs, finished as f64),
            pack_bytes_mean: ratio(pack_bytes, pack_syncs as f64),
            reading,
            verdict: Verdict::default(),
            wrong_answers: totals.findings.wrong_answers() + totals.findings.backward_reads(),
            lost: miscount.map(|miscount| miscount.lost),
            doubled: miscount.map(|miscount| miscount.doubled),
            findings: totals.findings.examples(),
        };
        if let Some(Miscount { lost, doubled }) = miscount.filter(|it| *it != Miscount::default()) {
            point.findings.push(format!("{lost} impressions were lost, and {doubled} doubled"));
        }
        Self { verdict: point.judge(), ..point }
    }

    fn judge(&self) -> Verdict {
        let Reading { tool_lag_p99_ms, tool_share, others_share, .. } = self.reading;
        if self.wrong_answers + self.lost.unwrap_or(0) + self.doubled.unwrap_or(0) > 0 {
            Verdict::Wrong
        } else if !self.has_stale_syncs
            && self.wait_p99_ms.is_some_and(|wait_ms| wait_ms < WAIT_MAX_MS)
        {
            Verdict::Met
        } else if tool_lag_p99_ms > TOOL_LAG_MAX_MS || tool_share > TOOL_SHARE_MAX {
            Verdict::ToolSlow
        } else if others_share > OTHERS_SHARE_MAX {
            Verdict::CoresShared
        } else {
            Verdict::ServerSlow
        }
    }

    pub fn is_met(&self) -> bool {
        self.verdict == Verdict::Met
    }

    /// One line of progress.
    pub fn summary(&self) -> String {
        let p99 = self.wait_p99_ms.map_or("unbounded".into(), |wait_ms| format!("{wait_ms:.0} ms"));
        let per_cpu_s = self.syncs_per_cpu_s.unwrap_or(0.0);
        format!("p99 {p99}, {per_cpu_s:.0} syncs per CPU-s: {}", self.verdict)
    }
}

/// Ends once the window is well over with more than 1% of its syncs open. Waiting longer would
/// only measure how long the backlog takes to drain.
pub async fn hopeless(plan: &Plan, score: &Score) {
    tokio::time::sleep(Duration::from_secs_f64(plan.duration_s()) + GRACE).await;
    let share_finished = {
        let totals = score.totals();
        totals.syncs_finished() as f64 / totals.syncs_due() as f64
    };
    if share_finished >= 0.99 {
        std::future::pending::<()>().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use driftwood_lab::workload::{Overrides, Workload};

    /// Of 1,000 syncs, `finished` took 10 ms and the others never ended.
    fn point(finished: usize, reading: Reading, miscount: Option<Miscount>) -> Point {
        let workload = Workload::parse("[catalog]\ncampaigns = 9\n[[cohort]]\noffline_h = [0, 0]");
        let plan = Plan::new(&workload.unwrap(), Overrides::default()).unwrap();
        let score = Score::new(&plan);
        score.totals().cohorts[0].due = 1000;
        for _ in 0..finished {
            score.totals().cohorts[0].waits.record(Duration::from_millis(10));
        }
        Point::new(&plan, &score, reading, miscount)
    }

    #[test]
    fn syncs_that_never_finish_count_among_the_slowest() {
        assert_eq!(point(995, Reading::default(), None).verdict, Verdict::Met);
        assert_eq!(point(985, Reading::default(), None).verdict, Verdict::ServerSlow);
    }

    #[test]
    fn a_rate_is_not_met_by_lists_that_are_not_current() {
        let stale = Point { has_stale_syncs: true, ..point(1000, Reading::default(), None) };
        assert_eq!(stale.judge(), Verdict::ServerSlow);
    }

    #[test]
    fn a_late_tool_or_a_shared_core_takes_the_blame_only_for_a_miss() {
        let late = Reading { tool_lag_p99_ms: 90.0, ..Reading::default() };
        let shared = Reading { others_share: 0.4, ..Reading::default() };
        assert_eq!(point(1000, late, None).verdict, Verdict::Met);
        assert_eq!(point(900, late, None).verdict, Verdict::ToolSlow);
        assert_eq!(point(900, shared, None).verdict, Verdict::CoresShared);
    }

    #[test]
    fn a_fast_run_that_loses_an_impression_is_wrong() {
        let lost = Some(Miscount { lost: 1, doubled: 0 });
        assert_eq!(point(1000, Reading::default(), lost).verdict, Verdict::Wrong);
    }
}
