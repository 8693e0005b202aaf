//! Expressions: names become positions, and every operator's operands are checked.
//!
//! Invariant: each expression returned is well typed and within bounds.

use std::cell::Cell;

use sqlparser::ast::{self, BinaryOperator, CaseWhen, InTarget, UnaryOperator};

use super::{
    Fault, Outcome, auth,
    builtin::INTERVAL_HELP,
    coercion::widen_to,
    misread::Misreadings,
    query::Binder,
    scope::{Binding, Scope, resolve},
};
use crate::{
    BinaryOp, Expr, Function, Real, TooLarge, Type, UnaryOp, Value, expr::Domain, plan::Measure,
};

/// Binds the expressions of one clause.
pub(super) struct Expressions<'a> {
    pub scope: Option<&'a Scope>,
    /// The scope's row, and then a column for each of `measures`.
    pub row: Vec<Domain>,
    /// The aggregates met so far.
    pub measures: Vec<Measure>,
    /// What is being bound, if aggregates are not allowed in it.
    pub without_aggregates: Option<&'static str>,
    /// Binds subqueries, if they are allowed.
    pub binder: Option<&'a Binder<'a>>,
    /// Whether a constant such as `0.1` is a `NUMERIC`, and not a real.
    pub is_exact: bool,
    /// Whether the operator that is being bound has turned a `NUMERIC` into a real.
    pub has_rounded: Cell<bool>,
    /// Each date plus an interval that has been met.
    pub shifted_dates: Vec<Expr>,
    pub misreadings: &'a Misreadings,
    depth: usize,
}

/// The value of an expression that reads no column.
pub(super) fn constant(expr: &ast::Expr) -> Outcome<Value> {
    Ok(Expressions::over(None, Some("DEFAULT"), &Misreadings::default()).bind(expr)?.eval(&[]))
}

/// The value of a `DEFAULT`, widened to the column's type if it can be.
pub(super) fn default_value(
    expr: &ast::Expr,
    ty: Type,
    misreadings: &Misreadings,
) -> Outcome<Value> {
    let mut expressions = Expressions::over(None, Some("DEFAULT"), misreadings);
    expressions.is_exact = ty == Type::Numeric;
    let mut value = Expr::Literal(expressions.bind(expr)?.eval(&[]));
    let mut domain = value.domain(&[])?;
    widen_to(ty, &mut value, &mut domain)?;
    Ok(value.eval(&[]))
}

impl<'a> Expressions<'a> {
    pub fn new(scope: &'a Scope, clause: &'static str, misreadings: &'a Misreadings) -> Self {
        Self::over(Some(scope), Some(clause), misreadings)
    }

    pub fn with_aggregates(scope: &'a Scope, misreadings: &'a Misreadings) -> Self {
        Self::over(Some(scope), None, misreadings)
    }

    fn over(
        scope: Option<&'a Scope>,
        without_aggregates: Option<&'static str>,
        misreadings: &'a Misreadings,
    ) -> Self {
        let row = scope.map_or(Vec::new(), |scope| scope.row.clone());
        Self {
            scope,
            row,
            measures: Vec::new(),
            without_aggregates,
            is_exact: false,
            has_rounded: Cell::new(false),
            binder: None,
            shifted_dates: Vec::new(),
            misreadings,
            depth: 0,
        }
    }

