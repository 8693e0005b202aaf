//! What a ledger leaves with an edge outside it, in case all its disks are lost.
//!
//! Published totals do not say which updates they count, so nothing can be added to them. A summary
//! does say: it is a book's totals and marks at one moment. A [seal](super::sealing) builds on it.
//!
//! Invariant: every update in a summary's totals lies at or below the mark in its writer's bucket,
//! or in one of its later spans.
//! So any summary is sound, however old. Cost: the totals, and about 12 bytes for each of at most
//! 16,384 writers. It is sent when the book has changed, at an average of 10 KB/s at most.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Ledgers, book::Book, marks::Marks, past::Past};
use crate::{
    EdgeId, LedgerId, Mark, Run, Span, Storage, Tuning, WriterId,
    edge::{
        Io,
        links::{Neighbours, Session},
        message::{Message, Topic},
        tree::{Cells, Entries, Tree},
    },
    ranges::Runs,
    storage::{Space, require},
    stored, wire,
};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::edge) struct Summary {
    /// How many updates it covers. Of two summaries, the one with more is kept. Writers choose their
    /// own marks, so 64 bits could fill up. As a varint, it reads what was stored with 64.
    pub(super) updates: u128,
    pub(super) totals: Entries,
    /// The highest mark in each bucket of writers.
    marks: BTreeMap<u16, Highest>,
    /// Every other writer's mark, by its bucket and name, unless the ledger has too many writers.
    others: Option<BTreeMap<(u16, u32), Mark>>,
    /// The spans that do not start a sequence. Those above do.
    later: Marks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Highest {
    seq: u64,
    /// Tells the writer that has this mark from the others in its bucket.
    #[serde(with = "postcard::fixint::le")]
    writer: u32,
    #[serde(with = "postcard::fixint::le")]
    chain: u32,
}

impl Highest {
    fn mark(self) -> Mark {
        Mark { seq: self.seq, chain: self.chain }
    }
}

/// What a summary says of one writer.
#[derive(Clone, Default)]
pub(super) struct Coverage {
    /// It has all of the writer's updates up to here,
    pub all_up_to: Mark,
    /// and none above this,
    pub none_above: u64,
    /// but for these.
    pub later: Runs,
}

/// How far a book has come with sending its summary.
#[derive(Default)]
pub(super) struct Sending {
    /// Rises whenever the book counts anything.
    pub changes: u64,
    /// The `changes` that a holder has acknowledged, and in which session.
    acknowledged: Option<(Session, u64)>,
    owed_bytes: usize,
}

/// A writer's bucket, and its name within that. Writers are hashes, so any of their bits will do.
fn place(writer: WriterId, bucket_bits: u32) -> (u16, u32) {
    let bits = u128::from_be_bytes(writer.0);
    ((bits >> (128 - bucket_bits)) as u16, bits as u32)
}

fn key(ledger: LedgerId) -> Vec<u8> {
    Space::Summaries.key(&[&ledger.0.to_be_bytes()])
}

impl Summary {
    pub(super) fn coverage(&self, writer: WriterId, bucket_bits: u32) -> Coverage {
        let (bucket, name) = place(writer, bucket_bits);
        let later = self.later.touching(writer, Run { after: 0, last: u64::MAX });
        let later = later.map(Span::run).collect();
        let Some(highest) = self.marks.get(&bucket) else {
            return Coverage { later, ..Coverage::default() };
        };
        let known = match &self.others {
            _ if highest.writer == name => Some(highest.mark()),
            Some(others) => Some(others.get(&(bucket, name)).copied().unwrap_or_default()),
            None => None,
        };
        let none_above = known.map_or(highest.seq, |mark| mark.seq);
        Coverage { all_up_to: known.unwrap_or_default(), none_above, later }
    }

    /// Whether it cannot tell all its writers apart.
    pub(super) fn is_coarse(&self) -> bool {
        self.others.is_none()
    }

    /// Whether it may have every update that `other` has.
    pub(super) fn covers(&self, other: &Self) -> bool {
        let seq = |bucket| self.marks.get(bucket).map_or(0, |highest| highest.seq);
        other.updates <= self.updates && other.marks.iter().all(|(at, it)| it.seq <= seq(at))
    }

    /// The summary of `ledger` that this edge holds.
    pub fn load(ledger: LedgerId, disk: &mut dyn Storage) -> Option<Self> {
        let record = disk.get(&key(ledger))?;
        require(Self::decode(&record), "summary of a ledger", disk)
    }

    /// Reads the form of storage version 3 too, which has no hashes and names one writer in each
    /// bucket, and that of version 6, which has no later spans. They cannot be migrated: a seal holds
    /// one, and edges compare seals by their bytes.
    pub(super) fn decode(record: &[u8]) -> Option<Self> {
        let in_order = || {
            let (updates, totals, marks, others) = stored::decode(record).ok()?;
            Some(Self { updates, totals, marks, others, later: Marks::default() })
        };
        stored::decode(record).ok().or_else(in_order).or_else(|| {
            let (updates, totals, marks): (_, _, BTreeMap<u16, (u64, [u8; 4])>) =
                stored::decode(record).ok()?;
            let marks = marks.into_iter().map(|(bucket, (seq, writer))| {
                (bucket, Highest { seq, writer: u32::from_le_bytes(writer), chain: 0 })
            });
            Some(Self { updates, totals, marks: marks.collect(), ..Self::default() })
        })
    }

    /// Stores it, unless the edge holds one that covers as much.
    pub fn keep(&self, ledger: LedgerId, disk: &mut dyn Storage) {
        let held = disk.get(&key(ledger)).and_then(|record| {
            let updates = stored::decode_front(&record).ok().map(|(updates, _)| updates);
            require(updates, "summary of a ledger", disk)
        });
        if held.unwrap_or(0) < self.updates {
            disk.put(&key(ledger), &stored::encode(self));
        }
    }
}

impl Book {
    pub(super) fn summarize(&self, tuning: Tuning, cells: &mut Cells) -> Summary {
        let is_folded =
            |&(writer, span): &(_, Span)| !self.applied_marks.covers(writer, span.run());
        let (mut updates, mut marks) = (0, BTreeMap::<_, Highest>::new());
        let (mut others, mut later) = (Some(BTreeMap::new()), Marks::default());
        for (writer, span) in
            self.folded_marks.iter().filter(is_folded).chain(self.applied_marks.iter())
        {
            updates += u128::from(span.run().len());
            if span.start.seq > 0 {
                later.insert(writer, span);
                continue;
            }
            let mark = span.end;
            let (bucket, writer) = place(writer, tuning.summary_bucket_bits);
            let mine = Highest { seq: mark.seq, writer, chain: mark.chain };
            let highest = marks.entry(bucket).or_insert(mine);
            if *highest != mine {
                let lower = std::mem::replace(highest, mine.max(*highest)).min(mine);
                others
                    .iter_mut()
                    .for_each(|it| _ = it.insert((bucket, lower.writer), lower.mark()));
            }
            others.take_if(|others| marks.len() + others.len() > tuning.summary_writers);
        }
        let totals = self.counted_totals(cells);
        Summary { updates, totals: cells.entries(|slot| totals.get(slot)), marks, others, later }
    }
}

impl Ledgers {
    /// Sends the summaries that are due. Call it with each round's reports: a summary that is as
    /// new as the published totals leaves nothing in doubt.
    pub fn send_summaries(&mut self, neighbours: &Neighbours, tree: &mut Tree, io: &mut Io) {
        let round_bytes = self.tuning.log_bytes.div_ceil(256);
        for book in self.books.values_mut().filter(|book| book.past == Past::Known) {
            let sending = &mut book.sending;
            sending.owed_bytes = sending.owed_bytes.saturating_sub(round_bytes);
            let contacts = neighbours.siblings.iter().filter_map(|sibling| sibling.contact);
            let outsiders = Vec::from_iter(contacts.filter(|edge| !book.mates.contains(edge)));
            // The keepers spread their summaries over the contacts, which they ask when they catch up.
            let Some(&holder) = outsiders.get(usize::from(self.me.0) % outsiders.len().max(1))
            else {
                continue;
            };
            let (session, changes) = (io.links.session(holder), sending.changes);
            if sending.acknowledged == Some((session, changes))
                || sending.owed_bytes > 0
                || io.links.is_sending(holder, Topic::Summary(book.id))
            {
                continue;
            }
            let summary = book.summarize(self.tuning, &mut tree.cells);
            book.sending.owed_bytes = wire::size(&summary);
            io.links.send_totals(holder, Message::Summary { ledger: book.id, changes, summary });
        }
    }

    pub fn on_summary_kept(&mut self, holder: EdgeId, ledger: LedgerId, changes: u64, io: &Io) {
        if let Some(book) = self.books.get_mut(&ledger) {
            book.sending.acknowledged = Some((io.links.session(holder), changes));
        }
    }

    /// The ledgers whose summaries this edge may need in order to seal them.
    pub fn summaries_wanted(&self, is_catching_up: bool) -> Vec<LedgerId> {
        let may_be_short = |book: &&Book| is_catching_up || !book.may_fold();
        self.books.values().filter(may_be_short).map(|book| book.id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_summary_of_storage_version_3_covers_what_it_did() {
        let writer = WriterId([7; 16]);
        let (bucket, name) = place(writer, 14);
        let marks = BTreeMap::from([(bucket, (5_u64, name.to_le_bytes()))]);
        let summary =
            Summary::decode(&stored::encode(&(5_u64, Entries::default(), marks))).unwrap();
        let Coverage { all_up_to, none_above, .. } = summary.coverage(writer, 14);
        assert!(all_up_to.lacks_hash() && summary.is_coarse());
        assert_eq!((all_up_to.seq, none_above), (5, 5));
    }
}
