//! For each update of a run, the position of its cell, in as few bits as that takes.
//!
//! They stay packed, since a keeper nearly always wants only how often each occurs.

/// After the last byte, so that any position is read with one load.
const PADDING: [u8; 16] = [0; 16];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Positions {
    /// Every bit after the last position is 0.
    bits: Vec<u8>,
    /// From 1 to 16.
    width: usize,
    len: usize,
}

impl Default for Positions {
    fn default() -> Self {
        Self::from_bytes(&[], 1, 0)
    }
}

impl Positions {
    pub fn pack(positions: impl ExactSizeIterator<Item = u16>, width: usize) -> Self {
        let len = positions.len();
        let mut bits = Vec::with_capacity((len * width).div_ceil(8) + PADDING.len());
        let (mut pending, mut pending_bits) = (0_u32, 0);
        for position in positions {
            pending |= u32::from(position) << pending_bits;
            pending_bits += width;
            while pending_bits >= 8 {
                bits.push(pending as u8);
                (pending, pending_bits) = (pending >> 8, pending_bits - 8);
            }
        }
        bits.extend((pending_bits > 0).then_some(pending as u8));
        bits.extend(PADDING);
        Self { bits, width, len }
    }

    /// `bytes` must be just long enough.
    pub fn from_bytes(bytes: &[u8], width: usize, len: usize) -> Self {
        let mut bits = [bytes, &PADDING].concat();
        bits[len * width / 8] &= (1 << (len * width % 8)) - 1;
        Self { bits, width, len }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bits[..self.bits.len() - PADDING.len()]
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn get(&self, at: usize) -> usize {
        let bit = at * self.width;
        let word = u32::from_le_bytes(*self.bits[bit / 8..].first_chunk().expect("it is padded"));
        (word >> (bit % 8)) as usize % (1 << self.width)
    }

    /// How often each position below `end` occurs, or `None` if any other does. There must be fewer
    /// than 65,536 in all.
    pub fn histogram(&self, end: usize) -> Option<Vec<u16>> {
        // Each width has a loop of its own, with constant shifts and no check of bounds.
        macro_rules! by_width {
            ($($width:literal)*) => { [$(count_eights::<$width>),*] };
        }
        let count = by_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16)[self.width - 1];
        let mut counts = count(&self.bits, self.len / 8);
        (self.len / 8 * 8..self.len).for_each(|at| counts[self.get(at)] += 1);
        let beyond = counts.drain(end..).fold(0, |any, count| any | count);
        (beyond == 0).then_some(counts)
    }
}

/// Eight positions are a whole number of bytes.
fn count_eights<const WIDTH: usize>(bits: &[u8], eights: usize) -> Vec<u16> {
    let mut counts = vec![0; 1 << WIDTH];
    for bytes in bits.array_windows().step_by(WIDTH).take(eights) {
        let word = u128::from_le_bytes(*bytes);
        for at in 0..8 {
            counts[(word >> (at * WIDTH)) as usize % (1 << WIDTH)] += 1;
        }
    }
    counts
}
