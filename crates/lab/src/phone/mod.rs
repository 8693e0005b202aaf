//! `driftwood-lab phone`: what the shipped library costs a phone that holds the full catalog.
//!
//! One real edge lives through months of Pinecrest's edits. Two phones come back to it again and
//! again, each a process on one core: one is relaunched before every return, and one never is.
//! Every list that they show is checked against the load tool's model.

mod handset;
mod journey;
mod remote;
mod report;

use std::{path::PathBuf, sync::Arc};

pub use self::handset::serve as serve_handset;
use crate::{
    load::{
        cluster::{Cores, Scratch, Setup},
        run::Run,
    },
    workload::{Overrides, Plan, Workload},
};

/// The options of `driftwood-lab phone`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The days away before each return. The time of a merge is taken from those of three days.
    #[arg(long, value_name = "DAYS", value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..),
          default_value = "3,3,3,3,12,3,3,30,3,3,3,3")]
    away: Vec<u32>,

    /// The size of the catalog. The targets are for the default.
    #[arg(long, value_name = "N", default_value_t = 40_000)]
    campaigns: u32,

    /// Seeds every draw.
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,

    /// Ends the output with one line of JSON.
    #[arg(long)]
    json: bool,

    /// Where to keep the edge's and the phones' folders. It must be on a real disk.
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    dir: PathBuf,
}

/// Plays the months, and prints each figure beside its target. Fails if any list was wrong.
pub fn run(options: &Options) -> anyhow::Result<()> {
    let plan = Plan::new(&options.workload()?, Overrides::default())?;
    // One core for the edge, and one for the phones, which take turns.
    let cores = Cores::split(2)?;
    cores.pin_tool()?;
    let scratch = Arc::new(Scratch::create(&options.dir)?);
    let runtime = tokio::runtime::Runtime::new()?;
    let samples = runtime.block_on(async {
        let setup = Setup::for_plan(&plan);
        let run = Arc::new(Run::start(plan, scratch.clone(), cores, None, setup)?);
        tokio::select! {
            samples = journey::play(&run, &options.away) => samples,
            never = run.gate.keep_turning() => match never {},
            _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
        }
    })?;
    let report = report::Report::new(&samples);
    print!("{report}");
    if options.json {
        println!("{}", serde_json::to_string(&report)?);
    }
    Ok(())
}

impl Options {
    /// The catalog and the rate of edits of `storm.toml`. The cohort is the crowd whose impressions
    /// take some campaigns to their caps.
    fn workload(&self) -> anyhow::Result<Workload> {
        let Self { seed, campaigns, .. } = self;
        let (contracts, hours) = (campaigns * 3 / 10, 24 * self.away.iter().sum::<u32>());
        let edits_per_h = f64::from(*campaigns) / 80.0;
        Ok(Workload::parse(&format!(
            "seed = {seed}\n duration_s = 1\n edges = 1
             [catalog]\n campaigns = {campaigns}\n contracts = {contracts}\n active = 0.8
             contract_skew = 0.7\n payload_bytes = 200\n reach_cap = 0.05
             history_edits_per_h = {edits_per_h}
             [traffic]\n campaign_skew = 1.0
             [[cohort]]\n phones = {}\n offline_h = [{hours}, {hours}]\n impressions = {}",
            journey::CROWD * self.away.len() as u32,
            journey::RETURN_IMPRESSIONS,
        ))?)
    }
}
