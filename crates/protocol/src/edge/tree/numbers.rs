//! Many numbers in few bits, read back without a branch.
//!
//! Each takes one of four widths, which are chosen for the list, and two bits to say which.
//! Invariant: any bytes are some numbers. Cost: about two nanoseconds a number, each way.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The share of the numbers, in hundredths, that fits in each width.
const SHARES: [usize; 4] = [50, 82, 97, 100];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Numbers {
    widths: [u8; 4],
    /// Four to a byte: which width each number has.
    choices: Bytes,
    bits: Bytes,
}

impl Numbers {
    pub fn pack(numbers: &[u64]) -> Self {
        let (widths, bit_count) = choose_widths(numbers);
        let choice_of: [u8; 65] = std::array::from_fn(|length| {
            widths.partition_point(|&w| usize::from(w) < length) as u8
        });
        let mut choices = vec![0; numbers.len().div_ceil(4)];
        let mut bits = vec![0; bit_count / 8 + size_of::<u128>()];
        let (mut at, mut open, mut open_bits) = (0, 0_u64, 0);
        // The last byte is written again until it is full, so that nothing branches on that.
        let mut push = |number: u64, width: u8| {
            open |= number << open_bits;
            *bits[at..].first_chunk_mut().expect("it has room to spare") = open.to_le_bytes();
            let end = open_bits + u32::from(width);
            (at, open, open_bits) = (at + end as usize / 8, open >> (end & !7), end % 8);
        };
        for (byte, four) in choices.iter_mut().zip(numbers.chunks(4)) {
            for (place, &number) in four.iter().enumerate() {
                let choice = choice_of[length(number)] % 4;
                *byte |= choice << (2 * place);
                match widths[usize::from(choice)] {
                    width @ ..=56 => push(number, width),
                    width => {
                        push(u64::from(number as u32), 32);
                        push(number >> 32, width - 32);
                    }
                }
            }
        }
        bits.truncate(bit_count.div_ceil(8));
        Self { widths, choices: choices.into(), bits: bits.into() }
    }

    /// How many numbers there are at most. The last byte of choices does not tell exactly.
    pub fn capacity(&self) -> usize {
        4 * self.choices.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        let widths = self.widths.map(|width| usize::from(width.min(64)));
        let masks = widths.map(|width| ((1_u128 << width) - 1) as u64);
        let (choices, bits, mut at) = (&*self.choices, &*self.bits, 0);
        (0..self.capacity()).map(move |place| {
            let choice = usize::from(choices[place / 4] >> (2 * (place % 4)) & 3);
            let number = (word_at(bits, at / 8) >> (at % 8)) as u64 & masks[choice];
            at += widths[choice];
            number
        })
    }
}

/// The widths, narrowest first, and how many bits the numbers then take.
fn choose_widths(numbers: &[u64]) -> ([u8; 4], usize) {
    let mut up_to_length = [0; 65];
    numbers.iter().for_each(|&number| up_to_length[length(number)] += 1);
    (1..up_to_length.len()).for_each(|length| up_to_length[length] += up_to_length[length - 1]);
    let widths =
        SHARES.map(|share| up_to_length.partition_point(|n| 100 * n < share * numbers.len()));
    let mut narrower = 0;
    let bits =
        widths.map(|w| w * (up_to_length[w] - std::mem::replace(&mut narrower, up_to_length[w])));
    (widths.map(|width| width as u8), bits.iter().sum())
}

#[inline]
fn length(number: u64) -> usize {
    (u64::BITS - number.leading_zeros()) as usize
}

/// Beyond the end there are zeros.
#[inline]
pub(super) fn word_at(bytes: &[u8], at: usize) -> u128 {
    let rest = bytes.get(at..).unwrap_or_default();
    match rest.first_chunk() {
        Some(&word) => u128::from_le_bytes(word),
        None => rest.iter().rev().fold(0, |word, &byte| word << 8 | u128::from(byte)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn numbers_of_any_sizes_come_back(draws in vec((any::<u64>(), 0..=64_u32), 0..200)) {
            let numbers = Vec::from_iter(draws.iter().map(|&(n, by)| n.unbounded_shr(by)));
            let packed = Numbers::pack(&numbers);
            prop_assert_eq!(Vec::from_iter(packed.iter().take(numbers.len())), numbers);
        }

        #[test]
        fn any_bytes_are_some_numbers(widths: [u8; 4], choices: Vec<u8>, bits: Vec<u8>) {
            let forged = Numbers { widths, choices: choices.into(), bits: bits.into() };
            prop_assert_eq!(forged.iter().count(), forged.capacity());
        }
    }
}
