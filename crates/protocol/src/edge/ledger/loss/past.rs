//! Telling a new ledger from one whose three disks were all lost.
//!
//! Both are empty, but only the second has totals that other edges remember. Those would swallow
//! whatever it counted anew. So while it is short of its published totals or its last summary, it
//! folds nothing, and calls nothing safe.
//!
//! If its summary is [coarse](crate::migration::old_summary), it also publishes nothing of its own. A seal would leave out the updates
//! that such a summary may have, and a total that counted them would then hide later ones.
//!
//! Invariant: an empty book publishes nothing until its edge has caught up. So a total that it
//! cannot account for comes from a mate that knows its past, or from a disk that is gone. Even then
//! this is a state and not a verdict: a stand-in may yet bring the batches.

use serde::{Deserialize, Serialize};

use super::summary::{Summary, Writers};
use crate::{
    Storage,
    edge::{Io, ledger::book::Book, tree::Tree},
};

/// Whether a book goes back to the beginning of its ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::edge::ledger) enum Past {
    /// The disk was empty, and the edge is catching up.
    #[default]
    Unknown,
    /// Other edges know of more than this book has counted.
    Missing,
    /// It has once been short of nothing, or has covered a book that has.
    Known,
    /// The seat has just moved here, and the mates have yet to say what they know.
    Inherited,
    /// It is [given up](super::sealing). The book counts on from the last summary.
    Sealed,
}

impl Book {
    /// Looks into the past of a book whose edge has caught up. Says whether it has just been found.
    pub(in crate::edge::ledger) fn trace_past(&mut self, tree: &mut Tree, io: &mut Io) -> bool {
        if self.may_fold() || self.past == Past::Inherited && !self.awaited.is_empty() {
            return false;
        }
        let counted = self.counted_totals(&tree.cells);
        // New updates can take it past the old totals, but not past the old writers' marks.
        let is_short =
            tree.published(self.id.into()).any(|(slot, total)| total > counted.get(slot))
                || self.is_short_of_summary(io.disk);
        if is_short && !self.is_muted && Summary::is_coarse(self.id, io.disk) {
            self.is_muted = true;
            // What it has published so far must outlive a restart.
            tree.save(io.disk);
        }
        if is_short && !self.is_publishing() {
            // A mate may have found its past, and published, since it last answered.
            self.await_mates();
            // An only child's totals are in its parent alone, which may yet get more children.
            tree.count(self.id.into(), Vec::from_iter(tree.published(self.id.into())).into_iter());
            tree.save(io.disk);
        }
        self.set_past(if is_short { Past::Missing } else { Past::Known }, tree, io);
        !is_short
    }

    fn is_short_of_summary(&mut self, disk: &mut dyn Storage) -> bool {
        // A summary may be large, so it is read again only once the span that was lacking has come.
        if self.lacked.is_some_and(|(writer, run)| !self.has_counted(writer, run)) {
            return true;
        }
        let Some(summary) = Summary::load(self.id, 0, disk) else { return false };
        match &summary.writers {
            Writers::Listed(marks) => {
                let mut runs = marks.iter().map(|&(writer, span)| (writer, span.run()));
                self.lacked = runs.find(|&(writer, run)| !self.has_counted(writer, run));
                self.lacked.is_some()
            }
            Writers::Bucketed(buckets) => {
                self.counted_updates() < summary.updates
                    || !buckets.are_reached_by(self.counted_marks())
            }
            Writers::Digest(_) => false,
        }
    }

    pub(in crate::edge::ledger) fn set_past(&mut self, past: Past, tree: &mut Tree, io: &mut Io) {
        if std::mem::replace(&mut self.past, past) != past {
            self.is_muted &= past == Past::Missing;
            self.publish_all(tree);
            self.checkpoint(&mut tree.cells, io.disk);
        }
    }

    pub(in crate::edge::ledger) fn may_fold(&self) -> bool {
        matches!(self.past, Past::Known | Past::Sealed)
    }

    /// What other edges know of and this book lacks, summed over the cells.
    pub(in crate::edge::ledger) fn uncounted(&self, tree: &Tree) -> u64 {
        let counted = self.counted_totals(&tree.cells);
        let published =
            tree.published(self.id.into()).filter(|it| it.1 > 0 && self.past != Past::Sealed);
        published
            .map(|(slot, total)| total.saturating_sub(counted.get(slot)))
            .fold(0, u64::saturating_add)
    }

    pub(in crate::edge::ledger) fn is_publishing(&self) -> bool {
        matches!(self.past, Past::Missing | Past::Known | Past::Sealed)
    }

    /// Whether its past is missing, and a mate may have it. What it counts meanwhile hides under the old totals.
    pub(in crate::edge::ledger) fn awaits_its_past(&self) -> bool {
        self.past == Past::Missing && !self.awaited.is_empty()
    }

    /// Whether its past is missing, and no mate has it either.
    pub(in crate::edge::ledger) fn is_destroyed(&self) -> bool {
        self.past == Past::Missing && self.awaited.is_empty()
    }
}
