//! Whether open files are still the ones that their names lead to.
//!
//! Unix lets a file be removed or replaced while it is open. Writes to it go on succeeding, and no later
//! open finds them. SQLite does not notice that in WAL mode.
//!
//! Invariant: a commit is reported only if [`InPlace::check`] has passed after it. Cost: a `stat` for each file.

use std::io;
use std::path::{Path, PathBuf};

use crate::StoreError;

/// Some files that this process has open, by their names.
pub struct InPlace(Vec<(PathBuf, FileId)>);

/// No other file can have it while this one is open.
type FileId = (u64, u64);

impl InPlace {
    /// An SQLite database in WAL mode, and its log. A connection must have read it, and must stay open.
    pub fn database(path: &Path) -> Result<Self, StoreError> {
        // SQLite follows a link, and keeps the log beside the real file.
        let mut log = path.canonicalize().map_err(StoreError::at(path))?.into_os_string();
        log.push("-wal");
        Self::files([path, log.as_ref()])
    }

    pub(crate) fn files<const N: usize>(paths: [&Path; N]) -> Result<Self, StoreError> {
        let note = |path: &Path| {
            let noted = std::path::absolute(path).and_then(|it| Ok((it, file_id(path)?)));
            noted.map_err(StoreError::at(path))
        };
        paths.into_iter().map(note).collect::<Result<_, _>>().map(Self)
    }

    /// Fails if a fresh open would not find these files. Call it after each commit, before anyone is told.
    /// Call it before the commit too, so that one which fails has as a rule written nothing.
    pub fn check(&self) -> Result<(), StoreError> {
        self.0.iter().try_for_each(|(path, id)| check(path, *id))
    }

    /// Whether the database is in place, and its log is not. Closing it then puts every commit in its file.
    pub fn has_lost_only_log(&self) -> bool {
        let is_there = |(path, id): &(PathBuf, _)| check(path, *id).is_ok();
        matches!(&self.0[..], [database, log] if !is_there(log) && is_there(database))
    }
}

fn check(path: &Path, id: FileId) -> Result<(), StoreError> {
    let cause = match file_id(path) {
        Ok(found) if found == id => return Ok(()),
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => cause,
        _ => io::Error::new(
            io::ErrorKind::NotFound,
            "it was removed or replaced while in use, so nothing more can be saved; restart the \
             program that has it open",
        ),
    };
    Err(StoreError::Io { path: path.into(), cause })
}

#[cfg(unix)]
fn file_id(path: &Path) -> io::Result<FileId> {
    use std::os::unix::fs::MetadataExt;
    path.metadata().map(|it| (it.dev(), it.ino()))
}

/// Windows lets nobody remove a file that SQLite has open.
#[cfg(not(unix))]
fn file_id(path: &Path) -> io::Result<FileId> {
    path.metadata().map(|_| (0, 0))
}
