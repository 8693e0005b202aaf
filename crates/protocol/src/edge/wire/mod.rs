//! An [`Envelope`] as bytes: the protocol's version, and then `edge.proto`'s `Envelope`.
//!
//! The tree, the ledgers, the edits and the clients each convert their own types, in a `wire.rs`.
//!
//! Invariant: what a later release adds is never an error here. An unknown field is skipped. A message
//! of an unknown kind, or with an unknown variant anywhere in it, is ignored whole, as if it had been lost.

mod charter;
mod kinds;
mod parts;
mod pieces;

use bytes::Bytes;
use driftwood_wire::{
    Features,
    edge::{self as proto, Feature},
};
use prost::Message as _;

use super::{
    Edge,
    links::{Places, TieNews},
    message::{Envelope, Message},
};
use crate::{
    PROTOCOL_VERSION, WireError,
    wire::fields::{defaulted, read, write},
};

/// What this release announces in every message.
const FEATURES: &[Feature] =
    &[Feature::RisesV1, Feature::BookCopies, Feature::Ties, Feature::SoleCopies];

pub(super) struct Decoded {
    pub envelope: Envelope,
    pub has_unknown_fields: bool,
}

pub(super) fn features() -> Features {
    FEATURES.iter().copied().collect()
}

/// As much of an envelope as tells whether its message is routine. The numbers are `edge.proto`'s.
#[derive(prost::Message)]
struct Glance {
    #[prost(message, optional, tag = "7")]
    hello: Option<HelloGlance>,
    #[prost(message, optional, tag = "10")]
    report: Option<()>,
}

#[derive(prost::Message)]
struct HelloGlance {
    #[prost(bool, tag = "2")]
    hears_you: bool,
}

impl Edge {
    /// Whether `message` is of those that a working link brings in every round, and that nobody waits for.
    pub fn is_routine(message: &[u8]) -> bool {
        let glance = crate::wire::body(message).ok().and_then(|body| Glance::decode(body).ok());
        glance.is_some_and(|it| it.report.is_some() || it.hello.is_some_and(|it| it.hears_you))
    }
}

impl Envelope {
    pub fn encode(&self) -> Bytes {
        let proto = proto::Envelope {
            run: self.run,
            era: self.era,
            sent: self.places.sent,
            received: self.places.received,
            features: self.features.0,
            resting: write(&self.resting),
            subtree_evidence: Vec::new(),
            shares: Vec::new(),
            ties: defaulted::write(&self.ties.named),
            confirmed_ties: defaulted::write(&self.ties.confirmed),
            message: write(&self.message),
        };
        let mut bytes = Vec::with_capacity(1 + proto.encoded_len());
        bytes.push(PROTOCOL_VERSION);
        proto.encode(&mut bytes).expect("a vector has room");
        bytes.into()
    }

    pub fn decode(bytes: Bytes) -> Result<Decoded, WireError> {
        let body = bytes.slice_ref(crate::wire::body(&bytes)?);
        let body_bytes = body.len();
        let proto = proto::Envelope::decode(body).or(Err(WireError::Malformed))?;
        // prost skips unknown fields without a word, and what is left is then shorter.
        let has_unknown_fields = proto.encoded_len() < body_bytes;
        let proto::Envelope { run, era, sent, received, features, resting, message, .. } = proto;
        let (named, confirmed) =
            (defaulted::read(proto.ties)?, defaulted::read(proto.confirmed_ties)?);
        let ties = TieNews { named, confirmed };
        let message = match read(message) {
            Err(WireError::Unknown) => Message::Unknown,
            known => known?,
        };
        let (places, features) = (Places { sent, received }, Features(features));
        let resting = read(resting)?;
        let envelope = Self { run, era, features, message, places, resting, ties };
        Ok(Decoded { envelope, has_unknown_fields })
    }
}
