//! The rows of some pieces, built and added together, and the matching of names with their values.
//!
//! The pieces' removed dots must be known first, so that no memory goes to a row that has died.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::{Derivation, Key, RelationId, Row, Support, Value, ViewShape, ViewState};
use driftwood_lattice::{Dot, DotProbe, DotSet, Lattice, Level};
use smallvec::SmallVec;

use super::names::Names;
use crate::download::{DownloadError, Field, Item, Piece};

/// What some pieces say, but for their removed dots.
pub(super) struct Update<'a> {
    dead: DotProbe<'a>,
    names: &'a mut Names,
    shape: ViewShape<'a>,
    /// How many names there were before. The first value under a name stands.
    old_names: usize,
    /// Whether the pieces are all that the device has, so that their unused values are its spares.
    pub is_restoring: bool,
    carriers: Vec<Vec<Derivation>>,
    waiting: Vec<Waiting>,
    shadows: BTreeSet<(Dot, Dot)>,
    bounds: BTreeMap<(RelationId, Key), Level>,
}

/// A derivation that may lack a large value.
struct Waiting {
    carrier: usize,
    /// Each column's value, or else its name.
    row: SmallVec<[Result<Value, Dot>; 4]>,
    support: Support,
}

impl<'a> Update<'a> {
    /// An update that leaves out whatever rests on `dead`.
    pub fn new(dead: DotProbe<'a>, names: &'a mut Names, shape: ViewShape<'a>) -> Self {
        let (carriers, waiting, shadows, bounds) = Default::default();
        let old_names = names.len();
        Self {
            dead,
            old_names,
            is_restoring: false,
            names,
            shape,
            carriers,
            waiting,
            shadows,
            bounds,
        }
    }

    /// Adds what `piece` says.
    pub fn read(&mut self, piece: &Piece<'_>) -> Result<(), DownloadError> {
        let mut valid = true;
        piece.visit(|item| valid &= self.add(item).is_ok())?;
        if valid { Ok(()) } else { Err(DownloadError::Malformed) }
    }

    /// Whether any value was new.
    pub fn brings_values(&self) -> bool {
        self.names.len() > self.old_names
    }

    /// The state of all that was read, for a holder that knows `dead`. Unused values are dropped.
    pub fn finish(mut self, dead: &DotSet) -> Result<ViewState, DownloadError> {
        for Waiting { carrier, row, support } in std::mem::take(&mut self.waiting) {
            if !support.iter().any(|dot| dead.contains(dot)) {
                let row = row.into_iter().map(|column| column.or_else(|name| self.find(name)));
                self.admit(Waiting { carrier, row: row.collect(), support })?;
            }
        }
        match self.is_restoring {
            true => self.names.sweep(&[]),
            false => self.names.drop_unused_from(self.old_names),
        }
        let carriers = self.carriers.into_iter().map(in_order).collect();
        let state = ViewState::from_parts(carriers, DotSet::new(), self.shadows, self.bounds);
        self.waiting.is_empty().then_some(state).ok_or(DownloadError::Malformed)
    }

    fn add(&mut self, item: Item<'_, '_>) -> Result<(), DownloadError> {
        match item {
            Item::Shadow { loser, winner } => _ = self.shadows.insert((loser, winner)),
            Item::Value { name, value } if !self.dead.contains(name) => {
                if self.names.get(name).is_none() {
                    self.names.add(name, value.to_value().or(Err(DownloadError::Malformed))?);
                }
            }
            Item::Bound { tally, key, level } => {
                let key = bound_key(&self.shape, tally, key).ok_or(DownloadError::Malformed)?;
                self.bounds.entry((tally, key)).or_default().merge(&level);
            }
            Item::Derivation { carrier, .. } if self.shape.held_labels(carrier) => {}
            Item::Derivation { carrier, row, support } if !self.dead.contains_any(support) => {
                let column = |field: &Field<'_>| field.to_value().or_else(|name| self.find(name));
                let (row, support) = (row.iter().map(column), support.iter().copied());
                self.admit(Waiting { carrier, row: row.collect(), support: support.collect() })?;
            }
            Item::RemovedDots(_) | Item::Value { .. } | Item::Derivation { .. } => {}
        }
        Ok(())
    }

    fn find(&self, name: Dot) -> Result<Value, Dot> {
        self.names.get(name).cloned().ok_or(name)
    }

    fn admit(&mut self, waiting: Waiting) -> Result<(), DownloadError> {
        if waiting.row.iter().any(Result::is_err) {
            self.waiting.push(waiting);
            return Ok(());
        }
        let Waiting { carrier, row, support } = waiting;
        let row = Row::new(row.into_iter().map(Result::unwrap_or_default));
        if !self.shape.fits_row(carrier, &row) {
            return Err(DownloadError::Malformed);
        }
        self.carriers.resize_with(self.carriers.len().max(carrier + 1), Vec::new);
        self.carriers[carrier].push(Derivation { row, support });
        Ok(())
    }
}

/// The key of a bound, if the view can have one with these fields.
pub(super) fn bound_key(shape: &ViewShape, tally: RelationId, key: &[Field<'_>]) -> Option<Key> {
    let key: Option<Vec<_>> = key.iter().map(|field| field.to_value().ok()).collect();
    key.map(Key::new).filter(|key| shape.fits_bound(tally, key))
}

/// Sorts by a copy of each row's first value, which spares most comparisons a visit to the rows.
fn in_order(mut derivations: Vec<Derivation>) -> BTreeSet<Derivation> {
    derivations.sort_by_cached_key(|derivation| derivation.row.first().cloned());
    derivations.into_iter().collect()
}
