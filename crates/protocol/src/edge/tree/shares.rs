//! The shares that a total of several ledgers is made of, which travel with it.
//!
//! Such a total can overtake the reports of its parts, as with a read token. If the network then splits,
//! those reports never come, and what this side's ledgers count would only fill up the total. So a
//! message has its sender's totals of every node under its own. The receiver merges those of the nodes
//! that it holds. It remembers the others, adds them up, and passes them on.
//!
//! Invariant: a share is a total that has passed the barrier, like any other. So it can double nothing.
//!
//! Cost: up to 24 MB of memory, and a place in the [log](super::saving). To hold every share would be to
//! hold a vector for each ledger, which the tree is there to avoid. So a long message has only those of the
//! cells that have lately risen, since the reports of the others have arrived. And those have a quota.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::Combine;

use super::{ClosedSlots, Entries, Evidence, Node, Slot, SlotSet, Tree};
use crate::{Millis, Storage};

/// A message within both of these is short. A comparison of whole vectors has a share for each cell and ledger.
const MESSAGE_CELLS_MAX: usize = 256;
const MESSAGE_SHARES_MAX: usize = 1024;
/// The shares that long messages may have at once, and how many more in each millisecond.
const QUOTA: usize = 1 << 17;
const QUOTA_PER_MS: usize = 4;
/// A rise counts as recent for between one and two of these.
const RECENT_MS: Millis = 8000;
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
    newer: Generation,
    older: Generation,
    /// Where the root has risen in the present period, and in the one before.
    pub risen: SlotSet,
    risen_before: SlotSet,
    period_ends_at: Millis,
    /// When the quota will be whole again.
    repaid_at: Millis,
}

type ByNode = BTreeMap<Node, Vec<(Slot, u64)>>;

/// Shares, to be found by cell or by node. In a split every question asks for a node's, so neither may take a pass over all.
#[derive(Default)]
struct Generation {
    /// Each list is in the order of its nodes.
    by_slot: BTreeMap<Slot, Vec<(Node, u64)>>,
    /// Where each node has a share, or once had.
    slots: BTreeMap<Node, Vec<Slot>>,
    inserted: usize,
}

impl Generation {
    fn remove(&mut self, slot: Slot, node: Node) -> Option<u64> {
        let shares = self.by_slot.get_mut(&slot)?;
        Some(shares.remove(place_of(node, shares).ok()?).1)
    }

    fn of(&self, node: Node) -> impl Iterator<Item = (Slot, u64)> {
        self.slots.get(&node).into_iter().flatten().filter_map(move |&slot| {
            let shares = self.by_slot.get(&slot)?;
            Some((slot, shares[place_of(node, shares).ok()?].1))
        })
    }
}

fn place_of(node: Node, shares: &[(Node, u64)]) -> Result<usize, usize> {
    shares.binary_search_by_key(&node, |it| it.0)
}

impl Shares {
    pub fn forget(&mut self, closed: &ClosedSlots) {
        for shares in [&mut self.newer, &mut self.older] {
            shares.by_slot.retain(|&slot, _| !closed.contains(slot));
        }
    }

    /// Says whether the share has risen.
    fn raise(&mut self, slot: Slot, node: Node, total: u64) -> bool {
        if self.newer.inserted == KEPT_MAX {
            self.older = std::mem::take(&mut self.newer);
        }
        let Generation { by_slot, slots, inserted } = &mut self.newer;
        let shares = by_slot.entry(slot).or_insert_with(|| Vec::with_capacity(1));
        let place = place_of(node, shares).unwrap_or_else(|place| {
            shares.insert(place, (node, self.older.remove(slot, node).unwrap_or(0)));
            slots.entry(node).or_default().push(slot);
            *inserted += 1;
            place
        });
        let share = &mut shares[place].1;
        std::mem::replace(share, total.max(*share)) < total
    }

    fn at(&self, slot: Slot) -> impl Iterator<Item = (Node, u64)> {
        [&self.newer, &self.older]
            .map(|it| it.by_slot.get(&slot))
            .into_iter()
            .flatten()
            .flatten()
            .copied()
    }

    fn of(&self, node: Node) -> Vec<(Slot, u64)> {
        self.newer.of(node).chain(self.older.of(node)).collect()
    }
}

impl Tree {
    /// Call it in each turn, before anything is [explained](Self::explain).
    pub fn age_rises(&mut self, now: Millis) {
        let Shares { risen, risen_before, period_ends_at, .. } = &mut self.shares;
        if *period_ends_at <= now {
            (*risen_before, *period_ends_at) = (std::mem::take(risen), now + RECENT_MS);
        }
    }

    /// What must go with a message that has these `totals`.
    pub fn explain(
        &mut self,
        totals: &[(Node, &Entries)],
        is_report: bool,
        now: Millis,
    ) -> Explanation {
        let mut sums = totals.iter().filter(|(node, _)| node.level() > 0);
        let is_short = sums.all(|(_, entries)| entries.capacity() <= MESSAGE_CELLS_MAX);
        let shares = is_short.then(|| self.shares_of(totals, false, MESSAGE_SHARES_MAX)).flatten();
        let shares =
            shares.or_else(|| self.recent_shares_of(totals, is_report, now)).unwrap_or_default();
        Explanation {
            evidence: self.evidence_for(totals.iter().copied()),
            shares: self.pack(shares),
        }
    }

