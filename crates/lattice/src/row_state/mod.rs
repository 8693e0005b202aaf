//! One row that any number of writers edit.
//!
//! A row is an observed-remove set of inserts: a delete removes just those that its writer has seen.
//! Each value belongs to the inserts that its writer saw, and the row shows each column's latest value among
//! those that stand. A writer's time is its clock, or one more than any time that it has seen.
//!
//! Removed inserts are remembered, so that a retry cannot bring one back. One time serves for all those of one
//! *inserter*. Only the [latest inserters](RowState::INSERTERS_MAX) are kept, and they count as having
//! replaced all before them. A writer that only updates and deletes has no entry.
//!
//! Invariant: a state holds no value that a write has seen and replaced, so its size does not follow its history.
//!
//! ```
//! use driftwood_lattice::{Lattice, RowState, table::ColumnId};
//!
//! let (note, done) = (ColumnId(1), ColumnId(2));
//! let row = RowState::default().insert(100, 0, [(note, "leak"), (done, "no")]);
//! // Two writers edit it apart, one with a clock that is far behind. Both edits stand.
//! let edits = [row.update(200, [(note, "big leak")]), row.update(5, [(done, "yes")])];
//! let merged = RowState::join_all(edits.iter().flatten().chain([&row]));
//! assert_eq!([note, done].map(|it| *merged.get(it).unwrap()), ["big leak", "yes"]);
//! ```

mod encoding;
mod inserter;

use std::collections::BTreeMap;

use self::{encoding::OLD_INSERTER, inserter::Inserter};
use crate::{Lattice, table::ColumnId};

/// What is known of one key. A write is a small state too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowState<V> {
    /// The greatest time of any write, even one that has been removed.
    time: u64,
    /// The inserts up to this one are forgotten.
    floor: Birth,
    inserters: BTreeMap<u32, Inserter<V>>,
}

/// Names an insert.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Birth {
    time: u64,
    inserter: u32,
}

impl<V> RowState<V> {
    /// Of how many writers a row remembers the inserts.
    pub const INSERTERS_MAX: usize = 32;
}

impl<V: Clone + Ord> RowState<V> {
    /// The write that puts these values in place of the row. `inserter` names the writer, which must have seen
    /// its own earlier inserts of this key, or have a later `clock`.
    #[must_use]
    pub fn insert(
        &self,
        clock: u64,
        inserter: u32,
        values: impl IntoIterator<Item = (ColumnId, V)>,
    ) -> Self {
        let (time, values) = (self.next_time(clock), Vec::from_iter(values));
        // It overwrites the inserts that it has seen. To remove them would lose the edits that it has not.
        let mut write = self.edit(time, &values);
        let own = write.inserters.entry(inserter).or_default();
        own.born = time;
        own.write(time, time, &values);
        write.tidy();
        write
    }

    /// The write that changes some columns. `None` unless the row [is present](Self::is_present).
    pub fn update(
        &self,
        clock: u64,
        values: impl IntoIterator<Item = (ColumnId, V)>,
    ) -> Option<Self> {
        self.is_present().then(|| self.edit(self.next_time(clock), &Vec::from_iter(values)))
    }

    /// The write that removes the row. `None` unless it [is present](Self::is_present).
    pub fn delete(&self) -> Option<Self> {
        self.is_present().then(|| self.write(self.time, |it| Inserter::removed(it.latest())))
    }

    /// Whether there is a row to show. Of a write: whether it is an insert.
    pub fn is_present(&self) -> bool {
        self.inserters.values().any(Inserter::stands)
    }

    /// Of a write: whether it is an update.
    pub fn is_update(&self) -> bool {
        !self.is_present() && self.held_values().next().is_some()
    }

    /// The value that `column` shows, or that an update gives it.
    pub fn get(&self, column: ColumnId) -> Option<&V> {
        let cells = self.shown().flat_map(|it| it.cells.range((column, 0)..=(column, u64::MAX)));
        // Of equal times this takes the latest insert's, so two inserts are not mixed.
        cells.max_by_key(|((_, born), (time, _))| (time, born)).map(|(_, (_, value))| value)
    }

    /// Every such value, in the order of the columns' ids.
    pub fn values(&self) -> impl Iterator<Item = (ColumnId, &V)> {
        let mut columns =
            Vec::from_iter(self.shown().flat_map(|it| it.cells.keys().map(|it| it.0)));
        columns.sort_unstable();
        columns.dedup();
        columns.into_iter().filter_map(|column| Some((column, self.get(column)?)))
    }

