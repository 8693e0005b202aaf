//! The updates that a keeper has counted, and that do not explain an [orphaned total](super::orphans).
//!
//! A total is published only once its batches are on three disks. So within the guarantee, each of them
//! has a surviving copy that is older than the total. A copy that a keeper takes from a client under an
//! orphaned total is *late*, and so is every copy that is made from that one. Each says so, in
//! [`Batch::under`]. Its updates may be new, or may be the missing ones, sent again. They are
//! *unproven* until some edge shows a copy that is not late for that total.
//!
//! Invariant: an update explains a total at most once, and only through a copy that is not late for it.
//! Cost: nothing without an orphaned total. With one, a record on disk and an id in memory for each
//! late batch, until no total is open.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{held_back::StoredHold, orphans::Place};
use crate::{
    EdgeId, LedgerId, OpenError, Run, Storage, Updates, WriterId,
    batch::{Batch, BatchId},
    edge::{
        ledger::{
            Ledgers, book::Book, book::marks::Marks, book::pending_log::PendingLog,
            book::slice::Slice,
        },
        tree::{Cells, Entries, Node, Tree},
    },
    ranges::Runs,
    storage::{Space, require},
    stored,
};

/// So many of the earliest unproven updates go with a book's folded state, which makes about 6 MB.
const INHERITED_UPDATES_MAX: usize = 500_000;

#[derive(Default)]
pub(in crate::edge::ledger) struct Unproven {
    /// The number of each record on disk, after the id of its batch.
    records: BTreeSet<(BatchId, u64)>,
    next_number: u64,
    /// The copies that have proved some of those updates. A carrier shows its copy to only one keeper.
    proofs: BTreeSet<Proof>,
}

/// Some edge has had a copy of a batch that was late only for the totals in `under`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::edge) struct Proof {
    pub id: BatchId,
    pub under: Bytes,
}

/// An update that does not explain the `total` at a place, nor any lower one.
struct LateUpdate {
    seq: u64,
    place: Place,
    total: u64,
    amount: u64,
}

/// A batch's unproven updates on disk.
#[derive(Serialize, Deserialize)]
enum StoredUnproven {
    /// The pending log still has the batch, with the totals that it is late for.
    Pending(BatchId, Runs),
    Listed(StoredBatch),
}

#[derive(Serialize, Deserialize)]
struct StoredBatch {
    id: BatchId,
    /// A number for each cell, from 1.
    cells: Entries,
    updates: Vec<StoredUpdate>,
}

#[derive(Serialize, Deserialize)]
struct StoredUpdate {
    seq: u64,
    cell: u64,
    node: Node,
    total: u64,
    amount: u64,
}

/// What a keeper must know of the updates that it adopts from a mate, without their batches.
#[derive(Serialize, Deserialize)]
struct Inherited {
    batches: Vec<StoredBatch>,
    holds: Vec<(WriterId, StoredHold)>,
}

const BATCHES: &[u8] = b"ub";
const PROOFS: &[u8] = b"up";

/// `number` is empty for the prefix of them all.
fn key(ledger: LedgerId, tag: &[u8], number: &[u8]) -> Vec<u8> {
    Space::Ledgers.key(&[&ledger.0.to_be_bytes(), tag, number])
}

/// The totals at each node.
pub(super) fn by_node(
    totals: impl IntoIterator<Item = (Place, u64)>,
    cells: &mut Cells,
) -> Vec<(Node, Entries)> {
    let mut nodes = BTreeMap::<_, Vec<_>>::new();
    for ((slot, node), total) in totals {
        nodes.entry(node).or_default().push((slot, total));
    }
    nodes.into_iter().map(|(node, totals)| (node, cells.entries_of(totals))).collect()
}

/// Reads a [`Batch::under`].
fn decode_under(under: &[u8], cells: &mut Cells) -> BTreeMap<Place, u64> {
    let mut totals = BTreeMap::new();
    for (node, entries) in stored::decode::<Vec<(Node, Entries)>>(under).unwrap_or_default() {
        totals.extend(cells.resolve(&entries).map(|(slot, total)| ((slot, node), total)));
    }
    totals
}

