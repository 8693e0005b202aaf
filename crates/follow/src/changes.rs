//! Which keys have changed, as far as a snapshot can see.
//!
//! The stream may tell of a commit that a snapshot does not show, even one taken afterwards:
//! PostgreSQL logs a commit before it shows it. Such keys wait for a snapshot that does.
//!
//! For the same reason, a commit may be too early for the stream, and too late for the first snapshot.
//! Its keys are unknown, so every table is compared whole in the first snapshot that shows it.

use std::{
    collections::{HashMap, HashSet},
    mem,
    time::SystemTime,
};

use crate::{
    pgoutput::{Message, Tuple},
    table::Table,
};

/// When a table's changed keys take more memory than this, all its rows are compared instead.
const KEYS_BYTES_MAX: usize = 4 << 20;
/// About what a column of a key takes in memory, beside its text.
const OVERHEAD_BYTES: usize = 96;

/// A key's columns as PostgreSQL writes them, in the cluster's order.
pub type TextKey = Vec<String>;

/// Which transactions a snapshot shows, by the low 32 bits of their ids.
pub struct Snapshot {
    pub first_unseen: u32,
    pub in_progress: HashSet<u32>,
}

impl Snapshot {
    pub fn shows(&self, committed: u32) -> bool {
        // Ids wrap around, and those in use are within 2^31 of each other.
        committed.wrapping_sub(self.first_unseen).cast_signed() < 0
            && !self.in_progress.contains(&committed)
    }
}

/// The rows of one table that may differ from the cluster's.
pub enum Scope {
    Keys { keys: HashSet<TextKey>, size_bytes: usize },
    Whole,
}

/// What some transactions have changed.
#[derive(Default)]
pub struct Changed {
    pub tables: HashMap<u32, Scope>,
    /// When the first of them committed, by PostgreSQL's clock.
    pub since: Option<SystemTime>,
}

impl Changed {
    /// Without a key, any row may have changed.
    fn add(&mut self, table: u32, key: Option<TextKey>) {
        let empty = || Scope::Keys { keys: HashSet::new(), size_bytes: 0 };
        match (self.tables.entry(table).or_insert_with(empty), key) {
            (Scope::Keys { keys, size_bytes }, Some(key)) if *size_bytes < KEYS_BYTES_MAX => {
                let key_bytes: usize = key.iter().map(|text| text.len() + OVERHEAD_BYTES).sum();
                *size_bytes += if keys.insert(key) { key_bytes } else { 0 };
            }
            (scope, _) => *scope = Scope::Whole,
        }
    }

    fn merge(&mut self, other: Self) {
        self.since = self.since.into_iter().chain(other.since).min();
        for (table, scope) in other.tables {
            match scope {
                Scope::Keys { keys, .. } => {
                    keys.into_iter().for_each(|it| self.add(table, Some(it)))
                }
                Scope::Whole => self.add(table, None),
            }
        }
    }
}

/// Gathers changed keys from the stream.
#[derive(Default)]
pub struct Changes {
    /// For each followed table, the names of its key's columns, if the stream has every changed key.
    key_names: HashMap<u32, Option<Vec<String>>>,
    /// Their places in the stream's tuples, if the tuples have them all.
    key_places: HashMap<u32, Option<Vec<usize>>>,
    snapshot: Option<Snapshot>,
    /// The transaction that is being received, and its id.
    open: Changed,
    open_id: u32,
    shown: Changed,
    /// Transactions that `snapshot` does not show, by their ids.
    unshown: HashMap<u32, Changed>,
    /// Transactions that no snapshot has shown, and that may have committed before the stream's start.
    unstreamed: HashSet<u32>,
}

