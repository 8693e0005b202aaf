//! Lower bounds that this edge's own readers see, beyond the tree.
//!
//! An add that no keeper has answered for is in no total, and its amount cannot simply be put on top of
//! the total that the edge knows, which may count it already. But it can be put on top of a *prior*: a
//! total from before the add existed. Readers see the greater of such a bound and the tree.
//!
//! Invariant: no bound on a sum is gossiped. Bounds [join the tree](Tree::absorb_overlay) only once this edge has
//! let go of their adds, and only if a roll call has not brought totals that overtake them.
//!
//! No device is sent a bound on a sum. A cell that merges by max, as a set's does, is written as an
//! absolute level, which can double or hide nothing. Devices and [other edges](super::levels) are sent that [once it is safe](Tree::release_level).
//!
//! Cost: nothing while it is empty. Otherwise a small record for each cell, however many adds it has.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::Combine;
use serde::{Deserialize, Serialize};

use super::{Cells, Entries, Node, Slot, Totals, Tree};
use crate::{Cell, LedgerId, OpenError, Storage, storage::Space, stored};

/// Priors that differ more often than this cost a bound some of its adds, and no more memory.
const STEPS_MAX: usize = 8;

/// The ledgers whose total a bound speaks of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::edge) enum Scope {
    Under(Node),
    /// The root of today's layout would not do: an add may be for a ledger that only a later one has.
    All,
}

#[derive(Default)]
pub(super) struct Overlay {
    bounds: BTreeMap<Slot, Vec<(Scope, Bound)>>,
    /// How often a bound has been given an add in this run.
    changes: u64,
    /// The cells that merge by max, and whose bounds may be above their safe levels.
    unreleased: BTreeSet<Slot>,
}

/// What some adds come to, on top of their priors.
///
/// Of any set of adds, the first to be stamped has a prior that counts none of them. So the least of
/// their priors, plus all their amounts, is a lower bound. Each step is that sum for the adds with at
/// least its prior. Both fields rise from step to step, so the last step has the best bound.
///
/// A cell that merges by max has one step: `total` is its highest level, and `prior` its highest safe one.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Bound(Vec<Step>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Step {
    prior: u64,
    total: u64,
}

impl Bound {
    fn total(&self) -> u64 {
        self.0.last().map_or(0, |step| step.total)
    }

    fn add(&mut self, prior: u64, amount: u64) {
        let at = self.0.partition_point(|step| step.prior < prior);
        let later_adds = self.0.get(at).map_or(0, |step| step.total - step.prior);
        if self.0.get(at).is_none_or(|step| step.prior != prior) {
            self.0.insert(at, Step { prior, total: prior.saturating_add(later_adds) });
        }
        self.0[..=at].iter_mut().for_each(|step| step.total = step.total.saturating_add(amount));
        // A step gets every add that a later step gets, so one that it has caught up with is of no more use.
        self.0.dedup_by(|later, earlier| later.total <= earlier.total);
        if self.0.len() > STEPS_MAX {
            self.0.remove(1);
        }
    }

    fn raise_level(&mut self, level: u64) {
        self.0 = vec![Step { prior: self.safe_level(), total: self.total().max(level) }];
    }

    fn safe_level(&self) -> u64 {
        self.0.last().map_or(0, |step| step.prior)
    }

    fn is_sound(&self) -> bool {
        self.0.iter().all(|step| step.prior <= step.total)
    }
}

fn key(cell: &Cell) -> Vec<u8> {
    Space::Overlay.key(&[&stored::encode(cell)])
}

impl Overlay {
    pub fn forget_closed(&mut self, cells: &Cells, disk: &mut dyn Storage) {
        for (slot, _) in self.bounds.extract_if(.., |&slot, _| cells.is_closed(cells.cell(slot))) {
            self.unreleased.remove(&slot);
            disk.delete(&key(cells.cell(slot)));
        }
    }

