//! Where a tally keeps each key's count and alarm.
//!
//! Most keys are small integers, such as ids from a sequence. Those are found without hashing, in
//! pages of neighbours. Any other key has an entry in a hash map.
//!
//! Invariant: a slot's alarm is at or below any that was set for its key before the slot was made.
//! Cost: a small key is two array reads, and at worst a page to itself, up to 17 MiB in all.

use crate::{Key, graph::DenseMap};

/// The slots of one tally. A key without a slot is at zero, and so are many with one.
#[derive(Clone)]
pub(super) struct Slots {
    /// For each run of `PAGE_SLOTS` small keys, where its page starts in `pages`.
    page_starts: Vec<u32>,
    pages: Vec<Slot>,
    /// For each small key, at most how far it is from its alarm. A batch finds the slots out of the
    /// processor's cache, and these are a sixteenth of their size.
    margins: Vec<u8>,
    hashed: DenseMap<Key, Slot>,
    /// The alarm of a slot about which nobody has asked.
    unset_alarm: u64,
    /// The least alarm set for any key that `hashed` lacked. One number stands for them all, so
    /// that a row whose counter never rises leaves nothing behind.
    absent_alarm: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Slot {
    pub up: u64,
    pub alarm: u64,
}

const SMALL_KEYS: i64 = 1 << 20;
const PAGE_SLOTS: usize = 32;
/// Past the end of `pages`, so that the check of its bounds also finds a missing page.
const NO_PAGE: u32 = SMALL_KEYS as u32;

impl Slots {
    pub fn new(unset_alarm: u64) -> Self {
        Self {
            page_starts: Vec::new(),
            pages: Vec::new(),
            margins: Vec::new(),
            hashed: DenseMap::default(),
            unset_alarm,
            absent_alarm: unset_alarm,
        }
    }

    /// No slots, and the same alarms for new ones.
    pub fn without_keys(&self) -> Self {
        Self { absent_alarm: self.absent_alarm, ..Self::new(self.unset_alarm) }
    }

    #[inline]
    pub fn get(&self, key: &Key) -> Option<&Slot> {
        match small(key) {
            Some(key) => self.pages.get(self.place(key)?),
            None => self.hashed.get(key),
        }
    }

    /// Whether a rise by `amount` may take an integer key to its alarm.
    #[inline]
    pub fn may_ring(&self, key: i64, amount: u64) -> bool {
        let margin = usize::try_from(key).ok().and_then(|key| self.margins.get(key));
        margin.is_none_or(|&margin| u64::from(margin) <= amount) && self.headroom(key) <= amount
    }

    /// At most how far an integer key is from its alarm.
    fn headroom(&self, key: i64) -> u64 {
        let slot = match key {
            0..SMALL_KEYS => self.place(key as usize).and_then(|place| self.pages.get(place)),
            _ => self.hashed.get(&key.into()),
        };
        slot.map_or(self.absent_alarm, |slot| slot.alarm.saturating_sub(slot.up))
    }

    #[inline]
    pub fn get_mut(&mut self, key: &Key) -> Option<&mut Slot> {
        match small(key) {
            Some(key) => {
                *self.margins.get_mut(key)? = 0;
                self.place(key).and_then(|place| self.pages.get_mut(place))
            }
            None => self.hashed.get_mut(key),
        }
    }

    /// Brings the slots of small `keys` into the processor's cache, in a loop so short that the misses overlap.
    #[inline]
    pub fn prefetch(&self, keys: impl Iterator<Item = u32>) {
        let count = |key| Some(self.pages.get(self.place(key as usize)?)?.up);
        std::hint::black_box(keys.fold(0, |all, key| all | count(key).unwrap_or(0)));
    }

    /// Raises a small key, if it has a slot, is at `least` already, and stays below its alarm. Gives
    /// its count before.
    #[inline]
    pub fn raise_below_alarm(&mut self, key: u32, count: u64, least: u64) -> Option<u64> {
        let place = self.place(key as usize)?;
        let slot = self.pages.get_mut(place).filter(|it| (count < it.alarm) & (least <= it.up))?;
        let before = slot.up;
        slot.up = before.max(count);
        self.margins[key as usize] = margin(slot.alarm.saturating_sub(slot.up));
        Some(before)
    }

