//! From storage versions 4 and 5 to version 6.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{EdgeId, Epoch, Storage, storage::Space, stored};

/// A seat's entry in version 5, when a promotion raised the rank.
#[derive(Serialize, Deserialize)]
struct Entry {
    rank: u32,
    disk_incarnation: [u8; 8],
}

/// Adds a count of promotions to each seat's entry. A damaged record is left for `open` to report.
pub(super) fn disk_incarnations(disk: &mut dyn Storage) {
    let key = Space::Edge.key(&[b"epoch"]);
    let old: Option<(BTreeMap<EdgeId, Entry>, Epoch, u64)> =
        disk.get(&key).and_then(|record| stored::decode(&record).ok());
    if let Some((entries, epoch, called)) = old {
        let promotions = 0_u32;
        let entries = entries.into_iter().map(|(seat, entry)| (seat, (entry, promotions)));
        disk.put(&key, &stored::encode(&(BTreeMap::from_iter(entries), epoch, called)));
    }
}
