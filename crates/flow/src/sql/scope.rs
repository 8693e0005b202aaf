//! The rows of a `FROM` clause, and the names by which a query may use them.

use std::sync::Arc;

use sqlparser::ast::Ident;

use super::{Fault, Outcome, query::Rows, statement::name_of};
use crate::{Expr, Plan, TooLarge, expr::Domain};

/// The rows of a `FROM` clause, or of its start.
pub(super) struct Scope {
    pub plan: Arc<Plan>,
    pub row: Vec<Domain>,
    pub bindings: Vec<Binding>,
}

/// A column that a query can refer to.
#[derive(Clone)]
pub(super) struct Binding {
    pub table: Option<String>,
    pub name: Option<String>,
    pub value: Expr,
    /// The right-hand copy of a `USING` column is found only through its table's name.
    pub needs_table: bool,
}

impl Scope {
    /// `rows`, known as `table`.
    pub fn new(table: Option<&str>, rows: Rows) -> Self {
        let bindings = rows.headings.into_iter().enumerate().map(|(column, heading)| Binding {
            table: table.map(String::from),
            name: heading.name,
            value: Expr::Column(column),
            needs_table: false,
        });
        Self { plan: rows.plan, row: rows.row, bindings: bindings.collect() }
    }

    /// Each of these rows with each of `right`'s.
    pub fn product(&mut self, right: Self) -> Outcome<()> {
        let mut tables: Vec<_> = right.bindings.iter().filter_map(|b| b.table.as_ref()).collect();
        tables.dedup();
        let is_taken =
            |table: &&String| self.bindings.iter().any(|b| b.table.as_ref() == Some(table));
        if let Some(table) = tables.into_iter().find(is_taken) {
            let help = format!("give one of them an alias, as in `{table} AS other`");
            return Err(Fault::new(format!("`{table}` is in this FROM twice"), help));
        }
        let width = self.row.len();
        for mut binding in right.bindings {
            binding.value = binding.value.substitute(&|column| Expr::Column(width + column));
            self.bindings.push(binding);
        }
        self.plan = self.plan.clone().product(right.plan);
        self.row.extend(right.row);
        Ok(TooLarge::COLUMNS.check(self.row.len())?)
    }
}

impl Binding {
    /// The name, after its table's if it has one.
    pub fn full_name(&self) -> String {
        let name = self.name.as_deref().unwrap_or("?");
        self.table.as_ref().map_or(name.into(), |table| format!("{table}.{name}"))
    }
}

/// The columns that `*`, or `table.*`, stands for.
pub(super) fn columns_of<'a>(
    bindings: &'a [Binding],
    table: Option<&Ident>,
) -> Outcome<Vec<&'a Binding>> {
    let Some(ident) = table else {
        return Ok(bindings.iter().filter(|binding| !binding.needs_table).collect());
    };
    let table = name_of(ident);
    let columns: Vec<_> = bindings.iter().filter(|b| b.table.as_ref() == Some(&table)).collect();
    if columns.is_empty() {
        let mut tables: Vec<_> = bindings.iter().filter_map(|b| b.table.as_deref()).collect();
        tables.dedup();
        return Err(Fault::unknown("table or alias", &table, tables).or_at(ident.span));
    }
    Ok(columns)
}

/// The one column that `column`, or `table.column`, means.
pub(super) fn resolve<'a>(
    bindings: &'a [Binding],
    table: Option<&Ident>,
    column: &Ident,
) -> Outcome<&'a Binding> {
    let name = name_of(column);
    let is_named = |binding: &&Binding| binding.name.as_ref() == Some(&name);
    let visible = columns_of(bindings, table)?;
    let fault = match visible.iter().copied().filter(is_named).collect::<Vec<_>>()[..] {
        [binding] => return Ok(binding),
        [] => {
            let unknown =
                Fault::unknown("column", &name, visible.iter().filter_map(|b| b.name.as_deref()));
            match bindings.iter().find(is_named) {
                Some(other) => unknown.with_help(format!("did you mean `{}`?", other.full_name())),
                None if column.quote_style.is_some() => {
                    unknown.with_help(format!("if this is text, put it in single quotes: '{name}'"))
                }
                None => unknown,
            }
        }
        [first, second, ..] => {
            let help = if first.table == second.table {
                "give the subquery's columns different names".into()
            } else {
                format!("did you mean `{}` or `{}`?", first.full_name(), second.full_name())
            };
            Fault::new(format!("`{name}` is ambiguous"), help)
        }
    };
    Err(fault.or_at(column.span))
}
