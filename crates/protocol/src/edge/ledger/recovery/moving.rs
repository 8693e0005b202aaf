//! What a new layout means for the books and the pending log.
//!
//! A new keeper is like one whose disk was wiped: it awaits every mate, and adopts what they have
//! folded. A mate answers it only under the new layout, and from then on folds nothing without its
//! word. Whatever was folded under the old one, some mate had counted by the time it answered.

use std::collections::{BTreeMap, BTreeSet};

use super::{given_up::GivenUp, pact::Talks};
use crate::{
    EdgeId, Layout, LedgerCopy, LedgerId,
    batch::BatchId,
    edge::{
        Io,
        ledger::{Book, Event, Keeper, Ledgers, Past, RetryKind},
        links::Neighbours,
        repair::Health,
        tree::Tree,
    },
};

impl Ledgers {
    /// Gives up and takes on ledgers, and asks about every batch afresh. The tree has its new shape,
    /// and has saved what was on disk only in the books that go.
    pub fn rearrange(
        &mut self,
        layout: &Layout,
        is_in_doubt: impl Fn(LedgerId) -> bool,
        is_alone: bool,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        self.layout = layout.clone();
        self.members = Neighbours::new(layout, &tree.shape, self.me).members;
        let kept = BTreeSet::from_iter(layout.ledgers_of(self.me));
        let given_up = self.books.extract_if(.., |ledger, _| !kept.contains(ledger));
        for (_, book) in Vec::from_iter(given_up) {
            self.give_up(book, tree, io);
        }
        self.given_up.values_mut().for_each(|it| it.checks.clear());
        for ledger in kept {
            let mates = self.mates_in(ledger);
            if let Some(book) = self.books.get_mut(&ledger) {
                book.change_mates(mates, is_in_doubt(ledger), tree, io);
                continue;
            }
            let mut book = Book::new(ledger, mates, self.tuning.retained_bytes, io);
            // A seat that comes back starts from what is still on the disk, as an old disk would.
            if let Some(GivenUp { book: old, .. }) = self.given_up.remove(&ledger) {
                book.inherit(old);
            }
            book.keeper = Keeper::new(Past::Inherited, false);
            self.take_on(book, tree, io);
        }
        self.retry_queues.clear();
        self.offers.clear();
        self.expose_kept(io);
        // The tree still has what the books that are gone had counted.
        self.mark_carried(true, io.disk);
        self.set_alone(is_alone, tree, io);
    }

    /// Says whether saved is safe from now on, and asks about every batch afresh.
    pub fn set_alone(&mut self, is_alone: bool, tree: &mut Tree, io: &mut Io) {
        self.is_alone = is_alone;
        for id in Vec::from_iter(self.pending.ids()) {
            if is_alone {
                self.note_copy(id, tree, io.disk);
            }
            self.ask_afresh(id, tree, io);
        }
    }

    pub(in crate::edge::ledger) fn mates_in(&self, ledger: LedgerId) -> Vec<EdgeId> {
        self.layout.keepers(ledger).iter().copied().filter(|&edge| edge != self.me).collect()
    }

    /// Opens a new book, which counts the pending log afresh and awaits its mates.
    pub(in crate::edge::ledger) fn take_on(
        &mut self,
        mut book: Book,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        io.note("ledgers_taken_on");
        let ledger = book.id;

        book.await_mates();
        book.recount(&mut self.pending, tree, io.disk);
        book.checkpoint(&mut tree.cells, io.disk);
        self.books.insert(ledger, book);
    }

    pub(in crate::edge::ledger) fn ask_afresh(
        &mut self,
        id: BatchId,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let Some(held) = self.pending.get_mut(id) else { return };
        held.counted_by.clear();
        (held.asking, held.waits) = (None, 0);
        let Some(book) = self.books.get(&id.ledger) else { return self.carry(id, io.now, io) };
        for &mate in &book.mates {
            self.retry_queues.entry(mate).or_default().plan(id, RetryKind::Ask, io.now);
        }
        self.fold(id, tree, io);
    }

    /// Whether this edge's own book can tell how a ledger stands. A new keeper must ask a mate, and so
    /// must one that would doubt updates which its seal's summary may have.
    pub fn speaks_for(&self, ledger: LedgerId) -> bool {
        self.books
            .get(&ledger)
            .is_some_and(|book| book.past() != Past::Inherited && !book.wants_summary())
    }

