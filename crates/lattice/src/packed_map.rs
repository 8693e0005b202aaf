//! An ordered map that takes little more room than its entries.
//!
//! `BTreeMap` leaves its nodes about half empty when keys come in order, as dots always do. This
//! keeps the entries in short sorted arrays, each allocated to fit.
//!
//! Invariant: no chunk is empty or longer than `CHUNK_MAX`, and keys rise from each to the next.
//! Each chunk has a copy of its first key beside it, so a search visits only one chunk.
//! Cost: logarithmic to find a key; a change also shifts one chunk, and rarely the list of them.

use std::{borrow::Borrow, cmp::Ordering, fmt, hint::black_box};

use thin_vec::ThinVec;

/// A map in key order.
#[derive(Clone)]
pub struct PackedMap<K, V> {
    chunks: ThinVec<Chunk<K, V>>,
}

#[derive(Clone)]
struct Chunk<K, V> {
    first: K,
    entries: ThinVec<(K, V)>,
}

const CHUNK_MAX: usize = 128;

/// A chunk, and a place in it or at its end.
type Place = (usize, usize);

impl<K, V> PackedMap<K, V> {
    /// An empty map, which allocates nothing.
    pub const fn new() -> Self {
        Self { chunks: ThinVec::new() }
    }

    /// Whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// The entry with the greatest key.
    #[inline]
    pub fn last(&self) -> Option<&(K, V)> {
        self.chunks.last()?.entries.last()
    }

    /// The entries, in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &(K, V)> {
        self.chunks.iter().flat_map(|chunk| &chunk.entries)
    }

    /// The entries whose keys are `start` or greater, in order.
    pub fn starting_at<'a, Q>(
        &'a self,
        start: &Q,
    ) -> impl Iterator<Item = &'a (K, V)> + use<'a, K, V, Q>
    where
        K: Borrow<Q>,
        Q: Ord + ?Sized,
    {
        let (Ok((chunk, place)) | Err((chunk, place))) = self.find(start);
        let (own, later) = match self.chunks[chunk..].split_first() {
            Some((own, later)) => (&own.entries[place..], later),
            None => (&[][..], &[][..]),
        };
        own.iter().chain(later.iter().flat_map(|chunk| &chunk.entries))
    }

    /// Where `key` is, or else where it belongs.
    fn find<Q: Ord + ?Sized>(&self, key: &Q) -> Result<Place, Place>
    where
        K: Borrow<Q>,
    {
        let Some((last, earlier)) = self.chunks.split_last() else { return Err((0, 0)) };
        // New keys mostly come in order, and are looked up while they are new.
        if last.entries[last.entries.len() - 1].0.borrow() < key {
            return Err((earlier.len(), last.entries.len()));
        }
        let chunk = if earlier.is_empty() || last.first.borrow() <= key {
            earlier.len()
        } else {
            let place = search(&earlier[1..], |chunk| chunk.first.borrow().cmp(key));
            place.map_or_else(|after| after, |same| same + 1)
        };
        let place = search(&self.chunks[chunk].entries, |it| it.0.borrow().cmp(key));
        place.map(|place| (chunk, place)).map_err(|place| (chunk, place))
    }
}

/// As `binary_search_by`, which has no branches, and so waits for each miss of the cache before it begins the
/// next. With branches the processor reads ahead on a guess. See `journal/timing-the-interfaces.md`.
fn search<T>(items: &[T], compare: impl Fn(&T) -> Ordering) -> Result<usize, usize> {
    let (mut start, mut end) = (0, items.len());
    while start < end {
        let middle = start.midpoint(end);
        match compare(&items[middle]) {
            // Or the compiler would take the branch out again.
            Ordering::Less => start = black_box(middle + 1),
            Ordering::Equal => return Ok(middle),
            Ordering::Greater => end = middle,
        }
    }
    Err(start)
}

