//! The batches that an edge holds whole, for its own ledgers and for others'.
//!
//! Their updates stay on disk. Memory holds about a hundred bytes for each.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    EdgeId, LedgerId, Millis, OpenError, Storage, Updates, WriterId,
    batch::{Batch, BatchId},
    edge::{edits::Enclosure, links::Session},
    ranges::Runs,
    storage::{Space, require},
    stored,
};

/// What a batch weighs beside its size, so that a budget of bytes also bounds their number.
const OVERHEAD_BYTES: usize = 2048;

/// Room for the usual [`Header`].
const HEADER_BYTES: usize = 32;

#[derive(Default)]
pub(in crate::edge::ledger) struct PendingLog {
    held: BTreeMap<BatchId, Held>,
    /// The batches that are on no other edge's disk, in the order they came.
    lone: BTreeMap<u64, Lone>,
    /// How many batches have been lone in this run.
    taken: u64,
    /// How many batches it has held in this run.
    pub arrivals: u64,
    /// The batches that are no longer lone, though the disk says so.
    unsaved_copies: Vec<BatchId>,
    /// For each ledger, the sum of its batches' weights.
    weights_bytes: BTreeMap<LedgerId, usize>,
    /// The batches that [wait](crate::edge::waiting) to be counted.
    waiting: BTreeMap<BatchId, Wait>,
}

#[derive(Default)]
pub(in crate::edge::ledger) struct Wait {
    /// The carrier that has asked for the batch's totals.
    pub inquirer: Option<(EdgeId, Session)>,
    /// A mate that has counted it.
    pub counted_at: Option<EdgeId>,
}

struct Lone {
    id: BatchId,
    /// When to try a stand-in, and how many have been tried.
    try_at: Millis,
    tries: usize,
}

#[derive(Default)]
pub(in crate::edge::ledger) struct Held {
    /// Its key in `lone`.
    place: Option<u64>,
    /// Its record says that it is lone, so another record may say that it has been copied since.
    pub came_lone: bool,
    /// How many batches came before it in this run.
    pub arrival: u64,
    /// For a keeper, the updates whose stamps were new when it came here, or to a mate. Clones write
    /// different updates under the same stamps, so [which came first matters](crate::edge::ledger::loss::twins).
    pub admitted: Runs,
    /// Those of them that are counted from this batch, and not yet folded.
    pub counted: Runs,
    /// The mates that have counted it, in their current sessions. At a retired edge or a former
    /// keeper, the keepers that have it.
    pub counted_by: SmallVec<[EdgeId; 3]>,
    /// The mate that has brought it, for as long as that is left to bring it to the other mate too.
    pub source: Option<EdgeId>,
    /// For a carried batch, the keeper that is being asked about it.
    pub asking: Option<EdgeId>,
    /// For a carried batch, a keeper whose [third copy](crate::edge::ledger::recovery::third_copy) has it.
    pub copied_by: Option<EdgeId>,
    /// How often the answer has been "not yet".
    pub waits: u8,
    /// It has been asked about ahead of the other waiting batches of its ledger.
    pub is_probe: bool,
    /// Whether it encloses edits of tables.
    pub has_edits: bool,
    /// As [`Batch::is_note`].
    pub is_note: bool,
    weight_bytes: usize,
}

impl Held {
    pub fn body_bytes(&self) -> usize {
        self.weight_bytes - OVERHEAD_BYTES
    }
}

/// What is stored in front of a batch's updates.
#[derive(Serialize, Deserialize)]
pub(in crate::edge::ledger) struct Header {
    chain: u32,
    /// [`IS_COPY`], [`IS_LATE`], [`HAS_TURN`] and [`IS_WAITING`].
    flags: u8,
    admitted: Runs,
}

/// The batch came from another edge's disk.
const IS_COPY: u8 = 1;
/// Before storage version 11: some totals follow the updates. They are skipped.
const IS_LATE: u8 = 2;
/// So is a number that follows those.
const HAS_TURN: u8 = 4;
/// The batch is not to be counted yet.
const IS_WAITING: u8 = 8;

struct Record {
    header: Header,
    batch: Batch,
}

