//! What a device does when edges may have lost data for good.
//!
//! In a new epoch it [checks](crate::Check) what it has been shown. If some of that is lost, it
//! *resets*: it fetches each relation whole, shows the old rows until the new ones are all there, and
//! then keeps nothing of its own but the updates that are still on their way. It also checks when its own
//! updates may not count. After a restore from a backup it resets with no check.
//!
//! After a seal or a restore it also sends again all that it still holds, and says where that begins,
//! so that the ledger does not wait for what came before. It stamps nothing anew.
//!
//! Invariant: reads go back only in a call that raises [`Status::resets`](super::Status::resets).

use std::collections::BTreeSet;

use driftwood_flow::RelationId;
use driftwood_lattice::Lattice;
use serde::{Deserialize, Serialize};

use super::{
    Device, carried, local_levels, own_levels::OwnLevel, rows::OwnRows, sharing::Missed, unread,
};
use crate::{
    Check, Epoch, OpenError, Storage, SyncReply,
    download::{Subscriptions, set_lengths},
    storage::{Space, require},
    stored, undoes,
};

/// What the device remembers of losses. It changes seldom, so it is stored apart from the record.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Losses {
    /// An epoch whose disks have all that the device was shown, if it knows of one.
    pub epoch: Option<Epoch>,
    /// During a reset: the relations that are still to be replaced.
    outdated: Option<BTreeSet<RelationId>>,
    pub resets: u64,
}

impl Losses {
    pub fn load(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let losses = disk.get(&losses_key()).map(|record| stored::decode(&record)).transpose();
        losses.map(Option::unwrap_or_default).map_err(|_| OpenError::Damaged("record of losses"))
    }

    pub fn save(&self, disk: &mut dyn Storage) {
        disk.put(&losses_key(), &stored::encode(self));
    }

    /// All that was downloaded has been dropped, which is a reset.
    pub fn note_salvage(disk: &mut dyn Storage) {
        let losses = Self::load(disk).unwrap_or_default();
        Self { epoch: None, resets: losses.resets + 1, ..losses }.save(disk);
        set_pending_check(disk, None);
    }

    pub fn is_resetting(&self) -> bool {
        self.outdated.is_some()
    }

    pub fn is_outdated(&self, relation: RelationId) -> bool {
        self.outdated.as_ref().is_some_and(|outdated| outdated.contains(&relation))
    }
}

/// The check that an edge last left pending, with its ticket.
///
/// Its claims must be kept as they were: the ticket says nothing of what the device was shown later.
pub(super) fn pending_check(disk: &mut dyn Storage) -> Result<Option<Check>, OpenError> {
    let check = disk.get(&check_key()).map(|record| stored::decode(&record)).transpose();
    require(check.ok(), "record of losses", disk).ok_or(OpenError::Damaged("record of losses"))
}

pub(super) fn set_pending_check(disk: &mut dyn Storage, check: Option<&Check>) {
    match check {
        Some(check) => disk.put(&check_key(), &stored::encode(check)),
        None => disk.delete(&check_key()),
    }
}

impl Device {
    /// Whether a reset is under way. Each of its steps raises [`Self::resets`].
    pub fn is_resetting(&self) -> bool {
        self.losses.is_resetting()
    }

    /// Whether `reply` is of a restore that the device knows to be undone. Of two that know nothing of each
    /// other it cannot tell which is the later, so it follows the one that answers.
    pub(super) fn is_undone(&self, disk: &mut dyn Storage, reply: &SyncReply) -> bool {
        let theirs = reply.restoration;
        self.record.restoration.is_some_and(|own| {
            own != theirs
                && undoes(own, &undone_restorations(disk), theirs)
                && !undoes(theirs, &reply.undone_restorations, own)
                // Even the cluster as it was founded outlives a restore that was thrown away.
                && !reply.undone_restorations.contains(&own)
        })
    }

