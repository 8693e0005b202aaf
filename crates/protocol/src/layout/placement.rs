//! Choosing keepers: in different failure domains first, and then evenly loaded.
//!
//! A seat moves only if that is strictly better, so a change leaves most of the cluster alone.
//! Cost: seats times edges, for each of a few passes.

use super::{EdgeId, Layout, Stage};

/// The keepers that each ledger should have, with a ledger for every three edges that serve.
pub(super) fn place(layout: &Layout) -> Vec<Vec<EdgeId>> {
    let is_serving = |&edge: &EdgeId| layout.stage(edge) == Some(Stage::Serving);
    let serving = Vec::from_iter(layout.edges().filter(is_serving));
    let size = serving.len().min(Layout::KEEPERS.into());
    let staying = |ledger| layout.staying(ledger).filter(is_serving).collect();
    let mut ledgers: Vec<Vec<_>> = layout.ledgers().map(staying).collect();
    ledgers.resize(ledgers.len().max(serving.len().div_ceil(Layout::KEEPERS.into())), Vec::new());

    let mut loads = Loads { layout, serving, seats: vec![0; layout.edge_count().into()] };
    ledgers.iter().flatten().for_each(|&edge| *loads.of(edge) += 1);
    for keepers in &mut ledgers {
        while keepers.len() < size
            && let Some(edge) = loads.best_beside(keepers)
        {
            *loads.of(edge) += 1;
            keepers.push(edge);
        }
    }
    // The newest ledgers first: they have the least to copy.
    while ledgers.iter_mut().rev().map(|keepers| loads.improve(keepers)).sum::<usize>() > 0 {}
    ledgers
}

struct Loads<'a> {
    layout: &'a Layout,
    serving: Vec<EdgeId>,
    /// For each edge, how many ledgers it keeps.
    seats: Vec<usize>,
}

impl Loads<'_> {
    fn of(&mut self, edge: EdgeId) -> &mut usize {
        &mut self.seats[usize::from(edge.0)]
    }

    fn cost(&self, edge: EdgeId, mates: &[EdgeId]) -> (usize, usize) {
        let clashes = mates.iter().filter(|&&mate| self.layout.share_domain(edge, mate)).count();
        (clashes, self.seats[usize::from(edge.0)])
    }

    fn best_beside(&self, mates: &[EdgeId]) -> Option<EdgeId> {
        let others = self.serving.iter().copied().filter(|edge| !mates.contains(edge));
        others.min_by_key(|&edge| self.cost(edge, mates))
    }

    /// Offers each seat of one ledger to a better edge, and says how many moved.
    fn improve(&mut self, keepers: &mut Vec<EdgeId>) -> usize {
        let mut moved = 0;
        for place in (0..keepers.len()).rev() {
            let holder = keepers.remove(place);
            *self.of(holder) -= 1;
            let is_better = |&edge: &EdgeId| self.cost(edge, keepers) < self.cost(holder, keepers);
            let chosen = self.best_beside(keepers).filter(is_better).unwrap_or(holder);
            *self.of(chosen) += 1;
            keepers.insert(place, chosen);
            moved += usize::from(chosen != holder);
        }
        moved
    }
}
