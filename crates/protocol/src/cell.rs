//! The unit that is counted: one number of one key of one tally.

use driftwood_flow::{App, Key, Physical, RelationId, TallyKind, Value};
use driftwood_lattice::Lane;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One number of one key of one tally.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cell {
    /// The variable.
    pub tally: RelationId,
    /// Which of the key's two numbers.
    pub lane: Lane,
    /// The key.
    pub key: Key,
}

impl Cell {
    /// The kind of the cell's tally, or `None` if `app` has no such cell. A local tally has none.
    /// The writes to a device table are like a set that only grows.
    pub(crate) fn kind(&self, app: &App) -> Option<TallyKind> {
        let relation = app.get(self.tally)?;
        let kind = match relation.tally_kind() {
            Some(kind) => relation.accepts_key(&self.key).then_some(kind),
            None => (relation.is_device_table() && relation.accepts_row_write(&self.key))
                .then_some(TallyKind::GrowSet),
        };
        kind.filter(|kind| kind.accepts(self.lane, 0) && !relation.is_local())
    }

    /// A hash that is the same on every machine.
    pub(crate) fn fingerprint(&self) -> u64 {
        let seed = u64::from(self.tally.0) << 1 | self.lane as u64;
        self.key.iter().fold(seed, |hash, value| match value.physical() {
            Physical::Null => mix(hash, 0),
            Physical::Bool(value) => mix(hash, value.into()),
            Physical::Int(value) => mix(hash, value.cast_unsigned()),
            Physical::Real(value) => mix(hash, value.get().to_bits()),
            Physical::Text(text) => xxh3_64_with_seed(text.as_bytes(), hash),
            Physical::Bytes(bytes) => xxh3_64_with_seed(bytes, hash),
        })
    }
}

/// A hash of two numbers that is the same on every machine.
#[inline]
pub(crate) fn mix(seed: u64, value: u64) -> u64 {
    xxh3_64_with_seed(&value.to_le_bytes(), seed)
}

/// Cells in a row, grouped so that the usual case, many integer keys of one tally, is an array of
/// numbers in memory and about a byte a key on the wire.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CellList(Vec<Group>);

/// Some keys of one lane of one tally.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Group {
    pub tally: RelationId,
    pub lane: Lane,
    pub keys: Keys,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Keys {
    /// Keys of one integer.
    Ints(#[serde(with = "gaps")] Vec<i64>),
    Any(Vec<Key>),
}

impl CellList {
    /// Reads a list from the front of `bytes`, as postcard would. Nearly all of a batch's gaps are one
    /// byte each, and this takes those several times as fast.
    pub fn take_from(bytes: &mut &[u8]) -> Option<Self> {
        fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
            let value;
            (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
            Some(value)
        }
        let mut groups = Vec::new();
        for _ in 0..take::<usize>(bytes)? {
            let mut rest = *bytes;
            // The variant `Keys::Ints` has the number 0.
            let (tally, lane, 0_u32, len) = take::<(_, _, _, usize)>(&mut rest)? else {
                groups.push(take(bytes)?);
                continue;
            };
            // Each gap takes a byte at least, so a false length allocates nothing.
            let (mut keys, mut key) = (vec![0; (len <= rest.len()).then_some(len)?], 0_i64);
            for place in &mut keys {
                let gap;
                (gap, rest) = match rest {
                    [short @ 0..0x80, after @ ..] => (u64::from(*short), after),
                    _ => postcard::take_from_bytes(rest).ok()?,
                };
                key = key.wrapping_add(gap.cast_signed());
                *place = key;
            }
            groups.push(Group { tally, lane, keys: Keys::Ints(keys) });
            *bytes = rest;
        }
        Some(Self(groups))
    }

    pub fn groups(&self) -> &[Group] {
        &self.0
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(Group::len).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = Cell> {
        self.0.iter().flat_map(Group::cells)
    }

    #[inline]
    pub fn push(&mut self, &Cell { tally, lane, ref key }: &Cell) {
        let last = self.0.last_mut().filter(|last| (last.tally, last.lane) == (tally, lane));
        match (last.map(|last| &mut last.keys), &**key) {
            (Some(Keys::Ints(keys)), &[Value::Int(key)]) => keys.push(key),
            (_, &[Value::Int(key)]) => {
                self.0.push(Group { tally, lane, keys: Keys::Ints(vec![key]) })
            }
            (Some(Keys::Any(keys)), _) => keys.push(key.clone()),
            _ => self.0.push(Group { tally, lane, keys: Keys::Any(vec![key.clone()]) }),
        }
    }
}

impl Group {
    pub fn len(&self) -> usize {
        match &self.keys {
            Keys::Ints(keys) => keys.len(),
            Keys::Any(keys) => keys.len(),
        }
    }

    pub fn cells(&self) -> impl Iterator<Item = Cell> {
        let key = |at| match &self.keys {
            Keys::Ints(keys) => Key::from(keys[at]),
            Keys::Any(keys) => Key::clone(&keys[at]),
        };
        (0..self.len()).map(move |at| Cell { tally: self.tally, lane: self.lane, key: key(at) })
    }

    /// The kind of the tally, or `None` unless `app` has all these cells, and there are some.
    pub fn kind(&self, app: &App) -> Option<TallyKind> {
        // One integer suits a tally as well as another.
        let tested = if matches!(self.keys, Keys::Ints(_)) { 1 } else { usize::MAX };
        self.cells().take(tested).try_fold(None, |_, cell| cell.kind(app).map(Some))?
    }
}

/// Each integer as its distance from the one before.
mod gaps {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(keys: &[i64], serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous = 0_i64;
        let gap = |&key: &i64| key.wrapping_sub(std::mem::replace(&mut previous, key));
        serializer.collect_seq(keys.iter().map(gap).map(i64::cast_unsigned))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<i64>, D::Error> {
        let mut key = 0_i64;
        let next = |gap: u64| {
            key = key.wrapping_add(gap.cast_signed());
            key
        };
        Ok(Vec::deserialize(deserializer)?.into_iter().map(next).collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn a_list_is_read_as_postcard_reads_it_even_if_damaged(
            keys in vec((0..400_i64, 0..12_u32), 0..40),
            damage in vec((any::<prop::sample::Index>(), any::<u8>()), 0..2),
        ) {
            let (mut list, mut last) = (CellList::default(), 0);
            for (gap, kind) in keys {
                last += if kind == 1 { -gap } else { gap };
                let key = if kind == 0 { "text".into() } else { last.into() };
                list.push(&Cell { tally: RelationId(7), lane: Lane::Up, key });
            }
            let mut bytes = postcard::to_stdvec(&(list, 9_u8)).unwrap();
            damage.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
            let mut rest = &bytes[..];
            let read = CellList::take_from(&mut rest).map(|list| (list, rest));
            prop_assert_eq!(read, postcard::take_from_bytes(&bytes).ok());
        }
    }
}
