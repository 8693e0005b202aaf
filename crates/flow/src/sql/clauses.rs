//! Refuses the clauses that `sqlparser` can read and a view cannot have.
//!
//! Invariant: no pattern here has `..`, so a new field in `sqlparser` fails to compile until it is
//! either used or refused.

use sqlparser::{
    ast::{
        Distinct, Function, FunctionArguments, Query, Select, SelectFlavor, Spanned, TableAlias,
        TableFactor, WildcardAdditionalOptions,
    },
    tokenizer::Span,
};

use super::{Fault, Outcome, call::is_aggregate, query::Binder, statement::is_word};

const ORDER_BY_LIMIT: &str = "write ORDER BY … LIMIT";
const UNWINDOWED: &str = "use GROUP BY in another view, and join that";
const REMOVE: &str = "remove it; docs/building/sql.md lists what a view may use";

impl Binder<'_> {
    pub(super) fn check_query(&self, query: &Query) -> Outcome<()> {
        let Query {
            with,
            body: _,
            order_by: _,
            limit_clause: _,
            fetch,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        if let Some(with) = with {
            let help = "make each subquery a view of its own; views may come in any order";
            return Err(Fault::unsupported("WITH", help).or_at(with.with_token.0.span));
        }
        let clauses = [
            (fetch.is_some(), "FETCH", ORDER_BY_LIMIT),
            (!locks.is_empty() || for_clause.is_some(), "FOR", REMOVE),
            (settings.is_some(), "SETTINGS", REMOVE),
            (format_clause.is_some(), "FORMAT", REMOVE),
            (!pipe_operators.is_empty(), "|>", REMOVE),
        ];
        self.refuse_any(&clauses, query)
    }

    pub(super) fn check_select(&self, select: &Select) -> Outcome<()> {
        let Select {
            select_token: _,
            projection: _,
            from: _,
            selection: _,
            group_by: _,
            having: _,
            top_before_distinct: _,
            window_before_qualify: _,
            optimizer_hints,
            distinct,
            select_modifiers,
            top,
            exclude,
            into,
            lateral_views,
            prewhere,
            connect_by,
            cluster_by,
            distribute_by,
            sort_by,
            named_window,
            qualify,
            value_table_mode,
            flavor,
        } = select;
        let has_modifier = !optimizer_hints.is_empty() || select_modifiers.is_some();
        let clauses = [
            (has_modifier || value_table_mode.is_some(), "SELECT with a modifier", REMOVE),
            (*flavor != SelectFlavor::Standard, "FROM before SELECT", "start with SELECT"),
            (
                matches!(distinct, Some(Distinct::On(_))),
                "DISTINCT ON",
                "use GROUP BY, with MIN or MAX",
            ),
            (top.is_some(), "TOP", ORDER_BY_LIMIT),
            (exclude.is_some(), "EXCLUDE", "list the columns that you want"),
            (into.is_some(), "INTO", REMOVE),
            (!lateral_views.is_empty(), "LATERAL", REMOVE),
            (prewhere.is_some(), "PREWHERE", "use WHERE"),
            (!connect_by.is_empty(), "CONNECT BY", "views cannot be recursive"),
            (!cluster_by.is_empty(), "CLUSTER BY", ORDER_BY_LIMIT),
            (!distribute_by.is_empty(), "DISTRIBUTE BY", ORDER_BY_LIMIT),
            (!sort_by.is_empty(), "SORT BY", ORDER_BY_LIMIT),
            (!named_window.is_empty(), "WINDOW", UNWINDOWED),
            (qualify.is_some(), "QUALIFY", UNWINDOWED),
        ];
        self.refuse_any(&clauses, select)
    }

    /// Says that `clause` is not supported, pointing at its first word, at or just before `near`.
    pub(super) fn refuse(&self, clause: &str, near: Span, help: &str) -> Fault {
        let word = clause.split(' ').next().unwrap_or(clause);
        let mut found = self.tokens.iter().filter(|token| is_word(&token.token, word));
        let before = found.clone().rfind(|token| token.span.start <= near.start);
        let span = before.or(found.next()).map_or(near, |token| token.span);
        Fault::unsupported(clause, help).or_at(span)
    }

    fn refuse_any(&self, clauses: &[(bool, &str, &str)], within: &impl Spanned) -> Outcome<()> {
        match clauses.iter().find(|(is_present, ..)| *is_present) {
            Some((_, clause, help)) => Err(self.refuse(clause, within.span(), help)),
            None => Ok(()),
        }
    }
}

pub(super) fn check_table(table: &TableFactor) -> Outcome<()> {
    let is_plain_alias = |alias: &Option<TableAlias>| {
        alias.iter().all(|TableAlias { explicit: _, name: _, columns, at }| {
            columns.is_empty() && at.is_none()
        })
    };
    let is_plain = match table {
        TableFactor::Table {
            name: _,
            alias,
            args: None,
            with_hints,
            version: None,
            with_ordinality: false,
            partitions,
            json_path: None,
            sample: None,
            index_directives,
            inheritance: None,
        } => {
            let has_hints = !with_hints.is_empty() || !index_directives.is_empty();
            is_plain_alias(alias) && !has_hints && partitions.is_empty()
        }
        TableFactor::Derived { lateral: false, subquery: _, alias, sample: None } => {
            is_plain_alias(alias)
        }
        TableFactor::NestedJoin { table_with_joins: _, alias: None } => true,
        _ => false,
    };
    let help = "write a table, a view or a (subquery), with at most an alias after it";
    if is_plain { Ok(()) } else { Err(Fault::unsupported("this kind of item in FROM", help)) }
}

pub(super) fn check_wildcard(options: &WildcardAdditionalOptions) -> Outcome<()> {
    let WildcardAdditionalOptions {
        wildcard_token: _,
        opt_ilike: None,
        opt_exclude: None,
        opt_except: None,
        opt_replace: None,
        opt_rename: None,
        opt_alias: None,
    } = options
    else {
        return Err(Fault::unsupported("`*` with options", "list the columns that you want"));
    };
    Ok(())
}

pub(super) fn check_call(call: &Function) -> Outcome<()> {
    let Function {
        name: _,
        uses_odbc_syntax,
        parameters,
        args,
        within_group,
        filter,
        null_treatment,
        over,
    } = call;
    if over.is_some() {
        return Err(Fault::unsupported("a window function", UNWINDOWED));
    }
    if filter.is_some() && !is_aggregate(call) {
        return Err(Fault::new("only an aggregate takes FILTER", "use CASE"));
    }
    let has_clauses = matches!(args, FunctionArguments::List(list) if !list.clauses.is_empty());
    let has_options = *parameters != FunctionArguments::None || null_treatment.is_some();
    if *uses_odbc_syntax || has_clauses || has_options || !within_group.is_empty() {
        return Err(Fault::unsupported(
            "this form of call",
            "write just the name and its arguments",
        ));
    }
    Ok(())
}
