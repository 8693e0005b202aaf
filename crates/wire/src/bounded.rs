//! Decoding in bounded memory.
//!
//! An empty message takes two bytes on the wire, and hundreds once it is decoded. So what a
//! message holds is counted first, without allocating.

use prost::{
    Message,
    bytes::Bytes,
    encoding::{DecodeContext, decode_key, decode_varint, skip_field},
};

/// A generated message, whose nesting is known.
pub trait Bounded: Message + Default {
    /// Its number among the generated types.
    const TYPE: usize;
}

include!(concat!(env!("OUT_DIR"), "/nesting.rs"));

/// As deep as prost decodes.
const DEPTH_MAX: usize = 100;

/// How much one message may hold, at all depths together.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Inner messages, and the items of repeated `bytes` or `string` fields.
    pub messages: usize,
    /// The encoded size of repeated numbers. Decoded, they take up to eight times as much.
    pub number_bytes: usize,
}

/// What a field holds.
#[allow(dead_code, reason = "which of these occur depends on the .proto files")]
enum Contents {
    /// A message of the type with this number.
    Message(usize),
    Numbers,
    ListedBytes,
    /// Something that takes no more room once it is decoded, or an unknown field.
    Other,
}

/// `None` if the bytes are malformed, or past the limits. Fields of the type `bytes` share their memory.
pub fn decode<M: Bounded>(bytes: Bytes, mut limits: Limits) -> Option<M> {
    count(&bytes, M::TYPE, DEPTH_MAX, &mut limits)?;
    M::decode(bytes).ok()
}

/// Takes from `left` what a message of the type `outer` holds.
fn count(mut bytes: &[u8], outer: usize, depth_left: usize, left: &mut Limits) -> Option<()> {
    while !bytes.is_empty() {
        let (field, wire_type) = decode_key(&mut bytes).ok()?;
        let start = bytes;
        skip_field(wire_type, field, &mut bytes, DecodeContext::default()).ok()?;
        let mut value = &start[..start.len() - bytes.len()];
        match contents(outer, field) {
            Contents::Message(inner) => {
                left.messages = left.messages.checked_sub(1)?;
                let _length = decode_varint(&mut value).ok()?;
                count(value, inner, depth_left.checked_sub(1)?, left)?;
            }
            Contents::Numbers => left.number_bytes = left.number_bytes.checked_sub(value.len())?,
            Contents::ListedBytes => left.messages = left.messages.checked_sub(1)?,
            Contents::Other => {}
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::device::{Download, SyncRequest, WantedValues};

    #[test]
    fn empty_messages_count_at_every_depth() {
        let download = Download { wanted: Some(WantedValues::default()), ..Download::default() };
        let request = SyncRequest { downloads: vec![download; 5], ..SyncRequest::default() };
        let bytes = Bytes::from(request.encode_to_vec());
        let limits = |messages| Limits { messages, number_bytes: 0 };
        assert_eq!(decode(bytes.clone(), limits(10)), Some(request));
        assert_eq!(decode::<SyncRequest>(bytes, limits(9)), None);
    }
}
