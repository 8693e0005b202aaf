//! Deriving a view that reads columns of device tables which the holder's own application lacks.
//!
//! A row's state has every column, whichever file reads it. So such a view gets a graph of its own, which is fed
//! those tables as the later file declares them.
//!
//! Cost: one more copy of those tables' rows for each such view, until the application is updated.

use std::{collections::BTreeMap, sync::Arc};

use super::Holder;
use crate::{
    App, Key, Plan, Relation, RelationId, Row, Rows, graph::Batch, view::maintained::Maintained,
};

/// Some device tables, as a later file declares them.
pub(super) type LaterTables = BTreeMap<RelationId, Relation>;

/// The rows that one view's graph has been fed of each.
pub(super) type FedRows = BTreeMap<RelationId, BTreeMap<Key, Row>>;

impl Holder {
    /// The plan that would derive `view` as `source` defines it, and the tables that it reads in that file's form.
    pub(super) fn plan_as(
        &self,
        view: RelationId,
        source: &App,
    ) -> Option<(Arc<Plan>, LaterTables)> {
        if let Some(plan) = self.app.plan_to_derive(view, source) {
            return Some((plan, LaterTables::new()));
        }
        let differs = |&id: &RelationId| {
            self.app.get(id).is_some_and(|own| own.is_device_table() && *own != source[id])
        };
        let tables = source.variables_of(view).into_iter().filter(differs);
        let tables = LaterTables::from_iter(tables.map(|id| (id, source[id].clone())));
        Some((self.app_with(&tables).plan_to_derive(view, source)?, tables))
    }

    /// The application by which to read a plan over these `tables`.
    pub(super) fn app_with(&self, tables: &LaterTables) -> Arc<App> {
        if tables.is_empty() { self.app.clone() } else { Arc::new(self.app.with_relations(tables)) }
    }

    /// Builds the graph of a `view` that is to be derived from later tables. No watcher hears of it.
    pub(super) fn derive_alone(&mut self, view: RelationId) {
        let derived = &self.derived[&view];
        let (app, plans) = (self.app_with(&derived.later), [(view, derived.plan.clone())]);
        let rows_of = |table| match derived.later.get(&table) {
            Some(later) => Rows::withheld(later.columns.len()),
            None => self.held[&table].view.read(table).expect("it is held"),
        };
        let mut graph =
            Maintained::of_plans(&app, &plans, &self.claims, &mut self.tallies, rows_of);
        for table in Vec::from_iter(derived.later.keys().copied()) {
            let changes = self.renew_fed_rows(view, table, &Vec::from_iter(self.keys_of(table)));
            graph.table_changed(table, &changes, &mut self.tallies, &mut ());
        }
        self.computed.push(graph);
    }

    /// Passes the rows of these `keys` on to the views that read `table` in a later form.
    pub(super) fn show_later_columns(&mut self, table: RelationId, keys: &[Key]) {
        let readers = self.derived.iter().filter(|(_, it)| it.later.contains_key(&table));
        for view in Vec::from_iter(readers.map(|(&view, _)| view)) {
            let changes = self.renew_fed_rows(view, table, keys);
            for graph in self.computed.iter_mut().filter(|it| it.has(view)) {
                graph.table_changed(table, &changes, &mut self.tallies, &mut self.watches);
            }
        }
    }

    fn renew_fed_rows(&mut self, view: RelationId, table: RelationId, keys: &[Key]) -> Batch<Row> {
        let mut changes = Batch::default();
        for key in keys {
            let after = self.derived[&view].later[&table].row_in(key, &self.row_state(table, key));
            let after = after.filter(|_| !self.has_closed(table, key));
            let fed = self.fed_rows.entry(view).or_default().entry(table).or_default();
            let before = match after.clone() {
                Some(row) => fed.insert(key.clone(), row),
                None => fed.remove(key),
            };
            changes.replace(before, after);
        }
        changes
    }
}
