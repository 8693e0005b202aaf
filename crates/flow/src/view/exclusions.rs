//! Telling the holder of a view that an update keeps a row out of it, such as `active = false`.
//!
//! The death of the cell before it usually says that. But the other side of a partition may have
//! written the same cell, and its rows rest on its own write, which nobody has killed yet. So a view's
//! state has one more carrier, with an *exclusion* for each such update. It has two dots, the row's
//! presence and the update's, and no data. Only an [overlay](super::overlay) reads it.
//!
//! Invariant: while an excluding update is alive, its replica derives nothing from that row.
//! Cost: about six bytes for each row that is so excluded.

use std::collections::BTreeMap;

use driftwood_lattice::{Dot, table::Cell};

use super::cut::Cut;
use crate::{Derivation, Expr, Plan, Relation, RelationId, Row, Type, Value};

/// The one column says whether the presence is the first of the two dots.
pub(super) const TYPES: [Option<Type>; 1] = [Some(Type::Bool)];

/// For each table, the conditions on a single column that every use of it in the carriers has.
pub(super) fn conditions(cut: &Cut) -> BTreeMap<RelationId, Vec<Expr>> {
    let mut conditions = BTreeMap::new();
    cut.carriers.iter().for_each(|carrier| note_scans(carrier, &[], &mut conditions));
    conditions
}

/// `tests` are the conditions of the filter directly above `plan`, if there is one.
fn note_scans(plan: &Plan, tests: &[&Expr], conditions: &mut BTreeMap<RelationId, Vec<Expr>>) {
    match plan {
        Plan::Scan(table) => {
            let on_one_column = tests.iter().copied().filter(|test| test.columns().len() == 1);
            let common =
                conditions.entry(*table).or_insert_with(|| on_one_column.cloned().collect());
            common.retain(|test| tests.contains(&test));
        }
        Plan::Filter { input, condition } => note_scans(input, &condition.conjuncts(), conditions),
        _ => plan.inputs().into_iter().for_each(|input| note_scans(input, &[], conditions)),
    }
}

/// The exclusion for an update of `row`, if its value fails one of the table's `conditions`.
pub(super) fn exclusion(
    table: &Relation,
    conditions: &[Expr],
    (presence, row): (Dot, &Row),
    cell: &Cell<Value>,
) -> Option<Derivation> {
    let place = table.heading.columns().iter().position(|&id| id == cell.column())?;
    let reads_it = |test: &&Expr| test.columns().contains(&(table.key_len + place));
    conditions.iter().filter(reads_it).any(|test| !test.holds(row)).then(|| Derivation {
        row: Row::new([(presence < cell.dot()).into()]),
        support: [presence, cell.dot()].into_iter().collect(),
    })
}

/// An exclusion as a shadow: while both live, the update hides whatever rests on the presence.
pub(super) fn as_shadow(Derivation { row, support }: &Derivation) -> Option<(Dot, Dot)> {
    let [first, second] = support.dots()[..] else { return None };
    Some(if row[0] == Value::Bool(true) { (first, second) } else { (second, first) })
}
