//! Device tables at the destination.
//!
//! Writes come in any order, so the table `driftwood_export_rows` keeps each key's state, deleted or not.
//! Invariant: the application's table has the rows of those states, but for any that it has refused.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};
use driftwood::lattice::RowState;
use driftwood_flow::{Calendar, Column, Key, Relation, RelationId, Row, RowWrite, Type, Value};

use super::sink::Transaction;

pub const TABLE: &str = "driftwood_export_rows";
pub const CREATE_TABLE: &str = "CREATE TABLE IF NOT EXISTS driftwood_export_rows (
    tally BIGINT, key BYTEA, state BYTEA NOT NULL, PRIMARY KEY (tally, key))";

/// Rows in one statement. Each may have 64 KB.
const ROWS_MAX: usize = 2000;

/// A key of a device table, and its state, as the destination keeps them.
pub type Stored = (Vec<u8>, Vec<u8>);

/// What a key of the application's table should have.
pub struct Outcome {
    pub stored_key: Vec<u8>,
    pub key: Key,
    pub row: Option<Row>,
}

/// One device table, under the name that it has at the destination.
pub struct Table {
    pub id: RelationId,
    pub relation: Relation,
}

impl Table {
    /// Merges `writes`, each as a key with its state.
    pub fn merge(&self, writes: &[(Key, Value)], transaction: &mut dyn Transaction) -> Result<()> {
        for writes in writes.chunks(ROWS_MAX) {
            let mut by_key = BTreeMap::<_, Vec<_>>::new();
            for (encoded, _) in writes {
                let write = RowWrite::decode(self.id, encoded).context("a row is damaged")?;
                by_key.entry(postcard::to_stdvec(&write.key)?).or_default().push(write.state);
            }
            let keys = Vec::from_iter(by_key.keys().cloned());
            let before = BTreeMap::from_iter(transaction.row_states(self.id, &keys)?);
            let merged = |(key, writes): (Vec<u8>, Vec<_>)| {
                let mut state =
                    before.get(&key).map(|it| decode(it)).transpose()?.unwrap_or_default();
                state.absorb(&writes);
                Ok((key, state.encode()))
            };
            let stored = by_key.into_iter().map(merged).collect::<Result<Vec<_>>>()?;
            transaction.set_row_states(self.id, &stored)?;
            self.show(stored, transaction)?;
        }
        Ok(())
    }

    /// Takes in the edges' `states`, and returns their stored keys. If the cluster `is_restored`, each replaces its
    /// key's own. A row changes only by what the destination lacked.
    pub fn load(
        &self,
        states: &[RowWrite],
        is_restored: bool,
        transaction: &mut dyn Transaction,
    ) -> Result<Vec<Vec<u8>>> {
        let keys = states.iter().map(|it| postcard::to_stdvec(&it.key));
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        let before = BTreeMap::from_iter(transaction.row_states(self.id, &keys)?);
        let (mut stored, mut shown) = (Vec::new(), Vec::new());
        for (key, RowWrite { state: theirs, .. }) in keys.iter().zip(states) {
            let mut state = before.get(key).map(|it| decode(it)).transpose()?.unwrap_or_default();
            let is_news = !state.has(theirs);
            state.absorb([theirs]);
            shown.extend(is_news.then(|| (key.clone(), state.encode())));
            stored.push((key.clone(), if is_restored { theirs } else { &state }.encode()));
        }
        transaction.set_row_states(self.id, &stored)?;
        self.show(shown, transaction).map(|()| keys)
    }

    /// Has any insert beat the keys that are not `loaded`, and that the edges would have by their `calendar`.
    pub fn demote_others(
        &self,
        loaded: &HashSet<Vec<u8>>,
        calendar: Calendar,
        transaction: &mut dyn Transaction,
    ) -> Result<()> {
        let mut after = Vec::new();
        while let mut keys = transaction.row_keys(self.id, &after, ROWS_MAX)?
            && let Some(last) = keys.last()
        {
            after.clone_from(last);
            keys.retain(|it| !loaded.contains(it));
            let mut demoted = Vec::new();
            for (key, state) in transaction.row_states(self.id, &keys)? {
                if !self
                    .relation
                    .retention
                    .has_closed(&postcard::from_bytes::<Key>(&key)?, calendar)
                {
                    demoted.push((key, decode(&state)?.as_oldest().encode()));
                }
            }
            transaction.set_row_states(self.id, &demoted)?;
        }
        Ok(())
    }

    /// Sets each column that `is_new` in the rows that the table has. One that somebody has erased stays away, and
    /// one that a restore has undone keeps its other values.
    pub fn fill_columns(&self, is_new: &[bool], transaction: &mut dyn Transaction) -> Result<()> {
        let is_written = |&at: &usize| at < self.relation.key_len || is_new[at];
        let places = Vec::from_iter((0..is_new.len()).filter(is_written));
        let mut narrow = self.relation.clone();
        narrow.columns = places.iter().map(|&at| self.relation.columns[at].clone()).collect();
        let mut after = Vec::new();
        while places.len() > narrow.key_len
            && let keys = transaction.row_keys(self.id, &after, ROWS_MAX)?
            && let Some(last) = keys.last()
        {
            after.clone_from(last);
            let (mut shown, mut rows) = (Vec::new(), Vec::new());
            for (key, state) in transaction.row_states(self.id, &keys)? {
                let row =
                    self.relation.row_in(&postcard::from_bytes::<Key>(&key)?, &decode(&state)?);
                if let Some(row) = row {
                    rows.push(Row::new(places.iter().map(|&at| row[at].clone())));
                    shown.push(key);
                }
            }
            let refused = transaction.update_rows(&narrow, &rows)?;
            self.show_keys(
                &Vec::from_iter(refused.into_iter().map(|at| shown[at].clone())),
                transaction,
            )?;
        }
        Ok(())
    }

    /// Writes the rows that these keys have now.
    pub fn show_keys(&self, keys: &[Vec<u8>], transaction: &mut dyn Transaction) -> Result<()> {
        self.show(transaction.row_states(self.id, keys)?, transaction)
    }

    fn show(&self, stored: Vec<Stored>, transaction: &mut dyn Transaction) -> Result<()> {
        let outcome = |(stored_key, state): Stored| {
            let key: Key = postcard::from_bytes(&stored_key)?;
            let row = self.relation.row_in(&key, &decode(&state)?);
            Ok(Outcome { stored_key, key, row })
        };
        let outcomes = stored.into_iter().map(outcome).collect::<Result<Vec<_>>>()?;
        transaction.put_rows(&self.relation, &outcomes)
    }
}

fn decode(state: &[u8]) -> Result<RowState<Value>> {
    RowState::decode(state).with_context(|| format!("a state in {TABLE} is damaged"))
}

/// `table` with one more column, for [`Outcome::note`].
pub fn with_note(table: &Relation) -> Relation {
    let mut table = table.clone();
    table.columns.push(Column::new("driftwood_row", Type::Bytes));
    table
}

impl Outcome {
    /// 1 if the key has a row and otherwise 0, and then the stored key.
    pub fn note(&self) -> Value {
        [&[u8::from(self.row.is_some())][..], &self.stored_key].concat().as_slice().into()
    }
}
