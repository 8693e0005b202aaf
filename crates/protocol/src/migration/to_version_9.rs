//! The steps to storage version 9.

use crate::{
    OpenError, Storage,
    edge::{Entries, Node},
    storage::Space,
    stored,
};

/// Where a writer's held updates begin, and for each node and cell, how far beyond that they end.
type Hold = (u64, Vec<(Node, Entries)>);

/// Before storage version 9, a writer could have a second hold, tagged `f`, which withheld "folded"
/// but not "safe". It is merged into the first, tagged `h`.
pub(super) fn holds(disk: &mut dyn Storage) -> Result<(), OpenError> {
    let mut keys = Vec::new();
    disk.scan(&Space::Ledgers.key(&[]), &mut |key, _| {
        if key.get(3) == Some(&b'f') && key.len() == 4 + size_of::<crate::WriterId>() {
            keys.push((key.to_vec(), [&key[..3], b"h", &key[4..]].concat()));
        }
    });
    for (old_key, key) in keys {
        let records = [disk.get(&key), disk.get(&old_key)].into_iter().flatten();
        let holds = records.map(|it| stored::decode(&it)).collect::<Result<Vec<Hold>, _>>();
        let holds = holds.map_err(|_| OpenError::Damaged("updates held back"))?;
        let start = holds.iter().map(|hold| hold.0).min().unwrap_or(0);
        let ends = holds.iter().flat_map(|(after, ends)| {
            ends.iter().map(move |(node, ends)| (*node, ends.raised_by(after - start)))
        });
        disk.put(&key, &stored::encode(&(start, Vec::from_iter(ends))));
        disk.delete(&old_key);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use driftwood_flow::RelationId;
    use driftwood_lattice::Lane;

    use super::*;
    use crate::{Cell, LedgerId, MemoryStorage, Update, Updates, WriterId};

    #[test]
    fn a_writers_two_holds_become_one_with_the_same_ends() {
        let cell = Cell { tally: RelationId(1), lane: Lane::Up, key: 4_i64.into() };
        let updates = Updates::pack(&[Update { cell, amount: 1 }]);
        let end = |&end: &u64| (Node::from(LedgerId(2)), Entries::listed(updates.cells(), &[end]));
        let disk = |holds: &[(u8, u8, u64, &[u64])]| {
            let mut disk = MemoryStorage::default();
            for &(tag, writer, after, ends) in holds {
                let key = Space::Ledgers.key(&[&[0, 2, tag], &[writer; size_of::<WriterId>()]]);
                disk.put(&key, &stored::encode(&(after, Vec::from_iter(ends.iter().map(end)))));
            }
            disk
        };
        let mut old = disk(&[(b'h', 1, 10, &[2]), (b'f', 1, 7, &[1]), (b'f', 2, 5, &[3])]);
        holds(&mut old).unwrap();
        assert_eq!(old.0, disk(&[(b'h', 1, 7, &[5, 1]), (b'h', 2, 5, &[3])]).0);
    }
}
