//! The gossip that each edge receives: wire bytes from other edges, less devices' batches.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use driftwood_edge::api::EdgeStatus;
use parking_lot::Mutex;

use super::run::Run;

const MINUTE_S: f64 = 60.0;
/// Each edge is asked once a second, or less often if that would be more than this many a second.
const POLLS_PER_S_MAX: u32 = 200;

/// A meter on every edge.
pub struct Gossip {
    edges: Vec<Mutex<Meter>>,
    start: Instant,
}

#[derive(Default)]
struct Meter {
    /// The process's uptime and count, when it was last asked.
    last: Option<(u64, u64)>,
    /// Of all its processes.
    total_bytes: u64,
    /// For each second since the start, what was newly seen in it.
    bytes_by_second: Vec<u64>,
    /// The most that one of its processes has joined.
    roll_calls: u64,
}

/// Bytes a second.
pub struct Busiest {
    /// Averaged over the edges.
    pub mean: f64,
    /// At the edge that received most in the same span.
    pub max: f64,
}

impl Gossip {
    pub fn new(edges: usize) -> Self {
        let edges = std::iter::repeat_with(Mutex::default).take(edges).collect();
        Self { edges, start: Instant::now() }
    }

    /// Reads one edge's meter for ever. After the first reading, each edge has its own moment.
    pub async fn follow(self: Arc<Self>, run: Arc<Run>, edge: usize) {
        let period =
            Duration::from_secs((self.edges.len() as u32).div_ceil(POLLS_PER_S_MAX).into());
        let mut pause = period.mul_f64(edge as f64 / self.edges.len() as f64);
        loop {
            self.read(&run, edge).await;
            tokio::time::sleep(std::mem::replace(&mut pause, period)).await;
        }
    }

    /// All that the edge has received since the cluster started, as of its last answer.
    pub async fn read(&self, run: &Run, edge: usize) -> u64 {
        let status = run.operator.get::<EdgeStatus>(edge, "/v1/status").await;
        let mut meter = self.edges[edge].lock();
        if let Ok(status) = status {
            run.cluster.builds.lock().note(&status);
            meter.note(&status, self.start.elapsed().as_secs() as usize);
        }
        meter.total_bytes
    }

    /// How many roll calls an edge has joined, at most.
    pub fn roll_calls(&self) -> u64 {
        self.edges.iter().map(|meter| meter.lock().roll_calls).max().unwrap_or(0)
    }

    /// The busiest minute of a load of this length, or all of a shorter one.
    pub fn busiest(&self, duration_s: f64) -> Busiest {
        let mut by_second = vec![0; self.start.elapsed().as_secs() as usize + 1];
        for meter in &self.edges {
            by_second.iter_mut().zip(&meter.lock().bytes_by_second).for_each(|(sum, n)| *sum += n);
        }
        let span_s = (duration_s.min(MINUTE_S) as usize).clamp(1, by_second.len());
        let sums = by_second.windows(span_s).map(|span| span.iter().sum::<u64>());
        let (all, first) = sums.zip(0..).max().unwrap_or_default();
        let of_edge = |meter: &Mutex<Meter>| -> u64 {
            meter.lock().bytes_by_second.iter().skip(first).take(span_s).sum()
        };
        Busiest {
            mean: all as f64 / (span_s * self.edges.len()) as f64,
            max: self.edges.iter().map(of_edge).max().unwrap_or(0) as f64 / span_s as f64,
        }
    }
}

impl Meter {
    fn note(&mut self, status: &EdgeStatus, second: usize) {
        self.roll_calls =
            self.roll_calls.max(status.events.get("roll_calls").copied().unwrap_or(0));
        // Batches are counted once they are whole, so this can run a little ahead, then stall.
        let count = status.received.wire_bytes.saturating_sub(status.received.batch_bytes);
        let Some((uptime_s, counted)) = self.last else {
            (self.last, self.total_bytes) = (Some((status.uptime_s, count)), count);
            return;
        };
        // Two readings may pass each other, a second apart at most.
        let counted = if status.uptime_s + 1 < uptime_s { 0 } else { counted };
        let new_bytes = count.saturating_sub(counted);
        self.last = Some((status.uptime_s, count.max(counted)));
        self.total_bytes += new_bytes;
        self.bytes_by_second.resize(self.bytes_by_second.len().max(second + 1), 0);
        self.bytes_by_second[second] += new_bytes;
    }
}
