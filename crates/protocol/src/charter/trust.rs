//! Whom the cluster believes: which keys sign tokens, which certificates link, and who is revoked.
//!
//! Nothing here is secret, and the core reads none of it. Each list has a floor that only rises, and
//! drops what lies below it. So nothing that was dropped comes back, and no list grows for ever.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::Lattice;
use serde::{Deserialize, Serialize};

use crate::EdgeId;

/// The keys and certificates that are good. A cluster's file has these too, for an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Keys {
    /// The public keys that check tokens, each after the number of those that came before it.
    tokens: BTreeSet<(u32, String)>,
    /// The least of them that is still good. So the greatest is never dropped.
    token_floor: (u32, String),
    /// The generation that new certificates are given.
    pub generation: u32,
    /// The oldest generation of certificate that may link.
    pub generation_floor: u32,
    /// Retired edges that may not link any more, even to hand over.
    pub expelled: BTreeSet<EdgeId>,
}

/// The subjects whose tokens are refused.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Revocations {
    /// For each, until when it must be remembered, and how often it has been revoked or let back in.
    subjects: BTreeMap<String, (u64, u32)>,
    /// The time of the latest change, in seconds since 1970.
    floor_s: u64,
}

impl Keys {
    /// The keys that check tokens, the newest first.
    pub fn token_keys(&self) -> impl Iterator<Item = &str> {
        self.tokens.iter().rev().map(|(_, key)| key.as_str())
    }

    /// Accepts tokens that `key` signs too.
    pub fn add_token_key(&mut self, key: &str) {
        if !self.token_keys().any(|known| known == key) {
            let number = self.tokens.last().map_or(0, |(number, _)| number.saturating_add(1));
            self.tokens.insert((number, key.to_owned()));
        }
    }

    /// Drops the keys that came before `key`, and says how many they were.
    pub fn drop_token_keys_before(&mut self, key: &str) -> usize {
        let (count, floor) = (self.tokens.len(), self.tokens.iter().find(|it| it.1 == key));
        self.merge(&Self { token_floor: floor.cloned().unwrap_or_default(), ..Self::default() });
        count - self.tokens.len()
    }
}

impl Lattice for Keys {
    fn merge(&mut self, other: &Self) -> bool {
        let token_floor = (&self.token_floor).max(&other.token_floor).clone();
        let tokens = self.tokens.union(&other.tokens).filter(|&key| *key >= token_floor);
        let merged = Self {
            tokens: tokens.cloned().collect(),
            token_floor,
            generation: self.generation.max(other.generation),
            generation_floor: self.generation_floor.max(other.generation_floor),
            expelled: &self.expelled | &other.expelled,
        };
        std::mem::replace(self, merged) != *self
    }
}

impl Revocations {
    /// Whether the tokens of `subject` are refused.
    pub fn contains(&self, subject: &str) -> bool {
        self.subjects.get(subject).is_some_and(|(_, turns)| turns % 2 == 1)
    }

    /// Each revoked subject, and until when at least.
    pub fn iter(&self) -> impl Iterator<Item = (&str, u64)> {
        let revoked = self.subjects.iter().filter(|(subject, _)| self.contains(subject));
        revoked.map(|(subject, &(until_s, _))| (subject.as_str(), until_s))
    }

    /// Refuses `subject` until at least `until_s`, by when all its tokens should have expired.
    pub fn revoke(&mut self, subject: &str, until_s: u64) {
        let (kept_until_s, turns) = self.subjects.entry(subject.to_owned()).or_default();
        (*kept_until_s, *turns) = (until_s.max(*kept_until_s), *turns | 1);
    }

    /// Lets `subject` back in.
    pub fn readmit(&mut self, subject: &str) {
        if let Some((_, turns)) = self.subjects.get_mut(subject) {
            *turns = turns.saturating_add(*turns % 2);
        }
    }

    /// Forgets the subjects whose time was up by `now_s`.
    pub fn forget_expired(&mut self, now_s: u64) {
        self.merge(&Self { floor_s: now_s, ..Self::default() });
    }
}

impl Lattice for Revocations {
    fn merge(&mut self, other: &Self) -> bool {
        let mut has_changed = self.floor_s < other.floor_s;
        self.floor_s = self.floor_s.max(other.floor_s);
        for (subject, &theirs) in other.subjects.iter().filter(|it| it.1.0 > self.floor_s) {
            if self.subjects.get(subject).is_none_or(|&mine| mine < theirs) {
                self.subjects.insert(subject.clone(), theirs);
                has_changed = true;
            }
        }
        self.subjects.retain(|_, &mut (until_s, _)| until_s > self.floor_s);
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use driftwood_lattice::laws;

    use super::*;

    fn after<T: Clone>(before: &T, change: impl FnOnce(&mut T)) -> T {
        let mut changed = before.clone();
        change(&mut changed);
        changed
    }

    #[test]
    fn a_revocation_is_undone_redone_and_at_last_forgotten_whatever_old_copies_say() {
        let revoked = after(&Revocations::default(), |it| it.revoke("phone", 100));
        let undone = after(&revoked, |it| it.readmit("phone"));
        let redone = after(&undone, |it| it.revoke("phone", 90));
        let forgotten = after(&redone, |it| it.forget_expired(100));
        let apart = after(&revoked, |it| it.revoke("phone", 200));
        assert!(!undone.joined(&revoked).contains("phone"));
        assert!(redone.joined(&undone).contains("phone"));
        assert!(forgotten.joined(&revoked).subjects.is_empty());
        laws::check(&[revoked, undone, redone, forgotten, apart]).unwrap();
    }

    #[test]
    fn two_rotations_apart_leave_a_key_and_bring_no_dropped_one_back() {
        let first = after(&Keys::default(), |it| it.add_token_key("first"));
        let [left, right] = ["left", "right"].map(|key| {
            after(&first, |it| {
                it.add_token_key(key);
                assert_eq!(it.drop_token_keys_before(key), 1);
            })
        });
        assert!(Keys::join_all([&first, &left, &right]).token_keys().eq(["right"]));
        laws::check(&[first, left, right]).unwrap();
    }
}
