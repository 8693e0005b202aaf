//! Histories in which `replace-after` is short, so that the cluster repairs itself amid the faults.
//!
//! Most silences end, since an edge that was alive all along is the hard case. Each history ends with
//! the deaths of one ledger's keepers, one after another, and no administrator.

use anyhow::{Result, ensure};
use driftwood_protocol::{EdgeId, LedgerId};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{
    disk::Disk,
    faults::{Fault, Undo},
    world::{Event, World},
};

/// From the end of the set silence until every ledger has three copies again.
const REPAIR_MS: u64 = 30_000;
/// After healing, for every edge to rejoin and every move to end.
const REJOIN_MS: u64 = 120_000;

#[derive(Clone, Copy, Debug, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Silence {
    /// An edge is down, paused or cut off for about as long as `replace-after`, or longer.
    LongAbsence,
    /// It loses its disk, and stays down until everything heals.
    Death,
    /// Two keepers of a ledger are cut off together, and so can fold under a pact.
    LongSplit,
    /// A third of the edges are killed at once.
    RackDown,
    /// The same edge goes away again and again, soon after each return.
    Flapping,
}

impl World {
    pub fn start_silence(&mut self) -> Result<()> {
        let after_ms = self.replace_after_ms();
        let (edge, for_ms) = (self.any_edge(), self.rng.random_range(after_ms..4 * after_ms));
        let mut gap_ms = self.rng.random_range(for_ms / 3..for_ms + 2 * after_ms);
        let silences = <Silence as strum::VariantArray>::VARIANTS;
        let silence = *silences.choose(&mut self.rng).expect("there are some");
        *self.faults.entry(silence.into()).or_default() += 1;
        match silence {
            Silence::LongAbsence => self.go_away(edge, for_ms)?,
            Silence::Death => {
                self.inject(Fault::WipeDisk, edge, 0, 0)?;
                self.inject(Fault::Kill, edge, 0, self.mix.duration_ms)?;
            }
            Silence::LongSplit => {
                let ledger = self.layout.ledgers_near(edge)[0];
                let side = self.layout.keepers(ledger).iter().copied().sample(&mut self.rng, 2);
                self.tell_story(format!("FAULT edges {side:?} are cut off for {for_ms} ms"));
                let routes = self.cut_off(&side);
                self.after(for_ms, Event::Undo(Undo::Mend(routes)));
            }
            Silence::RackDown => {
                let mut rack = self.present_edges().filter(|it| it.0 % 3 == edge.0 % 3);
                rack.try_for_each(|it| self.inject(Fault::Kill, it, 0, for_ms))?;
            }
            Silence::Flapping => {
                gap_ms = 0;
                for _ in 0..3 {
                    let for_ms = self.rng.random_range(after_ms..after_ms + 6000);
                    self.after(gap_ms, Event::Flap(edge, for_ms));
                    gap_ms += for_ms + self.rng.random_range(100..4000);
                }
            }
        }
        self.after(gap_ms, Event::Silence);
        Ok(())
    }

    fn replace_after_ms(&self) -> u64 {
        1000 * u64::from(self.mix.replace_after_s.unwrap_or_default())
    }

    /// Waits until every edge has rejoined, and the layout has come to rest. Nothing fails any more.
    pub fn finish_repairs(&mut self) -> Result<()> {
        let deadline = self.now + REJOIN_MS;
        loop {
            let before = self.layout.clone();
            self.run_for(self.replace_after_ms() + 10_000)?;
            let is_at_rest = before.edges().eq(before.present()) && before.unsettled().is_empty();
            if self.layout == before && is_at_rest {
                return Ok(());
            }
            ensure!(self.now < deadline, "repairs never end; {}", self.describe_edges());
        }
    }

    /// Destroys the keepers of one ledger in turn, for as long as an edge is left to take their place.
    pub fn outlast_deaths(&mut self, ledger: LedgerId) -> Result<Vec<EdgeId>> {
        self.mix.faults.clear();
        let spare = self.layout.present().count().saturating_sub(3);
        let doomed = Vec::from_iter(self.layout.keepers(ledger).iter().copied().take(spare));
        for &edge in &doomed {
            self.tell_story(format!("FAULT edge {edge} is destroyed"));
            self.replace_disk(edge, Disk::default());
            self.node(edge).stopped += 1;
            let deadline = self.now + self.replace_after_ms() + REPAIR_MS;
            while !(self.layout.is_away(edge) && self.are_ledgers_whole()) {
                ensure!(self.now < deadline, "{edge} is not replaced; {}", self.describe_edges());
                if self.mix.is_scripted() { self.run_for(500)? } else { self.act_for(500)? }
            }
            self.note_path("deaths_outlasted");
        }
        Ok(doomed)
    }

    /// Ends a history with such deaths. The dead edges then return with empty disks.
    pub fn end_with_deaths(&mut self) -> Result<u64> {
        self.run_for(5000)?;
        let ledger = self.layout.ledgers().choose(&mut self.rng).expect("there is a ledger");
        self.outlast_deaths(ledger)?.into_iter().for_each(|edge| self.undo(Undo::Resume(edge)));
        self.heal_and_judge()
    }

    /// Whether every keeper runs under the latest layout, and has all of its ledgers.
    pub fn are_ledgers_whole(&self) -> bool {
        let mut keepers = self.layout.ledgers().flat_map(|ledger| self.layout.keepers(ledger));
        keepers.all(|&keeper| {
            self.edge(keeper).is_some_and(|it| {
                it.charter().layout == self.layout
                    && it
                        .status(self.now)
                        .ledgers
                        .iter()
                        .all(|it| it.awaited.is_empty() && !it.is_copying_export)
            })
        })
    }
}
