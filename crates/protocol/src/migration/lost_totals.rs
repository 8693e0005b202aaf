//! A step to storage version 11, in which no update waits under a total that may be lost.

use crate::{
    OpenError, Storage,
    edge::{Entries, Node},
    storage::Space,
    stored,
};

/// Whether they are lost, their node, the totals, and the evidence for those.
type OldTotals = (bool, Node, Entries, Entries);

/// Moves the totals that were found lost into one record, and drops what was kept to judge the updates under them.
///
/// Those updates are in the books and the pending log like any other. They only waited to be called safe.
pub(super) fn migrate(disk: &mut dyn Storage) -> Result<(), OpenError> {
    let (mut keys, mut records) = (Vec::new(), Vec::new());
    disk.scan(
        &Space::Ledgers.key(&[]),
        &mut |key, record| match key.get(3..).unwrap_or_default() {
            b"x" => {
                keys.push(key.to_vec());
                records.push(stored::decode::<Vec<OldTotals>>(record));
            }
            // A writer's held-back updates, unproven batches, and proofs.
            [b'h', ..] | [b'u', b'b' | b'p', ..] => keys.push(key.to_vec()),
            _ => {}
        },
    );
    let records = Result::<Vec<_>, _>::from_iter(records);
    let totals = records.map_err(|_| OpenError::Damaged("lost totals"))?.into_iter().flatten();
    let lost = Vec::from_iter(totals.filter(|it| it.0).map(|(_, node, totals, _)| (node, totals)));
    if !keys.is_empty() {
        // Some of those updates may have been hidden, so the next reviews have devices check their numbers.
        let (wary_reviews, settled_losses) = (2_u8, 0_u64);
        let record = stored::encode(&((wary_reviews, settled_losses), lost));
        disk.put(&Space::Edge.key(&[b"shortfalls"]), &record);
    }
    keys.iter().for_each(|key| disk.delete(key));
    disk.delete_prefix(&Space::Contests.key(&[]));
    disk.delete_prefix(&Space::Edge.key(&[b"margins"]));
    Ok(())
}

#[cfg(test)]
mod tests {
    use driftwood_flow::RelationId;
    use driftwood_lattice::Lane;

    use super::*;
    use crate::{Cell, LedgerId, MemoryStorage, Update, Updates};

    #[test]
    fn lost_totals_and_the_books_stay_and_the_rest_goes() {
        let cell = Cell { tally: RelationId(1), lane: Lane::Up, key: 4_i64.into() };
        let updates = Updates::pack(&[Update { cell, amount: 1 }]);
        let column = |number| Entries::listed(updates.cells(), &[number]);
        let (key, node) =
            (|tag: &[u8]| Space::Ledgers.key(&[&[0, 2], tag]), Node::from(LedgerId(2)));
        let mut kept = MemoryStorage::default();
        [&b""[..], b"+", b"!", b"rw"].iter().for_each(|tag| kept.put(&key(tag), b"book"));

        let mut disk = kept.clone();
        let totals = [true, false].map(|is_lost| (is_lost, node, column(9), column(3)));
        disk.put(&key(b"x"), &stored::encode(&totals.to_vec()));
        [&b"hwriter"[..], b"ub0", b"up0"].iter().for_each(|tag| disk.put(&key(tag), b"old"));
        disk.put(&Space::Contests.key(&[b"cell"]), b"old");
        disk.put(&Space::Edge.key(&[b"margins", b"cell"]), b"old");
        migrate(&mut disk).unwrap();

        let record = stored::encode(&(2_u8, 0_u64, vec![(node, column(9))]));
        kept.put(&Space::Edge.key(&[b"shortfalls"]), &record);
        assert_eq!(disk.0, kept.0);
    }
}
