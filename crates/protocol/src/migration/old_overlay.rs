//! What an earlier release left on a device that had crossed a partition.
//!
//! It held one side's state, and an *overlay* of rows to hide and to add, by which it guessed at the
//! merge. Nothing writes one any more. The device goes on showing the same rows, and fetches the relation
//! whole, from the first edge that has every edit which it has shown.

use std::collections::BTreeSet;

use driftwood_flow::{App, Derivation, RelationId, Row, Support, ViewShape, ViewState};
use driftwood_lattice::{Dot, DotSet};
use serde::Deserialize;

use crate::{Storage, download::DownloadError, storage::Space};

const OVERLAYS: &[u8] = &[4];

#[derive(Deserialize)]
pub(crate) struct OldOverlay {
    /// The edits of every side that the device had met.
    pub shown: DotSet,
    _removals: ViewState,
    added: ViewState,
    /// The carriers and keys under which the state's own rows did not show.
    hidden: BTreeSet<(usize, Row)>,
}

impl OldOverlay {
    pub fn load(
        disk: &mut dyn Storage,
        relation: RelationId,
    ) -> Result<Option<Self>, DownloadError> {
        let overlay = disk.get(&key(relation)).map(|record| postcard::from_bytes(&record));
        overlay.transpose().or(Err(DownloadError::Malformed))
    }

    pub fn exists(disk: &mut dyn Storage, relation: RelationId) -> bool {
        disk.get(&key(relation)).is_some()
    }

    pub fn erase(disk: &mut dyn Storage, relation: RelationId) {
        disk.delete(&key(relation));
    }

    /// A state with the rows that `state` showed under it. Nothing may be merged into that.
    pub fn apply(
        &self,
        app: &App,
        relation: RelationId,
        state: &ViewState,
    ) -> Result<ViewState, DownloadError> {
        let keys = ViewShape::of(app, relation).ok_or(DownloadError::Malformed)?.keys();
        let mut carriers = Vec::new();
        for (carrier, columns) in keys.iter().enumerate() {
            let key = |row: &Row| Row::new(columns.iter().map(|&column| row[column].clone()));
            let own = state.carriers().nth(carrier).into_iter().flatten();
            let own = own.filter(|it| !self.hidden.contains(&(carrier, key(&it.row))));
            // Their dots may be dead in the state.
            let bare = |it: &Derivation| Derivation {
                row: it.row.clone(),
                support: Support::from_iter(None::<Dot>),
            };
            let added = self.added.carriers().nth(carrier).into_iter().flatten().map(bare);
            carriers.push(own.cloned().chain(added).collect());
        }
        let (dead, shadows) = (state.dead().clone(), state.shadows().clone());
        let shown = ViewState::from_parts(carriers, dead, shadows, state.bounds().clone());
        shown.check(app, relation).map(|()| shown).or(Err(DownloadError::Malformed))
    }
}

fn key(relation: RelationId) -> Vec<u8> {
    Space::Views.key(&[OVERLAYS, &relation.0.to_be_bytes()])
}
