//! Small numbers for values, which stay theirs while they are in use.

use std::hash::{BuildHasher as _, Hash};

use foldhash::quality::RandomState;
use hashbrown::HashTable;

use crate::graph::Sign;

/// Numbers values densely, and counts the uses of each.
pub(super) struct Interner<T> {
    entries: Vec<Entry<T>>,
    numbers: HashTable<u32>,
    free: Vec<u32>,
    hasher: RandomState,
}

struct Entry<T> {
    /// Stays until its number is given to another.
    value: T,
    uses: u32,
}

impl<T: Hash + Eq> Interner<T> {
    /// The number of `value`, if it has one.
    pub fn find(&self, value: &T) -> Option<u32> {
        let is_it = |&number: &u32| self.get(number) == value;
        self.numbers.find(self.hasher.hash_one(value), is_it).copied()
    }

    pub fn get(&self, number: u32) -> &T {
        &self.entries[number as usize].value
    }

    /// Counts one more use of `value`. Returns its number, and whether that is new.
    pub fn acquire(&mut self, value: T) -> (u32, bool) {
        if let Some(number) = self.find(&value) {
            self.entries[number as usize].uses += 1;
            return (number, false);
        }
        let Self { entries, numbers, free, hasher } = self;
        let (hash, entry) = (hasher.hash_one(&value), Entry { value, uses: 1 });
        let end = u32::try_from(entries.len()).expect("fewer than 2^32 values fit in memory");
        let number = free.pop().unwrap_or(end);
        if number < end {
            entries[number as usize] = entry;
        } else {
            if entries.len() == entries.capacity() {
                entries.reserve_exact(entries.len() / 4 + 4);
            }
            entries.push(entry);
        }
        numbers.insert_unique(hash, number, |&it| hasher.hash_one(&entries[it as usize].value));
        (number, true)
    }

    /// Counts one use less of `value`. It keeps its number until that is [freed](Self::free_if_unused).
    pub fn release(&mut self, value: &T) -> u32 {
        let number = self.find(value).expect("released before acquired");
        self.entries[number as usize].uses -= 1;
        number
    }

    /// Lets another value have `number`, if its own has no use left. Says whether that is so.
    pub fn free_if_unused(&mut self, number: u32) -> bool {
        let Entry { value, uses: 0 } = &self.entries[number as usize] else { return false };
        if let Ok(found) = self.numbers.find_entry(self.hasher.hash_one(value), |&it| it == number)
        {
            found.remove();
            self.free.push(number);
        }
        true
    }

    /// The number of `value`, after one use more or less. It is free again if that was the last.
    pub fn apply(&mut self, value: T, sign: Sign) -> u32 {
        if sign == Sign::Added {
            return self.acquire(value).0;
        }
        let number = self.release(&value);
        self.free_if_unused(number);
        number
    }
}

impl<T> Default for Interner<T> {
    fn default() -> Self {
        let (numbers, hasher) = (HashTable::new(), RandomState::default());
        Self { entries: Vec::new(), numbers, free: Vec::new(), hasher }
    }
}