    pub fn open(cells: &mut Cells, disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let mut records = Vec::new();
        disk.scan(&Space::Overlay.key(&[]), &mut |_, record| records.push(stored::decode(record)));
        let mut overlay = Self::default();
        for record in records {
            let (cell, bounds): (Cell, Vec<(Scope, Bound)>) =
                record.map_err(|_| OpenError::Damaged("overlay"))?;
            // A restored disk may have been given a later date.
            if cells.is_closed(&cell) {
                disk.delete(&key(&cell));
                continue;
            }
            let slot = cells.slot_of(cell).filter(|_| bounds.iter().all(|it| it.1.is_sound()));
            let slot = slot.ok_or(OpenError::Damaged("overlay"))?;
            overlay.bounds.insert(slot, bounds);
            if cells.combine(slot) == Combine::Max {
                overlay.unreleased.insert(slot);
            }
        }
        Ok(overlay)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bounds.is_empty()
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.bounds.keys().copied()
    }

    fn bound_mut(&mut self, slot: Slot, scope: Scope) -> &mut Bound {
        let bounds = self.bounds.entry(slot).or_default();
        let at = bounds.iter().position(|it| it.0 == scope).unwrap_or_else(|| {
            bounds.push((scope, Bound::default()));
            bounds.len() - 1
        });
        &mut bounds[at].1
    }

    /// The one bound of a cell that merges by max.
    fn level_bound(&self, slot: Slot) -> Option<&Bound> {
        self.bounds.get(&slot)?.first().map(|(_, bound)| bound)
    }
}

impl Tree {
    /// The scopes that hold `ledger` and whose totals this edge has, the narrowest first.
    pub fn scopes(&self, ledger: LedgerId) -> Vec<Scope> {
        let is_held = |node: &Node| self.places.contains_key(node) && *node != self.shape.root();
        self.shape.above(ledger).filter(is_held).map(Scope::Under).chain([Scope::All]).collect()
    }

    /// The place of the narrowest node that this edge holds and that has all of `scope` under it.
    fn place_of(&self, scope: Scope) -> usize {
        let start = if let Scope::Under(node) = scope { Some(node) } else { None };
        let mut path = std::iter::successors(start, |&node| self.shape.parent(node));
        path.find_map(|node| self.places.get(&node).copied()).unwrap_or(self.nodes.len() - 1)
    }

    /// The total of `scope` without the overlay.
    pub fn total_in(&self, scope: Scope, slot: Slot) -> u64 {
        self.nodes[self.place_of(scope)].values.get(slot)
    }

    /// Whether some total above what one of this edge's own ledgers has `counted` was only heard, or is a bound.
    pub fn exceeds_count(&self, ledger: LedgerId, slot: Slot, counted: u64) -> bool {
        let leaf = &self.nodes[self.places[&ledger.into()]];
        let parent = |node: &Totals| node.parent.map(|place| &self.nodes[place]);
        let mut above = std::iter::successors(parent(leaf), |node| parent(node));
        counted < leaf.values.get(slot)
            || above.any(|node| node.sums.get(slot) < node.values.get(slot))
            || self.total_at(slot) < self.shown_at(slot)
    }

    /// The total that reads see.
    #[inline]
    pub fn shown_at(&self, slot: Slot) -> u64 {
        if self.overlay.is_empty() { self.total_at(slot) } else { self.shown_in(Scope::All, slot) }
    }

    /// The total of `scope`, as it would be if each bound were in its node.
    pub fn shown_in(&self, scope: Scope, slot: Slot) -> u64 {
        #[derive(Default)]
        struct Raise {
            bound: u64,
            /// By how much its children stand above their totals.
            from_children: u64,
        }
        let mut raises = BTreeMap::<usize, Raise>::new();
        let bounds = self.overlay.bounds.get(&slot).into_iter().flatten();
        for (scope, bound) in bounds {
            let raise = raises.entry(self.place_of(*scope)).or_default();
            raise.bound = raise.bound.max(bound.total());
        }
        // Children come before their parents.
        let wanted = self.place_of(scope);
        while let Some((place, Raise { bound, from_children })) = raises.pop_first() {
            let node = &self.nodes[place];
            let total = node.values.get(slot);
            let beneath = total.max(node.sums.get(slot).saturating_add(from_children));
            let shown = beneath.max(bound);
            if place == wanted {
                return shown;
            }
            if let Some(parent) = node.parent {
                let gain = &mut raises.entry(parent).or_default().from_children;
                *gain = gain.saturating_add(shown - total);
            }
        }
        self.nodes[wanted].values.get(slot)
    }

