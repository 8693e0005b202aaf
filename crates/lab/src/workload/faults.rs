//! When each fault strikes, and whom.

use rand::seq::{SliceRandom, index};
use serde::{Deserialize, Serialize};

use super::{
    Workload,
    draws::{Draws, draws, share_rounded_up},
};

/// One occurrence of a fault.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannedFault {
    /// What goes wrong.
    pub kind: FaultKind,
    /// When, in seconds from the start of the load.
    pub at_s: f64,
    /// For how long, unless the load ends first.
    pub for_s: f64,
    /// The edges that it hits, in order, each once.
    pub edges: Vec<usize>,
    /// Its strength, in the kind's own unit.
    pub amount: f64,
}

/// What can go wrong with an edge.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL.
    Kill,
    /// A kill that drops unsynced writes, leaves connections unclosed, and erases the witness.
    PowerLoss,
    /// The process is frozen.
    Pause,
    /// A kill, and a restart on an empty disk.
    WipeDisk,
    /// A kill, and a restart on a copy of the disk from `amount` seconds earlier.
    OldDisk,
    /// Edge and disk are gone for good.
    Destroy,
    /// Writes fail with ENOSPC.
    FullDisk,
    /// The wall clock is off by `amount` seconds.
    ClockSkew,
    /// The edges hit reach each other but no other edge.
    Partition,
    /// The edges hit hear the others, but what they send them is lost.
    PartitionOneWay,
    /// The share `amount` of the packets that the edge sends is lost.
    PacketLoss,
    /// The share `amount` of the packets that the edge sends is sent twice.
    PacketDuplicate,
    /// Each packet that the edge sends is held for 0.5 to 1.5 times `amount` milliseconds.
    PacketDelay,
    /// A power loss at an edge whose witness is on a second disk, which drops its unsynced writes too.
    Reboot,
}

impl FaultKind {
    /// Every kind.
    pub const ALL: [Self; 14] = {
        use FaultKind::*;
        [
            Kill,
            PowerLoss,
            Pause,
            WipeDisk,
            OldDisk,
            Destroy,
            FullDisk,
            ClockSkew,
            Partition,
            PartitionOneWay,
            PacketLoss,
            PacketDuplicate,
            PacketDelay,
            Reboot,
        ]
    };

    /// Its strength, if the workload names none.
    pub fn default_amount(self) -> f64 {
        match self {
            Self::OldDisk => 30.0,
            Self::ClockSkew => 3600.0,
            Self::PacketLoss | Self::PacketDuplicate => 0.05,
            Self::PacketDelay => 50.0,
            _ => 0.0,
        }
    }

    /// Whether the edge's process does not run while it lasts.
    pub fn stops_the_edge(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss | Self::Reboot | Self::Pause)
            || self.loses_the_disk()
    }

    /// Whether the edge loses what it had saved.
    pub fn loses_the_disk(self) -> bool {
        matches!(self, Self::WipeDisk | Self::OldDisk | Self::Destroy)
    }

    /// Whether it happens to what edges send.
    pub fn is_of_the_network(self) -> bool {
        !self.stops_the_edge() && !matches!(self, Self::FullDisk | Self::ClockSkew)
    }
}

/// Every occurrence of every fault, in order of time.
pub(super) fn plan(workload: &Workload) -> Vec<PlannedFault> {
    let mut planned = Vec::new();
    for (index, fault) in workload.faults.iter().enumerate() {
        let mut draws = draws(workload.seed, "fault", index as u64);
        let occurrences = if fault.every_s > 0.0 { usize::MAX } else { 1 };
        let times = (0..occurrences).map(|n| fault.at_s + n as f64 * fault.every_s);
        for at_s in times.take_while(|&at_s| at_s <= workload.duration_s) {
            let mut edges = if fault.share > 0.0 {
                let count = share_rounded_up(workload.edges, fault.share);
                index::sample(&mut draws, workload.edges, count).into_vec()
            } else {
                fault.on.iter().map(|edge| edge % workload.edges).collect()
            };
            edges.sort_unstable();
            edges.dedup();
            let (kind, for_s, amount) = (fault.kind, fault.for_s, fault.amount());
            let sides = deal(&mut draws, edges, fault.sides);
            planned.extend(sides.map(|edges| PlannedFault { kind, at_s, for_s, edges, amount }));
        }
    }
    planned.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    planned
}

/// Deals the edges at random into up to `sides` groups of about one size, each in order.
fn deal(
    draws: &mut Draws,
    mut edges: Vec<usize>,
    sides: usize,
) -> impl Iterator<Item = Vec<usize>> {
    if sides > 1 {
        edges.shuffle(draws);
    }
    (0..sides.min(edges.len())).map(move |side| {
        let mut side = Vec::from_iter(edges.iter().copied().skip(side).step_by(sides));
        side.sort_unstable();
        side
    })
}
