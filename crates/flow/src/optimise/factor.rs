//! Finds the keys of joins inside `OR`s: `(k AND x) OR (k AND y)` is `k AND (x OR y)`.
//!
//! That law holds with nulls too, and so does `k OR (k AND y)` = `k`.
//!
//! This is a pass of its own, after the others. Folders and stamps name versions and editions by
//! hashes of plans, and some were written before it existed, so those hashes are of the first plans.
//! Invariant: a view keeps its edition only if its carriers keep their derivations.

use std::sync::Arc;

use foldhash::HashSet;

use super::{assemble::assemble, block::Block};
use crate::{
    App, BinaryOp, Definition, Expr, Plan, RelationId,
    plan::conjunction,
    view::{
        cut::{Cut, is_carrier},
        edition,
        factors::Factors,
    },
};

/// Gives `view` a plan whose joins have more keys, if factoring its conditions finds any.
pub(crate) fn find_keys(app: &mut App, view: RelationId) {
    let Definition::View(plan) = app[view].definition.clone() else { return };
    let Some(best) = with_more_keys(&plan, app) else { return };
    app.first_plans.insert(view, app[view].clone());

    // Devices need not fetch the view again if it is enough to plan each carrier afresh, and their
    // derivations still rest on the same columns.
    let layout = |app: &App| {
        let cut = Cut::of(app, view);
        (cut.carriers.len(), cut.columns_read(app))
    };
    let (before, in_place) = (layout(app), within_carriers(&plan, app));
    let is_enough = count_keys(&in_place) >= count_keys(&best) && in_place.size().is_ok();
    app.relation_mut(view).definition = Definition::View(in_place);
    if !is_enough || layout(app) != before {
        app.relation_mut(view).definition = Definition::View(best);
        app.relation_mut(view).form = edition::form(app, view);
    }
}

fn within_carriers(plan: &Arc<Plan>, app: &App) -> Arc<Plan> {
    // The sides of a product are taken one by one, so that they keep their order.
    if is_carrier(app, plan) && Factors::of_plan(app, plan).plans.len() == 1 {
        return with_more_keys(plan, app).unwrap_or_else(|| plan.clone());
    }
    plan.with_inputs(|input| within_carriers(input, app))
}

pub(super) fn with_more_keys(plan: &Arc<Plan>, app: &App) -> Option<Arc<Plan>> {
    Some(replan(plan, app)).filter(|new| new.size().is_ok() && count_keys(new) > count_keys(plan))
}

fn count_keys(plan: &Plan) -> usize {
    let own =
        if let Plan::Join { on, .. } | Plan::LeftJoin { on, .. } = plan { on.len() } else { 0 };
    own + plan.inputs().into_iter().map(|input| count_keys(input)).sum::<usize>()
}

/// `plan`, optimised again with its conditions factored. The same plan if none can be.
fn replan(plan: &Arc<Plan>, app: &App) -> Arc<Plan> {
    let mut block = Block::flatten(plan, app);
    let conditions = Vec::from_iter(block.conditions.iter().flat_map(conjuncts));
    let mut is_changed = conditions != block.conditions;
    block.conditions = conditions;
    for source in &mut block.sources {
        let replanned = source.plan.with_inputs(|input| replan(input, app));
        is_changed |= replanned != source.plan;
        source.plan = replanned;
    }
    if is_changed { assemble(block, app) } else { plan.clone() }
}

/// Conditions that together equal `condition`, with what both sides of an `OR` require set apart.
fn conjuncts(condition: &Expr) -> Vec<Expr> {
    match condition {
        Expr::Binary(BinaryOp::And, left, right) => [conjuncts(left), conjuncts(right)].concat(),
        Expr::Binary(BinaryOp::Or, left, right) => {
            let right = conjuncts(right);
            let (mut common, left_rest) = partition(conjuncts(left), &right);
            if common.is_empty() {
                return vec![condition.clone()];
            }
            let (_, right_rest) = partition(right, &common);
            // A side with nothing left is true, and so is the rest of the `OR`.
            let rests = conjunction(left_rest).zip(conjunction(right_rest));
            common.extend(rests.map(|(left, right)| Expr::binary(BinaryOp::Or, left, right)));
            common
        }
        _ => vec![condition.clone()],
    }
}

/// The `conditions` that are among `others`, written either way round, and those that are not.
fn partition(conditions: Vec<Expr>, others: &[Expr]) -> (Vec<Expr>, Vec<Expr>) {
    let others = HashSet::from_iter(others);
    let is_among = |condition: &Expr| {
        others.contains(condition) || mirrored(condition).is_some_and(|it| others.contains(&it))
    };
    conditions.into_iter().partition(is_among)
}

/// The same comparison, with its operands swapped.
fn mirrored(condition: &Expr) -> Option<Expr> {
    use BinaryOp::{Eq, Ge, Gt, Le, Lt, Ne};
    let Expr::Binary(op, left, right) = condition else { return None };
    let op = match op {
        Eq | Ne => *op,
        Lt => Gt,
        Gt => Lt,
        Le => Ge,
        Ge => Le,
        _ => return None,
    };
    Some(Expr::Binary(op, right.clone(), left.clone()))
}