    /// Says whether `reply` tells of a seal or a restore that concerns the device, and is news to it.
    pub(super) fn receive_losses(
        &mut self,
        disk: &mut dyn Storage,
        reply: &SyncReply,
    ) -> Result<bool, OpenError> {
        // A pack may still be coming for a reply that another sync has overtaken.
        if self.is_undone(disk, reply) {
            return Ok(false);
        }
        let record = &mut self.record;
        // Before its first reply a device has nothing to check, unless damage has taken some of its writes.
        let is_new = record.restoration.is_none() && self.losses.resets == 0;
        self.losses.epoch =
            (is_new || self.losses.epoch == Some(reply.epoch)).then_some(reply.epoch);
        record.homing.flee(&reply.sealed, &reply.homes);
        let is_restored = record.restoration.is_some_and(|known| known != reply.restoration);
        if is_restored {
            record.outbox.note_restoration();
            Self::doubt_date(disk);
            let is_sparing = !self.losses.is_resetting();
            self.begin_reset(disk);
            unread::set_sparing(disk, is_sparing);
        }
        let is_sealed = self.record.outbox.seal(&reply.sealed);
        self.record.restoration = Some(reply.restoration);
        if !reply.undone_restorations.is_empty() {
            let mut undone = undone_restorations(disk);
            if !reply.undone_restorations.iter().all(|it| undone.contains(it)) {
                undone.extend(&reply.undone_restorations);
                disk.put(&undone_key(), &stored::encode(&undone));
            }
        }
        Ok(is_sealed || is_restored)
    }

    /// Changes no read yet.
    pub(super) fn begin_reset(&mut self, disk: &mut dyn Storage) {
        self.note_missed(disk, Missed::Reset);
        self.losses.outdated = Some(self.subscriptions.relations().collect());
        self.losses.epoch = None;
        set_pending_check(disk, None);
        unread::set_sparing(disk, false);
        carried::erase(disk);
        self.refetch_outdated(disk);
    }

    pub(super) fn refetch_outdated(&mut self, disk: &mut dyn Storage) {
        for &relation in self.losses.outdated.iter().flatten() {
            self.subscriptions.refetch(disk, relation);
        }
    }

    /// Takes a reset a step further, if one is under way, now that the relations `fetched` are whole.
    ///
    /// A holder cannot forget, so the disk is changed, and then read into a new one.
    pub(super) fn advance_reset(
        &mut self,
        disk: &mut dyn Storage,
        fetched: &[RelationId],
    ) -> Result<(), OpenError> {
        let readable = self.readable();
        let Some(outdated) = &mut self.losses.outdated else { return Ok(()) };
        let replaced = Vec::from_iter(outdated.extract_if(.., |it| fetched.contains(it)));
        let is_over = !readable.iter().any(|relation| outdated.contains(relation));
        if replaced.is_empty() && !is_over {
            return Ok(());
        }
        self.note_missed(disk, Missed::Reset);
        self.settle_rows(disk, false);
        let mut seen = self.subscriptions.shown_levels(disk);
        OwnLevel::scan(disk, &self.app, |place, own| {
            seen.entry(place).or_default().merge(&own.level);
        })?;
        replaced.iter().for_each(|&relation| self.subscriptions.forget_earlier(disk, relation));
        // No edge will send those that are left, so nothing of them can be trusted again.
        for relation in self.losses.outdated.take_if(|_| is_over).into_iter().flatten() {
            self.subscriptions.empty(disk, relation);
        }
        if !self.losses.is_resetting() {
            self.take_back_date(disk);
        }
        self.subscriptions =
            Subscriptions::open(self.app.clone(), &self.identity.claims_in_role(), disk)?;
        if is_over {
            let unsafe_totals = self.unsafe_totals(disk)?;
            let spared = self.spared_tallies(disk)?;
            OwnLevel::rebuild(disk, &self.app, &unsafe_totals, &spared)?;
            if spared.is_empty() {
                self.forget_unread_writes(disk)?;
            }
            self.erase_unsendable_rows(disk);
        }
        self.rows = OwnRows::load(disk, self.subscriptions.holder_mut())?;
        self.recalled = OwnLevel::restore(disk, &self.app, &mut self.subscriptions)?;
        local_levels::restore(disk, self.subscriptions.holder_mut())?;
        seen.retain(|(tally, key), level| !self.holder().level(*tally, key).covers(level));
        set_lengths::keep(disk, [&self.app, self.subscriptions.followed()], &seen);
        self.losses.resets += 1;
        Ok(())
    }
}

fn losses_key() -> Vec<u8> {
    Space::Device.key(&[b"losses"])
}

/// All that any edge has named as undone.
fn undone_restorations(disk: &mut dyn Storage) -> BTreeSet<u64> {
    stored::read(&undone_key(), "record of losses", disk).unwrap_or_default()
}

fn undone_key() -> Vec<u8> {
    Space::Device.key(&[b"undone restores"])
}

fn check_key() -> Vec<u8> {
    Space::Device.key(&[b"check"])
}
