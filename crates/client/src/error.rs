//! Why a request failed.

use crate::api::ErrorCode;

/// Why a request failed. Unless it is [`Error::InDoubt`], nothing was written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The profile cannot be used.
    #[error("{0}")]
    Profile(String),
    /// No edge that was tried gave an answer that made sense.
    #[error("no answer from {edge} ({cause}); check that the cluster is running")]
    Unreachable {
        /// Its URL.
        edge: String,
        /// What happened instead.
        cause: String,
    },
    /// An edge said no.
    #[error("{message}")]
    Refused {
        /// The kind of error.
        code: ErrorCode,
        /// What happened, and what to do.
        message: String,
    },
    /// So many edges were behind this client's writes that it cannot keep reads from going backward.
    #[error("too many edges were behind this client's writes; forget its read tokens to read on")]
    TokensLost,
    /// No edge confirmed the commit. Writing again could count twice; committing again cannot.
    #[error("the write may or may not have taken effect: {cause}")]
    InDoubt {
        /// What to give to [`Client::commit`](crate::Client::commit).
        stamp: String,
        /// The last failure.
        cause: Box<Error>,
    },
}

impl Error {
    /// If an edge refused one operation of a write: its index, and why.
    pub fn refused_operation(&self) -> Option<(usize, &str)> {
        let Self::Refused { message, .. } = self else { return None };
        let (index, cause) = message.strip_prefix("ops[")?.split_once("]: ")?;
        Some((index.parse().ok()?, cause))
    }

    /// Whether another edge, or the same one later, may do better.
    pub fn is_passing(&self) -> bool {
        use ErrorCode::{
            Behind, CatchingUp, DiskFull, Overloaded, SlowDown, SlowRequest, Unavailable,
        };
        match self {
            Self::Unreachable { .. } => true,
            Self::Refused { code, .. } => {
                matches!(
                    code,
                    Behind
                        | CatchingUp
                        | DiskFull
                        | Overloaded
                        | SlowDown
                        | SlowRequest
                        | Unavailable
                )
            }
            Self::Profile(_) | Self::TokensLost | Self::InDoubt { .. } => false,
        }
    }
}
