//! How much of the disk one key space takes. Cost: one pass over the database.

use std::path::Path;

use crate::StoreError;
use crate::database::FILE_NAME;
use crate::version::open_without_locks;

/// What one key space holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The number of keys.
    pub keys: u64,
    /// Its part of the database's pages, with their headers, their slack and the tree above them.
    /// Spaces share pages, so each is charged in proportion to the size of its records.
    pub bytes: u64,
}

/// Each query weighs one table's records: (keys of the space, their weight, the weight of all).
/// SQLite adds about 6 bytes to a record. `?1` is the space.
const ENTRIES: &str = "
    SELECT total(mine), total(mine * weight), total(weight) FROM (
        SELECT substr(key, 1, 1) = ?1 AS mine, length(key) + length(value) + 6 AS weight
        FROM entries)";
const LARGE: &str = "
    SELECT 0.0, total(mine * weight), total(weight) FROM (
        SELECT substr(key, 1, 1) = ?1 AS mine, length(large.value) + 6 AS weight
        FROM entries JOIN large ON typeof(entries.value) = 'integer' AND id = entries.value)";

/// Measures the keys that start with the byte `space`, as of the last commit in `folder`.
///
/// Changes nothing, and works whether or not a replica has the folder open. It takes no lock, so it is
/// exact only if that replica is idle, and it starts again if pages move under it.
pub fn usage(folder: &Path, space: u8) -> Result<Usage, StoreError> {
    (0..4).fold(measure(folder, space), |usage, _| usage.or_else(|_| measure(folder, space)))
}

fn measure(folder: &Path, space: u8) -> Result<Usage, StoreError> {
    let mut connection = open_without_locks(&folder.join(FILE_NAME))?;
    let snapshot = connection.transaction()?;
    let mut usage = Usage::default();
    for (table, weigh) in [("entries", ENTRIES), ("large", LARGE)] {
        let (keys, mine, all): (f64, f64, f64) =
            snapshot.query_row(weigh, [[space]], |row| row.try_into())?;
        let pages = "SELECT total(pgsize) FROM dbstat WHERE name = ?";
        let table_bytes: f64 = snapshot.query_row(pages, [table], |row| row.get(0))?;
        usage.keys += keys as u64;
        usage.bytes += (table_bytes * mine / all.max(1.0)).round() as u64;
    }
    Ok(usage)
}
