//! What the cluster has of one table, as a hash of each value. Only what differs is written, so a
//! new cap does not make devices download the campaign's payload again.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    rc::Rc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use driftwood_client::api::{JsonRow, Operation};
use driftwood_postgres::Connection;
use serde_json::Value as Json;

use crate::{Stalled, changes::Scope, table::Table, writer::Writer};

/// It counts an operation as done once the writer has it, so it must be dropped if a write fails.
pub struct Mirror {
    pub table: Rc<Table>,
    /// By each key's JSON.
    rows: HashMap<Box<str>, Known>,
    /// What some keys have, other than the default, in columns that are no longer published.
    unpublished: HashMap<Box<str>, JsonRow>,
    hasher: RandomState,
    /// How many comparisons have begun.
    comparison: u64,
}

struct Known {
    /// One for each column after the key. `None` if concurrent inserts left the key several rows.
    hashes: Option<Box<[u64]>>,
    /// The last comparison that found it in PostgreSQL.
    found_in: u64,
}

impl Mirror {
    /// Reads the table from the cluster.
    pub fn load(table: Table, writer: &mut Writer) -> Result<Self> {
        let name = table.source.name.clone();
        let (rows, unpublished, hasher) = Default::default();
        let mut mirror = Self { table: table.into(), rows, unpublished, hasher, comparison: 0 };
        writer.read_all(&name, |mut row| {
            let columns = mirror.table.columns.iter();
            let values = Vec::from_iter(columns.map(|it| row.remove(&it.name).unwrap_or_default()));
            let kept = JsonRow::from_iter(mirror.table.unpublished.iter().filter_map(|column| {
                row.remove_entry(&column.name).filter(|(_, value)| !column.defaults_to(value))
            }));
            if !kept.is_empty() {
                mirror.unpublished.insert(mirror.table.id(&values), kept);
            }
            let known = Known { hashes: Some(mirror.hashes(&values)), found_in: 0 };
            mirror
                .rows
                .entry(mirror.table.id(&values))
                .and_modify(|it| it.hashes = None)
                .or_insert(known);
        })?;
        Ok(mirror)
    }

    /// Makes the rows within `scope` equal to those of the snapshot that `database` has open.
    /// Fails if no row comes within `patience`.
    pub fn compare(
        &mut self,
        scope: &Scope,
        database: &mut Connection,
        writer: &mut Writer,
        patience: Duration,
    ) -> Result<()> {
        self.comparison += 1;
        let table = self.table.clone();
        let mut silent_since = None;
        table.select(database, scope, |row| {
            let Some(row) = row else {
                ensure!(
                    silent_since.get_or_insert_with(Instant::now).elapsed() < patience,
                    Stalled
                );
                return writer.lease.renew();
            };
            silent_since = None;
            let texts = Vec::from_iter((0..row.len()).map(|place| row.get(place)));
            if let Some(operation) = self.put(table.values(&texts)?) {
                writer.push(operation)?;
            }
            writer.lease.renew()
        })?;
        let (comparison, variable) = (self.comparison, &self.table.source.name);
        let mut delete = |id: &str| {
            self.unpublished.remove(id);
            let key = serde_json::from_str(id)?;
            writer.push(Operation::Delete { variable: variable.clone(), key })
        };
        match scope {
            Scope::Whole => {
                let mut gone = self.rows.extract_if(|_, known| known.found_in != comparison);
                gone.try_for_each(|(id, _)| delete(&id))?;
            }
            Scope::Keys { keys, .. } => {
                for key in keys {
                    let texts = Vec::from_iter(key.iter().map(|text| Some(&**text)));
                    // A key that does not fit cannot be in the cluster.
                    let Ok(id) = self.table.values(&texts).map(|it| table.id(&it)) else {
                        continue;
                    };
                    if self.rows.get(&id).is_some_and(|known| known.found_in != comparison) {
                        self.rows.remove(&id);
                        delete(&id)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Notes a row of PostgreSQL's, and gives what the cluster needs in order to have it.
    fn put(&mut self, mut values: Vec<Json>) -> Option<Operation> {
        let new = self.hashes(&values);
        let known = Known { hashes: Some(new.clone()), found_in: self.comparison };
        let old = self.rows.insert(self.table.id(&values), known).and_then(|it| it.hashes);
        if old.as_ref() == Some(&new) {
            return None;
        }
        let (variable, key_len) = (self.table.source.name.clone(), self.table.key().len());
        let columns = &self.table.columns;
        let changed = old.map(|old| {
            Vec::from_iter((0..new.len()).filter(|&it| old[it] != new[it]).map(|it| key_len + it))
        });
        Some(match changed {
            // No update can lower a column that merges by max. Only a new row can.
            Some(changed) if changed.iter().all(|&place| columns[place].merge.is_none()) => {
                let cell = |place: usize| (columns[place].name.clone(), values[place].take());
                let set = changed.into_iter().map(cell).collect();
                values.truncate(key_len);
                Operation::Update { variable, key: values, set }
            }
            _ => {
                let mut row =
                    self.unpublished.get(&self.table.id(&values)).cloned().unwrap_or_default();
                // A null takes no room in PostgreSQL, so it should take none of a write's.
                let cells = columns.iter().zip(values);
                let cells =
                    cells.filter(|(column, value)| !(value.is_null() && column.defaults_to(value)));
                row.extend(cells.map(|(column, value)| (column.name.clone(), value)));
                Operation::Insert { variable, row }
            }
        })
    }

    fn hashes(&self, values: &[Json]) -> Box<[u64]> {
        values[self.table.key().len()..].iter().map(|it| self.hasher.hash_one(it)).collect()
    }
}
