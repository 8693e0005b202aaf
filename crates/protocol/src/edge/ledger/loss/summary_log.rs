//! How each keeper keeps its [summary](super::summary) up to date on an edge outside the ledger.
//!
//! It sends a *log* of pages. The first pages list all its marks, a few buckets at a time, and every page
//! has the marks that have changed since the last one that was acknowledged. Once all buckets are listed,
//! each page has the totals too. The holder only appends, and merges the pages if it is ever asked.
//! A log that has grown to twice the marks is replaced by a new one.
//!
//! Invariant: the pages up to one with totals have exactly the marks under those totals. A holder keeps
//! its last such log until another is as far. Cost: 25 to 50 bytes for each writer that has written
//! since the last page, and the totals at an average of 10 KB/s at most.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::summary::{Summary, Writers};
use crate::{
    EdgeId, LedgerId, Run, Span, Storage, WriterId,
    edge::{
        Io,
        ledger::{Book, Ledgers, Marks, Past},
        links::{Neighbours, Session},
        message::{Message, Topic},
        tree::{Cells, Entries, Tree},
    },
    storage::Space,
    stored, wire,
};

/// With more changed writers than this, a page would be several megabytes, so a new log is begun.
const CHANGED_MAX: usize = 1 << 17;
/// About what a span takes in a page.
const SPAN_BYTES: usize = 25;
/// A holder has a copy for each keeper's place in the layout, and in this one a summary that came whole.
const WHOLE_COPY: u8 = 3;

#[derive(Debug, Default)]
pub(in crate::edge) struct SummaryPage {
    pub(in crate::edge::ledger) position: Position,
    /// The number of the last page that was acknowledged, or 0. This one has all changes since.
    pub(in crate::edge::ledger) follows: u64,
    /// Encoded spans, which the holder need not read.
    pub(in crate::edge::ledger) marks: Bytes,
    /// How many updates the book has counted, and their totals.
    pub(in crate::edge::ledger) totals: Option<(u128, Entries)>,
}

/// Names a page.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(in crate::edge) struct Position {
    pub(in crate::edge::ledger) log: u64,
    /// Counts from 1. A page that is lost is not sent again, so a holder's numbers have gaps.
    pub(in crate::edge::ledger) number: u64,
    /// How many buckets of marks the log has listed with it.
    pub(in crate::edge::ledger) buckets: usize,
}

/// How far a book has come with sending its summary.
#[derive(Default)]
pub(in crate::edge::ledger) struct Sending {
    /// `None` if the next page begins a new log.
    holder: Option<EdgeId>,
    acknowledged: Position,
    /// In which the holder did so.
    session: Option<Session>,
    pages_sent: u64,
    spans_sent: usize,
    /// For each writer that the holder may be behind with, the first page that has its last change.
    changed: BTreeMap<WriterId, u64>,
    owed_bytes: usize,
}

/// What a holder has from one keeper, beside the pages.
#[derive(Default, Serialize, Deserialize)]
struct Head {
    last: Position,
    summary: Option<Complete>,
}

/// A page with totals.
#[derive(Serialize, Deserialize)]
struct Complete {
    position: Position,
    updates: u128,
    totals: Entries,
}

impl Sending {
    pub fn note_counted(&mut self, writer: WriterId) {
        if self.changed.len() == CHANGED_MAX {
            self.restart();
        }
        if self.holder.is_some() {
            self.changed.insert(writer, self.pages_sent + 1);
        }
    }

    pub fn restart(&mut self) {
        *self = Self { owed_bytes: self.owed_bytes, ..Self::default() };
    }
}

