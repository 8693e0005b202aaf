//! A replica that holds an application's variables, and derives its views.
//!
//! Invariant: after a step, every relation reads as its definition gives for all that has been
//! merged and raised, in whatever order. Cost: that of what changes, not of what is held.

mod days;
mod rows;
mod slices;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use driftwood_lattice::{DotSet, Level, table::Transition};

use crate::{
    App, Author, Catalog, Definition, Edit, EditError, JoinCheck, Key, LargeJoin, Plan, RelationId,
    Row, Rows, SliceDelta, Slices, Step, TallyKind, ViewState,
    graph::{Batch, PASS_CHANGES_MAX, Purpose, SharedRoom},
    inputs::{
        Observer,
        tallies::{Tallies, Tally},
        visible,
    },
    read::{Census, Form, Sorted, Watches},
    rows::versions::RowChange,
    slice::SlicedView,
    view::{
        cut::Cut,
        maintained::{Listener, Maintained},
        publication::Publication,
    },
};

/// The variables of one application, and the views that it keeps or publishes.
///
/// Writing is [`prepare`](Self::prepare) and then [`merge`](Self::merge), so that the delta can be
/// saved and sent in between. After any number of merges and raises, [`step`](Self::step), then read.
///
/// ```
/// use driftwood_flow::{App, Author, Edit, Key, Replica, Row};
/// use driftwood_lattice::Level;
///
/// let app = App::from_sql(
///     "CREATE TABLE rooms (id BIGINT PRIMARY KEY, seats BIGINT NOT NULL);
///      CREATE TABLE bookings (room BIGINT PRIMARY KEY, count COUNTER);
///      CREATE VIEW free AS SELECT r.id FROM rooms r
///      LEFT JOIN bookings b ON b.room = r.id WHERE b.count < r.seats;",
/// )?;
/// let [rooms, bookings, free] = ["rooms", "bookings", "free"].map(|n| app.find(n).unwrap());
/// let (mut replica, mut author) = (Replica::new(app.into()), Author::new(1));
///
/// let insert = Edit::Insert { table: rooms, row: Row::new([7.into(), 2.into()]) };
/// replica.merge(&replica.prepare(&mut author, &[insert])?);
/// replica.raise(bookings, &Key::from(7), Level { up: 2, down: 0 });
/// replica.step();
/// assert!(replica.read(free).is_empty());
///
/// // A full room was never deleted, so another seat brings it back.
/// let enlarge = Edit::Update { table: rooms, key: 7.into(), columns: vec![(1, 3.into())] };
/// replica.merge(&replica.prepare(&mut author, &[enlarge])?);
/// replica.step();
/// assert!(replica.read(free).contains(&[7.into()]));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Replica {
    /// A twin may share it.
    catalog: Arc<Catalog>,
    derived: Derived,
    maintains_all: bool,
}

/// All but the catalog, so that it can follow a merge of the catalog as it happens.
struct Derived {
    app: Arc<App>,
    tallies: Tallies,
    /// Of the rows that each table shows, by relation.
    censuses: BTreeMap<RelationId, Census>,
    /// Changes of the table being merged that have not yet been passed on.
    table_changes: Batch<Row>,
    /// The keys of device tables that have several versions.
    contested: BTreeSet<(RelationId, Key)>,
    maintained: Vec<Maintained>,
    /// The sliced views that have been read, which are not among those.
    sliced: BTreeMap<RelationId, SlicedView>,
    publications: BTreeMap<RelationId, Publication>,
    /// The relations that are published with their [wide](Cut::wide) cut, if they have one.
    widened: BTreeSet<RelationId>,
    /// The publications that closed days have ended since the last step.
    unpublished: Vec<RelationId>,
    /// Of all that is maintained or published.
    room: SharedRoom,
    watches: Watches,
}

impl Replica {
    /// An empty replica that maintains every view, a sliced one from when it is first [opened](Self::open_for).
    pub fn new(app: Arc<App>) -> Self {
        let mut replica = Self::inputs_only(app);
        replica.maintain_all();
        replica
    }

