//! The steps to storage version 8.

use crate::{
    OpenError, Storage,
    edge::{Entries, Node},
    storage::Space,
    stored,
};

/// Before storage version 8, an orphaned total had a second column of evidence, for what carriers had
/// brought. That could count a batch twice, and is dropped.
pub(super) fn orphaned_totals(disk: &mut dyn Storage) -> Result<(), OpenError> {
    let mut records = Vec::new();
    disk.scan(&Space::Ledgers.key(&[]), &mut |key, record| {
        if key.get(3..) == Some(b"x") {
            records.push((key.to_vec(), stored::decode(record)));
        }
    });
    for (key, old) in records {
        let old: Vec<(Node, bool, Entries, Entries, Entries)> =
            old.map_err(|_| OpenError::Damaged("lost totals"))?;
        let new = old
            .into_iter()
            .map(|(node, is_lost, totals, before, _)| (is_lost, node, totals, before));
        disk.put(&key, &stored::encode(&Vec::from_iter(new)));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use driftwood_flow::RelationId;
    use driftwood_lattice::Lane;

    use super::*;
    use crate::{Cell, LedgerId, MemoryStorage, Update, Updates};

    #[test]
    fn a_lost_total_keeps_its_node_and_its_first_evidence() {
        let cell = Cell { tally: RelationId(1), lane: Lane::Up, key: 4_i64.into() };
        let updates = Updates::pack(&[Update { cell, amount: 1 }]);
        let column = |number| Entries::listed(updates.cells(), &[number]);
        let (key, node) = (Space::Ledgers.key(&[&[0, 2], b"x"]), Node::from(LedgerId(2)));
        let mut disk = MemoryStorage::default();
        disk.put(&key, &stored::encode(&vec![(node, true, column(9), column(3), column(1))]));
        orphaned_totals(&mut disk).unwrap();
        let migrated = stored::encode(&vec![(true, node, column(9), column(3))]);
        assert_eq!(disk.get(&key), Some(migrated.to_vec()));
    }
}
