//! Reading the tables on an edge's disk without starting an edge on it, as a restore does.
//!
//! Cost: a page of memory, however large the tables are.

use bytes::Bytes;
use driftwood_flow::{App, Catalog};
use driftwood_lattice::{DotSet, Lattice};

use super::{
    deferred,
    encoding::{decode_catalog, decode_unchecked},
    log,
    mixed::remake_batch,
    pages::{PAGE_BYTES, Section},
    permits::Enclosure,
};
use crate::{
    OpenError, Storage, batch::Batch, edge::ledger::stored_batches, storage::Space, stored,
};

/// Hands over the encoding of each page and edit. Together they are the latest tables.
fn scan(disk: &mut dyn Storage, visit: &mut dyn FnMut(&[u8])) -> bool {
    Section::Checkpoint.scan(disk, visit);
    Section::Backlog.scan(disk, visit);
    log::scan(disk, &mut |_, edit| visit(edit))
}

/// The encodings of the edits in the batches on `disk`, which may be nowhere else on it yet.
fn enclosed_edits(disk: &mut dyn Storage) -> impl Iterator<Item = Bytes> + use<> {
    let batches = stored_batches(disk).unwrap_or_default().into_iter();
    batches.flat_map(|it| Enclosure::read(&it.edits).unwrap_or_default().edits).map(|it| it.bytes)
}

/// The dots of the edits on an edge's disk, shown or not.
pub fn stored_edits(disk: &mut dyn Storage) -> DotSet {
    let mut dots = DotSet::new();
    let mut add = |bytes: &[u8]| _ = dots.merge(decode_unchecked(bytes).unwrap_or_default().seen());
    scan(disk, &mut add);
    deferred::scan(disk, |record| add(&record.edit));
    enclosed_edits(disk).for_each(|edit| add(&edit));
    dots
}

/// Whether `app` has the tables and columns of all the edits on an edge's disk.
pub(in crate::edge) fn are_stored_edits_of(app: &App, disk: &mut dyn Storage) -> bool {
    let mut are_all = true;
    let mut check = |bytes: &[u8]| are_all &= decode_catalog(bytes, app).is_ok();
    scan(disk, &mut check);
    deferred::scan(disk, |record| check(&record.edit));
    enclosed_edits(disk).for_each(|edit| check(&edit));
    are_all
}

/// The batches of the writes whose edits are logged or deferred on `disk`. Most have long been counted.
pub(in crate::edge) fn batches_of_edits(disk: &mut dyn Storage) -> Result<Vec<Batch>, OpenError> {
    let mut batches = Vec::new();
    log::scan(disk, &mut |_, edit| batches.extend(remake_batch(edit).transpose()));
    deferred::scan(disk, |record| batches.extend(remake_batch(&record.edit).transpose()));
    Result::from_iter(batches).map_err(|_| OpenError::Damaged("log of edits"))
}

/// Which edits the snapshots of a backup have. Only in a log does an edit still have its write's adds.
#[derive(Default)]
pub struct SnapshotEdits {
    in_any: DotSet,
    in_all: Option<DotSet>,
    logged: DotSet,
}

impl SnapshotEdits {
    /// Takes in one snapshot. What it lacks matters only if it `is_of_a_ledger`, whose adds come from it.
    pub fn add(&mut self, snapshot: &mut dyn Storage, is_of_a_ledger: bool) {
        let own = stored_edits(snapshot);
        self.in_any.merge(&own);
        if is_of_a_ledger {
            self.in_all = Some(match &self.in_all {
                Some(in_all) => in_all.difference(&in_all.difference(&own)),
                None => own,
            });
        }
        let mut note = |edit: &[u8]| {
            self.logged.merge(decode_unchecked(edit).unwrap_or_default().seen());
        };
        log::scan(snapshot, &mut |origin, edit| {
            if origin != log::Origin::Difference {
                note(edit);
            }
        });
        deferred::scan(snapshot, |record| note(&record.edit));
        enclosed_edits(snapshot).for_each(|edit| note(&edit));
    }

    /// Whether a restore can find the adds of every write that came between two of the snapshots.
    pub fn have_whole_writes(&self) -> bool {
        self.in_all.as_ref().is_none_or(|it| self.logged.covers(&self.in_any.difference(it)))
    }
}

/// The merge of several snapshots' tables. It is kept as a checkpoint, on a scratch disk.
#[derive(Default)]
pub(in crate::edge) struct MergedTables {
    seen: DotSet,
    pages: u64,
}

impl MergedTables {
    /// Adds to `scratch` what only `snapshot` has.
    pub fn add(
        &mut self,
        app: &App,
        snapshot: &mut dyn Storage,
        scratch: &mut dyn Storage,
    ) -> Result<(), OpenError> {
        // What this snapshot's pages lack is judged by the earlier snapshots alone: its own dots
        // may be named before their rows.
        let earlier = self.seen.clone();
        let (mut gathered, mut gathered_bytes, mut is_sound) = (Catalog::default(), 0, true);
        let has_read_all = scan(snapshot, &mut |bytes| {
            let Ok(part) = decode_catalog(bytes, app) else { return is_sound = false };
            self.seen.merge(part.seen());
            for page in part.pages_since(&earlier, PAGE_BYTES) {
                // Small edits share a page.
                gathered.merge(&page);
                gathered_bytes += crate::wire::size(&page);
                if gathered_bytes >= PAGE_BYTES {
                    self.put(&std::mem::take(&mut gathered), scratch);
                    gathered_bytes = 0;
                }
            }
        });
        // A snapshot without a new edit adds only removed dots that are known.
        if self.seen != earlier {
            self.put(&gathered, scratch);
        }
        snapshot.scan(&Section::Deferred.prefix(), &mut |key, stamp| scratch.put(key, stamp));
        if is_sound && has_read_all { Ok(()) } else { Err(OpenError::Damaged("checkpoint")) }
    }

    /// Whether they have the edits that `batch` encloses.
    pub fn have_edits_of(&self, batch: &Batch) -> bool {
        Enclosure::read(&batch.edits).is_ok_and(|it| self.seen.covers(&it.dots()))
    }

    fn put(&mut self, page: &Catalog, scratch: &mut dyn Storage) {
        scratch.put(&Section::Checkpoint.key(self.pages), &stored::encode(page));
        self.pages += 1;
    }

    /// Replaces the tables on `disk` by those on `scratch`.
    pub fn copy(scratch: &mut dyn Storage, disk: &mut dyn Storage) {
        [Space::Catalog, Space::Edits].iter().for_each(|space| disk.delete_prefix(&space.key(&[])));
        scratch.scan(&Space::Catalog.key(&[]), &mut |key, value| disk.put(key, value));
    }
}
