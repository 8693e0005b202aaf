//! Which of a fork's writes must count: each that was the first under its stamps at some keeper.

use driftwood_protocol::EdgeId;

use super::{
    copies::Contents,
    record::{Claim, Record},
    world::World,
};

impl World {
    /// Notes the writes that `seat` has just stored as a keeper, under stamps that it lacked `before`.
    pub fn note_firsts(&mut self, seat: EdgeId, before: &Contents, after: &Contents) {
        let Some(edge) = self.edge(seat) else { return };
        let kept = Vec::from_iter(edge.charter().layout.ledgers_of(seat));
        let is_first = |claim: &Claim| {
            !claim.was_first_at_a_keeper
                && claim.stamp().is_some_and(|it| kept.contains(&it.ledger))
                && !before.holds(claim)
                && after.holds_itself(claim)
                // Of two that come in one commit, the disk does not say which was first.
                && self.record.under_stamp_of(claim).filter(|it| after.holds_itself(it)).count() == 1
        };
        let writes = self.record.claims.chunk_by(|one, next| one.write == next.write);
        let firsts = writes.filter(|write| write.iter().all(is_first));
        for claim in Vec::from_iter(firsts.flat_map(|write| write[0].write.clone())) {
            self.record.claims[claim].was_first_at_a_keeper = true;
        }
    }
}

impl Record {
    /// Whether a write must count though a fork shares its stamps. A keeper that has lost those with
    /// its disk, or was left out when they were folded, may take a late twin for the first.
    pub fn is_due_as_a_twin(&self, claim: &Claim) -> bool {
        let write = self.claims[claim.write.clone()].iter();
        claim.was_first_at_a_keeper
            && !self.has_folded_at_two
            && self.given_up.is_empty()
            && !write.flat_map(|it| self.under_stamp_of(it)).any(|it| it.copies.was_ever_lost())
    }

    /// The updates that have the stamp of `claim`, itself among them.
    pub fn under_stamp_of(&self, claim: &Claim) -> impl Iterator<Item = &Claim> {
        let stamp = claim.stamp();
        self.claims.iter().filter(move |other| stamp.is_some() && other.stamp() == stamp)
    }
}
