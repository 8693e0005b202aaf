//! Downloads on a disk that several applications use. Those that the present one lacks lie *dormant*.

use driftwood_flow::RelationId;

use super::Subscriptions;
use crate::{Storage, storage::Space};

impl Subscriptions {
    /// Says whether [`Self::open`] is to leave alone the downloads that its application lacks.
    pub(crate) fn set_shared(disk: &mut dyn Storage, is_shared: bool) {
        if is_shared { disk.put(&key(), &[1]) } else { disk.delete(&key()) }
    }

    pub(super) fn is_shared(disk: &mut dyn Storage) -> bool {
        disk.get(&key()).is_some()
    }

    pub(crate) fn has_dormant(&self) -> bool {
        !self.dormant.is_empty()
    }

    pub(crate) fn is_dormant(&self, relation: RelationId) -> bool {
        self.dormant.contains(&relation)
    }

    /// Has every download take up the cluster's version, which may have come while it lay dormant.
    pub(crate) fn follow_again(&mut self, disk: &mut dyn Storage) {
        let Some(version) = &self.version else { return };
        for subscription in self.each.values_mut() {
            subscription.follow(disk, &mut self.holder, &version.app);
            subscription.set_claims(disk, &self.claims);
        }
        self.tell_shortfalls();
    }
}

fn key() -> Vec<u8> {
    Space::Device.key(&[b"is shared"])
}
