//! The entries that IndexedDB has, with the changes that it has still to take.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use driftwood_device::ErrorKind;
use driftwood_protocol::{MemoryStorage, STORAGE_VERSION, Storage};
use serde_json::json;

use super::host;
use crate::values::{push_field, take_field};

/// Why a browser's storage has failed.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error("this site's storage is full, so the write was not saved; free some and try again")]
    Full,
    #[error("another page has used this device meanwhile, so nothing was saved; try again")]
    Overtaken,
    #[error(
        "a newer version of Driftwood has written this device (storage version {0}; this one reads up \
         to {STORAGE_VERSION}); it is intact, so keep it and load the newer page"
    )]
    Newer(u32),
    #[error("the stored {0} is damaged; try again, which keeps what is sound")]
    Damaged(&'static str),
    #[error("IndexedDB has failed ({0}); try again")]
    Failed(String),
}

impl driftwood_device::DiskError for DiskError {
    fn full() -> Self {
        Self::Full
    }

    fn kind(&self) -> ErrorKind {
        match self {
            Self::Full => ErrorKind::DiskFull,
            Self::Overtaken => ErrorKind::Locked,
            Self::Newer(_) => ErrorKind::NewerFolder,
            Self::Damaged(_) | Self::Failed(_) => ErrorKind::Storage,
        }
    }
}

#[derive(Default)]
pub struct Disk {
    entries: MemoryStorage,
    /// What each key that this transaction has changed held before it.
    undo: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// The keys that earlier transactions have changed, and found no room for.
    held: BTreeSet<Vec<u8>>,
    damage: Option<&'static str>,
}

impl Disk {
    /// From a field for each key and each value.
    pub fn decode(mut bytes: &[u8]) -> Self {
        let entry = || Some((take_field(&mut bytes)?.into(), take_field(&mut bytes)?.into()));
        Self { entries: MemoryStorage(std::iter::from_fn(entry).collect()), ..Self::default() }
    }

    pub fn entries(&self) -> &MemoryStorage {
        &self.entries
    }

    pub fn has_changed(&self) -> bool {
        !self.undo.is_empty()
    }

    /// Has IndexedDB take this transaction and those that are held, durably. After a failure, call
    /// [`Self::hold`] or [`Self::roll_back`].
    pub async fn commit(&mut self, bytes_max: Option<u64>) -> Result<(), DiskError> {
        if let Some(what) = self.damage.take() {
            return Err(DiskError::Damaged(what));
        }
        if !self.has_changed() {
            return Ok(());
        }
        if bytes_max.is_some_and(|max| self.grows() && self.bytes() > max) {
            return Err(DiskError::Full);
        }
        let keys = self.held.iter().chain(self.undo.keys());
        let (puts, deletes): (Vec<_>, Vec<_>) =
            keys.partition(|&it| self.entries.0.contains_key(it));
        let mut fields = Vec::new();
        deletes.iter().for_each(|key| push_field(&mut fields, key));
        for key in puts {
            push_field(&mut fields, key);
            push_field(&mut fields, &self.entries.0[key]);
        }
        let request =
            json!({ "do": "commit", "deletes": deletes.len(), "version": STORAGE_VERSION });
        let (reply, _) = host::ask(request, &fields).await;
        match (reply["failure"].as_str(), reply.as_str()) {
            (None, Some("saved")) => {
                (self.undo, self.held) = Default::default();
                Ok(())
            }
            (None, Some("full")) => Err(DiskError::Full),
            (None, _) => Err(DiskError::Overtaken),
            (Some(cause), _) => Err(DiskError::Failed(cause.into())),
        }
    }

    /// Keeps the transaction for the next commit.
    pub fn hold(&mut self) {
        self.held.extend(take(&mut self.undo).into_keys());
    }

    pub fn roll_back(&mut self) {
        self.damage = None;
        for (key, before) in take(&mut self.undo) {
            match before {
                Some(value) => self.entries.0.insert(key, value),
                None => self.entries.0.remove(&key),
            };
        }
    }

    fn bytes(&self) -> u64 {
        self.entries.0.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }

    fn grows(&self) -> bool {
        let size = |key: &[u8], value: Option<&Vec<u8>>| value.map_or(0, |it| key.len() + it.len());
        let before: usize = self.undo.iter().map(|(key, it)| size(key, it.as_ref())).sum();
        self.undo.keys().map(|key| size(key, self.entries.0.get(key))).sum::<usize>() > before
    }
}

impl Storage for Disk {
    fn get(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        self.entries.get(key)
    }

    fn scan(&mut self, prefix: &[u8], visit: &mut dyn FnMut(&[u8], &[u8])) {
        self.entries.scan(prefix, visit);
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        let before = self.entries.0.insert(key.into(), value.into());
        if before.as_deref() != Some(value) {
            self.undo.entry(key.into()).or_insert(before);
        }
    }

    fn delete(&mut self, key: &[u8]) {
        if let Some(before) = self.entries.0.remove(key) {
            self.undo.entry(key.into()).or_insert(Some(before));
        }
    }

    fn delete_prefix(&mut self, prefix: &[u8]) {
        let mut keys = Vec::new();
        self.scan(prefix, &mut |key, _| keys.push(key.to_vec()));
        keys.iter().for_each(|key| self.delete(key));
    }

    fn report_damage(&mut self, what: &'static str) {
        self.damage = Some(what);
    }
}
