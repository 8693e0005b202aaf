//! The dead dots of a relation's tables: all of them, and a log of the latest.
//!
//! The whole set has about one run for each live row that was ever edited. Devices that are too far
//! behind for the log share one encoding of it, and get what has died since that from the log. The
//! others share the log's *pages*, and only the runs before those are encoded for each.

use std::{cell::OnceCell, collections::VecDeque, ops::Range};

use bytes::Bytes;
use driftwood_lattice::{Dot, DotRun, DotSet, Lattice};

use crate::download::format::encode_removed_dots;

/// The log holds a quarter as many runs as the whole set, plus this. Its runs are further apart, and
/// so take more bytes each.
const LOG_SLACK: usize = 256;

/// The whole set is encoded again when this many runs have died since.
const STALE_RUNS_MAX: usize = 128;

/// A page is closed when it has this many runs.
const PAGE_RUNS: usize = 128;

#[derive(Default)]
pub(super) struct RemovedDots {
    all: DotSet,
    /// The whole set as it was at some tick.
    encoded: OnceCell<(u64, Bytes)>,
    log: VecDeque<(u64, DotRun)>,
    /// The log has every dot removed after this tick.
    logged_after: u64,
    /// The removed dots of consecutive ticks, all after `logged_after`.
    pages: VecDeque<(Range<u64>, Bytes)>,
    /// Those after the last page.
    open_page: OnceCell<Bytes>,
}

impl RemovedDots {
    pub fn all(&self) -> &DotSet {
        &self.all
    }

    /// When a dot last died, as far as the log tells.
    pub fn last_tick(&self) -> u64 {
        self.log.back().map_or(0, |&(tick, _)| tick)
    }

    /// Adds removed dots at `tick`, and returns those that are new.
    pub fn merge(&mut self, dead: &DotSet, tick: u64) -> DotSet {
        let died = dead.difference(&self.all);
        if died.is_empty() {
            return died;
        }
        self.open_page.take();
        self.all.merge(&died);
        self.log.extend(died.runs().map(|run| (tick, run)));
        if self
            .encoded
            .get()
            .is_some_and(|&(at, _)| self.logged(at + 1..u64::MAX).len() > STALE_RUNS_MAX)
        {
            self.encoded.take();
        }
        let excess = self.log.len().saturating_sub(self.all.runs().len() / 4 + LOG_SLACK);
        if let Some((tick, _)) = self.log.drain(..excess).next_back() {
            self.logged_after = tick;
            self.pages.retain(|(ticks, _)| ticks.start > tick);
        }
        let open =
            self.pages.back().map_or(self.logged_after + 1, |(ticks, _)| ticks.end)..tick + 1;
        if self.logged(open.clone()).len() >= PAGE_RUNS {
            self.pages.push_back((open.clone(), encode_all(self.logged(open))));
        }
        died
    }

    /// Encodes at least the removed dots after the tick `since`, from the dot `from` on, up to about
    /// `budget_bytes`. Also returns where to go on, if some were left out.
    pub fn encode(
        &self,
        since: Option<u64>,
        from: Option<Dot>,
        budget_bytes: usize,
    ) -> (Vec<Bytes>, Option<Dot>) {
        let since = since.filter(|&tick| tick >= self.logged_after);
        let chunks = match since {
            Some(tick) => self.paged(tick + 1),
            None => {
                let (at, whole) = self.encoded.get_or_init(|| {
                    (self.last_tick(), encode_removed_dots(self.all.runs(), usize::MAX).0)
                });
                vec![encode_all(self.logged(at + 1..u64::MAX)), whole.clone()]
            }
        };
        if from.is_none() && chunks.iter().map(Bytes::len).sum::<usize>() <= budget_bytes {
            return (chunks, None);
        }
        // Several pieces go in the order of the dots, which every edge shares.
        let recent = since.map(|tick| DotSet::from_iter(self.logged(tick + 1..u64::MAX)));
        let runs = recent.as_ref().unwrap_or(&self.all).runs();
        let (removed_dots, rest) =
            encode_removed_dots(runs.filter(|run| Some(run.end()) >= from), budget_bytes);
        (vec![removed_dots], rest)
    }

    /// The log from the tick `first` on.
    fn paged(&self, first: u64) -> Vec<Bytes> {
        let start = self.pages.partition_point(|(ticks, _)| ticks.start < first);
        let Some(((one, _), (last, _))) = self.pages.get(start).zip(self.pages.back()) else {
            return vec![encode_all(self.logged(first..u64::MAX))];
        };
        let open = self.open_page.get_or_init(|| encode_all(self.logged(last.end..u64::MAX)));
        let pages = self.pages.range(start..).map(|(_, page)| page).chain([open]).cloned();
        pages.chain([encode_all(self.logged(first..one.start))]).collect()
    }

    fn logged(&self, ticks: Range<u64>) -> impl ExactSizeIterator<Item = DotRun> {
        let place = |at: u64| self.log.partition_point(|&(tick, _)| tick < at);
        self.log.range(place(ticks.start)..place(ticks.end)).map(|&(_, run)| run)
    }
}

fn encode_all(runs: impl Iterator<Item = DotRun>) -> Bytes {
    let mut runs: Vec<_> = runs.collect();
    runs.sort_unstable_by_key(|run| run.start());
    encode_removed_dots(runs.into_iter(), usize::MAX).0
}
