//! Making a copy of one edge's disk fit for any seat of the same cluster.
//!
//! The copy is an old disk like any other: the edge takes new names, and catches up. It keeps no
//! totals that it heard from others, since copies of different moments would mask each other's counts.

use super::{ledger, tree::Tree};
use crate::{Charter, EdgeId, OpenError, Storage, storage::Space, wire};

/// Prepares `disk` for `seat`. A commit must follow, and no witness may vouch for it.
///
/// If every edge is restored, give them all one `restoration`, above any before it. Ledgers then stop
/// waiting for what was folded after the backup, and devices forget their views. Otherwise give 0.
pub fn prepare_restored(
    disk: &mut dyn Storage,
    seat: EdgeId,
    restoration: u64,
) -> Result<(), OpenError> {
    let record = disk.get(&Space::Charter.key(&[])).and_then(|it| wire::decode(&it).ok());
    let mut charter: Charter = record.ok_or(OpenError::Damaged("charter"))?;
    let layout = &charter.layout;
    layout.stage(seat).ok_or(OpenError::NoSuchSeat(seat))?;
    for id in layout.ledgers().filter(|&id| !layout.keepers(id).contains(&seat)) {
        ledger::erase_book(id, disk);
    }
    disk.delete_prefix(&Space::Edge.key(&[]));
    Tree::erase(disk);
    charter.restoration = charter.restoration.max(restoration);
    disk.put(&Space::Charter.key(&[]), &wire::encode(&charter));
    Ok(())
}
