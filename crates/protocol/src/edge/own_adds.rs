//! An edge always shows the adds that it has saved over HTTP.
//!
//! Nearly always its own book, or a keeper's answer, has raised the tree by the time it replies. If no
//! keeper has answered, or a higher total that was heard hides the rise, the add goes into the tree's
//! [overlay](super::tree::Scope), on top of totals from before it was stamped.
//!
//! Another edge is sent the overlay's [`Bounds`] only if it must show all that this one has: it is
//! catching up, it has a read token, or this edge would ask it after losing its disk.
//!
//! Devices are sent the levels of its sets, flags, maxima and minima, once those are safe.
//!
//! The overlay is emptied once all its adds are folded. By then the keepers' totals have overtaken it,
//! unless a prior counted writes that have since lost every copy, or that are across a split. So what they have
//! not overtaken stays until a roll call has sought its writes. Meanwhile reads see the greater of the two.
//! It then joins the tree as a [lost total](super::ledger), and only then is any device sent it.

use std::collections::VecDeque;

use driftwood_flow::Combine;
use serde::{Deserialize, Serialize};

use super::{
    Io,
    ledger::{Ledgers, Standpoint},
    roll_call::RollCall,
    tree::{ClosedSlots, Entries, Node, Scope, Slot, Tree},
};
use crate::{Cell, Epoch, LedgerId, Storage, Ticket, Updates, batch::BatchId, ranges::Runs};

/// A stamp with more prior totals than this, which is 512 KB, has only those of the root.
const PRIORS_MAX: usize = 1 << 16;
/// How many of its latest stamps an edge remembers the priors of, and how many priors at most.
const PREPARED_MAX: usize = 1024;
const PREPARED_PRIORS_MAX: usize = 1 << 18;
/// So long after the overlay's adds were folded, their totals have been reported.
const REPORTING_ROUNDS: u32 = 6;

/// The totals of a stamp's cells just before it was made, at the nodes above its ledger. They leave the
/// edge, so they count only what any total that leaves may count. They have a fixed width, so that the
/// stamp's length does not tell them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Priors(Option<(Epoch, Vec<PriorsAt>)>);

type PriorsAt = (Node, Vec<[u8; 8]>);

/// Some of an overlay, for another edge's. They are totals, and leave only as any others may.
#[derive(Debug, Default)]
pub(super) struct Bounds {
    pub totals: Vec<(Scope, Entries)>,
    /// The highest ledger whose adds they may count, if the layout does not have it yet.
    pub future_ledger: Option<LedgerId>,
}

/// For each scope above a ledger, the narrowest first: a total for each cell of a batch.
#[derive(Clone)]
struct Baseline(Vec<(Scope, Vec<u64>)>);

/// An add whose client has not been answered yet.
pub(super) struct OwnAdd {
    id: BatchId,
    updates: Updates,
    /// For each cell of its updates, the slot and what they all come to.
    slots: Vec<Slot>,
    amounts: Vec<u64>,
    /// Totals that do not count it.
    priors: Baseline,
    /// A prepared stamp may come any number of times.
    is_prepared: bool,
    /// Every disk that kept its ledger may have been lost since its priors were taken.
    pub may_outlive_priors: bool,
    /// Its priors are this edge's own totals, which count it if a keeper has had it before.
    is_capped: bool,
}

#[derive(Default)]
pub(super) struct OwnAdds {
    /// Rounds since the overlay last rose, in which this edge has held none of its adds, and missed no edge.
    folded_rounds: u32,
    /// Of the roll call that seeks what the overlay is ahead by.
    ticket: Option<Ticket>,
    /// What reads saw when the latest stamps were prepared here. That is more than their priors may say.
    prepared: VecDeque<(BatchId, Baseline)>,
    prepared_priors: usize,
    unsafe_levels: UnsafeLevels,
}

/// Levels in the overlay that are safe once the first `batches` that this edge took are.
#[derive(Default)]
struct UnsafeLevels {
    batches: u64,
    levels: Vec<(Slot, u64)>,
}

impl OwnAdd {
    pub fn forget(&mut self, closed: &ClosedSlots) {
        closed.redirect(&mut self.slots);
    }

