//! What is exported, by the SQL files that the edges have named.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Index,
};

use anyhow::{Context, Result};
use driftwood_flow::{App, Relation, RelationId};

#[derive(Default)]
pub struct Schema {
    /// Every file that an edge has had.
    files: BTreeMap<String, App>,
    /// All their variables, to read batches by. A table has the columns of rival files too.
    pub vocabulary: App,
    /// Each exported variable. A table has the columns that the edges show.
    exported: BTreeMap<RelationId, Relation>,
}

impl Schema {
    /// Takes in one edge's files, of which the first is in force there. Says whether that has changed anything.
    pub fn learn(&mut self, files: Vec<String>) -> Result<bool> {
        for sql in &files {
            if let Entry::Vacant(unknown) = self.files.entry(sql.clone()) {
                let app = App::from_sql(sql).context(
                    "the cluster's SQL file needs a later release of `driftwood` than this one",
                )?;
                unknown.insert(app);
                self.vocabulary = App::vocabulary(self.files.values(), []);
            }
        }
        let mut declared = BTreeMap::<_, Vec<_>>::new();
        let relations = files.iter().flat_map(|sql| self.files[sql].relations());
        for (id, relation) in relations.filter(|it| it.1.is_exported()) {
            declared.entry(id).or_default().push(relation);
        }
        let mut has_changed = false;
        for (id, standing) in declared {
            // A file stands until another has all its columns, so an edge that has neither is behind.
            let is_outdated = |own: &Relation| {
                let has_all = |it: &&Relation| own.columns.iter().all(|c| it.columns.contains(c));
                own.columns != standing[0].columns && standing.iter().any(has_all)
            };
            if self.exported.get(&id).is_none_or(is_outdated) {
                self.exported.insert(id, standing[0].clone());
                has_changed = true;
            }
        }
        Ok(has_changed)
    }

    pub fn exported(&self) -> impl Iterator<Item = RelationId> {
        self.exported.keys().copied()
    }

    /// Those that are tables which devices write.
    pub fn device_tables(&self) -> impl Iterator<Item = RelationId> {
        self.exported().filter(|&id| self[id].is_device_table())
    }
}

impl Index<RelationId> for Schema {
    type Output = Relation;

    fn index(&self, id: RelationId) -> &Relation {
        &self.exported[&id]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_has_the_columns_of_the_file_in_force_whichever_edge_answers_last() {
        let file = |more: &&str| {
            format!(
                "CREATE TABLE t (id BIGINT PRIMARY KEY{more}) WITH (writers = 'devices', export = 'also');"
            )
        };
        let (a, b, both) = (", a TEXT", ", b TEXT", ", a TEXT, b TEXT");
        let mut schema = Schema::default();
        for (files, expected) in [
            (&[b][..], "id b"),
            (&[a], "id b"),
            (&[a, b], "id a"),
            (&[b], "id a"),
            (&[""], "id a"),
            (&[both], "id a b"),
            (&[a, b], "id a b"),
        ] {
            schema.learn(files.iter().map(file).collect()).unwrap();
            let columns = &schema[schema.device_tables().next().unwrap()].columns;
            assert_eq!(Vec::from_iter(columns.iter().map(|it| &*it.name)).join(" "), expected);
        }
    }
}
