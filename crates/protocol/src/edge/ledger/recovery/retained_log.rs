//! The batches that a keeper holds on to after folding them, while some mate may lack them.
//!
//! Totals of two different sets of updates cannot be merged, but a batch can be counted at any time.
//! So if this keeper is given up for dead, its partner loses its disk, and the others fold on
//! without what those two had, it can still hand them these.
//!
//! Cost: nothing while no mate is behind. Then up to 16 MB of disk, and no memory.

use crate::{
    LedgerId, Storage, Updates,
    batch::{Batch, BatchId, Stamps},
    edge::ledger::{Book, PendingLog},
    storage::{Space, require},
    stored,
};

/// What a batch weighs beside its size, so that there are at most 65,536.
const OVERHEAD_BYTES: usize = 256;

const WEIGHT: &[u8] = b"w";
const BATCHES: &[u8] = b"b";

fn key(ledger: LedgerId, part: &[u8]) -> Vec<u8> {
    Space::Ledgers.key(&[&ledger.0.to_be_bytes(), b"r", part])
}

pub(super) fn weight_of(batch: &Batch) -> usize {
    batch.body.len() + OVERHEAD_BYTES
}

pub(super) fn encode(batch: &Batch) -> Vec<u8> {
    let record = stored::encode(&(batch.id.stamps(), batch.chain, &batch.body));
    [record, stored::encode(&batch.id.digest)].concat()
}

pub(super) fn decode(record: &[u8]) -> Option<(Batch, Updates)> {
    let ((stamps, chain, body), rest): ((Stamps, _, _), _) = stored::decode_front(record).ok()?;
    // Before storage version 7, a flag stood in the place of the digest.
    let digest = stored::decode(rest).unwrap_or_default();
    let batch = Batch::new(BatchId { digest, ..BatchId::from(stamps) }, chain, body);
    let updates = batch.updates().ok()?;
    Some((batch, updates))
}

impl Book {
    /// Adds batches that a checkpoint is about to erase, or empties the retained log if no mate is
    /// behind.
    pub fn update_retained(&self, folded: &[BatchId], disk: &mut dyn Storage) {
        if self.behind().is_empty() {
            return disk.delete_prefix(&key(self.id, &[]));
        }
        let record = disk.get(&key(self.id, WEIGHT));
        let weight = record.and_then(|it| require(stored::decode(&it).ok(), "reserve", disk));
        let mut weight_bytes: usize = weight.unwrap_or(0);
        for &id in folded {
            if weight_bytes < self.retained_bytes
                && let Some(batch) = PendingLog::load(id, disk)
            {
                let place = [BATCHES, &(weight_bytes as u64).to_be_bytes()].concat();
                disk.put(&key(self.id, &place), &encode(&batch));
                weight_bytes += weight_of(&batch);
            }
        }
        disk.put(&key(self.id, WEIGHT), &stored::encode(&weight_bytes));
    }

    /// Takes the retained log off the disk.
    pub fn take_retained(&self, disk: &mut dyn Storage) -> Vec<Batch> {
        let mut batches = Vec::new();
        disk.scan(&key(self.id, BATCHES), &mut |_, record| {
            batches.push(decode(record).map(|(batch, _)| batch))
        });
        disk.delete_prefix(&key(self.id, &[]));
        require(Option::from_iter(batches), "reserve", disk).unwrap_or_default()
    }
}
