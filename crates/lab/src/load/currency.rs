//! Whether a load's syncs end current when they must.
//!
//! A sync may end with a busy edge's list, which is not called current. That is no wrong answer,
//! so without this check a cluster that is never current would pass.

use std::{collections::BTreeMap, fmt::Display, ops::Range, time::Duration};

use serde::Serialize;

use super::findings::{Finding, Findings};

/// An edge is judged by the load only if so many syncs began there after the faults. A single one
/// may move to another edge over a slow handshake. Every edge is also judged by a last sync.
const SYNCS_MIN: u64 = 5;

/// The tally of one load.
#[derive(Default)]
pub struct Currency {
    /// Each from its start until answers must be fresh again, counted from the start of the load.
    faults: Vec<Range<Duration>>,
    /// The end of the last.
    calm_from: Option<Duration>,
    not_current: u64,
    /// Of the syncs that were due after the faults.
    by_edge: BTreeMap<usize, EdgeTally>,
}

#[derive(Default)]
struct EdgeTally {
    begun: u64,
    ended_current: u64,
}

/// The figures of a [`Currency`].
#[derive(Serialize)]
pub struct CurrencyReport {
    /// Finished syncs that ended with a list which was not called current.
    syncs_not_current: u64,
    /// Those that were due once the faults excused nothing more, or all if there were none.
    syncs_due_in_calm: u64,
    syncs_current_in_calm: u64,
}

impl Currency {
    pub fn new(faults: Vec<Range<Duration>>) -> Self {
        let calm_from = faults.iter().map(|fault| fault.end).max();
        Self { faults, calm_from, ..Self::default() }
    }

    /// Counts a sync whose first choice is `edge`, whether or not it will finish.
    pub fn begin(&mut self, due: Duration, edge: usize) {
        if self.calm_from <= Some(due) {
            self.by_edge.entry(edge).or_default().begun += 1;
        }
    }

    /// Counts a sync that has finished, and the edge that called it current. One must, unless a fault was near.
    pub fn finish(
        &mut self,
        Range { start: due, end }: Range<Duration>,
        current_at: Option<usize>,
        reader: impl Display,
        findings: &mut Findings,
    ) {
        match current_at {
            Some(edge) if self.calm_from <= Some(due) => {
                self.by_edge.entry(edge).or_default().ended_current += 1;
            }
            Some(_) => {}
            None => self.not_current += 1,
        }
        if current_at.is_none() && !self.faults.iter().any(|it| it.start <= end && due < it.end) {
            findings.note(Finding::SyncNotCurrent, format_args!("{reader}, due at {due:.1?}"));
        }
    }

    /// Each of the `running` edges must have ended some sync current after the faults.
    pub fn judge(&self, running: &[usize], findings: &mut Findings) -> CurrencyReport {
        for (edge, &EdgeTally { begun, ended_current }) in &self.by_edge {
            if begun >= SYNCS_MIN && ended_current == 0 && running.contains(edge) {
                let what = format_args!("edge {edge}: {begun} syncs began there after any faults");
                findings.note(Finding::EdgeNotCurrent, what);
            }
        }
        CurrencyReport {
            syncs_not_current: self.not_current,
            syncs_due_in_calm: self.by_edge.values().map(|it| it.begun).sum(),
            syncs_current_in_calm: self.by_edge.values().map(|it| it.ended_current).sum(),
        }
    }
}

impl Display for CurrencyReport {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { syncs_not_current, syncs_due_in_calm: due, syncs_current_in_calm: current } =
            self;
        write!(
            f,
            "{current} of the {due} syncs after any faults; {syncs_not_current} ended stale in all"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_excuses_only_the_syncs_that_it_overlaps() {
        let span = |start, end| Duration::from_secs(start)..Duration::from_secs(end);
        let is_excused = |sync| {
            let mut findings = Findings::default();
            let mut currency = Currency::new(vec![span(10, 30), span(50, 70)]);
            currency.finish(sync, None, "a phone", &mut findings);
            !findings.has(Finding::SyncNotCurrent)
        };
        assert_eq!([span(8, 11), span(29, 35), span(45, 75)].map(is_excused), [true; 3]);
        assert_eq!([span(8, 9), span(30, 49), span(70, 71)].map(is_excused), [false; 3]);
    }
}
