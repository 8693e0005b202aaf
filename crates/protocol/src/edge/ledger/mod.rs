//! Counting each update exactly once, whatever is lost, repeated or wiped.
//!
//! Any edge takes any batch, and puts it in its [`pending`](book::pending_log). A keeper counts it
//! in its [`book`] at once; any other edge carries it to a keeper. Whoever holds a batch keeps
//! asking about it ([`exchange`](replication::exchange)) until it is *folded*: counted by all three
//! keepers. Only then is it dropped. While one keeper is silent, the other two may make a
//! [`pact`](recovery::pact), and fold without it.
//!
//! Invariant: a keeper folds only on its own evidence, which is each mate's word about that very
//! batch, in the current session.

mod book;
mod closing;
mod loss;
mod recovery;
mod replication;
mod spooling;
mod state;
mod visibility;
mod wire;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

pub use book::inventory::{StoredForm, StoredRun, stored_runs};
use book::{Book, CHECKPOINT_MS, marks::Marks, pending_log::PendingLog, slice::Slice};

pub(crate) use book::pending_log::parse_key as parse_batch_key;
pub(super) use book::pending_log::{store_restored, stored_batches};
pub use loss::doubts::{CellInDoubt, Doubts};

use loss::sealing::Seal;
use loss::shortfalls::Shortfalls;
pub(super) use loss::shortfalls::Standpoint;
pub(super) use loss::summary::{Summary, SummaryAsk};
pub(super) use loss::summary_log::{Position, SummaryPage};
pub(super) use recovery::adoption::{FoldedAnswer, FoldedAsk};
use recovery::given_up::GivenUp;
pub(super) use recovery::given_up::MarksMessage;

pub(super) use recovery::histories::Histories;
pub(super) use recovery::pact::PactMessage;
pub(super) use recovery::{restored::count_stored, retained_log::retained_batches};
use replication::backlog_age::Arrivals;
pub(super) use replication::backlog_age::Owed;
use replication::copying::Recopy;
pub(super) use replication::exchange::{Holding, Offered};
use replication::merging::Merging;
use replication::overlaid::Overlaid;
use replication::receipts::Receipts;
use replication::retry_queue::{RetryKind, RetryQueue};
use replication::undelivered::Undelivered;
use state::{Event, Keeper, Pact, Past, Pledge};
use visibility::barrier::Barrier;
use visibility::withheld::Withheld;

use super::{
    Io, Tuning,
    links::{Links, Neighbours},
    tree::{Entries, Node, Tree},
    tuning::{DETOUR_MS, RETRY_MS, SILENCE_MS},
};
use crate::{
    Charter, EdgeId, Home, Layout, LedgerId, LedgerStatus, Mark, Millis, OpenError, Restores,
    Standing, Updates,
    batch::{Batch, BatchId},
    ranges::Runs,
};

/// By then a batch that one mate has sent to both others has usually reached both.
const SETTLE_MS: u64 = 150;
/// Batches held for ledgers that this edge has not heard of. Some may never exist.
const STRAYS_MAX: usize = 1024;

/// When to ask about a batch that has just come. It is on a grid, so that many questions share a message.
fn settled_at(now: Millis) -> Millis {
    (now + SETTLE_MS).next_multiple_of(SETTLE_MS)
}

