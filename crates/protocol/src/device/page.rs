//! A page of a [stream](super::stream), as it is stored.

use std::ops::Range;

use bytes::Bytes;
use driftwood_flow::{Key, RelationId};
use driftwood_lattice::Lane;
use serde::{Deserialize, Serialize};

use super::writes::Writes;
use crate::{Cell, Mark, Update, stored, wire};

/// So many updates with integer keys take about 500 bytes.
pub(super) const PAGE_UPDATES: u64 = 64;

/// The updates from `base` on, whose `seq` is a multiple of [`PAGE_UPDATES`].
#[derive(Serialize, Deserialize)]
pub(super) struct Page {
    pub base: Mark,
    updates: Vec<Update>,
    #[serde(skip)]
    joins: Joins,
    /// As in [`Writes`]. They follow the joins, if there are any.
    #[serde(skip)]
    tags: Vec<(usize, u32)>,
}

/// Which of the places in a page lie within a write. It follows the page, unless none does. So each
/// update from before storage version 7 is a write of its own.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Joins {
    at_base: bool,
    /// A bit for the place after each update.
    after: u64,
}

/// What stands in the place of an update that is erased.
fn blank() -> Update {
    Update { cell: Cell { tally: RelationId(0), lane: Lane::Up, key: Key::new([]) }, amount: 0 }
}

impl Page {
    pub fn new(base: Mark) -> Self {
        Self { base, updates: Vec::new(), joins: Joins::default(), tags: Vec::new() }
    }

    pub fn decode(record: &[u8]) -> Option<Self> {
        let (page, rest): (Self, _) = stored::decode_front(record).ok()?;
        let (joins, rest) = match rest {
            [] => (Joins::default(), rest),
            _ => stored::decode_front(rest).ok()?,
        };
        let tags = if rest.is_empty() { Vec::new() } else { stored::decode(rest).ok()? };
        (page.len() <= PAGE_UPDATES as usize).then_some(Self { joins, tags, ..page })
    }

    pub fn encode(&self) -> Bytes {
        let parts = [stored::encode(self), stored::encode(&self.joins), stored::encode(&self.tags)];
        match self.tags.is_empty() {
            true if self.joins == Joins::default() => parts[0].clone(),
            true => parts[..2].concat().into(),
            false => parts.concat().into(),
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
        self.walk(self.base, seq)
    }

    /// The same, from an earlier place in the page.
    pub fn walk(&self, from: Mark, seq: u64) -> Mark {
        let places = (from.seq - self.base.seq) as usize..(seq - self.base.seq) as usize;
        places.fold(from, |mark, at| mark.after(&self.updates[at]).tagged(self.tag_at(at + 1)))
    }

    fn tag_at(&self, count: usize) -> u32 {
        self.tags.iter().find(|(end, _)| *end == count).map_or(0, |&(_, tag)| tag)
    }

    pub fn end(&self) -> Mark {
        self.mark_at(self.base.seq + self.len() as u64)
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
        let (len, tags) = (self.len(), writes.tags.iter());
        let tags = tags.filter(|(end, _)| range.contains(&(end - 1)));
        self.tags.extend(tags.map(|&(end, tag)| (len + end - range.start, tag)));
        self.updates.extend_from_slice(&writes.updates[range]);
    }

    /// Appends to `writes` its updates that lie between two `places`.
    pub fn read_into(self, writes: &mut Writes, places: Range<u64>) {
        for (at, update) in (0..).zip(self.updates) {
            if places.contains(&(self.base.seq + at)) {
                writes.updates.push(update);
                writes.continued.push(self.joins.after >> at & 1 == 1);
                let tag = self.tags.iter().find(|(end, _)| *end as u64 == at + 1);
                writes.tags.extend(tag.map(|&(_, tag)| (writes.updates.len(), tag)));
            }
        }
    }

    /// Erases its updates up to `seq`, unless none is `chosen`. A tag keeps the marks from there on.
    pub fn blank_through(&mut self, seq: u64, chosen: impl Fn(&Update) -> bool) -> bool {
        let count = (seq - self.base.seq) as usize;
        if !self.updates[..count].iter().any(chosen) {
            return false;
        }
        let mark = self.mark_at(seq);
        self.updates[..count].fill(blank());
        self.tags.retain(|&(end, _)| end > count);
        self.tags.insert(0, (count, mark.chain.wrapping_sub(self.mark_at(seq).chain)));
        true
    }

    /// The place after the updates that are erased, if any are.
    pub fn blanked_end(&self) -> Option<u64> {
        let count = self.updates.iter().take_while(|it| **it == blank()).count();
        (count > 0).then_some(self.base.seq + count as u64)
    }

    /// The page without what lies above `seq`. It is never appended to again.
    pub fn truncated(mut self, seq: u64) -> Self {
        self.updates.truncate((seq - self.base.seq) as usize);
        self
    }
}
