//! Turns changes of a view's inputs into deltas of its state.
//!
//! Invariant: a derivation leaves a carrier only because one of its dots has died. So removals are
//! never sent: the removed dots say it all, however many rows rested on them.
//! Cost: the carriers' operators. Neither the state nor anything above the cut is kept.

mod loading;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    sync::Arc,
};

use driftwood_lattice::{
    Dot, DotSet, Lattice, Level,
    table::{Incarnation, Transition},
};

use super::{
    bounds::{Bounds, Outbox},
    cut::Cut,
    masks::Mask,
    scanned::ScannedTally,
};
use crate::{
    App, Catalog, Definition, Derivation, Expr, Key, Plan, Relation, RelationId, Row, SliceDelta,
    Slices, Value, ViewState,
    graph::{Compiler, Excess, Graph, NodeId, Purpose, Sign, Tuple},
    inputs::tallies::{Rise, Tallies},
    plan::AntiJoin,
    rows::versions::RowChange,
    slice::Selection,
};

/// One published view.
pub(crate) struct Publication {
    graph: Graph<Derivation>,
    scans: BTreeMap<RelationId, Scan>,
    /// In a sliced view, the inputs of `slices`.
    carriers: Vec<NodeId>,
    /// One for each carrier. Those of a sliced view are applied by `slices`.
    masks: Vec<Mask>,
    slices: Option<Slices>,
    bounds: Vec<Bounds>,
    whole_tallies: BTreeMap<RelationId, ScannedTally>,
    /// In a sliced view, the first key of each variable that has yet to be loaded.
    unloaded: BTreeMap<RelationId, Key>,
    delta: Delta,
    /// The keys that have lost a derivation or the lead since [`Self::find_needed_bounds`], unless the view is sliced.
    released: BTreeSet<(RelationId, Key)>,
    pub needed_bounds: Vec<((RelationId, Key), Level)>,
    /// Whether a join has been suspended since [`Self::take_interruption`].
    was_interrupted: bool,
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
    pub fn new(
        app: &App,
        relation: RelationId,
        cut: Cut,
        purpose: Purpose,
        catalog: &Catalog,
        tallies: &mut Tallies,
    ) -> Self {
        let mut publication = Self::empty(app, relation, cut, purpose, tallies);
        if publication.slices.is_none() {
            publication.load(catalog, tallies);
        }
        while !publication.is_loaded() {
            publication.load_part(usize::MAX, catalog, tallies);
        }
        publication.take_interruption();
        publication
    }

    /// One that has been given nothing. That of a sliced view can be [loaded in parts](Self::load_part).
    pub fn empty(
        app: &App,
        relation: RelationId,
        cut: Cut,
        purpose: Purpose,
        tallies: &mut Tallies,
    ) -> Self {
        let scanned = cut.columns_read(app).into_keys().chain(cut.whole_tallies.keys().copied());
        let unloaded =
            scanned.filter(|_| app.is_sliced(relation)).map(|id| (id, Key::new([]))).collect();
        let mut compiler = Compiler::new(app, tallies, purpose);
        let scan = |(table, columns)| {
            let source = compiler.source(Arc::new(Plan::Scan(table)));
            (table, Scan { source, columns, relation: app[table].clone() })
        };
        let masks = Mask::all_of(app, relation, &cut);
        let (slices, plans) =
            app.is_sliced(relation).then(|| Slices::new(app, relation, &cut, &masks)).unzip();
        let plans = plans.as_ref().unwrap_or(&cut.carriers);
        // One match is enough for `NOT EXISTS`, and a phone can write rows that make millions.
        let is_only_sought = |carrier: &Arc<Plan>| {
            matches!(&app[relation].definition, Definition::View(it) if AntiJoin::has_right(it, carrier, app))
                && app.reads_device_table(relation)
        };
        // Keys that claims choose among are all in the delta, since each may be in some slice.
        let scanned = |&tally| {
            let conditions =
                cut.conditions_on(tally).filter(|any| !any.iter().any(Expr::reads_claims));
            (tally, ScannedTally::new(conditions, cut.rankings.get(&tally)))
        };
        Self {
            scans: cut.columns_read(app).into_iter().map(scan).collect(),
            carriers: (plans.iter().enumerate())
                .map(|(place, plan)| {
                    match cut.carriers.get(place).filter(|it| is_only_sought(it)) {
                        Some(carrier) => compiler
                            .least_derivations(plan, Selection::of(carrier, app).columns_read()),
                        None => compiler.derivations(plan),
                    }
                })
                .collect(),
            masks,
            slices,
            graph: compiler.finish(),
            whole_tallies: cut.whole_tallies.keys().map(scanned).collect(),
            bounds: cut.lookups.into_iter().map(|lookup| Bounds::new(lookup, tallies)).collect(),
            unloaded,
            delta: Delta::default(),
            released: BTreeSet::new(),
            needed_bounds: Vec::new(),
            was_interrupted: false,
        }
    }

