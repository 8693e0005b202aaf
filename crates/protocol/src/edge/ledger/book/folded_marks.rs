//! A book's folded marks. They live on disk, one record for each span, behind a [cache](super::mark_cache).
//!
//! Invariant: the disk is right about every writer that is not *unsaved*, and an unsaved one stays in
//! the cache until the checkpoint that stores its totals. The [`Census`] is always that of all the marks.
//! Cost: 24 KB and the cache, however many writers there are, and one read for a writer that was cold.

use std::{
    cell::{RefCell, RefMut},
    collections::BTreeSet,
};

use serde::{Deserialize, Serialize};

use super::{
    mark_cache::MarkCache,
    marks::{self, Marks},
};
use crate::{
    LedgerId, Mark, OpenError, Run, Span, Storage, WriterId,
    cell::mix,
    edge::ledger::loss::{notes::may_be_note, sealing::marks_summary_taken},
    ranges::Runs,
    storage::{Space, require},
    stored,
};

/// After so many misses in a row in one [`Segment`], the caller is walking the writers in order, and the
/// whole segment is read at once.
const READ_AHEAD_MISSES: usize = 8;

pub(in crate::edge::ledger) struct FoldedMarks {
    ledger: LedgerId,
    /// Of the cache, in its entries.
    capacity: usize,
    /// Until a new book is first saved, any marks on the disk are those of the book before it.
    is_stored: bool,
    census: Census,
    is_census_stored: bool,
    /// The spans that have changed or gone, each by its writer and its start.
    unsaved: BTreeSet<(WriterId, u64)>,
    cache: RefCell<MarkCache>,
    segment: RefCell<Segment>,
}

/// What is known of all the marks without reading any.
struct Census {
    updates: u128,
    has_taken_summary: bool,
    buckets: Vec<Bucket>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Bucket {
    digest: u64,
    spans: u32,
    /// The spans that do not start their writer's sequence.
    later: u32,
    /// The spans that [may be notes](may_be_note).
    notes: u32,
}

/// A [`Census`] without its empty buckets.
#[derive(Serialize, Deserialize)]
struct StoredCensus {
    updates: u128,
    has_taken_summary: bool,
    buckets: Vec<(usize, Bucket)>,
}

/// The writers with one first byte, as they are on disk: four buckets. A scan's prefix is whole bytes.
#[derive(Default)]
struct Segment {
    first_byte: u8,
    misses: usize,
    spans: Option<Vec<(WriterId, Span)>>,
}

impl Census {
    /// Adds a span, or with a `sign` of -1 takes it away.
    fn count(&mut self, writer: WriterId, span: Span, sign: i32) {
        let bucket = &mut self.buckets[Marks::bucket(writer)];
        let name = u128::from_be_bytes(writer.0) as u64;
        bucket.digest ^= mix(mix(name, span.start.seq), span.end.seq);
        bucket.spans = bucket.spans.saturating_add_signed(sign);
        bucket.later = bucket.later.saturating_add_signed(sign * i32::from(span.start.seq > 0));
        bucket.notes = bucket.notes.saturating_add_signed(sign * i32::from(may_be_note(span)));
        let updates = i128::from(sign) * i128::from(span.run().len());
        self.updates = self.updates.saturating_add_signed(updates);
        self.has_taken_summary |= marks_summary_taken(writer, span);
    }
}

impl FoldedMarks {
    pub fn new(ledger: LedgerId, capacity: usize) -> Self {
        Self {
            ledger,
            capacity,
            is_stored: false,
            census: Census {
                updates: 0,
                has_taken_summary: false,
                buckets: vec![Bucket::default(); Marks::BUCKETS],
            },
            is_census_stored: false,
            unsaved: BTreeSet::new(),
            cache: RefCell::default(),
            segment: RefCell::default(),
        }
    }

    /// Reads only the census. A book from before storage version 10 has none, so its marks are counted.
    pub fn open(
        ledger: LedgerId,
        capacity: usize,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        let damaged = OpenError::Damaged("ledger");
        let mut marks = Self { is_stored: true, ..Self::new(ledger, capacity) };
        let Some(record) = disk.get(&marks.census_key()) else {
            let mut is_sound = true;
            disk.scan(&marks.key(&[]), &mut |key, record| match decode(key, record) {
                Some((_, writer, span)) => marks.census.count(writer, span, 1),
                None => is_sound = false,
            });
            return is_sound.then_some(marks).ok_or(damaged);
        };
        let StoredCensus { updates, has_taken_summary, buckets } =
            stored::decode(&record).or(Err(damaged.clone()))?;
        (marks.census.updates, marks.is_census_stored) = (updates, true);
        marks.census.has_taken_summary = has_taken_summary;
        for (at, bucket) in buckets {
            *marks.census.buckets.get_mut(at).ok_or(damaged.clone())? = bucket;
        }
        Ok(marks)
    }