impl Changes {
    pub fn new<'a>(tables: impl Iterator<Item = &'a Table>) -> Self {
        let names = |table: &Table| {
            table
                .source
                .streams_old_keys
                .then(|| table.key().iter().map(|it| it.name.clone()).collect())
        };
        Self { key_names: tables.map(|it| (it.source.oid, names(it))).collect(), ..Self::default() }
    }

    /// Names the transactions that may have committed before the stream's start, and do not show yet.
    pub fn await_unstreamed(&mut self, ids: HashSet<u32>) {
        self.unstreamed = ids;
    }

    /// Whether a new snapshot may show more changes.
    pub fn are_waiting(&self) -> bool {
        !self.unshown.is_empty()
    }

    pub fn advance_to(&mut self, snapshot: Snapshot) {
        let shown = self.unshown.extract_if(|&id, _| snapshot.shows(id));
        shown.for_each(|(_, changed)| self.shown.merge(changed));
        self.snapshot = Some(snapshot);
    }

    /// All that has been received, that the snapshot shows, and that was not taken before.
    pub fn take_shown(&mut self) -> Changed {
        let shows = |&id: &u32| self.snapshot.as_ref().is_some_and(|it| it.shows(id));
        if self.unstreamed.extract_if(shows).count() > 0 {
            self.key_names.keys().for_each(|&table| self.shown.add(table, None));
        }
        mem::take(&mut self.shown)
    }

    pub fn receive(&mut self, message: Message) {
        match message {
            Message::Begin { id, committed_at } => {
                (self.open_id, self.open.since) = (id, Some(committed_at));
                self.unstreamed.remove(&id);
            }
            Message::Commit if !self.open.tables.is_empty() => {
                let changed = mem::take(&mut self.open);
                match self.snapshot.as_ref().is_some_and(|it| it.shows(self.open_id)) {
                    true => self.shown.merge(changed),
                    false => _ = self.unshown.insert(self.open_id, changed),
                }
            }
            Message::Relation { table, columns } => {
                if let Some(names) = self.key_names.get(&table) {
                    let place = |name: &String| columns.iter().position(|it| it == name);
                    let places = names.as_ref().and_then(|it| it.iter().map(place).collect());
                    self.key_places.insert(table, places);
                }
            }
            Message::Row { table, tuples } => {
                if let Some(places) = self.key_places.get(&table) {
                    for tuple in tuples {
                        self.open.add(table, places.as_ref().and_then(|it| key_of(&tuple, it)));
                    }
                }
            }
            Message::Truncate(tables) => tables.into_iter().for_each(|it| self.open.add(it, None)),
            Message::Commit | Message::Emitted { .. } | Message::Other => {}
        }
    }
}

fn key_of(tuple: &Tuple, places: &[usize]) -> Option<TextKey> {
    let text = |&place: &usize| String::from_utf8((*tuple.get(place)?)?.into()).ok();
    places.iter().map(text).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_shows_what_ended_before_it_though_ids_wrap_around() {
        let snapshot = Snapshot { first_unseen: 5, in_progress: [u32::MAX - 1].into() };
        let shown = [u32::MAX - 1, u32::MAX, 4, 5, 6].map(|id| snapshot.shows(id));
        assert_eq!(shown, [false, true, true, false, false]);
    }

    #[test]
    fn a_commit_that_is_streamed_before_it_shows_waits_for_a_snapshot_that_shows_it() {
        let mut changes = Changes::default();
        changes.receive(Message::Begin { id: 3, committed_at: SystemTime::UNIX_EPOCH });
        changes.receive(Message::Truncate(vec![7]));
        changes.receive(Message::Commit);
        changes.advance_to(Snapshot { first_unseen: 5, in_progress: [3].into() });
        assert!(changes.take_shown().tables.is_empty() && changes.are_waiting());
        changes.advance_to(Snapshot { first_unseen: 5, in_progress: [].into() });
        assert!(changes.take_shown().tables.contains_key(&7) && !changes.are_waiting());
    }

    #[test]
    fn a_commit_from_before_the_stream_has_every_table_compared_once_it_shows() {
        let mut changes = Changes { key_names: [(7, None)].into(), ..Changes::default() };
        changes.await_unstreamed([3].into());
        for (in_progress, is_compared) in [(vec![3], false), (vec![], true), (vec![], false)] {
            changes.advance_to(Snapshot {
                first_unseen: 5,
                in_progress: HashSet::from_iter(in_progress),
            });
            assert_eq!(
                matches!(changes.take_shown().tables.get(&7), Some(Scope::Whole)),
                is_compared
            );
        }
    }

    #[test]
    fn many_keys_give_way_to_the_whole_table_but_one_busy_key_does_not() {
        let mut changed = Changed::default();
        for number in 0..100_000 {
            changed.add(1, Some(vec![number.to_string()]));
            changed.add(2, Some(vec!["busy".into()]));
        }
        assert!(matches!(changed.tables[&1], Scope::Whole));
        assert!(matches!(&changed.tables[&2], Scope::Keys { keys, .. } if keys.len() == 1));
    }
}
