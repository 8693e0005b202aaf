//! Totals that have outlived their batches, and the updates that they hide.
//!
//! If all three disks of a batch are lost after its total was [published](crate::edge::ledger::visibility::barrier),
//! that total stands above what is counted: in the ledger's leaf of the tree, or only in a node
//! above it. Totals merge by max, so the next updates of that cell do not raise it. They cannot be added
//! on top, since any of them may be one of the lost ones, sent again.
//!
//! But nearly always such an *orphaned total* has only overtaken its batches. So a keeper first [holds
//! back](super::held_back) "safe" from the updates under it. If the orphaned total outlasts a
//! [roll call](crate::edge::roll_call), which brings in all that any edge has, its batches are lost.
//! The updates under it are then counted as ever, and [noted](super::notes) as in doubt.
//!
//! New updates may take the count past the total meanwhile, just as the missing ones would. So a total is
//! explained only once the count reaches it without the [unproven](super::unproven) updates. Each keeper's
//! count without those is its *evidence*, and the keepers take the best: whichever of them published the
//! total has had that much ever since, unless it has lost its disk. A total of several ledgers needs the
//! evidence of each, which the tree sums once that total is [contested](Tree::contest).
//!
//! Invariant: no update is put in doubt unless a disk that had counted the total is gone.
//! Cost: a pass over the totals whenever another edge has raised one of this edge's own nodes, and one
//! in each round while there are orphaned totals. A keeper with a backlog has an orphaned total at
//! nearly every cell, so a batch may cost only its own cells, and a turn nothing.

use std::collections::BTreeMap;

use driftwood_flow::Combine;
use serde::{Deserialize, Serialize};

use super::unproven::{Proof, by_node};
use crate::{
    EdgeId, LedgerId, Millis, OpenError, Storage, Ticket, Updates,
    edge::{
        Io,
        ledger::{Ledgers, book::Book},
        message::{Message, Topic},
        roll_call::RollCall,
        tree::{Cells, ClosedSlots, Entries, Node, Slot, SlotSet, Tree, Vector},
    },
    storage::Space,
    stored,
};

/// By then the reports that a total has overtaken have come.
const OVERTAKING_ROUNDS: u8 = 4;
/// The pause between two reviews of the orphaned totals, for each `Tuning::prompt_cells` of them.
/// Reviews then take under a tenth of the edge's time.
const REVIEW_PAUSE_MS: Millis = 5;

/// Where an orphaned total is.
pub(in crate::edge::ledger) type Place = (Slot, Node);

#[derive(Default)]
pub(in crate::edge::ledger) struct OrphanedTotals {
    all: BTreeMap<Place, OrphanedTotal>,
    /// The lost totals that the count has passed, for a mate that still asks about them.
    passed: BTreeMap<Place, OrphanedTotal>,
    /// The totals that came with batches in this turn. The tree hears them together, at its end.
    unheard: BTreeMap<Place, u64>,
    /// How often the tree's own nodes had been raised by others, when it last looked for orphaned
    /// totals.
    measured_at: Option<u64>,
    /// The slots at which an orphaned total may have been passed or explained since then.
    unmeasured: SlotSet,
    /// Before this time, only a new orphaned total or a new round sets off a review.
    review_at: Millis,
    /// The passes over all the totals in this turn, for metrics.
    passes: usize,
    search: Option<Search>,
    /// The mates have yet to be told of an orphaned total, or asked about one that the count has
    /// passed.
    has_news: bool,
    is_unsaved: bool,
}

pub(in crate::edge::ledger) struct OrphanedTotal {
    total: u64,
    /// How much more it would hide.
    pub left: u64,
    pub suspicion: Suspicion,
    /// In order of their totals. This one may have replaced lower totals that are still unexplained.
    unproven: Vec<UnprovenSum>,
    /// The best evidence on record: its count when it heard the total, or a mate's answer.
    vouched: u64,
    /// The mates that have answered about it.
    answered: Vec<EdgeId>,
}

/// What the updates add up to that are late for `total`, and for no higher one.
struct UnprovenSum {
    total: u64,
    amount: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::edge::ledger) enum Suspicion {
    /// For so many more rounds it is taken to have overtaken the reports of the nodes below it, and sets
    /// off no search. It holds back updates all the same.
    Overtaking(u8),
    Suspected,
    /// The present search began after it was heard.
    Sought,
    Lost,
}

