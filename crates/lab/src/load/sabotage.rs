//! Errors planted between light phones and edges, to show that the checks can fail.

use driftwood_protocol::download::{Field, Item};

use crate::workload::{CampaignId, PhoneId};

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
    /// A few phones get one bit flipped on the wire, in bytes that the others got whole.
    FlipWireBit,
    /// One bound in ten is dropped from replies, so a campaign at its cap stays listed.
    DropBound,
    /// A resumed sync does not name the impressions that an earlier attempt made safe.
    ForgetUnreflected,
    /// An impression is lost on the way up.
    LoseImpression,
    /// An impression is sent twice.
    DoubleImpression,
}

impl Sabotage {
    /// Passes on what is left of one item of a reply.
    pub fn item<E>(
        self,
        item: Item<'_, '_>,
        deliver: impl FnOnce(Item<'_, '_>) -> Result<(), E>,
    ) -> Result<(), E> {
        match (self, item) {
            (Self::FlipPayload, Item::Value { name, value: Field::Bytes([first, rest @ ..]) })
                if name.seq % 100 < 4 =>
            {
                deliver(Item::Value { name, value: Field::Bytes(&[&[first ^ 1], rest].concat()) })
            }
            (Self::DropRow, Item::Derivation { row: [Field::Int(id), ..], .. })
                if id % 100 == 0 =>
            {
                Ok(())
            }
            (Self::DropRemoval, Item::RemovedDots(run)) if run.first % 10 == 1 => Ok(()),
            (Self::DropBound, Item::Bound { key: [Field::Int(id)], .. }) if id % 10 == 0 => Ok(()),
            (Self::StaleList, _) => Ok(()),
            _ => deliver(item),
        }
    }

    /// What a phone gets in place of a piece. The middle of a long one is its payloads.
    pub fn piece(self, phone: PhoneId, bytes: &[u8]) -> Option<Vec<u8>> {
        (self == Self::FlipWireBit && phone % 16 == 1 && bytes.len() > 4096).then(|| {
            let mut damaged = bytes.to_vec();
            damaged[bytes.len() / 2] ^= 1;
            damaged
        })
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
