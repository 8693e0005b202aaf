//! The updates that came too late: their day had closed before they were safe, and no export has them.
//!
//! Each is noted once: when it is written, or else when the device hears the date that closes its day.
//! No edge will have it, so it is kept for the application to read.
//!
//! Cost: a record on disk for each such update, until its write is discarded. A sync that has found the disk
//! full keeps only a few, or the device could never hear the date.

use driftwood_flow::Date;

use super::{Device, WriteId, local_entries, writes::Writes};
use crate::{OpenError, Run, Storage, Update, storage::Space, stored};

/// About one page of the disk.
const KEPT_ON_A_FULL_DISK: u64 = 64;

pub(super) fn load(disk: &mut dyn Storage) -> Result<u64, OpenError> {
    let count = disk.get(&count_key()).map(|record| stored::decode(&record)).transpose();
    count.map(Option::unwrap_or_default).or(Err(OpenError::Damaged("count of expired writes")))
}

/// The kept updates of the writes `ids`, in order. It ends with the write that brings them to `count`.
pub(super) fn kept(
    disk: &mut dyn Storage,
    ids: Run,
    count: usize,
) -> Result<Vec<(WriteId, Update)>, OpenError> {
    let (prefix, mut all) = (Space::Device.key(&[local_entries::EXPIRED]), Vec::new());
    stored::load_each(&prefix, "expired write", disk, |name, record| {
        let id = u64::from_be_bytes(*name.last_chunk::<16>()?.first_chunk()?);
        let has_room = all.len() < count || all.last().is_some_and(|&(WriteId(it), _)| it == id);
        if ids.after < id && id <= ids.last && has_room {
            all.push((WriteId(id), stored::decode(record).ok()?));
        }
        Some(())
    })?;
    Ok(all)
}

/// Forgets the kept updates of one write, and says whether it had any.
pub(super) fn discard(disk: &mut dyn Storage, WriteId(id): WriteId) -> bool {
    local_entries::remove_all(disk, &write_key(id))
}

impl Device {
    /// Notes those of `writes` that expire after the date `after`, and by `agreed`. They are whole, and follow
    /// the device's first `saved` updates. It keeps them until the count has reached `kept_max`.
    pub(super) fn note_expired(
        &mut self,
        disk: &mut dyn Storage,
        (saved, writes): (u64, &Writes),
        after: Option<Date>,
        agreed: Option<Date>,
        kept_max: u64,
    ) {
        let (before, mut id) = (self.expired, saved + writes.updates.len() as u64);
        for (at, update) in writes.updates.iter().enumerate().rev() {
            let place = saved + 1 + at as u64;
            id = if writes.continued[at] { id } else { place };
            let date =
                self.app.get(update.cell.tally).and_then(|it| it.expires_on(&update.cell.key));
            if after < date && date <= agreed {
                if self.expired < kept_max {
                    let key = [&write_key(id)[..], &place.to_be_bytes()].concat();
                    local_entries::set(disk, &key, Some(&stored::encode(update)));
                }
                self.expired += 1;
            }
        }
        if self.expired > before {
            disk.put(&count_key(), &stored::encode(&self.expired));
        }
    }

    /// The same for all that is not safe, when the agreed date rises from `known`.
    pub(super) fn expire_unsafe(
        &mut self,
        disk: &mut dyn Storage,
        known: Option<Date>,
        agreed: Date,
        is_disk_full: bool,
    ) {
        if known == Some(agreed)
            || !self
                .app
                .relations()
                .any(|(_, it)| it.is_partitioned() && !it.is_local() && !it.is_exported())
        {
            return;
        }
        let kept_max = if is_disk_full { self.expired + KEPT_ON_A_FULL_DISK } else { u64::MAX };
        for stream in self.record.outbox.streams().to_vec() {
            for ids in self.record.outbox.gaps().undelivered(&stream).iter() {
                let Run { after: mut next, last } = stream.places(ids);
                // Whatever sends a damaged page reports it.
                while next < last
                    && let Ok(writes) = stream.read_whole(disk, next, last)
                {
                    let page = (stream.offset + next, &writes);
                    self.note_expired(disk, page, known, Some(agreed), kept_max);
                    next += writes.updates.len() as u64;
                }
            }
        }
    }
}

fn count_key() -> Vec<u8> {
    Space::Device.key(&[b"expired"])
}

fn write_key(id: u64) -> Vec<u8> {
    Space::Device.key(&[local_entries::EXPIRED, &id.to_be_bytes()])
}
