//! What a state of one view may hold, so that one can be checked before it is built.

use super::{cut::Cut, labels};
use crate::{App, Key, RelationId, Type, Value};

/// The carriers and tallies of one view.
pub struct ViewShape<'a> {
    app: &'a App,
    cut: Cut,
    /// The type of each column of each carrier, where it has one.
    carriers: Vec<Vec<Option<Type>>>,
}

impl<'a> ViewShape<'a> {
    /// The shape of `view`, if there is such a relation.
    pub fn of(app: &'a App, view: RelationId) -> Option<Self> {
        let cut = app.get(view).map(|_| Cut::of(app, view))?;
        let domains = cut.carriers.iter().map(|plan| plan.domains(app).expect("it was checked"));
        let mut carriers: Vec<Vec<_>> =
            domains.map(|all| all.iter().map(|domain| domain.ty).collect()).collect();
        carriers.extend(labels::TYPES.map(|types| types.iter().copied().map(Some).collect()));
        Some(Self { app, cut, carriers })
    }

    /// How many columns the rows of `carrier` have, if there is such a carrier.
    pub fn width(&self, carrier: usize) -> Option<usize> {
        self.carriers.get(carrier).map(Vec::len)
    }

    /// Whether `carrier` holds the labels of cells, of which there are many, with few different rows.
    pub fn repeats_rows(&self, carrier: usize) -> bool {
        carrier == self.cut.carriers.len()
    }

    /// Whether `carrier` exists, and may hold this row.
    pub fn fits_row(&self, carrier: usize, row: &[Value]) -> bool {
        let mut types = row.iter().map(Value::type_of).enumerate();
        self.width(carrier) == Some(row.len())
            && types.all(|(column, found)| self.fits_column(carrier, column, found))
    }

    /// Whether this column exists, and may hold a value of type `found`, which is none for a null.
    pub fn fits_column(&self, carrier: usize, column: usize, found: Option<Type>) -> bool {
        let expected = self.carriers.get(carrier).and_then(|columns| columns.get(column));
        expected.is_some_and(|expected| expected.zip(found).is_none_or(|(a, b)| a == b))
    }

    /// Whether the view reads `tally`, and this is a key of it.
    pub fn fits_bound(&self, tally: RelationId, key: &Key) -> bool {
        self.cut.reads_tally(tally) && self.app[tally].accepts_key(key)
    }
}
