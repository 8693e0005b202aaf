//! The checksum behind each stored value, on a disk and in a browser alike.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Of a value and its key.
pub fn of(key: &[u8], value: &[u8]) -> [u8; 4] {
    (xxh3_64_with_seed(value, xxh3_64(key)) as u32).to_le_bytes()
}

/// `value` as it is stored under `key`.
pub fn append(key: &[u8], value: &[u8]) -> Vec<u8> {
    [value, &of(key, value)].concat()
}

/// The value that is `stored` under `key`, if both are sound.
pub fn verify<'a>(key: &[u8], stored: &'a [u8]) -> Option<&'a [u8]> {
    let (value, checksum) = stored.split_last_chunk()?;
    (*checksum == of(key, value)).then_some(value)
}

/// What an entry adds to a store's sum, which shows that none is missing or old.
pub fn summand(key: &[u8], value: &[u8]) -> u64 {
    u32::from_le_bytes(of(key, value)).into()
}
