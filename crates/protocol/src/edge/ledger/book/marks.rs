//! Which updates of each of millions of writers a book has: a set of [spans](Span) for each.
//!
//! Nearly every writer has one span, from the start of its sequence. Writers are hashes, so their first
//! bits spread those evenly over sorted arrays. Any other span is an entry of its own, in memory, on
//! disk and in a message, so a writer with many holes makes no record large.
//!
//! Invariant: no two spans of a writer touch. Cost: 28 bytes a writer, and up to an eighth more as room
//! to grow; about 80 for each further span.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{
    LedgerId, Mark, OpenError, Run, Span, Storage, WriterId, cell::mix, ranges::Runs,
    storage::Space, stored,
};

const BUCKET_BITS: u32 = 10;

#[derive(Clone, Debug, Default)]
pub(in crate::edge::ledger) struct Marks {
    /// The spans from the start of a sequence. Only a [dense](Self::dense) set has buckets.
    buckets: Vec<Vec<Entry>>,
    /// The other spans, by their writers and where they end.
    others: BTreeMap<(WriterId, u64), Span>,
    /// How many updates lie within the spans. Writers choose their own marks, so 64 bits could fill up.
    updates: u128,
}

/// A [`Mark`] would be padded to 16 bytes.
#[derive(Clone, Copy, Debug)]
struct Entry {
    writer: WriterId,
    seq: [u8; 8],
    chain: u32,
}

impl Marks {
    pub const BUCKETS: usize = 1 << BUCKET_BITS;

    /// An empty set that is meant for all of a ledger's writers.
    pub fn dense() -> Self {
        Self { buckets: vec![Vec::new(); 1 << BUCKET_BITS], ..Self::default() }
    }

    /// The place of a writer among [`Self::digests`].
    pub fn bucket(writer: WriterId) -> usize {
        (u128::from_be_bytes(writer.0) >> (128 - BUCKET_BITS)) as usize
    }

    /// How many spans there are.
    pub fn len(&self) -> usize {
        self.buckets.iter().map(Vec::len).sum::<usize>() + self.others.len()
    }

