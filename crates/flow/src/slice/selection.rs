//! Where claims may stand in an optimised plan, and what to say when they stand elsewhere.
//!
//! They may be in the last filter of a carrier, which the edge applies, or in a filter on the key of
//! a tally, which both the edge and the holder do.

use std::{collections::BTreeSet, sync::Arc};

use super::branch::Branch;
use crate::{
    App, Expr, Plan,
    view::cut::{is_carrier, is_monotone},
};

/// A carrier or a subquery, taken apart: `columns` of the rows of `input` that meet `condition`.
pub(crate) struct Selection {
    /// Reads no claims.
    pub input: Arc<Plan>,
    pub condition: Expr,
    pub columns: Vec<Expr>,
}

/// Why a view cannot be sliced, and what to write instead.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Unsliceable {
    pub problem: &'static str,
    pub advice: &'static str,
}

const COMPUTED: Unsliceable = Unsliceable {
    problem: "computes a column from a claim",
    advice: "use claims only in WHERE, and select the column that the claim is compared with",
};

impl Selection {
    /// `plan` is a [carrier](is_carrier). One without claims selects all of itself.
    pub fn of(plan: &Arc<Plan>, app: &App) -> Self {
        let all = || (0..plan.width(app)).map(Expr::Column).collect();
        let (filter, columns) = match &**plan {
            Plan::Map { input, columns } => (input, columns.clone()),
            _ => (plan, all()),
        };
        match &**filter {
            Plan::Filter { input, condition } if condition.reads_claims() => {
                Self { input: input.clone(), condition: condition.clone(), columns }
            }
            _ => {
                Self { input: plan.clone(), condition: Expr::Literal(true.into()), columns: all() }
            }
        }
    }

    /// The columns of its input that it reads.
    pub fn columns_read(&self) -> BTreeSet<usize> {
        self.columns.iter().chain([&self.condition]).flat_map(Expr::columns).collect()
    }

    /// The condition as text, with its subqueries written out.
    pub fn show_condition(&self, app: &App) -> String {
        // A subquery is shown as the name of a further column.
        let mut names = self.input.column_names(app);
        let named = self.condition.replace(&mut |part| {
            let Expr::InQuery(_, query) = part else { return None };
            let inner = Self::of(query, app);
            let columns = Expr::show_list(&inner.columns, &inner.input.column_names(app));
            let query = format!("{columns} where {})", inner.show_condition(app));
            let start = part.show(&names);
            names.push(format!("{}{}", start.trim_end_matches("subquery)"), query.trim_start()));
            Some(Expr::Column(names.len() - 1))
        });
        named.show(&names)
    }

    /// Whether `plan` has claims in its last filter, and nowhere else.
    pub fn fits(plan: &Plan) -> bool {
        let filter = match plan {
            Plan::Map { input, columns } if !columns.iter().any(Expr::reads_claims) => input,
            _ => plan,
        };
        matches!(filter, Plan::Filter { input, .. } if !input.reads_claims())
    }
}

/// Refuses what the optimiser could not lift claims out of. It would try again at each union above.
pub(crate) fn check_as_written(plan: &Plan, app: &App) -> Result<(), Unsliceable> {
    let mut below = plan.inputs().into_iter().chain(plan.subqueries());
    below.try_for_each(|plan| check_as_written(plan, app))?;
    match plan {
        Plan::Map { .. } | Plan::Lookup { .. }
            if plan.expressions().into_iter().any(Expr::reads_claims) =>
        {
            check_above_cut(plan, app)
        }
        Plan::Intersect { .. } if plan.reads_claims() && is_monotone(app, plan) => {
            Err(Unsliceable {
                problem: "has a claim or a subquery inside INTERSECT",
                advice: "write the first side, and test its columns with IN (the second side)",
            })
        }
        _ => Ok(()),
    }
}

/// Checks that every slice of an optimised plan can be found in an index.
pub(crate) fn check(plan: &Arc<Plan>, app: &App) -> Result<(), Unsliceable> {
    if plan.reads_claims() && plan.claims().is_empty() {
        return Err(Unsliceable {
            problem: "has IN (SELECT …) inside OR, NOT or another expression",
            advice: "put it in WHERE by itself or after AND; for OR, write two SELECTs and a UNION",
        });
    }
    check_part(plan, app)
}

fn check_part(plan: &Arc<Plan>, app: &App) -> Result<(), Unsliceable> {
    if !plan.reads_claims() {
        return Ok(());
    }
    if is_carrier(app, plan) {
        let condition = Selection::of(plan, app).condition;
        Branch::all_of(&condition)?;
        return condition.subqueries().into_iter().try_for_each(|query| {
            if !is_monotone(app, query) {
                return Err(Unsliceable {
                    problem: "is sliced by a subquery that has an aggregate or a tally in it",
                    advice: "let the subquery only join and filter tables, and test the rest outside it",
                });
            }
            check_part(query, app)?;
            is_carrier(app, query).then_some(()).ok_or(Unsliceable {
                problem: "is sliced by a subquery whose claims cannot be tested last",
                advice: "tie its tables together with equalities, or write a subquery for each and AND them",
            })
        });
    }
    if plan.expressions().into_iter().any(Expr::reads_claims) {
        check_above_cut(plan, app)?;
    }
    plan.inputs().into_iter().try_for_each(|input| check_part(input, app))
}

fn check_above_cut(plan: &Plan, app: &App) -> Result<(), Unsliceable> {
    let (problem, advice) = match plan {
        Plan::Filter { input, condition } if let Plan::Scan(tally) = **input => {
            let is_on_key = |it: &&Expr| it.columns().iter().all(|&at| at < app[tally].key_len);
            if !condition.subqueries().is_empty() {
                (
                    "slices a tally by a subquery",
                    "slice a table that has its whole keys and LEFT JOIN the tally, or compare its key \
                     with a claim, or keep its rows in a table WITH (writers = 'devices')",
                )
            } else if condition.conjuncts().iter().all(|it| !it.reads_claims() || is_on_key(it)) {
                return Branch::all_of(condition).map(drop);
            } else {
                ("tests a claim together with a tally's value", "compare claims only with its key")
            }
        }
        Plan::Lookup { .. } => (
            "has a claim in the ON of a LEFT JOIN",
            "give the tally's key from columns, and compare those with the claim in WHERE",
        ),
        Plan::LeftJoin { .. } => (
            "tests a claim against the left side in the ON of a LEFT JOIN, or in a NOT EXISTS",
            "there, compare claims only with the right side's columns; test the left's in WHERE",
        ),
        Plan::Filter { input, .. } if input.has_top_or_left_join() => (
            "tests a claim after a LIMIT, or on the right side of a LEFT JOIN",
            "test it in the WHERE of the query that has the LIMIT, or in the ON of the LEFT JOIN",
        ),
        Plan::Map { .. } => return Err(COMPUTED),
        _ => (
            "tests a claim after an aggregate, or together with a tally's value",
            "compare claims with columns of tables, in a condition of their own in WHERE",
        ),
    };
    Err(Unsliceable { problem, advice })
}
