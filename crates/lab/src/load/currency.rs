//! Whether a load's syncs end current when they must.
//!
//! A sync may end with a busy edge's list, which is not called current. That is no wrong answer,
//! so without this check a cluster that is never current would pass.

use std::{collections::BTreeMap, fmt::Display, time::Duration};

use serde::Serialize;

use super::findings::{Finding, Findings};

/// An edge is judged by the load only if so many syncs began there after the faults. A single one
/// may move to another edge over a slow handshake. Every edge is also judged by a last sync.
const SYNCS_MIN: u64 = 5;

/// The tally of one load.
#[derive(Default)]
pub struct Currency {
    /// When the faults excuse nothing more, from the start of the load. `None` if there are none.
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
    pub fn new(calm_from: Option<Duration>) -> Self {
        Self { calm_from, ..Self::default() }
    }

    /// Counts a sync whose first choice is `edge`, whether or not it will finish.
    pub fn begin(&mut self, due: Duration, edge: usize) {
        if self.calm_from <= Some(due) {
            self.by_edge.entry(edge).or_default().begun += 1;
        }
    }

    /// Counts a sync that has finished, and the edge that called it current, if one did.
    pub fn finish(
        &mut self,
        due: Duration,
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
        if current_at.is_none() && self.calm_from.is_none() {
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
