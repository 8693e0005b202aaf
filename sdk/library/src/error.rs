//! Failures, sorted by what the application should do about them.

use driftwood::{Error, ErrorKind};

pub(crate) type Result<T> = std::result::Result<T, DriftwoodError>;

/// Why a call or a sync failed. No failure costs a write that was saved.
#[derive(Clone, Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum DriftwoodError {
    /// A mistake in the program: a name, key, option, SQL file or token that does not fit.
    #[error("{0}")]
    Invalid(String),
    /// The SQL file does not grant this to the token's role, or a policy forbids it.
    #[error("{0}")]
    Forbidden(String),
    /// One write is by itself beyond the SQL file's limits. Make it in smaller parts.
    #[error("{0}")]
    OverLimit(String),
    /// The disk is full, and the write was not saved.
    #[error("{0}")]
    DiskFull(String),
    /// Another device has the folder open.
    #[error("{0}")]
    Locked(String),
    /// The disk failed, or the folder is damaged.
    #[error("{0}")]
    Storage(String),
    /// The edge does not accept the token. Set a new one, and sync again.
    #[error("{0}")]
    Unauthorized(String),
    /// The edge will not accept this sync, however often it is tried.
    #[error("{0}")]
    Refused(String),
    /// No edge could be reached. That is what being offline looks like.
    #[error("{0}")]
    Unavailable(String),
    /// The device has been closed.
    #[error("{0}")]
    Closed(String),
    /// A newer version of Driftwood wrote the folder. It is intact, and holds writes: keep it.
    #[error("{0}")]
    NewerFolder(String),
    /// A bug in Driftwood ended a sync. The next one starts from what is on disk.
    #[error("{0}")]
    Internal(String),
}

impl From<Error> for DriftwoodError {
    fn from(error: Error) -> Self {
        let kind = match error.kind() {
            ErrorKind::Invalid => Self::Invalid,
            ErrorKind::Forbidden => Self::Forbidden,
            ErrorKind::OverLimit => Self::OverLimit,
            ErrorKind::DiskFull => Self::DiskFull,
            ErrorKind::Locked => Self::Locked,
            ErrorKind::Storage => Self::Storage,
            ErrorKind::Unauthorized => Self::Unauthorized,
            ErrorKind::Refused => Self::Refused,
            ErrorKind::Unavailable => Self::Unavailable,
            ErrorKind::Closed => Self::Closed,
            ErrorKind::NewerFolder => Self::NewerFolder,
            ErrorKind::Internal => Self::Internal,
        };
        kind(error.to_string())
    }
}