impl PendingLog {
    pub fn open(disk: &mut dyn Storage, now: Millis) -> Result<Self, OpenError> {
        let mut pending = Self::default();
        let mut result = Ok(());
        let mut copied = BTreeSet::new();
        disk.scan(&Space::Copied.key(&[]), &mut |key, _| copied.extend(parse_key(key)));
        disk.scan(&Space::Batches.key(&[]), &mut |key, record| {
            // Nothing else decodes the updates of a batch that is only carried.
            let entry = parse_key(key).and_then(|id| decode(id, record));
            match entry.filter(|it| it.batch.updates().is_ok()) {
                Some(Record { header: Header { flags, admitted, .. }, batch }) => {
                    let is_copy = flags & IS_COPY != 0;
                    let is_copy = is_copy || copied.contains(&batch.id);
                    pending.index(&batch, record.len(), admitted, (!is_copy).then_some(now));
                    if copied.contains(&batch.id) {
                        pending.held.entry(batch.id).and_modify(|it| it.came_lone = true);
                    }
                    if flags & IS_WAITING != 0 {
                        pending.begin_wait(batch.id);
                    }
                }
                None => result = Err(OpenError::Damaged("batch")),
            }
        });
        result.map(|()| pending)
    }

    /// Stores a new batch. If it is lone, `stand_in_at` says when to look for a stand-in.
    pub fn insert(
        &mut self,
        batch: &Batch,
        admitted: Runs,
        stand_in_at: Option<Millis>,
        disk: &mut dyn Storage,
    ) {
        self.index(batch, batch.bytes(), admitted, stand_in_at);
        self.store(batch, disk);
    }

    /// Keeps the batch that is inserted next from being counted.
    pub fn begin_wait(&mut self, id: BatchId) {
        self.waiting.insert(id, Wait::default());
    }

    /// Lets a batch be counted. Returns the carrier that has asked for its totals meanwhile.
    pub fn end_wait(&mut self, batch: &Batch, disk: &mut dyn Storage) -> Option<(EdgeId, Session)> {
        let wait = self.waiting.remove(&batch.id)?;
        self.store(batch, disk);
        wait.inquirer
    }

    pub fn wait_mut(&mut self, id: BatchId) -> Option<&mut Wait> {
        self.waiting.get_mut(&id)
    }

    pub fn is_waiting(&self, id: BatchId) -> bool {
        self.waiting.contains_key(&id)
    }

    pub fn waiting(&self, ledger: LedgerId) -> impl Iterator<Item = (&BatchId, &Wait)> {
        self.waiting.range(BatchId::first_of(ledger)..).take_while(move |it| it.0.ledger == ledger)
    }

    /// Stores which of a batch's updates a book has admitted.
    pub fn set_admitted(&mut self, id: BatchId, admitted: Runs, disk: &mut dyn Storage) {
        if let Some(held) = self.held.get_mut(&id).filter(|held| held.admitted != admitted)
            && let Some(batch) = Self::load(id, disk)
        {
            held.admitted = admitted;
            self.store(&batch, disk);
        }
    }

    fn store(&self, batch: &Batch, disk: &mut dyn Storage) {
        let admitted = self.get(batch.id).map(|held| held.admitted.clone()).unwrap_or_default();
        let flags = if self.is_lone(batch.id) { 0 } else { IS_COPY };
        let flags = if self.is_waiting(batch.id) { flags | IS_WAITING } else { flags };
        let header = Header { chain: batch.chain, flags, admitted };
        let mut record =
            stored::encode_with_room(&(header, &batch.body), HEADER_BYTES + batch.bytes());
        record.extend_from_slice(&batch.edits);
        disk.put_owned(&key(batch.id), record);
    }

    fn index(&mut self, batch: &Batch, bytes: usize, admitted: Runs, stand_in_at: Option<Millis>) {
        let (id, has_edits) = (batch.id, Enclosure::has_edits(batch));
        let place = stand_in_at.map(|at| {
            self.lone.insert(self.taken, Lone { id, try_at: at, tries: 0 });
            self.taken += 1;
            self.taken - 1
        });
        let weight_bytes = bytes + OVERHEAD_BYTES;
        *self.weights_bytes.entry(id.ledger).or_default() += weight_bytes;
        let arrival = self.arrivals;
        self.arrivals += 1;
        let came_lone = place.is_some();
        let held = Held {
            place,
            came_lone,
            arrival,
            admitted,
            has_edits,
            is_note: batch.is_note(),
            weight_bytes,
            ..Held::default()
        };
        self.held.insert(id, held);
    }

