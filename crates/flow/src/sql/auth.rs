//! `auth.uid()` and `auth.jwt()`, and the lists and subqueries that claims are tested against.

use std::sync::Arc;

use sqlparser::ast::{self, BinaryOperator, Query};

use super::{
    Fault, Outcome,
    call::arguments,
    clauses::check_call,
    expression::{Expressions, constant},
    query::Duplicates,
};
use crate::{BinaryOp, Claim, Claims, Expr, Function, Plan, Type, TypeError, Value, expr::Domain};

const CLAIM_HELP: &str = "write auth.uid() for the subject, or auth.jwt()->>'name' for a claim";

/// The claim that `expr` names, if it starts with `auth.`.
pub(super) fn claim(expr: &ast::Expr) -> Outcome<Option<Expr>> {
    let Some(Access { function, path, is_text }) = Access::of(expr)? else { return Ok(None) };
    match function.as_str() {
        "auth.uid" if path.is_empty() => Ok(Some(Expr::Claim(Claim::Subject))),
        "auth.jwt" if is_text => Ok(Some(Expr::Claim(Claim::Text(path)))),
        "auth.jwt" => Err(Fault::new(
            "a claim must be read as text",
            "end with ->>'name', or for a list write column = ANY(auth.jwt()->'name')",
        )),
        _ => Err(Fault::unsupported(format!("`{expr}`"), CLAIM_HELP)),
    }
}

/// Gives each claim among `operands` the type of the others. One that has no such form is null.
pub(super) fn cast_claims(operands: &mut [(Expr, Domain)]) {
    let types = operands.iter().filter_map(|(_, domain)| domain.ty).filter(|ty| *ty != Type::Text);
    let Some(ty) = types.max_by_key(|ty| *ty != Type::Int) else { return };
    for (claim, domain) in operands.iter_mut().filter(|(it, _)| matches!(it, Expr::Claim(_))) {
        *claim = Expr::Call(Function::Cast(ty), vec![claim.clone()]);
        domain.ty = Some(ty);
    }
}

/// A call of a function of `auth`, and the arrows after it.
struct Access {
    function: String,
    path: Vec<String>,
    /// Whether the last arrow is `->>`.
    is_text: bool,
}

impl Access {
    fn of(mut expr: &ast::Expr) -> Outcome<Option<Self>> {
        use BinaryOperator::{Arrow, LongArrow};
        let mut arrows = Vec::new();
        let call = loop {
            match expr {
                ast::Expr::Nested(inner) => expr = inner,
                ast::Expr::BinaryOp { left, op: op @ (Arrow | LongArrow), right } => {
                    arrows.push((op, right));
                    expr = left;
                }
                ast::Expr::Subquery(query) if let Some(inner) = bare_value(query) => expr = inner,
                ast::Expr::Function(call) => break call,
                _ => return Ok(None),
            }
        };
        let function = call.name.to_string().to_ascii_lowercase();
        if !function.starts_with("auth.") {
            return Ok(None);
        }
        check_call(call)?;
        if function == "auth.parameter" {
            let help = "pass the value as $1 to a one-off query of the view, or put it in the token as a claim";
            return Err(Fault::new("a view takes no parameters", help));
        }
        if !arguments(call)?.list.is_empty() {
            return Err(Fault::unsupported(format!("`{call}`"), CLAIM_HELP));
        }
        if arrows.iter().skip(1).any(|(op, _)| **op == LongArrow) {
            let help = "write -> for each step but the last, as in auth.jwt()->'app'->>'team'";
            return Err(Fault::new("->> gives text, which has no fields", help));
        }
        let path = arrows.iter().rev().map(|(_, name)| step(name)).collect::<Outcome<Vec<_>>>()?;
        if let Some(name) = path.first().filter(|name| Claims::RESERVED.contains(&name.as_str())) {
            let help =
                "GRANT tests the role; for anything else, give tokens a claim of another name";
            return Err(Fault::new(format!("`{name}` is not a claim that SQL can read"), help));
        }
        let is_text = arrows.first().is_some_and(|(op, _)| **op == LongArrow);
        Ok(Some(Self { function, path, is_text }))
    }
}