    pub fn copies(&self) -> BTreeMap<LedgerId, LedgerCopy> {
        self.books.values().map(|book| (book.id, book.copy())).collect()
    }

    /// Says in `health` what each book is worth to a repair.
    pub fn describe_books(&self, health: &mut Health) {
        let such = |test: fn(&Book) -> bool| self.books.values().filter(move |it| test(it));
        health.copied = such(Book::has_past).map(|it| it.id).collect();
        health.sound =
            such(|it| it.has_past() && it.awaited().is_empty()).map(|it| it.id).collect();
        health.whole = such(|it| it.copy() == LedgerCopy::Whole).map(|it| it.id).collect();
    }

    /// Has each book of three keepers that awaits only `mate`, which has never run, do without it.
    pub fn stop_awaiting(&mut self, mate: EdgeId, tree: &mut Tree, io: &mut Io) {
        for book in self.books.values_mut().filter(|it| it.mates.len() == 2 && it.has_past()) {
            if book.awaited().iter().eq([&mate]) {
                io.note("unstarted_keepers_left_out");
                book.apply_and_save(Event::Covered(mate, None), &mut tree.cells, io.disk);
            }
        }
    }

    /// For a retired edge or a former keeper: notes that `keeper` has a batch, and names
    /// the next keeper to give it to.
    pub(in crate::edge::ledger) fn hand_over(
        &mut self,
        id: BatchId,
        keeper: EdgeId,
    ) -> Option<EdgeId> {
        // A batch that it admitted as a keeper may have been folded with this disk as the third.
        let is_retired = self.layout.is_retired(self.me);
        let held = self.pending.get_mut(id).filter(|it| is_retired || !it.admitted.is_empty())?;
        if !held.counted_by.contains(&keeper) {
            held.counted_by.push(keeper);
        }
        self.layout.keepers(id.ledger).iter().copied().find(|it| !held.counted_by.contains(it))
    }

    /// Whether each book and batch that it has held is with two of its keepers, or with its only one.
    pub fn has_handed_over(&self) -> bool {
        // Writes go to the next ledger once all are sealed, though it has no keepers yet. A batch for
        // any other unknown ledger is a device's, which keeps it, and may have made that ledger up.
        let successor = LedgerId(self.layout.ledgers().len() as u16);
        let has_only_sealed = self.layout.ledgers().all(|ledger| self.is_sealed(ledger));
        let is_handed_over = |id: BatchId| {
            let holders = self.pending.get(id).map_or(0, |held| held.counted_by.len());
            let is_for_successor = id.ledger == successor && has_only_sealed;
            holders >= self.layout.keepers(id.ledger).len().min(2) && !is_for_successor
        };
        self.given_up.is_empty() && self.pending.ids().all(is_handed_over)
    }
}

impl Book {
    fn copy(&self) -> LedgerCopy {
        let is_level =
            [self.awaited(), self.behind(), self.pursued()].iter().all(|it| it.is_empty());
        match self.has_past() {
            true if self.refill.has_gaps() || !is_level => LedgerCopy::Unconfirmed,
            _ if is_level && self.is_publishing() => LedgerCopy::Whole,
            _ => LedgerCopy::Empty,
        }
    }

    fn change_mates(
        &mut self,
        mates: Vec<EdgeId>,
        is_in_doubt: bool,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let was_short = self.is_short();
        let before = std::mem::replace(&mut self.mates, mates);
        if before == self.mates && !is_in_doubt {
            return;
        }
        // A pact is between two of three. Its partner can get no more evidence in the old era.
        let is_in_doubt = is_in_doubt || !self.awaited().is_empty();
        self.apply(Event::Reseated);
        self.talks = Talks::new(io);
        if !was_short {
            self.presume_bare();
        } else if !self.folded_marks().is_empty() {
            // A new keeper is no third copy until it has adopted the book.
            self.leave_behind(self.mates.clone().into_iter().filter(|it| !before.contains(it)));
        }
        self.closing.clear();
        if is_in_doubt {
            self.await_mates();
        }
        self.checkpoint(&mut tree.cells, io.disk);
    }
}