    /// Moves the marks out, for a book that takes this one's place on the disk.
    pub fn take(&mut self) -> Self {
        let taken = std::mem::replace(self, Self::new(self.ledger, self.capacity));
        Self { is_census_stored: false, ..taken }
    }

    /// How many spans there are.
    pub fn len(&self) -> usize {
        self.census.buckets.iter().map(|it| it.spans as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.census.updates == 0
    }

    /// How many spans do not start their writer's sequence.
    pub fn later(&self) -> usize {
        self.census.buckets.iter().map(|it| it.later as usize).sum()
    }

    /// How many updates lie within the spans.
    pub fn updates(&self) -> u128 {
        self.census.updates
    }

    /// Whether they include those of a seal's summary.
    pub fn has_taken_summary(&self) -> bool {
        self.census.has_taken_summary
    }

    /// One for each bucket. Two keepers compare them to find where they differ.
    pub fn digests(&self) -> Vec<u64> {
        self.census.buckets.iter().map(|it| it.digest).collect()
    }

    /// If not, the writer of notes that is called `writer` has no span.
    pub fn may_have_note(&self, writer: WriterId) -> bool {
        self.census.buckets[Marks::bucket(writer)].notes > 0
    }

    /// The writer's spans that overlap `run` or touch it, in order.
    pub fn touching(&self, writer: WriterId, run: Run, disk: &mut dyn Storage) -> Vec<Span> {
        self.cache_with(writer, disk).marks.touching(writer, run).collect()
    }

    /// The writer's last span that starts below `place`, or an empty one.
    pub fn below(&self, writer: WriterId, place: u64, disk: &mut dyn Storage) -> Span {
        // At place 0 that is the span from the start, as in a dense set.
        self.cache_with(writer, disk).marks.below(writer, place.max(1))
    }

    pub fn covers(&self, writer: WriterId, run: Run, disk: &mut dyn Storage) -> bool {
        self.below(writer, run.last, disk).run().covers(run)
    }

    /// The part of `runs` that it lacks.
    pub fn lacking(&self, writer: WriterId, runs: &Runs, disk: &mut dyn Storage) -> Runs {
        self.cache_with(writer, disk).marks.lacking(writer, runs)
    }

    /// Keeps the writer in memory, for [`Self::sum_within`].
    pub fn pin(&mut self, writer: WriterId, disk: &mut dyn Storage) {
        self.cache_with(writer, disk).set_pinned(writer, true);
    }

    pub fn unpin(&mut self, writer: WriterId) {
        self.cache.get_mut().set_pinned(writer, false);
    }

    pub fn unpin_all(&mut self) {
        self.cache.get_mut().unpin_all();
    }

    /// Sums `measure` over the spans that touch those of `others`, whose writers must be pinned.
    pub fn sum_within(&self, others: &Marks, measure: impl Fn(Span) -> u128) -> u128 {
        let marks = &self.cache.borrow().marks;
        others.iter().flat_map(|(it, span)| marks.touching(it, span.run())).map(measure).sum()
    }

    /// Adds a span, and returns the one that it is then part of.
    pub fn insert(&mut self, writer: WriterId, span: Span, disk: &mut dyn Storage) -> Span {
        let absorbed = self.touching(writer, span.run(), disk);
        let joined = self.cache.get_mut().marks.insert(writer, span);
        if !span.run().is_empty() && absorbed != [joined] {
            for (span, sign) in absorbed.into_iter().map(|it| (it, -1)).chain([(joined, 1)]) {
                self.census.count(writer, span, sign);
                self.unsaved.insert((writer, span.start.seq));
            }
        }
        joined
    }

    /// The spans of one bucket, by writer and then by place.
    pub fn bucket(&self, at: usize, disk: &mut dyn Storage) -> Vec<(WriterId, Span)> {
        let (first, mut spans) = (Marks::first_of_bucket(at), Vec::new());
        if self.is_stored && self.census.buckets[at].spans > 0 {
            let mut segment = self.segment_of(first);
            let stored = self.read_from(first, &mut segment, disk).iter().copied();
            let stored = stored.take_while(|it| Marks::bucket(it.0) == at);
            spans.extend(stored.filter(|it| !self.is_unsaved(it.0)));
        }
        let unsaved = self.unsaved.range((first, 0)..).map(|it| it.0);
        let marks = &self.cache.borrow().marks;
        for writer in BTreeSet::from_iter(unsaved.take_while(|&it| Marks::bucket(it) == at)) {
            spans.extend(marks.touching(writer, marks::ALL).map(|span| (writer, span)));
        }
        spans.sort_by_key(|&(writer, span)| (writer, span.start.seq));
        spans
    }

    /// The spans of these buckets. It holds one bucket at a time.
    pub fn walk(
        &self,
        buckets: impl IntoIterator<Item = usize>,
        disk: &mut dyn Storage,
    ) -> impl Iterator<Item = (WriterId, Span)> {
        buckets.into_iter().flat_map(move |at| self.bucket(at, disk))
    }

    /// All the spans but the first `skipped`, whose buckets it does not read.
    pub fn walk_from(
        &self,
        mut skipped: usize,
        disk: &mut dyn Storage,
    ) -> impl Iterator<Item = (WriterId, Span)> {
        let mut buckets = 0..Marks::BUCKETS;
        for bucket in &self.census.buckets {
            let Some(rest) = skipped.checked_sub(bucket.spans as usize) else { break };
            (skipped, buckets.start) = (rest, buckets.start + 1);
        }
        self.walk(buckets, disk).skip(skipped)
    }

    /// Whether more is unsaved than the cache should hold.
    pub fn is_overfull(&self) -> bool {
        self.unsaved.len() > self.capacity / 2
    }

    /// Stores what has changed. The totals under those marks must be stored in the same transaction.
    pub fn save(&mut self, disk: &mut dyn Storage) {
        if !std::mem::replace(&mut self.is_stored, true) {
            self.erase(disk);
        }
        if std::mem::replace(&mut self.is_census_stored, true) && self.unsaved.is_empty() {
            return;
        }
        self.cache.get_mut().note_saved(self.unsaved.len());
        for (writer, after) in std::mem::take(&mut self.unsaved) {
            let mut key = self.key(&writer.0);
            key.extend(after.to_be_bytes().into_iter().filter(|_| after > 0));
            let mut spans = self.cache.get_mut().marks.touching(writer, Run { after, last: after });
            match spans.find(|it| it.start.seq == after) {
                Some(span) if after == 0 => disk.put(&key, &stored::encode(&span.end)),
                Some(span) => disk.put(&key, &stored::encode(&span)),
                None => disk.delete(&key),
            }
        }
        self.segment.take();
        let buckets = self.census.buckets.iter().copied().enumerate().filter(|it| it.1.spans > 0);
        let Census { updates, has_taken_summary, .. } = self.census;
        let census = StoredCensus { updates, has_taken_summary, buckets: buckets.collect() };
        disk.put(&self.census_key(), &stored::encode(&census));
    }

    /// Takes the marks off the disk, if they were ever there.
    pub fn erase(&self, disk: &mut dyn Storage) {
        if self.is_stored {
            disk.delete_prefix(&self.key(&[]));
            disk.delete(&self.census_key());
        }
    }

    fn is_unsaved(&self, writer: WriterId) -> bool {
        self.unsaved.range((writer, 0)..=(writer, u64::MAX)).next().is_some()
    }

    fn cache_with(&self, writer: WriterId, disk: &mut dyn Storage) -> RefMut<'_, MarkCache> {
        let mut cache = self.cache.borrow_mut();
        if !cache.touch(writer) {
            cache.evict(self.capacity, |it| self.is_unsaved(it));
            cache.admit(writer, self.read_writer(writer, disk));
        }
        cache
    }

