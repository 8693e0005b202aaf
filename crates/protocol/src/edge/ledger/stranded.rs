//! Counting a batch that waits behind a gap which may never close.
//!
//! If both disks of a safe batch are lost, only its device can close the gap, and it may be gone. The gap
//! cannot be [filled](super::gaps), since the device may also be merely offline. So the mark stays
//! where it is, and the batches behind it stay in the pile. The book shows their sum *beside* its totals.
//! Once the mark moves, they leave that sum and are counted like any others.
//!
//! Such a batch is never folded, so keepers cannot [compare](super::comparison) its bodies. A hostile
//! phone must therefore not be able to strand one. It takes a [voucher](crate::Voucher) for the gap, and a
//! roll call that does not close it. A keeper then notes how far the batches reach, as a mark that is
//! copied and recovered like any other.
//!
//! Invariant: the sum is of distinct updates above the applied marks, each with a second copy.
//! Cost: a pass over the early batches each second, and a slice in memory for each that is stranded.

use std::collections::{BTreeMap, BTreeSet};

use super::{Ledgers, book::Book, past::Past, pile::Pile, slice::Slice};
use crate::{
    EdgeId, Millis, Storage, Ticket, WriterId,
    batch::BatchId,
    edge::{
        Io,
        roll_call::RollCall,
        tree::{Slot, Tree, Vector},
        tuning::RETRY_MS,
    },
};

/// Most gaps close sooner, and are not worth a roll call.
const PATIENCE_MS: u64 = 5000;

#[derive(Default)]
pub(super) struct Stranded {
    /// For each batch, its updates that no batch before it has.
    parts: BTreeMap<BatchId, Slice>,
    totals: Vector<u64>,
    /// Some part has been taken out. The tree may then be above what a start would count.
    has_shrunk: bool,
    look_at: Millis,
    search: Option<Search>,
}

/// A roll call for the updates that some writers' batches wait for.
struct Search {
    /// For each writer, from its mark to the end of its early batches.
    runs: Vec<BatchId>,
    begins_at: Millis,
    ticket: Option<Ticket>,
}

impl Stranded {
    #[inline]
    pub fn total(&self, slot: Slot) -> u64 {
        self.totals.get(slot)
    }

    /// Must be told of each batch that the book counts, before that is shown.
    pub fn note_counted(&mut self, id: BatchId, is_filler: bool) {
        for (_, part) in self.parts.extract_if(BatchId::all_of(id.ledger, id.writer), |_, _| true) {
            part.take_from(&mut self.totals);
            self.has_shrunk = true;
        }
        // A filler may be the note.
        if self.has_shrunk || is_filler {
            self.look_at = 0;
        }
    }

    pub fn clear(&mut self) {
        self.has_shrunk |= !self.parts.is_empty();
        (self.parts, self.totals, self.look_at) = Default::default();
    }
}

impl Book {
    fn early_writers(&self) -> BTreeSet<WriterId> {
        self.early().map(|id| id.writer).filter(|_| self.past == Past::Known).collect()
    }

    /// Sums the early batches that a note covers, and says whether those have changed.
    pub(super) fn sum_stranded(
        &mut self,
        pile: &Pile,
        tree: &mut Tree,
        disk: &mut dyn Storage,
    ) -> bool {
        let mut parts = Vec::new();
        for writer in self.early_writers() {
            let (mut seq, end) = (self.applied(writer).seq, self.applied(writer.of_stranded()).seq);
            for (id, _) in pile.of_writer(self.id, writer).take_while(|(id, _)| id.after < end) {
                if seq < id.last && id.last <= end && !pile.is_lone(id) {
                    parts.push((id, id.after.max(std::mem::replace(&mut seq, id.last))));
                }
            }
        }
        let summed = self.stranded.parts.iter().map(|(&id, part)| (id, part.start.seq));
        if summed.eq(parts.iter().copied()) {
            return false;
        }
        (self.stranded.parts, self.stranded.totals) = Default::default();
        for (id, after) in parts {
            if let Some(part) = Slice::load(id, after, id.last, None, &mut tree.cells, disk) {
                part.add_to(&mut self.stranded.totals);
                self.applied_totals.note_changed(&part.slots);
                self.stranded.parts.insert(id, part);
            }
        }
        true
    }

