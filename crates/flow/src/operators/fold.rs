//! Fold: counts, sums, minima and maxima, whole or by group.
//!
//! Invariant: a group's row depends on which rows are in it, never on the order in which they
//! came and went. Cost: constant for each change, or logarithmic with a minimum or a maximum.

use std::collections::{BTreeMap, BTreeSet};

use bigdecimal::BigDecimal;
use foldhash::HashMap;

use crate::{
    Aggregate, Key, Numeric, Row, Value,
    graph::{Bag, Operator, Pass, Sign},
};

pub(crate) struct Fold {
    group_columns: Vec<usize>,
    aggregates: Vec<Aggregate>,
    groups: HashMap<Key, Group>,
    /// The groups changed in this pass, with the row that each had before it.
    touched: BTreeMap<Key, Option<Row>>,
}

struct Group {
    rows: u64,
    /// One for each aggregate.
    accumulators: Vec<Accumulator>,
}

/// What is kept of the values of one column that are not null.
#[derive(Default)]
struct Accumulator {
    count: u64,
    /// Wide enough never to overflow, so that a sum too large for a column can come back in range.
    sum: i128,
    /// The same for a `NUMERIC` column.
    exact_sum: Option<Box<BigDecimal>>,
    /// Only for a minimum or a maximum, which must find the next when the first is removed.
    values: Bag<Value>,
}

impl Fold {
    pub fn new(group_columns: &[usize], aggregates: &[Aggregate]) -> Self {
        let mut fold = Self {
            group_columns: group_columns.to_vec(),
            aggregates: aggregates.to_vec(),
            groups: HashMap::default(),
            touched: BTreeMap::new(),
        };
        if group_columns.is_empty() {
            // The one row of a whole fold is there from the first pass, with or without input.
            fold.groups.insert(Key::new([]), Group::new(aggregates));
            fold.touched.insert(Key::new([]), None);
        }
        fold
    }

    /// The aggregates of one group.
    pub fn summarise(aggregates: &[Aggregate], members: &BTreeSet<Row>) -> Vec<Value> {
        let summarise = |&aggregate| {
            let mut accumulator = Accumulator::default();
            members.iter().for_each(|row| accumulator.apply(aggregate, row, Sign::Added));
            accumulator.value(aggregate)
        };
        aggregates.iter().map(summarise).collect()
    }

    fn row(&self, key: &Key) -> Option<Row> {
        let accumulators = self.groups.get(key)?.accumulators.iter().zip(&self.aggregates);
        let values: Vec<_> = accumulators.map(|(kept, aggregate)| kept.value(*aggregate)).collect();
        Some(Row::concat(key, &values))
    }

    fn apply(&mut self, row: &Row, sign: Sign) {
        let key = Key::new(self.group_columns.iter().map(|&column| row[column].clone()));
        if !self.touched.contains_key(&key) {
            self.touched.insert(key.clone(), self.row(&key));
        }
        let group = self.groups.entry(key.clone()).or_insert_with(|| Group::new(&self.aggregates));
        group.rows = sign.applied_to(group.rows);
        for (accumulator, aggregate) in group.accumulators.iter_mut().zip(&self.aggregates) {
            accumulator.apply(*aggregate, row, sign);
        }
        if group.rows == 0 && !key.is_empty() {
            self.groups.remove(&key);
        }
    }
}

impl Operator<Row> for Fold {
    fn run(&mut self, pass: Pass<Row>) {
        pass.left.iter().for_each(|(row, sign)| self.apply(row, sign));
        for (key, before) in std::mem::take(&mut self.touched) {
            pass.output.replace(before, self.row(&key));
        }
    }
}

impl Group {
    fn new(aggregates: &[Aggregate]) -> Self {
        Self { rows: 0, accumulators: aggregates.iter().map(|_| Accumulator::default()).collect() }
    }
}

impl Accumulator {
    fn apply(&mut self, aggregate: Aggregate, row: &[Value], sign: Sign) {
        use Aggregate::{Count, CountOf, Max, Min, Sum};
        match aggregate {
            CountOf(column) | Sum(column) | Min(column) | Max(column)
                if row[column] == Value::Null =>
            {
                return;
            }
            Count | CountOf(_) => {}
            Sum(column) if let Value::Numeric(term) = &row[column] => {
                let term = if sign == Sign::Added { term.big() } else { -term.big() };
                **self.exact_sum.get_or_insert_default() += term;
            }
            Sum(column) => {
                let term = i128::from(row[column].as_int().unwrap_or(0));
                self.sum += if sign == Sign::Added { term } else { -term };
            }
            Min(column) | Max(column) => _ = self.values.apply(&row[column], sign),
        }
        self.count = sign.applied_to(self.count);
    }

    fn value(&self, aggregate: Aggregate) -> Value {
        let mut values = self.values.iter();
        let value = match aggregate {
            Aggregate::Count | Aggregate::CountOf(_) => {
                i64::try_from(self.count).ok().map(Value::Int)
            }
            Aggregate::Sum(_) if self.count == 0 => None,
            Aggregate::Sum(_) => match &self.exact_sum {
                Some(sum) => Numeric::from_big(sum).map(Value::Numeric),
                None => i64::try_from(self.sum).ok().map(Value::Int),
            },
            Aggregate::Min(_) => values.next().cloned(),
            Aggregate::Max(_) => values.next_back().cloned(),
        };
        value.unwrap_or(Value::Null)
    }
}
