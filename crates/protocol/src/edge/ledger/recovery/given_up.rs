//! The books of ledgers that this edge no longer keeps.
//!
//! A layout does not show that a ledger's keepers have all of it. A pact may have left one of them
//! behind during the vote, or this edge may have been given up for dead. So it sends them its
//! marks, a page at a time, and asks whether they have counted that far. One that has not gets
//! the rest from its mates, from this edge's [retained log](super::retained_log), or by adopting
//! the book.
//!
//! Invariant: a book leaves the disk only after every keeper has said so. For a retired edge, two will do.
//! Cost: the marks once to each keeper, and for as long as a keeper lacks some, that page and the book again.

use std::collections::BTreeMap;

use super::late_copy::RecoveryLog;
use crate::{
    EdgeId, Layout, LedgerId, Millis, Run, Span, WriterId,
    edge::{
        Io,
        ledger::{Book, FoldedAnswer, FoldedAsk, Ledgers, Marks},
        message::Message,
        tree::Tree,
        tuning::RETRY_MS,
    },
};

/// A page is then about 80 KB.
const PAGE_MARKS: usize = 4096;
/// Pages grow from this. One is repeated every second to a keeper that is behind, and as a rule that is the first.
const FIRST_PAGE_MARKS: usize = 64;
/// Between copies of the whole book to one keeper, which may be unable to use it.
const RESEND_MS: u64 = 10_000;

pub(in crate::edge::ledger) struct GivenUp {
    /// Only its folded part still matters. That is all on disk, and does not change.
    pub book: Book,
    /// How far each keeper has come, in this era and in its current session.
    pub checks: BTreeMap<EdgeId, Check>,
    /// A nonce, by which a [third copy](super::third_copy) says that it builds on this book.
    pub name: Option<u64>,
    /// The nonce of each keeper's copy that is not yet confirmed, and when to tell it so next.
    pub unconfirmed: BTreeMap<EdgeId, (u64, Millis)>,
}

pub(in crate::edge::ledger) struct Check {
    /// How many of the book's marks the keeper has reached.
    reached: usize,
    /// Of the question about the next page.
    nonce: u64,
    ask_at: Millis,
    /// From when it may be sent the whole book again.
    send_at: Millis,
}

/// What a former keeper and a keeper say to each other.
#[derive(Debug)]
pub(in crate::edge) enum MarksMessage {
    /// "Have you counted each of these runs?"
    Ask(MarksAsk),
    /// "I have", to the question with this nonce.
    Reached(u64),
    /// "I have not. Send your folded state, which I may be able to adopt."
    Want(FoldedAsk),
    /// The answer to that.
    Folded(Box<FoldedAnswer>),
    /// From a keeper: "Keep this [third copy](super::third_copy)." A generation other than 0 names the
    /// holder's book, and the totals that this is known to have are left out.
    Copy(Box<FoldedAnswer>),
    Copied(Copied),
}

#[derive(Debug)]
pub(in crate::edge) struct MarksAsk {
    pub nonce: u64,
    pub marks: Vec<(WriterId, Run)>,
}

/// A holder's answer to a copy.
#[derive(Debug, Default)]
pub(in crate::edge) struct Copied {
    pub nonce: u64,
    /// The holder's marks that the copy lacks. It is kept only if there are none.
    pub lacked: Vec<(WriterId, Span)>,
    /// Names the holder's book. `None` if it no longer has the one that the copy builds on.
    pub held_as: Option<u64>,
    /// The holder is still reading the spools for the copy's entries, and will answer again.
    pub lacks_entries: bool,
}

impl From<Book> for GivenUp {
    fn from(book: Book) -> Self {
        Self { book, checks: BTreeMap::new(), name: None, unconfirmed: BTreeMap::new() }
    }
}

impl Check {
    fn new(reached: usize, io: &mut Io) -> Self {
        Self { reached, nonce: io.links.nonce(), ask_at: io.now, send_at: io.now }
    }

    fn page_marks(&self) -> usize {
        (3 * self.reached).clamp(FIRST_PAGE_MARKS, PAGE_MARKS)
    }
}

impl Ledgers {
    /// Stops counting in `book`. This edge carries its retained log from now on, like its other
    /// batches.
    pub(super) fn give_up(&mut self, mut book: Book, tree: &mut Tree, io: &mut Io) {
        io.note("ledgers_given_up");
        let ledger = book.id;
        book.checkpoint(&mut tree.cells, io.disk);
        self.pending.take_back_retained(ledger, io.disk);
        self.withhold_former(ledger, tree, io.disk);
        match book.is_sealed() {
            true => book.erase(io.disk),
            false => _ = self.given_up.insert(ledger, book.into()),
        }
    }

