//! The slow check that tells a lost total from an early one.
//!
//! A *shortfall* is a total that stands above what is counted under it, at a ledger's leaf of the tree or
//! at a node above that. Nearly always the total has only overtaken its writes, and nothing is done. But
//! if three disks of a write are lost, its total stays, and hides as many other adds. `status` must then
//! say so. And a device that has put its own add on top of that total is above the edges, until a new
//! epoch has it [check](crate::Check) its numbers.
//!
//! So a keeper notes its shortfalls, and *reviews* them some rounds later. One that has stood while every
//! edge answered, and this one became current, is sought by a [roll call](crate::edge::roll_call). If it
//! outlasts that too, it is *lost*.
//!
//! New adds may pass a lost total before any review, and leave no trace. But some keeper of the lost write
//! has lost its disk. So a keeper that has recovered after a loss begins an epoch in any case. After three
//! losses it first has a roll call bring it the totals of every edge, since under load none travel toward a keeper.
//! A total can come later only from a retired edge, whose receiver does the same, or from an [overlay](crate::edge::own_adds).
//!
//! Invariant: no write, read or total waits for any of this.
//! Cost: one pass over the totals of its own nodes in each review.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::Combine;
use serde::{Deserialize, Serialize};

use crate::{
    LedgerId, OpenError, Storage, Ticket,
    edge::{
        Io,
        ledger::{Book, Ledgers},
        roll_call::RollCall,
        tree::{Cells, ClosedSlots, Entries, Node, Slot, Tree},
        tuning::{AGE_MAX_MS, ROUND_MS},
    },
    storage::Space,
    stored,
};

/// An edge that is current so many rounds after it heard a total has all that any keeper had counted then.
const REVIEW_ROUNDS: u64 = AGE_MAX_MS / ROUND_MS + 1;
/// A lost total may first reach a recovered keeper during one review, and be passed during the next.
const WARY_REVIEWS: u8 = 2;

type Place = (Node, Slot);

/// What an edge knows of itself and of the others, in one round.
#[derive(Clone, Copy)]
pub(in crate::edge) struct Standpoint {
    pub is_catching_up: bool,
    pub is_current: bool,
    pub keeps_a_ledger: bool,
    /// No edge is known to be silent, away or handing over.
    pub hears_all: bool,
}

#[derive(Default)]
pub(in crate::edge::ledger) struct Shortfalls {
    review: Option<Review>,
    lost: BTreeMap<Place, LostTotal>,
    wariness: Wariness,
}

struct Review {
    /// The totals that were short when it began, and are not known to be lost.
    suspects: BTreeMap<Place, u64>,
    /// Whether it has heard all edges since then, or else has missed some all the time.
    hears_all: bool,
    rounds: u64,
    /// Of the roll call that seeks the suspects' writes.
    ticket: Option<Ticket>,
}

struct LostTotal {
    total: u64,
    /// What was counted under it at the last epoch that it began in this run.
    counted: Option<u64>,
}

/// Whether a total that was never found may have hidden adds.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Wariness {
    /// So many more reviews begin an epoch, if a disk has been lost.
    reviews: u8,
    /// The [losses](RollCall::losses) that earlier reviews have dealt with.
    settled_losses: u64,
}

type StoredShortfalls = (Wariness, Vec<(Node, Entries)>);

fn key() -> Vec<u8> {
    Space::Edge.key(&[b"shortfalls"])
}

impl Shortfalls {
    pub fn open(tree: &mut Tree, disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let (wariness, by_node): StoredShortfalls =
            stored::load(&key(), "lost totals", disk)?.unwrap_or_default();
        let mut lost = BTreeMap::new();
        for (node, totals) in by_node {
            for (slot, total) in tree.cells.resolve(&totals) {
                // A restored disk has none of the totals that were only heard.
                if tree.is_own(node) && (1..=tree.total_of(node, slot)).contains(&total) {
                    lost.insert((node, slot), LostTotal { total, counted: None });
                }
            }
        }
        Ok(Self { review: None, lost, wariness })
    }

    fn save(&self, cells: &mut Cells, disk: &mut dyn Storage) {
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for (&(node, slot), lost) in &self.lost {
            by_node.entry(node).or_default().push((slot, lost.total));
        }
        let lost = by_node.into_iter().map(|(node, totals)| (node, cells.entries_of(totals)));
        let record: StoredShortfalls = (self.wariness, lost.collect());
        disk.put(&key(), &stored::encode(&record));
    }

    pub fn forget(&mut self, closed: &ClosedSlots) {
        self.lost.retain(|&(_, slot), _| !closed.contains(slot));
        self.review.iter_mut().for_each(|it| it.suspects.retain(|at, _| !closed.contains(at.1)));
    }
}

