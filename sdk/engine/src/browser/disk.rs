//! The entries that IndexedDB has, with the changes that it has still to take.
//!
//! Invariant: each value is stored with its checksum, and those add up to the sum in the head, as in a native
//! folder. So no entry that is damaged, missing or old passes for sound. Storage version 11 had neither. Its
//! *bare* entries are in the sum from the first commit on, and get their checksums as there is room.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use driftwood_device::{ErrorKind, checksum};
use driftwood_protocol::{MemoryStorage, STORAGE_VERSION, Storage};
use serde_json::{Value as Json, json};

use super::host;
use crate::values::{push_field, take_field};

/// The first storage version whose entries have checksums.
const CHECKED_VERSION: u32 = 12;
/// About so many bytes of bare entries are rewritten in one commit.
const REWRITE_BYTES: usize = 4 << 20;

/// Why a browser's storage has failed.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error("this site's storage is full, so the write was not saved; free some and try again")]
    Full,
    #[error("another page has used this device meanwhile, so nothing was saved; try again")]
    Overtaken,
    #[error("another page is frozen while it uses this device, so nothing was done; try again")]
    Blocked,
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
            Self::Overtaken | Self::Blocked => ErrorKind::Locked,
            Self::Newer(_) => ErrorKind::NewerFolder,
            Self::Damaged(_) | Self::Failed(_) => ErrorKind::Storage,
        }
    }
}

impl DiskError {
    /// Has JavaScript do something with IndexedDB.
    pub async fn ask(request: Json, bytes: &[u8]) -> Result<(Json, Vec<u8>), Self> {
        let (reply, bytes) = host::ask(request, bytes).await;
        match (reply["failure"].as_str(), reply.as_str()) {
            (Some(cause), _) => Err(Self::Failed(cause.into())),
            (_, Some("full")) => Err(Self::Full),
            (_, Some("overtaken")) => Err(Self::Overtaken),
            (_, Some("blocked")) => Err(Self::Blocked),
            _ => Ok((reply, bytes)),
        }
    }
}

#[derive(Default)]
pub struct Disk {
    /// A damaged one has an empty value.
    entries: MemoryStorage,
    /// The storage version of the entries.
    pub version: u32,
    /// Some entry is damaged or missing, which the next load must mend.
    pub is_damaged: bool,
    /// Of the entries' checksums.
    sum: u64,
    /// The keys of the entries that IndexedDB has without a checksum.
    bare: BTreeSet<Vec<u8>>,
    /// What each key that this transaction has changed held before it.
    undo: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// The keys that earlier transactions have changed, and found no room for.
    held: BTreeSet<Vec<u8>>,
    /// The next commit first empties IndexedDB.
    is_replaced: bool,
    /// What this transaction could not read.
    damage: Option<&'static str>,
}

impl Disk {
    /// Reads and checks every entry under this `head`, which an empty store lacks.
    pub async fn read(head: &Json) -> Result<Self, DiskError> {
        let mut disk = Self::default();
        loop {
            let (page, fields) = DiskError::ask(json!({ "do": "page" }), &[]).await?;
            let mut fields = &fields[..];
            for form in page["forms"].as_array().into_iter().flatten() {
                let [key, stored] = [(); 2].map(|()| take_field(&mut fields).unwrap_or_default());
                disk.admit(key, stored, form == "bare");
            }
            if page["isLast"] == true {
                break;
            }
        }
        let version = head["version"].as_u64().and_then(|it| it.try_into().ok());
        let is_checked = head["sum"].is_string() || disk.bare.len() < disk.entries.0.len();
        let least = if head["sum"].is_string() { CHECKED_VERSION } else { 0 };
        let is_old = !is_checked && !disk.bare.is_empty();
        disk.version = version
            .unwrap_or(if is_old { CHECKED_VERSION - 1 } else { STORAGE_VERSION })
            .max(least);
        disk.is_damaged |= match version {
            Some(_) => is_checked && head["sum"].as_str() != Some(&disk.sum.to_string()),
            None => !disk.entries.0.is_empty(),
        };
        Ok(disk)
    }