impl Suspicion {
    /// For a higher total that takes the place of one with this suspicion.
    fn renewed(self) -> Self {
        if matches!(self, Self::Overtaking(_)) { self } else { Self::Suspected }
    }
}

/// How far the search for the batches under the orphaned totals has come.
#[derive(Clone, Copy)]
enum Search {
    Calling(Ticket),
    /// The roll call is over. Mates may have folded the batches without this keeper, in a pact, or
    /// have counted other bodies under the same stamps.
    CoveringMates,
    /// It has every mate's proofs, and asks once more, so that each mate has the other's too.
    SharingProofs,
}

/// Some totals at one node, and a keeper's evidence for each.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::edge) struct Account {
    pub(in crate::edge::ledger) node: Node,
    pub(in crate::edge::ledger) totals: Entries,
    /// Empty in a question.
    pub(in crate::edge::ledger) evidence: Entries,
}

/// A keeper's question about the totals that it is short of, or a mate's answer.
#[derive(Debug)]
pub(in crate::edge) struct Accounts {
    pub(in crate::edge) ledger: LedgerId,
    pub(in crate::edge::ledger) accounts: Vec<Account>,
    pub(in crate::edge::ledger) proofs: Vec<Proof>,
}

impl Accounts {
    pub fn totals(&self) -> impl Iterator<Item = (Node, &Entries)> {
        self.accounts.iter().map(|it| (it.node, &it.totals))
    }
}

/// A book's orphaned totals on disk: those at each node that are lost, or else still open.
#[derive(Serialize, Deserialize)]
struct StoredOrphans {
    is_lost: bool,
    account: Account,
}

fn key(ledger: LedgerId) -> Vec<u8> {
    Space::Ledgers.key(&[&ledger.0.to_be_bytes(), b"x"])
}

/// A total, and the evidence for it.
#[derive(Clone, Copy)]
struct Item {
    slot: Slot,
    total: u64,
    evidence: u64,
}

impl Account {
    fn new(node: Node, items: &[Item], cells: &mut Cells) -> Self {
        let mut column = |number: fn(&Item) -> u64| {
            cells.entries_of(items.iter().map(|it| (it.slot, number(it))).collect())
        };
        Self { node, totals: column(|it| it.total), evidence: column(|it| it.evidence) }
    }

    fn resolve(&self, cells: &mut Cells) -> Vec<Item> {
        let evidence = BTreeMap::from_iter(cells.resolve(&self.evidence));
        let item =
            |(slot, total)| Item { slot, total, evidence: *evidence.get(&slot).unwrap_or(&0) };
        cells.resolve(&self.totals).map(item).collect()
    }
}

impl OrphanedTotal {
    fn new(total: u64, left: u64, suspicion: Suspicion) -> Self {
        Self { total, left, suspicion, unproven: Vec::new(), vouched: 0, answered: Vec::new() }
    }

    /// Whether the mates are told of it. A new total above the leaf first waits for this round's reports.
    fn is_open(&self) -> bool {
        !matches!(self.suspicion, Suspicion::Overtaking(OVERTAKING_ROUNDS) | Suspicion::Lost)
    }

    /// One that only seems early is found again after a restart, unless late updates have passed it.
    fn is_stored(&self) -> bool {
        !matches!(self.suspicion, Suspicion::Overtaking(_)) || !self.unproven.is_empty()
    }

    /// The lowest total that is still to be explained. Evidence for it holds for the higher ones too.
    pub fn lowest(&self) -> u64 {
        self.unproven.first().map_or(self.total, |it| it.total.min(self.total))
    }

    /// The highest total that is still to be explained.
    pub fn highest(&self) -> u64 {
        self.unproven.last().map_or(self.total, |it| it.total.max(self.total))
    }

    /// How much of the ledger's `count` may be in `total`.
    fn evidence(&self, total: u64, count: u64) -> u64 {
        if self.suspicion == Suspicion::Lost && total <= self.total {
            return self.vouched;
        }
        let late = self.unproven.iter().filter(|it| total <= it.total);
        late.fold(count, |rest, it| rest.saturating_sub(it.amount))
    }

    /// Whether `counts` reach `total` without the updates that are unproven at every keeper.
    fn is_explained(&self, total: u64, counts: Counts) -> bool {
        let best = self.evidence(total, counts.of_ledger).max(self.vouched);
        counts.of_node.saturating_sub(counts.of_ledger.saturating_sub(best)) >= total
    }
}

/// What is known to be under the node of an orphaned total, and this ledger's part of that.
#[derive(Clone, Copy)]
struct Counts {
    of_node: u64,
    of_ledger: u64,
}

