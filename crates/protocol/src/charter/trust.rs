//! Whom the cluster believes: which keys sign tokens, which certificates link, and who is revoked.
//!
//! Nothing here is secret, and the core only passes it on. Each list has a floor that only rises, and
//! drops what lies below it. So nothing that was dropped comes back, and no list grows for ever.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::Lattice;
use serde::{Deserialize, Serialize};

use crate::EdgeId;

/// The keys and certificates that are good. A cluster's file has these too, for an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Keys {
    /// The public keys that check tokens, each after a number that orders them.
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

/// Which seal keys and which CA are the present ones. Edges hold the keys, and this their fingerprints.
///
/// Each fingerprint comes after the number of those before it. A key that no rotation has named
/// counts as older than all that are named.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Secrets {
    /// The seal keys that open.
    seal_keys: BTreeSet<(u32, String)>,
    /// The least of them that is still good.
    seal_floor: (u32, String),
    /// The one that seals. Later ones are still on their way to the edges.
    sealing: (u32, String),
    /// The CA.
    authority: (u32, String),
}

/// The subjects whose tokens are refused.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Revocations {
    /// For each, until when it must be remembered, and how often it has been revoked or let back in.
    subjects: BTreeMap<String, (u64, u32)>,
    /// Subjects whose time was up by then are forgotten. In seconds since 1970.
    floor_s: u64,
}

impl Keys {
    /// The keys that check tokens, the newest first.
    pub fn token_keys(&self) -> impl Iterator<Item = &str> {
        self.tokens.iter().rev().map(|(_, key)| key.as_str())
    }

    /// Accepts tokens that `key` signs too.
    pub fn add_token_key(&mut self, key: &str) {
        self.add_token_key_from(0, key);
    }

    /// The same, under a number of at least `least`.
    pub(super) fn add_token_key_from(&mut self, least: u32, key: &str) {
        if !self.token_keys().any(|known| known == key) {
            let number = self.tokens.last().map_or(0, |(number, _)| number.saturating_add(1));
            self.tokens.insert((number.max(least), key.to_owned()));
        }
    }

    /// Drops the keys that came before `key`, and says how many they were.
    pub fn drop_token_keys_before(&mut self, key: &str) -> usize {
        let (count, floor) = (self.tokens.len(), self.tokens.iter().find(|it| it.1 == key));
        self.merge(&Self { token_floor: floor.cloned().unwrap_or_default(), ..Self::default() });
        count - self.tokens.len()
    }

    /// What outlasts a restore. Restored edges may have the backup's seats and certificates.
    pub(super) fn lasting(&self) -> Self {
        Self { generation_floor: 0, expelled: BTreeSet::new(), ..self.clone() }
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

impl Secrets {
    /// Whether no seal key or CA has been rotated.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The seal keys that a rotation has named and none has dropped, the newest first.
    pub fn seal_keys(&self) -> impl Iterator<Item = &str> {
        self.seal_keys.iter().rev().map(|(_, key)| key.as_str())
    }

    /// Those of them that may have sealed something.
    pub fn used_seal_keys(&self) -> impl Iterator<Item = &str> {
        self.seal_keys.iter().filter(|&it| *it <= self.sealing).map(|(_, key)| key.as_str())
    }

    /// The key that seals, if a rotation has named one.
    pub fn sealing_key(&self) -> Option<&str> {
        Some(self.sealing.1.as_str()).filter(|key| !key.is_empty())
    }

    /// `None` if `key` must not open. Otherwise, of the keys that an edge holds, the least seals.
    pub fn seal_rank(&self, key: &str) -> Option<usize> {
        match self.seal_keys.iter().rev().enumerate().find(|(_, it)| it.1 == key) {
            Some((place, named)) => Some(if *named <= self.sealing { place } else { usize::MAX }),
            None => self.seal_floor.1.is_empty().then_some(self.seal_keys.len()),
        }
    }

    /// Whether a key that once sealed no longer opens.
    pub fn has_dropped_a_seal_key(&self) -> bool {
        !self.seal_floor.1.is_empty()
    }

    /// Lets `key` open.
    pub fn add_seal_key(&mut self, key: &str) {
        if !self.seal_keys().any(|known| known == key) {
            let number = self.seal_keys.last().map_or(0, |(number, _)| *number).saturating_add(1);
            self.seal_keys.insert((number, key.to_owned()));
        }
    }

    /// Has `key` seal, unless a later one does.
    pub fn seal_with(&mut self, key: &str) {
        let sealing = self.seal_keys.iter().find(|it| it.1 == key).cloned().unwrap_or_default();
        self.merge(&Self { sealing, ..Self::default() });
    }

    /// Drops the keys that came before the one that seals.
    pub fn drop_old_seal_keys(&mut self) {
        self.merge(&Self { seal_floor: self.sealing.clone(), ..Self::default() });
    }

    /// The CA, if a rotation has named one.
    pub fn authority(&self) -> Option<&str> {
        Some(self.authority.1.as_str()).filter(|key| !key.is_empty())
    }

    /// Makes `key` the CA.
    pub fn set_authority(&mut self, key: &str) {
        if self.authority() != Some(key) {
            self.authority = (self.authority.0.saturating_add(1), key.to_owned());
        }
    }
}

impl Lattice for Secrets {
    fn merge(&mut self, other: &Self) -> bool {
        let seal_floor = (&self.seal_floor).max(&other.seal_floor).clone();
        let seal_keys = self.seal_keys.union(&other.seal_keys).filter(|&key| *key >= seal_floor);
        let merged = Self {
            seal_keys: seal_keys.cloned().collect(),
            seal_floor,
            sealing: (&self.sealing).max(&other.sealing).clone(),
            authority: (&self.authority).max(&other.authority).clone(),
        };
        std::mem::replace(self, merged) != *self
    }
}

impl Revocations {
    /// No subject can be revoked until this time or an earlier one.
    pub fn floor_s(&self) -> u64 {
        self.floor_s
    }

    /// The same subjects over another floor, which may be lower.
    pub(super) fn with_floor(&self, floor_s: u64) -> Self {
        Self { subjects: self.subjects.clone(), floor_s }
    }

    /// Without the subjects that were let back in.
    pub(super) fn refusals(&self) -> Self {
        let mut refusals = self.clone();
        refusals.subjects.retain(|subject, _| self.contains(subject));
        refusals
    }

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
        let ends = self.subjects.values().map(|&(until_s, _)| until_s);
        let floor_s = ends.filter(|&until_s| until_s <= now_s).max().unwrap_or(0);
        self.merge(&Self { floor_s, ..Self::default() });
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
    fn a_seal_key_opens_then_seals_and_once_dropped_never_comes_back() {
        let added = after(&Secrets::default(), |it| it.add_seal_key("new"));
        let sealing = after(&added, |it| it.seal_with("new"));
        let finished = after(&sealing, Secrets::drop_old_seal_keys);
        let rival = after(&Secrets::default(), |it| it.add_seal_key("another"));
        assert!(added.seal_rank("first") < added.seal_rank("new"));
        assert!(sealing.seal_rank("new") < sealing.seal_rank("first"));
        let all = [added, sealing, finished, after(&rival, |it| it.set_authority("ca"))];
        let ranks = ["first", "another", "new"].map(|key| Secrets::join_all(&all).seal_rank(key));
        assert_eq!(ranks, [None, None, Some(0)]);
        laws::check(&all).unwrap();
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
