//! What the edges and the tool cost in each phase: the difference between two looks at them all.

use std::{fmt, sync::Arc, time::Instant};

use futures_util::future::join_all;
use serde::Serialize;

use super::{
    cluster::{Footprint, Usage},
    gossip::Gossip,
    run::Run,
};

/// One look at every running edge, and at the tool.
pub struct Census {
    at: Instant,
    /// By seat.
    edges: Vec<Option<Reading>>,
    tool_cpu_s: f64,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    cpu_s: f64,
    gossip_bytes: u64,
    footprint: Footprint,
}

/// One phase, over the edges that ran at its end. Memory and disk are as they were then.
#[derive(Serialize)]
pub struct Phase {
    pub seconds: f64,
    pub tool_cpu_s: f64,
    /// Milliseconds of CPU time in each second.
    cpu_ms_per_s: Spread,
    pub gossip_bytes_per_s: Spread,
    rss_mb: Spread,
    /// Resident memory, with each shared page divided among those that share it.
    pss_mb: Spread,
    disk_mb: Spread,
}

/// One figure, over the edges.
#[derive(Clone, Copy, Serialize)]
pub struct Spread {
    pub mean: f64,
    max: f64,
}

impl Census {
    /// Before any edge has started.
    pub fn blank() -> Self {
        Self { at: Instant::now(), edges: Vec::new(), tool_cpu_s: 0.0 }
    }

    pub async fn take(run: &Arc<Run>, gossip: &Gossip) -> anyhow::Result<Self> {
        let running = run.cluster.running();
        let gossip_bytes = join_all(running.iter().map(|&edge| gossip.read(run, edge))).await;
        let run = run.clone();
        let look = move || {
            let (at, tool_cpu_s) = (Instant::now(), Usage::of(std::process::id()).cpu_s);
            let usage = Vec::from_iter(run.cluster.usage());
            let mut edges = vec![None; usage.len()];
            for (edge, gossip_bytes) in running.into_iter().zip(gossip_bytes) {
                let (cpu_s, footprint) = (usage[edge].cpu_s, run.cluster.footprint(edge));
                edges[edge] = Some(Reading { cpu_s, gossip_bytes, footprint });
            }
            Self { at, edges, tool_cpu_s }
        };
        Ok(tokio::task::spawn_blocking(look).await?)
    }

    /// The phase that ends with this census.
    pub fn since(&self, earlier: &Self) -> Phase {
        let seconds = (self.at - earlier.at).as_secs_f64();
        let spread = |figure: &dyn Fn(Reading, Reading) -> f64| {
            let before = |edge| earlier.edges.get(edge).copied().flatten().unwrap_or_default();
            let edges = self.edges.iter().enumerate();
            Spread::of(edges.filter_map(|(edge, &now)| Some(figure(now?, before(edge)))).collect())
        };
        Phase {
            seconds,
            tool_cpu_s: self.tool_cpu_s - earlier.tool_cpu_s,
            cpu_ms_per_s: spread(&|now, then| 1000.0 * (now.cpu_s - then.cpu_s) / seconds),
            gossip_bytes_per_s: spread(&|now, then| {
                (now.gossip_bytes - then.gossip_bytes) as f64 / seconds
            }),
            rss_mb: spread(&|now, _| now.footprint.rss_bytes as f64 / 1e6),
            pss_mb: spread(&|now, _| now.footprint.pss_bytes as f64 / 1e6),
            disk_mb: spread(&|now, _| now.footprint.disk_bytes as f64 / 1e6),
        }
    }
}

impl Phase {
    /// The heads of [`Self::cells`].
    pub const HEAD: [&str; 7] =
        ["seconds", "CPU ms/s", "gossip KB/s", "RSS MB", "PSS MB", "disk MB", "tool CPU s"];

    pub fn cells(&self) -> [String; 7] {
        let Spread { mean, max } = self.gossip_bytes_per_s;
        [
            format!("{:.0}", self.seconds),
            format!("{:.1}", self.cpu_ms_per_s),
            format!("{:.1}", Spread { mean: mean / 1e3, max: max / 1e3 }),
            format!("{:.0}", self.rss_mb),
            format!("{:.0}", self.pss_mb),
            format!("{:.0}", self.disk_mb),
            format!("{:.1}", self.tool_cpu_s),
        ]
    }
}

impl Spread {
    fn of(figures: Vec<f64>) -> Self {
        let mean = figures.iter().sum::<f64>() / figures.len().max(1) as f64;
        Self { mean, max: figures.into_iter().fold(0.0, f64::max) }
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decimals = f.precision().unwrap_or(0);
        write!(f, "{:.decimals$}/{:.decimals$}", self.mean, self.max)
    }
}