    /// Reads a batch that the pending log holds. `None` means damage, and that the commit will fail.
    pub fn load(id: BatchId, disk: &mut dyn Storage) -> Option<Batch> {
        let entry = disk.get(&key(id)).and_then(|record| decode(id, &record));
        require(entry, "batch", disk).map(|it| it.batch)
    }

    /// As [`Self::load`], with its updates decoded.
    pub fn load_updates(id: BatchId, disk: &mut dyn Storage) -> Option<(Batch, Updates)> {
        let batch = Self::load(id, disk)?;
        let updates = require(batch.updates().ok(), "batch", disk)?;
        Some((batch, updates))
    }

    /// Lets go of a folded batch. It stays on disk until [`Self::erase`].
    pub fn remove(&mut self, id: BatchId) -> Option<Held> {
        self.confirm_copy(id);
        self.waiting.remove(&id);
        let held = self.held.remove(&id)?;
        *self.weights_bytes.entry(id.ledger).or_default() -= held.weight_bytes;
        Some(held)
    }

    pub fn erase(id: BatchId, disk: &mut dyn Storage) {
        Self::erase_all(&[id], &[id], disk);
    }

    /// Erases the batches `ids`, of which only some [came lone](Held::came_lone).
    pub fn erase_all(ids: &[BatchId], came_lone: &[BatchId], disk: &mut dyn Storage) {
        ids.iter().for_each(|&id| disk.delete(&key(id)));
        came_lone.iter().for_each(|&id| disk.delete(&key_in(Space::Copied, id)));
    }

    pub fn get(&self, id: BatchId) -> Option<&Held> {
        self.held.get(&id)
    }

    pub fn get_mut(&mut self, id: BatchId) -> Option<&mut Held> {
        self.held.get_mut(&id)
    }

