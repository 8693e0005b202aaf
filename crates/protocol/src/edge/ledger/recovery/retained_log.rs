//! The batches that a keeper holds on to after folding them, while some mate may lack them.
//!
//! Totals of two different sets of updates cannot be merged, but a batch can be counted at any time.
//! So if this keeper is given up for dead, its partner loses its disk, and the others fold on
//! without what those two had, it can still hand them these.
//!
//! Cost: nothing while no mate is behind. Then up to 16 MB of disk, and no memory.
//!
//! The [recovery log](super::late_copy) has the same form, and no limit.

use crate::{
    LedgerId, Storage, Updates,
    batch::{Batch, BatchId, Stamps},
    edge::ledger::{Book, PendingLog, book::book_key},
    ranges::Runs,
    stored,
};

/// What a batch weighs beside its size, so that there are at most 65,536.
const OVERHEAD_BYTES: usize = 256;

const WEIGHT: &[u8] = b"w";
const BATCHES: &[u8] = b"b";

/// Folded batches on disk, each under the weight of those before it.
#[derive(Clone, Copy)]
pub(super) enum FoldedLog {
    Retained(LedgerId),
    Recovery(LedgerId),
}

impl FoldedLog {
    fn key(self, part: &[u8]) -> Vec<u8> {
        match self {
            Self::Retained(ledger) => book_key(ledger, &[b"r", part].concat()),
            Self::Recovery(ledger) => book_key(ledger, &[b"l", part].concat()),
        }
    }

    /// `None` if the log has not been begun.
    pub fn weight_bytes(self, disk: &mut dyn Storage) -> Option<usize> {
        stored::read(&self.key(WEIGHT), "log of folded batches", disk)
    }

    /// Begins the log if need be, and adds batches of the pending log until it weighs `most_bytes`.
    pub fn append(self, ids: &[BatchId], most_bytes: usize, disk: &mut dyn Storage) {
        let mut weight_bytes = self.weight_bytes(disk).unwrap_or(0);
        for &id in ids {
            if weight_bytes < most_bytes
                && let Some(batch) = PendingLog::load(id, disk)
            {
                let place = [BATCHES, &(weight_bytes as u64).to_be_bytes()].concat();
                disk.put(&self.key(&place), &encode(&batch));
                weight_bytes += batch.body.len() + OVERHEAD_BYTES;
            }
        }
        disk.put(&self.key(WEIGHT), &stored::encode(&weight_bytes));
    }

    pub fn each(self, disk: &mut dyn Storage, mut visit: impl FnMut(Batch, Updates)) {
        stored::read_each(&self.key(BATCHES), "log of folded batches", disk, |_, record| {
            decode(record).map(|(batch, updates)| visit(batch, updates))
        });
    }

    pub fn erase(self, disk: &mut dyn Storage) {
        disk.delete_prefix(&self.key(&[]));
    }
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

/// The batches in the retained log of `ledger`.
pub(in crate::edge) fn retained_batches(ledger: LedgerId, disk: &mut dyn Storage) -> Vec<Batch> {
    let mut batches = Vec::new();
    FoldedLog::Retained(ledger).each(disk, |batch, _| batches.push(batch));
    batches
}

impl Book {
    /// Logs batches that a checkpoint is about to erase. The retained log is emptied if no mate is behind.
    pub fn log_folded(&self, folded: &[BatchId], disk: &mut dyn Storage) {
        match self.behind().is_empty() {
            true => FoldedLog::Retained(self.id).erase(disk),
            false => FoldedLog::Retained(self.id).append(folded, self.retained_bytes, disk),
        }
        super::restore_log::append(folded, disk);
        if self.recovery_log.is_some() && !folded.is_empty() {
            FoldedLog::Recovery(self.id).append(folded, usize::MAX, disk);
        }
    }
}

impl PendingLog {
    /// Empties a ledger's retained log into this one. Returns the batches that are new here.
    pub fn take_back_retained(&mut self, ledger: LedgerId, disk: &mut dyn Storage) -> Vec<BatchId> {
        let (batches, mut new) = (retained_batches(ledger, disk), Vec::new());
        FoldedLog::Retained(ledger).erase(disk);
        for batch in batches {
            if self.get(batch.id).is_none() {
                self.insert(&batch, Runs::default(), None, disk);
                new.push(batch.id);
            }
        }
        new
    }
}
