//! `WHERE`, with its tests of whether other rows exist: `EXISTS`, `NOT EXISTS` and `NOT IN`; and `EXCEPT`.
//!
//! `EXISTS` is a join. The others are a left join, and a test for the rows that it has padded.

use std::sync::Arc;

use sqlparser::ast::{
    self, BinaryOperator, GroupByExpr, InTarget, Query, Select, SelectItem, UnaryOperator,
};

use super::{
    Fault, Outcome,
    expression::Expressions,
    query::{Binder, Duplicates},
    scope::{Binding, Scope},
};
use crate::{BinaryOp, Expr, Plan, TooLarge, UnaryOp, expr::Domain, plan::null_safe_key};

/// A conjunct of `WHERE` that is an operator of its own.
enum Test<'a> {
    Exists { query: &'a Query, is_negated: bool },
    NotIn(&'a ast::Expr, &'a Query),
}

/// The rows that an `EXISTS` looks among, and its conditions, over the outer row and one of those.
struct Partners {
    plan: Arc<Plan>,
    width: usize,
    conditions: Vec<Expr>,
}

impl Binder<'_> {
    /// Keeps the rows of `scope` that meet `condition`.
    pub(super) fn restrict(&self, scope: &mut Scope, condition: &ast::Expr) -> Outcome<()> {
        let mut parts = conjuncts(condition);
        if parts.iter().all(|part| Test::of(part).is_none()) {
            parts = vec![condition];
        }
        parts.into_iter().try_for_each(|part| self.restrict_by(scope, part))
    }

    fn restrict_by(&self, scope: &mut Scope, condition: &ast::Expr) -> Outcome<()> {
        let (rows, width) = (scope.plan.clone(), scope.row.len());
        let mut expressions = Expressions::new(scope, "WHERE", self.misreadings);
        expressions.binder = Some(self);
        scope.plan = match Test::of(condition) {
            None => rows.filter(vec![expressions.condition(condition)?]),
            Some(Test::Exists { query, is_negated }) => {
                let Partners { plan, width: theirs, conditions } = self.partners(scope, query)?;
                match is_negated {
                    true => rows.without(plan, [width, theirs], conditions),
                    false => rows.product(plan).filter(conditions).pick(&Vec::from_iter(0..width)),
                }
            }
            Some(Test::NotIn(sought, query)) => {
                let (key, query) =
                    expressions.key_and_query(sought, query).map_err(Fault::within(condition))?;
                self.not_in(scope, &key, query).map_err(Fault::within(condition))?
            }
        };
        scope.plan.size().map(drop).map_err(Fault::within(condition))
    }

    /// As in any SQL, a null on either side might be equal, and so keeps the row out.
    fn not_in(&self, scope: &Scope, key: &[Expr], query: Arc<Plan>) -> Outcome<Arc<Plan>> {
        let widths = [scope.row.len(), key.len()];
        let theirs = |part| Expr::Column(widths[0] + part);
        let equal =
            |(part, mine): (usize, &Expr)| Expr::binary(BinaryOp::Eq, mine.clone(), theirs(part));
        let conditions = key.iter().enumerate().map(equal).collect();
        let mut plan = scope.plan.clone().without(query.clone(), widths, conditions);
        let mut nullable = Vec::new();
        for (part, (mine, domain)) in key.iter().zip(query.domains(self.app)?).enumerate() {
            nullable.extend(mine.domain(&scope.row)?.nullable.then(|| mine.clone()));
            nullable.extend(domain.nullable.then(|| theirs(part)));
        }
        if key.len() > 1 && !nullable.is_empty() {
            let what = "NOT IN with several columns, of which one may be NULL,";
            return Err(Fault::unsupported(what, "write NOT EXISTS"));
        }
        for value in nullable {
            plan = plan.without(query.clone(), widths, vec![Expr::unary(UnaryOp::IsNull, value)]);
        }
        Ok(plan)
    }

    /// Only a plain `SELECT` may read the `outer` row, and only in its `WHERE`.
    fn partners(&self, outer: &Scope, query: &Query) -> Outcome<Partners> {
        let Some(select) = plain_select(query) else {
            let rows = self.query(query, Duplicates::Merge)?;
            return Ok(Partners { plan: rows.plan, width: rows.row.len(), conditions: Vec::new() });
        };
        self.check_query(query)?;
        self.check_select(select)?;
        let mut inner = self.sources(&select.from)?;
        let both = inner.within(outer)?;
        let mut conditions = Vec::new();
        for part in select.selection.iter().flat_map(conjuncts) {
            match part {
                _ if Test::of(part).is_some() => self.restrict_by(&mut inner, part)?,
                ast::Expr::In { target: InTarget::Subquery(_), .. } => {
                    self.restrict_by(&mut inner, part)?
                }
                _ => conditions
                    .push(Expressions::new(&both, "WHERE", self.misreadings).condition(part)?),
            }
        }
        for item in &select.projection {
            if let SelectItem::UnnamedExpr(value) = item {
                Expressions::new(&both, "EXISTS", self.misreadings).bind(value)?;
            }
        }
        Ok(Partners { plan: inner.plan, width: inner.row.len(), conditions })
    }
}

