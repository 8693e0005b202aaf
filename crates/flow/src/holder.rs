//! A replica that holds views without their inputs.
//!
//! Invariant: what it reads depends on the states merged and the levels raised, not on their
//! order, repetition or batching. Once it has merged the state of a replica that has seen
//! everything, it reads as that replica does.

use std::{collections::BTreeMap, sync::Arc};

use driftwood_lattice::Level;

use crate::{
    App, Definition, Key, Relation, RelationId, Row, Rows, Step, ViewState,
    graph::{Batch, PASS_CHANGES_MAX, Sign},
    inputs::tallies::Tallies,
    read::Watches,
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
    /// The views that are not held, but whose variables all are.
    computed: Vec<Maintained>,
    watches: Watches,
}

impl Holder {
    /// A holder of nothing.
    pub fn new(app: Arc<App>) -> Self {
        let tallies = Tallies::new(&app);
        Self {
            app,
            tallies,
            held: BTreeMap::new(),
            computed: Vec::new(),
            watches: Watches::default(),
        }
    }

    /// The application.
    pub fn app(&self) -> &Arc<App> {
        &self.app
    }

    /// Starts to hold `relation`, with an empty state. A view that was being computed from held
    /// variables reads from its own state from now on.
    pub fn hold(&mut self, relation: RelationId) {
        if !self.held.contains_key(&relation) {
            self.hold_as(relation, &self.app.clone());
        }
    }

    /// Holds `relation` as the application `source` defines it, with an empty state in place of
    /// any that was held. It still reads in the columns of the holder's own application, and watchers
    /// hear only the difference.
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
            views.forget(relation);
            if !rows.is_empty() {
                views.table_changed(relation, &rows, &mut self.tallies, &mut self.watches);
            }
        }
        self.tallies.declare(source);
        let held = Held::new(source, relation, &self.app[relation], &mut self.tallies);
        self.held.insert(relation, held);
        self.tell_watchers(relation, Sign::Added);
        self.compute_more_views();
    }

    /// Merges a state or a delta of `relation`, which is held from now on, and says whether any of
    /// it was new. One from the network or the disk must have passed [`ViewState::check`].
    pub fn merge(&mut self, relation: RelationId, state: &ViewState) -> bool {
        self.hold(relation);
        state.bounds().iter().for_each(|((tally, key), level)| self.raise(*tally, key, *level));
        self.change(relation, |held, tallies, listener| held.merge(state, tallies, listener))
    }

    /// Changes a held relation, and passes that on to its watchers and to the views computed from it.
    fn change<T>(
        &mut self,
        relation: RelationId,
        change: impl FnOnce(&mut Held, &mut Tallies, &mut dyn Listener) -> T,
    ) -> T {
        self.pass_on_rises();
        let held = self.held.get_mut(&relation).expect("it is held");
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
        Step { changes, deltas: Vec::new() }
    }

    /// Includes `relation` in [`Step::changes`] from now on, whenever it can be read.
    pub fn watch(&mut self, relation: RelationId) {
        self.pass_on_rises();
        self.watches.watch(relation, &mut self.tallies);
    }

    /// The rows of a held relation, or of a view whose variables are all held. Read only after a step.
    pub fn read(&self, relation: RelationId) -> Option<Rows<'_>> {
        match self.held.get(&relation) {
            Some(held) => held.view.read(relation),
            None => self.computed.iter().find_map(|views| views.read(relation)),
        }
    }

    /// Starts to compute the views whose variables are now all held.
    fn compute_more_views(&mut self) {
        let is_ready = |&(id, relation): &(_, &Relation)| match &relation.definition {
            Definition::View(plan) => {
                self.read(id).is_none()
                    && plan.variables().iter().all(|id| self.held.contains_key(id))
            }
            _ => false,
        };
        let views: Vec<_> = self.app.relations().filter(is_ready).map(|(id, _)| id).collect();
        if !views.is_empty() {
            let rows_of = |table| self.held[&table].view.read(table).expect("it is held");
            self.computed.push(Maintained::of_variables(
                &self.app,
                &views,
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
        let held = self.held.values_mut().map(|held| &mut held.view);
        for views in held.chain(&mut self.computed) {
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