impl Book {
    fn next_summary_page(&mut self, page_bytes: usize, cells: &mut Cells) -> SummaryPage {
        let Position { log, number: follows, buckets: listed } = self.sending.acknowledged;
        let spans = self.folded_marks().len() + self.applied_marks().len();
        let step = Marks::BUCKETS.saturating_mul(page_bytes) / (spans * SPAN_BYTES).max(1);
        let buckets = Marks::BUCKETS.min(listed.saturating_add(step.max(1)));
        // Applied spans come last, since they extend folded ones.
        let mut marks = Vec::new();
        for all in [self.folded_marks(), self.applied_marks()] {
            if listed < buckets {
                marks.extend(
                    all.iter().filter(|it| (listed..buckets).contains(&Marks::bucket(it.0))),
                );
            }
            for &writer in self.sending.changed.keys() {
                let spans = all.touching(writer, Run { after: 0, last: u64::MAX });
                marks.extend(spans.map(|span| (writer, span)));
            }
        }
        let totals = (buckets == Marks::BUCKETS).then(|| {
            let totals = self.counted_totals(cells);
            (self.counted_updates(), cells.entries(|slot| totals.get(slot)))
        });
        self.sending.pages_sent += 1;
        self.sending.spans_sent += marks.len() + 1;
        self.sending.owed_bytes = wire::size(&totals);
        let position = Position { log, number: self.sending.pages_sent, buckets };
        SummaryPage { position, follows, marks: stored::encode(&marks), totals }
    }
}

impl Ledgers {
    /// Sends the pages that are due. Call it with each round's reports: a summary that is as
    /// new as the published totals leaves nothing in doubt.
    pub fn send_summaries(&mut self, neighbours: &Neighbours, tree: &mut Tree, io: &mut Io) {
        let round_bytes = self.tuning.log_bytes.div_ceil(256);
        for book in self.books.values_mut().filter(|book| book.past() == Past::Known) {
            let spans = book.folded_marks().len() + book.applied_marks().len();
            let sending = &mut book.sending;
            sending.owed_bytes = sending.owed_bytes.saturating_sub(round_bytes);
            let contacts = neighbours.siblings.iter().filter_map(|sibling| sibling.contact);
            let mut outsiders = Vec::from_iter(contacts.filter(|edge| !book.mates.contains(edge)));
            // Where ledgers overlap, a keeper may have no sibling, or only mates for contacts.
            if outsiders.is_empty() {
                let members = neighbours.members.iter().filter(|edge| !book.mates.contains(edge));
                outsiders.extend(members.filter(|&&edge| io.links.is_alive(edge, io.now)));
            }
            // The keepers spread their summaries over edges which they ask when they catch up.
            let Some(&holder) = outsiders.get(usize::from(self.me.0) % outsiders.len().max(1))
            else {
                continue;
            };
            let is_listed = sending.acknowledged.buckets == Marks::BUCKETS;
            // A holder in a new session may have lost its disk, and says so when it is sent a page.
            let is_sure =
                sending.holder == Some(holder) && sending.session == Some(io.links.session(holder));
            if is_sure && is_listed && sending.changed.is_empty()
                || sending.owed_bytes > 0
                || io.links.is_sending(holder, Topic::Summary(book.id))
            {
                continue;
            }
            let is_long = is_listed && sending.spans_sent > 2 * spans + 256;
            if is_long || sending.holder != Some(holder) {
                sending.restart();
                (sending.holder, sending.acknowledged.log) = (Some(holder), io.links.nonce());
            }
            let page = book.next_summary_page(self.tuning.page_bytes, &mut tree.cells);
            io.links.send_totals(holder, Message::Summary(book.id, page));
        }
    }

    /// Appends a page to the log of the keeper that sent it.
    pub fn on_summary(&self, from: EdgeId, ledger: LedgerId, page: SummaryPage, io: &mut Io) {
        let Some(place) = self.layout.keepers(ledger).iter().position(|&it| it == from) else {
            return;
        };
        let (copy, position) = (HeldCopy { ledger, place: place as u8 }, page.position);
        let head = copy.head(io.disk);
        let last = if head.last.log == position.log { head.last.number } else { 0 };
        if last < position.number {
            let is_kept = page.follows <= last;
            if is_kept {
                copy.append(head, page, io.disk);
            }
            io.send(from, Message::SummaryKept { ledger, position, is_kept });
        }
    }

    pub fn on_summary_kept(
        &mut self,
        ledger: LedgerId,
        position: Position,
        is_kept: bool,
        io: &mut Io,
    ) {
        let Some(Book { sending, .. }) = self.books.get_mut(&ledger) else { return };
        let Position { log, number, .. } = sending.acknowledged;
        let Some(holder) =
            sending.holder.filter(|_| log == position.log && number < position.number)
        else {
            return;
        };
        if !is_kept {
            io.note("summaries_sent_afresh");
            return sending.restart();
        }
        (sending.acknowledged, sending.session) = (position, Some(io.links.session(holder)));
        sending.changed.retain(|_, page| *page > position.number);
    }
}