    /// Has reads see an add that the overlay does not have yet. `priors` are totals from before it
    /// was stamped.
    pub fn show_add(
        &mut self,
        slot: Slot,
        amount: u64,
        priors: impl Iterator<Item = (Scope, u64)>,
        disk: &mut dyn Storage,
    ) {
        match self.cells.combine(slot) {
            Combine::Sum => {
                for (scope, prior) in priors {
                    self.overlay.bound_mut(slot, scope).add(prior, amount);
                }
            }
            Combine::Max => {
                self.overlay.bound_mut(slot, Scope::All).raise_level(amount);
                self.overlay.unreleased.insert(slot);
            }
            Combine::Discard => return,
        }
        self.overlay.changes += 1;
        self.save_bounds(slot, disk);
    }

    /// Stores a cell's bounds, and has the replicas look at it again.
    fn save_bounds(&mut self, slot: Slot, disk: &mut dyn Storage) {
        let (cell, bounds) = (self.cells.cell(slot), self.overlay.bounds.entry(slot).or_default());
        disk.put(&key(cell), &stored::encode(&(cell, bounds)));
        self.risen.insert(slot);
    }

    /// What devices may be sent of the overlay.
    #[inline]
    pub fn safe_level(&self, slot: Slot) -> u64 {
        if self.overlay.is_empty() || self.cells.combine(slot) == Combine::Sum {
            return 0;
        }
        self.overlay.level_bound(slot).map_or(0, Bound::safe_level)
    }

    /// The levels that reads see, and that devices may not have been sent.
    pub fn unreleased_levels(&self) -> Vec<(Slot, u64)> {
        let level = |&slot| Some((slot, self.overlay.level_bound(slot)?.total()));
        self.overlay.unreleased.iter().filter_map(level).collect()
    }

    /// Lets devices have the `level` of a safe write, if the overlay shows it.
    pub fn release_level(&mut self, slot: Slot, level: u64, disk: &mut dyn Storage) {
        if !self.overlay.unreleased.contains(&slot) {
            return;
        }
        let steps = &mut self.overlay.bound_mut(slot, Scope::All).0;
        let Some(step) = steps.last_mut().filter(|step| level <= step.total) else { return };
        let has_risen = step.prior < level;
        step.prior = step.prior.max(level);
        if step.prior == step.total {
            self.overlay.unreleased.remove(&slot);
        }
        if has_risen {
            self.flood_level(slot);
            self.save_bounds(slot, disk);
        }
    }

    /// The totals that reads see, wherever they are above the tree's.
    pub fn shown_beyond(&self) -> impl Iterator<Item = (Slot, u64)> {
        let shown = self.overlay.slots().map(|slot| (slot, self.shown_at(slot)));
        shown.filter(|&(slot, shown)| shown > self.total_at(slot))
    }

    /// What another edge needs in order to show as much at `slots`, and the bounds that are `wanted` beside that.
    pub fn bounds_at(
        &mut self,
        slots: &[Slot],
        wanted: impl Fn(Scope) -> bool,
    ) -> Vec<(Scope, Entries)> {
        let mut by_scope = BTreeMap::<Scope, Vec<(Slot, u64)>>::new();
        for &slot in slots {
            let bounds = self.overlay.bounds.get(&slot).into_iter().flatten();
            for (scope, bound) in bounds.filter(|it| it.0 != Scope::All && wanted(it.0)) {
                by_scope.entry(*scope).or_default().push((slot, bound.total()));
            }
            by_scope.entry(Scope::All).or_default().push((slot, self.shown_at(slot)));
        }
        by_scope.into_iter().map(|(scope, totals)| (scope, self.cells.entries_of(totals))).collect()
    }

