//! How keepers that have folded on without a [third copy](super::third_copy) take it up after all.
//!
//! Two keepers that are in doubt together cannot know whether their predecessors left a copy, and need not
//! wait for its holder: they may be new in their seats, or told to stop waiting. Totals of different
//! updates cannot be merged. So from then on each logs the batches that it folds, and adds to a late
//! copy those that it lacks. The copy then covers the book, and is adopted like any other.
//!
//! Cost: each folded batch stays on disk until every edge has answered a roll call, or has been retired.
//! A log that lacked one could complete no copy.

use super::retained_log::FoldedLog;
use crate::{
    LedgerId, Millis, Ticket,
    edge::{
        Io,
        ledger::{Book, FoldedAnswer, Ledgers, Slice},
        roll_call::RollCall,
        tree::Cells,
    },
};

/// A holder offers its copy every second. One that is in reach has been heard within this time.
const QUIET_MS: Millis = 30_000;

/// For how long a keeper goes on logging what it folds, after it was in doubt together with a mate.
pub(in crate::edge::ledger) struct RecoveryLog {
    /// When to take the next step towards erasing it, unless a holder is heard first.
    quiet_at: Millis,
    call: Option<Ticket>,
    has_heard_all: bool,
}

impl RecoveryLog {
    /// It begins anew whenever some edge is found to have a book with updates that this keeper lacks.
    pub fn new(now: Millis) -> Self {
        Self { quiet_at: now + QUIET_MS, call: None, has_heard_all: false }
    }

    pub fn open(ledger: LedgerId, io: &mut Io) -> Option<Self> {
        FoldedLog::Recovery(ledger).weight_bytes(io.disk).map(|_| Self::new(io.now))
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
        self.recovery_log = Some(RecoveryLog::new(io.now));
        FoldedLog::Recovery(self.id).append(&[], usize::MAX, io.disk);
    }

    /// Adds to a `copy`, which must have all its marks, the logged updates that this book has folded
    /// and the copy lacks.
    pub(super) fn complete(&mut self, copy: &mut FoldedAnswer, cells: &mut Cells, io: &mut Io) {
        self.checkpoint(cells, io.disk);
        let mut totals = cells.vector(&copy.totals);
        FoldedLog::Recovery(self.id).each(io.disk, |batch, updates| {
            let writer = batch.id.writer;
            let lacked = copy.marks.lacking(writer, &batch.id.run().into());
            let runs = lacked.without(self.unfolded(writer, &lacked).iter());
            if !runs.is_empty() {
                let slice = Slice::cut(&batch, &updates, &runs, None, cells);
                slice.add_to(&mut totals);
                copy.marks.extend(slice.spans.iter().map(|&span| (writer, span)));
            }
        });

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
                book.recovery_log = None;
                FoldedLog::Recovery(book.id).erase(io.disk);
            }
        }
    }
}