    /// The shares of a long message, unless they exceed what is left of the quota.
    fn recent_shares_of(
        &mut self,
        totals: &[(Node, &Entries)],
        is_report: bool,
        now: Millis,
    ) -> Option<ByNode> {
        let Shares { risen, risen_before, repaid_at, .. } = &self.shares;
        // The reports of a total's parts leave at about the same time as its own. Other messages overtake them.
        let quota = if is_report { QUOTA / 8 } else { QUOTA };
        let left = quota.saturating_sub(repaid_at.saturating_sub(now) as usize * QUOTA_PER_MS);
        if [risen, risen_before].iter().any(|it| it.len_up_to(left) >= left) {
            return None;
        }
        let shares = self.shares_of(totals, true, left);
        // To look in vain costs as much, and so does a pass over many cells that have not risen.
        let found = shares.as_ref().map_or(left, |it| it.values().map(Vec::len).sum());
        let passed: usize = totals.iter().map(|(_, entries)| entries.capacity()).sum();
        let cost_ms = (found + passed / 64) / QUOTA_PER_MS;
        self.shares.repaid_at = self.shares.repaid_at.max(now) + cost_ms as Millis;
        shares
    }

    /// `None` if there are more than `most`.
    fn shares_of(
        &mut self,
        totals: &[(Node, &Entries)],
        only_recent: bool,
        most: usize,
    ) -> Option<ByNode> {
        let mut shares = BTreeMap::new();
        for &(above, entries) in totals.iter().filter(|(node, _)| node.level() > 0) {
            let is_sent = |node: &Node| totals.iter().any(|it| it.0 == *node);
            let held = Vec::from_iter(self.held_under(above).filter(|it| !is_sent(it)));
            for (slot, _) in self.cells.resolve(entries) {
                let Shares { risen, risen_before, .. } = &self.shares;
                if only_recent && !risen.contains(slot) && !risen_before.contains(slot) {
                    continue;
                }
                // A maximum hides nothing. And a contested share would be passed on without its evidence.
                if self.cells.combine(slot) != Combine::Sum || self.has_contest_at(slot) {
                    continue;
                }
                let held = held.iter().map(|&node| (node, self.total_of(node, slot)));
                let heard = self.shares.at(slot).filter(|it| self.shape.is_under(it.0, above));
                let known = held.chain(heard).filter(|&(_, total)| total > 0);
                shares.extend(known.map(|(node, total)| ((node, slot), total)));
                if shares.len() > most {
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
        let mut news = Vec::new();
        for (node, entries) in shares {
            match self.places.get(&node) {
                // What its own ledgers have counted, it learns from their batches.
                Some(&place) if self.nodes[place].is_own => {}
                Some(_) => siblings.push((node, entries)),
                None if self.shape.is_under(node, self.shape.root()) => {
                    let mut has_risen = false;
                    for (slot, total) in self.cells.resolve(&entries) {
                        has_risen |= self.shares.raise(slot, node, total);
                        slots.insert(slot);
                    }
                    news.extend(has_risen.then_some((node, entries)));
                }
                None => {}
            }
        }
        if !news.is_empty() {
            self.log(&news, disk);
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

    /// Takes back shares from the disk.
    pub(super) fn load_shares(&mut self, node: Node, entries: &Entries) {
        for (slot, total) in self.cells.resolve(entries).filter(|it| it.1 > 0) {
            self.shares.raise(slot, node, total);
        }
    }

    /// All that it remembers.
    pub(super) fn all_shares(&mut self) -> Vec<(Node, Entries)> {
        let nodes = self.shares.older.slots.keys().chain(self.shares.newer.slots.keys());
        let mut by_node = ByNode::from_iter(nodes.map(|&node| (node, self.shares.of(node))));
        // A node may have come to be held since, and the log would then be merged into it.
        by_node.retain(|node, shares| !shares.is_empty() && !self.places.contains_key(node));
        self.pack(by_node)
    }

    /// What it remembers of a node that it does not hold.
    pub(super) fn remembered(&mut self, node: Node) -> Entries {
        self.cells.entries_of(self.shares.of(node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LedgerId;

    #[test]
    fn a_share_is_found_once_by_its_node_and_by_its_cell_in_either_generation() {
        let [quiet, busy] = [0, 1].map(|it| Node::from(LedgerId(it)));
        let mut shares = Shares::default();
        assert!(shares.raise(1, quiet, 5) && shares.raise(2, quiet, 6));
        (0..KEPT_MAX as Slot).for_each(|slot| _ = shares.raise(slot, busy, 1));
        assert!(!shares.raise(1, quiet, 4));
        assert_eq!(shares.of(quiet), [(1, 5), (2, 6)]);
        assert_eq!(Vec::from_iter(shares.at(1)), [(quiet, 5), (busy, 1)]);
    }
}
