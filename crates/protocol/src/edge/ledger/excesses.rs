//! Totals that have outlived their batches, and the updates that they hide.
//!
//! If both disks of a safe batch are lost after its total was published, that total stands above what
//! is counted: in the ledger's leaf of the tree, or only in a node above it. Totals merge by max, so
//! the next updates of that cell do not raise it. They cannot be added on top, since any of them may
//! be one of the lost ones, sent again.
//!
//! But nearly always such an *excess* has only overtaken its batches. So a keeper first calls the
//! updates under it "saved". If the excess outlasts a [roll call](crate::edge::roll_call), which
//! brings in all that any edge has, its batches are lost. The updates under it are then counted as
//! ever, and [noted](super::notes) as in doubt.
//!
//! Invariant: no update is put in doubt unless some counted batch is on no keeper's or carrier's disk.
//! Cost: a pass over the totals in each round in which another edge has raised one of this edge's own nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use driftwood_flow::Combine;

use super::{Ledgers, book::Book, pile::Pile, slice::Slice};
use crate::{
    LedgerId, Run, Storage, Ticket, Updates, WriterId,
    batch::BatchId,
    edge::{
        Io,
        roll_call::RollCall,
        tree::{Node, Slot, Tree},
    },
};

/// By then the reports and batches that a total has overtaken have come.
const OVERTAKING_ROUNDS: u8 = 4;

#[derive(Default)]
pub(super) struct Excesses {
    all: BTreeMap<(Slot, Node), Excess>,
    /// How often the tree's own nodes had been raised by others, when it last looked for excesses.
    measured_at: Option<u64>,
    /// Whether it has looked since the book was last in doubt, or the totals were last compared.
    is_watching: bool,
    /// What the book has just counted, while there are excesses.
    counted: Vec<(BatchId, Arc<Slice>)>,
    held_back: BTreeMap<WriterId, HeldBack>,
    search: Option<Search>,
}

/// A writer's updates that excesses which are still suspected may hide.
struct HeldBack {
    /// The first of them.
    run: BatchId,
    /// For each excess, the place of the last update that it would hide.
    under: BTreeMap<(Slot, Node), u64>,
}

struct Excess {
    total: u64,
    /// How much more it would hide.
    left: u64,
    /// What new batches have added under it. They do not show that its own have come.
    added: u64,
    standing: Suspicion,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Suspicion {
    /// For so many more rounds it is taken to have overtaken its batches.
    Overtaking(u8),
    Suspected,
    /// The present search began after it was heard.
    Sought,
    Lost,
}

/// How far the search for the batches under the excesses has come.
#[derive(Clone, Copy)]
enum Search {
    Calling(Ticket),
    /// The roll call is over. Mates may have folded the batches without this keeper, in a pact, or
    /// have counted other bodies under the same stamps.
    CoveringMates,
}

impl Excesses {
    pub fn note_counted(&mut self, id: BatchId, slice: &Arc<Slice>) {
        if !self.all.is_empty() {
            self.counted.push((id, slice.clone()));
        }
    }

    /// The book has counted its pile again, and may have come to less.
    pub fn note_recounted(&mut self) {
        self.counted.clear();
        self.measured_at = None;
    }

    /// Where the updates begin that may not yet be called safe, if the writer has any.
    pub fn held_back_above(&self, writer: WriterId) -> Option<u64> {
        self.held_back.get(&writer).map(|it| it.run.after)
    }

