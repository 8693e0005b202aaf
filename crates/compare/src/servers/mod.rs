//! `driftwood-lab compare`: one workload against Driftwood, the floor, Redis and PostgreSQL.
//!
//! Invariant: every system gets the same cores, the same draws at a given rate, a full TLS
//! handshake for each sync, and the same `gauge`. Each rate starts from the same history, so no
//! point depends on those before it. `docs/reference/lab.md` says how to read the report.

mod dial;
mod driftwood;
mod floor;
mod gauge;
mod play;
mod plot;
mod point;
mod process;
mod report;
mod rival;
mod search;
mod stage;
pub mod tables;

use std::path::PathBuf;

use anyhow::Context;
use driftwood_lab::{
    load::cluster::Cores,
    workload::{Overrides, Plan, Workload},
};
use serde::Serialize;

pub use self::floor::{FloorOptions, serve_floor};
use self::{
    floor::{Floor, Sizes},
    point::Point,
    report::{Curve, Report},
    rival::{Postgres, Redis, Rival},
    stage::Stage,
};

/// The options of `driftwood-lab compare`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The workload: see workloads/README.md. Its faults are left out.
    file: PathBuf,

    /// Seeds every draw, in place of the file's seed.
    #[arg(long, value_name = "S")]
    seed: Option<u64>,

    /// Ends the output with one line of JSON.
    #[arg(long)]
    json: bool,

    /// Measures only these systems.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    only: Vec<System>,

    /// Tries these rates, in syncs a second, in place of the search.
    #[arg(long, value_delimiter = ',')]
    rates: Vec<f64>,

    /// How long each rate is offered, at most the workload's own length.
    #[arg(long, value_name = "SECONDS", default_value_t = 10.0)]
    window: f64,

    /// The size of the floor's reply, in place of Driftwood's mean in this run.
    #[arg(long, value_name = "BYTES")]
    reply_bytes: Option<usize>,

    /// With --reply-bytes: the size of a pack that each of the floor's phones then fetches without TLS.
    #[arg(long, value_name = "BYTES", requires = "reply_bytes", default_value_t = 0)]
    pack_bytes: usize,

    /// The number of cores that all the servers share, in place of one for each edge.
    #[arg(long, value_name = "N")]
    edge_cores: Option<usize>,

    /// Keeps the witnesses of Driftwood's edges on the disk, as a real cluster does.
    #[arg(long)]
    witness_on_disk: bool,

    /// Draws wait against load, as SVG.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,

    /// Where to keep the servers' folders during the run. It must be on a real disk.
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    dir: PathBuf,
}

/// In the order in which they run: the floor needs Driftwood's reply size.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    clap::ValueEnum,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "lowercase")]
enum System {
    Driftwood,
    Floor,
    Redis,
    #[strum(to_string = "PostgreSQL")]
    Postgres,
}

/// Finds each system's top rate and prints the report. Fails if any answer was wrong.
pub fn run(options: &Options) -> anyhow::Result<()> {
    let comparison = Comparison::new(options)?;
    let mut report = Report::new(&comparison.whole, &comparison.stage);
    for &system in <System as strum::VariantArray>::VARIANTS {
        if options.includes(system) {
            let points = comparison.measure(system, &report);
            report.add(system, Curve::new(points.with_context(|| format!("measuring {system}"))?));
        }
    }

    println!("{report}");
    if options.json {
        println!("{}", serde_json::to_string(&report)?);
    }
    if let Some(path) = &options.plot {
        let title = options.file.file_name().unwrap_or_default().to_string_lossy();
        plot::draw(&report, &title, path).with_context(|| format!("in {}", path.display()))?;
    }
    anyhow::ensure!(report.passed, "an answer was wrong: see the findings above");
    Ok(())
}

impl Options {
    fn includes(&self, system: System) -> bool {
        self.only.is_empty() || self.only.contains(&system)
    }
}

struct Comparison<'a> {
    options: &'a Options,
    /// The workload as the file has it, and how many syncs that makes.
    whole: Plan,
    syncs: f64,
    short: Workload,
    window_s: f64,
    stage: Stage,
}