    /// What its updates under these `stamps` come to in each cell.
    fn amounts_within(&self, stamps: &Runs, tree: &Tree) -> Vec<u64> {
        let Self { id, updates, slots, .. } = self;
        let mut amounts = vec![0; slots.len()];
        for run in stamps.iter() {
            let places = (run.after - id.after) as usize..(run.last - id.after) as usize;
            updates.each(places, |at, amount| {
                amounts[at] = tree.cells.combine(slots[at]).apply(amounts[at], amount);
            });
        }
        amounts
    }

    /// Lowers its priors to what reads see, so that it brings no count but its own.
    pub fn cap_priors(&mut self, tree: &Tree) {
        self.is_capped = true;
        for (scope, priors) in &mut self.priors.0 {
            for (prior, &slot) in priors.iter_mut().zip(&self.slots) {
                *prior = tree.shown_in(*scope, slot).min(*prior);
            }
        }
    }

    /// What it adds to each of its cells that is a sum.
    pub fn sums(&self, tree: &Tree) -> Vec<(Cell, u64)> {
        let amounts =
            self.updates.cells().iter().zip(self.amounts.iter().copied()).zip(&self.slots);
        amounts
            .filter(|&(_, &slot)| tree.cells.combine(slot) == Combine::Sum)
            .map(|it| it.0)
            .collect()
    }

    /// The level that it gives to each of its cells that merge by max.
    pub fn levels(&self, tree: &Tree) -> Vec<(Slot, u64)> {
        let amounts = self.slots.iter().copied().zip(self.amounts.iter().copied());
        amounts.filter(|&(slot, _)| tree.cells.combine(slot) == Combine::Max).collect()
    }
}

impl Priors {
    /// For updates that are about to be stamped. `epoch` changes when the cluster is restored.
    pub(super) fn take(
        ledger: LedgerId,
        updates: &Updates,
        epoch: Epoch,
        ledgers: &mut Ledgers,
        tree: &mut Tree,
        io: &mut Io,
    ) -> Self {
        let mut scopes = tree.scopes(ledger);
        if scopes.len() * updates.cells().len() > PRIORS_MAX {
            scopes = vec![Scope::All];
        }
        let slots = Vec::from_iter(updates.cells().iter().map(|cell| tree.cells.find(&cell)));
        let known = Vec::from_iter(slots.iter().copied().flatten());
        let totals_in = |scope| {
            let (held, named) = match scope {
                Scope::Under(node) => (node, node),
                Scope::All => (tree.shape.root(), tree.shape.root_with(ledger)),
            };
            let mut totals = ledgers.durable_totals(held, &known, tree, io).into_iter();
            let totals = slots.iter().map(|slot| slot.and_then(|_| totals.next()).unwrap_or(0));
            (named, totals.map(u64::to_le_bytes).collect())
        };
        Self(Some((epoch, scopes.into_iter().map(totals_in).collect())))
    }

    /// Forgets them, unless they were taken in one of `epochs`. After a restore no ledger may ever
    /// come to them again.
    pub(super) fn within(self, epochs: [Epoch; 2]) -> Self {
        Self(self.0.filter(|(epoch, _)| epochs.contains(epoch)))
    }

    /// The best prior of each of `count` cells in `scope`. A node's total is a lower bound of any above it.
    fn in_scope(&self, scope: Scope, ledger: LedgerId, count: usize, tree: &Tree) -> Vec<u64> {
        let widest =
            if let Scope::Under(node) = scope { node } else { tree.shape.root_with(ledger) };
        let nodes = self.0.iter().flat_map(|(_, nodes)| nodes);
        let mut priors = vec![0; count];
        for (_, totals) in nodes.filter(|(node, _)| node.level() <= widest.level()) {
            for (prior, &total) in priors.iter_mut().zip(totals) {
                *prior = u64::from_le_bytes(total).max(*prior);
            }
        }
        priors
    }
}

impl Bounds {
    /// What shows an add to these `slots` of `ledger`.
    pub fn of_add(ledger: LedgerId, slots: &[Slot], ledgers: &Ledgers, tree: &mut Tree) -> Self {
        let narrowest = tree.scopes(ledger)[0];
        let totals = tree.bounds_at(slots, |scope| scope == narrowest);
        Self { totals, future_ledger: ledgers.future_overlaid() }
    }

    /// Wherever reads see more than the tree has.
    pub fn beyond_tree(ledgers: &Ledgers, tree: &mut Tree) -> Self {
        let slots = Vec::from_iter(tree.shown_beyond().map(|(slot, _)| slot));
        Self { totals: tree.bounds_at(&slots, |_| true), future_ledger: ledgers.future_overlaid() }
    }
}

