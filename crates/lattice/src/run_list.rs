//! Runs of dots, in order, at about four bytes each.
//!
//! The dead dots of a large table make 100,000 runs, which a device holds for good and merges at
//! each return. In a B-tree they took 26 bytes each.
//!
//! Invariant: runs rise, and none is empty or touches another. A chunk is of one actor, and has from
//! one to `CHUNK_RUNS` runs. Cost: a search, and then one chunk to decode, or to encode again.

use smallvec::SmallVec;

use crate::{Actor, Dot, DotRun};

const CHUNK_RUNS: usize = 32;

#[derive(Clone, Default)]
pub(crate) struct RunList {
    chunks: Vec<Chunk>,
    len: usize,
}

#[derive(Clone)]
struct Chunk {
    /// From the first dot of its first run to the last dot of its last.
    span: DotRun,
    /// Two varints for each gap: from the run's first dot to its last, and on to the next's first.
    gaps: Box<[u8]>,
}

/// Makes a list of runs that come in order of their first dots, and may overlap.
#[derive(Default)]
pub(crate) struct Packer {
    list: RunList,
    /// The runs of the chunk to come. Not empty once any has been pushed.
    open: Vec<DotRun>,
}

/// The runs of some chunks.
#[derive(Clone)]
pub(crate) struct Runs<'a> {
    chunks: std::slice::Iter<'a, Chunk>,
    /// The span and the gaps of what is left of the chunk at hand.
    rest: Option<(DotRun, &'a [u8])>,
}

impl RunList {
    pub const fn new() -> Self {
        Self { chunks: Vec::new(), len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> Runs<'_> {
        Runs::of(&self.chunks)
    }

    /// The runs that end at `dot` or later.
    pub fn reaching(&self, dot: Dot) -> impl Iterator<Item = DotRun> + use<'_> {
        let first = self.chunks.partition_point(|chunk| chunk.span.end() < dot);
        Runs::of(&self.chunks[first..]).skip_while(move |run| run.end() < dot)
    }

    pub fn last_seq(&self, actor: Actor) -> Option<u64> {
        let chunks = &self.chunks[..self.chunks.partition_point(|chunk| chunk.span.actor <= actor)];
        chunks.last().filter(|chunk| chunk.span.actor == actor).map(|chunk| chunk.span.last)
    }

    /// For each actor, the span of its dots, and their runs.
    pub fn by_actor(&self) -> impl Iterator<Item = (DotRun, Runs<'_>)> {
        self.chunks.chunk_by(|a, b| a.span.actor == b.span.actor).map(|chunks| {
            (
                DotRun { last: chunks[chunks.len() - 1].span.last, ..chunks[0].span },
                Runs::of(chunks),
            )
        })
    }

    /// Adds a run that is not empty.
    pub fn insert(&mut self, run: DotRun) {
        let before = Dot { seq: run.first.saturating_sub(1), ..run.start() };
        let after = Dot { seq: run.last.saturating_add(1), ..run.start() };
        let mut from = self.chunks.partition_point(|chunk| chunk.span.end() < before);
        let mut to = self.chunks.partition_point(|chunk| chunk.span.start() <= after);
        let is_mine =
            |place: usize| self.chunks.get(place).is_some_and(|it| it.span.actor == run.actor);
        if from == to && from > 0 && is_mine(from - 1) {
            from -= 1;
        } else if from == to && is_mine(to) {
            to += 1;
        }
        // Most often a run only makes the last one longer.
        if let [chunk] = &mut self.chunks[from..to]
            && chunk.span.last.checked_add(1) == Some(run.first)
        {
            chunk.span.last = run.last;
            return;
        }
        let mut runs = SmallVec::<[DotRun; 2 * CHUNK_RUNS]>::new();
        runs.extend(Runs::of(&self.chunks[from..to]));
        self.len -= runs.len();
        runs.insert(runs.partition_point(|mine| mine.first < run.first), run);
        runs.dedup_by(|next, run| absorb(run, *next));
        self.len += runs.len();
        let even_size = runs.len().div_ceil(runs.len().div_ceil(CHUNK_RUNS));
        self.chunks.splice(from..to, runs.chunks(even_size).map(Chunk::of));
    }

    /// The dots of both, in one pass.
    pub fn union(&self, other: impl Iterator<Item = DotRun>) -> Self {
        let (mut packer, mut other) = (Packer::default(), other.peekable());
        for run in self.iter() {
            while let Some(earlier) = other.next_if(|next| next.start() < run.start()) {
                packer.push(earlier);
            }
            packer.push(run);
        }
        other.for_each(|run| packer.push(run));
        packer.finish()
    }
}

impl Packer {
    /// Whether `run` may come next.
    pub fn accepts(&self, run: DotRun) -> bool {
        self.open.last().is_none_or(|last| last.start() <= run.start())
    }

    /// Adds a run that is not empty, and that it accepts.
    pub fn push(&mut self, run: DotRun) {
        if self.open.last_mut().is_some_and(|last| absorb(last, run)) {
            return;
        }
        if self.open.len() == CHUNK_RUNS || self.open.last().is_some_and(|it| it.actor != run.actor)
        {
            self.close_chunk();
        }
        self.open.push(run);
    }

    pub fn finish(mut self) -> RunList {
        if !self.open.is_empty() {
            self.close_chunk();
        }
        self.list
    }

    fn close_chunk(&mut self) {
        self.list.chunks.push(Chunk::of(&self.open));
        self.list.len += self.open.len();
        self.open.clear();
    }
}

/// Makes `next`, which starts no earlier, a part of `run` if the two touch.
fn absorb(run: &mut DotRun, next: DotRun) -> bool {
    let touches = next.actor == run.actor && next.first <= run.last.saturating_add(1);
    if touches {
        run.last = run.last.max(next.last);
    }
    touches
}

impl Chunk {
    fn of(runs: &[DotRun]) -> Self {
        let mut gaps = SmallVec::<[u8; 8 * CHUNK_RUNS]>::new();
        for pair in runs.windows(2) {
            for mut number in [pair[0].last - pair[0].first, pair[1].first - pair[0].last] {
                while number >= 0x80 {
                    gaps.push(number as u8 | 0x80);
                    number >>= 7;
                }
                gaps.push(number as u8);
            }
        }
        Self { span: DotRun { last: runs[runs.len() - 1].last, ..runs[0] }, gaps: gaps[..].into() }
    }
}

impl<'a> Runs<'a> {
    fn of(chunks: &'a [Chunk]) -> Self {
        Self { chunks: chunks.iter(), rest: None }
    }
}

impl Iterator for Runs<'_> {
    type Item = DotRun;

    #[inline]
    fn next(&mut self) -> Option<DotRun> {
        let next_chunk = || self.chunks.next().map(|chunk| (chunk.span, &*chunk.gaps));
        let (span, mut gaps) = self.rest.take().or_else(next_chunk)?;
        if gaps.is_empty() {
            return Some(span);
        }
        let last = span.first + take_varint(&mut gaps);
        self.rest = Some((DotRun { first: last + take_varint(&mut gaps), ..span }, gaps));
        Some(DotRun { last, ..span })
    }
}

#[inline]
fn take_varint(bytes: &mut &[u8]) -> u64 {
    let (mut number, mut shift) = (0, 0);
    while let Some(&byte) = bytes.split_off_first() {
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
        shift += 7;
    }
    number
}
