//! Bytes that outlive a process: records on disk, and the stamps and tokens that clients keep.
//!
//! Some of them also travel inside messages, unchanged: a batch's updates, an edit, a seal's totals.
//! None depends on the [protocol's version](crate::PROTOCOL_VERSION), and nor does any digest.
//! postcard has no field tags, so a change to a stored type needs a [`migration`](crate::migration).

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::{OpenError, Storage, WireError, storage::require, wire};

/// The first byte of every value. A folder has one version for all its records, so there this says
/// nothing. No migration reaches what clients keep: a new form of that would take another tag.
const TAG: u8 = 1;

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    encode_with_room(value, 0).into()
}

/// For a value that is known to take up to so many bytes, with whatever is appended to it.
pub(crate) fn encode_with_room(value: &impl Serialize, room_bytes: usize) -> Vec<u8> {
    let mut record = Vec::with_capacity(1 + room_bytes);
    record.push(TAG);
    postcard::to_extend(value, record).expect("stored types serialize")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, WireError> {
    match decode_front(bytes)? {
        (value, []) => Ok(value),
        _ => Err(WireError::Malformed),
    }
}

/// As [`decode`], but zeros may follow the value. So may further values, which are ignored: what a client
/// takes from one edge to another grows by those, and may reach an edge of an earlier release.
pub(crate) fn decode_padded<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, WireError> {
    let (value, rest) = decode_front(bytes)?;
    let is_sound = rest.starts_with(&[TAG]) || rest.iter().all(|&byte| byte == 0);
    if is_sound { Ok(value) } else { Err(WireError::Malformed) }
}

/// How many bytes these numbers take less than the largest would. Sealing does not hide a length, so
/// that many zeros follow numbers that a client may not read.
pub(crate) fn padding_for(numbers: impl IntoIterator<Item = u64>) -> usize {
    numbers.into_iter().map(|number| wire::size(&u64::MAX) - wire::size(&number)).sum()
}

/// Decodes one value, and returns the bytes after it too.
pub(crate) fn decode_front<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), WireError> {
    let body = bytes.strip_prefix(&[TAG]).ok_or(WireError::Malformed)?;
    postcard::take_from_bytes(body).map_err(|_| WireError::Malformed)
}

/// The record under `key`, if there is one. `what` names it, should it be damaged.
pub(crate) fn load<T: DeserializeOwned>(
    key: &[u8],
    what: &'static str,
    disk: &mut dyn Storage,
) -> Result<Option<T>, OpenError> {
    disk.get(key).map(|record| decode(&record).or(Err(OpenError::Damaged(what)))).transpose()
}

/// Visits each key with `prefix`, and its record. `visit` gives `None` for one that is damaged.
pub(crate) fn load_each(
    prefix: &[u8],
    what: &'static str,
    disk: &mut dyn Storage,
    mut visit: impl FnMut(&[u8], &[u8]) -> Option<()>,
) -> Result<(), OpenError> {
    let mut is_sound = true;
    disk.scan(prefix, &mut |key, record| is_sound &= visit(key, record).is_some());
    if is_sound { Ok(()) } else { Err(OpenError::Damaged(what)) }
}

/// As [`load`], once the replica is running: damage fails the commit.
pub(crate) fn read<T: DeserializeOwned>(
    key: &[u8],
    what: &'static str,
    disk: &mut dyn Storage,
) -> Option<T> {
    require(load(key, what, disk).ok(), what, disk)?
}

/// The same for [`load_each`].
pub(crate) fn read_each(
    prefix: &[u8],
    what: &'static str,
    disk: &mut dyn Storage,
    visit: impl FnMut(&[u8], &[u8]) -> Option<()>,
) -> Option<()> {
    require(load_each(prefix, what, disk, visit).ok(), what, disk)
}
