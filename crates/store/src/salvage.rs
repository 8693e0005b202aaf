//! Starting again from what is left of a damaged folder. Only a device does: an edge has its mates.

use std::fs;
use std::path::Path;

use driftwood_protocol::MemoryStorage;

use crate::database::{Database, FILE_NAME};
use crate::lock::{self, LockedFile};
use crate::{StoreError, folder, log};

/// A damaged folder, locked.
pub struct Wreck<'a> {
    folder: &'a Path,
    _lock: LockedFile,
}

impl<'a> Wreck<'a> {
    /// Locks `folder`, which no store may have open.
    pub fn open(folder: &'a Path) -> Result<Self, StoreError> {
        Ok(Self { folder, _lock: lock::folder(folder)? })
    }

    /// After [`StoreError::DamagedLog`], gives up the commits that the damage has cut off.
    pub fn cut_log(self) -> Result<(), StoreError> {
        log::cut(self.folder)
    }

    /// The storage version, and every entry that can be found. A damaged one has an empty value, and its
    /// key may be wrong.
    pub fn read(&self) -> Result<(u32, MemoryStorage), StoreError> {
        if log::tail(self.folder, &[])?.has_synced_commit {
            return Err(StoreError::DamagedLog);
        }
        let (database, mut entries) = (Database::connect(self.folder)?, MemoryStorage::default());
        database.rescue(&mut entries.0)?;
        Ok((database.version()?, entries))
    }

    /// Puts a new database with these `entries` in the place of the old, in one step. No witness vouches for it.
    pub fn replace(self, entries: &MemoryStorage) -> Result<(), StoreError> {
        // Closing has folded the log in, unless the disk is full. It must never meet the new database.
        if log::path(self.folder).exists() {
            return Err(StoreError::Full);
        }
        let beside = self.folder.join("salvaged");
        _ = fs::remove_dir_all(&beside);
        fs::create_dir(&beside).map_err(StoreError::at(&beside))?;
        let database = Database::open(&beside)?;
        database.begin()?;
        for (key, value) in entries.0.iter().filter(|(key, _)| !key.is_empty()) {
            database.put(key, value)?;
        }
        database.commit()?;
        database.empty_log()?;
        drop(database);
        let moved = fs::rename(beside.join(FILE_NAME), self.folder.join(FILE_NAME));
        moved.and_then(|()| folder::sync(self.folder)).map_err(StoreError::at(self.folder))?;
        _ = fs::remove_dir_all(&beside);
        Ok(())
    }
}
