//! A replica that holds views without their inputs.
//!
//! Invariant: what it reads depends on the states merged and the levels raised, not on their
//! order, repetition or batching. Once it has merged the state of a replica that has seen
//! everything, it reads as that replica does.

mod days;
mod later_columns;
mod rows;
mod sources;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use driftwood_lattice::Level;
use foldhash::HashMap;

pub use self::sources::Shortfall;
use self::{
    later_columns::{FedRows, LaterTables},
    sources::Derived,
};
use crate::{
    App, Claims, Definition, Derivation, Key, LargeJoin, Likeness, Plan, Policy, RelationId, Row,
    Rows, Step, Value, ViewState,
    graph::{Batch, PASS_CHANGES_MAX, Sign},
    inputs::tallies::Tallies,
    read::{Form, Watches},
    view::{
        held::Held,
        maintained::{Listener, Maintained},
    },
};

/// Holds views, or variables, as [`Replica::publish`](crate::Replica::publish) gives them.
///
/// After any number of merges and raises, [`step`](Self::step), then read.
///
/// ```
/// use driftwood_flow::{App, Author, Edit, Holder, Replica, Row};
///
/// let app = App::from_sql(
///     "CREATE TABLE staff (id BIGINT PRIMARY KEY, salary BIGINT NOT NULL);
///      CREATE VIEW ids AS SELECT id FROM staff;",
/// )?;
/// let [staff, ids] = ["staff", "ids"].map(|name| app.find(name).unwrap());
/// let (mut server, mut author) = (Replica::inputs_only(app.into()), Author::new(1));
/// let hire = Edit::Insert { table: staff, row: Row::new([7.into(), 100.into()]) };
/// server.merge(&server.prepare(&mut author, &[hire])?);
/// let state = server.publish(ids);
/// server.merge(&server.prepare(&mut author, &[Edit::Delete { table: staff, key: 7.into() }])?);
/// let (_, delta) = &server.step().deltas[0];
///
/// // The delete overtakes the state, and still the row does not come back.
/// let mut phone = Holder::new(server.app().clone());
/// phone.merge(ids, delta);
/// phone.merge(ids, &state);
/// phone.step();
/// assert!(phone.read(ids).unwrap().is_empty());
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Holder {
    app: Arc<App>,
    /// One level a key: the greatest of every bound merged and every raise.
    tallies: Tallies,
    held: BTreeMap<RelationId, Held>,
    /// The held relations whose first whole state has yet to come.
    awaited: BTreeSet<RelationId>,
    /// The views that it [derives](sources) from held variables, and the graphs that do so.
    derived: BTreeMap<RelationId, Derived>,
    computed: Vec<Maintained>,
    watches: Watches,
    claims: Claims,
    shortfalls: BTreeMap<RelationId, Shortfall>,
    /// For each held view of a device table, the plan that would derive it as it is held.
    plans: BTreeMap<RelationId, (Arc<Plan>, LaterTables)>,
    /// For each view that is derived from [later columns](later_columns).
    fed_rows: BTreeMap<RelationId, FedRows>,
    /// For each held device table, the policies by which its rows were sent.
    policies: BTreeMap<RelationId, Vec<Policy>>,
    /// The join of its own writes to each key of a device table, until edges have sent them back.
    own_rows: HashMap<(RelationId, Key), crate::rows::State>,
    /// See [`Self::take_displaced_rows`].
    displaced_rows: Option<Vec<crate::RowWrite>>,
}

/// Why a holder cannot show a relation that it holds or computes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Withheld {
    /// One of its joins has outgrown its room.
    #[error("{0}, so it cannot be read until fewer rows meet")]
    LargeJoin(Box<LargeJoin>),
    /// What is held was derived under another SQL file, and gives no value for a column.
    #[error(
        "the rows of `{view}` that this device holds come from another SQL file, and have no \
         `{column}` as this program declares it; sync with a cluster that has this program's file"
    )]
    Column {
        /// The view's name.
        view: String,
        /// The column's name.
        column: String,
    },
}

impl Holder {
    /// A holder of nothing but the local tallies and tables.
    pub fn new(app: Arc<App>) -> Self {
        let tallies = Tallies::new(&app);
        let mut holder = Self {
            app: app.clone(),
            tallies,
            held: BTreeMap::new(),
            awaited: BTreeSet::new(),
            computed: Vec::new(),
            watches: Watches::default(),
            claims: Claims::default(),
            derived: BTreeMap::new(),
            shortfalls: BTreeMap::new(),
            plans: BTreeMap::new(),
            fed_rows: BTreeMap::new(),
            policies: BTreeMap::new(),
            own_rows: HashMap::default(),
            displaced_rows: None,
        };
        app.relations().filter(|(_, it)| it.is_local()).for_each(|(id, _)| holder.hold(id));
        holder
    }

    /// The application.
    pub fn app(&self) -> &Arc<App> {
        &self.app
    }

