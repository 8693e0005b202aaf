//! Where a view's rows depend on a difference that no hash shows.
//!
//! [`Function::IsWritten`] is hashed as [`Function::IsDistinct`], and differs from it only on a closed day.

use crate::{App, Definition, Expr, Function, Plan, RelationId};

impl App {
    /// Each use of either function in `view`, in order, if it reads a tally whose days close.
    pub(super) fn look_alikes(&self, view: RelationId) -> Vec<Function> {
        let mut found = Vec::new();
        if self.uses_days()
            && let Some(Definition::View(plan)) = self.get(view).map(|it| &it.definition)
            && plan.variables().into_iter().any(|id| self[id].is_partitioned())
        {
            in_plan(plan, &mut found);
        }
        found
    }
}

fn in_plan(plan: &Plan, found: &mut Vec<Function>) {
    plan.expressions().into_iter().for_each(|expr| in_expr(expr, found));
    plan.inputs().into_iter().for_each(|input| in_plan(input, found));
}

fn in_expr(expr: &Expr, found: &mut Vec<Function>) {
    match expr {
        Expr::Call(function @ (Function::IsWritten | Function::IsDistinct), _) => {
            found.push(*function)
        }
        Expr::InQuery(_, query) => in_plan(query, found),
        _ => {}
    }
    expr.operands().for_each(|operand| in_expr(operand, found));
}
