//! Taking a commit's room in the database's file, before the log takes the commit.
//!
//! SQLite grows that file only when it folds the log in. If the disk has filled by then, the log can never
//! start again, and no commit fits: not even one that deletes.
//!
//! Invariant: the file is long enough for all that is committed. SQLite ignores what lies beyond its last page.
//! Cost: each new page is written once more, with no sync.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use crate::StoreError;
use crate::database::{Database, FILE_NAME};

/// The database's file. To close it would release SQLite's locks, so it must outlive the connection.
pub(crate) struct Room {
    path: PathBuf,
    file: File,
}

impl Room {
    pub(crate) fn open(folder: &Path) -> Result<Self, StoreError> {
        let path = folder.join(FILE_NAME);
        let file = File::options().write(true).open(&path).map_err(StoreError::at(&path))?;
        Ok(Self { path, file })
    }

    /// Commits the open transaction. If that does not fit, the file is as long as it was.
    pub(crate) fn commit(&self, database: &Database) -> Result<(), StoreError> {
        let length = (&self.file).seek(SeekFrom::End(0)).map_err(StoreError::at(&self.path))?;
        let mut zeros = io::repeat(0).take(database.bytes()?.saturating_sub(length));
        let grown = io::copy(&mut zeros, &mut &self.file).map_err(StoreError::at(&self.path));
        let outcome = grown.and_then(|_| database.commit());
        if matches!(outcome, Err(StoreError::Full)) {
            _ = self.file.set_len(length);
        }
        outcome
    }
}
