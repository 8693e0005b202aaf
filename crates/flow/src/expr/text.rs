//! How much text an expression computes for a row, found without building it. Bytes count as text.

use super::{Expr, Function, function::CONCAT_BYTES_MAX, like};
use crate::{Type, Value};

/// About what a number takes as text.
const NUMBER_BYTES: u64 = 20;

impl Expr {
    /// Whether its value may be a new text, and not one that it shares with a row or with the plan.
    pub(crate) fn computes_text(&self) -> bool {
        match self {
            Self::Call(function, arguments) if chooses(*function) => {
                arguments.iter().any(Self::computes_text)
            }
            Self::Call(function, _) => builds(*function),
            _ => false,
        }
    }

    /// About how long that new text is for `row`.
    pub(crate) fn computed_bytes(&self, row: &[Value]) -> u64 {
        match self {
            Self::Call(function, _) if chooses(*function) => {
                self.choices(row).iter().map(|it| it.computed_bytes(row)).max().unwrap_or(0)
            }
            Self::Call(function, _) if builds(*function) => self.length(row).unwrap_or(0),
            _ => 0,
        }
    }

    /// Whether any part of it builds a text, or matches one against a pattern.
    pub(crate) fn passes_over_text(&self) -> bool {
        matches!(self, Self::Call(it, _) if builds(*it) || matches!(it, Function::Like { .. }))
            || self.operands().any(Self::passes_over_text)
    }

    /// Those parts take at most as long as a plain pass over so many bytes.
    pub(crate) fn passed_bytes(&self, row: &[Value]) -> u64 {
        let mut passed = 0;
        self.longest(row, &mut passed);
        passed
    }

    /// The most that its value takes as text. Adds to `passed` what working that out takes.
    fn longest(&self, row: &[Value], passed: &mut u64) -> u64 {
        let mut lengths = self.operands().map(|it| it.longest(row, passed));
        let (length, work) = match self {
            Self::Column(_) | Self::Literal(_) => return self.length(row).unwrap_or(0),
            Self::Call(Function::Concat, _) => {
                let length = lengths.sum::<u64>().min(CONCAT_BYTES_MAX as u64);
                (length, length)
            }
            Self::Call(Function::Like { escape }, arguments) => {
                let [text, pattern] = [(); 2].map(|()| lengths.next().unwrap_or(0));
                let is_searched = matches!(&arguments[1], Self::Literal(Value::Text(it))
                    if like::is_searched_for(it, *escape));
                (NUMBER_BYTES, text * if is_searched { 1 } else { like::slowness(pattern) })
            }
            Self::Call(function, _) if builds(*function) || chooses(*function) => {
                let length = lengths.max().unwrap_or(0);
                (length, if builds(*function) { length } else { 0 })
            }
            _ => (NUMBER_BYTES, lengths.sum()),
        };
        *passed += work;
        length
    }

    /// About how long its value is as text. `None` if that is known to be null.
    fn length(&self, row: &[Value]) -> Option<u64> {
        let of = |value: &Value| {
            (*value != Value::Null).then(|| value.text_bytes().unwrap_or(NUMBER_BYTES))
        };
        match self {
            Self::Column(index) => of(&row[*index]),
            Self::Literal(value) => of(value),
            Self::Call(Function::Concat, parts) => {
                Some((parts[0].length(row)? + parts[1].length(row)?).min(CONCAT_BYTES_MAX as u64))
            }
            Self::Call(function, _) if builds(*function) || chooses(*function) => {
                self.choices(row).iter().filter_map(|it| it.length(row)).max()
            }
            _ => Some(NUMBER_BYTES),
        }
    }

    /// The arguments that a call's value may come from.
    fn choices(&self, row: &[Value]) -> &[Self] {
        match self {
            Self::Call(Function::Case, arguments) => {
                let arm = arguments.chunks_exact(2).find(|arm| arm[0].holds(row));
                arm.map_or(&arguments[arguments.len() - 1..], |arm| &arm[1..])
            }
            Self::Call(_, arguments) => arguments,
            _ => &[],
        }
    }
}

fn builds(function: Function) -> bool {
    use Function::{Cast, Concat, Lower, Upper};
    matches!(function, Concat | Lower | Upper | Cast(Type::Text | Type::Bytes))
}

fn chooses(function: Function) -> bool {
    use Function::{Case, Coalesce, Greatest, Least, NullIf};
    matches!(function, Case | Coalesce | Greatest | Least | NullIf)
}
