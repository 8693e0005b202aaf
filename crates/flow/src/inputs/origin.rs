//! Which row an insert replaced.
//!
//! A row's *origin* is the presence dot of its first insert. An insert over it inherits that, in one
//! more column which no SQL file declares. So the holder of a view can tell that two inserts are of
//! one row, and learn nothing of its key. A row that is deleted and later inserted has a new origin.

use driftwood_lattice::{
    Actor, Dot,
    table::{ColumnId, Draft, Incarnation, Record, Table},
};

use crate::{Relation, Row, Value};

pub(super) const COLUMN: ColumnId = ColumnId(u32::MAX);

/// Inserts `row`, with the origin of the one that `table` shows under its key.
pub(super) fn insert(relation: &Relation, table: &Table<Row>, draft: &mut Draft<Row>, row: &Row) {
    let shown = table.get(&Row::key(&row[..relation.key_len])).last();
    let Some((presence, replaced)) = shown.filter(|_| relation.picks_one()) else {
        return draft.insert(&relation.heading, row.clone());
    };
    let Dot { actor, seq } = of_replacement(relation, replaced).unwrap_or(presence);
    let origin = postcard::to_stdvec(&(actor.0.to_le_bytes(), seq)).expect("a dot serializes");
    let heading = relation.heading.columns().iter().copied().chain([COLUMN]).collect();
    draft.insert(&heading, Row::concat(row, &[origin[..].into()]));
}

/// The origin of an incarnation, unless it is a first insert.
pub(crate) fn of_replacement(relation: &Relation, incarnation: &Incarnation<Row>) -> Option<Dot> {
    let Value::Bytes(bytes) = incarnation.value(relation.key_len, COLUMN)? else { return None };
    let (actor, seq) = postcard::from_bytes(bytes).ok()?;
    Some(Dot { actor: Actor(u64::from_le_bytes(actor)), seq })
}
