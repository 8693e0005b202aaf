//! Totals that have outlived their batches, and the updates that they hide.
//!
//! If all three disks of a batch are lost after its total was [published](crate::edge::ledger::visibility::barrier), or both of a
//! pact, that total stands above what is counted: in the ledger's leaf of the tree, or only in a node
//! above it. Totals merge by max, so the next updates of that cell do not raise it. They cannot be added
//! on top, since any of them may be one of the lost ones, sent again.
//!
//! But nearly always such an *orphaned total* has only overtaken its batches. So a keeper first [holds
//! back](super::held_back) "safe" from the updates under it. If the orphaned total outlasts a
//! [roll call](crate::edge::roll_call), which brings in all that any edge has, its batches are lost.
//! The updates under it are then counted as ever, and [noted](super::notes) as in doubt.
//!
//! New updates may take the count past the total meanwhile, just as the missing ones would. The keepers
//! then compare their [`Evidence`]: whichever of them published the total has had that much ever
//! since, unless it has lost its disk.
//!
//! Invariant: no update is put in doubt unless a disk that had counted the total is gone.
//! Cost: a pass over the totals whenever another edge has raised one of this edge's own nodes, and one
//! in each round while there are orphaned totals. A keeper with a backlog has an orphaned total at
//! nearly every cell, so a batch may cost only its own cells, and a turn nothing.

use std::collections::BTreeMap;

use driftwood_flow::Combine;
use serde::{Deserialize, Serialize};

use super::unproven::{Credit, Unproven};
use crate::{
    EdgeId, LedgerId, Millis, OpenError, Storage, Ticket, Updates,
    batch::BatchId,
    edge::{
        Io,
        ledger::{Ledgers, book::Book, book::slice::Slice},
        message::{Message, Topic},
        roll_call::RollCall,
        tree::{Cells, Entries, Node, Slot, SlotSet, Tree, Vector},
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
    /// The lost totals at the leaf that the count has passed, for a mate that still asks about them.
    passed: BTreeMap<Slot, (u64, Evidence)>,
    /// How often the tree's own nodes had been raised by others, when it last looked for orphaned
    /// totals.
    measured_at: Option<u64>,
    /// The slots at which an orphaned total may have been passed or explained since then.
    unmeasured: SlotSet,
    /// Before this time, only a new orphaned total or a new round sets off a review.
    review_at: Millis,
    /// The passes over all the totals in this turn, for metrics.
    passes: usize,
    /// No disk was known to be lost at the last turn, and no totals have been compared since.
    is_trusting: bool,
    search: Option<Search>,
    unproven: Unproven,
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
    own: Evidence,
    of_mates: Vec<(EdgeId, Evidence)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::edge::ledger) enum Suspicion {
    /// For so many more rounds it is taken to have overtaken the reports of the nodes below it.
    Overtaking(u8),
    Suspected,
    /// The present search began after it was heard.
    Sought,
    Lost,
}

/// What one keeper has counted towards a total, without any update that may be newer.
#[derive(Clone, Copy, Default)]
struct Evidence {
    /// Its count when it heard the total.
    before: u64,
    /// What carriers have brought it since, from their backlogs.
    recovered: u64,
}

/// How far the search for the batches under the orphaned totals has come.
#[derive(Clone, Copy)]
enum Search {
    Calling(Ticket),
    /// The roll call is over. Mates may have folded the batches without this keeper, in a pact, or
    /// have counted other bodies under the same stamps.
    CoveringMates,
}

/// Some totals at one node, and a keeper's [`Evidence`] for each.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::edge) struct Account {
    pub(in crate::edge::ledger) totals: Entries,
    pub(in crate::edge::ledger) before: Entries,
    pub(in crate::edge::ledger) recovered: Entries,
}

/// A book's orphaned totals on disk: those at each node that are lost, or else still open.
#[derive(Serialize, Deserialize)]
struct StoredOrphans {
    node: Node,
    is_lost: bool,
    account: Account,
}

fn key(ledger: LedgerId) -> Vec<u8> {
    Space::Ledgers.key(&[&ledger.0.to_be_bytes(), b"x"])
}

impl Account {
    fn new(all: &[(Slot, u64, Evidence)], cells: &mut Cells) -> Self {
        let mut column = |number: fn(&(Slot, u64, Evidence)) -> u64| {
            cells.entries_of(all.iter().map(|it| (it.0, number(it))).collect())
        };
        let (before, recovered) = (column(|it| it.2.before), column(|it| it.2.recovered));
        Self { totals: column(|it| it.1), before, recovered }
    }

