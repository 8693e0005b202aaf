//! Taking a commit's room in the database's file, before the log takes the commit.
//!
//! SQLite grows that file only when it folds the log in. If the disk has filled by then, the log can never
//! start again, and no commit fits: not even one that deletes.
//!
//! Invariant: the file is long enough for all that is committed. SQLite ignores what lies beyond its last page.
//! The log's file is kept too, since a full disk may not take even an empty one.
//! Cost: each new page is written once more, with no sync.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use crate::database::{Database, FILE_NAME};
use crate::{StoreError, log};

/// See <https://sqlite.org/fileformat.html#the_database_header>.
const HEADER_BYTES: usize = 100;

/// The database's file. To close it would release SQLite's locks, so it must outlive the connection.
pub(crate) struct Room {
    path: PathBuf,
    file: File,
    log: PathBuf,
}

impl Room {
    pub(crate) fn open(folder: &Path) -> Result<Self, StoreError> {
        let path = folder.join(FILE_NAME);
        let file =
            File::options().read(true).write(true).open(&path).map_err(StoreError::at(&path))?;
        Ok(Self { path, file, log: log::path(folder) })
    }

    /// How long the file is.
    pub(crate) fn length(&self) -> Result<u64, StoreError> {
        (&self.file).seek(SeekFrom::End(0)).map_err(StoreError::at(&self.path))
    }

    /// The headers of the database and of its log, or what can be read of them. Only this file can read the first.
    pub(crate) fn headers(&self) -> [Vec<u8>; 2] {
        let read = |mut file: &File, length| {
            let mut header = Vec::with_capacity(length);
            _ = file.rewind().and_then(|()| file.take(length as u64).read_to_end(&mut header));
            header
        };
        let of_log = File::open(&self.log).map(|log| read(&log, log::HEADER_BYTES));
        [read(&self.file, HEADER_BYTES), of_log.unwrap_or_default()]
    }

    /// Gives back what a checkpoint has added to a file of `length`, if it could not finish. The log still has
    /// those pages, and needs the room for a commit that deletes. Only an earlier release leaves such a log.
    pub(crate) fn undo_growth(&self, database: &Database, length: u64) -> Result<(), StoreError> {
        if (length..database.bytes()?).contains(&self.length()?) {
            self.file.set_len(length).map_err(StoreError::at(&self.path))?;
            // Or closing would take the room again.
            database.keep_log()?;
        }
        Ok(())
    }

    /// Commits the open transaction. If that does not fit, the file is as long as it was.
    pub(crate) fn commit(&self, database: &Database) -> Result<(), StoreError> {
        let length = self.length()?;
        let grown = match self.grow(database) {
            Err(StoreError::Full) => {
                _ = self.file.set_len(length);
                database.drop_free_pages().and_then(|()| self.grow(database))
            }
            grown => grown,
        };
        let outcome = grown.and_then(|()| database.commit());
        if matches!(outcome, Err(StoreError::Full)) {
            _ = self.file.set_len(length);
        }
        outcome
    }

    fn grow(&self, database: &Database) -> Result<(), StoreError> {
        let mut zeros = io::repeat(0).take(database.bytes()?.saturating_sub(self.length()?));
        io::copy(&mut zeros, &mut &self.file).map(drop).map_err(StoreError::at(&self.path))
    }
}

impl Drop for Room {
    /// Closing the database has just deleted the log, without which the next start cannot even read.
    fn drop(&mut self) {
        _ = File::create_new(&self.log);
    }
}
