//! The SQL file by which a held relation is read, and what is left of its earlier editions.
//!
//! The program's own file may be older or newer than the one that its rows were derived under, and
//! it may be replaced while the device is offline. So each relation keeps its own.

use std::{collections::BTreeMap, sync::Arc};

use driftwood_flow::{App, Key, RelationId};
use driftwood_lattice::{Lattice, Level};
use serde::{Deserialize, Serialize};

use super::past_bounds;
use crate::{
    Storage,
    download::DownloadError,
    storage::{Space, require},
};

const SOURCES: &[u8] = &[2];

#[derive(Default, Serialize, Deserialize)]
struct StoredSource {
    sql: String,
    /// Bounds that the device has shown, and that a state which it fetched anew did not reach.
    levels: Vec<((RelationId, Key), Level)>,
}

/// Notes that `relation` is read by `app`, and keeps `levels` beside those already kept.
pub(super) fn save(
    disk: &mut dyn Storage,
    relation: RelationId,
    app: &App,
    mut levels: BTreeMap<(RelationId, Key), Level>,
) {
    for (place, level) in self::levels(disk, relation) {
        levels.entry(place).or_default().merge(&level);
    }
    write(
        disk,
        relation,
        &StoredSource { sql: app.source().into(), levels: levels.into_iter().collect() },
    );
}

/// The levels that were kept.
pub(super) fn levels(
    disk: &mut dyn Storage,
    relation: RelationId,
) -> Vec<((RelationId, Key), Level)> {
    read(disk, relation).unwrap_or_default().levels
}

pub(super) fn forget_levels(disk: &mut dyn Storage, relation: RelationId) {
    forget_levels_if(disk, relation, |_| true);
    past_bounds::erase(disk, relation);
}

pub(super) fn forget_levels_if(
    disk: &mut dyn Storage,
    relation: RelationId,
    is_forgotten: impl Fn(&(RelationId, Key)) -> bool,
) {
    if let Some(mut record) = read(disk, relation) {
        record.levels.retain(|(place, _)| !is_forgotten(place));
        write(disk, relation, &record);
    }
}

/// The application that `relation` is read by, which is often the `followed` one or the game's `own`.
pub(super) fn load(
    disk: &mut dyn Storage,
    relation: RelationId,
    followed: &Arc<App>,
    own: &Arc<App>,
) -> Result<Arc<App>, DownloadError> {
    let StoredSource { sql, .. } = read(disk, relation).ok_or(DownloadError::Malformed)?;
    // A program that was built without SQL has fetched nothing under its own application.
    let known = [followed, own].into_iter().find(|app| app.source() == sql);
    let known = known.or(sql.is_empty().then_some(own)).cloned();
    let app = known.or_else(|| crate::version::compile(&sql).ok());
    app.filter(|app| app.get(relation).is_some()).ok_or(DownloadError::Malformed)
}

/// The application that `relation` is read by, from its stored file alone.
pub(super) fn compile(disk: &mut dyn Storage, relation: RelationId) -> Option<Arc<App>> {
    let app = crate::version::compile(&read(disk, relation)?.sql).ok();
    app.filter(|app| app.get(relation).is_some())
}

pub(super) fn erase(disk: &mut dyn Storage, relation: RelationId) {
    disk.delete(&key(relation));
    past_bounds::erase(disk, relation);
}

fn read(disk: &mut dyn Storage, relation: RelationId) -> Option<StoredSource> {
    let record = disk.get(&key(relation))?;
    require(postcard::from_bytes(&record).ok(), "view", disk)
}

fn write(disk: &mut dyn Storage, relation: RelationId, record: &StoredSource) {
    disk.put(&key(relation), &postcard::to_stdvec(record).expect("a source serializes"));
}

fn key(relation: RelationId) -> Vec<u8> {
    Space::Views.key(&[SOURCES, &relation.0.to_be_bytes()])
}
