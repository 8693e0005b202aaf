//! A device's request. Anyone with a token may send one, so all of it is bounded.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftwood_wire::{Features, Limits, device as proto};
use prost::Message;

use super::check_features;
use crate::{
    Check, Claims, LedgerId, PROTOCOL_VERSION, RelayRequest, SafePrefix, SavedUnder, Sdk,
    SdkVersion, SyncRequest, Unreflected, Upload,
    batch_pieces::BatchPiece,
    wire::{self, Wire, WireError, or_default, unless_default},
};

/// The fullest honest request has about 400 messages. Decoded, the numbers take up to 8 MB.
const LIMITS: Limits = Limits { messages: 1024, number_bytes: 1 << 20 };

/// Four times what a device sends. Decoded, sums are up to twenty times as large.
const SUMS_BYTES_MAX: usize = 64 << 10;

impl SyncRequest {
    /// The body of the request.
    pub fn encode(&self) -> Bytes {
        encode(&self.to_wire())
    }

    /// The same with `piece` in place of its last batch.
    pub fn encode_with(&self, piece: &BatchPiece) -> Bytes {
        let mut proto = self.to_wire();
        if let Some(upload) = proto.uploads.last_mut() {
            upload.updates.clear();
        }
        proto.required_features = Features::from_iter([proto::Feature::BatchPiecesV1]).0;
        proto.batch_piece = Some(piece.to_wire());
        encode(&proto)
    }

    /// Reads what [`Self::encode`] wrote, in this release or another.
    pub fn decode(body: &Bytes) -> Result<Self, WireError> {
        let (request, piece) = Self::decode_with_piece(body)?;
        piece.is_none().then_some(request).ok_or(WireError::Unknown)
    }

    /// Also reads what [`Self::encode_with`] wrote.
    pub fn decode_with_piece(body: &Bytes) -> Result<(Self, Option<BatchPiece>), WireError> {
        let mut proto: Option<proto::SyncRequest> =
            driftwood_wire::decode(body.slice_ref(wire::body(body)?), LIMITS);
        let piece = Option::from_wire(proto.as_mut().and_then(|it| it.batch_piece.take()))?;
        let request: Self = wire::required(proto)?;
        let Self { uploads, downloads, unreflected, relay, .. } = &request;
        let writers = unreflected.iter().map(|it| it.unfolded.len());
        let longest = writers.fold(uploads.len().max(unreflected.len()), usize::max);
        // Asking for one relation twice would only multiply the reply.
        let relations = BTreeSet::from_iter(downloads.iter().map(|download| download.relation));
        let fits = longest <= Self::UPLOADS_MAX
            && downloads.len() <= relations.len().min(Self::DOWNLOADS_MAX)
            && relay.edits.len() <= RelayRequest::EDITS_BYTES_MAX
            && (piece.is_none() || !uploads.is_empty());
        if fits { Ok((request, piece)) } else { Err(WireError::Malformed) }
    }
}

fn encode(proto: &proto::SyncRequest) -> Bytes {
    let mut body = Vec::with_capacity(1 + proto.encoded_len());
    body.push(PROTOCOL_VERSION);
    proto.encode(&mut body).expect("a vector has room");
    body.into()
}

impl Wire for SyncRequest {
    type Proto = proto::SyncRequest;

    fn to_wire(&self) -> Self::Proto {
        let SdkVersion { major, minor, patch } = self.sdk.version;
        proto::SyncRequest {
            features: self.sdk.features.0,
            required_features: 0,
            batch_piece: None,
            sdk_version: Some(proto::SdkVersion { major, minor, patch }),
            version: unless_default(&self.version),
            uploads: self.uploads.to_wire(),
            downloads: self.downloads.to_wire(),
            unreflected: self.unreflected.to_wire(),
            check: self.check.to_wire(),
            takes_packs: self.takes_packs,
            saved_under: self.saved_under.to_wire(),
            relay: (!self.downloads.is_empty() || !self.relay.question.is_empty())
                .then(|| self.relay.to_wire()),
        }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        check_features(proto.features, proto.required_features, WireError::OldGame)?;
        let proto::SdkVersion { major, minor, patch } = proto.sdk_version.unwrap_or_default();
        let (version, features) = (SdkVersion { major, minor, patch }, Features(proto.features));
        let relay = proto.relay.map(|relay| match proto.downloads.is_empty() {
            true => proto::RelayRequest { question: relay.question, ..Default::default() },
            false => relay,
        });
        Ok(Self {
            sdk: Sdk { version, features },
            version: or_default(proto.version)?,
            relay: or_default(relay)?,
            uploads: Wire::from_wire(proto.uploads)?,
            downloads: Wire::from_wire(proto.downloads)?,
            unreflected: Wire::from_wire(proto.unreflected)?,
            check: Wire::from_wire(proto.check)?,
            takes_packs: proto.takes_packs,
            saved_under: Wire::from_wire(proto.saved_under)?,
        })
    }
}

