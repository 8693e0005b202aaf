//! An edit as bytes, on disk, in messages and in stamps.
//!
//! It is a catalog. One in a stamp or a batch can reach an edge before the rows that it removes, and a dot does
//! not show its row's key. So in front of the catalog it lists those rows by key.
//! In front of all that, the edit of a [mixed](super::mixed) write has the write's adds.

use bytes::Bytes;
use driftwood_flow::{App, Catalog, Key, RelationId};
use driftwood_lattice::DotSet;
use serde::{Deserialize, Serialize};

use crate::{WireError, batch::Stamps, stored};

/// The first byte of each optional part. The catalog begins with [`stored`]'s tag.
const LISTS_REMOVALS: u8 = 2;
const HAS_ADDS: u8 = 3;

/// With the edit itself, all that it takes to make its write's batch again.
#[derive(Serialize, Deserialize)]
pub(super) struct Adds {
    pub stamps: Stamps,
    pub chain: u32,
    pub body: Bytes,
    /// The earlier edits without which the edit might not show.
    pub rests_on: DotSet,
}

/// The rows of one key that an edit removes.
#[derive(Serialize, Deserialize)]
pub(super) struct Removed {
    pub table: RelationId,
    pub key: Key,
    /// Their presence dots.
    pub rows: DotSet,
}

/// Puts `removed`, which must be all that an edit removes, in front of its `encoding`.
pub(super) fn with_removals(removed: &[Removed], encoding: &[u8]) -> Bytes {
    [&[LISTS_REMOVALS][..], &stored::encode(&removed), encoding].concat().into()
}

pub(super) fn with_adds(adds: &Adds, edit: &[u8]) -> Bytes {
    [&[HAS_ADDS][..], &stored::encode(adds), edit].concat().into()
}

/// The adds of an edit's write, if it has any, and the rest of the edit.
pub(super) fn split_adds(edit: &[u8]) -> Result<(Option<Adds>, &[u8]), WireError> {
    match edit.strip_prefix(&[HAS_ADDS]) {
        Some(rest) => stored::decode_front(rest).map(|(adds, rest)| (Some(adds), rest)),
        None => Ok((None, edit)),
    }
}

/// All that an edit removes, if it says.
pub(super) fn listed_removals(edit: &[u8]) -> Option<Vec<Removed>> {
    split(edit).ok()?.0
}

/// Decodes an edit or a page without checking it against an application.
pub(super) fn decode_unchecked(bytes: &[u8]) -> Result<Catalog, WireError> {
    stored::decode(split(bytes)?.1)
}

/// Decodes an edit or a page from the network or the disk.
pub(super) fn decode_catalog(bytes: &[u8], app: &App) -> Result<Catalog, WireError> {
    let catalog = decode_unchecked(bytes)?;
    catalog.check(app).map_err(|_| WireError::Malformed)?;
    Ok(catalog)
}

fn split(edit: &[u8]) -> Result<(Option<Vec<Removed>>, &[u8]), WireError> {
    let (_, edit) = split_adds(edit)?;
    match edit.strip_prefix(&[LISTS_REMOVALS]) {
        Some(rest) => stored::decode_front(rest).map(|(removed, rest)| (Some(removed), rest)),
        None => Ok((None, edit)),
    }
}
