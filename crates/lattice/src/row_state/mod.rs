//! One row that any number of writers edit, none of whom has an entry of its own.
//!
//! Each insert has a [`Birth`], whose time is its writer's clock, or one more than any birth that it has seen,
//! a deleted one's included. An update or a delete names the birth that it saw. **The row is the latest insert,
//! with the updates that name it, unless a delete names it.** Each column is a last-writer-wins register.
//! An update that comes before its insert waits beside the row.
//!
//! Storage version 11 ranked writes by *lives*, and its programs still run beside these. So each write also has
//! the life that they would have given it. [`lives`] has all that follows from that.
//!
//! Invariant: after [`RowState::absorb`], a state holds no value that is beaten. So its size follows the row.
//!
//! ```
//! use driftwood_lattice::{Lattice, RowState, table::ColumnId};
//!
//! let (note, done) = (ColumnId(1), ColumnId(2));
//! let row = RowState::default().insert(100, 0, [(note, "leak"), (done, "no")]);
//! // Two writers edit it apart, one with a clock that is far behind. Both edits stand.
//! let edits = [row.update(200, [(note, "big leak")]), row.update(5, [(done, "yes")])];
//! let merged = RowState::join_all(edits.iter().flatten().chain([&row]));
//! assert!(merged.values().map(|it| *it.1).eq(["big leak", "yes"]));
//! ```

mod encoding;
mod fate;
mod line;
mod lives;
mod vec_map;

use serde::{Deserialize, Serialize};

pub use self::fate::Fate;
use self::{line::Line, vec_map::VecMap};
use crate::{Lattice, table::ColumnId};

/// What is known of one key. A write is a small state too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowState<V> {
    /// As a rule there is one.
    parts: VecMap<Name, Part<V>>,
}

/// Names an insert, and ranks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Birth {
    time: u64,
    /// Orders the inserts of one time, so that their values are not mixed. All but its low byte names the writer.
    #[serde(with = "postcard::fixint::le")]
    tag: u32,
}

/// What a write applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Name {
    /// It is even for a delete.
    life: u64,
    /// Only an update of version 11 has none.
    birth: Option<Birth>,
}

/// The writes of one name.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Part<V> {
    origin: Origin,
    /// Only an insert that has replaced another has one, and its delete. It may outlast the origin, if
    /// version 11 has passed the row on.
    line: Option<Line>,
    cells: Cells<V>,
}

/// Each column's time and value.
type Cells<V> = VecMap<ColumnId, (u64, V)>;

/// What is known of the insert that a part names. A later variant knows more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Origin {
    /// Neither it nor its delete has come, but only updates.
    Awaited,
    /// A program of version 11 has written it or passed it on. It may be older than an insert that it has seen.
    Old,
    /// The same, but it is known to be later than all that it has seen.
    Unknown,
    /// Its writer knew of no other.
    First,
    /// It, or a run of its writer's inserts that it ends, has replaced `parent`. That line began with the one whose tag is `root`, if known.
    After { parent: Option<Birth>, root: Option<[u8; 4]> },
}

impl Birth {
    fn writer(self) -> u32 {
        self.tag >> 8
    }
}

impl Name {
    fn is_deleted(self) -> bool {
        self.life.is_multiple_of(2)
    }

    fn rank(self) -> (Option<Birth>, bool) {
        (self.birth, self.is_deleted())
    }

    fn born(self) -> u64 {
        self.birth.map_or(0, |it| it.time)
    }
}

impl<V: Clone + Ord> RowState<V> {
    /// The write that puts these values in place of the row. The low byte of `tag` should be a hash of them, and
    /// the rest a hash of the writer.
    #[must_use]
    pub fn insert(
        &self,
        clock: u64,
        tag: u32,
        values: impl IntoIterator<Item = (ColumnId, V)>,
    ) -> Self {
        let seen = self.parts.keys().map(|it| it.born()).max().unwrap_or(0);
        let time = clock.max(seen.saturating_add(1));
        let birth = Birth { time, tag };
        let origin = self.shown().map_or(Origin::First, |(name, origin)| {
            let is_own = name.birth.map(Birth::writer) == Some(birth.writer());
            let parent = match origin {
                Origin::First if is_own => None,
                Origin::After { parent, .. } if is_own => parent,
                _ => name.birth,
            };
            Origin::After { parent, root: origin.root(name) }
        });
        let name = Name { life: self.life_of_insert(time), birth: Some(birth) };
        let line = self.shown().map(|(name, origin)| Line::after(name, origin, self.line_of(name)));
        let cells = values.into_iter().map(|(id, it)| (id, (time, it))).collect();
        Self { parts: [(name, Part { origin, line, cells })].into() }
    }

    /// The write that changes some columns. `None` unless the row [is present](Self::is_present).
    pub fn update(
        &self,
        clock: u64,
        values: impl IntoIterator<Item = (ColumnId, V)>,
    ) -> Option<Self> {
        let (name, _) = self.shown().filter(|it| !it.0.is_deleted())?;
        let cells = self.cells();
        // Each column has its own time, so a fast clock spoils only those that it has written.
        let seen = |id| cells.get(&id).map_or(name.born(), |it| it.0);
        let timed = |(id, value)| (id, (clock.max(seen(id).saturating_add(1)), value));
        Some(Self::of(name, Origin::Awaited, values.into_iter().map(timed).collect()))
    }

    /// The write that removes the row. `None` unless it [is present](Self::is_present).
    pub fn delete(&self) -> Option<Self> {
        let life = self.shown().filter(|it| !it.0.is_deleted())?.0.life.checked_add(1)?;
        let (name, origin) = self.latest()?;
        let (origin, line) = (origin.max(Origin::Unknown), self.line_of(name).cloned());
        let part = Part { origin, line, cells: Cells::new() };
        Some(Self { parts: [(Name { life, ..name }, part)].into() })
    }

