//! `GROUP BY`, as SQL and the typed API offer it, in terms of folds.
//!
//! Invariant: an aggregate sees every input row, since the map below its fold only adds columns.
//! A `DISTINCT` aggregate gets a fold of its own, over a map that does drop them.

use std::sync::Arc;

use crate::{Aggregate, Expr, Function, Plan, Type, UnaryOp, expr::Domain};

/// An aggregate of an expression.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Measure {
    /// Its column, if it has one, stands for `argument`.
    pub aggregate: Aggregate,
    pub argument: Option<Expr>,
    pub is_distinct: bool,
}

impl Plan {
    /// For each group of this plan's rows, which are `width` wide: `keys`, and then `measures`.
    pub(crate) fn group(
        self: Arc<Self>,
        width: usize,
        keys: &[(Expr, Domain)],
        measures: &[Measure],
    ) -> Arc<Self> {
        // One fold for all the plain measures, and one for each argument of a distinct one.
        let mut folds: Vec<Vec<&Measure>> = Vec::new();
        for measure in measures {
            match folds.iter_mut().find(|fold| fold[0].distinct() == measure.distinct()) {
                Some(fold) => fold.push(measure),
                None => folds.push(vec![measure]),
            }
        }
        let on = keys.iter().enumerate().flat_map(|(column, key)| null_safe_key(column, key.1));
        let on = Vec::from_iter(on.map(|key| (key.clone(), key)));
        let plans = folds.iter().map(|fold| self.clone().fold(width, keys, fold));
        let Some(joined) = plans.reduce(|left, right| left.join(right, on.clone(), vec![])) else {
            return self.fold(width, keys, &[]);
        };
        let row: Vec<_> = folds
            .iter()
            .flat_map(|fold| keys.iter().map(|_| None).chain(fold.iter().copied().map(Some)))
            .collect();
        let results = measures.iter().filter_map(|m| row.iter().position(|held| *held == Some(m)));
        joined.pick(&(0..keys.len()).chain(results).collect::<Vec<_>>())
    }

    fn fold(
        self: Arc<Self>,
        width: usize,
        keys: &[(Expr, Domain)],
        measures: &[&Measure],
    ) -> Arc<Self> {
        let kept = if measures.iter().any(|measure| measure.is_distinct) { 0 } else { width };
        let mut columns: Vec<_> = (0..kept).map(Expr::Column).collect();
        let mut place = |expr: &Expr| {
            columns.iter().position(|column| column == expr).unwrap_or_else(|| {
                columns.push(expr.clone());
                columns.len() - 1
            })
        };
        let group = keys.iter().map(|(key, _)| place(key)).collect();
        let aggregates = measures.iter().map(|measure| match &measure.argument {
            Some(argument) => measure.aggregate.with_column(|_| place(argument)),
            None => measure.aggregate,
        });
        let aggregates = aggregates.collect();
        Arc::new(Self::Fold { input: self.map(columns), group, aggregates })
    }
}

impl Measure {
    fn distinct(&self) -> Option<&Expr> {
        self.argument.as_ref().filter(|_| self.is_distinct)
    }
}

/// Join keys by which a column matches itself, even where it is null.
pub(crate) fn null_safe_key(column: usize, domain: Domain) -> Vec<Expr> {
    let column = Expr::Column(column);
    if domain.nullable {
        let filled = |ty: Type| {
            Expr::Call(Function::Coalesce, vec![column.clone(), Expr::Literal(ty.example())])
        };
        let is_null = Expr::unary(UnaryOp::IsNull, column.clone());
        domain.ty.map(filled).into_iter().chain([is_null]).collect()
    } else {
        vec![column]
    }
}