impl StoredBatch {
    fn new(id: BatchId, updates: &[LateUpdate], cells: &mut Cells) -> Self {
        let mut numbers = BTreeMap::new();
        let updates =
            updates.iter().map(|&LateUpdate { seq, place: (slot, node), total, amount }| {
                let next = numbers.len() as u64 + 1;
                StoredUpdate {
                    seq,
                    cell: *numbers.entry(slot).or_insert(next),
                    node,
                    total,
                    amount,
                }
            });
        let updates = updates.collect();
        Self { id, cells: cells.entries_of(Vec::from_iter(numbers)), updates }
    }

    fn resolve(&self, cells: &mut Cells) -> Vec<LateUpdate> {
        let slots =
            BTreeMap::from_iter(cells.resolve(&self.cells).map(|(slot, cell)| (cell, slot)));
        let updates = self.updates.iter().filter_map(|it| {
            let place = (*slots.get(&it.cell)?, it.node);
            Some(LateUpdate { seq: it.seq, place, total: it.total, amount: it.amount })
        });
        updates.collect()
    }
}

impl StoredUnproven {
    fn id(&self) -> BatchId {
        let (Self::Pending(id, _) | Self::Listed(StoredBatch { id, .. })) = self;
        *id
    }

    fn resolve(&self, cells: &mut Cells, disk: &mut dyn Storage) -> Vec<LateUpdate> {
        let (id, runs) = match self {
            Self::Pending(id, runs) => (*id, runs),
            Self::Listed(batch) => return batch.resolve(cells),
        };
        // A book that was given up for a while has let go of its batches, as a carrier does.
        let Some((batch, updates)) = PendingLog::find(id, disk) else { return Vec::new() };
        let Some(slots) = cells.slots(updates.cells()) else { return Vec::new() };
        let (totals, mut late) = (decode_under(&batch.under, cells), Vec::new());
        for Run { after: mut seq, last } in runs.iter().filter(|&run| id.run().covers(run)) {
            updates.each((seq - id.after) as usize..(last - id.after) as usize, |cell, amount| {
                seq += 1;
                let at_slot = totals.range((slots[cell], LedgerId(0).into())..);
                for (&place, &total) in at_slot.take_while(|(place, _)| place.0 == slots[cell]) {
                    late.push(LateUpdate { seq, place, total, amount });
                }
            });
        }
        late
    }
}

impl Unproven {
    /// Gives the number for a new record.
    fn add(&mut self, id: BatchId) -> u64 {
        self.records.insert((id, self.next_number));
        self.next_number += 1;
        self.next_number - 1
    }
}

impl Book {
    /// Must follow the loading of the orphaned totals.
    pub(super) fn load_unproven(
        &mut self,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) -> Result<(), OpenError> {
        let mut records = Vec::new();
        disk.scan(&key(self.id, BATCHES, &[]), &mut |key, record| {
            let id = stored::decode(record).ok().map(|it: StoredUnproven| it.id());
            records.push(id.zip(key.last_chunk().copied().map(u64::from_be_bytes)));
        });
        for record in records {
            let (id, number) = record.ok_or(OpenError::Damaged("unproven updates"))?;
            self.unproven.records.insert((id, number));
            self.unproven.next_number = number.saturating_add(1);
            for update in self.read_unproven(number, cells, disk) {
                self.orphans.add_unproven(update.place, update.total, update.amount);
            }
        }
        let mut result = Ok(());
        disk.scan(&key(self.id, PROOFS, &[]), &mut |_, record| match stored::decode(record) {
            Ok(proof) => _ = self.unproven.proofs.insert(proof),
            Err(_) => result = Err(OpenError::Damaged("unproven updates")),
        });
        result
    }

    fn read_unproven(
        &self,
        number: u64,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) -> Vec<LateUpdate> {
        let record = disk.get(&key(self.id, BATCHES, &number.to_be_bytes()));
        let record = record.and_then(|it| stored::decode::<StoredUnproven>(&it).ok());
        require(record, "unproven updates", disk).map_or(Vec::new(), |it| it.resolve(cells, disk))
    }

    fn write_unproven(
        &mut self,
        (id, number): (BatchId, u64),
        late: &[LateUpdate],
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) {
        let key = key(self.id, BATCHES, &number.to_be_bytes());
        if late.is_empty() {
            self.unproven.records.remove(&(id, number));
            return disk.delete(&key);
        }
        disk.put(&key, &stored::encode(&StoredUnproven::Listed(StoredBatch::new(id, late, cells))));
    }

