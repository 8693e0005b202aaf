//! Messages: Protocol Buffers, behind the protocol's version. What is kept is [`stored`](crate::stored).

mod common;
mod convert;
mod device;
pub(crate) mod fields;

pub(crate) use convert::{Wire, or_default, required, unless_default};
pub(crate) use device::{decode_delimited, encode_delimited};
pub(crate) use fields::{fields, numbered, variants};
use serde::Serialize;

/// The first byte of every message. Messages grow by fields and features, so it is not meant to
/// change: a new one would lock out every shipped game.
pub const PROTOCOL_VERSION: u8 = 7;

/// Bytes that are not what they should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// They come from another version of Driftwood.
    #[error(
        "this is protocol version {0}, not {PROTOCOL_VERSION}; update the game or the edge that has the lower one"
    )]
    Version(u8),
    /// A request lacks features that every game has had since `c662031f`.
    #[error("this game's Driftwood is from before c662031f; update the game")]
    OldGame,
    /// The same for a reply.
    #[error("this edge's Driftwood is from before c662031f; update the edge")]
    OldEdge,
    /// They do not decode.
    #[error("the message is malformed")]
    Malformed,
    /// They take a form that only a later release knows.
    #[error("the message is from a later release of Driftwood")]
    Unknown,
}

/// What follows the protocol's version in `message`.
pub(crate) fn body(message: &[u8]) -> Result<&[u8], WireError> {
    match message {
        [PROTOCOL_VERSION, body @ ..] => Ok(body),
        [version, ..] => Err(WireError::Version(*version)),
        [] => Err(WireError::Malformed),
    }
}

/// How many bytes `value` takes as postcard: when it is stored, or in an opaque field.
pub(crate) fn size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("wire types serialize")
}
