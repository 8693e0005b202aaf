//! The lengths in `SET`s that a device has seen, and no longer holds.
//!
//! A write to a set is the next length of its key's history, so one that counted on from less than the
//! device has seen would do nothing. These lengths are never shown, and no check claims them.
//!
//! A key is stored as its hash. If two collide, a write counts on from the longer history, and still has its effect.
//! Cost: about ten bytes a key, until its day closes. A write reads a 256th of its set's.

use std::collections::BTreeMap;

use driftwood_flow::{App, Holder, Key, RelationId, TallyKind, Value};
use driftwood_lattice::{Lattice, Level};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Storage,
    storage::{Space, require},
    stored,
};

const PREFIX: &[u8] = b"lengths";

type KeyHash = [u8; 8];

/// The keys that share a record.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Bucket {
    set: RelationId,
    /// Present if the set is partitioned.
    day: Option<Value>,
    number: u8,
}

/// Keeps those of `levels` that are of sets in one of the `apps`. Call it before they leave the disk.
pub(crate) fn keep<'a>(
    disk: &mut dyn Storage,
    apps: [&App; 2],
    levels: impl IntoIterator<Item = (&'a (RelationId, Key), &'a Level)>,
) {
    let mut buckets = BTreeMap::<_, Vec<_>>::new();
    for ((tally, key), level) in levels {
        if let Some((bucket, hash)) = apps.iter().find_map(|app| Bucket::of(app, *tally, key)) {
            buckets.entry(bucket).or_default().push((hash, *level));
        }
    }
    for (bucket, levels) in buckets {
        let (mut kept, mut has_risen) = (bucket.read(disk), false);
        for (hash, level) in levels {
            has_risen |= kept.entry(hash).or_default().merge(&level);
        }
        if has_risen {
            disk.put(&bucket.key(), &stored::encode(&kept));
        }
    }
}

/// What is kept for `key`: the bottom, if nothing is or `tally` is no set.
pub(crate) fn get(disk: &mut dyn Storage, app: &App, tally: RelationId, key: &Key) -> Level {
    let kept = Bucket::of(app, tally, key).and_then(|(it, hash)| it.read(disk).remove(&hash));
    kept.unwrap_or_default()
}

/// Erases the lengths of the days that `holder` has closed.
pub(super) fn erase_closed(disk: &mut dyn Storage, holder: &Holder) {
    let (prefix, mut buckets) = (Space::Device.key(&[PREFIX]), Vec::new());
    disk.scan(&prefix, &mut |name, _| buckets.push(stored::decode(&name[prefix.len()..]).ok()));
    let buckets: Option<Vec<Bucket>> = require(buckets.into_iter().collect(), "set", disk);
    for bucket in buckets.into_iter().flatten() {
        if holder.has_closed(bucket.set, bucket.day.as_slice()) {
            disk.delete(&bucket.key());
        }
    }
}

impl Bucket {
    fn of(app: &App, set: RelationId, key: &Key) -> Option<(Self, KeyHash)> {
        let relation = app.get(set).filter(|it| it.tally_kind() == Some(TallyKind::Set))?;
        let day = key.first().filter(|_| relation.is_partitioned()).cloned();
        let hash = xxh3_64(&stored::encode(key)).to_le_bytes();
        Some((Self { set, day, number: hash[0] }, hash))
    }

    fn read(&self, disk: &mut dyn Storage) -> BTreeMap<KeyHash, Level> {
        let record = disk.get(&self.key()).map(|record| stored::decode(&record)).transpose();
        require(record.ok(), "set", disk).flatten().unwrap_or_default()
    }

    fn key(&self) -> Vec<u8> {
        Space::Device.key(&[PREFIX, &stored::encode(self)])
    }
}
