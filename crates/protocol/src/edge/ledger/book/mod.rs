//! One keeper's copy of one ledger: the [marks](marks) of each writer, and a total for each cell.
//!
//! It is a grow-only set of writes, compressed. Any batch counts as soon as it comes, but for the
//! stamps that the book has already. Invariant: the *folded* totals are exactly the writes within the
//! folded marks, and every other update within the *applied* marks is counted from a batch of the
//! pending log. Only the folded part is checkpointed; the rest is counted again on a start.
//! Where a stamp has had several bodies, see [`twins`](crate::edge::ledger::loss::twins).

pub(super) mod inventory;
pub(super) mod marks;
pub(super) mod pending_log;
pub(super) mod slice;
pub(super) mod totals;
mod waiting;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{
    loss::comparison::Comparison,
    loss::doubts::DoubtRecord,
    loss::sealing::Seal,
    loss::summary::Summary,
    loss::summary_log::Sending,
    recovery::adoption::Closing,
    recovery::late_copy::RecoveryLog,
    recovery::pact::Talks,
    recovery::third_copy::{DURABLE, ThirdCopy},
    spooling::spool_folded,
    state::{Keeper, Past, StoredState},
    visibility::showing::Unshown,
    visibility::withheld::Withheld,
};
use crate::{
    EdgeId, LedgerId, Mark, Millis, OpenError, Run, Span, Standing, Storage, Updates, WriterId,
    batch::{Batch, BatchId},
    edge::{
        Io,
        spool::Refill,
        tree::{Cells, ClosedSlots, Entries, Slot, Tree, Vector},
    },
    ranges::Runs,
    storage::Space,
    stored,
};
use marks::Marks;
use pending_log::{Held, PendingLog};
use slice::{RecentSlices, Slice};
use totals::Totals;

/// The longest that folded batches stay on disk.
pub(super) const CHECKPOINT_MS: u64 = 5000;

/// The tags of a sealed book's records. Each writer's count of doubts follows the last.
const ADDED: &[u8] = b"+";
const LOST_TOTALS: &[u8] = b"!";
const PROVISIONAL: &[u8] = b"?";
const DOUBTS: &[u8] = b"d";
/// Any book has this record while it [may be old](Keeper::may_be_old).
const OLD: &[u8] = b"o";

/// Only this file changes the marks and the folded totals. Each public field is the state of one module
/// beside it, or is read by all.
#[derive(Default)]
pub(super) struct Book {
    pub id: LedgerId,
    pub mates: Vec<EdgeId>,
    pub keeper: Keeper,
    /// How much of what it folds while a mate is behind it keeps as batches too.
    pub retained_bytes: usize,
    /// It has yet to [readmit](super::Ledgers::readmit) what a lost disk may have admitted.
    pub must_readmit: bool,
    pub talks: Talks,
    pub third_copy: ThirdCopy,
    pub recovery_log: Option<RecoveryLog>,
    folded_marks: Marks,
    folded_totals: Totals,
    /// If the ledger is sealed. The applied totals then include an old summary's, and the folded do not.
    pub seal: Option<Arc<Seal>>,
    /// Among the folded updates of a sealed book.
    pub doubts: DoubtRecord,

    /// For a sealed book: the greatest total of each cell that it has found to have outlived its writes.
    pub lost_totals: Vector<u64>,
    pub sending: Sending,
    /// Some updates of its ledger's summary that it has not counted, when it last looked.
    pub lacked: Option<(WriterId, Run)>,
    /// Moves on whenever the folded part changes.
    generation: u64,
    /// The folded spans that some awaited mate is known not to have folded.
    pub ahead: Marks,
    pub closing: BTreeMap<EdgeId, Closing>,
    /// Only the spans with some update that is not folded. They include the folded spans that they touch.
    applied_marks: Marks,
    /// Of the updates within the applied marks, but for those that are `withheld`.
    pub applied_totals: Totals,
    pub withheld: Withheld,
    pub unshown: Unshown,
    pub comparison: Comparison,
    pub refill: Refill,
    pub recent: RecentSlices,
    /// Batches with nothing more to fold, which stay until others that they overlap are folded.
    lingering: BTreeSet<BatchId>,
    unsaved: Unsaved,
}

/// A book on disk, but for its marks.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredBook {
    state: StoredState,
    /// Those of a sealed book are its doubts. What it has counted is under [`ADDED`].
    totals: Entries,
}

