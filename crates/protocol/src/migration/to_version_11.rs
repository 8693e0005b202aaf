//! The steps to storage version 11, from the folders of `c662031f`.

use crate::{OpenError, Storage};

/// Rewrites one kind of record. It is given every folder, an edge's or a device's.
type Step = fn(&mut dyn Storage) -> Result<(), OpenError>;

/// In the order in which they run.
pub(super) const STEPS: &[Step] = &[uncopied_set_lengths, permits, super::lost_totals::migrate];

/// A permit is now read from its batch. An edit that had one stored shows when its edge or a roll call brings it.
fn permits(disk: &mut dyn Storage) -> Result<(), OpenError> {
    disk.delete_prefix(&crate::storage::Space::Edge.key(&[b"permits"]));
    Ok(())
}

/// A download from before `c662031f` has the only copy of its sets' lengths, and may be in any earlier
/// folder. Copying them takes room, which a migration must not, so the device is only told to.
fn uncopied_set_lengths(disk: &mut dyn Storage) -> Result<(), OpenError> {
    if disk.get(&crate::storage::Space::Device.key(&[])).is_some() {
        disk.put(&crate::download::set_lengths::uncopied_key(), &[]);
    }
    Ok(())
}
