//! Declares a [`Compound`]: its parts, and its view.

use super::{Draft, Fault, VALUE_WITH_OPTIONS, name_fault};
use crate::{
    AppError, Column, Compound, Concurrent, Definition, Export, Part, PartKind, Relation,
    Retention, TooLarge,
};

/// The view's plan grows with the square of this.
const VALUES: TooLarge = TooLarge { what: "values in one tally", limit: 32 };

impl Draft {
    /// Its columns are the key, and then one for each of `kinds`.
    pub(crate) fn compound(
        &mut self,
        name: &str,
        mut columns: Vec<Column>,
        kinds: &[PartKind],
        export: Export,
        retention: Retention,
    ) -> Result<(), AppError> {
        self.check_name(name)?;
        VALUES.check(kinds.len())?;
        let (key_len, mut draft) = (columns.len() - kinds.len(), self.clone());
        let mut parts = Vec::new();
        for ((index, value), &kind) in columns.iter().enumerate().skip(key_len).zip(kinds) {
            let own = kind.columns(value);
            let tally = format!("{name}.{}", own[own.len() - 1].name);
            let is_taken = columns[..index].iter().any(|it| it.name == value.name)
                || draft.app.find(&tally).is_some();
            let fault =
                name_fault(&value.name, is_taken).or(value_fault(value, kind, kinds, export));
            if let Some((problem, advice)) = fault {
                return Err(AppError::Column { index, name: value.name.clone(), problem, advice });
            }
            let all = [&columns[..key_len], &own].concat();
            let tally = Self::new_tally(&tally, all, kind.tally_kind(), export, retention)?;
            parts.push(Part { tally: draft.add_named(tally)?, kind });
        }

        let mut names = Vec::from_iter(columns.iter().map(|it| it.name.as_str()));
        names.extend((kinds == [PartKind::Once]).then_some("bindings"));
        let view = (export != Export::Only)
            .then(|| draft.view(name, &names, &Part::view_of(&parts, key_len)))
            .transpose()?;
        columns[key_len..].iter_mut().for_each(|value| value.nullable = true);
        let row = Relation::new(name, columns, key_len, Definition::Table(Concurrent::PickOne));
        let row = Relation { export, retention, ..row };
        draft.app.compounds.push(Compound { row, parts, view });
        *self = draft;
        Ok(())
    }
}

fn value_fault(value: &Column, kind: PartKind, all: &[PartKind], export: Export) -> Option<Fault> {
    let plain = Column { precision: value.precision, ..Column::new(&value.name, value.ty) };
    match kind {
        _ if *value != plain => Some(VALUE_WITH_OPTIONS),
        _ if !kind.is_level() && all.len() > 1 => {
            Some(("must be its tally's only value", "give it a table of its own"))
        }
        PartKind::Decimal(_, precision) if precision.digits() > PartKind::DIGITS_MAX => {
            Some(("has more digits than a tally can count", "give it at most 18"))
        }
        PartKind::Distinct if export != Export::Never => Some((
            "is an estimate, which the export cannot add to",
            "write export = 'never', and read it with `driftwood export NAME`",
        )),
        _ => None,
    }
}
