//! The bounds that a relation's snapshots have left out, since no row read them. See [`recall`].
//!
//! They lie in buckets, by the hashes of their keys. Cost: about ten bytes beside each key.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::{Key, RelationId};
use driftwood_lattice::{Lattice, Level};

use super::{
    recall::{self, Needed},
    slice::Levels,
};
use crate::{
    Storage,
    storage::{Space, require},
    stored,
};

const PAST_BOUNDS: &[u8] = &[22];
const BUCKETS: u16 = 1024;

/// Adds `bounds` to those of `relation`.
pub(super) fn keep<'a>(
    disk: &mut dyn Storage,
    relation: RelationId,
    bounds: impl Iterator<Item = (&'a (RelationId, Key), &'a Level)>,
) {
    let mut buckets = BTreeMap::<_, Vec<_>>::new();
    bounds.for_each(|bound| buckets.entry(bucket_of(bound.0)).or_default().push(bound));
    for (bucket, bounds) in buckets {
        let (mut kept, mut has_news) = (read(disk, relation, bucket), false);
        for (place, level) in bounds {
            has_news |= kept.entry(place.clone()).or_default().merge(level);
        }
        if has_news {
            disk.put(&key(relation, bucket), &stored::encode(&kept));
        }
    }
}

/// Visits those that are `needed`, or else all.
pub(super) fn visit(
    disk: &mut dyn Storage,
    relation: RelationId,
    needed: Option<&Needed>,
    mut visit: impl FnMut((RelationId, Key), Level),
) {
    let buckets = match needed {
        Some(Needed { keys, tallies }) if tallies.is_empty() => {
            keys.iter().map(bucket_of).collect()
        }
        _ => stored_buckets(disk, relation),
    };
    let bounds = buckets.into_iter().flat_map(|bucket| read(disk, relation, bucket));
    (bounds.filter(|(place, _)| needed.is_none_or(|it| it.contains(place))))
        .for_each(|(place, level)| visit(place, level));
}

pub(super) fn exist(disk: &mut dyn Storage, relation: RelationId) -> bool {
    !stored_buckets(disk, relation).is_empty()
}

pub(super) fn erase(disk: &mut dyn Storage, relation: RelationId) {
    disk.delete_prefix(&prefix(relation));
}

fn stored_buckets(disk: &mut dyn Storage, relation: RelationId) -> BTreeSet<u16> {
    let mut buckets = BTreeSet::new();
    disk.scan(&prefix(relation), &mut |key, _| {
        buckets.extend(key.last_chunk().map(|&it| u16::from_be_bytes(it)));
    });
    buckets
}

fn read(disk: &mut dyn Storage, relation: RelationId, bucket: u16) -> Levels {
    let record = disk.get(&key(relation, bucket));
    record.and_then(|it| require(stored::decode(&it).ok(), "view", disk)).unwrap_or_default()
}

fn bucket_of((tally, key): &(RelationId, Key)) -> u16 {
    recall::hash(*tally, key) as u16 % BUCKETS
}

fn key(relation: RelationId, bucket: u16) -> Vec<u8> {
    [&prefix(relation)[..], &bucket.to_be_bytes()].concat()
}

fn prefix(relation: RelationId) -> Vec<u8> {
    Space::Views.key(&[PAST_BOUNDS, &relation.0.to_be_bytes()])
}
