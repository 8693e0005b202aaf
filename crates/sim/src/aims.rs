//! Losses that are aimed at one write: every disk that holds it, while it is on only two or three.
//!
//! Random losses seldom take just those, and they are the only ones that can leave a total without
//! its write.

use anyhow::Result;
use driftwood_protocol::EdgeId;
use rand::{RngExt, seq::IteratorRandom};

use super::{
    faults::Fault,
    record::{Claim, Effect},
    world::{Event, World},
};

impl World {
    /// Destroys the disks of some add that has `disks` of them, unless a ledger would lose all its own.
    pub fn aim_a_loss(&mut self, disks: usize) -> Result<()> {
        let is_target = |claim: &&Claim| {
            let holders = &claim.spread.holders;
            matches!(claim.effect, Effect::Adds(..))
                && holders.len() == disks
                && self.may_lose_disks(&Vec::from_iter(holders.iter().copied()))
        };
        let targets = Vec::from_iter(self.record.claims.iter().filter(is_target));
        // The worst is one that another edge shows already, and that no phone can send again.
        let harm =
            |claim: &Claim| (self.is_shown_beyond_its_holders(claim), claim.is_by_an_operator());
        let worst = targets.iter().map(|claim| harm(claim)).max();
        let worst = Vec::from_iter(targets.into_iter().filter(|claim| Some(harm(claim)) == worst));
        let Some(target) = worst.into_iter().choose(&mut self.rng) else {
            self.after(100, Event::Aim(disks));
            return Ok(());
        };
        let (effect, holders) = (target.effect, target.spread.holders.clone());
        let gap_ms = self.rng.random_range(2000..12_000);
        self.after(gap_ms, Event::Aim(disks));
        self.tell_story(format!("FAULT the disks that hold {effect:?} are lost"));
        self.note_path(if disks == 2 { "two_holders_lost" } else { "three_holders_lost" });
        holders.into_iter().try_for_each(|edge: EdgeId| {
            let fault = if self.rng.random_bool(0.8) { Fault::WipeDisk } else { Fault::OldDisk };
            self.inject(fault, edge, 0, 0)
        })
    }

    fn is_shown_beyond_its_holders(&self, claim: &Claim) -> bool {
        let mut others = self.seats().filter(|edge| !claim.spread.holders.contains(edge));
        others.any(|edge| self.edges[usize::from(edge.0)].reading.has_probe(claim.effect))
    }
}