    /// Whether the view's rows may change once the `level` of `key` has risen by `amount`.
    pub fn is_sensitive(&self, tally: RelationId, key: &Key, level: Level, amount: u64) -> bool {
        self.whole_tallies.contains_key(&tally)
            || self.bounds.iter().any(|bounds| bounds.is_sensitive(tally, key, level, amount))
    }

    /// Takes in a change of one row. Even a shadowed row is derived from, as it may show again. Not so
    /// in a sliced view, where what shadows it may be in another slice.
    pub fn transition(
        &mut self,
        table: RelationId,
        transition: &Transition<Row>,
        tallies: &mut Tallies,
    ) {
        let Some(scan) = self.scans.get(&table) else { return };
        let Transition { presence, before, after, .. } = *transition;
        if before.or(after).is_some_and(|changed| self.is_ahead(table, changed.row())) {
            return;
        }
        let derive = |incarnation| scan.derive(presence, incarnation);
        let (mut removed, mut added) = (before.map(derive), after.map(derive));
        if self.slices.is_some() {
            match scan.relation.picks_one().then(|| transition.rivals().last()).flatten() {
                Some((winner, _)) if winner > presence => return,
                Some((dot, runner_up)) => {
                    removed.get_or_insert_with(|| scan.derive(dot, runner_up));
                    added.get_or_insert_with(|| scan.derive(dot, runner_up));
                }
                None => {}
            }
        }
        if let (true, None, Some(_)) = (scan.relation.picks_one(), before, after) {
            let rivals = transition.rivals();
            let shadows =
                self.slices.as_mut().map_or(&mut self.delta.shadows, |it| &mut it.shadows);
            shadows.extend(rivals.map(|(rival, _)| (rival.min(presence), rival.max(presence))));
        }
        self.feed(scan.source, removed, added, tallies);
    }

    /// Takes in a change of a row of a device table. Such a view is always sliced.
    pub fn row_changed(&mut self, table: RelationId, change: &RowChange, tallies: &mut Tallies) {
        if let Some(scan) = self.scans.get(&table).filter(|_| !self.is_ahead(table, &change.key)) {
            let [before, after] = [&change.before, &change.after]
                .map(|it| scan.blanked(it.derive(&scan.relation, &change.key)));
            self.feed(scan.source, before, after, tallies);
        }
    }

    fn feed(
        &mut self,
        source: NodeId,
        removed: Option<Derivation>,
        added: Option<Derivation>,
        tallies: &mut Tallies,
    ) {
        let source = self.graph.source(source);
        source.replace(removed, added);
        if source.is_full() {
            self.run(tallies);
        }
    }

    /// Finishes the merge of one table.
    pub fn table_merged(&mut self, table: RelationId, died: &DotSet, tallies: &mut Tallies) {
        if self.scans.contains_key(&table) {
            match &mut self.slices {
                Some(it) => it.shadows.retain(|&(a, b)| !died.contains(a) && !died.contains(b)),
                None => _ = self.delta.dead.merge(died),
            }
            self.run(tallies);
        }
    }

    pub fn levels_rose(&mut self, rises: &[Rise], tallies: &mut Tallies) {
        for rise in rises {
            if self.is_ahead(rise.tally, &rise.key) {
                continue;
            }
            self.scan_rise(rise);
            self.bounds
                .iter_mut()
                .for_each(|bounds| bounds.level_rose(rise, tallies, &mut self.delta.bounds));
        }
    }

    fn scan_rise(&mut self, rise: &Rise) {
        let scanned = self.whole_tallies.get_mut(&rise.tally);
        let Some(lead) = scanned.and_then(|it| it.rise(rise, &mut self.delta.bounds)) else {
            return;
        };
        match &mut self.slices {
            Some(slices) => {
                let new = lead.is_new.then_some((&rise.key, Sign::Added));
                let passed = lead.passed.as_ref().map(|key| (key, Sign::Removed));
                new.into_iter()
                    .chain(passed)
                    .for_each(|(key, sign)| slices.apply_key(rise.tally, key, sign));
            }
            None => self.released.extend(lead.passed.map(|key| (rise.tally, key))),
        }
    }

    /// Resumes the joins for which other graphs have made room.
    pub fn resume(&mut self, tallies: &mut Tallies) {
        if self.graph.has_suspended_join() {
            self.run(tallies);
        }
    }

    /// The join that keeps the view from being published, if any does.
    pub fn suspended_join(&self) -> Option<Excess> {
        self.graph.suspended_join(&self.carriers)
    }

    /// The first join that takes more than one of `parts` of its room.
    pub fn join_beyond(&self, parts: u64) -> Option<Excess> {
        self.graph.join_beyond(&self.carriers, parts)
    }

    /// What its joins take, if that is [out of proportion](Graph::disproportion).
    pub fn disproportion(&self, parts: u64) -> Option<(u64, Excess)> {
        self.graph.disproportion(&self.carriers, parts)
    }

