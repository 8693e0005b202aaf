//! What is exported, by the SQL files that the edges have named.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, btree_map::Entry},
    ops::Index,
};

use anyhow::{Context, Result};
use driftwood_flow::{App, Relation, RelationId};

#[derive(Default)]
pub struct Schema {
    /// Every file that an edge has had.
    files: BTreeMap<String, App>,
    /// The files that each edge has named last. `None` stands for one whose seat is not known, until all have answered.
    standing: BTreeMap<Option<u16>, Vec<String>>,
    /// All their variables, to read batches by. A table has the columns of rival files too.
    pub vocabulary: App,
    /// Each exported variable. A table has the columns that the edges show.
    exported: BTreeMap<RelationId, Relation>,
}

impl Schema {
    /// Takes in one edge's files, of which the first is in force there. Says whether that has changed anything.
    pub fn learn(&mut self, seat: Option<u16>, files: Vec<String>, seats: &[u16]) -> Result<bool> {
        for sql in &files {
            if let Entry::Vacant(unknown) = self.files.entry(sql.clone()) {
                let app = App::from_sql(sql).context(
                    "the cluster's SQL file needs a later release of `driftwood` than this one",
                )?;
                unknown.insert(app);
                self.vocabulary = App::vocabulary(self.files.values(), []);
            }
        }
        self.standing.insert(seat, files);
        let has_heard_all = seats.iter().all(|&it| self.standing.contains_key(&Some(it)));
        // This edge counts even if it has just left, since its page is still to be read.
        self.standing.retain(|&other, _| {
            other == seat || other.map_or(!has_heard_all, |it| seats.contains(&it))
        });
        let mut declared = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for (seat, files) in &self.standing {
            let relations = files.iter().flat_map(|sql| self.files[sql].relations());
            for (id, relation) in relations.filter(|it| it.1.is_exported()) {
                declared.entry(id).or_default().entry(seat).or_default().push(relation);
            }
        }
        let mut has_changed = false;
        for (id, by_seat) in declared {
            let chosen = in_force(&Vec::from_iter(by_seat.into_values()));
            if self.exported.get(&id).is_none_or(|own| own.columns != chosen.columns) {
                self.exported.insert(id, chosen.clone());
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

/// Chooses among the declarations that stand at each edge, so that exporters which have heard the same choose alike.
/// An edge is behind if another has put a file in place of its own. Of the rest, most edges or the first decide.
fn in_force<'a>(edges: &[Vec<&'a Relation>]) -> &'a Relation {
    let mut kinds = Vec::<(&[&Relation], usize)>::new();
    for standing in edges {
        let columns = || standing.iter().map(|it| &it.columns);
        match kinds.iter_mut().find(|kind| kind.0.iter().map(|it| &it.columns).eq(columns())) {
            Some((_, count)) => *count += 1,
            None => kinds.push((standing, 1)),
        }
    }
    let is_behind = |own: &Relation| {
        let has_all = |it: &&Relation| own.columns.iter().all(|c| it.columns.contains(c));
        kinds.iter().any(|(other, _)| other[0].columns != own.columns && other.iter().any(has_all))
    };
    let best =
        kinds.iter().min_by_key(|(standing, count)| (is_behind(standing[0]), Reverse(*count)));
    best.expect("some edge has declared it").0[0]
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
        for (seat, files, expected) in [
            (0, &[b][..], "id b"),
            (1, &[a], "id b"),
            (1, &[a, b], "id a"),
            (2, &[b], "id a"),
            (0, &[""], "id a"),
            (2, &[both], "id a b"),
            (1, &[a, b], "id a b"),
            // The files are lost with their edges' disks.
            (1, &[""], "id a b"),
            (2, &[""], "id"),
            (0, &[b], "id b"),
        ] {
            schema.learn(Some(seat), files.iter().map(file).collect(), &[0, 1, 2]).unwrap();
            let columns = &schema[schema.device_tables().next().unwrap()].columns;
            assert_eq!(Vec::from_iter(columns.iter().map(|it| &*it.name)).join(" "), expected);
        }
    }
}
