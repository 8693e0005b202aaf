//! Bytes: postcard, behind a version.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// The version of everything that replicas say. postcard has no field tags, so any change to a
/// type that travels needs a new one.
pub const PROTOCOL_VERSION: u8 = 1;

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

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, vec![PROTOCOL_VERSION]).expect("wire types serialize").into()
}

/// Hands `take` what [`encode`] would give, in parts of about `part_bytes`. Returns the length.
pub(crate) fn encode_in_parts(
    value: &impl Serialize,
    part_bytes: usize,
    take: impl FnMut(&[u8]),
) -> usize {
    let parts = Parts { open: vec![PROTOCOL_VERSION], part_bytes, taken_bytes: 0, take };
    postcard::serialize_with_flavor(value, parts).expect("wire types serialize")
}

struct Parts<F> {
    open: Vec<u8>,
    part_bytes: usize,
    taken_bytes: usize,
    take: F,
}

impl<F: FnMut(&[u8])> postcard::ser_flavors::Flavor for Parts<F> {
    type Output = usize;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if self.open.len() >= self.part_bytes {
            (self.take)(&self.open);
            self.taken_bytes += self.open.drain(..).len();
        }
        self.open.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<usize> {
        (self.take)(&self.open);
        Ok(self.taken_bytes + self.open.len())
    }
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, WireError> {
    match decode_front(bytes)? {
        (value, []) => Ok(value),
        _ => Err(WireError::Malformed),
    }
}

/// Decodes one value, and returns the bytes after it too.
pub(crate) fn decode_front<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), WireError> {
    match bytes {
        [PROTOCOL_VERSION, body @ ..] => {
            postcard::take_from_bytes(body).map_err(|_| WireError::Malformed)
        }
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
