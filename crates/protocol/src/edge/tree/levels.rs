//! How a safe write to a set, flag, maximum or minimum reaches its side of a split, when no keeper has it.
//!
//! No ledger's total has such a write, so no report brings it. But its level merges by max, and can double
//! or hide nothing. So the edge whose [overlay](super::overlay) has it floods it, a hop in each round,
//! and each receiver raises its root. It repeats a few in each round, for the edges that have missed them.
//!
//! Cost: nothing while the overlay has no safe level. Then each level a few times on each link.

use std::collections::BTreeMap;

use driftwood_flow::Combine;

use super::{ClosedSlots, Entries, Slot, Tree};
use crate::{
    Storage,
    edge::{Io, message::Message},
};

const MESSAGE_LEVELS_MAX: usize = 512;
const ROUND_LEVELS_MAX: usize = 8192;
const REPEATED_LEVELS_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Flood {
    /// The cells to send in the next round, and over how many more links.
    hops: BTreeMap<Slot, u8>,
    repeat_from: Slot,
}

impl Flood {
    pub fn forget(&mut self, closed: &ClosedSlots) {
        self.hops.retain(|&slot, _| !closed.contains(slot));
    }
}

impl Tree {
    /// To a keeper, through the tree, within the last ledger, and to an edge that keeps none.
    fn hops_max(&self) -> u8 {
        self.shape.root().level() + 3
    }

    pub(super) fn flood_level(&mut self, slot: Slot) {
        self.flood.hops.insert(slot, self.hops_max());
    }

    /// Call it once a round.
    pub fn send_levels(&mut self, io: &mut Io) {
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
            let level =
                |&(_, slot): &(_, Slot)| (slot, self.safe_level(slot).max(self.total_at(slot)));
            let levels = cells.iter().map(level).collect();
            let (hops, levels) = (cells[0].0 - 1, self.cells.entries_of(levels));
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
        let hops = hops.min(self.hops_max());
        for &(slot, _) in levels.iter().filter(|_| hops > 0) {
            let planned = self.flood.hops.entry(slot).or_default();
            *planned = hops.max(*planned);
        }
        let levels = self.cells.entries_of(levels);
        self.hear(&[(self.shape.root(), levels)], disk);
    }
}