    /// The same for the keys from 0 on. Gives how many have risen from 0, and the keys that are left to raise.
    pub fn raise_all_below_alarms(&mut self, counts: &[u64], least: u64) -> (u64, Vec<usize>) {
        // Pages lie in the order in which they were made, so they come quicker if all are read first.
        std::hint::black_box(self.pages.iter().step_by(4).fold(0, |all, slot| all | slot.up));
        let (mut first_raises, mut left) = (0, Vec::new());
        for (first, counts) in (0..).step_by(PAGE_SLOTS).zip(counts.chunks(PAGE_SLOTS)) {
            let Some(slots) =
                self.place(first).and_then(|it| self.pages.get_mut(it..it + PAGE_SLOTS))
            else {
                left.extend((first..).zip(counts).filter(|it| *it.1 > 0).map(|it| it.0));
                continue;
            };
            let slots = slots.iter_mut().zip(&mut self.margins[first..]);
            for ((key, &count), (slot, slots_margin)) in (first..).zip(counts).zip(slots) {
                if (count > slot.up) & ((count >= slot.alarm) | (slot.up < least)) {
                    left.push(key);
                    continue;
                }
                first_raises += u64::from((slot.up == 0) & (count != 0));
                slot.up = slot.up.max(count);
                *slots_margin = margin(slot.alarm.saturating_sub(slot.up));
            }
        }
        (first_raises, left)
    }

    /// The slot of `key`, a new one if need be.
    pub fn get_or_insert(&mut self, key: &Key) -> &mut Slot {
        if self.get(key).is_none() {
            match small(key) {
                Some(key) => self.add_page(key / PAGE_SLOTS),
                None => {
                    self.hashed.insert_new(key.clone(), Slot { up: 0, alarm: self.absent_alarm })
                }
            }
        }
        self.get_mut(key).expect("it has a slot now")
    }

    /// Lowers the alarm of `key` to at most `count`.
    pub fn set_alarm(&mut self, key: &Key, count: u64) {
        let alarm = match self.get_mut(key) {
            Some(slot) => &mut slot.alarm,
            None if small(key).is_some() => &mut self.get_or_insert(key).alarm,
            None => &mut self.absent_alarm,
        };
        *alarm = count.min(*alarm);
        if let Some(key) = small(key) {
            self.margins[key] = margin(self.headroom(key as i64));
        }
    }

    /// What an alarm is cleared to.
    pub fn unset_alarm(&self) -> u64 {
        self.unset_alarm
    }

    /// Lowers every alarm, now and from now on, to at most `count`.
    pub fn set_every_alarm(&mut self, count: u64) {
        self.margins.fill(0);
        let slots = self.pages.iter_mut().chain(self.hashed.values_mut());
        let defaults = [&mut self.unset_alarm, &mut self.absent_alarm];
        for alarm in slots.map(|slot| &mut slot.alarm).chain(defaults) {
            *alarm = count.min(*alarm);
        }
    }

    /// The count in each slot, in no order that may reach a result.
    pub fn counts(&self) -> impl Iterator<Item = u64> {
        let hashed = self.hashed.keys().filter_map(|key| self.hashed.get(key));
        self.pages.iter().chain(hashed).map(|slot| slot.up)
    }

    /// The keys that have a slot, in no order that may reach a result.
    pub fn keys(&self) -> impl Iterator<Item = Key> {
        let pages = self.page_starts.iter().enumerate().filter(|(_, start)| **start != NO_PAGE);
        let small = pages.flat_map(|(page, _)| page * PAGE_SLOTS..(page + 1) * PAGE_SLOTS);
        small.map(|key| Key::from(key as i64)).chain(self.hashed.keys().cloned())
    }

    #[inline]
    fn place(&self, key: usize) -> Option<usize> {
        Some(*self.page_starts.get(key / PAGE_SLOTS)? as usize + key % PAGE_SLOTS)
    }

    fn add_page(&mut self, page: usize) {
        self.page_starts.resize(self.page_starts.len().max(page + 1), NO_PAGE);
        self.margins.resize(self.page_starts.len() * PAGE_SLOTS, 0);
        self.page_starts[page] = self.pages.len() as u32;
        self.pages.extend([Slot { up: 0, alarm: self.unset_alarm }; PAGE_SLOTS]);
    }
}

#[inline]
fn margin(headroom: u64) -> u8 {
    headroom.min(u8::MAX.into()) as u8
}

#[inline]
fn small(key: &Key) -> Option<usize> {
    key.as_int().filter(|key| (0..SMALL_KEYS).contains(key)).map(|key| key as usize)
}
