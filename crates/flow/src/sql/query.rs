//! `SELECT`, `UNION`, `INTERSECT` and `EXCEPT`, each turned into the plainest plan that means the same.
//!
//! Making that plan a good one is left to the optimiser.

use std::sync::Arc;

use sqlparser::{
    ast::{
        self, Distinct, GroupByExpr, Ident, Select, SelectItem, SelectItemQualifiedWildcardKind,
        SetExpr, SetOperator, SetQuantifier, Spanned,
    },
    tokenizer::{Span, TokenWithSpan},
};

use super::{
    Fault, Outcome,
    absence::except,
    clauses::check_wildcard,
    coercion::{rounds_numeric, widen},
    expression::Expressions,
    from::plain_name,
    misread::Misreadings,
    order::selected,
    scope::{Scope, columns_of, resolve},
    statement::name_of,
};
use crate::{App, Expr, Plan, RelationId, TooLarge, TypeError, expr::Domain};

/// Resolves the names in one statement, and checks its types.
pub(super) struct Binder<'a> {
    pub app: &'a App,
    /// Every relation that may be named: in a file, also those not yet in `app`.
    pub declared: &'a [String],
    pub may_read: &'a dyn Fn(RelationId) -> bool,
    pub tokens: &'a [TokenWithSpan],
    pub misreadings: &'a Misreadings,
}

/// The result of a query.
pub(super) struct Rows {
    pub plan: Arc<Plan>,
    pub row: Vec<Domain>,
    /// One for each selected column. Columns beyond these only keep equal rows apart.
    pub headings: Vec<Heading>,
}

pub(super) struct Heading {
    pub name: Option<String>,
    pub span: Span,
}

/// What becomes of equal rows that `DISTINCT` does not remove.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Duplicates {
    /// A view is a set.
    Merge,
    /// An aggregate over a subquery counts them, as in any SQL.
    Keep,
}