/// Where a holder has one keeper's summary.
#[derive(Clone, Copy)]
struct HeldCopy {
    ledger: LedgerId,
    place: u8,
}

impl HeldCopy {
    /// The head's key is followed by the logs, and each of those by its pages.
    fn key(self, numbers: &[u64]) -> Vec<u8> {
        let mut key = Space::Summaries.key(&[&self.ledger.0.to_be_bytes(), &[self.place]]);
        key.extend(numbers.iter().flat_map(|number| number.to_be_bytes()));
        key
    }

    fn head(self, disk: &mut dyn Storage) -> Head {
        stored::read(&self.key(&[]), "summary of a ledger", disk).unwrap_or_default()
    }

    /// The page's totals do not replace fuller ones, as of a keeper that has since gone back to a backup.
    fn append(self, head: Head, page: SummaryPage, disk: &mut dyn Storage) {
        let SummaryPage { position, marks, totals, .. } = page;
        let old_logs = [Some(head.last.log), head.summary.as_ref().map(|it| it.position.log)];
        let held_updates = head.summary.as_ref().map_or(0, |it| it.updates);
        let totals = totals.filter(|&(updates, _)| held_updates <= updates);
        let summary = totals.map(|(updates, totals)| Complete { position, updates, totals });
        let head = Head { last: position, summary: summary.or(head.summary) };
        let logs = [Some(position.log), head.summary.as_ref().map(|it| it.position.log)];
        for log in old_logs.into_iter().filter(|log| !logs.contains(log)).flatten() {
            disk.delete_prefix(&self.key(&[log]));
        }
        disk.put(&self.key(&[position.log, position.number]), &marks);
        disk.put(&self.key(&[]), &stored::encode(&head));
    }

    fn merge(
        self,
        Complete { position, updates, totals }: Complete,
        disk: &mut dyn Storage,
    ) -> Option<Summary> {
        let (mut marks, last) = (Marks::dense(), self.key(&[position.log, position.number]));
        stored::read_each(&self.key(&[position.log]), "summary of a ledger", disk, |key, page| {
            let page: Vec<(WriterId, Span)> = stored::decode(page).ok()?;
            marks.extend(page.into_iter().filter(|_| *key <= *last));
            Some(())
        })?;
        Some(Summary { updates, totals, writers: Writers::Listed(marks.iter().collect()) })
    }
}

fn complete_copies(ledger: LedgerId, disk: &mut dyn Storage) -> Vec<(HeldCopy, Complete)> {
    let copies = (0..=WHOLE_COPY).map(|place| HeldCopy { ledger, place });
    copies.filter_map(|copy| Some((copy, copy.head(disk).summary?))).collect()
}

pub(super) fn most_updates(ledger: LedgerId, disk: &mut dyn Storage) -> u128 {
    complete_copies(ledger, disk).iter().map(|(_, it)| it.updates).max().unwrap_or(0)
}

/// The fullest summary of `ledger`, if it covers more than so many `updates`.
pub(super) fn load_fullest(
    ledger: LedgerId,
    updates: u128,
    disk: &mut dyn Storage,
) -> Option<Summary> {
    let fuller = complete_copies(ledger, disk).into_iter().filter(|(_, it)| it.updates > updates);
    let (copy, complete) = fuller.max_by_key(|(_, it)| it.updates)?;
    copy.merge(complete, disk)
}

/// The summary of `ledger` that is the `same` as one in a seal.
pub(super) fn load_same(
    ledger: LedgerId,
    same: &Summary,
    disk: &mut dyn Storage,
) -> Option<Summary> {
    let alike = complete_copies(ledger, disk).into_iter().filter(|it| it.1.updates == same.updates);
    alike.filter_map(|(copy, it)| copy.merge(it, disk)).find(|it| it.digest() == same.digest())
}

/// Stores a summary with these `marks`, in place of the last that came whole.
pub(super) fn save_whole(
    ledger: LedgerId,
    summary: &Summary,
    marks: &[(WriterId, Span)],
    disk: &mut dyn Storage,
) {
    let (marks, totals) = (stored::encode(&marks), Some((summary.updates, summary.totals.clone())));
    let page = SummaryPage { marks, totals, ..SummaryPage::default() };
    HeldCopy { ledger, place: WHOLE_COPY }.append(Head::default(), page, disk);
}
