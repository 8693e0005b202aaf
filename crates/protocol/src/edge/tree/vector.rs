//! Numbers and sets, by slot.

use super::Slot;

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
    list: Vec<Slot>,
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
        let per_line = 64 / size_of::<T>();
        if uses > self.0.len() / per_line / 8 {
            self.0.iter().step_by(per_line).for_each(|&number| _ = std::hint::black_box(number));
        }
    }

    pub fn as_slice(&self) -> &[T] {
        &self.0
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, T)> {
        (0..).zip(self.0.iter().copied())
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
    pub fn len(&self) -> usize {
        self.list.len()
    }

    #[inline]
    pub fn insert(&mut self, slot: Slot) {
        let (word, bit) = (self.bits.entry(slot / 64), 1 << (slot % 64));
        if *word & bit == 0 {
            *word |= bit;
            self.list.push(slot);
        }
    }

    /// Empties the set. Many slots come out in order, so that what follows reads memory in order.
    pub fn take(&mut self) -> Vec<Slot> {
        let mut list = std::mem::take(&mut self.list);
        if list.len() > self.bits.0.len() {
            list.clear();
            for (first, word) in (0..).step_by(64).zip(&mut self.bits.0) {
                while *word != 0 {
                    list.push(first + word.trailing_zeros());
                    *word &= *word - 1;
                }
            }
        } else {
            list.iter().for_each(|&slot| *self.bits.entry(slot / 64) = 0);
        }
        list
    }
}