    /// An entry that cannot be read comes as an empty one that is not bare.
    fn admit(&mut self, key: &[u8], stored: &[u8], is_bare: bool) {
        let value = if is_bare { Some(stored) } else { checksum::verify(key, stored) };
        self.is_damaged |= value.is_none();
        self.bare.extend(is_bare.then(|| key.to_vec()));
        self.set(key.into(), Some(value.unwrap_or_default().into()));
    }

    /// Has the next commit leave only `entries`, of the present version.
    pub fn replace(&mut self, entries: MemoryStorage) {
        let summands = entries.0.iter().map(|(key, value)| checksum::summand(key, value));
        let (sum, held) =
            (summands.fold(0, u64::wrapping_add), entries.0.keys().cloned().collect());
        let (version, is_replaced) = (STORAGE_VERSION, true);
        *self = Self { entries, version, sum, held, is_replaced, ..Self::default() };
    }

    /// Gives the bare entries their checksums. What finds no room waits for the next load.
    pub async fn rewrite_bare(&mut self) {
        while !self.bare.is_empty() {
            let mut bytes = 0;
            for key in &self.bare {
                let value = self.entries.0.get(key).cloned();
                bytes += key.len() + value.as_ref().map_or(0, Vec::len);
                self.undo.insert(key.clone(), value);
                if bytes >= REWRITE_BYTES {
                    break;
                }
            }
            if self.commit(None).await.is_err() {
                return self.roll_back();
            }
        }
    }

    pub fn entries(&self) -> &MemoryStorage {
        &self.entries
    }

    /// A key that has got its value back has not changed. So a load that alters nothing commits nothing.
    fn has_changed(&self) -> bool {
        let differs = |(key, before): (_, &Option<_>)| self.entries.0.get(key) != before.as_ref();
        self.undo.iter().any(|it| self.bare.contains(it.0) || differs(it))
    }

    /// Has IndexedDB take this transaction and those that are held, durably. After a failure, call
    /// [`Self::hold`] or [`Self::roll_back`].
    pub async fn commit(&mut self, bytes_max: Option<u64>) -> Result<(), DiskError> {
        if let Some(what) = self.damage.take() {
            self.is_damaged = true;
            return Err(DiskError::Damaged(what));
        }
        if !self.has_changed() && !self.is_replaced {
            self.undo.clear();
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
            push_field(&mut fields, &checksum::append(key, &self.entries.0[key]));
        }
        let request = json!({
            "do": "commit",
            "clears": self.is_replaced,
            "deletes": deletes.len(),
            "version": STORAGE_VERSION,
            "sum": self.sum.to_string(),
        });
        DiskError::ask(request, &fields).await?;
        for key in take(&mut self.held).into_iter().chain(take(&mut self.undo).into_keys()) {
            self.bare.remove(&key);
        }
        self.is_replaced = false;
        Ok(())
    }

    /// Keeps the transaction for the next commit.
    pub fn hold(&mut self) {
        self.held.extend(take(&mut self.undo).into_keys());
    }

    pub fn roll_back(&mut self) {
        self.damage = None;
        for (key, before) in take(&mut self.undo) {
            self.set(key, before);
        }
    }

    /// Returns the value before.
    fn set(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) -> Option<Vec<u8>> {
        let summand =
            |value: &Option<Vec<u8>>| value.as_ref().map_or(0, |it| checksum::summand(&key, it));
        let before = self.entries.0.remove(&key);
        self.sum = self.sum.wrapping_sub(summand(&before)).wrapping_add(summand(&value));
        self.entries.0.extend(value.map(|value| (key, value)));
        before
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
        let before = self.set(key.into(), Some(value.into()));
        if before.as_deref() != Some(value) {
            self.undo.entry(key.into()).or_insert(before);
        }
    }

    fn delete(&mut self, key: &[u8]) {
        if let Some(before) = self.set(key.into(), None) {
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