    pub fn updates(&self) -> u128 {
        self.updates
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Every span, in an order that depends only on the set.
    pub fn iter(&self) -> impl Iterator<Item = (WriterId, Span)> {
        let firsts = self.buckets.iter().flatten().map(|entry| (entry.writer, entry.span()));
        firsts.chain(self.others.iter().map(|(&(writer, _), &span)| (writer, span)))
    }

    /// The spans that do not start their writer's sequence.
    pub fn later(&self) -> impl Iterator<Item = (WriterId, Span)> {
        self.others
            .iter()
            .filter(|it| it.1.start.seq > 0)
            .map(|(&(writer, _), &span)| (writer, span))
    }

    /// The writer's spans that overlap `run` or touch it, in order.
    pub fn touching(&self, writer: WriterId, run: Run) -> impl Iterator<Item = Span> {
        let first = self.first(writer).filter(|span| run.after <= span.end.seq);
        let others = self.others.range((writer, run.after)..=(writer, u64::MAX)).map(|it| *it.1);
        first.into_iter().chain(others.take_while(move |span| span.start.seq <= run.last))
    }

    /// The writer's last span that starts below `place`, or an empty one.
    pub fn below(&self, writer: WriterId, place: u64) -> Span {
        let around = self.others.range((writer, place)..).next();
        let around = around.filter(|(key, span)| key.0 == writer && span.start.seq < place);
        let before =
            || self.others.range(..(writer, place)).next_back().filter(|it| it.0.0 == writer);
        around.or_else(before).map(|it| *it.1).or_else(|| self.first(writer)).unwrap_or_default()
    }

    pub fn covers(&self, writer: WriterId, run: Run) -> bool {
        self.below(writer, run.last).run().covers(run)
    }

    /// The part of `runs` that it lacks.
    pub fn lacking(&self, writer: WriterId, runs: &Runs) -> Runs {
        runs.without(runs.iter().flat_map(|run| self.touching(writer, run)).map(Span::run))
    }

    /// Adds a span, and returns the one that it is then part of. Its hash replaces that of a span
    /// which it covers.
    pub fn insert(&mut self, writer: WriterId, mut span: Span) -> Span {
        if span.run().is_empty() {
            return span;
        }
        for old in SmallVec::<[_; 2]>::from_iter(self.touching(writer, span.run())) {
            self.updates -= u128::from(old.run().len());
            self.others.remove(&(writer, old.end.seq));
            span = if old.start.seq <= span.start.seq {
                old.joined(span)
            } else if span.end.seq < old.end.seq {
                span.joined(old)
            } else {
                span
            };
        }
        self.updates += u128::from(span.run().len());
        match self.buckets.get_mut(Self::bucket(writer)).filter(|_| span.start.seq == 0) {
            Some(bucket) => put(bucket, writer, span.end),
            None => _ = self.others.insert((writer, span.end.seq), span),
        }
        span
    }

    /// Drops the writer's spans that lie within `run`. The set must not be dense.
    pub fn remove_within(&mut self, writer: WriterId, run: Run) {
        let ends = (writer, run.after)..=(writer, run.last);
        let within = self.others.extract_if(ends, |_, span| run.covers(span.run()));
        within.for_each(|(_, span)| self.updates -= u128::from(span.run().len()));
    }

    /// One for each bucket. Two keepers compare them to find where they differ.
    pub fn digests(&self) -> Vec<u64> {
        let mut digests = vec![0; 1 << BUCKET_BITS];
        for (writer, Span { start, end }) in self.iter() {
            let name = u128::from_be_bytes(writer.0) as u64;
            digests[Self::bucket(writer)] ^= mix(mix(name, start.seq), end.seq);
        }
        digests
    }

    fn first(&self, writer: WriterId) -> Option<Span> {
        let bucket = self.buckets.get(Self::bucket(writer))?;
        find(bucket, writer).ok().map(|at| bucket[at].span())
    }

    /// The folded marks of `ledger`.
    pub fn load(ledger: LedgerId, disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let (mut marks, prefix) = (Self::dense(), Space::Marks.key(&[&ledger.0.to_be_bytes()]));
        stored::load_each(&prefix, "ledger", disk, |key, record| {
            decode(key, record).map(|(_, writer, span)| _ = marks.insert(writer, span))
        })?;
        Ok(marks)
    }

    /// Stores the writer's span that starts above `after`, or that there no longer is one.
    pub fn save(&self, ledger: LedgerId, writer: WriterId, after: u64, disk: &mut dyn Storage) {
        let mut key = Space::Marks.key(&[&ledger.0.to_be_bytes(), &writer.0]);
        key.extend(after.to_be_bytes().into_iter().filter(|_| after > 0));
        match self.touching(writer, Run { after, last: after }).find(|it| it.start.seq == after) {
            Some(span) if after == 0 => disk.put(&key, &stored::encode(&span.end)),
            Some(span) => disk.put(&key, &stored::encode(&span)),
            None => disk.delete(&key),
        }
    }
}

/// Reads an entry that [`Marks::save`] wrote.
pub(in crate::edge::ledger) fn decode(
    key: &[u8],
    record: &[u8],
) -> Option<(LedgerId, WriterId, Span)> {
    let (ledger, rest) = key.get(1..)?.split_first_chunk()?;
    let span = match rest.split_first_chunk::<16>()?.1 {
        [] => Span { start: Mark::default(), end: stored::decode(record).ok()? },
        _ => stored::decode(record).ok()?,
    };
    Some((LedgerId(u16::from_be_bytes(*ledger)), WriterId(*rest.first_chunk()?), span))
}

impl Extend<(WriterId, Span)> for Marks {
    fn extend<I: IntoIterator<Item = (WriterId, Span)>>(&mut self, spans: I) {
        spans.into_iter().for_each(|(writer, span)| _ = self.insert(writer, span));
    }
}

impl FromIterator<(WriterId, Span)> for Marks {
    fn from_iter<I: IntoIterator<Item = (WriterId, Span)>>(spans: I) -> Self {
        let mut marks = Self::default();
        marks.extend(spans);
        marks
    }
}

impl Serialize for Marks {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Marks {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Vec::deserialize(from).map(Self::from_iter)
    }
}

impl Entry {
    fn span(&self) -> Span {
        let end = Mark { seq: u64::from_le_bytes(self.seq), chain: self.chain };
        Span { start: Mark::default(), end }
    }
}

fn find(bucket: &[Entry], writer: WriterId) -> Result<usize, usize> {
    bucket.binary_search_by_key(&writer, |it| it.writer)
}

fn put(bucket: &mut Vec<Entry>, writer: WriterId, Mark { seq, chain }: Mark) {
    let entry = Entry { writer, seq: seq.to_le_bytes(), chain };
    match find(bucket, writer) {
        Ok(at) => bucket[at] = entry,
        Err(at) => {
            if bucket.len() == bucket.capacity() {
                bucket.reserve_exact(1 + bucket.len() / 8);
            }
            bucket.insert(at, entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::MemoryStorage;

    /// A place in one honest writer's sequence.
    fn mark(seq: u64) -> Mark {
        (0..seq).fold(Mark::default(), |mark, at| mark.next(at, 1))
    }

    #[test]
    fn the_busiest_ledgers_marks_take_under_32_bytes_each() {
        let writers = (1..=280_000).map(|phone| (WriterId::of_device("phone", phone), phone));
        let span = |seq, chain| Span { start: Mark::default(), end: Mark { seq, chain } };
        let mut marks = Marks::dense();
        for round in 1..3 {
            marks.extend(writers.clone().map(|(it, seq)| (it, span(seq, round))));
        }
        assert!(writers.clone().all(|(it, seq)| marks.below(it, u64::MAX) == span(seq, 2)));
        let room: usize = marks.buckets.iter().map(Vec::capacity).sum();
        assert_eq!((marks.len(), marks.others.len()), (280_000, 0));
        assert!(room * size_of::<Entry>() < 32 * marks.len());
    }

    proptest! {
        #[test]
        fn spans_in_any_order_come_to_the_writers_own_hashes(
            draws in vec((0..30_u64, 1..6_u64), 0..20),
            is_dense: bool,
        ) {
            let (ledger, writer, disk) = (LedgerId(1), WriterId([7; 16]), &mut MemoryStorage::default());
            let mut marks = if is_dense { Marks::dense() } else { Marks::default() };
            let runs = draws.iter().map(|&(after, len)| Run { after, last: after + len });
            let span = |run: Run| (writer, Span { start: mark(run.after), end: mark(run.last) });
            for run in runs.clone() {
                marks.extend([span(run)]);
                (0..30).for_each(|after| marks.save(ledger, writer, after, disk));
            }
            let runs = Runs::from_iter(runs);
            let due = Vec::from_iter(runs.iter().map(span));
            prop_assert_eq!(&Vec::from_iter(marks.iter()), &due);
            prop_assert_eq!(&Vec::from_iter(Marks::load(ledger, disk).unwrap().iter()), &due);
            prop_assert_eq!(disk.0.len(), due.len());
            prop_assert_eq!(marks.updates(), runs.len().into());
            for after in 0..40 {
                let run = Run { after, last: after + 3 };
                let lacking = Runs::from(run).without(runs.iter());
                prop_assert_eq!(marks.covers(writer, run), lacking.is_empty());
                prop_assert_eq!(marks.lacking(writer, &run.into()), lacking);
            }
        }
    }
}
