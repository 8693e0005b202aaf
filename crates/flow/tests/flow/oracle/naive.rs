//! What a plan means, computed from nothing by nested loops.

use std::collections::BTreeSet;

use driftwood_flow::{Aggregate, App, BinaryOp, Expr, Function, Plan, Type, UnaryOp, Value};

use super::{model::Inputs, reached::Reached};

/// A set of rows, in order.
pub type RowSet = BTreeSet<Vec<Value>>;

/// Evaluates plans over the inputs of one replica.
pub struct Naive<'a> {
    pub app: &'a App,
    pub inputs: &'a Inputs,
    pub reached: &'a Reached,
}

impl Naive<'_> {
    /// The rows of `plan`.
    pub fn rows(&self, plan: &Plan) -> RowSet {
        let (case, rows) = match plan {
            Plan::Scan(variable) => ("a scan has rows", self.inputs.rows(self.app, *variable)),
            Plan::Map { input, columns } => {
                let input = self.rows(input);
                let rows: RowSet = input.iter().map(|row| self.values(columns, row)).collect();
                self.reached.note("a map sends two rows to one", rows.len() < input.len());
                ("a map has rows", rows)
            }
            Plan::Filter { input, condition } => {
                let rows = self.rows(input).into_iter().filter(|row| self.holds(condition, row));
                ("a filter has rows", rows.collect())
            }
            Plan::Product { left, right } => ("a product has rows", self.join(left, right, &[])),
            Plan::Join { left, right, on, condition } => {
                let mut rows = self.join(left, right, on);
                rows.retain(|row| condition.as_ref().is_none_or(|it| self.holds(it, row)));
                self.reached.note("a self-join has rows", left == right && !rows.is_empty());
                ("a join has rows", rows)
            }
            Plan::LeftJoin { left, right, on, condition, .. } => {
                let mut rows = self.join(left, right, on);
                rows.retain(|row| condition.as_ref().is_none_or(|it| self.holds(it, row)));
                let (mut alone, nulls) = (self.rows(left), vec![Value::Null; self.width(right)]);
                alone.retain(|row| !rows.iter().any(|pair| pair.starts_with(row)));
                rows.extend(alone.iter().map(|row| [&row[..], &nulls].concat()));
                self.reached.note(
                    "a left join pads only some rows",
                    rows.len() > alone.len() && !alone.is_empty(),
                );
                ("a left join has rows", rows)
            }
            Plan::Top { input, order, limit } => {
                let mut rows = Vec::from_iter(self.rows(input));
                // A stable sort by each key, the last first, leaves ties in the rows' own order.
                for key in order.iter().rev() {
                    let value = |row: &Vec<Value>| row[key.column].clone();
                    match key.is_descending {
                        true => rows.sort_by_key(|row| std::cmp::Reverse(value(row))),
                        false => rows.sort_by_key(value),
                    }
                    rows.sort_by_key(|row| (value(row) == Value::Null) != key.nulls_first);
                }
                self.reached.note("a top leaves rows out", rows.len() as u64 > *limit);
                ("a top has rows", rows.into_iter().take(*limit as usize).collect())
            }
            Plan::Union { left, right } => {
                let (left, right) = (self.rows(left), self.rows(right));
                self.reached.note("a row is on both sides of a union", !left.is_disjoint(&right));
                ("a union has rows", &left | &right)
            }
            Plan::Intersect { left, right } => {
                let rows = &self.rows(left) & &self.rows(right);
                self.reached.note("nulls intersect", rows.iter().any(|r| r.contains(&Value::Null)));
                ("an intersection has rows", rows)
            }
            Plan::Fold { input, group, aggregates } => {
                let rows = self.rows(input);
                let nested = matches!(**input, Plan::Fold { .. });
                self.reached.note("a fold of a fold has several rows", nested && rows.len() > 1);
                ("a fold has rows", self.fold(&rows, group, aggregates))
            }
            Plan::Lookup { input, tally, key } => {
                let kind = self.app[*tally].tally_kind().expect("lookups are of tallies");
                let rows = self.rows(input).into_iter().map(|mut row| {
                    let key = self.values(key, &row);
                    self.reached.note("a null key is looked up", key.contains(&Value::Null));
                    row.push(kind.value(self.inputs.level(*tally, &key)));
                    row
                });
                ("a lookup has rows", rows.collect())
            }
        };
        self.reached.note(case, !rows.is_empty());
        rows
    }

    fn width(&self, plan: &Plan) -> usize {
        let inputs = plan.inputs().into_iter().map(|input| self.width(input));
        match plan {
            Plan::Scan(variable) => self.app[*variable].columns.len(),
            Plan::Map { columns, .. } => columns.len(),
            Plan::Fold { group, aggregates, .. } => group.len() + aggregates.len(),
            Plan::Lookup { input, .. } => self.width(input) + 1,
            Plan::Union { left, .. } | Plan::Intersect { left, .. } => self.width(left),
            _ => inputs.sum(),
        }
    }

    fn join(&self, left: &Plan, right: &Plan, on: &[(Expr, Expr)]) -> RowSet {
        let (lefts, rights) = (self.rows(left), self.rows(right));
        let pairs = lefts.iter().flat_map(|left| rights.iter().map(move |right| (left, right)));
        let matching = pairs.filter(|(left, right)| {
            on.iter().all(|(a, b)| {
                let value = self.value(a, left);
                value != Value::Null && value == self.value(b, right)
            })
        });
        matching.map(|(left, right)| [&left[..], &right[..]].concat()).collect()
    }

    fn fold(&self, rows: &RowSet, group: &[usize], aggregates: &[Aggregate]) -> RowSet {
        let group_of = |row: &Vec<Value>| group.iter().map(|&i| row[i].clone()).collect();
        let mut groups: RowSet = rows.iter().map(group_of).collect();
        if group.is_empty() {
            groups.insert(Vec::new());
        }
        let folded = groups.into_iter().map(|mut key| {
            let members: Vec<_> = rows.iter().filter(|row| group_of(row) == key).collect();
            key.extend(aggregates.iter().map(|&aggregate| self.aggregate(aggregate, &members)));
            key
        });
        folded.collect()
    }

    fn aggregate(&self, aggregate: Aggregate, rows: &[&Vec<Value>]) -> Value {
        let values =
            |i: usize| rows.iter().map(move |row| row[i].clone()).filter(|v| *v != Value::Null);
        match aggregate {
            Aggregate::Count => Value::Int(rows.len() as i64),
            Aggregate::CountOf(i) => Value::Int(values(i).count() as i64),
            Aggregate::Min(i) => values(i).min().unwrap_or_default(),
            Aggregate::Max(i) => values(i).max().unwrap_or_default(),
            // The dice give only quarters, which doubles add exactly.
            Aggregate::Sum(i) if values(i).any(|v| v.type_of() == Some(Type::Numeric)) => {
                let terms = values(i).map(|v| v.logical_text().unwrap().parse::<f64>().unwrap());
                self.reached.note("exact numbers are summed", values(i).count() > 1);
                Type::Numeric.parse(&terms.sum::<f64>().to_string()).unwrap()
            }
            Aggregate::Sum(i) => {
                let sum = values(i).filter_map(|v| v.as_int()).map(i128::from).reduce(|a, b| a + b);
                sum.map_or(Value::Null, |sum| self.fitted("a sum overflows", sum))
            }
        }
    }

    fn holds(&self, condition: &Expr, row: &[Value]) -> bool {
        self.value(condition, row) == Value::Bool(true)
    }

    fn values(&self, exprs: &[Expr], row: &[Value]) -> Vec<Value> {
        exprs.iter().map(|expr| self.value(expr, row)).collect()
    }

    fn value(&self, expr: &Expr, row: &[Value]) -> Value {
        match expr {
            Expr::Column(index) => row[*index].clone(),
            Expr::Literal(value) => value.clone(),
            Expr::Unary(UnaryOp::IsNull, a) => Value::Bool(self.value(a, row) == Value::Null),
            Expr::Unary(UnaryOp::Not, a) => match self.value(a, row) {
                Value::Bool(truth) => Value::Bool(!truth),
                unknown => unknown,
            },
            Expr::Binary(op, a, b) => self.binary(*op, self.value(a, row), self.value(b, row)),
            Expr::Today => unreachable!("no random graph has a date"),
            Expr::Claim(_) | Expr::InQuery(..) => unreachable!("no random graph is sliced"),
            Expr::Call(function, arguments) => match (function, &self.values(arguments, row)[..]) {
                (Function::NullIf, [a, b]) if a == b => Value::Null,
                (Function::Coalesce, [Value::Null, it])
                | (Function::Coalesce | Function::NullIf, [it, _])
                | (Function::Case, [Value::Bool(true), it, _] | [_, _, it]) => it.clone(),
                (Function::Greatest, [a, b]) => a.max(b).clone(),
                _ => panic!("the generator wrote {expr:?}"),
            },
        }
    }

    fn binary(&self, op: BinaryOp, a: Value, b: Value) -> Value {
        // In three-valued logic, null lies between false and true.
        let truth = |value: &Value| match value {
            Value::Bool(truth) => 2 * u8::from(*truth),
            _ => 1,
        };
        match (op, &a, &b) {
            (BinaryOp::And, ..) => std::cmp::min_by_key(a, b, truth),
            (BinaryOp::Or, ..) => std::cmp::max_by_key(a, b, truth),
            (_, Value::Null, _) | (_, _, Value::Null) => Value::Null,
            (BinaryOp::Eq, ..) => Value::Bool(a == b),
            (BinaryOp::Ne, ..) => Value::Bool(a != b),
            (BinaryOp::Lt, ..) => Value::Bool(a < b),
            (BinaryOp::Le, ..) => Value::Bool(a <= b),
            (BinaryOp::Gt, ..) => Value::Bool(a > b),
            (BinaryOp::Ge, ..) => Value::Bool(a >= b),
            (_, &Value::Int(a), &Value::Int(b)) => self.arithmetic(op, a.into(), b.into()),
            _ => panic!("the generator wrote {a:?} {op:?} {b:?}"),
        }
    }

    fn arithmetic(&self, op: BinaryOp, a: i128, b: i128) -> Value {
        let by_zero = matches!(op, BinaryOp::Div | BinaryOp::Rem) && b == 0;
        self.reached.note("a divisor is zero", by_zero);
        let exact = match op {
            _ if by_zero => return Value::Null,
            BinaryOp::Add => a + b,
            BinaryOp::Sub => a - b,
            BinaryOp::Mul => a * b,
            BinaryOp::Div => a / b,
            // A remainder has no value where the quotient has none.
            _ if i64::try_from(a / b).is_err() => return Value::Null,
            _ => a % b,
        };
        self.fitted("arithmetic overflows", exact)
    }

    fn fitted(&self, overflow: &'static str, exact: i128) -> Value {
        let fitted = i64::try_from(exact);
        self.reached.note(overflow, fitted.is_err());
        fitted.map_or(Value::Null, Value::Int)
    }
}