    pub fn bindings(&self) -> &'a [Binding] {
        self.scope.map_or(&[], |scope| &scope.bindings)
    }

    pub fn condition(&mut self, condition: &ast::Expr) -> Outcome<Expr> {
        let bound = self.bind(condition)?;
        let domain = bound.domain(&self.row)?;
        domain.require("a condition", &[Type::Bool]).map_err(Fault::within(condition))?;
        Ok(bound)
    }

    pub fn bind(&mut self, expr: &ast::Expr) -> Outcome<Expr> {
        TooLarge::NESTING.check(self.depth)?;
        self.depth += 1;
        let bound = self
            .exactly_if_needed(|this| this.translate(expr))
            .and_then(|bound| self.checked(bound));
        self.depth -= 1;
        bound.map_err(Fault::within(expr))
    }

    pub fn binary(&self, op: BinaryOp, left: Expr, right: Expr) -> Outcome<Expr> {
        let mut operands = self.widened(vec![left, right])?;
        let (right, left) = (operands.remove(1), operands.remove(0));
        self.checked(self.operation(op, left, right)?)
    }

    /// A call of a function whose arguments are all of one type.
    pub fn call<'e>(
        &mut self,
        function: Function,
        arguments: impl IntoIterator<Item = &'e ast::Expr>,
    ) -> Outcome<Expr> {
        let arguments = self.arguments_of(function, &Vec::from_iter(arguments))?;
        self.checked(Expr::Call(function, self.widened(arguments)?))
    }

    pub fn arguments_of(
        &mut self,
        function: Function,
        written: &[&ast::Expr],
    ) -> Outcome<Vec<Expr>> {
        let bound = written.iter().map(|it| self.bind(it)).collect::<Outcome<Vec<_>>>()?;
        if let Some(last) = written.last() {
            self.misread(last, self.misread_call(function, &bound));
        }
        Ok(bound)
    }

    fn translate(&mut self, expr: &ast::Expr) -> Outcome<Expr> {
        use ast::Expr as Sql;
        if let Some(claim) = auth::claim(expr)? {
            let help = "only views and policies read claims; have the writer give the value";
            let misplaced = || Fault::new("a claim is not a constant", help);
            return self.scope.map(|_| claim).ok_or_else(misplaced);
        }
        if let Some(bound) = self.builtin_form(expr)? {
            return Ok(bound);
        }
        match expr {
            Sql::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => self.any(left, right),
            Sql::Identifier(name) => Ok(resolve(self.bindings(), None, name)?.value.clone()),
            Sql::CompoundIdentifier(path) if path.len() == 2 => {
                Ok(resolve(self.bindings(), Some(&path[0]), &path[1])?.value.clone())
            }
            Sql::Value(value) => literal(&value.value, self.is_exact).map(Expr::Literal),
            Sql::TypedString(typed) => {
                self.cast(&Sql::Value(typed.value.clone()), &typed.data_type)
            }
            Sql::Nested(inner) => self.bind(inner),
            Sql::UnaryOp { op, expr } => self.unary(*op, expr),
            Sql::BinaryOp { left, op: BinaryOperator::StringConcat, right } => {
                self.call(Function::Concat, [&**left, right])
            }
            Sql::BinaryOp { left, op, right } => {
                let (left, right) = (self.bind(left)?, self.bind(right)?);
                self.binary(operator(op)?, left, right)
            }
            Sql::Case { operand, conditions, else_result, case_token: _, end_token: _ } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Sql::Cast { kind: _, expr, data_type, format: None } => self.cast(expr, data_type),
            Sql::Function(call) => self.function(call),
            _ => {
                let (test, is_negated) = self.test(expr)?;
                Ok(if is_negated { Expr::unary(UnaryOp::Not, test) } else { test })
            }
        }
    }

    /// The tests that may have a `NOT` inside them, and whether they have.
    fn test(&mut self, expr: &ast::Expr) -> Outcome<(Expr, bool)> {
        use ast::Expr as Sql;
        Ok(match expr {
            Sql::IsNull(tested) | Sql::IsNotNull(tested) => (
                Expr::unary(UnaryOp::IsNull, self.bind(tested)?),
                matches!(expr, Sql::IsNotNull(_)),
            ),
            Sql::IsTrue(tested) => (self.differs(tested, true)?, true),
            Sql::IsNotTrue(tested) => (self.differs(tested, true)?, false),
            Sql::IsFalse(tested) => (self.differs(tested, false)?, true),
            Sql::IsNotFalse(tested) => (self.differs(tested, false)?, false),
            Sql::IsDistinctFrom(a, b) => (self.call(Function::IsDistinct, [&**a, b])?, false),
            Sql::IsNotDistinctFrom(a, b) => (self.call(Function::IsDistinct, [&**a, b])?, true),
            Sql::In { expr, target: InTarget::List(list), negated, global: false } => {
                (self.call(Function::In, std::iter::once(&**expr).chain(list))?, *negated)
            }
            Sql::In { expr, target: InTarget::Subquery(query), negated, global: false } => {
                (self.in_query(expr, query)?, *negated)
            }
            Sql::Between { expr, negated, low, high } => {
                let (tested, low, high) = (self.bind(expr)?, self.bind(low)?, self.bind(high)?);
                let from = self.binary(BinaryOp::Ge, tested.clone(), low)?;
                let to = self.binary(BinaryOp::Le, tested, high)?;
                (Expr::binary(BinaryOp::And, from, to), *negated)
            }
            Sql::Like { negated, any: false, expr, pattern, escape_char } => {
                let escape = escape_char.as_deref().map(escape_character).transpose()?;
                (self.call(Function::Like { escape }, [&**expr, pattern])?, *negated)
            }
            Sql::ILike { negated, any: false, expr, pattern, escape_char } => {
                let escape = escape_char.as_deref().map(escape_character).transpose()?;
                if escape.is_some_and(|it| it.is_ascii_alphabetic()) {
                    return Err(Fault::new("a letter cannot escape in ILIKE", r"write ESCAPE '\'"));
                }
                let like = Function::Like { escape };
                let lower = |text| match text {
                    Expr::Literal(Value::Text(text)) => {
                        Expr::Literal(text.to_ascii_lowercase().as_str().into())
                    }
                    text => Expr::Call(Function::Lower, vec![text]),
                };
                let operands = self.arguments_of(like, &[expr, pattern])?;
                self.checked(Expr::Call(like, operands.clone()))?;
                (Expr::Call(like, operands.into_iter().map(lower).collect()), *negated)
            }
            _ => return Err(unsupported(expr)),
        })
    }

    fn differs(&mut self, tested: &ast::Expr, truth: bool) -> Outcome<Expr> {
        Ok(Expr::Call(
            Function::IsDistinct,
            vec![self.condition(tested)?, Expr::Literal(truth.into())],
        ))
    }

    fn unary(&mut self, op: UnaryOperator, operand: &ast::Expr) -> Outcome<Expr> {
        match (op, operand) {
            (UnaryOperator::Not, _) => Ok(Expr::unary(UnaryOp::Not, self.bind(operand)?)),
            // As one literal, because the least integer has no positive counterpart.
            (UnaryOperator::Minus | UnaryOperator::Plus, ast::Expr::Value(value))
                if matches!(value.value, ast::Value::Number(..)) =>
            {
                number(&format!("{op}{value}"), self.is_exact).map(Expr::Literal)
            }
            // `pg_dump` writes `~~` for LIKE, which is read as `~` twice.
            (UnaryOperator::BitwiseNot, _) => {
                Err(Fault::unsupported("`~`", "write LIKE for ~~, and NOT LIKE for !~~"))
            }
            (UnaryOperator::Minus, _) => self.call(Function::Negate, [operand]),
            _ => Err(Fault::unsupported(
                format!("`{op}` before a value"),
                "only - and NOT may stand there",
            )),
        }
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        arms: &[CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Outcome<Expr> {
        let operand = operand.map(|operand| self.bind(operand)).transpose()?;
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for CaseWhen { condition, result } in arms {
            conditions.push(match operand.clone() {
                Some(operand) => {
                    let value = self.bind(condition)?;
                    self.binary(BinaryOp::Eq, operand, value).map_err(Fault::within(condition))?
                }
                None => self.condition(condition)?,
            });
            results.push(self.bind(result)?);
        }
        results.push(otherwise.map_or(Ok(Expr::Literal(Value::Null)), |last| self.bind(last))?);
        let mut conditions = conditions.into_iter();
        let arms = self
            .widened(results)?
            .into_iter()
            .flat_map(|result| conditions.next().into_iter().chain([result]));
        Ok(Expr::Call(Function::Case, arms.collect()))
    }

    fn checked(&self, expr: Expr) -> Outcome<Expr> {
        expr.terms()?;
        expr.domain(&self.row)?;
        Ok(expr)
    }
}

fn operator(op: &BinaryOperator) -> Outcome<BinaryOp> {
    Ok(match op {
        BinaryOperator::And => BinaryOp::And,
        BinaryOperator::Or => BinaryOp::Or,
        BinaryOperator::Eq => BinaryOp::Eq,
        BinaryOperator::NotEq => BinaryOp::Ne,
        BinaryOperator::Lt => BinaryOp::Lt,
        BinaryOperator::LtEq => BinaryOp::Le,
        BinaryOperator::Gt => BinaryOp::Gt,
        BinaryOperator::GtEq => BinaryOp::Ge,
        BinaryOperator::Plus => BinaryOp::Add,
        BinaryOperator::Minus => BinaryOp::Sub,
        BinaryOperator::Multiply => BinaryOp::Mul,
        BinaryOperator::Divide => BinaryOp::Div,
        BinaryOperator::Modulo => BinaryOp::Rem,
        _ => {
            let help = "the operators are + - * / % || = <> < <= > >= AND OR";
            return Err(Fault::unsupported(format!("`{op}`"), help));
        }
    })
}

fn literal(value: &ast::Value, is_exact: bool) -> Outcome<Value> {
    match value {
        ast::Value::Null => Ok(Value::Null),
        ast::Value::Boolean(truth) => Ok((*truth).into()),
        ast::Value::Number(..) => number(&value.to_string(), is_exact),
        ast::Value::SingleQuotedString(text) => Ok(text.as_str().into()),
        ast::Value::HexStringLiteral(digits) => {
            let help = "write two hexadecimal digits for each byte, as in X'0aff'";
            let bytes = hex::decode(digits).map_err(|_| Fault::new("these are not bytes", help))?;
            Ok(bytes.as_slice().into())
        }
        _ => {
            let help = "write a constant such as 12, 1.5, 'text', X'0aff', TRUE or NULL";
            Err(Fault::unsupported("this kind of value", help))
        }
    }
}

fn number(text: &str, is_exact: bool) -> Outcome<Value> {
    let value = if is_exact && text.parse::<i64>().is_err() {
        return (Type::Numeric.parse(text))
            .map_err(|cause| Fault::new("this number is out of range", cause.to_string()));
    } else if text.contains(['.', 'e', 'E']) {
        text.parse().ok().and_then(Real::new).map(Value::Real)
    } else {
        text.parse().ok().map(Value::Int)
    };
    let help = "a BIGINT has 64 bits; for a DOUBLE PRECISION, write a decimal point, and for a NUMERIC, quotes";
    value.ok_or_else(|| Fault::new("this number is out of range", help))
}

fn escape_character(escape: &ast::Expr) -> Outcome<char> {
    let character = constant(escape)?.as_text().and_then(|text| text.parse().ok());
    character
        .ok_or_else(|| Fault::new("ESCAPE takes one character", r"write, for instance, ESCAPE '\'"))
}

fn unsupported(expr: &ast::Expr) -> Fault {
    use ast::Expr as Sql;
    match expr {
        Sql::Exists { .. } => Fault::unsupported(
            "EXISTS in this place",
            "put it in WHERE by itself or after AND; for OR, write two SELECTs and a UNION",
        ),
        Sql::Subquery(_) => Fault::unsupported(
            "a subquery in an expression",
            "move it to FROM, and JOIN or LEFT JOIN it; or write column IN (SELECT …)",
        ),
        Sql::AnyOp { .. } | Sql::AllOp { .. } => Fault::unsupported("ANY or ALL", auth::ANY_HELP),

        Sql::Rollup(_) | Sql::Cube(_) | Sql::GroupingSets(_) => {
            Fault::unsupported("grouping in several ways at once", "write a view for each grouping")
        }
        Sql::Interval(_) => Fault::unsupported("this use of INTERVAL", INTERVAL_HELP),
        Sql::AtTimeZone { .. } => Fault::unsupported(
            "AT TIME ZONE",
            "all times are in UTC: add the offset as an INTERVAL",
        ),
        _ => Fault::unsupported(
            "this kind of expression",
            "docs/building/sql.md lists those that are",
        ),
    }
}
