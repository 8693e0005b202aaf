//! What has been measured and found so far.

use std::{
    collections::BTreeMap, fmt::Display, ops::Range, sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use hdrhistogram::Histogram;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use super::{
    currency::Currency,
    findings::{Finding, Findings},
    link::Meter,
    recovery::SlowSyncs,
    report::ratio,
    timeline::{Period, Sizes},
    timing::{Arrivals, Timings},
};
use crate::workload::{FaultKind, Plan};

const HELD_BACK_MAX_MS: f64 = 50.0;

/// The tallies of a run, shared by all its tasks.
pub struct Score(Mutex<Totals>);

#[derive(Default)]
pub struct Totals {
    pub cohorts: Vec<CohortScore>,
    pub edits: EditScore,
    pub real_phones: u64,
    /// How many different frontiers the light phones had when the load began.
    pub frontiers: usize,
    /// How long the tool itself made each attempt of a light phone wait, during the load.
    pub held_back: Waits,
    pub faults: FaultScore,
    pub(super) slow_syncs: SlowSyncs,
    /// When the load's syncs are due.
    pub due: Arrivals,
    pub(super) currency: Currency,
    /// Attempts that failed and were tried again, by cause: a kind, and perhaps ": " and a detail.
    pub retries: BTreeMap<String, u64>,
    /// Syncs of the load that an edge told, at least once, to come back later.
    pub refusals: u64,
    /// Light phones' batches that were sent again, though the reply with their receipt had begun.
    pub uploads_after_receipt: u64,
    /// The largest in the load.
    pub sizes: Option<Sizes>,
    pub timeline: Vec<Period>,
    /// Since the end of the timeline.
    pub recent_waits: Waits,
    pub recent_sizes: Sizes,
    pub findings: Findings,
}

#[derive(Clone, Default)]
pub struct CohortScore {
    pub due: u64,
    pub waits: Waits,
    /// Of the finished syncs.
    pub down_bytes: u64,
    pub up_bytes: u64,
    cached_bytes: u64,
    /// How many light phones' syncs fetched a pack without TLS, and the bytes of those packs.
    pub pack_syncs: u64,
    pub pack_bytes: u64,
    /// Each wait over its link's own time, as that many seconds.
    pub over_link: Waits,
    pub timings: Timings,
}

#[derive(Default)]
pub struct EditScore {
    /// Of those that got an ok.
    pub waits: Waits,
    pub refused: u64,
    pub unanswered: u64,
}

#[derive(Default)]
pub struct FaultScore {
    pub injected: BTreeMap<FaultKind, u64>,
    pub skipped: u64,
    /// From when each was injected until it had been healed, counted from the start of the load.
    pub spans: Vec<Range<Duration>>,
    /// The longest that an edge took from its start to its first answer, by what had stopped it.
    pub first_answer_s: BTreeMap<FaultKind, f64>,
    /// How long each repair that came due took. `None` until it has ended.
    pub repair_s: Vec<Option<f64>>,
}

/// Durations, to three digits.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "SavedWaits", from = "SavedWaits")]
pub struct Waits(Histogram<u64>);

/// Each duration's distance from the one before, and how often it came.
#[derive(Serialize, Deserialize)]
struct SavedWaits(Vec<(u64, u64)>);

impl Score {
    pub fn new(plan: &Plan) -> Self {
        let cohorts = vec![CohortScore::default(); plan.cohorts().count()];
        Self(Mutex::new(Totals { cohorts, ..Totals::default() }))
    }

    pub fn totals(&self) -> MutexGuard<'_, Totals> {
        self.0.lock()
    }

    /// Counts something that failed and is tried again.
    pub fn retry(&self, cause: impl Display) {
        *self.totals().retries.entry(cause.to_string()).or_default() += 1;
    }

    /// Counts a finding about what `reader` was told.
    pub fn found(&self, kind: Finding, reader: impl Display, what: impl Display) {
        self.totals().findings.note(kind, format_args!("{reader}: {what}"));
    }

    /// Counts a fault that could not be injected.
    pub fn skipped(&self, fault: impl Display, why: impl Display) {
        self.totals().faults.skipped += 1;
        self.found(Finding::FaultSkipped, fault, why);
    }
}

impl Totals {
    pub fn syncs_due(&self) -> u64 {
        self.cohorts.iter().map(|cohort| cohort.due).sum()
    }

    pub fn syncs_finished(&self) -> u64 {
        self.cohorts.iter().map(|cohort| cohort.waits.count()).sum()
    }

    /// The bytes that a cache served without asking an edge, over all bytes down.
    pub fn cache_share(&self) -> Option<f64> {
        let sum = |bytes: fn(&CohortScore) -> u64| self.cohorts.iter().map(bytes).sum::<u64>();
        ratio(sum(|cohort| cohort.cached_bytes), sum(|cohort| cohort.down_bytes) as f64)
    }

    /// Whether the slowest waits owe much to the tool.
    pub fn tool_is_the_limit(&self) -> bool {
        self.held_back.quantile_ms(0.99) > Some(HELD_BACK_MAX_MS)
    }
}

/// Such as "3 connection, 1 silence".
pub fn by_cause(retries: &BTreeMap<impl Display, impl Display>) -> String {
    let causes = retries.iter().map(|(cause, count)| format!("{count} {cause}"));
    causes.reduce(|all, next| format!("{all}, {next}")).unwrap_or("none".into())
}

/// The retries without the details of their causes.
pub fn by_kind(retries: &BTreeMap<String, u64>) -> BTreeMap<String, u64> {
    let mut kinds = BTreeMap::new();
    for (cause, count) in retries {
        let kind = cause.split_once(": ").map_or(&**cause, |(kind, _)| kind);
        *kinds.entry(kind.to_owned()).or_default() += count;
    }
    kinds
}

impl CohortScore {
    /// The times of all these cohorts' syncs.
    pub fn all_timings(cohorts: &[Self]) -> Timings {
        let mut all = Timings::default();
        cohorts.iter().for_each(|cohort| all.add(&cohort.timings));
        all
    }

    pub fn finish(&mut self, wait: Duration, meter: &Meter) {
        self.waits.record(wait);
        self.down_bytes += meter.down.load(Relaxed);
        self.cached_bytes += meter.cached.load(Relaxed);
        self.pack_bytes += meter.packs.load(Relaxed);
        self.pack_syncs += u64::from(meter.packs.load(Relaxed) > 0);
        self.up_bytes += meter.up.load(Relaxed);
    }
}

impl Waits {
    pub fn record(&mut self, wait: Duration) {
        self.0.record(wait.as_micros() as u64).expect("the histogram grows to fit");
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows to fit");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// `None` if there are none.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1000.0)
    }
}

impl From<Waits> for SavedWaits {
    fn from(waits: Waits) -> Self {
        let mut last_us = 0;
        let steps = waits.0.iter_recorded().map(|it| {
            let us = it.value_iterated_to();
            (us - std::mem::replace(&mut last_us, us), it.count_at_value())
        });
        Self(steps.collect())
    }
}

impl From<SavedWaits> for Waits {
    fn from(saved: SavedWaits) -> Self {
        let (mut waits, mut us) = (Self::default(), 0);
        for (step_us, count) in saved.0 {
            us += step_us;
            waits.0.record_n(us, count).expect("the histogram grows to fit");
        }
        waits
    }
}

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are allowed"))
    }
}