impl OrphanedTotals {
    pub fn forget(&mut self, closed: &ClosedSlots) {
        self.is_unsaved |= !self.all.is_empty();
        self.all.retain(|&(slot, _), _| !closed.contains(slot));
        self.passed.retain(|&(slot, _), _| !closed.contains(slot));
        self.unheard.retain(|&(slot, _), _| !closed.contains(slot));
        // The next review lets go of the updates that those held back.
        (self.measured_at, self.unmeasured) = Default::default();
    }

    /// The book has counted its pending log again, and may have come to less.
    pub fn note_recounted(&mut self) {
        self.measured_at = None;
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn get(&self, place: Place) -> Option<&OrphanedTotal> {
        self.all.get(&place)
    }

    /// Takes an `amount` that has just been counted off the orphaned totals at `slot`, the lowest
    /// first. Gives each that hides some of it, with how much of the amount lies above that.
    pub fn cover(&mut self, slot: Slot, mut amount: u64) -> Vec<(Place, u64)> {
        let mut covers = Vec::new();
        let orphans = self.all.range_mut((slot, LedgerId(0).into())..);
        for (&place, orphan) in orphans.take_while(|(place, _)| place.0 == slot) {
            let under = amount.min(orphan.left);
            (amount, orphan.left) = (amount - under, orphan.left - under);
            if under > 0 {
                covers.push((place, amount));
                if orphan.left == 0 {
                    self.has_news = true;
                    self.unmeasured.insert(slot);
                }
            }
        }
        covers
    }

    /// Whether there is an orphaned total at `place`, and `total` may yet be explained there.
    pub fn is_undecided(&self, place: Place, total: u64) -> bool {
        self.get(place).is_some_and(|it| it.suspicion != Suspicion::Lost || it.total < total)
    }

    /// How much of the ledger's `count` may be in the `total` at `place`, as far as this keeper knows.
    fn evidence(&self, place: Place, total: u64, count: u64) -> u64 {
        let passed = self.passed.get(&place).filter(|it| total <= it.total);
        passed.or(self.get(place)).map_or(count, |it| it.evidence(total, count))
    }

    /// Whether the updates that are late for `total` still matter.
    pub fn has_unproven(&self, place: Place, total: u64) -> bool {
        self.get(place).is_some_and(|it| it.unproven.iter().any(|sum| sum.total == total))
    }

    /// An `amount` has been counted that is late for `total`.
    pub fn add_unproven(&mut self, place: Place, total: u64, amount: u64) {
        let is_undecided = self.is_undecided(place, total);
        let Some(orphan) = self.all.get_mut(&place).filter(|_| is_undecided) else { return };
        if !orphan.is_stored() {
            (self.is_unsaved, self.review_at) = (true, 0);
        }
        let sums = &mut orphan.unproven;
        match sums.binary_search_by_key(&total, |it| it.total) {
            Ok(at) => sums[at].amount = sums[at].amount.saturating_add(amount),
            Err(at) => sums.insert(at, UnprovenSum { total, amount }),
        }
    }

    /// Such an `amount` has been proved.
    pub fn remove_unproven(&mut self, place: Place, total: u64, amount: u64) {
        let sums = self.all.get_mut(&place).into_iter().flat_map(|it| &mut it.unproven);
        for sum in sums.filter(|it| it.total == total) {
            sum.amount = sum.amount.saturating_sub(amount);
            self.unmeasured.insert(place.0);
            self.has_news = true;
        }
    }

    /// Each orphaned total, by node and slot. It is for millions of lookups.
    pub fn by_node(&self) -> BTreeMap<Node, Vector<Option<&OrphanedTotal>>> {
        let mut by_node = BTreeMap::<_, Vector<_>>::new();
        for (&(slot, node), orphan) in &self.all {
            *by_node.entry(node).or_default().entry(slot) = Some(orphan);
        }
        by_node
    }

    /// By how much the lost totals still stand above the counts, summed over the cells.
    pub fn lost(&self) -> u64 {
        let lost = self.all.values().filter(|it| it.suspicion == Suspicion::Lost);
        lost.map(|it| it.left).fold(0, u64::saturating_add)
    }

    /// Brings the orphaned total at `place` up to the `counts`, and drops it if they settle it.
    fn drop_if_over(&mut self, place: Place, counts: Counts, tree: &Tree) {
        let Some(orphan) = self.all.get_mut(&place) else { return };
        let (left, was_stored) = (orphan.total.saturating_sub(counts.of_node), orphan.is_stored());
        self.has_news |= std::mem::replace(&mut orphan.left, left) > 0 && left == 0;
        while let Some(&UnprovenSum { total, .. }) = orphan.unproven.first()
            && orphan.is_explained(total, counts)
            && !tree.is_contested(place.0, place.1, total)
        {
            orphan.unproven.remove(0);
            self.is_unsaved = true;
            orphan.answered.clear();
        }
        if left > 0 {
            return;
        }
        match orphan.unproven.first().map(|it| it.total) {
            None => {
                self.is_unsaved |= was_stored;
                let lost = self.all.remove(&place).filter(|it| it.suspicion == Suspicion::Lost);
                self.passed.extend(lost.map(|it| (place, it)));
            }
            // A batch has brought a higher total, which takes a search of its own.
            Some(total) if orphan.total < total => {
                (orphan.total, orphan.left) = (total, total.saturating_sub(counts.of_node));
                (orphan.suspicion, self.is_unsaved) = (orphan.suspicion.renewed(), true);
            }
            Some(_) => {}
        }
    }

    /// The `total` at `place` is above what is counted under it.
    fn note_short(&mut self, place: Place, is_leaf: bool, counts: Counts, total: u64) {
        let counted = counts.of_node;
        // Above the leaf totals rise too often to begin the search again each time.
        let is_lower = |it: &OrphanedTotal| it.total < total && (is_leaf || it.total <= counted);
        if !self.all.get(&place).is_none_or(is_lower) {
            return;
        }
        // A leaf's total has left its keeper only after its batches, as a rule to this one too.
        let suspicion =
            if is_leaf { Suspicion::Suspected } else { Suspicion::Overtaking(OVERTAKING_ROUNDS) };
        // All that it has counted so far may be in the total.
        let new =
            OrphanedTotal { vouched: counts.of_ledger, ..OrphanedTotal::new(0, 0, suspicion) };
        let orphan = self.all.entry(place).or_insert(new);
        (orphan.total, orphan.left) = (total, total.saturating_sub(counted));
        orphan.suspicion = orphan.suspicion.renewed();
        orphan.answered.clear();
        if orphan.is_stored() {
            // It must be stored in the same commit as the first update that it holds back.
            (self.is_unsaved, self.review_at) = (true, 0);
        }
        self.has_news |= is_leaf;
    }

    fn has(&self, suspicion: Suspicion) -> bool {
        self.all.values().any(|it| it.suspicion == suspicion)
    }
}

impl Book {
    /// Reads what an earlier run has found.
    pub(in crate::edge::ledger) fn load_orphans(
        &mut self,
        tree: &mut Tree,
        disk: &mut dyn Storage,
    ) -> Result<(), OpenError> {
        let records = disk.get(&key(self.id)).map(|it| stored::decode::<Vec<_>>(&it)).transpose();
        let records = records.map_err(|_| OpenError::Damaged("lost totals"))?.unwrap_or_default();
        for StoredOrphans { is_lost, account } in records {
            let node = account.node;
            let suspicion = if is_lost { Suspicion::Lost } else { Suspicion::Suspected };
            for Item { slot, total, evidence: vouched } in account.resolve(&mut tree.cells) {
                // A restored disk has the book, and none of the totals that were only heard.
                if tree.shape.above(self.id).any(|it| it == node)
                    && (total <= tree.total_of(node, slot) || tree.is_contested(slot, node, total))
                {
                    let left = total.saturating_sub(self.under(node, slot, tree));
                    let orphan =
                        OrphanedTotal { vouched, ..OrphanedTotal::new(total, left, suspicion) };
                    self.orphans.all.insert((slot, node), orphan);
                }
            }
        }
        self.load_unproven(&mut tree.cells, disk)?;
        self.load_held_back(&mut tree.cells, disk)
    }

