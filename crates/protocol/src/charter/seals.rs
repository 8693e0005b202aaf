//! The ledgers that count nothing more, because all their disks were lost.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_lattice::Lattice;
use serde::{Deserialize, Deserializer, Serialize, de::Error as _};

use crate::{LedgerId, edge::Entries, stored};

/// Each sealed ledger, with the totals that it had published and then its summary, if any: the totals of that,
/// and a digest in place of its marks. A seal is never lifted.
///
/// The totals are kept here because no ledger's disk has them any more, and every edge has this.
/// Two seals of one ledger are both lower bounds, so either's totals will do. But what keepers have
/// added to one summary may be in another, so where the summaries differ, neither is kept.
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
        let mut has_changed = false;
        for (&ledger, theirs) in &other.0 {
            let joined = match self.0.get(&ledger) {
                Some(ours) if ours != theirs => join(ours, theirs),
                _ => theirs.clone(),
            };
            has_changed |= self.0.insert(ledger, joined.clone()) != Some(joined);
        }
        has_changed
    }
}

fn join(ours: &[u8], theirs: &[u8]) -> Bytes {
    let [(our_totals, our_summary), (their_totals, their_summary)] = [ours, theirs].map(|seal| {
        let summary = stored::decode_front::<Entries>(seal).map_or(&[][..], |(_, rest)| rest);
        (&seal[..seal.len() - summary.len()], summary)
    });
    let summary = if our_summary == their_summary { our_summary } else { &[] };
    [our_totals.max(their_totals), summary].concat().into()
}
