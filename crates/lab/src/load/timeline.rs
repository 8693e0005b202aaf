//! The load over time: a line of progress every few seconds, which the report keeps.

use std::{
    convert::Infallible,
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use serde::Serialize;
use tokio::task::spawn_blocking;

use super::{
    cluster::Usage,
    play::Start,
    report::{row, shown},
    run::Run,
    score::{by_cause, by_kind},
};

const PROGRESS_EVERY: Duration = Duration::from_secs(5);
const MEMORY_EVERY: Duration = Duration::from_millis(500);
/// A sample reads every edge's open files, so a large cluster is sampled less often.
const MEMORY_EVERY_PER_EDGE: Duration = Duration::from_millis(20);
/// After the load's end, open syncs are given up only when none has finished for this long.
const STALL_MAX: Duration = Duration::from_secs(60);
/// The printed table joins periods, to stay within this.
const ROWS_MAX: usize = 20;

/// A few seconds of the load.
#[derive(Clone, Copy, Serialize)]
pub struct Period {
    until_s: f64,
    /// Of the syncs that finished in it.
    syncs_per_s: f64,
    wait_p99_ms: Option<f64>,
    /// Of one edge, in the mean.
    edge_cpu_ms_per_s: f64,
    #[serde(flatten)]
    sizes: Sizes,
}

/// The most that any edge took, in MB, and the most that the tool did.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Sizes {
    pub edge_rss_mb: f64,
    /// Resident, plus the kernel's memory for its sockets.
    pub edge_memory_mb: f64,
    pub edge_disk_mb: f64,
    /// Its packs are on the disk too, but in no folder.
    pub edge_packs_mb: f64,
    pub tool_rss_mb: f64,
}

impl Sizes {
    pub fn max(self, other: Self) -> Self {
        Self {
            edge_rss_mb: self.edge_rss_mb.max(other.edge_rss_mb),
            edge_memory_mb: self.edge_memory_mb.max(other.edge_memory_mb),
            edge_disk_mb: self.edge_disk_mb.max(other.edge_disk_mb),
            edge_packs_mb: self.edge_packs_mb.max(other.edge_packs_mb),
            tool_rss_mb: self.tool_rss_mb.max(other.tool_rss_mb),
        }
    }
}

/// Samples the sizes. If the kernel will not tell, they stay unmeasured.
pub async fn sample_sizes(run: &Arc<Run>) -> Infallible {
    let period = MEMORY_EVERY.max(MEMORY_EVERY_PER_EDGE * run.plan.edges() as u32);
    loop {
        let shared = run.clone();
        if let Ok(Ok(sizes)) = spawn_blocking(move || shared.cluster.sizes()).await {
            let tool_rss_mb = Usage::resident_bytes(std::process::id()) as f64 / 1e6;
            let (sizes, totals) = (Sizes { tool_rss_mb, ..sizes }, &mut *run.score.totals());
            totals.recent_sizes = totals.recent_sizes.max(sizes);
            totals.sizes = Some(totals.sizes.unwrap_or_default().max(sizes));
        }
        tokio::time::sleep(period).await;
    }
}

/// Prints a line now and then, and gives up syncs that are stuck after the load's end.
pub async fn show_progress(run: &Arc<Run>, start: Start) -> Infallible {
    let mut moved_at = start.plus(run.plan.duration_s());
    let mut cpu_s = start.cpu_s;
    loop {
        tokio::time::sleep(PROGRESS_EVERY).await;
        let (shared, cpu_before_s) = (run.clone(), cpu_s);
        cpu_s = spawn_blocking(move || shared.cluster.cpu_s()).await.unwrap_or(cpu_s);
        let totals = &mut *run.score.totals();
        let (waits, sizes) =
            (std::mem::take(&mut totals.recent_waits), std::mem::take(&mut totals.recent_sizes));
        let until_s = start.at.elapsed().as_secs_f64();
        let since_s = totals.timeline.last().map_or(0.0, |last| last.until_s);
        let syncs_per_s = waits.count() as f64 / (until_s - since_s);
        let wait_p99_ms = waits.quantile_ms(0.99);
        let edge_seconds = (until_s - since_s) * run.plan.edges() as f64;
        let edge_cpu_ms_per_s = 1000.0 * (cpu_s - cpu_before_s) / edge_seconds;
        let period = Period { until_s, syncs_per_s, wait_p99_ms, edge_cpu_ms_per_s, sizes };
        totals.timeline.push(period);
        eprintln!(
            "load: {until_s:>3.0} of {:.0} s, {} of {} syncs, {syncs_per_s:.0}/s, p99 {} ms, \
             {edge_cpu_ms_per_s:.1} ms of CPU/s an edge, {} wrong, retries: {}{}",
            start.stretch * run.plan.duration_s(),
            totals.syncs_finished(),
            totals.syncs_due(),
            shown(wait_p99_ms, 0),
            totals.findings.wrong_answers(),
            by_cause(&by_kind(&totals.retries)),
            if totals.tool_is_the_limit() { "; THE TOOL IS BEHIND" } else { "" },
        );
        if waits.count() > 0 {
            moved_at = moved_at.max(Instant::now());
        } else if moved_at.elapsed() > STALL_MAX {
            run.give_up.cancel();
        }
    }
}

/// Prints the periods. A row for several has their mean rate, and the worst of each other figure.
pub fn table(f: &mut fmt::Formatter<'_>, periods: &[Period]) -> fmt::Result {
    if periods.is_empty() {
        return Ok(());
    }
    let head =
        ["syncs/s", "p99 ms", "edge RSS MB", "with sockets", "disk MB", "packs MB", "tool MB"];
    row(f, "until s", head.map(String::from))?;
    for some in periods.chunks(periods.len().div_ceil(ROWS_MAX)) {
        let rate = some.iter().map(|period| period.syncs_per_s).sum::<f64>() / some.len() as f64;
        let p99_ms = some.iter().filter_map(|period| period.wait_p99_ms).reduce(f64::max);
        let Sizes { edge_rss_mb, edge_memory_mb, edge_disk_mb, edge_packs_mb, tool_rss_mb } =
            some.iter().fold(Sizes::default(), |most, period| most.max(period.sizes));
        let sizes = [edge_rss_mb, edge_memory_mb, edge_disk_mb, edge_packs_mb, tool_rss_mb];
        let [rss, memory, disk, packs, tool] = sizes.map(Some);
        let cells = [Some(rate), p99_ms, rss, memory, disk, packs, tool].map(|it| shown(it, 0));
        row(f, &format!("{:.0}", some[some.len() - 1].until_s), cells)?;
    }
    writeln!(f)
}