    /// Maintains every view from now on, as a [new](Self::new) replica does. Deriving views from whole
    /// tables is quicker than maintaining them while the tables are loaded.
    pub fn maintain_all(&mut self) {
        self.derived.pass_on_rises();
        self.maintains_all = true;
        self.maintain_missing(&[]);
    }

    /// An empty replica that maintains no view until one is watched.
    pub fn inputs_only(app: Arc<App>) -> Self {
        let derived = Derived {
            tallies: Tallies::new(&app),
            censuses: BTreeMap::new(),
            table_changes: Batch::default(),
            contested: BTreeSet::new(),
            maintained: Vec::new(),
            sliced: BTreeMap::new(),
            publications: BTreeMap::new(),
            widened: BTreeSet::new(),
            unpublished: Vec::new(),
            room: SharedRoom::default(),
            watches: Watches::default(),
            app,
        };
        Self { catalog: Arc::default(), derived, maintains_all: false }
    }

    /// The application.
    pub fn app(&self) -> &Arc<App> {
        &self.derived.app
    }

    /// The state of the tables.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub(crate) fn tallies(&self) -> &Tallies {
        &self.derived.tallies
    }

    /// The delta that carries out all of `edits`, each seeing those before it. Only `author` changes.
    pub fn prepare(&self, author: &mut Author, edits: &[Edit]) -> Result<Catalog, EditError> {
        author.write(self.app(), &self.catalog, edits)
    }

    /// Merges a delta or a whole catalog, and says whether any of it was new.
    ///
    /// One from the network or the disk must have passed [`Catalog::check`].
    pub fn merge(&mut self, delta: &Catalog) -> bool {
        self.derived.pass_on_rises();
        Arc::make_mut(&mut self.catalog).merge_observed(delta, &mut [&mut self.derived])
    }

    /// Merges into this replica and into `twin`. Two that have merged everything together hold their
    /// tables once. The first merge into only one of them copies the tables' indexes.
    pub fn merge_with_twin(&mut self, twin: &mut Self, delta: &Catalog) -> bool {
        let are_empty = [&self.catalog, &twin.catalog].iter().all(|it| ***it == Catalog::default());
        if !are_empty && !Arc::ptr_eq(&self.catalog, &twin.catalog) {
            return self.merge(delta) | twin.merge(delta);
        }
        twin.catalog = Arc::default();
        let mut both = [&mut self.derived, &mut twin.derived];
        both.iter_mut().for_each(|derived| derived.pass_on_rises());
        let changed = Arc::make_mut(&mut self.catalog).merge_observed(delta, &mut both);
        twin.catalog = self.catalog.clone();
        changed
    }

    /// Raises one key of a tally to at least `level`.
    #[inline]
    pub fn raise(&mut self, tally: RelationId, key: &Key, level: Level) {
        self.derived.tallies.raise(tally, key, level);
        if self.derived.tallies.rises_waiting() >= PASS_CHANGES_MAX {
            self.derived.pass_on_rises();
        }
    }

    /// Raises many keys of one integer, each to at least its count. That is several times as fast as
    /// to [`raise`](Self::raise) each.
    #[inline]
    pub fn raise_counts(
        &mut self,
        tally: RelationId,
        counts: impl IntoIterator<Item = (u32, u64), IntoIter: Clone>,
    ) {
        let mut counts = counts.into_iter();
        self.derived.tallies.prefetch(tally, counts.clone().map(|(key, _)| key));
        while let Some((key, up)) = self.derived.tallies.raise_while_quiet(tally, &mut counts) {
            self.raise(tally, &i64::from(key).into(), Level { up, down: 0 });
        }
    }

    /// The same for the keys from 0 on, which is quicker still if most of them rise. A count of 0 changes nothing.
    pub fn raise_all_counts(&mut self, tally: RelationId, counts: &[u64]) {
        for key in self.derived.tallies.raise_all_quietly(tally, counts) {
            self.raise(tally, &(key as i64).into(), Level { up: counts[key], down: 0 });
        }
    }

    /// The level of one key of a tally.
    #[inline]
    pub fn level(&self, tally: RelationId, key: &Key) -> Level {
        self.derived.tallies.level(tally, key)
    }

    /// Tells, for a key of one integer and an amount, whether that rise may change any view. An edit
    /// can change the answer, but only for the keys in [`Self::take_new_alarms`].
    #[inline]
    pub fn may_change(&self, tally: RelationId) -> impl Fn(i64, u64) -> bool {
        self.derived.tallies.may_ring(tally)
    }

    /// The keys whose counts new rows have been compared with since the last call, or `None` if they
    /// are too many to list. Whoever has put off raising those keys must raise them before the next step.
    pub fn take_new_alarms(&mut self) -> Option<Vec<(RelationId, Key)>> {
        self.derived.tallies.take_new_alarms()
    }

    /// Whether a rise of `key` by `amount` may change the rows of a published view. Most rises that
    /// [may change a view](Self::may_change) change only a coarse count in it.
    pub fn is_sensitive(
        &self,
        view: RelationId,
        tally: RelationId,
        key: &Key,
        amount: u64,
    ) -> bool {
        let publication = self.derived.publications.get(&view);
        publication.is_some_and(|it| it.is_sensitive(tally, key, self.level(tally, key), amount))
    }

    /// Finishes everything merged and raised since the last step, and reports it as one update.
    pub fn step(&mut self) -> Step {
        self.derived.pass_on_rises();
        self.derived.resume_joins();
        self.derived.sliced.values_mut().for_each(SlicedView::step);
        let mut watches = std::mem::take(&mut self.derived.watches);
        let changes = watches.take(|relation| Some(self.read(relation)));
        self.derived.watches = watches;
        let interrupted = std::mem::take(&mut self.derived.unpublished);
        let mut step = Step { changes, interrupted, ..Step::default() };
        for (&id, publication) in &mut self.derived.publications {
            publication.find_needed_bounds(&self.derived.tallies);
            let slice_delta = publication.take_slice_delta();
            match (publication.take_interruption(), publication.take_delta()) {
                (true, _) => step.interrupted.push(id),
                _ if let Some(delta) = slice_delta => step.slice_deltas.push((id, delta)),
                (false, delta) => step.deltas.extend((!delta.is_empty()).then_some((id, delta))),
            }
        }
        step
    }

    /// For each key that lost a row of a published `view` in the last step, the bound that its other rows need.
    pub fn needed_bounds(&self, view: RelationId) -> &[((RelationId, Key), Level)] {
        self.derived.publications.get(&view).map_or(&[], |it| &it.needed_bounds)
    }

    /// The rows of a variable or a view. Read only after a step.
    ///
    /// A view with a [large join](Self::large_join) is [withheld](Rows::are_withheld). So is a
    /// sliced view, which has rows only [for given claims](Self::read_for).
    ///
    /// # Panics
    /// If it is a view that this replica does not maintain.
    pub fn read(&self, relation: RelationId) -> Rows<'_> {
        match self.derived.tallies.get(relation) {
            Some(tally) => {
                Rows::of_variable(Sorted::Tally(tally), self.app()[relation].columns.len())
            }
            None if self.app().reads_claims(relation) => {
                Rows::withheld(self.app()[relation].columns.len())
            }
            None if self.app()[relation].is_view() => {
                self.derived.read_view(relation).expect("a view is watched before it is read")
            }
            None => read_table(
                self.app(),
                &self.catalog,
                &self.derived.censuses,
                self.calendar(),
                relation,
            ),
        }
    }

    /// The join of `view` that is too large for the present data, if it has one. The view cannot be
    /// read until the join is small enough again, or other views have made room.
    pub fn large_join(&self, view: RelationId) -> Option<LargeJoin> {
        let excess = self.derived.maintained.iter().find_map(|views| views.suspended_join(view));
        let excess =
            excess.or_else(|| self.derived.sliced.get(&view)?.publication.suspended_join());
        Some(LargeJoin::new(self.app(), view, excess?))
    }

    /// The same for a view that is published, whose joins pair derivations, and so may be larger.
    /// What [`Self::publish`] gives of it is then not its whole state.
    pub fn large_published_join(&self, view: RelationId) -> Option<LargeJoin> {
        let excess = self.derived.publications.get(&view)?.suspended_join();
        Some(LargeJoin::new(self.app(), view, excess?))
    }

    /// How many rows have entered or left `plan`, a part of some view, since it was first
    /// maintained. None if it is not computed by itself, as inside a gate or a product.
    pub fn changes_of(&self, plan: &Plan) -> Option<u64> {
        let plan = &Arc::new(plan.clone()).on(self.calendar());
        self.derived.maintained.iter().find_map(|views| views.changes_of(plan))
    }

    /// All that has been added to a counter, or the changes of a set or a flag, wrapping.
    /// None for any other relation: the levels of a maximum count nothing.
    pub fn volume(&self, tally: RelationId) -> Option<u64> {
        let kind = self.app()[tally].tally_kind()?;
        let counts = !matches!(kind, TallyKind::Max | TallyKind::Min);
        self.derived.tallies.get(tally).filter(|_| counts).map(Tally::volume)
    }

    /// Includes `relation` in [`Step::changes`] from now on, and maintains it if it is a view.
    pub fn watch(&mut self, relation: RelationId) {
        self.derived.pass_on_rises();
        if self.app().reads_claims(relation) {
            return;
        }
        if self.app()[relation].is_view() && self.derived.read_view(relation).is_none() {
            self.maintain(&[relation]);
        }
        let form = Form::of(Some(&self.read(relation)));
        self.derived.watches.watch(relation, form, &mut self.derived.tallies);
    }

    /// Leaves `relation` out of [`Step::changes`] from now on. A view is still maintained.
    pub fn unwatch(&mut self, relation: RelationId) {
        self.derived.watches.retain(|id| id != relation);
    }

    /// Whether [`Step::changes`] includes `relation`.
    pub fn is_watched(&self, relation: RelationId) -> bool {
        self.derived.watches.has(relation)
    }

    /// The state of a view or a variable, for a [`Holder`](crate::Holder), derived afresh.
    /// From now on [`Step::deltas`] includes it. A sliced view has no state for all, and gives the bottom.
    pub fn publish(&mut self, relation: RelationId) -> ViewState {
        if self.app().is_sliced(relation) {
            return ViewState::new();
        }
        self.derived.pass_on_rises();
        let cut = self.derived.cut(relation);
        let Derived { app, tallies, publications, room, .. } = &mut self.derived;
        // A second one only gives its state, which must be whole if the first is not suspended.
        let purpose = match publications.contains_key(&relation) {
            true => Purpose::Serving,
            false => Purpose::Sharing(room.clone()),
        };
        let mut publication = Publication::new(app, relation, cut, purpose, &self.catalog, tallies);
        let state = publication.take_delta();
        // An earlier publication may have a delta waiting, which its holders still need.
        publications.entry(relation).or_insert(publication);
        state
    }

    /// Derives and indexes a [sliced](App::is_sliced) view afresh, and returns all its derivations.
    /// From now on [`Step::slice_deltas`] includes it. Ids from before this call mean nothing.
    pub fn publish_slices(&mut self, view: RelationId) -> SliceDelta {
        self.derived.pass_on_rises();
        let cut = self.derived.cut(view);
        let Derived { app, tallies, publications, room, .. } = &mut self.derived;
        publications.remove(&view);
        let purpose = Purpose::Sharing(room.clone());
        let publication = Publication::new(app, view, cut, purpose, &self.catalog, tallies);
        publications.entry(view).or_insert(publication).take_slice_delta().unwrap_or_default()
    }

    /// From now on, publishes as much of `relation` as a game of `c662031f` counts on. Says whether that
    /// is [more](crate::Content::MoreForOldGames) than before, so that it must be published afresh.
    pub fn widen(&mut self, relation: RelationId) -> bool {
        self.derived.widened.insert(relation) && Cut::wide(self.app(), relation).is_some()
    }

    /// The index of a view whose [slices are published](Self::publish_slices). Read only after a step.
    pub fn slices(&self, view: RelationId) -> Option<&Slices> {
        self.derived.publications.get(&view)?.slices()
    }

    /// Reads as `app` says from now on. No data is rewritten or dropped, and only the views that
    /// change, or whose tables do, are derived again.
    ///
    /// A relation stays watched if it [reads alike](App::reads_alike), and published if it
    /// [is sent alike](App::publishes_alike).
    pub fn upgrade(&mut self, app: Arc<App>) {
        let derived = &mut self.derived;
        derived.pass_on_rises();
        let old = std::mem::replace(&mut derived.app, app.clone());
        derived.tallies.declare(&app);
        for (id, table) in app.relations().filter(|&(id, now)| old.get(id) != Some(now)) {
            if matches!(table.definition, Definition::Table(_)) {
                let rows = visible::rows_from(self.catalog.table(app.stored_as(id)), table, &[]);
                let open = rows.filter(|row| !derived.tallies.has_closed(id, row)).collect();
                derived.censuses.insert(id, open);
            }
        }
        derived.watches.retain(|id| app.reads_alike(&old, id));
        derived.publications.retain(|&id, _| app.publishes_alike(&old, id));
        let maintained = Vec::from_iter(derived.maintained.iter().flat_map(Maintained::views));
        derived.sliced.retain(|&id, _| app.publishes_alike(&old, id) && app.reads_alike(&old, id));
        derived.maintained.retain(|views| views.survives(&old, &app));
        self.maintain_missing(&maintained);
    }

    /// What tells whether the joins of `app` are too large for an [upgrade](Self::upgrade) now.
    pub fn check_joins(&self, app: Arc<App>) -> JoinCheck {
        JoinCheck::new(app, self.app(), &self.catalog, &self.derived.tallies)
    }

    /// Keeps the levels of `other`'s tallies too, for an upgrade that may yet bring them into view.
    pub fn keep_tallies_of(&mut self, other: &App) {
        self.derived.tallies.declare(other);
    }

    /// Maintains those of `wanted`, or of all views if that is its way, which it does not yet.
    fn maintain_missing(&mut self, wanted: &[RelationId]) {
        let views = self.app().relations().filter(|(_, it)| it.is_view()).map(|(id, _)| id);
        let is_missing = |view: &RelationId| {
            (self.maintains_all || wanted.contains(view)) && self.derived.read_view(*view).is_none()
        };
        let missing = views.filter(|&view| !self.app().reads_claims(view)).filter(is_missing);
        let missing = Vec::from_iter(missing);
        if !missing.is_empty() {
            self.maintain(&missing);
        }
    }

    fn maintain(&mut self, views: &[RelationId]) {
        let Derived { app, tallies, censuses, maintained, room, .. } = &mut self.derived;
        let calendar = tallies.calendar();
        let rows_of = |table| read_table(app, &self.catalog, censuses, calendar, table);
        let purpose = Purpose::Sharing(room.clone());
        maintained.push(Maintained::of_variables(app, views, purpose, tallies, rows_of));
    }
}

