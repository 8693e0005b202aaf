//! A derived row, with the reason why it is there.
//!
//! Invariant: a derivation is true for ever, unless a dot of its support dies.

use std::fmt;

use driftwood_lattice::{Actor, Dot};
use smallvec::SmallVec;

use crate::{Blob, Row, graph::Tuple};

/// One way of deriving one row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Derivation {
    /// What was derived.
    pub row: Row,
    /// What it rests on.
    pub support: Support,
}

/// The presence dot of each base row used, and the dot of each cell read. In order, each once.
///
/// Most dots lie close to the one before, so each is kept as the distance from it. A zero is
/// followed by a whole dot. That takes about a quarter of the room of a list.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Support(Blob);

impl Support {
    /// The dots, in order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Dot> + Clone + '_ {
        let (mut bytes, mut dot) = (&*self.0, Dot { actor: Actor(0), seq: 0 });
        std::iter::from_fn(move || {
            match take_varint(&mut bytes)? {
                0 => {
                    let (actor, rest) = bytes.split_first_chunk()?;
                    (dot.actor, bytes) = (Actor(u64::from_le_bytes(*actor)), rest);
                    dot.seq = take_varint(&mut bytes)?;
                }
                distance => dot.seq += distance,
            }
            Some(dot)
        })
    }

    /// The dots, as a list.
    pub fn dots(&self) -> SmallVec<[Dot; 16]> {
        let mut dots = SmallVec::new();
        self.iter().for_each(|dot| dots.push(dot));
        dots
    }

    /// A number that cannot be had without reading the memory of the dots. See `ahead.rs`.
    pub(super) fn touch(&self) -> usize {
        self.0.last().map_or(0, |&byte| byte.into())
    }
}

impl FromIterator<Dot> for Support {
    fn from_iter<I: IntoIterator<Item = Dot>>(dots: I) -> Self {
        let mut sorted = SmallVec::<[Dot; 16]>::new();
        dots.into_iter().for_each(|dot| sorted.push(dot));
        sorted.sort_unstable();
        let (mut bytes, mut before) = (SmallVec::new(), None::<Dot>);
        for &dot in &sorted {
            match before.replace(dot).filter(|before| before.actor == dot.actor) {
                Some(before) if before == dot => {}
                Some(before) => put_varint(&mut bytes, dot.seq - before.seq),
                None => {
                    bytes.push(0);
                    bytes.extend_from_slice(&dot.actor.0.to_le_bytes());
                    put_varint(&mut bytes, dot.seq);
                }
            }
        }
        Self(bytes.as_slice().into())
    }
}

// Through postcard, these two were a tenth of an edge's start.
#[inline]
fn put_varint(bytes: &mut SmallVec<[u8; 128]>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

#[inline]
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
        shift += 7;
    }
}

impl fmt::Debug for Support {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl Tuple for Derivation {
    fn row(&self) -> &Row {
        &self.row
    }

    fn derive(&self, row: Row) -> Self {
        Self { row, support: self.support.clone() }
    }

    fn derive_with(&self, other: &Self, row: Row) -> Self {
        Self { row, support: self.support.iter().chain(other.support.iter()).collect() }
    }

    fn touch(&self) -> usize {
        self.row.len() ^ self.support.touch()
    }

    fn weight_bytes(&self) -> u64 {
        self.row.weight_bytes() + 32 + self.support.0.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dots_come_back_in_order_and_once_each_however_far_apart() {
        let numbers = [0, 1, 2, 129, 1 << 40, u64::MAX];
        let of = |actor| numbers.map(|seq| Dot { actor: Actor(actor), seq });
        let dots: Vec<_> = numbers.into_iter().flat_map(of).collect();
        for start in 0..=dots.len() {
            let support: Support =
                dots[start..].iter().rev().chain(&dots[start..]).copied().collect();
            assert_eq!(*support.dots(), dots[start..]);
        }
    }
}
