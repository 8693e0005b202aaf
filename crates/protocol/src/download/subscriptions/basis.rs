//! What a device has gathered of one relation's [basis](crate::basis): on disk only, a record for each excerpt.
//!
//! Invariant: once pruned, each excerpt has a row under a held derivation, and a live dot that no later one has.

use bytes::Bytes;
use driftwood_flow::RelationId;
use driftwood_lattice::{DotSet, Lattice};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Storage, VersionId,
    basis::EncryptedFile,
    relay::EncryptedEdit,
    storage::{Space, require},
    stored,
};

const BASIS: &[u8] = &[12];
const HEAD: &[u8] = &[0];
const FILE: &[u8] = &[1];
const EXCERPTS: &[u8] = &[2];

/// The records of this relation.
#[derive(Clone, Copy)]
pub(super) struct Basis(pub RelationId);

/// It is there if any other record is.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Head {
    /// See [`Overflow::key_id`](crate::Overflow::key_id).
    pub key_id: u64,
    /// The edits and the SQL file of the last download whose whole basis was gathered.
    pub whole_at: Option<(DotSet, VersionId)>,
}

pub(super) struct StoredExcerpt {
    number: u64,
    pub dots: DotSet,
    pub bytes: Bytes,
}

impl Basis {
    pub fn head(self, disk: &mut dyn Storage) -> Option<Head> {
        self.read(disk, HEAD)
    }

    pub fn set_head(self, disk: &mut dyn Storage, head: &Head) {
        disk.put(&self.key(&[HEAD]), &stored::encode(head));
    }

    pub fn file(self, disk: &mut dyn Storage) -> Option<EncryptedFile> {
        self.read(disk, FILE)
    }

    /// Oldest first.
    pub fn excerpts(self, disk: &mut dyn Storage) -> Vec<StoredExcerpt> {
        let mut excerpts = Vec::new();
        disk.scan(&self.key(&[EXCERPTS]), &mut |key, record| {
            let parts = key.last_chunk().zip(EncryptedEdit::split(record).next());
            excerpts.push(parts.map(|(&number, (EncryptedEdit { dots, .. }, bytes))| {
                let (number, bytes) = (u64::from_be_bytes(number), Bytes::copy_from_slice(bytes));
                StoredExcerpt { number, dots, bytes }
            }));
        });
        require(excerpts.into_iter().collect(), "basis of a view", disk).unwrap_or_default()
    }

    pub fn set_file(self, disk: &mut dyn Storage, file: &EncryptedFile) {
        disk.put(&self.key(&[FILE]), &stored::encode(file));
    }

    /// Says whether the `encrypted` excerpts have any dot that is new.
    pub fn add(self, disk: &mut dyn Storage, encrypted: &[u8]) -> bool {
        let stored = self.excerpts(disk);
        let first = stored.last().map_or(0, |last| last.number.saturating_add(1));
        let (mut dots, mut has_news) = (DotSet::join_all(stored.iter().map(|it| &it.dots)), false);
        for (number, (excerpt, bytes)) in (first..u64::MAX).zip(EncryptedEdit::split(encrypted)) {
            if dots.merge(&excerpt.dots) {
                disk.put(&self.key(&[EXCERPTS, &number.to_be_bytes()]), bytes);
                has_news = true;
            }
        }
        has_news
    }

    /// Drops the excerpts that say nothing more of the derivations whose dots are `listed`.
    pub fn prune(self, disk: &mut dyn Storage, listed: &DotSet, dead: &DotSet) {
        let mut needless = dead.clone();
        self.retain(disk, |dots| dots.intersects(listed) && needless.merge(dots));
    }

    /// Keeps the excerpts for whose dots `keeps` holds. It is asked of the latest first.
    pub fn retain(self, disk: &mut dyn Storage, mut keeps: impl FnMut(&DotSet) -> bool) {
        for StoredExcerpt { number, dots, .. } in self.excerpts(disk).into_iter().rev() {
            if !keeps(&dots) {
                disk.delete(&self.key(&[EXCERPTS, &number.to_be_bytes()]));
            }
        }
    }

    pub fn erase(self, disk: &mut dyn Storage) {
        disk.delete_prefix(&self.key(&[]));
    }

    fn read<T: DeserializeOwned>(self, disk: &mut dyn Storage, name: &[u8]) -> Option<T> {
        let record = disk.get(&self.key(&[name]))?;
        require(stored::decode(&record).ok(), "basis of a view", disk)
    }

    fn key(self, parts: &[&[u8]]) -> Vec<u8> {
        Space::Views.key(&[BASIS, &self.0.0.to_be_bytes(), &parts.concat()])
    }
}
