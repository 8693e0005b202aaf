//! Many records of one shape, packed into bits. Only for shapes whose records are all numbers.
//!
//! ```text
//! 0, the shape, the number of records, the number of columns
//! for each column: its code, and its base
//! the length in bytes, then each record's numbers as bits, least significant first
//! ```
//!
//! Records are sorted by the dot that varies most. A column holds each number's distance from the
//! least, or from the one before, whichever is shorter. A distance of at most `width` bits takes one
//! bit more than that; a longer one takes two more for each further bit.

use super::varint::{self, Reader, Source};
use crate::download::DownloadError::{self, Malformed};

/// What begins a block, in place of a shape's number.
pub(super) const MARK: u64 = 0;

/// What begins a stop, which its step follows. No shape has the number of the mark.
pub(super) const STOP: [u8; 2] = [MARK as u8; 2];

/// A shape with more numbers than this has padding, and is not packed.
const COLUMNS_MAX: u64 = 16;

#[derive(Clone, Copy, Hash)]
struct Column {
    width: u32,
    /// Whether `base` follows the numbers, or stays the least of them.
    follows: bool,
    base: u64,
}

/// Packs records of `columns` numbers each, of which the first `dots` are sequence numbers.
pub(super) fn encode(out: &mut Vec<u8>, shape: u64, numbers: &[u64], columns: usize, dots: usize) {
    let mut records: Vec<_> = numbers.chunks(columns).collect();
    let spread = |&place: &usize| {
        let column = || records.iter().map(|record| record[place]);
        column().max().zip(column().min()).map(|(most, least)| most - least)
    };
    let widest = (0..dots).max_by_key(spread).unwrap_or(0);
    records.sort_unstable_by_key(|record| record[widest]);
    let fit = |place: usize| Column::fit(records.iter().map(move |record| record[place]));
    let mut columns: Vec<_> = (0..columns).map(fit).collect();
    for number in [MARK, shape, records.len() as u64, columns.len() as u64] {
        varint::put(out, number);
    }
    for column in &columns {
        out.push((column.width as u8) << 1 | u8::from(column.follows));
        varint::put(out, column.base);
    }
    let mut bits = BitWriter::default();
    for record in &records {
        for (column, &number) in columns.iter_mut().zip(*record) {
            bits.put_distance(column.distance_to(number), column.width);
        }
    }
    let mut bytes = bits.finish();
    // A byte for each record keeps what a piece decodes to in proportion to its size.
    bytes.resize(bytes.len().max(records.len()), 0);
    varint::put(out, bytes.len() as u64);
    out.append(&mut bytes);
}

impl Column {
    /// The code that takes the fewest bits.
    fn fit(numbers: impl Iterator<Item = u64> + Clone) -> Self {
        let (least, first) = (numbers.clone().min(), numbers.clone().next());
        let best = |(follows, base): (bool, Option<u64>)| {
            let column = Self { width: 0, follows, base: base.unwrap_or(0) };
            let (mut trial, mut counts) = (column, [0; 65]);
            numbers.clone().for_each(|n| counts[length(trial.distance_to(n)) as usize] += 1);
            let longest = counts.iter().rposition(|&count| count > 0).unwrap_or(0) as u32;
            let bits = |width: u32| {
                let each = |length| if length <= width { width + 1 } else { 2 * length - width };
                (0..=longest).map(|n| counts[n as usize] * u64::from(each(n))).sum::<u64>()
            };
            let (bits, width) = (0..=longest).map(|w| (bits(w), w)).min().unwrap_or_default();
            (bits, Self { width, ..column })
        };
        let [fixed, following] = [(false, least), (true, first)].map(best);
        if fixed.0 <= following.0 { fixed.1 } else { following.1 }
    }

    #[inline]
    fn distance_to(&mut self, number: u64) -> u64 {
        let distance = number.wrapping_sub(self.base);
        if !self.follows {
            return distance;
        }
        self.base = number;
        distance << 1 ^ (distance as i64 >> 63) as u64
    }

    #[inline]
    fn number_at(&mut self, distance: u64) -> u64 {
        if !self.follows {
            return self.base.wrapping_add(distance);
        }
        self.base = self.base.wrapping_add(distance >> 1 ^ (distance & 1).wrapping_neg());
        self.base
    }
}