    /// Every value that it holds, shown or not.
    pub fn held_values(&self) -> impl Iterator<Item = (ColumnId, &V)> {
        let cells = self.inserters.values().flat_map(|it| &it.cells);
        cells.map(|(&(column, _), (_, value))| (column, value))
    }

    /// The latest insert that stands.
    pub fn birth(&self) -> Option<Birth> {
        let standing = self.inserters.iter().filter(|(_, it)| it.stands());
        standing.map(|(&inserter, it)| Birth { time: it.born, inserter }).max()
    }

    /// Whether so many writers have made later inserts that this one is forgotten.
    pub fn has_forgotten(&self, birth: Birth) -> bool {
        birth <= self.floor
    }

    /// Whether it has taken its writer's last `insert` to no visible effect, though no write is known to have seen
    /// that: it is forgotten, or each of its columns shows a later value that was written apart.
    pub fn overrules(&self, insert: &Self) -> bool {
        let Some(birth @ Birth { time, inserter }) = insert.birth() else { return false };
        let known = self.inserters.get(&inserter);
        let cells = known.into_iter().flat_map(|it| &it.cells);
        let own = cells.filter(|((_, born), (at, _))| (*born, *at) == (time, time));
        let shows = own.map(|(&(column, _), (_, value))| {
            self.get(column).is_some_and(|shown| std::ptr::eq(shown, value))
        });
        // A writer that had forgotten an earlier insert, and whose clock went back, is behind its own.
        let is_behind = known.is_some_and(|it| it.latest() > time);
        // The old form does not tell what a later write had seen.
        let has_lost =
            shows.reduce(|a, b| a || b).map_or(is_behind || inserter == OLD_INSERTER, |any| !any);
        let differs = insert.values().any(|(column, value)| self.get(column) != Some(value));
        self.has_forgotten(birth) || has_lost && differs
    }

    /// Whether no write has reached this key.
    pub fn is_unwritten(&self) -> bool {
        self.time == 0
    }

    /// The greatest time of any write. It never falls.
    pub fn time(&self) -> u64 {
        self.time
    }

    fn next_time(&self, clock: u64) -> u64 {
        clock.max(self.time.saturating_add(1))
    }

    fn shown(&self) -> impl Iterator<Item = &Inserter<V>> {
        let is_present = self.is_present();
        self.inserters.values().filter(move |it| it.stands() || !is_present)
    }

    /// Gives `values` to every insert that is not removed, since a delete elsewhere may leave any one of them.
    /// It repeats the removals, which may reach some replica later.
    fn edit(&self, time: u64, values: &[(ColumnId, V)]) -> Self {
        self.write(time, |seen| {
            let mut edit = Inserter::removed(seen.removed);
            edit.write(seen.latest(), time, values);
            edit
        })
    }

    fn write(&self, time: u64, to_each: impl Fn(&Inserter<V>) -> Inserter<V>) -> Self {
        let inserters = self.inserters.iter().map(|(&name, it)| (name, to_each(it))).collect();
        let mut write = Self { time, floor: self.floor, inserters };
        write.tidy();
        write
    }

    /// Drops what is removed, beaten or forgotten.
    fn tidy(&mut self) {
        if self.inserters.len() > Self::INSERTERS_MAX {
            let latest = |(&inserter, it): (_, &Inserter<V>)| Birth { time: it.latest(), inserter };
            let mut births = Vec::from_iter(self.inserters.iter().map(latest));
            births.sort_unstable();
            self.floor = self.floor.max(births[births.len() - 1 - Self::INSERTERS_MAX]);
        }
        let floor = self.floor;
        self.inserters.retain(|&name, inserter| {
            inserter.tidy(floor.time.saturating_sub((name > floor.inserter).into()));
            inserter.latest() > 0
        });
    }
}

impl<V: Clone + Ord> Lattice for RowState<V> {
    fn merge(&mut self, other: &Self) -> bool {
        let before = self.clone();
        (self.time, self.floor) = (self.time.max(other.time), self.floor.max(other.floor));
        for (&name, theirs) in &other.inserters {
            self.inserters.entry(name).or_default().add(theirs);
        }
        self.tidy();
        *self != before
    }
}

impl<V> Default for RowState<V> {
    fn default() -> Self {
        Self { time: 0, floor: Birth::default(), inserters: BTreeMap::new() }
    }
}
