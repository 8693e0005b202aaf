//! Which updates a disk holds, read without starting an edge on it. This is how a check tells
//! whether "safe" was true, and what a lost disk took with it.

use bytes::Bytes;

use super::{
    folded_marks,
    pending_log::{Header, parse_key},
};
use crate::{LedgerId, Run, Storage, WriterId, batch::BatchId, storage::Space, stored};

/// The updates of one writer that lie above `after`, up to and including `last`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredRun {
    /// Where they are counted.
    pub ledger: LedgerId,
    /// Who wrote them.
    pub writer: WriterId,
    /// How many of the writer's updates come before them.
    pub after: u64,
    /// The place of the last.
    pub last: u64,
    /// How the disk holds them.
    pub form: StoredForm,
}

/// How a disk holds a run of updates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoredForm {
    /// One by one, as encoded [`Updates`](crate::Updates).
    Batch(Bytes),
    /// In its ledger's totals.
    Folded,
}

/// The runs of updates on an edge's disk. They may overlap.
pub fn stored_runs(disk: &mut dyn Storage) -> Vec<StoredRun> {
    let mut runs = Vec::new();
    disk.scan(&Space::Marks.key(&[]), &mut |key, record| {
        if let Some((ledger, writer, span)) = folded_marks::decode(key, record) {
            let Run { after, last } = span.run();
            runs.push(StoredRun { ledger, writer, after, last, form: StoredForm::Folded });
        }
    });
    disk.scan(&Space::Batches.key(&[]), &mut |key, record| {
        if let (Some(BatchId { ledger, writer, after, last, .. }), Ok(((_, body), _))) =
            (parse_key(key), stored::decode_front::<(Header, Bytes)>(record))
            && !body.is_empty()
        {
            runs.push(StoredRun { ledger, writer, after, last, form: StoredForm::Batch(body) });
        }
    });
    runs
}