    /// The same row, as an insert that every other beats. Nothing if there is no row.
    #[must_use]
    pub fn as_oldest(&self) -> Self {
        let name = Name { life: 1, birth: Some(Birth { time: 0, tag: 0 }) };
        let cells = self.values().map(|(id, value)| (id, (0, value.clone()))).collect();
        if self.is_present() { Self::of(name, Origin::Unknown, cells) } else { Self::default() }
    }

    /// Merges `others`, and drops every value that can no longer show. Whoever stores a state uses this.
    pub fn absorb<'a>(&mut self, others: impl IntoIterator<Item = &'a Self>)
    where
        V: 'a,
    {
        // An old update names only a life. It must meet its insert before a later life drops it.
        let (mut by_life, mut updates) = (VecMap::<_, Self>::new(), Vec::new());
        for other in others {
            match other.is_update() && other.parts.keys().all(|it| it.birth.is_some()) {
                true => updates.push(other),
                false => _ = by_life.get_or_insert_with(other.life(), Self::default).merge(other),
            }
        }
        for (_, mut life) in by_life {
            life.tidy();
            self.merge(&life);
            self.tidy();
        }
        updates.into_iter().for_each(|update| _ = self.merge(update));
        self.tidy();
    }

    /// Whether there is a row to show.
    pub fn is_present(&self) -> bool {
        self.shown().is_some_and(|it| !it.0.is_deleted())
    }

    /// Whether it has only updates, and no insert or delete.
    pub fn is_update(&self) -> bool {
        self.latest().is_none() && !self.is_unwritten()
    }

    /// Whether nothing at all is known of the key.
    pub fn is_unwritten(&self) -> bool {
        self.parts.is_empty()
    }

    /// How many inserts its writes name. One write names one.
    pub fn part_count(&self) -> usize {
        self.parts.len()
    }

    /// The row's values, or else an update's, in the order of the columns' ids.
    pub fn values(&self) -> impl Iterator<Item = (ColumnId, &V)> {
        self.cells().into_iter().map(|(column, (_, value))| (column, value))
    }

    /// The insert that the row shows, or that its delete has removed.
    pub fn birth(&self) -> Option<Birth> {
        self.shown()?.0.birth
    }

    /// The greatest time that it has.
    pub fn time(&self) -> u64 {
        let cells = self.parts.values().flat_map(|it| it.cells.values()).map(|it| it.0);
        cells.chain(self.parts.keys().map(|it| it.born())).max().unwrap_or(0)
    }

    fn of(name: Name, origin: Origin, cells: Cells<V>) -> Self {
        Self { parts: [(name, Part { origin, line: None, cells })].into() }
    }

    /// The inserts and deletes that have come, in the order of their lives.
    fn arrived(&self) -> impl DoubleEndedIterator<Item = (Name, Origin)> {
        let all = self.parts.iter().map(|(&name, part)| (name, part.origin));
        all.filter(|it| it.1 != Origin::Awaited)
    }

    /// The latest insert, or its delete.
    fn latest(&self) -> Option<(Name, Origin)> {
        self.arrived().max_by_key(|it| it.0.rank())
    }

    /// Those of the row, or if only updates have come, those of the last.
    fn cells(&self) -> VecMap<ColumnId, &(u64, V)> {
        let name = self.shown().map(|it| it.0).or(self.parts.keys().next_back().copied());
        let mut cells = VecMap::new();
        let Some(name) = name.filter(|it| !it.is_deleted()) else { return cells };
        for (&other, part) in self.parts.iter() {
            let applies = |time| other.birth == name.birth || other.lands_on(name, time);
            for (&column, cell) in part.cells.iter().filter(|(_, cell)| applies(cell.0)) {
                let latest = cells.get_or_insert_with(column, || cell);
                *latest = cell.max(*latest);
            }
        }
        cells
    }

    /// Drops what has lost both by its birth and by its life.
    fn prune(&mut self) {
        let winners = self.latest().zip(self.arrived().next_back());
        let Some(((latest, _), (last, _))) = winners else { return };
        self.parts.retain(|&name, part| match name.birth {
            _ if name == latest || name == last => true,
            None => {
                part.cells.retain(|_, cell| name.life > last.life || name.lands_on(last, cell.0));
                !part.cells.is_empty()
            }
            Some(_) => !name.is_deleted() && (name > last || name.rank() >= latest.rank()),
        });
    }
}

impl<V: Clone + Ord> Lattice for RowState<V> {
    fn merge(&mut self, other: &Self) -> bool {
        let mut raised = Vec::new();
        for (&name, Part { origin, line, cells }) in other.parts.iter() {
            let empty = || Part { origin: Origin::Awaited, line: None, cells: Cells::new() };
            let part = self.parts.get_or_insert_with(name, empty);
            if part.origin < *origin {
                part.origin = *origin;
                raised.push((name, None));
            }
            if part.line < *line {
                part.line.clone_from(line);
                raised.push((name, None));
            }
            for (&column, cell) in cells.iter() {
                if part.cells.get(&column) < Some(cell) {
                    part.cells.insert(column, cell.clone());
                    raised.push((name, Some(column)));
                }
            }
        }
        self.prune();
        raised.iter().any(|(name, column)| {
            self.parts
                .get(name)
                .is_some_and(|it| column.is_none_or(|id| it.cells.get(&id).is_some()))
        })
    }
}

impl<V> Default for RowState<V> {
    fn default() -> Self {
        Self { parts: VecMap::default() }
    }
}
