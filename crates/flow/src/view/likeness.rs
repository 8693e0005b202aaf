//! When one row of a carrier can stand in for another.
//!
//! Two rows are *alike* if they agree in all that decides which keys a view lists: their own key, each
//! column that a condition above the cut reads, and which of their limits the counts have reached. So a
//! new payload or a higher cap leaves a row alike, and a cap that is lowered to its count does not.

use std::{collections::BTreeSet, sync::Arc};

use super::{cut::Cut, factors::Factors, shape::key_of};
use crate::{
    App, Expr, Holder, Key, Plan, RelationId, Row, Value,
    operators::{GatePlan, Limit},
};

/// Compares the rows of one held relation's carriers. See [`Holder::likeness`].
pub struct Likeness {
    carriers: Vec<Compared>,
}

/// What is compared in the rows of one carrier.
struct Compared {
    plan: Arc<Plan>,
    columns: BTreeSet<usize>,
    limits: Vec<CountedLimit>,
}

struct CountedLimit {
    tally: RelationId,
    key: Vec<Expr>,
    limit: Limit,
}

impl Likeness {
    /// `readers` are the views that the holder computes from `relation`.
    pub(crate) fn new(
        app: &App,
        relation: RelationId,
        readers: impl Iterator<Item = RelationId>,
    ) -> Self {
        let compared = |plan: Arc<Plan>| {
            let columns = key_of(app, &plan).into_iter().collect();
            Compared { plan, columns, limits: Vec::new() }
        };
        let carriers = Cut::of(app, relation).carriers.into_iter().map(compared).collect();
        let mut likeness = Self { carriers };
        for plan in readers.chain([relation]).flat_map(|view| Factors::of(app, view).plans) {
            likeness.descend(app, &plan, key_of(app, &plan).into_iter().collect());
        }
        likeness
    }

    /// A value that is equal for rows of `carrier` that are alike under the counts of `holder`.
    ///
    /// # Panics
    /// Unless the row [fits](crate::ViewShape::fits_row) the carrier.
    pub fn signature(&self, carrier: usize, row: &[Value], holder: &Holder) -> Row {
        let Compared { columns, limits, .. } = &self.carriers[carrier];
        let is_reached = |CountedLimit { tally, key, limit }: &CountedLimit| {
            let key = Key::new(key.iter().map(|part| part.on(holder.calendar()).eval(row)));
            let count = Limit::count(holder.level(*tally, &key));
            limit.threshold(row).map_or(Value::Null, |threshold| (count >= threshold).into())
        };
        let values = columns.iter().map(|&column| row[column].clone());
        Row::new(Vec::from_iter(values.chain(limits.iter().map(is_reached))))
    }

    /// Notes what decides which rows `plan` has, and their `wanted` columns.
    fn descend(&mut self, app: &App, plan: &Arc<Plan>, mut wanted: BTreeSet<usize>) {
        if let Some(carrier) = self.carriers.iter_mut().find(|it| it.plan == *plan) {
            carrier.columns.append(&mut wanted);
        } else if let Some(gate) = GatePlan::find(plan, app)
            && let Some(carrier) = self.carriers.iter_mut().find(|it| it.plan == *gate.input)
        {
            let shown = wanted.iter().map(|&column| &gate.columns[column]);
            let read = shown.chain(gate.key).chain(gate.other_conditions);
            carrier.columns.extend(read.flat_map(Expr::columns));
            let counted = |limit| CountedLimit { tally: gate.tally, key: gate.key.to_vec(), limit };
            carrier.limits.extend(gate.limits.into_iter().map(counted));
        } else {
            for (input, wanted) in super::cut::columns_of_inputs(app, plan, wanted) {
                self.descend(app, input, wanted);
            }
        }
    }
}
