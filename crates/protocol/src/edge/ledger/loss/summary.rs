//! What a ledger leaves with edges outside it, in case all its disks are lost.
//!
//! Published totals do not say which updates they count, so nothing can be added to them. A summary
//! does say: it is a book's totals and all its marks, at one moment. A [seal](super::sealing) builds on it.
//!
//! Invariant: a summary's totals are those of the updates within its marks. So any summary is sound,
//! however old.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::summary_log;
use crate::{
    LedgerId, Span, Storage, WriterId,
    edge::{
        Io,
        ledger::{Book, Ledgers},
        tree::{Cells, Entries, Tree},
    },
    migration::old_summary::{Buckets, OldSummary},
    storage::{Space, require},
    stored,
};

/// No summary of storage version 6 starts so: it would have totals, and no updates.
const TAG: [u8; 2] = [0, 1];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::edge) struct Summary {
    /// How many updates it covers. Of two summaries, the one with more is used. Writers choose their
    /// own marks, so 64 bits could fill up.
    pub(in crate::edge::ledger) updates: u128,
    pub(in crate::edge::ledger) totals: Entries,
    pub(in crate::edge::ledger) writers: Writers,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::edge::ledger) enum Writers {
    /// From storage version 6 or earlier. The default has no writer.
    Bucketed(Buckets),
    Listed(Vec<(WriterId, Span)>),
    /// In a seal, which has no room for the list.
    Digest(u64),
}

impl Default for Writers {
    fn default() -> Self {
        Self::Bucketed(Buckets::default())
    }
}

/// "Send your summary of this ledger, if it covers more updates than this."
#[derive(Debug)]
pub(in crate::edge) struct SummaryAsk {
    pub(in crate::edge::ledger) ledger: LedgerId,
    pub(in crate::edge::ledger) updates: u128,
}

fn bucketed_key(ledger: LedgerId) -> Vec<u8> {
    Space::Summaries.key(&[&ledger.0.to_be_bytes()])
}

impl From<OldSummary> for Summary {
    fn from(OldSummary { updates, totals, buckets }: OldSummary) -> Self {
        Self { updates, totals, writers: Writers::Bucketed(buckets) }
    }
}

impl Summary {
    pub(in crate::edge::ledger) fn encode(&self) -> Bytes {
        match &self.writers {
            Writers::Bucketed(buckets) => stored::encode(&(self.updates, &self.totals, buckets)),
            _ => stored::encode(&(TAG, self)),
        }
    }

    /// Earlier forms are read, and not migrated: a seal holds one, and edges compare seals by their bytes.
    pub(in crate::edge::ledger) fn decode(record: &[u8]) -> Option<Self> {
        match stored::decode(record) {
            Ok((TAG, summary)) => Some(summary),
            _ => OldSummary::decode(record).map(Self::from),
        }
    }

    /// The summary as a seal holds it.
    pub(super) fn for_seal(&self) -> Self {
        let writers = self.digest().map_or_else(|| self.writers.clone(), Writers::Digest);
        Self { updates: self.updates, totals: self.totals.clone(), writers }
    }

    pub(in crate::edge::ledger) fn digest(&self) -> Option<u64> {
        match &self.writers {
            Writers::Bucketed(_) => None,
            Writers::Listed(marks) => Some(xxh3_64(&stored::encode(marks))),
            &Writers::Digest(digest) => Some(digest),
        }
    }

    /// The fullest summary of `ledger` on this disk, if it covers more than so many `updates`.
    pub(in crate::edge::ledger) fn load(
        ledger: LedgerId,
        updates: u128,
        disk: &mut dyn Storage,
    ) -> Option<Self> {
        let old = Self::load_bucketed(ledger, disk).filter(|old| old.updates > updates);
        // At equal counts, the one that lists its writers is better.
        let updates = old.as_ref().map_or(updates, |old| old.updates - 1);
        summary_log::load_fullest(ledger, updates, disk).or(old)
    }

    /// Whether the fullest summary on this disk cannot tell all its writers apart.
    pub(in crate::edge::ledger) fn is_coarse(ledger: LedgerId, disk: &mut dyn Storage) -> bool {
        Self::load_bucketed(ledger, disk).is_some_and(|old| {
            matches!(&old.writers, Writers::Bucketed(buckets) if buckets.is_coarse())
                && summary_log::most_updates(ledger, disk) < old.updates
        })
    }

