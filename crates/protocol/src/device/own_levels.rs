//! The device's one number for each key that it has written, on disk.
//!
//! A write adds to the number, and a download raises it to the edge's bound if that is higher. So
//! it never falls, never exceeds the true total, and reaches a cap even offline. Bounds are kept
//! with the views; what writes made of them is kept here. Cost: one record for each key written.

use driftwood_flow::{App, Combine, Holder, Key, RelationId};
use driftwood_lattice::Level;
use serde::{Deserialize, Serialize};

use crate::{OpenError, Storage, storage::Space, stored};

/// A key's number as of the last write to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct OwnLevel {
    pub level: Level,
    /// The [`Allowance`](super::allowance::Allowance)'s period at that write.
    pub period: u64,
}

impl OwnLevel {
    pub fn load(disk: &mut dyn Storage, tally: RelationId, key: &Key) -> Option<Self> {
        stored::decode(&disk.get(&disk_key(tally, key))?).ok()
    }

    pub fn save(self, disk: &mut dyn Storage, tally: RelationId, key: &Key) {
        disk.put(&disk_key(tally, key), &stored::encode(&self));
    }

    /// Erases the numbers of counters. A set's must stay, since the next write builds on it.
    pub fn forget_counts(disk: &mut dyn Storage, app: &App) {
        for (tally, relation) in app.relations() {
            if relation.tally_kind().is_some_and(|kind| kind.combine() == Combine::Sum) {
                let mut keys = Vec::new();
                disk.scan(&Space::Levels.key(&[]), &mut |name, _| {
                    let is_its = stored::decode::<(RelationId, Key)>(&name[1..])
                        .is_ok_and(|it| it.0 == tally);
                    keys.extend(is_its.then(|| name.to_vec()));
                });
                keys.iter().for_each(|key| disk.delete(key));
            }
        }
    }

    /// Raises `holder` to every number on disk.
    pub fn restore(
        disk: &mut dyn Storage,
        app: &App,
        holder: &mut Holder,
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
            Some(((tally, key), Self { level, .. })) => holder.raise(tally, &key, level),
            None => outcome = Err(OpenError::Damaged("level of a key")),
        });
        outcome
    }
}

fn disk_key(tally: RelationId, key: &Key) -> Vec<u8> {
    Space::Levels.key(&[&stored::encode(&(tally, key))])
}
