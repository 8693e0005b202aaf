//! Levels that stay on the disk until a row, a write or a read needs them.
//!
//! A row that has left may come back, at an edge that lacks its count. So a device drops no level, and
//! over the years most are of rows that it no longer has.
//!
//! Invariant: before the holder is stepped, it has every stored level that a row reads. It never
//! forgets one, so each is recalled only once.

use std::collections::BTreeSet;

use driftwood_flow::{Key, RelationId, ViewState};
use xxhash_rust::xxh3::xxh3_128;

use super::{Subscriptions, past_bounds};
use crate::{Storage, stored};

/// So many more levels than rows are cheaper to hold than to recall.
const SPARE_LEVELS_MAX: usize = 4096;

/// The levels that must be in memory.
#[derive(Clone, Default)]
pub(crate) struct Needed {
    pub keys: BTreeSet<(RelationId, Key)>,
    /// Of these, every key.
    pub tallies: BTreeSet<RelationId>,
}

/// What a holder has been given already.
#[derive(Default)]
pub(crate) struct Recalled {
    hashes: BTreeSet<u128>,
    tallies: BTreeSet<RelationId>,
}

impl Needed {
    pub fn contains(&self, place: &(RelationId, Key)) -> bool {
        self.tallies.contains(&place.0) || self.keys.contains(place)
    }
}

impl Recalled {
    pub fn contains(&self, tally: RelationId, key: &Key) -> bool {
        self.tallies.contains(&tally) || self.hashes.contains(&hash(tally, key))
    }

    /// Notes `needed`, and returns the part of it that is new.
    pub fn add(&mut self, mut needed: Needed) -> Needed {
        needed.tallies.retain(|&tally| self.tallies.insert(tally));
        needed.keys.retain(|(tally, key)| {
            !self.tallies.contains(tally) && self.hashes.insert(hash(*tally, key))
        });
        needed
    }
}

/// Whether so many `levels` are too many to hold beside the rows of `states`.
pub(crate) fn are_too_many<'a>(
    levels: usize,
    states: impl IntoIterator<Item = &'a ViewState>,
) -> bool {
    let rows: usize = states.into_iter().flat_map(ViewState::carriers).map(BTreeSet::len).sum();
    levels > rows + SPARE_LEVELS_MAX
}

/// A row may come to read a day's key at midnight, so those are always in memory.
pub(crate) fn may_wait(key: &Key) -> bool {
    key.on_any_day().is_none()
}

pub(super) fn hash(tally: RelationId, key: &Key) -> u128 {
    xxh3_128(&stored::encode(&(tally, key)))
}

impl Subscriptions {
    /// The levels that the held rows read. Cost: a pass over those.
    pub(crate) fn needed(&self) -> Needed {
        let mut needed = Needed::default();
        self.each.values().for_each(|it| it.keys_read(&self.holder).add_to(&mut needed));
        needed
    }

    /// Whether the holder has every bound of this key that is stored.
    pub(crate) fn has_recalled(&self, tally: RelationId, key: &Key) -> bool {
        self.recalled.as_ref().is_none_or(|it| it.contains(tally, key))
    }

    /// Gives the holder the past bounds that are `needed`, if it lacks any.
    pub(crate) fn recall(&mut self, disk: &mut dyn Storage, needed: impl FnOnce(&Self) -> Needed) {
        let Some(mut recalled) = self.recalled.take() else { return };
        let needed = recalled.add(needed(self));
        self.recalled = Some(recalled);
        for &relation in self.each.keys() {
            past_bounds::visit(disk, relation, Some(&needed), |(tally, key), level| {
                self.holder.raise(tally, &key, level);
            });
        }
    }
}
