//! `driftwood-lab load`: plays a workload against real edges, and checks every answer.
//!
//! A run has three phases, a file each: `history`, `play` and `settle`. They share a `Run`.
//! `docs/reference/lab.md` says what is checked and how each figure is measured.

pub mod attached;
mod bounds;
mod cache;
mod census;
pub mod cluster;
mod currency;
mod export;
mod faults;
pub mod findings;
mod gate;
mod gossip;
pub mod history;
pub mod https;
pub mod link;
pub mod model;
mod operator;
pub mod phone;
mod plain;
pub mod play;
mod recovery;
mod repairs;
pub mod report;
pub mod run;
mod sabotage;
pub mod score;
pub mod settle;
mod targeting;
mod timeline;
pub mod timing;
mod verifier;
pub mod watch;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use tokio::signal::unix::{SignalKind, signal};

use self::{
    cache::Cache,
    census::Census,
    cluster::{Cores, Scratch, Setup},
    run::Run,
    sabotage::Sabotage,
};
use crate::workload::{Overrides, Plan, Workload};

/// The options of `driftwood-lab load`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The workload: see workloads/README.md.
    file: PathBuf,

    /// The number of edges, whatever the scale.
    #[arg(long, value_name = "N")]
    edges: Option<usize>,

    /// Multiplies phones and edges: 0.1, or 1/60. Above 1 it needs --edges.
    #[arg(long, value_name = "F", value_parser = fraction)]
    scale: Option<f64>,

    /// Seeds every draw, in place of the file's seed.
    #[arg(long, value_name = "S")]
    seed: Option<u64>,

    /// Plays the load F times slower: the same phones, draws and faults, at stretched times.
    #[arg(long, value_name = "F", value_parser = fraction, default_value = "1")]
    stretch: f64,

    /// The fewest cores that the tool keeps for itself; a quarter of them by default.
    #[arg(long, value_name = "N")]
    tool_cores: Option<usize>,

    /// Has all the edges share N cores, in place of one each.
    #[arg(long, value_name = "N", conflicts_with = "tool_cores")]
    edge_cores: Option<usize>,

    /// Gives each edge N cores of its own, in place of one.
    #[arg(long, value_name = "N", conflicts_with_all = ["tool_cores", "edge_cores"])]
    cores_per_edge: Option<usize>,

    /// Keeps the edges' witnesses on the disk, as a real cluster does, and not in memory.
    #[arg(long)]
    witness_on_disk: bool,

    /// Runs the edges of another build: its `driftwood-lab`. It must speak this build's device protocol.
    #[arg(long, value_name = "FILE")]
    edge_program: Option<PathBuf>,

    /// How many phones are real. Each costs the tool as much as a hundred light ones.
    #[arg(long, value_name = "N", default_value_t = history::REAL_PHONES)]
    real_phones: usize,

    /// The most steps in which the history's edits are made. With fewer it is shorter, and more phones return from the same frontier.
    #[arg(long, value_name = "N", default_value_t = history::STEPS_MAX)]
    history_steps: usize,

    /// How long to measure the edges at rest, after they have settled.
    #[arg(long, value_name = "SECONDS", default_value = "10")]
    idle: u64,

    /// Puts an empty nginx in front of the edges' packs. Installs it with apt-get if it is missing.
    #[arg(long)]
    cache: bool,

    /// Other builds of `driftwood-lab`. An edge's first restart runs the first, and so on.
    #[arg(long, value_name = "PROGRAM", num_args = 1..)]
    restart_with: Vec<PathBuf>,

    /// Ends the output with one line of JSON.
    #[arg(long)]
    json: bool,

    /// Where to keep the edges' and phones' folders during the run. It must be on a real disk.
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    dir: PathBuf,

    /// Allows a --dir that is in memory, where fsync is free. The report says so.
    #[arg(long)]
    allow_tmpfs: bool,

    /// Has the cluster replace an edge that is silent for this long, such as 10s, or `never`.
    #[arg(long, value_name = "TIME")]
    replace_after: Option<driftwood_edge::cluster::ReplaceAfter>,

    /// Also exports the impressions to this empty PostgreSQL database, and checks its table.
    #[arg(long, value_name = "URL")]
    export: Option<String>,

    /// Kills the exporter so many times during the load.
    #[arg(long, value_name = "N", default_value_t = 0, requires = "export")]
    exporter_kills: u32,

    /// Plants an error, to show that the checks find it.
    #[arg(long, value_name = "KIND")]
    sabotage: Option<Sabotage>,
}

