//! Encoded records in the order of their ticks, so that what a device lacks is nearly the end.
//!
//! Cost: a removal leaves a hole. Holes are closed when they are an eighth of the log, so a
//! removal costs a binary search and, amortised, the copying of eight records.

use std::ops::Range;

use super::frontier::{Frontier, Hull, NumberedDot};
use crate::download::format::{EncodedRecord, Section};

/// A piece is made of whole buckets, so pieces keep to their size until a round has this many. It is
/// part of the protocol.
pub(super) const BUCKETS: u16 = 4096;

/// So many neighbouring records are a *span*, which a scan can pass over with one test.
const SPAN_RECORDS: usize = 256;

/// Records, each with its dots and some cargo. They lie flat, so that a scan reads memory in order.
pub(super) struct OrderedLog<C> {
    entries: Vec<Entry<C>>,
    /// One for each entry. They lie apart so that a search reads few cache lines.
    ticks: Vec<u64>,
    bytes: Vec<u8>,
    dots: Vec<NumberedDot>,
    holes: usize,
    /// One for each span.
    hulls: Vec<Hull>,
}

/// One record of a log.
pub(super) struct Entry<C> {
    /// Its place in a round of several pieces: the same on every edge. A hole is in none.
    pub bucket: u16,
    pub shape: u32,
    /// The dot that a device is likeliest to lack. Testing it first spares a look at the others.
    pub newest: NumberedDot,
    pub cargo: C,
    bytes: Range<u32>,
    dots: Range<u32>,
}

/// What a log keeps beside each record.
pub(super) trait Cargo: Default {
    /// Bytes that follow the record's own, and are too many to keep twice.
    fn tail(&self) -> &[u8] {
        &[]
    }
}

impl Cargo for () {}

impl<C: Cargo> OrderedLog<C> {
    /// How many records there are.
    pub fn len(&self) -> usize {
        self.entries.len() - self.holes
    }

    /// Adds a record whose tick is above all others. Its `hash` must be the same on every edge.
    pub fn push(
        &mut self,
        tick: u64,
        hash: u64,
        record: &EncodedRecord<'_>,
        dots: &[NumberedDot],
        newest: NumberedDot,
        cargo: C,
    ) {
        widen_last(&mut self.hulls, self.entries.len(), newest, dots);
        make_room(&mut self.entries, 1);
        make_room(&mut self.ticks, 1);
        self.ticks.push(tick);
        self.entries.push(Entry {
            bucket: hash as u16 % BUCKETS,
            shape: record.shape,
            newest,
            cargo,
            bytes: append(&mut self.bytes, &record.bytes),
            dots: append(&mut self.dots, dots),
        });
    }

    /// The record with this tick, which must be in the log.
    pub fn get(&self, tick: u64) -> &Entry<C> {
        &self.entries[self.place(tick)]
    }

    /// Removes the record with this tick, which must be in the log.
    pub fn remove(&mut self, tick: u64) -> C {
        let place = self.place(tick);
        let entry = &mut self.entries[place];
        let cargo = std::mem::take(&mut entry.cargo);
        entry.bucket = BUCKETS;
        self.holes += 1;
        if self.holes > self.entries.len() / 8 {
            self.close_holes();
        }
        cargo
    }

    /// The records with ticks above `tick`.
    pub fn after(&self, tick: u64) -> impl Iterator<Item = &Entry<C>> {
        self.entries[self.place(tick + 1)..].iter().filter(|entry| entry.bucket < BUCKETS)
    }

    /// The same, less some of those whose dots are all in `frontier`.
    pub fn beyond(&self, tick: u64, frontier: &Frontier) -> impl Iterator<Item = &Entry<C>> {
        let first = self.place(tick + 1);
        let (skipped, rest) = (first / SPAN_RECORDS, &self.entries[first..]);
        let (start, rest) = rest.split_at(rest.len().min(SPAN_RECORDS - first % SPAN_RECORDS));
        let spans =
            [start].into_iter().chain(rest.chunks(SPAN_RECORDS)).zip(&self.hulls[skipped..]);
        let entries = spans.filter(|(_, hull)| !frontier.has_all(hull)).flat_map(|(span, _)| span);
        entries.filter(|entry| entry.bucket < BUCKETS)
    }

