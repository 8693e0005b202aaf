//! How a safe write to a set, flag, maximum or minimum reaches its side of a split, when no keeper has it.
//!
//! No ledger's total has such a write, so no report brings it. But its level merges by max, and can double
//! or hide nothing. So the edge whose [overlay](super::overlay) has it floods it, a hop in each round,
//! and each receiver raises its root. It repeats a few in each round, for the edges that have missed them.
//! An edge whose link comes back is sent all of them, and is not current until then.
//!
//! Cost: nothing while the overlay has no safe level. Then each level a few times on each link.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::Combine;

use super::{ClosedSlots, Entries, Node, Slot, Tree};
use crate::{
    EdgeId, Storage,
    edge::{Io, message::Message},
};

const MESSAGE_LEVELS_MAX: usize = 512;
const ROUND_LEVELS_MAX: usize = 8192;
const REPEATED_LEVELS_MAX: usize = 256;
/// After so many rounds without a level, no overlay has any: the ledgers' totals have them all.
const IDLE_ROUNDS_MAX: u32 = 16;

#[derive(Default)]
pub(super) struct Flood {
    /// The cells to send in the next round, and over how many more links.
    hops: BTreeMap<Slot, u8>,
    repeat_from: Slot,
    /// The cells that it has sent or heard, since the flood began.
    known: BTreeSet<Slot>,
    idle_rounds: u32,
    /// For each edge whose link has come back, the first of those that it has not been sent.
    owed: BTreeMap<EdgeId, Slot>,
}

impl Flood {
    pub fn forget(&mut self, closed: &ClosedSlots) {
        self.hops.retain(|&slot, _| !closed.contains(slot));
        self.known.retain(|&slot| !closed.contains(slot));
    }
}

impl Tree {
    /// To a keeper, through the tree, within the last ledger, and to an edge that keeps none.
    fn hops_max(&self) -> u8 {
        self.shape.root().level() + 3
    }

    pub(super) fn flood_level(&mut self, slot: Slot) {
        self.flood.hops.insert(slot, self.hops_max());
        self.flood.known.insert(slot);
        self.flood.idle_rounds = 0;
    }

    /// Notes that `edge` may have missed any level.
    pub fn owe_levels(&mut self, edge: EdgeId) {
        if !self.flood.known.is_empty() {
            self.flood.owed.insert(edge, 0);
        }
    }

    pub fn owes_levels(&self, edge: EdgeId) -> bool {
        self.flood.owed.contains_key(&edge)
    }

    fn send_owed_levels(&mut self, io: &mut Io) {
        self.flood.idle_rounds = self.flood.idle_rounds.saturating_add(1);
        if self.flood.idle_rounds > IDLE_ROUNDS_MAX {
            self.flood.known.clear();
        }
        for (edge, first) in std::mem::take(&mut self.flood.owed) {
            let has_room = io.links.is_alive(edge, io.now) && !io.links.is_clogged(edge, io.now);
            let mut left = self.flood.known.range(first..).copied();
            let due =
                Vec::from_iter(left.by_ref().take(if has_room { ROUND_LEVELS_MAX } else { 0 }));
            let next = left.next().filter(|_| io.links.is_heard(edge, io.now));
            self.flood.owed.extend(next.map(|next| (edge, next)));
            for slots in due.chunks(MESSAGE_LEVELS_MAX) {
                let levels = self.levels_at(slots.iter().copied());
                io.links.send_totals(edge, Message::Levels { hops: 0, levels });
            }
        }
    }

    fn levels_at(&mut self, slots: impl Iterator<Item = Slot>) -> Entries {
        let levels = slots.map(|slot| (slot, self.safe_level(slot).max(self.total_at(slot))));
        self.cells.entries_of(levels.collect())
    }

    /// Call it once a round.
    pub fn send_levels(&mut self, io: &mut Io) {
        self.send_owed_levels(io);
        let is_due = |&slot: &Slot| self.flood.repeat_from <= slot && self.safe_level(slot) > 0;
        let repeated =
            Vec::from_iter(self.overlay.slots().filter(is_due).take(REPEATED_LEVELS_MAX));
        self.flood.repeat_from = repeated.get(REPEATED_LEVELS_MAX - 1).map_or(0, |last| last + 1);
        repeated.into_iter().for_each(|slot| self.flood_level(slot));

        let mut due = Vec::from_iter(self.flood.hops.iter().map(|(&slot, &hops)| (hops, slot)));
        // Those with few hops left are mostly echoes.
        due.sort_by(|a, b| b.cmp(a));
        due.truncate(ROUND_LEVELS_MAX);
        for cells in due.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.chunks(MESSAGE_LEVELS_MAX)) {
            cells.iter().for_each(|(_, slot)| _ = self.flood.hops.remove(slot));
            let (hops, levels) = (cells[0].0 - 1, self.levels_at(cells.iter().map(|it| it.1)));
            for edge in Vec::from_iter(io.links.alive(io.now)) {
                if !io.links.is_clogged(edge, io.now) {
                    io.links.send_totals(edge, Message::Levels { hops, levels: levels.clone() });
                }
            }
        }
    }

    /// Shows `levels`, and passes them on over so many `hops`.
    pub fn hear_levels(&mut self, hops: u8, levels: &Entries, disk: &mut dyn Storage) {
        let mut levels = Vec::from_iter(self.cells.resolve(levels));
        levels.retain(|&(slot, _)| self.cells.combine(slot) == Combine::Max);
        self.flood.known.extend(levels.iter().map(|&(slot, _)| slot));
        if hops > 0 {
            self.flood.idle_rounds = 0;
        }
        let hops = hops.min(self.hops_max());
        for &(slot, _) in levels.iter().filter(|_| hops > 0) {
            let planned = self.flood.hops.entry(slot).or_default();
            *planned = hops.max(*planned);
        }
        levels.retain(|&(slot, level)| level > self.total_at(slot));
        if self.raise(self.nodes.len() - 1, levels.iter().copied()) {
            self.touched.clear();
            let risen = BTreeMap::from_iter(levels.iter().map(|it| (it.0, self.total_at(it.0))));
            let risen = self.cells.entries_of(risen.into_iter().collect());
            self.log(&[(self.shape.root(), risen)], disk);
        }
    }

    /// The levels that only the root has. Each new log begins with them, since the root is not stored for their sake.
    pub(super) fn heard_levels(&mut self) -> Option<(Node, Entries)> {
        let root = self.nodes.last()?;
        let is_heard = |&(slot, level): &(Slot, u64)| {
            level > root.sums.get(slot) && self.cells.combine(slot) == Combine::Max
        };
        let levels = Vec::from_iter(root.values.iter().filter(is_heard));
        (!levels.is_empty()).then(|| (self.shape.root(), self.cells.entries_of(levels)))
    }
}
