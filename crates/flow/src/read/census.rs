//! How many rows a set has, and a hash of them all, kept as rows come and go.
//!
//! The hash is the sum of the rows' hashes, so a change costs only its own row. It is not kept
//! until someone first asks for it. It tells honest replicas apart, and is no defence against forgery.

use std::sync::OnceLock;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Physical, Row, Value, graph::Sign};

#[derive(Default)]
pub(crate) struct Census {
    len: u64,
    hash: OnceLock<u64>,
}

impl FromIterator<Row> for Census {
    fn from_iter<I: IntoIterator<Item = Row>>(rows: I) -> Self {
        Self { len: rows.into_iter().count() as u64, hash: OnceLock::new() }
    }
}

impl Census {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn apply(&mut self, row: &Row, sign: Sign) {
        self.len = sign.applied_to(self.len);
        if let Some(sum) = self.hash.get_mut() {
            let hash = hash_row(&**row);
            *sum =
                if sign == Sign::Added { sum.wrapping_add(hash) } else { sum.wrapping_sub(hash) };
        }
    }

    /// `rows` gives the set as it is now, and is called at most once in the census's life.
    pub fn hash<I: Iterator<Item = Row>>(&self, rows: impl FnOnce() -> I) -> u64 {
        *self.hash.get_or_init(|| rows().map(|row| hash_row(&*row)).fold(0, u64::wrapping_add))
    }
}

pub(crate) fn hash_row<'a>(values: impl IntoIterator<Item = &'a Value>) -> u64 {
    values.into_iter().fold(0, |so_far, value| {
        let mix = |tag: u64, bytes: &[u8]| xxh3_64_with_seed(bytes, so_far ^ (tag << 56));
        match value.physical() {
            Physical::Null => mix(1, &[]),
            Physical::Bool(value) => mix(2, &[u8::from(value)]),
            Physical::Int(value) => mix(3, &value.to_le_bytes()),
            Physical::Real(value) => mix(4, &value.get().to_le_bytes()),
            Physical::Text(text) => mix(5, text.as_bytes()),
            Physical::Bytes(bytes) => mix(6, bytes),
        }
    })
}
