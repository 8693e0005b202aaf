//! Conversions: casts, and those that are made unasked where two types meet.
//!
//! As in PostgreSQL, a `BIGINT` widens to a `NUMERIC` and either to a real, a `DATE` widens to a
//! `TIMESTAMPTZ`, and a constant in quotes takes the logical type that it meets.

use sqlparser::ast::{self, DataType, ExactNumberInfo};

use super::{Fault, Outcome, auth, expression::Expressions, variable::type_named};
use crate::{Builtin, Expr, Function, Numeric, Precision, Type, Value, expr::Domain};

/// Gives the operands one type, if each can be widened to that of another.
pub(super) fn widen(operands: &mut [(Expr, Domain)]) -> Outcome<()> {
    // The widest types come first, so that no operand is converted twice.
    for to in [Type::Real, Type::Timestamp].into_iter().chain(Type::LOGICAL.iter().copied()) {
        if operands.iter().any(|(_, domain)| domain.ty == Some(to)) {
            operands.iter_mut().try_for_each(|(expr, domain)| widen_to(to, expr, domain))?;
        }
    }
    Ok(())
}

/// Converts `expr` if that may be done unasked. Otherwise it is left for the type check to refuse.
pub(super) fn widen_to(to: Type, expr: &mut Expr, domain: &mut Domain) -> Outcome<()> {
    use Type::{Date, Int, Numeric, Real, Text, Timestamp};
    let is_implicit = match (domain.ty, to) {
        (Some(Int), Numeric) | (Some(Int | Numeric), Real) | (Some(Date), Timestamp) => true,
        (Some(Text), _) => to.is_logical() && matches!(expr, Expr::Literal(_)),
        _ => false,
    };
    if is_implicit {
        domain.ty = Some(to);
        *expr = match expr {
            Expr::Literal(_) => Expr::Literal(cast(expr.clone(), to)?.eval(&[])),
            _ => cast(expr.clone(), to)?,
        };
    }
    Ok(())
}

/// A constant that is no value of a logical type is a mistake, and not a null.
pub(super) fn cast(operand: Expr, to: Type) -> Outcome<Expr> {
    match &operand {
        Expr::Literal(quoted @ Value::Text(text)) if to.is_logical() => (to.parse(text))
            .map(Expr::Literal)
            .map_err(|cause| Fault::new(format!("{quoted} is no {to}"), cause.to_string())),
        _ => Ok(Expr::Call(Function::Cast(to), vec![operand])),
    }
}

/// The limits in `NUMERIC(digits, scale)`.
pub(super) fn precision(digits: u64, scale: i64) -> Outcome<Precision> {
    scale.try_into().ok().and_then(|scale| Precision::new(digits, scale)).ok_or_else(|| {
        let help = format!("give 1 to {} digits, and a scale from 0 to that", Numeric::DIGITS_MAX);
        Fault::unsupported(format!("NUMERIC({digits},{scale})"), &help)
    })
}

impl Expressions<'_> {
    pub(super) fn cast(&mut self, operand: &ast::Expr, to: &DataType) -> Outcome<Expr> {
        let (DataType::Numeric(limits) | DataType::Decimal(limits)) = to else {
            let to = type_named(&to.to_string())?;
            return self.cast_to(operand, to);
        };
        let number = self.exactly(|this| this.cast_to(operand, Type::Numeric))?;
        let precision = match *limits {
            ExactNumberInfo::None => return Ok(number),
            ExactNumberInfo::Precision(digits) => precision(digits, 0)?,
            ExactNumberInfo::PrecisionAndScale(digits, scale) => precision(digits, scale)?,
        };
        self.builtin(Builtin::Fit(precision), vec![number])
    }

    fn cast_to(&mut self, operand: &ast::Expr, to: Type) -> Outcome<Expr> {
        let bound = self.bind(operand)?;
        self.misread(operand, self.misread_cast(&bound, to));
        cast(bound, to)
    }

    /// A call, with each argument widened to the type that the function takes.
    pub(super) fn builtin(&self, builtin: Builtin, mut arguments: Vec<Expr>) -> Outcome<Expr> {
        for (argument, to) in arguments.iter_mut().zip(builtin.signature().arguments) {
            let mut domain = argument.domain(&self.row)?;
            widen_to(*to, argument, &mut domain)?;
        }
        Ok(Expr::Call(Function::Builtin(builtin), arguments))
    }

    pub(super) fn widened(&self, operands: Vec<Expr>) -> Outcome<Vec<Expr>> {
        let typed =
            operands.into_iter().map(|expr| expr.domain(&self.row).map(|domain| (expr, domain)));
        let mut operands = typed.collect::<Result<Vec<_>, _>>()?;
        auth::cast_claims(&mut operands);
        if rounds_numeric(&operands) {
            self.has_rounded.set(true);
        }
        widen(&mut operands)?;
        Ok(operands.into_iter().map(|(expr, _)| expr).collect())
    }

    /// Binds with every constant such as `0.1` read as a `NUMERIC`.
    pub(super) fn exactly<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let was_exact = std::mem::replace(&mut self.is_exact, true);
        let bound = bind(self);
        self.is_exact = was_exact;
        bound
    }

    /// A constant such as `0.1` is a real, and stored files rely on that. But `price * 0.1` must be
    /// exact. So where a real meets a `NUMERIC`, this binds again, with exact constants.
    pub(super) fn exactly_if_needed(
        &mut self,
        bind: impl Fn(&mut Self) -> Outcome<Expr>,
    ) -> Outcome<Expr> {
        let (outer, width, measures) =
            (self.has_rounded.take(), self.row.len(), self.measures.len());
        let mut bound = bind(self);
        if self.has_rounded.get() && !self.is_exact {
            self.row.truncate(width);
            self.measures.truncate(measures);
            // To bind subqueries again, at each level of them, would take exponential time.
            let binder = self.binder.take();
            bound = self.exactly(bind);
            self.binder = binder;
        }
        self.has_rounded.set(outer);
        bound
    }
}

/// Whether [`widen`] would turn a `NUMERIC` into a real.
pub(super) fn rounds_numeric(operands: &[(Expr, Domain)]) -> bool {
    let has = |ty| operands.iter().any(|(_, domain)| domain.ty == Some(ty));
    has(Type::Numeric) && has(Type::Real)
}
