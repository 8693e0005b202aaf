//! A copy of a book on an edge outside its ledger, while fewer than three keepers have all that is folded.
//!
//! A book is *short* of copies after a [pact](super::pact), and in a cluster of one or two. Each keeper then
//! sends its folded part to an outsider, the *holder*, which keeps it like a book that it has [given
//! up](super::given_up): until three keepers have counted all of it. Keepers that have lost their disks
//! adopt it from there. A copy has only what is folded, so it is as safe to adopt as an old disk.
//!
//! Invariant: a folded update under a total that has left is in such a copy, or still a batch on a third disk.
//! - While a third disk is in reach, a batch is folded only once it is there.
//! - A carrier drops it only once two keepers' copies have it, since those two copies may not merge.
//! - A holder confirms a copy only once it has the export's entries for it too.
//! - What is folded with no third disk is *bare*. Totals wait at the barrier until a copy has it.
//! - The keeper that is left out folds nothing that a copy lacks: see [`Book::mind_pact`].
//!
//! Cost: nothing while three keepers fold. Then all the marks, and the totals that have risen, once a round at most.

use std::{cmp::Reverse, collections::BTreeMap};

use super::given_up::{Copied, GivenUp, MarksMessage};
use crate::{
    EdgeId, Layout, LedgerId, Millis, Storage,
    batch::BatchId,
    cell::mix,
    edge::{
        Io,
        ledger::{
            Book, CHECKPOINT_MS, Event, FoldedAnswer, FoldedAsk, Ledgers, Marks, Pact, PendingLog,
            book::book_key,
        },
        links::Session,
        message::{Message, Topic},
        tree::{ClosedSlots, Entries, Tree, Vector},
        tuning::{RETRY_MS, ROUND_MS},
    },
    stored,
};

/// The tag of the record of [`ThirdCopy::durable_totals`].
pub(in crate::edge::ledger) const DURABLE: &[u8] = b"t";
const DISKS: usize = Layout::KEEPERS as usize;
/// The pause after a copy is a millisecond for so many marks, which makes about 250 KB/s.
const MARKS_PER_MS: usize = 10;
/// And one for so many totals, up to a keeper's pause between checkpoints. The holder stores them all each time.
const TOTALS_PER_MS: usize = 25;

/// A keeper's side of the copying. All but its totals are forgotten at a start, and the book is then bare.
#[derive(Default)]
pub(in crate::edge::ledger) struct ThirdCopy {
    /// The copy that a holder has confirmed, and one that is on its way.
    kept: Option<Sent>,
    sent: Option<Sent>,
    /// The first barrier whose totals may count something bare that is in neither.
    bare_from: Option<u64>,
    send_at: Millis,
    /// What a holder has from the partner. A copy must cover that, to replace it.
    at_least: Marks,
    /// How many copies in a row each outsider has left unanswered or refused.
    failures: BTreeMap<EdgeId, u32>,
    /// The outsiders that have a book which this one cannot cover.
    diverged: Vec<EdgeId>,
    /// The copies that have come while this keeper is in doubt.
    offered: BTreeMap<EdgeId, FoldedAnswer>,
    /// The folded totals when the book was last not bare. They may leave the edge though it is bare now.
    pub durable_totals: Vector<u64>,
}

struct Sent {
    holder: (EdgeId, Session),
    nonce: u64,
    generation: u64,
    marks: Marks,
    totals: Vector<u64>,
    /// The holder's book that it builds on, or once confirmed, that has it.
    held_as: Option<u64>,
    bare_from: Option<u64>,
    lost_at: Millis,
}

impl ThirdCopy {
    pub fn forget(&mut self, closed: &ClosedSlots) {
        closed.clear(&mut self.durable_totals);
        self.kept.iter_mut().chain(&mut self.sent).for_each(|it| closed.clear(&mut it.totals));
    }

    /// Totals behind `barrier`, or any later one, may count a folded update that has no third disk.
    pub fn note_bare(&mut self, barrier: Option<u64>) {
        self.bare_from = self.bare_from.into_iter().chain(barrier).min();
    }

    /// A peer has started again, perhaps without its disk.
    pub fn forget_holder(&mut self, peer: EdgeId) {
        self.kept.take_if(|it| it.holder.0 == peer);
        self.diverged.retain(|&it| it != peer);
    }

    fn note_failure(&mut self, sent: &Sent) {
        *self.failures.entry(sent.holder.0).or_default() += 1;
        self.note_bare(sent.bare_from);
    }
}