    /// Builds each held relation again whose rows depend on the claims or the calendar.
    fn hold_again(&mut self) {
        let filtered = self.held.iter().filter_map(|(&relation, held)| {
            Some((relation, held.source.clone()?, held.state.clone()))
        });
        for (relation, source, state) in Vec::from_iter(filtered) {
            self.hold_as(relation, &source);
            self.merge(relation, &state);
        }
    }

    /// Starts to hold `relation`, with an empty state. A view that was being computed from held
    /// variables reads from its own state from now on.
    pub fn hold(&mut self, relation: RelationId) {
        if !self.held.contains_key(&relation) {
            self.hold_as(relation, &self.app.clone());
        }
    }

    /// Says whether the first whole state of `relation` is still awaited. While it is, a view that
    /// can be computed from held variables is read from those. Say so before it is held.
    pub fn set_awaited(&mut self, relation: RelationId, is_awaited: bool) {
        if is_awaited {
            self.awaited.insert(relation);
        } else if self.awaited.remove(&relation) {
            self.choose_sources();
        }
    }

    /// Holds `relation` as the application `source` defines it, with an empty state in place of
    /// any that was held. It still reads in the columns of the holder's own application, and watchers
    /// hear only the difference, or a [break](crate::Changes::is_break).
    pub fn hold_as(&mut self, relation: RelationId, source: &App) {
        // What is derived from a table is built anew, and not from one slice of it and another of the next.
        self.stop_deriving(|plan| plan.scanned().contains(&relation));
        self.pass_on_rises();
        self.tell_watchers(relation, Sign::Removed);
        self.tallies.declare(source);
        // A column that this program has added may need nothing that is not held.
        let source = if self.app.only_adds_columns(source, relation) { &self.app } else { source };
        let held =
            Held::new(source, relation, &self.app[relation], &self.claims, &mut self.tallies);
        if let Some(table) = self.app.table_fed_by(relation) {
            let of_table = source.policies().iter().filter(|it| it.relation == table);
            self.policies.insert(table, of_table.cloned().collect());
        } else {
            // Edges have no local table, whichever file they run.
            let source = if self.app.reads_local_table(relation) { &self.app } else { source };
            let plan = source.reads_device_table(relation).then(|| self.plan_as(relation, source));
            match plan.flatten() {
                Some(plan) => self.plans.insert(relation, plan),
                None => self.plans.remove(&relation),
            };
        }
        self.held.insert(relation, held);
        self.tell_watchers(relation, Sign::Added);
        self.follow_holding(relation);
        self.choose_sources();
    }

    /// Merges a state or a delta of `relation`, which is held from now on, and says whether any of
    /// it was new. One from the network or the disk must have passed [`ViewState::check`].
    pub fn merge(&mut self, relation: RelationId, state: &ViewState) -> bool {
        self.hold(relation);
        state.bounds().iter().for_each(|((tally, key), level)| self.raise(*tally, key, *level));
        self.change(relation, |held, tallies, listener| {
            let is_new = held.merge(state, tallies, listener);
            if state.bounds().keys().any(|(tally, key)| tallies.has_closed(*tally, key)) {
                held.state.forget_bounds(|tally, key| tallies.has_closed(tally, key));
            }
            is_new
        })
    }

    /// Takes derivations, each with its carrier, out of a relation that is held. Their dots do not die,
    /// so a later merge may bring them back. That is how a row leaves a slice.
    pub fn remove<'a>(
        &mut self,
        relation: RelationId,
        derivations: impl IntoIterator<Item = (usize, &'a Derivation)>,
    ) {
        self.change(relation, |held, tallies, listener| {
            held.remove(derivations, tallies, listener)
        });
    }

    /// Changes a held relation, and passes that on to its watchers and to the views computed from it.
    fn change<T>(
        &mut self,
        relation: RelationId,
        change: impl FnOnce(&mut Held, &mut Tallies, &mut dyn Listener) -> T,
    ) -> T {
        self.pass_on_rises();
        let is_computed = self.computed_view(relation).is_some();
        let held = self.held.get_mut(&relation).expect("it is held");
        if is_computed {
            return change(held, &mut self.tallies, &mut ());
        }
        if let Some(table) = self.app.table_fed_by(relation) {
            let mut changes = Batch::default();
            let outcome = change(held, &mut self.tallies, &mut changes);
            self.follow_feed(table, &changes);
            return outcome;
        }
        let is_table = matches!(self.app[relation].definition, Definition::Table(_));
        if !is_table || self.computed.is_empty() {
            return change(held, &mut self.tallies, &mut self.watches);
        }
        let mut changes = Batch::default();
        let outcome = change(held, &mut self.tallies, &mut changes);
        self.watches.rows_changed(relation, 0, &changes);
        let reads_own_form = |views: &&mut Maintained| {
            !views.views().any(|view| self.derived[&view].later.contains_key(&relation))
        };
        for views in self.computed.iter_mut().filter(reads_own_form) {
            views.table_changed(relation, &changes, &mut self.tallies, &mut self.watches);
        }
        outcome
    }

