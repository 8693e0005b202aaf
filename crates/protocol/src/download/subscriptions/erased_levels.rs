//! The levels of the slices of earlier claims, which a row of a later slice may read again.
//!
//! An edge that is behind sends lower ones, which would bring a capped row back. But the folder must not
//! show an erased slice. So each level is stored under a hash of its key, and masked with more of that hash.
//!
//! Cost: about 45 bytes a key. While there are any, a download ends with a hash of each key that a slice reads.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::{Holder, Key, RelationId, Value};
use driftwood_lattice::{Lattice, Level};
use serde::{Deserialize, Serialize};

use super::slice::Levels;
use crate::{
    Storage,
    storage::{Space, require},
    stored,
};

const ERASED_LEVELS: &[u8] = &[23];
/// Present from when one has come back into use until a check is planned. No check has claimed it meanwhile.
const UNCHECKED: &[u8] = &[24];

type Name = [u8; 16];

#[derive(Serialize, Deserialize)]
struct Record {
    tally: RelationId,
    /// The key's first value, if that is a date.
    day: Option<Value>,
    masked: Level,
}

/// Adds `levels`, which have left the disk with a slice of `relation`.
pub(super) fn keep(disk: &mut dyn Storage, relation: RelationId, levels: &Levels) {
    for (place @ (tally, key), level) in levels {
        let (name, mask) = hash(place);
        let disk_key = [&prefix(relation)[..], &name].concat();
        let earlier = disk.get(&disk_key).and_then(|it| decode(disk, &it));
        let level = earlier.map_or(*level, |it| level.joined(&xor(it.masked, mask)));
        let day = key.on_any_day().and(key.first().cloned());
        disk.put(
            &disk_key,
            &stored::encode(&Record { tally: *tally, day, masked: xor(level, mask) }),
        );
    }
}

/// The levels of these `keys` that `holder` does not reach. A key with no day stands for every day.
pub(super) fn find(
    disk: &mut dyn Storage,
    holder: &Holder,
    keys: impl FnOnce() -> BTreeSet<(RelationId, Key)>,
) -> Levels {
    let (records, mut found) = (read(disk), Levels::new());
    if records.is_empty() {
        return found;
    }
    let mut keys = keys();
    let days =
        BTreeSet::from_iter(records.values().filter_map(|it| Some((it.tally, it.day.clone()?))));
    for (tally, key) in Vec::from_iter(keys.extract_if(.., |it| it.1.first() == Some(&Value::Null)))
    {
        let days = days.iter().filter(|it| it.0 == tally).map(|it| it.1.clone());
        keys.extend(days.map(|day| (tally, Key::new([&[day], &key[1..]].concat()))));
    }
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for (disk_key, record) in &records {
        by_name.entry(disk_key.last_chunk().copied()).or_default().push(record.masked);
    }
    for place in keys {
        let (name, mask) = hash(&place);
        let levels = by_name.get(&Some(name)).into_iter().flatten().map(|&it| xor(it, mask));
        let level = levels.fold(Level::default(), |all, it| all.joined(&it));
        if !holder.level(place.0, &place.1).covers(&level) {
            found.insert(place, level);
        }
    }
    if !found.is_empty() {
        disk.put(&Space::Views.key(&[UNCHECKED]), &[1]);
    }
    found
}

/// Whether [`find`] has found any since the last call. The cluster may have lost it.
pub(crate) fn take_need_of_check(disk: &mut dyn Storage) -> bool {
    let key = Space::Views.key(&[UNCHECKED]);
    disk.get(&key).inspect(|_| disk.delete(&key)).is_some()
}

/// Erases those of the days that `holder` has closed.
pub(super) fn erase_closed(disk: &mut dyn Storage, holder: &Holder) {
    for (disk_key, Record { tally, day, .. }) in read(disk) {
        if day.is_some() && holder.has_closed(tally, day.as_slice()) {
            disk.delete(&disk_key);
        }
    }
}

pub(super) fn erase(disk: &mut dyn Storage, relation: RelationId) {
    disk.delete_prefix(&prefix(relation));
}

pub(super) fn erase_all(disk: &mut dyn Storage) {
    disk.delete_prefix(&Space::Views.key(&[ERASED_LEVELS]));
}

fn read(disk: &mut dyn Storage) -> BTreeMap<Vec<u8>, Record> {
    let mut entries = Vec::new();
    disk.scan(&Space::Views.key(&[ERASED_LEVELS]), &mut |key, record| {
        entries.push((key.to_vec(), record.to_vec()));
    });
    entries.into_iter().filter_map(|(key, record)| Some((key, decode(disk, &record)?))).collect()
}

fn decode(disk: &mut dyn Storage, record: &[u8]) -> Option<Record> {
    require(stored::decode(record).ok(), "view", disk)
}

/// The name of a key, and the mask of its level.
fn hash(place: &(RelationId, Key)) -> (Name, Level) {
    let hash = blake3::derive_key("driftwood erased level", &stored::encode(place));
    let word = |at: usize| u64::from_le_bytes(hash.as_chunks().0[at]);
    (hash.as_chunks().0[0], Level { up: word(2), down: word(3) })
}

fn xor(level: Level, mask: Level) -> Level {
    Level { up: level.up ^ mask.up, down: level.down ^ mask.down }
}

fn prefix(relation: RelationId) -> Vec<u8> {
    Space::Views.key(&[ERASED_LEVELS, &relation.0.to_be_bytes()])
}