impl FoldedAsk {
    /// Draws every mark.
    pub(super) fn for_all(ledger: LedgerId, ticket: u64, at_least: Marks) -> Self {
        Self { ledger, generation: 0, ticket, digests: Vec::new(), at_least }
    }
}

impl Book {
    /// Whether fewer than three keepers are known to have the folded part. No pair folds a sealed one.
    pub fn is_short(&self) -> bool {
        1 + self.mates.len() < DISKS + self.behind().len() && !self.is_sealed()
    }

    /// How many keepers must have a batch before it is folded.
    pub fn folding_keepers(&self) -> usize {
        if self.sole_witness().is_some() { 2 } else { 1 + self.mates.len() }
    }

    /// Part of each checkpoint, whose folded `totals` these are.
    pub fn save_durable_totals(&mut self, totals: &Entries, disk: &mut dyn Storage) {
        let may_be_short = self.is_short() || self.pact() != Pact::None && !self.is_sealed();
        if may_be_short && self.bare_from().is_none() {
            self.third_copy.durable_totals = self.folded_totals();
            disk.put(&book_key(self.id, DURABLE), &stored::encode(totals));
        } else if !may_be_short
            && std::mem::take(&mut self.third_copy.durable_totals).iter().next().is_some()
        {
            disk.delete(&book_key(self.id, DURABLE));
        }
    }

    /// For when nothing is known of other copies of the folded part.
    pub fn presume_bare(&mut self) {
        if self.is_short() && !self.folded_marks().is_empty() {
            self.third_copy.note_bare(Some(0));
        }
    }

    /// The first barrier whose totals must wait for a copy.
    pub fn bare_from(&self) -> Option<u64> {
        let ThirdCopy { sent, bare_from, .. } = &self.third_copy;
        let in_sent = sent.as_ref().and_then(|it| it.bare_from);
        in_sent.into_iter().chain(*bare_from).min().filter(|_| self.is_short())
    }

    /// Whether a holder's copy has all of a batch.
    pub fn has_copied(&self, id: BatchId) -> bool {
        self.third_copy.kept.as_ref().is_some_and(|it| it.marks.covers(id.writer, id.run()))
    }
}

impl GivenUp {
    /// Confirms the copies that have come, once it has their entries. Until then it asks for patience.
    ///
    /// Both partners wait together, since each copy begins the reading of their spools again.
    pub(super) fn confirm_copies(&mut self, io: &mut Io) {
        let (ledger, lacks_entries) = (self.book.id, !self.book.refill.has_read_all_once());
        self.unconfirmed.retain(|&keeper, (nonce, tell_at)| {
            if !lacks_entries || *tell_at <= io.now {
                *tell_at = io.now + RETRY_MS;
                let answer =
                    Copied { nonce: *nonce, lacked: Vec::new(), held_as: self.name, lacks_entries };
                io.send(keeper, Message::Marks(ledger, MarksMessage::Copied(answer)));
            }
            lacks_entries
        });
    }
}

impl Ledgers {
    /// The edges in reach that could be a third disk for `ledger`, beside its keepers.
    pub(in crate::edge::ledger) fn outsiders(&self, ledger: LedgerId, io: &Io) -> Vec<EdgeId> {
        let is_outside = |&it: &EdgeId| !self.is_keeper(it, ledger) && !self.layout.is_retired(it);
        io.links.alive(io.now).filter(is_outside).collect()
    }

    /// Whether an exposed batch of `ledger` would be folded bare, though a stand-in could have it.
    pub(in crate::edge::ledger) fn needs_stand_in(&self, ledger: LedgerId, io: &Io) -> bool {
        let Some(book) = self.books.get(&ledger) else { return false };
        let keepers = book.folding_keepers();
        keepers < DISKS && keepers + self.outsiders(ledger, io).len() >= DISKS
    }

    /// Sends the copies that are due.
    pub(in crate::edge::ledger) fn send_copies(&mut self, tree: &mut Tree, io: &mut Io) {
        for copy in self.books.values_mut().filter(|it| !it.is_short()).map(|it| &mut it.third_copy)
        {
            (copy.kept, copy.sent, copy.bare_from) = (None, None, None);
        }
        for ledger in Vec::from_iter(self.books.values().filter(|it| it.is_short()).map(|it| it.id))
        {
            self.send_copy(ledger, tree, io);
        }
    }

