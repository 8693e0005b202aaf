//! One keeper's copy of one ledger: a mark for each writer, and a total for each cell.
//!
//! It is a grow-only set of updates, compressed. Invariant: the *folded* totals are exactly the
//! updates up to the folded marks, and every update between those and the *applied* marks is in a
//! batch of the pile. Only the folded part is checkpointed; the rest is counted again on a start.
//! Where a stamp has had several bodies, a total is the [greatest](super::comparison) that a keeper came to.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use driftwood_flow::Combine;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    adoption::Closing,
    comparison::Comparison,
    excesses::Excesses,
    marks::Marks,
    pact::{Pact, Talks},
    past::Past,
    pile::Pile,
    sealing::Seal,
    showing::Unshown,
    slice::{RecentSlices, Slice},
    stranded::Stranded,
    summary::{Sending, Summary},
    totals::Totals,
    withheld::Withheld,
};
use crate::{
    EdgeId, LedgerId, Mark, Millis, OpenError, Standing, Storage, Updates, WriterId,
    batch::{Batch, BatchId},
    edge::{
        Io,
        tree::{Cells, Entries, Slot, Tree, Vector},
    },
    storage::Space,
    stored,
};

/// The longest that folded batches stay on disk.
const CHECKPOINT_MS: u64 = 5000;

pub(super) struct Book {
    pub id: LedgerId,
    pub mates: Vec<EdgeId>,
    /// The mates whose folded state this keeper must cover before it folds anything.
    pub awaited: BTreeSet<EdgeId>,
    /// The mates that have answered, in this run, while in doubt themselves.
    pub doubted: BTreeSet<EdgeId>,
    pub past: Past,
    /// Its past is missing, and it [publishes nothing of its own](super::past).
    pub is_muted: bool,
    pub pact: Pact,
    /// The mates that may lack some of the folded part, because it was folded without them.
    pub behind: BTreeSet<EdgeId>,
    pub talks: Talks,
    pub folded_marks: Marks,
    pub folded_totals: Totals,
    /// If the ledger is sealed. The applied totals then include its summary's, and the folded do not.
    pub seal: Option<Arc<Seal>>,
    /// What a sealed book has folded without counting it.
    pub folded_doubts: Vector<u64>,
    /// How many of each writer's folded updates a sealed book has in doubt, unless that is none.
    pub doubts_by_writer: BTreeMap<WriterId, u64>,
    /// The folded part is from before the seal, and may yet be given up for a mate's.
    pub is_provisional: bool,
    pub sending: Sending,
    /// Moves on whenever the folded part changes.
    pub generation: u64,
    /// Writers whose folded marks here are known to be above some awaited mate's.
    pub ahead: BTreeMap<WriterId, Mark>,
    pub closing: BTreeMap<EdgeId, Closing>,
    /// Only the marks that are above the folded ones.
    pub applied_marks: BTreeMap<WriterId, Mark>,
    /// Of the updates up to the applied marks, but for those that are `withheld`.
    pub applied_totals: Totals,
    pub withheld: Withheld,
    pub stranded: Stranded,
    pub unshown: Unshown,
    pub excesses: Excesses,
    pub comparison: Comparison,
    pub recent: RecentSlices,
    /// Batches that start above their writer's applied mark.
    early: BTreeSet<BatchId>,
    unsaved: Unsaved,
}

/// A book on disk, but for its marks.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Record {
    awaited: BTreeSet<EdgeId>,
    past: Past,
    pact: Pact,
    behind: BTreeSet<EdgeId>,
    /// Those of a sealed book are its doubts. What it has counted is under [`added_key`].
    totals: Entries,
}

fn added_key(ledger: LedgerId) -> Vec<u8> {
    Space::Ledgers.key(&[&ledger.0.to_be_bytes(), b"+"])
}

fn provisional_key(ledger: LedgerId) -> Vec<u8> {
    Space::Ledgers.key(&[&ledger.0.to_be_bytes(), b"?"])
}

/// `writer` is empty for the prefix of them all.
fn doubts_key(ledger: LedgerId, writer: &[u8]) -> Vec<u8> {
    Space::Ledgers.key(&[&ledger.0.to_be_bytes(), b"d", writer])
}

