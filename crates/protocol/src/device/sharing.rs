//! One disk that applications with different SQL files use in turn, as the tabs of a browser do.
//!
//! The subscriptions are the device's. A download that the present application lacks lies *dormant*, and
//! so takes no part in a check or a reset. The disk notes that, and the next application that has every
//! download makes up for it.

use std::sync::Arc;

use driftwood_flow::App;

use super::{Device, Identity, salvage::noted_subscriptions};
use crate::{OpenError, Start, Storage, download::Subscriptions, storage::Space};

/// What a dormant download has had no part in.
#[derive(Clone, Copy)]
pub(super) enum Missed {
    Check,
    Reset,
}

impl Missed {
    fn key(self) -> Vec<u8> {
        Space::Device.key(&[b"missed while dormant", &[self as u8]])
    }
}

impl Device {
    /// As [`Self::open_folder`], for a disk that other applications use too. Only if this one `is_alone`
    /// are the downloads erased that `app` lacks. They are fetched again when an application has them.
    pub fn open_shared(
        app: Arc<App>,
        identity: &Identity,
        start: Start,
        birthmark: u64,
        is_alone: bool,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        Subscriptions::set_shared(disk, !is_alone);
        let mut device = Self::open_folder(app, identity, start, birthmark, disk)?;
        Subscriptions::set_shared(disk, true);
        device.subscriptions.follow_again(disk);
        for relation in noted_subscriptions(disk) {
            let table = device.app.table_fed_by(relation).unwrap_or(relation);
            if device.app.get(relation).is_some() && !device.subscriptions.holds(relation) {
                // The role may have lost the right to read it.
                _ = device.subscribe(disk, table);
            }
        }
        device.make_up(disk);
        device.step();
        Ok(device)
    }

    pub(super) fn note_missed(&self, disk: &mut dyn Storage, missed: Missed) {
        if self.subscriptions.has_dormant() {
            disk.put(&missed.key(), &[1]);
        }
    }

    fn make_up(&mut self, disk: &mut dyn Storage) {
        for missed in [Missed::Check, Missed::Reset] {
            if self.subscriptions.has_dormant() || disk.get(&missed.key()).is_none() {
                continue;
            }
            disk.delete(&missed.key());
            match missed {
                Missed::Check => self.losses.epoch = None,
                Missed::Reset => self.begin_reset(disk),
            }
            self.losses.save(disk);
        }
    }

    /// How many of its updates no edge may have. Doubts that are not discarded count as one.
    pub fn undelivered_count(&self) -> u64 {
        let (streams, gaps) = (self.record.outbox.streams(), self.record.outbox.gaps());
        let counts =
            streams.iter().map(|it| gaps.undelivered(it).without(gaps.refused().iter()).len());
        counts.sum::<u64>() + u64::from(self.record.outbox.has_open_doubts())
    }

    /// Says that an earlier disk of this device is gone, with `count` updates that were not safe. They
    /// take the next ids, and are in doubt.
    pub fn doubt_lost_writes(&mut self, disk: &mut dyn Storage, count: u64) {
        self.record.outbox.append_lost(count);
        self.conclude(disk);
    }
}