    fn send_copy(&mut self, ledger: LedgerId, tree: &mut Tree, io: &mut Io) {
        let mut edges = self.outsiders(ledger, io);
        let Some(book) = self.books.get_mut(&ledger).filter(|_| !edges.is_empty()) else { return };
        let (generation, copy) = (book.generation(), &mut book.third_copy);
        if let Some(sent) = &mut copy.sent {
            let holder = sent.holder.0;
            if edges.contains(&holder) && io.links.is_sending(holder, Topic::GivenUp(ledger)) {
                sent.lost_at = io.now + RETRY_MS + io.links.patience_ms();
            }
            if io.now < sent.lost_at || io.links.is_queued(holder, sent.lost_at, io.now) {
                return;
            }
        }
        copy.sent.take().inspect(|lost| copy.note_failure(lost));
        edges.retain(|it| !copy.diverged.contains(it));
        // A wiped keeper hears its members. And both partners rank them alike, so their copies meet.
        let holder = edges.into_iter().min_by_key(|edge| {
            let is_near = self.layout.share_domain(self.me, *edge);
            let failures = copy.failures.get(edge).copied().unwrap_or(0);
            (
                failures / 2,
                !self.members.contains(edge),
                is_near,
                mix(ledger.0.into(), edge.0.into()),
            )
        });
        let Some(holder) = holder.map(|it| (it, io.links.session(it))) else { return };
        let is_kept =
            copy.kept.as_ref().is_some_and(|it| (it.holder, it.generation) == (holder, generation));
        if copy.bare_from.is_none() && (is_kept || io.now < copy.send_at) {
            return;
        }
        let spans = book.folded_marks().len();
        book.third_copy.send_at = io.now + ROUND_MS + (spans / MARKS_PER_MS) as Millis;
        if spans == 0 {
            book.third_copy.bare_from = None;
            return;
        }
        io.note("books_copied");
        let (nonce, at_least) = (io.links.nonce(), std::mem::take(&mut book.third_copy.at_least));
        let ask = FoldedAsk::for_all(ledger, nonce, at_least);
        let mut answer = book.answer(holder.0, &ask, &self.pending, &mut tree.cells, io);
        answer.applied = Marks::default();
        let (marks, bare_from) = (answer.marks.clone(), book.third_copy.bare_from.take());
        let lost_at = io.now + RETRY_MS + io.links.patience_ms();
        let copy = &mut book.third_copy;
        copy.send_at += CHECKPOINT_MS.min((answer.totals.capacity() / TOTALS_PER_MS) as Millis);
        let totals = tree.cells.vector(&answer.totals);
        let base = copy.kept.as_ref().filter(|it| it.holder == holder && it.held_as.is_some());
        if let Some(base) = base {
            let risen = totals.iter().filter(|&(slot, total)| total > base.totals.get(slot));
            answer.totals = tree.cells.entries_of(risen.collect());
        }
        let held_as = base.and_then(|it| it.held_as);
        answer.generation = held_as.unwrap_or(0);
        copy.sent =
            Some(Sent { holder, nonce, generation, marks, totals, held_as, bare_from, lost_at });
        io.links.withdraw(holder.0, Topic::GivenUp(ledger));
        io.send(holder.0, Message::Marks(ledger, MarksMessage::Copy(answer.into())));
    }

    /// Whether some outsider is in reach, and none can take a copy: each has a book from lost disks.
    /// Totals would then wait for good.
    pub(in crate::edge::ledger) fn cannot_copy(&self, book: &Book, io: &Io) -> bool {
        let edges = self.outsiders(book.id, io);
        !edges.is_empty() && edges.iter().all(|it| book.third_copy.diverged.contains(it))
    }

    /// Keeps a keeper's copy in place of the one on this disk, if it covers that.
    pub(super) fn on_copy(
        &mut self,
        from: EdgeId,
        copy: &FoldedAnswer,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let ledger = copy.ledger;
        if self.keeps(ledger) || !self.is_keeper(from, ledger) || self.layout.is_retired(self.me) {
            return;
        }
        let held =
            self.given_up.entry(ledger).or_insert_with(|| Book::new(ledger, vec![], 0, io).into());
        let (book, held_as) = (&mut held.book, *held.name.get_or_insert_with(|| io.links.nonce()));
        // The book that had the other totals has been erased since.
        if ![0, held_as].contains(&copy.generation) {
            let answer = Copied { nonce: copy.ticket, ..Copied::default() };
            return io.send(from, Message::Marks(ledger, MarksMessage::Copied(answer)));
        }
        let news = Marks::from_iter(
            copy.marks.iter().filter(|&(it, span)| !book.has_folded(it, span.run())),
        );
        let ahead = if news.is_empty() { Vec::new() } else { book.marks_ahead_of(copy) };
        // At equal marks a clone may have made a total greater, and that will not be sent again.
        let has_risen = book.folded_totals().raise(tree.cells.resolve(&copy.totals));
        if (!news.is_empty() || has_risen) && ahead.is_empty() {
            book.merge_folded((&news, &copy.totals), &PendingLog::default(), &mut tree.cells, io);
            book.checkpoint(&mut tree.cells, io.disk);
            held.checks.clear();
        }
        if ahead.is_empty() {
            held.unconfirmed.insert(from, (copy.ticket, io.now));
        } else {
            let (nonce, held_as) = (copy.ticket, Some(held_as));
            let answer = Copied { nonce, lacked: ahead, held_as, lacks_entries: false };
            io.send(from, Message::Marks(ledger, MarksMessage::Copied(answer)));
        }
    }

