//! The levels of local tallies, on disk.
//!
//! They lie apart from the device's [own levels](super::own_levels), so no check tells an edge of them,
//! and no reset lowers them. Cost: one record for each key of an open day.

use driftwood_flow::{Holder, Key, RelationId};
use driftwood_lattice::Level;

use super::local_entries::{self, LEVELS};
use crate::{OpenError, Storage, storage::Space, stored};

pub(super) fn save(disk: &mut dyn Storage, tally: RelationId, key: &Key, level: Level) {
    local_entries::set(disk, &disk_key(tally, key), Some(&stored::encode(&level)));
}

/// Raises `holder` to every level on disk, and erases those of the days that it has closed.
pub(super) fn restore(disk: &mut dyn Storage, holder: &mut Holder) -> Result<(), OpenError> {
    let (prefix, mut records) = (Space::Device.key(&[LEVELS]), Vec::new());
    disk.scan(&prefix, &mut |name, level| {
        records.push(stored::decode(&name[prefix.len()..]).ok().zip(stored::decode(level).ok()));
    });
    for record in records {
        let ((tally, key), level): ((_, Key), _) =
            record.ok_or(OpenError::Damaged("local tally"))?;
        match holder.has_closed(tally, &key) {
            true => local_entries::set(disk, &disk_key(tally, &key), None),
            false => holder.raise(tally, &key, level),
        }
    }
    Ok(())
}

fn disk_key(tally: RelationId, key: &Key) -> Vec<u8> {
    Space::Device.key(&[LEVELS, &stored::encode(&(tally, key))])
}
