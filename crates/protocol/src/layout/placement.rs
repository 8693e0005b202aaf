//! Choosing keepers: in different failure domains first, and then evenly loaded.
//!
//! A seat moves only if that is strictly better, so a change leaves most of the cluster alone.
//!
//! Invariant: no placement that spreads each ledger over as many domains has more even loads.
//! Cost: seats times edges, for each of a few passes, and at worst for each chain of moves.

use std::collections::{BTreeSet, VecDeque};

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
    while let Some(chain) = loads.find_chain(&ledgers) {
        for Move { ledger, from, to } in chain {
            ledgers[ledger].iter_mut().filter(|edge| **edge == from).for_each(|edge| *edge = to);
            *loads.of(from) -= 1;
            *loads.of(to) += 1;
        }
    }
    ledgers
}

/// The one of `candidates` that is best placed to keep a ledger with `mates`.
pub(super) fn best_of(layout: &Layout, candidates: &[EdgeId], mates: &[EdgeId]) -> Option<EdgeId> {
    let seats = vec![0; layout.edge_count().into()];
    let mut loads = Loads { layout, serving: candidates.to_vec(), seats };
    layout.ledgers().flat_map(|it| layout.staying(it)).for_each(|edge| *loads.of(edge) += 1);
    loads.best_beside(mates)
}

/// One edge's seat in a ledger goes to another edge.
#[derive(Clone, Copy)]
struct Move {
    ledger: usize,
    from: EdgeId,
    to: EdgeId,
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

    fn load(&self, edge: EdgeId) -> usize {
        self.seats[usize::from(edge.0)]
    }

    fn clashes(&self, edge: EdgeId, mates: &[EdgeId]) -> usize {
        mates.iter().filter(|&&mate| self.layout.share_domain(edge, mate)).count()
    }

    fn cost(&self, edge: EdgeId, mates: &[EdgeId]) -> (usize, usize) {
        (self.clashes(edge, mates), self.load(edge))
    }

    fn best_beside(&self, mates: &[EdgeId]) -> Option<EdgeId> {
        let others = self.serving.iter().copied().filter(|edge| !mates.contains(edge));
        others.min_by_key(|&edge| self.cost(edge, mates))
    }

    /// Moves that take a seat from one edge, and give one to an edge with at least two fewer.
    ///
    /// No single move may do that. If all idle edges are in zone D, and each ledger of the busy edges
    /// has a keeper in D already, then a third edge must take the busy edge's seat, and give its own
    /// seat in another ledger to D. This is an augmenting path, as in matching: if there is none, the
    /// loads are as even as they can be.
    fn find_chain(&self, ledgers: &[Vec<EdgeId>]) -> Option<Vec<Move>> {
        let mut kept = vec![Vec::new(); self.seats.len()];
        for (ledger, keepers) in ledgers.iter().enumerate().rev() {
            keepers.iter().for_each(|edge| kept[usize::from(edge.0)].push(ledger));
        }
        let loads = BTreeSet::from_iter(self.serving.iter().map(|&edge| self.load(edge)));
        let least = *loads.first()?;
        let mut too_high = loads.into_iter().rev().take_while(|&load| load >= least + 2);
        too_high.find_map(|load| self.find_chain_from(load, ledgers, &kept))
    }

    /// A shortest chain from an edge with at least `load` seats. Because it is shortest, two of its
    /// moves in one ledger cannot bring in keepers that share a domain.
    fn find_chain_from(
        &self,
        load: usize,
        ledgers: &[Vec<EdgeId>],
        kept: &[Vec<usize>],
    ) -> Option<Vec<Move>> {
        let (busy, mut unreached): (Vec<EdgeId>, Vec<EdgeId>) =
            self.serving.iter().partition(|&&edge| self.load(edge) >= load);
        let mut givers = VecDeque::from(busy);
        let mut reached_by: Vec<Option<Move>> = vec![None; self.seats.len()];
        while let Some(from) = givers.pop_front() {
            for &ledger in &kept[usize::from(from.0)] {
                let mates =
                    Vec::from_iter(ledgers[ledger].iter().copied().filter(|&it| it != from));
                let clashes = self.clashes(from, &mates);
                let may_take =
                    |to: &mut EdgeId| !mates.contains(to) && self.clashes(*to, &mates) <= clashes;
                for to in unreached.extract_if(.., may_take) {
                    let last = Move { ledger, from, to };
                    if self.load(to) + 2 <= load {
                        let before = |next: &Move| reached_by[usize::from(next.from.0)];
                        return Some(std::iter::successors(Some(last), before).collect());
                    }
                    reached_by[usize::from(to.0)] = Some(last);
                    givers.push_back(to);
                }
            }
        }
        None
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