/// The key of a [`StoredBook`] if `tag` is empty, and else of a record that is erased with it.
pub(super) fn book_key(ledger: LedgerId, tag: &[u8]) -> Vec<u8> {
    Space::Ledgers.key(&[&ledger.0.to_be_bytes(), tag])
}

/// The totals under a [`book_key`], which are zero if there is no such record.
pub(super) fn load_totals(
    key: &[u8],
    cells: &mut Cells,
    disk: &mut dyn Storage,
) -> Result<Vector<u64>, OpenError> {
    Ok(cells.vector(&stored::load(key, "ledger", disk)?.unwrap_or_default()))
}

/// What has been folded since the last checkpoint.
#[derive(Default)]
struct Unsaved {
    /// The spans that have changed or gone, each by its writer and its start.
    spans: BTreeSet<(WriterId, u64)>,
    batches: Vec<BatchId>,
    /// Those of `batches` that [came lone](pending_log::Held::came_lone).
    came_lone: Vec<BatchId>,
    due: Option<Millis>,
}

impl Book {
    pub fn is_stored(id: LedgerId, disk: &mut dyn Storage) -> bool {
        disk.get(&book_key(id, &[])).is_some()
    }

    /// `None` if `disk` has no book of this ledger.
    pub fn stored_past(id: LedgerId, disk: &mut dyn Storage) -> Result<Option<Past>, OpenError> {
        let book: Option<StoredBook> = stored::load(&book_key(id, &[]), "ledger", disk)?;
        Ok(book.map(|it| it.state.past))
    }

    /// Has the keeper that opens the book on `disk` take it for all that its ledger has folded.
    pub fn store_past_as_found(id: LedgerId, disk: &mut dyn Storage) {
        let book: Option<StoredBook> = stored::read(&book_key(id, &[]), "ledger", disk);
        if let Some(mut book) = book.filter(|it| it.state.past != Past::Sealed) {
            book.state.past = Past::Known;
            disk.put(&book_key(id, &[]), &stored::encode(&book));
        }
    }

    /// Reads the folded part. [`Self::recount`] must follow.
    pub fn open(
        id: LedgerId,
        mates: Vec<EdgeId>,
        retained_bytes: usize,
        cells: &mut Cells,
        io: &mut Io,
    ) -> Result<Self, OpenError> {
        let StoredBook { state, totals } =
            stored::load(&book_key(id, &[]), "ledger", io.disk)?.unwrap_or_default();
        let mut book = Self::new(id, mates, retained_bytes, io);
        let mut totals = cells.vector(&totals);
        if state.past == Past::Sealed {
            let added = load_totals(&book_key(id, ADDED), cells, io.disk)?;
            book.doubts.recorded = std::mem::replace(&mut totals, added);
        }
        (book.folded_marks, *book.folded_totals.settle()) = (Marks::load(id, io.disk)?, totals);
        book.lost_totals = load_totals(&book_key(id, LOST_TOTALS), cells, io.disk)?;
        stored::load_each(&book_key(id, DOUBTS), "ledger", io.disk, |key, record| {
            book.doubts.set(WriterId(*key.last_chunk()?), stored::decode(record).ok()?);
            Some(())
        })?;
        book.third_copy.durable_totals = load_totals(&book_key(id, DURABLE), cells, io.disk)?;
        book.recovery_log = RecoveryLog::open(id, io);
        let is_muted = state.past == Past::Missing && Summary::is_coarse(id, io.disk);
        book.resume(state, io.disk.get(&book_key(id, PROVISIONAL)).is_some(), is_muted);
        book.keeper.may_be_old = io.disk.get(&book_key(id, OLD)).is_some();
        Ok(book)
    }

    pub fn set_may_be_old(&mut self, may_be_old: bool, disk: &mut dyn Storage) {
        match (std::mem::replace(&mut self.keeper.may_be_old, may_be_old), may_be_old) {
            (false, true) => disk.put(&book_key(self.id, OLD), &[]),
            (true, false) => disk.delete(&book_key(self.id, OLD)),
            _ => {}
        }
    }

    /// A book that has counted nothing.
    pub fn new(id: LedgerId, mates: Vec<EdgeId>, retained_bytes: usize, io: &mut Io) -> Self {
        let (talks, refill) = (Talks::new(io), Refill::open(id, io.disk));
        Self {
            id,
            mates,
            retained_bytes,
            talks,
            refill,
            folded_marks: Marks::dense(),
            ..Self::default()
        }
    }

