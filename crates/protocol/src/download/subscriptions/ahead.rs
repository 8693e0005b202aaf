//! What a device keeps while it has shown edits that its present edge lacks.
//!
//! That begins when it crosses a partition, and ends at the first edge that has all those edits.

use driftwood_flow::{App, Overlay, RelationId};
use driftwood_lattice::DotSet;

use crate::{Storage, download::DownloadError, storage::Space};

const AHEAD: &[u8] = &[4];

/// Stores the `overlay` of `relation`, with all the edits that have been `shown`.
pub(super) fn save(
    disk: &mut dyn Storage,
    relation: RelationId,
    shown: &DotSet,
    overlay: &Overlay,
) {
    disk.put(&key(relation), &postcard::to_stdvec(&(shown, overlay)).expect("it serializes"));
}

/// Reads what [`save`] stored, if anything. `app` defines the relation.
pub(super) fn load(
    disk: &mut dyn Storage,
    relation: RelationId,
    app: &App,
) -> Result<Option<(DotSet, Overlay)>, DownloadError> {
    let Some(record) = disk.get(&key(relation)) else { return Ok(None) };
    let ahead = postcard::from_bytes::<(DotSet, Overlay)>(&record).ok();
    let ahead = ahead.filter(|(_, overlay)| overlay.check(app, relation).is_ok());
    ahead.map(Some).ok_or(DownloadError::Malformed)
}

pub(super) fn erase(disk: &mut dyn Storage, relation: RelationId) {
    disk.delete(&key(relation));
}

fn key(relation: RelationId) -> Vec<u8> {
    Space::Views.key(&[AHEAD, &relation.0.to_be_bytes()])
}
