//! Lower bounds that come from carriers, and not from the keepers under a node.
//!
//! A sibling counts towards its parent with the greater of its totals and such a bound. So the root
//! rises, is stored, and is compared with other edges' as it always is.
//!
//! Invariant: the bound never enters the node itself. A keeper takes its ledger's node for what the
//! ledger has counted, and would think itself destroyed if that were more than its book.

use super::{Entries, Node, SlotSet, Tree, pass_up, vector::Counts};
use crate::{
    Storage,
    edge::{
        Io,
        message::{Message, Topic},
    },
};

/// What the batches for one sibling are known to come to, wherever that was more than its totals.
#[derive(Default)]
pub(super) struct Carried {
    pub values: Counts,
    /// The slots that have risen since the links were last told.
    untold: SlotSet,
}

impl Tree {
    /// Merges the sum of some updates that are on their way to the ledgers under `node`.
    pub fn hear_carried(&mut self, node: Node, sums: &Entries, disk: &mut dyn Storage) {
        let Some(&place) = self.places.get(&node) else { return };
        if self.nodes.len() == 1 && node.level() > 0 {
            // An edge that keeps no ledger holds only the root.
            return self.merge_all(&[(place, sums.clone())], disk);
        }
        let Some(parent) = self.nodes[place].parent.filter(|_| !self.nodes[place].is_own) else {
            return;
        };
        let [sibling, parent] = self.nodes.get_disjoint_mut([place, parent]).expect("they differ");
        let mut risen = Vec::new();
        for (slot, sum) in self.cells.resolve(sums) {
            let before = sibling.values.get(slot).max(sibling.carried.values.get(slot));
            if sum > before {
                sibling.carried.values.set(slot, sum);
                sibling.carried.untold.insert(slot);
                pass_up(&mut parent.sums, self.cells.combine(slot), slot, before, sum);
                risen.push(slot);
            }
        }
        if !risen.is_empty() {
            self.climb(&risen);
            self.raise_floor(&risen, disk);
        }
    }

    /// Tells every link of the bounds that have risen, so that they spread through this edge's side
    /// of a partition. If a message is lost, the next rise or a comparison of roots makes up for it.
    pub fn tell_carried(&mut self, io: &mut Io) {
        for (&node, &place) in &self.places {
            // What has risen since the last message waits for it, or it would be dropped.
            if io.links.alive(io.now).any(|edge| io.links.is_sending(edge, Topic::Carried(node))) {
                continue;
            }
            let totals = &mut self.nodes[place];
            let untold = totals.carried.untold.take();
            if totals.carried.values.iter().all(|(slot, sum)| sum <= totals.values.get(slot)) {
                totals.carried = Carried::default();
            } else if !untold.is_empty() {
                let sums = untold.into_iter().map(|slot| (slot, totals.carried.values.get(slot)));
                let sums = self.cells.entries_of(sums.collect());
                let links = io.links.alive(io.now).filter(|&edge| self.shape.holds(edge, node));
                for edge in Vec::from_iter(links) {
                    io.links.send_totals(edge, Message::Carried(node, sums.clone()));
                }
            }
        }
    }

    /// Has every bound told again, because a link has come up.
    pub fn retell_carried(&mut self) {
        for Carried { values, untold } in self.nodes.iter_mut().map(|node| &mut node.carried) {
            values.iter().filter(|&(_, sum)| sum > 0).for_each(|(slot, _)| untold.insert(slot));
        }
    }
}
