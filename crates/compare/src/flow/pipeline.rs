//! Times one engine on the scenario.
//!
//! The clock covers all that an engine does, from taking a change in its own types until the ads
//! that entered and left the list are in the caller's hands. It stops for drawing and checking.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{
    measure::{data_mb, micros, peak_rss_mb, quantile, rss_mb, timed},
    scenario::{Change, Digest, Kind, PHASES, Scenario},
};

/// The catalog is handed over in pieces of this many rows, and settled once, at the end.
const LOAD_ROWS: usize = 1_000;

/// Something that maintains Pinecrest's list.
pub trait Engine {
    /// Rows or a change, in the engine's own types.
    type Input;

    /// The insertion of these contracts.
    fn contracts(&mut self, scenario: &Scenario, ids: &[u32]) -> Self::Input;
    /// The insertion of these campaigns.
    fn campaigns(&mut self, scenario: &Scenario, ids: &[u32]) -> Self::Input;
    /// One change.
    fn change(&mut self, scenario: &Scenario, change: Change) -> Self::Input;
    /// Takes an input. Timed.
    fn feed(&mut self, input: Self::Input) -> Result<()>;
    /// Brings the list up to date, and collects how it changed. Timed.
    fn settle(&mut self);
    /// Applies what was collected to `list`, and forgets it.
    fn drain(&mut self, list: &mut Digest);
    /// The whole list, if the engine keeps one that can be read.
    fn read(&self) -> Option<Digest>;
}

/// What one run measured and answered.
#[derive(Serialize, Deserialize)]
pub struct Run {
    /// What it measured.
    pub figures: Figures,
    /// The list after the build and after each change, as the engine's changes add up.
    lists: Vec<Digest>,
}

/// What was measured. A time is a median, unless its name says otherwise.
#[derive(Clone, Serialize, Deserialize)]
pub struct Figures {
    pub build_ms: f64,
    /// The whole process, after the last change.
    pub rss_mb: Option<f64>,
    /// The same, without its code.
    pub data_mb: Option<f64>,
    pub peak_rss_mb: Option<f64>,
    /// The whole process, before the engine existed.
    pub empty_rss_mb: Option<f64>,
    pub toggle_us: f64,
    pub toggle_p99_us: f64,
    pub largest_toggle_us: f64,
    pub batch_us: f64,
    pub batch_p99_us: f64,
    pub cap_edit_us: f64,
    /// The campaigns that batches took off the list.
    pub caps_reached: i64,
    /// The counters that batches raised for the first time.
    pub new_counters: usize,
}

/// Builds the pipeline, then plays every phase.
pub fn run<E: Engine>(mut scenario: Scenario, new: impl FnOnce() -> Result<E>) -> Result<Run> {
    let empty_rss_mb = rss_mb();
    let mut build = Duration::ZERO;
    let mut engine = timed(&mut build, new)?;
    load(&mut engine, &scenario, &mut build)?;
    let mut list = Digest::default();
    engine.drain(&mut list);

    let (mut lists, mut times) = (vec![list], Vec::new());
    let (mut caps_reached, mut new_counters) = (0, 0);
    for (kind, changes) in PHASES {
        let len_before = list.len;
        for _ in 0..changes {
            let change = scenario.change(kind);
            new_counters += change.new_counters();
            let input = engine.change(&scenario, change);
            let mut spent = Duration::ZERO;
            timed(&mut spent, || engine.feed(input).map(|()| engine.settle()))?;
            times.push((kind, micros(spent)));
            engine.drain(&mut list);
            lists.push(list);
        }
        if kind == Kind::Batch {
            caps_reached += len_before - list.len;
        }
    }
    ensure!(engine.read().is_none_or(|read| read == list), "the list differs from its changes");

    let time = |kind, share| quantile(times.iter().filter(|t| t.0 == kind).map(|t| t.1), share);
    let figures = Figures {
        build_ms: micros(build) / 1e3,
        rss_mb: rss_mb(),
        data_mb: data_mb(),
        peak_rss_mb: peak_rss_mb(),
        empty_rss_mb,
        toggle_us: time(Kind::Toggle, 0.5),
        toggle_p99_us: time(Kind::Toggle, 0.99),
        largest_toggle_us: time(Kind::LargestToggle, 0.5),
        batch_us: time(Kind::Batch, 0.5),
        batch_p99_us: time(Kind::Batch, 0.99),
        cap_edit_us: time(Kind::Cap, 0.5),
        caps_reached,
        new_counters,
    };
    Ok(Run { figures, lists })
}

/// Gives the engine the whole catalog, and settles it.
pub fn load<E: Engine>(engine: &mut E, scenario: &Scenario, spent: &mut Duration) -> Result<()> {
    let ids = |len: usize| (0..len as u32).collect::<Vec<_>>();
    for ids in ids(scenario.active.len()).chunks(LOAD_ROWS) {
        let input = engine.contracts(scenario, ids);
        timed(spent, || engine.feed(input))?;
    }
    for ids in ids(scenario.campaigns.len()).chunks(LOAD_ROWS) {
        let input = engine.campaigns(scenario, ids);
        timed(spent, || engine.feed(input))?;
    }
    timed(spent, || engine.settle());
    Ok(())
}

impl Run {
    /// Fails unless every list was the one expected.
    pub fn check(&self, expected: &[Digest]) -> Result<()> {
        ensure!(self.lists.len() == expected.len(), "{} answers came", self.lists.len());
        for (change, (got, expected)) in self.lists.iter().zip(expected).enumerate() {
            ensure!(got == expected, "after change {change} the list is {got:?}, not {expected:?}");
        }
        ensure!(self.figures.caps_reached > 0, "no batch reached a cap");
        Ok(())
    }
}

impl Figures {
    /// Each figure's median over several runs.
    pub fn median_of(runs: &[Self]) -> Self {
        let time = |figure: fn(&Self) -> f64| quantile(runs.iter().map(figure), 0.5);
        let memory = |figure: fn(&Self) -> Option<f64>| {
            runs.iter().map(figure).collect::<Option<Vec<_>>>().map(|mb| quantile(mb, 0.5))
        };
        Self {
            build_ms: time(|run| run.build_ms),
            rss_mb: memory(|run| run.rss_mb),
            data_mb: memory(|run| run.data_mb),
            peak_rss_mb: memory(|run| run.peak_rss_mb),
            empty_rss_mb: memory(|run| run.empty_rss_mb),
            toggle_us: time(|run| run.toggle_us),
            toggle_p99_us: time(|run| run.toggle_p99_us),
            largest_toggle_us: time(|run| run.largest_toggle_us),
            batch_us: time(|run| run.batch_us),
            batch_p99_us: time(|run| run.batch_p99_us),
            cap_edit_us: time(|run| run.cap_edit_us),
            caps_reached: runs[0].caps_reached,
            new_counters: runs[0].new_counters,
        }
    }
}