/// Before storage version 4, a sealed book's marks counted their writers' doubts in place of a hash.
pub(crate) fn migrate_sealed_books(disk: &mut dyn Storage) -> Result<(), OpenError> {
    let mut sealed = Vec::new();
    disk.scan(&Space::Ledgers.key(&[]), &mut |key, record| {
        if let &[_, high, low] = key
            && stored::decode(record).is_ok_and(|it: Record| it.past == Past::Sealed)
        {
            sealed.push(LedgerId(u16::from_be_bytes([high, low])));
        }
    });
    for ledger in sealed {
        let prefix = Space::Marks.key(&[&ledger.0.to_be_bytes()]);
        for (writer, Mark { seq, chain: count }) in scan_writers::<Mark, Vec<_>>(&prefix, disk)? {
            let mark = Mark { seq, chain: 0 };
            disk.put(&[&prefix[..], &writer.0].concat(), &stored::encode(&mark));
            if count > 0 {
                disk.put(&doubts_key(ledger, &writer.0), &stored::encode(&u64::from(count)));
            }
        }
    }
    Ok(())
}

/// The records whose keys are `prefix` and a writer.
fn scan_writers<T: DeserializeOwned, All: Default + Extend<(WriterId, T)>>(
    prefix: &[u8],
    disk: &mut dyn Storage,
) -> Result<All, OpenError> {
    let mut all = Some(All::default());
    disk.scan(
        prefix,
        &mut |key, record| match (&mut all, key.last_chunk(), stored::decode(record)) {
            (Some(all), Some(&writer), Ok(value)) => all.extend([(WriterId(writer), value)]),
            _ => all = None,
        },
    );
    all.ok_or(OpenError::Damaged("ledger"))
}

/// What has been folded since the last checkpoint.
#[derive(Default)]
struct Unsaved {
    writers: BTreeSet<WriterId>,
    batches: Vec<BatchId>,
    due: Option<Millis>,
}

impl Book {
    pub fn is_stored(id: LedgerId, disk: &mut dyn Storage) -> bool {
        disk.get(&Space::Ledgers.key(&[&id.0.to_be_bytes()])).is_some()
    }

    /// Reads the folded part. [`Self::recount`] must follow.
    pub fn open(
        id: LedgerId,
        mates: Vec<EdgeId>,
        cells: &mut Cells,
        io: &mut Io,
    ) -> Result<Self, OpenError> {
        let damaged = || OpenError::Damaged("ledger");
        let record = io.disk.get(&Space::Ledgers.key(&[&id.0.to_be_bytes()]));
        let record =
            record.map(|record| stored::decode(&record)).transpose().map_err(|_| damaged())?;
        let Record { mut awaited, past, pact, mut behind, totals } = record.unwrap_or_default();
        // The disk may be a copy of a mate's.
        [&mut awaited, &mut behind]
            .into_iter()
            .for_each(|it| it.retain(|edge| mates.contains(edge)));
        let folded_marks = scan_writers(&Space::Marks.key(&[&id.0.to_be_bytes()]), io.disk)?;
        let (totals, doubts) = if past == Past::Sealed {
            let added = io.disk.get(&added_key(id)).map(|record| stored::decode(&record));
            (added.transpose().map_err(|_| damaged())?.unwrap_or_default(), totals)
        } else {
            (totals, Entries::default())
        };
        let (mut folded_totals, mut folded_doubts) = (Totals::default(), Vector::default());
        cells.resolve(&doubts).for_each(|(slot, n)| *folded_doubts.entry(slot) = n);
        cells.resolve(&totals).for_each(|(slot, n)| *folded_totals.settle().entry(slot) = n);
        Ok(Self {
            awaited,
            past,
            is_muted: past == Past::Missing
                && Summary::load(id, io.disk).is_some_and(|it| it.is_coarse()),
            pact,
            behind,
            folded_marks,
            folded_totals,
            folded_doubts,
            doubts_by_writer: scan_writers(&doubts_key(id, &[]), io.disk)?,
            is_provisional: io.disk.get(&provisional_key(id)).is_some(),
            ..Self::new(id, mates, io)
        })
    }

    /// A book that has counted nothing.
    pub fn new(id: LedgerId, mates: Vec<EdgeId>, io: &mut Io) -> Self {
        Self {
            id,
            mates,
            awaited: BTreeSet::new(),
            doubted: BTreeSet::new(),
            past: Past::Unknown,
            is_muted: false,
            pact: Pact::None,
            behind: BTreeSet::new(),
            talks: Talks::new(io),
            folded_marks: Marks::default(),
            folded_totals: Totals::default(),
            seal: None,
            folded_doubts: Vector::default(),
            doubts_by_writer: BTreeMap::new(),
            is_provisional: false,
            sending: Sending::default(),
            generation: 0,
            ahead: BTreeMap::new(),
            closing: BTreeMap::new(),
            applied_marks: BTreeMap::new(),
            applied_totals: Totals::default(),
            withheld: Withheld::default(),
            stranded: Stranded::default(),
            unshown: Unshown::default(),
            excesses: Excesses::default(),
            comparison: Comparison::default(),
            recent: RecentSlices::default(),
            early: BTreeSet::new(),
            unsaved: Unsaved::default(),
        }
    }

