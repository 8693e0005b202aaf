//! When each machine finished each phase, and how long syncs waited at each time and machine.

use std::{collections::BTreeMap, time::Duration};

use serde::Serialize;

use super::{Event, Part, RunRecord, to_ms};
use crate::load::{report::shown, score::Waits};

const PERIOD_S: u32 = 10;

/// Times are in seconds from the start of the load.
#[derive(Serialize)]
pub struct Phases {
    /// Those that survived.
    by_machine: BTreeMap<usize, MachinePhases>,
    /// The finished syncs, by the start of the period in which they were due.
    by_period: BTreeMap<u32, WaitFigures>,
}

#[derive(Serialize)]
struct MachinePhases {
    /// When the last phone that brought impressions finished its first sync.
    returned_s: Option<f64>,
    /// When the last sync finished.
    synced_s: Option<f64>,
    /// Since when its edges have shown their final digests.
    settled_s: Option<f64>,
    waits: WaitFigures,
}

#[derive(Serialize)]
struct WaitFigures {
    syncs: u64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
}

impl Phases {
    pub fn of(record: &RunRecord) -> Self {
        let (mut by_machine, mut by_period) = (BTreeMap::new(), BTreeMap::new());
        for (machine, part) in record.machines.iter().enumerate() {
            let phases = MachinePhases::of(part, &mut by_period);
            by_machine.extend(part.survived().then_some((machine, phases)));
        }
        let by_period = by_period.iter().map(|(&at_s, waits)| (at_s, WaitFigures::of(waits)));
        Self { by_machine, by_period: by_period.collect() }
    }

    pub fn lines(&self) -> [(&'static str, String); 3] {
        let spread = |time: fn(&MachinePhases) -> Option<f64>| {
            let mut all = Vec::from_iter(self.by_machine.values().filter_map(time));
            all.sort_by(f64::total_cmp);
            let by = |percent: usize| all.get(all.len().saturating_sub(1) * percent / 100).copied();
            let [half, most, last] = [50, 90, 100].map(|percent| shown(by(percent), 1));
            format!("half of the machines at {half} s, 90% at {most} s, all at {last} s")
        };
        [
            ("last return", spread(|it| it.returned_s)),
            ("last sync", spread(|it| it.synced_s)),
            ("final state", spread(|it| it.settled_s)),
        ]
    }
}

impl MachinePhases {
    fn of(part: &Part, by_period: &mut BTreeMap<u32, Waits>) -> Self {
        let (mut returned_s, mut synced_s, mut settled_s) = (None, None, None);
        let mut waits = Waits::default();
        for &(at_ms, ref event) in part.events() {
            let at_s = Some(at_ms as f64 / 1e3);
            match *event {
                Event::Finished { sync, .. } => {
                    let sync = &part.share.syncs[sync as usize];
                    let wait = Duration::from_millis((at_ms - to_ms(sync.due_s)).max(0) as u64);
                    waits.record(wait);
                    let period_s = sync.due_s as u32 / PERIOD_S * PERIOD_S;
                    by_period.entry(period_s).or_default().record(wait);
                    synced_s = at_s;
                    if sync.number == 1 && sync.impressions > 0 {
                        returned_s = at_s;
                    }
                }
                Event::Digested { .. } => settled_s = at_s,
                _ => {}
            }
        }
        Self { returned_s, synced_s, settled_s, waits: WaitFigures::of(&waits) }
    }
}

impl WaitFigures {
    fn of(waits: &Waits) -> Self {
        let [p50_ms, p99_ms] = [0.5, 0.99].map(|quantile| waits.quantile_ms(quantile));
        Self { syncs: waits.count(), p50_ms, p99_ms }
    }
}
