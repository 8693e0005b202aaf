//! Left joins: their keys, what their sides keep, and how a holder is spared right rows that match nothing.

use std::{collections::BTreeSet, sync::Arc};

use super::{optimise, source::place};
use crate::{
    App, BinaryOp, Expr, Plan,
    plan::conjunction,
    slice,
    view::cut::{is_carrier, is_monotone},
};

/// As [`super::source::restrict`], for a left join and `conditions` on its left side.
pub(super) fn restrict(
    plan: &Plan,
    conditions: Vec<Expr>,
    wanted: &[usize],
    app: &App,
) -> (Arc<Plan>, Vec<usize>) {
    let Plan::LeftJoin { left, right, on, condition, .. } = plan else { unreachable!() };
    let width = left.width(app);
    let left = left.clone().filter(conditions);
    let is_left = |expr: &Expr| expr.columns().iter().all(|&at| at < width);
    let is_right = |expr: &Expr| expr.columns().iter().all(|&at| at >= width);
    if wanted.iter().all(|&at| at < width) {
        return (optimise(&left.pick(wanted), app), wanted.to_vec());
    }

    let shifted = |expr: &Expr| expr.substitute(&|at| Expr::Column(width + at));
    let equalities = on.iter().map(|(a, b)| Expr::binary(BinaryOp::Eq, a.clone(), shifted(b)));
    let all = equalities.chain(condition.iter().flat_map(Expr::conjuncts).cloned());
    let (on_right, on_both): (Vec<_>, Vec<_>) = all.partition(is_right);
    let read = on_both.iter().flat_map(Expr::columns).chain(wanted.iter().copied());
    let held = Vec::from_iter(BTreeSet::from_iter(read));
    let (of_left, of_right) = held.split_at(held.partition_point(|&at| at < width));

    let placed = |expr: &Expr, held| expr.substitute(&|at| Expr::Column(place(held, at)));
    let (mut on, mut rest) = (Vec::new(), Vec::new());
    for condition in &on_both {
        let key = match condition {
            Expr::Binary(BinaryOp::Eq, a, b) if !is_left(condition) => {
                [(a, b), (b, a)].into_iter().find(|(a, b)| is_left(a) && is_right(b))
            }
            _ => None,
        };
        match key {
            Some((a, b)) => on.push((placed(a, of_left), placed(b, of_right))),
            None => rest.push(placed(condition, &held)),
        }
    }
    let on_right = on_right.iter().map(|it| it.substitute(&|at| Expr::Column(at - width)));
    let right = right.clone().filter(on_right.collect());
    let plan = Plan::LeftJoin {
        left: optimise(&left.pick(of_left), app),
        right: optimise(&right.pick(&Vec::from_iter(of_right.iter().map(|at| at - width))), app),
        on,
        condition: conjunction(rest),
        whole_right: None,
    };
    (Arc::new(plan), held)
}

/// `plan`, in which each right side of tables has only the rows that some left row matches. That is
/// a join of tables, which the edge does, so the holder gets no other row of that side.
pub(super) fn narrow(plan: &Arc<Plan>, app: &App) -> Arc<Plan> {
    let mut plan = plan.with_inputs(|input| narrow(input, app));
    if let Some(partners) = partners(&plan, app)
        && let Plan::LeftJoin { right, whole_right, .. } = Arc::make_mut(&mut plan)
    {
        *whole_right = Some(std::mem::replace(right, partners));
    }
    plan
}

/// Undoes [`narrow`], so that a view can be optimised anew as a part of another.
pub(crate) fn widen(plan: &Arc<Plan>) -> Arc<Plan> {
    let mut plan = plan
        .with_inputs(widen)
        .with_subqueries(|key, query| Expr::InQuery(key.to_vec(), widen(query)));
    if let Plan::LeftJoin { right, whole_right, .. } = Arc::make_mut(&mut plan)
        && let Some(whole) = whole_right.take()
    {
        *right = whole;
    }
    plan
}

fn partners(plan: &Plan, app: &App) -> Option<Arc<Plan>> {
    let Plan::LeftJoin { left, right, on, condition, .. } = plan else { return None };
    (!on.is_empty() && is_monotone(app, right)).then_some(())?;
    let width = left.width(app);
    let read = on.iter().map(|(key, _)| key).chain(condition).flat_map(Expr::columns);
    let read = Vec::from_iter(BTreeSet::from_iter(read.filter(|&at| at < width)));
    let rejects_nulls = on.iter().any(|(key, _)| key.as_column().is_some());
    let keys = origin(left, read.clone(), rejects_nulls, app)?;

    let moved = |at: usize| if at < width { place(&read, at) } else { at - width + read.len() };
    let placed = |expr: &Expr| expr.substitute(&|at| Expr::Column(moved(at)));
    let on = on.iter().map(|(left, right)| (placed(left), right.clone())).collect();
    let pairs = keys.join(right.clone(), on, condition.iter().map(placed).collect());
    let columns = Vec::from_iter((0..right.width(app)).map(|at| read.len() + at));
    let partners = optimise(&pairs.pick(&columns), app);
    (is_carrier(app, &partners) && slice::check(&partners, app).is_ok()).then_some(partners)
}

/// A plan of tables that has all that `plan` has in `columns`. If the caller `rejects_nulls`, it
/// need not have the row of nulls that a left join pads with.
fn origin(
    plan: &Arc<Plan>,
    columns: Vec<usize>,
    rejects_nulls: bool,
    app: &App,
) -> Option<Arc<Plan>> {
    if is_monotone(app, plan) {
        return Some(plan.clone().pick(&columns));
    }
    let through = |input, source: &dyn Fn(usize) -> Option<usize>| {
        let columns = columns.iter().map(|&at| source(at)).collect::<Option<_>>()?;
        origin(input, columns, rejects_nulls, app)
    };
    let within = |input| through(input, &|at| (at < input.width(app)).then_some(at));
    match &**plan {
        Plan::Map { input, columns } => through(input, &|at| columns[at].as_column()),
        Plan::Fold { input, group, .. } => through(input, &|at| group.get(at).copied()),
        Plan::Filter { input, .. } | Plan::Lookup { input, .. } => within(input),
        Plan::LeftJoin { left, .. } if !rejects_nulls => within(left),
        Plan::Product { left, right }
        | Plan::Join { left, right, .. }
        | Plan::LeftJoin { left, right, .. } => {
            within(left).or_else(|| through(right, &|at| at.checked_sub(left.width(app))))
        }
        _ => None,
    }
}
