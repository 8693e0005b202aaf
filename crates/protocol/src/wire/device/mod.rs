//! Conversions for the types in `device.proto`. Those of downloads are in `download/wire.rs`.

mod reply;
mod request;

use bytes::Bytes;
use driftwood_wire::{Bounded, Limits, device as proto};

use super::{Wire, WireError};
use crate::{Epoch, Ticket, sdk};

/// `start`, and then `message` behind its length, so that bulk data can follow it.
pub(crate) fn encode_delimited(start: &[u8], message: &impl prost::Message) -> Bytes {
    let length = message.encoded_len();
    let mut bytes = Vec::with_capacity(start.len() + prost::length_delimiter_len(length) + length);
    bytes.extend_from_slice(start);
    message.encode_length_delimited(&mut bytes).expect("a vector has room");
    bytes.into()
}

/// Reads a message behind its length, and returns the bytes after it too.
pub(crate) fn decode_delimited<M: Bounded>(
    mut bytes: Bytes,
    limits: Limits,
) -> Result<(M, Bytes), WireError> {
    let length = prost::decode_length_delimiter(&mut bytes).ok().filter(|&it| it <= bytes.len());
    let message = length.and_then(|length| driftwood_wire::decode(bytes.split_to(length), limits));
    Ok((message.ok_or(WireError::Malformed)?, bytes))
}

/// Refuses a message that needs a feature which this release lacks, or whose sender is `too_old`.
fn check_features(features: u64, required: u64, too_old: WireError) -> Result<(), WireError> {
    if sdk::baseline().0 & !features != 0 {
        return Err(too_old);
    }
    if required & !sdk::features().0 == 0 { Ok(()) } else { Err(WireError::Unknown) }
}

impl Wire for Epoch {
    type Proto = u64;

    fn to_wire(&self) -> u64 {
        self.0
    }

    fn from_wire(epoch: u64) -> Result<Self, WireError> {
        Ok(Self(epoch))
    }
}

impl Wire for Ticket {
    type Proto = proto::Ticket;

    fn to_wire(&self) -> Self::Proto {
        proto::Ticket { epoch: self.epoch.0, call: self.call }
    }

    fn from_wire(proto::Ticket { epoch, call }: Self::Proto) -> Result<Self, WireError> {
        Ok(Self { epoch: Epoch(epoch), call })
    }
}
