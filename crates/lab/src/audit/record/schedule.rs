//! Which faults strike which edges in a round. The seed fixes it.
//!
//! Invariant: a round loses at most one disk. So no safe write may be lost, and none is excused.

use std::time::Duration;

use rand::{
    RngExt,
    seq::{SliceRandom, index},
};

use super::{Dice, Size};
use crate::{
    load::cluster::Fault,
    workload::{
        FaultKind::{self, *},
        draws::draws,
    },
};

/// How many faults may be in force at once.
const LANES: usize = 2;

/// A fault that starts `gap` after the one before it in its lane has healed.
pub(super) struct Strike {
    pub fault: Fault,
    pub gap: Duration,
    pub hold: Duration,
}

/// Every kind of fault that loses no disk, and one that does. The last round destroys an edge.
pub(super) fn plan(size: &Size, seed: u64, round: usize, dice: &mut Dice) -> [Vec<Strike>; LANES] {
    let loss = if round + 1 == size.rounds && round > 0 {
        Destroy
    } else {
        [WipeDisk, OldDisk][round % 2]
    };
    let shuffled = FaultKind::ALL
        .into_iter()
        .filter(|it| !matches!(it, WipeDisk | OldDisk | Destroy | Reboot));
    let kinds = shuffled.chain([Partition, loss]).filter(|&kind| is_possible(kind, size.edges));
    let mut kinds = Vec::from_iter(kinds);
    kinds.shuffle(dice);
    let mut strikes = Vec::from_iter(kinds.into_iter().map(|kind| strike(kind, size, dice)));
    // This kind came later. With dice of its own, it leaves each seed's other faults as they were.
    strikes.push(strike(Reboot, size, &mut draws(seed, "reboot", round as u64)));
    // These two never overlap at one edge: with no room to make its database, it does not start.
    let hit_by = |kind| {
        strikes.iter().filter(move |it| it.fault.kind == kind).flat_map(|it| &it.fault.edges)
    };
    let clash = hit_by(WipeDisk).any(|wiped| hit_by(FullDisk).any(|full| full == wiped));
    let mut lanes = [const { Vec::<Strike>::new() }; LANES];
    for (number, strike) in strikes.into_iter().enumerate() {
        let must_wait = clash && matches!(strike.fault.kind, WipeDisk | FullDisk);
        lanes[if must_wait { 0 } else { number % LANES }].push(strike);
    }
    lanes
}

/// A cluster of one has nobody to be cut off from, and no second disk. Safe needs two edges.
pub(super) fn is_possible(kind: FaultKind, edges: usize) -> bool {
    match kind {
        Partition | PartitionOneWay | WipeDisk | OldDisk => edges >= 2,
        Destroy => edges >= 3,
        _ => true,
    }
}

fn strike(kind: FaultKind, size: &Size, dice: &mut Dice) -> Strike {
    let fault = fault(kind, size.edges, dice);
    let mut around = |ms: u64| Duration::from_millis(ms).mul_f64(dice.random_range(0.2..1.8));
    Strike { fault, gap: around(size.fault_ms / 3), hold: around(size.fault_ms) }
}

fn fault(kind: FaultKind, edges: usize, dice: &mut Dice) -> Fault {
    let count = match kind {
        WipeDisk | OldDisk | Destroy => 1,
        _ if dice.random_bool(0.6) => 1,
        Partition | PartitionOneWay => dice.random_range(1..edges),
        _ => dice.random_range(1..=edges),
    };
    let mut fault = Fault::new(kind, index::sample(dice, edges, count));
    if kind == ClockSkew && dice.random() {
        fault.amount = -fault.amount;
    }
    fault
}
