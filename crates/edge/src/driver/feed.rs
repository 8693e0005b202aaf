//! The recent changes of a relation that someone streams.
//!
//! Invariant: a cursor is honoured only if every change after it is still here. Anything else gets
//! a snapshot. All streams of a relation, or of one slice of it, share one buffer, and a slow one does not hold it back.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    str::FromStr,
    sync::Arc,
};

use driftwood_flow::{Changes, RelationId, Row, SliceName, SliceWatch};
use driftwood_protocol::Millis;

use super::{
    tap::{Tap, Taps},
    weight_bytes,
};

const BUFFER_BYTES: usize = 8 << 20;
/// Thousands of slices may be streamed at once.
const SLICE_BUFFER_BYTES: usize = 64 << 10;
/// For all feeds together.
const ALL_BUFFERS_BYTES: usize = 64 << 20;

/// What a feed is of.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Streamed {
    Whole(RelationId),
    Slice(RelationId, SliceName),
}

pub(crate) struct Feed {
    /// If it is of a slice.
    pub(super) slice_watch: Option<SliceWatch>,
    /// After the newest step.
    head: Cursor,
    steps: VecDeque<Arc<Step>>,
    weight_bytes: usize,
    taps: Taps,
    /// Whether the edge was not current when that was last noted.
    is_late: bool,
    /// When a stream last looked. One that is waiting looks after every commit.
    pub(super) used_at: Millis,
}

/// A place in one feed of one run of one edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Cursor {
    feed: u64,
    step: u64,
}

/// What one commit changed. It has no rows if that is only whether the edge is current.
pub(crate) struct Step {
    pub removed: Vec<Row>,
    pub added: Vec<Row>,
    pub is_late: bool,
    /// The place after it.
    pub cursor: Cursor,
    pub weight_bytes: usize,
}

impl Feed {
    pub fn new(is_late: bool) -> Self {
        let (head, steps) = (Cursor { feed: rand::random(), step: 0 }, VecDeque::new());
        let taps = Taps::default();
        Self { slice_watch: None, head, steps, weight_bytes: 0, taps, is_late, used_at: 0 }
    }

    pub fn is_late(&self) -> bool {
        self.is_late
    }

    /// Records a step if the edge has become late, or current again. So a resumed stream is told too.
    pub(super) fn note_lateness(&mut self, is_late: bool) {
        if std::mem::replace(&mut self.is_late, is_late) != is_late {
            self.push(std::iter::empty(), std::iter::empty());
        }
    }

    pub fn head(&self) -> Cursor {
        self.head
    }

    /// Every step after `cursor`, or `None` if they are not all here.
    pub fn after(&self, cursor: Cursor) -> Option<impl Iterator<Item = &Arc<Step>>> {
        let behind =
            self.head.step.checked_sub(cursor.step).filter(|_| cursor.feed == self.head.feed);
        let first = self.steps.len().checked_sub(behind?.try_into().ok()?)?;
        Some(self.steps.range(first..))
    }

    /// Gathers the rows that enter from now on, whichever steps are pushed out.
    pub fn tap(&mut self) -> Tap {
        self.taps.open()
    }

    pub fn record(&mut self, changes: &Changes) {
        if changes.is_break() {
            *self = Self { slice_watch: self.slice_watch.take(), ..Self::new(self.is_late) };
        } else {
            self.taps.record(changes);
            self.push(changes.removed(), changes.added());
        }
    }

    /// A step that outweighs the buffer is cut short, then pushed out with all before it.
    fn push(&mut self, removed: impl Iterator<Item = Row>, added: impl Iterator<Item = Row>) {
        let buffer_bytes =
            if self.slice_watch.is_some() { SLICE_BUFFER_BYTES } else { BUFFER_BYTES };
        let mut weight = size_of::<Step>();
        let mut fits = |row: &Row| {
            weight += weight_bytes(row);
            weight <= buffer_bytes
        };
        let removed = removed.take_while(&mut fits).collect();
        let added = added.take_while(&mut fits).collect();
        self.head.step += 1;
        self.weight_bytes += weight;
        self.steps.push_back(Arc::new(Step {
            removed,
            added,
            is_late: self.is_late,
            cursor: self.head,
            weight_bytes: weight,
        }));
        self.shrink_to(buffer_bytes);
    }

    /// Drops the oldest steps of the heaviest `feeds`, until they all fit their one bound.
    pub(super) fn share_room(feeds: &mut BTreeMap<Streamed, Self>) {
        let mut each_bytes = BUFFER_BYTES;
        while feeds.values().map(|feed| feed.weight_bytes).sum::<usize>() > ALL_BUFFERS_BYTES {
            each_bytes /= 2;
            feeds.values_mut().for_each(|feed| feed.shrink_to(each_bytes));
        }
    }

    fn shrink_to(&mut self, buffer_bytes: usize) {
        while self.weight_bytes > buffer_bytes
            && let Some(oldest) = self.steps.pop_front()
        {
            self.weight_bytes -= oldest.weight_bytes;
        }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{}", self.feed, self.step)
    }
}

impl FromStr for Cursor {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (feed, step) = text.split_once('-').unwrap_or((text, ""));
        Ok(Self { feed: u64::from_str_radix(feed, 16)?, step: step.parse()? })
    }
}

#[cfg(test)]
mod tests {
    use std::iter::{empty, once, repeat};

    use super::*;

    fn row(bytes: usize) -> Row {
        Row::new([vec![0; bytes].as_slice().into()])
    }

    #[test]
    fn a_cursor_is_honoured_until_its_next_step_leaves_the_buffer() {
        let mut feed = Feed::new(false);
        let start = feed.head();
        feed.push(empty(), once(row(BUFFER_BYTES / 2)));
        let middle = feed.head();
        assert_eq!(feed.after(start).map(Iterator::count), Some(1));

        feed.push(empty(), once(row(BUFFER_BYTES / 2)));
        assert!(feed.after(start).is_none());
        assert_eq!(feed.after(middle).map(Iterator::count), Some(1));
    }

    #[test]
    fn an_endless_step_leaves_a_gap_that_no_cursor_crosses() {
        let mut feed = Feed::new(false);
        let before = feed.head();
        feed.push(empty(), repeat(row(1000)));
        assert!(feed.after(before).is_none());
        assert_eq!(feed.after(feed.head()).map(Iterator::count), Some(0));
    }

    #[test]
    fn a_cursor_of_another_feed_or_of_the_future_is_not_honoured() {
        let feed = Feed::new(false);
        assert!(feed.after(Feed::new(false).head()).is_none());
        assert!(feed.after(Cursor { step: 1, ..feed.head() }).is_none());
    }
}
