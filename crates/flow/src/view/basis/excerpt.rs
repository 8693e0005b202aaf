//! Cutting the rows under a view into excerpts.

use std::collections::BTreeSet;

use driftwood_lattice::{
    Dot, DotSet,
    table::{ColumnId, Incarnation, Table},
};
use serde::{Deserialize, Serialize};

use super::deciding_columns;
use crate::{Relation, RelationId, Replica, Row, Value};

/// An excerpt ends with the key that takes it to this many bytes, counted as by [`size`].
const EXCERPT_BYTES: usize = 2 << 10;
/// A longer value is left out, unless it decides the view. Shorter ones stay, since a later SQL file may test them.
const SMALL_VALUE_BYTES: u64 = 64;

/// Some rows of one table, without their payloads.
#[derive(Debug, Serialize, Deserialize)]
pub struct Excerpt {
    pub(super) table: RelationId,
    pub(super) rows: Table<Row>,
    /// The cells whose values were left out. They read as null.
    pub(super) blanks: DotSet,
}

impl Excerpt {
    /// The dots of its rows.
    pub fn dots(&self) -> DotSet {
        self.rows.row_dots()
    }
}

impl Replica {
    /// The rows under `relation` whose presence dots are `listed`, and of which some write `is_due`. Each
    /// comes with the other rows of its key. A row with a write beyond `frontier` is left out.
    pub fn excerpts<'a>(
        &'a self,
        relation: RelationId,
        listed: &'a DotSet,
        frontier: &'a DotSet,
        is_due: &'a dyn Fn(Dot) -> bool,
    ) -> impl Iterator<Item = Excerpt> + 'a {
        deciding_columns(self.app(), relation).into_iter().flat_map(move |(id, deciding)| {
            let (table, deciding) = (self.catalog().table(id), ids(&self.app()[id], &deciding));
            let rows = listed.runs().flat_map(|run| table.incarnations_within(run));
            let mut keys = rows.filter_map(move |(presence, row)| {
                let rivals = table.rivals(presence, row.row()).chain([(presence, row)]);
                let is_shown = |it: &_| writes(*it).all(|dot| frontier.contains(dot));
                let shown = Vec::from_iter(rivals.filter(is_shown));
                shown.iter().any(|&it| writes(it).any(is_due)).then_some(shown)
            });
            std::iter::from_fn(move || {
                let is_kept = |column, value: &Value| {
                    deciding.contains(&column) || value.text_bytes() <= Some(SMALL_VALUE_BYTES)
                };
                let (mut presences, mut bytes) = (Vec::new(), 0);
                while bytes < EXCERPT_BYTES
                    && let Some(rows) = keys.next()
                {
                    bytes += rows.iter().map(|(_, row)| size(row, is_kept)).sum::<usize>();
                    presences.extend(rows.iter().map(|&(presence, _)| presence));
                }
                let mut blanks = Vec::new();
                let rows = table.excerpt(presences, |column, dot, value| {
                    if is_kept(column, value) {
                        return value.clone();
                    }
                    blanks.push(dot);
                    Value::Null
                });
                (bytes > 0).then(|| Excerpt { table: id, rows, blanks: DotSet::from_iter(blanks) })
            })
        })
    }
}

/// The ids of those of `columns` that follow the key.
pub(super) fn ids(table: &Relation, columns: &BTreeSet<usize>) -> BTreeSet<ColumnId> {
    let after_key = columns.range(table.key_len..);
    after_key.map(|column| table.heading.columns()[column - table.key_len]).collect()
}

/// A dot of the row's insert, and that of each update which it shows.
fn writes((presence, row): (Dot, &Incarnation<Row>)) -> impl Iterator<Item = Dot> {
    row.updates().map(|cell| cell.dot()).chain([presence])
}

/// The text that is kept of `row`, and eight bytes for each value.
fn size(row: &Incarnation<Row>, is_kept: impl Fn(ColumnId, &Value) -> bool) -> usize {
    let (key, rest) = row.row().split_at(row.row().len() - row.columns().count());
    let kept = row.columns().zip(rest).filter(|&(column, value)| is_kept(column, value));
    let text: u64 = kept.map(|(_, value)| value).chain(key).filter_map(Value::text_bytes).sum();
    text as usize + 8 * row.row().len().max(1)
}