#[derive(Default)]
pub(super) struct Ledgers {
    me: EdgeId,
    layout: Layout,
    /// Of its [quorum](super::quorum).
    members: BTreeSet<EdgeId>,
    /// The layout has no other keeper, and is known not to be an old one. Then saved is safe.
    is_alone: bool,
    /// See [`Restores::is_disputed`].
    is_disputed: bool,
    tuning: Tuning,
    books: BTreeMap<LedgerId, Book>,
    given_up: BTreeMap<LedgerId, GivenUp>,
    pending: PendingLog,
    barrier: Barrier,
    /// The batches that are not folded until a stand-in has them.
    awaiting_stand_in: BTreeSet<BatchId>,
    merging: Merging,
    /// The lone batches that the tree has and no book does: of books that are gone.
    former: Withheld,
    overlaid: Overlaid,
    has_released: bool,
    shortfalls: Shortfalls,
    retry_queues: BTreeMap<EdgeId, RetryQueue>,
    recopies: VecDeque<Recopy>,
    /// What the next flush will send.
    offers: BTreeMap<EdgeId, Vec<Offered>>,
    receipts: Receipts,
    /// Until when some keeper of each ledger is known to be taking batches.
    served_until: BTreeMap<LedgerId, Millis>,
    /// Others' ledgers whose keepers last said that all three disks were lost.
    destroyed: BTreeSet<LedgerId>,
    seals: BTreeMap<LedgerId, Arc<Seal>>,
    answers: Answers,
    /// The batches that a roll call may still be waiting for.
    undrained: BTreeSet<BatchId>,
    /// For each peer, how many batches had come here when its present run was first heard.
    arrivals_before_run: BTreeMap<EdgeId, u64>,
    /// For each peer, the first and last batch of the page in its last answer.
    paged: BTreeMap<EdgeId, RangeInclusive<BatchId>>,
    arrivals: Arrivals,
    undelivered: Undelivered,
    /// How many batches had come when the present SQL files did. Zero once all of those have left.
    arrivals_before_files: u64,
    /// Devices' batches with rows, of which it has just counted twins under these stamps.
    pub late_twins: Vec<(Batch, Updates, crate::ranges::Runs)>,
}

/// What other edges have just said about batches, for the clients that wait on them.
#[derive(Default)]
pub(super) struct Answers {
    /// Keepers' answers to inquiries.
    pub standings: Vec<(BatchId, Standing)>,
    /// The totals in those answers, at the node through which this edge sees the batch's ledger.
    pub totals: Vec<(BatchId, Node, Entries)>,
    /// The updates in those batches that a sealed ledger has in doubt.
    pub in_doubt: Vec<(BatchId, Runs)>,
    /// Mates' marks that are above this keeper's.
    pub further: Vec<(BatchId, Mark)>,
}

impl Ledgers {
    pub fn open(
        me: EdgeId,
        charter: &Charter,
        vouched: bool,
        is_alone: bool,
        tuning: Tuning,
        tree: &mut Tree,
        io: &mut Io,
    ) -> Result<Self, OpenError> {
        let layout = &charter.layout;
        let mut ledgers = Self {
            me,
            layout: layout.clone(),
            members: Neighbours::new(layout, &tree.shape, me).members,
            is_alone,
            is_disputed: charter.restores.is_disputed(),
            tuning,
            pending: PendingLog::open(io.disk, io.now + RETRY_MS)?,
            seals: Self::decode_seals(&charter.seals, &BTreeMap::new(), &mut tree.cells),
            overlaid: Overlaid::open(io.disk)?,
            arrivals_before_files: u64::MAX,
            late_twins: Vec::new(),
            ..Self::default()
        };
        for ledger in layout.ledgers_of(me) {
            let mates = ledgers.mates_in(ledger);
            let mut book = Book::open(ledger, mates, tuning.retained_bytes, &mut tree.cells, io)?;
            book.seal = ledgers.seals.get(&ledger).filter(|_| book.is_sealed()).cloned();
            book.recount(&mut ledgers.pending, tree, io.disk);
            book.presume_bare();
            if vouched {
                // If it is still catching up, it has forgotten whether a mate was in doubt too.
                book.apply(Event::MateInDoubt(None));
            } else {
                book.apply(Event::Reseated);
                book.must_readmit = true;
                book.await_mates();
                book.set_may_be_old(!book.mates.is_empty(), io.disk);
                book.checkpoint(&mut tree.cells, io.disk);
            }
            ledgers.books.insert(ledger, book);
        }
        for ledger in layout.ledgers() {
            if !ledgers.keeps(ledger) && Book::is_stored(ledger, io.disk) {
                let book = Book::open(ledger, vec![], 0, &mut tree.cells, io)?;
                ledgers.given_up.insert(ledger, book.into());
            }
        }
        ledgers.shortfalls = Shortfalls::open(tree, io.disk)?;
        ledgers.load_former(tree, io.disk);
        ledgers.open_barrier(io);
        // Links take a while to come up, and their mates have nearly always got them.
        ledgers.recopy(ledgers.pending.ids().collect(), io.now + SILENCE_MS - RETRY_MS);
        for id in Vec::from_iter(ledgers.pending.ids()) {
            match ledgers.keeps(id.ledger) {
                true => ledgers.fold(id, tree, io),
                false => ledgers.carry(id, io.now, io),
            }
        }
        Ok(ledgers)
    }

