//! Messages: postcard, behind the protocol's version. What is kept is [`stored`](crate::stored).

mod common;
#[allow(dead_code)]
mod convert;

use bytes::Bytes;
#[allow(unused_imports)]
pub(crate) use convert::{Wire, or_default, required, unless_default};
use serde::{Serialize, de::DeserializeOwned};

/// The version of everything that replicas say. postcard has no field tags, so any change to a
/// type that travels needs a new one.
pub const PROTOCOL_VERSION: u8 = 6;

/// Bytes that are not what they should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// They come from another version of Driftwood.
    #[error("this is protocol version {0}, not {PROTOCOL_VERSION}; run one version on both ends")]
    Version(u8),
    /// They do not decode.
    #[error("the message is malformed")]
    Malformed,
}

/// A whole message. Only these carry the protocol's version, which so never reaches a disk or a digest.
pub(crate) trait Message: Serialize {}

pub(crate) fn encode(value: &impl Message) -> Bytes {
    postcard::to_extend(value, vec![PROTOCOL_VERSION]).expect("wire types serialize").into()
}

pub(crate) fn decode<T: Message + DeserializeOwned>(bytes: &[u8]) -> Result<T, WireError> {
    decode_rest(body(bytes)?)
}

/// Decodes the first fields of a message, and returns the bytes after them too.
pub(crate) fn decode_front<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), WireError> {
    postcard::take_from_bytes(body(bytes)?).map_err(|_| WireError::Malformed)
}

fn body(message: &[u8]) -> Result<&[u8], WireError> {
    match message {
        [PROTOCOL_VERSION, body @ ..] => Ok(body),
        [version, ..] => Err(WireError::Version(*version)),
        [] => Err(WireError::Malformed),
    }
}

/// Decodes what [`decode_front`] left.
pub(crate) fn decode_rest<T: DeserializeOwned>(rest: &[u8]) -> Result<T, WireError> {
    match postcard::take_from_bytes(rest) {
        Ok((value, [])) => Ok(value),
        _ => Err(WireError::Malformed),
    }
}

/// How many bytes `value` takes inside a message.
pub(crate) fn size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("wire types serialize")
}