/// The rows of `left` that `right` lacks. Null equals null here.
pub(super) fn except(left: Arc<Plan>, right: Arc<Plan>, row: &[Domain]) -> Arc<Plan> {
    let keys = row.iter().enumerate().flat_map(|(column, domain)| null_safe_key(column, *domain));
    let equal = |key: Expr| {
        let theirs = key.substitute(&|column| Expr::Column(row.len() + column));
        Expr::binary(BinaryOp::Eq, key, theirs)
    };
    left.without(right, [row.len(); 2], keys.map(equal).collect())
}

impl<'a> Test<'a> {
    fn of(mut condition: &'a ast::Expr) -> Option<Self> {
        let mut is_negated = false;
        loop {
            match condition {
                ast::Expr::Nested(inner) => condition = inner,
                ast::Expr::UnaryOp { op: UnaryOperator::Not, expr } => {
                    (condition, is_negated) = (expr, !is_negated);
                }
                ast::Expr::Exists { subquery, negated } => {
                    return Some(Self::Exists {
                        query: subquery,
                        is_negated: is_negated != *negated,
                    });
                }
                ast::Expr::In {
                    expr,
                    target: InTarget::Subquery(query),
                    negated,
                    global: false,
                } if is_negated != *negated => {
                    return Some(Self::NotIn(expr, query));
                }
                _ => return None,
            }
        }
    }
}

impl Scope {
    /// The row of `outer` followed by this one, whose names hide equal ones there.
    fn within(&self, outer: &Self) -> Outcome<Self> {
        let has = |same: &dyn Fn(&Binding) -> bool| self.bindings.iter().any(same);
        let visible = outer
            .bindings
            .iter()
            .filter(|it| !has(&|own| own.table.is_some() && own.table == it.table));
        let outer_bindings = visible.map(|it| Binding {
            needs_table: it.needs_table || has(&|own| own.name == it.name),
            ..it.clone()
        });
        let shifted = |it: &Binding| Binding {
            value: it.value.substitute(&|column| Expr::Column(outer.row.len() + column)),
            ..it.clone()
        };
        let bindings = outer_bindings.chain(self.bindings.iter().map(shifted)).collect();
        let row = [&outer.row[..], &self.row].concat();
        TooLarge::COLUMNS.check(row.len())?;
        Ok(Self { plan: outer.plan.clone().product(self.plan.clone()), row, bindings })
    }
}

/// The `SELECT` that `query` is, if it has a row for each one of its `FROM` and `WHERE`.
fn plain_select(query: &Query) -> Option<&Select> {
    let select = query.body.as_select()?;
    let is_plain = |item: &SelectItem| {
        use ast::Expr::{CompoundIdentifier, Identifier, Value};
        matches!(
            item,
            SelectItem::Wildcard(_)
                | SelectItem::UnnamedExpr(Value(_) | Identifier(_) | CompoundIdentifier(_))
        )
    };
    let is_whole = query.order_by.is_none() && query.limit_clause.is_none();
    let is_ungrouped =
        select.having.is_none() && select.group_by == GroupByExpr::Expressions(vec![], vec![]);
    (is_whole && is_ungrouped && select.projection.iter().all(is_plain)).then_some(select)
}

/// The operands of the outermost `AND`s, in order.
fn conjuncts(condition: &ast::Expr) -> Vec<&ast::Expr> {
    let (mut waiting, mut parts) = (vec![condition], Vec::new());
    while let Some(next) = waiting.pop() {
        match next {
            ast::Expr::Nested(inner) => waiting.push(inner),
            ast::Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                waiting.extend([&**right, left])
            }
            _ => parts.push(next),
        }
    }
    parts
}
