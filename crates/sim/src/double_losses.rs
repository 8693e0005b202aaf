//! Histories in which only two edges have some writes, serve phones, and then both lose their disks.
//!
//! That is the one way to lose a safe write, and random faults seldom line up for it.

use anyhow::{Context, Result, ensure};
use driftwood_flow::TallyOp;
use driftwood_protocol::EdgeId;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{
    faults::Fault,
    network::Route,
    phones::Folder,
    record::{Claim, Place, Told},
    schema::{KEYS, relation},
    world::World,
};

impl World {
    /// Starts from a sound cluster, and returns how long the last agreement took.
    pub fn outlast_double_losses(&mut self) -> Result<u64> {
        let faults = std::mem::take(&mut self.mix.faults);
        self.run_for(5000)?;
        for _ in 0..self.rng.random_range(1..=2) {
            self.lose_a_pair()?;
        }
        self.mix.faults = faults;
        self.mix.duration_ms = self.now + self.rng.random_range(1..8000);
        self.act_and_strike();
        self.run_for(self.mix.duration_ms - self.now)?;
        self.heal_and_judge()
    }

    fn lose_a_pair(&mut self) -> Result<()> {
        let (pair, side) = if self.rng.random_bool(0.6) {
            let pair = self.layout.edges().sample(&mut self.rng, 2);
            (pair.clone(), pair)
        } else {
            // Only the third keeper is cut off, so the pair's totals get out, and outlive the updates.
            let ledger = self.layout.ledgers().choose(&mut self.rng).context("no ledger")?;
            let mut pair = self.layout.keepers(ledger).to_vec();
            let third = pair.swap_remove(self.rng.random_range(0..pair.len()));
            (pair, vec![third])
        };
        self.tell_story(format!("FAULT edges {side:?} are cut off, and {pair:?} will be lost"));
        let routes = self.cut_off(&side);
        // No phone has a third copy of this.
        let (tally, key) = (relation("impressions"), self.rng.random_range(0..KEYS));
        let write = self.tally_write((tally, key, TallyOp::Add(10)));
        self.write_at(pair[0], write, false);
        for _ in 0..self.rng.random_range(1..4) {
            self.act_for(1500)?;
            for number in 0..self.phones.len() {
                let visited = pair.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.6));
                visited.map_or(Ok(()), |&edge| self.sync(number, edge))?;
            }
        }
        if self.rng.random_bool(0.3) {
            self.strand_an_update(&pair)?;
        }
        // A backup from now is an old disk that has some of what is about to be lost.
        let backup = self.node(pair[0]).disk.backup();
        self.node(pair[0]).backups.push(backup.clone());
        for &edge in &pair {
            // With a pause, the first may get it all back from the second before that goes too.
            let pause_ms = if self.rng.random_bool(0.7) { 0 } else { 2000 };
            self.act_for(pause_ms)?;
            let fault = if self.rng.random_bool(0.7) { Fault::WipeDisk } else { Fault::OldDisk };
            self.inject(fault, edge, 0, 0)?;
        }
        let healed_after_ms = self.rng.random_range(0..4000);
        self.act_for(healed_after_ms)?;
        self.network.mend(&routes);
        if self.rng.random_bool(0.5) {
            self.act_for(5000)?;
            // The backup turns up, when others may have been told that what it has is lost.
            if self.rng.random_bool(0.3) && self.may_lose_disk(pair[0]) {
                self.tell_story(format!("FAULT edge {} is given its last backup", pair[0]));
                self.replace_disk(pair[0], backup);
                self.act_for(5000)?;
            }
            return Ok(());
        }
        // A total that has outlived its updates hides the next few. Many more would pass it, and
        // leave no trace of that.
        self.heal_and_judge()?;
        self.run_for(2000)?;
        self.count_what_is_called_safe((tally, key), pair[0])
    }

    /// Has a phone leave one update with the `pair` and the next with another edge, and then lose both.
    fn strand_an_update(&mut self, pair: &[EdgeId]) -> Result<()> {
        let other = self.layout.edges().filter(|it| !pair.contains(it)).choose(&mut self.rng);
        let other = other.context("no third edge")?;
        let number = self.rng.random_range(0..self.phones.len());
        let folder = &self.phones[number].folder;
        let backup = Folder { disk: folder.disk.backup(), ..folder.clone() };
        self.phones[number].backups = vec![backup];
        for (edge, wait_ms) in [(pair[0], 1500), (other, 25)] {
            let probe = self.record.next_probe();
            self.write_on_phone(number, probe)?;
            self.sync(number, edge)?;
            self.run_for(wait_ms)?;
        }
        self.inject(Fault::PhoneRestored, other, number, 0)
    }

    /// Adds 1 on each phone, once all agree. The count must rise by those that are called safe, less
    /// what a lost total stood above the books.
    fn count_what_is_called_safe(&mut self, place: Place, edge: EdgeId) -> Result<()> {
        let (add, first) = ((place.0, place.1, TallyOp::Add(1)), self.record.claims.len());
        let count = |world: &Self| anyhow::Ok(world.read_edge(edge)?.levels[&place].up);
        let before = count(self)?.min(self.in_books(place));
        for number in 0..self.phones.len() {
            self.write_on_phone(number, add)?;
        }
        self.heal_and_judge()?;
        self.run_for(2000)?;
        let is_safe = |it: &&Claim| {
            it.told >= Told::Safe && !it.has_other_doubt && !self.record.shares_stamp(it)
        };
        let safe = self.record.claims[first..].iter().filter(is_safe).count() as u64;
        let after = count(self)?;
        ensure!(before + safe <= after, "{safe} safe adds take {place:?} from {before} to {after}");
        if safe > 0 {
            self.note_path("adds_after_a_loss_checked");
        }
        Ok(())
    }

    /// Cuts every route between `side` and the other edges.
    pub fn cut_off(&mut self, side: &[EdgeId]) -> Vec<Route> {
        let routes = self.seats().flat_map(|from| self.seats().map(move |to| (from, to)));
        let routes = routes.filter(|(from, to)| side.contains(from) != side.contains(to));
        let routes = Vec::from_iter(routes);
        self.network.cut(&routes);
        routes
    }
}
