//! The fixed tree over ledger numbers, and the part of it that each edge holds.
//!
//! A node stands for the same range of numbers in every layout. New ledgers only fill ranges, or
//! put a new root on top, so a total that was a lower bound of a node stays one. An edge that keeps
//! no ledger holds just the root.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{EdgeId, Layout, LedgerId};

/// A subtree. Level 0 is a single ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Node {
    pub(super) level: u8,
    pub(super) index: u16,
}

impl From<LedgerId> for Node {
    fn from(ledger: LedgerId) -> Self {
        Self { level: 0, index: ledger.0 }
    }
}

impl Node {
    pub fn level(self) -> u8 {
        self.level
    }
}

pub(in crate::edge) struct Shape {
    fan_out: u64,
    ledger_count: u64,
    root: Node,
    /// For each edge, the ledgers that it keeps.
    kept: Vec<Vec<LedgerId>>,
}

impl Shape {
    pub fn new(layout: &Layout, fan_out: u16) -> Self {
        let mut kept = vec![Vec::new(); layout.edge_count().into()];
        for ledger in layout.ledgers() {
            layout.keepers(ledger).iter().for_each(|edge| kept[usize::from(edge.0)].push(ledger));
        }
        let (fan_out, ledger_count) = (u64::from(fan_out.max(2)), layout.ledgers().len() as u64);
        let height = (0..).take_while(|&level| fan_out.pow(level) < ledger_count).count();
        Self { fan_out, ledger_count, root: Node { level: height as u8, index: 0 }, kept }
    }

    pub fn root(&self) -> Node {
        self.root
    }

    /// The root, or that of the first layout which has `ledger`.
    pub fn root_with(&self, ledger: LedgerId) -> Node {
        let height = (0..).take_while(|&level| self.fan_out.pow(level) <= ledger.0.into()).count();
        self.root.max(Node { level: height as u8, index: 0 })
    }

    pub fn parent(&self, node: Node) -> Option<Node> {
        let index = (u64::from(node.index) / self.fan_out) as u16;
        (node.level < self.root.level).then(|| Node { level: node.level + 1, index })
    }

    /// A node or a ledger's leaf, and each node from there to the root.
    pub fn above(&self, below: impl Into<Node>) -> impl Iterator<Item = Node> {
        std::iter::successors(Some(below.into()), |&node| self.parent(node))
    }

    pub fn ledgers_under(&self, node: Node) -> impl Iterator<Item = LedgerId> + use<> {
        let width = self.fan_out.pow(node.level.into());
        let first = u64::from(node.index) * width;
        (first..self.ledger_count.min(first + width)).map(|ledger| LedgerId(ledger as u16))
    }

    /// The nodes that `edge` holds: those on its ledgers' paths to the root, and their siblings.
    pub fn held(&self, edge: EdgeId) -> BTreeSet<Node> {
        self.paths(edge).flat_map(|node| self.children(node)).chain([self.root]).collect()
    }

    pub fn keeps_any(&self, edge: EdgeId) -> bool {
        self.paths(edge).next().is_some()
    }

    pub fn holds(&self, edge: EdgeId, node: Node) -> bool {
        self.parent(node).is_none_or(|parent| self.paths(edge).any(|above| above == parent))
    }

    /// The lowest node that `edge` holds, at or above a ledger or a node.
    pub fn nearest(&self, edge: EdgeId, below: impl Into<Node>) -> Node {
        self.above(below).find(|&node| self.holds(edge, node)).unwrap_or(self.root())
    }

    /// The nodes that `edge` holds but can only hear about.
    pub fn siblings(&self, edge: EdgeId) -> impl Iterator<Item = Node> {
        self.held(edge).into_iter().filter(move |&node| !self.paths(edge).any(|own| own == node))
    }

    fn paths(&self, edge: EdgeId) -> impl Iterator<Item = Node> {
        let ledgers = self.kept.get(usize::from(edge.0)).into_iter().flatten();
        ledgers.flat_map(|&ledger| self.above(ledger))
    }

    pub fn children(&self, node: Node) -> impl Iterator<Item = Node> {
        let first = u64::from(node.index) * self.fan_out;
        node.level.checked_sub(1).into_iter().flat_map(move |level| {
            let count = self.ledger_count.div_ceil(self.fan_out.pow(level.into()));
            (first..count.min(first + self.fan_out)).map(move |i| Node { level, index: i as u16 })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edges_ledgers_and_siblings_cover_every_ledger_once() {
        for edges in [1, 2, 5, 22, 30, 300, 1000] {
            let layout = Layout::for_edges(edges);
            let shape = Shape::new(&layout, 7);
            for edge in layout.edges() {
                let heard = shape.siblings(edge).flat_map(|node| shape.ledgers_under(node));
                let mut ledgers: Vec<_> = heard.chain(layout.ledgers_of(edge)).collect();
                ledgers.sort();
                assert_eq!(ledgers, Vec::from_iter(layout.ledgers()));
                assert!(shape.siblings(edge).count() <= 18);
            }
        }
    }
}
