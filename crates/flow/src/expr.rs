//! Expressions over one row.
//!
//! Invariant: evaluation is total and deterministic. What has no answer is null.

mod builtin;
mod calendar;
mod claim;
mod display;
mod function;
mod like;
mod text;
mod typing;

use std::{cmp::Ordering, sync::Arc};

use serde::Serialize;

pub use self::{
    builtin::Builtin, calendar::TimeField, claim::Claim, function::Function, typing::TypeError,
};
pub(crate) use self::{calendar::Interval, function::split, typing::Domain};
use crate::{Key, Numeric, Plan, Row, Value};

/// A computation on the columns of one row, with SQL's three-valued logic.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Expr {
    /// The column at this position.
    Column(usize),
    /// A constant.
    Literal(Value),
    /// An operator with one operand.
    Unary(UnaryOp, Box<Expr>),
    /// An operator with two operands of one type.
    Binary(BinaryOp, Box<Expr>, Box<Expr>),
    /// A function of its arguments.
    Call(Function, Vec<Expr>),
    /// What the reader's token says. It is null until [its value is put in](Self::with_claims).
    Claim(Claim),
    /// Whether these values are a row of the plan, and none is null. In a view, the optimiser makes
    /// it a join, or else the index of slices answers it. By itself it is null.
    InQuery(Vec<Expr>, Arc<Plan>),
    /// `CURRENT_DATE`. Each reader puts in the date of its own [calendar](crate::Calendar).
    Today,
}

/// Operators with one operand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum UnaryOp {
    /// `NOT a`.
    Not,
    /// `a IS NULL`.
    IsNull,
}

/// Operators with two operands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
#[allow(missing_docs, reason = "each is the SQL operator of that name")]
pub enum BinaryOp {
    And,
    Or,
    Eq,
    Ne,
    Lt,
    Le,
    Gt,
    Ge,
    Add,
    Sub,
    Mul,
    Div,
    Rem,
}

impl Expr {
    /// `op operand`.
    pub fn unary(op: UnaryOp, operand: Self) -> Self {
        Self::Unary(op, Box::new(operand))
    }

    /// `left op right`.
    pub fn binary(op: BinaryOp, left: Self, right: Self) -> Self {
        Self::Binary(op, Box::new(left), Box::new(right))
    }

    /// The value of the expression for `row`.
    pub fn eval(&self, row: &[Value]) -> Value {
        match self {
            Self::Column(index) => row[*index].clone(),
            Self::Literal(value) => value.clone(),
            Self::Unary(UnaryOp::IsNull, operand) => (operand.eval(row) == Value::Null).into(),
            Self::Unary(UnaryOp::Not, operand) => match operand.eval(row) {
                Value::Bool(value) => Value::Bool(!value),
                _ => Value::Null,
            },
            Self::Binary(op, left, right) => {
                let (mut computed_left, mut computed_right) = (None, None);
                op.apply(
                    left.operand(row, &mut computed_left),
                    right.operand(row, &mut computed_right),
                )
            }
            Self::Call(function, arguments) => function.apply(arguments, row),
            Self::Claim(_) | Self::InQuery(..) | Self::Today => Value::Null,
        }
    }

