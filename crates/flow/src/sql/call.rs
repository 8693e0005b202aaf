//! Calls by name: functions, aggregates, and those refused because replicas would disagree.

use sqlparser::ast::{self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::{
    Fault, Outcome, builtin, clauses::check_call, coercion::widen_to, expression::Expressions,
    from::plain_name,
};
use crate::{Aggregate, BinaryOp, Expr, Function, Type, TypeError, Value, plan::Measure};

const FUNCTIONS: &[Function] = &[
    Function::Abs,
    Function::Coalesce,
    Function::Greatest,
    Function::Least,
    Function::Length,
    Function::Lower,
    Function::NullIf,
    Function::Upper,
];

const AGGREGATES: &[Aggregate] =
    &[Aggregate::CountOf(0), Aggregate::Sum(0), Aggregate::Min(0), Aggregate::Max(0)];

const CLOCKS: &[&str] = &[
    "NOW",
    "CURRENT_TIME",
    "CURRENT_TIMESTAMP",
    "LOCALTIME",
    "LOCALTIMESTAMP",
    "CLOCK_TIMESTAMP",
    "GETDATE",
    "UNIXEPOCH",
];

const INEXACT: &[&str] = &["POWER", "POW", "SQRT", "EXP", "LN", "LOG", "LOG10"];
const DICE: &[&str] = &["RANDOM", "RAND", "RANDOMBLOB", "UUID", "GEN_RANDOM_UUID", "NEXTVAL"];

impl Expressions<'_> {
    pub(super) fn function(&mut self, call: &ast::Function) -> Outcome<Expr> {
        check_call(call)?;
        let name = plain_name(&call.name)?.value.to_ascii_uppercase();
        if name == "CURRENT_DATE" {
            if self.scope.is_none() {
                let message = "CURRENT_DATE would give each replica its own answer";
                return Err(Fault::new(message, "have the writer give the date"));
            }
            let is_bare = matches!(call.args, FunctionArguments::None);
            let fault = || Fault::new("CURRENT_DATE takes no parentheses", "remove them");
            return is_bare.then_some(Expr::Today).ok_or_else(fault);
        }
        if let Some(aggregate) = AGGREGATES.iter().find(|aggregate| aggregate.name() == name) {
            return self.aggregate(*aggregate, call, None);
        }
        if name == "AVG" {
            let sum = self.aggregate(Aggregate::Sum(0), call, Some(Type::Numeric))?;
            let count = self.aggregate(Aggregate::CountOf(0), call, None)?;
            return self.binary(BinaryOp::Div, sum, count);
        }
        let function = FUNCTIONS.iter().find(|function| function.name() == name);
        let builtin = builtin::NAMES.iter().find(|known| **known == name);
        if function.is_none() && builtin.is_none() {
            return Err(unknown(&name));
        }
        let Arguments { list, is_distinct } = arguments(call)?;
        let list = list.into_iter().collect::<Option<Vec<_>>>().filter(|_| !is_distinct);
        match (list, function, builtin) {
            (Some(list), Some(function), _) => self.call(*function, list),
            (Some(list), _, Some(name)) => self.builtin_named(name, &list),
            _ => Err(Fault::new(
                format!("{name} is not an aggregate"),
                "remove the DISTINCT or the `*`",
            )),
        }
    }

    /// Notes the aggregate, and returns the column that stands for it.
    fn aggregate(
        &mut self,
        aggregate: Aggregate,
        call: &ast::Function,
        widened_to: Option<Type>,
    ) -> Outcome<Expr> {
        let (name, arguments) =
            (if widened_to.is_some() { "AVG" } else { aggregate.name() }, arguments(call)?);
        if let Some(clause) = self.without_aggregates {
            let help = "test an aggregate in HAVING, or compute it in a subquery or another view";
            return Err(Fault::new(format!("{name} cannot be in {clause}"), help));
        }
        let is_distinct =
            arguments.is_distinct && !matches!(aggregate, Aggregate::Min(_) | Aggregate::Max(_));
        self.without_aggregates = Some("another aggregate");
        let mut measure = match arguments.list[..] {
            [None] if aggregate == Aggregate::CountOf(0) && !is_distinct => {
                Measure { aggregate: Aggregate::Count, argument: None, is_distinct }
            }
            [None] => return Err(Fault::new("only COUNT(*) takes `*`", "name a column")),
            [Some(argument)] => {
                let mut argument = self.bind(argument)?;
                let mut domain = argument.domain(&self.row)?;
                widened_to
                    .into_iter()
                    .try_for_each(|ty| widen_to(ty, &mut argument, &mut domain))?;
                Measure { aggregate, argument: Some(argument), is_distinct }
            }
            _ => {
                let error = TypeError::Arity { operator: name, found: arguments.list.len() };
                let help = "an aggregate takes one; to compare within a row, use LEAST or GREATEST";
                return Err(Fault::from(error).with_help(help));
            }
        };
        if let Some(filter) = &call.filter {
            // Aggregates skip nulls, so a row that fails the filter gives one.
            let value = measure.argument.take().unwrap_or(Expr::Literal(true.into()));
            let arms = vec![self.condition(filter)?, value, Expr::Literal(Value::Null)];
            (measure.aggregate, measure.argument) =
                (aggregate, Some(Expr::Call(Function::Case, arms)));
        }
        self.without_aggregates = None;
        let argument = measure.argument.iter().map(|argument| argument.domain(&self.row));
        let domain = measure.aggregate.domain(&argument.collect::<Result<Vec<_>, _>>()?, true)?;
        let first = self.row.len() - self.measures.len();
        let index = self.measures.iter().position(|known| *known == measure).unwrap_or_else(|| {
            self.row.push(domain);
            self.measures.push(measure);
            self.measures.len() - 1
        });
        Ok(Expr::Column(first + index))
    }
}

