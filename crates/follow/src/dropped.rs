//! Followed tables that were dropped or renamed. A migration that puts a new table under such a name
//! has taken it out of the publication, perhaps by mistake, so the cluster is not current while one stands.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use driftwood_postgres::Connection;
use serde::{Deserialize, Serialize};

use crate::{catalog::Source, lease::Lease};

pub struct Dropped(Vec<Noted>);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Noted {
    name: String,
    schema: String,
    oid: u32,
    columns: Vec<String>,
    /// No session has found its name vacant. Any table of that name was then swapped in for it.
    #[serde(default)]
    is_name_held: bool,
}

impl Dropped {
    /// Finds them among the tables of earlier sessions, and notes `published` for later ones.
    pub fn find(
        published: &[Source],
        database: &mut Connection,
        lease: &mut Lease,
    ) -> Result<Self> {
        let noted = lease.noted_tables()?.map(|json| serde_json::from_str(&json)).transpose();
        let noted: BTreeSet<Noted> =
            noted.context("the follower's note of its tables is damaged")?.unwrap_or_default();
        let mut dropped = Vec::new();
        for table in &noted {
            let is_published =
                published.iter().any(|it| it.name == table.name && it.schema == table.schema);
            if is_published {
                continue;
            }
            // One that still stands was taken out of the publication on purpose.
            let successor = table.successor(database)?;
            if successor != Some(table.oid) {
                dropped.push(Noted {
                    is_name_held: table.is_name_held && successor.is_some(),
                    ..table.clone()
                });
            }
        }
        let all = BTreeSet::from_iter(published.iter().map(Noted::of).chain(dropped.clone()));
        if all != noted {
            lease.note_tables(&serde_json::to_string(&all)?)?;
        }
        Ok(Self(dropped))
    }

    /// The names of those that have a successor.
    pub fn replaced(&self, database: &mut Connection) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for table in &self.0 {
            names.extend(table.successor(database)?.map(|_| table.name.clone()));
        }
        Ok(names)
    }
}

impl Noted {
    fn of(source: &Source) -> Self {
        let columns = source.columns.iter().map(|it| it.name.clone()).collect();
        Self {
            name: source.name.clone(),
            schema: source.schema.clone(),
            oid: source.oid,
            columns,
            is_name_held: true,
        }
    }

    /// The table that has its name now. One that came later, with none of its columns, is unrelated.
    fn successor(&self, database: &mut Connection) -> Result<Option<u32>> {
        let query = "SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
            WHERE n.nspname = $1 AND c.relname = $2 AND c.relkind IN ('r', 'p') AND (c.oid = $3 OR $5 OR EXISTS (
                SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname::text = ANY ($4::text[])))";
        let Self { name, schema, oid, columns, is_name_held } = self;
        Ok(database
            .query_opt(query, &[schema, name, oid, columns, is_name_held])?
            .map(|row| row.get(0)))
    }
}