fn length(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

#[derive(Default)]
struct BitWriter {
    bytes: Vec<u8>,
    waiting: u128,
    count: u32,
}

impl BitWriter {
    #[inline]
    fn put_distance(&mut self, distance: u64, width: u32) {
        let extra = length(distance).saturating_sub(width);
        self.put(0, extra);
        self.put(1, 1);
        // The top bit of a long distance goes without saying.
        self.put(distance, width + extra.saturating_sub(1));
    }

    #[inline]
    fn put(&mut self, bits: u64, count: u32) {
        self.waiting |= (u128::from(bits) & ((1 << count) - 1)) << self.count;
        self.count += count;
        if self.count >= 64 {
            self.bytes.extend_from_slice(&(self.waiting as u64).to_le_bytes());
            (self.waiting, self.count) = (self.waiting >> 64, self.count - 64);
        }
    }

    fn finish(mut self) -> Vec<u8> {
        self.bytes
            .extend_from_slice(&self.waiting.to_le_bytes()[..self.count.div_ceil(8) as usize]);
        self.bytes
    }
}

/// A block that is being read. It gives the numbers of its records, in order.
#[derive(Hash)]
pub(super) struct Block<'a> {
    pub shape: u64,
    pub records: u64,
    columns: Vec<Column>,
    next: usize,
    bytes: &'a [u8],
    read_bits: usize,
}

impl<'a> Block<'a> {
    /// Reads what follows a [`MARK`].
    pub fn decode(bytes: &mut Reader<'a>) -> Result<Self, DownloadError> {
        let (shape, records, count) = (bytes.varint()?, bytes.varint()?, bytes.varint()?);
        let column = |_| {
            let code = bytes.byte()?;
            Ok(Column {
                width: u32::from(code >> 1),
                follows: code & 1 == 1,
                base: bytes.varint()?,
            })
        };
        let columns = (0..count.min(COLUMNS_MAX)).map(column).collect::<Result<_, _>>()?;
        let length = bytes.varint()?;
        if !(1..=COLUMNS_MAX).contains(&count) || records > length {
            return Err(Malformed);
        }
        Ok(Self { shape, records, columns, next: 0, bytes: bytes.take(length)?, read_bits: 0 })
    }

    /// At least the next 65 bits, with zeros beyond the end.
    #[inline]
    fn peek(&self) -> u128 {
        let rest = self.bytes.get(self.read_bits / 8..).unwrap_or_default();
        let bytes = rest.first_chunk().copied();
        let bytes = bytes.unwrap_or_else(|| std::array::from_fn(|i| *rest.get(i).unwrap_or(&0)));
        u128::from_le_bytes(bytes) >> (self.read_bits % 8)
    }
}

impl<'a> Source<'a> for Block<'a> {
    #[inline]
    fn varint(&mut self) -> Result<u64, DownloadError> {
        let (place, extra) = (self.next, self.peek().trailing_zeros());
        let width = self.columns[place].width;
        if width + extra > u64::BITS {
            return Err(Malformed);
        }
        self.read_bits += extra as usize + 1;
        let count = width + extra.saturating_sub(1);
        let distance = self.peek() & ((1 << count) - 1) | u128::from(extra > 0) << count;
        self.read_bits += count as usize;
        self.next = if place + 1 == self.columns.len() { 0 } else { place + 1 };
        Ok(self.columns[place].number_at(distance as u64))
    }

    fn take(&mut self, length: u64) -> Result<&'a [u8], DownloadError> {
        if length == 0 { Ok(&[]) } else { Err(Malformed) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_numbers_come_back(
            records in prop::collection::vec(prop::array::uniform3((any::<u64>(), 0..64_u32)), 1..40),
        ) {
            let mut records = Vec::from_iter(records.iter().map(|r| r.map(|(n, cut)| n >> cut)));
            let mut bytes = Vec::new();
            encode(&mut bytes, 7, records.as_flattened(), 3, 2);
            let mut block = Block::decode(&mut Reader(&bytes[1..])).unwrap();
            let read = |_| [(); 3].map(|()| block.varint().unwrap());
            let mut back: Vec<_> = (0..records.len()).map(read).collect();
            back.sort_unstable();
            records.sort_unstable();
            prop_assert_eq!(back, records);
        }

        #[test]
        fn any_bytes_are_read_without_a_panic(
            head in (0..40_u8, 0..4_u8, prop::collection::vec((any::<u8>(), 0..128_u8), 3)),
            bits in prop::collection::vec(prop_oneof![Just(0), any::<u8>()], 0..40),
        ) {
            let (records, count, columns) = head;
            let mut bytes = vec![7, records, count];
            bytes.extend(columns.iter().take(count.into()).flat_map(|&(code, base)| [code, base]));
            bytes.push(bits.len() as u8);
            bytes.extend(bits);
            if let Ok(mut block) = Block::decode(&mut Reader(&bytes)) {
                (0..block.records * 3).for_each(|_| _ = block.varint());
            }
        }
    }
}