impl Derived {
    fn cut(&self, relation: RelationId) -> Cut {
        let wide = self.widened.get(&relation).and_then(|_| Cut::wide(&self.app, relation));
        wide.unwrap_or_else(|| Cut::of(&self.app, relation))
    }

    fn read_view(&self, view: RelationId) -> Option<Rows<'_>> {
        self.maintained.iter().find_map(|views| views.read(view))
    }

    /// Operators read levels as they are now, so they must hear of rises before anything else.
    fn pass_on_rises(&mut self) {
        let rises = self.tallies.take_rises();
        if rises.is_empty() {
            return;
        }
        self.watches.levels_rose(&rises, &self.tallies);
        for views in &mut self.maintained {
            views.run(&mut self.tallies, &rises, &mut self.watches);
        }
        for publication in all_publications(&mut self.publications, &mut self.sliced) {
            publication.levels_rose(&rises, &mut self.tallies);
        }
    }

    fn resume_joins(&mut self) {
        for views in &mut self.maintained {
            views.resume(&mut self.tallies, &mut self.watches);
        }
        for publication in all_publications(&mut self.publications, &mut self.sliced) {
            publication.resume(&mut self.tallies);
        }
    }

    fn pass_on_table_changes(&mut self, table: RelationId) {
        let census = self.censuses.entry(table).or_default();
        self.table_changes.iter().for_each(|(row, sign)| census.apply(row, sign));
        self.watches.rows_changed(table, 0, &self.table_changes);
        for views in &mut self.maintained {
            views.table_changed(table, &self.table_changes, &mut self.tallies, &mut self.watches);
        }
        self.table_changes.clear();
    }
}

