//! A *pass* ends when each edge has folded all that it held at the start, and that is exported.
//!
//! That takes two laps over all edges. What one edge carries for others ends in *their* spools, perhaps
//! after those were found empty. When the first lap has ended, every such batch is with its keepers.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use driftwood_client::api::list;

use super::drainer::Fetched;

pub struct Pass {
    edges: BTreeMap<u16, Stage>,
    /// When the present lap began.
    began: Instant,
    is_second_lap: bool,
    patience: Duration,
    moved_at: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// It had received so many batches when it first answered in this run and lap.
    Draining {
        run: u64,
        received: u64,
    },
    Exported,
    /// It has been told so.
    Trimmed,
}

impl Pass {
    pub fn new(patience: Duration) -> Self {
        let began = Instant::now();
        Self { edges: BTreeMap::new(), began, is_second_lap: false, patience, moved_at: began }
    }

    /// Takes note of pages that have been committed. Fails if nothing has moved for too long.
    pub fn is_done<'a>(
        &mut self,
        committed: &[Fetched],
        seats: impl Iterator<Item = &'a u16>,
    ) -> Result<bool> {
        let is_of_lap = |it: &&Fetched| !it.is_claim && it.asked_at > self.began;
        for Fetched { seat, page, .. } in committed.iter().filter(is_of_lap) {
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
        if is_done && !self.is_second_lap {
            *self = Self { is_second_lap: true, ..Self::new(self.patience) };
            return Ok(false);
        }
        ensure!(
            is_done || self.moved_at.elapsed() < self.patience,
            "the export may be incomplete, since these edges do not answer, or hold writes that \
             are not folded: {}; see `driftwood status`, and run this again",
            list(awaited)
        );
        Ok(is_done)
    }
}