    /// The run from a writer's mark to the end of its early batches, if one of them has a voucher and
    /// no note covers them all. A gap that is claimed will be filled instead.
    fn run_to_note(&self, writer: WriterId, pile: &Pile) -> Option<BatchId> {
        let after = self.applied(writer).seq;
        let early = || pile.of_writer(self.id, writer).filter(|(id, _)| after < id.after);
        let last = early().map(|(id, _)| id.last).max()?;
        let is_due = early().any(|(_, held)| held.is_vouched)
            && !early().any(|(_, held)| held.follows_folded)
            && self.applied(writer.of_stranded()).seq < last;
        is_due.then_some(BatchId { ledger: self.id, writer, after, last })
    }

    /// Whether it is about to sum some early batch. A total may count that one, and is then not lost.
    pub(super) fn awaits_stranding(&self, pile: &Pile) -> bool {
        let is_due = |writer| self.run_to_note(writer, pile).is_some();
        let is_sought = self.stranded.search.is_some();
        self.stranded.look_at == 0 || is_sought && self.early_writers().into_iter().any(is_due)
    }

    /// Moves the search on. Returns the runs whose gaps have outlasted it.
    fn find_stranded(&mut self, pile: &Pile, roll_call: &mut RollCall, io: &Io) -> Vec<BatchId> {
        let mut search = self.stranded.search.take().unwrap_or_else(|| {
            let runs = self.early_writers().into_iter().filter_map(|it| self.run_to_note(it, pile));
            Search { runs: runs.collect(), begins_at: io.now + PATIENCE_MS, ticket: None }
        });
        let is_open = |run: &BatchId| self.run_to_note(run.writer, pile).map(|it| it.after);
        search.runs.retain(|run| is_open(run) == Some(run.after));
        if search.runs.is_empty() {
            return Vec::new();
        }
        if search.begins_at <= io.now && self.awaited.is_empty() && self.talks.pursued.is_empty() {
            let ticket = *search.ticket.insert(roll_call.renew(search.ticket));
            roll_call.want(ticket);
            if roll_call.has_reached(ticket) {
                return search.runs;
            }
        }
        self.stranded.search = Some(search);
        Vec::new()
    }
}

impl Ledgers {
    /// Looks after each book's stranded batches. Only a lost disk strands one, so in a cluster that has
    /// lost none, a partition's early batches cost no roll call.
    pub fn watch_stranded(
        &mut self,
        is_restored: bool,
        roll_call: &mut RollCall,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        let (mut runs, mut has_changed, now) = (Vec::new(), false, io.now);
        let has_retired =
            || (0..self.layout.edge_count()).any(|it| self.layout.is_retired(EdgeId(it)));
        for book in self.books.values_mut().filter(|book| book.stranded.look_at <= now) {
            book.stranded.look_at = now + RETRY_MS;
            has_changed |= book.sum_stranded(&self.pile, tree, io.disk);
            has_changed |= std::mem::take(&mut book.stranded.has_shrunk);
            let may_have_lost =
                || is_restored || roll_call.lineages().has_changed() || has_retired();
            if book.early().len() > 0 && may_have_lost() {
                runs.extend(book.find_stranded(&self.pile, roll_call, io));
            }
        }
        if has_changed {
            // Reads must not go back after a start.
            self.save_copies(io.disk);
            tree.save(io.disk);
        }
        for run in runs {
            io.note("batches_stranded");
            self.move_note(run.ledger, run.writer.of_stranded(), run.last, tree, io);
        }
    }
}
