//! Which SQL file says what a device may write.
//!
//! The cluster's does, as the device last heard it. But a game that has been updated since may have a later
//! one. So it saves what either file allows, until an edge that reaches all the others has told it of
//! another. Edges decline what the cluster forbids.

use driftwood_flow::{Key, Limits, RelationId, WriteCheck};

use super::{Device, Identity};
use crate::{Storage, SyncReply, VersionId, storage::Space, stored};

/// One file's leave to write a tally.
pub(super) struct Grant {
    pub limits: Limits,
    check: Option<WriteCheck>,
}

impl Grant {
    /// `None` if a policy forbids `key`.
    pub fn limits_for(&self, key: &Key) -> Option<Limits> {
        self.check.as_ref().is_none_or(|check| check.allows(key)).then_some(self.limits)
    }
}

impl Device {
    /// A write to `tally` is saved if one of these allows it.
    pub(super) fn grants(&self, tally: RelationId) -> Vec<Grant> {
        let Identity { role, claims, .. } = &self.identity;
        let grants = [self.subscriptions.followed(), &self.app].into_iter().filter_map(|app| {
            let limits = app.may_write(role, tally)?;
            Some(Grant { limits, check: app.write_check(role, claims, tally) })
        });
        grants.take(if self.has_heard_file { 1 } else { 2 }).collect()
    }

    /// Notes if `reply`, which has been taken in, shows that the cluster has another file than this game.
    /// Its request `followed` that version.
    pub(super) fn note_file_heard(
        &mut self,
        disk: &mut dyn Storage,
        followed: VersionId,
        reply: &SyncReply,
    ) {
        let is_edge_behind = reply.catching_up
            || reply.may_lack_files && followed.digest != self.app.digest()
            || reply.version.as_ref().is_some_and(|it| it.id < self.followed_id());
        let is_other = self.subscriptions.followed().digest() != self.app.digest();
        if is_other && !is_edge_behind && !std::mem::replace(&mut self.has_heard_file, true) {
            disk.put(&key(), &stored::encode(&self.app.digest()));
        }
    }
}

/// The digest of the SQL file of the game that last heard that the cluster has another.
pub(super) fn last_to_hear(disk: &mut dyn Storage) -> Option<u64> {
    stored::decode(&disk.get(&key())?).ok()
}

fn key() -> Vec<u8> {
    Space::Device.key(&[b"game"])
}
