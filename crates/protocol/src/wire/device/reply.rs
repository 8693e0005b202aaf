//! An edge's reply to a device.
//!
//! Invariant: a field that is absent, or has a value from a later release, never reads as safe or current.

use bytes::Bytes;
use driftwood_flow::RelationId;
use driftwood_wire::{Limits, common, device as proto};

use super::check_features;
use crate::{
    Coverage, Declined, Epoch, Home, InDoubt, LedgerId, Overflow, PROTOCOL_VERSION, Receipt,
    RelayReply, SqlFile, Standing, SyncReply, Verdict, sdk,
    wire::{self, Wire, WireError, or_default, required, unless_default},
};

/// Only runs in doubt and carried edits can be many, and a request bounds both.
const LIMITS: Limits = Limits { messages: 1 << 18, number_bytes: 4 << 20 };

impl SyncReply {
    /// The body of the reply, in chunks: the message, then `pieces` as they are, without a copy, and
    /// then the edits to relay.
    pub(crate) fn encode(&self, pieces: Vec<Vec<Bytes>>) -> Vec<Bytes> {
        let length = |piece: &Vec<Bytes>| piece.iter().map(|chunk| chunk.len() as u64).sum();
        let proto = self.to_proto(pieces.iter().map(length).collect());
        let head = wire::encode_delimited(&[PROTOCOL_VERSION], &proto);
        let edits = Some(self.relay.edits.clone()).filter(|edits| !edits.is_empty());
        [head].into_iter().chain(pieces.into_iter().flatten()).chain(edits).collect()
    }

    /// Reads the start of a body that was cut short. Each piece has what arrived of it, and there
    /// are no edits to relay.
    pub fn decode_head(body: &Bytes) -> Result<Self, WireError> {
        let (proto, bulk) = split(body)?;
        let mut reply = Self::from_proto(proto, bulk)?;
        reply.relay.edits.clear();
        Ok(reply)
    }

    /// Reads the body of a reply, from this release or another. The pieces share its memory.
    pub fn decode(body: &Bytes) -> Result<Self, WireError> {
        let (proto, bulk) = split(body)?;
        let edits_bytes = proto.relay.as_ref().map_or(0, |relay| relay.edits_bytes);
        let bulk_bytes = proto.piece_bytes.iter().copied().fold(edits_bytes, u64::saturating_add);
        if bulk_bytes != bulk.len() as u64 {
            return Err(WireError::Malformed);
        }
        Self::from_proto(proto, bulk)
    }

    fn to_proto(&self, piece_bytes: Vec<u64>) -> proto::SyncReply {
        let (verdict, ticket) = match self.verdict {
            None => (proto::Verdict::Unspecified, None),
            Some(Verdict::Held) => (proto::Verdict::Held, None),
            Some(Verdict::HeldWithinSlices) => (proto::Verdict::HeldWithinSlices, None),
            Some(Verdict::Lost) => (proto::Verdict::Lost, None),
            Some(Verdict::Pending(ticket)) => (proto::Verdict::Pending, Some(ticket.to_wire())),
        };
        let freshness = match self.may_be_stale {
            true => proto::Freshness::MayBeStale,
            false => proto::Freshness::Current,
        };
        proto::SyncReply {
            features: sdk::features().0,
            required_features: 0,
            receipts: self.receipts.to_wire(),
            in_doubt: self.in_doubt.to_wire(),
            declined: self.declined.to_wire(),
            homes: self.homes.to_wire(),
            sealed_ledgers: self.sealed.to_wire(),
            restoration: self.restoration,
            undone_restorations: self.undone_restorations.clone(),
            epoch: self.epoch.0,
            run: self.run,
            freshness: freshness.into(),
            agreed_date: self.agreed_date.to_wire(),
            is_date_confirmed: self.is_date_confirmed,
            unix_s: self.unix_s,
            may_lack_files: self.may_lack_files,
            is_best_effort: self.is_best_effort,
            overruled_rows: self.overruled.clone(),
            reflects_own_updates: !self.lacks_own_updates,
            relay: Some(self.relay.to_wire()),
            piece_bytes,
            version: self.version.to_wire(),
            catching_up: self.catching_up,
            verdict: verdict.into(),
            ticket,
            suspended: self.suspended.map(|relation| relation.0),
        }
    }

