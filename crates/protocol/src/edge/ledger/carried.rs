//! What carried batches come to, while no keeper of their ledger answers.
//!
//! The keepers will count each safe update once, so the sum of the distinct ones that an edge carries
//! is a lower bound of their ledger's total. It cannot be *added* to the total that the edge knows,
//! which may count some of the same updates. So the [tree](Tree::hear_carried) takes the greater.
//!
//! A write over HTTP must show at its edge, so it is summed even while it is lone, and is withheld
//! like a keeper's. Its stamp also has totals from before it existed, to which it *can* be added.
//!
//! Cost: nothing while keepers answer. Otherwise one pass over each batch, a vector for each subtree
//! and each ledger that is silent, and some ranges for each writer.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use driftwood_flow::Combine;
use serde::{Deserialize, Serialize};

use super::{Ledgers, slice::Slice};
use crate::{
    Epoch, LedgerId, Standing, Updates, WriterId,
    batch::BatchId,
    edge::{
        Io,
        tree::{Node, Slot, SlotSet, Tree, Vector},
    },
};

/// About this many batches are read and summed in one turn, so that a backlog delays no client.
const TURN_BATCHES: usize = 64;

/// A stamp with more prior totals than this, which is 32 KB, has none.
const PRIORS_MAX: usize = 4096;

/// The safe totals of a batch's cells just before it was stamped, at the nodes above its ledger.
/// They have a fixed width, so that the stamp's length does not tell them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Priors(Option<(Epoch, Vec<PriorsAt>)>);

type PriorsAt = (Node, Vec<[u8; 8]>);

/// The sum for the silent ledgers under one node of the tree.
#[derive(Default)]
pub(super) struct CarriedSum {
    ledgers: BTreeSet<LedgerId>,
    totals: Vector<u64>,
    /// Each ledger's part of `totals`, to be [compared](super::shortfall) with its keepers' afterwards.
    parts: BTreeMap<LedgerId, Vector<u64>>,
    /// Which of each writer's updates are in `totals`. A phone that loses a reply sends a longer
    /// batch over the same updates, and perhaps by way of another edge.
    summed: BTreeMap<(LedgerId, WriterId), Ranges>,
    /// The writers that may have more to add, those with a waiting client first.
    due: VecDeque<(LedgerId, WriterId)>,
    /// For each cell, the highest prior total of the `stamps`, and what those that have it add.
    on_priors: BTreeMap<Slot, (u64, u64)>,
    stamps: BTreeSet<BatchId>,
    /// The disks that the cluster had when the first of those was shown.
    disks: Option<Epoch>,
}

/// Places in a writer's sequence: in order, and not touching.
#[derive(Default)]
struct Ranges(Vec<Range<u64>>);

impl Ledgers {
    /// Begins to sum what is carried for a ledger whose keepers have not answered.
    pub(super) fn note_silent(&mut self, ledger: LedgerId, tree: &Tree, io: &mut Io) {
        if self.keeps(ledger) || !self.exists(ledger) {
            return;
        }
        let sum = self.carried_sums.entry(tree.shape.nearest(self.me, ledger)).or_default();
        if sum.ledgers.insert(ledger) {
            io.note("ledgers_found_silent");
            self.shown.entry(ledger).or_default().is_unsaved = true;
            let writers = BTreeSet::from_iter(self.pile.of_ledger(ledger).map(|id| id.writer));
            sum.due.extend(writers.into_iter().map(|writer| (ledger, writer)));
        }
    }

    /// A keeper answers again, and its totals will overtake the sum. Should another ledger under the
    /// same node still be silent, its next retry begins a sum of its own.
    pub(super) fn note_answering(&mut self, ledger: LedgerId, tree: &Tree) {
        self.end_sums(|sum| sum.ledgers.contains(&ledger), tree);
    }

    pub(super) fn is_summing(&self, ledger: LedgerId) -> bool {
        self.carried_sums.values().any(|sum| sum.ledgers.contains(&ledger))
    }

    /// Sums a ledger's batches again after a start, to be compared. An earlier run may have shown them.
    pub(super) fn recall_sum(&mut self, ledger: LedgerId, tree: &mut Tree, io: &mut Io) {
        let (mut sums, mut reach) = (Vector::default(), Vec::new());
        for writer in BTreeSet::from_iter(self.pile.of_ledger(ledger).map(|id| id.writer)) {
            let mut summed = Ranges::default();
            for slice in self.unsummed((ledger, writer), &mut summed, tree, io) {
                slice.add_to(&mut sums);
            }
            reach.extend(summed.0.last().map(|it| (writer, it.end)));
        }
        self.shown.entry(ledger).or_default().merge(&sums, reach.into_iter(), &tree.cells);
    }

