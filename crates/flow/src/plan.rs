//! The operators that a view is made of. SQL and the typed API both compile to this.

mod absence;
mod build;
mod display;
mod grouping;
mod growth;
mod keys;
mod order;
mod outline;
mod size;
mod typing;

use std::{collections::BTreeSet, sync::Arc};

use serde::Serialize;

pub(crate) use self::{
    absence::AntiJoin,
    build::conjunction,
    display::MATCHED,
    grouping::{Measure, null_safe_key},
    keys::Keys,
    order::Ranked,
};
pub use self::{
    order::SortKey,
    outline::{Outline, OutlineNode},
    size::TooLarge,
};
use crate::{App, Expr, RelationId};

/// How a relation is derived. Every plan denotes a *set* of rows.
///
/// A view of a view holds that view's plan; equal plans run once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Plan {
    /// The rows of a variable, with all its columns.
    Scan(RelationId),
    /// For each input row, the row of `columns`.
    Map { input: Arc<Plan>, columns: Vec<Expr> },
    /// The input rows for which `condition` is true.
    Filter { input: Arc<Plan>, condition: Expr },
    /// Each left row followed by each right row.
    Product { left: Arc<Plan>, right: Arc<Plan> },
    /// The rows of the product in which each pair of `on` (one expression over the left row, one
    /// over the right) is equal and not null, and `condition`, over both rows, is true.
    Join { left: Arc<Plan>, right: Arc<Plan>, on: Vec<(Expr, Expr)>, condition: Option<Expr> },
    /// The rows of either side.
    Union { left: Arc<Plan>, right: Arc<Plan> },
    /// The rows of both sides. Null equals null here, as in SQL.
    Intersect { left: Arc<Plan>, right: Arc<Plan> },
    /// For each group of distinct input rows, the `group` columns and then the `aggregates`.
    /// Without group columns there is always exactly one row.
    Fold { input: Arc<Plan>, group: Vec<usize>, aggregates: Vec<Aggregate> },
    /// Each input row followed by one more column: what `tally` holds under `key`, as
    /// [`TallyKind::value`](crate::TallyKind::value) reads it. A key that was never written, or
    /// has a null in it, reads as the bottom level.
    Lookup { input: Arc<Plan>, tally: RelationId, key: Vec<Expr> },
    /// The first `limit` input rows in `order`. Ties go by the rows' own order.
    Top { input: Arc<Plan>, order: Vec<SortKey>, limit: u64 },
    /// The rows of the [join](Self::Join), and each left row that is in none, followed by nulls.
    ///
    /// If `right` has only rows that meet a left one, `whole_right` is what it was narrowed from.
    LeftJoin {
        left: Arc<Plan>,
        right: Arc<Plan>,
        on: Vec<(Expr, Expr)>,
        condition: Option<Expr>,
        whole_right: Option<Arc<Plan>>,
    },
}

/// What a fold computes. Nulls are skipped; over no values, all but the counts are null.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Aggregate {
    /// The number of rows.
    Count,
    /// The number of rows in which this column is not null.
    CountOf(usize),
    /// The exact sum of a `BIGINT` or `NUMERIC` column, or null if that does not fit.
    Sum(usize),
    /// The least value of a column.
    Min(usize),
    /// The greatest value of a column.
    Max(usize),
}

impl Plan {
    /// The plans directly below this one, left first.
    pub fn inputs(&self) -> Vec<&Arc<Self>> {
        match self {
            Self::Scan(_) => vec![],
            Self::Map { input, .. }
            | Self::Filter { input, .. }
            | Self::Fold { input, .. }
            | Self::Top { input, .. }
            | Self::Lookup { input, .. } => vec![input],
            Self::Product { left, right }
            | Self::Join { left, right, .. }
            | Self::LeftJoin { left, right, .. }
            | Self::Union { left, right }
            | Self::Intersect { left, right } => vec![left, right],
        }
    }

    /// The expressions whose values it keeps for each row of one of its [inputs](Self::inputs).
    pub(crate) fn kept_expressions(&self, side: usize) -> Vec<&Expr> {
        match self {
            Self::Map { columns: kept, .. } | Self::Lookup { key: kept, .. } => {
                kept.iter().collect()
            }
            Self::Join { on, .. } | Self::LeftJoin { on, .. } => {
                on.iter().map(|(left, right)| [left, right][side]).collect()
            }
            _ => Vec::new(),
        }
    }

