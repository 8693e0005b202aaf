//! Shorthands for putting operators on a plan. None of them checks anything.

use std::sync::Arc;

use crate::{BinaryOp, Expr, Plan, RelationId, UnaryOp};

impl Plan {
    pub(crate) fn map(self: Arc<Self>, columns: Vec<Expr>) -> Arc<Self> {
        Arc::new(Self::Map { input: self, columns })
    }

    /// The columns at these positions.
    pub(crate) fn pick(self: Arc<Self>, columns: &[usize]) -> Arc<Self> {
        self.map(columns.iter().copied().map(Expr::Column).collect())
    }

    /// The rows that meet all of `conditions`, of which there may be none.
    pub(crate) fn filter(self: Arc<Self>, conditions: Vec<Expr>) -> Arc<Self> {
        match conjunction(conditions) {
            Some(condition) => Arc::new(Self::Filter { input: self, condition }),
            None => self,
        }
    }

    /// A join, or a product if nothing restricts it.
    pub(crate) fn join(
        self: Arc<Self>,
        right: Arc<Self>,
        on: Vec<(Expr, Expr)>,
        conditions: Vec<Expr>,
    ) -> Arc<Self> {
        match conjunction(conditions) {
            None if on.is_empty() => self.product(right),
            condition => Arc::new(Self::Join { left: self, right, on, condition }),
        }
    }

    /// A left join on `conditions`, which are over both rows. The optimiser finds its keys.
    pub(crate) fn left_join(self: Arc<Self>, right: Arc<Self>, conditions: Vec<Expr>) -> Arc<Self> {
        let condition = conjunction(conditions);
        Arc::new(Self::LeftJoin { left: self, right, on: Vec::new(), condition, whole_right: None })
    }

    /// The rows for which no row of `right` meets `conditions`. `widths` are those of the two.
    pub(crate) fn without(
        self: Arc<Self>,
        right: Arc<Self>,
        widths: [usize; 2],
        conditions: Vec<Expr>,
    ) -> Arc<Self> {
        let marked = (0..widths[1]).map(Expr::Column).chain([Expr::Literal(true.into())]);
        let is_padded = Expr::unary(UnaryOp::IsNull, Expr::Column(widths[0] + widths[1]));
        let joined = self.left_join(right.map(marked.collect()), conditions);
        joined.filter(vec![is_padded]).pick(&Vec::from_iter(0..widths[0]))
    }

    pub(crate) fn product(self: Arc<Self>, right: Arc<Self>) -> Arc<Self> {
        Arc::new(Self::Product { left: self, right })
    }

    pub(crate) fn lookup(self: Arc<Self>, tally: RelationId, key: Vec<Expr>) -> Arc<Self> {
        Arc::new(Self::Lookup { input: self, tally, key })
    }
}

/// Balanced, so that many conditions do not make a deep expression.
pub(crate) fn conjunction(mut conditions: Vec<Expr>) -> Option<Expr> {
    if conditions.len() <= 1 {
        return conditions.pop();
    }
    let later = conditions.split_off(conditions.len().div_ceil(2));
    Some(Expr::binary(BinaryOp::And, conjunction(conditions)?, conjunction(later)?))
}
