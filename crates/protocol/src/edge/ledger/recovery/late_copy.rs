//! How keepers that have folded on without a [third copy](super::third_copy) take it up after all.
//!
//! Two keepers that are in doubt together cannot know whether their predecessors left a copy, and need not
//! wait for its holder: they may be new in their seats, or told to stop waiting. Totals of different
//! updates cannot be merged. So from then on each logs the batches that it folds, and adds to a late
//! copy those that it lacks. The copy then covers the book, and is adopted like any other.
//!
//! Cost: each folded batch stays on disk until every edge has answered a roll call, or has been retired.
//! A log that lacked one could complete no copy.

use super::retained_log;
use crate::{
    LedgerId, Millis, Storage, Ticket,
    batch::BatchId,
    edge::{
        Io,
        ledger::{Book, FoldedAnswer, Ledgers, PendingLog, Slice},
        roll_call::RollCall,
        tree::{Cells, Vector},
    },
    storage::{Space, require},
    stored,
};

/// A holder offers its copy every second. One that is in reach has been heard within this time.
const QUIET_MS: Millis = 30_000;

const WEIGHT: &[u8] = b"w";
const BATCHES: &[u8] = b"b";

/// The batches that a keeper has folded since it was in doubt together with a mate.
pub(in crate::edge::ledger) struct RecoveryLog {
    weight_bytes: usize,
    /// When to take the next step towards erasing it, unless a holder is heard first.
    quiet_at: Millis,
    call: Option<Ticket>,
    has_heard_all: bool,
}

fn key(ledger: LedgerId, part: &[u8]) -> Vec<u8> {
    Space::Ledgers.key(&[&ledger.0.to_be_bytes(), b"l", part])
}

impl RecoveryLog {
    fn new(weight_bytes: usize, now: Millis) -> Self {
        Self { weight_bytes, quiet_at: now + QUIET_MS, call: None, has_heard_all: false }
    }

    pub fn open(ledger: LedgerId, io: &mut Io) -> Option<Self> {
        let record = io.disk.get(&key(ledger, WEIGHT))?;
        Some(Self::new(require(stored::decode(&record).ok(), "recovery log", io.disk)?, io.now))
    }

    /// Some edge has a book with updates that this keeper lacks.
    pub fn note_holder(&mut self, now: Millis) {
        *self = Self::new(self.weight_bytes, now);
    }

    /// Whether no copy can come any longer.
    fn is_over(&mut self, roll_call: &mut RollCall, now: Millis) -> bool {
        if self.quiet_at <= now && !self.has_heard_all {
            let call = *self.call.insert(roll_call.renew(self.call));
            roll_call.want(call);
            if roll_call.has_reached(call) {
                (self.has_heard_all, self.quiet_at) = (true, now + QUIET_MS);
            }
        }
        self.has_heard_all && self.quiet_at <= now
    }
}

impl Book {
    pub(super) fn begin_recovery_log(&mut self, io: &mut Io) {
        let weight_bytes = self.recovery_log.as_ref().map_or(0, |it| it.weight_bytes);
        self.recovery_log = Some(RecoveryLog::new(weight_bytes, io.now));
        io.disk.put(&key(self.id, WEIGHT), &stored::encode(&weight_bytes));
    }

    fn end_recovery_log(&mut self, disk: &mut dyn Storage) {
        self.recovery_log = None;
        disk.delete_prefix(&key(self.id, &[]));
    }

    /// Adds batches that a checkpoint is about to erase.
    pub fn extend_recovery_log(&mut self, folded: &[BatchId], disk: &mut dyn Storage) {
        let Some(log) = self.recovery_log.as_mut().filter(|_| !folded.is_empty()) else { return };
        for &id in folded {
            let Some(batch) = PendingLog::load(id, disk) else { continue };
            let place = [BATCHES, &(log.weight_bytes as u64).to_be_bytes()].concat();
            disk.put(&key(self.id, &place), &retained_log::encode(&batch));
            log.weight_bytes += retained_log::weight_of(&batch);
        }
        disk.put(&key(self.id, WEIGHT), &stored::encode(&log.weight_bytes));
    }

    /// Adds to a `copy`, which must have all its marks, the logged updates that this book has folded
    /// and the copy lacks.
    pub(super) fn complete(&mut self, copy: &mut FoldedAnswer, cells: &mut Cells, io: &mut Io) {
        self.checkpoint(cells, io.disk);
        let (mut totals, mut is_sound) = (Vector::default(), true);
        cells.resolve(&copy.totals).for_each(|(slot, total)| *totals.entry(slot) = total);
        io.disk.scan(&key(self.id, BATCHES), &mut |_, record| {
            let Some((batch, updates)) = retained_log::decode(record) else {
                is_sound = false;
                return;
            };
            let writer = batch.id.writer;
            let lacked = copy.marks.lacking(writer, &batch.id.run().into());
            let runs = lacked.without(self.unfolded(writer, &lacked).iter());
            if !runs.is_empty() {
                let slice = Slice::cut(&batch, &updates, &runs, None, cells);
                slice.add_to(&mut totals);
                copy.marks.extend(slice.spans.iter().map(|&span| (writer, span)));
            }
        });
        require(is_sound.then_some(()), "recovery log", io.disk);
        copy.totals = cells.entries(|slot| totals.get(slot));
    }
}

impl Ledgers {
    /// Erases the logs that are of no more use.
    pub fn end_recovery_logs(&mut self, roll_call: &mut RollCall, io: &mut Io) {
        for book in self.books.values_mut().filter(|it| !it.is_in_doubt()) {
            let Some(log) = &mut book.recovery_log else { continue };
            // The keepers of a new cluster are in doubt together too, and have no predecessors.
            let is_new = self.layout.version() == 0 && !roll_call.disk_incarnations().has_changed();
            if is_new || log.is_over(roll_call, io.now) {
                book.end_recovery_log(io.disk);
            }
        }
    }
}
