//! Sets of small numbers.

use std::{hash::Hash, ops::Range};

use xxhash_rust::xxh3::Xxh3Default;

/// A bit for each number. The last word is never zero, so equal sets hash alike.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Bits(Vec<u64>);

/// Only the words that have a bit, each with its place.
#[derive(Debug, Default)]
pub(super) struct SparseBits(Box<[(u32, u64)]>);

impl Bits {
    pub fn contains(&self, number: u32) -> bool {
        self.0.get(number as usize / 64).is_some_and(|word| word >> (number % 64) & 1 == 1)
    }

    /// How many numbers there are.
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn insert(&mut self, number: u32) {
        self.add_word(number / 64, 1 << (number % 64));
    }

    pub fn set(&mut self, number: u32, is_in: bool) {
        if is_in {
            self.insert(number);
        } else if let Some(word) = self.0.get_mut(number as usize / 64) {
            *word &= !(1 << (number % 64));
            self.trim();
        }
    }

    pub fn insert_all(&mut self, Range { mut start, end }: Range<u32>) {
        while start < end {
            let count = (end - start).min(64 - start % 64);
            self.add_word(start / 64, u64::MAX >> (64 - count) << (start % 64));
            start += count;
        }
    }

    pub fn add(&mut self, more: &SparseBits) {
        let Some(&(last, word)) = more.0.last() else { return };
        self.add_word(last, word);
        let words = &mut self.0[..];
        more.0.iter().for_each(|&(place, word)| words[place as usize] |= word);
    }

    /// Its least `count` numbers.
    pub fn first(mut self, mut count: usize) -> Self {
        for word in &mut self.0 {
            while word.count_ones() as usize > count {
                *word = if count == 0 { 0 } else { *word ^ 1 << word.ilog2() };
            }
            count -= word.count_ones() as usize;
        }
        self.trim();
        self
    }

    /// The numbers that `other` lacks.
    pub fn without(&self, other: &Self) -> Self {
        let mut rest = self.clone();
        rest.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word &= !other);
        rest.trim();
        rest
    }

    /// The numbers that only one of the two has.
    pub fn differences(&self, other: &Self) -> Vec<u32> {
        let [shorter, longer] =
            if self.0.len() < other.0.len() { [self, other] } else { [other, self] };
        let mut either = longer.clone();
        either.0.iter_mut().zip(&shorter.0).for_each(|(word, other)| *word ^= other);
        either.iter().collect()
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        let (mut end, mut rest) = (0, 0_u64);
        std::iter::from_fn(move || {
            while rest == 0 {
                (rest, end) = (*self.0.get(end)?, end + 1);
            }
            let number = 64 * (end as u32 - 1) + rest.trailing_zeros();
            rest &= rest - 1;
            Some(number)
        })
    }

    pub fn sparse(&self) -> SparseBits {
        SparseBits((0..).zip(self.0.iter().copied()).filter(|&(_, word)| word != 0).collect())
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    fn trim(&mut self) {
        self.0.truncate(self.0.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1));
    }

    fn add_word(&mut self, place: u32, word: u64) {
        if place as usize >= self.0.len() {
            self.0.resize(place as usize + 1, 0);
        }
        self.0[place as usize] |= word;
    }
}

impl FromIterator<u32> for Bits {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        let mut bits = Self::default();
        numbers.into_iter().for_each(|number| bits.insert(number));
        bits.0.shrink_to_fit();
        bits
    }
}

impl SparseBits {
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

/// A name for some content, too long for two contents to share by chance.
pub(super) fn digest(content: impl Hash) -> u128 {
    let mut hasher = Xxh3Default::new();
    content.hash(&mut hasher);
    hasher.digest128()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_is_the_same_however_it_was_made() {
        for range in [0..0, 0..64, 3..9, 63..65, 60..200] {
            let (one_by_one, mut at_once) = (Bits::from_iter(range.clone()), Bits::default());
            at_once.insert_all(range.clone());
            let mut added = Bits::from_iter([500]);
            added.add(&at_once.sparse());
            assert_eq!([&at_once, &added.without(&Bits::from_iter([500]))], [&one_by_one; 2]);
            assert_eq!(at_once.clone().first(5), range.clone().take(5).collect());
            assert_eq!(added.differences(&at_once), [500]);
            assert!(at_once.iter().eq(range));
        }
    }
}