    fn read_writer(&self, writer: WriterId, disk: &mut dyn Storage) -> Vec<Span> {
        let bucket = self.census.buckets[Marks::bucket(writer)];
        if !self.is_stored || bucket.spans == 0 {
            return Vec::new();
        }
        let mut segment = self.segment_of(writer);
        segment.misses += 1;
        // A phone can choose its writers' segment. So a large one is read only after misses that
        // have cost about as much.
        if segment.misses > READ_AHEAD_MISSES.max(bucket.spans as usize / 8) {
            let stored = self.read_from(writer, &mut segment, disk);
            return stored.iter().take_while(|it| it.0 == writer).map(|it| it.1).collect();
        }
        let key = self.key(&writer.0);
        if bucket.later > 0 {
            return read_spans(&key, disk).into_iter().map(|it| it.1).collect();
        }
        // A point read is one search of the disk's index, where a scan is five.
        let entry =
            disk.get(&key).and_then(|record| require(decode(&key, &record), "ledger", disk));
        entry.into_iter().map(|(_, _, span)| span).collect()
    }

    fn segment_of(&self, writer: WriterId) -> RefMut<'_, Segment> {
        let mut segment = self.segment.borrow_mut();
        if segment.first_byte != writer.0[0] {
            *segment = Segment { first_byte: writer.0[0], ..Segment::default() };
        }
        segment
    }