    pub(super) fn end_sums(&mut self, has_ended: impl Fn(&CarriedSum) -> bool, tree: &Tree) {
        for (_, sum) in self.carried_sums.extract_if(.., |_, sum| has_ended(sum)) {
            for (&ledger, part) in &sum.parts {
                let summed = sum.summed.iter().filter(|((it, _), _)| *it == ledger);
                let reach =
                    summed.filter_map(|(&(_, writer), it)| Some((writer, it.0.last()?.end)));
                self.shown.entry(ledger).or_default().merge(part, reach, &tree.cells);
            }
        }
    }

    /// Notes that a batch has come, or has become safe.
    pub(super) fn note_carried(&mut self, BatchId { ledger, writer, .. }: BatchId) {
        if let Some(sum) = self.carried_sums.values_mut().find(|it| it.ledgers.contains(&ledger)) {
            sum.due.push_front((ledger, writer));
        }
    }

    /// For a batch that is about to be stamped, while the cluster has these `disks`.
    pub fn priors(&self, ledger: LedgerId, updates: &Updates, disks: Epoch, tree: &Tree) -> Priors {
        let held = tree.shape.above(ledger).filter(|&node| tree.shape.holds(self.me, node));
        let held = Vec::from_iter(held);
        if !self.exists(ledger) || held.len() * updates.len() > PRIORS_MAX {
            return Priors::default();
        }
        let slots = Vec::from_iter(updates.cells().iter().map(|cell| tree.cells.find(&cell)));
        let totals = |node| {
            let sum = self.carried_sums.get(&node).filter(|it| it.disks == Some(disks));
            // Where the tree may not be safe, an earlier stamp's prior total still is.
            let prior = |slot| match self.has_shown_withheld_at(slot) {
                true => sum.and_then(|it| it.on_priors.get(&slot)).map_or(0, |it| it.0),
                false => tree.total_of(node, slot),
            };
            let totals = slots.iter().map(|it| it.map_or(0, prior));
            (node, totals.map(u64::to_le_bytes).collect())
        };
        Priors(Some((disks, held.into_iter().map(totals).collect())))
    }

    /// Has this edge's own readers see a write that it carries, though no keeper answers.
    pub fn show_carried(
        &mut self,
        id: BatchId,
        priors: &Priors,
        disks: Epoch,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let slice = self
            .holds(id)
            .then(|| Slice::load(id, id.after, id.last, None, &mut tree.cells, io.disk));
        let Some(slice) = slice.flatten().filter(|_| self.exists(id.ledger)).map(Arc::new) else {
            return;
        };
        if self.pile.is_lone(id) && !self.former.has_shown_batch(id) {
            self.withhold_carried(id, slice.clone(), tree, io.disk);
        }
        self.note_silent(id.ledger, tree, io);
        self.note_carried(id);
        // After a restore or a lost disk, the ledger may never again come to its prior totals.
        let node = tree.shape.nearest(self.me, id.ledger);
        let nodes = priors.0.iter().filter(|it| it.0 == disks).flat_map(|it| &it.1);
        let priors = nodes.filter(|it| it.0 == node).flat_map(|it| &it.1);
        let is_countable = self.countable(id.ledger, id.writer).contains(&id);
        let sum = self.carried_sums.entry(node).or_default();
        if !is_countable || !sum.stamps.insert(id) {
            return;
        }
        sum.disks.get_or_insert(disks);
        let mut totals = Vec::new();
        for ((&slot, &amount), &prior) in slice.slots.iter().zip(slice.amounts()).zip(priors) {
            // Stamps with one prior total are all outside it: the first of them was made after it.
            let (prior, (highest, added)) =
                (u64::from_le_bytes(prior), sum.on_priors.entry(slot).or_default());
            if prior > *highest {
                (*highest, *added) = (prior, 0);
            }
            if prior == *highest {
                *added = added.saturating_add(amount);
            }
            let added = if prior == *highest { *added } else { amount };
            let is_sum = tree.cells.combine(slot) == Combine::Sum;
            totals.extend(is_sum.then_some((slot, prior.saturating_add(added))));
        }
        let totals = tree.cells.entries_of(totals);
        tree.hear_carried(node, &totals, io.disk);
    }

    pub(super) fn sum_carried(&mut self, tree: &mut Tree, io: &mut Io) {
        let (mut sums, mut batches) = (std::mem::take(&mut self.carried_sums), 0);
        for (&node, sum) in &mut sums {
            let mut changed = SlotSet::default();
            while let Some((ledger, writer)) = sum.due.pop_front_if(|_| batches < TURN_BATCHES) {
                let summed = sum.summed.entry((ledger, writer)).or_default();
                for slice in self.unsummed((ledger, writer), summed, tree, io) {
                    io.note("carried_batches_summed");
                    slice.add_to(&mut sum.totals);
                    slice.add_to(sum.parts.entry(ledger).or_default());
                    slice.slots.iter().for_each(|&slot| changed.insert(slot));
                    batches += 1;
                }
            }
            if changed.len() > 0 {
                let totals = changed.take().into_iter().map(|slot| (slot, sum.totals.get(slot)));
                let totals = tree.cells.entries_of(totals.collect());
                tree.hear_carried(node, &totals, io.disk);
            }
        }
        self.carried_sums = sums;
    }