    /// `bulk` is what follows the message.
    fn from_proto(proto: proto::SyncReply, mut bulk: Bytes) -> Result<Self, WireError> {
        check_features(proto.features, proto.required_features, WireError::OldEdge)?;
        let take = |&bytes: &u64| bulk.split_to(bytes.min(bulk.len() as u64) as usize);
        let pieces = proto.piece_bytes.iter().map(take).collect();
        // An accessor gives `Unspecified` for a value that it does not know.
        let verdict = match proto.verdict() {
            proto::Verdict::Unspecified => None,
            proto::Verdict::Held => Some(Verdict::Held),
            proto::Verdict::HeldWithinSlices => Some(Verdict::HeldWithinSlices),
            proto::Verdict::Lost => Some(Verdict::Lost),
            proto::Verdict::Pending => Some(Verdict::Pending(required(proto.ticket)?)),
        };
        Ok(Self {
            may_be_stale: proto.freshness() != proto::Freshness::Current,
            receipts: Wire::from_wire(proto.receipts)?,
            in_doubt: Wire::from_wire(proto.in_doubt)?,
            declined: Wire::from_wire(proto.declined)?,
            homes: Wire::from_wire(proto.homes)?,
            sealed: Wire::from_wire(proto.sealed_ledgers)?,
            restoration: proto.restoration,
            undone_restorations: proto.undone_restorations,
            epoch: Epoch(proto.epoch),
            verdict,
            catching_up: proto.catching_up,
            relay: RelayReply { edits: bulk, ..Wire::from_wire(proto.relay.unwrap_or_default())? },
            suspended: proto.suspended.map(RelationId),
            agreed_date: Wire::from_wire(proto.agreed_date)?,
            is_date_confirmed: proto.is_date_confirmed,
            unix_s: proto.unix_s,
            may_lack_files: proto.may_lack_files,
            is_best_effort: proto.is_best_effort,
            overruled: proto.overruled_rows,
            lacks_own_updates: !proto.reflects_own_updates,
            run: proto.run,
            version: Wire::from_wire(proto.version)?,
            pieces,
        })
    }
}

/// The message at the start of `body`, and the bytes after it.
fn split(body: &Bytes) -> Result<(proto::SyncReply, Bytes), WireError> {
    wire::decode_delimited(body.slice_ref(wire::body(body)?), LIMITS)
}

impl Wire for SqlFile {
    type Proto = proto::Version;

    fn to_wire(&self) -> Self::Proto {
        proto::Version { id: Some(self.id.to_wire()), sql: self.sql.clone() }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(Self { id: required(proto.id)?, sql: proto.sql })
    }
}

/// The edits themselves follow the message.
impl Wire for RelayReply {
    type Proto = proto::RelayReply;

    fn to_wire(&self) -> Self::Proto {
        let (coverage, wanted) = match &self.coverage {
            Coverage::Whole => (proto::Coverage::Whole, None),
            Coverage::Wants(dots) => (proto::Coverage::Wants, Some(dots.to_wire())),
            Coverage::Lacking => (proto::Coverage::Lacking, None),
        };
        proto::RelayReply {
            coverage: coverage.into(),
            wanted,
            settled: unless_default(&self.settled),
            edits_bytes: self.edits.len() as u64,
            has_more: self.has_more,
            overflow: self.overflow.as_ref().map(|it| it.dots.to_wire()),
            key_id: self.overflow.as_ref().map_or(0, |it| it.key_id),
            answer: self.answer.clone(),
        }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        let coverage = match proto.coverage() {
            proto::Coverage::Whole => Coverage::Whole,
            proto::Coverage::Wants => Coverage::Wants(required(proto.wanted)?),
            proto::Coverage::Lacking | proto::Coverage::Unspecified => Coverage::Lacking,
        };
        let settled = or_default(proto.settled)?;
        let overflow = Option::from_wire(proto.overflow)?;
        let overflow = overflow.map(|dots| Overflow { dots, key_id: proto.key_id });
        let (has_more, answer) = (proto.has_more, proto.answer);
        Ok(Self { coverage, settled, has_more, overflow, answer, ..Self::default() })
    }
}