    /// Must come before batches leave the pending log. Copies what is still unproven of them.
    pub(in crate::edge::ledger) fn keep_unproven(
        &mut self,
        ids: &[BatchId],
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) {
        let records =
            ids.iter().flat_map(|&id| self.unproven.records.range((id, 0)..=(id, u64::MAX)));
        for (id, number) in Vec::from_iter(records.copied()) {
            let mut late = self.read_unproven(number, cells, disk);
            late.retain(|it| self.orphans.has_unproven(it.place, it.total));
            self.write_unproven((id, number), &late, cells, disk);
        }
    }

    /// No orphaned total is open any more.
    pub(super) fn forget_unproven(&mut self, disk: &mut dyn Storage) {
        if std::mem::take(&mut self.unproven).next_number > 0 {
            [BATCHES, PROOFS].iter().for_each(|tag| disk.delete_prefix(&key(self.id, tag, &[])));
        }
    }

    /// Hears the totals that a batch is late for. It must come before the batch is counted, or the
    /// count might pass them unnoticed.
    pub(in crate::edge::ledger) fn hear_under(&mut self, batch: &Batch, tree: &mut Tree) {
        if !batch.under.is_empty() {
            self.hear_orphans(decode_under(&batch.under, &mut tree.cells).into_iter(), tree);
        }
    }

    /// Lists what it has just counted of a batch, if that is late.
    pub(super) fn note_unproven(
        &mut self,
        batch: &Batch,
        slice: &Slice,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) {
        if batch.under.is_empty() {
            return;
        }
        let amounts = BTreeMap::from_iter(slice.slots.iter().zip(slice.amounts()));
        let mut is_unproven = false;
        for (place, total) in decode_under(&batch.under, cells) {
            let amount = amounts.get(&place.0).copied().unwrap_or(0);
            if amount > 0 && self.orphans.is_undecided(place, total) {
                self.orphans.add_unproven(place, total, amount);
                is_unproven = true;
            }
        }
        if is_unproven {
            let number = self.unproven.add(batch.id).to_be_bytes();
            let record = StoredUnproven::Pending(batch.id, slice.whole.clone());
            disk.put(&key(self.id, BATCHES, &number), &stored::encode(&record));
        }
    }

    pub(super) fn proofs(&self) -> Vec<Proof> {
        self.unproven.proofs.iter().cloned().collect()
    }

    /// Takes off the list what another edge's copy proves.
    pub(in crate::edge::ledger) fn prove(
        &mut self,
        id: BatchId,
        under: &Bytes,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) {
        // A phone that sends its writes again may cut other batches from them.
        let at = |after| (BatchId { after, ..BatchId::start(id.ledger, id.writer) }, 0);
        let first = at(id.after.saturating_sub(Updates::COUNT_MAX as u64));
        let near = self.unproven.records.range(first..at(id.last.max(id.after)));
        let overlapping = Vec::from_iter(near.filter(|(it, _)| id.after < it.last).copied());
        if overlapping.is_empty() {
            return;
        }
        let late_for = decode_under(under, cells);
        for (listed, number) in overlapping {
            let updates = self.read_unproven(number, cells, disk);
            let (proved, mut rest): (Vec<_>, Vec<_>) = updates.into_iter().partition(|it| {
                let is_late = late_for.get(&it.place).is_some_and(|&total| it.total <= total);
                id.after < it.seq && it.seq <= id.last && !is_late
            });
            if proved.is_empty() {
                continue;
            }
            for update in proved {
                self.orphans.remove_unproven(update.place, update.total, update.amount);
                // This copy may be late too, for a lower total.
                if let Some(&total) = late_for.get(&update.place) {
                    self.orphans.add_unproven(update.place, total, update.amount);
                    rest.push(LateUpdate { total, ..update });
                }
            }
            self.write_unproven((listed, number), &rest, cells, disk);
            let proof = Proof { id, under: under.clone() };
            let (number, record) = (self.unproven.proofs.len() as u64, stored::encode(&proof));
            if self.unproven.proofs.insert(proof) {
                disk.put(&key(self.id, PROOFS, &number.to_be_bytes()), &record);
            }
        }
    }