    pub fn keeps(&self, ledger: LedgerId) -> bool {
        self.books.contains_key(&ledger)
    }

    pub fn is_keeper(&self, edge: EdgeId, ledger: LedgerId) -> bool {
        self.layout.keepers(ledger).contains(&edge)
    }

    pub fn is_alone(&self) -> bool {
        self.is_alone
    }

    pub fn holds(&self, id: BatchId) -> bool {
        self.pending.get(id).is_some()
    }

    fn has_folded(&self, id: BatchId) -> bool {
        self.books.get(&id.ledger).is_some_and(|book| book.has_folded(id.writer, id.run()))
    }

    /// Whether it holds a batch with any of these stamps.
    pub fn holds_part_of(&self, id: BatchId) -> bool {
        self.last_held_of(id).is_some()
    }

    /// The last of these stamps that is in a batch that it holds.
    pub fn last_held_of(&self, id: BatchId) -> Option<u64> {
        let shared = self.pending.overlapping(id).map(|(held, _)| held.run().within(id.run()));
        shared.filter(|it| !it.is_empty()).map(|it| it.last).max()
    }

    /// The SQL files have changed.
    pub fn note_new_files(&mut self) {
        self.arrivals_before_files = self.pending.arrivals;
    }

    /// Whether it holds a batch that it may have taken under an earlier SQL file, and that a keeper may lack.
    pub fn holds_batch_from_before_files(&mut self) -> bool {
        // After a start, that is so of every batch on its disk.
        let before = self.arrivals_before_files.min(self.pending.arrivals);
        let is_earlier = |id: BatchId| {
            self.can_count(id.ledger) && self.pending.get(id).is_some_and(|it| it.arrival < before)
        };
        let holds_any = before > 0 && self.pending.ids().any(is_earlier);
        self.arrivals_before_files = if holds_any { before } else { 0 };
        holds_any
    }

    pub fn exists(&self, ledger: LedgerId) -> bool {
        !self.layout.keepers(ledger).is_empty()
    }

    /// Whether it takes a device's batch for `ledger`, which may be newer than its layout.
    pub fn has_room_for(&self, ledger: LedgerId) -> bool {
        self.exists(ledger) || self.stray_count() < STRAYS_MAX
    }

    pub fn stray_count(&self) -> usize {
        self.pending
            .starting_at(BatchId::first_of(LedgerId(self.layout.ledgers().len() as u16)))
            .count()
    }

    /// The ledger for this edge's own writes: `present` while it is as good as any.
    pub fn own_home(&self, present: LedgerId) -> LedgerId {
        let is_open = |&ledger: &LedgerId| !self.is_sealed(ledger);
        let homes = [present].into_iter().chain(self.books.keys().copied()).filter(is_open);
        // If all are sealed, the next number is their successor's.
        let mut others = homes.clone().chain((0..=u16::MAX).map(LedgerId).filter(is_open));
        // A ledger that is only carried for counts a write at once, and a book that is not yet whole does not.
        let mut carried = [present].into_iter().chain(self.layout.ledgers()).filter(is_open);
        // A book that waits for its past counts from nothing, under the totals that other edges remember.
        let is_short = |ledger| self.books.get(&ledger).is_some_and(Book::awaits_its_past);
        (homes.clone().find(|&ledger| self.speaks_for(ledger) && !is_short(ledger)))
            .or_else(|| carried.find(|&ledger| self.can_count(ledger) && !self.keeps(ledger)))
            .or(others.next())
            .unwrap_or(present)
    }