    /// A holder has all of a copy, unless that `lacked` some of what it had before, built on another
    /// book than the one that is `held_as`, or `lacks_entries`.
    pub(super) fn on_copied(
        &mut self,
        from: EdgeId,
        ledger: LedgerId,
        Copied { nonce, lacked, held_as, lacks_entries }: Copied,
        io: &Io,
    ) {
        let lacked = Marks::from_iter(lacked);
        let Some(book) = self.books.get_mut(&ledger) else { return };
        let can_cover = lacked.iter().all(|(it, span)| book.has_counted(it, span.run()));
        let (is_settled, copy) = (!book.is_in_doubt(), &mut book.third_copy);
        let holder = (from, io.links.session(from));
        let Some(sent) = copy.sent.take_if(|it| (it.holder, it.nonce) == (holder, nonce)) else {
            return;
        };
        if lacks_entries {
            let lost_at = io.now + 2 * RETRY_MS + io.links.patience_ms();
            copy.sent = Some(Sent { lost_at, ..sent });
        } else if sent.held_as.is_some() && sent.held_as != held_as {
            copy.note_bare(sent.bare_from);
            (copy.kept, copy.send_at) = (None, io.now);
        } else if lacked.is_empty() {
            copy.failures.remove(&from);
            if copy.kept.insert(Sent { held_as, ..sent }).bare_from.is_some() {
                book.plan_checkpoint(io.now);
            }
        } else if can_cover {
            copy.note_bare(sent.bare_from);
            (copy.at_least, copy.send_at) = (lacked, io.now);
        } else {
            copy.diverged.extend(is_settled.then_some(from));
            // It counts as lost, in its time.
            copy.sent = Some(sent);
        }
    }

    /// For a keeper that is catching up: the books of its ledgers that this edge has, and does not keep.
    pub fn copies_for(&self, keeper: EdgeId, tree: &mut Tree, io: &mut Io) -> Vec<FoldedAnswer> {
        let held = self.given_up.iter().filter(|(ledger, _)| self.is_keeper(keeper, **ledger));
        let copies = held.map(|(&ledger, held)| {
            let ask = FoldedAsk::for_all(ledger, 0, Marks::default());
            held.book.answer(keeper, &ask, &self.pending, &mut tree.cells, io)
        });
        copies.collect()
    }

    pub(in crate::edge::ledger) fn note_offered(&mut self, holder: EdgeId, copy: FoldedAnswer) {
        if let Some(book) = self.books.get_mut(&copy.ledger).filter(|it| it.is_in_doubt()) {
            book.third_copy.offered.insert(holder, copy);
        }
    }

    /// For an edge that has caught up: adopts the copies that have more than its mates had, the fullest
    /// first. Returns the ledgers that are thus no longer in doubt.
    pub(in crate::edge::ledger) fn adopt_copies(
        &mut self,
        tree: &mut Tree,
        io: &mut Io,
    ) -> Vec<LedgerId> {
        let mut settled = Vec::new();
        for book in self.books.values_mut().filter(|it| it.awaited().is_empty()) {
            let mut copies = Vec::from_iter(std::mem::take(&mut book.third_copy.offered));
            if !book.is_in_doubt() {
                continue;
            }
            book.apply(Event::HeardCopies);
            copies.sort_by_cached_key(|(_, it)| {
                Reverse(it.marks.iter().map(|(_, span)| u128::from(span.run().len())).sum::<u128>())
            });
            copies.retain(|_| !book.is_sealed());
            for (holder, copy) in copies {
                book.refill.hear_former_keeper(holder, io.now);
                book.adopt_covering(copy, &mut self.pending, tree, io);
            }
            settled.push(book.id);
        }
        settled
    }
}