    /// Returns the runs that were just counted under a lost total. They `are_new` unless they came
    /// from a mate, whose totals may be the ones that overtook them.
    fn take_hidden(&mut self, are_new: bool, disk: &mut dyn Storage) -> Vec<BatchId> {
        let mut hidden = Vec::new();
        for (id, slice) in std::mem::take(&mut self.counted) {
            // Each excess that the slice is under, and how much of its amount lies above that.
            let mut covers = Vec::new();
            for (&slot, &amount) in slice.slots.iter().zip(slice.amounts()) {
                let mut rest = amount;
                let excesses = self.all.range_mut((slot, LedgerId(0).into())..);
                for (&at, excess) in excesses.take_while(|(at, _)| at.0 == slot) {
                    let under = rest.min(excess.left);
                    if under > 0 && !matches!(excess.standing, Suspicion::Overtaking(_)) {
                        if excess.standing != Suspicion::Lost {
                            excess.added = excess.added.saturating_add(rest * u64::from(are_new));
                        }
                        covers.push((at, rest - under));
                    }
                    (rest, excess.left) = (rest - under, excess.left - under);
                }
            }
            if covers.is_empty() {
                continue;
            }
            let (adds, run) =
                (adds_of(id, &slice, disk), BatchId { after: slice.spans[0].start.seq, ..id });
            let mut last_lost = None;
            for (at, above) in covers {
                let last = adds.get(&at.0).and_then(|it| last_under(it, above)).unwrap_or(id.last);
                if self.all[&at].standing == Suspicion::Lost {
                    last_lost = last_lost.max(Some(last));
                } else {
                    let held = self.held_back.entry(id.writer);
                    let held = held.or_insert(HeldBack { run, under: BTreeMap::new() });
                    // A writer's batches count in any order.
                    held.run = held.run.min(run);
                    held.under.entry(at).and_modify(|it| *it = last.max(*it)).or_insert(last);
                }
            }
            hidden.extend(last_lost.map(|last| BatchId { last, ..run }));
        }
        hidden
    }

    /// Lets go of the runs whose excesses are all settled. Returns the parts that are under lost ones.
    fn settle_held_back(&mut self) -> Vec<BatchId> {
        let mut lost = Vec::new();
        self.held_back.retain(|_, HeldBack { run, under }| {
            under.retain(|at, _| self.all.contains_key(at));
            let is_lost = |at: &_, _: &mut _| self.all[at].standing == Suspicion::Lost;
            let last = under.extract_if(.., is_lost).map(|(_, last)| last).max();
            lost.extend(last.map(|last| BatchId { last, ..*run }));
            !under.is_empty()
        });
        lost
    }

    /// The slots at which `node` has an excess that has not merely overtaken its batches.
    fn suspected_at(&self, node: Node) -> BTreeSet<Slot> {
        let here = self.all.iter().filter(|(at, _)| at.1 == node);
        let suspected = here.filter(|(_, it)| !matches!(it.standing, Suspicion::Overtaking(_)));
        suspected.map(|(at, _)| at.0).collect()
    }

    fn has(&self, standing: Suspicion) -> bool {
        self.all.values().any(|it| it.standing == standing)
    }
}

/// For each slot, the place and the amount of each update in the counted part of a batch.
fn adds_of(id: BatchId, slice: &Slice, disk: &mut dyn Storage) -> BTreeMap<Slot, Vec<(u64, u64)>> {
    let mut adds = BTreeMap::<_, Vec<_>>::new();
    if let Some((_, updates)) = Pile::load_updates(id, disk) {
        for Run { after: mut seq, last } in slice.whole.iter() {
            updates.each((seq - id.after) as usize..(last - id.after) as usize, |at, amount| {
                seq += 1;
                adds.entry(slice.slots[at]).or_default().push((seq, amount));
            });
        }
    }
    adds
}

/// The place of the last of `adds` that a total hides, if they take the count `above` it by so much.
/// Doubt is kept as a place in a writer's sequence, so it covers the updates before that one too.
fn last_under(adds: &[(u64, u64)], mut above: u64) -> Option<u64> {
    let is_hidden =
        |&&(_, amount): &&(u64, u64)| above.checked_sub(amount).map(|it| above = it).is_none();
    adds.iter().rev().find(is_hidden).map(|&(seq, _)| seq)
}

impl Book {
    /// What is known to be under one of the ledger's nodes. All that is counted must have been shown.
    fn under(&self, node: Node, slot: Slot, tree: &Tree) -> u64 {
        if node != self.id.into() {
            return tree.sum_under(node, slot);
        }
        // A seal has its own rule for the totals that it has kept.
        self.shown_sum(slot).max(self.seal.as_ref().map_or(0, |seal| seal.published.get(slot)))
    }

