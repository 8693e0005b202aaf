//! What a disk holds, read without starting an edge on it.

use bytes::Bytes;

use super::{book::Record, pile::Header};
use crate::{Storage, Update, Updates, storage::Space, wire};

/// The updates on an edge's disk: each folded total as one, then those of every batch that it
/// holds. Batches may overlap. This is how a check tells whether "safe" was true.
pub fn stored_updates(disk: &mut dyn Storage) -> Vec<Update> {
    let mut updates = Vec::new();
    disk.scan(&Space::Ledgers.key(&[]), &mut |_, record| {
        let Record { totals, .. } = wire::decode(record).unwrap_or_default();
        updates.extend(totals.iter().map(|(cell, amount)| Update { cell, amount }));
    });
    disk.scan(&Space::Batches.key(&[]), &mut |_, record| {
        let batch = wire::decode::<(Header, Bytes)>(record).and_then(|it| Updates::decode(&it.1));
        updates.extend(batch.iter().flat_map(Updates::unpack));
    });
    updates
}