    /// Takes a batch from a client, or `from` another edge's disk. Says whether it shows a fork.
    pub fn take(
        &mut self,
        batch: &Batch,
        updates: &Updates,
        from: Option<EdgeId>,
        tree: &mut Tree,
        io: &mut Io,
    ) -> bool {
        let id = batch.id;
        let book = self.books.get(&id.ledger);
        let is_new = !id.run().is_empty() && !self.has_folded(id) && !self.holds(id);
        let forked = book.is_some_and(|book| book.contradicts(batch, updates));
        if forked {
            io.note("writers_forked");
        }
        self.spool_summarized(batch, updates, &mut tree.cells, io);
        if !is_new {
            return forked;
        }
        let book = self.books.get(&id.ledger);
        let admitted = book.map(|book| book.lacking(id.writer, &id.run().into()));
        let is_lone = from.is_none() && !self.is_alone;
        let is_alone =
            book.is_some_and(|it| it.mates.iter().all(|&m| !io.links.is_alive(m, io.now)));
        let stand_in_at = is_lone.then_some(io.now + if is_alone { 0 } else { DETOUR_MS });
        if !batch.edits.is_empty() && (from.is_some() || book.is_none()) {
            self.pending.begin_wait(id);
        }
        self.pending.insert(batch, admitted.unwrap_or_default(), stand_in_at, io.disk);
        self.admit_to_barrier(id, from, io);
        let Some(book) = self.books.get_mut(&id.ledger) else {
            match from.filter(|&it| self.is_keeper(it, id.ledger)) {
                // Another keeper may be about to get it from that one, and must not be sent it twice.
                Some(keeper) => self.ask_keeper(id, keeper, RetryKind::Ask, settled_at(io.now)),
                None => self.carry(id, io.now + if from.is_some() { 0 } else { RETRY_MS }, io),
            }
            return false;
        };
        book.count(batch, updates, &mut self.pending, tree, io.disk);
        if book.applied_below(id.writer, id.last).start.seq == id.after && id.after > 0 {
            io.note("batches_counted_early");
        }
        self.pass_on(batch, from, io);
        self.fold(id, tree, io);
        forked
    }

    /// The first keeper to get a batch sends it to its mates. Each keeper gives the others a
    /// [receipt](replication::receipts), and asks later if it has had none from them.
    fn pass_on(&mut self, batch: &Batch, from: Option<EdgeId>, io: &mut Io) {
        let book = &self.books[&batch.id.ledger];
        let (mates, left_out) = (&book.mates, book.left_out());
        let is_first = from.is_none_or(|from| !mates.contains(&from));
        if let Some(held) = self.pending.get_mut(batch.id).filter(|_| !is_first) {
            held.source = from;
        }
        let is_prompt = |mate| {
            io.links.is_fresh(mate, io.now)
                && !io.links.is_suspect(mate, io.now)
                && left_out != Some(mate)
        };
        // One answer makes it safe, so the other mate may store it with whatever it stores next.
        if let Some(&mate) = mates.iter().rfind(|&&it| is_first && is_prompt(it)) {
            io.links.press_for_batches(mate);
        }
        for &mate in mates {
            let offer = is_first.then(|| self.offer_to(mate, batch.clone()));
            let retry_queue = self.retry_queues.entry(mate).or_default();
            // Just after a start no link is alive yet, and a mate that is only asked thinks itself behind.
            let may_hear = io.links.is_alive(mate, io.now) || !io.links.is_suspect(mate, io.now);
            // One that is left out will get the book instead.
            let may_hear = may_hear && left_out != Some(mate);
            let has_room = !retry_queue.is_full() && !io.links.is_clogged(mate, io.now);
            if is_first && may_hear && has_room {
                retry_queue.note_sent(batch.id, batch.bytes(), io.now);
                self.offers.entry(mate).or_default().extend(offer);
                self.receipts.owe(mate, batch.id, true);
            } else {
                if !is_first && may_hear && from != Some(mate) {
                    self.receipts.owe(mate, batch.id, false);
                }
                // Nobody else sends it to a mate that is only late, so a question would waste a round trip.
                match is_first && may_hear && io.links.is_alive(mate, io.now) {
                    true => retry_queue.plan(batch.id, RetryKind::Deliver, io.now),
                    false => retry_queue.plan(batch.id, RetryKind::Ask, settled_at(io.now)),
                }
            }
        }
    }

    /// See [`Held::source`](book::pending_log::Held::source).
    fn source_of(&self, id: BatchId) -> Option<EdgeId> {
        self.pending.get(id)?.source
    }

    fn carry(&mut self, id: BatchId, at: Millis, io: &Io) {
        self.note_carried(id, io);
        if let Some(keeper) = self.keepers_to_try(id.ledger, io).first() {
            self.ask_keeper(id, *keeper, RetryKind::Ask, at);
        }
    }

    /// Makes `keeper` the one that is asked about a carried batch.
    fn ask_keeper(&mut self, id: BatchId, keeper: EdgeId, retry: RetryKind, at: Millis) {
        if let Some(held) = self.pending.get_mut(id) {
            let before = held.asking.replace(keeper);
            self.cancel(id, before);
            self.retry_queues.entry(keeper).or_default().plan(id, retry, at);
        }
    }