    /// Drops the excesses that are explained or passed, and finds new ones.
    fn measure(&mut self, is_new_round: bool, tree: &mut Tree) {
        self.show_all(tree);
        let mut excesses = std::mem::take(&mut self.excesses);
        let count = excesses.all.len();
        let suspected = excesses.suspected_at(self.id.into());
        excesses.all.retain(|&(slot, node), excess| {
            let under = self.under(node, slot, tree);
            excess.left = excess.total.saturating_sub(under);
            excess.standing = match excess.standing {
                Suspicion::Overtaking(rounds @ 2..) if is_new_round => {
                    Suspicion::Overtaking(rounds - 1)
                }
                Suspicion::Overtaking(_) if is_new_round || !excesses.is_watching => {
                    Suspicion::Suspected
                }
                standing => standing,
            };
            under < excess.total.saturating_add(excess.added)
        });
        let has_news = excesses.measured_at.replace(tree.own_hearings) != Some(tree.own_hearings);
        if has_news || excesses.all.len() < count {
            let standing = match excesses.is_watching {
                true => Suspicion::Overtaking(OVERTAKING_ROUNDS),
                false => Suspicion::Suspected,
            };
            let sums = 0..tree.cells.len() as Slot;
            let sums = Vec::from_iter(sums.filter(|&it| tree.cells.combine(it) == Combine::Sum));
            for node in tree.shape.above(self.id) {
                for (&slot, total) in sums.iter().zip(tree.totals_of(node, &sums)) {
                    if let left @ 1.. = total.saturating_sub(self.under(node, slot, tree)) {
                        let excess = Excess { total, left, added: 0, standing };
                        excesses.all.entry((slot, node)).or_insert(excess);
                    }
                }
            }
        }
        if !excesses.suspected_at(self.id.into()).is_subset(&suspected) {
            // A mate may have counted another body under some stamp. To ask takes no roll call.
            self.plan_comparison();
        }
        excesses.is_watching = true;
        self.excesses = excesses;
    }

    /// Moves the search on, and says whether it has just ended.
    fn search(&mut self, is_new_round: bool, roll_call: &mut RollCall, io: &Io) -> bool {
        let Excesses { all: excesses, search, .. } = &mut self.excesses;
        let has_mates = self.mates.iter().all(|&mate| io.links.is_alive(mate, io.now));
        match *search {
            None if is_new_round => {
                for excess in excesses.values_mut().filter(|it| it.standing == Suspicion::Suspected)
                {
                    excess.standing = Suspicion::Sought;
                    *search = Some(Search::Calling(roll_call.renew(None)));
                }
            }
            None => {}
            Some(Search::Calling(ticket)) => {
                let ticket = roll_call.renew(Some(ticket));
                roll_call.want(ticket);
                *search = Some(Search::Calling(ticket));
                if roll_call.has_reached(ticket) && has_mates {
                    *search = Some(Search::CoveringMates);
                    self.talks.pursued.extend(&self.mates);
                    self.plan_comparison();
                    // Answers from before the roll call's end do not count.
                    self.closing.clear();
                    self.generation += 1;
                }
            }
            // A silent mate is no longer pursued.
            Some(Search::CoveringMates) if !has_mates => {
                *search = Some(Search::Calling(roll_call.renew(None)))
            }
            Some(Search::CoveringMates) => {
                return self.awaited.is_empty() && self.talks.pursued.is_empty();
            }
        }
        false
    }