/// The value in `(SELECT value)`, which is how policies for PostgreSQL often write `auth.uid()`.
fn bare_value(query: &Query) -> Option<&ast::Expr> {
    let select = query.body.as_select().filter(|select| select.from.is_empty())?;
    let [ast::SelectItem::UnnamedExpr(value)] = &select.projection[..] else { return None };
    (query.to_string() == format!("SELECT {value}")).then_some(value)
}

fn step(name: &ast::Expr) -> Outcome<String> {
    match constant(name) {
        Ok(Value::Text(name)) => Ok(name.to_string()),
        Ok(Value::Int(index)) => Ok(index.to_string()),
        _ => Err(Fault::new(
            "the name of a claim must be a constant",
            "write auth.jwt()->>'name', and put that in parentheses before a ::",
        )),
    }
}

impl Expressions<'_> {
    /// `sought = ANY(list)`.
    pub(super) fn any(&mut self, sought: &ast::Expr, list: &ast::Expr) -> Outcome<Expr> {
        match (list, Access::of(list)?) {
            (_, Some(Access { function, path, is_text: false }))
                if function == "auth.jwt" && !path.is_empty() =>
            {
                let arguments = vec![self.bind(sought)?, Expr::Claim(Claim::Elements(path))];
                Ok(Expr::Call(Function::In, self.widened(arguments)?))
            }
            (ast::Expr::Subquery(query), _) => self.in_query(sought, query),
            (ast::Expr::Function(call), _)
                if call.name.to_string().eq_ignore_ascii_case("string_to_array") =>
            {
                check_call(call)?;
                let arguments = arguments(call)?;
                let ([Some(text), Some(separator)], false) =
                    (&arguments.list[..], arguments.is_distinct)
                else {
                    let help = "write, for instance, string_to_array(games, ',')";
                    return Err(Fault::new("string_to_array takes a text and a separator", help));
                };
                let arguments = self.arguments_of(Function::InSplit, &[sought, text, separator])?;
                Ok(Expr::Call(Function::InSplit, arguments))
            }
            _ => Err(Fault::unsupported("this kind of ANY", ANY_HELP)),
        }
    }

    /// `sought IN (query)`, where `sought` is one value or several in parentheses.
    pub(super) fn in_query(&mut self, sought: &ast::Expr, query: &Query) -> Outcome<Expr> {
        self.key_and_query(sought, query).map(|(key, query)| Expr::InQuery(key, query))
    }

    /// The two sides of that, converted to the same types.
    pub(super) fn key_and_query(
        &mut self,
        sought: &ast::Expr,
        query: &Query,
    ) -> Outcome<(Vec<Expr>, Arc<Plan>)> {
        let Some(binder) = self.binder else {
            let help = "it may stand only in the WHERE of a view";
            return Err(Fault::unsupported("IN (SELECT …) in this place", help));
        };
        let rows = binder.query(query, Duplicates::Merge)?;
        let sought = match sought {
            ast::Expr::Tuple(several) => several,
            one => std::slice::from_ref(one),
        };
        if sought.len() != rows.row.len() {
            let (left, right) = (sought.len(), rows.row.len());
            return Err(TypeError::Widths { operator: "IN", left, right }.into());
        }
        let sought = sought.iter().map(|part| self.bind(part)).collect::<Outcome<Vec<_>>>()?;

        // Each pair is converted as for `=`, over this row followed by the subquery's.
        let width = self.row.len();
        self.row.extend(&rows.row);
        let (mut key, mut columns) = (Vec::new(), Vec::new());
        for (index, part) in sought.into_iter().enumerate() {
            let equality = self.binary(BinaryOp::Eq, part, Expr::Column(width + index))?;
            let sides = Vec::from_iter(equality.operands());
            key.push(sides[0].clone());
            columns.push(sides[1].substitute(&|column| Expr::Column(column - width)));
        }
        self.row.truncate(width);
        Ok((key, rows.plan.map(columns)))
    }
}

pub(super) const ANY_HELP: &str = "write IN (…) or NOT IN (…); for a list, write \
    = ANY(auth.jwt()->'name') or = ANY(string_to_array(column, ','))";
