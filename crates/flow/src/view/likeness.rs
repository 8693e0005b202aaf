//! Which rows of a carrier a holder may give up before it can take their successors, and when one stands in for another.
//!
//! Two rows are *alike* if they have one key, and the view makes the same of them as far as each alone decides that:
//! both fail its conditions and limits, or both pass and give it the same key. So a new payload, a later date or a
//! higher cap leaves a listed row alike, and a cap that is lowered to its count does not.
//!
//! Invariant: giving up rows adds no key to a view. So a carrier is *frozen* if it is under a `LIMIT`, on the right of
//! a left join, or under an aggregate that decides which keys there are.

use std::{collections::BTreeSet, sync::Arc};

use super::{
    cut::{Cut, columns_of_inputs, is_carrier},
    factors::Factors,
    shape::key_of,
};
use crate::{App, Expr, Holder, Key, Plan, RelationId, Value};

/// Compares the rows of one held relation's carriers. See [`Holder::likeness`].
pub struct Likeness {
    carriers: Vec<Compared>,
}

/// Equal for rows that are alike.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Signature {
    key: Vec<Value>,
    outcomes: BTreeSet<Known>,
}

/// A row, without the values that depend on other rows.
type Known = Vec<Option<Value>>;

/// What is compared in the rows of one carrier.
struct Compared {
    plan: Arc<Plan>,
    /// `None` if it takes all columns to identify a row, so that an edited row cannot be told from a new one.
    key: Option<Vec<usize>>,
    routes: Vec<Route>,
    is_frozen: bool,
}

/// One way in which a carrier's rows reach the view.
#[derive(Clone)]
struct Route {
    /// From the top down.
    steps: Vec<Step>,
    /// The key at the top.
    key: Vec<usize>,
}

#[derive(Clone)]
struct Step {
    plan: Arc<Plan>,
    /// Which of its inputs the rows come from.
    side: usize,
    input_widths: Vec<usize>,
}

impl Likeness {
    /// `readers` are the plans of the views that the holder computes from `relation`, under its own application.
    pub(crate) fn new<'a>(
        app: &App,
        relation: RelationId,
        readers: impl Iterator<Item = (&'a App, &'a Arc<Plan>)>,
    ) -> Self {
        let factors = Factors::of(app, relation).plans;
        let mut frozen = Vec::new();
        factors.iter().for_each(|plan| note_frozen(app, plan, key_columns(app, plan), &mut frozen));
        let table = app.table_fed_by(relation).unwrap_or(relation);
        let mut frozen_inputs = Vec::new();
        for (app, plan) in readers {
            note_frozen(app, plan, key_columns(app, plan), &mut frozen_inputs);
        }
        let is_frozen_input = frozen_inputs.iter().any(|it| it.variables().contains(&table));
        let compared = |plan: Arc<Plan>| Compared {
            key: Some(key_of(app, &plan)).filter(|key| key.len() < plan.width(app)),
            routes: Vec::new(),
            is_frozen: is_frozen_input || frozen.iter().any(|it| has_carrier(app, it, &plan)),
            plan,
        };
        let carriers = Cut::of(app, relation).carriers.into_iter().map(compared).collect();
        let mut likeness = Self { carriers };
        for plan in &factors {
            likeness.find_routes(app, plan, Route { steps: Vec::new(), key: key_of(app, plan) });
        }
        likeness
    }

    /// Whether the rows of `carrier` must all stay until a whole state replaces them.
    pub fn is_frozen(&self, carrier: usize) -> bool {
        self.carriers[carrier].is_frozen
    }

    /// What is compared of a row of `carrier`, under the counts of `holder`.
    ///
    /// # Panics
    /// Unless the row [fits](crate::ViewShape::fits_row) the carrier.
    pub fn signature(&self, carrier: usize, row: &[Value], holder: &Holder) -> Signature {
        let Compared { key, routes, .. } = &self.carriers[carrier];
        let outcome = |route: &Route| route.outcome(row, key.is_none(), holder);
        Signature {
            key: key.iter().flatten().map(|&column| row[column].clone()).collect(),
            outcomes: routes.iter().filter_map(outcome).collect(),
        }
    }

    fn find_routes(&mut self, app: &App, plan: &Arc<Plan>, route: Route) {
        if let Some(carrier) = self.carriers.iter_mut().find(|it| it.plan == *plan) {
            return carrier.routes.push(route);
        }
        let input_widths = Vec::from_iter(plan.inputs().into_iter().map(|it| it.width(app)));
        for (side, input) in plan.inputs().into_iter().enumerate() {
            let mut route = route.clone();
            route.steps.push(Step { plan: plan.clone(), side, input_widths: input_widths.clone() });
            self.find_routes(app, input, route);
        }
    }
}

