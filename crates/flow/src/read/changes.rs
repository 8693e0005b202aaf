//! What one step did to a relation.
//!
//! Invariant: changes are net: no row is both removed and added, and none is listed twice.
//! Cost: a product's are kept as its factors, and multiplied out only as they are read.

use std::{cmp::Ordering, collections::BTreeMap};

use super::{Rows, product::product};
use crate::{RelationId, Row, ViewState, graph::Sign, view::factors::Layout};

/// What has happened since the step before. Relations to which nothing has are left out.
#[derive(Clone, Debug, Default)]
pub struct Step {
    /// For each watched relation, how its rows changed.
    pub changes: Vec<(RelationId, Changes)>,
    /// For each published relation, the delta for its holders.
    pub deltas: Vec<(RelationId, ViewState)>,
    /// For each published view that is sliced, the delta, if any of its slices may have changed.
    pub slice_deltas: Vec<(RelationId, crate::SliceDelta)>,
    /// The published views that have no delta, because one of their joins is or was too large.
    /// Their holders need the state afresh, once it can be published again.
    pub interrupted: Vec<RelationId>,
}

/// The rows that one step took out of a relation and put in.
#[derive(Clone, Debug)]
pub struct Changes {
    removed: Vec<Block>,
    added: Vec<Block>,
    layout: Layout,
    is_break: bool,
}

/// Some rows of each factor, which stand for their product.
type Block = Vec<Vec<Row>>;

/// The net changes of one factor.
pub(super) type Net = BTreeMap<Row, Sign>;

impl Changes {
    /// Whether the rows must be read afresh, because no difference is listed. That is so when a
    /// view is [withheld](Rows::are_withheld), when it no longer is, and when it becomes a product
    /// of other factors.
    pub fn is_break(&self) -> bool {
        self.is_break
    }

    /// How many rows went or came, or `u64::MAX` if more did.
    pub fn row_count(&self) -> u64 {
        let len = |block: &Block| {
            block.iter().fold(1, |len, it| u64::saturating_mul(len, it.len() as u64))
        };
        self.removed.iter().chain(&self.added).map(len).fold(0, u64::saturating_add)
    }

    /// The rows that were there before the step and are not now, in a fixed order.
    pub fn removed(&self) -> impl Iterator<Item = Row> {
        self.rows_of(&self.removed)
    }

    /// The rows that are there now and were not before the step, in a fixed order.
    pub fn added(&self) -> impl Iterator<Item = Row> {
        self.rows_of(&self.added)
    }

    /// What `nets`, one for each factor, did to a relation that now has `rows`, if anything.
    pub(super) fn new(rows: &Rows, nets: &[Net]) -> Option<Self> {
        let (removed, added) = (blocks(rows, nets, Sign::Removed), blocks(rows, nets, Sign::Added));
        let changed = !removed.is_empty() || !added.is_empty();
        changed.then(|| Self { removed, added, layout: rows.layout.clone(), is_break: false })
    }

    pub(super) fn broken(rows: &Rows) -> Self {
        Self { removed: Vec::new(), added: Vec::new(), layout: rows.layout.clone(), is_break: true }
    }

    fn rows_of<'a>(&'a self, blocks: &'a [Block]) -> impl Iterator<Item = Row> {
        blocks.iter().flat_map(|block| {
            product(block.len(), self.layout.clone(), |factor| {
                Box::new(block[factor].iter().cloned())
            })
        })
    }
}

/// The combinations that changed by `sign`, each in the block of its first factor that did.
fn blocks(rows: &Rows, nets: &[Net], sign: Sign) -> Vec<Block> {
    let changed = |factor: usize| {
        nets[factor].iter().filter(move |(_, own)| **own == sign).map(|(row, _)| row.clone())
    };
    let kept = |factor: usize| {
        rows.factors[factor].iter().filter(move |row| !nets[factor].contains_key(row))
    };
    let block = |first: usize| -> Block {
        let rows_of = |factor: usize| match factor.cmp(&first) {
            Ordering::Less => kept(factor).collect(),
            Ordering::Equal => changed(factor).collect(),
            Ordering::Greater => kept(factor).chain(changed(factor)).collect(),
        };
        (0..nets.len()).map(rows_of).collect()
    };
    let firsts = (0..nets.len()).filter(|&factor| changed(factor).next().is_some());
    firsts.map(block).filter(|block| block.iter().all(|rows| !rows.is_empty())).collect()
}
