//! Totals that have outlived their batches.
//!
//! If both disks of a safe batch are lost after its totals were published, those totals stand above
//! what is counted. Totals merge by max, so that orphaned amount hides as many later updates. A
//! device that adds such an update to its bound is then above the edges, long after the loss began
//! a new epoch. So an edge that has recovered watches the orphaned amount, and begins another epoch
//! whenever it shrinks.
//!
//! An orphaned amount that it hears of later may only have overtaken its batch. Its keepers
//! [find out](super::ledger::Ledgers::watch_orphans), and then begin the epochs.
//!
//! Cost: one pass over the totals after a recovery, then one over the orphaned amount.

use driftwood_flow::Combine;

use super::{
    ledger::Ledgers,
    tree::{ClosedSlots, Slot, Tree},
};

#[derive(Default)]
pub(super) struct OrphanWatch {
    /// The least that each total has stood above what is counted. `None` until it has been measured.
    amounts: Option<Vec<(Slot, u64)>>,
    has_recovered: bool,
}

impl OrphanWatch {
    pub fn forget(&mut self, closed: &ClosedSlots) {
        self.amounts.iter_mut().for_each(|all| all.retain(|&(slot, _)| !closed.contains(slot)));
    }

    /// Says whether updates may have been hidden since the last call.
    pub fn poll(&mut self, catching_up: bool, ledgers: &Ledgers, tree: &Tree) -> bool {
        if catching_up || ledgers.awaits_mates() {
            *self = Self { amounts: None, has_recovered: true };
            return false;
        }
        let orphan_watch = |slot| {
            let counted = tree.heard_total(slot).saturating_add(ledgers.shown_total(slot));
            tree.total_at(slot).saturating_sub(counted)
        };
        let Some(amounts) = &mut self.amounts else {
            let slots =
                (0..tree.cells.len() as Slot).filter(|&it| tree.cells.combine(it) == Combine::Sum);
            let amounts =
                slots.map(|slot| (slot, orphan_watch(slot))).filter(|&(_, amount)| amount > 0);
            self.amounts = Some(amounts.collect());
            // Nobody was watching what was counted during the recovery.
            return self.has_recovered && !tree.is_empty();
        };
        let mut has_shrunk = false;
        amounts.retain_mut(|(slot, amount)| {
            let left = orphan_watch(*slot).min(*amount);
            has_shrunk |= std::mem::replace(amount, left) > left;
            left > 0
        });
        has_shrunk
    }
}
