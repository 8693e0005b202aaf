//! Making a disk for any seat of a cluster, out of snapshots of other edges' disks.
//!
//! The result is an old disk like any other: the edge takes new names, and catches up. Snapshots are
//! of different moments, so it keeps no total that one of them had only heard. Each ledger comes
//! whole from one snapshot, and so is the same at all its keepers. Tables, charters and batches merge.
//!
//! Invariant: if every edge is restored, each disk has exactly the totals that the restored keepers
//! count. With less, an edge would show less than the backup, and with more it would hide later counts.

use std::{cmp::Ordering, collections::BTreeMap, sync::Arc};

use driftwood_lattice::Lattice;

use super::{
    clients::unjudged_batches,
    edits::{Enclosure, MergedTables, batches_of_edits},
    ledger::{Histories, count_stored, retained_batches, store_restored, stored_batches},
    spool::await_take_over,
    tree::{Cells, Entries, Node, Shape, Tree},
    tuning::Tuning,
};
use crate::{
    Charter, EdgeId, LedgerId, OpenError, Stamp, Storage,
    batch::{Batch, BatchId},
    storage::Space,
};

const LEDGER_SPACES: [Space; 6] =
    [Space::Ledgers, Space::Marks, Space::Batches, Space::Copied, Space::Spool, Space::RestoreLog];

/// It has a record on each disk that a restore has made.
pub(super) fn restored_key() -> Vec<u8> {
    Space::Edge.key(&[b"restored"])
}

/// It has a record on a disk that began empty under a file which names a restore, until its edge has caught up.
pub(super) fn unconfirmed_restore_key() -> Vec<u8> {
    Space::Edge.key(&[b"unconfirmed restore"])
}

/// Moves the `stored` charter of a disk whose restore is unconfirmed to the restore of the `given` file.
/// Such a disk has only what clients have saved on it, which any history can take.
///
/// An earlier file may mean that the restore was thrown away, or only be old, so the way back stays open.
/// No undone seat or SQL file may come that way. So the disk follows no earlier file that would change
/// its seats, and returns only in the era in which it left.
pub(super) fn follow_restore_of(
    given: &Charter,
    stored: Charter,
    disk: &mut dyn Storage,
) -> Charter {
    let left_key = |it: &Charter| Space::Edge.key(&[b"left era", &it.era().to_be_bytes()]);
    let (restoration, restores) = (given.restoration, given.restores.clone());
    let moved = Charter { restoration, restores, ..stored.clone() };
    let joined = moved.joined(given);
    let keeps_seats = joined.seating() == moved.seating() && joined.roster == moved.roster;
    match given.restoration.cmp(&stored.restoration) {
        Ordering::Less if keeps_seats => disk.put(&left_key(&stored), &[1]),
        Ordering::Greater if disk.get(&left_key(&moved)).is_some() => {
            disk.delete(&left_key(&moved))
        }
        _ => return stored,
    }
    moved.save(disk);
    moved
}

/// The merge of what the snapshots of a backup hold, apart from what their ledgers have folded.
#[derive(Default)]
pub struct Salvage {
    /// If every edge is restored, give it a `restoration` above any before it. Ledgers then stop
    /// waiting for what was folded after the backup, and devices forget their views.
    pub charter: Charter,
    tables: MergedTables,
    batches: BTreeMap<BatchId, Batch>,
    histories: Histories,
    /// Of the ledgers that have been counted, at each node above them.
    totals: BTreeMap<Node, Entries>,
}

impl Salvage {
    /// Takes in one snapshot. Its tables go to `scratch`, a disk that was empty before the first.
    pub fn add(
        &mut self,
        snapshot: &mut dyn Storage,
        scratch: &mut dyn Storage,
    ) -> Result<(), OpenError> {
        let charter = Charter::load(snapshot)?.ok_or(OpenError::Damaged("charter"))?;
        self.tables.add(&charter.versions.vocabulary(), snapshot, scratch)?;
        self.batches.extend(stored_batches(snapshot)?.into_iter().map(|it| (it.id, it)));
        // An edit may be later than the snapshot of the ledger that has counted its write's adds.
        for batch in batches_of_edits(snapshot)? {
            if !charter.seals.contains(batch.id.ledger) {
                self.batches.entry(batch.id).or_insert(batch);
            }
        }
        self.charter.merge(&charter);
        Ok(())
    }

    /// Notes what a snapshot that has been [added](Self::add) has folded, and calls it `number`. That is
    /// needed only if some are of disks that have gone on apart, as old machines do after a restore.
    pub fn add_history(
        &mut self,
        number: usize,
        snapshot: &mut dyn Storage,
    ) -> Result<(), OpenError> {
        let charter = Charter::load(snapshot)?.ok_or(OpenError::Damaged("charter"))?;
        self.histories.add(number, charter.layout.ledgers(), snapshot)
    }

    /// The ledgers of which those snapshots have folded anything.
    pub fn ledgers_with_history(&self) -> Vec<LedgerId> {
        self.histories.ledgers().collect()
    }

    /// The number of the snapshot from which to copy such a ledger. What that lacks of the others joins
    /// the batches. `None` if some of it was folded and not logged, so that any choice would lose it.
    pub fn choose_book(&mut self, ledger: LedgerId) -> Option<usize> {
        let choice = self.histories.choose(ledger, self.batches.keys().copied())?;
        for batch in choice.lacked {
            self.batches.entry(batch.id).or_insert(batch);
        }
        Some(choice.disk)
    }

