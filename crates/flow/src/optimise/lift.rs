//! Lifts conditions on claims out of a union of tables, so that the union can be part of a carrier.
//!
//! Left above the cut, each side would be sent by itself, and with it whatever the union is joined with.

use std::sync::Arc;

use super::optimise;
use crate::{App, BinaryOp, Expr, Plan, Value, plan::conjunction};

/// A plan, as the first `width` columns of those rows of a plan without claims that meet `conditions`.
struct Lifted {
    plan: Arc<Plan>,
    width: usize,
    conditions: Vec<Expr>,
}

/// The union of two plans that read only tables, with all their claims tested above it.
///
/// Each row of the new union has the old columns, then which side it is from, then the columns that
/// the left conditions test, then those that the right ones do. Those of the other side are null.
pub(super) fn lift_out_of_union(sides: [&Arc<Plan>; 2], app: &App) -> Option<Arc<Plan>> {
    let [left, right] = sides.map(|side| Lifted::of(&optimise(side, app), app));
    let sides = [left?, right?];
    let (width, tested) = (sides[0].width, sides.each_ref().map(Lifted::tested));
    let tag = |side| Expr::Literal((side == 0).into());
    let [left, right] = [0, 1].map(|side| {
        let mut columns = Vec::from_iter((0..width).map(Expr::Column).chain([tag(side)]));
        for (owner, tested) in tested.iter().enumerate() {
            let column =
                |&at| if owner == side { Expr::Column(at) } else { Expr::Literal(Value::Null) };
            columns.extend(tested.iter().map(column));
        }
        sides[side].plan.clone().map(columns)
    });
    let [on_left, on_right] = [0, 1].map(|side| {
        let mut conditions = sides[side].conditions_from(width + 1 + side * tested[0].len());
        conditions.insert(0, Expr::binary(BinaryOp::Eq, Expr::Column(width), tag(side)));
        conjunction(conditions)
    });
    let either = Expr::binary(BinaryOp::Or, on_left?, on_right?);
    Some(Arc::new(Plan::Union { left, right }).filter(vec![either]).pick(&Vec::from_iter(0..width)))
}

impl Lifted {
    /// None if an optimised `plan` has claims where no view may.
    fn of(plan: &Arc<Plan>, app: &App) -> Option<Self> {
        let width = plan.width(app);
        let (plan, conditions) = match &**plan {
            _ if !plan.reads_claims() => (plan.clone(), Vec::new()),
            Plan::Filter { input, condition } => {
                let input = Self::of(input, app)?;
                let (on_claims, others): (Vec<_>, _) =
                    condition.conjuncts().into_iter().cloned().partition(Expr::reads_claims);
                (input.plan.filter(others), [input.conditions, on_claims].concat())
            }
            _ if plan.expressions().into_iter().any(Expr::reads_claims) => return None,
            Plan::Map { input, columns } => {
                let input = Self::of(input, app)?;
                let tested = input.tested().into_iter().map(Expr::Column);
                let columns = columns.iter().cloned().chain(tested).collect();
                (input.plan.clone().map(columns), input.conditions_from(width))
            }
            Plan::Product { left, right } => return Self::join([left, right], &[], None, app),
            Plan::Join { left, right, on, condition } => {
                return Self::join([left, right], on, condition.as_ref(), app);
            }
            _ => return None,
        };
        Some(Self { plan, width, conditions })
    }

    fn join(
        [left, right]: [&Arc<Plan>; 2],
        on: &[(Expr, Expr)],
        condition: Option<&Expr>,
        app: &App,
    ) -> Option<Self> {
        let (left, right) = (Self::of(left, app)?, Self::of(right, app)?);
        // The left side may have gained columns, which now lie before the right side's.
        let start = left.plan.width(app);
        let mut places = Vec::from_iter((0..left.width).chain(start..start + right.width));
        let condition = condition.map(|it| it.substitute(&|at| Expr::Column(places[at])));
        let on_right =
            right.conditions.iter().map(|it| it.substitute(&|at| Expr::Column(start + at)));
        let joined = Self {
            plan: left.plan.join(right.plan.clone(), on.to_vec(), Vec::from_iter(condition)),
            width: places.len(),
            conditions: left.conditions.into_iter().chain(on_right).collect(),
        };
        places.extend(joined.tested());
        let conditions = joined.conditions_from(joined.width);
        Some(Self { plan: joined.plan.pick(&places), width: joined.width, conditions })
    }

    /// The columns that the conditions read, in order, each once.
    fn tested(&self) -> Vec<usize> {
        conjunction(self.conditions.clone()).map_or(Vec::new(), |all| all.columns())
    }

    /// The conditions, over a row that has the [tested](Self::tested) columns from `first` on.
    fn conditions_from(&self, first: usize) -> Vec<Expr> {
        let tested = self.tested();
        let moved = |at| Expr::Column(first + tested.partition_point(|&other| other < at));
        self.conditions.iter().map(|condition| condition.substitute(&moved)).collect()
    }
}