    /// A writer's countable updates that are not yet `summed`. They are then.
    fn unsummed(
        &self,
        (ledger, writer): (LedgerId, WriterId),
        summed: &mut Ranges,
        tree: &mut Tree,
        io: &mut Io,
    ) -> Vec<Slice> {
        let mut slices = Vec::new();
        for id in self.countable(ledger, writer) {
            for Range { start, end } in summed.insert(id.after..id.last) {
                slices.extend(Slice::load(id, start, end, None, &mut tree.cells, io.disk));
            }
        }
        slices
    }

    /// A writer's batches that its keepers are sure to count: each is safe or withheld, with all
    /// before it.
    ///
    /// What lies before a batch and is not here must be safe, as a voucher shows, or be claimed as a
    /// [gap](super::claimed_gaps), which the keepers fill. A device's word alone would let it have a
    /// batch shown that never counts.
    fn countable(&self, ledger: LedgerId, writer: WriterId) -> Vec<BatchId> {
        let (mut countable, mut safe_up_to, mut has_unsafe) = (Vec::new(), 0, false);
        if self.is_sealed(ledger) || !self.can_count(ledger) || self.is_behind_gap(ledger, writer) {
            return countable;
        }
        // Such a batch is from storage version 4, and stands for updates that a device may bring here again.
        if writer == WriterId::of_shortfalls() {
            return countable;
        }
        for (id, held) in self.pile.of_writer(ledger, writer) {
            if has_unsafe && id.after > safe_up_to {
                break;
            }
            if id.after > safe_up_to && !held.is_vouched && !held.follows_folded {
                continue;
            }
            let is_safe = !self.pile.is_lone(id) || self.former.has_shown_batch(id);
            safe_up_to = safe_up_to.max(if is_safe { id.last } else { id.after });
            has_unsafe |= !is_safe;
            countable.extend(is_safe.then_some(id));
        }
        countable
    }

    /// Whether no gap before the batch can stay open, unless disks are lost. `answer` is a keeper's.
    pub fn follows_no_gap(&self, id: BatchId, answer: Option<Standing>) -> bool {
        let is_counted = answer.is_some_and(|it| id.last <= it.applied.seq) && !self.withholds(id);
        is_counted
            || self.pile.get(id).is_some_and(|held| held.is_vouched)
            || self.countable(id.ledger, id.writer).contains(&id)
    }

    /// Whether a keeper is known to lack updates from before all of the writer's that are here.
    fn is_behind_gap(&self, ledger: LedgerId, writer: WriterId) -> bool {
        self.pile.of_writer(ledger, writer).next().is_some_and(|(_, held)| held.is_early)
    }

    /// How far the updates before a batch are safe, as a stand-in must be told.
    pub(super) fn safe_up_to(&self, id @ BatchId { ledger, writer, .. }: BatchId) -> u64 {
        let first = self.pile.first_lone(ledger, writer).unwrap_or(id);
        if self.is_behind_gap(ledger, writer) { 0 } else { first.after }
    }

    /// Whether a copy here would make a batch safe. One that follows a lone batch could never be
    /// counted if that were lost.
    pub(super) fn may_stand_in(&self, id: BatchId, safe_up_to: u64) -> bool {
        let leads_to_it = |(held, _): (BatchId, _)| (held.after..=held.last).contains(&id.after);
        id.after <= safe_up_to || self.pile.of_writer(id.ledger, id.writer).rev().any(leads_to_it)
    }
}

impl Ranges {
    /// Adds `range`, and returns the parts of it that are new.
    fn insert(&mut self, range: Range<u64>) -> Vec<Range<u64>> {
        let first = self.0.partition_point(|it| it.end < range.start);
        let last = self.0.partition_point(|it| it.start <= range.end);
        let (mut new, mut next, mut start) = (Vec::new(), range.start, range.start);
        for old in self.0.drain(first..last) {
            new.extend((next < old.start).then_some(next..old.start));
            (start, next) = (start.min(old.start), next.max(old.end));
        }
        new.extend((next < range.end).then_some(next..range.end));
        self.0.insert(first, start..next.max(range.end));
        new
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn each_place_is_new_once(draws in vec((0..40_u64, 1..8_u64), 0..20)) {
            let (mut ranges, mut seen) = (Ranges::default(), BTreeSet::new());
            for range in draws.into_iter().map(|(start, len)| start..start + len) {
                let new = Vec::from_iter(range.clone().filter(|&place| seen.insert(place)));
                prop_assert_eq!(Vec::from_iter(ranges.insert(range).into_iter().flatten()), new);
            }
        }
    }
}
