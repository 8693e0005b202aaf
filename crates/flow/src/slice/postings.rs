//! An inverted index: under each term, a set of small items.
//!
//! It counts as [`Index`](crate::graph::Index) does, but keeps the counts aside, since nearly all
//! are one. With millions of items of a few bytes, that halves its size.

use std::{collections::hash_map::Entry, hash::Hash, hint::black_box};

use driftwood_lattice::PackedMap;
use foldhash::HashMap;

use crate::{DenseMap, Key, Value, graph::Sign};

pub(super) struct Postings<T> {
    lists: ByTerm<List<T>>,
    /// How much more often than once an item has been added under a term.
    repeats: HashMap<(Key, T), u64>,
}

/// Most terms have one item, which then needs no allocation.
enum List<T> {
    One(T),
    Many(PackedMap<T, ()>),
}

enum ByTerm<V> {
    Any(DenseMap<Key, V>),
    /// A search goes through thousands of these in order, so it neither hashes nor jumps about.
    Numbered(Vec<Option<V>>),
}

impl<T: Ord + Hash + Clone> Postings<T> {
    /// If `are_numbered`, each term is one integer, and those are dense from 0.
    pub fn new(are_numbered: bool) -> Self {
        let lists = match are_numbered {
            true => ByTerm::Numbered(Vec::new()),
            false => ByTerm::Any(DenseMap::default()),
        };
        Self { lists, repeats: HashMap::default() }
    }

    pub fn apply(&mut self, term: Key, item: T, sign: Sign) {
        match sign {
            Sign::Added => self.add(term, item),
            Sign::Removed => self.remove(term, item),
        }
    }

    /// Readies the cache for a look under each of `terms`.
    pub fn read_ahead<'a>(&'a self, terms: impl Iterator<Item = &'a Key>) {
        let touch = |list: &List<T>| usize::from(matches!(list, List::One(_)));
        match &self.lists {
            ByTerm::Any(lists) => lists.read_ahead(terms, |(term, list)| term.len() + touch(list)),
            ByTerm::Numbered(lists) => {
                let places = terms.filter_map(|term| lists.get(number(term)));
                black_box(places.map(|place| usize::from(place.is_some())).sum::<usize>());
            }
        }
    }

    /// Calls `visit` with each item under `term`, in order.
    #[inline]
    pub fn each(&self, term: &Key, mut visit: impl FnMut(&T)) {
        match self.lists.get(term) {
            Some(List::One(item)) => visit(item),
            Some(List::Many(items)) => items.iter().for_each(|(item, ())| visit(item)),
            None => {}
        }
    }

    fn add(&mut self, term: Key, item: T) {
        let Some(list) = self.lists.get_mut(&term) else {
            return self.lists.insert_new(term, List::One(item));
        };
        match list {
            List::Many(items) if items.get(&item).is_none() => _ = items.get_or_insert(item, ()),
            List::One(first) if *first != item => {
                let mut items = PackedMap::new();
                items.get_or_insert(first.clone(), ());
                items.get_or_insert(item, ());
                *list = List::Many(items);
            }
            _ => *self.repeats.entry((term, item)).or_default() += 1,
        }
    }

    fn remove(&mut self, term: Key, item: T) {
        if !self.repeats.is_empty()
            && let Entry::Occupied(mut repeats) = self.repeats.entry((term.clone(), item.clone()))
        {
            *repeats.get_mut() -= 1;
            if *repeats.get() == 0 {
                repeats.remove();
            }
            return;
        }
        if let List::Many(items) = self.lists.get_mut(&term).expect("removed before added") {
            items.remove(&item);
            if !items.is_empty() {
                return;
            }
        }
        self.lists.remove(&term);
    }
}

impl<V> ByTerm<V> {
    #[inline]
    fn get(&self, term: &Key) -> Option<&V> {
        match self {
            Self::Any(map) => map.get(term),
            Self::Numbered(all) => all.get(number(term))?.as_ref(),
        }
    }

    fn get_mut(&mut self, term: &Key) -> Option<&mut V> {
        match self {
            Self::Any(map) => map.get_mut(term),
            Self::Numbered(all) => all.get_mut(number(term))?.as_mut(),
        }
    }

    fn insert_new(&mut self, term: Key, value: V) {
        match self {
            Self::Any(map) => map.insert_new(term, value),
            Self::Numbered(all) => {
                all.resize_with(all.len().max(number(&term) + 1), || None);
                all[number(&term)] = Some(value);
            }
        }
    }

    fn remove(&mut self, term: &Key) {
        match self {
            Self::Any(map) => map.remove(term),
            Self::Numbered(all) => all[number(term)] = None,
        }
    }
}

#[inline]
fn number(term: &Key) -> usize {
    let [Value::Int(number)] = term[..] else { unreachable!("the terms are numbers") };
    number as usize
}
