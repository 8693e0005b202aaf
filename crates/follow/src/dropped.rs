//! Followed tables that were dropped or renamed. A migration that puts a new table under such a name
//! has taken it out of the publication, perhaps by mistake, so the cluster is not current while one stands.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use driftwood_postgres::Connection;
use serde::{Deserialize, Serialize};

use crate::{catalog::Source, lease::Lease};

/// By the tables' names.
pub struct Dropped(BTreeMap<String, Place>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Place {
    schema: String,
    oid: u32,
}

impl Dropped {
    /// Finds them among the tables of earlier sessions, and notes `published` for later ones.
    pub fn find(
        published: &[Source],
        database: &mut Connection,
        lease: &mut Lease,
    ) -> Result<Self> {
        let noted = lease.noted_tables()?.map(|json| serde_json::from_str(&json)).transpose();
        let noted: BTreeMap<String, Place> =
            noted.context("the follower's note of its tables is damaged")?.unwrap_or_default();
        let place =
            |it: &Source| (it.name.clone(), Place { schema: it.schema.clone(), oid: it.oid });
        let (mut all, mut dropped) =
            (BTreeMap::from_iter(published.iter().map(place)), BTreeMap::new());
        for (name, place) in noted.iter().filter(|(name, _)| !all.contains_key(*name)) {
            // One that still stands was taken out of the publication on purpose.
            if oid_of(&place.schema, name, database)? != Some(place.oid) {
                dropped.insert(name.clone(), place.clone());
            }
        }
        all.extend(dropped.clone());
        if all != noted {
            lease.note_tables(&serde_json::to_string(&all)?)?;
        }
        Ok(Self(dropped))
    }

    /// The names that belong to a table again.
    pub fn replaced(&self, database: &mut Connection) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for (name, place) in &self.0 {
            names.extend(oid_of(&place.schema, name, database)?.map(|_| name.clone()));
        }
        Ok(names)
    }
}

fn oid_of(schema: &str, name: &str, database: &mut Connection) -> Result<Option<u32>> {
    let query = "SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        WHERE n.nspname = $1 AND c.relname = $2 AND c.relkind IN ('r', 'p')";
    Ok(database.query_opt(query, &[&schema, &name])?.map(|row| row.get(0)))
}
