//! Some of the frontiers that this run has had, to place a cursor that comes from elsewhere.
//!
//! Recent ones are all kept, and older ones thinned in proportion to their age: a few hundred
//! past frontiers place any cursor within about 3% of its age.

use std::{ops::Range, sync::Arc};

use driftwood_lattice::{DotSet, Lattice};

use crate::download::request::{Told, digest};

/// A past frontier may go if that leaves a gap of at most its age divided by this, both in past
/// frontiers and in ticks.
const AGE_PER_GAP: u64 = 32;
/// A device gets the benefit of the doubt about at most this share of what it missed.
const AGE_PER_DOUBT: u64 = 16;
const DOUBT_TICKS_MAX: u64 = 2048;
/// How many past frontiers are added between two thinnings.
const THIN_EVERY: u64 = 64;

/// Frontiers, each covering the one before.
#[derive(Default)]
pub(super) struct PastFrontiers {
    kept: Vec<PastFrontier>,
    count: u64,
}

struct PastFrontier {
    number: u64,
    tick: u64,
    /// How many dots it has. A search by those reads few frontiers, which lie all over the heap.
    dots: u64,
    frontier: Arc<DotSet>,
    digest: [u8; 8],
}

/// When, in this run's ticks, a device last synced.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    /// The device certainly has every row and every removed dot up to this tick.
    pub had: u64,
    /// It is taken to lack the values that left by this tick, and came after the next.
    pub left_by: u64,
    pub came_after: u64,
}

impl Moment {
    pub fn at(tick: u64) -> Self {
        Self { had: tick, left_by: tick, came_after: tick }
    }

    /// Whether it falls in a value's absence.
    #[inline]
    pub fn is_in(self, absence: &Range<u64>) -> bool {
        absence.start <= self.left_by && absence.end > self.came_after
    }
}

impl PastFrontiers {
    pub fn push(&mut self, tick: u64, frontier: Arc<DotSet>) {
        self.count += 1;
        self.kept.push(PastFrontier {
            number: self.count,
            tick,
            dots: frontier.len(),
            digest: digest(&frontier),
            frontier,
        });
        if self.count.is_multiple_of(THIN_EVERY) {
            self.thin(tick);
        }
    }

    /// A device's frontier, or as much of it as is known, and its moment. `tick` is its position,
    /// if that is in this run. With neither that nor a digest that it knows, there is no telling.
    pub fn locate<'a>(
        &'a self,
        told: &'a Told,
        tick: Option<u64>,
    ) -> Option<(&'a DotSet, Option<Moment>)> {
        let (stone, tick) = match (told, tick) {
            (Told::Whole(frontier), _) => {
                return Some((frontier, tick.map(Moment::at).or_else(|| self.place(frontier))));
            }
            (Told::Digest(_), Some(tick)) => (self.kept.iter().rfind(|s| s.tick <= tick)?, tick),
            (Told::Digest(digest), None) => {
                self.kept.iter().rfind(|stone| stone.digest == *digest).map(|s| (s, s.tick))?
            }
        };
        Some((&stone.frontier, Some(Moment::at(tick))))
    }

    /// The moment of a device with `frontier`, unless that is from before the first past frontier.
    pub fn place(&self, frontier: &DotSet) -> Option<Moment> {
        let dots = frontier.len();
        let smaller = &self.kept[..self.kept.partition_point(|stone| stone.dots <= dots)];
        let covered = partition_point_near_end(smaller, |stone| frontier.covers(&stone.frontier));
        let later = &self.kept[covered.checked_sub(1)?..];
        let (first, last) = (later.first()?, later.last()?);
        let shared = frontier.intersection(&last.frontier);
        let dots = shared.len();
        let larger = &later[later.partition_point(|stone| stone.dots < dots)..];
        let next = match larger.first()? {
            stone if stone.frontier.covers(&shared) => stone,
            _ => &larger[larger.partition_point(|stone| !stone.frontier.covers(&shared))],
        };
        // It synced between the two. If they are close, a few spare values cost less than a request.
        let doubt_max = DOUBT_TICKS_MAX.min((last.tick - first.tick) / AGE_PER_DOUBT);
        let is_close = next.tick - first.tick <= doubt_max;
        let (left_by, came_after) =
            if is_close { (next.tick, first.tick) } else { (first.tick, next.tick) };
        Some(Moment { had: first.tick, left_by, came_after })
    }

    /// The latest of them.
    pub fn last(&self) -> Option<&Arc<DotSet>> {
        self.kept.last().map(|stone| &stone.frontier)
    }

    fn thin(&mut self, now: u64) {
        let mut stones = std::mem::take(&mut self.kept).into_iter().peekable();
        while let Some(stone) = stones.next() {
            let spare = self.kept.last().zip(stones.peek()).is_some_and(|(before, after)| {
                after.number - before.number <= (self.count - after.number) / AGE_PER_GAP
                    && after.tick - before.tick <= (now - after.tick) / AGE_PER_GAP
            });
            if !spare {
                self.kept.push(stone);
            }
        }
    }
}

/// As `partition_point`, with few tests if that point is near the end.
pub(super) fn partition_point_near_end<T>(items: &[T], holds: impl Fn(&T) -> bool) -> usize {
    let (mut end, mut stride) = (items.len(), 1);
    while let Some(at) = end.checked_sub(stride) {
        if holds(&items[at]) {
            return at + 1 + items[at + 1..end].partition_point(holds);
        }
        (end, stride) = (at, 2 * stride);
    }
    items[..end].partition_point(holds)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_from_the_end_finds_every_point() {
        for length in 0..40 {
            let items = Vec::from_iter(0..length);
            for point in 0..=length {
                assert_eq!(partition_point_near_end(&items, |&it| it < point), point);
            }
        }
    }
}
