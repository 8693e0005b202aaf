//! The adds of recent writes that have edits too, so that concurrent ones show whole.
//!
//! Two peers may each have one such write, with a total that counts it. Edits merge by union and totals by max,
//! so their receiver would show both edits and one add. Therefore each add travels with a *prior*, as in a
//! [token](super::read_token::Adds): to the keepers in its batch, and on in each answer that has its edit.
//! Until the totals have caught up, the overlay shows the least prior and all the amounts.
//!
//! Invariant: an add is counted here once, and only while its edit shows. To forget one only lowers a bound.
//! Cost: about 100 bytes for each such add, for five seconds. Only the batch stores the priors.

use std::collections::BTreeMap;

use driftwood_lattice::{Dot, DotSet};
use serde::{Deserialize, Serialize};

use super::{
    Io, State,
    edits::{Enclosure, remake_batch},
    own_adds::Bounds,
    read_token::sum_of_adds,
    tree::{Scope, Tree},
    tuning::{AGE_MAX_MS, ROUND_MS},
};
use crate::{Cell, Update};

/// A total that lacks an add for longer is from across a split.
const KEPT_ROUNDS: u64 = AGE_MAX_MS / ROUND_MS + 1;
const ADDS_MAX: usize = 1 << 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PairedAdd {
    /// The first dot of its write's edit.
    pub edit: Dot,
    pub cell: Cell,
    /// A total from before the write was stamped, whose own writes were on three disks.
    pub prior: u64,
    pub amount: u64,
}

#[derive(Default)]
pub(super) struct PairedAdds {
    by_cell: BTreeMap<Cell, BTreeMap<Dot, Kept>>,
    count: usize,
    /// The adds that no bound has counted yet.
    unshown: Vec<(Dot, Cell)>,
}

struct Kept {
    prior: u64,
    amount: u64,
    rounds: u64,
}

impl PairedAdds {
    pub fn note(&mut self, adds: impl IntoIterator<Item = PairedAdd>) {
        for PairedAdd { edit, cell, prior, amount } in adds.into_iter().take(ADDS_MAX - self.count)
        {
            let kept = self.by_cell.entry(cell.clone()).or_default();
            if kept.insert(edit, Kept { prior, amount, rounds: 0 }).is_none() {
                self.count += 1;
                self.unshown.push((edit, cell));
            }
        }
    }

    /// Notes those of a batch that is about to be counted. No prior brings more than reads see.
    pub fn note_enclosed(&mut self, enclosure: &Enclosure, tree: &Tree) {
        for it in enclosure.edits.iter().filter(|it| !it.priors.is_empty()) {
            let updates = remake_batch(&it.bytes).ok().flatten().and_then(|it| it.updates().ok());
            let Some((edit, updates)) = it.dots.iter().next().zip(updates) else { continue };
            let mut amounts = BTreeMap::<Cell, u64>::new();
            for Update { cell, amount } in updates.unpack() {
                let sum = amounts.entry(cell).or_default();
                *sum = sum.saturating_add(amount);
            }
            self.note(amounts.into_iter().filter_map(|(cell, amount)| {
                let prior = tree.total(&cell).min(*it.priors.get(&cell)?);
                Some(PairedAdd { edit, cell, prior, amount })
            }));
        }
    }

    /// Those of the edits with these `dots`.
    pub fn among(&self, dots: &DotSet) -> Vec<PairedAdd> {
        let all = self.by_cell.iter().flat_map(|(cell, it)| it.iter().map(move |it| (cell, it)));
        let wanted = all.filter(|(_, (edit, _))| dots.contains(**edit));
        let add = |(cell, (&edit, &Kept { prior, amount, .. })): (&Cell, (&Dot, &Kept))| {
            PairedAdd { edit, cell: cell.clone(), prior, amount }
        };
        wanted.map(add).collect()
    }

    pub fn on_round(&mut self) {
        self.by_cell.retain(|_, adds| {
            adds.values_mut().for_each(|it| it.rounds += 1);
            adds.retain(|_, it| it.rounds <= KEPT_ROUNDS);
            !adds.is_empty()
        });
        self.count = self.by_cell.values().map(BTreeMap::len).sum();
        let is_kept = |edit, cell| self.by_cell.get(cell).is_some_and(|it| it.contains_key(edit));
        self.unshown = self.unshown.iter().filter(|it| is_kept(&it.0, &it.1)).cloned().collect();
    }

    /// Has reads see the adds of the edits that have come since the last turn.
    pub fn show(state: &mut State, io: &mut Io) {
        let State { paired, edits, ledgers, tree, own_adds, views, .. } = state;
        let (seen, mut sums) = (edits.seen(), BTreeMap::new());
        for (_, cell) in paired.unshown.extract_if(.., |(edit, _)| seen.contains(*edit)) {
            let Some(slot) = tree.cells.find(&cell) else { continue };
            sums.entry(slot).or_insert_with(|| {
                let shown = paired.by_cell[&cell].iter().filter(|(edit, _)| seen.contains(**edit));
                sum_of_adds(shown.map(|(_, it)| [it.prior, it.amount]).collect()).unwrap_or(0)
            });
        }
        sums.retain(|&slot, sum| tree.shown_at(slot) < *sum);
        if !sums.is_empty() {
            // The books may have counted them already.
            ledgers.show_to_reader(&Vec::from_iter(sums.keys().copied()), tree);
            let totals = vec![(Scope::All, tree.cells.entries_of(sums.into_iter().collect()))];
            own_adds.hear(&Bounds { totals, future_ledger: None }, ledgers, tree, io);
            views.refresh_for_reader();
        }
    }
}
