//! Other designs for gossip, for measuring only. `DRIFTWOOD_GOSSIP` chooses one:
//! `waves` (no rises), `rises` (no waves), or `root` (the root comes down, and siblings every 15 s).
//!
//! In `root`, the first edge under a node gathers its children in every round, and sends each child's
//! first edge all that lies outside that child. The root itself would pass for an orphaned total.
//! That sum is neither stored nor dated here, and has no evidence.

use super::{Entries, Node, Slot, Tree};
use crate::EdgeId;

pub(super) fn is(design: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("DRIFTWOOD_GOSSIP").unwrap_or_default());
    *CHOSEN == design
}

/// Whether `me` is the first edge under its node of `level`.
pub(super) fn is_first(me: EdgeId, level: u8) -> bool {
    u32::from(me.0).is_multiple_of(3 * 7_u32.pow(level.into()))
}

impl Tree {
    pub(super) fn outside(&mut self, node: Node) -> Entries {
        let (root, inside) = (&self.nodes[self.nodes.len() - 1], &self.nodes[self.places[&node]]);
        self.cells.entries(|slot| root.values.get(slot) - inside.values.get(slot))
    }

    pub(super) fn own_leaf(&self) -> Node {
        self.node_at(self.leaves[0])
    }

    pub(super) fn hear_outside(&mut self, node: Node, outside: &Entries) {
        let mut slots: Vec<Slot> = Vec::new();
        let inside = &self.nodes[self.places[&node]].values;
        for (slot, outside) in self.cells.resolve(outside) {
            let own: u64 = self.leaves.iter().map(|&it| self.nodes[it].values.get(slot)).sum();
            let others = (outside + inside.get(slot)).saturating_sub(own);
            self.floor.set(slot, others.max(self.floor.get(slot)));
            slots.push(slot);
        }
        self.saving.is_floor_ahead = true;
        self.meet_floor(&slots);
    }
}
