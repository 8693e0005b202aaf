//! Previewing a filter that reads claims: its subqueries are derived only for the keys of its rows.

use std::collections::BTreeSet;

use super::{Selection, search::Search};
use crate::{BinaryOp, Derivation, Expr, Function, Key, Plan, Value};

impl Search<'_> {
    /// The `wanted` rows of `input` that are in the slice which `condition` selects.
    pub(super) fn admit(
        &mut self,
        input: &Plan,
        condition: &Expr,
        wanted: &Selection,
    ) -> Option<Vec<Derivation>> {
        let condition = condition.with_claims(self.claims);
        // A table of targets is keyed by what the claim gives, so only with that is it not scanned.
        let wanted = match input.scanned().len() {
            1 => self.narrow(wanted.clone(), &condition)?,
            _ => wanted.clone(),
        };
        let rows = self.derive(input, &wanted)?;

        // Each subquery becomes a further column, which says whether it has the row's key.
        let (width, mut subqueries) = (input.width(self.app), Vec::new());
        let condition = condition.replace(&mut |part| {
            let Expr::InQuery(key, query) = part else { return None };
            subqueries.push((key.clone(), query.clone()));
            Some(Expr::Column(width + subqueries.len() - 1))
        });
        let mut widened = Vec::from_iter(rows.iter().map(|it| it.row.to_vec()));
        for (key, query) in subqueries {
            let keys = rows.iter().map(|it| Expr::eval_key(&key, &it.row));
            let keys = keys.filter(|key| !key.contains(&Value::Null)).collect();
            let found =
                self.derive(&query, &Selection { columns: (0..key.len()).collect(), keys })?;
            let found =
                BTreeSet::from_iter(found.iter().map(|it| Key::new(it.row.iter().cloned())));
            widened
                .iter_mut()
                .for_each(|row| row.push(found.contains(&Expr::eval_key(&key, row)).into()));
        }
        let admitted = rows.into_iter().zip(widened).filter(|(_, row)| condition.holds(row));
        Some(admitted.map(|(derivation, _)| derivation).collect())
    }

    /// Adds to `wanted` each column that `condition` requires to have one of some constants.
    fn narrow(&mut self, mut wanted: Selection, condition: &Expr) -> Option<Selection> {
        for conjunct in condition.conjuncts() {
            let (column, constants) = match conjunct {
                Expr::Binary(BinaryOp::Eq, a, b) if a.as_column().is_some() => (&**a, vec![&**b]),
                Expr::Binary(BinaryOp::Eq, a, b) => (&**b, vec![&**a]),
                Expr::Call(Function::In, all) => (&all[0], all[1..].iter().collect()),
                _ => continue,
            };
            if let Some(column) = column.as_column().filter(|it| !wanted.columns.contains(it))
                && constants.iter().all(|it| it.columns().is_empty() && !it.reads_claims())
            {
                self.spend_on_keys(wanted.keys.len() * constants.len(), wanted.columns.len() + 1)?;
                let extended = |key: &Key| {
                    let with = |it: &&Expr| Key::new([&key[..], &[it.eval(&[])]].concat());
                    Vec::from_iter(constants.iter().map(with))
                };
                wanted.keys = wanted.keys.iter().flat_map(extended).collect();
                wanted.columns.push(column);
            }
        }
        Some(wanted)
    }
}
