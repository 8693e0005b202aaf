//! The order in which `ORDER BY` puts rows.
//!
//! Invariant: it is total. Rows that tie on every key go by their columns, from the first, each
//! ascending with null before any value. So every replica cuts a tie at the same place.

use std::cmp::Reverse;

use serde::Serialize;

use crate::{Row, Value};

/// One key of an `ORDER BY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct SortKey {
    /// The column that is compared.
    pub column: usize,
    /// Whether the greatest value comes first.
    pub is_descending: bool,
    /// Whether null comes before any value.
    pub nulls_first: bool,
}

/// A row that sorts by some [`SortKey`]s.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ranked {
    /// Apart from the others, since it settles most comparisons without a visit to the heap.
    first: Rank,
    rest: Box<[Rank]>,
    pub row: Row,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    NullFirst,
    Ascending(Value),
    Descending(Reverse<Value>),
    NullLast,
}

impl Ranked {
    pub fn new(order: &[SortKey], row: Row) -> Self {
        let mut ranks = order.iter().map(|key| key.rank(row[key.column].clone()));
        Self { first: ranks.next().unwrap_or(Rank::NullFirst), rest: ranks.collect(), row }
    }

    /// Whether it comes before every row that has `value` under the `first` key.
    pub fn precedes(&self, first: SortKey, value: Value) -> bool {
        self.first < first.rank(value)
    }
}

impl SortKey {
    fn rank(self, value: Value) -> Rank {
        match value {
            Value::Null if self.nulls_first => Rank::NullFirst,
            Value::Null => Rank::NullLast,
            value if self.is_descending => Rank::Descending(Reverse(value)),
            value => Rank::Ascending(value),
        }
    }

    /// How a column breaks ties.
    pub(crate) fn of_tie(column: usize) -> Self {
        Self { column, is_descending: false, nulls_first: true }
    }
}
