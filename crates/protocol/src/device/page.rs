//! A page of a [stream](super::stream), as it is stored.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::writes::Writes;
use crate::{Mark, Update, stored, wire};

/// So many updates with integer keys take about 500 bytes.
pub(super) const PAGE_UPDATES: u64 = 64;

/// The updates from `base` on, whose `seq` is a multiple of [`PAGE_UPDATES`].
#[derive(Serialize, Deserialize)]
pub(super) struct Page {
    pub base: Mark,
    updates: Vec<Update>,
    #[serde(skip)]
    joins: Joins,
}

/// Which of the places in a page lie within a write. It follows the page, unless none does. So each
/// update from before storage version 7 is a write of its own.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Joins {
    at_base: bool,
    /// A bit for the place after each update.
    after: u64,
}

impl Page {
    pub fn new(base: Mark) -> Self {
        Self { base, updates: Vec::new(), joins: Joins::default() }
    }

    pub fn decode(record: &[u8]) -> Option<Self> {
        let (page, rest): (Self, _) = stored::decode_front(record).ok()?;
        let joins = if rest.is_empty() { Joins::default() } else { stored::decode(rest).ok()? };
        (page.len() <= PAGE_UPDATES as usize).then_some(Self { joins, ..page })
    }

    pub fn encode(&self) -> Bytes {
        match self.joins == Joins::default() {
            true => stored::encode(self),
            false => [stored::encode(self), stored::encode(&self.joins)].concat().into(),
        }
    }

    pub fn len(&self) -> usize {
        self.updates.len()
    }

    pub fn bytes(&self) -> usize {
        wire::size(self)
    }

    /// The place `seq`, which must lie within the page.
    pub fn mark_at(&self, seq: u64) -> Mark {
        self.updates[..(seq - self.base.seq) as usize].iter().fold(self.base, Mark::after)
    }

    pub fn end(&self) -> Mark {
        self.updates.iter().fold(self.base, Mark::after)
    }

    /// The places that lie between two writes, in order, from its base to its end.
    pub fn write_ends(&self) -> impl Iterator<Item = u64> {
        let ends = (0..self.len() as u64).filter(|at| self.joins.after >> at & 1 == 0);
        let ends = ends.map(|at| self.base.seq + at + 1);
        (!self.joins.at_base).then_some(self.base.seq).into_iter().chain(ends)
    }

    /// Appends some of the updates of `writes`.
    pub fn extend(&mut self, writes: &Writes, range: Range<usize>) {
        self.joins.at_base |= range.start > 0 && writes.continued[range.start - 1];
        for (at, &goes_on) in (self.len()..).zip(&writes.continued[range.clone()]) {
            self.joins.after |= u64::from(goes_on) << at;
        }
        self.updates.extend_from_slice(&writes.updates[range]);
    }

    /// Appends to `writes` its updates that lie between two `places`.
    pub fn read_into(self, writes: &mut Writes, places: Range<u64>) {
        for (at, update) in (0..).zip(self.updates) {
            if places.contains(&(self.base.seq + at)) {
                writes.updates.push(update);
                writes.continued.push(self.joins.after >> at & 1 == 1);
            }
        }
    }

    /// The page without what lies above `seq`. It is never appended to again.
    pub fn truncated(mut self, seq: u64) -> Self {
        self.updates.truncate((seq - self.base.seq) as usize);
        self
    }
}
