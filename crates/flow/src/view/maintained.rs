//! Views that are kept up to date, for reading.
//!
//! A replica feeds them the rows of its tables; a holder, the rows of a view's carriers.
//! Invariant: after each pass, every output is what its plan gives for all that has been fed.

use std::{collections::BTreeMap, sync::Arc};

use super::{
    cut::Cut,
    factors::{Factors, Layout},
    output::Output,
};
use crate::{
    App, Claims, Concurrent, Definition, Plan, Relation, RelationId, Row, Rows,
    graph::{Batch, Compiler, Excess, Graph, NodeId, Purpose, Sign},
    inputs::tallies::{Rise, Tallies},
    plan::Keys,
    read::Sorted,
};

/// Some views, computed by one graph.
pub(crate) struct Maintained {
    graph: Graph<Row>,
    /// The carriers, in the order of the cut, if this is a held view.
    carriers: Vec<NodeId>,
    /// The variables that are scanned.
    scans: BTreeMap<RelationId, NodeId>,
    /// With the length of each factor's key.
    layouts: BTreeMap<RelationId, (Layout, Vec<usize>)>,
    /// The node of each factor of each view.
    sinks: Vec<NodeId>,
    /// For each sink, which factor of which view it is, and its rows.
    outputs: Vec<(RelationId, usize, Output)>,
    shown: Batch<Row>,
}

/// Hears what happens to the rows of relations.
pub(crate) trait Listener {
    /// The rows of one factor of `relation` have changed. Most relations have only factor 0.
    fn rows_changed(&mut self, relation: RelationId, factor: usize, changes: &Batch<Row>);
}

impl Listener for () {
    fn rows_changed(&mut self, _: RelationId, _: usize, _: &Batch<Row>) {}
}

