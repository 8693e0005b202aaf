//! Bounds on the size of a plan.
//!
//! Invariant: whatever recurses over an application's plans, as trees, does so to a small depth and
//! in little time. Measuring stops at the first bound passed, so it is cheap for any plan.

use crate::{Expr, Plan};

/// A bound that an application went past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("more than {limit} {what}")]
pub struct TooLarge {
    /// What there is too much of.
    pub what: &'static str,
    /// How much there may be.
    pub limit: usize,
}

impl TooLarge {
    pub(crate) const RELATIONS: Self = Self { what: "variables and views", limit: 1_000 };
    pub(crate) const COLUMNS: Self = Self { what: "columns", limit: 1_000 };
    pub(crate) const NESTING: Self = Self { what: "levels of nesting", limit: 128 };
    pub(crate) const ALL_VIEWS: Self =
        Self { what: "operators and terms in all views", limit: 100_000 };
    const OPERATORS: Self = Self { what: "operators, with those of the views read", limit: 1_000 };
    const TERMS: Self = Self { what: "terms in expressions", limit: 20_000 };

    /// Fails if `amount` is past this bound.
    pub(crate) fn check(self, amount: usize) -> Result<(), Self> {
        if amount > self.limit { Err(self) } else { Ok(()) }
    }
}

impl Plan {
    /// How many operators and terms the plan has, counting shared ones each time, if that is
    /// within bounds.
    pub(crate) fn size(&self) -> Result<usize, TooLarge> {
        let mut size = Size::default();
        size.add_plan(self, 1).map(|()| size.operators + size.terms)
    }
}

impl Expr {
    /// How many columns, constants and operators the expression has, if that is within bounds.
    pub(crate) fn terms(&self) -> Result<usize, TooLarge> {
        let mut size = Size::default();
        size.add_expr(self, 1).map(|()| size.terms)
    }
}

#[derive(Default)]
struct Size {
    operators: usize,
    terms: usize,
}

impl Size {
    fn add_plan(&mut self, plan: &Plan, depth: usize) -> Result<(), TooLarge> {
        self.operators += 1;
        TooLarge::OPERATORS.check(self.operators)?;
        TooLarge::NESTING.check(depth)?;
        plan.expressions().into_iter().try_for_each(|expr| self.add_expr(expr, 1))?;
        let mut below = plan.inputs().into_iter().chain(plan.subqueries());
        below.try_for_each(|plan| self.add_plan(plan, depth + 1))
    }

    fn add_expr(&mut self, expr: &Expr, depth: usize) -> Result<(), TooLarge> {
        self.terms += 1;
        TooLarge::TERMS.check(self.terms)?;
        TooLarge::NESTING.check(depth)?;
        expr.operands().try_for_each(|operand| self.add_expr(operand, depth + 1))
    }
}
