//! One member of a slice: as it travels and is stored, and as it is held.

use driftwood_flow::{Derivation, Row, Support, Value, ViewShape};
use driftwood_lattice::Dot;
use serde::{Deserialize, Serialize};

use crate::download::slice::{member_hash, row_hash};

/// A member without its large values.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    pub carrier: usize,
    /// Each column's value, or else its name.
    pub columns: Vec<Result<Value, Dot>>,
    pub support: Vec<Dot>,
    pub membership: Vec<Dot>,
}

/// A member in memory. It shares its row and support with the holder.
pub(super) struct Member {
    pub carrier: usize,
    pub derivation: Derivation,
    pub membership: Support,
    /// The names of its large values.
    pub names: Support,
}

impl Member {
    pub fn dots(&self) -> impl Iterator<Item = Dot> {
        self.derivation.support.iter().chain(self.membership.iter())
    }

    /// What the holder has of it. Members that differ only in their memberships are one row.
    pub fn row(&self) -> (usize, &Derivation) {
        (self.carrier, &self.derivation)
    }
}

impl Record {
    pub fn hash(&self) -> u64 {
        member_hash(row_hash(self.carrier, &self.columns, &self.support), &self.membership)
    }

    pub fn names(&self) -> impl Iterator<Item = Dot> {
        self.columns.iter().filter_map(|column| column.as_ref().err().copied())
    }

    /// Whether the view can have it, as far as that can be told without its large values.
    pub fn fits(&self, shape: &ViewShape) -> bool {
        let row = Vec::from_iter(self.columns.iter().map(|it| it.clone().unwrap_or_default()));
        shape.fits_row(self.carrier, &row)
    }

    /// `None` if a large value is missing, or does not fit its column.
    pub fn resolve<'a>(
        &self,
        shape: &ViewShape,
        value_of: impl Fn(Dot) -> Option<&'a Value>,
    ) -> Option<Member> {
        let value = |column: &Result<Value, Dot>| match column {
            Ok(value) => Some(value.clone()),
            Err(name) => value_of(*name).cloned(),
        };
        let row = Row::new(self.columns.iter().map(value).collect::<Option<Vec<_>>>()?);
        shape.fits_row(self.carrier, &row).then(|| Member {
            carrier: self.carrier,
            derivation: Derivation { row, support: self.support.iter().copied().collect() },
            membership: self.membership.iter().copied().collect(),
            names: self.names().collect(),
        })
    }
}
