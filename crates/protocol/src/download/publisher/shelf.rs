//! Encoded records in the order of their ticks, cut into *spans* that replies can share.
//!
//! What a device lacks is nearly the end of a shelf. It takes the spans that it lacks whole, as
//! [`Segment`]s, and single records only from the span that its cursor falls in.
//!
//! Invariant: a segment has exactly the live records of its span. A change drops it, and the next
//! reply that wants it builds it again, so nothing that has died is ever sent.
//! Cost: a removal leaves a hole. Holes are closed when they are an eighth of the shelf, so a
//! removal costs a binary search and, amortised, the copying of eight records.

use std::{
    cell::{Cell, OnceCell},
    ops::Range,
};

use super::{
    frontier::{Hull, NumberedDot},
    segment::Segment,
};
use crate::download::format::Record;

/// A piece is made of whole buckets, so pieces keep to their size until a round has this many. It is
/// part of the protocol.
pub(super) const BUCKETS: u16 = 4096;

/// A span holds up to this share of its shelf, within [`SPAN_BYTES`]. Larger spans make fewer
/// chunks, but more single records where a cursor falls, and more to build again after a change.
const SPANS: usize = 24;
const SPAN_BYTES: Range<usize> = 64..96 << 10;

/// Records, each with its dots and some cargo. They lie flat, so that a scan reads memory in order.
pub(super) struct Shelf<C> {
    entries: Vec<Entry<C>>,
    bytes: Vec<u8>,
    dots: Vec<NumberedDot>,
    holes: usize,
    spans: Vec<Span>,
    live_bytes: usize,
}

/// One record of a shelf.
pub(super) struct Entry<C> {
    pub tick: u64,
    /// Its place in a round of several pieces: the same on every edge. A hole is in none.
    pub bucket: u16,
    pub shape: u32,
    /// The dot that a device is likeliest to lack. Testing it first spares a look at the others.
    pub newest: NumberedDot,
    pub cargo: C,
    bytes: Range<u32>,
    dots: Range<u32>,
}

/// What a shelf keeps beside each record.
pub(super) trait Cargo: Default {
    /// Bytes that follow the record's own, and are too many to keep twice.
    fn tail(&self) -> &[u8] {
        &[]
    }

    /// The ticks during which it was not in the relation, oldest first.
    fn absences(&self) -> &[Range<u64>] {
        &[]
    }
}

impl Cargo for () {}

/// The records of consecutive ticks.
pub(super) struct Span {
    pub ticks: Range<u64>,
    pub hull: Hull,
    bytes: usize,
    segment: OnceCell<Segment>,
    /// Whether a reply has wanted the segment since the last [`Shelf::shed`].
    is_wanted: Cell<bool>,
}

impl<C: Cargo> Shelf<C> {
    /// How many records there are.
    pub fn len(&self) -> usize {
        self.entries.len() - self.holes
    }

    /// Adds a record whose tick is above all others. Its `hash` must be the same on every edge.
    pub fn push(
        &mut self,
        tick: u64,
        hash: u64,
        record: &Record<'_>,
        dots: &[NumberedDot],
        newest: NumberedDot,
        cargo: C,
    ) {
        let bytes = record.bytes.len() + cargo.tail().len();
        let span = self.open_span(tick, bytes);
        span.ticks.end = tick + 1;
        span.bytes += bytes;
        span.hull.add(newest, dots);
        span.segment.take();
        self.live_bytes += bytes;
        make_room(&mut self.entries, 1);
        self.entries.push(Entry {
            tick,
            bucket: hash as u16 % BUCKETS,
            shape: record.shape,
            newest,
            cargo,
            bytes: append(&mut self.bytes, &record.bytes),
            dots: append(&mut self.dots, dots),
        });
    }

    /// The record with this tick, which must be on the shelf.
    pub fn get(&self, tick: u64) -> &Entry<C> {
        &self.entries[self.place(tick)]
    }