impl Baseline {
    /// What reads see now.
    fn shown(ledger: LedgerId, updates: &Updates, tree: &Tree) -> Self {
        let slots = Vec::from_iter(updates.cells().iter().map(|cell| tree.cells.find(&cell)));
        let totals_in = |scope| {
            let shown = |slot: &Option<Slot>| slot.map_or(0, |slot| tree.shown_in(scope, slot));
            (scope, slots.iter().map(shown).collect())
        };
        Self(tree.scopes(ledger).into_iter().map(totals_in).collect())
    }

    fn len(&self) -> usize {
        self.0.iter().map(|(_, totals)| totals.len()).sum()
    }

    fn of_cell(&self, position: usize) -> impl Iterator<Item = (Scope, u64)> {
        self.0.iter().map(move |(scope, totals)| (*scope, totals[position]))
    }
}

impl OwnAdds {
    pub fn forget(&mut self, closed: &ClosedSlots) {
        self.unsafe_levels.levels.retain(|&(slot, _)| !closed.contains(slot));
    }

    /// Notes a stamp that has just been prepared here, as it will most likely be committed here too.
    pub fn note_prepared(&mut self, id: BatchId, updates: &Updates, tree: &Tree) {
        let baseline = Baseline::shown(id.ledger, updates, tree);
        self.prepared_priors += baseline.len();
        self.prepared.push_back((id, baseline));
        while (self.prepared.len() > PREPARED_MAX || self.prepared_priors > PREPARED_PRIORS_MAX)
            && let Some((_, oldest)) = self.prepared.pop_front()
        {
            self.prepared_priors -= oldest.len();
        }
    }

    /// Must come before the batch is taken. `priors` are a prepared stamp's, and `None` if it was
    /// stamped just now.
    pub fn begin(
        &self,
        id: BatchId,
        updates: &Updates,
        priors: Option<&Priors>,
        tree: &mut Tree,
    ) -> Option<OwnAdd> {
        let slots = tree.cells.slots(updates.cells())?;
        let remembered = priors.and_then(|_| self.prepared.iter().rfind(|it| it.0 == id));
        let is_prepared = priors.is_some();
        let priors = match (remembered, priors) {
            (Some((_, baseline)), _) => baseline.clone(),
            // What reads see now may count the stamp, if it has been committed before.
            (None, Some(priors)) => {
                let in_scope =
                    |scope| (scope, priors.in_scope(scope, id.ledger, slots.len(), tree));
                Baseline(tree.scopes(id.ledger).into_iter().map(in_scope).collect())
            }
            (None, None) => Baseline::shown(id.ledger, updates, tree),
        };
        let mut add = OwnAdd {
            id,
            updates: updates.clone(),
            slots,
            amounts: Vec::new(),
            priors,
            is_prepared,
            may_outlive_priors: false,
            is_capped: false,
        };
        add.amounts = add.amounts_within(&id.run().into(), tree);
        Some(add)
    }

    /// Has reads see an add, but for the stamps that the overlay has already. It `is_counted` if a keeper has raised
    /// this edge's totals by it. Returns the slots of its cells.
    pub fn show(
        &mut self,
        add: OwnAdd,
        is_counted: bool,
        ledgers: &mut Ledgers,
        tree: &mut Tree,
        io: &mut Io,
    ) -> Vec<Slot> {
        // A stamp may be committed again, a device may relay any write, and it cuts its batches anew for each edge.
        let fresh = Runs::from(add.id.run()).without(ledgers.overlaid_stamps(add.id).iter());
        let fresh_amounts = add.amounts_within(&fresh, tree);
        let OwnAdd {
            id, slots, amounts, priors, is_prepared, may_outlive_priors, is_capped, ..
        } = add;
        // The keeper has gathered what is left since. To bring back more would hide as many later adds.
        if is_counted && may_outlive_priors {
            return slots;
        }
        if is_counted && is_capped {
            return slots;
        }
        let is_hidden = |&at: &usize| {
            let (slot, combine) = (slots[at], tree.cells.combine(slots[at]));
            let is_short =
                |(scope, prior)| tree.total_in(scope, slot) < combine.apply(prior, amounts[at]);
            !is_counted || priors.of_cell(at).any(is_short)
        };
        let hidden = Vec::from_iter((0..slots.len()).filter(is_hidden));
        // A seal counts such a ledger's adds on top of its summary, and a bound would hide them.
        if ledgers.may_have_lost_past(id.ledger) {
            return slots;
        }
        if hidden.is_empty() || is_prepared && fresh.is_empty() {
            return slots;
        }
        io.note("adds_overlaid");
        for at in hidden {
            tree.show_add(slots[at], fresh_amounts[at], priors.of_cell(at), io.disk);
            // A device has relayed this write while it waited for a keeper, and brought no priors.
            for (scope, prior) in priors.of_cell(at).filter(|_| fresh.is_empty()) {
                let total = tree.cells.combine(slots[at]).apply(prior, amounts[at]);
                tree.raise_bound(slots[at], scope, total, io.disk);
            }
        }
        ledgers.note_adds_overlaid(id, &fresh, io);
        self.folded_rounds = 0;
        slots
    }

