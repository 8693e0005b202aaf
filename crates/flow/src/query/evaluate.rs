//! Works a plan out once, from the bottom up, and keeps nothing.
//!
//! Rows may repeat on the way. An operator that would notice takes its input as a [set](Evaluator::set).
//! Invariant: every row that is tested or built is paid for first, from a budget of steps and one
//! of bytes. They count no time, so a query that passes on one replica passes on all.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;

use super::{Gathered, QueryError, read_of};
use crate::{
    Expr, Key, Plan, RelationId, Row, SortKey, Value, graph::Tuple, operators::Fold, plan::Ranked,
};

/// About a second's work. A step is one term of an expression, or [`STEP_BYTES`] of a value under it.
const STEPS_MAX: u64 = 50_000_000;
const STEP_BYTES: u64 = 32;
/// Arithmetic on a `NUMERIC` takes as long as a pass over so many bytes.
const NUMERIC_BYTES: u64 = 512;
/// Of all the rows that are built.
const BYTES_MAX: u64 = 160_000_000;
const ANSWER_ROWS_MAX: u64 = 100_000;
const ANSWER_BYTES_MAX: u64 = 16_000_000;

type Outcome<T> = Result<T, QueryError>;

pub(super) struct Evaluator<'a> {
    inputs: &'a Gathered,
    steps_left: u64,
    bytes_left: u64,
}

/// What some expressions cost for a row.
struct Price {
    terms: u64,
    /// Those that are computed with, and not only copied.
    columns: Vec<usize>,
    literal_bytes: u64,
    texts: Vec<Expr>,
}

impl<'a> Evaluator<'a> {
    pub fn new(inputs: &'a Gathered) -> Self {
        Self { inputs, steps_left: STEPS_MAX, bytes_left: BYTES_MAX }
    }

    pub fn answer(&mut self) -> Outcome<Vec<Row>> {
        let query = &self.inputs.query;
        let plan = query.plan.on(self.inputs.calendar);
        let limit = query.window.limit.unwrap_or(u64::MAX).min(ANSWER_ROWS_MAX + 1);
        let first = self.first(&plan, &query.order, limit.saturating_add(query.window.offset))?;
        let shown = first.into_iter().skip(query.window.offset.try_into().unwrap_or(usize::MAX));
        let rows = Vec::from_iter(shown.map(|it| Row::new(it[..query.columns.len()].to_vec())));
        let bytes: u64 = rows.iter().flat_map(|row| row.iter().map(bytes_of)).sum();
        if rows.len() as u64 > ANSWER_ROWS_MAX || bytes > ANSWER_BYTES_MAX {
            let problem = "gives over 100,000 rows or 16 MB";
            return Err(QueryError::TooLarge { problem, advice: "add a LIMIT, or read in pages" });
        }
        Ok(rows)
    }

    fn rows(&mut self, plan: &Plan) -> Outcome<Vec<Row>> {
        let price = Price::of(plan.expressions());
        let mut rows = Vec::new();
        match plan {
            Plan::Scan(_) | Plan::Filter { .. } => self.each(plan, &mut |_, row| {
                rows.push(row.clone());
                Ok(())
            })?,
            Plan::Map { input, columns } => {
                for row in self.rows(input)? {
                    self.pay(&price, &row)?;
                    rows.push(self.built(Expr::eval_row(columns, &row))?);
                }
            }
            Plan::Lookup { input, tally, key } => {
                for row in self.rows(input)? {
                    self.pay(&price, &row)?;
                    let value = self.look_up(*tally, &Expr::eval_key(key, &row));
                    rows.push(self.built(Row::concat(&row, &[value]))?);
                }
            }
            Plan::Product { .. } => rows = self.join(plan, &[], None)?,
            Plan::Join { on, condition, .. } | Plan::LeftJoin { on, condition, .. } => {
                rows = self.join(plan, on, condition.as_ref())?;
            }
            Plan::Union { left, right } => rows = [self.rows(left)?, self.rows(right)?].concat(),
            Plan::Intersect { left, right } => {
                let right = self.set(right)?;
                rows.extend(self.set(left)?.into_iter().filter(|row| right.contains(row)));
            }
            Plan::Top { input, order, limit } => rows = self.first(input, order, *limit)?,
            Plan::Fold { input, group, aggregates } => {
                let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
                groups.extend(group.is_empty().then(|| (Key::new([]), BTreeSet::new())));
                for row in self.set(input)? {
                    self.spend(aggregates.len() as u64 * steps_of(&row), row.weight_bytes())?;
                    let key = Key::new(group.iter().map(|&column| row[column].clone()));
                    groups.entry(key).or_default().insert(row);
                }
                for (key, members) in groups {
                    rows.push(
                        self.built(Row::concat(&key, &Fold::summarise(aggregates, &members)))?,
                    );
                }
            }
        }
        Ok(rows)
    }

