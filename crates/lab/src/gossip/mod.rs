//! `driftwood-lab gossip`: the shipped core of every edge of a large cluster, in one process.
//!
//! The clock is virtual, so one machine can offer the full target's rates. There are no sockets and
//! no database, and phones only upload. It measures what edges tell each other, how late a total or
//! an edit is at the last edge, and how soon a split cluster agrees. `docs/operating/scale.md` has results.

mod clients;
mod cluster;
mod probes;

use std::{collections::BTreeMap, fmt, num::NonZeroU64};

use anyhow::ensure;
use driftwood_protocol::{EdgeId, Millis, Tuning};
use serde::Serialize;

use self::{
    clients::{Clients, Load},
    cluster::{Cluster, Meter, STEP_MS, Slowness},
    probes::{Owed, Probes},
};

/// Long enough for a phase's first totals to have reached every edge.
const WARM_UP_MS: Millis = 4000;
/// Long enough for the streams of a storm to have learnt its rates.
const STORM_WARM_UP_MS: Millis = 8000;
/// Long enough for each side of a split to have found its contacts, and to have come to rest.
const SETTLE_MS: Millis = 15_000;
/// Between looks at which edges are current.
const SAMPLE_MS: Millis = 100;
/// The promise.
const AGREE_MAX_MS: Millis = 60_000;
/// A device's check waits for so many roll calls. Starved edges are given this long for them.
const TICKET_CALLS: u64 = 3;
const CALLS_MAX_MS: Millis = 120_000;

/// The options of `driftwood-lab gossip`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The number of edges.
    #[arg(long, value_name = "N", default_value_t = 300)]
    edges: u16,

    /// Children of a node of the tree. As many as there are ledgers makes a column for each.
    #[arg(long, value_name = "N", default_value_t = Tuning::default().fan_out)]
    fan_out: u16,

    /// How many campaigns are counted.
    #[arg(long, value_name = "N", default_value_t = 40_000)]
    campaigns: usize,

    /// How many rows the tables start with. Every edge holds them, so mind the memory.
    #[arg(long, value_name = "N", default_value_t = 0)]
    rows: usize,

    /// How long each phase is measured.
    #[arg(long, value_name = "S", default_value_t = 8)]
    seconds: u64,

    /// Multiplies the rates of syncs. `workloads/forty-million.toml` has 10.
    #[arg(long, value_name = "F", default_value_t = 1.0)]
    scale: f64,

    /// Has edges report plain totals in every round however busy they are, as a small cluster's do.
    #[arg(long)]
    no_waves: bool,

    /// Ends after the steady phases, without a shift of the traffic, a crash or a split.
    #[arg(long)]
    steady: bool,

    /// Plays only a light load through a split, with a roll call as it heals, among edges that can do so
    /// many milliseconds of work a second. Work is priced by turns, packets and bytes, and not timed.
    #[arg(long, value_name = "MS", conflicts_with = "steady")]
    starved: Option<NonZeroU64>,

    /// Plays only the peak, before and while so many edges are slow. Lags and "current" are then of the others.
    #[arg(long, value_name = "N", conflicts_with_all = ["steady", "starved"])]
    slow: Option<usize>,

    /// How many milliseconds of work a slow edge can do in a second.
    #[arg(long, value_name = "MS", default_value = "1000", requires = "slow")]
    slow_work: NonZeroU64,

    /// Each turn of a slow edge takes up to so much longer, as when its host runs something else.
    #[arg(long, value_name = "MS", default_value_t = 0, requires = "slow")]
    slow_stall: Millis,

    /// Between any two edges. It is rounded down to a multiple of 40.
    #[arg(long, value_name = "MS", default_value_t = 2 * STEP_MS, value_parser = clap::value_parser!(u64).range(2 * STEP_MS..=2000))]
    round_trip: Millis,

    /// Has edges report in waves however few totals they have, as in a storm.
    #[arg(long, conflicts_with = "no_waves")]
    waves: bool,

    /// Seeds every draw.
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,

    /// Ends the output with one line of JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct Report {
    phases: BTreeMap<&'static str, Phase>,
    /// From each healing until every edge has every edit and the exact totals.
    agree_s: BTreeMap<&'static str, f64>,
    /// The share of one side's edges that showed one more impression, after a split in the storm.
    counting_share: Option<f64>,
    /// From the healing until every edge had joined the last roll call that a device wanted.
    roll_calls_s: Option<f64>,
}

