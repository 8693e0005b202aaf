//! A replica's device tables, which follow their [versions](crate::rows::versions).

use std::collections::BTreeSet;

use super::{Derived, Replica, all_publications};
use crate::{
    Key, RelationId,
    rows::versions::{Joined, RowChange},
};

impl Replica {
    /// The keys of device tables that have several versions, and so may hold values that are beaten.
    pub fn contested_rows(&self) -> &BTreeSet<(RelationId, Key)> {
        &self.derived.contested
    }

    /// The keys of closed days that a device table still has, in order.
    pub fn closed_rows(&self, table: RelationId) -> impl Iterator<Item = &Key> {
        let keys = self.catalog.table(table.versions()).starting_at(Key::new([]));
        keys.map(|(key, _)| key).take_while(move |key| self.has_closed(table, key))
    }
}

impl Derived {
    pub(super) fn row_changed(&mut self, table: RelationId, change: &RowChange) {
        let row = |it: &Joined| Some(it.derive(&self.app[table], &change.key)?.row);
        let [before, after] = [&change.before, &change.after].map(row);
        if !self.tallies.has_closed(table, &change.key) {
            self.table_changes.replace(before, after);
        }
        for publication in all_publications(&mut self.publications, &mut self.sliced) {
            publication.row_changed(table, change, &mut self.tallies);
        }
        match change.is_contested {
            true => self.contested.insert((table, change.key.clone())),
            false => self.contested.remove(&(table, change.key.clone())),
        };
    }
}