impl Binder<'_> {
    /// The rows, and for each key that they are `sorted_by`, the column that has it.
    pub fn body(
        &self,
        body: &SetExpr,
        sorted_by: &[&ast::Expr],
        duplicates: Duplicates,
        depth: usize,
    ) -> Outcome<(Rows, Vec<usize>)> {
        TooLarge::NESTING.check(depth)?;
        let rows = match body {
            SetExpr::Select(select) => {
                let rows = self.select(select, sorted_by, duplicates);
                return rows.map_err(|fault| fault.or_at(select.select_token.0.span));
            }
            SetExpr::Query(query) => self.query(query, duplicates)?,
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                let side = |side| self.body(side, &[], Duplicates::Merge, depth + 1);
                let (left, right_rows) = (side(left)?.0, side(right)?.0);
                self.check_set_operation(*op, *set_quantifier, right)?;
                combine(*op, left, right_rows)?
            }
            _ => {
                let help = "a view is a SELECT; constant rows belong in a table";
                return Err(Fault::unsupported("this kind of query", help).or_at(body.span()));
            }
        };
        let column = |key: &&ast::Expr| {
            selected(key, rows.headings.iter(), |_, _| false)?.ok_or_else(|| unselected(key))
        };
        let columns = sorted_by.iter().map(column).collect::<Outcome<_>>()?;
        Ok((rows, columns))
    }

    fn check_set_operation(
        &self,
        op: SetOperator,
        how: SetQuantifier,
        right: &SetExpr,
    ) -> Outcome<()> {
        let (clause, help) = match (op, how) {
            (SetOperator::Minus, _) => (op.to_string(), "write EXCEPT"),
            (_, SetQuantifier::None | SetQuantifier::Distinct) => return Ok(()),
            (_, SetQuantifier::All) => (
                format!("{op} ALL"),
                "a view is a set: drop ALL, and to keep rows apart add a column that differs",
            ),
            _ => (format!("{op} {how}"), "list the columns in the same order on each side"),
        };
        Err(self.refuse(&clause, right.span(), help))
    }

    fn select(
        &self,
        select: &Select,
        sorted_by: &[&ast::Expr],
        duplicates: Duplicates,
    ) -> Outcome<(Rows, Vec<usize>)> {
        self.check_select(select)?;
        let mut scope = self.sources(&select.from)?;
        select.selection.iter().try_for_each(|condition| self.restrict(&mut scope, condition))?;

        let mut expressions = Expressions::with_aggregates(&scope, self.misreadings);
        let mut items = Vec::new();
        for item in &select.projection {
            items.extend(select_item(item, &mut expressions).map_err(Fault::within(item))?);
            TooLarge::COLUMNS.check(items.len())?;
        }
        let (shown, is_distinct) = (items.len(), select.distinct == Some(Distinct::Distinct));
        let mut sort_columns = Vec::new();
        for key in sorted_by {
            let headings = items[..shown].iter().map(|(heading, _)| heading);
            let value = match selected(key, headings, |a, b| items[a].1 == items[b].1)? {
                Some(column) => items[column].1.clone(),
                None => expressions.bind(key)?,
            };
            let column = items.iter().position(|(_, item)| *item == value).unwrap_or(items.len());
            if column == items.len() {
                if is_distinct {
                    return Err(unselected(key));
                }
                items.push((Heading { name: None, span: key.span() }, value));
            }
            sort_columns.push(column);
        }

        let (mut plan, mut row) = (scope.plan.clone(), scope.row.clone());
        if let Some(grouped) = self.group(select, &mut items, shown, expressions)? {
            (plan, row) = grouped;
        }

        let (mut headings, mut columns): (Vec<_>, Vec<_>) = items.into_iter().unzip();
        headings.truncate(shown);
        if duplicates == Duplicates::Keep && !is_distinct {
            columns.extend((0..row.len()).map(Expr::Column));
        }
        let row = columns.iter().map(|column| column.domain(&row)).collect::<Result<_, _>>()?;
        Ok((Rows { plan: plan.map(columns), row, headings }, sort_columns))
    }

    /// If the `SELECT` aggregates: the rows of its groups, over which `items` are then rewritten.
    /// The first `shown` of those are selected.
    fn group(
        &self,
        select: &Select,
        items: &mut [(Heading, Expr)],
        shown: usize,
        mut expressions: Expressions,
    ) -> Outcome<Option<(Arc<Plan>, Vec<Domain>)>> {
        let scope = expressions.scope.expect("a SELECT has a FROM");
        let keys = match &select.group_by {
            GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => keys,
            _ => {
                return Err(self.refuse(
                    "GROUP BY of this kind",
                    select.span(),
                    "list the columns",
                ));
            }
        };
        let keys = keys.iter().map(|key| {
            group_key(key, scope, &items[..shown], self.misreadings).map_err(Fault::within(key))
        });
        let keys = keys.collect::<Outcome<Vec<_>>>()?;
        let having =
            select.having.iter().map(|having| Ok((having, expressions.condition(having)?)));
        let having = having.collect::<Outcome<Vec<_>>>()?;
        if keys.is_empty() && having.is_empty() && expressions.measures.is_empty() {
            return Ok(None);
        }
        for (heading, item) in items {
            *item = per_group(item, &keys, scope).map_err(|fault| fault.or_at(heading.span))?;
        }
        let having =
            having.iter().map(|(at, c)| per_group(c, &keys, scope).map_err(Fault::within(*at)));
        let plan = scope.plan.clone().group(scope.row.len(), &keys, &expressions.measures);
        let results = expressions.row[scope.row.len()..].iter().copied();
        let row = keys.iter().map(|(_, domain)| *domain).chain(results).collect();
        Ok(Some((plan.filter(having.collect::<Outcome<_>>()?), row)))
    }
}

impl From<&Ident> for Heading {
    fn from(ident: &Ident) -> Self {
        Self { name: Some(name_of(ident)), span: ident.span }
    }
}

fn unselected(key: &ast::Expr) -> Fault {
    let message = "after DISTINCT, UNION, INTERSECT or EXCEPT, only selected columns can sort";
    Fault::new(message, "select it, or sort in an outer query").or_at(key.span())
}

fn select_item(item: &SelectItem, expressions: &mut Expressions) -> Outcome<Vec<(Heading, Expr)>> {
    let (table, options) = match item {
        SelectItem::UnnamedExpr(expr) => {
            let value = expressions.bind(expr)?;
            return Ok(vec![(Heading { name: implied_name(expr), span: expr.span() }, value)]);
        }
        SelectItem::ExprWithAlias { expr, alias } => {
            let value = expressions.bind(expr)?;
            return Ok(vec![(Heading { span: item.span(), ..alias.into() }, value)]);
        }
        SelectItem::Wildcard(options) => (None, options),
        SelectItem::QualifiedWildcard(
            SelectItemQualifiedWildcardKind::ObjectName(table),
            options,
        ) => (Some(plain_name(table)?), options),
        _ => return Err(Fault::unsupported("this kind of column", "write `expression AS name`")),
    };
    check_wildcard(options)?;
    let (columns, span) = (columns_of(expressions.bindings(), table)?, item.span());
    Ok(columns.iter().map(|b| (Heading { name: b.name.clone(), span }, b.value.clone())).collect())
}