    /// What must go with its folded state, whose `marks` a mate may lack. Empty if no total is open.
    pub(in crate::edge::ledger) fn unproven_within(
        &self,
        marks: &Marks,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) -> Bytes {
        let (mut batches, mut updates, mut writers) = (Vec::new(), 0, BTreeSet::new());
        let is_sent = |id: BatchId| marks.lacking(id.writer, &id.run().into()) != id.run().into();
        let mut sent = Vec::from_iter(self.unproven.records.iter().filter(|it| is_sent(it.0)));
        sent.sort_by_key(|(_, number)| number);
        for &(id, number) in sent {
            let mut late = self.read_unproven(number, cells, disk);
            late.retain(|it| self.orphans.has_unproven(it.place, it.total));
            if !late.is_empty() {
                updates += late.len();
                batches.push(StoredBatch::new(id, &late, cells));
                writers.insert(id.writer);
            }
            if updates > INHERITED_UPDATES_MAX {
                break;
            }
        }
        if batches.is_empty() {
            return Bytes::new();
        }
        let holds = writers.into_iter().filter_map(|it| Some((it, self.held_back.of(it, cells)?)));
        stored::encode(&Inherited { batches, holds: holds.collect() })
    }

    /// Takes that in. It must come just before the book adopts the `marks`.
    pub(in crate::edge::ledger) fn inherit_unproven(
        &mut self,
        inherited: &[u8],
        marks: &Marks,
        tree: &mut Tree,
        disk: &mut dyn Storage,
    ) {
        let Ok(Inherited { batches, holds }) = stored::decode(inherited) else { return };
        for batch in batches {
            let (id, mut late) = (batch.id, batch.resolve(&mut tree.cells));
            late.retain(|it| {
                let stamp = Run { after: it.seq.saturating_sub(1), last: it.seq };
                marks.covers(id.writer, stamp) && !self.has_counted(id.writer, stamp, disk)
            });
            self.hear_orphans(late.iter().map(|it| (it.place, it.total)), tree);
            late.retain(|it| self.orphans.is_undecided(it.place, it.total));
            late.iter().for_each(|it| self.orphans.add_unproven(it.place, it.total, it.amount));
            let number = self.unproven.add(id);
            self.write_unproven((id, number), &late, &mut tree.cells, disk);
        }
        for (writer, hold) in holds {
            self.inherit_hold(writer, &hold, &mut tree.cells);
        }
    }
}

impl Ledgers {
    /// The [`Batch::under`] for updates of a ledger that a client has only just brought.
    pub(in crate::edge::ledger) fn late_for(
        &mut self,
        ledger: LedgerId,
        updates: &Updates,
        tree: &mut Tree,
    ) -> Bytes {
        let Some(book) = self.books.get_mut(&ledger) else { return Bytes::new() };
        book.notice_orphans(tree);
        if book.orphans.is_empty() {
            return Bytes::new();
        }
        let slots = tree.cells.slots(updates.cells()).unwrap_or_default();
        let totals = slots.iter().flat_map(|&slot| book.unexplained_at(slot, tree));
        let totals = by_node(Vec::from_iter(totals), &mut tree.cells);
        if totals.is_empty() { Bytes::new() } else { stored::encode(&totals) }
    }

    /// The proofs that it has for the ledgers which `mate` keeps too.
    pub fn proofs_for(&self, mate: EdgeId) -> Vec<Proof> {
        self.books.values().filter(|it| it.mates.contains(&mate)).flat_map(Book::proofs).collect()
    }

    pub fn hear_proofs(&mut self, proofs: &[Proof], cells: &mut Cells, disk: &mut dyn Storage) {
        for Proof { id, under } in proofs {
            self.books.entry(id.ledger).and_modify(|book| book.prove(*id, under, cells, disk));
        }
    }

    /// An edge has named a batch that it holds. A carrier does so only if its copy is not late.
    pub(in crate::edge::ledger) fn note_named_by(
        &mut self,
        edge: EdgeId,
        id: BatchId,
        cells: &mut Cells,
        disk: &mut dyn Storage,
    ) {
        if let Some(book) = self.books.get_mut(&id.ledger).filter(|it| !it.mates.contains(&edge)) {
            book.prove(id, &Bytes::new(), cells, disk);
        }
    }
}