impl Book {
    /// What accounts for the total at its leaf. A seal reports its own part of that.
    fn accounted(&self, slot: Slot) -> u64 {
        let seal = self.seal.as_ref().filter(|_| !self.lacks_summary());
        self.shown_sum(slot).max(seal.map_or(0, |seal| seal.published.get(slot)))
    }

    /// How far a `total` at one of its nodes stands above what accounts for that.
    fn shortfall(&self, (node, slot): Place, total: u64, tree: &Tree) -> u64 {
        let is_leaf = node == self.id.into();
        total.saturating_sub(if is_leaf {
            self.accounted(slot)
        } else {
            tree.sum_under(node, slot)
        })
    }
}

impl Ledgers {
    /// Call it once a round.
    pub fn review_shortfalls(
        &mut self,
        standpoint: Standpoint,
        roll_call: &mut RollCall,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let before = self.shortfalls.wariness;
        let has_lost_changed = self.advance_review(standpoint, roll_call, tree, io);
        if has_lost_changed || self.shortfalls.wariness != before {
            self.shortfalls.save(&mut tree.cells, io.disk);
        }
        self.books.values_mut().filter(|it| it.has_past()).for_each(|it| it.begin_comparison(io));
    }

    /// Does as after a recovery, since totals have come that no review could have met.
    pub fn review_afresh(&mut self, roll_call: &RollCall, tree: &mut Tree, disk: &mut dyn Storage) {
        if roll_call.may_have_lost_totals() {
            self.shortfalls.review = None;
            self.shortfalls.wariness = Wariness { reviews: WARY_REVIEWS, settled_losses: 0 };
            self.shortfalls.save(&mut tree.cells, disk);
        }
    }

    /// Says whether the lost totals may have changed.
    fn advance_review(
        &mut self,
        Standpoint { is_catching_up, is_current, hears_all, .. }: Standpoint,
        roll_call: &mut RollCall,
        tree: &mut Tree,
        io: &mut Io,
    ) -> bool {
        let review = self.shortfalls.review.take();
        if is_catching_up
            || self.books.values().any(|it| !it.has_past() || !it.awaited().is_empty())
        {
            self.shortfalls.wariness.reviews = WARY_REVIEWS * u8::from(!self.books.is_empty());
            return false;
        }
        // A roll call waits for silent edges by itself.
        let review = review.filter(|it| it.hears_all == hears_all || it.ticket.is_some());
        let mut review = review.unwrap_or_else(|| self.begin_review(hears_all, tree, io));
        review.rounds += 1;
        let is_due = review.ticket.is_some() || review.rounds > REVIEW_ROUNDS && is_current;
        if !is_due || self.seek_writes(&mut review, roll_call, tree) {
            self.shortfalls.review = Some(review);
            return false;
        }
        if !review.hears_all {
            return false;
        }

        self.note_lost(review.suspects, tree, io);
        let has_hidden = self.follow_lost_totals(tree);
        let next = self.begin_review(hears_all, tree, io);
        let Wariness { reviews, settled_losses } = &mut self.shortfalls.wariness;
        let is_after_loss = *reviews > 0 && *settled_losses != roll_call.losses();
        *reviews = if next.suspects.is_empty() { 0 } else { reviews.saturating_sub(1) };
        if *reviews == 0 {
            *settled_losses = roll_call.losses();
        }
        self.shortfalls.review = Some(next);
        if has_hidden || is_after_loss && !tree.is_empty() {
            io.note("updates_perhaps_hidden");
            roll_call.begin_epoch(io.disk);
        }
        has_hidden
    }

    fn begin_review(&mut self, hears_all: bool, tree: &mut Tree, io: &mut Io) -> Review {
        io.note("shortfalls_reviewed");
        let mut suspects = BTreeMap::new();
        for node in self.own_nodes(tree) {
            let book = self.book_at(node);
            for (slot, total) in tree.totals_above_sums(node) {
                let counted =
                    book.map_or_else(|| tree.sum_under(node, slot), |it| it.shown_sum(slot));
                if counted < total
                    && tree.cells.combine(slot) == Combine::Sum
                    && !self.shortfalls.lost.contains_key(&(node, slot))
                {
                    suspects.insert((node, slot), total);
                }
            }
        }
        self.drop_explained(&mut suspects, tree);
        Review { suspects, hears_all, rounds: 0, ticket: None }
    }

