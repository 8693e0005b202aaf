//! Choosing one successor of a layout, though two administrators may propose at once.
//!
//! Two different ledgers with one number could never be merged, so here, and nowhere else,
//! Driftwood takes a vote. No read or write waits for it.
//!
//! It is single-decree Paxos, with the acceptor's state as a lattice: the highest ballot, and the
//! motion of the highest ballot. So an edge votes just by merging a charter and showing the result.
//! The electors are three keepers of ledger 0, at any size of cluster. One whose disk is in doubt
//! has no vote until both others have answered it, which brings back what it had promised.
//!
//! Of two electors, the first votes alone if an operator gives up the second. Every quorum still has
//! the first, so any two meet. The second never does: each side of a split would give up the other.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Charter, Roster};
use crate::{EdgeId, Layout, LedgerId};

/// The ledger whose keepers vote.
const ELECTORAL_LEDGER: LedgerId = LedgerId(0);

/// What is known of the vote on the next layout. It is empty again once that has been chosen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Election {
    promised: Option<Ballot>,
    moved: Option<(Ballot, Motion)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Ballot {
    /// Of the layout that is to be succeeded.
    version: u32,
    round: u32,
    proposer: u64,
}

/// A layout, with the member records of the edges that it brings in.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Motion {
    pub layout: Layout,
    pub newcomers: Roster,
}

/// One proposer's attempt, with one ballot.
pub(crate) struct Vote {
    ballot: Ballot,
    motion: Motion,
    is_moved: bool,
    /// An edge whose disk the proposer has declared lost.
    given_up: Option<EdgeId>,
    /// The electors that agreed in the last round, each with its disk incarnation.
    agreed: BTreeSet<(EdgeId, u64)>,
}

/// How a round of a vote ended.
pub(crate) enum Count {
    Open,
    /// Too few electors answered with a vote.
    Short,
    /// Another proposer has a higher ballot.
    Outbid,
    /// The charter now has the next layout, which may be another proposer's.
    Chosen,
}

impl Election {
    /// The edges that vote on the successor of `layout`.
    pub fn electors(layout: &Layout) -> &[EdgeId] {
        let keepers = layout.keepers(ELECTORAL_LEDGER);
        &keepers[..keepers.len().min(Layout::KEEPERS.into())]
    }

    /// The layout of a vote that has not been finished. Whoever votes next must choose it.
    pub fn pending(&self) -> Option<&Layout> {
        self.moved.as_ref().map(|(_, motion)| &motion.layout)
    }

    /// Merges, and forgets the votes that came before `layout`.
    pub(super) fn merge_after(&mut self, layout: &Layout, other: &Self) -> bool {
        let is_open = |ballot: &Ballot| ballot.version >= layout.version();
        let promised = self.promised.max(other.promised).filter(is_open);
        let moved = self.moved.as_ref().max(other.moved.as_ref()).filter(|it| is_open(&it.0));
        let merged = Self { promised, moved: moved.cloned() };
        std::mem::replace(self, merged) != *self
    }
}

impl From<Layout> for Motion {
    fn from(layout: Layout) -> Self {
        Self { layout, newcomers: Roster::default() }
    }
}

impl Vote {
    /// Puts a new ballot into `charter`, which is then to be given to the electors.
    pub fn open(charter: &mut Charter, motion: Motion, proposer: u64) -> Self {
        let round = charter.election.promised.map_or(0, |ballot| ballot.round.saturating_add(1));
        let ballot = Ballot { version: charter.layout.version(), round, proposer };
        charter.election.promised = Some(ballot);
        Self { ballot, motion, is_moved: false, given_up: None, agreed: BTreeSet::new() }
    }

    /// The same, by an operator who may have said that an edge is gone.
    pub fn giving_up(self, given_up: Option<EdgeId>) -> Self {
        Self { given_up, ..self }
    }

