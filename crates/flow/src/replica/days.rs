//! Moving a replica to another [`Calendar`].

use super::Replica;
use crate::{
    Calendar, Key, RelationId, Row, Value, graph::Sign, rows::versions,
    view::maintained::Maintained,
};

impl Replica {
    /// The dates by which it reads.
    pub fn calendar(&self) -> Calendar {
        self.derived.tallies.calendar()
    }

    /// Whether `key`, or a key that starts so, is of a day that `tally` has closed.
    pub fn has_closed(&self, tally: RelationId, key: &[Value]) -> bool {
        self.derived.tallies.has_closed(tally, key)
    }

    /// What a lookup of this key gives: null if its day is closed.
    pub(crate) fn look_up(&self, tally: RelationId, key: &Key) -> Value {
        self.derived.tallies.value(tally, key)
    }

    /// Reads by `calendar` from now on, and forgets the days that it closes. Watchers hear the
    /// difference. A published relation that has lost levels is [interrupted](crate::Step::interrupted),
    /// and must be published again.
    pub fn set_calendar(&mut self, calendar: Calendar) {
        if calendar == self.calendar() {
            return;
        }
        self.derived.pass_on_rises();
        let app = self.app().clone();
        let is_dated = |views: &Maintained| views.views().any(|id| app.follows_calendar(id));
        let graphs = self.derived.maintained.iter().filter(|views| is_dated(views));
        let views = Vec::from_iter(graphs.flat_map(Maintained::views));
        let tallies = app.relations().filter(|(_, it)| it.is_partitioned()).map(|(id, _)| id);
        let mut watched = Vec::from_iter(tallies.chain(views.iter().copied()));
        watched.retain(|&id| self.is_watched(id));

        self.tell_watchers(&watched, Sign::Removed);
        for table in app.device_tables() {
            let has_closed = |row: &Row| app[table].retention.has_closed(row, calendar);
            let mut census = self.derived.censuses.remove(&table).unwrap_or_default();
            let rows = versions::stored(
                self.catalog.table(table.versions()),
                &app[table],
                app[table].retention.closed_through(self.calendar()),
                &[],
                &[],
            );
            let closed = versions::shown(&app[table], rows.take_while(has_closed)).flatten();
            closed.for_each(|row| census.apply(&row, Sign::Removed));
            self.derived.censuses.insert(table, census);
        }
        let derived = &mut self.derived;
        derived.maintained.retain(|views| !is_dated(views));
        let emptied = derived.tallies.set_calendar(calendar);
        let has_lost_levels = |id| app.variables_of(id).iter().any(|it| emptied.contains(it));
        let outdated = derived.publications.extract_if(.., |&id, _| has_lost_levels(id));
        derived.unpublished.extend(outdated.map(|(id, _)| id));
        for (&id, view) in derived.sliced.iter_mut().filter(|(id, _)| app.follows_calendar(**id)) {
            if has_lost_levels(id) {
                view.derive_again(&app, derived.room.clone(), &mut derived.tallies);
            }
            view.outdate();
        }
        self.maintain_missing(&views);
        self.tell_watchers(&watched, Sign::Added);
    }

    fn tell_watchers(&mut self, relations: &[RelationId], sign: Sign) {
        let mut watches = std::mem::take(&mut self.derived.watches);
        relations.iter().for_each(|&id| watches.note_all(id, &self.read(id), sign));
        self.derived.watches = watches;
    }
}