    /// Merges what [`Self::bounds_at`] gave. Says whether any bound was news.
    pub fn hear_bounds(&mut self, bounds: &[(Scope, Entries)], disk: &mut dyn Storage) -> bool {
        let changes = self.overlay.changes;
        for (scope, entries) in bounds {
            for (slot, total) in self.cells.resolve(entries) {
                if total > self.shown_in(*scope, slot) {
                    self.raise_bound(slot, *scope, total, disk);
                }
            }
        }
        self.overlay.changes != changes
    }

    /// Has reads see at least `total`.
    pub fn raise_bound(&mut self, slot: Slot, scope: Scope, total: u64, disk: &mut dyn Storage) {
        match self.cells.combine(slot) {
            Combine::Sum => self.show_add(slot, 0, [(scope, total)].into_iter(), disk),
            Combine::Max => self.show_add(slot, total, std::iter::empty(), disk),
            Combine::Discard => {}
        }
    }

    pub fn has_overlay(&self) -> bool {
        !self.overlay.is_empty()
    }

    /// Whether reads see more than the tree has.
    pub fn is_overlay_ahead(&self) -> bool {
        self.shown_beyond().next().is_some()
    }

    /// The slots of the sums of which reads see more than the tree has.
    pub fn sums_ahead(&self) -> Vec<Slot> {
        let slots = self.shown_beyond().map(|(slot, _)| slot);
        slots.filter(|&slot| self.cells.combine(slot) == Combine::Sum).collect()
    }

    /// How often the overlay has changed in this run.
    pub fn overlay_changes(&self) -> u64 {
        self.overlay.changes
    }

    /// Empties the overlay. Where reads would fall without it, its bounds are merged into this edge's own
    /// nodes. Under any other, it could not tell when the counts have passed them.
    pub fn absorb_overlay(&mut self, disk: &mut dyn Storage) {
        let mut by_place = BTreeMap::<usize, BTreeMap<Slot, u64>>::new();
        for (slot, shown) in self.shown_beyond() {
            let bounds = self.overlay.bounds[&slot].iter().map(|(scope, it)| (*scope, it.total()));
            for (scope, bound) in bounds.chain([(Scope::All, shown)]) {
                let place = self.place_of(scope);
                if self.nodes[place].is_own {
                    let total = by_place.entry(place).or_default().entry(slot).or_default();
                    *total = bound.max(*total);
                }
            }
        }
        // One node at a time: a parent that its child has raised has nothing of its own to store.
        for (place, totals) in by_place {
            let entries = self.cells.entries_of(totals.into_iter().collect());
            self.merge_all(&[(place, entries.into())], disk);
        }
        self.overlay.bounds.clear();
        self.overlay.unreleased.clear();
        disk.delete_prefix(&Space::Overlay.key(&[]));
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn a_bound_is_the_best_prior_plus_the_adds_with_at_least_that_prior(
            adds in vec((0..60_u64, 0..20_u64), 1..30),
        ) {
            let mut bound = Bound::default();
            let on_top_of = |adds: &[(u64, u64)], least| {
                least + adds.iter().filter(|it| it.0 >= least).map(|it| it.1).sum::<u64>()
            };
            for (count, &(prior, amount)) in (1..).zip(&adds) {
                let before = bound.total();
                bound.add(prior, amount);
                let adds = &adds[..count];
                let best = adds.iter().map(|it| on_top_of(adds, it.0)).max().unwrap();
                let lowest = on_top_of(adds, adds.iter().map(|it| it.0).min().unwrap());
                let least = before.max(prior + amount).max(lowest);
                prop_assert!((least..=best).contains(&bound.total()), "{:?}", bound);
                prop_assert!(bound.0.len() <= STEPS_MAX);
            }
        }
    }
}
