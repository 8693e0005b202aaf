//! One insert of a key, with the updates that have won its cells.
//!
//! Invariant: an insert mints consecutive dots, the presence and then one for each column of its
//! heading. So only updated cells need a stamp, and rows never updated share one empty list.

use triomphe::ThinArc;

use super::{
    Cell, ColumnId, Heading, Record,
    cell::{Rank, Stamp},
};
use crate::{Dot, DotRun};

/// A row's heading, and the stamps of its updates in the order of their columns' ids.
pub(super) type Stamps = ThinArc<Heading, Stamp>;

/// A live row of a [`Table`](super::Table).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Incarnation<R> {
    /// The winning values: of the key, the heading, and then any other columns that have stamps.
    pub(super) row: R,
    pub(super) stamps: Stamps,
}

impl<R: Record> Incarnation<R> {
    pub(super) fn new(row: R, heading: &Heading, stamps: &[Stamp]) -> Self {
        Self { row, stamps: ThinArc::from_header_and_slice(heading.clone(), stamps) }
    }

    /// Its values: the key's, then the [heading's](Self::heading), then those of any other columns
    /// that have been updated.
    pub fn row(&self) -> &R {
        &self.row
    }

    /// The columns that it was inserted with.
    pub fn heading(&self) -> &Heading {
        &self.stamps.header.header
    }

    /// The columns of the values that follow the key, in their order.
    pub fn columns(&self) -> impl Iterator<Item = ColumnId> {
        let updated = self.stamps.slice.iter().map(|stamp| stamp.column);
        let others = updated.filter(|&column| self.heading().place(column).is_none());
        self.heading().columns().iter().copied().chain(others)
    }

    /// What `column` shows, if it has ever been written.
    pub fn value(&self, key_len: usize, column: ColumnId) -> Option<&R::Value> {
        self.row.values().get(key_len + self.columns().position(|each| each == column)?)
    }

    /// The dot of the write that `column` shows, or else one that dies with its first write.
    pub fn dot_of(&self, presence: Dot, column: ColumnId) -> Dot {
        self.stamp(presence, column).dot
    }

    /// The updates that it shows.
    pub fn updates(&self) -> impl Iterator<Item = Cell<R::Value>> {
        let key_len = self.row.values().len() - self.columns().count();
        self.stamps.slice.iter().filter_map(move |&stamp| {
            Some(Cell { stamp, value: self.value(key_len, stamp.column)?.clone() })
        })
    }

    pub(super) fn stamp(&self, presence: Dot, column: ColumnId) -> Stamp {
        self.stamps.slice.iter().find(|stamp| stamp.column == column).copied().unwrap_or_else(
            || {
                let dot = match self.heading().place(column) {
                    Some(at) => Dot { seq: presence.seq.saturating_add(at as u64 + 1), ..presence },
                    None => self.heading().lack(presence, column).start(),
                };
                Stamp { column, rank: Rank::Version(0), dot }
            },
        )
    }

    /// Lets `cell` compete for its column, and returns the loser's dot, if there was a contest.
    pub(super) fn offer(&mut self, presence: Dot, cell: &Cell<R::Value>) -> Option<Dot> {
        let (column, stamp) = (cell.column(), self.stamp(presence, cell.column()));
        // One dot is one write, even if damaged bytes or a stale author give it another value.
        if cell.stamp.dot == stamp.dot {
            return None;
        }
        let mut values = self.row.values().to_vec();
        let key_len = values.len() - self.columns().count();
        let shown = self.value(key_len, column).map(|value| Cell { stamp, value: value.clone() });
        if shown.as_ref().is_some_and(|shown| !cell.beats(shown)) {
            return Some(cell.stamp.dot);
        }
        let others = self.stamps.slice.iter().filter(|other| other.column != column);
        let mut stamps = Vec::from_iter(others.copied());
        stamps.insert(stamps.partition_point(|other| other.column < column), cell.stamp);
        self.stamps = ThinArc::from_header_and_slice(self.heading().clone(), &stamps);
        let place = key_len + self.columns().take_while(|&each| each != column).count();
        values.splice(place..place + usize::from(shown.is_some()), [cell.value.clone()]);
        self.row = R::from_values(values);
        Some(stamp.dot)
    }

    /// The dots that its insert minted, and those of the updates that it shows.
    pub(super) fn dots(&self, presence: Dot) -> impl Iterator<Item = DotRun> {
        let updates = self.stamps.slice.iter().map(|stamp| stamp.dot.into());
        std::iter::once(self.heading().minted(presence)).chain(updates)
    }

    /// Has it share its heading with the rows that came before. `known` has a few empty lists.
    pub(super) fn share_heading(&mut self, known: &mut Vec<Stamps>) {
        const KNOWN_MAX: usize = 16;
        match known.iter().find(|empty| empty.header.header == *self.heading()) {
            Some(empty) if self.stamps.slice.is_empty() => self.stamps = empty.clone(),
            Some(empty) => {
                let heading = empty.header.header.clone();
                self.stamps = ThinArc::from_header_and_slice(heading, &self.stamps.slice);
            }
            None => {
                known.truncate(KNOWN_MAX - 1);
                known.insert(0, ThinArc::from_header_and_slice(self.heading().clone(), &[]));
            }
        }
    }
}
