//! What the ledgers that this edge does not keep have come to, at least: one vector, on disk.
//!
//! Reads see only the root, so that they never go backward it is enough to store the siblings' *sum*.
//! The root itself would do too, but after a restart it would swallow what a cut-off edge counts.
//!
//! Invariant: the records add up to the vector. Cost: about a byte for each total that has risen.

use super::{Cells, Entries, Slot, vector::Counts};
use crate::{OpenError, Storage, storage::Space, stored};

/// The log is replaced by one record when it is this many times as long as that.
const GROWTH: usize = 4;

#[derive(Default)]
pub(super) struct Floor {
    pub values: Counts,
    records: u64,
    bytes: usize,
    first_bytes: usize,
    least_bytes: usize,
}

impl Floor {
    pub fn open(
        least_bytes: usize,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        let mut floor = Self { least_bytes, ..Self::default() };
        let mut result = Ok(());
        disk.scan(&Space::Floor.key(&[]), &mut |_, record| match stored::decode(record) {
            Ok(rises) => {
                for (slot, rise) in cells.resolve(&rises) {
                    floor.values.set(slot, floor.values.get(slot).saturating_add(rise));
                }
            }
            Err(_) => result = Err(OpenError::Damaged("log of totals")),
        });
        result.map(|()| floor)
    }

    pub fn raise(
        &mut self,
        totals: impl Iterator<Item = (Slot, u64)>,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) {
        let mut rises = Vec::new();
        for (slot, total) in totals {
            if let rise @ 1.. = total.saturating_sub(self.values.get(slot)) {
                self.values.set(slot, total);
                rises.push((slot, rise));
            }
        }
        // A run begins a log of its own: it may have skipped tallies that its application lacks.
        if self.records == 0 || self.bytes > self.least_bytes.max(GROWTH * self.first_bytes) {
            let values = std::mem::take(&mut self.values);
            self.clear(disk);
            (rises, self.values) =
                (values.iter().filter(|&(_, total)| total > 0).collect(), values);
        }
        self.append(&cells.entries_of(rises), disk);
    }

    pub fn clear(&mut self, disk: &mut dyn Storage) {
        disk.delete_prefix(&Space::Floor.key(&[]));
        *self = Self { least_bytes: self.least_bytes, ..Self::default() };
    }

    fn append(&mut self, rises: &Entries, disk: &mut dyn Storage) {
        if !rises.is_empty() {
            let record = stored::encode(rises);
            disk.put(&Space::Floor.key(&[&self.records.to_be_bytes()]), &record);
            self.records += 1;
            self.bytes += record.len();
            if self.records == 1 {
                self.first_bytes = record.len();
            }
        }
    }
}
