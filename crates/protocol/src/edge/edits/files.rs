//! The SQL files that devices [relay](crate::relay). Without them an edge can neither read the edits nor derive the views.
//!
//! An edge's files are encrypted together, as if they were one more edit. Its dot is their hash,
//! under an actor of its own. So a device carries them once, and needs to know nothing of them.
//!
//! Invariant: files that are settled wrongly, or too large to carry, cost only a sync that is not current.
//! Cost: none once every edge has the files. Until then, a device is given them once.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftwood_lattice::{Actor, Dot, DotRun, DotSet, Lattice};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    OpenError, RelayKeys, Storage, VersionId, Versions,
    edge::{
        amendments::Amendments,
        tuning::{ROUND_MS, SILENCE_MS},
    },
    relay::EncryptedEdit,
    storage::Space,
    stored,
};

const ACTOR: Actor = Actor(u64::MAX);
/// The first byte of what is encrypted, since encryption does not vouch for its dots. An edit
/// begins with [`stored`]'s tag.
const IS_FILES: u8 = 2;
/// A link may have been cut this many rounds before it counts as silent.
const SILENCE_ROUNDS: usize = (SILENCE_MS / ROUND_MS) as usize + 1;

#[derive(Serialize, Deserialize)]
pub(in crate::edge) struct RelayedFiles {
    pub versions: Versions,
    /// The latest that their edge knew to be on a second disk.
    pub safe: VersionId,
}

#[derive(Default)]
pub(super) struct Files {
    /// The charter's digest and the safe version, when `plain` was made.
    made_from: (u64, VersionId),
    plain: Vec<u8>,
    name: u64,
    /// How many rounds they have been the same.
    rounds: usize,
    /// The name of those that every edge has.
    settled: Option<u64>,
    /// Whether every edge has these and no others, as of the last round.
    pub are_agreed: bool,
    /// The names of those that devices have handed over. To read them again would compile them again.
    taken: BTreeSet<u64>,
}

fn key() -> Vec<u8> {
    Space::Edge.key(&[b"settled files"])
}

/// Those of `dots` that name files, and no edit.
pub(super) fn among(dots: &DotSet) -> DotSet {
    dots.intersection(&DotSet::from_iter([DotRun { actor: ACTOR, first: 1, last: u64::MAX }]))
}

fn name(plain: &[u8]) -> u64 {
    (xxh3_64(plain) >> 1) + 1
}

impl Files {
    pub fn open(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let settled = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        let settled = settled.map_err(|_| OpenError::Damaged("settled files"))?;
        Ok(Self { settled, ..Self::default() })
    }

    /// Takes note of the edge's files, which may have changed.
    pub fn follow(&mut self, Amendments { charter, digest, safe_version, .. }: &Amendments) {
        let safe = safe_version.id();
        if std::mem::replace(&mut self.made_from, (*digest, safe)) == (*digest, safe) {
            return;
        }
        let files = RelayedFiles { versions: charter.versions.clone(), safe };
        let plain = [&[IS_FILES][..], &stored::encode(&files)].concat();
        if plain != self.plain {
            (self.name, self.plain, self.rounds, self.are_agreed) = (name(&plain), plain, 0, false);
        }
        // Every edge starts with the first file.
        if charter.versions.current().is_some_and(|it| it.number == 1) {
            self.settled = Some(self.name);
        }
    }

    /// `span` is how many [calm](super::unsettled) rounds take a change to every edge.
    pub fn on_round(&mut self, calm: u8, span: usize, disk: &mut dyn Storage) {
        self.rounds = self.rounds.saturating_add(1);
        self.are_agreed = usize::from(calm) >= span && self.rounds >= span + SILENCE_ROUNDS;
        if self.are_agreed && self.settled.replace(self.name) != Some(self.name) {
            disk.put(&key(), &stored::encode(&self.name));
        }
    }

    /// Whether some edge may lack the files, and they exceed `bytes_max`.
    pub fn overflow(&self, bytes_max: usize) -> bool {
        self.settled != Some(self.name) && self.plain.len() > bytes_max
    }

    pub fn dots(&self) -> DotSet {
        DotSet::from_iter([Dot { actor: ACTOR, seq: self.name }])
    }

    /// Those of the `carried` files that this edge may lack.
    pub fn wanted(&self, carried: &DotSet) -> DotSet {
        among(carried).difference(&self.dots())
    }

    /// Those of the `carried` files that every edge has.
    pub fn settled(&self, carried: &DotSet) -> DotSet {
        if self.are_agreed { among(carried) } else { DotSet::new() }
    }

    /// The files, unless every edge has them, or the device, or they exceed `bytes_max`.
    pub fn encrypt(
        &self,
        carried: &DotSet,
        bytes_max: usize,
        keys: &RelayKeys,
        restoration: u64,
    ) -> Option<Bytes> {
        let is_due = self.settled != Some(self.name)
            && self.plain.len() <= bytes_max
            && !carried.covers(&self.dots());
        is_due.then(|| keys.encrypt(restoration, &self.dots(), &self.plain))?
    }

    /// The files among the `encrypted` edits that no device has handed over before.
    pub fn decrypt(
        &mut self,
        encrypted: &[u8],
        keys: &RelayKeys,
        restoration: u64,
    ) -> Vec<RelayedFiles> {
        let files = EncryptedEdit::split(encrypted).filter(|(it, _)| !among(&it.dots).is_empty());
        let opened = files.filter_map(|(it, _)| keys.open(restoration, &it));
        let new = opened.filter(|plain| self.taken.insert(name(plain)));
        new.filter_map(|plain| stored::decode_padded(plain.strip_prefix(&[IS_FILES])?).ok())
            .collect()
    }
}