impl Route {
    /// What `row` gives to the view's key. `None` if some condition keeps it out. If it `is_keyless`, what it
    /// brings to a join or an aggregate identifies it.
    fn outcome(&self, row: &[Value], is_keyless: bool, holder: &Holder) -> Option<Known> {
        let (mut row, mut identity) = (Known::from_iter(row.iter().cloned().map(Some)), Vec::new());
        for Step { plan, side, input_widths } in self.steps.iter().rev() {
            let values = Vec::from_iter(row.iter().map(|it| it.clone().unwrap_or_default()));
            let eval = |expr: &Expr| {
                let is_known = expr.columns().iter().all(|&at| row[at].is_some());
                let is_known = is_known && !expr.reads_claims();
                is_known.then(|| expr.on(holder.calendar()).eval(&values))
            };
            let unknown = |width| vec![None; width];
            row = match &**plan {
                Plan::Map { columns, .. } => columns.iter().map(eval).collect(),
                Plan::Filter { condition, .. } => {
                    let mut truths = condition.conjuncts().into_iter().filter_map(eval);
                    truths.all(|it| it == Value::Bool(true)).then(|| row.clone())?
                }
                Plan::Lookup { tally, key, .. } => {
                    let key = key.iter().map(eval).collect::<Option<Vec<_>>>();
                    let value = key.map(|key| holder.look_up(*tally, &Key::new(key)));
                    [&row[..], &[value]].concat()
                }
                Plan::Fold { group, aggregates, .. } => {
                    identity.extend(row.iter().cloned());
                    let group = group.iter().map(|&at| row[at].clone());
                    group.chain(unknown(aggregates.len())).collect()
                }
                Plan::Product { .. } | Plan::Join { .. } | Plan::LeftJoin { .. } => {
                    if matches!(**plan, Plan::Join { .. }) {
                        identity.extend(plan.kept_expressions(*side).into_iter().map(eval));
                    }
                    let mut sides = Vec::from_iter(input_widths.iter().copied().map(unknown));
                    sides[*side].clone_from(&row);
                    sides.concat()
                }
                Plan::Intersect { .. } => {
                    identity.extend(row.iter().cloned());
                    row.clone()
                }
                Plan::Scan(_) | Plan::Union { .. } | Plan::Top { .. } => row.clone(),
            };
        }
        let key = self.key.iter().map(|&at| row[at].clone());
        Some(key.chain(identity.into_iter().filter(|_| is_keyless)).collect())
    }
}

fn key_columns(app: &App, plan: &Plan) -> BTreeSet<usize> {
    key_of(app, plan).into_iter().collect()
}

/// Adds the parts of `plan` that could give it other `wanted` columns by losing a row.
fn note_frozen(app: &App, plan: &Plan, wanted: BTreeSet<usize>, frozen: &mut Vec<Arc<Plan>>) {
    match plan {
        Plan::Top { input, .. } => return frozen.push(input.clone()),
        Plan::Fold { input, group, .. } if wanted.last().is_some_and(|&it| it >= group.len()) => {
            return frozen.push(input.clone());
        }
        Plan::LeftJoin { right, .. } => frozen.push(right.clone()),
        _ => {}
    }
    for (input, wanted) in columns_of_inputs(app, plan, wanted) {
        note_frozen(app, input, wanted, frozen);
    }
}

/// Whether `carrier` is one of the carriers under `plan`.
fn has_carrier(app: &App, plan: &Plan, carrier: &Plan) -> bool {
    match is_carrier(app, plan) {
        true => plan == carrier,
        false => plan.inputs().into_iter().any(|input| has_carrier(app, input, carrier)),
    }
}
