//! The folded marks of the writers that a book has used lately.
//!
//! Invariant: it has all of a writer's folded spans, or does not know the writer. Cost: about 200 bytes
//! for each writer, up to its capacity or twice what may not be evicted.

use std::collections::BTreeMap;

use super::marks::{ALL, Marks};
use crate::{Span, WriterId};

#[derive(Default)]
pub(super) struct MarkCache {
    pub marks: Marks,
    writers: BTreeMap<WriterId, Residence>,
    /// Counts the uses of all writers.
    clock: u64,
    /// How many entries the last eviction left.
    left: usize,
}

#[derive(Default)]
struct Residence {
    used_at: u64,
    is_pinned: bool,
}

impl MarkCache {
    /// Notes a use of `writer`, if it knows that writer. Says whether it does.
    pub fn touch(&mut self, writer: WriterId) -> bool {
        self.clock += 1;
        self.writers.get_mut(&writer).map(|it| it.used_at = self.clock).is_some()
    }

    pub fn admit(&mut self, writer: WriterId, spans: impl IntoIterator<Item = Span>) {
        self.writers.insert(writer, Residence { used_at: self.clock, is_pinned: false });
        self.marks.extend(spans.into_iter().map(|span| (writer, span)));
    }

    pub fn set_pinned(&mut self, writer: WriterId, is_pinned: bool) {
        self.writers.entry(writer).and_modify(|it| it.is_pinned = is_pinned);
    }

    pub fn unpin_all(&mut self) {
        self.writers.values_mut().for_each(|it| it.is_pinned = false);
    }

    /// Once it has `capacity` entries, drops the least recently used writers until about half are left.
    /// Writers that are pinned or unsaved stay.
    pub fn evict(&mut self, capacity: usize, is_unsaved: impl Fn(WriterId) -> bool) {
        // A backlog may pin more than the capacity. To wait until that has doubled keeps the cost of
        // each admission constant.
        if self.entries() < capacity.max(2 * self.left) {
            return;
        }
        let idle =
            self.writers.iter().filter(|&(&writer, it)| !it.is_pinned && !is_unsaved(writer));
        let mut idle = Vec::from_iter(idle.map(|(&writer, it)| (it.used_at, writer)));
        idle.sort_unstable();
        for (_, writer) in idle {
            // By writers, or one with many spans would be read again after each newcomer.
            if self.writers.len() <= capacity / 4 {
                break;
            }
            self.writers.remove(&writer);
            self.marks.remove_within(writer, ALL);
        }
        self.left = self.entries();
    }

    /// So many writers have been saved, and the next eviction may find them idle.
    pub fn note_saved(&mut self, writers: usize) {
        self.left = self.left.saturating_sub(2 * writers);
    }

    /// One for each writer, and one for each span.
    pub fn entries(&self) -> usize {
        self.writers.len() + self.marks.len()
    }
}
