//! One write of one column, and which of two such writes wins.
//!
//! Invariant: the writes of a cell are totally ordered, so its winner is a maximum. Each carries
//! its own rule, so a merge needs no schema.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::ColumnId;
use crate::Dot;

/// A write of one column of one incarnation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cell<V> {
    pub(super) stamp: Stamp,
    pub(super) value: V,
}

/// What a writer knows of a column that it updates.
#[derive(Debug)]
pub struct ColumnRule<'a, V> {
    /// The column.
    pub id: ColumnId,
    /// How its edits merge.
    pub merge: Merge,
    /// What a row shows that was inserted without it.
    pub default: &'a V,
}

/// How edits of one column of a table merge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub enum Merge {
    /// An edit made after seeing another wins; of concurrent ones, the same one everywhere.
    #[default]
    LastWriter,
    /// The greatest value wins. On a boolean, that makes a flag.
    Max,
    /// The least value wins. A null is no value, and loses to any.
    Min,
}

/// All that there is to a write but its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Stamp {
    pub column: ColumnId,
    pub rank: Rank,
    pub dot: Dot,
}

/// What a write competes on. Ties go to the greater dot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Rank {
    /// One more than that of the write that it saw. An insert writes version 0, whatever the rule.
    Version(u64),
    Greatest,
    /// The least value wins, and a null is the least. Only earlier releases wrote nulls so.
    Least,
    /// The least value of a cell that has shown a null. It beats every write of another rank.
    ///
    /// `Least` keeps its meaning, because some replicas have already dropped what lost under it.
    LeastAfterNull,
}

impl<V: Ord> Cell<V> {
    /// The column.
    pub fn column(&self) -> ColumnId {
        self.stamp.column
    }

    /// The dot of the write.
    pub fn dot(&self) -> Dot {
        self.stamp.dot
    }

    /// What was written.
    pub fn value(&self) -> &V {
        &self.value
    }

    /// How many writes of its cell came before it, each seen by the next. 0 unless the last writer wins.
    pub fn version(&self) -> u64 {
        if let Rank::Version(version) = self.stamp.rank { version } else { 0 }
    }

    /// The rule that it was written under.
    pub fn rule(&self) -> Merge {
        match self.stamp.rank {
            Rank::Version(_) => Merge::LastWriter,
            Rank::Greatest => Merge::Max,
            Rank::Least | Rank::LeastAfterNull => Merge::Min,
        }
    }

    pub(super) fn beats(&self, other: &Self) -> bool {
        let order = match (self.stamp.rank, other.stamp.rank) {
            (Rank::Version(mine), Rank::Version(theirs)) => mine.cmp(&theirs),
            (Rank::LeastAfterNull, Rank::LeastAfterNull) => other.value.cmp(&self.value),
            (Rank::LeastAfterNull, _) => Ordering::Greater,
            (_, Rank::LeastAfterNull) => Ordering::Less,
            (Rank::Least, _) | (_, Rank::Least) => other.value.cmp(&self.value),
            (Rank::Greatest, _) | (_, Rank::Greatest) => self.value.cmp(&other.value),
        };
        order.then(self.stamp.dot.cmp(&other.stamp.dot)).is_gt()
    }

    /// The write of `value` by one who has seen this write, which may be `of_null`.
    pub(super) fn successor(&self, of_null: bool, dot: Dot, value: V, rule: Merge) -> Self {
        let rank = match (rule, self.stamp.rank) {
            (Merge::Max, _) => Rank::Greatest,
            (Merge::Min, seen) if of_null || seen == Rank::LeastAfterNull => Rank::LeastAfterNull,
            (Merge::Min, _) => Rank::Least,
            (Merge::LastWriter, Rank::Version(seen)) => Rank::Version(seen.saturating_add(1)),
            (Merge::LastWriter, _) => Rank::Version(1),
        };
        Self { stamp: Stamp { column: self.stamp.column, rank, dot }, value }
    }
}