impl Wire for Declined {
    type Proto = proto::Declined;

    fn to_wire(&self) -> Self::Proto {
        let Self { upload, after, last, is_final } = *self;
        proto::Declined { upload: upload as u32, after, last, is_final }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        let proto::Declined { upload, after, last, is_final } = proto;
        Ok(Self { upload: upload as usize, after, last, is_final })
    }
}

impl Wire for Receipt {
    type Proto = proto::Receipt;

    fn to_wire(&self) -> Self::Proto {
        let (standing, further) = (self.standing.to_wire(), self.further.to_wire());
        proto::Receipt { safe: self.safe, standing, further, is_destroyed: self.is_destroyed }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(Self {
            safe: proto.safe,
            standing: Wire::from_wire(proto.standing)?,
            further: Wire::from_wire(proto.further)?,
            is_destroyed: proto.is_destroyed,
        })
    }
}

impl Wire for Standing {
    type Proto = common::Standing;

    fn to_wire(&self) -> Self::Proto {
        common::Standing {
            applied: unless_default(&self.applied),
            folded: unless_default(&self.folded),
            forked: self.forked,
            skipped: self.skipped,
            summarized: self.summarized.to_wire(),
        }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(Self {
            applied: or_default(proto.applied)?,
            folded: or_default(proto.folded)?,
            forked: proto.forked,
            skipped: proto.skipped,
            summarized: Wire::from_wire(proto.summarized)?,
        })
    }
}

impl Wire for InDoubt {
    type Proto = proto::InDoubt;

    fn to_wire(&self) -> Self::Proto {
        proto::InDoubt { upload: self.upload as u32, after: self.after, last: self.last }
    }

    fn from_wire(proto::InDoubt { upload, after, last }: Self::Proto) -> Result<Self, WireError> {
        Ok(Self { upload: upload as usize, after, last })
    }
}

impl Wire for Home {
    type Proto = proto::Home;

    fn to_wire(&self) -> Self::Proto {
        proto::Home { ledger: self.ledger.to_wire(), complete: self.complete }
    }

    fn from_wire(proto::Home { ledger, complete }: Self::Proto) -> Result<Self, WireError> {
        Ok(Self { ledger: LedgerId::from_wire(ledger)?, complete })
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;

    /// With a field from a later release after the others.
    fn decode(proto: &proto::SyncReply) -> Result<SyncReply, WireError> {
        let features = proto.features | sdk::baseline().0;
        let mut message = proto::SyncReply { features, ..proto.clone() }.encode_to_vec();
        prost::encoding::string::encode(999, &"later".to_owned(), &mut message);
        SyncReply::decode(&[vec![PROTOCOL_VERSION, message.len() as u8], message].concat().into())
    }

    #[test]
    fn what_is_absent_or_unknown_is_neither_safe_nor_current() {
        for value in [0, 99] {
            let relay = Some(proto::RelayReply { coverage: value, ..Default::default() });
            let (receipts, freshness, verdict) = (vec![proto::Receipt::default()], value, value);
            let proto =
                proto::SyncReply { receipts, freshness, verdict, relay, ..Default::default() };
            let reply = decode(&proto).unwrap();
            assert!(reply.may_be_stale && reply.lacks_own_updates && !reply.receipts[0].safe);
            assert_eq!((reply.verdict, reply.relay.coverage), (None, Coverage::Lacking));
        }
    }

    #[test]
    fn an_unknown_feature_may_be_announced_but_not_required() {
        assert!(decode(&proto::SyncReply { features: 1 << 60, ..Default::default() }).is_ok());
        let proto = proto::SyncReply { required_features: 1 << 60, ..Default::default() };
        assert_eq!(decode(&proto), Err(WireError::Unknown));
    }
}