    /// Takes what the search has not explained for lost.
    fn end_search(&mut self, tree: &mut Tree, io: &mut Io) {
        self.measure(false, tree);
        let Excesses { all, search, .. } = &mut self.excesses;
        // A total that new batches have passed may have counted those very batches.
        all.retain(|_, it| it.standing != Suspicion::Sought || it.left > 0);
        for excess in all.values_mut().filter(|it| it.standing == Suspicion::Sought) {
            io.note("totals_found_without_batches");
            (excess.standing, excess.added) = (Suspicion::Lost, 0);
        }
        *search = None;
    }
}

impl Ledgers {
    /// Has the next flush suspect any excess at once: totals are compared only when they are at rest.
    pub fn note_totals_compared(&mut self) {
        self.books.values_mut().for_each(|book| book.excesses.is_watching = false);
    }

    /// Looks after each book's excesses.
    pub fn watch_excesses(
        &mut self,
        catching_up: bool,
        is_new_round: bool,
        roll_call: &mut RollCall,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let mut hidden = Vec::new();
        for book in self.books.values_mut() {
            if catching_up || !book.may_fold() {
                book.excesses = Excesses::default();
                continue;
            }
            let Excesses { all: excesses, measured_at, is_watching, .. } = &book.excesses;
            let has_work = !excesses.is_empty() || *measured_at != Some(tree.own_hearings);
            if has_work && (is_new_round || !is_watching) {
                book.measure(is_new_round, tree);
                hidden.extend(book.excesses.settle_held_back());
                if !book.excesses.has(Suspicion::Sought) {
                    book.excesses.search = None;
                }
            }
            book.excesses.is_watching = true;
            if is_new_round {
                book.begin_comparison(io);
            }
            if book.search(is_new_round, roll_call, io) {
                self.has_hidden |= !book.excesses.held_back.is_empty();
                book.end_search(tree, io);
                hidden.extend(book.excesses.settle_held_back());
            }
        }
        self.put_in_doubt(hidden, tree, io);
    }

    pub fn has_open_excess(&self, slot: Slot) -> bool {
        let mut excesses = self.books.values().flat_map(|book| &book.excesses.all);
        excesses.any(|(at, it)| at.0 == slot && it.standing != Suspicion::Lost)
    }

    /// Whether updates may have been hidden since the last call.
    pub fn take_has_hidden(&mut self) -> bool {
        std::mem::take(&mut self.has_hidden)
    }

    /// Judges what the book of `ledger` has just counted.
    pub(super) fn note_hidden(
        &mut self,
        ledger: LedgerId,
        are_new: bool,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let hidden =
            self.books.get_mut(&ledger).map(|book| book.excesses.take_hidden(are_new, io.disk));
        self.put_in_doubt(hidden.unwrap_or_default(), tree, io);
    }

    fn put_in_doubt(&mut self, runs: Vec<BatchId>, tree: &mut Tree, io: &mut Io) {
        for run in runs {
            io.note("batches_under_lost_totals");
            self.has_hidden = true;
            self.note_skipped(run, run.last, tree, io);
        }
    }

    /// Whether it is still open if a total hides some of the batch.
    pub fn may_be_hidden(&self, id: BatchId) -> bool {
        let book = self.books.get(&id.ledger);
        book.and_then(|it| it.excesses.held_back_above(id.writer)).is_some_and(|it| it < id.last)
    }

    /// The ledger for updates that this edge stamps now: `home`, unless a lost total would hide them
    /// there. No total can have them yet, so under another node they count on top of it.
    pub fn clear_of_lost_totals(
        &self,
        home: LedgerId,
        updates: &Updates,
        tree: &mut Tree,
    ) -> LedgerId {
        let excesses = self.books.get(&home).map(|book| &book.excesses.all);
        let Some(excesses) = excesses.filter(|it| !it.is_empty()) else { return home };
        let slots = tree.cells.slots(updates.cells()).unwrap_or_default();
        let is_lost = |at| excesses.get(&at).is_some_and(|it| it.standing == Suspicion::Lost);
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