/// One replica, or twins.
impl<const N: usize> Observer for [&mut Derived; N] {
    fn transition(&mut self, table: RelationId, transition: &Transition<Row>) {
        let mut change = None;
        self.iter_mut().for_each(|derived| derived.transition(table, transition, &mut change));
    }

    fn table_merged(&mut self, table: RelationId, died: &DotSet) {
        self.iter_mut().for_each(|derived| derived.table_merged(table, died));
    }
}

impl Derived {
    /// A twin may have decoded the `change` of a device table's row already.
    fn transition(
        &mut self,
        table: RelationId,
        transition: &Transition<Row>,
        change: &mut Option<RowChange>,
    ) {
        let Some(relation) = self.app.get(table) else { return };
        let device_table = self.app.table_stored_as(table);
        match device_table {
            Some(device_table) => {
                *change = change.take().or_else(|| RowChange::of(transition, relation));
                change.iter().for_each(|it| self.row_changed(device_table, it));
            }
            None => visible::push_changes(transition, relation, &mut self.table_changes),
        }
        if self.table_changes.is_full() {
            self.pass_on_table_changes(device_table.unwrap_or(table));
        }
        for publication in all_publications(&mut self.publications, &mut self.sliced) {
            publication.transition(table, transition, &mut self.tallies);
        }
    }

