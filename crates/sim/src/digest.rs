//! A hash of all that the code under test does. If moving code leaves it as it was, for many seeds,
//! the move has changed no message, no stored byte and no timing.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Depends on each thing that it is given, and on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Digest(pub u64);

impl Digest {
    pub fn add(&mut self, bytes: &[u8]) {
        self.0 = xxh3_64_with_seed(bytes, self.0);
    }

    pub fn add_numbers(&mut self, numbers: &[u64]) {
        numbers.iter().for_each(|number| self.add(&number.to_le_bytes()));
    }
}
