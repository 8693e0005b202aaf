//! Taking the cells of [closed days](crate::edge::days) out of the tree, in memory and on disk.
//!
//! Their slots go to the next new cells, so the vectors stop growing.

use driftwood_flow::Date;

use super::{Entries, Node, Slot, Tree, Vector};
use crate::{Storage, storage::Space, stored};

/// The slots that have just lost their cells.
pub(in crate::edge) struct ClosedSlots {
    /// In order.
    pub(super) slots: Vec<Slot>,
    pub(super) discarding: Slot,
}

impl ClosedSlots {
    pub fn contains(&self, slot: Slot) -> bool {
        self.slots.binary_search(&slot).is_ok()
    }

    /// Points each closed one of `slots` where an update to a closed day now goes.
    pub fn redirect(&self, slots: &mut [Slot]) {
        slots
            .iter_mut()
            .filter(|slot| self.contains(**slot))
            .for_each(|slot| *slot = self.discarding);
    }

    pub fn clear<T: Copy + Default>(&self, vector: &mut Vector<T>) {
        let len = vector.as_slice().len() as Slot;
        self.slots
            .iter()
            .take_while(|&&slot| slot < len)
            .for_each(|&slot| *vector.entry(slot) = T::default());
    }
}

impl Tree {
    /// Follows the date that the cluster has `agreed` on. `None` if that closes no cell that it has.
    pub fn close_days(
        &mut self,
        agreed: Option<Date>,
        disk: &mut dyn Storage,
    ) -> Option<ClosedSlots> {
        self.cells.set_date(agreed);
        self.overlay.forget_closed(&self.cells, disk);
        let closed = self.cells.free_closed()?;
        let sum: u128 = closed.slots.iter().map(|&slot| u128::from(self.total_at(slot))).sum();
        (self.sum, self.closed_sum) = (self.sum - sum, self.closed_sum + sum);
        self.changes += 1;
        self.nodes.iter_mut().for_each(|node| node.forget(&closed));
        self.floor.forget(&closed);
        self.flood.forget(&closed);
        self.filter_stored(disk);
        self.empty_log(disk);
        Some(closed)
    }

    /// What closed days have taken off the [sum](Self::sum) in this run.
    pub fn closed_sum(&self) -> u128 {
        self.closed_sum
    }

    /// Rewrites each node's record from itself. In memory, an own node also has what its books have
    /// counted, which must not come back as something that was heard.
    fn filter_stored(&mut self, disk: &mut dyn Storage) {
        let mut records = Vec::new();
        stored::read_each(&Space::Tree.key(&[]), "totals", disk, |_, record| {
            stored::decode::<(Node, Entries)>(record).ok().map(|it| records.push(it))
        });
        for (node, entries) in records {
            let open = self.cells.resolve(&entries).filter(|&(_, total)| total > 0).collect();
            Self::store(node, &self.cells.entries_of(open), disk);
        }
    }
}
