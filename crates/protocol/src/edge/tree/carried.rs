//! Lower bounds that come from carriers, and not from the keepers under a node.
//!
//! A sibling counts towards its parent with the greater of its totals and such a bound. So the root
//! rises, is stored, and is compared with other edges' as it always is.
//!
//! Invariant: the bound never enters the node itself. A keeper takes its ledger's node for what the
//! ledger has counted, and would think itself destroyed if that were more than its book.

use std::collections::BTreeSet;

use super::{Entries, Heard, Node, Slot, SlotSet, Tree, pass_up, vector::Counts};
use crate::{
    EdgeId, Millis, Storage,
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

#[derive(Default)]
pub(super) struct Telling {
    told_at: Millis,
    /// The links that have come up since, and are to be told every bound.
    new_links: BTreeSet<EdgeId>,
}

impl Tree {
    /// Merges the sum of some updates that are on their way to the ledgers under `node`.
    pub fn hear_carried(&mut self, node: Node, sums: &Entries, disk: &mut dyn Storage) {
        let Some(&place) = self.places.get(&node) else { return };
        if self.nodes.len() == 1 && node.level() > 0 {
            // An edge that keeps no ledger holds only the root.
            return self.merge_all(&[(place, sums.clone())], disk);
        }
        let risen = self.merge_carried(place, sums);
        if !risen.is_empty() {
            self.climb(&risen);
            self.log(&[Heard::Carried(node, sums.clone())], disk);
        }
    }

    /// Returns the slots at which that has raised a sibling's bound.
    pub(super) fn merge_carried(&mut self, place: usize, sums: &Entries) -> Vec<Slot> {
        let Some(parent) = self.nodes[place].parent.filter(|_| !self.nodes[place].is_own) else {
            return Vec::new();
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
        risen
    }

    /// Tells every link of the bounds that have risen, so that they spread through this edge's side
    /// of a partition. If a message is lost, the next rise or a comparison of roots makes up for it.
    ///
    /// Keepers that are only slow seem silent too, so bounds abound when edges can least afford them.
    /// An edge that runs late therefore tells them seldom, and each rise then goes with the later ones.
    pub fn tell_carried(&mut self, io: &mut Io) {
        if io.now < self.telling.told_at + io.links.patience_ms() {
            return;
        }
        self.telling.told_at = io.now;
        let new_links = std::mem::take(&mut self.telling.new_links);
        for (&node, &place) in &self.places {
            let totals = &mut self.nodes[place];
            let is_above = |&(slot, sum): &(Slot, u64)| sum > totals.values.get(slot);
            if !totals.carried.values.iter().any(|it| is_above(&it)) {
                totals.carried = Carried::default();
                continue;
            }
            let links = io.links.alive(io.now).filter(|&edge| self.shape.holds(edge, node));
            let links = Vec::from_iter(links);
            // What has risen since the last message waits for it, or it would be dropped.
            if links.iter().any(|&edge| io.links.is_sending(edge, Topic::Carried(node))) {
                let waiting = new_links.iter().filter(|edge| links.contains(edge));
                self.telling.new_links.extend(waiting);
                continue;
            }
            let (new, old): (Vec<_>, _) = links.into_iter().partition(|it| new_links.contains(it));
            let untold = totals.carried.untold.take();
            let risen = untold.into_iter().map(|slot| (slot, totals.carried.values.get(slot)));
            let all = totals.carried.values.iter().take_while(|_| !new.is_empty());
            let lists = [risen.filter(is_above).collect(), Vec::from_iter(all.filter(is_above))];
            for (edges, sums) in [&old, &new].into_iter().zip(lists).filter(|it| !it.1.is_empty()) {
                let sums = self.cells.entries_of(sums);
                for &edge in edges {
                    io.note("carried_bounds_told");
                    io.links.send_totals(edge, Message::Carried(node, sums.clone()));
                }
            }
        }
    }

    /// Has `edge` told every bound, because its link has come up.
    pub fn retell_carried(&mut self, edge: EdgeId) {
        self.telling.new_links.insert(edge);
    }
}
