//! One insert of a key, with the updates that have won its cells.
//!
//! Invariant: an insert mints consecutive dots, the presence and then one for each column of its
//! heading. So only updated cells need a stamp, and rows never updated share one empty list.

use smallvec::SmallVec;
use triomphe::ThinArc;

use super::{
    Cell, ColumnId, Heading, Record,
    cell::{Rank, Stamp},
};
use crate::{Dot, DotRun};

/// A row's heading, and the stamps of its updates in the order of their columns' ids.
pub(super) type Stamps = ThinArc<Heading, Stamp>;

pub(super) fn stamps_of(heading: &Heading, stamps: &[Stamp]) -> Stamps {
    ThinArc::from_header_and_slice(heading.clone(), stamps)
}

/// A live row of a [`Table`](super::Table).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Incarnation<R> {
    /// The winning values: of the key, the heading, and then any other columns that have stamps.
    pub(super) row: R,
    pub(super) stamps: Stamps,
}

impl<R: Record> Incarnation<R> {
    pub(super) fn new(row: R, heading: &Heading, stamps: &[Stamp]) -> Self {
        Self { row, stamps: stamps_of(heading, stamps) }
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
        let place = self.heading().place(column).or_else(|| {
            find(&self.stamps.slice, column).ok()?;
            Some(self.place_of_other(&self.stamps.slice, column))
        });
        self.row.values().get(key_len + place?)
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
        let stamps = &self.stamps.slice;
        find(stamps, column).map_or_else(|_| self.first_stamp(presence, column), |at| stamps[at])
    }

    /// That of a column which has never been updated.
    fn first_stamp(&self, presence: Dot, column: ColumnId) -> Stamp {
        let dot = match self.heading().place(column) {
            Some(at) => Dot { seq: presence.seq.saturating_add(at as u64 + 1), ..presence },
            None => self.heading().lack(presence, column).start(),
        };
        Stamp { column, rank: Rank::Version(0), dot }
    }

    /// Where after the key a column belongs that the heading lacks, in a row with these `stamps`.
    fn place_of_other(&self, stamps: &[Stamp], column: ColumnId) -> usize {
        let before = stamps.iter().take_while(|stamp| stamp.column < column);
        let others = before.filter(|stamp| self.heading().place(stamp.column).is_none());
        self.heading().columns().len() + others.count()
    }

    /// Lets each of `cells` compete for its column, and returns the losers' dots.
    ///
    /// The row is built once, however many of them win.
    pub(super) fn offer(&mut self, presence: Dot, cells: &[Cell<R::Value>]) -> SmallVec<[Dot; 4]> {
        let mut values = self.row.values().to_vec();
        let mut stamps = SmallVec::<[Stamp; 4]>::from_slice(&self.stamps.slice);
        let key_len = values.len() - self.columns().count();
        let mut losers = SmallVec::new();
        for cell in cells {
            let (column, found) = (cell.column(), find(&stamps, cell.column()));
            let stamp = found.map_or_else(|_| self.first_stamp(presence, column), |at| stamps[at]);
            // One dot is one write, even if damaged bytes or a stale author give it another value.
            if cell.stamp.dot == stamp.dot {
                continue;
            }
            let in_heading = self.heading().place(column);
            let place =
                key_len + in_heading.unwrap_or_else(|| self.place_of_other(&stamps, column));
            if in_heading.is_none() && found.is_err() {
                values.insert(place, cell.value.clone());
            } else if cell.beats(&Cell { stamp, value: values[place].clone() }) {
                values[place] = cell.value.clone();
            } else {
                losers.push(cell.stamp.dot);
                continue;
            }
            match found {
                Ok(at) => stamps[at] = cell.stamp,
                Err(at) => stamps.insert(at, cell.stamp),
            }
            losers.push(stamp.dot);
        }
        if stamps[..] != self.stamps.slice {
            *self = Self::new(R::from_values(values), self.heading(), &stamps);
        }
        losers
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
            Some(empty) => self.stamps = stamps_of(&empty.header.header, &self.stamps.slice),
            None => {
                known.truncate(KNOWN_MAX - 1);
                known.insert(0, stamps_of(self.heading(), &[]));
            }
        }
    }
}

/// Where the stamp of `column` is, or else where it belongs.
fn find(stamps: &[Stamp], column: ColumnId) -> Result<usize, usize> {
    stamps.binary_search_by_key(&column, |stamp| stamp.column)
}
