//! Which columns a row was inserted with, so that writers may disagree on what columns there are.
//!
//! Invariant: a column that a row has never had shows under a dot of its own, which every replica
//! works out alike, nobody mints, and the column's first update kills.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Actor, Dot, DotRun};

/// Names a column, wherever it stands in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ColumnId(pub u32);

/// The columns that follow the key, in one writer's order. Clones share them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Heading(Arc<Columns>);

#[derive(Debug, Default, PartialEq, Eq)]
struct Columns {
    in_order: Vec<ColumnId>,
    /// Each with its place, sorted.
    by_id: Vec<(ColumnId, usize)>,
}

impl ColumnId {
    /// The actor of the dots under which this column shows, in rows that `author` inserted without it.
    pub fn lacking(self, author: Actor) -> Actor {
        Actor(xxh3_64_with_seed(&self.0.to_le_bytes(), author.0))
    }
}

impl Heading {
    /// The columns.
    pub fn columns(&self) -> &[ColumnId] {
        &self.0.in_order
    }

    /// Where `column` stands among them.
    pub fn place(&self, column: ColumnId) -> Option<usize> {
        let by_id = &self.0.by_id;
        let &(found, place) = by_id.get(by_id.partition_point(|&(each, _)| each < column))?;
        (found == column).then_some(place)
    }

    /// The dots that an insert mints: the presence, and then one for each column.
    pub(super) fn minted(&self, presence: Dot) -> DotRun {
        DotRun { last: presence.seq.saturating_add(self.columns().len() as u64), ..presence.into() }
    }

    /// The dots that stand for the lack of `column`. Only the first is used, but there are as many
    /// as the insert minted, so that the removed dots of neighbouring rows join in one run.
    pub(super) fn lack(&self, presence: Dot, column: ColumnId) -> DotRun {
        DotRun { actor: column.lacking(presence.actor), ..self.minted(presence) }
    }
}

impl FromIterator<ColumnId> for Heading {
    fn from_iter<I: IntoIterator<Item = ColumnId>>(columns: I) -> Self {
        let in_order = Vec::from_iter(columns);
        let mut by_id = Vec::from_iter(in_order.iter().copied().zip(0..));
        by_id.sort_unstable();
        Self(Arc::new(Columns { in_order, by_id }))
    }
}