    /// Takes the book off the disk, with the batches that have gone into it.
    pub fn erase(self, disk: &mut dyn Storage) {
        disk.delete_prefix(&Space::Ledgers.key(&[&self.id.0.to_be_bytes()]));
        disk.delete_prefix(&Space::Marks.key(&[&self.id.0.to_be_bytes()]));
        self.unsaved.batches.into_iter().for_each(|id| Pile::erase(id, disk));
    }

    /// Gives up a provisional folded part, and counts the pile from the summary on.
    pub fn start_afresh(&mut self, pile: &mut Pile, tree: &mut Tree, io: &mut Io) {
        io.note("old_books_given_up");
        io.disk.delete_prefix(&Space::Marks.key(&[&self.id.0.to_be_bytes()]));
        io.disk.delete_prefix(&doubts_key(self.id, &[]));
        (self.folded_marks, self.folded_totals, self.doubts_by_writer) = Default::default();
        (self.folded_doubts, self.ahead, self.is_provisional) = Default::default();
        for id in Vec::from_iter(pile.of_ledger(self.id)) {
            pile.note_uncounted(id, io.disk);
        }
        self.await_mates();
        self.checkpoint(&mut tree.cells, io.disk);
        tree.save(io.disk);
        self.recount(pile, tree, io.disk);
    }

    /// Works out the applied part afresh, from the folded part and the pile.
    pub fn recount(&mut self, pile: &mut Pile, tree: &mut Tree, disk: &mut dyn Storage) {
        self.applied_marks.clear();
        let mut totals = self.folded_totals.to_vector();
        for (slot, base) in self.seal.iter().flat_map(|it| it.base.iter()).filter(|it| it.1 > 0) {
            *totals.entry(slot) = tree.cells.combine(slot).apply(totals.get(slot), base);
        }
        self.applied_totals = Totals::followed(totals);
        self.sending.changes += 1;
        self.withheld = Withheld::default();
        self.stranded.clear();
        self.publish_all(tree);
        let counted_from = |id| pile.get(id).and_then(|held| held.counted_from);
        self.early = pile.of_ledger(self.id).filter(|&id| counted_from(id).is_none()).collect();
        let counted = pile.of_ledger(self.id).filter_map(|id| Some((counted_from(id)?, id)));
        for (_, id) in BTreeSet::from_iter(counted) {
            self.count_stored(id, pile, tree, disk);
        }
        for writer in BTreeSet::from_iter(self.early.iter().map(|id| id.writer)) {
            self.apply_early(writer, pile, tree, disk);
        }
        self.sum_stranded(pile, tree, disk);
        self.excesses.note_recounted();
        self.show_all(tree);
    }

    /// The totals of all the updates up to the applied marks, safe or not.
    pub fn counted_totals(&self, cells: &Cells) -> Vector<u64> {
        let mut totals = self.applied_totals.to_vector();
        self.withheld.add_to(&mut totals, cells);
        totals
    }

    /// What it has counted of the batches that have a second copy, without the slices that wait.
    #[inline]
    pub fn safe_at_least(&self, slot: Slot, combine: Combine) -> u64 {
        combine.apply(self.applied_totals.at_least(slot), self.stranded.total(slot))
    }

    pub fn early(&self) -> impl ExactSizeIterator<Item = BatchId> {
        self.early.iter().copied()
    }

    pub fn folded(&self, writer: WriterId) -> Mark {
        self.folded_marks.get(writer)
    }

    pub fn doubts_of(&self, writer: WriterId) -> u64 {
        self.doubts_by_writer.get(&writer).copied().unwrap_or(0)
    }

    /// How many of the writer's updates nobody need hold any longer.
    pub fn folded_for_good(&self, writer: WriterId) -> u64 {
        if self.is_provisional { 0 } else { self.folded(writer).seq }
    }

    pub fn applied(&self, writer: WriterId) -> Mark {
        self.applied_marks.get(&writer).copied().unwrap_or_else(|| self.folded(writer))
    }

