//! One row that any number of writers edit, none of whom has an entry of its own.
//!
//! A row has *lives*, counted as in a causal-length set: odd is present, and the later life wins whole.
//! Within a life, each column is a last-writer-wins register, and an insert beats all that is older.
//! A writer's time is its clock, or one more than any time that it has seen in this life.
//!
//! Invariant: a state holds nothing that is beaten, so its size follows the row and not its history.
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

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

use crate::{Lattice, table::ColumnId};

/// What is known of one key. A write is a small state too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowState<V> {
    life: u64,
    /// The winning insert of this life, or of the life that a delete has ended. Updates may come before it.
    birth: Option<Birth>,
    /// Each column's time and value. One at the time of `birth` is that insert's, and none is older.
    cells: BTreeMap<ColumnId, (u64, V)>,
}

/// Names an insert.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Birth {
    time: u64,
    /// Orders the inserts of one time, so that their values are not mixed.
    #[serde(with = "postcard::fixint::le")]
    tag: u32,
}

impl<V: Clone + Ord> RowState<V> {
    /// The write that puts these values in place of the row. `tag` should be a hash of them.
    #[must_use]
    pub fn insert(
        &self,
        clock: u64,
        tag: u32,
        values: impl IntoIterator<Item = (ColumnId, V)>,
    ) -> Self {
        let time = self.next_time(clock);
        Self { life: self.life | 1, birth: Some(Birth { time, tag }), cells: timed(time, values) }
    }

    /// The write that changes some columns. `None` unless the row [is present](Self::is_present).
    pub fn update(
        &self,
        clock: u64,
        values: impl IntoIterator<Item = (ColumnId, V)>,
    ) -> Option<Self> {
        let cells = timed(self.next_time(clock), values);
        self.is_present().then_some(Self { life: self.life, birth: None, cells })
    }

    /// The write that removes the row. `None` unless it [is present](Self::is_present).
    pub fn delete(&self) -> Option<Self> {
        let life = self.life.checked_add(1).filter(|_| self.is_present())?;
        Some(Self { life, birth: self.birth, cells: BTreeMap::new() })
    }

    /// Whether there is a row to show.
    pub fn is_present(&self) -> bool {
        self.life % 2 == 1 && self.birth.is_some()
    }

    /// The winning value of `column`, if it has been written in this life.
    pub fn get(&self, column: ColumnId) -> Option<&V> {
        self.cells.get(&column).map(|(_, value)| value)
    }

    /// Every such value, in the order of the columns' ids.
    pub fn values(&self) -> impl Iterator<Item = (ColumnId, &V)> {
        self.cells.iter().map(|(&column, (_, value))| (column, value))
    }

    /// How often the key has been inserted and deleted in turn.
    pub fn life(&self) -> u64 {
        self.life
    }

    /// The insert that the row shows, or that its delete has removed.
    pub fn birth(&self) -> Option<Birth> {
        self.birth
    }

    /// The greatest time in this life. A later life wins at any time, so that of a deleted row is 0.
    pub fn time(&self) -> u64 {
        let times = self.cells.values().map(|&(time, _)| time);
        times.chain(self.birth.filter(|_| self.is_present()).map(|it| it.time)).max().unwrap_or(0)
    }

    fn next_time(&self, clock: u64) -> u64 {
        clock.max(self.time().saturating_add(1))
    }
}

fn timed<V>(
    time: u64,
    values: impl IntoIterator<Item = (ColumnId, V)>,
) -> BTreeMap<ColumnId, (u64, V)> {
    values.into_iter().map(|(column, value)| (column, (time, value))).collect()
}

impl<V: Clone + Ord> Lattice for RowState<V> {
    fn merge(&mut self, other: &Self) -> bool {
        if self.life != other.life {
            let is_later = self.life < other.life;
            if is_later {
                self.clone_from(other);
            }
            return is_later;
        }
        let birth = self.birth.max(other.birth);
        let survives =
            |own_birth, time| own_birth == birth || birth.is_none_or(|it| it.time < time);
        let mut changed = self.birth != birth;
        let own_birth = std::mem::replace(&mut self.birth, birth);
        self.cells.retain(|_, (time, _)| survives(own_birth, *time));
        for (&column, cell) in other.cells.iter().filter(|(_, it)| survives(other.birth, it.0)) {
            if self.cells.get(&column) < Some(cell) {
                self.cells.insert(column, cell.clone());
                changed = true;
            }
        }
        changed
    }
}

impl<V> Default for RowState<V> {
    fn default() -> Self {
        Self { life: 0, birth: None, cells: BTreeMap::new() }
    }
}

/// A cell as bytes. Its time counts from the row's birth, so that of an insert takes one byte.
#[derive(Serialize, Deserialize)]
struct PackedCell<V> {
    #[serde(with = "postcard::fixint::le")]
    column: u32,
    age: u64,
    value: V,
}

impl<V: Serialize> Serialize for RowState<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let born = self.birth.map_or(0, |it| it.time);
        let cells = self.cells.iter();
        let cells =
            cells.map(|(id, (time, value))| PackedCell { column: id.0, age: time - born, value });
        (self.life, self.birth, Vec::from_iter(cells)).serialize(serializer)
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for RowState<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (life, birth, cells) =
            <(u64, Option<Birth>, Vec<PackedCell<V>>)>::deserialize(deserializer)?;
        let is_sound =
            (life % 2 == 1 || cells.is_empty()) && cells.is_sorted_by(|a, b| a.column < b.column);
        let born = birth.map_or(0, |it| it.time);
        let unpack = |PackedCell { column, age, value }| {
            Some((ColumnId(column), (born.checked_add(age)?, value)))
        };
        let cells = cells.into_iter().map(unpack).collect::<Option<_>>().filter(|_| is_sound);
        let cells = cells.ok_or_else(|| D::Error::custom("no writes could give this row"))?;
        Ok(Self { life, birth, cells })
    }
}
