//! One column of numbers, as *planes*: the first byte of each one's varint, then the second byte of
//! those that have one, and so on. The bytes of a plane are alike, so one Huffman code suits them.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::download::{
    DownloadError::{self, Malformed},
    format::varint::{Reader, Source},
};

/// The length of the longest varint.
const PLANES_MAX: usize = 10;

/// What a column says of itself.
#[derive(Serialize, Deserialize)]
pub(super) struct Head {
    count: u64,
    coding: Coding,
}

/// What stands for a number.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Coding {
    Itself,
    /// How far it is above the one before.
    Rise,
    /// How far it is from the one before, with the sign in the lowest bit.
    Step,
}

impl Coding {
    #[inline]
    fn encode(self, previous: u64, number: u64) -> u64 {
        let rise = number.wrapping_sub(previous);
        match self {
            Self::Itself => number,
            Self::Rise => rise,
            Self::Step => rise << 1 ^ (rise as i64 >> 63) as u64,
        }
    }

    #[inline]
    fn decode(self, previous: u64, code: u64) -> u64 {
        match self {
            Self::Itself => code,
            Self::Rise => previous.wrapping_add(code),
            Self::Step => previous.wrapping_add(code >> 1 ^ (code & 1).wrapping_neg()),
        }
    }

    /// The one that leaves the fewest bits, in a sample of `numbers`.
    fn fit(numbers: &[u64]) -> Self {
        let bits = |coding: &Self| {
            let pairs = numbers.windows(2).step_by(numbers.len() / 128 + 1);
            // A number that is common stays so only as itself, which is worth a few bits.
            let handicap = if let Self::Itself = coding { 0 } else { 2 };
            let each = |pair: &[u64]| u64::BITS - coding.encode(pair[0], pair[1]).leading_zeros();
            pairs.map(|pair| each(pair) + handicap).sum::<u32>()
        };
        [Self::Itself, Self::Rise, Self::Step]
            .into_iter()
            .min_by_key(bits)
            .expect("there are three")
    }
}

/// Appends the head of a column to `heads`, and its planes to `planes`.
pub(super) fn encode(mut numbers: Vec<u64>, heads: &mut Vec<u8>, planes: &mut Vec<Vec<u8>>) {
    let (coding, mut previous) = (Coding::fit(&numbers), 0);
    let head = Head { count: numbers.len() as u64, coding };
    heads.extend(postcard::to_stdvec(&head).expect("a head serializes"));
    for number in &mut numbers {
        *number = coding.encode(std::mem::replace(&mut previous, *number), *number);
    }
    while !numbers.is_empty() {
        let low_byte = |&number: &u64| number as u8 & 0x7f | u8::from(number > 0x7f) << 7;
        planes.push(numbers.iter().map(low_byte).collect());
        // Keeps what is left of the longer ones, without a branch that would often be mispredicted.
        let mut kept = 0;
        for place in 0..numbers.len() {
            numbers[kept] = numbers[place] >> 7;
            kept += usize::from(numbers[kept] > 0);
        }
        numbers.truncate(kept);
    }
}

/// A column that is being read.
pub(super) struct ColumnReader<'a> {
    planes: SmallVec<[Reader<'a>; 3]>,
    coding: Coding,
    previous: u64,
}

impl<'a> ColumnReader<'a> {
    /// Takes its planes from the front of `bytes`.
    pub fn new(
        Head { mut count, coding }: Head,
        bytes: &mut Reader<'a>,
    ) -> Result<Self, DownloadError> {
        let mut planes = SmallVec::new();
        while count > 0 && planes.len() < PLANES_MAX {
            let plane = bytes.take(count)?;
            count = plane.iter().filter(|&&byte| byte > 0x7f).count() as u64;
            planes.push(Reader(plane));
        }
        Ok(Self { planes, coding, previous: 0 })
    }

    pub fn is_empty(&self) -> bool {
        self.planes.first().is_none_or(Reader::is_empty)
    }

    #[inline]
    pub fn read(&mut self) -> Result<u64, DownloadError> {
        let mut code = 0;
        for (place, plane) in self.planes.iter_mut().enumerate() {
            let byte = plane.byte()?;
            code |= u64::from(byte & 0x7f) << (7 * place);
            if byte <= 0x7f {
                self.previous = self.coding.decode(self.previous, code);
                return Ok(self.previous);
            }
        }
        Err(Malformed)
    }
}