    /// As [`Self::eval`], but a column or a constant is borrowed. Anything else is put in `computed`.
    #[inline(always)]
    fn operand<'a>(&'a self, row: &'a [Value], computed: &'a mut Option<Value>) -> &'a Value {
        match self {
            Self::Column(index) => &row[*index],
            Self::Literal(value) => value,
            _ => computed.insert(self.eval(row)),
        }
    }

    /// The row that `columns` make of `row`.
    pub(crate) fn eval_row(columns: &[Self], row: &[Value]) -> Row {
        Row::new(columns.iter().map(|column| column.eval(row)))
    }

    /// The key that `parts` make of `row`.
    pub(crate) fn eval_key(parts: &[Self], row: &[Value]) -> Key {
        Key::new(parts.iter().map(|part| part.eval(row)))
    }

    /// Whether the expression is true for `row`, as `WHERE` asks: null is not.
    pub fn holds(&self, row: &[Value]) -> bool {
        matches!(self.eval(row), Value::Bool(true))
    }

    /// Calls `visit` with the position of each column that the expression reads.
    pub fn each_column(&self, visit: &mut impl FnMut(usize)) {
        match self {
            Self::Column(index) => visit(*index),
            _ => self.operands().for_each(|operand| operand.each_column(visit)),
        }
    }

    /// The expression with each column replaced.
    pub fn substitute(&self, column: &impl Fn(usize) -> Self) -> Self {
        self.replace(&mut |part| part.as_column().map(column))
    }

    /// The expression with its outermost parts for which `replacement` has an answer replaced.
    pub(crate) fn replace(&self, replacement: &mut impl FnMut(&Self) -> Option<Self>) -> Self {
        replacement(self).unwrap_or_else(|| match self {
            Self::Column(_) | Self::Literal(_) | Self::Claim(_) | Self::Today => self.clone(),
            Self::InQuery(key, query) => {
                Self::InQuery(key.iter().map(|it| it.replace(replacement)).collect(), query.clone())
            }
            Self::Unary(op, operand) => Self::unary(*op, operand.replace(replacement)),
            Self::Binary(op, left, right) => {
                Self::binary(*op, left.replace(replacement), right.replace(replacement))
            }
            Self::Call(function, arguments) => {
                Self::Call(*function, arguments.iter().map(|a| a.replace(replacement)).collect())
            }
        })
    }

    /// The position of the column, if the expression is nothing more.
    pub fn as_column(&self) -> Option<usize> {
        if let Self::Column(index) = self { Some(*index) } else { None }
    }

    /// The positions of the columns that the expression reads, in order, each once.
    pub(crate) fn columns(&self) -> Vec<usize> {
        let mut columns = Vec::new();
        self.each_column(&mut |column| columns.push(column));
        columns.sort_unstable();
        columns.dedup();
        columns
    }

    /// The expressions directly inside this one.
    pub(crate) fn operands(&self) -> impl Iterator<Item = &Self> {
        let (first, rest): (Option<&Self>, &[Self]) = match self {
            Self::Column(_) | Self::Literal(_) | Self::Claim(_) | Self::Today => (None, &[]),
            Self::Unary(_, operand) => (Some(operand), &[]),
            Self::Binary(_, left, right) => (Some(left), std::slice::from_ref(right)),
            Self::Call(_, arguments) | Self::InQuery(arguments, _) => (None, arguments),
        };
        first.into_iter().chain(rest)
    }

    /// The plans of its subqueries, but not of those inside them.
    pub(crate) fn subqueries(&self) -> Vec<&Arc<Plan>> {
        let own = if let Self::InQuery(_, query) = self { Some(query) } else { None };
        self.operands().flat_map(Self::subqueries).chain(own).collect()
    }

    /// The operands of the outermost `AND`s.
    pub fn conjuncts(&self) -> Vec<&Self> {
        match self {
            Self::Binary(BinaryOp::And, left, right) => {
                [left.conjuncts(), right.conjuncts()].concat()
            }
            _ => vec![self],
        }
    }
}

impl BinaryOp {
    #[inline(always)]
    fn apply(self, left: &Value, right: &Value) -> Value {
        use Value::{Bool, Int, Null, Real};
        let compared = |test: fn(Ordering) -> bool| Bool(test(left.cmp(right)));
        let computed =
            |int: fn(i64, i64) -> Option<i64>, real: fn(f64, f64) -> f64| match (left, right) {
                (Int(a), Int(b)) => int(*a, *b).map_or(Null, Int),
                (Real(a), Real(b)) => Value::computed(real(a.get(), b.get())),
                (Value::Numeric(a), Value::Numeric(b)) => {
                    self.exact(a, b).map_or(Null, Value::from)
                }
                _ => Null,
            };
        match self {
            Self::And if *left == Bool(false) || *right == Bool(false) => Bool(false),
            Self::Or if *left == Bool(true) || *right == Bool(true) => Bool(true),
            _ if *left == Null || *right == Null => Null,
            Self::And => Bool(true),
            Self::Or => Bool(false),
            Self::Eq => compared(Ordering::is_eq),
            Self::Ne => compared(Ordering::is_ne),
            Self::Lt => compared(Ordering::is_lt),
            Self::Le => compared(Ordering::is_le),
            Self::Gt => compared(Ordering::is_gt),
            Self::Ge => compared(Ordering::is_ge),
            Self::Add => computed(i64::checked_add, |a, b| a + b),
            Self::Sub => computed(i64::checked_sub, |a, b| a - b),
            Self::Mul => computed(i64::checked_mul, |a, b| a * b),
            Self::Div => computed(i64::checked_div, |a, b| a / b),
            Self::Rem => computed(|a, b| (b != 0).then(|| a.wrapping_rem(b)), |a, b| a % b),
        }
    }

    // Out of line, so that the other types' arithmetic stays short.
    #[inline(never)]
    fn exact(self, a: &Numeric, b: &Numeric) -> Option<Numeric> {
        match self {
            Self::Add => Numeric::from_big(&(a.big() + b.big())),
            Self::Sub => Numeric::from_big(&(a.big() - b.big())),
            Self::Mul => Numeric::from_big(&(a.big() * b.big())),
            Self::Div => a.divide(b),
            Self::Rem => a.remainder(b),
            _ => None,
        }
    }
}
