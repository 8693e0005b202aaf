//! Pushes conditions and the choice of columns into a scan, a union, an intersection, a fold,
//! a top or a left join.
//!
//! Invariant: the input of a top or a fold keeps a key, if it would notice two rows becoming one.

use std::sync::Arc;

use super::{block::COPIED_TERMS_MAX, left_join, optimise};
use crate::{Aggregate, App, BinaryOp, Expr, Function, Plan, SortKey, plan::Keys};

/// The rows of `plan` that meet `conditions`, with at least the columns `wanted`.
///
/// Returns the new plan, and for each of its columns, which of the old plan's it is.
pub(super) fn restrict(
    plan: &Arc<Plan>,
    conditions: Vec<Expr>,
    mut wanted: Vec<usize>,
    app: &App,
) -> (Arc<Plan>, Vec<usize>) {
    let mut terms = 0;
    let (inside, outside): (Vec<_>, Vec<_>) = conditions.into_iter().partition(|condition| {
        let mut is_small = || {
            terms += condition.terms().unwrap_or(COPIED_TERMS_MAX + 1);
            terms <= COPIED_TERMS_MAX
        };
        // Claims can be tested only below the cut, and a left join copies nothing.
        let is_free = condition.reads_claims() || matches!(**plan, Plan::LeftJoin { .. });
        accepts(plan, condition, app) && (is_free || is_small())
    });
    for column in outside.iter().flat_map(Expr::columns) {
        if !wanted.contains(&column) {
            wanted.push(column);
        }
    }
    let filtered = |side: &Arc<Plan>| side.clone().filter(inside.clone());
    let (plan, held) = match &**plan {
        Plan::Union { .. } => {
            (plan.with_inputs(|side| optimise(&filtered(side).pick(&wanted), app)), wanted)
        }
        Plan::Fold { input, group, aggregates } => {
            let ungrouped = inside.iter().map(|c| c.substitute(&|key| Expr::Column(group[key])));
            let input = input.clone().filter(ungrouped.collect());
            let results = (group.len()..).zip(aggregates.iter().copied());
            let (held, aggregates): (Vec<_>, Vec<_>) =
                results.filter(|(column, _)| wanted.contains(column)).unzip();
            (fold(input, group, &aggregates, app), (0..group.len()).chain(held).collect())
        }
        Plan::Top { input, order, limit } => top(input, order, *limit, &wanted, app),
        Plan::LeftJoin { .. } => left_join::restrict(plan, inside.clone(), &wanted, app),
        Plan::Map { input, columns } => {
            let columns = wanted.iter().map(|column| columns[*column].clone()).collect();
            (optimise(&input.clone().map(columns), app), wanted)
        }
        _ => (
            plan.with_inputs(|side| optimise(&filtered(side), app)),
            (0..plan.width(app)).collect(),
        ),
    };
    let outside =
        outside.iter().map(|c| c.substitute(&|column| Expr::Column(place(&held, column))));
    (plan.filter(outside.collect()), held)
}

/// Whether `condition` may be tested on the inputs of `plan` instead of on its output.
fn accepts(plan: &Plan, condition: &Expr, app: &App) -> bool {
    match plan {
        Plan::LeftJoin { left, .. } => condition.columns().iter().all(|&at| at < left.width(app)),
        Plan::Union { .. } | Plan::Intersect { .. } => true,
        // A fold without groups has a row even if its input has none.
        Plan::Fold { group, .. } => {
            !group.is_empty() && condition.columns().iter().all(|column| *column < group.len())
        }
        _ => false,
    }
}

/// A top of as few columns as give the same `wanted` ones, and which those are.
fn top(
    input: &Arc<Plan>,
    order: &[SortKey],
    limit: u64,
    wanted: &[usize],
    app: &App,
) -> (Arc<Plan>, Vec<usize>) {
    let is_sorted = |column: &usize| order.iter().any(|key| key.column == *column);
    // Ties go by the columns from the first, so each before a wanted one may decide what that is.
    let last_deciding = wanted.iter().copied().filter(|column| !is_sorted(column)).max();
    let keys = Keys::of(input, app);
    let mut kept = Vec::from_iter(0..keys.width());
    for column in (0..keys.width()).rev().filter(|it| Some(*it) > last_deciding && !is_sorted(it)) {
        if keys.is_key(kept.iter().copied().filter(|other| *other != column)) {
            kept.remove(column);
        }
    }
    let order =
        order.iter().map(|key| SortKey { column: place(&kept, key.column), ..*key }).collect();
    (Arc::new(Plan::Top { input: optimise(&input.clone().pick(&kept), app), order, limit }), kept)
}

fn fold(input: Arc<Plan>, group: &[usize], aggregates: &[Aggregate], app: &App) -> Arc<Plan> {
    let kept = columns_to_fold(&input, group, aggregates, app);
    let input = optimise(&input.pick(&kept), app);
    if group.is_empty()
        && aggregates == [Aggregate::Count]
        && let Some(product) = bare_product(&input, app)
    {
        return count(product);
    }
    Arc::new(Plan::Fold {
        input,
        group: group.iter().map(|column| place(&kept, *column)).collect(),
        aggregates: aggregates.iter().map(|a| a.with_column(|c| place(&kept, c))).collect(),
    })
}

/// The columns that the fold reads, and as few others as still tell the input's rows apart.
fn columns_to_fold(
    input: &Plan,
    group: &[usize],
    aggregates: &[Aggregate],
    app: &App,
) -> Vec<usize> {
    let is_read = |c| group.contains(&c) || aggregates.iter().any(|a| a.column() == Some(c));
    let counts_rows =
        !aggregates.iter().all(|a| matches!(a, Aggregate::Min(_) | Aggregate::Max(_)));
    let keys = Keys::of(input, app);
    let mut kept: Vec<_> = (0..keys.width()).collect();
    // From the last, because keys come first and are small.
    for column in (0..keys.width()).rev().filter(|column| !is_read(*column)) {
        if !counts_rows || keys.is_key(kept.iter().copied().filter(|other| *other != column)) {
            kept.remove(column);
        }
    }
    kept
}

/// The product that has as many rows as `plan`, if `plan` at most rearranges its columns.
fn bare_product<'a>(plan: &'a Arc<Plan>, app: &App) -> Option<&'a Arc<Plan>> {
    match &**plan {
        Plan::Product { .. } => Some(plan),
        Plan::Map { input, columns } => bare_product(input, app).filter(|_| {
            (0..input.width(app)).all(|column| columns.contains(&Expr::Column(column)))
        }),
        _ => None,
    }
}

/// `COUNT(*)`, which for a product is the product of the counts. It stops at the greatest integer.
fn count(plan: &Arc<Plan>) -> Arc<Plan> {
    if !matches!(**plan, Plan::Product { .. }) {
        let aggregates = vec![Aggregate::Count];
        return Arc::new(Plan::Fold { input: plan.clone(), group: vec![], aggregates });
    }
    let product = Expr::binary(BinaryOp::Mul, Expr::Column(0), Expr::Column(1));
    let saturated = Expr::Call(Function::Coalesce, vec![product, Expr::Literal(i64::MAX.into())]);
    plan.with_inputs(count).map(vec![saturated])
}

pub(super) fn place(held: &[usize], column: usize) -> usize {
    held.iter().position(|other| *other == column).expect("a column that is read is kept")
}
