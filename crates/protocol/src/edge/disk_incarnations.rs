//! Which disk each seat has, as far as this edge has heard. The [`Epoch`] is a digest of that.
//!
//! Invariant: an edge's own disk incarnation is in its own epoch. So if a device was shown
//! something in the epoch that all edges come to agree on, the disk that showed it has not been
//! lost.
//!
//! An edge also *promotes* its seat, to have devices check again. That loses nothing, and may happen with
//! every batch. So it changes the epoch that devices are told, but not the one in which roll calls count.
//!
//! Cost: 9 to 18 bytes a hello. A new disk incarnation has each edge swap the whole list with about
//! one other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{EdgeId, Epoch, cell::mix};

/// Each seat's latest disk incarnation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DiskIncarnations(BTreeMap<EdgeId, Entry>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Entry {
    /// Greater than that of any other disk incarnation of the seat that this one has heard of.
    rank: u32,
    #[serde(with = "postcard::fixint::le")]
    disk_incarnation: u64,
    promotions: u32,
}

impl DiskIncarnations {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Takes the later entry for each seat, at the edge whose seat is `own`.
    pub fn merge(&mut self, other: &Self, own: EdgeId) {
        for (&seat, &theirs) in &other.0 {
            let ours = self.0.entry(seat).or_insert(theirs);
            // The loser of a tie is forgotten, but not that the seat has had two.
            let is_tie =
                ours.rank == theirs.rank && ours.disk_incarnation != theirs.disk_incarnation;
            // Devices may have checked under that entry before this edge's last promotion.
            let is_swallowed = seat == own && ours.promotions > 0 && theirs > *ours;
            *ours = theirs.max(*ours);
            ours.rank = ours.rank.saturating_add(is_tie.into());
            ours.promotions = ours.promotions.saturating_add(is_swallowed.into());
        }
    }

    /// Whether any edge is known to have run in the seat.
    pub fn has(&self, seat: EdgeId) -> bool {
        self.0.contains_key(&seat)
    }

    pub fn of(&self, seat: EdgeId) -> Option<u64> {
        self.0.get(&seat).map(|entry| entry.disk_incarnation)
    }

    /// Whether the seat is known to have had only one disk incarnation, and no promotion.
    pub fn is_first(&self, seat: EdgeId) -> bool {
        self.0.get(&seat).is_none_or(|entry| entry.rank <= 1 && entry.promotions == 0)
    }

    /// Whether some seat has had another disk incarnation before.
    pub fn has_changed(&self) -> bool {
        self.0.values().any(|entry| entry.rank > 1)
    }

    /// A digest of the disk incarnations that have replaced another, or 0 if there are none.
    pub fn losses(&self) -> u64 {
        let successors = self.0.values().filter(|it| it.rank > 1);
        successors.fold(0, |all, it| mix(all, it.disk_incarnation))
    }

    /// How many disk incarnations have been replaced, as far as their successors have heard.
    pub fn lost_count(&self) -> u32 {
        self.0.values().map(|it| it.rank.saturating_sub(1)).fold(0, u32::saturating_add)
    }

    /// Puts an edge's own disk incarnation in its seat. A wiped edge cannot know the rank of its
    /// predecessor, so it does this again after each merge.
    pub fn insist_on(&mut self, seat: EdgeId, disk_incarnation: u64) {
        let entry = self.0.entry(seat).or_default();
        if entry.disk_incarnation != disk_incarnation {
            *entry = Entry { rank: entry.rank.saturating_add(1), disk_incarnation, ..*entry };
        }
    }

    pub fn promote(&mut self, seat: EdgeId) {
        self.0.entry(seat).and_modify(|it| it.promotions = it.promotions.saturating_add(1));
    }

    /// A digest of all the promotions, or 0 if there are none.
    pub fn promotions(&self) -> u64 {
        let promoted = self.0.values().filter(|it| it.promotions > 0);
        promoted.fold(0, |all, it| mix(mix(all, it.disk_incarnation), it.promotions.into()))
    }

    /// As [`Self::epoch`], but it changes only with a disk or the seating, and not with a rank.
    pub fn disks(&self, seating: u64) -> Epoch {
        Epoch(self.0.values().fold(seating, |all, it| mix(all, it.disk_incarnation)))
    }

    /// The epoch of the roll calls.
    ///
    /// `seating` is the [charter's](crate::Charter::seating), since a retired edge takes its disk along.
    pub fn epoch(&self, seating: u64) -> Epoch {
        let entries = self.0.values();
        Epoch(entries.fold(seating, |all, it| mix(mix(all, it.rank.into()), it.disk_incarnation)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Devices that have checked at the other edge must check again.
    #[test]
    fn a_promotion_is_not_swallowed_by_a_tie_that_its_edge_had_not_heard_of() {
        let (seat, other_seat) = (EdgeId(0), EdgeId(1));
        let [mut own, mut predecessor] = [DiskIncarnations::default(), DiskIncarnations::default()];
        own.insist_on(seat, 9);
        predecessor.insist_on(seat, 5);
        let mut other = own.clone();
        other.merge(&predecessor, other_seat);
        let checked_in = (other.epoch(0), other.promotions());

        own.promote(seat);
        own.merge(&other, seat);
        other.merge(&own, other_seat);
        assert_eq!(own, other);
        assert_ne!((other.epoch(0), other.promotions()), checked_in);
    }
}
