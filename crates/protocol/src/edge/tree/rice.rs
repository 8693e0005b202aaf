//! Rice codes: a number's high part in unary, and then its `width` low bits.
//!
//! Invariant: any bytes are some numbers. Beyond the end there are zeros.

use super::numbers::word_at;

/// A high part of this much or more is written as this many zeros, a length, and the whole number.
const ESCAPE: u32 = 16;
const LENGTH_BITS: u32 = 6;
/// With the unary part, a code then fits in what one read gives.
pub(super) const WIDTH_MAX: u8 = 32;

#[derive(Default)]
pub(super) struct Writer {
    bytes: Vec<u8>,
    open: u128,
    open_bits: u32,
}

pub(super) struct Reader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl Writer {
    #[inline]
    pub fn write(&mut self, number: u64, width: u8) {
        let high = number >> width;
        if high < ESCAPE.into() {
            let low = number & ((1 << width) - 1);
            self.push((low << 1 | 1) << high, high as u32 + 1 + u32::from(width));
        } else {
            self.push(u64::from(number.ilog2()) << ESCAPE, ESCAPE + LENGTH_BITS);
            self.push(number, number.ilog2() + 1);
        }
    }

    #[inline]
    fn push(&mut self, bits: u64, count: u32) {
        self.open |= u128::from(bits) << (self.open_bits % 64);
        self.open_bits += count;
        if self.open_bits >= 64 {
            self.bytes.extend((self.open as u64).to_le_bytes());
            (self.open, self.open_bits) = (self.open >> 64, self.open_bits - 64);
        }
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend(&self.open.to_le_bytes()[..self.open_bits.div_ceil(8) as usize]);
        self.bytes
    }
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, at: 0 }
    }

    #[inline]
    pub fn read(&mut self, width: u8) -> u64 {
        let word = word_at(self.bytes, self.at / 8) as u64 >> (self.at % 8);
        let high = word.trailing_zeros();
        if high < ESCAPE {
            self.at += high as usize + 1 + usize::from(width);
            return u64::from(high) << width | word >> (high + 1) & ((1 << width) - 1);
        }
        let word = word_at(self.bytes, self.at / 8) >> (self.at % 8);
        let length = (word >> ESCAPE) as u32 % (1 << LENGTH_BITS) + 1;
        self.at += (ESCAPE + LENGTH_BITS + length) as usize;
        (word >> (ESCAPE + LENGTH_BITS) & ((1 << length) - 1)) as u64
    }
}
