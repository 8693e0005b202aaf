//! Numbers and sets, by slot.

use super::{ClosedSlots, Slot};

/// Slots are worked on in *pages* of this many, wherever most of them change. A [`SlotSet`] has a word for each.
pub(super) const PAGE: usize = 64;

/// The numbers of one page.
pub(super) type Page = [u64; PAGE];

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

    /// The numbers from the first of a page on, as far as any are written.
    #[inline]
    fn starting_at(&self, page: u32) -> &[T] {
        self.0.get(page as usize * PAGE..).unwrap_or_default()
    }

    #[inline]
    pub(super) fn page_mut(&mut self, page: u32) -> &mut [T] {
        let first = page as usize * PAGE;
        &mut self.up_to((first + PAGE - 1) as Slot)[first..][..PAGE]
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

    #[inline]
    pub fn read_page(&self, page: u32, counts: &mut Page) {
        let lows = self.low.starting_at(page);
        counts.iter_mut().zip(lows).for_each(|(count, &low)| *count = low.into());
        if lows.len() < PAGE {
            counts[lows.len()..].fill(0);
        }
        let highs = self.high.starting_at(page);
        counts.iter_mut().zip(highs).for_each(|(count, &high)| *count |= u64::from(high) << 32);
    }

    /// No count may be less than it was.
    #[inline]
    pub fn set_page(&mut self, page: u32, counts: &Page) {
        self.low.page_mut(page).iter_mut().zip(counts).for_each(|(low, &it)| *low = it as u32);
        if counts.iter().fold(0, |all, it| all | it) >> 32 != 0 {
            let highs = self.high.page_mut(page).iter_mut();
            highs.zip(counts).for_each(|(high, it)| *high = (it >> 32) as u32);
        }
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

    /// Adds at least one slot of a page. Whether one is new is a toss-up in a storm, so nothing branches on that.
    #[inline]
    pub(super) fn set_bits(&mut self, place: u32, bits: u64) {
        let word = self.bits.entry(place);
        if *word == 0 {
            self.used.push(place);
        }
        *word |= bits;
    }

    pub fn clear(&mut self) {
        self.used.drain(..).for_each(|place| *self.bits.entry(place) = 0);
    }

    /// Empties the set. The slots come out in order, so that what follows reads memory in order.
    pub fn take(&mut self) -> Vec<Slot> {
        let mut slots = Vec::with_capacity(self.len_up_to(usize::MAX));
        self.take_pages().for_each(|(page, bits)| slots.extend(slots_of(page, bits)));
        slots
    }

    /// The same by pages, each with a bit for each of its slots that was in the set.
    pub(super) fn take_pages(&mut self) -> impl Iterator<Item = (u32, u64)> {
        self.used.sort_unstable();
        self.used.drain(..).map(|place| (place, std::mem::take(self.bits.entry(place))))
    }

    pub(super) fn bits_of(&self, page: u32) -> u64 {
        self.bits.get(page)
    }
}

/// The slots of a page whose bits are set, in order.
#[inline]
pub(super) fn slots_of(page: u32, mut bits: u64) -> impl Iterator<Item = Slot> {
    (0..bits.count_ones()).map(move |_| {
        let slot = PAGE as Slot * page + bits.trailing_zeros();
        bits &= bits - 1;
        slot
    })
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
