//! Injecting the faults of `workloads/README.md` into a cluster, and healing them.
//!
//! Invariant: each edge is as the faults now in force make it. So faults may overlap and heal in
//! any order, and an edge runs again when the last one that stopped it has healed.

use std::sync::Arc;

use anyhow::{Context, ensure};
use tempfile::TempDir;

use super::Cluster;
use crate::{
    fault::{Conditions, State},
    workload::FaultKind,
};

/// Something that goes wrong with some edges.
#[derive(Clone, Debug)]
pub struct Fault {
    /// What.
    pub kind: FaultKind,
    /// With which edges.
    pub edges: Vec<usize>,
    /// How much, in the kind's own unit: seconds of skew, a share of packets, or milliseconds.
    pub amount: f64,
    /// For an old disk: the copies on which the edges restart.
    pub backup: Option<Backup>,
}

/// Copies of some edges' disks, removed when the last clone of this is dropped.
#[derive(Clone, Debug)]
pub struct Backup(Arc<TempDir>);

/// A fault in force, until it is given to [`Cluster::heal`].
#[derive(Debug)]
#[must_use = "the fault lasts until this is given to `heal`"]
pub struct Injected(Arc<InForce>);

#[derive(Debug)]
pub(super) struct InForce {
    kind: FaultKind,
    /// Those that it did not skip.
    edges: Vec<usize>,
    amount: f64,
    /// Tells a partition from the others in force.
    bit: u64,
}

impl Fault {
    /// A fault with the kind's default amount.
    pub fn new(kind: FaultKind, edges: impl IntoIterator<Item = usize>) -> Self {
        let edges = edges.into_iter().collect();
        Self { kind, edges, amount: kind.default_amount(), backup: None }
    }
}

impl Injected {
    /// The edges that it hit. A kill, power loss or pause skips one that is down or paused, and
    /// every fault skips one that is destroyed.
    pub fn edges(&self) -> &[usize] {
        &self.0.edges
    }
}

impl Cluster {
    /// Starts a fault of a kind that the cluster was set up for. It is in force on return.
    pub fn inject(&self, fault: &Fault) -> anyhow::Result<Injected> {
        use FaultKind::*;
        let &Fault { kind, amount, .. } = fault;
        ensure!(self.setup.faults.contains(&kind), "the cluster was not set up for {kind:?}");
        ensure!(kind != OldDisk || fault.backup.is_some(), "an old disk needs a backup");
        // Killing an edge would hide that it had crashed.
        self.check_alive()?;
        let mut in_force = self.in_force.lock();
        let mut bit = 0;
        if matches!(kind, Partition | PartitionOneWay) {
            let taken = in_force.iter().fold(0, |taken, other| taken | other.bit);
            bit = 1_u64.checked_shl(taken.trailing_ones()).context("too many partitions")?;
        }
        let is_spared = |edge| {
            let mut kinds = hitting(&in_force, edge).map(|other| other.kind);
            let skips_stopped = matches!(kind, Kill | PowerLoss | Reboot | Pause);
            kinds.any(|other| other == Destroy || skips_stopped && other.stops_the_edge())
        };
        let edges = fault.edges.iter().copied().filter(|&edge| !is_spared(edge)).collect();
        let injected = Arc::new(InForce { kind, edges, amount, bit });
        in_force.push(injected.clone());
        for &edge in &injected.edges {
            let mut seat = self.seats[edge].lock();
            seat.machine.set_conditions(conditions(hitting(&in_force, edge)));
            if kind.stops_the_edge() && kind != Pause {
                seat.retire();
            }
            match (kind, &fault.backup) {
                (Kill, _) => seat.machine.kill(),
                (PowerLoss, _) => _ = seat.machine.cut_power()?,
                (Reboot, _) => _ = seat.machine.cut_power_keeping_witness()?,
                (Pause, _) => seat.machine.pause()?,
                (WipeDisk | Destroy, _) => seat.machine.wipe_disk()?,
                (OldDisk, Some(Backup(copies))) => {
                    seat.machine.restore_disk(&copies.path().join(edge.to_string()))?;
                }
                // Nothing is done for a duplicate packet: TCP drops it before any program sees it.
                _ => {}
            }
        }
        Ok(Injected(injected))
    }

    /// Ends a fault, and gives the edges that it started again. They may not be listening yet.
    /// A destroyed edge stays gone.
    pub fn heal(&self, Injected(fault): Injected) -> anyhow::Result<Vec<usize>> {
        let (mut in_force, mut started) = (self.in_force.lock(), Vec::new());
        in_force.retain(|other| !Arc::ptr_eq(other, &fault) || fault.kind == FaultKind::Destroy);
        for &edge in &fault.edges {
            let mut seat = self.seats[edge].lock();
            seat.machine.set_conditions(conditions(hitting(&in_force, edge)));
            let is_held = hitting(&in_force, edge).any(|other| other.kind.stops_the_edge());
            match seat.machine.state() {
                _ if is_held => {}
                State::Running => {}
                State::Paused => seat.machine.resume()?,
                State::Down => {
                    self.launch(edge, &mut seat)?;
                    started.push(edge);
                }
            }
        }
        Ok(started)
    }

    /// Takes a snapshot of each of these edges' disks, freezing each for as long as that takes.
    pub fn back_up(&self, edges: &[usize]) -> anyhow::Result<Backup> {
        let copies = TempDir::with_prefix_in("backup-", self.scratch.disk(""))?;
        for &edge in edges {
            self.seats[edge].lock().machine.copy_disk(&copies.path().join(edge.to_string()))?;
        }
        Ok(Backup(Arc::new(copies)))
    }
}

fn hitting(in_force: &[Arc<InForce>], edge: usize) -> impl Iterator<Item = &InForce> {
    in_force.iter().map(Arc::as_ref).filter(move |fault| fault.edges.contains(&edge))
}

/// What these faults add up to.
fn conditions<'a>(faults: impl Iterator<Item = &'a InForce>) -> Conditions {
    let mut sum = Conditions::default();
    for &InForce { kind, amount, bit, .. } in faults {
        match kind {
            FaultKind::FullDisk => sum.is_disk_full = true,
            FaultKind::ClockSkew => sum.clock_skew_s += amount,
            FaultKind::PacketLoss => sum.packet_loss += amount * (1.0 - sum.packet_loss),
            FaultKind::PacketDelay => sum.packet_delay_ms += amount,
            FaultKind::Partition => sum.partitions |= bit,
            FaultKind::PartitionOneWay => sum.one_way_partitions |= bit,
            _ => {}
        }
    }
    sum
}
