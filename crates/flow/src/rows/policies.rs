//! Whether a view reads only the rows of device tables that a role is sent.
//!
//! Invariant: "yes" is always right. "No" may only mean that no proof was found.

use crate::{App, BinaryOp, Expr, Plan, RelationId};

/// Of the conditions that the rows of one operator meet, so many are followed upwards.
const FACTS_MAX: usize = 256;

/// What the policies ask of a key of a table, if anything.
pub(crate) type Conditions<'a> = &'a dyn Fn(RelationId) -> Option<Expr>;

/// Whether `plan` has the same rows if each table has only the keys that meet its condition.
pub(crate) fn stays_within(app: &App, plan: &Plan, conditions: Conditions) -> bool {
    is_within(app, plan, Vec::new(), conditions)
}

/// The same for the rows of `plan` that meet all the `known` conditions.
fn is_within(app: &App, plan: &Plan, mut known: Vec<Expr>, conditions: Conditions) -> bool {
    let within = |input: &Plan, known: Vec<Expr>| is_within(app, input, known, conditions);
    match plan {
        Plan::Scan(table) => conditions(*table).is_none_or(|condition| {
            condition.conjuncts().into_iter().all(|it| is_implied(it, &known))
        }),
        Plan::Filter { input, condition } => {
            known.extend(condition.conjuncts().into_iter().cloned());
            within(input, known)
        }
        Plan::Map { input, columns } => {
            within(input, known.iter().map(|it| it.substitute(&|at| columns[at].clone())).collect())
        }
        Plan::Lookup { input, .. } => within(input, part(&known, 0, input.width(app))),
        Plan::Fold { input, group, .. } if !group.is_empty() => {
            within(input, moved(&known, |at| group.get(at).copied()))
        }
        Plan::Product { left, right } | Plan::Join { left, right, .. } => {
            known.extend(facts(app, plan));
            let (known, width) = (with_equals(app, plan, known), left.width(app));
            within(left, part(&known, 0, width))
                && within(right, part(&known, width, right.width(app)))
        }
        // A test of the right side from above may be one for its absence, so it says nothing of the rows that matter there.
        Plan::LeftJoin { left, right, condition, .. } => {
            let width = left.width(app);
            let of_left = [part(&known, 0, width), facts(app, left)].concat();
            let of_pairs = condition.iter().flat_map(Expr::conjuncts).chain(&of_left).cloned();
            let of_pairs = with_equals(app, plan, of_pairs.collect());
            within(left, of_left) && within(right, part(&of_pairs, width, right.width(app)))
        }
        Plan::Union { left, right } | Plan::Intersect { left, right } => {
            within(left, known.clone()) && within(right, known)
        }
        Plan::Fold { input, .. } | Plan::Top { input, .. } => within(input, Vec::new()),
    }
}

/// Conditions that every row of `plan` meets, whatever its tables hold.
fn facts(app: &App, plan: &Plan) -> Vec<Expr> {
    let mut all = match plan {
        Plan::Scan(_) => Vec::new(),
        Plan::Filter { input, condition } => facts(app, input)
            .into_iter()
            .chain(condition.conjuncts().into_iter().cloned())
            .collect(),
        Plan::Map { input, columns } => {
            moved(&facts(app, input), |at| columns.iter().position(|it| it.as_column() == Some(at)))
        }
        Plan::Fold { input, group, .. } => {
            moved(&facts(app, input), |at| group.iter().position(|&it| it == at))
        }
        Plan::Lookup { input, .. }
        | Plan::Top { input, .. }
        | Plan::LeftJoin { left: input, .. } => facts(app, input),
        Plan::Product { left, right } | Plan::Join { left, right, .. } => {
            let width = left.width(app);
            let of_right = moved(&facts(app, right), |at| Some(width + at));
            with_equals(app, plan, [facts(app, left), of_right].concat())
        }
        Plan::Union { left, right } => {
            let of_right = facts(app, right);
            facts(app, left).into_iter().filter(|it| of_right.contains(it)).collect()
        }
        Plan::Intersect { left, right } => [facts(app, left), facts(app, right)].concat(),
    };
    all.truncate(FACTS_MAX);
    all
}

/// The conditions that are `known` of the pairs of a join, and what its equalities make of them on the other side.
fn with_equals(app: &App, plan: &Plan, mut known: Vec<Expr>) -> Vec<Expr> {
    let (Plan::Join { left, on, .. } | Plan::LeftJoin { left, on, .. }) = plan else {
        return known;
    };
    let width = left.width(app);
    let pairs = on.iter().filter_map(|(a, b)| Some((a.as_column()?, width + b.as_column()?)));
    let pairs = Vec::from_iter(pairs.flat_map(|(a, b)| [(a, b), (b, a)]));
    for condition in moved(&known, |at| Some(pairs.iter().find(|it| it.0 == at)?.1)) {
        if !known.contains(&condition) {
            known.push(condition);
        }
    }
    known
}

/// Those of the `conditions` that read only the `width` columns from `start` on, over a row of those.
fn part(conditions: &[Expr], start: usize, width: usize) -> Vec<Expr> {
    moved(conditions, |at| at.checked_sub(start).filter(|&at| at < width))
}

/// Those of the `conditions` of whose columns each has a new `place`, with their columns there.
fn moved(conditions: &[Expr], place: impl Fn(usize) -> Option<usize>) -> Vec<Expr> {
    let movable =
        conditions.iter().filter(|it| it.columns().into_iter().all(|at| place(at).is_some()));
    movable.map(|it| it.substitute(&|at| Expr::Column(place(at).expect("it has one")))).collect()
}

fn is_implied(condition: &Expr, known: &[Expr]) -> bool {
    known.contains(condition)
        || match condition {
            Expr::Binary(BinaryOp::Eq, a, b) => {
                known.contains(&Expr::Binary(BinaryOp::Eq, b.clone(), a.clone()))
            }
            Expr::Binary(BinaryOp::Or, a, b) => is_implied(a, known) || is_implied(b, known),
            Expr::Binary(BinaryOp::And, a, b) => is_implied(a, known) && is_implied(b, known),
            _ => false,
        }
}