    /// Erases the books that enough keepers have, and asks about the others.
    pub(in crate::edge::ledger) fn check_given_up(&mut self, io: &mut Io) {
        for (ledger, mut given_up) in std::mem::take(&mut self.given_up) {
            let (marks, keepers) = (given_up.book.folded_marks(), self.layout.keepers(ledger));
            let mut copies = 0;
            for &keeper in keepers {
                let check = given_up.checks.entry(keeper).or_insert_with(|| Check::new(0, io));
                if check.reached >= marks.len() {
                    copies += 1;
                } else if check.ask_at <= io.now
                    && (io.links.room_bytes(keeper, io.now) > 0
                        || !io.links.is_heard(keeper, io.now))
                {
                    check.ask_at = io.now + RETRY_MS;
                    let page = marks.iter().skip(check.reached).take(check.page_marks());
                    let marks = page.map(|(writer, span)| (writer, span.run())).collect();
                    let ask = MarksMessage::Ask(MarksAsk { nonce: check.nonce, marks });
                    io.send(keeper, Message::Marks(ledger, ask));
                }
            }
            // No operator has given up the copy of an edge that stays, and its successor may have none yet.
            let copies_needed = match self.layout.is_retired(self.me) {
                true => keepers.len().min(2),
                false => keepers.len().max(Layout::KEEPERS.into()),
            };
            // The keepers of a sealed ledger count on from its summary, and may never reach these.
            if copies >= copies_needed || self.is_sealed(ledger) {
                given_up.book.refill.give_up(io.disk);
                given_up.book.erase(io.disk);
            } else {
                // The holder of a third copy also gets what the export still needs of it.
                let mut sources = keepers.to_vec();
                sources.retain(|&it| io.links.is_alive(it, io.now));
                if !sources.is_empty() {
                    given_up.book.refill.poll(&sources, io);
                }
                given_up.confirm_copies(io);
                self.given_up.insert(ledger, given_up);
            }
        }
    }

    pub fn on_marks_message(
        &mut self,
        from: EdgeId,
        ledger: LedgerId,
        message: MarksMessage,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        self.books.entry(ledger).and_modify(|book| book.refill.hear_former_keeper(from, io.now));
        let is_unfounded = self.is_unfounded();
        let kept = self.books.get_mut(&ledger).filter(|_| !is_unfounded);
        let given_up = self.given_up.get_mut(&ledger);
        let checked = given_up.and_then(|it| Some((&it.book, it.checks.get_mut(&from)?)));
        match (message, kept, checked) {
            // The former keeper may have the only copy of what this one lacks for the export.
            (MarksMessage::Ask(_), Some(book), _) if book.refill.has_gaps() => {}
            (MarksMessage::Ask(MarksAsk { nonce, marks }), Some(book), _) => {
                if marks.iter().all(|&(writer, run)| book.has_counted(writer, run)) {
                    return io.send(from, Message::Marks(ledger, MarksMessage::Reached(nonce)));
                }
                book.recovery_log.iter_mut().for_each(|log| *log = RecoveryLog::new(io.now));
                if book.may_adopt_given_up(io) {
                    // The book may fold on meanwhile, so the answer must not be relative to it.
                    let ask = FoldedAsk::for_all(ledger, book.talks.ticket, Marks::default());
                    io.send(from, Message::Marks(ledger, MarksMessage::Want(ask)));
                }
            }
            (MarksMessage::Reached(nonce), _, Some((_, check))) if check.nonce == nonce => {
                *check = Check::new(check.reached + check.page_marks(), io);
            }
            (MarksMessage::Want(ask), _, Some((book, check))) if check.send_at <= io.now => {
                check.send_at = io.now + RESEND_MS;
                let answer = book.answer(from, &ask, &self.pending, &mut tree.cells, io);
                io.send(from, Message::Marks(ledger, MarksMessage::Folded(answer.into())));
            }
            (MarksMessage::Folded(answer), Some(book), _) => {
                // The ticket shows that this run has asked, and so that the answer has every mark.
                if answer.ticket == book.talks.ticket && book.may_adopt_given_up(io) {
                    book.adopt_covering(*answer, &mut self.pending, tree, io);
                }
                self.fold_all(ledger, tree, io);
            }
            (MarksMessage::Copy(copy), ..) => self.on_copy(from, &copy, tree, io),
            (MarksMessage::Copied(answer), ..) => self.on_copied(from, ledger, answer, io),
            _ => {}
        }
    }
}
