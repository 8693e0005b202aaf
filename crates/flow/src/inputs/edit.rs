//! Writes to tables: what they are, who mints their dots, and what is refused.
//!
//! Invariant: a list of edits becomes one delta or none, and a refused list mints no dot.

use std::collections::BTreeMap;

use driftwood_lattice::{
    Actor, DotSet,
    table::{ColumnRule, Draft},
};
use serde::{Deserialize, Serialize};

use crate::{
    App, Catalog, Column, Definition, Key, Precision, Relation, RelationId, Row, Type, Value,
};

/// One write to a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Edit {
    /// Writes a whole `row`, in place of any that has its key. Wins over a concurrent delete.
    Insert { table: RelationId, row: Row },
    /// Writes some `columns`, by position, of the row with `key`. Loses to a concurrent delete.
    Update { table: RelationId, key: Key, columns: Vec<(usize, Value)> },
    /// Removes the row with `key`, if there is one.
    Delete { table: RelationId, key: Key },
}

/// Mints the dots of edits.
///
/// A dot minted twice makes a write vanish. So save the author with each delta that it makes,
/// and if a saved one may be stale, start another with a fresh id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    id: u128,
    last_seqs: BTreeMap<RelationId, u64>,
}

/// Why an edit, or a catalog from elsewhere, was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum EditError {
    #[error("this application has no relation number {}: check that both sides run one SQL file", .0.0)]
    UnknownRelation(RelationId),
    #[error("`{name}` is not a table: edit the tables under a view, and add to a counter or set")]
    NotATable { name: String },
    #[error("a row of `{table}` has {expected} columns, not {found}: give a value for each")]
    WrongWidth { table: String, expected: usize, found: usize },
    #[error("`{table}.{column}` is {expected}: give it a value of that type, not {found}")]
    WrongType { table: String, column: String, expected: Type, found: Type },
    #[error("`{table}.{column}` is {precision}: give it a number with no more digits than that")]
    TooManyDigits { table: String, column: String, precision: Precision },
    #[error("`{table}.{column}` cannot hold NaN or an infinity: give it a finite number")]
    NotFinite { table: String, column: String },
    #[error("`{table}.{column}` is NOT NULL: give it a value")]
    Null { table: String, column: String },
    #[error(
        "that is not a key of `{table}`: give each key column a value of its type, {} bytes at most",
        Relation::KEY_BYTES_MAX
    )]
    BadKey { table: String },
    #[error("`{table}` has no column number {column}: columns count from 0")]
    UnknownColumn { table: String, column: usize },
    #[error("`{table}.{column}` is part of the key: delete the row and insert another")]
    KeyColumn { table: String, column: String },
    #[error("`{table}` has no row {key:?} here: insert it, or wait until its insert has arrived")]
    NoSuchRow { table: String, key: Row },
    #[error(
        "this data has another definition of `{table}`: check that both sides run one SQL file"
    )]
    OtherDefinition { table: String },
    #[error(
        "a row of `{table}` may take 64 KB: keep large data elsewhere, and its address in the row"
    )]
    RowTooLarge { table: String },
}

impl Edit {
    /// The table that it writes.
    pub fn table(&self) -> RelationId {
        let (Self::Insert { table, .. } | Self::Update { table, .. } | Self::Delete { table, .. }) =
            self;
        *table
    }

    /// The key that it writes, if that is one of `relation`.
    pub fn key(&self, relation: &Relation) -> Result<Key, EditError> {
        let key = match self {
            Self::Insert { row, .. } => Key::new(row.iter().take(relation.key_len).cloned()),
            Self::Update { key, .. } | Self::Delete { key, .. } => key.clone(),
        };
        check_key(relation, &key).map(|()| key)
    }

    fn write(&self, relation: &Relation, draft: &mut Draft<Row>) -> Result<(), EditError> {
        match self {
            Self::Insert { row, .. } => {
                check_row(relation, row)?;
                draft.insert(&relation.heading, row.clone());
            }
            Self::Update { key, columns, .. } => {
                check_key(relation, key)?;
                let mut has_row = !columns.is_empty() || draft.contains(key);
                for (place, value) in columns {
                    let Column { merge, default, .. } = check_update(relation, *place, value)?;
                    let id = relation.heading.columns()[place - relation.key_len];
                    has_row &= draft.update(key, &ColumnRule { id, merge: *merge, default }, value);
                }
                if !has_row {
                    let key = Row::new(key.iter().cloned());
                    return Err(EditError::NoSuchRow { table: relation.name.clone(), key });
                }
            }
            Self::Delete { key, .. } => {
                check_key(relation, key)?;
                draft.delete(key);
            }
        }
        Ok(())
    }
}