/// Rates are for one edge and one second, averaged over the edges.
#[derive(Serialize)]
struct Phase {
    gossip_bytes: f64,
    gossip_bytes_max: f64,
    packets: f64,
    disk_bytes: f64,
    commits: f64,
    turns: f64,
    work_ms: f64,
    core_cpu_ms: f64,
    total_lag_median_ms: Option<Millis>,
    total_lag_max_ms: Option<Millis>,
    edit_lag_max_ms: Option<Millis>,
    /// The probes that some edge on their side lacked 15 s after the phase. The lags leave them out.
    overdue: usize,
    /// The share of the time in which an edge was current.
    current_share: f64,
    /// The shares in which it was not, by the reason.
    stale_shares: BTreeMap<&'static str, f64>,
}

struct Run {
    cluster: Cluster,
    clients: Clients,
    probes: Probes,
    /// Only if no edge is ever silent, and so excused.
    owed: Option<Owed>,
}

/// Plays each phase and prints the report. Fails unless the edges end up exact.
pub fn run(options: &Options) -> anyhow::Result<()> {
    let mut tuning = Tuning { fan_out: options.fan_out, ..Tuning::default() };
    if options.no_waves || options.waves {
        tuning.busy_totals = if options.waves { 0 } else { usize::MAX };
    }
    let mut cluster = Cluster::start(options.edges, tuning, options.seed)?;
    cluster.delay_steps = usize::try_from(options.round_trip / (2 * STEP_MS) - 1)?;
    let pool_size = if options.starved.is_some() || options.slow.is_some() { 50 } else { 2000 };
    let clients = Clients::new(&cluster, options.campaigns, pool_size, options.seed)?;
    let mut run = Run { cluster, clients, probes: Probes::default(), owed: None };
    let (mut report, phase_ms) = (Report::default(), 1000 * options.seconds);

    run.agree()?;
    run.clients.write_history(options.rows, &mut run.cluster);
    run.agree()?;
    match (options.starved, options.slow) {
        (Some(work_ms), _) => run.starve(work_ms.get(), options.scale, phase_ms, &mut report)?,
        (_, Some(count)) => run.slow_some(count, options, phase_ms, &mut report)?,
        _ => run.play_all(options, phase_ms, &mut report)?,
    }

    println!("{} edges, fan-out {}\n\n{report}", options.edges, options.fan_out);
    if options.json {
        println!("{}", serde_json::to_string(&report)?);
    }
    Ok(())
}

impl Run {
    fn play_all(
        &mut self,
        options: &Options,
        phase_ms: Millis,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        let [peak, storm] = [Load::PEAK, Load::STORM].map(|it| it.times(options.scale));
        for (name, load) in [("idle", Load::IDLE), ("edits", Load::EDITS), ("peak", peak)] {
            self.play(load, WARM_UP_MS)?;
            report.phases.insert(name, self.measure(load, phase_ms)?);
            self.agree()?;
        }
        self.play(storm, STORM_WARM_UP_MS)?;
        report.phases.insert("storm", self.measure(storm, phase_ms)?);
        if options.steady {
            self.agree()?;
        } else {
            self.disturb(storm, phase_ms, report)?;
            for (name, sides) in [("split_in_two", 2), ("split_in_ten", 10)] {
                report.agree_s.insert(name, self.split(sides, peak, phase_ms)? as f64 / 1000.0);
            }
        }
        Ok(())
    }

    fn slow_some(
        &mut self,
        count: usize,
        options: &Options,
        phase_ms: Millis,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        let load = Load::PEAK.times(options.scale);
        self.owed = Some(Owed::default());
        self.play(load, WARM_UP_MS)?;
        report.phases.insert("calm", self.measure(load, phase_ms)?);
        let (work_ms_per_s, stall_ms) = (options.slow_work.get(), options.slow_stall);
        self.cluster.slow_down(count, Slowness { work_ms_per_s, stall_ms });
        report.phases.insert("slow_at_first", self.measure(load, phase_ms)?);
        report.phases.insert("slow_later", self.measure(load, phase_ms)?);
        Ok(())
    }

