//! The encrypted edits that a device [relays](crate::relay): on disk only, as one record for each
//! reply.
//!
//! Invariant: they take at most [`RelayRequest::EDITS_BYTES_MAX`]. The oldest give way.

use bytes::Bytes;
use driftwood_lattice::{DotSet, Lattice};

use crate::{
    RelayReply, RelayRequest, Storage,
    relay::EncryptedEdit,
    storage::{Space, require},
    stored,
};

/// What a record costs to keep and to read, beyond its bytes.
const RECORD_OVERHEAD_BYTES: usize = 256;

/// The dots of all that the device carries.
pub(super) fn dots(disk: &mut dyn Storage) -> DotSet {
    let mut all = DotSet::new();
    visit(disk, |_, dots, _| _ = all.merge(&dots));
    all
}

/// The edits that have any of the `wanted` dots, in the order in which they came.
pub(super) fn select(disk: &mut dyn Storage, wanted: &DotSet) -> Bytes {
    let mut selected = Vec::new();
    visit(disk, |_, _, edits| {
        let edits = EncryptedEdit::split(edits).filter(|(edit, _)| edit.dots.intersects(wanted));
        edits.for_each(|(_, encoding)| selected.extend_from_slice(encoding));
    });
    selected.into()
}

/// Keeps the edits that an edge has given, and drops those that it calls settled.
pub(super) fn receive(disk: &mut dyn Storage, reply: &RelayReply) {
    if reply.edits.is_empty() && reply.settled.is_empty() {
        return;
    }
    let mut records = Vec::new();
    visit(disk, |number, dots, edits| records.push((number, dots, edits.len())));
    let given = Vec::from_iter(EncryptedEdit::split(&reply.edits).map(|(edit, _)| edit.dots));
    if !given.is_empty() {
        let number = records.last().map_or(0, |&(last, ..)| last.saturating_add(1));
        let dots = DotSet::join_all(&given);
        disk.put(&key(number), &[&stored::encode(&dots), &reply.edits[..]].concat());
        records.push((number, dots, reply.edits.len()));
    }
    let mut kept_bytes = 0;
    for (number, dots, bytes) in records.into_iter().rev() {
        let is_settled = reply.settled.covers(&dots);
        kept_bytes += if is_settled { 0 } else { bytes + RECORD_OVERHEAD_BYTES };
        if is_settled || kept_bytes > RelayRequest::EDITS_BYTES_MAX {
            disk.delete(&key(number));
        }
    }
}

pub(super) fn erase(disk: &mut dyn Storage) {
    disk.delete_prefix(&prefix());
}

/// Visits each record, oldest first, with its number and the dots of its edits.
fn visit(disk: &mut dyn Storage, mut visit: impl FnMut(u64, DotSet, &[u8])) {
    let mut is_sound = true;
    disk.scan(
        &prefix(),
        &mut |key, record| match (key.last_chunk(), stored::decode_front(record)) {
            (Some(&number), Ok((dots, edits))) => visit(u64::from_be_bytes(number), dots, edits),
            _ => is_sound = false,
        },
    );
    require(is_sound.then_some(()), "record of relayed edits", disk);
}

fn prefix() -> Vec<u8> {
    Space::Device.key(&[b"relay"])
}

fn key(number: u64) -> Vec<u8> {
    [prefix(), number.to_be_bytes().into()].concat()
}
