//! Moving a holder to another [`Calendar`].

use super::Holder;
use crate::{Calendar, RelationId, Value};

impl Holder {
    /// The dates by which it reads.
    pub fn calendar(&self) -> Calendar {
        self.tallies.calendar()
    }

    /// Whether its application, or one that a relation is held as, has any use for a calendar.
    pub fn uses_days(&self) -> bool {
        self.app.uses_days()
            || self.held.values().flat_map(|it| &it.source).any(|it| it.uses_days())
    }

    /// Whether `key`, or a key that starts so, is of a day that `tally` has closed.
    pub fn has_closed(&self, tally: RelationId, key: &[Value]) -> bool {
        self.tallies.has_closed(tally, key)
    }

    /// Reads by `calendar` from now on, and forgets the days that it closes. Watchers hear the difference.
    pub fn set_calendar(&mut self, calendar: Calendar) {
        if calendar == self.calendar() {
            return;
        }
        self.pass_on_rises();
        let app = self.app.clone();
        self.stop_deriving(|plan| {
            plan.reads_today() || plan.variables().into_iter().any(|id| app[id].uses_days())
        });
        self.tallies.set_calendar(calendar);
        self.hold_again();
        self.choose_sources();
    }
}