    /// Takes one round's answers, all of which `charter` has merged without a change of era.
    /// `voters` are the edges that answered and may vote, each with its disk incarnation.
    ///
    /// A majority must agree twice running, on the same disks. Otherwise an elector could agree,
    /// lose its disk, and recover from a mate that had yet to agree.
    pub fn count(
        &mut self,
        charter: &mut Charter,
        voters: impl Iterator<Item = (EdgeId, u64)>,
    ) -> Count {
        if charter.election.promised != Some(self.ballot) {
            return Count::Outbid;
        }
        let electors = match Election::electors(&charter.layout) {
            [first, second] if self.given_up == Some(*second) => std::slice::from_ref(first),
            all => all,
        };
        let agreed = voters.filter(|(edge, _)| electors.contains(edge)).collect();
        let before = std::mem::replace(&mut self.agreed, agreed);
        let is_majority = |count: usize| 2 * count > electors.len();
        if !is_majority(self.agreed.intersection(&before).count()) {
            return if is_majority(self.agreed.len()) { Count::Open } else { Count::Short };
        }
        self.agreed.clear();
        if std::mem::replace(&mut self.is_moved, true) {
            let Motion { layout, newcomers } = self.motion.clone();
            charter.amend(&Charter { roster: newcomers, ..layout.into() });
            return Count::Chosen;
        }
        // An earlier motion may have been chosen, with only its proposer knowing.
        if let Some((_, earlier)) = charter.election.moved.take() {
            self.motion = earlier;
        }
        charter.election.moved = Some((self.ballot, self.motion.clone()));
        Count::Open
    }
}

#[cfg(test)]
mod tests {
    use driftwood_lattice::Lattice;

    use super::*;
    use crate::{Coordinator, Goal, LedgerCopy, MemberRecord, Newcomer, Testimony};

    fn coordinator(name: &str, entropy: u64) -> Coordinator {
        let member = MemberRecord { client: name.into(), ..MemberRecord::default() };
        let goal = Goal::Grow(vec![Newcomer { member, domain: name.into() }]);
        Coordinator::new(goal, Layout::for_edges(3).into(), entropy)
    }

    /// One round with the electors in `seats`, each of which is only a charter.
    fn round<const N: usize>(
        coordinator: &mut Coordinator,
        electors: &mut [Charter],
        seats: [u16; N],
        disk_incarnation: u64,
    ) {
        let testimonies = seats.map(|seat| {
            let charter = &mut electors[usize::from(seat)];
            charter.merge(coordinator.charter());
            Testimony {
                edge: EdgeId(seat),
                disk_incarnation,
                charter: charter.clone(),
                is_caught_up: true,
                may_vote: true,
                ledgers: [(ELECTORAL_LEDGER, LedgerCopy::Whole)].into(),
                has_handed_over: false,
            }
        });
        coordinator.hear(&testimonies).unwrap();
    }

    #[test]
    fn a_layout_that_only_its_proposer_knows_to_be_chosen_is_chosen_again() {
        let mut electors = vec![Charter::from(Layout::for_edges(3)); 3];
        let chosen = [("first", [0, 1]), ("second", [1, 2])].map(|(name, seats)| {
            let mut coordinator = coordinator(name, seats[0].into());
            while coordinator.charter().layout.version() == 0 {
                round(&mut coordinator, &mut electors, seats, 0);
            }
            coordinator.charter().clone()
        });
        assert_eq!(chosen[0], chosen[1]);
    }

    #[test]
    fn of_a_split_pair_whose_edges_are_each_given_up_only_one_side_chooses() {
        let mut electors = vec![Charter::from(Layout::for_edges(2)); 2];
        let has_chosen = [0, 1].map(|seat| {
            let goal = Goal::Retire { edge: EdgeId(1 - seat), may_be_gone: true };
            let mut coordinator = Coordinator::new(goal, Layout::for_edges(2).into(), seat.into());
            (0..20).for_each(|_| round(&mut coordinator, &mut electors, [seat], 0));
            coordinator.charter().layout.version() > 0
        });
        assert_eq!(has_chosen, [true, false]);
    }

    #[test]
    fn electors_that_lose_their_disks_between_rounds_choose_nothing() {
        let mut electors = vec![Charter::from(Layout::for_edges(3)); 3];
        let mut coordinator = coordinator("first", 0);
        (0..20).for_each(|disk_incarnation| {
            round(&mut coordinator, &mut electors, [0, 1], disk_incarnation)
        });
        assert_eq!(coordinator.charter().layout.version(), 0);
    }
}