    fn cancel(&mut self, id: BatchId, edges: impl IntoIterator<Item = EdgeId>) {
        for edge in edges {
            self.retry_queues.entry(edge).and_modify(|retry_queue| retry_queue.cancel(id));
        }
    }

    /// Another ledger's keepers, the likeliest to answer first. Carriers spread over all three.
    pub fn keepers_to_try(&self, ledger: LedgerId, io: &Io) -> Vec<EdgeId> {
        let mut keepers = self.mates_in(ledger);
        let place = usize::from(self.me.0) % keepers.len().max(1);
        keepers.rotate_left(place);
        keepers.sort_by_key(|&it| io.links.reluctance(it, io.now));
        keepers
    }

    /// Whether it is alone only by a layout that may be old. It may then have mates that it has not
    /// heard of, which have folded other batches.
    fn is_unfounded(&self) -> bool {
        self.layout.is_alone(self.me) && !self.is_alone
    }

    fn fold(&mut self, id: BatchId, tree: &mut Tree, io: &mut Io) {
        if self.is_unfounded() || self.is_disputed {
            return;
        }
        if self.barrier.is_exposed(id) && self.needs_stand_in(id.ledger, io) {
            self.awaiting_stand_in.insert(id);
            return;
        }
        let Some(book) = self.books.get_mut(&id.ledger) else { return };
        let may_turn_bare = self.barrier.is_exposed(id)
            && book.folding_keepers() < Layout::KEEPERS.into()
            && book.bare_from().is_none();
        if may_turn_bare && book.has_unsaved() && !book.is_sealed() {
            // That records the totals which are still on three disks.
            book.checkpoint(&mut tree.cells, io.disk);
        }
        let mates = book.mates.clone();
        for spent in book.fold(id, &mut self.pending, &mut tree.cells, io) {
            self.cancel(spent, mates.iter().copied());
            // A lone batch is dropped too, if the same updates have been folded from another.
            self.release(spent, tree, io.disk);
            self.note_folded(spent, io);
        }
    }

    /// A peer has started again, perhaps without its disk: forgets what it said, and asks afresh.
    pub fn on_new_session(&mut self, peer: EdgeId, now: Millis) {
        self.arrivals_before_run.insert(peer, self.pending.arrivals);
        self.receipts.forget(peer);
        self.given_up.values_mut().for_each(|it| _ = it.checks.remove(&peer));
        if self.layout.is_retired(self.me) {
            Vec::from_iter(self.pending.ids())
                .into_iter()
                .for_each(|id| self.pending.forget_answer(id, peer));
        }
        self.books.values_mut().for_each(|it| it.third_copy.forget_holder(peer));
        for book in self.books.values_mut().filter(|book| book.mates.contains(&peer)) {
            book.void_pledges();
            if book.is_destroyed() {
                // It may have been given a backup.
                book.await_mates();
            }
            for id in Vec::from_iter(self.pending.of_ledger(book.id)) {
                self.pending.forget_answer(id, peer);
                self.retry_queues.entry(peer).or_default().ask_again(id, now);
            }
        }
    }

    /// Whether the ledger is there to count a batch, as far as this edge knows.
    pub fn can_count(&self, ledger: LedgerId) -> bool {
        self.exists(ledger) && !self.is_destroyed(ledger)
    }

    pub fn is_destroyed(&self, ledger: LedgerId) -> bool {
        let is_said_to_be = self.destroyed.contains(&ledger) && !self.is_sealed(ledger);
        self.books.get(&ledger).map_or(is_said_to_be, Book::is_destroyed)
    }

    /// How many batches clients have brought, and how many came before the first that is counted
    /// here and has no second copy.
    pub fn progress(&self) -> (u64, u64) {
        self.pending.progress(|id| self.shows(id))
    }

    /// Whether this edge itself has put a batch that it holds into its totals, or will.
    fn shows(&self, id: BatchId) -> bool {
        self.keeps(id.ledger) || self.former.has(id) || self.is_overlaid(id)
    }

    pub fn standing(&self, id: BatchId, forked: bool) -> Option<Standing> {
        let retained = self.tuning.retained_updates;
        self.books.get(&id.ledger).map(|book| book.standing(id, forked, retained))
    }

