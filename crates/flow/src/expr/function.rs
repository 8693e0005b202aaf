//! The functions that an expression may call.
//!
//! Invariant: no result depends on the platform, its locale or its Unicode tables, and no call
//! builds an unbounded value. The dearest is `LIKE`: a few dozen steps for each character.

use bigdecimal::RoundingMode;
use serde::Serialize;
use smallvec::SmallVec;

use super::like::is_like;
use crate::{Builtin, Expr, Numeric, Timestamp, Type, Value};

/// Functions. Unless it says otherwise, each is null if an argument is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Function {
    /// The first argument that is not null.
    Coalesce,
    /// Pairs of a condition and its result, and then the result for when no condition is true.
    Case,
    /// Whether the first argument equals another; null if it might equal one that is null.
    In,
    /// Whether two arguments differ, taking null as a value like any other.
    IsDistinct,
    /// The first argument, or null if it equals the second.
    NullIf,
    /// The least argument that is not null.
    Least,
    /// The greatest argument that is not null.
    Greatest,
    /// The argument as another type, or null if it has no such form.
    Cast(Type),
    /// The number with the opposite sign.
    Negate,
    /// The number without its sign.
    Abs,
    /// Two texts, or two byte strings, end to end. Null if longer than a mebibyte.
    Concat,
    /// Whether a text matches a pattern of `%` and `_`. Null if the pattern is over a kibibyte.
    Like {
        /// Makes the pattern's next character stand for itself.
        escape: Option<char>,
    },
    /// The characters in a text, or the bytes in a byte string.
    Length,
    /// The text with its ASCII letters in lower case.
    Lower,
    /// The text with its ASCII letters in upper case.
    Upper,
    /// Whether the first text is one of the parts of the second, which the third separates.
    InSplit,
    /// A function of dates, times or exact numbers.
    Builtin(Builtin),
    /// Whether a tally's value is neither null, as on a closed day, nor the second argument, as if unwritten.
    #[serde(untagged, serialize_with = "as_distinct")]
    IsWritten,
}

/// Folders and games hold hashes of plans that have this in the place of [`Function::IsWritten`].
fn as_distinct<S: serde::Serializer>(serializer: S) -> Result<S::Ok, S::Error> {
    Function::IsDistinct.serialize(serializer)
}

pub(super) const CONCAT_BYTES_MAX: usize = 1 << 20;
const PATTERN_BYTES_MAX: usize = 1 << 10;

impl Function {
    pub(super) fn apply(self, arguments: &[Expr], row: &[Value]) -> Value {
        let argument = |index: usize| arguments[index].eval(row);
        let mut known = arguments.iter().map(|a| a.eval(row)).filter(|value| *value != Value::Null);
        match self {
            Self::Coalesce => known.next().unwrap_or_default(),
            Self::Least => known.min().unwrap_or_default(),
            Self::Greatest => known.max().unwrap_or_default(),
            Self::Case => match arguments.chunks_exact(2).find(|arm| arm[0].holds(row)) {
                Some(arm) => arm[1].eval(row),
                None => argument(arguments.len() - 1),
            },
            Self::In => is_among(&argument(0), &arguments[1..], row),
            Self::IsDistinct => Value::Bool(argument(0) != argument(1)),
            Self::IsWritten => Value::Bool(![Value::Null, argument(1)].contains(&argument(0))),
            Self::NullIf => Some(argument(0)).filter(|v| *v != argument(1)).unwrap_or_default(),
            Self::Concat => concat(&argument(0), &argument(1)),
            Self::Like { escape } => like(arguments, escape, row).map_or(Value::Null, Value::Bool),
            Self::InSplit => match (argument(0), argument(1), argument(2)) {
                (_, Value::Text(list), _) if list.is_empty() => Value::Bool(false),
                (Value::Text(sought), Value::Text(list), Value::Text(separator)) => {
                    Value::Bool(split(&list, &separator).any(|part| part == sought))
                }
                _ => Value::Null,
            },
            Self::Cast(to) => cast(argument(0), to).unwrap_or_default(),
            Self::Builtin(builtin) => {
                let values: SmallVec<[_; 3]> = arguments.iter().map(|it| it.eval(row)).collect();
                builtin.apply(&values).unwrap_or_default()
            }
            _ => self.apply_to_one(&argument(0)).unwrap_or_default(),
        }
    }

