//! The batches that a restored cluster has folded, until an operator gives up the old machines.
//!
//! Old machines may have folded on, and totals of different updates cannot be merged. But their books have
//! all that the backup had. So [such a book and this log](super::histories) make up both histories exactly.
//!
//! Cost: each folded batch stays on its keepers' disks until the restore is finished, even if its ledger moves.

use super::retained_log::{decode, encode};
use crate::{
    Restores, Storage,
    batch::{Batch, BatchId},
    edge::ledger::{PendingLog, book::pending_log::key_in},
    storage::Space,
    stored,
};

/// Logs batches of the pending log, if the charter on `disk` has a restore that is not finished.
pub(super) fn append(ids: &[BatchId], disk: &mut dyn Storage) {
    if ids.is_empty() || !Restores::stored(disk).is_unfinished() {
        return;
    }
    for &id in ids {
        if let Some(batch) = PendingLog::load(id, disk) {
            disk.put(&key_in(Space::RestoreLog, id), &encode(&batch));
        }
    }
}

pub(super) fn each(disk: &mut dyn Storage, mut visit: impl FnMut(Batch)) {
    stored::read_each(&Space::RestoreLog.key(&[]), "log of folded batches", disk, |_, record| {
        decode(record).map(|(batch, _)| visit(batch))
    });
}

pub(in crate::edge::ledger) fn erase(disk: &mut dyn Storage) {
    disk.delete_prefix(&Space::RestoreLog.key(&[]));
}
