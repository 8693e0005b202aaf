//! The version of what is stored, and the way up from an earlier one.
//!
//! A folder has one version, which the store keeps. When a stored type changes, add a step to the file
//! that is named for the new version, and call it from [`migrate`]. Spell out both the shape that it reads
//! and the one that it writes, so that the next change to the type leaves the step alone. A version that
//! has not been released needs no step of its own: change the step that leads to it.
//!
//! The step to version 3 is in `download/subscriptions/migration.rs`, since it is made of that module's
//! private parts. Two old forms are read as they are, and never rewritten: [`old_overlay`] and [`old_summary`].
//!
//! A view's edition and an application's digest are stored too, so the plans that they hash must stay.
//!
//! Folders that versions 2, 3 and 6 to 10 really wrote are in `crates/cli/tests/folders`. Every commit must open them,
//! and the disks of versions 3 to 11 in `crates/fuzz/tests`. Versions 5 and 10 add records, which an earlier
//! release would leave stale. Version 12 has a new form of [`driftwood_lattice::RowState`], which reads the old one too.

mod lost_totals;
pub(crate) mod old_overlay;
pub(crate) mod old_summary;
mod to_version_11;
mod to_version_4;
mod to_version_6;
mod to_version_7;
mod to_version_8;
mod to_version_9;

use std::ops::RangeInclusive;

use crate::{MemoryStorage, OpenError, Storage, device, download, storage::Space};

/// The version of the records, and of the database that holds them.
pub const STORAGE_VERSION: u32 = 12;

/// The versions that can be opened. 2 was the first to be released.
pub const STORAGE_VERSIONS: RangeInclusive<u32> = 2..=STORAGE_VERSION;

/// Rewrites an edge's or a device's records, of `version`, as those of [`STORAGE_VERSION`].
///
/// The result depends on the disk alone, so a store that cannot commit it yet may repeat it.
pub fn migrate(version: u32, disk: &mut dyn Storage) -> Result<(), OpenError> {
    if version < 3 {
        download::migrate_views(disk)?;
    }
    if version < 4 {
        to_version_4::device_record(version, disk)?;
        to_version_4::sealed_books(disk)?;
    }
    if version < 6 {
        to_version_6::disk_incarnations(disk);
    }
    if version < 7 {
        to_version_7::carried_sums(disk)?;
        to_version_7::pending_log(disk)?;
    }
    if version < 8 {
        to_version_8::orphaned_totals(disk)?;
    }
    if version < 9 {
        to_version_9::holds(disk)?;
    }
    if version < 11 {
        to_version_11::STEPS.iter().try_for_each(|step| step(disk))?;
    }
    Ok(())
}

/// The version of a folder whose header gives `claimed`, with no copy to check that against. Releases
/// before version 6 wrote no copy, so a flipped bit could pass for another version.
///
/// It goes by a record whose form has changed, which `get` reads. Versions that it cannot tell apart
/// are migrated alike. If no record says anything, `claimed` stands.
pub fn version_by_records(claimed: u32, get: &dyn Fn(&[u8]) -> Option<Vec<u8>>) -> u32 {
    let alone = |key: Vec<u8>| Some(MemoryStorage([(key.clone(), get(&key)?)].into()));
    if let Some(record) = alone(Space::Device.key(&[])) {
        let fits = |&version: &u32| {
            let mut disk = record.clone();
            STORAGE_VERSIONS.contains(&version)
                && migrate(version, &mut disk).is_ok()
                && device::has_sound_record(&mut disk)
        };
        // A later version would skip the steps after it, and would have written the copy.
        let others = (2..6).rev().chain(STORAGE_VERSIONS.rev());
        return [claimed.min(5)].into_iter().chain(others).find(fits).unwrap_or(claimed);
    }
    if matches!(claimed, 4 | 5) || get(&Space::Edge.key(&[])).is_none() {
        return claimed;
    }
    // Every edge has stored a revision since version 4, and its disk incarnations changed in version 6.
    if get(&Space::Edge.key(&[b"revision"])).is_none() {
        return if claimed == 2 { 2 } else { 3 };
    }
    let has_old_disk_incarnations = alone(Space::Edge.key(&[b"epoch"])).is_some_and(|record| {
        let mut disk = record.clone();
        to_version_6::disk_incarnations(&mut disk);
        disk.0 != record.0
    });
    if has_old_disk_incarnations { 5 } else { claimed }
}
