//! The shares that a total of several ledgers is made of, which travel with it.
//!
//! Such a total can overtake the reports of its parts, as with a read token. If the network then splits,
//! those reports never come, and what this side's ledgers count would only fill up the total. So a
//! message has its sender's totals of every node under its own. The receiver merges those of the nodes
//! that it holds. It remembers the others, adds them up, and passes them on.
//!
//! Invariant: a share is a total that has passed the barrier, like any other. So it can double nothing.
//!
//! Cost: up to 12 MB of memory, and no disk. To hold every share would be to hold a vector for each
//! ledger, which the tree is there to avoid. So a long message has none.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::Combine;

use super::{ClosedSlots, Entries, Evidence, Node, Slot, Tree};
use crate::{LedgerId, Storage};

/// A comparison of whole vectors would otherwise cost a share for each cell and ledger.
const MESSAGE_CELLS_MAX: usize = 256;
const MESSAGE_SHARES_MAX: usize = 1024;
/// An edge remembers at least this many of the latest, and at most twice as many.
const KEPT_MAX: usize = 1 << 17;

/// What goes with the totals of a message.
#[derive(Debug, Default)]
pub(in crate::edge) struct Explanation {
    /// For those that include late updates.
    pub evidence: Vec<Evidence>,
    pub shares: Vec<(Node, Entries)>,
}

/// Totals of nodes that this edge does not hold.
#[derive(Default)]
pub(super) struct Shares {
    newer: BTreeMap<(Slot, Node), u64>,
    older: BTreeMap<(Slot, Node), u64>,
}

type ByNode = BTreeMap<Node, Vec<(Slot, u64)>>;

impl Shares {
    pub fn forget(&mut self, closed: &ClosedSlots) {
        for shares in [&mut self.newer, &mut self.older] {
            shares.retain(|&(slot, _), _| !closed.contains(slot));
        }
    }

    fn raise(&mut self, slot: Slot, node: Node, total: u64) {
        if self.newer.len() == KEPT_MAX {
            self.older = std::mem::take(&mut self.newer);
        }
        let before = self.older.remove(&(slot, node)).unwrap_or(0);
        let share = self.newer.entry((slot, node)).or_insert(before);
        *share = total.max(*share);
    }

    fn at(&self, slot: Slot) -> impl Iterator<Item = (Node, u64)> {
        let from = (slot, Node::from(LedgerId(0)));
        let ranges = [&self.newer, &self.older].map(|shares| shares.range(from..));
        let shares = ranges.into_iter().flat_map(move |it| it.take_while(move |it| it.0.0 == slot));
        shares.map(|(&(_, node), &total)| (node, total))
    }
}

impl Tree {
    /// What must go with a message that has these `totals`.
    pub fn explain(&mut self, totals: &[(Node, &Entries)]) -> Explanation {
        let shares = self.shares_of(totals).unwrap_or_default();
        Explanation {
            evidence: self.evidence_for(totals.iter().copied()),
            shares: self.pack(shares),
        }
    }

    /// `None` if there are too many.
    fn shares_of(&mut self, totals: &[(Node, &Entries)]) -> Option<ByNode> {
        let mut shares = BTreeMap::new();
        for &(above, entries) in totals.iter().filter(|(node, _)| node.level() > 0) {
            if entries.capacity() > MESSAGE_CELLS_MAX {
                return None;
            }
            let is_sent = |node: &Node| totals.iter().any(|it| it.0 == *node);
            let held = Vec::from_iter(self.held_under(above).filter(|it| !is_sent(it)));
            for (slot, _) in self.cells.resolve(entries) {
                // A maximum hides nothing. And a contested share would be passed on without its evidence.
                if self.cells.combine(slot) != Combine::Sum || self.has_contest_at(slot) {
                    continue;
                }
                let held = held.iter().map(|&node| (node, self.total_of(node, slot)));
                let heard = self.shares.at(slot).filter(|it| self.shape.is_under(it.0, above));
                let known = held.chain(heard).filter(|&(_, total)| total > 0);
                shares.extend(known.map(|(node, total)| ((node, slot), total)));
                if shares.len() > MESSAGE_SHARES_MAX {
                    return None;
                }
            }
        }
        let mut by_node = ByNode::new();
        for ((node, slot), total) in shares {
            by_node.entry(node).or_default().push((slot, total));
        }
        Some(by_node)
    }

    fn pack(&mut self, totals: ByNode) -> Vec<(Node, Entries)> {
        totals.into_iter().map(|(node, totals)| (node, self.cells.entries_of(totals))).collect()
    }

    /// Takes in the `shares` that came with some totals.
    pub fn hear_shares(&mut self, shares: Vec<(Node, Entries)>, disk: &mut dyn Storage) {
        let (mut siblings, mut slots) = (Vec::new(), BTreeSet::new());
        for (node, entries) in shares {
            match self.places.get(&node) {
                // What its own ledgers have counted, it learns from their batches.
                Some(&place) if self.nodes[place].is_own => {}
                Some(_) => siblings.push((node, entries)),
                None if self.shape.is_under(node, self.shape.root()) => {
                    for (slot, total) in self.cells.resolve(&entries) {
                        self.shares.raise(slot, node, total);
                        slots.insert(slot);
                    }
                }
                None => {}
            }
        }
        let mut sums = ByNode::new();
        slots.into_iter().for_each(|slot| self.sum_shares(slot, &mut sums));
        // As a rule a sum is just the total in a report, and waits with that.
        self.pack(sums)
            .into_iter()
            .for_each(|(node, entries)| self.hear_later(node, entries, disk));
        if siblings.is_empty() {
            return;
        }
        self.hear_evidence(siblings.iter().map(|(node, entries)| (*node, entries)), &[]);
        self.hear(&siblings, disk);
    }

    /// Adds to `sums` each sibling whose remembered shares come to more than its total.
    fn sum_shares(&self, slot: Slot, sums: &mut ByNode) {
        let combine = self.cells.combine(slot);
        // For each node, its own share and the sum of its children's. Children come before their parents.
        let mut nodes =
            BTreeMap::from_iter(self.shares.at(slot).map(|(it, total)| (it, (total, 0))));
        while let Some((node, (share, of_children))) = nodes.pop_first() {
            let total = share.max(of_children);
            if self.places.contains_key(&node) {
                if total > self.total_of(node, slot) {
                    sums.entry(node).or_default().push((slot, total));
                }
            } else if let Some(parent) = self.shape.parent(node) {
                let (_, of_children) = nodes.entry(parent).or_default();
                *of_children = combine.apply(*of_children, total);
            }
        }
    }

    /// What it remembers of a node that it does not hold.
    pub(super) fn remembered(&mut self, node: Node) -> Entries {
        let all = self.shares.newer.iter().chain(&self.shares.older);
        let totals = all.filter(|(key, _)| key.1 == node).map(|(key, &total)| (key.0, total));
        self.cells.entries_of(totals.collect())
    }
}
