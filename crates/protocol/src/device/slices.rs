//! What [slices](crate::download::slice) add to a device's checks, and to its disk.
//!
//! An edge judges a total only if its key is in the device's slice, or a check would tell of other
//! slices' counts. But a device keeps the level of a row that has left, since the row may come back.
//! So it notes the keys that a check has left out, and checks each when it is next in a slice.
//! It does the same for the keys of tallies that its role may not read yet.

use std::collections::BTreeSet;

use driftwood_flow::{Key, RelationId};
use xxhash_rust::xxh3::xxh3_64;

use super::{Device, claims::Levels};
use crate::{
    OpenError, Storage,
    check::sliced_tallies,
    download::Subscriptions,
    storage::{Space, require},
    stored,
};

/// Hashes of the keys whose levels no check has covered in the present epoch.
#[derive(Clone, Debug)]
pub(super) struct Unchecked(BTreeSet<[u8; 8]>);

impl Unchecked {
    fn load(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let hashes = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        let hashes = require(hashes.ok(), "record of losses", disk);
        Ok(Self(hashes.ok_or(OpenError::Damaged("record of losses"))?.unwrap_or_default()))
    }

    pub fn save(&self, disk: &mut dyn Storage) {
        if self.0.is_empty() {
            disk.delete(&key())
        } else {
            disk.put(&key(), &stored::encode(&self.0))
        }
    }
}

impl Device {
    /// Whether a slice has been erased since [`Self::note_scrubbed`]. A store may keep what was deleted in
    /// its free space, so have it overwrite that.
    pub fn needs_scrub(disk: &mut dyn Storage) -> bool {
        disk.get(&Subscriptions::scrub_key()).is_some()
    }

    /// Says that the store has no trace left of what was deleted.
    pub fn note_scrubbed(disk: &mut dyn Storage) {
        disk.delete(&Subscriptions::scrub_key());
    }

    /// The levels that a check must claim now, if one is due, and the keys that it leaves out.
    pub(super) fn levels_to_check(
        &self,
        disk: &mut dyn Storage,
    ) -> Result<Option<(Levels, Unchecked)>, OpenError> {
        let (is_new_epoch, mut unchecked) = (self.losses.epoch.is_none(), Unchecked::load(disk)?);
        if !is_new_epoch && unchecked.0.is_empty() {
            return Ok(None);
        }
        let mut levels = self.claimed_levels(disk)?;
        let outside = self.keep_judged(&mut levels);
        if is_new_epoch {
            return Ok(Some((levels, outside)));
        }
        levels.retain(|place, _| unchecked.0.remove(&hash(place)));
        Ok((!levels.is_empty()).then_some((levels, unchecked)))
    }

    /// Takes the keys that an edge would not judge out of `levels`.
    fn keep_judged(&self, levels: &mut Levels) -> Unchecked {
        let (app, role) = (self.subscriptions.followed(), &self.identity.role);
        let readable = app.relations().filter(|&(id, _)| app.may_read(role, id));
        let visible = BTreeSet::from_iter(readable.flat_map(|(id, _)| app.variables_of(id)));
        let tallies = sliced_tallies(app, role);
        let slices = self.subscriptions.keys_of_slices();
        let outside = levels.extract_if(.., |place, _| {
            !visible.contains(&place.0)
                || tallies.contains(&place.0) && !slices.iter().any(|keys| keys.contains(place))
        });
        Unchecked(outside.map(|(place, _)| hash(&place)).collect())
    }
}

fn hash(place: &(RelationId, Key)) -> [u8; 8] {
    xxh3_64(&stored::encode(place)).to_le_bytes()
}

fn key() -> Vec<u8> {
    Space::Device.key(&[b"keys outside slices"])
}
