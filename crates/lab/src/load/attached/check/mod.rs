//! The check of a run: all machines' histories, merged.
//!
//! `counts` compares the final counters with the batches. `replay` takes every answer through the
//! model, in order of time. `report` adds the figures. Only the `faults` that are declared excuse
//! anything.

mod costs;
mod counts;
mod faults;
mod moments;
mod phases;
mod replay;
mod report;
mod sums;

use std::path::PathBuf;

use anyhow::{Context, ensure};
use rayon::prelude::*;

use self::{faults::Fault, report::Report};
use super::{
    history::{self, Event, History},
    share::{Share, Terms},
};
use crate::{
    load::{findings::Finding, model::Tables, score::Score},
    workload::Plan,
};

/// The options of `driftwood-lab attach check`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The `history` of every machine. Only one that was destroyed may lack it.
    #[arg(value_name = "HISTORY", required = true)]
    histories: Vec<PathBuf>,

    /// The `tables` of any one machine. A machine has none if its edges never came to rest.
    #[arg(long, value_name = "FILE")]
    tables: Option<PathBuf>,

    /// The faults that you injected: see docs/reference/lab.md.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,

    /// The most that a machine's clock may be from the true time.
    #[arg(long, value_name = "MS", default_value_t = 50)]
    clock_error_ms: u32,

    /// Ends the output with one line of JSON, which has each machine's figures too.
    #[arg(long)]
    json: bool,
}

/// All that is known of a run.
struct RunRecord {
    terms: Terms,
    plan: std::sync::Arc<Plan>,
    machines: Vec<Part>,
    faults: Vec<Fault>,
    tables: Option<Tables>,
    clock_error_ms: i64,
    score: Score,
}

/// One machine's part of a run.
struct Part {
    share: Share,
    history: Option<History>,
    /// By when it was gone, if it was destroyed.
    destroyed_ms: Option<i64>,
}

/// Checks the histories and prints the report. Fails if anything was wrong.
pub fn check(options: &Options) -> anyhow::Result<()> {
    let record = RunRecord::read(options)?;
    record.check_ends();
    let counted = counts::check(&record);
    let lags = replay::check(&record, &counted);
    let report = Report::new(&record, &counted, &lags);
    println!("{report}");
    if options.json {
        println!("{}", serde_json::to_string(&report)?);
    }
    ensure!(report.passed, "the run failed: see the findings above");
    Ok(())
}

impl RunRecord {
    fn read(options: &Options) -> anyhow::Result<Self> {
        let histories = options.histories.par_iter().map(|path| History::load(path));
        let histories = histories.collect::<anyhow::Result<Vec<_>>>()?;
        let (terms, start_ms) = (histories[0].header.terms.clone(), histories[0].start_ms);
        let faults = options.faults.as_deref().map(|path| faults::read(path, start_ms, &terms));
        let faults = faults.transpose().context("cannot use the faults")?.unwrap_or_default();
        let plan = terms.plan()?;
        let part = |(machine, share)| {
            let destroyed = faults.iter().find(|fault| fault.destroys(machine));
            Part { share, history: None, destroyed_ms: destroyed.map(|fault| fault.over_ms) }
        };
        let mut machines =
            Vec::from_iter((0..).zip(terms.shares(&plan, 0..plan.phone_count())).map(part));
        for (history, path) in histories.into_iter().zip(&options.histories) {
            let is_of_this_run = history.header.terms == terms && history.start_ms == start_ms;
            ensure!(is_of_this_run, "{} is of another run than the first", path.display());
            let earlier = machines[history.header.machine].history.replace(history);
            ensure!(earlier.is_none(), "{} is its machine's second history", path.display());
        }
        let (tables, clock_error_ms) = (
            options.tables.as_deref().map(history::load).transpose()?,
            options.clock_error_ms.into(),
        );
        let (score, plan) = (Score::new(&plan), plan.into());
        Ok(Self { terms, plan, machines, faults, tables, clock_error_ms, score })
    }

    /// Each machine that survived must have ended with the same tables, and found nothing wrong.
    /// Nothing may have restarted but for a fault.
    fn check_ends(&self) {
        let hash = self.tables.as_ref().map(history::hash);
        for (machine, part) in self.machines.iter().enumerate() {
            let wrong =
                |kind, what: &str| self.score.found(kind, format_args!("machine {machine}"), what);
            let mut hashes = None;
            for (at_ms, event) in part.events() {
                let is_explained = || self.faults.iter().any(|it| it.restarts(machine, *at_ms));
                let restarted = match event {
                    Event::Sampled(sample) => sample.edges.iter().any(|edge| edge.restarted),
                    event => matches!(event, Event::Resumed),
                };
                match event {
                    Event::Ended { tables } => hashes = Some(tables),
                    Event::Scored(scored) => self.score.totals().findings.add(&scored.findings),
                    _ if restarted && !is_explained() => {
                        wrong(
                            Finding::BadRecord,
                            &format!("no fault explains a restart at {} s", at_ms / 1000),
                        );
                    }
                    _ => {}
                }
            }
            let is_same = |&edge: &usize| {
                hashes.zip(hash).is_some_and(|(all, hash)| all.contains(&(edge, hash)))
            };
            match (part.destroyed_ms, hashes) {
                (Some(_), _) => {}
                (None, None) => wrong(Finding::BadRecord, "its history is missing, or has no end"),
                _ if part.share.edges.iter().all(is_same) => {}
                _ => wrong(
                    Finding::EdgesDisagree,
                    "an edge did not end with the same tables as the others",
                ),
            }
        }
    }

    /// Whether every edge that was not destroyed ended with the same tables.
    fn edges_agree(&self) -> bool {
        let events = self.machines.iter().filter(|part| part.survived()).flat_map(Part::events);
        let ends = events.filter_map(|(_, event)| match event {
            Event::Ended { tables } => Some(tables),
            _ => None,
        });
        let hashes = Vec::from_iter(ends.flatten().map(|&(_, hash)| hash));
        hashes.len() == self.survivors().len() && hashes.iter().all(|hash| *hash == hashes[0])
    }

    /// The edges that were not destroyed.
    fn survivors(&self) -> Vec<usize> {
        let survived = |&edge: &usize| self.machines[self.terms.machine_of(edge)].survived();
        (0..self.terms.edges).filter(survived).collect()
    }
}

impl Part {
    fn events(&self) -> &[(i64, Event)] {
        self.history.as_ref().map_or(&[], |history| &history.events)
    }

    fn survived(&self) -> bool {
        self.destroyed_ms.is_none()
    }

    /// Whether something that was due then, and that the history does not show, may have been done.
    fn may_be_unrecorded(&self, due_s: f64) -> bool {
        let has_ended = || self.events().iter().rev().any(|it| matches!(it.1, Event::Ended { .. }));
        self.destroyed_ms.map_or_else(|| !has_ended(), |gone_ms| to_ms(due_s) <= gone_ms)
    }
}

fn to_ms(seconds: f64) -> i64 {
    (1e3 * seconds) as i64
}