    pub fn take_answers(&mut self) -> Answers {
        std::mem::take(&mut self.answers)
    }

    /// Whether a pact that this keeper is in, or is about to inherit, leaves out `edge`.
    pub fn has_left_out(&self, edge: EdgeId) -> bool {
        self.books.values().any(|book| book.has_left_out(edge))
    }

    /// The mates whose folded state some book still has to cover.
    pub fn awaited(&self) -> impl Iterator<Item = EdgeId> {
        self.books.values().flat_map(Book::to_ask)
    }

    pub fn ask(&self, mate: EdgeId) -> Vec<FoldedAsk> {
        self.books
            .values()
            .filter(|book| book.to_ask().any(|edge| edge == mate))
            .map(Book::ask)
            .collect()
    }

    pub fn answer(
        &mut self,
        asker: EdgeId,
        asks: &[FoldedAsk],
        tree: &mut Tree,
        io: &mut Io,
    ) -> Vec<FoldedAnswer> {
        let answer = |ask: &FoldedAsk| {
            let book = self.books.get_mut(&ask.ledger)?;
            book.await_if_short(asker, ask, &mut tree.cells, io);
            Some(book.answer(asker, ask, &self.pending, &mut tree.cells, io))
        };
        asks.iter().filter_map(answer).collect()
    }

    /// See [`Book::must_ask_again`].
    pub fn must_ask_again(&mut self, mate: EdgeId, answer: &FoldedAnswer) -> bool {
        let book = self.books.get_mut(&answer.ledger).filter(|_| !answer.behind.is_empty());
        book.is_some_and(|it| it.must_ask_again(mate, answer))
    }

    pub fn adopt(&mut self, mate: EdgeId, answer: FoldedAnswer, tree: &mut Tree, io: &mut Io) {
        if !self.is_keeper(mate, answer.ledger) {
            return self.note_offered(mate, answer);
        }
        let Some(book) = self.books.get_mut(&answer.ledger) else { return };
        book.adopt(mate, &answer, &mut self.pending, tree, io);
        if !book.ahead.is_empty() {
            // This may be a backup from a pact whose two disks were lost. The mates have then folded
            // on without what the pair had, and only those batches can bring the books together.
            for id in self.pending.take_back_retained(answer.ledger, io.disk) {
                self.ask_afresh(id, tree, io);
            }
        }
    }

    pub fn on_pact_message(
        &mut self,
        mate: EdgeId,
        ledger: LedgerId,
        message: PactMessage,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        if let Some(book) = self.books.get_mut(&ledger).filter(|book| book.mates.contains(&mate)) {
            book.on_pact_message(mate, message, &mut tree.cells, io);
        }
    }

    /// The edge has the batches that its quorum carries, as far as that is in reach.
    pub fn note_gathered(&mut self, tree: &mut Tree, io: &mut Io) {
        let due = self.books.values_mut().filter(|it| it.must_readmit && !it.is_in_doubt());
        let due = due.map(|book| {
            book.must_readmit = false;
            book.id
        });
        for ledger in Vec::from_iter(due) {
            self.readmit(ledger, tree, io);
            self.fold_all(ledger, tree, io);
        }
    }

    /// Folds what was held up while a book awaited its mates, its past or a pact.
    fn close_books(&mut self, catching_up: bool, tree: &mut Tree, io: &mut Io) {
        let settled = if catching_up { Vec::new() } else { self.adopt_copies(tree, io) };
        let in_pacts = self.books.values().filter(|it| it.pact() != Pact::None).map(|it| it.id);
        let with_stand_ins =
            Vec::from_iter(in_pacts.filter(|&it| !self.outsiders(it, io).is_empty()));
        let closed = self.books.values_mut().filter_map(|book| {
            let is_traced = !catching_up && book.trace_past(tree, io);
            let is_closed = book.close(&mut tree.cells, io);
            let is_full = self.pending.weight_bytes(book.id) > self.tuning.unfolded_bytes;
            book.watch_mates(is_full, &self.pending, io);
            let ledger = book.id;
            let can_fold = |partner, arrivals| {
                let held = self.pending.held(ledger);
                let mut earlier =
                    held.filter(|(_, it)| it.arrival < arrivals && !it.counted.is_empty());
                let must_wait =
                    |id| self.barrier.is_exposed(id) && with_stand_ins.contains(&ledger);
                earlier.all(|(id, it)| it.counted_by.contains(&partner) && !must_wait(id))
            };
            let earlier = (self.pending.arrivals, can_fold);
            let is_freed = book.mind_pact(is_full, earlier, &mut tree.cells, io);
            (is_traced || is_closed || is_freed).then_some(book.id)
        });
        for ledger in Vec::from_iter(closed.chain(settled)) {
            self.fold_all(ledger, tree, io);
        }
        let needy = Vec::from_iter(self.books.keys().filter(|&&it| self.needs_stand_in(it, io)));
        let is_over = |id: &BatchId| !needy.contains(&&id.ledger) || !self.barrier.is_exposed(*id);
        for id in Vec::from_iter(self.awaiting_stand_in.extract_if(.., is_over)) {
            self.fold(id, tree, io);
        }
    }