    /// Each slot, its total and the evidence for that.
    fn resolve(&self, cells: &mut Cells) -> Vec<(Slot, u64, Evidence)> {
        let [before, recovered] =
            [&self.before, &self.recovered].map(|it| BTreeMap::from_iter(cells.resolve(it)));
        let evidence = |slot| {
            let [before, recovered] = [&before, &recovered].map(|it| *it.get(&slot).unwrap_or(&0));
            Evidence { before, recovered }
        };
        cells.resolve(&self.totals).map(|(slot, total)| (slot, total, evidence(slot))).collect()
    }
}

impl OrphanedTotal {
    fn is_open(&self) -> bool {
        matches!(self.suspicion, Suspicion::Suspected | Suspicion::Sought)
    }

    /// How much this keeper has counted towards the total, and has no evidence for.
    fn uncredited(&self) -> u64 {
        (self.total - self.left).saturating_sub(self.own.before).saturating_sub(self.own.recovered)
    }

    /// Whether the keepers have reached its total without the updates that came from clients since.
    fn is_explained(&self) -> bool {
        let all = || self.of_mates.iter().map(|it| it.1).chain([self.own]);
        let before = all().map(|it| it.before).max().unwrap_or(0);
        all().map(|it| it.recovered).fold(before, u64::saturating_add) >= self.total
    }
}