/// The name of a column that has no `AS`: that of the column or the function in it.
fn implied_name(expr: &ast::Expr) -> Option<String> {
    match expr {
        ast::Expr::Identifier(name) => Some(name_of(name)),
        ast::Expr::CompoundIdentifier(path) => path.last().map(name_of),
        ast::Expr::Function(call) => plain_name(&call.name).ok().map(name_of),
        ast::Expr::Nested(inner) | ast::Expr::Cast { expr: inner, .. } => implied_name(inner),
        _ => None,
    }
}

/// A `GROUP BY` key: an expression, or a selected column by its number or its alias.
fn group_key(
    key: &ast::Expr,
    scope: &Scope,
    items: &[(Heading, Expr)],
    misreadings: &Misreadings,
) -> Outcome<(Expr, Domain)> {
    let selected = match key {
        ast::Expr::Value(value) => {
            let number = value.to_string().parse::<usize>().ok();
            let help = format!("name a column, or give its number, from 1 to {}", items.len());
            let item = number.and_then(|number| items.get(number.checked_sub(1)?));
            Some(
                item.ok_or_else(|| Fault::new(format!("there is no column number {value}"), help))?,
            )
        }
        ast::Expr::Identifier(name) if resolve(&scope.bindings, None, name).is_err() => {
            items.iter().find(|(heading, _)| heading.name == Some(name_of(name)))
        }
        _ => None,
    };
    let key = match selected {
        Some((_, item)) => item.clone(),
        None => Expressions::new(scope, "GROUP BY", misreadings).bind(key)?,
    };
    // Only an aggregate reads a column past the end of the row.
    let domain = key.domain(&scope.row).map_err(|_| {
        Fault::new(
            "an aggregate cannot be in GROUP BY",
            "group in a subquery, then group its result",
        )
    })?;
    Ok((key, domain))
}

/// `expr`, over a row of the keys and then the aggregates, instead of over a row of `scope`.
fn per_group(expr: &Expr, keys: &[(Expr, Domain)], scope: &Scope) -> Outcome<Expr> {
    let mut loose = None;
    let rewritten = expr.replace(&mut |piece| {
        if let Some(key) = keys.iter().position(|(key, _)| key == piece) {
            return Some(Expr::Column(key));
        }
        let aggregate = piece.as_column()?.checked_sub(scope.row.len());
        if aggregate.is_none() {
            loose.get_or_insert_with(|| piece.clone());
        }
        aggregate.map(|aggregate| Expr::Column(keys.len() + aggregate))
    });
    let Some(loose) = loose else { return Ok(rewritten) };
    let binding = scope.bindings.iter().find(|binding| binding.value == loose);
    let name = binding.map_or("this column".into(), |binding| format!("`{}`", binding.full_name()));
    let help = "add it to GROUP BY, or put it in an aggregate such as MIN";
    Err(Fault::new(format!("{name} may differ between the rows of a group"), help))
}

fn combine(op: SetOperator, left: Rows, right: Rows) -> Outcome<Rows> {
    let operator = match op {
        SetOperator::Union => "UNION",
        SetOperator::Intersect => "INTERSECT",
        _ => "EXCEPT",
    };
    if left.row.len() != right.row.len() {
        let error = TypeError::Widths { operator, left: left.row.len(), right: right.row.len() };
        let span = Span::union_iter(right.headings.iter().map(|heading| heading.span));
        return Err(Fault::from(error).or_at(span));
    }
    let (mut row, mut left_columns, mut right_columns) = (Vec::new(), Vec::new(), Vec::new());
    for (index, heading) in right.headings.iter().enumerate() {
        let mut pair =
            [left.row[index], right.row[index]].map(|domain| (Expr::Column(index), domain));
        // The real may be a constant that was meant to be exact, so that mix is left to be refused.
        if !rounds_numeric(&pair) {
            widen(&mut pair)?;
        }
        let common = Domain::common(operator, &[pair[0].1, pair[1].1]);
        row.push(common.map_err(|error| Fault::from(error).or_at(heading.span))?);
        let [(a, _), (b, _)] = pair;
        left_columns.push(a);
        right_columns.push(b);
    }
    let converted = |plan: Arc<Plan>, columns: Vec<Expr>| {
        if columns.iter().all(|column| column.as_column().is_some()) {
            plan
        } else {
            plan.map(columns)
        }
    };
    let headings = left.headings;
    let (left, right) = (converted(left.plan, left_columns), converted(right.plan, right_columns));
    let plan = match op {
        SetOperator::Union => Arc::new(Plan::Union { left, right }),
        SetOperator::Intersect => Arc::new(Plan::Intersect { left, right }),
        _ => except(left, right, &row),
    };
    Ok(Rows { plan, row, headings })
}
