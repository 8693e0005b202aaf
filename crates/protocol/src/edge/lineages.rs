//! Which disk each seat has, as far as this edge has heard. The [`Epoch`] is a digest of that.
//!
//! Invariant: an edge's own lineage is in its own epoch. So if a device was shown something in the
//! epoch that all edges come to agree on, the disk that showed it has not been lost.
//!
//! Cost: eight bytes a hello. A new lineage has each edge swap the whole list with about one other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{EdgeId, Epoch, cell::mix};

/// Each seat's latest lineage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lineages(BTreeMap<EdgeId, Entry>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Entry {
    /// Greater than that of any other lineage of the seat that this one has heard of.
    rank: u32,
    #[serde(with = "postcard::fixint::le")]
    lineage: u64,
}

impl Lineages {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Takes the later entry for each seat.
    pub fn merge(&mut self, other: &Self) {
        for (&seat, &theirs) in &other.0 {
            let ours = self.0.entry(seat).or_insert(theirs);
            // The loser of a tie is forgotten, but not that the seat has had two.
            let is_tie = ours.rank == theirs.rank && ours.lineage != theirs.lineage;
            *ours = theirs.max(*ours);
            ours.rank = ours.rank.saturating_add(is_tie.into());
        }
    }

    /// Whether the seat is known to have had only one lineage, and no promotion.
    pub fn is_first(&self, seat: EdgeId) -> bool {
        self.0.get(&seat).is_none_or(|entry| entry.rank <= 1)
    }

    /// Whether that is not so of every seat.
    pub fn has_changed(&self) -> bool {
        self.0.keys().any(|&seat| !self.is_first(seat))
    }

    /// The seats whose disks have changed, as merging `other` would show. If this edge `is_new`, it
    /// cannot tell a change from a promotion in a seat whose past it has not heard of.
    pub fn changed_in(&self, other: &Self, is_new: bool) -> impl Iterator<Item = EdgeId> {
        let has_changed = move |&(seat, theirs): &(&EdgeId, &Entry)| {
            let is_later =
                |ours: &Entry| ours.lineage != theirs.lineage && ours.rank <= theirs.rank;
            self.0.get(seat).is_some_and(is_later)
                || is_new && self.is_first(*seat) && theirs.rank > 1
        };
        other.0.iter().filter(has_changed).map(|(&seat, _)| seat)
    }

    /// Whether `other` shows an earlier disk in this edge's own seat. If this edge's lineage has won a
    /// tie there, only the rank shows it, which no other edge raises for anything else.
    pub fn has_a_predecessor_in(&self, other: &Self, seat: EdgeId) -> bool {
        self.0.get(&seat).is_some_and(|ours| other.differs(seat, ours.lineage))
            || self.is_first(seat) && !other.is_first(seat)
    }

    /// Whether the seat is known to have had another lineage than this one last.
    pub fn differs(&self, seat: EdgeId, lineage: u64) -> bool {
        self.0.get(&seat).is_some_and(|entry| entry.lineage != lineage)
    }

    /// Puts an edge's own lineage in its seat. A wiped edge cannot know the rank of its predecessor,
    /// so it does this again after each merge.
    pub fn insist_on(&mut self, seat: EdgeId, lineage: u64) {
        let entry = self.0.entry(seat).or_default();
        if entry.lineage != lineage {
            *entry = Entry { rank: entry.rank.saturating_add(1), lineage };
        }
    }

    /// Raises the rank of a seat's lineage, which changes the epoch everywhere.
    pub fn promote(&mut self, seat: EdgeId) {
        self.0.entry(seat).and_modify(|entry| entry.rank = entry.rank.saturating_add(1));
    }

    /// As [`Self::epoch`], but it changes only with a disk or the seating, and not with a promotion.
    pub fn disks(&self, seating: u64) -> Epoch {
        Epoch(self.0.values().fold(seating, |all, it| mix(all, it.lineage)))
    }

    /// `seating` is the [charter's](crate::Charter::seating), since a retired edge takes its disk along.
    pub fn epoch(&self, seating: u64) -> Epoch {
        let entries = self.0.values();
        Epoch(entries.fold(seating, |all, it| mix(mix(all, it.rank.into()), it.lineage)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(entries: &[(u16, u64)]) -> Lineages {
        let mut lineages = Lineages::default();
        entries.iter().for_each(|&(seat, lineage)| lineages.insist_on(EdgeId(seat), lineage));
        lineages
    }

    #[test]
    fn a_wiped_edge_counts_both_lost_disks_whoever_wins_the_ties() {
        // The old disks are 5. A new one that is greater wins its tie.
        for (a, b) in [(9, 9), (9, 1), (1, 9), (1, 1)] {
            // It may have heard from its wiped mate first.
            for ours in [of(&[(0, a)]), of(&[(0, a), (1, b)])] {
                let mut reply = of(&[(0, 5), (1, 5), (3, 5)]);
                reply.merge(&of(&[(0, a), (1, b)]));
                let is_new = ours.has_a_predecessor_in(&reply, EdgeId(0));
                assert_eq!(Vec::from_iter(ours.changed_in(&reply, is_new)), [EdgeId(0), EdgeId(1)]);
            }
        }
    }
}
