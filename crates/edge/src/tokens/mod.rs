//! Checking bearer tokens. One with no `aud` is the cluster's own, and one with an `aud` is an outside
//! issuer's. So a device can tell from its token alone what its subject is.
//!
//! Cost: one parse for each connection, and one signature check for each token (`journal/tokens.md`).

mod error;
mod issuers;
mod jwt;
mod key_set;
mod pass;
mod verified;

pub use error::TokenError;
pub(crate) use issuers::IssuerKeys;
pub use key_set::KeySet;
pub(crate) use pass::Pass;
pub use pass::TokenVerifier;
