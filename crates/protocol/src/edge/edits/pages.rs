//! Tables on disk, in pages that each decode alone. So none is ever in memory twice.

use driftwood_flow::{App, Catalog};
use driftwood_lattice::DotSet;

use super::{encoding::decode_catalog, pipeline::pipeline};
use crate::{OpenError, Storage, storage::Space, stored};

/// Pages on disk have about this size.
pub(super) const PAGE_BYTES: usize = 256 << 10;

/// What is stored in [`Space::Catalog`], by the second byte of its key. Numbers are part of the disk format.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Section {
    /// The checkpoint of storage versions up to 6: one catalog, cut anywhere. It is read where it lies
    /// until the next checkpoint, since a migration would hold it in memory three times.
    UnpagedCheckpoint = 0,
    /// The safe tables, but for the edits in the log.
    Checkpoint = 1,
    /// The merge of the oldest [lone](super::lone) edits.
    Backlog = 2,
    BacklogCount = 3,
    /// The pages of an unfinished [transfer](super::transfer).
    Staged = 4,
    Transfer = 5,
    /// [Stamps](super::deferred) that wait for earlier edits.
    Deferred = 6,
}

impl Section {
    pub fn prefix(self) -> Vec<u8> {
        Space::Catalog.key(&[&[self as u8]])
    }

    pub fn key(self, number: u64) -> Vec<u8> {
        Space::Catalog.key(&[&[self as u8], &number.to_be_bytes()])
    }

    pub fn erase(self, disk: &mut dyn Storage) {
        disk.delete_prefix(&self.prefix());
    }

    /// Replaces its pages by those of `tables`, and returns their size.
    pub fn store(self, tables: &Catalog, disk: &mut dyn Storage) -> usize {
        self.erase(disk);
        let put = |(number, page)| {
            let record = stored::encode(&page);
            disk.put(&self.key(number), &record);
            record.len()
        };
        (0..).zip(tables.pages_since(&DotSet::new(), PAGE_BYTES)).map(put).sum()
    }

    /// Hands over the encoding of each page, in order.
    pub fn scan(self, disk: &mut dyn Storage, visit: &mut dyn FnMut(&[u8])) {
        if self == Self::Checkpoint {
            let (prefix, mut whole) = (Self::UnpagedCheckpoint.prefix(), Vec::new());
            disk.scan(&prefix, &mut |_, part| whole.extend_from_slice(part));
            if !whole.is_empty() {
                visit(&whole);
            }
        }
        disk.scan(&self.prefix(), &mut |_, page| visit(page));
    }

    /// Hands over each page, in order, and returns their size.
    pub fn read(
        self,
        app: &App,
        disk: &mut dyn Storage,
        take: impl FnMut(Catalog) + Send,
    ) -> Result<usize, OpenError> {
        let (mut bytes, mut is_sound) = (0, true);
        pipeline(take, |take| {
            self.scan(disk, &mut |record| {
                bytes += record.len();
                match decode_catalog(record, app) {
                    Ok(page) => take(page, record.len()),
                    Err(_) => is_sound = false,
                }
            })
        });
        if is_sound { Ok(bytes) } else { Err(OpenError::Damaged("checkpoint")) }
    }
}