    /// Whether a join has been suspended at any time since this was last called. The delta then
    /// lacks derivations, or repeats some.
    pub fn take_interruption(&mut self) -> bool {
        let is_suspended = self.suspended_join().is_some();
        std::mem::replace(&mut self.was_interrupted, is_suspended)
    }

    /// What has changed since this was last called.
    pub fn take_delta(&mut self) -> ViewState {
        let Delta { carriers, dead, shadows, bounds } = take(&mut self.delta);
        let carriers = carriers.into_iter().map(BTreeSet::from_iter).collect();
        ViewState::from_parts(carriers, dead, shadows, bounds)
    }

    /// The same for a sliced view. None if no slice has changed.
    pub fn take_slice_delta(&mut self) -> Option<SliceDelta> {
        self.slices.as_mut()?.take_delta(take(&mut self.delta.bounds))
    }

    /// Finds, for each key that has lost a derivation since this was last called, the bound that is still needed.
    pub fn find_needed_bounds(&mut self, tallies: &Tallies) {
        let released = take(&mut self.released);
        let is_scanned = |(tally, key): &(RelationId, Key)| {
            self.whole_tallies.get(tally).is_some_and(|it| it.has(key, tallies.level(*tally, key)))
        };
        let with_need = |(tally, key): (RelationId, Key)| {
            let level = tallies.level(tally, &key);
            let each = self.bounds.iter().map(|bounds| bounds.needed(tally, &key, level));
            let needed = each.fold(Level::default(), |all, one| all.joined(&one));
            ((tally, key), needed)
        };
        self.needed_bounds =
            released.into_iter().filter(|it| !is_scanned(it)).map(with_need).collect();
    }

    /// The index, if the view is sliced.
    pub fn slices(&self) -> Option<&Slices> {
        self.slices.as_ref()
    }

    /// The index of a view that is known to be sliced.
    pub fn slices_mut(&mut self) -> &mut Slices {
        self.slices.as_mut().expect("the view is sliced")
    }

    fn load(&mut self, catalog: &Catalog, tallies: &mut Tallies) {
        for (&tally, scanned) in &mut self.whole_tallies {
            tallies.follow(tally);
            let levels = tallies.get(tally).into_iter().flat_map(|all| all.levels_from(&[]));
            for (key, level) in levels {
                scanned.rise(&Rise::first(tally, key, level), &mut self.delta.bounds);
            }
        }
        let mut tables = Vec::from_iter(self.scans.keys().copied());
        // The largest goes last, so that each of its rows passes the joins while it is in the cache.
        tables.sort_by_cached_key(|&id| catalog.table(id).incarnations().count());
        for id in tables {
            let table = catalog.table(id);
            for (presence, incarnation) in table.incarnations() {
                let (after, may_have_rivals) = (Some(incarnation), table.has_rivals());
                let birth = Transition { table, presence, before: None, after, may_have_rivals };
                self.transition(id, &birth, tallies);
            }
            self.table_merged(id, table.dead(), tallies);
        }
    }

    fn run(&mut self, tallies: &mut Tallies) {
        self.delta.carriers.resize_with(self.carriers.len(), Vec::new);
        let interrupts =
            self.graph.run(tallies, &[], &self.carriers, |carrier, changes, tallies| {
                let sliced = self.slices.as_mut().map(|slices| slices.apply(carrier, changes));
                if sliced.is_none() {
                    let added = changes.iter().filter(|&(_, sign)| sign == Sign::Added);
                    let masked = |it: &Derivation| it.derive(self.masks[carrier].apply(&it.row));
                    self.delta.carriers[carrier].extend(added.map(|(it, _)| masked(it)));
                }
                let changes = sliced.as_ref().unwrap_or(changes);
                for bounds in self.bounds.iter_mut().filter(|bounds| bounds.carrier() == carrier) {
                    bounds.derivations_changed(changes, tallies, &mut self.delta.bounds);
                    if sliced.is_none() {
                        self.released.extend(bounds.released(changes));
                    }
                }
            });
        self.was_interrupted |= interrupts;
    }
}

impl Scan {
    /// Columns that the view does not read are blanked, so that an update of one changes nothing.
    fn derive(&self, presence: Dot, incarnation: &Incarnation<Row>) -> Derivation {
        let Relation { key_len, heading, .. } = &self.relation;
        let ids = self.columns.range(key_len..).map(|column| heading.columns()[column - key_len]);
        let cells = ids.map(|id| incarnation.dot_of(presence, id));
        let row = self.blank(self.relation.row_of(incarnation));
        Derivation { row, support: cells.chain([presence]).collect() }
    }

    fn blanked(&self, shown: Option<Derivation>) -> Option<Derivation> {
        shown.map(|it| Derivation { row: self.blank(it.row), ..it })
    }

    fn blank(&self, row: Row) -> Row {
        let blanked = |(column, value): (usize, &Value)| {
            if self.columns.contains(&column) { value.clone() } else { Value::Null }
        };
        match row.len() == self.columns.len() {
            true => row,
            false => Row::new(row.iter().enumerate().map(blanked)),
        }
    }
}
