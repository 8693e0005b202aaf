//! What the machines and their edges used during the load, from their samples.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Event, Part, RunRecord, to_ms};
use crate::load::{
    attached::{history::Sample, observe::SAMPLE_EVERY_S},
    report::{ratio, shown},
};

const MINUTE_S: f64 = 60.0;

/// The figures of all machines.
#[derive(Serialize)]
pub struct Costs {
    /// Over the syncs that finished in the sampled part of the load, and the CPU time in it.
    syncs_per_cpu_s: Option<f64>,
    /// The same, but of each phone's first sync alone, with all the CPU time still counted.
    first_syncs_per_cpu_s: Option<f64>,
    edge_cpu_s: f64,
    edge_rss_max_mb: u32,
    gossip_bytes_per_edge_s: f64,
    gossip_bytes_max_edge_s: f64,
    /// Those that have a history.
    by_machine: BTreeMap<usize, MachineCost>,
}

#[derive(Serialize)]
struct MachineCost {
    busy_mean_percent: u32,
    /// In any one sample.
    busy_max_percent: u32,
    stolen_mean_percent: u32,
    memory_max_mb: u32,
    /// Of one core, for all its edges.
    edge_cpu_mean_percent: u32,
    edge_rss_max_mb: u32,
}

impl Costs {
    pub fn of(record: &RunRecord) -> Self {
        let steps = (record.terms.duration_s(&record.plan) / SAMPLE_EVERY_S) as usize;
        let (mut cpu_ms, mut syncs, mut first_syncs) = (0, 0, 0);
        let mut gossip_kb = vec![vec![0; steps]; record.terms.edges];
        let mut by_machine = BTreeMap::new();
        for (machine, part) in record.machines.iter().enumerate() {
            let during = Vec::from_iter(samples(part).filter(|&(step, _)| step < steps));
            for &(step, sample) in &during {
                for edge in &sample.edges {
                    cpu_ms += edge.cpu_ms;
                    gossip_kb[edge.edge][step] += edge.gossip_kb;
                }
            }
            let end_ms = to_ms(steps as f64 * SAMPLE_EVERY_S);
            for (_, event) in part.events().iter().take_while(|(at_ms, _)| *at_ms <= end_ms) {
                if let Event::Finished { sync, .. } = *event {
                    syncs += 1;
                    first_syncs += u64::from(part.share.syncs[sync as usize].number == 1);
                }
            }
            by_machine
                .extend(part.history.as_ref().map(|_| (machine, MachineCost::of(part, &during))));
        }
        let (edge_cpu_s, [mean, max]) = (cpu_ms as f64 / 1e3, busiest(&gossip_kb, steps));
        Self {
            syncs_per_cpu_s: ratio(syncs, edge_cpu_s),
            first_syncs_per_cpu_s: ratio(first_syncs, edge_cpu_s),
            edge_cpu_s,
            edge_rss_max_mb: by_machine.values().map(|it| it.edge_rss_max_mb).max().unwrap_or(0),
            gossip_bytes_per_edge_s: mean,
            gossip_bytes_max_edge_s: max,
            by_machine,
        }
    }

    pub fn lines(&self) -> [(&'static str, String); 8] {
        let spread = |unit: &str, figure: fn(&MachineCost) -> u32| {
            let mut all = Vec::from_iter(self.by_machine.values().map(figure));
            all.sort_unstable();
            format!("median {}{unit}, highest {}{unit}", all[all.len() / 2], all[all.len() - 1])
        };
        let [all, first] =
            [self.syncs_per_cpu_s, self.first_syncs_per_cpu_s].map(|it| shown(it, 0));
        let (gossip, most) = (self.gossip_bytes_per_edge_s, self.gossip_bytes_max_edge_s);
        [
            ("machines' CPU", spread("%", |it| it.busy_mean_percent)),
            ("stolen from them", spread("%", |it| it.stolen_mean_percent)),
            ("machines' memory", spread(" MB", |it| it.memory_max_mb)),
            ("edges' CPU", spread("% of a core", |it| it.edge_cpu_mean_percent)),
            ("edges' memory", spread(" MB", |it| it.edge_rss_max_mb)),
            ("syncs per CPU-s", format!("{all} ({:.1} s)", self.edge_cpu_s)),
            ("first syncs alone", first),
            ("gossip", format!("{gossip:.0} bytes/s to an edge, {most:.0} at most")),
        ]
    }
}

impl MachineCost {
    /// Peaks of memory are over the whole run, and the rest over the samples `during` the load.
    fn of(part: &Part, during: &[(usize, &Sample)]) -> Self {
        let mean = |figure: fn(&Sample) -> u64| {
            during.iter().map(|(_, sample)| figure(sample)).sum::<u64>()
                / during.len().max(1) as u64
        };
        let edges = samples(part).flat_map(|(_, sample)| &sample.edges);
        let cpu_ms = mean(|sample| sample.edges.iter().map(|edge| edge.cpu_ms).sum());
        Self {
            busy_mean_percent: mean(|sample| sample.busy_percent.into()) as u32,
            busy_max_percent: during.iter().map(|it| it.1.busy_percent.into()).max().unwrap_or(0),
            stolen_mean_percent: mean(|sample| sample.stolen_percent.into()) as u32,
            memory_max_mb: samples(part).map(|(_, sample)| sample.memory_mb).max().unwrap_or(0),
            edge_cpu_mean_percent: (cpu_ms as f64 / SAMPLE_EVERY_S / 10.0) as u32,
            edge_rss_max_mb: edges.map(|edge| edge.memory_peak_mb).max().unwrap_or(0),
        }
    }
}

/// Each sample, with the number of the step of time that it covers.
fn samples(part: &Part) -> impl Iterator<Item = (usize, &Sample)> {
    part.events().iter().filter_map(|(at_ms, event)| {
        let Event::Sampled(sample) = event else { return None };
        Some((((at_ms / to_ms(SAMPLE_EVERY_S)).max(1) - 1) as usize, &**sample))
    })
}

/// Bytes a second in the busiest minute: the mean over the edges, and the most at any one.
fn busiest(kb_by_edge: &[Vec<u64>], steps: usize) -> [f64; 2] {
    let span = steps.min((MINUTE_S / SAMPLE_EVERY_S) as usize);
    let from = |first: usize| kb_by_edge.iter().map(move |kb| kb[first..][..span].iter().sum());
    let first = (0..=steps - span).max_by_key(|&first| from(first).sum::<u64>()).unwrap_or(0);
    let per_s = |kb: u64| 1e3 * kb as f64 / (span.max(1) as f64 * SAMPLE_EVERY_S);
    [per_s(from(first).sum()) / kb_by_edge.len() as f64, per_s(from(first).max().unwrap_or(0))]
}
