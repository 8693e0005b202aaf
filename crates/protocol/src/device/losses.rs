//! What a device does when it hears that edges have lost data for good: a ledger has been sealed,
//! or the whole cluster restored from a backup.
//!
//! Either way it sends again all that it still holds, and says where that begins, so that the ledger
//! does not wait for what came before. It stamps nothing anew.

use super::{Device, own_levels::OwnLevel};
use crate::{OpenError, Storage, SyncReply};

impl Device {
    /// Says whether `reply` tells of a loss that concerns the device, and is news to it.
    pub(super) fn receive_losses(
        &mut self,
        disk: &mut dyn Storage,
        reply: &SyncReply,
    ) -> Result<bool, OpenError> {
        let record = &mut self.record;
        record.homing.flee(&reply.sealed, &reply.homes);
        let is_restored = record.restoration.is_some_and(|known| known < reply.restoration);
        if is_restored {
            record.outbox.note_restoration(disk)?;
            self.start_over(disk)?;
        }
        let is_sealed = self.record.outbox.seal(disk, &reply.sealed)?;
        self.record.restoration = self.record.restoration.max(Some(reply.restoration));
        Ok(is_sealed || is_restored)
    }

    /// Forgets the views and the counts, which may show what the cluster no longer has.
    fn start_over(&mut self, disk: &mut dyn Storage) -> Result<(), OpenError> {
        self.subscriptions.start_over(disk)?;
        OwnLevel::forget_counts(disk, &self.app);
        self.has_started_over = true;
        OwnLevel::restore(disk, &self.app, self.subscriptions.holder_mut())
    }

    /// Whether it has emptied its views since it was opened, and so watches nothing any more.
    pub fn has_started_over(&self) -> bool {
        self.has_started_over
    }
}
