//! The device tables of a holder: each row is the join of the versions in its feed, and of its own writes.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::Lattice;

use super::Holder;
use crate::{
    Derivation, Key, RelationId, Row, RowWrite, Rows,
    graph::Batch,
    rows::{State, versions},
};

impl Holder {
    /// What edges have sent of one key of a device table.
    pub fn sent_row(&self, table: RelationId, key: &Key) -> State {
        let feed = self.feed_rows(table);
        versions::join(&Vec::from_iter(feed.iter().flat_map(|all| all.with_prefix(key))))
    }

    fn feed_rows(&self, table: RelationId) -> Option<Rows<'_>> {
        let feed = table.feed();
        self.held.get(&feed)?.read(feed)
    }

    /// The same, with the holder's own writes.
    pub fn row_state(&self, table: RelationId, key: &Key) -> State {
        let mut state = self.sent_row(table, key);
        self.own_rows.get(&(table, key.clone())).inspect(|own| _ = state.merge(own));
        state
    }

    /// Those writes alone.
    pub fn own_row(&self, table: RelationId, key: &Key) -> State {
        self.own_rows.get(&(table, key.clone())).cloned().unwrap_or_default()
    }

    /// Has one key show these writes of the holder's own, in place of any that it did.
    pub fn set_own_row(&mut self, RowWrite { table, key, state }: RowWrite) {
        match state == State::default() {
            true => self.own_rows.remove(&(table, key.clone())),
            false => self.own_rows.insert((table, key.clone()), state),
        };
        if self.held.contains_key(&table) {
            self.show_rows(table, [key]);
        }
    }

    /// Passes on `changes` of the feed of `table`.
    pub(super) fn follow_feed(&mut self, table: RelationId, changes: &Batch<Row>) {
        let keys = BTreeSet::from_iter(changes.iter().map(|(row, _)| key_of_version(row)));
        if self.displaced_rows.is_some() {
            self.note_displaced(table, changes, &keys);
        }
        self.show_rows(table, keys);
    }

    /// The versions that downloads have replaced or deleted since the last call. It keeps none before the first.
    pub fn take_displaced_rows(&mut self) -> Vec<RowWrite> {
        self.displaced_rows.replace(Vec::new()).unwrap_or_default()
    }

    fn note_displaced(&mut self, table: RelationId, changes: &Batch<Row>, keys: &BTreeSet<Key>) {
        let removed = changes.iter().filter(|it| it.1 == crate::graph::Sign::Removed);
        let mut versions = Vec::from_iter(removed.map(|it| it.0.clone()));
        if let Some(feed) = self.feed_rows(table) {
            let contested = keys.iter().filter(|key| feed.with_prefix(key).nth(1).is_some());
            versions.extend(contested.flat_map(|key| feed.with_prefix(key)));
        }
        let mut rows = BTreeMap::<_, State>::new();
        let writes = versions.iter().filter_map(|it| RowWrite::decode(table, it));
        for RowWrite { key, state, .. } in writes.filter(|it| it.state.is_present()) {
            rows.entry((key, state.birth())).or_default().merge(&state);
        }
        let (mut displaced, mut sent) = (Vec::new(), BTreeMap::new());
        for ((key, birth), state) in rows {
            let now = sent.entry(key.clone()).or_insert_with(|| self.sent_row(table, &key));
            if !now.is_present() || now.birth() != birth {
                displaced.push(RowWrite { table, key, state });
            }
        }
        self.displaced_rows.get_or_insert_default().append(&mut displaced);
    }

    /// Follows up on `relation` having been given an empty state.
    pub(super) fn follow_holding(&mut self, relation: RelationId) {
        if let Some(table) = self.app.table_fed_by(relation) {
            self.hold_as(table, &self.app.clone());
        } else if self.app[relation].is_device_table() {
            self.show_rows(relation, self.keys_of(relation));
        }
    }

    /// Those that edges have sent, or that it has written.
    pub(super) fn keys_of(&self, table: RelationId) -> BTreeSet<Key> {
        let feed = self.feed_rows(table);
        let sent = feed.iter().flat_map(|all| all.iter()).map(|row| key_of_version(&row));
        let own = self.own_rows.keys().filter(|it| it.0 == table).map(|it| it.1.clone());
        sent.chain(own).collect()
    }

    fn show_rows(&mut self, table: RelationId, keys: impl IntoIterator<Item = Key>) {
        let (shown, mut changes) = (self.held[&table].read(table), Batch::default());
        let keys = Vec::from_iter(keys);
        for key in &keys {
            let before = shown.as_ref().and_then(|all| all.with_prefix(key).next());
            let after = self.app[table].row_in(key, &self.row_state(table, key));
            changes.replace(before, after.filter(|_| !self.has_closed(table, key)));
        }
        self.change(table, |held, tallies, listener| {
            for (row, sign) in changes.iter() {
                if held.view.feed(0, row, sign) {
                    held.view.run(tallies, &[], listener);
                }
            }
            held.view.run(tallies, &[], listener);
        });
        self.show_later_columns(table, &keys);
    }

    /// Those of these `versions` of `feed` whose keys it shows, and would not with them joined in.
    pub fn deleting_versions<'a>(
        &self,
        feed: RelationId,
        versions: &[&'a Derivation],
    ) -> Vec<&'a Derivation> {
        let Some(table) = self.app.table_fed_by(feed) else { return Vec::new() };
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        versions.iter().for_each(|&it| by_key.entry(key_of_version(&it.row)).or_default().push(it));
        by_key.retain(|key, versions| {
            let sent = self.sent_row(table, key);
            let theirs = versions::join(versions.iter().map(|it| &it.row));
            sent.is_present() && !sent.joined(&theirs).is_present()
        });
        by_key.into_values().flatten().collect()
    }
}

fn key_of_version(version: &Row) -> Key {
    Key::new(version[..version.len() - 1].iter().cloned())
}
