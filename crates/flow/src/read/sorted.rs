//! The three places in which rows are kept, behind one way of seeking.

use driftwood_lattice::table::Table;

use super::Census;
use crate::{
    Date, Relation, Row, Value,
    inputs::{tallies::Tally, visible},
    rows::versions,
    view::output::Output,
};

/// Rows, one after another.
pub(super) type RowIter<'a> = Box<dyn Iterator<Item = Row> + Send + 'a>;

/// A set of rows that can be read in order from any point, at logarithmic cost.
#[derive(Clone, Copy)]
pub(crate) enum Sorted<'a> {
    /// It has no census until it has had a row.
    Table {
        table: &'a Table<Row>,
        relation: &'a Relation,
        census: Option<&'a Census>,
        /// The last closed day of a device table. Its rows show no more, though they leave only in a sweep.
        closed: Option<Date>,
    },
    Tally(&'a Tally),
    /// With the length of its key.
    Output(&'a Output, usize),
    /// No rows, in place of those of a view that cannot be worked out.
    Withheld,
}

impl<'a> Sorted<'a> {
    pub(super) fn len(self) -> u64 {
        match self {
            Self::Table { census, .. } => census.map_or(0, Census::len),
            Self::Tally(tally) => tally.len(),
            Self::Output(output, _) => output.census().len(),
            Self::Withheld => 0,
        }
    }

    /// How many leading columns identify a row.
    pub(super) fn key_len(self) -> usize {
        match self {
            Self::Table { relation, .. } => {
                relation.unique_key_len().unwrap_or(relation.columns.len())
            }
            Self::Tally(tally) => tally.key_len(),
            Self::Output(_, key_len) => key_len,
            Self::Withheld => 0,
        }
    }

    /// The sum of the rows' hashes.
    pub(super) fn hash(self) -> u64 {
        match self {
            Self::Table { census, .. } => census.map_or(0, |census| census.hash(|| self.iter())),
            Self::Tally(tally) => tally.hash(),
            Self::Output(output, _) => output.census().hash(|| self.iter()),
            Self::Withheld => 0,
        }
    }

    pub(super) fn iter(self) -> RowIter<'a> {
        self.near(&[], &[])
    }

    pub(super) fn contains(self, row: &[Value]) -> bool {
        self.near(row, row).find(|found| **found >= *row).is_some_and(|found| *found == *row)
    }

    /// Those after `row`, as long as they start with `prefix`.
    pub(super) fn after(self, row: Row, prefix: Row) -> RowIter<'a> {
        let from = self.near(&row, &prefix).skip_while(move |found| *found <= row);
        Box::new(from.take_while(move |found| found.starts_with(&prefix)))
    }

    pub(super) fn with_prefix(self, prefix: Row) -> RowIter<'a> {
        let start = prefix.clone();
        let from = self.near(&prefix, &prefix).skip_while(move |found| *found < start);
        Box::new(from.take_while(move |found| found.starts_with(&prefix)))
    }

    /// The relation, if its rows are decoded from versions at each read.
    pub(super) fn device_table(self) -> Option<&'a Relation> {
        let Self::Table { relation, .. } = self else { return None };
        relation.is_device_table().then_some(relation)
    }

    /// As [`Self::with_prefix`], but of a device table the versions of the keys that such rows may have.
    pub(super) fn stored(self, prefix: Row) -> RowIter<'a> {
        match self {
            Self::Table { table, relation, closed, .. } if relation.is_device_table() => {
                Box::new(versions::stored(table, relation, closed, &prefix, &prefix))
            }
            _ if prefix.is_empty() => self.iter(),
            _ => self.with_prefix(prefix),
        }
    }

    /// The rows from `start` on, perhaps after a few lesser ones that have its key. It may end with the
    /// last that has `prefix`, and passes over no deleted key beyond that.
    fn near(self, start: &[Value], prefix: &[Value]) -> RowIter<'a> {
        match self {
            Self::Table { table, relation, closed, .. } if relation.is_device_table() => {
                let stored = versions::stored(table, relation, closed, start, prefix);
                Box::new(versions::shown(relation, stored).flatten())
            }
            Self::Table { table, relation, .. } => {
                Box::new(visible::rows_from(table, relation, start))
            }
            Self::Tally(tally) => Box::new(tally.rows_from(start)),
            Self::Output(output, _) => Box::new(output.rows_from(start)),
            Self::Withheld => Box::new(std::iter::empty()),
        }
    }
}
