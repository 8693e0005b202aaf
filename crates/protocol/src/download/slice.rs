//! What an edge and a device share about *slices*: the part of a view that a token's claims select.
//!
//! A slice is a set of *members*. A member is a derivation, with the dots of one *membership*: the row
//! of a targeting table that admits it, if the view has such a table. An edge sends the members that
//! have a dot beyond the device's frontier, as it does for a whole view.
//!
//! It sends no removed dots. Those of all slices would outweigh one slice, and a row may leave a slice
//! without dying. Instead the request has a checksum for each bucket of about 32 members, and the last
//! piece of a round has a [`Listing`] of what stays in each bucket that differs.
//!
//! Invariant: a device shows a slice only if the checksum of all its members equals the edge's. So
//! the frontier and the buckets only save bytes, and a mistake in either costs another download.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::Value;
use driftwood_lattice::Dot;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A derivation of this carrier is no row. It has the dots of the membership of the row before it.
pub const MEMBERSHIP_CARRIER: usize = u16::MAX as usize;

/// A bucket costs 4 bytes in each request, and 4 for each member when one of them leaves.
const BUCKET_MEMBERS: usize = 32;
pub(super) const BUCKETS_MAX: usize = 4096;

/// What a request for a slice says beside its cursor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SliceCursor {
    /// The [slice's id](driftwood_flow::App::slice_id). An edge answers only if the token gives the same.
    pub(super) id: u64,
    /// For each bucket, the sum of the short hashes of the members that the device has.
    pub(super) checksums: Vec<u32>,
}

impl SliceCursor {
    /// For a device that has the members with these `hashes`.
    pub fn new(id: u64, hashes: impl ExactSizeIterator<Item = u64>) -> Self {
        let buckets = hashes.len().div_ceil(BUCKET_MEMBERS).min(BUCKETS_MAX);
        Self { id, checksums: checksums(hashes, buckets) }
    }
}

/// Which of a device's members stay. The last piece of a round has it in place of removed dots.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    /// The [`checksum`] of the edge's whole slice.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
    /// How many buckets the request had.
    buckets: u16,
    /// For each bucket whose checksum differs, the short hashes of the members that were not sent.
    lists: BTreeMap<u16, Vec<[u8; 4]>>,
    /// The edge's [shadows](driftwood_flow::Slices::shadows), for a device that has edits which it lacks.
    /// Without them, that device cannot tell which of its rows the edge has removed.
    pub(super) shadows: Option<Vec<(Dot, Dot)>>,
}

impl Listing {
    /// Lists of more members would not fit in a reply. Without any, the device fetches the slice anew.
    const MEMBERS_MAX: usize = 1 << 20;
    const SHADOWS_MAX: usize = 1 << 16;

    /// `unsent` has the hashes of the members that the device is taken to have.
    pub(super) fn new(cursor: &SliceCursor, unsent: &[u64], checksum: u64) -> Self {
        let buckets = cursor.checksums.len();
        let expected = checksums(unsent.iter().copied(), buckets);
        let differs = expected.iter().zip(&cursor.checksums).map(|(here, there)| here != there);
        let mut lists = Vec::from_iter(differs.map(|differs| differs.then(Vec::new)));
        for &hash in unsent {
            if let Some(Some(list)) = lists.get_mut(bucket(hash, buckets)) {
                list.push(short(hash).to_le_bytes());
            }
        }
        if lists.iter().flatten().map(Vec::len).sum::<usize>() > Self::MEMBERS_MAX {
            lists.clear();
        }
        lists.iter_mut().flatten().for_each(|list| list.sort_unstable());
        let lists = (0..).zip(lists).filter_map(|(bucket, list)| Some((bucket, list?)));
        Self { checksum, buckets: buckets as u16, lists: lists.collect(), shadows: None }
    }

    pub(super) fn with_shadows(self, shadows: Option<&BTreeSet<(Dot, Dot)>>) -> Self {
        let shadows = shadows.filter(|all| all.len() <= Self::SHADOWS_MAX);
        Self { shadows: shadows.map(|all| all.iter().copied().collect()), ..self }
    }

    /// Whether a member that the device had before the round stays, even if it is not sent again.
    pub fn keeps(&self, hash: u64) -> bool {
        let list = self.lists.get(&(bucket(hash, self.buckets.into()) as u16));
        list.is_none_or(|list| list.binary_search(&short(hash).to_le_bytes()).is_ok())
    }
}

/// The checksum of a whole slice, from its members' hashes.
pub fn checksum(hashes: impl Iterator<Item = u64>) -> u64 {
    hashes.fold(0, u64::wrapping_add)
}

/// The hash of a derivation. Each column is a value, or the name of a large one.
///
/// Users choose the values, so it is a hash that they cannot make collide.
pub fn row_hash(carrier: usize, columns: &[Result<Value, Dot>], support: &[Dot]) -> u64 {
    let bytes = postcard::to_stdvec(&(carrier, columns, support)).expect("a row serializes");
    u64::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// The hash of a member, from its [`row_hash`] and the sorted dots of its membership.
#[inline]
pub fn member_hash(row_hash: u64, membership: &[Dot]) -> u64 {
    let add = |hash: u64, dot: &Dot| xxh3_64_with_seed(&dot.seq.to_le_bytes(), hash ^ dot.actor.0);
    membership.iter().fold(row_hash, add)
}

fn checksums(hashes: impl Iterator<Item = u64>, buckets: usize) -> Vec<u32> {
    let mut sums = vec![0_u32; buckets];
    for hash in hashes {
        if let Some(sum) = sums.get_mut(bucket(hash, buckets)) {
            *sum = sum.wrapping_add(short(hash));
        }
    }
    sums
}

/// The low half of a hash picks its bucket, and the high half tells it from the others there.
#[inline]
fn bucket(hash: u64, buckets: usize) -> usize {
    ((u64::from(hash as u32) * buckets as u64) >> 32) as usize
}

#[inline]
fn short(hash: u64) -> u32 {
    (hash >> 32) as u32
}
