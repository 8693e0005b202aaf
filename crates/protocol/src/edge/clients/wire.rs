//! How the questions that an edge asks for its clients travel.

use driftwood_wire::edge as proto;

use super::{debts::AccountId, lookup::Query};
use crate::{
    WireError, WriterId,
    wire::{Wire, fields},
};

fields!(Query => proto::Query { ledger, prefixes, cells: maybe_opaque });

impl Wire for AccountId {
    type Proto = proto::Id;

    fn to_wire(&self) -> Self::Proto {
        self.0.0.to_wire()
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Wire::from_wire(proto).map(WriterId).map(Self)
    }
}
