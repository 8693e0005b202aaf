//! How the pieces of long messages travel.

use driftwood_wire::edge::{self as proto, topic::Kind};

use crate::{
    WireError,
    edge::message::{Arrived, Piece, Topic},
    wire::{Wire, fields},
};

fields!(Piece => proto::Piece { topic: needed, parcel, offset, parcel_bytes, bytes });
fields!(Arrived => proto::Arrived { topic: needed, parcel, received, has_gap });

impl Wire for Topic {
    type Proto = proto::Topic;

    fn to_wire(&self) -> Self::Proto {
        let (kind, subject) = match *self {
            Self::Edits => (Kind::Edits, 0),
            Self::Report(node) => (Kind::Report, node.to_wire().into()),
            Self::Totals => (Kind::Totals, 0),
            Self::Answer => (Kind::Answer, 0),
            Self::Page => (Kind::Page, 0),
            Self::Stamps => (Kind::Stamps, 0),
            Self::News => (Kind::News, 0),
            Self::Charter => (Kind::Charter, 0),
            Self::Summary(ledger) => (Kind::Summary, ledger.to_wire().into()),
            Self::Want => (Kind::Want, 0),
            Self::Ask => (Kind::Ask, 0),
            Self::DiskIncarnations => (Kind::DiskIncarnations, 0),
            Self::Absences => (Kind::Absences, 0),
            Self::GivenUp(ledger) => (Kind::GivenUp, ledger.to_wire().into()),
            Self::Gathered => (Kind::Gathered, 0),
            Self::Offer(nonce) => (Kind::Offer, nonce),
            Self::Counted => (Kind::Counted, 0),
            Self::OrphanedTotals(ledger) => (Kind::OrphanedTotals, ledger.to_wire().into()),
            Self::Evidence(ledger) => (Kind::Evidence, ledger.to_wire().into()),
            Self::Lookup => (Kind::Lookup, 0),
            Self::Spool(ledger) => (Kind::Spool, ledger.to_wire().into()),
            Self::Unknown { kind, subject } => return proto::Topic { kind, subject },
        };
        proto::Topic { kind: kind.into(), subject }
    }

    fn from_wire(proto::Topic { kind, subject }: Self::Proto) -> Result<Self, WireError> {
        Ok(match Kind::try_from(kind) {
            Ok(Kind::Edits) => Self::Edits,
            Ok(Kind::Report) => Self::Report(read_subject(subject)?),
            Ok(Kind::Totals) => Self::Totals,
            Ok(Kind::Answer) => Self::Answer,
            Ok(Kind::Page) => Self::Page,
            Ok(Kind::Stamps) => Self::Stamps,
            Ok(Kind::News) => Self::News,
            Ok(Kind::Charter) => Self::Charter,
            Ok(Kind::Summary) => Self::Summary(read_subject(subject)?),
            Ok(Kind::Want) => Self::Want,
            Ok(Kind::Ask) => Self::Ask,
            Ok(Kind::DiskIncarnations) => Self::DiskIncarnations,
            Ok(Kind::Absences) => Self::Absences,
            Ok(Kind::GivenUp) => Self::GivenUp(read_subject(subject)?),
            Ok(Kind::Gathered) => Self::Gathered,
            Ok(Kind::Offer) => Self::Offer(subject),
            Ok(Kind::Counted) => Self::Counted,
            Ok(Kind::OrphanedTotals) => Self::OrphanedTotals(read_subject(subject)?),
            Ok(Kind::Evidence) => Self::Evidence(read_subject(subject)?),
            Ok(Kind::Lookup) => Self::Lookup,
            Ok(Kind::Spool) => Self::Spool(read_subject(subject)?),
            Ok(Kind::Unspecified) | Err(_) => Self::Unknown { kind, subject },
        })
    }
}

fn read_subject<T: Wire<Proto = u32>>(subject: u64) -> Result<T, WireError> {
    T::from_wire(subject.try_into().or(Err(WireError::Malformed))?)
}
