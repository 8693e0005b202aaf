//! What a stretch of load costs: the servers, the tool, and whatever else runs on the servers' cores.
//!
//! Invariant: the servers are all processes descended from the tool, living or ended. So a worker
//! that a server forks is counted, whichever system it belongs to.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    time::{Duration, Instant},
};

use driftwood_lab::load::score::Waits;
use serde::Serialize;

use super::stage::Stage;

/// How often the tool checks that it can still start a task on time.
const PROBE_EVERY: Duration = Duration::from_millis(5);

/// What was used while some work ran. A share is of the time that it took.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Reading {
    pub elapsed_s: f64,
    /// User and system time of every server process.
    pub cpu_s: f64,
    /// Of the servers' cores, the one that was idle least.
    pub busiest_core_share: f64,
    /// What else ran on the servers' cores: other programs, or the host's other guests.
    pub others_share: f64,
    /// How full the tool's own cores were with its own work.
    pub tool_share: f64,
    /// How late the tool started tasks that were due.
    pub tool_lag_p99_ms: f64,
}

/// Runs `work`, and measures it.
pub async fn measure<T>(stage: &Stage, work: impl Future<Output = T>) -> (T, Reading) {
    let cores = stage.server_cores();
    let (before, mut lags) = (Sample::take(&cores), Waits::default());
    let done = tokio::select! {
        // So that the probe starts after whatever `work` does before it first waits.
        biased;
        done = work => done,
        never = probe(&mut lags) => match never {},
    };
    let after = Sample::take(&cores);

    let elapsed_s = (after.at - before.at).as_secs_f64();
    let cpu_s = after.servers_s - before.servers_s;
    let busy_s = || after.busy_s.iter().zip(&before.busy_s).map(|(after, before)| after - before);
    let tool_cores = std::thread::available_parallelism().map_or(1, usize::from);
    let reading = Reading {
        elapsed_s,
        cpu_s,
        busiest_core_share: (busy_s().fold(0.0, f64::max) / elapsed_s).min(1.0),
        others_share: (busy_s().sum::<f64>() - cpu_s).max(0.0) / (elapsed_s * cores.len() as f64),
        tool_share: (after.tool_s - before.tool_s) / (elapsed_s * tool_cores as f64),
        tool_lag_p99_ms: lags.quantile_ms(0.99).unwrap_or(0.0),
    };
    (done, reading)
}

/// Starts a task as a phone's sync is started, and records how late it runs.
async fn probe(lags: &mut Waits) -> std::convert::Infallible {
    let mut beats = tokio::time::interval(PROBE_EVERY);
    loop {
        let due_at = beats.tick().await;
        if let Ok(lag) = tokio::spawn(async move { due_at.elapsed() }).await {
            lags.record(lag);
        }
    }
}

struct Sample {
    at: Instant,
    servers_s: f64,
    tool_s: f64,
    /// For each of the servers' cores.
    busy_s: Vec<f64>,
}

/// One process's line in `/proc`.
struct Process {
    parent: u64,
    own_ticks: u64,
    ended_children_ticks: u64,
}

impl Sample {
    fn take(cores: &BTreeSet<usize>) -> Self {
        let seconds = |ticks: u64| ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
        let (processes, tool) = (all_processes(), u64::from(std::process::id()));
        let is_server = |process: &&Process| {
            let mut line = std::iter::successors(Some(*process), |it| processes.get(&it.parent));
            line.any(|ancestor| ancestor.parent == tool)
        };
        let servers = processes.values().filter(is_server);
        let machine = fs::read_to_string("/proc/stat").unwrap_or_default();
        Self {
            at: Instant::now(),
            servers_s: seconds(servers.map(|it| it.own_ticks + it.ended_children_ticks).sum()),
            tool_s: seconds(processes.get(&tool).map_or(0, |tool| tool.own_ticks)),
            busy_s: cores.iter().map(|&core| seconds(busy_ticks(&machine, core))).collect(),
        }
    }
}

fn all_processes() -> BTreeMap<u64, Process> {
    let read = |entry: fs::DirEntry| {
        let id = entry.file_name().to_str()?.parse().ok()?;
        let stat = fs::read_to_string(entry.path().join("stat")).ok()?;
        // The name, which is the second field, may hold spaces.
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        let (own_ticks, ended_children_ticks) = (field(14)? + field(15)?, field(16)? + field(17)?);
        Some((id, Process { parent: field(4)?, own_ticks, ended_children_ticks }))
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(read).collect()
}

fn busy_ticks(machine: &str, core: usize) -> u64 {
    const USER_NICE_SYSTEM_INTERRUPTS_STOLEN: [usize; 6] = [0, 1, 2, 5, 6, 7];
    let name = format!("cpu{core} ");
    let line = machine.lines().find_map(|line| line.strip_prefix(&name)).unwrap_or_default();
    let ticks: Vec<u64> = line.split_whitespace().flat_map(str::parse).collect();
    USER_NICE_SYSTEM_INTERRUPTS_STOLEN.iter().filter_map(|&column| ticks.get(column)).sum()
}