    /// Takes the book off the disk, with the batches that have gone into it.
    pub fn erase(self, disk: &mut dyn Storage) {
        disk.delete_prefix(&book_key(self.id, &[]));
        disk.delete_prefix(&Space::Marks.key(&[&self.id.0.to_be_bytes()]));
        PendingLog::erase_all(&self.unsaved.batches, &self.unsaved.came_lone, disk);
    }

    /// Gives up a provisional folded part, and counts the pending log from the summary on.
    pub fn start_afresh(&mut self, pending: &mut PendingLog, tree: &mut Tree, io: &mut Io) {
        io.note("old_books_given_up");
        io.disk.delete_prefix(&Space::Marks.key(&[&self.id.0.to_be_bytes()]));
        io.disk.delete_prefix(&book_key(self.id, DOUBTS));
        self.folded_marks = Marks::dense();
        (self.folded_totals, self.doubts, self.ahead) = Default::default();
        self.await_mates();
        self.rebuild(pending, tree, io.disk);
    }

    /// Stores a folded part that has been replaced, and counts on from that.
    pub fn rebuild(&mut self, pending: &mut PendingLog, tree: &mut Tree, disk: &mut dyn Storage) {
        self.checkpoint(&mut tree.cells, disk);
        // It may now count less than it has shown, as when a mate has counted a clone's twin.
        tree.save(disk);
        self.recount(pending, tree, disk);
    }

    /// Works out the applied part afresh, from the folded part and the pending log.
    pub fn recount(&mut self, pending: &mut PendingLog, tree: &mut Tree, disk: &mut dyn Storage) {
        (self.applied_marks, self.lingering) = Default::default();
        let mut totals = self.folded_totals.to_vector();
        tree.cells.add(&mut totals, self.seal.iter().flat_map(|seal| seal.beside_book()));
        self.applied_totals = Totals::followed(totals);
        self.sending.restart();
        self.withheld = Withheld::default();
        self.publish_all(tree);
        self.admit_rest(pending, disk);
        for id in Vec::from_iter(pending.of_ledger(self.id)) {
            if let Some((batch, updates)) = PendingLog::load_updates(id, disk) {
                self.count(&batch, &updates, pending, tree, disk);
            }
        }
        self.show_all(tree);
    }

    /// Admits each update in the pending log whose stamp is neither folded nor admitted from any
    /// batch, as when the batch was only carried before.
    fn admit_rest(&self, pending: &mut PendingLog, disk: &mut dyn Storage) {
        // These marks have no use for hashes.
        let bare = |run: Run| {
            let [start, end] = [run.after, run.last].map(|seq| Mark { seq, chain: 0 });
            Span { start, end }
        };
        let held = Vec::from_iter(pending.held(self.id).map(|(id, it)| (id, it.admitted.clone())));
        let admitted =
            held.iter().flat_map(|(id, runs)| runs.iter().map(|it| (id.writer, bare(it))));
        let mut taken = Marks::from_iter(admitted);
        for (id, admitted) in held {
            let unfolded = self.folded_marks.lacking(id.writer, &id.run().into());
            let rest = taken.lacking(id.writer, &unfolded);
            taken.extend(rest.iter().map(|run| (id.writer, bare(run))));
            pending.set_admitted(id, admitted.with(&rest), disk);
            pending.get_mut(id).into_iter().for_each(|held| held.counted = Runs::default());
        }
    }

    /// The totals of all the updates within the applied marks, safe or not.
    pub fn counted_totals(&self, cells: &Cells) -> Vector<u64> {
        let mut totals = self.applied_totals.to_vector();
        self.withheld.add_to(&mut totals, cells);
        totals
    }

    /// What it has counted of the batches that have a second copy, without the slices that wait.
    #[inline]
    pub fn safe_at_least(&self, slot: Slot) -> u64 {
        self.applied_totals.at_least(slot)
    }

    pub fn folded_marks(&self) -> &Marks {
        &self.folded_marks
    }

    pub fn applied_marks(&self) -> &Marks {
        &self.applied_marks
    }

    pub fn folded_totals(&self) -> Vector<u64> {
        self.folded_totals.to_vector()
    }

    /// For when spans are folded without their batches. [`Self::recount`] must follow.
    pub fn folded_totals_mut(&mut self) -> &mut Vector<u64> {
        self.folded_totals.settle()
    }