impl OrphanedTotals {
    /// The book has counted its pending log again, and may have come to less.
    pub fn note_recounted(&mut self) {
        self.measured_at = None;
        self.unproven.is_incomplete = self.has_open();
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

    /// Notes what a batch has just added to the cells of the open orphaned totals at its leaf, whether
    /// it lies under them or above.
    pub fn note_unproven(&mut self, id: BatchId, slice: &Slice) {
        let is_open = |slot| self.get((slot, id.ledger.into())).is_some_and(OrphanedTotal::is_open);
        let amounts = slice.slots.iter().copied().zip(slice.amounts().iter().copied());
        let amounts = amounts.filter(|&(slot, _)| is_open(slot)).collect();
        self.unproven.note_counted(id, amounts);
    }

    /// Adds to this keeper's evidence what a carrier's batch explains.
    pub fn note_carried_by(&mut self, carrier: EdgeId, id: BatchId, is_for_client: bool) {
        if is_for_client {
            return self.unproven.note_fresh_at(carrier, id);
        }
        let leaf = id.ledger.into();
        let amounts = match self.unproven.take_credit(carrier, id) {
            Credit::Amounts(amounts) => amounts,
            Credit::AllCounted => {
                let at_leaf = self.all.iter().filter(|(place, _)| place.1 == leaf);
                at_leaf.map(|(place, it)| (place.0, it.uncredited())).collect()
            }
        };
        for (slot, amount) in amounts {
            if let Some(orphan) = self.all.get_mut(&(slot, leaf)).filter(|it| it.is_open()) {
                orphan.own.recovered = orphan.own.recovered.saturating_add(amount);
                self.is_unsaved = true;
                self.unmeasured.insert(slot);
            }
        }
    }

    /// The suspicion of each orphaned total, by node and slot. It is for millions of lookups.
    pub fn suspicions(&self) -> BTreeMap<Node, Vector<Option<Suspicion>>> {
        let mut by_node = BTreeMap::<_, Vector<_>>::new();
        for (&(slot, node), orphan) in &self.all {
            *by_node.entry(node).or_default().entry(slot) = Some(orphan.suspicion);
        }
        by_node
    }

    /// By how much the lost totals still stand above the counts, summed over the cells.
    pub fn lost(&self) -> u64 {
        let lost = self.all.values().filter(|it| it.suspicion == Suspicion::Lost);
        lost.map(|it| it.left).fold(0, u64::saturating_add)
    }

    /// Brings the orphaned total at `place` up to what is `counted` under it, and drops it if that
    /// settles it.
    fn drop_if_over(&mut self, place: Place, is_leaf: bool, counted: u64) {
        let Some(orphan) = self.all.get_mut(&place) else { return };
        let left = orphan.total.saturating_sub(counted);
        self.has_news |= std::mem::replace(&mut orphan.left, left) > 0 && left == 0;
        // Above the leaf, a late report looks just like a new one.
        if left == 0 && (!is_leaf || !orphan.is_open() || orphan.is_explained()) {
            if is_leaf && !orphan.is_open() {
                self.passed.insert(place.0, (orphan.total, orphan.own));
            }
            self.is_unsaved |= !matches!(orphan.suspicion, Suspicion::Overtaking(_));
            self.all.remove(&place);
        }
    }

    /// The `total` at `place` is above what is `counted` under it.
    fn note_short(&mut self, place: Place, is_leaf: bool, counted: u64, total: u64) {
        let is_lower = |it: &OrphanedTotal| is_leaf && it.left > 0 && it.total < total;
        if !self.all.get(&place).is_none_or(is_lower) {
            return;
        }
        // A leaf's total has left its keeper only after its batches, as a rule to this one too.
        let suspicion = if self.is_trusting && !is_leaf {
            Suspicion::Overtaking(OVERTAKING_ROUNDS)
        } else {
            // It must be stored in the same commit as the first update that it holds back.
            (self.is_unsaved, self.review_at) = (true, 0);
            Suspicion::Suspected
        };
        let (left, own) = (total - counted, Evidence { before: counted, recovered: 0 });
        self.all.insert(place, OrphanedTotal { total, left, suspicion, own, of_mates: Vec::new() });
        self.has_news |= is_leaf;
    }

    fn has_open(&self) -> bool {
        self.all.values().any(OrphanedTotal::is_open)
    }

    fn has(&self, suspicion: Suspicion) -> bool {
        self.all.values().any(|it| it.suspicion == suspicion)
    }

    /// Those at `node` that `are_wanted`, with this keeper's evidence.
    fn at(
        &self,
        node: Node,
        are_wanted: impl Fn(&OrphanedTotal) -> bool,
    ) -> Vec<(Slot, u64, Evidence)> {
        let wanted = self.all.iter().filter(|(place, it)| place.1 == node && are_wanted(it));
        wanted.map(|(place, it)| (place.0, it.total, it.own)).collect()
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
        for StoredOrphans { node, is_lost, account } in records {
            let suspicion = if is_lost { Suspicion::Lost } else { Suspicion::Suspected };
            for (slot, total, own) in account.resolve(&mut tree.cells) {
                // A restored disk has the book, and none of the totals that were only heard.
                if tree.shape.above(self.id).any(|it| it == node)
                    && total <= tree.total_of(node, slot)
                {
                    let left = total.saturating_sub(self.under(node, slot, tree));
                    let orphan =
                        OrphanedTotal { total, left, suspicion, own, of_mates: Vec::new() };
                    self.orphans.all.insert((slot, node), orphan);
                }
            }
        }
        self.orphans.unproven.is_incomplete = self.orphans.has_open();
        self.load_held_back(&mut tree.cells, disk)
    }

    fn save_orphans(&mut self, tree: &mut Tree, disk: &mut dyn Storage) {
        let mut records = Vec::new();
        for node in Vec::from_iter(tree.shape.above(self.id)) {
            let lost = self.orphans.at(node, |it| it.suspicion == Suspicion::Lost);
            for (is_lost, all) in
                [(true, lost), (false, self.orphans.at(node, OrphanedTotal::is_open))]
            {
                if !all.is_empty() {
                    let account = Account::new(&all, &mut tree.cells);
                    records.push(StoredOrphans { node, is_lost, account });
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

    /// Must come before it counts a batch, which a total that it has just heard may hide.
    pub(in crate::edge::ledger) fn notice_orphans(&mut self, tree: &mut Tree) {
        if !self.may_fold() {
            return;
        }
        if self.orphans.measured_at != Some(tree.own_hearings) {
            self.measure(tree);
        } else if self.orphans.unmeasured.len() > 0 {
            let slots = self.orphans.unmeasured.take();
            self.measure_at(&slots, tree);
        }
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
        for node in tree.shape.above(self.id) {
            let is_leaf = node == self.id.into();
            for (&slot, total) in slots.iter().zip(tree.totals_of(node, slots)) {
                let counted = self.under(node, slot, tree);
                self.orphans.drop_if_over((slot, node), is_leaf, counted);
                if counted < total {
                    self.orphans.note_short((slot, node), is_leaf, counted, total);
                }
            }
        }
    }

    /// Counts down the rounds for which orphaned totals are taken to have overtaken reports.
    fn age_orphans(&mut self, is_new_round: bool) {
        let OrphanedTotals { all, is_trusting, is_unsaved, .. } = &mut self.orphans;
        for OrphanedTotal { suspicion, .. } in all.values_mut() {
            if let Suspicion::Overtaking(rounds) = suspicion {
                *rounds -= u8::from(is_new_round);
                if *rounds == 0 || !*is_trusting {
                    (*suspicion, *is_unsaved) = (Suspicion::Suspected, true);
                }
            }
        }
    }

    /// Tells the mates the totals that it is short of, or has passed. Each answers with its evidence.
    fn ask_mates(&mut self, tree: &mut Tree, io: &mut Io) {
        let open = self.orphans.at(self.id.into(), OrphanedTotal::is_open);
        // A keeper in doubt is about to get most of them from those mates.
        if !open.is_empty() && self.awaited.is_empty() {
            let totals = tree.cells.entries_of(open.iter().map(|it| (it.0, it.1)).collect());
            for &mate in &self.mates {
                let is_sending = io.links.is_sending(mate, Topic::OrphanedTotals(self.id));
                if io.links.is_alive(mate, io.now) && !is_sending {
                    io.links.send_totals(mate, Message::OrphanedTotals(self.id, totals.clone()));
                }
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
                    all.values_mut().for_each(|it| it.of_mates.clear());
                    self.closing.clear();
                    self.void_answers();
                    self.talks.pursued.extend(&self.mates);
                    self.plan_comparison();
                }
            }
            // A silent mate is no longer pursued.
            Some(Search::CoveringMates) if !has_mates => {
                *search = Some(Search::Calling(roll_call.renew(None)))
            }
            Some(Search::CoveringMates) => {
                let is_sought = |it: &OrphanedTotal| it.suspicion == Suspicion::Sought;
                let mut asked = all.iter().filter(|(place, it)| place.1 == leaf && is_sought(it));
                return self.awaited.is_empty()
                    && self.talks.pursued.is_empty()
                    && asked.all(|(_, it)| it.of_mates.len() >= self.mates.len());
            }
        }
        false
    }

    /// Takes what the search has not explained for lost.
    fn end_search(&mut self, tree: &mut Tree, io: &mut Io) {
        self.measure(tree);
        let OrphanedTotals { all, search, is_unsaved, .. } = &mut self.orphans;
        let mut lost = Vec::new();
        for (&place, orphan) in all.iter_mut().filter(|it| it.1.suspicion == Suspicion::Sought) {
            io.note("totals_found_without_batches");
            lost.push((place, orphan.total, orphan.left));
            (orphan.suspicion, *is_unsaved) = (Suspicion::Lost, true);
        }
        *search = None;
        let leaf = self.id.into();
        for ((slot, node), total, left) in lost {
            let reach = self.under(leaf, slot, tree).saturating_add(left);
            self.note_lost_total(slot, if node == leaf { total } else { reach }, io);
        }
    }
}

impl Ledgers {
    /// Has any orphaned total suspected at once: totals are compared only when they are at rest.
    pub fn note_totals_compared(&mut self) {
        self.books.values_mut().for_each(|book| book.orphans.is_trusting = false);
    }

    /// Looks after each book's orphaned totals.
    pub fn watch_orphans(
        &mut self,
        is_new_round: bool,
        roll_call: &mut RollCall,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let has_retired = self.layout.edges().count() < self.layout.edge_count().into();
        // A roll call would have brought this edge every total that was lost before it.
        let has_lost_disks = has_retired || roll_call.disk_incarnations().has_changed();
        let is_trusting = !has_lost_disks || roll_call.stage().has_completed_any();
        let mut hidden = Vec::new();
        for book in self.books.values_mut().filter(|book| book.may_fold()) {
            let was_searching = book.orphans.search.is_some();
            let is_stale = book.orphans.measured_at != Some(tree.own_hearings);
            let has_changed = book.orphans.has_news || book.orphans.is_unsaved;
            book.orphans.is_trusting &= is_trusting;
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
                if !book.orphans.has_open() {
                    book.orphans.unproven = Unproven::default();
                }
            }
            book.orphans.is_trusting = is_trusting;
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
                self.has_hidden |= has_let_go && was_searching && has_lost_disks;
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

    /// A mate is short of these `totals` of a ledger, or was.
    pub fn on_orphans(
        &mut self,
        mate: EdgeId,
        ledger: LedgerId,
        totals: &Entries,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let Some(book) = self.books.get_mut(&ledger).filter(|it| it.may_fold()) else { return };
        let leaf = ledger.into();
        tree.hear(&[(leaf, totals.clone())], io.disk);
        book.measure(tree);
        let all = Vec::from_iter(tree.cells.resolve(totals).map(|(slot, total)| {
            let present = book.orphans.get((slot, leaf)).map(|it| (it.total, it.own));
            let mut known = book.orphans.passed.get(&slot).copied().into_iter().chain(present);
            let now = Evidence { before: book.under(leaf, slot, tree), recovered: 0 };
            (slot, total, known.find(|it| total <= it.0).map_or(now, |it| it.1))
        }));
        io.send(mate, Message::Evidence(ledger, Account::new(&all, &mut tree.cells)));
    }

    /// The answer to that.
    pub fn on_evidence(
        &mut self,
        mate: EdgeId,
        ledger: LedgerId,
        theirs: &Account,
        tree: &mut Tree,
    ) {
        let Some(book) = self.books.get_mut(&ledger).filter(|it| it.mates.contains(&mate)) else {
            return;
        };
        for (slot, total, evidence) in theirs.resolve(&mut tree.cells) {
            let orphan = book.orphans.all.get_mut(&(slot, ledger.into()));
            if let Some(orphan) = orphan.filter(|it| it.total == total) {
                orphan.of_mates.retain(|it| it.0 != mate && book.mates.contains(&it.0));
                orphan.of_mates.push((mate, evidence));
                if orphan.left == 0 && orphan.is_explained() {
                    book.orphans.is_unsaved = true;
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
