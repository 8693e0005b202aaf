//! A device's date. Its shell tells it the time, so it needs no edge to start a new day.
//!
//! Each reply brings the date that the cluster has agreed on. The device is never before that, and a
//! clock that is days past it is corrected, if most edges' clocks confirm the date. The correction
//! lasts until the next sync, or until the clock is set back.
//!
//! Nor is the device before the time of its last sync, plus the [`Uptime`] since. That time is the earlier of
//! its own and the edge's, so one fast clock takes nobody forward.

use driftwood_flow::{Calendar, Date};
use serde::{Deserialize, Serialize};

use super::{Device, DeviceError, local_levels, own_levels::OwnLevel, rows};
use crate::{OpenError, Storage, SyncReply, storage::Space, stored};

const DAY_S: i64 = 24 * 60 * 60;
/// Around midnight, even a right clock may be a day past the agreed date.
const LEAD_DAYS_MIN: i64 = 2;
/// A clock that falls by less has been adjusted, and is as many days ahead as it was.
const ADJUSTMENT_S_MAX: i64 = DAY_S / 2;
/// A boot's beginning is not stored again to gain less.
const TRUSTED_TO_S: i64 = 10;
/// No time zone is further from UTC.
const OFFSET_MINUTES_MAX: u32 = 18 * 60;

/// How the device gets from its shell's time to a date.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Clock {
    /// The time that it was last told.
    #[serde(skip)]
    pub unix_s: Option<i64>,
    /// The agreed date in the last reply.
    #[serde(skip)]
    last_told: Option<Date>,
    utc_offset_minutes: i32,
    /// Where earlier releases kept the lead. They took a late reply for a fast clock, so it is not believed.
    unused: Option<Lead>,
    /// It has a record of its own.
    #[serde(skip)]
    lead: Option<Lead>,
    /// The last that it was told.
    #[serde(skip)]
    uptime: Option<Uptime>,
    /// It has a record of its own too.
    #[serde(skip)]
    boot: Option<Boot>,
}

/// How long the system has run, by a clock that nobody can set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Uptime {
    /// Differs between machines. Between boots it need not, since a later boot has run for longer than it seems.
    pub boot: u64,
    /// With the time asleep.
    pub seconds: i64,
}

/// The earliest that a boot can have begun, by the last sync in it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Boot {
    id: u64,
    began_s: i64,
}

/// How far the clock was ahead at the last sync.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Lead {
    days: i64,
    /// The latest time that the clock has given since, to the hour.
    latest_s: i64,
}

impl Clock {
    pub fn load(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let clock = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        let lead = disk.get(&lead_key()).map(|record| stored::decode(&record)).transpose();
        let (clock, lead) = clock.ok().zip(lead.ok()).ok_or(OpenError::Damaged("clock"))?;
        let boot = disk.get(&boot_key()).map(|record| stored::decode(&record)).transpose();
        let boot = boot.or(Err(OpenError::Damaged("clock")))?;
        Ok(Self { lead, boot, unused: None, ..clock.unwrap_or_default() })
    }

    /// The earliest that the time can be now, whatever the clock says.
    fn least_s(self) -> Option<i64> {
        let (boot, uptime) = self.boot.zip(self.uptime)?;
        (boot.id == uptime.boot).then_some(boot.began_s.saturating_add(uptime.seconds))
    }

    /// Notes the time of a sync at an edge whose clock gave `edges_s`, on the `agreed` date.
    fn note_sync(&mut self, disk: &mut dyn Storage, edges_s: i64, agreed: Date) {
        let Some(Uptime { boot: id, seconds }) = self.uptime else { return };
        let (least_s, start_s) = (self.least_s(), agreed.days() * DAY_S);
        let mut now_s = edges_s.min(self.unix_s.max(least_s).unwrap_or(start_s).max(start_s));
        if now_s >= start_s + DAY_S {
            // Both clocks may be fast, so they only lower what is known.
            let Some(least_s) = least_s else { return };
            now_s = now_s.min(least_s);
        }
        // The uptime is rounded down.
        let boot = Boot { id, began_s: now_s.saturating_sub(seconds).saturating_sub(1) };
        if least_s.is_none_or(|it| !(it..it.saturating_add(TRUSTED_TO_S)).contains(&now_s)) {
            self.boot = Some(boot);
            disk.put(&boot_key(), &stored::encode(&boot));
        }
    }

    /// What becomes of the lead once the clock has given this time.
    fn lead_at(self, unix_s: i64) -> Option<Lead> {
        let Lead { days, latest_s } = self.lead?;
        let is_set_back = unix_s.saturating_add(ADJUSTMENT_S_MAX) < latest_s;
        (!is_set_back).then_some(Lead { days, latest_s: latest_s.max(whole_hour(unix_s)) })
    }

    fn set_lead(&mut self, disk: &mut dyn Storage, lead: Option<Lead>) {
        if std::mem::replace(&mut self.lead, lead) != lead {
            match lead {
                Some(lead) => disk.put(&lead_key(), &stored::encode(&lead)),
                None => disk.delete(&lead_key()),
            }
        }
    }

