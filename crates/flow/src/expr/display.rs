//! Expressions as text, close to the SQL that they came from.

use std::fmt;

use crate::{BinaryOp, Builtin, Expr, Function, UnaryOp};

impl Expr {
    /// The expression as text. A column beyond `names` shows as its position, such as `#2`.
    pub(crate) fn show(&self, names: &[String]) -> String {
        let operand = |operand: &Self| match operand {
            Self::Unary(..) | Self::Binary(..) => format!("({})", operand.show(names)),
            _ => operand.show(names),
        };
        match self {
            Self::Column(index) => names.get(*index).cloned().unwrap_or(format!("#{index}")),
            Self::Literal(value) => value.to_string(),
            Self::Today => "CURRENT_DATE".into(),
            Self::Claim(claim) => claim.to_string(),
            Self::InQuery(key, _) if key.is_empty() => "EXISTS (subquery)".into(),
            Self::InQuery(key, _) if let [one] = &key[..] => {
                format!("{} IN (subquery)", operand(one))
            }
            Self::InQuery(key, _) => format!("({}) IN (subquery)", Self::show_list(key, names)),
            Self::Call(Function::InSplit, all) if let Some((sought, list)) = all.split_first() => {
                let list = Self::show_list(list, names);
                format!("{} = ANY(string_to_array({list}))", operand(sought))
            }
            Self::Unary(UnaryOp::Not, inner) => format!("NOT {}", operand(inner)),
            Self::Unary(UnaryOp::IsNull, inner) => format!("{} IS NULL", operand(inner)),
            Self::Binary(op, left, right) => {
                format!("{} {} {}", operand(left), op.name(), operand(right))
            }
            Self::Call(function, arguments) => {
                let suffix = match function {
                    Function::Cast(to) => format!(" AS {to}"),
                    Function::Like { escape: Some(escape) } => format!(" ESCAPE '{escape}'"),
                    Function::Builtin(Builtin::Fit(precision)) => format!(" AS {precision}"),
                    Function::Builtin(Builtin::DateTrunc(field) | Builtin::Extract(field)) => {
                        format!(", {field:?}").to_ascii_uppercase()
                    }
                    _ => String::new(),
                };
                format!("{}({}{suffix})", function.name(), Self::show_list(arguments, names))
            }
        }
    }

    /// [`Self::show`] for each of `list`, with commas between.
    pub(crate) fn show_list(list: &[Self], names: &[String]) -> String {
        list.iter().map(|expr| expr.show(names)).collect::<Vec<_>>().join(", ")
    }
}

impl fmt::Display for Expr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.show(&[]))
    }
}

impl BinaryOp {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::And => "AND",
            Self::Or => "OR",
            Self::Eq => "=",
            Self::Ne => "<>",
            Self::Lt => "<",
            Self::Le => "<=",
            Self::Gt => ">",
            Self::Ge => ">=",
            Self::Add => "+",
            Self::Sub => "-",
            Self::Mul => "*",
            Self::Div => "/",
            Self::Rem => "%",
        }
    }
}

impl Function {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Coalesce => "COALESCE",
            Self::Case => "CASE",
            Self::In => "IN",
            Self::IsDistinct => "IS DISTINCT FROM",
            Self::IsWritten => "IS WRITTEN",
            Self::NullIf => "NULLIF",
            Self::Least => "LEAST",
            Self::Greatest => "GREATEST",
            Self::Cast(_) => "CAST",
            Self::Negate => "-",
            Self::Abs => "ABS",
            Self::Concat => "||",
            Self::Like { .. } => "LIKE",
            Self::Length => "LENGTH",
            Self::Lower => "LOWER",
            Self::Upper => "UPPER",
            Self::InSplit => "= ANY(string_to_array(…))",
            Self::Builtin(builtin) => builtin.name(),
        }
    }
}
