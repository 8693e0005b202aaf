//! Histories in which every disk is lost, and the cluster is restored from a backup.
//!
//! The backup's snapshots are of different moments. All that was folded before it, and all that a
//! phone still holds, must then count exactly once. So must every later write.

use anyhow::{Context, Result, ensure};
use driftwood_protocol::{EdgeId, MemoryStorage, Salvage, copy_ledger};
use rand::{RngExt, seq::IndexedRandom};

use super::{disk::Disk, record::Claim, world::World};

impl World {
    /// Starts from a sound cluster, and returns how long the last agreement took.
    pub fn outlast_the_cluster(&mut self) -> Result<u64> {
        let faults = std::mem::take(&mut self.mix.faults);
        self.run_for(5000)?;
        let backed_up = self.required_claims()?;
        let mut snapshots = Vec::new();
        for ledger in self.layout.ledgers() {
            let duration_ms = self.rng.random_range(1..2000);
            self.act_for(duration_ms)?;
            let keeper = *self.layout.keepers(ledger).choose(&mut self.rng).context("no keeper")?;
            snapshots.push(self.node(keeper).disk.backup());
        }
        self.act_for(4000)?;

        self.tell_story("FAULT every disk is lost, and the cluster is restored".into());
        self.layout.edges().for_each(|edge| self.kill(edge));
        self.layout.edges().for_each(|edge| self.node(edge).stopped += 1);
        // A restore takes longer than any message or reply is under way.
        self.run_for(12_000)?;
        for edge in self.layout.edges() {
            self.restore_edge(edge, &mut snapshots)?;
        }
        // The verdict would take whatever the restore itself drops for destroyed with the disks.
        for (number, was_on_an_edge) in backed_up {
            let Claim { effect, writer, copies, .. } = &self.record.claims[number];
            let is_kept = !copies.is_destroyed && (!was_on_an_edge || self.is_on_an_edge(number));
            ensure!(
                is_kept,
                "{effect:?} by {writer} is older than the backup, and is not restored"
            );
            self.note_path("restored_writes_checked");
        }
        self.drop_token();

        self.mix.faults = faults;
        self.mix.duration_ms = self.now + 10_000;
        self.act_and_strike();
        self.run_for(10_000)?;
        self.heal_and_judge()
    }

    /// The claims that nothing excuses so far, each with whether an edge has it.
    fn required_claims(&self) -> Result<Vec<(usize, bool)>> {
        let mut required = Vec::new();
        for number in 0..self.record.claims.len() {
            if self.excuse(number)?.is_none() {
                required.push((number, self.is_on_an_edge(number)));
            }
        }
        Ok(required)
    }

    /// There is one of `snapshots` for each ledger. Any further ones are stopped edges' disks, to be merged.
    pub fn restore_edge(&mut self, edge: EdgeId, snapshots: &mut [Disk]) -> Result<()> {
        let mut books = Vec::from_iter(0..self.layout.ledgers().len());
        let first = self.layout.ledgers_of(edge).next().context("it keeps no ledger")?;
        let mut disk = snapshots[usize::from(first.0)].clone();
        let (mut salvage, mut scratch) = (Salvage::default(), MemoryStorage::default());
        snapshots.iter_mut().try_for_each(|snapshot| salvage.add(snapshot, &mut scratch))?;
        salvage.charter.restoration = 1;
        if snapshots.len() > books.len() {
            for (number, snapshot) in snapshots.iter_mut().enumerate() {
                salvage.add_history(number, snapshot)?;
            }
        }
        for ledger in salvage.ledgers_with_history() {
            books[usize::from(ledger.0)] =
                salvage.choose_book(ledger).context("no book has all")?;
        }
        for (ledger, &book) in self.layout.ledgers().zip(&books) {
            salvage.count(ledger, self.mix.tuning, &mut snapshots[book].clone())?;
        }
        salvage.prepare(&mut scratch, &mut disk);
        salvage.add_totals(edge, self.mix.tuning, &mut disk);
        for ledger in self.layout.ledgers_of(edge) {
            copy_ledger(ledger, &mut snapshots[books[usize::from(ledger.0)]], &mut disk);
            salvage.add_batches(ledger, &mut disk);
        }
        self.record.is_restored = true;
        _ = disk.commit();
        self.swap_disk(edge, disk.backup());
        self.node(edge).file.restoration = 1;
        self.node(edge).stopped = 0;
        self.node(edge).safe_edits.clear();
        self.wake(edge, 0);
        Ok(())
    }
}
