//! A mark for each of millions of writers.
//!
//! Writers are hashes, so their first bits spread them evenly over sorted arrays. Cost: 28 bytes a
//! writer, and up to an eighth more as room to grow.

use crate::{Mark, WriterId, cell::mix};

const BUCKET_BITS: u32 = 10;

pub(super) struct Marks {
    buckets: Vec<Vec<Entry>>,
    len: usize,
}

/// A [`Mark`] would be padded to 16 bytes.
#[derive(Clone, Copy)]
struct Entry {
    writer: WriterId,
    seq: [u8; 8],
    chain: u32,
}

impl Default for Marks {
    fn default() -> Self {
        Self { buckets: vec![Vec::new(); 1 << BUCKET_BITS], len: 0 }
    }
}

impl Marks {
    /// The place of a writer among [`Self::digests`].
    pub fn bucket(writer: WriterId) -> usize {
        (u128::from_be_bytes(writer.0) >> (128 - BUCKET_BITS)) as usize
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The start of its sequence, for a writer that has no mark.
    pub fn get(&self, writer: WriterId) -> Mark {
        let bucket = &self.buckets[Self::bucket(writer)];
        find(bucket, writer).map_or(Mark::default(), |at| bucket[at].mark())
    }

    pub fn set(&mut self, writer: WriterId, Mark { seq, chain }: Mark) {
        let bucket = &mut self.buckets[Self::bucket(writer)];
        let entry = Entry { writer, seq: seq.to_le_bytes(), chain };
        match find(bucket, writer) {
            Ok(at) => bucket[at] = entry,
            Err(at) => {
                if bucket.len() == bucket.capacity() {
                    bucket.reserve_exact(1 + bucket.len() / 8);
                }
                bucket.insert(at, entry);
                self.len += 1;
            }
        }
    }

    /// In the order of the writers.
    pub fn iter(&self) -> impl Iterator<Item = (WriterId, Mark)> {
        self.buckets.iter().flatten().map(|entry| (entry.writer, entry.mark()))
    }

    /// One for each bucket. Two keepers compare them to find where they differ.
    pub fn digests(&self) -> Vec<u64> {
        let digest = |it: &Entry| mix(u128::from_be_bytes(it.writer.0) as u64, it.mark().seq);
        self.buckets.iter().map(|bucket| bucket.iter().map(digest).fold(0, |a, b| a ^ b)).collect()
    }
}

impl Extend<(WriterId, Mark)> for Marks {
    fn extend<I: IntoIterator<Item = (WriterId, Mark)>>(&mut self, marks: I) {
        marks.into_iter().for_each(|(writer, mark)| self.set(writer, mark));
    }
}

impl Entry {
    fn mark(&self) -> Mark {
        Mark { seq: u64::from_le_bytes(self.seq), chain: self.chain }
    }
}

fn find(bucket: &[Entry], writer: WriterId) -> Result<usize, usize> {
    bucket
        .binary_search_by_key(&u128::from_be_bytes(writer.0), |it| u128::from_be_bytes(it.writer.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_ledgers_marks_take_under_32_bytes_each() {
        let writers = (0..280_000).map(|phone| (WriterId::of_device("phone", phone), phone));
        let mut marks = Marks::default();
        for round in 0..2 {
            writers.clone().for_each(|(it, seq)| marks.set(it, Mark { seq, chain: round }));
        }
        assert!(writers.clone().all(|(it, seq)| marks.get(it) == Mark { seq, chain: 1 }));
        assert!(marks.iter().is_sorted_by_key(|(writer, _)| writer));
        let room: usize = marks.buckets.iter().map(Vec::capacity).sum();
        assert_eq!(marks.len(), 280_000);
        assert!(room * size_of::<Entry>() < 32 * marks.len());
    }
}
