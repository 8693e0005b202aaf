//! A successor of a layout that is made one seat at a time.
//!
//! An operator's [changes](super::changes) place every ledger afresh, and wait for every keeper. A
//! cluster that repairs itself has silent edges, so it touches only the ledgers that it may.

use std::collections::BTreeSet;

use super::{EdgeId, Layout, LedgerId, Stage, placement};

/// The next layout, so far.
pub(crate) struct Draft(Layout);

impl Layout {
    /// Whether `edge` has been replaced for its silence, and has not rejoined.
    pub fn is_away(&self, edge: EdgeId) -> bool {
        self.stage(edge) == Some(Stage::Away)
    }

    /// The edges that have neither retired nor been replaced for their silence.
    pub fn present(&self) -> impl Iterator<Item = EdgeId> {
        self.edges().filter(|&edge| !self.is_away(edge))
    }

    /// Those of them that have been admitted. The others may never have run.
    pub(crate) fn admitted(&self) -> impl Iterator<Item = EdgeId> {
        self.present().filter(|&edge| self.stage(edge) != Some(Stage::Joining))
    }

    /// With edges that are `ready` in the place of others, in each ledger that is new since `before`.
    ///
    /// A new ledger waits for all its keepers, and no repair takes one off before it has begun.
    pub(crate) fn begun_by(mut self, ready: &[EdgeId], before: &Self) -> Self {
        let serving = ready.iter().copied().filter(|&it| self.stage(it) == Some(Stage::Serving));
        let ready = &Vec::from_iter(serving);
        for ledger in self.ledgers().skip(before.ledgers().len()) {
            let (mut keepers, silent): (Vec<_>, Vec<_>) =
                self.keepers(ledger).iter().partition(|it| ready.contains(it));
            for edge in silent {
                keepers.push(placement::best_of(&self, ready, &keepers).unwrap_or(edge));
            }
            self.arriving.retain(|&(it, _)| it != ledger);
            self.arriving.extend(keepers.iter().map(|&edge| (ledger, edge)));
            self.keepers[usize::from(ledger.0)] = keepers;
        }
        self
    }

    /// With the moves since `before`, which retire `retiree`, kept to `answering` edges where they can be.
    ///
    /// A move waits for every keeper. A silent edge still gets a seat that no other could take.
    pub(crate) fn moved_among(self, answering: &[EdgeId], retiree: EdgeId, before: &Self) -> Self {
        let is_serving = |edge: &EdgeId| self.stage(*edge) == Some(Stage::Serving);
        let candidates = Vec::from_iter(answering.iter().copied().filter(is_serving));
        let is_silent = |edge: &EdgeId| !answering.contains(edge);
        let mut draft = self.draft();
        for ledger in before.ledgers() {
            let (old, new) = (before.keepers(ledger), self.keepers(ledger));
            let added = new.iter().copied().filter(|edge| !old.contains(edge));
            let stayed = Vec::from_iter(before.staying(ledger));
            if stayed.contains(&retiree) || stayed.len() < self.staying(ledger).count() {
                for edge in added.filter(is_silent) {
                    if draft.relieve(ledger, edge, &candidates) {
                        draft.remove(ledger, edge);
                    }
                }
            } else if new.iter().any(is_silent) {
                // This move was only for balance.
                draft.move_to(ledger, &stayed);
                added.for_each(|edge| draft.remove(ledger, edge));
            }
        }
        draft.0
    }

    /// Whether `edge` has been given `ledger` in a move that has not been settled.
    pub(crate) fn is_arriving(&self, ledger: LedgerId, edge: EdgeId) -> bool {
        self.arriving.contains(&(ledger, edge))
    }

    /// The ledgers that would be better off with other keepers, and those keepers.
    pub(crate) fn better_places(&self) -> Vec<(LedgerId, Vec<EdgeId>)> {
        let differs = |(ledger, wanted): &(LedgerId, Vec<EdgeId>)| {
            BTreeSet::from_iter(self.staying(*ledger)) != wanted.iter().copied().collect()
        };
        self.ledgers().zip(placement::place(self)).filter(differs).collect()
    }

    pub(crate) fn draft(&self) -> Draft {
        Draft(self.clone())
    }
}

impl Draft {
    pub fn layout(&self) -> &Layout {
        &self.0
    }

    /// The successor of `before`, unless nothing has changed.
    pub fn finish(self, before: &Layout) -> Option<Layout> {
        let version = before.version.saturating_add(1);
        (self.0 != *before && self.0.check().is_ok()).then_some(Layout { version, ..self.0 })
    }

    /// Has `keeper` leave `ledger`, and gives its seat to the best of `candidates`. Says whether there was one.
    pub fn relieve(&mut self, ledger: LedgerId, keeper: EdgeId, candidates: &[EdgeId]) -> bool {
        let mates = Vec::from_iter(self.0.staying(ledger).filter(|&it| it != keeper));
        // One that was about to leave has the ledger already.
        let is_leaving = |&edge: &EdgeId| self.0.leaving.contains(&(ledger, edge));
        let successor = candidates.iter().copied().find(is_leaving);
        let successor = successor.or_else(|| placement::best_of(&self.0, candidates, &mates));
        if let Some(successor) = successor {
            self.move_to(ledger, &[mates, vec![successor]].concat());
        }
        successor.is_some()
    }

    /// Starts the moves after which `wanted` keep `ledger`.
    pub fn move_to(&mut self, ledger: LedgerId, wanted: &[EdgeId]) {
        self.0.start_moves(ledger, wanted);
    }

    /// Takes a keeper that is leaving off its ledger, so that the others wait for it no longer.
    pub fn remove(&mut self, ledger: LedgerId, keeper: EdgeId) {
        self.0.keepers[usize::from(ledger.0)].retain(|&it| it != keeper);
        self.0.arriving.remove(&(ledger, keeper));
        self.0.leaving.remove(&(ledger, keeper));
    }

    /// Ends the moves of one ledger. Only for when each of its keepers has it whole.
    pub fn settle(&mut self, ledger: LedgerId) {
        self.0.keepers[usize::from(ledger.0)] = self.0.staying(ledger).collect();
        self.0.arriving.retain(|&(it, _)| it != ledger);
        self.0.leaving.retain(|&(it, _)| it != ledger);
    }

    /// Notes that `edge` is away, if it serves and keeps no ledger.
    pub fn mark_away(&mut self, edge: EdgeId) {
        if self.0.stage(edge) == Some(Stage::Serving) && self.0.ledgers_of(edge).next().is_none() {
            self.0.members[usize::from(edge.0)].stage = Stage::Away;
        }
    }

    /// Takes back an edge that was away.
    pub fn readmit(&mut self, edge: EdgeId) {
        self.0.advance(edge, Stage::Serving);
    }
}
