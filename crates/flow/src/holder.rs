//! A replica that holds views without their inputs.
//!
//! Invariant: what it reads depends on the states merged and the levels raised, not on their
//! order, repetition or batching. Once it has merged the state of a replica that has seen
//! everything, it reads as that replica does.

mod days;
mod rows;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use driftwood_lattice::Level;

use crate::{
    App, Claims, Definition, Derivation, Key, LargeJoin, Likeness, Relation, RelationId, Row, Rows,
    Step, ViewState,
    graph::{Batch, PASS_CHANGES_MAX, Purpose, Sign},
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
    /// The views that are not held or are awaited, but whose variables are all held.
    computed: Vec<Maintained>,
    watches: Watches,
    claims: Claims,
    /// The held relations whose edition is another than in its own application.
    foreign: BTreeSet<RelationId>,
    /// The join of its own writes to each key of a device table, until edges have sent them back.
    own_rows: BTreeMap<(RelationId, Key), crate::rows::State>,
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
            foreign: BTreeSet::new(),
            own_rows: BTreeMap::new(),
        };
        app.relations().filter(|(_, it)| it.is_local()).for_each(|(id, _)| holder.hold(id));
        holder
    }

    /// The application.
    pub fn app(&self) -> &Arc<App> {
        &self.app
    }

    /// Says whose slices it holds. The edge chooses the rows of tables, but levels are shared by all
    /// views and by the holder's own writes. So where claims choose among a tally's keys, it filters too.
    pub fn set_claims(&mut self, claims: &Claims) {
        if std::mem::replace(&mut self.claims, claims.clone()) != *claims {
            self.hold_again();
            self.review_computed_rows();
        }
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
            if self.computed_view(relation).is_some() {
                self.pass_on_rises();
                self.tell_watchers(relation, Sign::Removed);
                self.computed.iter_mut().for_each(|views| views.forget(relation));
                self.tell_watchers(relation, Sign::Added);
            }
            self.review_computed_rows();
        }
    }

    /// Holds `relation` as the application `source` defines it, with an empty state in place of
    /// any that was held. It still reads in the columns of the holder's own application, and watchers
    /// hear only the difference, or a [break](crate::Changes::is_break).
    pub fn hold_as(&mut self, relation: RelationId, source: &App) {
        self.pass_on_rises();
        self.tell_watchers(relation, Sign::Removed);
        let mut rows = Batch::default();
        if matches!(self.app[relation].definition, Definition::Table(_))
            && !self.computed.is_empty()
        {
            let shown = self.read(relation).into_iter().flat_map(|all| all.iter());
            shown.for_each(|row| rows.push(row, Sign::Removed));
        }
        for views in &mut self.computed {
            if !self.awaited.contains(&relation) {
                views.forget(relation);
            }
            if !rows.is_empty() {
                views.table_changed(relation, &rows, &mut self.tallies, &mut self.watches);
            }
        }
        self.tallies.declare(source);
        // A column that this program has added may need nothing that is not held.
        let source = if self.app.only_adds_columns(source, relation) { &self.app } else { source };
        let held =
            Held::new(source, relation, &self.app[relation], &self.claims, &mut self.tallies);
        match self.app.has_edition(source.edition(relation)) {
            true => self.foreign.remove(&relation),
            false => self.foreign.insert(relation),
        };
        self.held.insert(relation, held);
        self.tell_watchers(relation, Sign::Added);
        self.follow_holding(relation);
        self.review_computed_rows();
        self.compute_more_views();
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
        for views in &mut self.computed {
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
        let reads_it = |&view: &RelationId| {
            source.get(view).is_some() && source.variables_of(view).contains(&relation)
        };
        let readers = self.computed.iter().flat_map(Maintained::views).filter(reads_it);
        Likeness::new(source, relation, readers)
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

    /// Starts to compute the views whose variables are now all held.
    fn compute_more_views(&mut self) {
        let is_ready = |&(id, relation): &(_, &Relation)| match &relation.definition {
            Definition::View(plan) => {
                self.can_compute(id, plan)
                    && self.computed_view(id).is_none()
                    && (!self.held.contains_key(&id)
                        || self.awaited.contains(&id)
                        || self.prefers_to_compute(id))
                    && plan.variables().iter().all(|id| self.held.contains_key(id))
            }
            _ => false,
        };
        let views: Vec<_> = self.app.relations().filter(is_ready).map(|(id, _)| id).collect();
        if !views.is_empty() {
            views.iter().for_each(|&view| self.tell_watchers(view, Sign::Removed));
            let rows_of = |table| self.held[&table].view.read(table).expect("it is held");
            self.computed.push(Maintained::of_variables_for(
                Some(&self.claims),
                &self.app,
                &views,
                Purpose::Serving,
                &mut self.tallies,
                rows_of,
            ));
            views.into_iter().for_each(|view| self.tell_watchers(view, Sign::Added));
        }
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
