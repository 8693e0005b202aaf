//! Which plans never lose a row, and which way their columns move. A threshold read needs that.
//!
//! Invariant: if a plan has [`Trend`]s, each of its rows is followed, in every later state, by a row
//! whose columns have moved only as those say. "No" may only mean that no proof was found.
//! The one exception is a sum that outgrows its type, and so becomes null.

use std::sync::Arc;

use crate::{
    Aggregate, App, BinaryOp, Definition, Expr, Plan, Relation, RelationId, TallyKind, plan::Keys,
};

/// How a value may move. One that rises or falls may start as null, and is then never null again.
#[derive(Clone, Copy, PartialEq)]
enum Trend {
    Fixed,
    /// From zero up.
    Counts,
    Rises,
    Falls,
    Any,
}

impl App {
    /// Whether `conditions` that some row of `relation` meets are met for good, on every replica.
    pub fn stays_true(&self, relation: RelationId, conditions: Vec<Expr>) -> bool {
        Arc::new(Plan::Scan(relation)).filter(conditions).keeps_rows(self)
    }
}

impl Plan {
    /// Whether it always has a row, once it has had one. It may scan views.
    pub(crate) fn keeps_rows(&self, app: &App) -> bool {
        self.trends(app).is_some()
    }

    fn trends(&self, app: &App) -> Option<Vec<Trend>> {
        if let Self::Fold { input, group, aggregates } = self {
            let row = input.trends(app)?;
            group.iter().all(|&at| row[at] == Trend::Fixed).then_some(())?;
            // Two rows that may become one may lower a count.
            let stay_apart =
                Keys::of(input, app).is_key((0..row.len()).filter(|&at| row[at] == Trend::Fixed));
            let results = aggregates.iter().map(|it| Trend::of_aggregate(*it, &row, stay_apart));
            return Some(group.iter().map(|_| Trend::Fixed).chain(results).collect());
        }
        let inputs = self.inputs().into_iter().map(|input| input.trends(app));
        let inputs = inputs.collect::<Option<Vec<_>>>()?;
        let mut row = inputs.concat();
        match self {
            Self::Scan(id) => match &app[*id].definition {
                Definition::View(plan) => return plan.trends(app),
                Definition::Tally(kind)
                    if *kind != TallyKind::Set && !app[*id].is_partitioned() =>
                {
                    row = vec![Trend::Fixed; app[*id].columns.len()];
                    if !kind.is_set() && *kind != TallyKind::Flag {
                        row[app[*id].key_len] = Trend::of_tally(&app[*id]);
                    }
                }
                _ => return None,
            },
            Self::Map { columns, .. } => {
                row = columns.iter().map(|it| Trend::of(it, &row)).collect()
            }
            Self::Filter { condition, .. } => stays_true(condition, &row).then_some(())?,
            Self::Product { .. } => {}
            Self::Join { on, condition, .. } => {
                let is_fixed = |key, side: usize| Trend::of(key, &inputs[side]) == Trend::Fixed;
                on.iter()
                    .all(|(left, right)| is_fixed(left, 0) && is_fixed(right, 1))
                    .then_some(())?;
                condition.iter().all(|condition| stays_true(condition, &row)).then_some(())?;
            }
            Self::Union { .. } => {
                let either = |(a, b): (&Trend, &Trend)| if a == b { *a } else { Trend::Any };
                row = inputs[0].iter().zip(&inputs[1]).map(either).collect();
            }
            Self::Intersect { .. } => {
                row.iter().all(|trend| *trend == Trend::Fixed).then_some(())?;
                row.truncate(inputs[0].len());
            }
            Self::Lookup { tally, key, .. } => {
                let is_fixed = key.iter().all(|part| Trend::of(part, &row) == Trend::Fixed);
                row.push(if is_fixed { Trend::of_tally(&app[*tally]) } else { Trend::Any });
            }
            Self::Fold { .. } | Self::Top { .. } | Self::LeftJoin { .. } => return None,
        }
        Some(row)
    }
}

impl Trend {
    fn of(expr: &Expr, row: &[Self]) -> Self {
        let is_fixed = || {
            expr.columns().iter().all(|&at| row[at] == Self::Fixed)
                && !expr.reads_today()
                && expr.subqueries().is_empty()
        };
        expr.as_column()
            .map_or_else(|| if is_fixed() { Self::Fixed } else { Self::Any }, |at| row[at])
    }

    fn of_tally(tally: &Relation) -> Self {
        match tally.tally_kind() {
            _ if tally.is_partitioned() => Self::Any,
            Some(TallyKind::Counter) => Self::Counts,
            Some(TallyKind::Max | TallyKind::GrowSet | TallyKind::Flag) => Self::Rises,
            Some(TallyKind::Min) => Self::Falls,
            _ => Self::Any,
        }
    }

    fn of_aggregate(aggregate: Aggregate, row: &[Self], stay_apart: bool) -> Self {
        match (aggregate, aggregate.column().map_or(Self::Fixed, |at| row[at])) {
            (_, Self::Any) => Self::Any,
            (Aggregate::Count | Aggregate::CountOf(_), _) | (Aggregate::Sum(_), Self::Counts)
                if stay_apart =>
            {
                Self::Counts
            }
            (Aggregate::Max(_), Self::Fixed | Self::Counts | Self::Rises) => Self::Rises,
            (Aggregate::Min(_), Self::Fixed | Self::Falls) => Self::Falls,
            _ => Self::Any,
        }
    }
}

fn stays_true(condition: &Expr, row: &[Trend]) -> bool {
    use BinaryOp::{And, Ge, Gt, Le, Lt, Or};
    let keeps_above = |high, low| {
        matches!(Trend::of(high, row), Trend::Fixed | Trend::Counts | Trend::Rises)
            && matches!(Trend::of(low, row), Trend::Fixed | Trend::Falls)
    };
    match condition {
        Expr::Binary(And | Or, a, b) => stays_true(a, row) && stays_true(b, row),
        Expr::Binary(Gt | Ge, high, low) | Expr::Binary(Lt | Le, low, high) => {
            keeps_above(high, low)
        }
        _ => matches!(Trend::of(condition, row), Trend::Fixed | Trend::Rises),
    }
}
