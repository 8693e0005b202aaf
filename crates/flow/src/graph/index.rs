//! What operators remember: counted sets, alone or by key.
//!
//! Invariant: a member is there while it has been added more often than removed.
//! Cost: a change is one hash probe, and logarithmic in the members that share its key.

use std::hash::Hash;

use driftwood_lattice::PackedMap;

use super::{DenseMap, Sign};

/// A [`Bag`] for each key.
pub(crate) struct Index<K, T>(DenseMap<K, Group<T>>);

/// Most keys have one member, which then needs no allocation.
enum Group<T> {
    One(T),
    /// With the number of its members.
    Many(Bag<T>, u32),
}

/// An ordered set that counts how often each member has been added.
pub(crate) struct Bag<T>(PackedMap<T, u64>);

impl<K: Hash + Eq + Clone, T: Ord + Clone> Index<K, T> {
    /// Counts a change, and says whether `member` came or went by it.
    pub fn apply(&mut self, key: &K, member: &T, sign: Sign) -> bool {
        let Some(group) = self.0.get_mut(key) else {
            assert_eq!(sign, Sign::Added, "removed before added");
            self.0.insert_new(key.clone(), Group::One(member.clone()));
            return true;
        };
        let (changed, emptied) = match group {
            Group::One(_) if sign == Sign::Removed => (true, true),
            Group::One(first) => {
                let mut bag = Bag::default();
                bag.apply(first, Sign::Added);
                let changed = bag.apply(member, sign);
                *group = Group::Many(bag, 1 + u32::from(changed));
                (changed, false)
            }
            Group::Many(bag, len) => {
                let changed = bag.apply(member, sign);
                *len = sign.applied_by(changed.into(), (*len).into()) as u32;
                (changed, *len == 0)
            }
        };
        if emptied {
            self.0.remove(key);
        }
        changed
    }

    /// The members under `key`, each once, in order.
    pub fn get(&self, key: &K) -> impl Iterator<Item = &T> + use<'_, K, T> {
        let (one, many) = match self.0.get(key) {
            Some(Group::One(member)) => (Some(member), None),
            Some(Group::Many(bag, _)) => (None, Some(bag.iter())),
            None => (None, None),
        };
        one.into_iter().chain(many.into_iter().flatten())
    }

    /// Brings the last member of each of `keys` into the cache, with all that leads to it. See [`DenseMap::read_ahead`].
    pub fn read_ahead<'a>(
        &'a self,
        keys: impl Iterator<Item = &'a K>,
        touch: impl Fn(&T) -> usize,
    ) {
        self.0.read_ahead(keys, |(_, group)| match group {
            Group::One(member) => touch(member),
            Group::Many(bag, _) => bag.0.last().map_or(0, |(member, _)| touch(member)),
        });
    }

    /// How many members `key` has.
    pub fn count(&self, key: &K) -> u64 {
        match self.0.get(key) {
            Some(Group::One(_)) => 1,
            Some(Group::Many(_, len)) => (*len).into(),
            None => 0,
        }
    }

    /// Every member, with its key.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &T)> {
        self.0.keys().flat_map(|key| self.get(key).map(move |member| (key, member)))
    }
}

impl<T: Ord + Clone> Bag<T> {
    /// Counts a change, and says whether `member` came or went by it.
    pub fn apply(&mut self, member: &T, sign: Sign) -> bool {
        self.apply_beside(member.clone(), sign, |_| ()).is_some()
    }

    /// Counts a change. If `member` came or went by it, asks `look` about the members beside it.
    pub fn apply_beside<R>(
        &mut self,
        member: T,
        sign: Sign,
        look: impl FnOnce([Option<&T>; 2]) -> R,
    ) -> Option<R> {
        let mut seen = None;
        self.0.alter(member, |before, beside| {
            assert!(before.is_some() || sign == Sign::Added, "removed before added");
            let after = sign.applied_to(before.copied().unwrap_or(0));
            seen = (before.is_none() || after == 0).then(|| look(beside));
            (after > 0).then_some(after)
        });
        seen
    }

    /// The members, each once, in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> {
        self.0.iter().map(|(member, _)| member)
    }

    /// The members that are not less than `start`, each once, in order.
    pub fn starting_at(&self, start: &T) -> impl Iterator<Item = &T> + use<'_, T> {
        self.0.starting_at(start).map(|(member, _)| member)
    }
}

impl<K, T> Default for Index<K, T> {
    fn default() -> Self {
        Self(DenseMap::default())
    }
}

impl<T> Default for Bag<T> {
    fn default() -> Self {
        Self(PackedMap::new())
    }
}
