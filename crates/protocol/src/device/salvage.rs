//! What a device keeps of a damaged disk.
//!
//! Nearly all its bytes are downloads, which any edge can send again. So it drops those, as in a reset,
//! and keeps what nobody else may have: its record and its outbox.
//!
//! Invariant: every stream of the result is closed. So even an old record gives no stamp out twice.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use bytes::Bytes;
use driftwood_flow::{App, RelationId};
use driftwood_lattice::Lattice;

use super::{
    Device, Identity, carried, local_entries, losses::Losses, own_levels::OwnLevel,
    record::DeviceRecord, unreflected::UnreflectedLedgers,
};
use crate::{
    MemoryStorage, OpenError, STORAGE_VERSION, Start, Storage,
    download::{Subscriptions, set_lengths},
    migrate,
    storage::Space,
    stored,
};

/// The storage versions whose spare has the present form. A change to the record must raise the first.
const SPARE_VERSIONS: RangeInclusive<u32> = 5..=STORAGE_VERSION;

/// Each key's values that lie anywhere in a damaged database's file, and fit their checksums. Any of
/// them may have been replaced or deleted since.
pub type Strays = BTreeMap<Vec<u8>, Vec<Vec<u8>>>;

/// A sound disk, made from a damaged one.
pub struct Salvaged {
    /// All its entries. No witness may vouch for it.
    pub disk: MemoryStorage,
    /// Whether the damage has cost local rows or counts, or updates that were not yet safe, or may have.
    /// The updates that the record knows of are in doubt.
    pub has_lost_writes: bool,
}

/// The record and the subscriptions, to be kept outside the database. In it, one bad sector can take
/// both copies of the one, or all trace of the other.
pub struct Spare {
    /// What to give [`Device::salvage`].
    pub bytes: Bytes,
    /// How much the device has written, and what it holds. While those stay, an older spare
    /// will do nearly as well. One that lacks a write cannot show that a log has lost that write.
    pub outline: (u64, Vec<RelationId>),
}

impl Device {
    /// Take it after each commit.
    pub fn spare(&self) -> Spare {
        let held = Vec::from_iter(self.subscribed());
        let bytes = stored::encode(&(STORAGE_VERSION, &held, stored::encode(&self.record)));
        let (saved, local) = self.record.writes();
        Spare { bytes, outline: (saved.wrapping_add(local), held) }
    }

    /// How many writers it has had, and how many updates it will never send.
    pub fn outbox_outline(&self) -> (u64, u64) {
        (self.record.outbox.writers, self.record.outbox.gaps().refused().len())
    }

    /// The keys and values of its record and its discards, once it has written. With those among the `strays`, the
    /// outbox's pages alone can be salvaged. Earlier values will do while the [outline](Self::outbox_outline) stays.
    pub fn record_entries(&self) -> Vec<(Vec<u8>, Vec<u8>)> {
        let ([key, _], outbox) = (DeviceRecord::keys(), &self.record.outbox);
        let record = (outbox.writers > 0).then(|| (key, stored::encode(&self.record).into()));
        let discards =
            (!outbox.gaps().refused().is_empty()).then(|| outbox.gaps().discards_entry());
        record.into_iter().chain(discards).collect()
    }

    /// Whether `spare` knows of writes that `disk` lacks, as when the one page that they changed has gone back,
    /// or the database has been emptied.
    pub fn is_behind_spare(disk: &mut dyn Storage, spare: &[u8]) -> bool {
        open_spare(spare)
            .is_some_and(|(held, record)| DeviceRecord::is_behind(disk, &record, !held.is_empty()))
    }

    /// Whether `spare` is of this release or an earlier one.
    pub fn reads_spare(spare: &[u8]) -> bool {
        open_spare(spare).is_some()
    }

    /// Whether `strays` are from a device's folder.
    pub fn has_left(strays: &Strays) -> bool {
        DeviceRecord::keys().iter().any(|key| strays.contains_key(key))
    }