    fn date_at(self, unix_s: i64, agreed: Option<Date>) -> Option<Date> {
        let lead = self.lead_at(unix_s);
        let unix_s = unix_s.saturating_sub(lead.map_or(0, |lead| lead.days.saturating_mul(DAY_S)));
        let unix_s = agreed.map_or(unix_s, |agreed| unix_s.max(agreed.days() * DAY_S));
        let unix_s = self.least_s().map_or(unix_s, |least_s| unix_s.max(least_s));
        let local_s = unix_s.saturating_add(60 * i64::from(self.utc_offset_minutes));
        Date::from_days(local_s.div_euclid(DAY_S))
    }
}

impl Device {
    /// Tells it the time, in seconds since 1970. Its views follow if that begins another day.
    pub fn set_time(&mut self, disk: &mut dyn Storage, unix_s: i64) {
        self.clock.unix_s = Some(unix_s);
        if self.is_other_day(unix_s) {
            self.clock.set_lead(disk, self.clock.lead_at(unix_s));
            self.conclude(disk);
        }
    }

    /// Tells it the uptime. Call it before each call that is given the time.
    pub fn set_uptime(&mut self, uptime: Option<Uptime>) {
        self.clock.uptime = uptime;
    }

    /// Whether [`Self::set_time`] would change what `CURRENT_DATE` gives, now or later.
    pub fn is_other_day(&self, unix_s: i64) -> bool {
        let held = self.holder().calendar().today;
        self.clock.lead_at(unix_s) != self.clock.lead
            || self.uses_days() && self.date_at(unix_s).is_some_and(|date| Some(date) != held)
    }

    /// Whether its own SQL file, or the cluster's, has any use for a date.
    pub fn uses_days(&self) -> bool {
        self.holder().uses_days() || self.subscriptions.followed().uses_days()
    }

    /// Its date at this time. `None` outside the years 1 to 9999.
    pub fn date_at(&self, unix_s: i64) -> Option<Date> {
        self.clock.date_at(unix_s, self.holder().calendar().agreed)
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

    /// `sent_at_s` is what the clock gave when the request was made.
    pub(super) fn receive_date(
        &mut self,
        disk: &mut dyn Storage,
        sent_at_s: Option<i64>,
        reply: &SyncReply,
        is_disk_full: bool,
    ) {
        let known = self.holder().calendar().agreed;
        self.clock.last_told = reply.agreed_date;
        let Some(told) = reply.agreed_date else { return };
        if Some(told) < known || self.is_undone(disk, reply) {
            return;
        }
        // The reply may have waited for days, while the device slept. But it is no older than its request.
        let earliest_s = sent_at_s.min(self.clock.unix_s);
        if let Some(unix_s) = earliest_s {
            let mut days = unix_s.div_euclid(DAY_S) - told.days();
            if !reply.is_date_confirmed {
                // The date is still a lower bound, so it can shorten a lead, or end it.
                days = days.min(self.clock.lead.map_or(0, |lead| lead.days));
            }
            let lead = Some(Lead { days, latest_s: whole_hour(unix_s) });
            self.clock.set_lead(disk, lead.filter(|lead| lead.days >= LEAD_DAYS_MIN));
        }
        if let Some(edges_s) = reply.unix_s {
            self.clock.note_sync(disk, edges_s, told);
        }
        self.expire_unsafe(disk, known, told, is_disk_full);
        self.follow_calendar(disk, Some(told));
    }

    /// A restore from a backup may have undone a date that wrong clocks agreed on.
    pub(super) fn doubt_date(disk: &mut dyn Storage) {
        disk.put(&doubt_key(), &[1]);
    }

    /// At the end of a reset, before the views are read again. Unless there was a restore, an edge that is
    /// one day behind has only not heard yet.
    pub(super) fn take_back_date(&mut self, disk: &mut dyn Storage) {
        let (held, told) = (self.holder().calendar(), self.clock.last_told);
        let is_restored = disk.get(&doubt_key()).is_some();
        disk.delete(&doubt_key());
        if is_restored
            || held.agreed.zip(told).is_some_and(|(known, told)| told.days() + 1 < known.days())
        {
            self.clock.boot = None;
            disk.delete(&boot_key());
            self.subscriptions.set_calendar(disk, Calendar { agreed: told, ..held });
        }
    }

    /// Brings the views and the disk to the device's date, and to the one that is `agreed`.
    pub(super) fn follow_calendar(&mut self, disk: &mut dyn Storage, agreed: Option<Date>) {
        let held = self.holder().calendar();
        let now = self.clock.unix_s.filter(|_| self.uses_days());
        let today = now.and_then(|it| self.clock.date_at(it, agreed)).or(held.today).or(agreed);
        if held == (Calendar { today, agreed }) {
            return;
        }
        self.subscriptions.set_calendar(disk, Calendar { today, agreed });
        let holder = self.subscriptions.holder_mut();
        if local_levels::restore(disk, holder).and(OwnLevel::erase_closed(disk, holder)).is_err() {
            disk.report_damage("level of a key");
        }
        if rows::load_local(disk, holder).is_err() {
            disk.report_damage("local row");
        }
    }
}

/// So that a lead is stored again only once an hour.
fn whole_hour(unix_s: i64) -> i64 {
    unix_s - unix_s % 3600
}

fn key() -> Vec<u8> {
    Space::Device.key(&[b"clock"])
}

fn lead_key() -> Vec<u8> {
    Space::Device.key(&[b"lead of the clock"])
}

fn boot_key() -> Vec<u8> {
    Space::Device.key(&[b"boot"])
}

fn doubt_key() -> Vec<u8> {
    Space::Device.key(&[b"date before a restore"])
}
