//! The tree on disk: the floor at every change, and the nodes themselves at leisure.
//!
//! Invariant: the root that the disk gives is at least the one in memory, at every commit. What an
//! edge's own ledgers count is on disk already, so the floor nearly always covers the rest.
//! The siblings are stored only so that a ledger's totals outlive all its disks.

use driftwood_flow::Combine;

use super::{Node, Slot, Tree};
use crate::{OpenError, Storage, Tuning, storage::Space, stored};

/// How far the leisurely saving has come.
#[derive(Default)]
pub(super) struct Saving {
    /// What a round may write of the siblings, on average.
    round_bytes: usize,
    next_place: usize,
    owed_bytes: usize,
    /// The root has come to stand above the floor and this edge's ledgers together.
    is_root_due: bool,
    /// The floor may be above the siblings, as it is after a start until they are heard again.
    is_floor_ahead: bool,
}

impl Saving {
    /// With the shipped sizes, an edge among 1,000 stores each sibling about every 90 s of a storm.
    pub fn new(tuning: Tuning) -> Self {
        Self { round_bytes: tuning.log_bytes.div_ceil(128), ..Self::default() }
    }
}

impl Tree {
    pub(super) fn load(&mut self, disk: &mut dyn Storage) -> Result<(), OpenError> {
        let mut result = Ok(());
        disk.scan(&Space::Tree.key(&[]), &mut |_, record| match stored::decode(record) {
            Ok((node, entries)) => {
                if let Some(&place) = self.places.get(&node) {
                    self.merge(place, &entries);
                    (self.nodes[place].is_stored, self.nodes[place].is_unsaved) = (true, false);
                }
            }
            Err(_) => result = Err(OpenError::Damaged("totals")),
        });
        self.touched.take();
        let slots = Vec::from_iter(0..self.cells.len() as Slot);
        self.climb(&slots);
        self.saving.is_floor_ahead =
            slots.iter().any(|&s| self.floor.values.get(s) > self.others(s));
        self.meet_floor(&slots);
        self.saving.is_root_due = false;
        result
    }

    /// Stores what it takes for the root at `slots` to outlive a restart.
    pub(super) fn raise_floor(&mut self, slots: &[Slot], disk: &mut dyn Storage) {
        let others = Vec::from_iter(slots.iter().map(|&slot| self.others(slot)));
        self.floor.raise(slots.iter().copied().zip(others), &mut self.cells, disk);
        self.meet_floor(slots);
    }

    /// Whether counting alone can part the root from the floor and the ledgers.
    pub(super) fn may_leave_floor(&self) -> bool {
        self.saving.is_floor_ahead || self.leaves.len() > 1
    }

    /// Raises the root to what the disk would give, and notes if it is above that.
    pub(super) fn meet_floor(&mut self, slots: &[Slot]) {
        let mut higher = Vec::new();
        for &slot in slots {
            let own = self.leaves.iter().map(|&leaf| self.nodes[leaf].values.get(slot));
            let combine = self.cells.combine(slot);
            let stored = own.fold(self.floor.values.get(slot), |sum, own| combine.apply(sum, own));
            self.saving.is_root_due |= self.total_at(slot) > stored;
            if stored > self.total_at(slot) {
                higher.push((slot, stored));
            }
        }
        self.raise(self.nodes.len() - 1, higher.into_iter(), |_| {});
    }

    /// What the children of one of this edge's own nodes come to, for a sum. The node may be above that.
    pub fn sum_under(&self, node: Node, slot: Slot) -> u64 {
        let sum = self.nodes[self.places[&node]].sums.get(slot);
        if node != self.shape.root() {
            return sum;
        }
        let own = self.leaves.iter().map(|&leaf| self.nodes[leaf].values.get(slot));
        sum.max(own.fold(self.floor.values.get(slot), u64::saturating_add))
    }

    /// What the ledgers that this edge does not keep are known to have counted.
    pub fn heard_total(&self, slot: Slot) -> u64 {
        self.others(slot).max(self.floor.values.get(slot))
    }

    /// What the siblings come to.
    #[inline]
    fn others(&self, slot: Slot) -> u64 {
        if self.cells.combine(slot) == Combine::Max {
            let siblings = self.nodes.iter().filter(|node| !node.is_own);
            let totals = siblings.flat_map(|node| [&node.values, &node.carried.values]);
            return totals.map(|it| it.get(slot)).max().unwrap_or(0);
        }
        // Each own node below the root is in its parent's sums, and is taken out again.
        let (mut sums, mut own) = (0_u128, 0_u128);
        for totals in self.path.iter().chain(&self.leaves).map(|&place| &self.nodes[place]) {
            sums += u128::from(totals.sums.get(slot));
            own += u128::from(totals.parent.map_or(0, |_| totals.values.get(slot)));
        }
        Combine::Sum.apply(0, sums.saturating_sub(own).try_into().unwrap_or(u64::MAX))
    }

    /// Must end each transaction in which totals were counted or heard.
    pub fn save_root_if_due(&mut self, disk: &mut dyn Storage) {
        let root = self.nodes.len() - 1;
        if std::mem::take(&mut self.saving.is_root_due) && self.nodes[root].is_unsaved {
            self.save_node(root, disk);
        }
    }

    /// Stores a round's share of the siblings that have changed.
    pub fn save_some(&mut self, disk: &mut dyn Storage) {
        self.saving.owed_bytes = self.saving.owed_bytes.saturating_sub(self.saving.round_bytes);
        for _ in 0..self.nodes.len() {
            if self.saving.owed_bytes >= self.saving.round_bytes {
                break;
            }
            let place = self.saving.next_place % self.nodes.len();
            self.saving.next_place = place + 1;
            if self.nodes[place].is_unsaved && !self.nodes[place].is_own {
                self.saving.owed_bytes += self.save_node(place, disk);
            }
        }
    }

    /// Takes all that was heard off `disk`.
    pub fn erase(disk: &mut dyn Storage) {
        [Space::Tree, Space::Floor].iter().for_each(|space| disk.delete_prefix(&space.key(&[])));
    }

    /// Stores every node, in place of all that was stored.
    pub fn save(&mut self, disk: &mut dyn Storage) {
        disk.delete_prefix(&Space::Tree.key(&[]));
        (0..self.nodes.len()).for_each(|place| _ = self.save_node(place, disk));
    }

    /// Returns how many bytes that took.
    pub(super) fn save_node(&mut self, place: usize, disk: &mut dyn Storage) -> usize {
        let node: Node = *self.places.keys().nth(place).expect("each place has a node");
        let totals = &mut self.nodes[place];
        totals.values.warm(usize::MAX);
        let entries = self.cells.entries(|slot| totals.values.get(slot));
        let record = stored::encode(&(node, &entries));
        disk.put(&Space::Tree.key(&[&stored::encode(&node)]), &record);
        (totals.is_stored, totals.is_unsaved) = (!entries.is_empty(), false);
        record.len()
    }
}
