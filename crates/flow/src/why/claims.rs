//! Why a row meets a condition on claims, or does not.

use std::rc::Rc;

use super::{
    fact::{Fact, Path},
    search::{Search, Wanted},
};
use crate::{BinaryOp, Expr, Plan, Value};

impl<'a> Search<'a> {
    /// Has `path`, which leads to an input row of `plan`, note how it fares under `condition`.
    pub(super) fn test_claims(&mut self, path: &mut Path<'a>, plan: &'a Plan, condition: &'a Expr) {
        let Some(row) = path.row.clone() else { return };
        let (queries, mut paths) = (condition.subqueries(), Vec::new());
        let asked = condition.with_claims(self.claims);
        let answered = asked.replace(&mut |part| {
            let Expr::InQuery(key, query) = part else { return None };
            let (key, query) =
                (Expr::eval_key(key, &row), *queries.iter().find(|it| **it == query)?);
            let was_in_subquery = std::mem::replace(&mut self.is_in_subquery, true);
            let found = match key.contains(&Value::Null) {
                true => Vec::new(),
                false => self.paths(query, &key.iter().cloned().enumerate().collect()),
            };
            self.is_in_subquery = was_in_subquery;
            let is_member = found.iter().any(Path::holds);
            paths.extend(found);
            Some(Expr::Literal(is_member.into()))
        });
        let outcome = answered.eval(&row);
        path.facts.push(Rc::new(Fact::ClaimTest { plan, condition, asked, row, outcome, paths }));
    }

    /// `wanted`, and in a subquery also the columns that `condition` sets equal to claims. So one
    /// reader's memberships are found by their key, and those of all the others are not listed.
    pub(super) fn narrowed(&self, wanted: &Wanted, condition: &Expr) -> Wanted {
        let mut wanted = wanted.clone();
        for conjunct in condition.conjuncts().into_iter().filter(|_| self.is_in_subquery) {
            let Expr::Binary(BinaryOp::Eq, a, b) = conjunct else { continue };
            for (column, claim) in [(a, b), (b, a)] {
                if let Some(column) = column.as_column()
                    && claim.reads_claims()
                    && claim.columns().is_empty()
                {
                    wanted
                        .entry(column)
                        .or_insert_with(|| claim.with_claims(self.claims).eval(&[]));
                }
            }
        }
        wanted
    }
}
