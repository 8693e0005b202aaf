//! The faults that the operator says were injected.

use std::path::Path;

use anyhow::ensure;
use serde::Deserialize;

use super::{Terms, to_ms};
use crate::{load::faults::HEAL_MAX, workload::FaultKind};

/// One fault. Its times are from the start of the load.
pub struct Fault {
    pub kind: FaultKind,
    pub machines: Vec<usize>,
    /// When it was ordered.
    pub from_ms: i64,
    /// When its end was ordered. The time to agree counts from then.
    pub until_ms: i64,
    /// When that order had reached every machine.
    pub over_ms: i64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    fault: Vec<Declared>,
}

/// Times are in Unix seconds.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Declared {
    kind: FaultKind,
    machines: Vec<usize>,
    from: f64,
    until: Option<f64>,
    over: Option<f64>,
}

pub fn read(path: &Path, start_ms: i64, terms: &Terms) -> anyhow::Result<Vec<Fault>> {
    let file: File = driftwood_text::from_toml(&driftwood_text::read(path)?)?;
    let fault = |Declared { kind, machines, from, until, over }| {
        let until = until.unwrap_or(from);
        let [from_ms, until_ms, over_ms] =
            [from, until, over.unwrap_or(until)].map(|time_s| to_ms(time_s) - start_ms);
        ensure!(from_ms <= until_ms && until_ms <= over_ms, "a {kind} ends before it begins");
        ensure!(machines.iter().all(|&it| it < terms.machines), "a {kind} hits no known machine");
        Ok(Fault { kind, machines, from_ms, until_ms, over_ms })
    };
    file.fault.into_iter().map(fault).collect()
}

impl Fault {
    pub fn destroys(&self, machine: usize) -> bool {
        self.kind == FaultKind::Destroy && self.machines.contains(&machine)
    }

    /// Whether it explains that a process on this machine was found to be new.
    pub fn restarts(&self, machine: usize, at_ms: i64) -> bool {
        let is_near = (self.from_ms..=self.healed_ms()).contains(&at_ms);
        is_near && self.kind.stops_the_edge() && self.machines.contains(&machine)
    }

    /// When answers must be fresh again.
    pub fn healed_ms(&self) -> i64 {
        self.over_ms + HEAL_MAX.as_millis() as i64
    }

    /// The edges that it hits, in order.
    pub fn edges(&self, terms: &Terms) -> Vec<usize> {
        let is_hit = |&edge: &usize| self.machines.contains(&terms.machine_of(edge));
        (0..terms.edges).filter(is_hit).collect()
    }
}