impl Maintained {
    /// Computes `views` from their variables. `rows_of` gives the rows that a table has now.
    pub fn of_variables<'a>(
        app: &App,
        views: &[RelationId],
        purpose: Purpose,
        tallies: &mut Tallies,
        rows_of: impl Fn(RelationId) -> Rows<'a>,
    ) -> Self {
        let views = views.iter().map(|&view| (view, Factors::of(app, view), None)).collect();
        Self::compile(app, views, None, None, purpose, tallies).with_tables(app, tallies, rows_of)
    }

    /// The same by these `plans`, for one reader's `claims`.
    pub fn of_plans<'a>(
        app: &App,
        plans: &[(RelationId, Arc<Plan>)],
        claims: &Claims,
        tallies: &mut Tallies,
        rows_of: impl Fn(RelationId) -> Rows<'a>,
    ) -> Self {
        let views = plans.iter().map(|(view, plan)| (*view, Factors::of_plan(app, plan), None));
        Self::compile(app, views.collect(), None, Some(claims), Purpose::Serving, tallies)
            .with_tables(app, tallies, rows_of)
    }

    fn with_tables<'a>(
        mut self,
        app: &App,
        tallies: &mut Tallies,
        rows_of: impl Fn(RelationId) -> Rows<'a>,
    ) -> Self {
        let scanned = self.scans.clone().into_iter();
        let mut tables = Vec::from_iter(scanned.filter(|(id, _)| app[*id].tally_kind().is_none()));
        // The largest goes last, so that each of its rows passes the joins while it is in the cache.
        tables.sort_by_key(|&(table, _)| rows_of(table).len());
        for (table, source) in tables {
            self.load(source, rows_of(table).iter(), tallies);
        }
        self
    }

    /// Computes `view` from its carriers, which are empty for now, with the columns of `shown`.
    pub fn of_carriers(
        app: &App,
        view: RelationId,
        shown: &Relation,
        claims: &Claims,
        tallies: &mut Tallies,
    ) -> Self {
        let key_len = app[view].unique_key_len_in(shown);
        let views = vec![(view, Factors::shown_as(app, view, shown), key_len)];
        Self::compile(app, views, Some(Cut::of(app, view)), Some(claims), Purpose::Serving, tallies)
    }

    pub fn views(&self) -> impl Iterator<Item = RelationId> {
        self.layouts.keys().copied()
    }

    pub fn has(&self, view: RelationId) -> bool {
        self.layouts.contains_key(&view)
    }

    /// Whether it computes under `new` what it did under `old`, from rows of the same form.
    pub fn survives(&self, old: &App, new: &App) -> bool {
        self.views().chain(self.scans.keys().copied()).all(|id| old.get(id) == new.get(id))
    }

    pub fn read(&self, view: RelationId) -> Option<Rows<'_>> {
        let (layout, key_lens) = self.layouts.get(&view)?;
        if self.suspended_join(view).is_some() {
            return Some(Rows::withheld(layout.width()));
        }
        let factors = self.outputs.iter().filter(|(owner, ..)| *owner == view);
        let factors = factors.map(|(_, factor, output)| Sorted::Output(output, key_lens[*factor]));
        Some(Rows::product(factors.collect(), layout.clone()))
    }

    /// The join that keeps `view` from being read, if any does.
    pub fn suspended_join(&self, view: RelationId) -> Option<Excess> {
        self.graph.suspended_join(&self.sinks_of(view))
    }

    /// The first join of `view` that takes more than one of `parts` of its room.
    pub fn join_beyond(&self, view: RelationId, parts: u64) -> Option<Excess> {
        self.graph.join_beyond(&self.sinks_of(view), parts)
    }

    /// What the joins of `view` take, if that is [out of proportion](Graph::disproportion).
    pub fn disproportion(&self, view: RelationId, parts: u64) -> Option<(u64, Excess)> {
        self.graph.disproportion(&self.sinks_of(view), parts)
    }

    fn sinks_of(&self, view: RelationId) -> Vec<NodeId> {
        let sinks = self.sinks.iter().zip(&self.outputs);
        sinks.filter(|(_, (owner, ..))| *owner == view).map(|(sink, _)| *sink).collect()
    }

    /// How many changes of `plan` have passed, if it is computed here by itself.
    pub fn changes_of(&self, plan: &Plan) -> Option<u64> {
        self.graph.changes_of(plan)
    }

    /// Stops computing `view`.
    pub fn forget(&mut self, view: RelationId) {
        self.layouts.remove(&view);
        while let Some(place) = self.outputs.iter().position(|(owner, ..)| *owner == view) {
            self.outputs.remove(place);
            self.sinks.remove(place);
        }
        // Nobody would build them again when a day closes, and their state would then be wrong.
        self.graph.retain(&self.sinks);
    }

    /// Has the next pass run a change of a carrier, and says whether it is time for that pass.
    pub fn feed(&mut self, place: usize, row: &Row, sign: Sign) -> bool {
        let changes = self.graph.source(self.carriers[place]);
        changes.push(row.clone(), sign);
        changes.is_full()
    }

    pub fn table_changed(
        &mut self,
        table: RelationId,
        changes: &Batch<Row>,
        tallies: &mut Tallies,
        listener: &mut impl Listener,
    ) {
        if let Some(&source) = self.scans.get(&table) {
            self.graph.source(source).append(changes);
            self.run(tallies, &[], listener);
        }
    }

    /// Resumes the joins for which other graphs have made room.
    pub fn resume(&mut self, tallies: &mut Tallies, listener: &mut dyn Listener) {
        if self.graph.has_suspended_join() {
            self.run(tallies, &[], listener);
        }
    }

    /// Runs a pass, with `rises` and whatever has been fed.
    pub fn run(&mut self, tallies: &mut Tallies, rises: &[Rise], listener: &mut dyn Listener) {
        for (&tally, &source) in &self.scans {
            tallies.push_changes(tally, rises, self.graph.source(source));
        }
        self.graph.run(tallies, rises, &self.sinks, |sink, changes, _| {
            let (view, factor, output) = &mut self.outputs[sink];
            output.apply(changes, &mut self.shown);
            if !self.shown.is_empty() {
                listener.rows_changed(*view, *factor, &self.shown);
                self.shown.clear();
            }
        });
    }

    /// Each view comes with the length of its key, if versions of one row may meet in it.
    fn compile(
        app: &App,
        views: Vec<(RelationId, Factors, Option<usize>)>,
        cut: Option<Cut>,
        claims: Option<&Claims>,
        purpose: Purpose,
        tallies: &mut Tallies,
    ) -> Self {
        let plans = || views.iter().flat_map(|(_, factors, _)| &factors.plans);
        let calendar = tallies.calendar();
        let mut compiler = Compiler::new(app, tallies, purpose);
        compiler.claims = claims;
        let carriers = cut.iter().flat_map(|cut| &cut.carriers);
        let carriers = carriers.map(|plan| compiler.source(plan.clone())).collect();
        let mut scans = BTreeMap::new();
        for id in plans().flat_map(|plan| plan.scanned()) {
            if cut.is_none() || app[id].tally_kind().is_some() {
                scans.entry(id).or_insert_with(|| compiler.source(Arc::new(Plan::Scan(id))));
            }
        }
        let sinks = plans().map(|plan| compiler.rows(&plan.on(calendar))).collect();
        let graph = compiler.finish();
        let (mut layouts, mut outputs) = (BTreeMap::new(), Vec::new());
        for (view, Factors { plans, layout }, key_len) in views {
            let mut key_lens = Vec::new();
            for (factor, plan) in plans.iter().enumerate() {
                let share = layout.share_of(factor, key_len.unwrap_or(layout.width()));
                let own = Keys::of(plan, app).key_len().min(share);
                // Only at a holder may versions of one row meet.
                let may_meet = cut.is_some() && (key_len.is_some() || own < share);
                outputs.push((view, factor, Output::new(may_meet.then_some(own))));
                key_lens.push(own);
            }
            layouts.insert(view, (layout, key_lens));
        }
        let mut maintained =
            Self { graph, carriers, scans, layouts, sinks, outputs, shown: Batch::default() };
        maintained.load_tallies(tallies);
        maintained
    }

    fn load_tallies(&mut self, tallies: &mut Tallies) {
        // Even with nothing to load, this first pass gives a whole fold its row.
        self.run(tallies, &[], &mut ());
        for (id, source) in self.scans.clone() {
            let Some(tally) = tallies.get(id) else { continue };
            let rows: Vec<_> = tally.rows_from(&[]).collect();
            tallies.follow(id);
            self.load(source, rows.into_iter(), tallies);
        }
    }

    fn load(&mut self, source: NodeId, rows: impl Iterator<Item = Row>, tallies: &mut Tallies) {
        for row in rows {
            self.graph.source(source).push(row, Sign::Added);
            if self.graph.source(source).is_full() {
                self.run(tallies, &[], &mut ());
            }
        }
        self.run(tallies, &[], &mut ());
    }
}

impl Relation {
    /// How many leading columns identify a row, if that is fewer than all.
    pub(crate) fn unique_key_len(&self) -> Option<usize> {
        let keeps_all = self.definition == Definition::Table(Concurrent::KeepAll);
        (self.key_len < self.columns.len() && !keeps_all).then_some(self.key_len)
    }

    /// The same for its rows in the columns of `shown`, whose own key need not hold of them.
    fn unique_key_len_in(&self, shown: &Self) -> Option<usize> {
        let mut key = self.columns[..self.unique_key_len()?].iter();
        let len = key.try_fold(0, |len, column| Some(len.max(shown.column(&column.name)? + 1)));
        len.filter(|&len| len < shown.columns.len())
    }
}