impl Author {
    /// An author that has minted nothing. No other, past or present, may have this `id`.
    pub fn new(id: u128) -> Self {
        Self { id, last_seqs: BTreeMap::new() }
    }

    /// The `id` that it was made with.
    pub fn id(&self) -> u128 {
        self.id
    }

    /// The delta that carries out `edits`, in order, on `catalog`.
    pub fn write(
        &mut self,
        app: &App,
        catalog: &Catalog,
        edits: &[Edit],
    ) -> Result<Catalog, EditError> {
        let mut drafts = BTreeMap::new();
        for edit in with_updates_sorted(edits) {
            let id = edit.table();
            let relation = table_named(app, id)?;
            let draft = drafts.entry(id).or_insert_with(|| {
                let last_seq = self.last_seqs.get(&id).copied().unwrap_or(0);
                catalog.table(id).draft(relation.key_len, self.actor(id), last_seq)
            });
            edit.write(relation, draft)?;
        }
        let seen: DotSet = drafts.values().map(Draft::minted).collect();
        self.last_seqs.extend(drafts.iter().map(|(&id, draft)| (id, draft.minted().last)));
        Ok(Catalog::from_parts(drafts.into_iter().map(|(id, draft)| (id, draft.finish())), seen))
    }

    /// Each table has its own sequence, so that its dead dots make long runs.
    fn actor(&self, table: RelationId) -> Actor {
        Actor(xxhash_rust::xxh3::xxh3_64_with_seed(&self.id.to_le_bytes(), table.0.into()))
    }
}

/// The same edits, with each run of updates in the order of its keys. Updates of different keys
/// commute, and those of one key keep their order.
///
/// Every replica goes through a delta in the order of its dots. If that is the order of the rows, it
/// finds each row next to the last, and a bulk edit waits far less on memory.
fn with_updates_sorted(edits: &[Edit]) -> Vec<&Edit> {
    fn updated(edit: &Edit) -> Option<(RelationId, &Key)> {
        if let Edit::Update { table, key, .. } = edit { Some((*table, key)) } else { None }
    }
    let mut edits = Vec::from_iter(edits);
    for updates in edits.split_mut(|edit| updated(edit).is_none()) {
        updates.sort_by_key(|edit| updated(edit));
    }
    edits
}

pub(super) fn table_named(app: &App, id: RelationId) -> Result<&Relation, EditError> {
    let relation = app.get(id).ok_or(EditError::UnknownRelation(id))?;
    match relation.definition {
        Definition::Table(_) if !relation.is_device_table() => Ok(relation),
        _ => Err(EditError::NotATable { name: relation.name.clone() }),
    }
}

pub(crate) fn check_row(relation: &Relation, row: &[Value]) -> Result<(), EditError> {
    let (expected, found) = (relation.columns.len(), row.len());
    if expected != found {
        return Err(EditError::WrongWidth { table: relation.name.clone(), expected, found });
    }
    for (column, value) in relation.columns.iter().zip(row) {
        check_value(relation, column, value)?;
    }
    check_key(relation, &row[..relation.key_len])
}

/// Returns the column at `place`, if it may be set to `value`.
pub(crate) fn check_update<'a>(
    relation: &'a Relation,
    place: usize,
    value: &Value,
) -> Result<&'a Column, EditError> {
    let table = || relation.name.clone();
    match relation.columns.get(place) {
        None => Err(EditError::UnknownColumn { table: table(), column: place }),
        Some(column) if place < relation.key_len => {
            Err(EditError::KeyColumn { table: table(), column: column.name.clone() })
        }
        Some(column) => check_value(relation, column, value).map(|()| column),
    }
}

pub(crate) fn check_key(relation: &Relation, key: &[Value]) -> Result<(), EditError> {
    let bad_key = || EditError::BadKey { table: relation.name.clone() };
    relation.accepts_key(key).then_some(()).ok_or_else(bad_key)
}

fn check_value(relation: &Relation, column: &Column, value: &Value) -> Result<(), EditError> {
    let expected = column.ty;
    let names = || (relation.name.clone(), column.name.clone());
    match value.type_of() {
        Some(found) if found != expected => {
            let (table, column) = names();
            Err(EditError::WrongType { table, column, expected, found })
        }
        None if !column.nullable => {
            let (table, column) = names();
            Err(EditError::Null { table, column })
        }
        _ if !value.is_finite() => {
            let (table, column) = names();
            Err(EditError::NotFinite { table, column })
        }
        _ if let Some(precision) = column.precision_exceeded_by(value) => {
            let (table, column) = names();
            Err(EditError::TooManyDigits { table, column, precision })
        }
        _ => Ok(()),
    }
}