    fn save_orphans(&mut self, tree: &mut Tree, disk: &mut dyn Storage) {
        let mut records = Vec::new();
        for node in Vec::from_iter(tree.shape.above(self.id)) {
            for is_lost in [true, false] {
                let stored = self.orphans.all.iter().filter(|(place, it)| {
                    place.1 == node
                        && it.is_stored()
                        && (it.suspicion == Suspicion::Lost) == is_lost
                });
                let items = Vec::from_iter(stored.map(|(&(slot, _), it)| Item {
                    slot,
                    total: it.total,
                    evidence: it.vouched,
                }));
                if !items.is_empty() {
                    let account = Account::new(node, &items, &mut tree.cells);
                    records.push(StoredOrphans { is_lost, account });
                }
            }
        }
        match records.is_empty() {
            true => disk.delete(&key(self.id)),
            false => disk.put(&key(self.id), &stored::encode(&records)),
        }
    }

    /// What is known to be under one of the ledger's nodes. All that is counted must have been shown.
    fn under(&self, node: Node, slot: Slot, tree: &Tree) -> u64 {
        if node != self.id.into() {
            return tree.sum_under(node, slot);
        }
        // A seal has its own rule for what its totals have above its summary's.
        let seal = self.seal.as_ref().filter(|_| !self.lacks_summary());
        self.shown_sum(slot).max(seal.map_or(0, |seal| seal.published.get(slot)))
    }

