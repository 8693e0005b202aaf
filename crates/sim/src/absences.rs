//! Histories in which keepers are away for long, so that their mates fold without them.
//!
//! They end with one keeper gone for good, while its mates are restarted and wiped in turn.

use anyhow::{Context, Result, ensure};
use driftwood_protocol::{EdgeId, LedgerStatus};
use rand::{RngExt, seq::IndexedRandom};

use super::{
    disk::Disk,
    faults::{Fault, Undo},
    world::{Event, World},
};

/// The longest that the others may take to fold what has piled up.
const DRAIN_MS: u64 = 30_000;

impl World {
    /// Has some edge be down, paused or cut off for long enough to be left out. Absences overlap.
    pub fn start_absence(&mut self) -> Result<()> {
        let (edge, for_ms) = (self.any_edge(), self.rng.random_range(3000..12_000));
        let gap_ms = self.rng.random_range(for_ms / 2..for_ms + 4000);
        self.after(gap_ms, Event::Absence);
        self.go_away(edge, for_ms)
    }

    /// Has `edge` be down, paused or cut off.
    pub fn go_away(&mut self, edge: EdgeId, for_ms: u64) -> Result<()> {
        if let Some(&Some(fault)) =
            [Some(Fault::Kill), Some(Fault::Pause), None].choose(&mut self.rng)
        {
            return self.inject(fault, edge, 0, for_ms);
        }
        self.tell_story(format!("FAULT edge {edge} is cut off for {for_ms} ms"));
        let routes = self.isolate(edge);
        self.after(for_ms, Event::Undo(Undo::Mend(routes)));
        Ok(())
    }

    /// Loses a keeper of a sound cluster, and checks that nothing piles up. In the end its seat is
    /// filled again, by its own disk or an empty one.
    pub fn outlast_a_keeper(&mut self) -> Result<()> {
        let gone = self.any_edge();
        self.tell_story(format!("FAULT edge {gone} is gone for good"));
        self.kill(gone);
        self.node(gone).stopped += 1;
        self.mix.faults.clear();
        self.act_for(5000)?;
        self.drain(gone)?;
        for _ in 0..self.rng.random_range(1..4) {
            let faults = [Fault::Kill, Fault::PowerLoss, Fault::WipeDisk, Fault::OldDisk];
            let (fault, edge) = (faults[self.rng.random_range(0..faults.len())], self.any_edge());
            if edge != gone {
                let for_ms = self.rng.random_range(1..5000);
                self.inject(fault, edge, 0, for_ms)?;
                self.act_for(for_ms + 1000)?;
                self.drain(gone)?;
            }
        }
        if self.rng.random_bool(0.5) {
            self.replace_disk(gone, Disk::default());
        }
        self.undo(Undo::Resume(gone));
        self.act_for(2000)
    }

    /// Has the clients work on for a while.
    pub fn act_for(&mut self, duration_ms: u64) -> Result<()> {
        self.mix.duration_ms = self.now + duration_ms;
        self.after(0, Event::Act);
        self.run_for(duration_ms + 2 * self.mix.action_gap_ms)
    }

    fn drain(&mut self, gone: EdgeId) -> Result<()> {
        let deadline = self.now + DRAIN_MS;
        while let Err(why) = self.is_drained(gone) {
            ensure!(self.now < deadline, "with edge {gone} gone, {why:#}");
            self.run_for(500)?;
        }
        *self.paths.entry("piles_drained").or_default() += 1;
        Ok(())
    }

    fn is_drained(&self, gone: EdgeId) -> Result<()> {
        for edge in self.layout.edges().filter(|&edge| edge != gone) {
            let process = self.edges[usize::from(edge.0)].process.as_ref();
            let status = process.context("an edge is down")?.edge.status(self.now);
            let is_drained = |it: &LedgerStatus| {
                let is_folding = it.awaited.is_empty() && it.is_bound == it.mates.contains(&gone);
                is_folding && it.unfolded_batches == 0
            };
            let is_done = !status.catching_up && status.ledgers.iter().all(is_drained);
            ensure!(is_done, "batches pile up: {status:?}");
        }
        Ok(())
    }
}
