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

use super::summary::{Summary, Writers};
use crate::{
    Storage,
    edge::{
        Io,
        ledger::{Book, Event, Past},
        tree::Tree,
    },
};

impl Book {
    /// Looks into the past of a book whose edge has caught up. Says whether it has just been found.
    pub fn trace_past(&mut self, tree: &mut Tree, io: &mut Io) -> bool {
        if self.has_past() || self.past() == Past::Inherited && !self.awaited().is_empty() {
            return false;
        }
        let counted = self.counted_totals(&tree.cells);
        // New updates can take it past the old totals, but not past the old writers' marks.
        let is_short =
            tree.published(self.id.into()).any(|(slot, total)| total > counted.get(slot))
                || self.is_short_of_summary(io.disk);
        let is_muted = is_short && (self.is_muted() || Summary::is_coarse(self.id, io.disk));
        if is_muted && !self.is_muted() {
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
        let event = if is_short { Event::PastMissing { is_muted } } else { Event::PastFound };
        self.learn_past(event, tree, io);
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

    pub fn learn_past(&mut self, event: Event, tree: &mut Tree, io: &mut Io) {
        let before = self.past();
        self.apply(event);
        if self.past() != before {
            self.publish_all(tree);
            self.checkpoint(&mut tree.cells, io.disk);
        }
    }

    /// What other edges know of and this book lacks, summed over the cells.
    pub fn uncounted(&self, tree: &Tree) -> u64 {
        let counted = self.counted_totals(&tree.cells);
        let published = tree.published(self.id.into()).filter(|it| it.1 > 0 && !self.is_sealed());
        published
            .map(|(slot, total)| total.saturating_sub(counted.get(slot)))
            .fold(0, u64::saturating_add)
    }
}
