//! Keeps the columns of a device table at the destination as the SQL file in force declares them.
//!
//! As a rule a table only gains columns. But a file that was applied apart can come into force in place of another,
//! without that one's columns, or with others of the same names. No column is dropped even then.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use driftwood_flow::Column;
use serde::{Deserialize, Serialize};

use super::{rows::Table, sink::Transaction};

/// The declarations by which a table's rows were written.
#[derive(Default, Serialize, Deserialize)]
pub struct Declarations {
    /// The type and the id of each column after the key.
    columns: BTreeMap<String, (String, u32)>,
    /// The ids of those that have no default, and without which a row is not shown.
    required: Option<BTreeSet<u32>>,
    /// Those that the file lacks. They are not written meanwhile, so they are filled in again if they come back.
    #[serde(default)]
    stale: BTreeSet<String>,
    /// The name under which a column waits while one of another type has its own, by that name and its type.
    #[serde(default)]
    aside: BTreeMap<String, BTreeMap<String, String>>,
}

impl Declarations {
    /// `given` has the name of each column that an exporter of any release has given the table.
    pub fn follow(
        &mut self,
        table: &Table,
        given: &mut BTreeSet<String>,
        transaction: &mut dyn Transaction,
    ) -> Result<()> {
        let relation = &table.relation;
        let mut is_new =
            Vec::from_iter(relation.columns.iter().map(|it| given.insert(it.name.clone())));
        let is_lacking = |name: &&String| relation.columns.iter().all(|it| it.name != **name);
        let stale =
            std::mem::replace(&mut self.stale, given.iter().filter(is_lacking).cloned().collect());
        let (mut required, mut is_redeclared) = (BTreeSet::new(), vec![false; is_new.len()]);
        for (at, id) in (relation.key_len..).zip(relation.column_ids()) {
            let Column { name, ty, nullable, default, .. } = &relation.columns[at];
            required.extend((!nullable && default.type_of().is_none()).then_some(id.0));
            let Some((old_ty, old_id)) = self.columns.insert(name.clone(), (ty.to_string(), id.0))
            else {
                continue;
            };
            is_redeclared[at] = old_id != id.0;
            is_new[at] |= is_redeclared[at] || stale.contains(name);
            if old_ty != ty.to_string() {
                let aside = format!("{name:.50}_{:08x}", rand::random::<u32>());
                let rename = |from: &str, to: &str| {
                    format!("ALTER TABLE \"{}\" RENAME \"{from}\" TO \"{to}\"", relation.name)
                };
                transaction.run(&rename(name, &aside))?;
                let by_type = self.aside.entry(name.clone()).or_default();
                if let Some(earlier) = by_type.remove(&ty.to_string()) {
                    given.remove(&earlier);
                    // Somebody may have dropped it.
                    if transaction.has_column(relation, &earlier)? {
                        transaction.run(&rename(&earlier, name))?;
                    }
                }
                by_type.insert(old_ty, aside.clone());
                given.insert(aside);
            }
        }
        let earlier = self.required.replace(required);
        let shows_other_rows = earlier.is_some() && earlier != self.required;
        if !is_new.contains(&true) && !shows_other_rows {
            return Ok(());
        }
        for name in given.iter() {
            let place = relation.columns.iter().position(|it| it.name == *name);
            if place.is_none_or(|at| is_redeclared[at] && relation.columns[at].nullable) {
                transaction.allow_null(relation, name)?;
            }
        }
        transaction.prepare_rows(relation)?;
        match shows_other_rows {
            true => table.show_all(transaction),
            false => table.fill_columns(&is_new, transaction),
        }
    }
}
