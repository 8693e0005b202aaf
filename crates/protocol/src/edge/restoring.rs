//! Making a disk for any seat of a cluster, out of snapshots of other edges' disks.
//!
//! The result is an old disk like any other: the edge takes new names, and catches up. Snapshots are
//! of different moments, so it keeps nothing that one of them had only heard or carried. Each ledger
//! comes whole from one snapshot, and so is the same at all its keepers.

use driftwood_lattice::Lattice;

use super::tree::Tree;
use crate::{Charter, LedgerId, OpenError, Storage, storage::Space, stored};

const LEDGER_SPACES: [Space; 4] = [Space::Ledgers, Space::Marks, Space::Batches, Space::Copied];

/// Leaves the tables and the charter on `disk`, and merges `since` into that. Then
/// [copy](copy_ledger) each ledger that the seat keeps, and commit. No witness may vouch for it.
///
/// If every edge is restored, give `since` a `restoration` above any before it. Ledgers then stop
/// waiting for what was folded after the backup, and devices forget their views.
pub fn prepare_restored(disk: &mut dyn Storage, since: &Charter) -> Result<(), OpenError> {
    let record = disk.get(&Space::Charter.key(&[])).and_then(|it| stored::decode(&it).ok());
    let charter: Charter = record.ok_or(OpenError::Damaged("charter"))?;
    disk.put(&Space::Charter.key(&[]), &stored::encode(&charter.joined(since)));
    for space in LEDGER_SPACES.into_iter().chain([Space::Edge, Space::Summaries, Space::Withheld]) {
        disk.delete_prefix(&space.key(&[]));
    }
    Tree::erase(disk);
    Ok(())
}

/// Copies `ledger` from a snapshot of one of its keepers.
pub fn copy_ledger(ledger: LedgerId, snapshot: &mut dyn Storage, disk: &mut dyn Storage) {
    for space in LEDGER_SPACES {
        snapshot
            .scan(&space.key(&[&ledger.0.to_be_bytes()]), &mut |key, value| disk.put(key, value));
    }
}