    /// `edge` may no longer have what it has said of a batch.
    pub fn forget_answer(&mut self, id: BatchId, edge: EdgeId) {
        self.get_mut(id).into_iter().for_each(|held| held.counted_by.retain(|it| *it != edge));
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    /// About how much room a ledger's batches take.
    pub fn weight_bytes(&self, ledger: LedgerId) -> usize {
        self.weights_bytes.get(&ledger).copied().unwrap_or(0)
    }

    pub fn ids(&self) -> impl Iterator<Item = BatchId> {
        self.held.keys().copied()
    }

    pub fn of_ledger(&self, ledger: LedgerId) -> impl Iterator<Item = BatchId> {
        self.held(ledger).map(|(id, _)| id)
    }

    pub fn held(&self, ledger: LedgerId) -> impl Iterator<Item = (BatchId, &Held)> {
        let held = self.held.range(BatchId::first_of(ledger)..).map(|(&id, held)| (id, held));
        held.take_while(move |(id, _)| id.ledger == ledger)
    }

    /// The ledger's batches from which something is counted and not yet folded, and what that is.
    pub fn counted(&self, ledger: LedgerId) -> impl Iterator<Item = (BatchId, &Runs)> {
        self.held(ledger).map(|(id, it)| (id, &it.counted)).filter(|(_, runs)| !runs.is_empty())
    }

    /// The batches from `first` on, in order of ledger and writer.
    pub fn starting_at(&self, first: BatchId) -> impl Iterator<Item = BatchId> {
        self.held.range(first..).map(|(&id, _)| id)
    }

    /// One writer's batches, by where they start.
    pub fn of_writer(
        &self,
        ledger: LedgerId,
        writer: WriterId,
    ) -> impl DoubleEndedIterator<Item = (BatchId, &Held)> {
        self.held.range(BatchId::all_of(ledger, writer)).map(|(&id, held)| (id, held))
    }

    /// The other batches with updates that have some of the stamps of `id`.
    pub fn overlapping(&self, id: BatchId) -> impl Iterator<Item = (BatchId, &Held)> {
        let at = |after| BatchId { after, ..BatchId::start(id.ledger, id.writer) };
        let near = self.held.range(
            at(id.after.saturating_sub(Updates::COUNT_MAX as u64))..at(id.last.max(id.after)),
        );
        near.map(|(&it, held)| (it, held)).filter(move |&(it, _)| it != id && id.after < it.last)
    }

    /// Notes that another edge has had the batch on disk. That lets its totals go.
    pub fn note_copy(&mut self, id: BatchId) {
        self.unsaved_copies.extend(self.is_lone(id).then_some(id));
        self.confirm_copy(id);
    }

    /// Stores which batches have been copied, so that they are not lone again after a start. Some
    /// have been let go of since, but are still on disk if `awaits_erasure` says so.
    pub fn save_copies(
        &mut self,
        awaits_erasure: impl Fn(BatchId) -> bool,
        disk: &mut dyn Storage,
    ) {
        for id in self.unsaved_copies.drain(..) {
            if self.held.contains_key(&id) || awaits_erasure(id) {
                disk.put(&key_in(Space::Copied, id), &[]);
            }
        }
    }

    fn confirm_copy(&mut self, id: BatchId) {
        if let Some(place) = self.held.get_mut(&id).and_then(|held| held.place.take()) {
            self.lone.remove(&place);
        }
    }

    pub fn is_lone(&self, id: BatchId) -> bool {
        self.held.get(&id).is_some_and(|held| held.place.is_some())
    }

    /// Whether it is lone, and came before so many had been.
    pub fn is_lone_before(&self, id: BatchId, taken: u64) -> bool {
        self.held.get(&id).and_then(|held| held.place).is_some_and(|place| place < taken)
    }

    /// How many batches have been lone in this run.
    pub fn taken(&self) -> u64 {
        self.taken
    }

    /// The batches that are still lone, of those that came while that number was in `taken`.
    pub fn lone_between(&self, taken: Range<u64>) -> impl Iterator<Item = BatchId> {
        self.lone.range(taken).map(|(_, lone)| lone.id)
    }

    /// Puts a lone batch in the place of the first of the lone `parts` that it was merged from.
    pub fn replace(&mut self, parts: &[BatchId], merged: &Batch, disk: &mut dyn Storage) {
        let first = parts.iter().filter_map(|&id| self.get(id)?.place).min();
        let Some((place, lone)) = first.and_then(|it| self.lone.remove_entry(&it)) else { return };
        let is_waiting = parts.iter().any(|&id| self.is_waiting(id));
        let held = Vec::from_iter(parts.iter().filter_map(|&id| self.remove(id)));
        if is_waiting {
            self.begin_wait(merged.id);
        }
        parts.iter().for_each(|&id| Self::erase(id, disk));
        let admitted = held.iter().flat_map(|it| it.admitted.iter()).collect();
        self.index(merged, merged.bytes(), admitted, None);
        self.held.entry(merged.id).and_modify(|it| {
            it.arrival = held.iter().map(|part| part.arrival).min().unwrap_or(0);
            it.came_lone = true;
            (it.place, it.counted) =
                (Some(place), held.iter().flat_map(|it| it.counted.iter()).collect())
        });
        self.lone.insert(place, Lone { id: merged.id, ..lone });
        self.store(merged, disk);
    }

    pub fn lone_count(&self) -> usize {
        self.lone.len()
    }

    /// Those of the oldest and the newest lone batches that are due to try a stand-in, and how many
    /// each has tried. Totals wait for the oldest, and clients for the newest.
    pub fn pressing(&self, each: usize, now: Millis) -> Vec<(BatchId, usize)> {
        let mut lone = self.lone.values();
        let mut pressing: Vec<_> = lone.by_ref().take(each).collect();
        pressing.extend(lone.rev().take(each));
        let due = pressing.into_iter().filter(|it| it.try_at <= now);
        due.map(|it| (it.id, it.tries)).collect()
    }

    pub fn note_stand_in_tried(&mut self, id: BatchId, next_at: Millis) {
        let place = self.get(id).and_then(|held| held.place);
        if let Some(lone) = place.and_then(|place| self.lone.get_mut(&place)) {
            (lone.try_at, lone.tries) = (next_at, lone.tries + 1);
        }
    }

    /// How many batches have been lone, and how many came before the first that still is, and
    /// `is_counted`.
    pub fn progress(&self, is_counted: impl Fn(BatchId) -> bool) -> (u64, u64) {
        let first = self.lone.iter().find(|(_, lone)| is_counted(lone.id));
        (self.taken, first.map_or(self.taken, |(&place, _)| place))
    }
}

impl BatchId {
    /// At or below every id of the ledger's.
    pub(in crate::edge) fn first_of(ledger: LedgerId) -> Self {
        Self::start(ledger, WriterId([0; 16]))
    }

    /// At or below every id of the writer's.
    pub(in crate::edge::ledger) fn start(ledger: LedgerId, writer: WriterId) -> Self {
        Self { ledger, writer, after: 0, last: 0, digest: None }
    }