    /// While a mate is behind, a writer is the third copy of its last `reserve` updates.
    pub fn standing(&self, writer: WriterId, forked: bool, reserve: u64) -> Standing {
        let kept = if self.behind.is_empty() { 0 } else { reserve };
        let folded = self.folded_for_good(writer).saturating_sub(kept);
        let folded = folded.min(self.excesses.held_back_above(writer).unwrap_or(u64::MAX));
        let skipped = self.applied(writer.of_gaps()).seq;
        let summarized = self.seal.as_ref().and_then(|seal| seal.summarized(writer));
        Standing { applied: self.applied(writer), folded, forked, skipped, summarized }
    }

    /// Counts the part of a batch that is above its writer's mark, now or once the gap below it
    /// closes. Says whether the batch disagrees with what was counted under the same stamps.
    pub fn apply(
        &mut self,
        batch: &Batch,
        updates: &Updates,
        pile: &mut Pile,
        tree: &mut Tree,
        io: &mut Io,
    ) -> bool {
        if batch.id.after > self.applied(batch.id.writer).seq {
            io.note("batches_early");
            self.early.insert(batch.id);
            return false;
        }
        let forked = self.count(batch, updates, pile, tree);
        self.apply_early(batch.id.writer, pile, tree, io.disk);
        forked
    }

    fn count(&mut self, batch: &Batch, updates: &Updates, pile: &Pile, tree: &mut Tree) -> bool {
        let mark = self.applied(batch.id.writer);
        if !(batch.id.after..=batch.id.last).contains(&mark.seq) {
            return false;
        }
        let (seal, cells) = (self.seal.as_deref(), &mut tree.cells);
        let slice = Slice::cut(batch, updates, mark.seq, batch.id.last, seal, cells);
        let forked = slice.start.contradicts(mark) && !batch.is_filler();
        if mark.seq < batch.id.last {
            let slice = Arc::new(slice);
            self.stranded.note_counted(batch.id, batch.is_filler());
            if self.withheld.is_full() {
                self.show_all(tree);
            }
            let follows_withheld = self.withheld.has_writer_of(batch.id);
            match follows_withheld || pile.is_lone(batch.id) {
                true => self.withheld.add(batch.id, slice.clone()),
                false => self.applied_totals.add(slice.clone()),
            }
            self.unshown.note(batch.id, mark.seq == batch.id.after && !follows_withheld);
            self.applied_marks.insert(batch.id.writer, slice.mark_after(mark));
            self.excesses.note_counted(batch.id, &slice);
            self.recent.keep(batch.id, slice);
            self.sending.changes += 1;
        }
        forked
    }

    fn count_stored(
        &mut self,
        id: BatchId,
        pile: &Pile,
        tree: &mut Tree,
        disk: &mut dyn Storage,
    ) -> Option<Batch> {
        let (batch, updates) = Pile::load_updates(id, disk)?;
        self.count(&batch, &updates, pile, tree);
        Some(batch)
    }

    fn apply_early(
        &mut self,
        writer: WriterId,
        pile: &mut Pile,
        tree: &mut Tree,
        disk: &mut dyn Storage,
    ) {
        while let Some(&id) = self.early.range(BatchId::start(self.id, writer)..).next()
            && id.writer == writer
            && id.after <= self.applied(writer).seq
        {
            self.early.remove(&id);
            let from = self.applied(writer).seq;
            if let Some(batch) = self.count_stored(id, pile, tree, disk) {
                pile.note_counted(&batch, from, disk);
            }
        }
    }

    /// Folds, in order, the writer's batches that every mate has counted, or the partner in a
    /// [pact](super::pact). Returns those that the pile no longer needs.
    pub fn fold(
        &mut self,
        writer: WriterId,
        pile: &mut Pile,
        cells: &mut Cells,
        io: &mut Io,
    ) -> Vec<BatchId> {
        let mut spent = Vec::new();
        let partner = self.sole_witness();
        while self.awaited.is_empty() && self.may_fold() && self.talks.pursued.is_empty() {
            let mark = self.folded(writer).seq;
            let next = pile.of_writer(self.id, writer).take_while(|(id, _)| id.after <= mark).find(
                |(id, held)| {
                    let is_next = held.counted_from.is_some_and(|from| from <= mark);
                    let is_counted = held.counted_by.len() == self.mates.len()
                        || partner.is_some_and(|partner| held.counted_by.contains(&partner));
                    id.last <= mark || is_next && is_counted
                },
            );
            let Some((id, _)) = next else { break };
            if mark < id.last {
                let seal = self.seal.as_deref();
                let load = || Slice::load(id, mark, id.last, seal, cells, io.disk).map(Arc::new);
                let Some(slice) = self.recent.take(id, mark).or_else(load) else { break };
                let doubts = self.doubts_of(writer) + u64::from(slice.updates_in_doubt);
                self.set_folded(writer, slice.mark_after(self.folded(writer)), doubts);
                slice.add_doubts_to(&mut self.folded_doubts);
                if slice.is_filler() {
                    self.plan_comparison();
                }
                self.folded_totals.add(slice);
                if let Some(partner) = partner {
                    io.note("batches_folded_at_two");
                    self.leave_behind(self.mates.iter().copied().find(|&mate| mate != partner));
                }
            }
            pile.remove(id);
            spent.push(id);
            self.unsaved.due.get_or_insert(io.now + CHECKPOINT_MS);
        }
        self.unsaved.batches.extend(&spent);
        spent
    }

