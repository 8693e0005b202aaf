//! Checks every way of reading a relation against the rows that it should have.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Result, ensure};
use driftwood_flow::{App, Changes, Concurrent, Definition, Plan, RelationId, Row, Rows, Value};

use super::{
    history::History,
    model::Inputs,
    naive::{Naive, RowSet},
    reached::Reached,
    schema,
};

/// Knows what each relation of one history should hold.
pub struct Checker<'a> {
    pub app: Arc<App>,
    /// The views, and the variables that they read.
    pub relations: Vec<RelationId>,
    pub reached: &'a Reached,
    /// Each view's plan as it was written, which the optimiser has not touched.
    written: BTreeMap<RelationId, &'a Plan>,
    /// Every digest that was read. Digests must tell sets of rows apart, and nothing else.
    digests: BTreeMap<(RelationId, RowSet), u64>,
}

impl<'a> Checker<'a> {
    pub fn new(history: &'a History, reached: &'a Reached) -> Self {
        let app = Arc::new(schema::app(history.seed, &history.views, history.optimised));
        let views = app.relations().skip(app.relations().len() - history.views.len());
        let written: BTreeMap<_, _> =
            views.zip(&history.views).map(|((id, _), (plan, _))| (id, &**plan)).collect();
        let mut relations = BTreeSet::from_iter(history.variables());
        relations.extend(written.keys());
        let relations = relations.into_iter().collect();
        Self { app, relations, reached, written, digests: BTreeMap::new() }
    }

    /// The rows that a replica with these inputs should show.
    pub fn expected(&self, inputs: &Inputs, relation: RelationId) -> Result<RowSet> {
        let naive = Naive { app: &self.app, inputs, reached: self.reached };
        let rows = naive.rows(self.written.get(&relation).unwrap_or(&&Plan::Scan(relation)));
        self.check_shape(relation, &rows)?;
        Ok(rows)
    }

    /// Checks what the application says of a relation: its types, its nulls and its key.
    pub fn check_shape(&self, id: RelationId, rows: &RowSet) -> Result<()> {
        let relation = &self.app[id];
        for (value, column) in rows.iter().flat_map(|row| row.iter().zip(&relation.columns)) {
            let fits = value.type_of().map_or(column.nullable, |ty| ty == column.ty);
            ensure!(fits, "{value} is in {column:?}");
        }
        let keys: BTreeSet<_> = rows.iter().map(|row| &row[..relation.key_len]).collect();
        let keeps_all = relation.definition == Definition::Table(Concurrent::KeepAll);
        self.reached.note("a table keeps concurrent rows", keeps_all && keys.len() < rows.len());
        ensure!(keeps_all || keys.len() == rows.len(), "{id:?} repeats a key: {rows:?}");
        Ok(())
    }

    /// Checks every way of reading `rows`, and that their changes so far add up to them.
    pub fn check(
        &mut self,
        relation: RelationId,
        rows: &Rows<'_>,
        expected: &RowSet,
        mirrors: &Mirrors,
    ) -> Result<()> {
        check_reads(rows, expected)?;
        let mirror = mirrors.0.get(&relation).unwrap_or(expected);
        ensure!(mirror == expected, "its changes add up to {mirror:?}, but it has {expected:?}");

        let (digest, key) = (rows.digest(), (relation, expected.clone()));
        if let Some(&known) = self.digests.get(&key) {
            ensure!(known == digest, "{expected:?} has two digests");
        } else {
            let twin = self.digests.iter().find(|(key, it)| key.0 == relation && **it == digest);
            ensure!(twin.is_none(), "{expected:?} has the digest of {twin:?}");
            self.digests.insert(key, digest);
        }
        Ok(())
    }
}

/// The rows, as a set.
pub fn row_set(rows: &Rows<'_>) -> RowSet {
    rows.iter().map(|row| row.to_vec()).collect()
}

/// Checks iteration, length, probes, paging and prefixes.
fn check_reads(rows: &Rows<'_>, expected: &RowSet) -> Result<()> {
    let listed = lists(rows.iter());
    ensure!(row_set(rows) == *expected, "it has {listed:?}\n  but should have {expected:?}");
    ensure!(listed.len() == expected.len(), "a row is listed twice: {listed:?}");
    ensure!(rows.len() == expected.len() as u64, "its length is {}: {listed:?}", rows.len());
    ensure!(rows.is_empty() == expected.is_empty(), "it is wrong about being empty");

    for (place, row) in listed.iter().enumerate().step_by(listed.len() / 2 + 1) {
        ensure!(lists(rows.after(row)) == listed[place + 1..], "wrong page after {row:?}");
        for column in 0..row.len() {
            let mut near = row.clone();
            near[column] = listed[listed.len() - 1][column].clone();
            ensure!(rows.contains(&near) == expected.contains(&near), "wrong probe of {near:?}");
            check_prefix(rows, &listed, &near[..=column])?;
            near[column] = Value::Int(77);
            ensure!(rows.contains(&near) == expected.contains(&near), "wrong probe of {near:?}");
        }
        ensure!(rows.contains(row), "it denies having {row:?}");
    }
    check_prefix(rows, &listed, &[])
}

fn check_prefix(rows: &Rows<'_>, all: &[Vec<Value>], prefix: &[Value]) -> Result<()> {
    let found = lists(rows.with_prefix(prefix));
    let expected: BTreeSet<_> = all.iter().filter(|row| row.starts_with(prefix)).collect();
    let right = found.len() == expected.len() && expected == found.iter().collect();
    ensure!(right, "under {prefix:?} it finds {found:?} of {all:?}");
    Ok(())
}

fn lists(rows: impl Iterator<Item = Row>) -> Vec<Vec<Value>> {
    rows.map(|row| row.to_vec()).collect()
}

/// Watched relations, as a reader who only replays their changes knows them.
#[derive(Default)]
pub struct Mirrors(BTreeMap<RelationId, RowSet>);

impl Mirrors {
    /// Applies one step's changes, which must be net: a row that came and went would be a glitch.
    pub fn replay(&mut self, step: &[(RelationId, Changes)]) -> Result<()> {
        for (relation, changes) in step {
            let Some(mirror) = self.0.get_mut(relation) else {
                anyhow::bail!("{relation:?} is reported, though not watched");
            };
            let (removed, added) = (lists(changes.removed()), lists(changes.added()));
            ensure!(removed.len() + added.len() > 0, "{relation:?} reports no change");
            for row in &removed {
                ensure!(mirror.remove(row), "{relation:?} loses {row:?}, which it did not have");
                ensure!(!added.contains(row), "{relation:?} both loses and gains {row:?}");
            }
            for row in added {
                ensure!(mirror.insert(row.clone()), "{relation:?} gains {row:?}, which it had");
            }
        }
        Ok(())
    }

    /// Starts to mirror a relation that has these rows, and says whether it was not mirrored yet.
    pub fn begin(&mut self, relation: RelationId, rows: &RowSet) -> bool {
        self.0.insert(relation, rows.clone()).is_none()
    }
}