    /// At least the number of the records with ticks above `tick`.
    pub fn most_after(&self, tick: u64) -> usize {
        self.entries.len() - self.place(tick + 1)
    }

    /// At least their size, without their tails.
    pub fn own_bytes_after(&self, tick: u64) -> usize {
        let first = self.entries.get(self.place(tick + 1));
        first.map_or(0, |entry| self.bytes.len() - entry.bytes.start as usize)
    }

    /// A record's own bytes, and its tail.
    #[inline]
    pub fn bytes<'a>(&'a self, entry: &'a Entry<C>) -> [&'a [u8]; 2] {
        [&self.bytes[widen(&entry.bytes)], entry.cargo.tail()]
    }

    /// Adds some of its `entries` to `section`, without their tails. Neighbours are copied together.
    pub fn copy<'a>(&'a self, entries: impl Iterator<Item = &'a Entry<C>>, section: &mut Section) {
        let mut run = 0..0;
        entries.for_each(|entry| {
            section.declare(entry.shape);
            if entry.bytes.start != run.end {
                section.copy_run(&self.bytes[widen(&run)]);
                run.start = entry.bytes.start;
            }
            run.end = entry.bytes.end;
        });
        section.copy_run(&self.bytes[widen(&run)]);
    }

    #[inline]
    pub fn dots(&self, entry: &Entry<C>) -> &[NumberedDot] {
        &self.dots[widen(&entry.dots)]
    }

    fn place(&self, tick: u64) -> usize {
        // No two have one tick. So a recent one is near the end, which is in the processor's cache.
        let later_max = self.ticks.last().map_or(0, |last| (last + 1).saturating_sub(tick));
        let first = (self.ticks.len() as u64).saturating_sub(later_max) as usize;
        first + self.ticks[first..].partition_point(|&other| other < tick)
    }

    fn close_holes(&mut self) {
        let mut entries = self.entries.iter();
        self.ticks.retain(|_| entries.next().is_some_and(|entry| entry.bucket < BUCKETS));
        self.entries.retain(|entry| entry.bucket < BUCKETS);
        let (mut bytes_end, mut dots_end) = (0, 0);
        self.hulls.clear();
        for (place, entry) in self.entries.iter_mut().enumerate() {
            widen_last(&mut self.hulls, place, entry.newest, &self.dots[widen(&entry.dots)]);
            move_down(&mut self.bytes, &mut entry.bytes, &mut bytes_end);
            move_down(&mut self.dots, &mut entry.dots, &mut dots_end);
        }
        self.bytes.truncate(bytes_end as usize);
        self.dots.truncate(dots_end as usize);
        self.holes = 0;
    }
}

impl<C> Default for OrderedLog<C> {
    fn default() -> Self {
        let (entries, ticks, bytes, dots, hulls) = Default::default();
        Self { entries, ticks, bytes, dots, holes: 0, hulls }
    }
}

/// Takes the dots of the record at `place`, which is the last so far, into the hull of its span.
fn widen_last(hulls: &mut Vec<Hull>, place: usize, newest: NumberedDot, dots: &[NumberedDot]) {
    if place.is_multiple_of(SPAN_RECORDS) {
        hulls.push(Hull::default());
    }
    let hull = hulls.last_mut().expect("a span is open");
    dots.iter().chain([&newest]).for_each(|&dot| hull.add(dot));
}

/// A log is megabytes long, so it grows by an eighth and does not double.
fn make_room<T>(all: &mut Vec<T>, more: usize) {
    if all.capacity() - all.len() < more {
        all.reserve_exact(more.max(all.len() / 8));
    }
}

fn append<T: Copy>(all: &mut Vec<T>, more: &[T]) -> Range<u32> {
    let start = all.len() as u32;
    make_room(all, more.len());
    all.extend_from_slice(more);
    start..u32::try_from(all.len()).expect("a relation's records take less than 4 GiB")
}

/// Moves the items in `range` to `end`, and `end` past them.
fn move_down<T: Copy>(all: &mut [T], range: &mut Range<u32>, end: &mut u32) {
    all.copy_within(widen(range), *end as usize);
    *range = *end..*end + range.len() as u32;
    *end = range.end;
}

#[inline]
fn widen(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}
