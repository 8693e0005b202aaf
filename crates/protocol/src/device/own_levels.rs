//! The device's one number for each key that it has written, on disk.
//!
//! A write adds to the number, and a download raises it to the edge's bound if that is higher. So
//! it never exceeds the true total, reaches a cap even offline, and falls only in a reset. Bounds are
//! kept with the views; what writes made of them is kept here. Cost: one record for each key written.

use std::collections::BTreeSet;

use driftwood_flow::{App, Holder, Key, RelationId};
use driftwood_lattice::Level;
use serde::{Deserialize, Serialize};

use super::{Device, claims::Levels};
use crate::{
    OpenError, Storage,
    download::{
        Subscriptions,
        recall::{self, Needed, Recalled},
    },
    storage::{Space, require},
    stored,
};

/// A key's number as of the last write to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct OwnLevel {
    pub level: Level,
    /// It keeps the stored form of earlier releases.
    unused: u64,
}

impl OwnLevel {
    pub fn new(level: Level) -> Self {
        Self { level, unused: 0 }
    }

    pub fn save(self, disk: &mut dyn Storage, tally: RelationId, key: &Key) {
        disk.put(&disk_key(tally, key), &stored::encode(&self));
    }

    /// Ends a reset. A number can no longer be split into what was lost and what was not. So each falls
    /// to the edge's bound, or to the `unsafe_totals` if they are more. They cannot
    /// go on top of it: if a reply was lost, the bound counts some of them already. The `spared` tallies stay.
    pub fn rebuild(
        disk: &mut dyn Storage,
        app: &App,
        unsafe_totals: &Levels,
        spared: &BTreeSet<RelationId>,
    ) -> Result<(), OpenError> {
        let mut kept = Vec::new();
        Self::scan(disk, app, |place, own| {
            let level = if spared.contains(&place.0) {
                Some(&own.level)
            } else {
                unsafe_totals.get(&place)
            };
            kept.extend(level.map(|&level| (place, Self::new(level))));
        })?;
        disk.delete_prefix(&Space::Levels.key(&[]));
        kept.into_iter().for_each(|((tally, key), own)| own.save(disk, tally, &key));
        Ok(())
    }

    /// Raises a new holder to the numbers on disk. If it leaves some to be [recalled](recall), it says which it has not.
    pub fn restore(
        disk: &mut dyn Storage,
        app: &App,
        subscriptions: &mut Subscriptions,
    ) -> Result<Option<Recalled>, OpenError> {
        let mut count = 0;
        disk.scan(&Space::Levels.key(&[]), &mut |_, _| count += 1);
        let states = subscriptions.relations().map(|it| subscriptions.holder().state(it));
        let mut recalled = recall::are_too_many(count, states).then(Recalled::default);
        let needed = recalled.as_mut().map(|it| it.add(subscriptions.needed()));
        Self::scan(disk, app, |place, own| {
            if needed.as_ref().is_none_or(|it| it.contains(&place) || !recall::may_wait(&place.1)) {
                subscriptions.holder_mut().raise(place.0, &place.1, own.level);
            }
        })?;
        Ok(recalled)
    }

    /// Raises `holder` to the numbers that are `needed`.
    fn recall(disk: &mut dyn Storage, holder: &mut Holder, needed: &Needed) {
        for (tally, key) in &needed.keys {
            if let Some(record) = disk.get(&disk_key(*tally, key))
                && let Some(Self { level, .. }) =
                    require(stored::decode(&record).ok(), "level of a key", disk)
            {
                holder.raise(*tally, key, level);
            }
        }
        if !needed.tallies.is_empty() {
            let scanned = Self::scan(disk, &holder.app().clone(), |place, own| {
                if needed.contains(&place) {
                    holder.raise(place.0, &place.1, own.level);
                }
            });
            require(scanned.ok(), "level of a key", disk);
        }
    }

    /// Erases the numbers of the days that `holder` has closed.
    pub fn erase_closed(disk: &mut dyn Storage, holder: &Holder) -> Result<(), OpenError> {
        let mut closed = Vec::new();
        Self::scan(disk, holder.app(), |(tally, key), _| {
            closed.extend(holder.has_closed(tally, &key).then(|| disk_key(tally, &key)));
        })?;
        closed.iter().for_each(|key| disk.delete(key));
        Ok(())
    }

    /// Visits every number on disk.
    pub fn scan(
        disk: &mut dyn Storage,
        app: &App,
        mut visit: impl FnMut((RelationId, Key), Self),
    ) -> Result<(), OpenError> {
        let is_known = |(tally, key): &(RelationId, Key)| {
            // An earlier program may have written a tally that this one lacks.
            app.get(*tally).is_none_or(|it| it.tally_kind().is_some() && it.accepts_key(key))
        };
        let mut outcome = Ok(());
        disk.scan(&Space::Levels.key(&[]), &mut |name, value| match stored::decode(&name[1..])
            .ok()
            .filter(is_known)
            .zip(stored::decode(value).ok())
        {
            Some((place, own)) => visit(place, own),
            None => outcome = Err(OpenError::Damaged("level of a key")),
        });
        outcome
    }
}

impl Device {
    /// All that the device knows of one key. The holder alone may lack that, unless a row reads it.
    pub fn level(&mut self, disk: &mut dyn Storage, tally: RelationId, key: &Key) -> Level {
        self.recall_keys(disk, [(tally, key)].into_iter());
        self.step();
        self.holder().level(tally, key)
    }

    /// The same, if it needs no disk.
    pub fn level_in_memory(&self, tally: RelationId, key: &Key) -> Option<Level> {
        let has_own = self.recalled.as_ref().is_none_or(|it| it.contains(tally, key));
        (has_own && self.subscriptions.has_recalled(tally, key))
            .then(|| self.holder().level(tally, key))
    }

    /// Gives the holder all that the disk has of these keys.
    pub(super) fn recall_keys<'a>(
        &mut self,
        disk: &mut dyn Storage,
        keys: impl Iterator<Item = (RelationId, &'a Key)> + Clone,
    ) {
        let needed = |_: &Subscriptions| Needed {
            keys: keys.clone().map(|(tally, key)| (tally, key.clone())).collect(),
            ..Needed::default()
        };
        self.subscriptions.recall(disk, needed);
        self.recall_own(disk, needed);
    }

    /// Gives the holder the device's own numbers that are `needed`, if it lacks any.
    pub(super) fn recall_own(
        &mut self,
        disk: &mut dyn Storage,
        needed: impl FnOnce(&Subscriptions) -> Needed,
    ) {
        if let Some(recalled) = &mut self.recalled {
            let needed = recalled.add(needed(&self.subscriptions));
            OwnLevel::recall(disk, self.subscriptions.holder_mut(), &needed);
        }
    }
}

fn disk_key(tally: RelationId, key: &Key) -> Vec<u8> {
    Space::Levels.key(&[&stored::encode(&(tally, key))])
}
