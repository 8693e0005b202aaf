//! The holder's calendar, on disk. A start on the same day then builds each view only once.

use driftwood_flow::{Calendar, Key, RelationId};

use super::{Subscriptions, erased_levels, set_lengths, slice::Slice, source};
use crate::{OpenError, Storage, storage::Space, stored};

const CALENDAR: &[u8] = &[21];

pub(super) fn load(disk: &mut dyn Storage) -> Result<Calendar, OpenError> {
    let record = disk.get(&Space::Views.key(&[CALENDAR])).map(|it| stored::decode(&it));
    record.transpose().map(Option::unwrap_or_default).map_err(|_| OpenError::Damaged("calendar"))
}

impl Subscriptions {
    /// Has the holder read by `calendar` from now on, and erases the bounds of closed days. Those
    /// in an archive go with its next snapshot.
    pub fn set_calendar(&mut self, disk: &mut dyn Storage, calendar: Calendar) {
        disk.put(&Space::Views.key(&[CALENDAR]), &stored::encode(&calendar));
        self.holder.set_calendar(calendar);
        set_lengths::erase_closed(disk, &self.holder);
        erased_levels::erase_closed(disk, &self.holder);
        let is_closed = |(tally, key): &(RelationId, Key)| self.holder.has_closed(*tally, key);
        self.erased.retain(|place, _| !is_closed(place));
        for &relation in self.each.keys() {
            source::forget_levels_if(disk, relation, is_closed);
            Slice::new(relation).held.erase_bounds(disk, is_closed);
        }
    }
}
