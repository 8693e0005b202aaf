//! From storage version 6 to version 7.

use bytes::Bytes;

use crate::{
    OpenError, Run, Storage,
    edge::{Entries, Node, parse_batch_key},
    ranges::Runs,
    storage::Space,
    stored,
};

/// Before storage version 7, an entry of the log said whether it was a total or a carrier's sum. Reads
/// have seen those sums, and each is a lower bound of its node, so they become totals.
pub(super) fn carried_sums(disk: &mut dyn Storage) -> Result<(), OpenError> {
    let mut records = Vec::new();
    disk.scan(&Space::Heard.key(&[]), &mut |key, record| {
        records.push((key.to_vec(), stored::decode::<Vec<(bool, (Node, Entries))>>(record)));
    });
    for (key, record) in records {
        let entries = record.map_err(|_| OpenError::Damaged("log of totals"))?;
        disk.put(&key, &stored::encode(&Vec::from_iter(entries.into_iter().map(|it| it.1))));
    }
    disk.delete_prefix(&Space::Edge.key(&[b"shown sum"]));
    Ok(())
}

/// Before storage version 7, a writer's batches counted in order. A header had the place from which its
/// batch was counted, or none while it waited behind a gap. Such a batch counts when its book opens.
pub(super) fn pending_log(disk: &mut dyn Storage) -> Result<(), OpenError> {
    /// The only flag that version 7 keeps.
    const IS_COPY: u8 = 1;
    let mut keys = Vec::new();
    disk.scan(&Space::Batches.key(&[]), &mut |key, _| keys.push(key.to_vec()));
    for key in keys {
        let record = disk.get(&key).and_then(|record| stored::decode(&record).ok());
        let (id, (chain, flags, counted_from, body)): (_, (u32, u8, Option<u64>, Bytes)) =
            parse_batch_key(&key).zip(record).ok_or(OpenError::Damaged("batch"))?;
        let admitted = counted_from.map(|after| id.run().within(Run { after, last: id.last }));
        let admitted: Runs = admitted.into_iter().collect();
        disk.put(&key, &stored::encode(&(chain, flags & IS_COPY, admitted, body)));
    }
    Ok(())
}
