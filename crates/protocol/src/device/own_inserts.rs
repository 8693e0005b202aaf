//! The device's inserts that downloads have shown, so that it can tell if a rival replaces one later.
//!
//! Invariant: a record has no values. Those that are reported come from the version that a download displaces.
//! Cost: on disk, the key and about 25 bytes for each row that the device has inserted, until that is replaced.

use driftwood_flow::{Key, RelationId};
use driftwood_lattice::Birth;
use serde::{Deserialize, Serialize};

use crate::{Storage, storage::Space, stored};

#[derive(Serialize, Deserialize)]
pub(super) struct OwnInsert {
    /// The id of its call, and its place in that.
    pub write: (u64, u32),
    pub birth: Option<Birth>,
}

fn name(table: RelationId, key: &Key) -> Vec<u8> {
    Space::Device.key(&[b"own inserts", &stored::encode(&(table, key))])
}

impl OwnInsert {
    pub fn save(&self, table: RelationId, key: &Key, disk: &mut dyn Storage) {
        disk.put(&name(table, key), &stored::encode(self));
    }

    /// Removes the record of that key, if it is of this `birth`.
    pub fn take(
        table: RelationId,
        key: &Key,
        birth: Option<Birth>,
        disk: &mut dyn Storage,
    ) -> Option<Self> {
        let name = name(table, key);
        let own = stored::decode::<Self>(&disk.get(&name)?).ok().filter(|it| it.birth == birth)?;
        disk.delete(&name);
        Some(own)
    }
}
