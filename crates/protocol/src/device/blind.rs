//! Counts the operations on sets that the device's role may not read.
//!
//! Such a one counts on from the history that views have brought, if any. A longer one beats it, and no
//! edge may say whether there is one. So each is reported, whatever the set holds.

use driftwood_flow::{RelationId, TallyKind};

use super::Device;
use crate::{OpenError, Storage, storage::Space, stored};

pub(super) fn load(disk: &mut dyn Storage) -> Result<u64, OpenError> {
    let count = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
    count.map(Option::unwrap_or_default).or(Err(OpenError::Damaged("count of blind writes")))
}

impl Device {
    pub(super) fn writes_blindly(&self, tally: RelationId) -> bool {
        self.app[tally].tally_kind() == Some(TallyKind::Set)
            && !self.app[tally].is_local()
            && !self.subscriptions.followed().may_read(&self.identity.role, tally)
    }

    pub(super) fn note_blind(&mut self, disk: &mut dyn Storage, count: u64) {
        if count > 0 {
            self.blind += count;
            disk.put(&key(), &stored::encode(&self.blind));
        }
    }
}

fn key() -> Vec<u8> {
    Space::Device.key(&[b"blind"])
}
