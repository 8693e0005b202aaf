//! A table of add-wins rows whose columns merge separately.
//!
//! An insert makes a new [`Incarnation`] of a key, named by its *presence* dot. Updates compete for
//! the cells of one incarnation. A delete kills the incarnations that it saw, so an add wins over
//! a concurrent remove, and an update is not an add. A table has no fixed columns: each row
//! carries the [`Heading`] of its insert, and an update may name any column.
//!
//! Invariant: every dot goes from unborn to alive to dead, never back, and the set of edits merged
//! determines the state, in whatever order they came. `dead` is the causal context turned inside
//! out: as runs, it has no more entries than there are live dots, however long the history.
//! Cost: a merge is logarithmic in the table for each item of the delta.
//!
//! ```
//! use driftwood_lattice::{Actor, Lattice, table::{ColumnId, ColumnRule, Merge, Table}};
//!
//! let mut here = Table::<Vec<i64>>::default();
//! let mut draft = here.draft(1, Actor(1), 0);
//! draft.insert(&[ColumnId(1)].into_iter().collect(), vec![7, 0]);
//! here.merge(&draft.finish());
//!
//! // Two writers change different columns of row 7 at once, one of them new. Both changes stand.
//! let column = |id| ColumnRule { id: ColumnId(id), merge: Merge::LastWriter, default: &0 };
//! let (mut first, mut second) = (here.draft(1, Actor(2), 0), here.draft(1, Actor(3), 0));
//! first.update(&vec![7], &column(1), &10);
//! second.update(&vec![7], &column(2), &20);
//! for delta in [first.finish(), second.finish()] {
//!     here.merge(&delta);
//! }
//! assert_eq!(here.get(&vec![7]).next().unwrap().1.row(), &[7, 10, 20]);
//! ```

mod cell;
mod draft;
mod encoding;
mod excerpt;
mod heading;
mod incarnation;
mod merging;
mod paging;

use std::fmt::Debug;

pub use cell::{Cell, ColumnRule, Merge};
pub use draft::Draft;
pub use heading::{ColumnId, Heading};
pub use incarnation::Incarnation;
use incarnation::Stamps;
pub use merging::{Merged, Transition};

use crate::{Actor, Dot, DotRun, DotSet, Lattice, PackedMap};

/// A table's state, or a delta of one.
#[derive(Clone, Debug)]
pub struct Table<R: Record> {
    /// By presence dot, which is all that a removed dot or an update names.
    live: PackedMap<Dot, Incarnation<R>>,
    /// Updates of incarnations that have not arrived: a winner for each column, in column order.
    waiting: PackedMap<Dot, Vec<Cell<R::Value>>>,
    dead: DotSet,
    /// An index of `live`.
    by_key: PackedMap<(Abbreviation, R::Key, Dot), ()>,
    /// How many more entries that has than keys. Nearly always none, and then no row has rivals to search for.
    surplus: usize,
    /// Arrives with the first row.
    key_len: usize,
    /// For rows to share.
    headings: Vec<Stamps>,
}

/// A row, as a table needs it: values by position, those of the key first.
pub trait Record: Clone + Debug + Eq {
    /// What a column holds.
    type Value: Clone + Debug + Ord;
    /// The leading values of a row, owned.
    type Key: Clone + Debug + Ord;

    /// Every value, in column order.
    fn values(&self) -> &[Self::Value];

    /// The key made of these values.
    fn key(values: &[Self::Value]) -> Self::Key;

    /// A lesser key must never have a greater one. Searches are the faster the more keys it tells apart.
    fn abbreviate(_key: &Self::Key) -> Abbreviation {
        Abbreviation::default()
    }

    /// The row of these values.
    fn from_values(values: Vec<Self::Value>) -> Self;

    /// Whether `value` stands for no value. If one does, it must sort before all others.
    fn is_null(_value: &Self::Value) -> bool {
        false
    }
}

/// The start of a key, which is compared before the key is read.
pub type Abbreviation = (u64, u64);

const FIRST_DOT: Dot = Dot { actor: Actor(0), seq: 0 };

impl<R: Record> Table<R> {
    /// A table with no rows and no history.
    pub const fn new() -> Self {
        Self {
            live: PackedMap::new(),
            waiting: PackedMap::new(),
            dead: DotSet::new(),
            by_key: PackedMap::new(),
            surplus: 0,
            key_len: 0,
            headings: Vec::new(),
        }
    }

    /// The delta that only says that `dead` are dead.
    pub fn of_deaths(dead: DotSet) -> Self {
        Self { dead, ..Self::new() }
    }