    /// All that has been merged of `relation`: the bottom, if it is not held.
    pub fn state(&self, relation: RelationId) -> &ViewState {
        static BOTTOM: ViewState = ViewState::new();
        self.held.get(&relation).map_or(&BOTTOM, |held| &held.state)
    }

    /// How to compare the derivations of `relation`, which is held as `source` defines it.
    pub fn likeness(&self, relation: RelationId, source: &App) -> Likeness {
        // A report for servers must not keep removals from every device that happens to hold its tables.
        let is_for_it =
            |view| self.app.may_read(self.claims.role(), view) || self.app.reads_local_table(view);
        let readers = self.derived.iter().filter(|(view, _)| is_for_it(**view));
        let readers = Vec::from_iter(readers.map(|(_, it)| (self.app_with(&it.later), &it.plan)));
        Likeness::new(source, relation, readers.iter().map(|(app, plan)| (&**app, *plan)))
    }

    /// What a view's lookup of `key` gives.
    pub(crate) fn look_up(&self, tally: RelationId, key: &Key) -> Value {
        self.tallies.value(tally, key)
    }

    /// A holder of only this `state`, as `app` defines `relation`, with the levels that are known here.
    pub(crate) fn alone(&self, app: &Arc<App>, relation: RelationId, state: &ViewState) -> Self {
        let mut holder = Self { claims: self.claims.clone(), ..Self::new(app.clone()) };
        holder.set_calendar(self.calendar());
        for id in app.variables_of(relation) {
            let levels = self.tallies.get(id).into_iter().flat_map(|it| it.levels_from(&[]));
            levels.for_each(|(key, level)| holder.raise(id, key, level));
        }
        holder.merge(relation, state);
        holder.step();
        holder
    }

    /// Raises one key of a tally to at least `level`, as a device does for its own writes.
    pub fn raise(&mut self, tally: RelationId, key: &Key, level: Level) {
        self.tallies.raise(tally, key, level);
        if self.tallies.rises_waiting() >= PASS_CHANGES_MAX {
            self.pass_on_rises();
        }
    }

    /// The greatest level of this key that has been merged or raised.
    pub fn level(&self, tally: RelationId, key: &Key) -> Level {
        self.tallies.level(tally, key)
    }

    /// Finishes everything merged and raised since the last step, and reports it as one update.
    pub fn step(&mut self) -> Step {
        self.pass_on_rises();
        let mut watches = std::mem::take(&mut self.watches);
        let changes = watches.take(|relation| self.read(relation));
        self.watches = watches;
        Step { changes, ..Step::default() }
    }

    /// Includes `relation` in [`Step::changes`] from now on, whenever it can be read.
    pub fn watch(&mut self, relation: RelationId) {
        self.pass_on_rises();
        let form = Form::of(self.read(relation).as_ref());
        self.watches.watch(relation, form, &mut self.tallies);
    }

    /// The rows of a held relation, or of a view whose variables are all held. Read only after a step.
    ///
    /// They may be [withheld](Self::withheld).
    pub fn read(&self, relation: RelationId) -> Option<Rows<'_>> {
        match self.computed_view(relation) {
            Some(views) => views.read(relation),
            None => self.held.get(&relation)?.read(relation),
        }
    }

    /// Why the rows of `relation` [are withheld](Rows::are_withheld), if they are.
    pub fn withheld(&self, relation: RelationId) -> Option<Withheld> {
        match self.computed_view(relation) {
            Some(views) => {
                let join = LargeJoin::new(&self.app, relation, views.suspended_join(relation)?);
                Some(Withheld::LargeJoin(join.into()))
            }
            None => self.held.get(&relation)?.withheld(&self.app, relation),
        }
    }

    fn computed_view(&self, relation: RelationId) -> Option<&Maintained> {
        self.computed.iter().find(|views| views.has(relation))
    }

    /// Reports all the rows of `relation`, when it starts or stops being read from somewhere.
    fn tell_watchers(&mut self, relation: RelationId, sign: Sign) {
        let mut watches = std::mem::take(&mut self.watches);
        if let Some(rows) = self.read(relation) {
            watches.note_all(relation, &rows, sign);
        }
        self.watches = watches;
    }

    /// Operators read levels as they are now, so they must hear of rises before anything else.
    fn pass_on_rises(&mut self) {
        let rises = self.tallies.take_rises();
        if rises.is_empty() {
            return;
        }
        for (&relation, held) in &mut self.held {
            let is_computed = self.computed.iter().any(|views| views.has(relation));
            let listener: &mut dyn Listener = if is_computed { &mut () } else { &mut self.watches };
            held.view.run(&mut self.tallies, &rises, listener);
        }
        for views in &mut self.computed {
            views.run(&mut self.tallies, &rises, &mut self.watches);
        }
    }
}

/// Gathers the changes of a held table, for the views that are computed from it.
impl Listener for Batch<Row> {
    fn rows_changed(&mut self, _: RelationId, _: usize, changes: &Batch<Row>) {
        self.append(changes);
    }
}
