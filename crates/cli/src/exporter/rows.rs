//! Device tables at the destination.
//!
//! Writes come in any order, so the table `driftwood_export_rows` keeps each key's state, deleted or not.
//! Invariant: the application's table has the rows of those states, but for any that it has refused.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use driftwood::lattice::{Lattice, RowState};
use driftwood_flow::{Column, Key, Relation, RelationId, Row, RowWrite, Type, Value};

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
            let mut states = BTreeMap::<_, RowState<Value>>::new();
            for (encoded, _) in writes {
                let write = RowWrite::decode(self.id, encoded).context("a row is damaged")?;
                states.entry(postcard::to_stdvec(&write.key)?).or_default().merge(&write.state);
            }
            let keys = Vec::from_iter(states.keys().cloned());
            for (key, state) in transaction.row_states(self.id, &keys)? {
                states.entry(key).or_default().merge(&postcard::from_bytes(&state)?);
            }
            let encode = |(key, state)| Ok((key, postcard::to_stdvec(&state)?));
            let stored = states.into_iter().map(encode).collect::<Result<Vec<_>>>()?;
            transaction.set_row_states(self.id, &stored)?;
            self.show(stored, transaction)?;
        }
        Ok(())
    }

    /// Writes every row again, as when the table has gained a column.
    pub fn show_all(&self, transaction: &mut dyn Transaction) -> Result<()> {
        let mut after = Vec::new();
        while let keys = transaction.row_keys(self.id, &after, ROWS_MAX)?
            && let Some(last) = keys.last()
        {
            after.clone_from(last);
            self.show_keys(&keys, transaction)?;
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
            let row = self.relation.row_in(&key, &postcard::from_bytes(&state)?);
            Ok(Outcome { stored_key, key, row })
        };
        let outcomes = stored.into_iter().map(outcome).collect::<Result<Vec<_>>>()?;
        transaction.put_rows(&self.relation, &outcomes)
    }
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