    fn counts(&self, (slot, node): Place, tree: &Tree) -> Counts {
        Counts {
            of_node: self.under(node, slot, tree),
            of_ledger: self.under(self.id.into(), slot, tree),
        }
    }

    /// At each node that has an orphaned total at `slot`, the highest total that is still to be explained.
    pub(super) fn unexplained_at(
        &self,
        slot: Slot,
        tree: &Tree,
    ) -> impl Iterator<Item = (Place, u64)> {
        let orphans = self.orphans.all.range((slot, LedgerId(0).into())..);
        orphans.take_while(move |(place, _)| place.0 == slot).map(move |(&place, orphan)| {
            // Above the leaf, a higher total does not take the place of an open one.
            let heard = Some(tree.total_of(place.1, slot));
            let short =
                heard.filter(|&it| place.1.level() > 0 && tree.sum_under(place.1, slot) < it);
            (place, orphan.highest().max(short.unwrap_or(0)))
        })
    }

    /// Must come before it counts a batch, which a total that it has just heard may hide.
    pub(in crate::edge::ledger) fn notice_orphans(&mut self, tree: &mut Tree) {
        if !self.may_fold() {
            return;
        }
        if self.orphans.measured_at != Some(tree.own_hearings) {
            self.measure(tree);
        } else if !self.orphans.unmeasured.is_empty() {
            let slots = self.orphans.unmeasured.take();
            self.measure_at(&slots, tree);
        }
    }

    /// Takes in `totals` that came with a batch, at the cost of only their own cells.
    pub(super) fn hear_orphans(
        &mut self,
        totals: impl Iterator<Item = (Place, u64)>,
        tree: &mut Tree,
    ) {
        self.show_all(tree);
        let nodes = Vec::from_iter(tree.shape.above(self.id));
        for (place @ (slot, node), total) in totals {
            if !nodes.contains(&node) || tree.cells.combine(slot) != Combine::Sum {
                continue;
            }
            // A seal has settled which of the earlier totals survive.
            if tree.total_of(node, slot) < total && self.seal.is_some() {
                continue;
            }
            if self.under(node, slot, tree) < total {
                self.hear_orphan(place, total, tree);
            }
            tree.contest(slot, node, total);
            self.join_contests(place, tree);
        }
    }

    fn hear_orphan(&mut self, place @ (slot, node): Place, total: u64, tree: &Tree) {
        self.orphans.note_short(place, node == self.id.into(), self.counts(place, tree), total);
        if tree.total_of(node, slot) < total {
            let unheard = self.orphans.unheard.entry(place).or_default();
            *unheard = total.max(*unheard);
        }
    }

    /// Takes each contested total at `place` for an orphaned one, even if the count has passed it, so
    /// that this ledger's new updates are late for it too.
    fn join_contests(&mut self, place @ (slot, node): Place, tree: &mut Tree) {
        for total in tree.open_contests(slot, node) {
            if self.orphans.has_unproven(place, total) {
                continue;
            }
            self.hear_orphan(place, total, tree);
            if !self.orphans.is_undecided(place, total) {
                tree.lose_contest(slot, node, total);
                continue;
            }
            self.orphans.add_unproven(place, total, 0);
            // A lower total may still be newer than the search for a higher one.
            let orphan = self.orphans.all.get_mut(&place).filter(|it| total < it.total);
            if let Some(orphan) = orphan.filter(|it| it.suspicion == Suspicion::Sought) {
                orphan.suspicion = Suspicion::Suspected;
            }
        }
    }