    /// How many columns its rows have.
    pub(crate) fn width(&self, app: &App) -> usize {
        match self {
            Self::Scan(relation) => app[*relation].columns.len(),
            Self::Map { columns, .. } => columns.len(),
            Self::Fold { group, aggregates, .. } => group.len() + aggregates.len(),
            Self::Lookup { input, .. } => input.width(app) + 1,
            Self::Product { left, right }
            | Self::Join { left, right, .. }
            | Self::LeftJoin { left, right, .. } => left.width(app) + right.width(app),
            Self::Filter { input, .. }
            | Self::Top { input, .. }
            | Self::Union { left: input, .. }
            | Self::Intersect { left: input, .. } => input.width(app),
        }
    }

    /// The variables that it scans.
    pub(crate) fn scanned(&self) -> BTreeSet<RelationId> {
        match self {
            Self::Scan(variable) => BTreeSet::from([*variable]),
            _ => self.inputs().into_iter().flat_map(|input| input.scanned()).collect(),
        }
    }

    /// The variables that it scans or looks up.
    pub fn variables(&self) -> BTreeSet<RelationId> {
        let own = match self {
            Self::Scan(variable) | Self::Lookup { tally: variable, .. } => Some(*variable),
            _ => None,
        };
        let below = self.inputs().into_iter().chain(self.subqueries());
        below.flat_map(|plan| plan.variables()).chain(own).collect()
    }

    /// Whether it has a top or a left join.
    pub fn has_top_or_left_join(&self) -> bool {
        matches!(self, Self::Top { .. } | Self::LeftJoin { .. })
            || self.inputs().into_iter().any(|input| input.has_top_or_left_join())
    }

    /// The subqueries in the expressions of this operator alone.
    pub(crate) fn subqueries(&self) -> Vec<&Arc<Self>> {
        self.expressions().into_iter().flat_map(Expr::subqueries).collect()
    }

    /// If this is a filter, the same with what `replace` makes of the key and plan of each subquery.
    pub(crate) fn with_subqueries(
        self: Arc<Self>,
        replace: impl Fn(&[Expr], &Arc<Self>) -> Expr,
    ) -> Arc<Self> {
        let Self::Filter { input, condition } = &*self else { return self };
        let condition = condition.replace(&mut |part| match part {
            Expr::InQuery(key, query) => Some(replace(key, query)),
            _ => None,
        });
        Arc::new(Self::Filter { input: input.clone(), condition })
    }

    /// This operator over other inputs.
    pub(crate) fn with_inputs(&self, replace: impl Fn(&Arc<Self>) -> Arc<Self>) -> Arc<Self> {
        let mut plan = self.clone();
        match &mut plan {
            Self::Scan(_) => {}
            Self::Map { input, .. }
            | Self::Filter { input, .. }
            | Self::Fold { input, .. }
            | Self::Top { input, .. }
            | Self::Lookup { input, .. } => *input = replace(input),
            Self::Product { left, right }
            | Self::Join { left, right, .. }
            | Self::LeftJoin { left, right, .. }
            | Self::Union { left, right }
            | Self::Intersect { left, right } => (*left, *right) = (replace(left), replace(right)),
        }
        Arc::new(plan)
    }

    /// The expressions of this operator alone.
    pub(crate) fn expressions(&self) -> Vec<&Expr> {
        match self {
            Self::Map { columns: list, .. } | Self::Lookup { key: list, .. } => {
                list.iter().collect()
            }
            Self::Filter { condition, .. } => vec![condition],
            Self::Join { on, condition, .. } | Self::LeftJoin { on, condition, .. } => {
                on.iter().flat_map(|(left, right)| [left, right]).chain(condition).collect()
            }
            _ => vec![],
        }
    }
}

impl Aggregate {
    /// The input column that is summarised, if any.
    pub fn column(self) -> Option<usize> {
        match self {
            Self::Count => None,
            Self::CountOf(column) | Self::Sum(column) | Self::Min(column) | Self::Max(column) => {
                Some(column)
            }
        }
    }

    /// The same aggregate of another column.
    pub(crate) fn with_column(self, replace: impl FnOnce(usize) -> usize) -> Self {
        match self {
            Self::Count => Self::Count,
            Self::CountOf(column) => Self::CountOf(replace(column)),
            Self::Sum(column) => Self::Sum(replace(column)),
            Self::Min(column) => Self::Min(replace(column)),
            Self::Max(column) => Self::Max(replace(column)),
        }
    }
}