    /// Removes the record with this tick, which must be on the shelf.
    pub fn remove(&mut self, tick: u64) -> C {
        let place = self.place(tick);
        let entry = &mut self.entries[place];
        let cargo = std::mem::take(&mut entry.cargo);
        let bytes = entry.bytes.len() + cargo.tail().len();
        entry.bucket = BUCKETS;
        let span = self.spans.partition_point(|span| span.ticks.end <= tick);
        self.spans[span].bytes -= bytes;
        self.spans[span].segment.take();
        self.live_bytes -= bytes;
        self.holes += 1;
        if self.holes > self.entries.len() / 8 {
            self.close_holes();
        }
        cargo
    }

    /// The spans that have ticks above `tick`.
    pub fn spans_after(&self, tick: u64) -> &[Span] {
        &self.spans[self.spans.partition_point(|span| span.ticks.end - 1 <= tick)..]
    }

    /// The records with these ticks.
    pub fn entries(&self, ticks: Range<u64>) -> impl Iterator<Item = &Entry<C>> {
        let entries = self.entries[self.place(ticks.start)..].iter();
        entries.take_while(move |entry| entry.tick < ticks.end).filter(|e| e.bucket < BUCKETS)
    }

    /// The records of `span`, ready to be sent.
    pub fn segment<'a>(&self, span: &'a Span) -> &'a Segment {
        span.is_wanted.set(true);
        span.segment.get_or_init(|| Segment::new(self, self.entries(span.ticks.clone()).collect()))
    }

    /// Drops the segments that no reply has wanted since the last call.
    pub fn shed(&mut self) {
        for span in self.spans.iter_mut().filter(|span| !span.is_wanted.take()) {
            span.segment.take();
        }
    }

    /// A record's own bytes, and its tail.
    #[inline]
    pub fn bytes<'a>(&'a self, entry: &'a Entry<C>) -> [&'a [u8]; 2] {
        [&self.bytes[widen(&entry.bytes)], entry.cargo.tail()]
    }

    #[inline]
    pub fn dots(&self, entry: &Entry<C>) -> &[NumberedDot] {
        &self.dots[widen(&entry.dots)]
    }

    fn place(&self, tick: u64) -> usize {
        self.entries.partition_point(|entry| entry.tick < tick)
    }

    /// The last span, or a new one if that has no room for `bytes`.
    fn open_span(&mut self, tick: u64, bytes: usize) -> &mut Span {
        let bytes_max = (self.live_bytes / SPANS).clamp(SPAN_BYTES.start, SPAN_BYTES.end);
        if self.spans.last().is_none_or(|span| span.bytes + bytes > bytes_max) {
            self.spans.retain(|span| span.bytes > 0);
            self.spans.dedup_by(|next, span| span.absorb(next, bytes_max));
            let (hull, segment, is_wanted) = Default::default();
            self.spans.push(Span { ticks: tick..tick, hull, bytes: 0, segment, is_wanted });
        }
        self.spans.last_mut().expect("a span is open")
    }

    fn close_holes(&mut self) {
        self.entries.retain(|entry| entry.bucket < BUCKETS);
        let (mut bytes_end, mut dots_end) = (0, 0);
        for entry in &mut self.entries {
            move_down(&mut self.bytes, &mut entry.bytes, &mut bytes_end);
            move_down(&mut self.dots, &mut entry.dots, &mut dots_end);
        }
        self.bytes.truncate(bytes_end as usize);
        self.dots.truncate(dots_end as usize);
        self.holes = 0;
    }
}

impl<C> Default for Shelf<C> {
    fn default() -> Self {
        let (entries, bytes, dots, spans) = Default::default();
        Self { entries, bytes, dots, holes: 0, spans, live_bytes: 0 }
    }
}

impl Span {
    /// Takes in the span that follows, if both fit in `bytes_max`.
    fn absorb(&mut self, next: &Self, bytes_max: usize) -> bool {
        let fits = self.bytes + next.bytes <= bytes_max;
        if fits {
            self.ticks.end = next.ticks.end;
            self.bytes += next.bytes;
            self.hull.merge(&next.hull);
            self.segment.take();
        }
        fits
    }
}

/// A shelf is megabytes long, so it grows by an eighth and does not double.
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