    /// Tells the tree how much of the ledger's count at `slot` may be in each contested total.
    fn give_evidence(&self, slot: Slot, tree: &mut Tree) {
        let count = self.under(self.id.into(), slot, tree);
        let evidence = |node, total| self.orphans.evidence((slot, node), total, count);
        tree.raise_evidence(slot, self.id.into(), evidence);
    }

    /// Drops the orphaned totals that are explained, and finds new ones.
    fn measure(&mut self, tree: &mut Tree) {
        self.orphans.measured_at = Some(tree.own_hearings);
        self.orphans.unmeasured.take();
        self.orphans.passes += 1;
        let sums = 0..tree.cells.len() as Slot;
        let sums = Vec::from_iter(sums.filter(|&it| tree.cells.combine(it) == Combine::Sum));
        self.measure_at(&sums, tree);
    }

    /// The same, for the sums at `slots`.
    fn measure_at(&mut self, slots: &[Slot], tree: &mut Tree) {
        self.show_all(tree);
        slots.iter().for_each(|&slot| self.give_evidence(slot, tree));
        for node in Vec::from_iter(tree.shape.above(self.id)) {
            let is_leaf = node == self.id.into();
            for (&slot, total) in slots.iter().zip(tree.totals_of(node, slots)) {
                self.join_contests((slot, node), tree);
                let counted = self.under(node, slot, tree);
                if counted >= total && self.orphans.get((slot, node)).is_none() {
                    continue;
                }
                let counts = self.counts((slot, node), tree);
                self.orphans.drop_if_over((slot, node), counts, tree);
                if counted < total {
                    self.orphans.note_short((slot, node), is_leaf, counts, total);
                }
            }
        }
    }

    /// Counts down the rounds for which orphaned totals are taken to have overtaken reports.
    fn age_orphans(&mut self, is_new_round: bool) {
        let OrphanedTotals { all, is_unsaved, .. } = &mut self.orphans;
        for OrphanedTotal { suspicion, .. } in all.values_mut() {
            if let Suspicion::Overtaking(rounds) = suspicion {
                *rounds -= u8::from(is_new_round);
                if *rounds == 0 {
                    (*suspicion, *is_unsaved) = (Suspicion::Suspected, true);
                }
            }
        }
    }

    /// Tells the mates the totals that it is short of, or has passed. Each answers with its evidence.
    fn ask_mates(&mut self, tree: &mut Tree, io: &mut Io) {
        let open = self.orphans.all.iter().filter(|(_, it)| it.is_open());
        let open = Vec::from_iter(open.map(|(&place, it)| (place, it.lowest())));
        // A keeper in doubt is about to get most of them from those mates.
        if open.is_empty() || !self.awaited.is_empty() {
            return;
        }
        let totals = by_node(open, &mut tree.cells);
        for &mate in &self.mates {
            let is_sending = io.links.is_sending(mate, Topic::OrphanedTotals(self.id));
            if io.links.is_alive(mate, io.now) && !is_sending {
                let account =
                    |(node, totals)| Account { node, totals, evidence: Entries::default() };
                let accounts = totals.iter().cloned().map(account).collect();
                let question = Accounts { ledger: self.id, accounts, proofs: self.proofs() };
                io.links.send_totals(mate, Message::OrphanedTotals(question));
            }
        }
    }

    /// Moves the search on, and says whether it has just ended.
    fn search(&mut self, is_new_round: bool, roll_call: &mut RollCall, io: &Io) -> bool {
        let (OrphanedTotals { all, search, has_news, .. }, leaf) =
            (&mut self.orphans, self.id.into());
        let has_mates = self.mates.iter().all(|&mate| io.links.is_alive(mate, io.now));
        match *search {
            None if is_new_round => {
                let suspected = all.iter_mut().filter(|it| it.1.suspicion == Suspicion::Suspected);
                let mut is_short = false;
                for (place, orphan) in suspected {
                    orphan.suspicion = Suspicion::Sought;
                    is_short |= place.1 == leaf;
                    *search = Some(Search::Calling(roll_call.renew(None)));
                }
                if is_short {
                    // A mate may have counted another body under some stamp. To ask takes no roll call.
                    self.plan_comparison();
                }
            }
            None => {}
            Some(Search::Calling(ticket)) => {
                let ticket = roll_call.renew(Some(ticket));
                roll_call.want(ticket);
                *search = Some(Search::Calling(ticket));
                if roll_call.has_reached(ticket) && has_mates {
                    (*search, *has_news) = (Some(Search::CoveringMates), true);
                    // Answers from before the roll call's end do not count.
                    all.values_mut().for_each(|it| it.answered.clear());
                    self.closing.clear();
                    self.void_answers();
                    self.talks.pursued.extend(&self.mates);
                    self.plan_comparison();
                }
            }
            // A silent mate is no longer pursued.
            Some(_) if !has_mates => *search = Some(Search::Calling(roll_call.renew(None))),
            Some(stage) => {
                let sought = all.iter().filter(|(_, it)| it.suspicion == Suspicion::Sought);
                let mut asked =
                    sought.filter(|(place, it)| place.1 == leaf || !it.unproven.is_empty());
                let is_answered = self.awaited.is_empty()
                    && self.talks.pursued.is_empty()
                    && asked.all(|(_, it)| it.answered.len() >= self.mates.len());
                if !is_answered || matches!(stage, Search::SharingProofs) {
                    return is_answered;
                }
                (*search, *has_news) = (Some(Search::SharingProofs), true);
                all.values_mut().for_each(|it| it.answered.clear());
            }
        }
        false
    }

