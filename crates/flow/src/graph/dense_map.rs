//! A hash map whose entries lie side by side.
//!
//! A hash table is up to half empty, so here it holds only four-byte places in a list of entries.
//! Keys that came early, as the busiest do, end up close together in that list.
//!
//! Invariant: `places` has the place of each entry once. Cost: one hash probe for each operation.

use std::{
    hash::{BuildHasher as _, Hash},
    hint::black_box,
};

use foldhash::quality::RandomState;
use hashbrown::HashTable;

/// A hash map that takes little more room than its entries.
#[derive(Clone)]
pub struct DenseMap<K, V> {
    entries: Vec<(K, V)>,
    places: HashTable<u32>,
    hasher: RandomState,
}

impl<K: Hash + Eq, V> DenseMap<K, V> {
    /// The value under `key`.
    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.place(key).map(|place| &self.entries[place].1)
    }

    /// The value under `key`, to be changed.
    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.place(key).map(|place| &mut self.entries[place].1)
    }

    /// The entries. Each keeps its place until one is removed.
    pub fn entries(&self) -> &[(K, V)] {
        &self.entries
    }

    /// Whether there are no entries.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Adds a key that is not in the map.
    pub fn insert_new(&mut self, key: K, value: V) {
        let Self { entries, places, hasher } = self;
        let place = u32::try_from(entries.len()).expect("fewer than 2^32 keys fit in memory");
        let rehash = |&place: &u32| hasher.hash_one(&entries[place as usize].0);
        places.insert_unique(hasher.hash_one(&key), place, rehash);
        if entries.len() == entries.capacity() {
            entries.reserve_exact(entries.len() / 4 + 4);
        }
        entries.push((key, value));
    }

    /// Asks of each entry, in order, whether to keep it. Costs all of them.
    pub fn retain(&mut self, keep: impl FnMut(&(K, V)) -> bool) {
        let Self { entries, places, hasher } = self;
        entries.retain(keep);
        if entries.len() < places.len() {
            let hash = |&place: &u32| hasher.hash_one(&entries[place as usize].0);
            places.clear();
            (0..entries.len() as u32).for_each(|at| _ = places.insert_unique(hash(&at), at, hash));
        }
    }

    /// Removes `key`. The last entry takes its place.
    pub fn remove(&mut self, key: &K) {
        let Self { entries, places, hasher } = self;
        let is_key = |&place: &u32| entries[place as usize].0 == *key;
        let Ok(found) = places.find_entry(hasher.hash_one(key), is_key) else { return };
        let (vacated, _) = found.remove();
        entries.swap_remove(vacated as usize);
        if let Some((moved, _)) = entries.get(vacated as usize) {
            let was_last = |&place: &u32| place as usize == entries.len();
            *places.find_mut(hasher.hash_one(moved), was_last).expect("it has a place") = vacated;
        }
    }

    /// In no order that may reach a result.
    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.entries.iter().map(|(key, _)| key)
    }

    /// The values, to be changed.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.entries.iter_mut().map(|(_, value)| value)
    }

    /// Brings what lookups of `keys` will read into the cache. Each of those would wait for three
    /// misses in turn, while these loops are short enough for many to overlap.
    pub(crate) fn read_ahead<'a>(
        &'a self,
        keys: impl Iterator<Item = &'a K>,
        touch: impl Fn(&(K, V)) -> usize,
    ) {
        let hashes = Vec::from_iter(keys.map(|key| self.hasher.hash_one(key)));
        let place = |hash| self.places.find(hash, |_| true).map_or(u64::MAX, |&it| it.into());
        let places = Vec::from_iter(hashes.into_iter().map(place));
        for entry in places.iter().filter_map(|&place| self.entries.get(place as usize)) {
            black_box(touch(entry));
        }
    }

    /// Where `key` stands among the entries.
    #[inline]
    pub fn place(&self, key: &K) -> Option<usize> {
        let is_key = |&place: &u32| self.entries[place as usize].0 == *key;
        self.places.find(self.hasher.hash_one(key), is_key).map(|&place| place as usize)
    }
}

impl<K, V> Default for DenseMap<K, V> {
    fn default() -> Self {
        Self { entries: Vec::new(), places: HashTable::new(), hasher: RandomState::default() }
    }
}
