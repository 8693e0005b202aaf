//! Making a disk for any seat of a cluster, out of snapshots of other edges' disks.
//!
//! The result is an old disk like any other: the edge takes new names, and catches up. Snapshots are
//! of different moments, so it keeps no total that one of them had only heard. Each ledger comes
//! whole from one snapshot, and so is the same at all its keepers. Tables, charters and batches merge.

use std::collections::BTreeMap;

use driftwood_lattice::Lattice;

use super::{
    edits::MergedTables,
    ledger::{store_if_new, stored_batches},
    tree::Tree,
};
use crate::{
    Charter, LedgerId, OpenError, Storage,
    batch::{Batch, BatchId},
    storage::Space,
};

const LEDGER_SPACES: [Space; 5] =
    [Space::Ledgers, Space::Marks, Space::Batches, Space::Copied, Space::Spool];

/// The merge of what the snapshots of a backup hold, apart from what their ledgers have folded.
#[derive(Default)]
pub struct Salvage {
    /// If every edge is restored, give it a `restoration` above any before it. Ledgers then stop
    /// waiting for what was folded after the backup, and devices forget their views.
    pub charter: Charter,
    tables: MergedTables,
    batches: BTreeMap<BatchId, Batch>,
}

impl Salvage {
    /// Takes in one snapshot. Its tables go to `scratch`, a disk that was empty before the first.
    pub fn add(
        &mut self,
        snapshot: &mut dyn Storage,
        scratch: &mut dyn Storage,
    ) -> Result<(), OpenError> {
        let charter = Charter::load(snapshot)?.ok_or(OpenError::Damaged("charter"))?;
        self.tables.add(&charter.versions.vocabulary(), snapshot, scratch)?;
        self.batches.extend(stored_batches(snapshot)?.into_iter().map(|it| (it.id, it)));
        self.charter.merge(&charter);
        Ok(())
    }

    /// Leaves only the merged tables and charter on `disk`, which is a copy of one of the snapshots.
    /// Then [copy](copy_ledger) each ledger that the seat keeps, and commit. No witness may vouch for it.
    pub fn prepare(&self, scratch: &mut dyn Storage, disk: &mut dyn Storage) {
        disk.delete_prefix(&Space::Charter.key(&[]));
        self.charter.save(disk);
        MergedTables::copy(scratch, disk);
        let others =
            [Space::Edge, Space::Summaries, Space::Withheld, Space::Overlay, Space::Overlaid];
        for space in LEDGER_SPACES.into_iter().chain(others) {
            disk.delete_prefix(&space.key(&[]));
        }
        Tree::erase(disk);
    }

    /// Gives a keeper of `ledger`, once that is copied, the batches that only other snapshots hold.
    /// A carrier's may be safe writes that never reached a keeper. Marks keep them from counting twice.
    pub fn add_batches(&self, ledger: LedgerId, disk: &mut dyn Storage) {
        let batches = self.batches.values().filter(|batch| batch.id.ledger == ledger);
        batches.for_each(|batch| store_if_new(batch, disk));
    }
}

/// Copies `ledger` from a snapshot of one of its keepers.
pub fn copy_ledger(ledger: LedgerId, snapshot: &mut dyn Storage, disk: &mut dyn Storage) {
    for space in LEDGER_SPACES {
        snapshot
            .scan(&space.key(&[&ledger.0.to_be_bytes()]), &mut |key, value| disk.put(key, value));
    }
}
