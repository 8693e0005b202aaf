//! The version of what is stored, and the way up from an earlier one.
//!
//! A folder has one version, which the store keeps. When a stored type changes, copy its old shape
//! into a `migrate` function beside it, and call that from [`migrate`]. A version that has not been
//! released needs no step of its own: change the step that leads to it.
//!
//! A view's edition and an application's digest are stored too, so the plans that they hash must stay.
//!
//! Folders that versions 2, 3 and 6 really wrote are in `crates/cli/tests/folders`. Every commit must open them,
//! and the disks of versions 3 to 6 in `crates/fuzz/tests`. Version 5 only adds records, which an earlier
//! release would leave stale.

use std::ops::RangeInclusive;

use crate::{OpenError, Storage, device, download, edge};

/// The version of the records, and of the database that holds them.
pub const STORAGE_VERSION: u32 = 7;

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
        device::migrate_record(version, disk)?;
        edge::migrate_sealed_books(disk)?;
    }
    if version < 6 {
        edge::migrate_lineages(disk);
    }
    Ok(())
}