pub(super) fn is_aggregate(call: &ast::Function) -> bool {
    let mut names = AGGREGATES.iter().map(|it| it.name()).chain(["AVG"]);
    names.any(|name| call.name.to_string().eq_ignore_ascii_case(name))
}

pub(super) struct Arguments<'a> {
    /// `None` is a `*`.
    pub list: Vec<Option<&'a ast::Expr>>,
    pub is_distinct: bool,
}

pub(super) fn arguments(call: &ast::Function) -> Outcome<Arguments<'_>> {
    let unsupported = || Fault::unsupported("this kind of argument", "pass plain expressions");
    let FunctionArguments::List(arguments) = &call.args else { return Err(unsupported()) };
    let list = arguments.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Ok(Some(expr)),
        FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => Ok(None),
        _ => Err(unsupported()),
    });
    let is_distinct = arguments.duplicate_treatment == Some(DuplicateTreatment::Distinct);
    Ok(Arguments { list: list.collect::<Outcome<_>>()?, is_distinct })
}

fn unknown(name: &str) -> Fault {
    let differs = |help| Fault::new(format!("{name} would give each replica its own answer"), help);
    match name {
        _ if CLOCKS.contains(&name) => {
            differs("use CURRENT_DATE, or have a server write the time into a table, and join that")
        }
        _ if DICE.contains(&name) => {
            differs("have the writer choose the value, and store it in a column")
        }
        _ if INEXACT.contains(&name) => Fault::unsupported(
            name,
            "platforms round it differently: multiply, or compute it in the program that reads the view",
        ),
        _ if name.starts_with("JSON") || name.starts_with("ARRAY") => Fault::unsupported(
            name,
            "there is no JSON and there are no arrays: give each field a column, and each list a table",
        ),
        _ => {
            let functions = FUNCTIONS.iter().map(|function| function.name());
            let functions = functions.chain(builtin::NAMES.iter().copied());
            Fault::unknown(
                "function",
                name,
                functions.chain(AGGREGATES.iter().map(|a| a.name())).chain(["AVG"]),
            )
        }
    }
}