    /// The live incarnations of `key` with their presence dots, in dot order. All are concurrent.
    pub fn get(&self, key: &R::Key) -> impl Iterator<Item = (Dot, &Incarnation<R>)> {
        self.presences(key.clone()).map(|presence| (presence, self.indexed(presence)))
    }

    /// The live incarnations of `key` and of every later key, in order of key and then of dot.
    pub fn starting_at(&self, key: R::Key) -> impl Iterator<Item = (&R::Key, &Incarnation<R>)> {
        self.entries_from(key).map(|(key, _, incarnation)| (key, incarnation))
    }

    /// The same, each with its presence dot.
    pub fn entries_from(
        &self,
        key: R::Key,
    ) -> impl Iterator<Item = (&R::Key, Dot, &Incarnation<R>)> {
        let entries = self.by_key.starting_at(&(R::abbreviate(&key), key, FIRST_DOT));
        entries.map(|((_, key, presence), ())| (key, *presence, self.indexed(*presence)))
    }

    /// The incarnation with this presence dot, if it is live.
    pub fn incarnation(&self, presence: Dot) -> Option<&Incarnation<R>> {
        self.live.get(&presence)
    }

    /// Every live incarnation, in order of presence dot.
    pub fn incarnations(&self) -> impl Iterator<Item = (Dot, &Incarnation<R>)> {
        self.live.iter().map(|(presence, incarnation)| (*presence, incarnation))
    }

    /// The live incarnations whose presence dots are in `run`, in dot order.
    pub fn incarnations_within(&self, run: DotRun) -> impl Iterator<Item = (Dot, &Incarnation<R>)> {
        let from = self.live.starting_at(&run.start()).map(|(presence, it)| (*presence, it));
        from.take_while(move |(presence, _)| *presence <= run.end())
    }

    /// The live incarnations that have the key of `row`, other than `presence`, in dot order.
    pub fn rivals(&self, presence: Dot, row: &R) -> impl Iterator<Item = (Dot, &Incarnation<R>)> {
        let others = self.presences(self.key_of(row)).filter(move |&other| other != presence);
        others.map(|other| (other, self.indexed(other)))
    }

    /// Whether some key has several live incarnations.
    pub fn has_rivals(&self) -> bool {
        self.surplus > 0
    }

    /// The updates that wait, invisible, for their insert.
    pub fn waiting(&self) -> impl Iterator<Item = &Cell<R::Value>> {
        self.waiting_cells().map(|(_, cell)| cell)
    }

    /// The presence dots of the inserts that updates wait for.
    pub fn awaited(&self) -> impl Iterator<Item = Dot> {
        self.waiting.iter().map(|(presence, _)| *presence)
    }

    /// Every dot known to be dead.
    pub fn dead(&self) -> &DotSet {
        &self.dead
    }

    /// How many leading columns are the key, if there is a row to tell.
    pub fn key_len(&self) -> Option<usize> {
        (!self.live.is_empty()).then_some(self.key_len)
    }

    /// The presence dots of the live incarnations of `key`, in order.
    pub fn presences(&self, key: R::Key) -> impl Iterator<Item = Dot> {
        let first = (R::abbreviate(&key), key, FIRST_DOT);
        let from = self.by_key.starting_at(&first).map(|(entry, ())| entry);
        from.take_while(move |it| it.0 == first.0 && it.1 == first.1).map(|it| it.2)
    }

    fn indexed(&self, presence: Dot) -> &Incarnation<R> {
        self.live.get(&presence).expect("only live incarnations are indexed")
    }

    /// The same updates as [`Self::waiting`], each with the presence dot that it waits for.
    pub fn waiting_cells(&self) -> impl Iterator<Item = (Dot, &Cell<R::Value>)> {
        self.waiting.iter().flat_map(|(presence, cells)| cells.iter().map(|cell| (*presence, cell)))
    }

    fn key_of(&self, row: &R) -> R::Key {
        let values = row.values();
        R::key(values.get(..self.key_len).unwrap_or(values))
    }
}

impl<R: Record> Lattice for Table<R> {
    fn merge(&mut self, other: &Self) -> bool {
        self.merge_observed(other, |_| {}).changed
    }
}

impl<R: Record> Default for Table<R> {
    fn default() -> Self {
        Self::new()
    }
}

impl<R: Record> PartialEq for Table<R> {
    fn eq(&self, other: &Self) -> bool {
        self.live == other.live && self.waiting == other.waiting && self.dead == other.dead
    }
}

impl<R: Record> Eq for Table<R> {}

impl<V: Clone + Debug + Ord> Record for Vec<V> {
    type Value = V;
    type Key = Self;

    fn values(&self) -> &[V] {
        self
    }

    fn key(values: &[V]) -> Self {
        values.to_vec()
    }

    fn from_values(values: Vec<V>) -> Self {
        values
    }
}