    fn starve(
        &mut self,
        work_ms_per_s: u64,
        scale: f64,
        phase_ms: Millis,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        let load = Load::LIGHT.times(scale);
        self.play(load, WARM_UP_MS)?;
        self.cluster.work_ms_per_s = Some(work_ms_per_s);
        report.phases.insert("calm", self.measure(load, phase_ms)?);
        self.cluster.split(2);
        self.play(load, SETTLE_MS)?;
        report.phases.insert("split", self.measure(load, phase_ms)?);
        self.cluster.heal()?;
        let healed_at = self.cluster.now;
        self.clients.claim_too_much(EdgeId(0), &mut self.cluster);
        report.phases.insert("split_healing", self.measure(load, phase_ms)?);
        while self.cluster.noted("roll_calls").any(|calls| calls < TICKET_CALLS) {
            ensure!(
                self.cluster.now - healed_at < CALLS_MAX_MS,
                "the roll calls do not end:\n{report}"
            );
            self.play(load, 1000)?;
        }
        report.roll_calls_s = Some((self.cluster.now - healed_at) as f64 / 1000.0);
        report.agree_s.insert("split", self.agree()? as f64 / 1000.0);
        Ok(())
    }

    fn play(&mut self, load: Load, length_ms: Millis) -> anyhow::Result<()> {
        let end = self.cluster.now + length_ms;
        while self.cluster.now < end {
            self.clients.offer(load, &mut self.cluster, &mut self.probes);
            self.cluster.step()?;
            if let Some(owed) = &mut self.owed {
                owed.check(&self.probes, self.cluster.now - STEP_MS, &self.cluster)?;
            }
            self.probes.poll(&self.cluster);
        }
        Ok(())
    }

    fn measure(&mut self, load: Load, length_ms: Millis) -> anyhow::Result<Phase> {
        self.cluster.take_meters();
        self.probes = Probes::default();
        let (mut stale_shares, mut samples) = (BTreeMap::<_, f64>::new(), 0.0);
        for _ in 0..length_ms / SAMPLE_MS {
            self.play(load, SAMPLE_MS)?;
            for staleness in self.cluster.staleness() {
                samples += 1.0;
                staleness.iter().for_each(|it| *stale_shares.entry(it.event()).or_default() += 1.0);
            }
        }
        stale_shares.values_mut().for_each(|count| *count /= samples);
        let meters = self.cluster.take_meters();
        // The load goes on until the phase's own probes have arrived.
        let (mut probes, end) = (std::mem::take(&mut self.probes), self.cluster.now + SETTLE_MS);
        while !probes.is_empty() && self.cluster.now < end {
            self.play(load, STEP_MS)?;
            probes.poll(&self.cluster);
        }
        let rate = |count: u64| 1000.0 * count as f64 / length_ms as f64;
        let mean = |of: fn(&Meter) -> u64| rate(meters.iter().map(of).sum()) / meters.len() as f64;
        Ok(Phase {
            gossip_bytes: mean(|meter| meter.gossip_bytes),
            gossip_bytes_max: rate(meters.iter().map(|m| m.gossip_bytes).max().unwrap_or(0)),
            packets: mean(|meter| meter.packets),
            disk_bytes: mean(|meter| meter.disk_bytes),
            commits: mean(|meter| meter.commits),
            turns: mean(|meter| meter.turns),
            work_ms: mean(|meter| meter.work_us) / 1e3,
            core_cpu_ms: mean(|meter| meter.cpu_ns) / 1e6,
            total_lag_median_ms: probes.total_lag_ms(50),
            total_lag_max_ms: probes.total_lag_ms(100),
            edit_lag_max_ms: probes.edit_lag_max_ms,
            overdue: probes.open_count(),
            current_share: 1.0 - stale_shares.values().sum::<f64>(),
            stale_shares,
        })
    }

