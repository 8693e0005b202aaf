//! Bringing keepers together that have counted different updates under one stamp.
//!
//! Keepers normally fold the same [twins](super::twins). But one that was left out of a pact, or that had an
//! old disk, may have shown a body that its mates never admit. It then has totals that they lack, though
//! their marks are the same. The ledger publishes the greatest of each, so the keepers take that too.
//!
//! That counts nothing twice. At equal marks, each keeper's total of a cell is a sum of distinct updates
//! within those marks, and all that is counted later lies outside them.
//!
//! A keeper compares by [covering](crate::edge::ledger::recovery::adoption) a mate, and folds nothing meanwhile. It does so when
//! it has folded a [note](super::notes), as of a fork. A writer can choose bodies with one hash, which
//! leave no note, so it also does when its ledger's totals [stay above its own](super::shortfalls).
//!
//! Cost: nothing while no update is in doubt. Then the totals, once from each mate.

use std::collections::BTreeSet;

use crate::{
    EdgeId, Millis, Span, WriterId,
    edge::{
        Io,
        ledger::{Book, Event, FoldedAnswer, Marks, PendingLog},
        tree::Cells,
    },
};

/// A hostile phone can ask for comparisons without end, and folding must go on between them.
const PAUSE_MS: u64 = 4000;

#[derive(Default)]
pub(in crate::edge::ledger) struct Comparison {
    /// The mates that may have counted more than this keeper, under the same stamps.
    due: BTreeSet<EdgeId>,
    not_before: Millis,
    /// The folded marks that were above a mate's. It is asked for its totals at these.
    pub at_least: Marks,
}

impl Book {
    pub fn plan_comparison(&mut self) {
        self.comparison.due.extend(&self.mates);
    }

    pub(super) fn is_comparing(&self) -> bool {
        self.mates.iter().any(|mate| self.comparison.due.contains(mate))
    }

    /// Begins to cover the mates that are due, and that answer.
    pub(super) fn begin_comparison(&mut self, io: &Io) {
        if self.pursued().is_empty()
            && self.awaited().is_empty()
            && self.comparison.not_before <= io.now
        {
            self.comparison.at_least = Marks::default();
            for mate in self.mates.clone() {
                if self.comparison.due.contains(&mate) && io.links.is_alive(mate, io.now) {
                    self.apply(Event::Pursues(mate));
                }
            }
        }
    }

    /// Says whether the mate must be asked again, because its answer is short of this keeper's folded
    /// marks. One that has been asked for those lacks the updates, and compares when it has caught up.
    pub fn must_ask_further(&mut self, mate: EdgeId, ahead: &[(WriterId, Span)]) -> bool {
        let Comparison { due, at_least, .. } = &self.comparison;
        let is_new = ahead.iter().any(|&(writer, span)| !at_least.covers(writer, span.run()));
        // Only while it pursues a mate do its own marks stand still.
        let must_ask = is_new && due.contains(&mate) && self.pursued().contains(&mate);
        if must_ask {
            self.comparison.at_least.extend(ahead.iter().copied());
            self.void_answers();
        }
        must_ask
    }

    pub fn end_comparison(&mut self, mate: EdgeId, now: Millis) {
        if self.pursued().contains(&mate) && self.comparison.due.remove(&mate) {
            self.comparison.not_before = now + PAUSE_MS;
        }
    }

    /// Whether some total in a mate's answer is above this keeper's at the same marks.
    pub fn is_short_of(
        &self,
        answer: &FoldedAnswer,
        pending: &PendingLog,
        cells: &mut Cells,
        io: &mut Io,
    ) -> bool {
        self.totals_at(&answer.marks, pending, cells, io).raise(cells.resolve(&answer.totals))
    }
}
