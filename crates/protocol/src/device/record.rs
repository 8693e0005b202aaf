//! All that a device remembers besides its updates, levels and views: about a hundred bytes.
//!
//! Without it no update can be sent, so it is stored twice, in one commit, and again in a [spare](super::Spare)
//! and with the copy of the outbox.

use std::collections::BTreeMap;

use driftwood_flow::{App, RelationId};
use serde::{Deserialize, Serialize};

use super::{Identity, Strays, homing::Homing, outbox::Outbox};
use crate::{OpenError, Storage, storage::Space, stored};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DeviceRecord {
    /// The variables of the application that made the folder. Every version of it has some of them.
    variables: Vec<RelationId>,
    /// Edges derive writers from the subject, so a resend under another would count twice.
    pub subject: String,
    pub outbox: Outbox,
    /// Rises with each new subscription, role, claims or discard, so that a sync that is under way notices.
    pub subscription_mark: u64,
    /// Rises with each call that writes to a local table or tally, from any number.
    pub local_writes: u64,
    unused: Unused,
    pub homing: Homing,
    pub last_sync_ms: Option<u64>,
    /// The cluster's, once an edge has answered.
    pub restoration: Option<u64>,
}

/// Where earlier releases counted what was written between two syncs. It keeps the stored form.
type Unused = [BTreeMap<RelationId, [u64; 2]>; 2];

impl DeviceRecord {
    pub fn new(app: &App, identity: &Identity) -> Self {
        Self {
            variables: (app.relations().filter(|(_, it)| !it.is_view()).map(|(id, _)| id))
                .collect(),
            subject: identity.subject().into(),
            outbox: Outbox::default(),
            subscription_mark: 0,
            local_writes: 0,
            unused: Unused::default(),
            homing: Homing::new(identity.home),
            last_sync_ms: None,
            restoration: None,
        }
    }

    /// The record on disk, if there is one. It must be of a version of this application, and this subject's.
    pub fn load(
        disk: &mut dyn Storage,
        app: &App,
        subject: &str,
    ) -> Result<Option<Self>, OpenError> {
        let Some(bytes) = disk.get(&Space::Device.key(&[])) else {
            let mut is_an_edge = false;
            disk.scan(&Space::Edge.key(&[]), &mut |_, _| is_an_edge = true);
            return if is_an_edge { Err(OpenError::Foreign("kind of replica")) } else { Ok(None) };
        };
        let mut record = Self::decode(&bytes).ok_or(OpenError::Damaged("record of the device"))?;
        if record.variables.iter().all(|&id| app.get(id).is_none()) {
            return Err(OpenError::Foreign("application"));
        }
        record.check_subject(subject)?;
        record.outbox.load_gaps(disk)?;
        Ok(Some(record))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        stored::decode::<Self>(bytes).ok().filter(|record| record.outbox.is_sound())
    }

    /// Where the two copies are stored.
    pub fn keys() -> [Vec<u8>; 2] {
        [Space::Device, Space::SpareRecord].map(|space| space.key(&[]))
    }

    /// Puts a sound copy of the record where [`Self::load`] looks. Says whether it had to take one of
    /// the `strays` or the `spare`, which may be old.
    pub fn recover(disk: &mut dyn Storage, strays: &Strays, spare: &[u8]) -> bool {
        let keys = Self::keys();
        let progress = |it: &Self| (it.writes(), it.outbox.in_doubt(), it.outbox.folded());
        let copies = keys.iter().rev().filter_map(|key| Self::decode(&disk.get(key)?));
        let copy = copies.max_by_key(progress);
        let strays = keys.iter().filter_map(|key| strays.get(key)).flatten();
        let others = strays.map(Vec::as_slice).chain([spare]).filter_map(Self::decode);
        // A copy that fits its checksum may be on a page that has gone back.
        let is_ahead = |it: &Self| copy.as_ref().is_none_or(|copy| it.writes() > copy.writes());
        let stray = others.filter(is_ahead).max_by_key(progress);
        let is_stray = stray.is_some();
        if let Some(record) = stray.or(copy) {
            disk.put(&keys[0], &stored::encode(&record));
        }
        is_stray
    }

    /// How much it has written: to the outbox, and locally.
    pub fn writes(&self) -> (u64, u64) {
        (self.outbox.saved, self.local_writes)
    }

    /// Whether `other` is the record on disk, after more writes. Or the disk has none, and `other` is of a
    /// device that has written, or `has_subscribed`.
    pub fn is_behind(disk: &mut dyn Storage, other: &[u8], has_subscribed: bool) -> bool {
        let Some(other) = Self::decode(other) else { return false };
        match disk.get(&Self::keys()[0]) {
            Some(stored) => Self::decode(&stored)
                .is_some_and(|it| it.subject == other.subject && it.writes() < other.writes()),
            None => has_subscribed || other.writes() > (0, 0),
        }
    }

    /// Has a sync that is under way plan its downloads and its checks again.
    pub fn outdate_plans(&mut self) {
        self.subscription_mark = self.subscription_mark.wrapping_add(1);
    }

    pub fn check_subject(&self, subject: &str) -> Result<(), OpenError> {
        if self.subject == subject { Ok(()) } else { Err(OpenError::Foreign("device")) }
    }

    pub fn save(&mut self, disk: &mut dyn Storage) {
        self.outbox.sweep(disk);
        let bytes = stored::encode(self);
        Self::keys().iter().for_each(|key| disk.put(key, &bytes));
    }
}

pub(crate) fn has_sound_record(disk: &mut dyn Storage) -> bool {
    disk.get(&Space::Device.key(&[])).is_some_and(|bytes| DeviceRecord::decode(&bytes).is_some())
}
