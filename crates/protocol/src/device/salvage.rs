//! What a device keeps of a damaged disk.
//!
//! Nearly all its bytes are downloads, which any edge can send again. So it drops those, as in a reset,
//! and keeps what nobody else may have: its record and its outbox.

use std::{collections::BTreeSet, sync::Arc};

use driftwood_flow::App;
use driftwood_lattice::Lattice;

use super::{Device, Identity, carried, losses::Losses, own_levels::OwnLevel, record::Record};
use crate::{
    MemoryStorage, OpenError, Start, Storage, download::Subscriptions, migrate, storage::Space,
};

/// A sound disk, made from a damaged one.
pub struct Salvaged {
    /// All its entries. No witness may vouch for it.
    pub disk: MemoryStorage,
    /// Whether the damage has cost updates that were not yet safe. They are in doubt.
    pub has_lost_writes: bool,
}

impl Device {
    /// Makes a disk from the entries that are left of one of storage `version`, among which a damaged
    /// one has an empty value. Fails if the device's record is among those.
    pub fn salvage(
        app: Arc<App>,
        identity: &Identity,
        version: u32,
        mut disk: MemoryStorage,
    ) -> Result<Salvaged, OpenError> {
        let held =
            BTreeSet::from_iter(disk.0.keys().filter_map(|key| Subscriptions::owner_of(key)));
        disk.0.retain(|_, value| !value.is_empty());
        disk.delete_prefix(&Space::Views.key(&[]));
        carried::erase(&mut disk);
        migrate(version, &mut disk)?;

        let record = Record::load(&mut disk, &app, &identity.subject)?;
        let mut record = record.ok_or(OpenError::Damaged("record of the device"))?;
        let has_lost_writes = record.outbox.cut_at_damage(&mut disk);
        record.subscription_mark = record.subscription_mark.wrapping_add(1);
        record.save(&mut disk);
        Losses::note_salvage(&mut disk);

        let mut device =
            Self::open(app, identity, Start { vouched: false, entropy: 0 }, &mut disk)?;
        for relation in held.into_iter().filter(|&it| device.app.get(it).is_some()) {
            device.subscriptions.subscribe(&mut disk, relation);
        }
        // A number that was damaged is at least what is still on its way.
        for ((tally, key), level) in device.unsafe_totals(&mut disk)? {
            let level = level.joined(&device.holder().level(tally, &key));
            OwnLevel::new(level).save(&mut disk, tally, &key);
        }
        Ok(Salvaged { disk, has_lost_writes })
    }
}
