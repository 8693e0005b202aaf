//! The device's one number for each key that it has written, on disk.
//!
//! A write adds to the number, and a download raises it to the edge's bound if that is higher. So
//! it never exceeds the true total, reaches a cap even offline, and falls only in a reset. Bounds are
//! kept with the views; what writes made of them is kept here. Cost: one record for each key written.

use driftwood_flow::{App, Holder, Key, RelationId};
use driftwood_lattice::Level;
use serde::{Deserialize, Serialize};

use super::claims::Levels;
use crate::{OpenError, Storage, storage::Space, stored};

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
    /// go on top of it: if a reply was lost, the bound counts some of them already.
    pub fn rebuild(
        disk: &mut dyn Storage,
        app: &App,
        unsafe_totals: &Levels,
    ) -> Result<(), OpenError> {
        let mut kept = Vec::new();
        Self::scan(disk, app, |place, _| {
            kept.extend(unsafe_totals.get(&place).map(|&level| (place, Self::new(level))));
        })?;
        disk.delete_prefix(&Space::Levels.key(&[]));
        kept.into_iter().for_each(|((tally, key), own)| own.save(disk, tally, &key));
        Ok(())
    }

    /// Raises `holder` to every number on disk.
    pub fn restore(
        disk: &mut dyn Storage,
        app: &App,
        holder: &mut Holder,
    ) -> Result<(), OpenError> {
        Self::scan(disk, app, |(tally, key), own| holder.raise(tally, &key, own.level))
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

fn disk_key(tally: RelationId, key: &Key) -> Vec<u8> {
    Space::Levels.key(&[&stored::encode(&(tally, key))])
}
