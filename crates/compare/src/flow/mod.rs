//! `driftwood-lab flow`: the dataflow engine beside differential-dataflow.
//!
//! Each measurement runs in a child process of its own, so that no engine is charged for another's
//! memory. Children report a digest of their list after every change, and the parent checks each
//! one against a plain recomputation.

mod differential;
mod driftwood;
mod measure;
mod metadata;
mod pipeline;
mod product;
mod report;
mod scenario;

use std::process::{Command, Stdio};

use anyhow::{Context as _, Result, ensure};
use clap::ValueEnum;
use serde::de::DeserializeOwned;

use self::{
    differential::{Differential, Style},
    driftwood::Driftwood,
    pipeline::{Figures, Run},
    report::Report,
    scenario::Scenario,
};

/// What to measure.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Fixes every draw.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Runs of each engine, taken in turns. Each figure is the median of the runs.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    pub repeats: u16,
    /// Campaigns in the catalog. It has three contracts for every ten.
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(1_000..))]
    pub campaigns: u32,
    /// Impressions fall on only one campaign in this many.
    #[arg(long, default_value_t = 1, requires = "part")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=10))]
    pub one_in: u32,
    /// Edits before the catalog's metadata is weighed.
    #[arg(long, default_value_t = 1_000_000)]
    pub edits: u64,
    /// End the output with one line of JSON.
    #[arg(long)]
    pub json: bool,
    /// Run only this part, once and in this process, and print its raw record. For profiling.
    #[arg(long)]
    pub part: Option<Part>,
}

/// What one child process measures.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Part {
    /// The pipeline on a replica.
    Driftwood,
    /// The same, also making the deltas that replicas of the view alone would merge.
    Publishing,
    /// The pipeline on differential-dataflow, in the fastest form that we know.
    Differential,
    /// The same, joined as the SQL is written.
    Literal,
    /// The product of campaigns and contracts.
    Product,
    /// The catalog's metadata after many edits.
    Metadata,
}

/// Runs the benchmark. Fails on a wrong answer, never on a slow one.
pub fn run(options: &Options) -> Result<()> {
    if let Some(part) = options.part {
        println!("{}", run_part(options, part)?);
        return Ok(());
    }
    let engines = [Part::Driftwood, Part::Publishing, Part::Differential, Part::Literal];
    let [driftwood, publishing, differential, differential_literal] = race(options, engines)?;
    let larger = Options { campaigns: options.campaigns.saturating_mul(10), ..options.clone() };
    let [ten_times, differential_ten_times] = race(&larger, [Part::Driftwood, Part::Differential])?;
    // Spread over ten times the campaigns, a batch meets far more new counters and caps.
    let alike = Options { one_in: 10, ..larger };
    let [ten_times_alike, differential_ten_times_alike] =
        race(&alike, [Part::Driftwood, Part::Differential])?;
    let report = Report {
        seed: options.seed,
        campaigns: options.campaigns,
        driftwood,
        publishing,
        differential,
        differential_literal,
        ten_times,
        differential_ten_times,
        ten_times_alike,
        differential_ten_times_alike,
        product: in_child(options, Part::Product)?,
        metadata: in_child(options, Part::Metadata)?,
    };
    print!("{report}");
    if options.json {
        println!("{}", serde_json::to_string(&report)?);
    }
    Ok(())
}

/// Runs the engines in turns, and checks every answer of every run.
fn race<const N: usize>(options: &Options, engines: [Part; N]) -> Result<[Figures; N]> {
    let expected =
        Scenario::new(options.seed, options.campaigns, options.one_in).recompute_every_list();
    let mut figures = engines.map(|_| Vec::new());
    for _ in 0..options.repeats {
        for (engine, figures) in engines.into_iter().zip(&mut figures) {
            let run: Run = in_child(options, engine)?;
            run.check(&expected).with_context(|| format!("{engine:?} gave a wrong answer"))?;
            figures.push(run.figures);
        }
    }
    Ok(figures.map(|runs| Figures::median_of(&runs)))
}

fn in_child<T: DeserializeOwned>(options: &Options, part: Part) -> Result<T> {
    let name = part.to_possible_value().context("every part has a name")?;
    let output = Command::new(std::env::current_exe()?)
        .args(["flow", "--part", name.get_name()])
        .args(["--seed", &options.seed.to_string()])
        .args(["--campaigns", &options.campaigns.to_string()])
        .args(["--one-in", &options.one_in.to_string()])
        .args(["--edits", &options.edits.to_string()])
        .stderr(Stdio::inherit())
        .output()?;
    ensure!(output.status.success(), "{part:?} failed: {}", output.status);
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn run_part(options: &Options, part: Part) -> Result<serde_json::Value> {
    let &Options { seed, campaigns, one_in, edits, .. } = options;
    let scenario = || Scenario::new(seed, campaigns, one_in);
    let run = match part {
        Part::Driftwood => pipeline::run(scenario(), Driftwood::watching)?,
        Part::Publishing => pipeline::run(scenario(), Driftwood::publishing)?,
        Part::Differential => pipeline::run(scenario(), || Ok(Differential::new(Style::Expert)))?,
        Part::Literal => pipeline::run(scenario(), || Ok(Differential::new(Style::Literal)))?,
        Part::Product => return Ok(serde_json::to_value(product::run(&scenario())?)?),
        Part::Metadata => return Ok(serde_json::to_value(metadata::run(seed, campaigns, edits)?)?),
    };
    Ok(serde_json::to_value(run)?)
}
