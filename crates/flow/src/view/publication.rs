//! Turns changes of a view's inputs into deltas of its state.
//!
//! Invariant: a derivation leaves a carrier only because one of its dots has died. So removals are
//! never sent: the deaths say it all, however many rows rested on them.
//! Cost: the carriers' operators. Neither the state nor anything above the cut is kept.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    sync::Arc,
};

use driftwood_lattice::{
    Dot, DotSet, Lattice,
    table::{Incarnation, Transition},
};

use super::{
    bounds::{Bounds, Outbox, send},
    cut::Cut,
};
use crate::{
    App, Catalog, Derivation, Plan, Relation, RelationId, Row, Value, ViewState,
    graph::{Compiler, Graph, NodeId, Sign},
    inputs::tallies::{Rise, Tallies},
};

/// One published view.
pub(crate) struct Publication {
    graph: Graph<Derivation>,
    scans: BTreeMap<RelationId, Scan>,
    carriers: Vec<NodeId>,
    bounds: Vec<Bounds>,
    whole_tallies: BTreeSet<RelationId>,
    delta: Delta,
}

/// How the view reads one table.
struct Scan {
    source: NodeId,
    columns: BTreeSet<usize>,
    relation: Relation,
}

/// The parts of the next delta.
#[derive(Default)]
struct Delta {
    carriers: Vec<Vec<Derivation>>,
    dead: DotSet,
    shadows: BTreeSet<(Dot, Dot)>,
    bounds: Outbox,
}

impl Publication {
    /// Starts publishing `relation`. Its first delta is its whole state.
    pub fn new(app: &App, relation: RelationId, catalog: &Catalog, tallies: &mut Tallies) -> Self {
        let cut = Cut::of(app, relation);
        let mut compiler = Compiler::new(app, tallies);
        let scan = |(table, columns)| {
            let source = compiler.source(Arc::new(Plan::Scan(table)));
            (table, Scan { source, columns, relation: app[table].clone() })
        };
        let mut publication = Self {
            scans: cut.columns_read(app).into_iter().map(scan).collect(),
            carriers: cut.carriers.iter().map(|carrier| compiler.derivations(carrier)).collect(),
            graph: compiler.finish(),
            bounds: cut.lookups.into_iter().map(|lookup| Bounds::new(lookup, tallies)).collect(),
            whole_tallies: cut.whole_tallies,
            delta: Delta::default(),
        };
        publication.load(catalog, tallies);
        publication
    }

    /// Takes in a change of one row. Even a shadowed row is derived from, as it may show again.
    pub fn transition(
        &mut self,
        table: RelationId,
        transition: &Transition<Row>,
        tallies: &mut Tallies,
    ) {
        let Some(scan) = self.scans.get(&table) else { return };
        let Transition { presence, before, after, .. } = *transition;
        if let (true, None, Some(born)) = (scan.relation.picks_one(), before, after) {
            let rivals = transition.table.rivals(presence, born.row());
            self.delta
                .shadows
                .extend(rivals.map(|(rival, _)| (rival.min(presence), rival.max(presence))));
        }
        let derive = |incarnation| scan.derive(presence, incarnation);
        let source = self.graph.source(scan.source);
        source.replace(before.map(derive), after.map(derive));
        if source.is_full() {
            self.run(tallies);
        }
    }

    /// Finishes the merge of one table.
    pub fn table_merged(&mut self, table: RelationId, died: &DotSet, tallies: &mut Tallies) {
        if self.scans.contains_key(&table) {
            self.delta.dead.merge(died);
            self.run(tallies);
        }
    }

    pub fn levels_rose(&mut self, rises: &[Rise], tallies: &mut Tallies) {
        for rise in rises {
            if self.whole_tallies.contains(&rise.tally) {
                send(&mut self.delta.bounds, rise.tally, &rise.key, rise.after);
            }
            self.bounds
                .iter()
                .for_each(|bounds| bounds.level_rose(rise, tallies, &mut self.delta.bounds));
        }
    }

    /// What has changed since this was last called.
    pub fn take_delta(&mut self) -> ViewState {
        let Delta { carriers, dead, shadows, bounds } = take(&mut self.delta);
        let carriers = carriers.into_iter().map(BTreeSet::from_iter).collect();
        ViewState::from_parts(carriers, dead, shadows, bounds)
    }

    fn load(&mut self, catalog: &Catalog, tallies: &mut Tallies) {
        for &tally in &self.whole_tallies {
            tallies.follow(tally);
            for (key, level) in tallies.get(tally).into_iter().flat_map(|all| all.levels_from(&[]))
            {
                send(&mut self.delta.bounds, tally, key, level);
            }
        }
        for id in self.scans.keys().copied().collect::<Vec<_>>() {
            let table = catalog.table(id);
            for (presence, incarnation) in table.incarnations() {
                let birth = Transition { table, presence, before: None, after: Some(incarnation) };
                self.transition(id, &birth, tallies);
            }
            self.table_merged(id, table.dead(), tallies);
        }
    }

    fn run(&mut self, tallies: &mut Tallies) {
        self.delta.carriers.resize_with(self.carriers.len(), Vec::new);
        self.graph.run(tallies, &[], &self.carriers, |carrier, changes, tallies| {
            let added = changes.iter().filter(|&(_, sign)| sign == Sign::Added);
            self.delta.carriers[carrier].extend(added.map(|(derivation, _)| derivation.clone()));
            for bounds in self.bounds.iter_mut().filter(|bounds| bounds.carrier() == carrier) {
                bounds.derivations_changed(changes, tallies, &mut self.delta.bounds);
            }
        });
    }
}

impl Scan {
    /// Columns that the view does not read are blanked, so that an update of one changes nothing.
    fn derive(&self, presence: Dot, incarnation: &Incarnation<Row>) -> Derivation {
        let Relation { key_len, heading, .. } = &self.relation;
        let ids = self.columns.range(key_len..).map(|column| heading.columns()[column - key_len]);
        let cells = ids.map(|id| incarnation.dot_of(presence, id));
        let blanked = |(column, value): (usize, &Value)| {
            if self.columns.contains(&column) { value.clone() } else { Value::Null }
        };
        let row = match self.relation.row_of(incarnation) {
            row if row.len() == self.columns.len() => row,
            row => Row::new(row.iter().enumerate().map(blanked)),
        };
        Derivation { row, support: cells.chain([presence]).collect() }
    }
}
