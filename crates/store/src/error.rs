//! Why a folder cannot be opened, or a commit failed.

use std::io;
use std::path::PathBuf;

use driftwood_device::{DiskError, ErrorKind};
use driftwood_protocol::STORAGE_VERSION;
use rusqlite::ErrorCode;

/// Why a folder cannot be opened, or a commit failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Another store has the folder open.
    #[error("{0} is in use; stop the program that has it open, or use another folder")]
    Locked(PathBuf),
    /// There is no room for the write. Nothing that was saved is harmed.
    #[error("the disk is full, so the write was not saved; free some space and try again")]
    Full,
    /// The disk returned something other than what was written.
    #[error(
        "the database is damaged ({0}); restore the folder from a backup, or start with an empty one"
    )]
    Damaged(String),
    /// Commits that were saved cannot be read from the log.
    #[error(
        "the database's log is damaged, and its latest commits are lost; restore the folder from a \
         backup, or start with an empty one"
    )]
    DamagedLog,
    /// A later version of Driftwood has written the folder. Nothing in it has been changed.
    #[error(
        "{folder} was written by a newer version of Driftwood (storage version {found}; this one \
         reads up to {STORAGE_VERSION}); it is intact, so keep it and run the newer version"
    )]
    Newer {
        /// The folder.
        folder: PathBuf,
        /// Its storage version.
        found: u32,
    },
    /// No release of Driftwood that this one knows has written the database.
    #[error(
        "the database is another program's, or in the unknown format {found}; use another folder"
    )]
    Format {
        /// What it gives as its version.
        found: u32,
    },
    /// A backup of the folder would take the witness along.
    #[error("the witness cannot be kept inside {0}; choose a folder that no backup reaches")]
    WitnessInFolder(PathBuf),
    /// A file or folder cannot be used.
    #[error("cannot use {path}: {cause}")]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// What the operating system said.
        cause: io::Error,
    },
    /// Any other failure of the disk or the database.
    #[error("the database failed ({0}); check the disk and try again")]
    Database(String),
}

impl StoreError {
    pub(crate) fn at(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        move |cause| match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io { path: path.into(), cause },
        }
    }
}

impl DiskError for StoreError {
    fn full() -> Self {
        Self::Full
    }

    fn kind(&self) -> ErrorKind {
        match self {
            Self::Full => ErrorKind::DiskFull,
            Self::Locked(_) => ErrorKind::Locked,
            Self::Newer { .. } => ErrorKind::NewerFolder,
            Self::WitnessInFolder(_) => ErrorKind::Invalid,
            _ => ErrorKind::Storage,
        }
    }
}

impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => Self::Full,
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => {
                Self::Damaged(error.to_string())
            }
            _ => Self::Database(error.to_string()),
        }
    }
}
