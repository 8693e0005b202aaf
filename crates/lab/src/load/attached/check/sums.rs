//! What the histories add up to: syncs and their waits, edits, and when the edges agreed.

use std::{collections::BTreeMap, time::Duration};

use super::{Event, RunRecord, to_ms};
use crate::{
    load::{currency::Currency, score::CohortScore, timing::Arrivals},
    workload::PlannedSync,
};

/// Sums over all histories.
#[derive(Default)]
pub struct Sums {
    pub cohorts: Vec<CohortScore>,
    /// When the syncs that [`Self::cohorts`] counts were due.
    pub due: Arrivals,
    pub currency: Currency,
    pub phones: usize,
    pub real_phones: usize,
    pub resumed: u64,
    pub retries: BTreeMap<String, u64>,
    /// Writes that were sent, accepted and refused.
    pub writes: [u64; 3],
    pub last_write_ms: i64,
    /// Each edge's last digests, and since when it has shown them.
    digests: BTreeMap<usize, (u64, i64)>,
}

impl Sums {
    pub fn of(record: &RunRecord) -> Self {
        let cohorts = vec![CohortScore::default(); record.plan.cohorts().count()];
        let time = |ms: i64| Duration::from_millis(ms.max(0).unsigned_abs());
        let faults = record.faults.iter().map(|it| time(it.from_ms)..time(it.healed_ms()));
        let currency = Currency::new(faults.collect());
        let mut sums = Self { cohorts, currency, ..Self::default() };
        for part in &record.machines {
            let cohort_of =
                |sync: u32| record.plan.cohort_of(part.share.syncs[sync as usize].phone);
            let mut open = BTreeMap::new();
            for &(at_ms, ref event) in part.events() {
                match *event {
                    Event::Sent { sync } => _ = open.insert(sync, false),
                    Event::Resumed => open.values_mut().for_each(|resumed| *resumed = true),
                    Event::Finished { sync, ref tries, is_current, .. } => {
                        let planned = &part.share.syncs[sync as usize];
                        let wait_ms = (at_ms - to_ms(planned.due_s)).max(0).unsigned_abs();
                        sums.cohorts[cohort_of(sync)].waits.record(Duration::from_millis(wait_ms));
                        let current_at = tries.last().filter(|_| is_current).map(|it| it.edge);
                        let reader = format_args!("phone {}", planned.phone);
                        let findings = &mut record.score.totals().findings;
                        sums.currency.finish(
                            due(planned)..time(at_ms),
                            current_at,
                            reader,
                            findings,
                        );
                        if !part.survived() {
                            sums.add_due(record, planned);
                        }
                        sums.phones += usize::from(planned.number == 1);
                        sums.resumed += u64::from(open.remove(&sync) == Some(true));
                    }
                    _ => {}
                }
                sums.add(at_ms, event);
            }
            if part.survived() {
                part.share.syncs.iter().for_each(|sync| sums.add_due(record, sync));
            }
            let Some(history) = &part.history else { continue };
            sums.real_phones += history.header.real.len();
            for (&cohort, [down, up]) in &history.bytes {
                sums.cohorts[cohort].down_bytes += down;
                sums.cohorts[cohort].up_bytes += up;
            }
            for (&cohort, timings) in &history.timings {
                sums.cohorts[cohort].timings.add(timings);
            }
        }
        sums
    }

    fn add_due(&mut self, record: &RunRecord, sync: &PlannedSync) {
        self.cohorts[record.plan.cohort_of(sync.phone)].due += 1;
        self.due.record(due(sync));
        self.currency.begin(due(sync), sync.edge);
    }

    /// Adds what is the same whichever machine saw it.
    fn add(&mut self, at_ms: i64, event: &Event) {
        match *event {
            Event::Writing { .. } => self.writes[0] += 1,
            Event::Written { accepted, .. } => self.writes[if accepted { 1 } else { 2 }] += 1,
            Event::Digested { edge, hash } => _ = self.digests.insert(edge, (hash, at_ms)),
            Event::Scored(ref scored) => {
                for (cause, count) in &scored.retries {
                    *self.retries.entry(cause.clone()).or_default() += count;
                }
            }
            _ => {}
        }
        if matches!(event, Event::Finished { .. } | Event::Written { .. }) {
            self.last_write_ms = self.last_write_ms.max(at_ms);
        }
    }

    /// Since when all these edges have shown the same digests.
    pub fn agreed_ms(&self, edges: &[usize]) -> Option<i64> {
        let lasts = edges.iter().map(|edge| self.digests.get(edge).copied());
        let join = |a: Option<(u64, i64)>, b| a.zip(b).filter(|(a, b): &(_, (_, _))| a.0 == b.0);
        lasts.reduce(|a, b| join(a, b).map(|(a, b)| a.max(b)))?.map(|(_, since_ms)| since_ms)
    }
}

fn due(sync: &PlannedSync) -> Duration {
    Duration::from_secs_f64(sync.due_s.max(0.0))
}