    /// Has reads see what these `stamps` of a device's batch write to cells that merge by max. Its adds have no priors.
    pub fn show_levels(
        &mut self,
        id: BatchId,
        stamps: &Runs,
        updates: &Updates,
        ledgers: &mut Ledgers,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let Some(mut add) = self.begin(id, updates, None, tree) else { return };
        add.amounts = add.amounts_within(stamps, tree);
        let mut levels = add.levels(tree);
        levels.retain(|&(slot, level)| tree.shown_at(slot) < level);
        for &(slot, level) in &levels {
            tree.show_add(slot, level, std::iter::empty(), io.disk);
        }
        if !levels.is_empty() {
            io.note("levels_overlaid");
            ledgers.note_overlaid(id, io);
            self.folded_rounds = 0;
        }
    }

    /// Has reads see what another edge's do.
    pub fn hear(&mut self, bounds: &Bounds, ledgers: &mut Ledgers, tree: &mut Tree, io: &mut Io) {
        if tree.hear_bounds(&bounds.totals, io.disk) {
            bounds.future_ledger.inspect(|&it| ledgers.note_overlaid(BatchId::first_of(it), io));
            self.folded_rounds = 0;
        }
    }

    /// Lets devices have the overlay's levels that have become safe. That covers those for which no
    /// client waits. They go in groups, so that a stream of new writes cannot hold up the older ones.
    pub fn release_levels(&mut self, ledgers: &Ledgers, tree: &mut Tree, disk: &mut dyn Storage) {
        let waiting = &mut self.unsafe_levels;
        // The group that has waited, and then all that came after it.
        for _ in 0..2 {
            if waiting.levels.is_empty() {
                waiting.levels = tree.unreleased_levels();
                if waiting.levels.is_empty() {
                    return;
                }
                waiting.batches = ledgers.progress().0;
            }
            let (_, safe_batches) = ledgers.progress();
            if safe_batches < waiting.batches {
                return;
            }
            for (slot, level) in waiting.levels.drain(..) {
                tree.release_level(slot, level, disk);
            }
        }
    }

    /// Spreads the safe levels, and empties the overlay if that is due.
    pub fn on_round(
        &mut self,
        standpoint: Standpoint,
        roll_call: &mut RollCall,
        ledgers: &mut Ledgers,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        tree.send_levels(io);
        let ticket = self.ticket.take();
        if !tree.has_overlay() || ledgers.awaits_overlaid() {
            return;
        }
        self.folded_rounds = if standpoint.hears_all { self.folded_rounds + 1 } else { 0 };
        if tree.is_overlay_ahead() {
            // A book that is not yet whole would take a total that it lacks for a sign of lost disks.
            if self.folded_rounds <= REPORTING_ROUNDS || !ledgers.are_all_publishing() {
                return;
            }
            let sums = tree.sums_ahead();
            if !sums.is_empty() {
                // Totals may only be slow, and then a roll call would make them slower.
                if ticket.is_none() && !standpoint.is_current {
                    return;
                }
                let ticket = *self.ticket.insert(roll_call.renew(ticket));
                roll_call.want(ticket);
                // An edge that keeps no ledger could not tell when adds pass a lost total. The call gives its bounds to keepers.
                if !roll_call.has_reached(ticket) || !standpoint.keeps_a_ledger {
                    return;
                }
            }
            io.note("overlays_merged");
            tree.absorb_overlay(io.disk);
            ledgers.note_lost_at(&sums, tree, io);
        } else {
            tree.absorb_overlay(io.disk);
        }
        ledgers.forget_overlaid(io.disk);
    }
}