    fn apply_to_one(self, value: &Value) -> Option<Value> {
        Some(match (self, value) {
            (Self::Negate, Value::Int(n)) => n.checked_neg()?.into(),
            (Self::Negate, Value::Real(x)) => (-x.get()).into(),
            (Self::Abs, Value::Int(n)) => n.checked_abs()?.into(),
            (Self::Abs, Value::Real(x)) => x.get().abs().into(),
            (Self::Negate, Value::Numeric(n)) => Numeric::from_big(&-n.big())?.into(),
            (Self::Abs, Value::Numeric(n)) => Numeric::from_big(&n.big().abs())?.into(),
            (Self::Length, Value::Text(text)) => Value::Int(text.chars().count().try_into().ok()?),
            (Self::Length, Value::Bytes(bytes)) => Value::Int(bytes.len().try_into().ok()?),
            (Self::Lower, Value::Text(text)) => Value::Text(text.to_ascii_lowercase().into()),
            (Self::Upper, Value::Text(text)) => Value::Text(text.to_ascii_uppercase().into()),
            _ => return None,
        })
    }
}

/// A search runs this on every row, so `ILIKE`'s text in lower case is never made a value.
fn like(arguments: &[Expr], escape: Option<char>, row: &[Value]) -> Option<bool> {
    let (mut computed_text, mut computed_pattern) = (None, None);
    let pattern = arguments[1].operand(row, &mut computed_pattern).as_text();
    let pattern = pattern.filter(|it| it.len() <= PATTERN_BYTES_MAX)?;
    let Expr::Call(Function::Lower, text) = &arguments[0] else {
        return Some(is_like(
            arguments[0].operand(row, &mut computed_text).as_text()?,
            pattern,
            escape,
        ));
    };
    let text = text[0].operand(row, &mut computed_text).as_text()?;
    Some(is_like(&text.to_ascii_lowercase(), pattern, escape))
}

fn is_among(sought: &Value, candidates: &[Expr], row: &[Value]) -> Value {
    if *sought == Value::Null {
        return Value::Null;
    }
    let mut answer = Value::Bool(false);
    for candidate in candidates {
        match candidate.eval(row) {
            Value::Null => answer = Value::Null,
            value if value == *sought => return Value::Bool(true),
            _ => {}
        }
    }
    answer
}

/// As PostgreSQL's `string_to_array`: an empty text has no parts, and an empty separator cuts nothing.
pub(crate) fn split<'a>(text: &'a str, separator: &'a str) -> impl Iterator<Item = &'a str> {
    let parts_max = if separator.is_empty() { 1 } else { usize::MAX };
    text.splitn(if text.is_empty() { 0 } else { parts_max }, separator)
}

fn concat(left: &Value, right: &Value) -> Value {
    match (left, right) {
        (Value::Text(a), Value::Text(b)) if a.len() + b.len() <= CONCAT_BYTES_MAX => {
            Value::Text([a.as_str(), b].concat().into())
        }
        (Value::Bytes(a), Value::Bytes(b)) if a.len() + b.len() <= CONCAT_BYTES_MAX => {
            [&**a, b].concat().as_slice().into()
        }
        _ => Value::Null,
    }
}

fn cast(value: Value, to: Type) -> Option<Value> {
    const INTEGERS: std::ops::Range<f64> = i64::MIN as f64..-(i64::MIN as f64);
    if value.type_of()? == to {
        return Some(value);
    }
    Some(match (&value, to) {
        (Value::Bool(flag), Type::Int) => i64::from(*flag).into(),
        (Value::Int(n), Type::Bool) => (*n != 0).into(),
        (Value::Int(n), Type::Real) => (*n as f64).into(),
        (Value::Real(x), Type::Int) if INTEGERS.contains(&x.get()) => (x.get() as i64).into(),
        (Value::Text(text), Type::Bool) => {
            text.trim_ascii().to_ascii_lowercase().parse::<bool>().ok()?.into()
        }
        (Value::Text(text), Type::Int) => text.trim_ascii().parse::<i64>().ok()?.into(),
        (Value::Text(text), Type::Real) => Value::computed(text.trim_ascii().parse().ok()?),
        (Value::Text(text), Type::Bytes) => text.as_bytes().into(),
        (Value::Bytes(bytes), Type::Text) => str::from_utf8(bytes).ok()?.into(),
        (Value::Int(n), Type::Numeric) => Numeric::from(*n).into(),
        (Value::Real(x), Type::Numeric) => Numeric::from_real(x.get())?.into(),
        (Value::Numeric(n), Type::Int) => {
            n.round(0, RoundingMode::HalfUp)?.as_str().parse::<i64>().ok()?.into()
        }
        (Value::Numeric(n), Type::Real) => Value::computed(n.as_str().parse().ok()?),
        (Value::Date(date), Type::Timestamp) => Timestamp::from(*date).into(),
        (Value::Timestamp(time), Type::Date) => time.date().into(),
        (Value::Text(text), _) => to.parse(text).ok()?,
        (_, Type::Text) => {
            Value::Text(value.logical_sql_text().unwrap_or_else(|| value.to_string()).into())
        }
        _ => return None,
    })
}
