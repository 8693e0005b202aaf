//! Why a call to a device fails.

use std::time::Duration;

use driftwood_flow::{EditError, QueryError, Withheld};
use driftwood_protocol::{OpenError, device::DeviceError};

use crate::sync::WrongUrl;

/// Why a call to a device failed. No failure costs a write that was saved. `S` is the error of its disk.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error<S> {
    /// The clock gives no date.
    #[error("the clock is past the year 9999; set it")]
    NoSuchDate,
    /// The application has no variable or view of this name.
    #[error("this application has no variable or view `{0}`; check the SQL file")]
    UnknownName(String),
    /// The table has no column of this name.
    #[error("`{table}` has no column `{column}`; check the SQL file")]
    UnknownColumn {
        /// The table's name.
        table: String,
        /// What was given.
        column: String,
    },
    /// The device does not hold the relation of this name.
    #[error("this device does not hold `{0}`; subscribe to it, or to all the variables under it")]
    NotHeld(String),
    /// The device holds the view, but cannot work out its rows just now.
    #[error(transparent)]
    Withheld(#[from] Withheld),
    /// More rows of this product were asked for at once than a device builds.
    #[error("`{0}` is a product of over a million rows; read it by key, or in pages")]
    TooManyRows(String),
    /// The values do not start a row of this relation, or the row `after` does not start with the key.
    #[error(
        "this is no key or row of `{0}`: give each column a value of its type, and start `after` with the key"
    )]
    WrongPlace(String),
    /// A query is wrong, too large, or no threshold.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// The call does not suit the application, the role or the limits.
    #[error(transparent)]
    Device(#[from] DeviceError),
    /// The folder holds something else.
    #[error(transparent)]
    Open(#[from] OpenError),
    /// The disk is full, damaged or in use.
    #[error(transparent)]
    Store(S),
    /// `close` has been called.
    #[error("this device has been closed; open it again")]
    Closed,
    /// The device was opened in a process of which this one is a fork.
    #[error("this device belongs to the process that opened it; a forked child cannot use it")]
    Forked,
    /// Damage has cost saved writes. This is told once: the next call, or open, goes on with the rest.
    #[error(
        "the folder was damaged, and its latest writes may be lost; all before them are kept, so \
         keep the folder and try again"
    )]
    WritesLost,
    /// A sync ended in a panic. The next one starts from what is on disk.
    #[error("Driftwood panicked in a sync; writes are kept, and please report it")]
    Panicked,
    /// A setting cannot be used.
    #[error("{0}")]
    Config(String),
    /// The edge does not accept the token. Call `set_token`.
    #[error("{edge} refused the token: {message}")]
    Unauthorized {
        /// The edge's URL.
        edge: String,
        /// What it said.
        message: String,
    },
    /// The edge will not accept the request, however often it is sent.
    #[error("{edge} refused the sync: {message}")]
    Refused {
        /// The edge's URL.
        edge: String,
        /// What it said.
        message: String,
    },
    /// The edge did not answer, or could not serve the sync just now.
    #[error("cannot sync with {edge} ({cause}); writes are kept, so try again later")]
    Unavailable {
        /// The URL of the last edge that was tried.
        edge: String,
        /// What went wrong.
        cause: String,
        /// How long the edge asked to be left alone.
        retry_after: Option<Duration>,
    },
}

/// The error of a platform's disk.
pub trait DiskError: std::error::Error {
    /// That of a commit which has found no room.
    fn full() -> Self;

    /// What the application should do about it.
    fn kind(&self) -> ErrorKind;
}

/// Failures, sorted by what the application should do about them. Every SDK has these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[allow(missing_docs, reason = "docs/building/sdk.md lists them")]
pub enum ErrorKind {
    Invalid,
    Forbidden,
    OverLimit,
    DiskFull,
    Locked,
    Storage,
    Unauthorized,
    Refused,
    Unavailable,
    Closed,
    NewerFolder,
    Internal,
}

impl<S: DiskError> Error<S> {
    /// What the application should do about it.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Device(
                DeviceError::MayNotRead(_)
                | DeviceError::MayNotWrite(_)
                | DeviceError::AgainstPolicy(_),
            ) => ErrorKind::Forbidden,
            Self::Device(
                DeviceError::OverLimit(_) | DeviceError::Row(EditError::RowTooLarge { .. }),
            ) => ErrorKind::OverLimit,
            Self::Store(error) => error.kind(),
            Self::WritesLost
            | Self::Open(OpenError::Damaged(_))
            | Self::Device(DeviceError::Disk(OpenError::Damaged(_))) => ErrorKind::Storage,
            Self::Unauthorized { .. } => ErrorKind::Unauthorized,
            Self::Refused { .. } => ErrorKind::Refused,
            Self::Unavailable { .. } | Self::Withheld(_) => ErrorKind::Unavailable,
            Self::Closed | Self::Forked => ErrorKind::Closed,
            Self::Panicked => ErrorKind::Internal,
            _ => ErrorKind::Invalid,
        }
    }
}

impl<S: DiskError> From<S> for Error<S> {
    fn from(error: S) -> Self {
        Self::Store(error)
    }
}

impl<S> From<WrongUrl> for Error<S> {
    fn from(error: WrongUrl) -> Self {
        Self::Config(error.to_string())
    }
}
