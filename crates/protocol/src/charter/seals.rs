//! The ledgers that count nothing more, because all their disks were lost.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_lattice::Lattice;
use serde::{Deserialize, Deserializer, Serialize, de::Error as _};

use crate::{LedgerId, edge::Entries, stored};

/// Each sealed ledger, with the totals that it had published. A seal is never lifted.
///
/// The totals are kept here because no ledger's disk has them any more, and every edge has this.
/// Two seals of one ledger are both lower bounds, so either will do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seals(#[serde(deserialize_with = "sound")] pub(crate) BTreeMap<LedgerId, Bytes>);

/// Totals that do not decode spoil their charter, whether it is read from a disk or from a message.
fn sound<'de, D: Deserializer<'de>>(from: D) -> Result<BTreeMap<LedgerId, Bytes>, D::Error> {
    let seals = BTreeMap::<LedgerId, Bytes>::deserialize(from)?;
    for totals in seals.values() {
        stored::decode_front::<Entries>(totals).map_err(D::Error::custom)?;
    }
    Ok(seals)
}

impl Seals {
    /// Whether `ledger` is sealed.
    pub fn contains(&self, ledger: LedgerId) -> bool {
        self.0.contains_key(&ledger)
    }

    /// The sealed ledgers, in order.
    pub fn ledgers(&self) -> impl Iterator<Item = LedgerId> {
        self.0.keys().copied()
    }
}

impl Lattice for Seals {
    fn merge(&mut self, other: &Self) -> bool {
        let is_news = |(ledger, totals): &(&LedgerId, &Bytes)| self.0.get(ledger) < Some(totals);
        let news = Vec::from_iter(other.0.iter().filter(is_news));
        self.0.extend(news.iter().map(|&(&ledger, totals)| (ledger, totals.clone())));
        !news.is_empty()
    }
}