impl Wire for SavedUnder {
    type Proto = proto::SavedUnder;

    fn to_wire(&self) -> Self::Proto {
        proto::SavedUnder {
            token: self.token.clone(),
            file: self.file,
            files: self.files.to_wire(),
            role: self.role.clone(),
        }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        let proto::SavedUnder { token, file, files, role } = proto;
        Ok(Self { token, file, files: Wire::from_wire(files)?, role, caller: None })
    }
}

impl Wire for Upload {
    type Proto = proto::Upload;

    fn to_wire(&self) -> Self::Proto {
        proto::Upload {
            ledger: self.ledger.to_wire(),
            nonce: self.nonce,
            base: unless_default(&self.base),
            updates: self.updates.clone(),
            withdrawn: self.withdrawn,
        }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(Self {
            ledger: LedgerId::from_wire(proto.ledger)?,
            nonce: proto.nonce,
            base: or_default(proto.base)?,
            // A batch outlives its request, and as a slice would keep all of that in memory.
            updates: Bytes::copy_from_slice(&proto.updates),
            withdrawn: proto.withdrawn,
        })
    }
}

impl Wire for Unreflected {
    type Proto = proto::Unreflected;

    fn to_wire(&self) -> Self::Proto {
        let encode = |sums| postcard::to_stdvec(sums).expect("sums serialize").into();
        proto::Unreflected {
            ledger: self.ledger.to_wire(),
            unfolded: self.unfolded.to_wire(),
            sums: self.sums.as_ref().map(encode),
        }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        let decode = |sums: Bytes| {
            let sums = (sums.len() <= SUMS_BYTES_MAX).then(|| postcard::from_bytes(&sums).ok());
            sums.flatten().ok_or(WireError::Malformed)
        };
        Ok(Self {
            ledger: LedgerId::from_wire(proto.ledger)?,
            unfolded: Wire::from_wire(proto.unfolded)?,
            sums: proto.sums.map(decode).transpose()?,
        })
    }
}

impl Wire for SafePrefix {
    type Proto = proto::SafePrefix;

    fn to_wire(&self) -> Self::Proto {
        proto::SafePrefix { nonce: self.nonce, after: self.after, last: self.last }
    }

    fn from_wire(proto::SafePrefix { nonce, after, last }: Self::Proto) -> Result<Self, WireError> {
        Ok(Self { nonce, after, last })
    }
}

impl Wire for Check {
    type Proto = proto::Check;

    fn to_wire(&self) -> Self::Proto {
        proto::Check {
            version: unless_default(&self.claims.version),
            edits: unless_default(&self.claims.edits),
            totals: self.claims.totals.clone(),
            ticket: self.ticket.to_wire(),
        }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        let (version, edits) = (or_default(proto.version)?, or_default(proto.edits)?);
        let claims = Claims { version, edits, totals: proto.totals };
        Ok(Self { claims, ticket: Wire::from_wire(proto.ticket)? })
    }
}

impl Wire for RelayRequest {
    type Proto = proto::RelayRequest;

    fn to_wire(&self) -> Self::Proto {
        proto::RelayRequest {
            shown: unless_default(&self.shown),
            carried: unless_default(&self.carried),
            offers: self.offers,
            room_bytes: self.room_bytes,
            edits: self.edits.clone(),
            question: self.question.clone(),
        }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(Self {
            shown: or_default(proto.shown)?,
            carried: or_default(proto.carried)?,
            offers: proto.offers,
            room_bytes: proto.room_bytes,
            edits: proto.edits,
            question: proto.question,
        })
    }
}
