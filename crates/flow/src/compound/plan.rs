//! How a compound reads: its view, and its values after a lookup.

use std::sync::Arc;

use super::{Part, PartKind, sketch::REGISTERS};
use crate::{Aggregate, BinaryOp, Builtin, Expr, Function, Plan, TallyKind, Value};

impl PartKind {
    /// The value, given what its tally reads under the same key.
    pub(crate) fn value(self, level: Expr) -> Expr {
        match self {
            Self::Decimal(_, precision) => builtin(Builtin::Scale(precision), [level]),
            _ => level,
        }
    }

    /// The same, worked out.
    pub(crate) fn read(self, level: Value) -> Value {
        self.value(Expr::Literal(level)).eval(&[])
    }
}

impl Part {
    /// The view of a compound that has these parts. Only a [level](PartKind::is_level) has others beside it.
    pub(crate) fn view_of(parts: &[Self], key_len: usize) -> Arc<Plan> {
        let (first, second) = (Expr::Column(key_len), Expr::Column(key_len + 1));
        let keyed = |values: Vec<Expr>| (0..key_len).map(Expr::Column).chain(values).collect();
        let fold = |input, aggregates| {
            Arc::new(Plan::Fold { input, group: (0..key_len).collect(), aggregates })
        };
        let scan = |part: &Self| Arc::new(Plan::Scan(part.tally));
        match parts {
            [part @ Self { kind: PartKind::Once, .. }] => {
                // Without a key, the fold would have a row before the variable is bound.
                let is_bound = Expr::binary(BinaryOp::Gt, second, number(0));
                let is_bound = Vec::from_iter((key_len == 0).then_some(is_bound));
                fold(scan(part), vec![Aggregate::Min(key_len), Aggregate::Count]).filter(is_bound)
            }
            [part @ Self { kind: PartKind::Distinct, .. }] => {
                // A hostile writer can name any register.
                let is_register = [(BinaryOp::Ge, 0), (BinaryOp::Lt, REGISTERS)]
                    .map(|(op, bound)| Expr::binary(op, first.clone(), number(bound)));
                let gain = builtin(Builtin::RegisterGain, [second.clone()]);
                let gains =
                    scan(part).filter(is_register.into()).map(keyed(vec![first.clone(), gain]));
                let estimate = builtin(Builtin::Estimate, [first, second]);
                fold(gains, vec![Aggregate::Count, Aggregate::Sum(key_len + 1)])
                    .map(keyed(vec![Expr::Call(Function::Greatest, vec![estimate, number(0)])]))
            }
            [part] => scan(part).map(keyed(vec![part.kind.value(first)])),
            _ => {
                // Each part gives its own column, and nulls in the others. Lookups would be cheaper, but
                // a holder is sent all of a tally that is looked up by the keys of another.
                let padded = |(own, part)| {
                    let column =
                        |at| if at == own { first.clone() } else { Expr::Literal(Value::Null) };
                    scan(part).map(keyed((0..parts.len()).map(column).collect()))
                };
                let sides = Vec::from_iter(parts.iter().enumerate().map(padded));
                let columns = key_len..key_len + parts.len();
                let values = columns.clone().zip(parts).map(|(at, part)| {
                    part.kind.value(or_unwritten(part.kind.tally_kind(), Expr::Column(at)))
                });
                fold(union(&sides), columns.map(column_of(parts, key_len)).collect())
                    .map(keyed(values.collect()))
            }
        }
    }
}

/// A group has at most one value in each column, so either extreme finds it. A threshold read can
/// follow the one that moves as the value does.
fn column_of(parts: &[Part], key_len: usize) -> impl Fn(usize) -> Aggregate {
    move |at| match parts[at - key_len].kind.tally_kind() {
        TallyKind::Min => Aggregate::Min(at),
        _ => Aggregate::Max(at),
    }
}

/// What an unwritten key reads, in place of null. `GREATEST` shows that a counter still only rises.
fn or_unwritten(kind: TallyKind, value: Expr) -> Expr {
    let function = match kind {
        TallyKind::Max | TallyKind::Min => return value,
        TallyKind::PnCounter => Function::Coalesce,
        _ => Function::Greatest,
    };
    Expr::Call(function, vec![value, Expr::Literal(kind.value(Default::default()))])
}

/// Balanced, so that a row passes few operators.
fn union(sides: &[Arc<Plan>]) -> Arc<Plan> {
    match sides.split_at(sides.len() / 2) {
        ([], side) => side[0].clone(),
        (left, right) => Arc::new(Plan::Union { left: union(left), right: union(right) }),
    }
}

fn builtin(builtin: Builtin, arguments: impl Into<Vec<Expr>>) -> Expr {
    Expr::Call(Function::Builtin(builtin), arguments.into())
}

fn number(number: i64) -> Expr {
    Expr::Literal(number.into())
}