    /// Makes a disk from the entries that are left of one of storage `version`, among which a damaged
    /// one has an empty value. Fails if no copy of the device's record is sound, among those, the
    /// `strays` and the `spare`.
    pub fn salvage(
        app: Arc<App>,
        identity: &Identity,
        version: u32,
        mut disk: MemoryStorage,
        strays: &Strays,
        spare: Option<&[u8]>,
    ) -> Result<Salvaged, OpenError> {
        let mut held =
            BTreeSet::from_iter(disk.0.keys().filter_map(|key| Subscriptions::owner_of(key)));
        disk.0.retain(|_, value| !value.is_empty());
        let has_lost_locals = local_entries::salvage(&mut disk, &app);
        let seen = Subscriptions::salvage_levels(&mut disk);
        disk.delete_prefix(&Space::Views.key(&[]));
        carried::erase(&mut disk);
        migrate(version, &mut disk)?;
        set_lengths::keep(&mut disk, [&app, &app], seen.iter().flatten());

        let (spare_held, spare_record) = spare.and_then(open_spare).unwrap_or_default();
        held.extend(spare_held);
        let may_be_old = DeviceRecord::recover(&mut disk, strays, &spare_record);
        held.extend(noted_subscriptions(&mut disk));
        if may_be_old {
            held.extend(strays.keys().filter_map(|key| Subscriptions::owner_of(key)));
        }
        let record = DeviceRecord::load(&mut disk, &app, identity.subject())?;
        let mut record = record.ok_or(OpenError::Damaged("record of the device"))?;
        if may_be_old {
            record.outbox.catch_up(&mut disk, strays);
        }
        let has_lost_writes =
            record.outbox.cut_at_damage(&mut disk, strays) || may_be_old || has_lost_locals;
        record.outbox.salvage_discards(&mut disk, strays);
        record.outdate_plans();
        record.save(&mut disk);
        Losses::note_salvage(&mut disk);
        UnreflectedLedgers::note_salvage(&record.outbox, &mut disk);

        let mut device =
            Self::open(app, identity, Start { vouched: false, entropy: 0 }, &mut disk)?;
        for relation in held.into_iter().filter(|&it| device.app.get(it).is_some()) {
            device.subscriptions.subscribe(&mut disk, relation);
            note_subscription(&mut disk, relation, true);
        }
        // A number that was damaged is at least what is still on its way.
        let mut totals = device.unsafe_totals(&mut disk)?;
        // What an earlier application does not know may be a later one's rows, which have no number.
        let apps = [&device.app, device.subscriptions.followed()];
        totals.retain(|(id, _), _| {
            apps.iter().any(|app| app.get(*id).is_some_and(|it| it.tally_kind().is_some()))
        });
        for ((tally, key), level) in totals {
            let level = level.joined(&device.level(&mut disk, tally, &key));
            OwnLevel::new(level).save(&mut disk, tally, &key);
        }
        Ok(Salvaged { disk, has_lost_writes })
    }
}

/// The subscriptions, and the record.
fn open_spare(bytes: &[u8]) -> Option<(Vec<RelationId>, Bytes)> {
    let (version, held, record) = stored::decode::<(u32, _, _)>(bytes).ok()?;
    SPARE_VERSIONS.contains(&version).then_some((held, record))
}

/// Notes beside the record whether `relation` is held, since damage may take all of its download.
pub(super) fn note_subscription(disk: &mut dyn Storage, relation: RelationId, is_held: bool) {
    let key = subscription_key(&relation.0.to_be_bytes());
    // An empty value would pass for a damaged one.
    if is_held { disk.put(&key, &[1]) } else { disk.delete(&key) }
}

pub(super) fn noted_subscriptions(disk: &mut dyn Storage) -> Vec<RelationId> {
    let (prefix, mut noted) = (subscription_key(&[]), Vec::new());
    disk.scan(&prefix, &mut |key, _| {
        noted.extend(key[prefix.len()..].try_into().map(|id| RelationId(u32::from_be_bytes(id))));
    });
    noted
}

fn subscription_key(relation: &[u8]) -> Vec<u8> {
    Space::Device.key(&[b"s", relation])
}
