//! What is merged: join-semilattices with deltas.
//!
//! | To keep | Use |
//! |---|---|
//! | one key of a counter, set, flag, maximum or minimum, from any number of writers | [`Level`] |
//! | add-wins rows whose columns merge separately, from hundreds of [`Actor`]s | [`table::Table`] |
//! | one row whose columns merge separately, from any number of writers | [`RowState`] |
//! | which edits have been seen | [`DotSet`] |
//!
//! A write returns its delta, and [`laws`] checks that a type is a lattice.

mod actor_table;
mod dot;
mod dot_probe;
mod dot_set;
pub mod laws;
mod level;
mod packed_map;
mod row_state;
mod run_list;
pub mod table;

pub use actor_table::{ActorTable, PackedDot};
pub use dot::{Actor, Dot};
pub use dot_probe::DotProbe;
pub use dot_set::{DotRun, DotSet, DotSetBuilder};
pub use level::{Lane, Level};
pub use packed_map::PackedMap;
pub use row_state::{Birth, Fate, RowState};

/// A join-semilattice whose `Default` is its bottom.
///
/// A delta is a small value of the same type, so `merge` takes states and deltas alike.
pub trait Lattice: Clone + Default + PartialEq {
    /// Raises `self` to the least upper bound of both, and says whether that changed it.
    ///
    /// Commutative, associative and idempotent.
    fn merge(&mut self, other: &Self) -> bool;

    /// Whether `self` is at or above `other`.
    fn covers(&self, other: &Self) -> bool {
        !self.clone().merge(other)
    }

    /// The least upper bound of both, as a new value.
    #[must_use]
    fn joined(&self, other: &Self) -> Self {
        let mut both = self.clone();
        both.merge(other);
        both
    }

    /// The least upper bound of any number of values.
    fn join_all<'a>(values: impl IntoIterator<Item = &'a Self>) -> Self
    where
        Self: 'a,
    {
        let mut all = Self::default();
        for value in values {
            all.merge(value);
        }
        all
    }
}
