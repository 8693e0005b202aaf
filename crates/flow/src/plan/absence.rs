//! Finds `NOT EXISTS`, `NOT IN` and `EXCEPT`, which are planned as a left join and a test for the rows that it has padded.

use std::sync::Arc;

use crate::{App, Expr, Plan, UnaryOp};

/// A filter that keeps only the padded rows of a left join.
pub(crate) struct AntiJoin<'a> {
    pub join: &'a Arc<Plan>,
    pub left: &'a Arc<Plan>,
    pub right: &'a Arc<Plan>,
    /// The right side before it was narrowed to the left's partners, which takes a join that builds every pair.
    pub whole_right: &'a Arc<Plan>,
    pub on: &'a [(Expr, Expr)],
    pub condition: Option<&'a Expr>,
    /// All of the filter's condition, which is still to be tested.
    pub filter: &'a Expr,
}

impl<'a> AntiJoin<'a> {
    pub fn find(plan: &'a Plan, app: &App) -> Option<Self> {
        let Plan::Filter { input: join, condition: filter } = plan else { return None };
        let Plan::LeftJoin { left, right, on, condition, whole_right } = &**join else {
            return None;
        };
        let (width, domains) = (left.width(app), right.domains(app).ok()?);
        let is_padded = |test: &Expr| {
            let Expr::Unary(UnaryOp::IsNull, tested) = test else { return false };
            let column = tested.as_column().and_then(|at| at.checked_sub(width));
            column.is_some_and(|at| !domains[at].nullable)
        };
        let whole_right = whole_right.as_ref().filter(|it| !it.reads_claims()).unwrap_or(right);
        let found =
            Self { join, left, right, whole_right, on, condition: condition.as_ref(), filter };
        filter.conjuncts().into_iter().any(is_padded).then_some(found)
    }

    /// Whether `side` is the narrowed right side of one in `plan`.
    pub fn has_right(plan: &Plan, side: &Arc<Plan>, app: &App) -> bool {
        let is_narrowed =
            |it: &AntiJoin| matches!(**it.join, Plan::LeftJoin { whole_right: Some(_), .. });
        AntiJoin::find(plan, app).is_some_and(|it| it.right == side && is_narrowed(&it))
            || plan.inputs().into_iter().any(|input| Self::has_right(input, side, app))
    }
}
