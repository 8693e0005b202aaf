//! Failures, sorted by what the application should do about them.

use driftwood::{DeviceError, Error, OpenError, StoreError};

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
        let kind = match &error {
            Error::Device(
                DeviceError::MayNotRead(_)
                | DeviceError::MayNotWrite(_)
                | DeviceError::AgainstPolicy(_),
            ) => Self::Forbidden,
            Error::Device(DeviceError::OverLimit(_)) => Self::OverLimit,
            Error::Store(StoreError::Full) => Self::DiskFull,
            Error::Store(StoreError::Locked(_)) => Self::Locked,
            Error::Store(StoreError::Newer { .. }) => Self::NewerFolder,
            Error::Store(StoreError::WitnessInFolder(_)) => Self::Invalid,
            Error::Store(_)
            | Error::WritesLost
            | Error::Open(OpenError::Damaged(_))
            | Error::Device(DeviceError::Disk(OpenError::Damaged(_))) => Self::Storage,
            Error::Unauthorized { .. } => Self::Unauthorized,
            Error::Refused { .. } => Self::Refused,
            Error::Unavailable { .. } | Error::Withheld(_) => Self::Unavailable,
            Error::Closed | Error::Forked => Self::Closed,
            Error::Panicked => Self::Internal,
            _ => Self::Invalid,
        };
        kind(error.to_string())
    }
}
