//! Errors planted between light phones and edges, to show that the checks can fail.

use driftwood_protocol::download::{Field, Item};

use crate::workload::CampaignId;

/// One kind of error. It strikes every light phone's syncs during the load.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize,
)]
pub enum Sabotage {
    /// One bit is flipped in a few of the payloads.
    FlipPayload,
    /// One row in a hundred is dropped from replies.
    DropRow,
    /// One removal in ten is dropped from replies.
    DropRemoval,
    /// Replies bring nothing new, so a phone keeps its old list.
    StaleList,
    /// An impression is lost on the way up.
    LoseImpression,
    /// An impression is sent twice.
    DoubleImpression,
}

impl Sabotage {
    /// Passes on what is left of one item of a reply.
    pub fn item(self, item: Item<'_, '_>, mut deliver: impl FnMut(Item<'_, '_>)) {
        match (self, item) {
            (Self::FlipPayload, Item::Value { name, value: Field::Bytes([first, rest @ ..]) })
                if name.seq % 100 < 4 =>
            {
                deliver(Item::Value { name, value: Field::Bytes(&[&[first ^ 1], rest].concat()) });
            }
            (Self::DropRow, Item::Derivation { row: [Field::Int(id), ..], .. })
                if id % 100 == 0 => {}
            (Self::DropRemoval, Item::Deaths(run)) if run.first % 10 == 1 => {}
            (Self::StaleList, _) => {}
            _ => deliver(item),
        }
    }

    /// Changes a batch on its way up.
    pub fn batch(self, batch: &mut Vec<CampaignId>) {
        match self {
            Self::LoseImpression => _ = batch.pop(),
            Self::DoubleImpression => batch.extend(batch.last().copied()),
            _ => {}
        }
    }
}
