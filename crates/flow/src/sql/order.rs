//! `ORDER BY`, `LIMIT` and `OFFSET`.

use std::sync::Arc;

use sqlparser::ast::{
    self, LimitClause, OrderBy, OrderByExpr, OrderByKind, OrderByOptions, OrderBySort, Query,
    Spanned,
};

use super::{
    Fault, Outcome,
    expression::constant,
    query::{Binder, Duplicates, Heading, Rows},
    statement::name_of,
};
use crate::{Plan, SortKey, Value};

/// Which of a query's sorted rows are wanted.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Window {
    pub offset: u64,
    pub limit: Option<u64>,
}

impl Binder<'_> {
    /// A query in a view, or inside another query. Its rows have no order, so that can only choose them.
    pub fn query(&self, query: &Query, duplicates: Duplicates) -> Outcome<Rows> {
        let Window { offset, limit } = self.window(query)?;
        if offset > 0 {
            let help = "raise the LIMIT, and skip rows with a one-off query of the view";
            return Err(self.refuse("OFFSET in a view or a subquery", query.span(), help));
        }
        let Some(limit) = limit else {
            if let Some(order_by) = &query.order_by {
                let help = "a view is a set: add a LIMIT, or sort its rows with a one-off query";
                return Err(self.refuse("ORDER BY without LIMIT", order_by.span(), help));
            }
            return Ok(self.sorted(query, duplicates)?.0);
        };
        let (mut rows, order) = self.sorted(query, Duplicates::Keep)?;
        rows.plan = Arc::new(Plan::Top { input: rows.plan, order, limit });
        if duplicates == Duplicates::Merge {
            rows.row.truncate(rows.headings.len());
            rows.plan = rows.plan.pick(&Vec::from_iter(0..rows.row.len()));
        }
        Ok(rows)
    }

    /// All the rows of `query`, and its `ORDER BY`, which may read columns beyond the selected ones.
    pub fn sorted(&self, query: &Query, duplicates: Duplicates) -> Outcome<(Rows, Vec<SortKey>)> {
        self.check_query(query)?;
        let keys = match &query.order_by {
            None => &[][..],
            Some(OrderBy { kind: OrderByKind::Expressions(keys), interpolate: None }) => keys,
            Some(other) => {
                return Err(self.refuse("ORDER BY of this kind", other.span(), "list the columns"));
            }
        };
        let sorted_by = Vec::from_iter(keys.iter().map(|key| &key.expr));
        let (rows, columns) = self.body(&query.body, &sorted_by, duplicates, 1)?;
        let order = keys.iter().zip(columns).map(|(key, column)| sort_key(key, column));
        Ok((rows, order.collect::<Outcome<_>>()?))
    }

    pub fn window(&self, query: &Query) -> Outcome<Window> {
        match &query.limit_clause {
            None => Ok(Window::default()),
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                let offset = offset.iter().map(|it| row_count(&it.value)).next().transpose()?;
                let limit = limit.iter().map(row_count).next().transpose()?;
                Ok(Window { offset: offset.unwrap_or(0), limit })
            }
            Some(other) => Err(self.refuse("LIMIT of this kind", other.span(), "write LIMIT 10")),
        }
    }
}

/// The selected column that a key of `ORDER BY` gives by its number or its name, if it does.
pub(super) fn selected<'a>(
    key: &ast::Expr,
    headings: impl ExactSizeIterator<Item = &'a Heading>,
    are_equal: impl Fn(usize, usize) -> bool,
) -> Outcome<Option<usize>> {
    let fault = match key {
        ast::Expr::Value(value) => match value.to_string().parse::<usize>() {
            Ok(number) if (1..=headings.len()).contains(&number) => return Ok(Some(number - 1)),
            _ => Fault::new(
                format!("there is no column number {value}"),
                format!("name a column, or give its number, from 1 to {}", headings.len()),
            ),
        },
        ast::Expr::Identifier(name) => {
            let mut named = headings.enumerate().filter(|(_, it)| it.name == Some(name_of(name)));
            let Some((first, _)) = named.next() else { return Ok(None) };
            if named.all(|(other, _)| are_equal(first, other)) {
                return Ok(Some(first));
            }
            Fault::new(format!("`{name}` is ambiguous"), "give the columns different names")
        }
        _ => return Ok(None),
    };
    Err(fault.or_at(key.span()))
}

/// As in PostgreSQL, null sorts as if it were greater than any value.
fn sort_key(key: &OrderByExpr, column: usize) -> Outcome<SortKey> {
    let OrderByExpr {
        expr: _,
        options:
            OrderByOptions {
                sort: sort @ (None | Some(OrderBySort::Asc | OrderBySort::Desc)),
                nulls_first,
            },
        with_fill: None,
    } = key
    else {
        return Err(
            Fault::unsupported("this way of sorting", "write ASC or DESC").or_at(key.span())
        );
    };
    let is_descending = *sort == Some(OrderBySort::Desc);
    Ok(SortKey { column, is_descending, nulls_first: nulls_first.unwrap_or(is_descending) })
}

fn row_count(count: &ast::Expr) -> Outcome<u64> {
    match constant(count) {
        Ok(Value::Int(count @ 0..)) => Ok(count.unsigned_abs()),
        _ => {
            let help = "write a whole number that is not negative, as in LIMIT 10";
            Err(Fault::new("a number of rows must be a constant", help).or_at(count.span()))
        }
    }
}
