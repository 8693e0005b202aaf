//! The holder's calendar, on disk. A start on the same day then builds each view only once.

use driftwood_flow::Calendar;

use super::Subscriptions;
use crate::{OpenError, Storage, storage::Space, stored};

const CALENDAR: &[u8] = &[21];

pub(super) fn load(disk: &mut dyn Storage) -> Result<Calendar, OpenError> {
    let record = disk.get(&Space::Views.key(&[CALENDAR])).map(|it| stored::decode(&it));
    record.transpose().map(Option::unwrap_or_default).map_err(|_| OpenError::Damaged("calendar"))
}

impl Subscriptions {
    /// Has the holder read by `calendar` from now on.
    pub fn set_calendar(&mut self, disk: &mut dyn Storage, calendar: Calendar) {
        disk.put(&Space::Views.key(&[CALENDAR]), &stored::encode(&calendar));
        self.holder.set_calendar(calendar);
    }
}
