//! A device's date. Its shell tells it the time, so it needs no edge to start a new day.

use driftwood_flow::{Calendar, Date};
use serde::{Deserialize, Serialize};

use super::{Device, DeviceError, local_levels};
use crate::{OpenError, Storage, storage::Space, stored};

const DAY_S: i64 = 24 * 60 * 60;
/// No time zone is further from UTC.
const OFFSET_MINUTES_MAX: u32 = 18 * 60;

/// How the device gets from its shell's time to a date.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Clock {
    /// The time that it was last told.
    #[serde(skip)]
    unix_s: Option<i64>,
    utc_offset_minutes: i32,
}

impl Clock {
    pub fn load(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let clock = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        clock.map(Option::unwrap_or_default).map_err(|_| OpenError::Damaged("clock"))
    }

    fn date_at(self, unix_s: i64) -> Option<Date> {
        let local_s = unix_s.saturating_add(60 * i64::from(self.utc_offset_minutes));
        Date::from_days(local_s.div_euclid(DAY_S))
    }
}

impl Device {
    /// Tells it the time, in seconds since 1970. Its views follow if that begins another day.
    pub fn set_time(&mut self, disk: &mut dyn Storage, unix_s: i64) {
        self.clock.unix_s = Some(unix_s);
        if self.is_other_day(unix_s) {
            self.conclude(disk);
        }
    }

    /// Whether [`Self::set_time`] would change what `CURRENT_DATE` gives.
    pub fn is_other_day(&self, unix_s: i64) -> bool {
        let held = self.holder().calendar().today;
        self.uses_days() && self.date_at(unix_s).is_some_and(|date| Some(date) != held)
    }

    /// Whether its own SQL file, or the cluster's, has any use for a date.
    pub fn uses_days(&self) -> bool {
        self.holder().uses_days() || self.subscriptions.followed().uses_days()
    }

    /// Its date at this time. `None` outside the years 1 to 9999.
    pub fn date_at(&self, unix_s: i64) -> Option<Date> {
        self.clock.date_at(unix_s)
    }

    /// Has its days begin at the midnight of a zone so far east of UTC, across restarts too.
    pub fn set_utc_offset(
        &mut self,
        disk: &mut dyn Storage,
        minutes: i32,
    ) -> Result<(), DeviceError> {
        if minutes.unsigned_abs() > OFFSET_MINUTES_MAX {
            return Err(DeviceError::NoSuchOffset(minutes));
        }
        if std::mem::replace(&mut self.clock.utc_offset_minutes, minutes) != minutes {
            disk.put(&key(), &stored::encode(&self.clock));
            self.conclude(disk);
        }
        Ok(())
    }

    /// Brings the views and the disk to the device's date.
    pub(super) fn follow_calendar(&mut self, disk: &mut dyn Storage) {
        let Some(unix_s) = self.clock.unix_s.filter(|&it| self.is_other_day(it)) else { return };
        let calendar = Calendar { today: self.date_at(unix_s), ..self.holder().calendar() };
        self.subscriptions.set_calendar(disk, calendar);
        if local_levels::restore(disk, self.subscriptions.holder_mut()).is_err() {
            disk.report_damage("local tally");
        }
    }
}

fn key() -> Vec<u8> {
    Space::Device.key(&[b"clock"])
}