    /// Goes on with the storm through a shift of the traffic, a crash of a tenth of the edges, and a split.
    fn disturb(
        &mut self,
        storm: Load,
        length_ms: Millis,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        self.clients.shift()?;
        report.phases.insert("storm_shift", self.measure(storm, length_ms)?);
        self.cluster.kill(0.1);
        report.phases.insert("storm_crash", self.measure(storm, length_ms)?);
        self.cluster.split(2);
        report.phases.insert("storm_split", self.measure(storm, length_ms)?);
        report.counting_share = self.count_on_one_side()?;
        self.cluster.heal()?;
        report.agree_s.insert("storm_split", self.agree()? as f64 / 1000.0);
        Ok(())
    }

    /// Adds one impression, and gives the share of the edges beside it whose count rises by just that.
    /// A sum that has outlived its far side's shares would hide it.
    fn count_on_one_side(&mut self) -> anyhow::Result<Option<f64>> {
        self.play(Load::IDLE, SETTLE_MS)?;
        let Some(edge) = self.cluster.layout.edges().find(|&it| self.cluster.is_up(it)) else {
            return Ok(None);
        };
        let read = self.clients.add_one(edge, &mut self.cluster);
        let before = Vec::from_iter(self.cluster.beside(edge).map(&read));
        self.play(Load::IDLE, SETTLE_MS / 2)?;
        let counts = self.cluster.beside(edge).map(&read).zip(&before);
        let counting = counts.filter(|&(after, before)| after == before + 1).count();
        Ok(Some(counting as f64 / before.len() as f64))
    }

    /// Splits the cluster under load, with a tenth of the edges down, and then mends it all at once.
    fn split(&mut self, sides: u16, load: Load, length_ms: Millis) -> anyhow::Result<Millis> {
        self.cluster.split(sides);
        self.play(load, length_ms / 2)?;
        self.cluster.kill(0.1);
        self.play(load, length_ms / 2)?;
        self.cluster.heal()?;
        self.agree()
    }

    /// How long it takes until every edge shows exactly what was written.
    fn agree(&mut self) -> anyhow::Result<Millis> {
        let start = self.cluster.now;
        while !self.probes.is_empty() || !self.cluster.all(|edge| self.clients.is_all_shown(edge)) {
            ensure!(self.cluster.now - start < AGREE_MAX_MS, "the edges are not exact after 60 s");
            self.play(Load::IDLE, 100)?;
        }
        Ok(self.cluster.now - start)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "for an edge, each second{:>122}", "lag of totals and edits, ms")?;
        write!(f, "{:14}", "")?;
        let titles = [
            "gossip B",
            "(busiest)",
            "packets",
            "disk B",
            "commits",
            "turns",
            "work ms",
            "core ms",
            "median",
            "latest",
            "edit",
            "overdue",
            "current %",
        ];
        titles.iter().try_for_each(|title| write!(f, "{title:>12}"))?;
        for (name, phase) in &self.phases {
            let Phase { gossip_bytes, gossip_bytes_max, packets, disk_bytes, commits, .. } = phase;
            write!(f, "\n{name:14}{gossip_bytes:12.0}{gossip_bytes_max:12.0}{packets:12.1}")?;
            write!(f, "{disk_bytes:12.0}{commits:12.1}{:12.1}", phase.turns)?;
            write!(f, "{:12.1}{:12.2}", phase.work_ms, phase.core_cpu_ms)?;
            for lag_ms in [phase.total_lag_median_ms, phase.total_lag_max_ms, phase.edit_lag_max_ms]
            {
                write!(f, "{:>12}", lag_ms.map_or("-".into(), |ms| ms.to_string()))?;
            }
            write!(f, "{:12}{:12.1}", phase.overdue, 100.0 * phase.current_share)?;
        }
        writeln!(f)?;
        if let Some(share) = self.counting_share {
            write!(f, "\nstorm_split: {:.1}% of one side went on counting", 100.0 * share)?;
        }
        if let Some(s) = self.roll_calls_s {
            write!(f, "\nroll calls: the last had reached every edge after {s:.0} s")?;
        }
        self.agree_s.iter().try_for_each(|(name, s)| write!(f, "\n{name}: exact after {s:.1} s"))
    }
}
