//! All the tables of an application, as one lattice.
//!
//! Invariant: `seen` holds the dots of exactly the edits whose effects are merged, so it tells a
//! peer what to send. Cost: a merge costs the delta; [`Catalog::since`] costs the catalog.

use std::collections::BTreeMap;

use driftwood_lattice::{
    Actor, Dot, DotRun, DotSet, Lattice,
    table::{Abbreviation, Cell, ColumnId, Record, Table, Transition},
};
use serde::{Deserialize, Serialize};

use super::edit::{EditError, check_key, check_update, table_named};
use crate::{App, Key, Relation, RelationId, Row, Value, abbreviate};

/// The state of every table, or a delta of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// Only those with something in them, so that equal catalogs compare equal.
    tables: BTreeMap<RelationId, Table<Row>>,
    seen: DotSet,
}

/// Where a [page](Catalog::page_since) starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageStart {
    table: RelationId,
    presence: Dot,
}

impl PageStart {
    /// That of the first page.
    pub const FIRST: Self =
        Self { table: RelationId(0), presence: Dot { actor: Actor(0), seq: 0 } };
}

/// About what a value takes in a page besides its text: a number, or its share of the row's dots.
const VALUE_BYTES: usize = 12;

/// Stepping over so many dots costs less than a search.
const NEAR_DOTS: u64 = 16;

static EMPTY: Table<Row> = Table::new();

impl Catalog {
    /// The dots of the edits merged.
    pub fn seen(&self) -> &DotSet {
        &self.seen
    }

    /// What a peer that has seen `peer_seen` lacks, and every removed dot. Merge it only into that
    /// peer.
    pub fn since(&self, peer_seen: &DotSet) -> Self {
        let tables = self.tables.iter().map(|(&id, table)| (id, table.since(peer_seen)));
        Self::from_parts(tables, self.seen.clone())
    }

    /// About `bytes` of the rows and updates in [`Self::since`], and where the next page starts, if
    /// there is one. A page names no edit and no removed dot: the [`Self::last_page`] does.
    pub fn page_since(
        &self,
        peer_seen: &DotSet,
        start: PageStart,
        bytes: usize,
    ) -> (Self, Option<PageStart>) {
        let size = |value: &Value| VALUE_BYTES + value.text_bytes().unwrap_or(0) as usize;
        let (mut tables, mut room, mut next) = (Vec::new(), bytes.max(1), None);
        for (&id, table) in self.tables.range(start.table..) {
            let first = if id == start.table { start } else { PageStart::FIRST };
            let (page, rest) = table.page_since(peer_seen, first.presence, &mut room, size);
            tables.push((id, page));
            next = rest.map(|presence| PageStart { table: id, presence });
            if next.is_some() {
                break;
            }
        }
        (Self::from_parts(tables.into_iter(), DotSet::new()), next)
    }

    /// What completes the pages: every removed dot, and the dots of every edit. A few bytes a row
    /// at most.
    pub fn last_page(&self) -> Self {
        let removed_dots =
            self.tables.iter().map(|(&id, it)| (id, Table::of_deaths(it.dead().clone())));
        Self::from_parts(removed_dots, self.seen.clone())
    }

    /// All of [`Self::since`] in pages of about `bytes`, the last page included.
    pub fn pages_since(&self, peer_seen: &DotSet, bytes: usize) -> impl Iterator<Item = Self> {
        let mut start = Some(PageStart::FIRST);
        std::iter::from_fn(move || {
            let (mut page, next) = self.page_since(peer_seen, start?, bytes);
            start = next;
            if next.is_none() {
                page.merge(&self.last_page());
            }
            Some(page)
        })
    }

    /// Checks that a catalog from the network or the disk suits `app`. Do so before merging it.
    pub fn check(&self, app: &App) -> Result<(), EditError> {
        self.tables.iter().try_for_each(|(&id, table)| check_table(table_named(app, id)?, table))
    }

    /// One table, with its metadata.
    pub fn table(&self, id: RelationId) -> &Table<Row> {
        self.tables.get(&id).unwrap_or(&EMPTY)
    }

    /// The live rows that `delta` would remove, each as its table, its key and its presence dot.
    pub fn rows_removed_by(&self, delta: &Self) -> impl Iterator<Item = (RelationId, Key, Dot)> {
        delta.tables.iter().flat_map(|(&id, changes)| {
            let table = self.table(id);
            let key = |row: &Row| Row::key(&row[..table.key_len().unwrap_or(0)]);
            let rows = changes.dead().runs().flat_map(|run| table.incarnations_within(run));
            rows.map(move |(presence, it)| (id, key(it.row()), presence))
        })
    }

    /// Whether `delta` kills a dot that has not arrived here, and is not known to be dead.
    pub fn lacks_some_killed_by(&self, delta: &Self) -> bool {
        delta.tables.iter().any(|(&id, changes)| {
            let absent = changes.dead().difference(&delta.seen).difference(&self.seen);
            !self.table(id).dead().covers(&absent)
        })
    }

