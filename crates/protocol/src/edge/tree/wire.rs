//! How the tree's types travel.

use driftwood_wire::edge::{self as proto, watch};

use super::{Buckets, Entries, Node, Report, Scope, Watch, reports::Has};
use crate::{
    WireError,
    wire::{
        Wire, fields,
        fields::{maybe_opaque, opaque},
        variants,
    },
};

fields!(Watch => proto::Watch { node, session, sent_at, has, wave });
variants!(Has => watch::Has { UpTo, Totals });
fields!((Node, Entries) => proto::NodeTotals { node, totals: opaque });
fields!((Node, Buckets) => proto::NodeDigests { node, digests: needed });
fields!((Node, u64) => proto::Unreached { node, digest });
fields!((Scope, Entries) => proto::ScopeTotals { node, totals: opaque });

impl Wire for Report {
    type Proto = proto::Report;

    fn to_wire(&self) -> Self::Proto {
        let &Self { node, session, after, up_to, as_of, is_complete, wave, ref entries, ref frame } =
            self;
        let (entries, frame) = (opaque::write(entries), maybe_opaque::write(frame));
        let (node, session) = (node.to_wire(), session.to_wire());
        proto::Report { node, session, after, up_to, as_of, is_complete, wave, entries, frame }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        let proto::Report { node, session, after, up_to, as_of, is_complete, wave, entries, frame } =
            proto;
        let (entries, frame) = (opaque::read(entries)?, maybe_opaque::read(frame)?);
        let (node, session) = (Wire::from_wire(node)?, Wire::from_wire(session)?);
        Ok(Self { node, session, after, up_to, as_of, is_complete, wave, entries, frame })
    }
}

impl Wire for Node {
    type Proto = u32;

    fn to_wire(&self) -> u32 {
        u32::from(self.index) << 8 | u32::from(self.level)
    }

    fn from_wire(node: u32) -> Result<Self, WireError> {
        Ok(Self { level: node as u8, index: (node >> 8).try_into().or(Err(WireError::Malformed))? })
    }
}

impl Wire for Scope {
    type Proto = Option<u32>;

    fn to_wire(&self) -> Self::Proto {
        match self {
            Self::Under(node) => Some(node.to_wire()),
            Self::All => None,
        }
    }

    fn from_wire(node: Self::Proto) -> Result<Self, WireError> {
        Ok(Option::from_wire(node)?.map_or(Self::All, Self::Under))
    }
}

impl Wire for Buckets {
    type Proto = proto::Digests;

    fn to_wire(&self) -> Self::Proto {
        proto::Digests { buckets: self.0.clone() }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(Self(proto.buckets))
    }
}
