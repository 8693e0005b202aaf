//! An edge's date.

use driftwood_flow::{Calendar, Date};

use super::Edge;

impl Edge {
    /// Tells it the date in UTC, by its machine's clock. Its own readers get that for `CURRENT_DATE`.
    pub fn set_date(&mut self, today: Date) {
        let latest = &mut self.state.edits.latest;
        latest.set_calendar(Calendar { today: Some(today), ..latest.calendar() });
    }
}