/// Plays the workload and prints the report. Fails if any answer was wrong.
pub fn run(options: &Options) -> anyhow::Result<()> {
    let workload = Workload::read(&options.file);
    let workload = workload.with_context(|| format!("in {}", options.file.display()))?;
    let overrides = Overrides { edges: options.edges, scale: options.scale, seed: options.seed };
    let plan = Plan::new(&workload, overrides)?.stretched(options.stretch)?;
    let cache = options.cache.then(Cache::prepare).transpose()?;
    raise_file_limit()?;
    let mut setup = Setup { cache: cache.clone(), ..Setup::for_plan(&plan) };
    if options.export.is_some() {
        setup.app_sql = export::app_sql(&setup.app_sql);
    }
    if let Some(program) = &options.edge_program {
        setup.program =
            program.canonicalize().with_context(|| format!("cannot find {}", program.display()))?;
        setup.may_run_old_edges = true;
    }
    let cores = match (options.edge_cores, options.cores_per_edge) {
        (Some(count), _) => Cores::shared(count)?,
        (_, Some(count)) => Cores::several_each(plan.edges(), count)?,
        _ => Cores::split_keeping(plan.edges(), options.tool_cores)?,
    };
    cores.pin_tool()?;

    // Declared before the runtime, so that the folders go only after everything that uses them.
    let create = if options.allow_tmpfs { Scratch::create_anywhere } else { Scratch::create };
    let mut scratch = create(&options.dir)?;
    scratch.has_lasting_witnesses = options.witness_on_disk;
    let scratch = Arc::new(scratch);
    let runtime = tokio::runtime::Runtime::new()?;
    let report = runtime.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let (blank, idle) = (Census::blank(), Duration::from_secs(options.idle));
        let run = Arc::new(Run::start(plan, scratch.clone(), cores, options.sabotage, setup)?);
        if let Some(after) = options.replace_after {
            tokio::task::block_in_place(|| repairs::set(run.cluster.folder(), after))?;
        }
        run.cluster.builds.lock().programs.clone_from(&options.restart_with);
        tokio::select! {
            report = phases(&run, options, blank, idle, cache.as_deref()) => {
                report.and_then(|report| run.cluster.builds.lock().check().map(|()| report))
            }
            error = run.keep_time() => Err(error),
            _ = interrupt.recv() => Err(anyhow::anyhow!("interrupted")),
            _ = terminate.recv() => Err(anyhow::anyhow!("terminated")),
        }
    })?;

    println!("{report}");
    if options.json {
        println!("{}", serde_json::to_string(&report)?);
    }
    anyhow::ensure!(report.passed, "the run failed: see the findings above");
    Ok(())
}

async fn phases(
    run: &Arc<Run>,
    options: &Options,
    blank: Census,
    idle: Duration,
    cache: Option<&str>,
) -> anyhow::Result<report::Report> {
    let phones = history::play(run, options.real_phones, options.history_steps).await?;
    // It starts only now, so that the history cannot have warmed it.
    let mut cache = match cache {
        Some(address) => Some(Cache::start(run, address).await?),
        None => None,
    };
    let mut watch = watch::Watch::start(run).await?;
    let exporter = options.export.as_ref().map(|url| export::Exporter::new(run.clone(), url));
    let exporter = exporter.transpose()?.map(|it| it.start(options.exporter_kills));
    let before_load = Census::take(run, &watch.gossip).await?;
    let played = play::load(run, phones).await?;
    let cache_cpu_s = cache.as_mut().map(Cache::cpu_s).transpose()?;
    let (after_load, settled) = tokio::try_join!(
        Census::take(run, &watch.gossip),
        settle::settle(run, played.phones, played.last_write_at, &watch)
    )?;
    watch.stop().await;
    if let Some(exporter) = exporter {
        println!("{}", tokio::task::spawn_blocking(|| exporter.finish()).await??);
    }
    let mut phases =
        vec![("history", before_load.since(&blank)), ("load", after_load.since(&before_load))];
    if !idle.is_zero() {
        let before_rest = Census::take(run, &watch.gossip).await?;
        tokio::time::sleep(idle).await;
        phases.push(("idle", Census::take(run, &watch.gossip).await?.since(&before_rest)));
    }
    run.cluster.check_alive()?;
    Ok(report::Report::new(
        run,
        played.start,
        played.healed_at,
        &settled,
        &watch,
        phases,
        cache_cpu_s,
    ))
}

/// Each open sync has a socket, and an overloaded cluster leaves many open.
pub fn raise_file_limit() -> std::io::Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

fn fraction(text: &str) -> Result<f64, std::num::ParseFloatError> {
    let (above, below) = text.split_once('/').unwrap_or((text, "1"));
    Ok(above.parse::<f64>()? / below.parse::<f64>()?)
}