impl<K: Ord + Clone, V> PackedMap<K, V> {
    fn insert_at(&mut self, (chunk, place): Place, entry: (K, V)) {
        if self.chunks.is_empty() {
            let (first, entries) = (entry.0.clone(), ThinVec::with_capacity(2));
            self.chunks = ThinVec::from([Chunk { first, entries }]);
        } else if place == 0 {
            self.chunks[chunk].first = entry.0.clone();
        }
        let entries = &mut self.chunks[chunk].entries;
        if entries.len() == entries.capacity() {
            entries.reserve_exact((entries.len() / 2).clamp(2, CHUNK_MAX / 8));
        }
        entries.insert(place, entry);
        if entries.len() > CHUNK_MAX {
            // A key at the very end probably has more behind it: leave this chunk full.
            let later = entries.split_off(if place == CHUNK_MAX { place } else { CHUNK_MAX / 2 });
            entries.shrink_to_fit();
            self.chunks.insert(chunk + 1, Chunk { first: later[0].0.clone(), entries: later });
        }
    }

    fn remove_at(&mut self, (chunk, place): Place) -> V {
        let Chunk { first, entries } = &mut self.chunks[chunk];
        let (_, value) = entries.remove(place);
        if entries.is_empty() {
            self.chunks.remove(chunk);
            return value;
        }
        if place == 0 {
            first.clone_from(&entries[0].0);
        }
        if entries.capacity() - entries.len() > CHUNK_MAX / 4 {
            entries.shrink_to_fit();
        }
        value
    }

    /// The value under `key`.
    pub fn get(&self, key: &K) -> Option<&V> {
        self.find(key).ok().map(|(chunk, place)| &self.chunks[chunk].entries[place].1)
    }

    /// The value under `key`, to be changed.
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find(key).ok().map(|(chunk, place)| &mut self.chunks[chunk].entries[place].1)
    }

    /// The value under `key`, which is `value` if there was none.
    pub fn get_or_insert(&mut self, key: K, value: V) -> &mut V {
        let (chunk, place) = self.find(&key).unwrap_or_else(|(chunk, place)| {
            self.insert_at((chunk, place), (key, value));
            // A split may have moved it to the next chunk.
            place
                .checked_sub(self.chunks[chunk].entries.len())
                .map_or((chunk, place), |past| (chunk + 1, past))
        });
        &mut self.chunks[chunk].entries[place].1
    }

    /// Replaces the value under `key`, or the lack of one, by what `change` makes of it. `change` is
    /// also shown the keys on either side. All of this takes one search.
    pub fn alter(&mut self, key: K, change: impl FnOnce(Option<&V>, [Option<&K>; 2]) -> Option<V>) {
        let found = self.find(&key);
        let (Ok((chunk, place)) | Err((chunk, place))) = found;
        let (earlier, later) = self.chunks.split_at(chunk);
        let (before, rest) =
            later.first().map_or((&[][..], &[][..]), |own| own.entries.split_at(place));
        let before = before.last().or_else(|| earlier.last()?.entries.last());
        let mut rest = rest.iter().chain(later.iter().skip(1).flat_map(|it| &it.entries));
        let old = if found.is_ok() { rest.next() } else { None };
        let beside = [before, rest.next()].map(|entry| entry.map(|(key, _)| key));
        match (change(old.map(|(_, value)| value), beside), found.is_ok()) {
            (Some(value), true) => self.chunks[chunk].entries[place].1 = value,
            (Some(value), false) => self.insert_at((chunk, place), (key, value)),
            (None, true) => _ = self.remove_at((chunk, place)),
            (None, false) => {}
        }
    }

    /// Takes out the value under `key`.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.find(key).ok().map(|place| self.remove_at(place))
    }
}

impl<K, V> Default for PackedMap<K, V> {
    fn default() -> Self {
        Self::new()
    }
}

impl<K: PartialEq, V: PartialEq> PartialEq for PackedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<K: fmt::Debug, V: fmt::Debug> fmt::Debug for PackedMap<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter().map(|(key, value)| (key, value))).finish()
    }
}