    /// Asks the mates, and then every edge, for the suspects' writes. Says whether that goes on.
    fn seek_writes(
        &mut self,
        review: &mut Review,
        roll_call: &mut RollCall,
        tree: &mut Tree,
    ) -> bool {
        self.drop_explained(&mut review.suspects, tree);
        if review.ticket.is_none() {
            // A mate may have counted another body under some stamp. To ask takes no roll call.
            let is_short =
                |book: &&mut Book| review.suspects.keys().any(|it| it.0 == book.id.into());
            self.books.values_mut().filter(is_short).for_each(Book::plan_comparison);
        }
        let Wariness { reviews, settled_losses } = self.shortfalls.wariness;
        let seeks_totals = reviews == WARY_REVIEWS
            && settled_losses != roll_call.losses()
            && roll_call.may_have_lost_totals();
        if review.suspects.is_empty() && !seeks_totals || !review.hears_all {
            return false;
        }
        let ticket = *review.ticket.insert(roll_call.renew(review.ticket));
        roll_call.want(ticket);
        !roll_call.has_reached(ticket) || self.books.values().any(Book::is_comparing)
    }

    fn drop_explained(&mut self, suspects: &mut BTreeMap<Place, u64>, tree: &mut Tree) {
        if !suspects.is_empty() {
            self.show_all(tree);
            suspects
                .retain(|&at, total| self.counted_under(at, tree).is_some_and(|it| it < *total));
        }
    }

    /// Totals have just joined the tree at `slots`, whose writes a roll call has sought already.
    pub fn note_lost_at(&mut self, slots: &[Slot], tree: &mut Tree, io: &mut Io) {
        let mut totals = BTreeMap::new();
        for node in self.own_nodes(tree) {
            totals.extend(slots.iter().map(|&slot| ((node, slot), tree.total_of(node, slot))));
        }
        self.drop_explained(&mut totals, tree);
        if !totals.is_empty() {
            self.note_lost(totals, tree, io);
            self.shortfalls.save(&mut tree.cells, io.disk);
        }
    }

    fn note_lost(&mut self, totals: BTreeMap<Place, u64>, tree: &Tree, io: &mut Io) {
        for (place, total) in totals {
            io.note("totals_found_without_batches");
            self.shortfalls.lost.insert(place, LostTotal { total, counted: None });
            let is_under = |it: &&mut Book| tree.shape.above(it.id).any(|node| node == place.0);
            for book in self.books.values_mut().filter(is_under) {
                if let left @ 1.. = book.shortfall(place, total, tree) {
                    book.note_lost_total(place.1, book.accounted(place.1).saturating_add(left), io);
                }
            }
        }
    }

    /// Drops the lost totals that counts have passed. Says whether any has hidden more since the last call.
    fn follow_lost_totals(&mut self, tree: &mut Tree) -> bool {
        let (mut lost, mut has_hidden) = (std::mem::take(&mut self.shortfalls.lost), false);
        if !lost.is_empty() {
            self.show_all(tree);
        }
        lost.retain(|&place, lost| {
            let counted = self.counted_under(place, tree);
            has_hidden |= std::mem::replace(&mut lost.counted, counted) != counted;
            let stands = counted.is_some_and(|it| it < lost.total);
            // An edge shows its own adds on top of a lost total, and so raises it.
            if let Some(total) = counted.map(|_| tree.total_of(place.0, place.1)).filter(|_| stands)
            {
                has_hidden |= std::mem::replace(&mut lost.total, total) != total;
            }
            stands
        });
        self.shortfalls.lost = lost;
        has_hidden
    }

    /// By how much lost totals stand above the counts at a book's nodes, summed over the cells.
    pub(in crate::edge::ledger) fn lost(&self, book: &Book, tree: &Tree) -> u64 {
        let at = |node| self.shortfalls.lost.range((node, 0)..=(node, Slot::MAX));
        let lost = tree.shape.above(book.id).flat_map(at);
        lost.map(|(&place, it)| book.shortfall(place, it.total, tree)).fold(0, u64::saturating_add)
    }

    fn own_nodes(&self, tree: &Tree) -> BTreeSet<Node> {
        self.books.keys().flat_map(|&ledger| tree.shape.above(ledger)).collect()
    }

    fn book_at(&self, node: Node) -> Option<&Book> {
        self.books.iter().find(|&(&id, _): &(&LedgerId, _)| node == id.into()).map(|it| it.1)
    }

    /// `None` if a new layout has left it no ledger under that node.
    fn counted_under(&self, (node, slot): Place, tree: &Tree) -> Option<u64> {
        match self.book_at(node) {
            Some(book) => Some(book.shown_sum(slot)),
            None => {
                (tree.is_own(node) && !self.books.is_empty()).then(|| tree.sum_under(node, slot))
            }
        }
    }
}
