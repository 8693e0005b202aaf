//! When `--once` is done: each edge has folded all that it held at the start, and that is exported.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use driftwood_client::api::list;

use super::drainer::Fetched;

pub struct Progress {
    edges: BTreeMap<u16, Stage>,
    patience: Duration,
    moved_at: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// It had received so many batches when it first answered in this run.
    Draining {
        run: u64,
        received: u64,
    },
    Exported,
    /// It has been told so.
    Trimmed,
}

impl Progress {
    pub fn new(patience: Duration) -> Self {
        Self { edges: BTreeMap::new(), patience, moved_at: Instant::now() }
    }

    /// Takes note of pages that have been committed. Fails if nothing has moved for too long.
    pub fn is_done<'a>(
        &mut self,
        committed: &[Fetched],
        seats: impl Iterator<Item = &'a u16>,
    ) -> Result<bool> {
        for Fetched { seat, page, .. } in committed.iter().filter(|it| !it.is_claim) {
            let (before, run) = (self.edges.get(seat).copied(), page.receipt.run);
            let received = match before {
                Some(Stage::Draining { run: same, received }) if same == run => received,
                _ => page.backlog.received,
            };
            let stage = match before {
                Some(Stage::Exported | Stage::Trimmed) => Stage::Trimmed,
                _ if received <= page.backlog.folded && !page.has_more => Stage::Exported,
                _ => Stage::Draining { run, received },
            };
            if self.edges.insert(*seat, stage) != Some(stage) || page.has_more {
                self.moved_at = Instant::now();
            }
        }
        let awaited =
            Vec::from_iter(seats.filter(|it| self.edges.get(it) != Some(&Stage::Trimmed)));
        let is_done = awaited.is_empty();
        ensure!(
            is_done || self.moved_at.elapsed() < self.patience,
            "the export may be incomplete, since these edges do not answer, or hold writes that \
             are not folded: {}; see `driftwood status`, and run this again",
            list(awaited)
        );
        Ok(is_done)
    }
}
