//! The syntax of dates, times and rounding, bound to [`Builtin`] functions.

use sqlparser::ast::{self, BinaryOperator, CeilFloorKind, DataType, DateTimeField};

use super::{Fault, Outcome, expression::Expressions};
use crate::{BinaryOp, Builtin, Expr, Function, TimeField, Type, TypeError, Value, expr::Interval};

/// The functions that are called in the ordinary way.
pub(super) const NAMES: &[&str] = &["ROUND", "TRUNC", "CEILING", "DATE_TRUNC"];

pub(super) const INTERVAL_HELP: &str =
    "an interval is only a constant that is added to a time, as in t + INTERVAL '1 day 2 hours'";

impl Expressions<'_> {
    /// A call of one of [`NAMES`].
    pub(super) fn builtin_named(
        &mut self,
        name: &'static str,
        list: &[&ast::Expr],
    ) -> Outcome<Expr> {
        let list: Outcome<Vec<_>> =
            self.exactly(|this| list.iter().map(|it| this.bind(it)).collect());
        let rounding = if name == "ROUND" { Builtin::Round } else { Builtin::Trunc };
        match (name, &list?[..]) {
            ("ROUND" | "TRUNC", [number]) => {
                self.builtin(rounding, vec![number.clone(), integer(0)])
            }
            ("ROUND" | "TRUNC", list) => self.builtin(rounding, list.to_vec()),
            ("CEILING", list) => self.builtin(Builtin::Ceil, list.to_vec()),
            ("DATE_TRUNC", [unit, time]) => {
                let named = match unit {
                    Expr::Literal(Value::Text(name)) => TimeField::named(name),
                    _ => None,
                };
                let unit = named.filter(|unit| unit.length().is_some()).ok_or_else(|| {
                    let help = "give a constant such as 'hour', 'day', 'week', 'month' or 'year'";
                    Fault::new("DATE_TRUNC needs a unit first", help)
                })?;
                self.builtin(Builtin::DateTrunc(unit), vec![time.clone()])
            }
            (_, list) => Err(TypeError::Arity { operator: name, found: list.len() }.into()),
        }
    }

    /// The forms with a syntax of their own. `None` if `expr` is not one.
    pub(super) fn builtin_form(&mut self, expr: &ast::Expr) -> Outcome<Option<Expr>> {
        use BinaryOperator::{Minus, Plus};
        use CeilFloorKind::DateTimeField as To;
        use ast::Expr as Sql;
        let (builtin, operand) = match expr {
            Sql::Floor { expr, field: To(DateTimeField::NoDateTime) } => (Builtin::Floor, expr),
            Sql::Ceil { expr, field: To(DateTimeField::NoDateTime) } => (Builtin::Ceil, expr),
            Sql::Extract { field, expr, syntax: _ } => {
                let named = TimeField::named(&field.to_string()).ok_or_else(|| {
                    let help = "use a field such as YEAR, MONTH, DAY, DOW, HOUR or EPOCH";
                    Fault::unsupported(format!("the field `{field}`"), help)
                })?;
                (Builtin::Extract(named), expr)
            }
            Sql::BinaryOp { left, op: op @ (Plus | Minus), right } => {
                return match (interval(left)?, op, interval(right)?) {
                    (None, Plus, Some(interval)) => self.shifted(left, interval, 1).map(Some),
                    (None, Minus, Some(interval)) => self.shifted(left, interval, -1).map(Some),
                    (Some(interval), Plus, None) => self.shifted(right, interval, 1).map(Some),
                    _ => Ok(None),
                };
            }
            _ => return Ok(None),
        };
        let operand = self.exactly(|this| this.bind(operand))?;
        self.builtin(builtin, vec![operand]).map(Some)
    }

    fn shifted(&mut self, time: &ast::Expr, interval: Interval, sign: i64) -> Outcome<Expr> {
        let time = self.bind(time)?;
        time.domain(&self.row)?.require("an INTERVAL", &[Type::Timestamp, Type::Date])?;
        let [months, micros] =
            [interval.months, interval.micros].map(|part| integer(part.saturating_mul(sign)));
        let is_date = self.type_of(&time) == Some(Type::Date);
        let shifted = self.builtin(Builtin::AddInterval, vec![time, months, micros])?;
        self.shifted_dates.extend(is_date.then(|| shifted.clone()));
        Ok(shifted)
    }

    /// `left op right`, for operands that have been widened. With dates, `+` and `-` count days.
    pub(super) fn operation(&self, op: BinaryOp, left: Expr, right: Expr) -> Outcome<Expr> {
        use BinaryOp::{Add, Sub};
        use Type::{Date, Int, Timestamp};
        match (left.domain(&self.row)?.ty, op, right.domain(&self.row)?.ty) {
            (Some(Date), Add, Some(Int) | None) => {
                self.builtin(Builtin::AddDays, vec![left, right])
            }
            (Some(Int) | None, Add, Some(Date)) => {
                self.builtin(Builtin::AddDays, vec![right, left])
            }
            (Some(Date), Sub, Some(Int)) => self
                .builtin(Builtin::AddDays, vec![left, Expr::Call(Function::Negate, vec![right])]),
            (Some(Date), Sub, Some(Date) | None) | (None, Sub, Some(Date)) => {
                self.builtin(Builtin::DaysAfter, vec![left, right])
            }
            (Some(Timestamp), Sub, Some(Timestamp)) => Err(Fault::unsupported(
                "the difference of two times",
                "for seconds, write EXTRACT(EPOCH FROM a) - EXTRACT(EPOCH FROM b)",
            )),
            (Some(Timestamp), Add | Sub, Some(Int)) => {
                Err(Fault::new("a number cannot be added to a TIMESTAMPTZ", INTERVAL_HELP))
            }
            _ => Ok(Expr::binary(op, left, right)),
        }
    }
}

fn integer(value: i64) -> Expr {
    Expr::Literal(value.into())
}

/// `INTERVAL '1 day'`, `INTERVAL '1' DAY`, or `'1 day'::interval` as `pg_dump` writes it.
fn interval(expr: &ast::Expr) -> Outcome<Option<Interval>> {
    let (constant, unit) = match expr {
        ast::Expr::Nested(inner) => return interval(inner),
        ast::Expr::Interval(ast::Interval {
            value,
            leading_field,
            leading_precision: None,
            last_field: None,
            fractional_seconds_precision: None,
        }) => (value, leading_field.as_ref()),
        ast::Expr::Cast {
            expr,
            data_type: DataType::Interval { fields: None, precision: None },
            format: None,
            ..
        } => (expr, None),
        _ => return Ok(None),
    };
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), span }) =
        &**constant
    else {
        return Ok(None);
    };
    let parsed = match unit {
        // PostgreSQL would drop a fraction here.
        Some(unit) => {
            text.parse::<i64>().ok().and_then(|n| Interval::parse(&format!("{n} {unit}")))
        }
        None => Interval::parse(text),
    };
    let help = "write amounts with their units, as in '1 month 2 days' or '1.5 hours'";
    let fault = || Fault::new(format!("{constant} is no INTERVAL"), help).or_at(*span);
    parsed.map(Some).ok_or_else(fault)
}