    /// Lends `visit` each row of `plan`. A scan and its filter copy none.
    fn each(
        &mut self,
        plan: &Plan,
        visit: &mut dyn FnMut(&mut Self, &Row) -> Outcome<()>,
    ) -> Outcome<()> {
        let derived;
        let (rows, condition) = match plan {
            Plan::Scan(_) => (self.read(plan)?, None),
            Plan::Filter { condition, .. } if read_of(plan).is_some() => {
                (self.read(plan)?, Some(condition))
            }
            Plan::Filter { input, condition } => {
                derived = self.rows(input)?;
                (&derived[..], Some(condition))
            }
            _ => {
                derived = self.rows(plan)?;
                (&derived[..], None)
            }
        };
        let price = Price::of(condition);
        for row in rows {
            self.pay(&price, row)?;
            if condition.is_none_or(|it| it.holds(row)) {
                visit(self, row)?;
            }
        }
        Ok(())
    }

    fn set(&mut self, plan: &Plan) -> Outcome<BTreeSet<Row>> {
        let rows = self.rows(plan)?;
        self.spend(rows.iter().map(|row| steps_of(row)).sum(), 0)?;
        Ok(BTreeSet::from_iter(rows))
    }

    fn read(&mut self, plan: &Plan) -> Outcome<&'a [Row]> {
        let read = read_of(plan).expect("it is a scan");
        // `CURRENT_DATE` has become a constant since the rows were gathered, which may lengthen the prefix.
        let mut gathered = self.inputs.rows.range(..=&read).rev();
        let found = gathered.find(|((id, prefix), _)| *id == read.0 && read.1.starts_with(prefix));
        let rows = found.expect("it was gathered").1;
        self.spend(rows.len() as u64, size_of_val(&rows[..]) as u64).map(|()| &rows[..])
    }

    fn look_up(&self, id: RelationId, key: &Key) -> Value {
        let (tally, rows) = (&self.inputs.query.app[id], &self.inputs.rows[&(id, Key::new([]))]);
        let kind = tally.tally_kind().expect("only tallies are looked up");
        match rows.binary_search_by(|row| row[..key.len()].cmp(key)) {
            _ if tally.retention.has_closed(key, self.inputs.calendar) => Value::Null,
            Ok(place) => rows[place].get(key.len()).cloned().unwrap_or(true.into()),
            Err(_) => kind.value(Default::default()),
        }
    }

    fn join(
        &mut self,
        plan: &Plan,
        on: &[(Expr, Expr)],
        condition: Option<&Expr>,
    ) -> Outcome<Vec<Row>> {
        let [left, right] = plan.inputs()[..] else { unreachable!("a join has two inputs") };
        let keys = <[Vec<Expr>; 2]>::from(on.iter().cloned().unzip());
        let [of_left, of_right, of_pair] =
            [Price::of(&keys[0]), Price::of(&keys[1]), Price::of(condition)];
        let mut index = HashMap::<_, Vec<_>>::default();
        for row in self.set(right)? {
            self.pay(&of_right, &row)?;
            self.spend(0, row.weight_bytes())?;
            index.entry(Expr::eval_key(&keys[1], &row)).or_default().push(row);
        }
        index.retain(|key, _| !key.contains(&Value::Null));
        let (mut rows, nulls) =
            (Vec::new(), vec![Value::Null; right.width(&self.inputs.query.app)]);
        for row in self.set(left)? {
            self.pay(&of_left, &row)?;
            let before = rows.len();
            for partner in index.get(&Expr::eval_key(&keys[0], &row)).into_iter().flatten() {
                let pair = Row::concat(&row, partner);
                self.spend(pair.len() as u64, 0).and_then(|()| self.pay(&of_pair, &pair))?;
                if condition.is_none_or(|it| it.holds(&pair)) {
                    rows.push(self.built(pair)?);
                }
            }
            if matches!(plan, Plan::LeftJoin { .. }) && rows.len() == before {
                rows.push(self.built(Row::concat(&row, &nulls))?);
            }
        }
        Ok(rows)
    }

    /// The least `limit` of the distinct rows of `plan`, in order.
    fn first(&mut self, plan: &Plan, order: &[SortKey], limit: u64) -> Outcome<Vec<Row>> {
        // Most rows lose on the first key, and then a map need not build them.
        let (input, columns) = match plan {
            Plan::Map { input, columns } => (&**input, columns.clone()),
            _ => (plan, (0..plan.width(&self.inputs.query.app)).map(Expr::Column).collect()),
        };
        let (of_row, of_key) =
            (Price::of(&columns), Price::of(order.first().map(|key| &columns[key.column])));
        let mut first = BTreeSet::<Ranked>::new();
        self.each(input, &mut |this, row| {
            if let Some((last, key)) = first.last().zip(order.first())
                && first.len() as u64 >= limit
            {
                this.pay(&of_key, row)?;
                if last.precedes(*key, columns[key.column].eval(row)) {
                    return Ok(());
                }
            }
            this.pay(&of_row, row)?;
            let row = this.built(Expr::eval_row(&columns, row))?;
            this.spend(order.len() as u64 + steps_of(&row), 0)?;
            let row = Ranked::new(order, row);
            if (first.len() as u64) < limit {
                this.spend(0, (size_of::<Ranked>() * (1 + order.len())) as u64)?;
                first.insert(row);
            } else if first.last().is_some_and(|last| row < *last) && first.insert(row) {
                first.pop_last();
            }
            Ok(())
        })?;
        Ok(first.into_iter().map(|it| it.row).collect())
    }

    fn pay(&mut self, price: &Price, row: &[Value]) -> Outcome<()> {
        let computed: u64 = price.texts.iter().map(|text| text.computed_bytes(row)).sum();
        let read: u64 = price.columns.iter().map(|&column| work_bytes(&row[column])).sum();
        self.spend(
            price.terms * (1 + (price.literal_bytes + read + computed) / STEP_BYTES),
            computed,
        )
    }

    fn built(&mut self, row: Row) -> Outcome<Row> {
        self.spend(0, row.weight_bytes()).map(|()| row)
    }

    fn spend(&mut self, steps: u64, bytes: u64) -> Outcome<()> {
        let left = self.steps_left.checked_sub(steps).zip(self.bytes_left.checked_sub(bytes));
        (self.steps_left, self.bytes_left) = left.ok_or(QueryError::TooLarge {
            problem: "takes too much time or memory",
            advice: "give each join a key, test fewer rows, or make a view of it",
        })?;
        Ok(())
    }
}

