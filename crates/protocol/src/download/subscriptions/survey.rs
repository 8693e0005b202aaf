//! What staged pieces will do, learnt without building a row: which dots they kill, which values
//! they lack, and that all of it fits the view.
//!
//! Invariant: pieces that pass their survey, and lack nothing, can be merged without an error.
//! Cost: one pass over each piece. It keeps a few bytes for each value, and none for a row.

use driftwood_flow::{Support, Type, ViewShape};
use driftwood_lattice::{Dot, DotProbe, DotSet, DotSetBuilder, Lattice};
use foldhash::HashMap;

use super::{names::Names, update::bound_key};
use crate::download::{DownloadError, Field, Item, Piece};

#[derive(Default)]
pub(super) struct Survey {
    pub dead: DotSet,
    /// The values that the pieces bring. The first under a name stands.
    brought: HashMap<Dot, Option<Type>>,
    /// Their size. One that comes twice counts twice.
    pub brought_bytes: usize,
    /// The values that the device has, and that the pieces name.
    reused: Vec<Dot>,
    unmet: Vec<Need>,
}

/// A column of a derivation that names a value which has not come.
struct Need {
    name: Dot,
    carrier: usize,
    column: usize,
    support: Support,
}

/// What the device holds already.
#[derive(Clone, Copy)]
pub(super) struct Holdings<'a> {
    pub shape: &'a ViewShape<'a>,
    pub names: &'a Names,
    pub dead: &'a DotSet,
}

impl Survey {
    /// Adds what `piece` says. After an error, nothing has been added.
    pub fn add(&mut self, piece: &Piece<'_>, held: Holdings) -> Result<(), DownloadError> {
        let (mut later, mut removed_dots, mut fits) =
            (Self::default(), DotSetBuilder::default(), true);
        piece.visit(|item| match item {
            Item::RemovedDots(run) => removed_dots.push(run),
            Item::Value { name, value } => {
                later.brought_bytes += match value {
                    Field::Text(text) => text.len(),
                    Field::Bytes(bytes) => bytes.len(),
                    _ => 0,
                };
                fits &= type_of(value).map(|ty| later.brought.entry(name).or_insert(ty)).is_ok();
            }
            Item::Derivation { carrier, .. } if held.shape.held_labels(carrier) => {}
            Item::Derivation { carrier, row, support } => {
                fits &= held.shape.width(carrier) == Some(row.len());
                for (column, &field) in row.iter().enumerate() {
                    let mut known = |name| match held.names.get(name) {
                        Some(value) => {
                            later.reused.push(name);
                            Some(value.type_of())
                        }
                        None => {
                            let brought = self.brought.get(&name).or(later.brought.get(&name));
                            let spare = || {
                                held.names
                                    .spare_type(name)
                                    .inspect(|_| later.reused.push(name))
                                    .map(Some)
                            };
                            brought.copied().or_else(spare)
                        }
                    };
                    match type_of(field).or_else(|name| known(name).ok_or(name)) {
                        Ok(ty) => fits &= held.shape.fits_column(carrier, column, ty),
                        Err(name) => {
                            let support = support.iter().copied().collect();
                            later.unmet.push(Need { name, carrier, column, support });
                        }
                    }
                }
            }
            Item::Bound { tally, key, .. } => fits &= bound_key(held.shape, tally, key).is_some(),
            Item::Shadow { .. } => {}
        })?;
        if !fits {
            return Err(DownloadError::Malformed);
        }
        self.dead.merge(&removed_dots.finish());
        later.brought.into_iter().for_each(|(name, ty)| _ = self.brought.entry(name).or_insert(ty));
        self.brought_bytes += later.brought_bytes;
        self.reused.append(&mut later.reused);
        self.unmet.append(&mut later.unmet);
        Ok(())
    }

    /// The names that live derivations still wait for. Fails if a value that came after its
    /// derivation does not fit it.
    pub fn lacking(&mut self, held: Holdings) -> Result<Vec<Dot>, DownloadError> {
        for need in std::mem::take(&mut self.unmet) {
            if need.support.iter().any(|dot| self.dead.contains(dot) || held.dead.contains(dot)) {
                continue;
            }
            match self.brought.get(&need.name).copied() {
                None => self.unmet.push(need),
                Some(ty) if held.shape.fits_column(need.carrier, need.column, ty) => {}
                Some(_) => return Err(DownloadError::Malformed),
            }
        }
        Ok(self.unmet.iter().map(|need| need.name).collect())
    }

    /// Drops the `names` that are of no more use. Call it once the holder has merged the removed dots.
    pub fn make_room(&self, names: &mut Names, dead: &DotProbe) {
        names.drop_dead(dead);
        if names.is_sweep_due(self.brought.len()) {
            names.sweep(&self.reused);
        }
    }

    /// The names whose values the pieces bring, in no order that may reach a result.
    pub fn brought(&self) -> impl Iterator<Item = Dot> {
        self.brought.keys().copied()
    }

    /// The names whose values the pieces take from the device.
    pub fn reused(&self) -> &[Dot] {
        &self.reused
    }
}

/// The type of a value, which is none for a null; or else its name.
fn type_of(field: Field<'_>) -> Result<Option<Type>, Dot> {
    match field {
        Field::Text(_) => Ok(Some(Type::Text)),
        Field::Bytes(_) => Ok(Some(Type::Bytes)),
        Field::LogicalInt(ty, _) | Field::LogicalBytes(ty, _) => Ok(Some(ty)),
        small => small.to_value().map(|value| value.type_of()),
    }
}