impl<'a> Comparison<'a> {
    fn new(options: &'a Options) -> anyhow::Result<Self> {
        let mut amounts = options.rates.iter().chain([&options.window]);
        anyhow::ensure!(amounts.all(|&it| it > 0.0), "--rates and --window must be above 0");
        let knows_reply = options.reply_bytes.is_some() || options.includes(System::Driftwood);
        anyhow::ensure!(
            knows_reply || !options.includes(System::Floor),
            "the floor's reply is of Driftwood's size: add driftwood to --only, or give --reply-bytes"
        );
        anyhow::ensure!(
            options.edge_cores.is_none()
                || ![System::Redis, System::Postgres].iter().any(|&it| options.includes(it)),
            "--edge-cores is for Driftwood and the floor: name those with --only"
        );
        let workload = Workload::read(&options.file);
        let workload = workload.with_context(|| format!("in {}", options.file.display()))?;
        let whole = Plan::new(&workload, Overrides { seed: options.seed, ..Overrides::default() })?;
        anyhow::ensure!(
            whole.targeting().is_none(),
            "only `load` plays a workload with [targeting]"
        );
        let syncs = whole.phones().map(|phone| phone.syncs.len() as f64).sum();
        let window_s = options.window.min(whole.duration_s());
        anyhow::ensure!(syncs * window_s > 0.0, "the workload has no rate of syncs to scale");
        let cores = match options.edge_cores {
            Some(count) => Cores::shared(count)?,
            None => Cores::split(whole.edges())?,
        };
        let stage = Stage::new(whole.edges(), cores, &options.dir)?;
        Ok(Self { options, short: workload.shortened_to(window_s), whole, syncs, window_s, stage })
    }

    fn measure(&self, system: System, so_far: &Report) -> anyhow::Result<Vec<Point>> {
        let (stage, file_rate) = (&self.stage, self.syncs / self.whole.duration_s());
        match system {
            System::Driftwood => self.search(system, file_rate, |plan| {
                driftwood::play(stage, plan, &self.whole, self.options.witness_on_disk)
            }),
            System::Floor => {
                let driftwood = so_far.curve(System::Driftwood);
                let given = |reply_bytes| Sizes::given(reply_bytes, self.options.pack_bytes);
                let sizes = self
                    .options
                    .reply_bytes
                    .map(given)
                    .or_else(|| Sizes::like(driftwood.typical_point()?));
                let floor = Floor::start(stage, sizes.context("Driftwood gave no reply")?)?;
                let first_rate = driftwood.top_rate.unwrap_or(file_rate);
                self.search(system, first_rate, |plan| floor.play(stage, plan))
            }
            System::Redis => self.measure_rival::<Redis>(system, file_rate / 2.0),
            System::Postgres => self.measure_rival::<Postgres>(system, file_rate / 2.0),
        }
    }

    fn measure_rival<R: Rival>(&self, system: System, rate: f64) -> anyhow::Result<Vec<Point>> {
        let servers = R::deploy(&self.stage)?;
        let points =
            self.search(system, rate, |plan| rival::play::<R>(&self.stage, &servers, plan));
        points.map_err(|error| servers.explain(error))
    }

    fn search(
        &self,
        system: System,
        first_rate: f64,
        play: impl Fn(Plan) -> anyhow::Result<Point>,
    ) -> anyhow::Result<Vec<Point>> {
        let next_rate = |points: &[Point]| match &self.options.rates[..] {
            [] => search::next_rate(points, first_rate),
            fixed => fixed.get(points.len()).copied(),
        };
        let mut points = Vec::new();
        while let Some(rate) = next_rate(&points) {
            eprintln!("{system}: offering {rate:.0} syncs/s");
            let (edges, seed) = (Some(self.whole.edges()), self.options.seed);
            let scale = Some(rate * self.window_s / self.syncs);
            let point = play(Plan::new(&self.short, Overrides { edges, scale, seed })?)?;
            eprintln!("{system}: {}", point.summary());
            points.push(point);
        }
        Ok(points)
    }
}