    /// Folds `marks` on another's word, without their batches. Its `totals` count them, and all that this book has folded.
    ///
    /// They and this book's totals at the same marks are both sums of distinct updates, so the greater is too.
    pub fn merge_folded(
        &mut self,
        (marks, totals): (&Marks, &Entries),
        pending: &PendingLog,
        cells: &mut Cells,
        io: &mut Io,
    ) {
        // It may have published a body that the other has not counted. A new book's may be a late twin.
        if self.is_publishing() {
            *self.folded_totals.settle() = self.totals_at(marks, pending, cells, io);
        }
        self.folded_totals.settle().raise(cells.resolve(totals));
        self.spool_adopted(marks, pending, cells, io);
        marks.iter().for_each(|(writer, span)| self.add_folded(writer, span));
    }

    /// Starts from the folded part of a book that this edge had given up, and still has on disk.
    pub fn inherit(&mut self, old: Self) {
        (self.folded_marks, self.folded_totals) = (old.folded_marks, old.folded_totals);
    }

    /// Drops all that it has counted of days that have closed.
    pub fn forget(&mut self, closed: &ClosedSlots) {
        closed.clear(self.folded_totals.settle());
        closed.clear(self.applied_totals.settle());
        closed.clear(&mut self.doubts.recorded);
        closed.clear(&mut self.lost_totals);
        self.third_copy.forget(closed);
        self.recent = RecentSlices::default();
        self.withheld.forget(closed);
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Mates' answers that are on their way no longer count.
    pub fn void_answers(&mut self) {
        self.generation += 1;
    }

    /// The writer's last run that starts below `place`, of those that nobody need hold any longer.
    pub fn folded_below(&self, writer: WriterId, place: u64) -> Run {
        if self.is_provisional() {
            Run::default()
        } else {
            self.folded_marks.below(writer, place).run()
        }
    }

    /// Whether nobody need hold these updates any longer.
    pub fn has_folded(&self, writer: WriterId, run: Run) -> bool {
        self.folded_below(writer, run.last).covers(run)
    }

    /// The writer's last span that starts below `place`, of all that are counted.
    pub fn applied_below(&self, writer: WriterId, place: u64) -> Span {
        let [folded, applied] =
            [&self.folded_marks, &self.applied_marks].map(|marks| marks.below(writer, place));
        if folded.end.seq <= applied.end.seq { applied } else { folded }
    }

    pub fn has_counted(&self, writer: WriterId, run: Run) -> bool {
        self.applied_marks.covers(writer, run) || self.folded_marks.covers(writer, run)
    }

    /// The part of `runs` whose stamps it has not folded.
    pub fn unfolded(&self, writer: WriterId, runs: &Runs) -> Runs {
        self.folded_marks.lacking(writer, runs)
    }

    /// The part of `runs` whose stamps it has not counted.
    pub fn lacking(&self, writer: WriterId, runs: &Runs) -> Runs {
        self.applied_marks.lacking(writer, &self.unfolded(writer, runs))
    }

    /// How many spans are counted that do not start their writer's sequence.
    pub fn gaps(&self) -> usize {
        let is_folded =
            |&(writer, span): &(_, Span)| !self.applied_marks.covers(writer, span.run());
        self.folded_marks.later().filter(is_folded).chain(self.applied_marks.later()).count()
    }

    /// How far the writer's updates are [noted](crate::edge::ledger::loss::notes) to be in doubt.
    pub fn skipped(&self, writer: WriterId) -> u64 {
        self.applied_below(writer.of_notes(), u64::MAX).end.seq
    }

    /// How the writer of a batch stands there. While a mate is behind, a writer is the third copy of
    /// its last `retained` updates.
    pub fn standing(&self, id: BatchId, forked: bool, retained: u64) -> Standing {
        let (writer, mut folded) = (id.writer, self.folded_below(id.writer, id.last));
        let kept = if self.behind().is_empty() { 0 } else { retained };
        folded.last = folded.last.saturating_sub(kept);
        let summarized = self.summarized_mark(writer);
        let (applied, skipped) = (self.applied_below(writer, id.last), self.skipped(writer));
        Standing { applied, folded, forked, skipped, summarized }
    }

    /// Whether a batch disagrees with what is counted, at the ends of the spans that it meets.
    pub fn contradicts(&self, batch: &Batch, updates: &Updates) -> bool {
        let (id, mark) = (batch.id, updates.marks(batch.base()));
        let spans =
            [&self.applied_marks, &self.folded_marks].map(|it| it.touching(id.writer, id.run()));
        let mut ends = spans.into_iter().flatten().flat_map(|span| [span.start, span.end]);
        !batch.is_note()
            && ends.any(|end| {
                (id.after..=id.last).contains(&end.seq)
                    && end.contradicts(mark((end.seq - id.after) as usize))
            })
    }

    /// Counts what is admitted of a batch in the pending log, and not counted yet. Says whether there was any.
    pub fn count(
        &mut self,
        batch: &Batch,
        updates: &Updates,
        pending: &mut PendingLog,
        tree: &mut Tree,
        disk: &mut dyn Storage,
    ) -> bool {
        let id = batch.id;
        if pending.is_waiting(id) {
            return false;
        }
        let fresh =
            pending.get(id).map(|held| self.lacking(id.writer, &held.admitted)).unwrap_or_default();
        let runs = fresh.with(&self.uncounted_twins((id, updates), &fresh, pending, disk));
        let Some(held) = pending.get_mut(id).filter(|_| !runs.is_empty()) else { return false };
        held.counted = held.counted.with(&runs);
        let (seal, cells) = (self.seal.as_deref(), &mut tree.cells);
        let slice = Arc::new(Slice::cut(batch, updates, &runs, seal, cells));
        let is_all = slice.whole == id.run().into();
        if self.withheld.is_full() {
            self.show_all(tree);
        }
        match pending.is_lone(id) {
            true => self.withheld.add(id, slice.clone()),
            false => self.applied_totals.add(slice.clone()),
        }
        self.unshown.note(id, is_all);
        for &span in &slice.spans {
            for folded in self.folded_marks.touching(id.writer, span.run()) {
                if !self.applied_marks.covers(id.writer, folded.run()) {
                    self.applied_marks.insert(id.writer, folded);
                }
            }
            self.applied_marks.insert(id.writer, span);
        }
        self.recent.keep(id, slice);
        self.sending.note_counted(id.writer);
        true
    }

    /// Folds a batch if every mate has counted it, or the partner in a [pact](crate::edge::ledger::recovery::pact). Returns
    /// the batches that the pending log no longer needs.
    pub fn fold(
        &mut self,
        id: BatchId,
        pending: &mut PendingLog,
        cells: &mut Cells,
        io: &mut Io,
    ) -> Vec<BatchId> {
        let may_fold = self.has_past() && self.is_settled() && !self.must_readmit;
        let partner = self.sole_witness();
        let is_agreed = |held: &Held| {
            held.counted_by.len() == self.mates.len()
                || partner.is_some_and(|partner| held.counted_by.contains(&partner))
        };
        if !may_fold || pending.get(id).is_none_or(|it| !it.counted.is_empty() && !is_agreed(it)) {
            return Vec::new();
        }
        let group = pending.with_twins(id);
        let is_agreed = group.iter().filter_map(|&id| pending.get(id)).all(is_agreed);
        let mut folded = Vec::new();
        for id in group {
            if let Some(held) =
                pending.get_mut(id).filter(|held| is_agreed || held.counted.is_empty())
            {
                let slice = self.fold_counted(id, &std::mem::take(&mut held.counted), cells, io);
                folded.extend(slice.filter(|_| cells.has_exports()).map(|slice| (id, slice)));
                self.lingering.insert(id);
            }
        }
        spool_folded(&folded, io.disk);
        let is_spent = |it: &BatchId| self.folded_marks.covers(it.writer, it.run());
        let spent = self.lingering.extract_if(BatchId::all_of(self.id, id.writer), is_spent);
        let spent = Vec::from_iter(spent.filter_map(|id| {
            self.unsaved.came_lone.extend(pending.remove(id)?.came_lone.then_some(id));
            Some(id)
        }));
        if !spent.is_empty() {
            self.unsaved.due.get_or_insert(io.now + CHECKPOINT_MS);
        }
        self.unsaved.batches.extend(&spent);
        spent
    }

    fn fold_counted(
        &mut self,
        id: BatchId,
        runs: &Runs,
        cells: &mut Cells,
        io: &mut Io,
    ) -> Option<Arc<Slice>> {
        if runs.is_empty() {
            return None;
        }
        let load = || Slice::load(id, runs, self.seal.as_deref(), cells, io.disk).map(Arc::new);
        let slice = self.recent.take(id, runs).or_else(load)?;
        slice.spans.iter().for_each(|&span| self.add_folded(id.writer, span));
        self.doubts.add(id.writer, &slice);
        if slice.is_note() {
            self.plan_comparison();
        }
        self.folded_totals.add(slice.clone());
        if let Some(mate) = self.left_out() {
            io.note("batches_folded_at_two");
            self.leave_behind([mate]);
        }
        Some(slice)
    }

    pub fn add_folded(&mut self, writer: WriterId, span: Span) {
        let absorbed = self.folded_marks.touching(writer, span.run());
        self.unsaved.spans.extend(absorbed.map(|it| (writer, it.start.seq)));
        let joined = self.folded_marks.insert(writer, span);
        self.unsaved.spans.insert((writer, joined.start.seq));
        self.applied_marks.remove_within(writer, joined.run());
        self.generation += 1;
    }

    /// Some lone batches have been [merged](crate::edge::ledger::replication::merging) into one.
    pub fn note_merged(&mut self, parts: &[BatchId], merged: BatchId) {
        self.withheld.note_merged(parts, merged);
        parts.iter().for_each(|part| _ = self.lingering.remove(part));
    }

    /// Whether a batch that came lone has been folded, and is still on disk.
    pub fn awaits_erasure(&self, id: BatchId) -> bool {
        self.unsaved.came_lone.iter().rev().any(|&it| it == id)
    }

    pub fn has_unsaved(&self) -> bool {
        self.unsaved.due.is_some()
    }

    pub fn plan_checkpoint(&mut self, at: Millis) {
        self.unsaved.due = Some(at);
    }

    pub fn is_checkpoint_due(&self, io: &Io) -> bool {
        self.unsaved.due.is_some_and(|due| due <= io.now || io.disk.is_compacting())
            || self.unsaved.batches.len() >= 500
    }

    /// Writes the folded part, and erases the batches that have gone into it.
    pub fn checkpoint(&mut self, cells: &mut Cells, disk: &mut dyn Storage) {
        let totals = self.folded_totals.settle();
        let mut totals = cells.entries(|slot| totals.get(slot));
        if self.is_sealed() {
            disk.put(&book_key(self.id, ADDED), &stored::encode(&totals));
            totals = cells.entries(|slot| self.doubts.recorded.get(slot));
            let lost_totals = cells.entries(|slot| self.lost_totals.get(slot));
            disk.put(&book_key(self.id, LOST_TOTALS), &stored::encode(&lost_totals));
            match self.is_provisional() {
                true => disk.put(&book_key(self.id, PROVISIONAL), &[]),
                false => disk.delete(&book_key(self.id, PROVISIONAL)),
            }
        }
        // A lingering batch is folded in part, and may still be exposed.
        if self.lingering.is_empty() {
            self.save_durable_totals(&totals, disk);
        }
        let record = StoredBook { state: self.stored_state(), totals };
        disk.put(&book_key(self.id, &[]), &stored::encode(&record));
        let Unsaved { spans, batches, came_lone, .. } = std::mem::take(&mut self.unsaved);
        for (writer, after) in spans {
            self.folded_marks.save(self.id, writer, after, disk);
            if self.is_sealed() {
                let key = book_key(self.id, &[DOUBTS, &writer.0].concat());
                match self.doubts.by_writer.get(&writer) {
                    Some(count) => disk.put(&key, &stored::encode(count)),
                    None => disk.delete(&key),
                }
            }
        }
        self.log_folded(&batches, disk);
        PendingLog::erase_all(&batches, &came_lone, disk);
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
            let mut book = StoredBook::default();
            book.state.past = past;
            let record = stored::encode(&book);
            disk.put(&Space::Ledgers.key(&[&ledger.to_be_bytes()]), &record);
            disk.put(&mark_key(ledger), &stored::encode(&old));
        }
        crate::migrate(2, &mut disk).unwrap();
        let mut read = |ledger| {
            let mark: Mark = stored::read(&mark_key(ledger), "mark", &mut disk).unwrap();
            let key = book_key(LedgerId(ledger), &[DOUBTS, &writer.0].concat());
            (mark, stored::load::<u64>(&key, "doubts", &mut disk).unwrap())
        };
        assert_eq!(read(0), (old, None));
        let (mark, doubts) = read(1);
        assert_eq!((mark.seq, doubts), (9, Some(4)));
        assert!(!mark.contradicts(old), "its phone would take itself for a clone");
    }
}