    /// Every id that the writer may have.
    pub(in crate::edge::ledger) fn all_of(
        ledger: LedgerId,
        writer: WriterId,
    ) -> RangeInclusive<Self> {
        let digest = Some([u8::MAX; 16]);
        Self::start(ledger, writer)..=Self {
            ledger,
            writer,
            after: u64::MAX,
            last: u64::MAX,
            digest,
        }
    }
}

/// The batches of writers on an edge's disk, read without starting an edge on it.
pub(in crate::edge) fn stored_batches(disk: &mut dyn Storage) -> Result<Vec<Batch>, OpenError> {
    let ids = Vec::from_iter(PendingLog::open(disk, 0)?.ids());
    let batches = ids.into_iter().filter_map(|id| PendingLog::load(id, disk));
    Ok(batches.filter(|batch| !batch.is_note()).collect())
}

/// Puts a batch on the disk of an edge that is not running, as a client's that no book has counted.
/// It `waits` if the disk's tables lack its edits. One that is there already stays, unless it encloses something.
pub(in crate::edge) fn store_restored(batch: &Batch, waits: bool, disk: &mut dyn Storage) {
    if disk.get(&key(batch.id)).is_none() || !batch.edits.is_empty() {
        let mut pending = PendingLog::default();
        if waits {
            pending.begin_wait(batch.id);
        }
        pending.insert(batch, Runs::default(), Some(0), disk);
    }
}

fn decode(id: BatchId, record: &[u8]) -> Option<Record> {
    let ((header, body), rest): ((Header, Bytes), _) = stored::decode_front(record).ok()?;
    let (_, rest) = match header.flags & IS_LATE {
        0 => (Bytes::new(), rest),
        _ => stored::decode_front(rest).ok()?,
    };
    let (_, edits) = match header.flags & HAS_TURN {
        0 => (0_u64, rest),
        _ => stored::decode_front(rest).ok()?,
    };
    let batch =
        Batch { edits: Bytes::copy_from_slice(edits), ..Batch::new(id, header.chain, body) };
    Some(Record { header, batch })
}

fn key(id: BatchId) -> Vec<u8> {
    key_in(Space::Batches, id)
}

pub(in crate::edge::ledger) fn key_in(space: Space, id: BatchId) -> Vec<u8> {
    let (after, last) = (id.after.to_be_bytes(), id.last.to_be_bytes());
    let digest = id.digest.as_slice().as_flattened();
    space.key(&[&id.ledger.0.to_be_bytes(), &id.writer.0, &after, &last, digest])
}

pub(crate) fn parse_key(key: &[u8]) -> Option<BatchId> {
    let (ledger, rest) = key.get(1..)?.split_first_chunk()?;
    let (writer, rest) = rest.split_first_chunk()?;
    let (after, rest) = rest.split_first_chunk()?;
    let (last, digest) = rest.split_first_chunk()?;
    Some(BatchId {
        ledger: LedgerId(u16::from_be_bytes(*ledger)),
        writer: WriterId(*writer),
        after: u64::from_be_bytes(*after),
        last: u64::from_be_bytes(*last),
        digest: if digest.is_empty() { None } else { Some(digest.try_into().ok()?) },
    })
}

#[cfg(test)]
mod tests {
    use driftwood_flow::RelationId;
    use driftwood_lattice::Lane;

    use super::*;
    use crate::{Cell, MemoryStorage, Update};

    #[test]
    fn a_batch_that_was_stored_as_late_keeps_its_updates_and_its_edits() {
        let id = (LedgerId(0), WriterId([1; 16]), 0, 1).into();
        let cell = Cell { tally: RelationId(1), lane: Lane::Up, key: 4_i64.into() };
        let body = Updates::pack(&[Update { cell, amount: 1 }]).encode();
        let batch = Batch { edits: Bytes::from_static(b"edits"), ..Batch::new(id, 0, body) };
        for (flags, turn) in
            [(IS_LATE, Bytes::new()), (IS_LATE | HAS_TURN, stored::encode(&300_u64))]
        {
            let header = Header { chain: 0, flags, admitted: Runs::default() };
            let front = stored::encode(&(header, &batch.body));
            let under = stored::encode(&Bytes::from_static(b"a total"));
            let mut disk = MemoryStorage::default();
            disk.put(&key(id), &[front, under, turn, batch.edits.clone()].concat());
            assert_eq!(stored_batches(&mut disk).unwrap(), std::slice::from_ref(&batch));
        }
    }
}
