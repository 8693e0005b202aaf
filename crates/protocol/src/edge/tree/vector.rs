//! Numbers and sets, by slot.

use super::{ClosedSlots, Slot};

/// A number for each slot, zero until it is written.
#[derive(Clone, Debug, Default)]
pub(in crate::edge) struct Vector<T>(Vec<T>);

/// A vector of totals in four bytes each, until one of them needs eight.
#[derive(Clone, Default)]
pub(super) struct Counts {
    low: Vector<u32>,
    high: Vector<u32>,
}

/// Slots that wait for something to be done. Adding one touches a bit, which stays in the cache.
#[derive(Default)]
pub(in crate::edge) struct SlotSet {
    bits: Vector<u64>,
    /// The places of the words that are not zero.
    used: Vec<u32>,
}

impl<T: Copy + Default> Vector<T> {
    #[inline]
    pub fn get(&self, slot: Slot) -> T {
        self.0.get(slot as usize).copied().unwrap_or_default()
    }

    #[inline]
    pub fn entry(&mut self, slot: Slot) -> &mut T {
        if slot as usize >= self.0.len() {
            self.grow(slot as usize);
        }
        &mut self.0[slot as usize]
    }

    /// The numbers as far as the slot `last`, or further.
    pub fn up_to(&mut self, last: Slot) -> &mut [T] {
        self.entry(last);
        &mut self.0
    }

    /// An edge holds dozens of these, so they grow by an eighth and do not double.
    #[cold]
    fn grow(&mut self, last: usize) {
        let len = last + 1 + last / 8;
        self.0.reserve_exact(len - self.0.len());
        self.0.resize(len, T::default());
    }

    /// Reads the vector into the processor's cache, if it is about to be used in `uses` places.
    ///
    /// A round finds every vector cold. Read in order, one takes as long as a hundred stray misses.
    pub fn warm(&self, uses: usize) {
        let lines = self.0.chunks_exact(64 / size_of::<T>());
        if uses > lines.len() / 8 {
            lines.for_each(|line| _ = std::hint::black_box(line[0]));
        }
    }

    /// The slots whose numbers pass `test`. Whether one does is a toss-up in a storm, so nothing branches on it.
    pub fn slots_where(&self, test: impl Fn(T) -> bool) -> Vec<Slot> {
        let mut slots = Vec::new();
        for (first, some) in (0..).step_by(256).zip(self.0.chunks(256)) {
            let (mut passed, mut len) = ([0; 256], 0);
            for (slot, &number) in (first..).zip(some) {
                passed[len % 256] = slot;
                len += usize::from(test(number));
            }
            slots.extend_from_slice(&passed[..len]);
        }
        slots
    }

    pub fn as_slice(&self) -> &[T] {
        &self.0
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, T)> {
        (0..).zip(self.0.iter().copied())
    }
}

impl Vector<u64> {
    /// Takes each of `totals` that is higher. Says whether there was any.
    pub fn raise(&mut self, totals: impl IntoIterator<Item = (Slot, u64)>) -> bool {
        totals.into_iter().fold(false, |has_risen, (slot, total)| {
            let ours = self.entry(slot);
            has_risen | (std::mem::replace(ours, total.max(*ours)) < total)
        })
    }
}

impl Counts {
    pub fn zeros(len: usize) -> Self {
        Self { low: Vector(vec![0; len]), high: Vector::default() }
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> u64 {
        u64::from(self.high.get(slot)) << 32 | u64::from(self.low.get(slot))
    }

    pub fn warm(&self, uses: usize) {
        self.low.warm(uses);
    }

    pub fn forget(&mut self, closed: &ClosedSlots) {
        closed.clear(&mut self.low);
        closed.clear(&mut self.high);
    }

    /// `count` may not be less than it was.
    #[inline]
    pub fn set(&mut self, slot: Slot, count: u64) {
        *self.low.entry(slot) = count as u32;
        if let high @ 1.. = (count >> 32) as u32 {
            *self.high.entry(slot) = high;
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, u64)> {
        self.low.iter().map(|(slot, _)| (slot, self.get(slot)))
    }
}

impl SlotSet {
    pub fn is_empty(&self) -> bool {
        self.used.is_empty()
    }

    /// How many slots it has, or at least `most` if it has so many.
    pub fn len_up_to(&self, most: usize) -> usize {
        let mut len = 0;
        for &place in &self.used {
            len += self.bits.get(place).count_ones() as usize;
            if len >= most {
                break;
            }
        }
        len
    }

    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        self.bits.get(slot / 64) >> (slot % 64) & 1 == 1
    }

    #[inline]
    pub fn insert(&mut self, slot: Slot) {
        self.set_bits(slot / 64, 1 << (slot % 64));
    }

    pub fn extend(&mut self, slots: &[Slot]) {
        slots.iter().for_each(|&slot| self.insert(slot));
    }

    pub fn merge(&mut self, other: &Self) {
        other.used.iter().for_each(|&place| self.set_bits(place, other.bits.get(place)));
    }

    /// Whether a slot is new is a toss-up in a storm, so nothing branches on that.
    #[inline]
    fn set_bits(&mut self, place: u32, bits: u64) {
        let word = self.bits.entry(place);
        if *word == 0 {
            self.used.push(place);
        }
        *word |= bits;
    }

    /// Empties the set. The slots come out in order, so that what follows reads memory in order.
    pub fn take(&mut self) -> Vec<Slot> {
        let mut slots = Vec::with_capacity(self.len_up_to(usize::MAX));
        self.used.sort_unstable();
        for place in self.used.drain(..) {
            let mut word = std::mem::take(self.bits.entry(place));
            slots.extend((0..word.count_ones()).map(|_| {
                let slot = 64 * place + word.trailing_zeros();
                word &= word - 1;
                slot
            }));
        }
        slots
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_set_gives_each_slot_once_and_in_order() {
        let (mut set, mut other) = (SlotSet::default(), SlotSet::default());
        for count in [0, 1, 5, 900, 3] {
            let slots = Vec::from_iter((0..count).map(|it: Slot| (count - it).pow(2) % 701));
            let (some, rest) = slots.split_at(slots.len() / 2);
            set.extend(some);
            other.extend(rest);
            set.merge(&other);
            let expected = BTreeSet::from_iter(slots);
            assert!((0..800).all(|slot| set.contains(slot) == expected.contains(&slot)));
            assert_eq!(set.len_up_to(expected.len() + 1), expected.len());
            assert_eq!(set.take(), Vec::from_iter(expected));
            assert!(set.is_empty() && other.take().len() <= count as usize);
        }
    }
}
