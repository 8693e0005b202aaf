//! The plan by which a holder derives a view from the variables that it holds.
//!
//! The view may be defined by another SQL file than the holder's own, by which it reads its tables.

use std::{collections::BTreeSet, sync::Arc};

use super::cut::{ColumnsRead, note_columns};
use crate::{
    App, Column, Definition, Expr, Plan, RelationId, UnaryOp, optimise::widen, rows::stays_within,
};

impl App {
    /// A plan over its own variables, and with its own columns, for `view` as `source` defines it. `None` if that
    /// reads what this application lacks, or if only edges derive it.
    pub(crate) fn plan_to_derive(&self, view: RelationId, source: &Self) -> Option<Arc<Plan>> {
        let (Definition::View(plan), shown) = (&source[view].definition, &self[view]) else {
            return None;
        };
        let is_sliced_by_edges = source.reads_claims(view) && !source.reads_device_table(view);
        if is_sliced_by_edges || shown.column_lacking_in(&source[view]).is_some() {
            return None;
        }
        let plan = without_subqueries(&widen(plan), source);
        let mut read = ColumnsRead::new();
        note_columns(source, &plan, (0..plan.width(source)).collect(), &mut read);
        let has_columns = |id: RelationId| {
            let read = read.get(&id).into_iter().flatten();
            self.get(id).is_some_and(|own| {
                read.map(|&at| &source[id].columns[at]).all(|it| own.columns.contains(it))
            })
        };
        let plan =
            plan.variables().into_iter().all(has_columns).then(|| self.over_own(&plan, source))?;
        Some(with_columns(plan, &source[view].columns, &shown.columns))
    }

    fn over_own(&self, plan: &Arc<Plan>, source: &Self) -> Arc<Plan> {
        match **plan {
            Plan::Scan(id) => with_columns(plan.clone(), &self[id].columns, &source[id].columns),
            _ => plan.with_inputs(|input| self.over_own(input, source)),
        }
    }

    /// The variables that a device of `role` must hold for `view` to show its own writes to rows at once.
    /// `None` if it never can, since it is not sent all that the view reads.
    pub fn inputs_for_own_rows(
        &self,
        role: &str,
        view: RelationId,
    ) -> Option<BTreeSet<RelationId>> {
        let (plan, inputs) = (self.plan_to_derive(view, self)?, self.variables_of(view));
        let is_sent =
            |&id: &RelationId| self[id].is_local() || self.may_read(role, self.feed_of(id));
        let is_whole = inputs.iter().all(is_sent)
            && stays_within(self, &plan, &|table| self.read_condition(role, table));
        is_whole.then_some(inputs)
    }

    /// Whether `view` reads a table whose rows `role` writes as a device does.
    pub fn reads_rows_of(&self, role: &str, view: RelationId) -> bool {
        let is_written = |id| self[id].is_device_table() && self.may_write(role, id).is_some();
        self[view].is_view() && self.variables_of(view).into_iter().any(is_written)
    }
}

/// `plan`, which has the columns `have`, with those `wanted`. One that it lacks reads as its default.
fn with_columns(plan: Arc<Plan>, have: &[Column], wanted: &[Column]) -> Arc<Plan> {
    let value = |column: &Column| match have.iter().position(|it| it.name == column.name) {
        Some(place) => Expr::Column(place),
        None => Expr::Literal(column.default.clone()),
    };
    if have == wanted { plan } else { plan.map(wanted.iter().map(value).collect()) }
}

/// `plan` with a left join in place of each subquery, which only an edge's index of slices answers.
///
/// No subquery stands under a negation, so it does not matter that a null key then gives false.
fn without_subqueries(plan: &Arc<Plan>, app: &App) -> Arc<Plan> {
    let plan = plan.with_inputs(|input| without_subqueries(input, app));
    let Plan::Filter { input, condition } = &*plan else { return plan };
    let (with_queries, others): (Vec<_>, Vec<_>) =
        condition.conjuncts().into_iter().cloned().partition(|it| !it.subqueries().is_empty());
    if with_queries.is_empty() {
        return plan;
    }
    let mut rows = input.clone().filter(others);
    let mut join = |part: &Expr| {
        let Expr::InQuery(key, query) = part else { return None };
        let marked = (0..key.len()).map(Expr::Column).chain([Expr::Literal(true.into())]);
        let mark = Expr::Column(rows.width(app) + key.len());
        rows = Arc::new(Plan::LeftJoin {
            left: rows.clone(),
            right: without_subqueries(query, app).map(marked.collect()),
            on: key.iter().cloned().zip((0..).map(Expr::Column)).collect(),
            condition: None,
            whole_right: None,
        });
        Some(Expr::unary(UnaryOp::Not, Expr::unary(UnaryOp::IsNull, mark)))
    };
    let conditions = with_queries.iter().map(|it| it.replace(&mut join)).collect();
    rows.filter(conditions).pick(&Vec::from_iter(0..input.width(app)))
}
