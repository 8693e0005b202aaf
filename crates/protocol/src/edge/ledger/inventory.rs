//! Which updates a disk holds, read without starting an edge on it. This is how a check tells
//! whether "safe" was true, and what a lost disk took with it.

use bytes::Bytes;

use super::pile::{Header, parse_key};
use crate::{LedgerId, Mark, Storage, WriterId, batch::BatchId, storage::Space, stored};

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
    /// In its ledger's totals, but for those that a filler stood for.
    Folded,
    /// Not at all. This only moves the writer's mark past updates that were lost.
    Filler,
}

/// The runs of updates on an edge's disk. They may overlap.
pub fn stored_runs(disk: &mut dyn Storage) -> Vec<StoredRun> {
    let mut runs = Vec::new();
    disk.scan(&Space::Marks.key(&[]), &mut |key, mark| {
        if let (&[_, high, low, ..], Some(&writer), Ok(Mark { seq: last, .. })) =
            (key, key.last_chunk(), stored::decode(mark))
        {
            let (ledger, writer) = (LedgerId(u16::from_be_bytes([high, low])), WriterId(writer));
            runs.push(StoredRun { ledger, writer, after: 0, last, form: StoredForm::Folded });
        }
    });
    disk.scan(&Space::Batches.key(&[]), &mut |key, record| {
        if let (Some(BatchId { ledger, writer, after, last }), Ok((_, body))) =
            (parse_key(key), stored::decode::<(Header, Bytes)>(record))
        {
            let form = if body.is_empty() { StoredForm::Filler } else { StoredForm::Batch(body) };
            runs.push(StoredRun { ledger, writer, after, last, form });
        }
    });
    runs
}
