//! Compiles a [one-off query](crate::Query).

use std::sync::Arc;

use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::{
    FILE, Fault, Outcome, STACK_BYTES,
    misread::Misreadings,
    query::{Binder, Duplicates},
    statement::{self, Statement},
};
use crate::{App, Column, Query, QueryError, RelationId, Type, Value, optimise::optimise_query};

impl App {
    /// Compiles one `SELECT`, in which `$1` stands for the first of `parameters`, and so on. It can
    /// name only what `may_read` allows, and no error tells of the columns of anything else.
    ///
    /// ```
    /// # use std::sync::Arc;
    /// # use driftwood_flow::{App, QueryError, Replica};
    /// let app = Arc::new(App::from_sql("CREATE TABLE songs (id BIGINT PRIMARY KEY, title TEXT)")?);
    /// let sql = "SELECT COUNT(*) FROM songs WHERE title ILIKE $1";
    /// let query = app.query(sql, &["%blue%".into()], |_| true)?;
    /// let replica = Replica::new(app);
    /// let gathered = query.gather::<QueryError>(replica.calendar(), |id, _| Ok(replica.read(id)))?;
    /// assert_eq!(gathered.answer()?[0][0], 0.into());
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn query(
        self: &Arc<Self>,
        sql: &str,
        parameters: &[Value],
        may_read: impl Fn(RelationId) -> bool,
    ) -> Result<Query, QueryError> {
        let query = stacker::grow(STACK_BYTES, || compile(self, sql, parameters, &may_read));
        query.map_err(|mut fault| match fault.hidden.take() {
            Some(name) => QueryError::MayNotRead(name),
            None => fault.in_source(sql).into(),
        })
    }
}

fn compile(
    app: &Arc<App>,
    sql: &str,
    parameters: &[Value],
    may_read: &dyn Fn(RelationId) -> bool,
) -> Outcome<Query> {
    FILE.check(sql.len())?;
    let [tokens] = <[_; 1]>::try_from(statement::split(sql)?)
        .map_err(|_| Fault::new("a query is one statement", "write one SELECT"))?;
    let mut statement = Statement::new(with_values(tokens, parameters)?)?;
    let query = statement.query()?;
    statement.expect_end()?;

    let readable = app.relations().filter(|(id, _)| may_read(*id));
    let declared = &Vec::from_iter(readable.map(|(_, relation)| relation.name.clone()));
    let misreadings = &Misreadings::default();
    let binder = Binder { app, declared, may_read, tokens: &statement.tokens, misreadings };
    let (window, (rows, order)) =
        (binder.window(&query)?, binder.sorted(&query, Duplicates::Keep)?);
    rows.plan.size()?;
    let domains = rows.plan.domains(app)?;
    let plan = optimise_query(&rows.plan, app);
    if !plan.claims().is_empty() {
        return Err(Fault::new("a query cannot read claims", "pass the value as a parameter"));
    } else if plan.reads_claims() {
        let help = "put it in WHERE by itself or after AND; for OR, write two SELECTs and a UNION";
        return Err(Fault::unsupported("IN (SELECT …) inside another expression", help));
    }

    let mut columns = Vec::<Column>::new();
    for (heading, domain) in rows.headings.iter().zip(domains) {
        let name = heading.name.clone().unwrap_or_else(|| format!("column{}", columns.len() + 1));
        if columns.iter().any(|column| column.name == name) {
            let fault = Fault::new(format!("two columns are named `{name}`"), "add `AS some_name`");
            return Err(fault.or_at(heading.span));
        }
        let column = Column::new(&name, domain.ty.unwrap_or(Type::Text));
        columns.push(Column { nullable: domain.nullable, ..column });
    }
    Ok(Query { app: app.clone(), plan, order, window, columns })
}

/// Each parameter becomes the tokens of a constant. No text of it is ever cut into words, and its
/// parentheses keep it from being read as a name or as a column's number.
fn with_values(tokens: Vec<TokenWithSpan>, parameters: &[Value]) -> Outcome<Vec<TokenWithSpan>> {
    let (mut all, mut last_used, mut bytes) = (Vec::new(), 0, 0);
    for token in tokens {
        let Token::Placeholder(name) = &token.token else {
            all.push(token);
            continue;
        };
        let number = name.strip_prefix('$').and_then(|number| number.parse::<usize>().ok());
        let Some(number) = number.filter(|number| (1..=parameters.len()).contains(number)) else {
            let help = "write $1 for the first parameter, $2 for the second, and give each a value";
            return Err(Fault::new(format!("`{name}` has no value"), help).or_at(token.span));
        };
        let value = &parameters[number - 1];
        if !value.is_finite() {
            let fault = Fault::new(format!("`{name}` is {value}"), "give it a finite number");
            return Err(fault.or_at(token.span));
        }
        bytes += value.as_text().map(str::as_bytes).or(value.as_bytes()).map_or(0, <[u8]>::len);
        FILE.check(bytes)?;
        last_used = last_used.max(number);
        let constant = [vec![Token::LParen], constant(value), vec![Token::RParen]].concat();
        all.extend(constant.into_iter().map(|it| TokenWithSpan::new(it, token.span)));
    }
    if last_used < parameters.len() {
        let message = format!("the query has no ${}", parameters.len());
        return Err(Fault::new(message, "give only the parameters that it uses"));
    }
    Ok(all)
}

fn constant(value: &Value) -> Vec<Token> {
    let token = match value {
        Value::Null => Token::make_keyword("NULL"),
        Value::Bool(truth) => Token::make_keyword(if *truth { "TRUE" } else { "FALSE" }),
        Value::Int(number) => Token::Number(number.to_string(), false),
        Value::Real(number) => Token::Number(format!("{:e}", number.get()), false),
        Value::Text(text) => Token::SingleQuotedString(text.to_string()),
        Value::Bytes(bytes) => Token::HexStringLiteral(hex::encode(&**bytes)),
        logical => {
            let (text, ty) = logical.logical_text().zip(logical.type_of()).expect("it is logical");
            let ty = Token::make_keyword(&ty.to_string());
            return vec![Token::SingleQuotedString(text), Token::DoubleColon, ty];
        }
    };
    vec![token]
}