    pub fn heed_restores(&mut self, restores: &Restores, tree: &mut Tree, io: &mut Io) {
        self.is_disputed = restores.is_disputed();
        if restores.is_finished {
            recovery::restore_log::erase(io.disk);
        }
        for ledger in Vec::from_iter(self.books.keys().copied()) {
            self.fold_all(ledger, tree, io);
        }
    }

    fn fold_all(&mut self, ledger: LedgerId, tree: &mut Tree, io: &mut Io) {
        for id in Vec::from_iter(self.pending.of_ledger(ledger)) {
            self.fold(id, tree, io);
        }
    }

    pub fn homes(&self, links: &Links, now: Millis) -> Vec<Home> {
        let complete = |book: &Book| {
            self.speaks_for(book.id)
                && !book.is_destroyed()
                && book.mates.iter().all(|&mate| links.is_alive(mate, now))
        };
        self.books
            .values()
            .filter(|book| !self.is_sealed(book.id))
            .map(|book| Home { ledger: book.id, complete: complete(book) })
            .collect()
    }

    pub fn status(&self, tree: &Tree, links: &Links, now: Millis) -> Vec<LedgerStatus> {
        let status = |book: &Book| LedgerStatus {
            id: book.id,
            mates: book.mates.to_vec(),
            writers: book.folded_marks().len(),
            unfolded_batches: self.pending.of_ledger(book.id).count(),
            unfolded_bytes: self.pending.weight_bytes(book.id),
            gaps: book.gaps(),
            silent: book.mates.iter().copied().filter(|&mate| !links.is_alive(mate, now)).collect(),
            awaited: book.awaited().iter().copied().collect(),
            partner: book.pact().partner(),
            is_bound: matches!(book.pact(), Pact::Bound(_)),
            is_behind: !book.pursued().is_empty(),
            behind: book.behind().iter().copied().collect(),
            uncounted: book.uncounted(tree),
            lost: self.lost(book, tree),
            left_out: book.left_out(),
            sealed: self.is_sealed(book.id),
            destroyed: book.is_destroyed(),
            is_copying_export: book.refill.has_gaps(),
        };
        self.books.values().map(status).collect()
    }

    pub fn counted(&self, ledger: LedgerId, cell: &crate::Cell, tree: &Tree) -> Option<u64> {
        let book = self.books.get(&ledger)?;
        let totals = book.counted_totals(&tree.cells);
        Some(tree.cells.find(cell).map_or(0, |slot| totals.get(slot)))
    }

    pub fn publishes(&self, ledger: LedgerId) -> bool {
        self.books.get(&ledger).is_some_and(|book| book.is_publishing() && !book.is_muted())
    }

    pub fn has_folded_update(&self, ledger: LedgerId, writer: crate::WriterId, seq: u64) -> bool {
        let run = crate::Run { after: seq.saturating_sub(1), last: seq };
        self.books.get(&ledger).is_some_and(|book| book.has_folded(writer, run))
    }

    pub fn held(&self) -> impl Iterator<Item = BatchId> {
        self.pending.ids()
    }

    pub fn carried(&self) -> BTreeSet<LedgerId> {
        self.pending.ids().map(|id| id.ledger).filter(|id| !self.books.contains_key(id)).collect()
    }

    /// How many batches are held, and how many of them are on no other edge's disk.
    pub fn counts(&self) -> (usize, usize) {
        (self.pending.len(), self.pending.lone_count())
    }

    pub fn has_deadlines(&self) -> bool {
        self.pending.len() > 0
    }
}