    fn table_merged(&mut self, table: RelationId, died: &DotSet) {
        let device_table = self.app.table_stored_as(table);
        if !self.table_changes.is_empty() {
            self.pass_on_table_changes(device_table.unwrap_or(table));
        }
        for publication in all_publications(&mut self.publications, &mut self.sliced) {
            device_table.inspect(|&it| publication.table_merged(it, died, &mut self.tallies));
            publication.table_merged(table, died, &mut self.tallies);
        }
    }
}

fn all_publications<'a>(
    published: &'a mut BTreeMap<RelationId, Publication>,
    sliced: &'a mut BTreeMap<RelationId, SlicedView>,
) -> impl Iterator<Item = &'a mut Publication> {
    published.values_mut().chain(sliced.values_mut().map(|view| &mut view.publication))
}

fn read_table<'a>(
    app: &'a App,
    catalog: &'a Catalog,
    censuses: &'a BTreeMap<RelationId, Census>,
    calendar: crate::Calendar,
    id: RelationId,
) -> Rows<'a> {
    let (relation, census) = (&app[id], censuses.get(&id));
    let closed = relation.retention.closed_through(calendar);
    let table = Sorted::Table { table: catalog.table(app.stored_as(id)), relation, census, closed };
    Rows::of_variable(table, relation.columns.len())
}
