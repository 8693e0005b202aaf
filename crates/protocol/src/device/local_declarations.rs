//! How the local tables and tallies on a disk were declared.
//!
//! Values are stored under hashes of their declarations, so one that is declared anew reads as never written.
//! `apply` refuses such a change, but the cluster's file need not have local variables. So a device refuses it
//! too, while it has entries that the change would hide.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::{App, Column, Key, Relation, RelationId, Value};
use driftwood_lattice::table::ColumnId;
use serde::{Deserialize, Serialize};

use super::{
    local_entries::{LEVELS, ROWS},
    rows,
};
use crate::{OpenError, Storage, storage::Space, stored};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Declaration {
    id: RelationId,
    /// Also those that only an earlier or a later application has.
    columns: BTreeMap<String, ColumnId>,
}

impl Declaration {
    fn is_read_by(&self, id: RelationId, relation: &Relation) -> bool {
        let has_values = |column: &Column| match self.columns.get(&column.name) {
            Some(&stored) => stored == column.id(),
            None => column.nullable || column.default != Value::Null,
        };
        self.id == id && relation.columns.iter().all(has_values)
    }
}

/// Fails if `app` would not read what `disk` has. Otherwise it notes what `app` declares.
pub(super) fn check(disk: &mut dyn Storage, app: &App) -> Result<(), OpenError> {
    let mut locals = app.relations().filter(|(_, it)| it.is_local()).peekable();
    if locals.peek().is_none() {
        return Ok(());
    }
    let key = Space::Device.key(&[b"declarations of local variables"]);
    let before = disk.get(&key).map(|record| stored::decode(&record)).transpose();
    let before: BTreeMap<String, Declaration> =
        before.or(Err(OpenError::Damaged("declarations")))?.unwrap_or_default();
    let mut after = before.clone();
    for (id, relation) in locals {
        let fresh = Declaration { id, columns: BTreeMap::new() };
        let declared = after.entry(relation.name.clone()).or_insert_with(|| fresh.clone());
        if before.contains_key(&relation.name) && !declared.is_read_by(id, relation) {
            if has_entries(disk, declared.id) {
                return Err(OpenError::Redeclared(relation.name.clone()));
            }
            *declared = fresh;
        }
        declared.columns.extend(relation.columns.iter().map(|it| (it.name.clone(), it.id())));
    }
    if let Some(name) = misread_table(disk, app, &before) {
        return Err(OpenError::Redeclared(name));
    }
    if after != before {
        disk.put(&key, &stored::encode(&after));
    }
    Ok(())
}

/// A table whose rows themselves show that `app` would misread them. An earlier application may have left out a
/// required column. And storage version 11 `noted` no declarations: there a column was declared anew if a row has
/// one that the table lacks, and lacks one that it has.
fn misread_table(
    disk: &mut dyn Storage,
    app: &App,
    noted: &BTreeMap<String, Declaration>,
) -> Option<String> {
    let mut misread = None;
    disk.scan(&Space::Device.key(&[ROWS]), &mut |_, record| {
        let Some(row) = rows::decode(record).filter(|it| it.state.is_present()) else { return };
        let Some(table) = app.get(row.table) else { return };
        let is_redeclared = || {
            let declared =
                BTreeSet::from_iter(table.columns[table.key_len..].iter().map(Column::id));
            let stored = BTreeSet::from_iter(row.state.values().map(|it| it.0));
            !stored.is_subset(&declared) && !declared.is_subset(&stored)
        };
        if table.row_in(&row.key, &row.state).is_none()
            || !noted.contains_key(&table.name) && is_redeclared()
        {
            misread = Some(table.name.clone());
        }
    });
    misread
}

fn has_entries(disk: &mut dyn Storage, variable: RelationId) -> bool {
    let mut has_any = false;
    for prefix in [LEVELS, ROWS].map(|it| Space::Device.key(&[it])) {
        disk.scan(&prefix, &mut |name, _| {
            let place = stored::decode::<(RelationId, Key)>(&name[prefix.len()..]);
            has_any |= place.is_ok_and(|(id, _)| id == variable);
        });
    }
    has_any
}