    /// Leaves only the merged tables and charter on `disk`, which is a copy of one of the snapshots.
    /// Then [copy](copy_ledger) each ledger that the seat keeps, and commit. No witness may vouch for it.
    pub fn prepare(&self, scratch: &mut dyn Storage, disk: &mut dyn Storage) {
        disk.delete_prefix(&Space::Charter.key(&[]));
        self.charter.save(disk);
        MergedTables::copy(scratch, disk);
        LEDGER_SPACES.into_iter().for_each(|space| disk.delete_prefix(&space.key(&[])));
        Self::erase_own_and_heard(disk);
        disk.put(&restored_key(), &[1]);
    }

    /// Gives a keeper of `ledger`, once that is copied, the batches that only other snapshots hold.
    /// A carrier's may be safe writes that never reached a keeper. Marks keep them from counting twice.
    pub fn add_batches(&self, ledger: LedgerId, disk: &mut dyn Storage) {
        self.histories.install(ledger, disk);
        let batches = self.batches.values().filter(|batch| batch.id.ledger == ledger);
        batches.for_each(|batch| store_restored(batch, !self.tables.have_edits_of(batch), disk));
    }

    /// Has a prepared disk wait for an operator to name the export's destination. No snapshot can tell
    /// whether another has taken over since the backup.
    pub fn hold_export(&self, disk: &mut dyn Storage) {
        await_take_over(self.charter.restoration, disk);
    }

    /// Counts `ledger` as its keepers will, once the charter is final. Call it once for each ledger,
    /// with a `copy` of its snapshot that is of no use afterwards.
    pub fn count(
        &mut self,
        ledger: LedgerId,
        tuning: Tuning,
        copy: &mut dyn Storage,
    ) -> Result<(), OpenError> {
        let charter = &self.charter;
        let &keeper =
            charter.layout.keepers(ledger).first().ok_or(OpenError::Damaged("charter"))?;
        Self::erase_own_and_heard(copy);
        self.add_batches(ledger, copy);
        let mut cells = Cells::new(Arc::new(charter.versions.vocabulary()), 0);
        cells.set_date(charter.date);
        let mut tree = Tree::open(cells, &charter.layout, keeper, tuning, copy)?;
        count_stored(ledger, &charter.seals, &mut tree, copy)?;
        tree.add_ledger_to(ledger, &mut self.totals);
        Ok(())
    }

    /// Gives a prepared disk the totals of the [counted](Self::count) ledgers that `seat` does not keep.
    pub fn add_totals(&self, seat: EdgeId, tuning: Tuning, disk: &mut dyn Storage) {
        for node in Shape::new(&self.charter.layout, tuning.fan_out).siblings(seat) {
            if let Some(entries) = self.totals.get(&node) {
                Tree::store(node, entries, disk);
            }
        }
    }

    /// Takes off a snapshot who its edge was, and what that had heard of other ledgers.
    fn erase_own_and_heard(disk: &mut dyn Storage) {
        for space in
            [Space::Edge, Space::Summaries, Space::Withheld, Space::Overlay, Space::Overlaid]
        {
            disk.delete_prefix(&space.key(&[]));
        }
        Tree::erase(disk);
    }
}

/// The updates on a disk that cannot join its cluster, as far as it still has their batches.
pub struct Stranded {
    /// One for each batch. Each counts once, however often it is committed.
    pub stamps: Vec<Stamp>,
    /// How many batches are left out, since they are of servers' writes that also edited tables.
    pub with_edits: usize,
}

impl Stranded {
    /// Reads them from the `disk` of an edge that is not running.
    pub fn read(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let charter = Charter::load(disk)?.ok_or(OpenError::Damaged("charter"))?;
        let vocabulary = charter.versions.vocabulary();
        let mut batches = [stored_batches(disk)?, unjudged_batches(&vocabulary, disk)?].concat();
        for ledger in charter.layout.ledgers() {
            let folded = retained_batches(ledger, disk);
            // Only a device's is known to be a whole write, since the log keeps no edits.
            batches.extend(folded.into_iter().filter(|batch| batch.id.digest.is_some()));
        }
        // A device's batch has its rows among its updates, and the edge that takes it makes a new edit of them.
        let of_devices = batches.iter_mut().filter(|it| it.id.digest.is_some());
        of_devices.for_each(|batch| batch.edits.clear());
        let (with_edits, batches): (Vec<_>, _) =
            batches.into_iter().partition(Enclosure::has_edits);
        let stamp = |batch: Batch| {
            let updates = batch.updates().ok()?;
            let tallies = updates.cells().groups().iter().map(|it| vocabulary.get(it.tally));
            Some(Stamp {
                declarations: tallies
                    .map(|it| Some(it?.declaration_digest()))
                    .collect::<Option<_>>()?,
                batch: Some(batch.into()),
                // It names no file, so an edge takes it only if it has those declarations.
                ..Stamp::default()
            })
        };
        let stamps = batches.into_iter().map(stamp).collect::<Option<_>>();
        Ok(Self {
            stamps: stamps.ok_or(OpenError::Damaged("batch"))?,
            with_edits: with_edits.len(),
        })
    }
}

/// Copies `ledger` from a snapshot of one of its keepers.
pub fn copy_ledger(ledger: LedgerId, snapshot: &mut dyn Storage, disk: &mut dyn Storage) {
    for space in LEDGER_SPACES {
        snapshot
            .scan(&space.key(&[&ledger.0.to_be_bytes()]), &mut |key, value| disk.put(key, value));
    }
}
