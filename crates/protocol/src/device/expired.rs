//! The count of updates that came too late: their day had closed before they were safe, and no export has them.
//!
//! Each is counted once: when it is written, or else when the device hears the date that closes its day.

use driftwood_flow::Date;

use super::Device;
use crate::{OpenError, Run, Storage, Update, storage::Space, stored};

pub(super) fn load(disk: &mut dyn Storage) -> Result<u64, OpenError> {
    let count = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
    count.map(Option::unwrap_or_default).or(Err(OpenError::Damaged("count of expired writes")))
}

impl Device {
    /// Counts those of `updates` that expire after the date `after`, and by `agreed`.
    pub(super) fn count_expired(
        &mut self,
        disk: &mut dyn Storage,
        updates: &[Update],
        after: Option<Date>,
        agreed: Option<Date>,
    ) {
        let dates = updates.iter().map(|it| self.app.get(it.cell.tally)?.expires_on(&it.cell.key));
        let count = dates.filter(|&date| after < date && date <= agreed).count() as u64;
        if count > 0 {
            self.expired += count;
            disk.put(&key(), &stored::encode(&self.expired));
        }
    }

    /// The same for all that is not safe, when the agreed date rises from `known`.
    pub(super) fn expire_unsafe(
        &mut self,
        disk: &mut dyn Storage,
        known: Option<Date>,
        agreed: Date,
    ) {
        if known == Some(agreed)
            || !self
                .app
                .relations()
                .any(|(_, it)| it.is_partitioned() && !it.is_local() && !it.is_exported())
        {
            return;
        }
        for stream in self.record.outbox.streams().to_vec() {
            for ids in self.record.outbox.gaps().undelivered(&stream).iter() {
                let Run { after: mut next, last } = stream.places(ids);
                // Whatever sends a damaged page reports it.
                while next < last
                    && let Ok((_, writes)) = stream.read(disk, next, last)
                {
                    next += writes.updates.len() as u64;
                    self.count_expired(disk, &writes.updates, known, Some(agreed));
                }
            }
        }
    }
}

fn key() -> Vec<u8> {
    Space::Device.key(&[b"expired"])
}