    /// For a delta: the dots of the earlier edits whose rows and cells it removes or updates.
    pub fn predecessors(&self) -> DotSet {
        let mut dots = DotSet::join_all(self.tables.values().map(Table::dead));
        dots.merge(&self.tables.values().flat_map(Table::awaited).collect());
        dots.difference(&self.seen)
    }

    /// Has a delta repeat that some dots of `table` are dead.
    pub fn repeat_deaths(&mut self, table: RelationId, dead: DotSet) {
        let removed_dots = [(table, Table::of_deaths(dead))].into_iter();
        self.merge(&Self::from_parts(removed_dots, DotSet::default()));
    }

    /// The live cells, each with its dot, of the rows whose presence dots are in `support`, which is in order.
    pub fn cells_under(&self, support: &[Dot]) -> impl Iterator<Item = (Dot, &Value)> {
        // A row's cells mostly have the dots just after its own, so one search serves them all.
        let neighbours =
            support.chunk_by(|a, b| a.actor == b.actor && b.seq.abs_diff(a.seq) <= NEAR_DOTS);
        let rows = self.tables.values().flat_map(move |table| {
            neighbours.clone().flat_map(move |dots| {
                let run = DotRun { last: dots[dots.len() - 1].seq, ..dots[0].into() };
                let rows = table.incarnations_within(run).filter(|it| dots.contains(&it.0));
                rows.map(move |(presence, incarnation)| (table, presence, incarnation))
            })
        });
        rows.flat_map(|(table, presence, incarnation)| {
            let cells =
                incarnation.columns().zip(&incarnation.row()[table.key_len().unwrap_or(0)..]);
            cells.map(move |(column, value)| (incarnation.dot_of(presence, column), value))
        })
    }

    pub(super) fn from_parts(
        tables: impl Iterator<Item = (RelationId, Table<Row>)>,
        seen: DotSet,
    ) -> Self {
        Self { tables: tables.filter(|(_, table)| *table != EMPTY).collect(), seen }
    }

    /// Merges `other`, and tells `observer` what happens as it happens.
    pub(crate) fn merge_observed(&mut self, other: &Self, observer: &mut impl Observer) -> bool {
        let mut changed = self.seen.merge(&other.seen);
        for (&id, delta) in other.tables.iter().filter(|(_, delta)| **delta != EMPTY) {
            let table = self.tables.entry(id).or_default();
            let merged = table.merge_observed(delta, |change| observer.transition(id, &change));
            observer.table_merged(id, &merged.died);
            changed |= merged.changed;
        }
        changed
    }
}

/// Follows the merge of a catalog, table by table.
pub(crate) trait Observer {
    /// A row of `table` has appeared, changed or died.
    fn transition(&mut self, _table: RelationId, _transition: &Transition<Row>) {}

    /// No more transitions of `table` follow.
    fn table_merged(&mut self, _table: RelationId, _died: &DotSet) {}
}

impl Observer for () {}

impl Lattice for Catalog {
    fn merge(&mut self, other: &Self) -> bool {
        self.merge_observed(other, &mut ())
    }
}

fn check_table(relation: &Relation, table: &Table<Row>) -> Result<(), EditError> {
    let mismatch = || EditError::OtherDefinition { table: relation.name.clone() };
    let check_value = |id: ColumnId, value: &Value| {
        let place = relation.heading.place(id);
        check_update(relation, relation.key_len + place.ok_or_else(mismatch)?, value)
    };
    let check_cell = |cell: &Cell<Value>| {
        let column = check_value(cell.column(), cell.value())?;
        if column.merge == cell.rule() { Ok(()) } else { Err(mismatch()) }
    };
    if table.key_len().is_some_and(|key_len| key_len != relation.key_len) {
        return Err(mismatch());
    }
    for (_, incarnation) in table.incarnations() {
        let (key, rest) = incarnation.row().split_at(relation.key_len);
        check_key(relation, key)?;
        incarnation
            .columns()
            .zip(rest)
            .try_for_each(|(id, value)| check_value(id, value).map(drop))?;
        incarnation.updates().try_for_each(|cell| check_cell(&cell))?;
    }
    table.waiting().try_for_each(check_cell)
}

impl Record for Row {
    type Value = Value;
    type Key = Key;

    fn values(&self) -> &[Value] {
        self
    }

    fn key(values: &[Value]) -> Key {
        Key::new(values.iter().cloned())
    }

    fn abbreviate(key: &Key) -> Abbreviation {
        abbreviate(key)
    }

    fn from_values(values: Vec<Value>) -> Self {
        Self::new(values)
    }

    fn is_null(value: &Value) -> bool {
        *value == Value::Null
    }
}