    /// `doubts` is how many of the updates up to `mark` are in doubt.
    pub fn set_folded(&mut self, writer: WriterId, mark: Mark, doubts: u64) {
        match doubts {
            0 => self.doubts_by_writer.remove(&writer),
            _ => self.doubts_by_writer.insert(writer, doubts),
        };
        self.folded_marks.set(writer, mark);
        self.unsaved.writers.insert(writer);
        self.generation += 1;
        if self.applied(writer).seq <= mark.seq {
            self.applied_marks.remove(&writer);
        }
    }

    /// Whether a batch has been folded, and is still on disk.
    pub fn awaits_erasure(&self, id: BatchId) -> bool {
        self.unsaved.batches.contains(&id)
    }

    pub fn is_checkpoint_due(&self, now: Millis) -> bool {
        self.unsaved.due.is_some_and(|due| due <= now) || self.unsaved.batches.len() >= 500
    }

    /// Writes the folded part, and erases the batches that have gone into it.
    pub fn checkpoint(&mut self, cells: &mut Cells, disk: &mut dyn Storage) {
        let ledger = self.id.0.to_be_bytes();
        let totals = self.folded_totals.settle();
        let mut totals = cells.entries(|slot| totals.get(slot));
        if self.past == Past::Sealed {
            disk.put(&added_key(self.id), &stored::encode(&totals));
            totals = cells.entries(|slot| self.folded_doubts.get(slot));
            match self.is_provisional {
                true => disk.put(&provisional_key(self.id), &[]),
                false => disk.delete(&provisional_key(self.id)),
            }
        }
        let (awaited, behind) = (self.awaited.clone(), self.behind.clone());
        let record = Record { awaited, past: self.past, pact: self.pact, behind, totals };
        disk.put(&Space::Ledgers.key(&[&ledger]), &stored::encode(&record));
        let Unsaved { writers, batches, .. } = std::mem::take(&mut self.unsaved);
        for writer in writers {
            disk.put(
                &Space::Marks.key(&[&ledger, &writer.0]),
                &stored::encode(&self.folded(writer)),
            );
            if self.past == Past::Sealed {
                let key = doubts_key(self.id, &writer.0);
                match self.doubts_by_writer.get(&writer) {
                    Some(count) => disk.put(&key, &stored::encode(count)),
                    None => disk.delete(&key),
                }
            }
        }
        self.update_reserve(&batches, disk);
        batches.into_iter().for_each(|id| Pile::erase(id, disk));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStorage;

    #[test]
    fn only_a_sealed_book_of_version_2_has_its_hashes_taken_for_doubts() {
        let (mut disk, writer) = (MemoryStorage::default(), WriterId([7; 16]));
        let mark_key = |ledger: u16| Space::Marks.key(&[&ledger.to_be_bytes(), &writer.0]);
        let old = Mark { seq: 9, chain: 4 };
        for (ledger, past) in [(0_u16, Past::Known), (1, Past::Sealed)] {
            let record = stored::encode(&Record { past, ..Record::default() });
            disk.put(&Space::Ledgers.key(&[&ledger.to_be_bytes()]), &record);
            disk.put(&mark_key(ledger), &stored::encode(&old));
        }
        crate::migrate(2, &mut disk).unwrap();
        let mut read = |ledger| {
            let marks: Vec<(_, Mark)> = scan_writers(&mark_key(ledger), &mut disk).unwrap();
            let doubts = scan_writers(&doubts_key(LedgerId(ledger), &[]), &mut disk);
            (marks[0].1, doubts.unwrap())
        };
        assert_eq!(read(0), (old, Vec::<(_, u64)>::new()));
        let (mark, doubts) = read(1);
        assert_eq!((mark.seq, doubts), (9, vec![(writer, 4)]));
        assert!(!mark.contradicts(old), "its phone would take itself for a clone");
    }
}