impl Price {
    fn of<'e>(expressions: impl IntoIterator<Item = &'e Expr>) -> Self {
        let mut price = Self { terms: 0, columns: Vec::new(), literal_bytes: 0, texts: Vec::new() };
        for expression in expressions {
            price.texts.extend(expression.computes_text().then(|| expression.clone()));
            price.columns.extend(expression.operands().flat_map(Expr::columns));
            let mut waiting = vec![expression];
            while let Some(term) = waiting.pop() {
                price.terms += 1;
                if let Expr::Literal(value) = term {
                    price.literal_bytes = price.literal_bytes.max(work_bytes(value));
                }
                waiting.extend(term.operands());
            }
        }
        price
    }
}

fn bytes_of(value: &Value) -> u64 {
    let stored = value.as_text().map(str::as_bytes).or(value.as_bytes());
    (size_of::<Value>() + stored.map_or(0, <[u8]>::len)) as u64
}

fn work_bytes(value: &Value) -> u64 {
    match value {
        Value::Numeric(_) => NUMERIC_BYTES,
        _ => bytes_of(value) - size_of::<Value>() as u64,
    }
}

/// What it costs to put `row` in order among others.
fn steps_of(row: &[Value]) -> u64 {
    row.iter().map(|value| 1 + bytes_of(value) / (16 * STEP_BYTES)).sum()
}