    fn load_bucketed(ledger: LedgerId, disk: &mut dyn Storage) -> Option<Self> {
        let record = disk.get(&bucketed_key(ledger))?;
        require(Self::decode(&record), "summary of a ledger", disk)
    }

    /// How many updates the fullest summary on this disk covers.
    fn most_updates(ledger: LedgerId, disk: &mut dyn Storage) -> u128 {
        let old = Self::load_bucketed(ledger, disk).map_or(0, |old| old.updates);
        old.max(summary_log::most_updates(ledger, disk))
    }

    pub(in crate::edge::ledger) fn save(&self, ledger: LedgerId, disk: &mut dyn Storage) {
        match &self.writers {
            Writers::Listed(marks) => summary_log::save_whole(ledger, self, marks, disk),
            _ => disk.put(&bucketed_key(ledger), &self.encode()),
        }
    }
}

impl Book {
    /// All that it has counted, as spans that do not overlap.
    pub(super) fn counted_marks(&self) -> impl Iterator<Item = (WriterId, Span)> {
        let is_whole =
            |&(writer, span): &(_, Span)| !self.applied_marks().covers(writer, span.run());
        self.folded_marks().iter().filter(is_whole).chain(self.applied_marks().iter())
    }

    /// How many updates those have. Each page of a summary asks, so this reads only the unfolded spans.
    pub(super) fn counted_updates(&self) -> u128 {
        let (folded, applied) = (self.folded_marks(), self.applied_marks());
        let in_both = applied.iter().flat_map(|(writer, span)| {
            folded.touching(writer, span.run()).filter(move |it| span.run().covers(it.run()))
        });
        let updates = folded.updates() + applied.updates()
            - in_both.map(|span| u128::from(span.run().len())).sum::<u128>();
        debug_assert_eq!(
            updates,
            self.counted_marks().map(|it| u128::from(it.1.run().len())).sum()
        );
        updates
    }

    /// A seal's totals reach every edge at once, so they must count no batch that could still be lost.
    pub(super) fn summarize_folded(&self, cells: &mut Cells) -> Summary {
        let (marks, totals) = (Vec::from_iter(self.folded_marks().iter()), self.folded_totals());
        Summary {
            updates: marks.iter().map(|(_, span)| u128::from(span.run().len())).sum(),
            totals: cells.entries(|slot| totals.get(slot)),
            writers: Writers::Listed(marks),
        }
    }
}

impl Ledgers {
    /// The summaries that this edge may need in order to seal its ledgers, or to take up their seals.
    pub fn ask_summaries(&self, is_catching_up: bool, disk: &mut dyn Storage) -> Vec<SummaryAsk> {
        let ask = |book: &Book| {
            let updates = match &book.seal {
                Some(_) => book.wants_summary().then_some(0),
                None if !book.has_past() => Some(Summary::most_updates(book.id, disk)),
                None => is_catching_up
                    .then(|| book.counted_updates().max(Summary::most_updates(book.id, disk))),
            };
            Some(SummaryAsk { ledger: book.id, updates: updates? })
        };
        self.books.values().filter_map(ask).collect()
    }

    pub fn answer_summaries(
        &self,
        asks: &[SummaryAsk],
        disk: &mut dyn Storage,
    ) -> Vec<(LedgerId, Summary)> {
        let answer = |&SummaryAsk { ledger, updates }: &SummaryAsk| {
            let summary = match self.seals.get(&ledger) {
                Some(seal) => seal.load_summary(ledger, disk),
                None => Summary::load(ledger, updates, disk),
            };
            Some((ledger, summary?))
        };
        asks.iter().filter_map(answer).collect()
    }

    /// Stores a summary that was asked for, if it is the seal's, or the fullest of a ledger that has none.
    pub fn keep_summary(
        &mut self,
        ledger: LedgerId,
        summary: &Summary,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let is_kept = match self.seals.get(&ledger) {
            Some(seal) => seal.names(summary),
            None => Summary::most_updates(ledger, io.disk) < summary.updates,
        };
        if is_kept {
            summary.save(ledger, io.disk);
            self.take_summary(ledger, tree, io);
        }
    }
}
