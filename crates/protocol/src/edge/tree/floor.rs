//! The sum of the siblings, which storage versions 3 and 4 kept in place of their latest totals.
//!
//! It is only read. An upgraded folder needs it, since its siblings may be older than its reads were.

use super::{Cells, vector::Counts};
use crate::{OpenError, Storage, storage::Space, stored};

/// Adds up the records, each of which has the rises since the one before.
pub(super) fn load(cells: &mut Cells, disk: &mut dyn Storage) -> Result<Counts, OpenError> {
    let mut floor = Counts::default();
    stored::load_each(&Space::Floor.key(&[]), "log of totals", disk, |_, record| {
        let rises = cells.resolve(&stored::decode(record).ok()?);
        rises.for_each(|(slot, rise)| floor.set(slot, floor.get(slot).saturating_add(rise)));
        Some(())
    })?;
    Ok(floor)
}
