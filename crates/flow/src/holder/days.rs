//! Moving a holder to another [`Calendar`].

use super::Holder;
use crate::{Calendar, RelationId, Value, graph::Sign, view::maintained::Maintained};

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
        let is_dated = |views: &Maintained| views.views().any(|id| app.follows_calendar(id));
        let graphs = self.computed.iter().filter(|views| is_dated(views));
        let views = Vec::from_iter(graphs.flat_map(Maintained::views));
        views.iter().for_each(|&view| self.tell_watchers(view, Sign::Removed));
        self.computed.retain(|views| !is_dated(views));
        // Until it is computed again, a view that is awaited reads from its own state.
        views.iter().for_each(|&view| self.tell_watchers(view, Sign::Added));
        self.tallies.set_calendar(calendar);
        self.hold_again();
        self.compute_more_views();
    }
}