    /// Takes what the search has not explained for lost.
    fn end_search(&mut self, tree: &mut Tree, io: &mut Io) {
        self.measure(tree);
        let OrphanedTotals { all, search, is_unsaved, .. } = &mut self.orphans;
        let mut lost = Vec::new();
        for (&place, orphan) in all.iter().filter(|it| it.1.suspicion == Suspicion::Sought) {
            io.note("totals_found_without_batches");
            lost.push((place, orphan.total, orphan.left));
            *is_unsaved = true;
        }
        *search = None;
        let leaf = self.id.into();
        for ((slot, node), total, left) in lost {
            let count = self.under(leaf, slot, tree);
            self.orphans.all.entry((slot, node)).and_modify(|it| {
                it.vouched = it.evidence(it.lowest(), count).max(it.vouched);
                it.suspicion = Suspicion::Lost;
                it.unproven.retain(|sum| total < sum.total);
            });
            tree.lose_contest(slot, node, total);
            let reach = count.saturating_add(left);
            self.note_lost_total(slot, if node == leaf { total } else { reach }, io);
        }
    }
}

impl Ledgers {
    /// Has each book look again at the cells whose contests have begun or ended.
    pub fn note_contests(&mut self, tree: &mut Tree) {
        for slot in tree.take_contest_news() {
            for book in self.books.values_mut() {
                book.orphans.unmeasured.insert(slot);
                book.orphans.has_news = true;
            }
        }
    }

    /// Brings its ledgers' evidence up to date, for an answer that may end another keeper's search.
    pub fn give_evidence(&mut self, tree: &mut Tree) {
        let slots = tree.contested_slots();
        for book in self.books.values().filter(|it| it.may_fold()) {
            slots.iter().for_each(|&slot| book.give_evidence(slot, tree));
        }
    }

    /// Looks after each book's orphaned totals.
    pub fn watch_orphans(
        &mut self,
        is_new_round: bool,
        roll_call: &mut RollCall,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let has_lost_disks = roll_call.disk_incarnations().has_changed();
        let mut hidden = Vec::new();
        self.end_recovery_logs(roll_call, io);
        self.note_contests(tree);
        let has_retired = || self.layout.edges().count() < self.layout.edge_count().into();
        for book in self.books.values_mut().filter(|book| !book.orphans.unheard.is_empty()) {
            let unheard = by_node(std::mem::take(&mut book.orphans.unheard), &mut tree.cells);
            tree.hear(&unheard, io.disk);
        }
        for book in self.books.values_mut() {
            if !book.may_fold() {
                // It judges nothing before it has its past, but must not forget what batches have brought.
                if std::mem::take(&mut book.orphans.is_unsaved) {
                    book.save_orphans(tree, io.disk);
                }
                book.save_held_back(&mut tree.cells, io.disk);
                continue;
            }
            let was_searching = book.orphans.search.is_some();
            let is_stale = book.orphans.measured_at != Some(tree.own_hearings);
            let has_changed = book.orphans.has_news || book.orphans.is_unsaved;
            let is_due = is_stale
                || has_changed && (is_new_round || book.orphans.review_at <= io.now)
                || is_new_round && !book.orphans.is_empty();
            if is_due {
                book.measure(tree);
                let pauses = book.orphans.all.len() / self.tuning.prompt_cells.max(1);
                book.orphans.review_at = io.now + pauses as Millis * REVIEW_PAUSE_MS;
                book.age_orphans(is_new_round);
                if !book.orphans.has(Suspicion::Sought) {
                    book.orphans.search = None;
                }
                let mut orphans = book.orphans.all.values();
                if orphans.all(|it| it.suspicion == Suspicion::Lost && it.unproven.is_empty()) {
                    book.forget_unproven(io.disk);
                }
            }
            if is_new_round {
                book.begin_comparison(io);
            }
            let has_ended = book.search(is_new_round, roll_call, io);
            if has_ended {
                book.end_search(tree, io);
            }
            if is_due || has_ended {
                let (has_let_go, lost) = book.settle_held_back(&mut tree.cells, io.disk);
                // Their devices may have added them to a total that hid them.
                self.has_hidden |= has_let_go && was_searching && (has_lost_disks || has_retired());
                hidden.extend(lost);
                if std::mem::take(&mut book.orphans.has_news) || is_new_round {
                    book.ask_mates(tree, io);
                }
                if std::mem::take(&mut book.orphans.is_unsaved) {
                    book.save_orphans(tree, io.disk);
                }
            }
            book.save_held_back(&mut tree.cells, io.disk);
            for _ in 0..std::mem::take(&mut book.orphans.passes) {
                io.note("orphans_sought_in_all_totals");
            }
        }
        self.put_in_doubt(hidden, tree, io);
    }