    /// The stored spans from those of `first` to the end of its segment.
    fn read_from<'a>(
        &self,
        first: WriterId,
        segment: &'a mut Segment,
        disk: &mut dyn Storage,
    ) -> &'a [(WriterId, Span)] {
        let spans = segment.spans.get_or_insert_with(|| read_spans(&self.key(&first.0[..1]), disk));
        &spans[spans.partition_point(|it| it.0 < first)..]
    }

    /// `writer` may be only the first bytes of one.
    fn key(&self, writer: &[u8]) -> Vec<u8> {
        Space::Marks.key(&[&self.ledger.0.to_be_bytes(), writer])
    }

    fn census_key(&self) -> Vec<u8> {
        Space::Ledgers.key(&[&self.ledger.0.to_be_bytes(), b"#"])
    }
}

fn read_spans(prefix: &[u8], disk: &mut dyn Storage) -> Vec<(WriterId, Span)> {
    let (mut spans, mut is_sound) = (Vec::new(), true);
    disk.scan(prefix, &mut |key, record| match decode(key, record) {
        Some((_, writer, span)) => spans.push((writer, span)),
        None => is_sound = false,
    });
    if !is_sound {
        disk.report_damage("ledger");
    }
    spans
}

/// Reads an entry that [`FoldedMarks::save`] wrote.
pub(super) fn decode(key: &[u8], record: &[u8]) -> Option<(LedgerId, WriterId, Span)> {
    let (ledger, rest) = key.get(1..)?.split_first_chunk()?;
    let span = match rest.split_first_chunk::<16>()?.1 {
        [] => Span { start: Mark::default(), end: stored::decode(record).ok()? },
        _ => stored::decode(record).ok()?,
    };
    Some((LedgerId(u16::from_be_bytes(*ledger)), WriterId(*rest.first_chunk()?), span))
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::MemoryStorage;

    fn span(after: u64, last: u64) -> Span {
        let mark = |seq| (0..seq).fold(Mark::default(), |mark, at| mark.next(at, 1));
        Span { start: mark(after), end: mark(last) }
    }

    #[test]
    fn the_cache_stays_within_its_capacity_as_installs_come_and_go() {
        let (mut marks, disk) = (FoldedMarks::new(LedgerId(1), 256), &mut MemoryStorage::default());
        let writers = (0..5000).map(|phone| WriterId::of_device("phone", phone));
        for (number, writer) in writers.clone().enumerate() {
            marks.insert(writer, span(0, 3), disk);
            // The first thousand are a backlog, which is folded at once.
            if number >= 1000 && number % 50 == 49 {
                marks.save(disk);
            }
            assert!(number < 1100 || marks.cache.borrow().entries() <= 258);
        }
        let marks = FoldedMarks::open(LedgerId(1), 256, disk).unwrap();
        assert_eq!((marks.len(), marks.cache.borrow().entries()), (5000, 0));
        assert!(writers.clone().all(|it| marks.below(it, 9, disk) == span(0, 3)));
        assert!(marks.cache.borrow().entries() <= 258);
    }

    proptest! {
        #[test]
        fn marks_on_disk_answer_as_marks_in_memory_do(
            draws in vec((0..24_u8, 0..8_u64, 0..4_u64, 0..8_u8), 0..50),
            capacity in 0..12_usize,
        ) {
            // Twelve writers in a bucket are enough to read ahead.
            let writer = |n: u8| WriterId([[3, n / 12 * 64 + n], [n; 2]].concat().repeat(4).try_into().unwrap());
            let (ledger, disk) = (LedgerId(1), &mut MemoryStorage::default());
            let (mut marks, mut model) = (FoldedMarks::new(ledger, capacity), Marks::dense());
            for (n, after, len, step) in draws {
                let new = span(after.saturating_sub(3), after.saturating_sub(3) + len);
                prop_assert_eq!(marks.insert(writer(n), new, disk), model.insert(writer(n), new));
                if step < 4 {
                    marks.save(disk);
                }
                if step < 2 {
                    let digests = marks.digests();
                    if step == 0 {
                        disk.delete(&marks.census_key());
                    }
                    marks = FoldedMarks::open(ledger, capacity, disk).unwrap();
                    prop_assert_eq!(marks.digests(), digests);
                }
                for it in (0..24).map(writer) {
                    prop_assert_eq!(marks.below(it, after, disk), model.below(it, after));
                }
            }
            let mut due = Vec::from_iter(model.iter());
            due.sort_by_key(|it| (it.0, it.1.start.seq));
            for skipped in [0, due.len() / 2, due.len()] {
                prop_assert_eq!(&Vec::from_iter(marks.walk_from(skipped, disk)), &due[skipped..]);
            }
            let updates = due.iter().map(|it| u128::from(it.1.run().len())).sum();
            let counts = (marks.len(), marks.later(), marks.updates());
            prop_assert_eq!(counts, (due.len(), model.later().count(), updates));
        }
    }
}
