//! The entries that no edge can send again: local rows and counts, and the writes that are kept as overruled or expired.
//!
//! Damage can take an entry without a trace. So their hashes add up to a stored sum, by which a salvage
//! tells whether it has found them all. Cost: two reads and a small write for each change.

use driftwood_flow::App;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Storage, storage::Space};

pub(super) const LEVELS: &[u8] = b"local";
pub(super) const ROWS: &[u8] = b"rows of local tables";
pub(super) const OVERRULED: &[u8] = b"overruled rows";
pub(super) const EXPIRED: &[u8] = b"writes to closed days";

/// Sets the value under `key`, or with none removes it.
pub(super) fn set(disk: &mut dyn Storage, key: &[u8], value: Option<&[u8]>) {
    let before = stored_sum(disk).unwrap_or_else(|| sum(disk));
    let replaced = disk.get(key).map_or(0, |value| hash(key, &value));
    match value {
        Some(value) => disk.put(key, value),
        None => disk.delete(key),
    }
    let added = value.map_or(0, |value| hash(key, value));
    save_sum(disk, before.wrapping_sub(replaced).wrapping_add(added));
}

/// Says whether there were any.
pub(super) fn remove_all(disk: &mut dyn Storage, prefix: &[u8]) -> bool {
    let mut keys = Vec::new();
    disk.scan(prefix, &mut |key, _| keys.push(key.to_vec()));
    keys.iter().for_each(|key| set(disk, key, None));
    !keys.is_empty()
}

/// Gives a sum to a disk that is new, or from before storage version 12.
pub(super) fn open(disk: &mut dyn Storage, app: &App) {
    if has_locals(app) && stored_sum(disk).is_none() {
        let sum = sum(disk);
        save_sum(disk, sum);
    }
}

/// Takes the entries on `disk` for all that there are. Says whether any may be missing, or old.
pub(super) fn salvage(disk: &mut dyn Storage, app: &App) -> bool {
    let Some(stored) = stored_sum(disk) else { return has_locals(app) };
    let found = sum(disk);
    save_sum(disk, found);
    found != stored
}

fn has_locals(app: &App) -> bool {
    app.relations().any(|(_, it)| it.is_local())
}

fn sum(disk: &mut dyn Storage) -> u64 {
    let mut sum = 0_u64;
    for prefix in [LEVELS, ROWS, OVERRULED, EXPIRED] {
        let add = &mut |key: &[u8], value: &[u8]| sum = sum.wrapping_add(hash(key, value));
        disk.scan(&Space::Device.key(&[prefix]), add);
    }
    sum
}

fn hash(key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(key))
}

fn stored_sum(disk: &mut dyn Storage) -> Option<u64> {
    disk.get(&sum_key())?.try_into().ok().map(u64::from_le_bytes)
}

fn save_sum(disk: &mut dyn Storage, sum: u64) {
    disk.put(&sum_key(), &sum.to_le_bytes());
}

fn sum_key() -> Vec<u8> {
    Space::Device.key(&[b"sum of local entries"])
}