    /// A mate is short of some totals, or was.
    pub fn on_orphans(&mut self, mate: EdgeId, question: &Accounts, tree: &mut Tree, io: &mut Io) {
        let ledger = question.ledger;
        self.hear_proofs(&question.proofs, &mut tree.cells, io.disk);
        let Some(book) = self.books.get_mut(&ledger).filter(|it| it.may_fold()) else { return };
        let totals = question.accounts.iter().map(|it| (it.node, it.totals.clone()));
        tree.hear(&Vec::from_iter(totals), io.disk);
        book.measure(tree);
        let mut accounts = Vec::new();
        for account in &question.accounts {
            let mut items = account.resolve(&mut tree.cells);
            for Item { slot, total, evidence } in &mut items {
                let count = book.under(ledger.into(), *slot, tree);
                *evidence = book.orphans.evidence((*slot, account.node), *total, count);
            }
            accounts.push(Account::new(account.node, &items, &mut tree.cells));
        }
        io.send(mate, Message::Evidence(Accounts { ledger, accounts, proofs: book.proofs() }));
    }

    /// The answer to that.
    pub fn on_evidence(&mut self, mate: EdgeId, answer: &Accounts, tree: &mut Tree, io: &mut Io) {
        self.hear_proofs(&answer.proofs, &mut tree.cells, io.disk);
        let book = self.books.get_mut(&answer.ledger);
        let Some(book) = book.filter(|it| it.mates.contains(&mate)) else { return };
        for account in &answer.accounts {
            for Item { slot, total, evidence } in account.resolve(&mut tree.cells) {
                let orphan = book.orphans.all.get_mut(&(slot, account.node));
                let Some(orphan) = orphan.filter(|it| it.lowest() == total && it.is_open()) else {
                    continue;
                };
                orphan.answered.retain(|it| *it != mate && book.mates.contains(it));
                orphan.answered.push(mate);
                if orphan.vouched < evidence {
                    orphan.vouched = evidence;
                    book.orphans.is_unsaved |= orphan.left == 0;
                    book.orphans.unmeasured.insert(slot);
                }
            }
        }
    }

    /// The ledger for updates that this edge stamps now: `home`, unless a lost total would hide them
    /// there. No total can have them yet, so under another node they count on top of it.
    pub fn clear_of_lost_totals(
        &self,
        home: LedgerId,
        updates: &Updates,
        tree: &mut Tree,
    ) -> LedgerId {
        let orphans = self.books.get(&home).map(|book| &book.orphans);
        let Some(orphans) = orphans.filter(|it| !it.is_empty()) else { return home };
        let slots = tree.cells.slots(updates.cells()).unwrap_or_default();
        let is_lost = |place| orphans.get(place).is_some_and(|it| it.suspicion == Suspicion::Lost);
        let lost =
            tree.shape.above(home).filter(|&it| slots.iter().any(|&slot| is_lost((slot, it))));
        let Some(highest) = lost.last() else { return home };
        let is_clear = |&ledger: &LedgerId| {
            self.can_count(ledger)
                && !self.is_sealed(ledger)
                && tree.shape.above(ledger).all(|node| node != highest)
        };
        self.books.keys().copied().chain(self.layout.ledgers()).find(is_clear).unwrap_or(home)
    }
}
