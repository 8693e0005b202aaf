//! Works a plan out once, from the bottom up, and keeps nothing.
//!
//! Rows may repeat on the way. An operator that would notice takes its input as a [set](Evaluator::set).
//! Invariant: every row that is tested or built is paid for first, from the query's [`Budget`].

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;

use super::{Query, QueryError, read_of};
use crate::{
    Budget, Calendar, Expr, Key, Plan, RelationId, Row, SortKey, Value,
    budget::{Price, sorting_steps, text_bytes},
    graph::Tuple,
    operators::Fold,
    plan::{AntiJoin, Ranked},
};

const ANSWER_ROWS_MAX: u64 = 100_000;
const ANSWER_BYTES_MAX: u64 = 16_000_000;
/// Each row of an answer repeats the names of its columns.
const ANSWER_NAMES_BYTES_MAX: u64 = 32_000_000;

type Outcome<T> = Result<T, QueryError>;

pub(super) struct Evaluator<'a> {
    pub query: &'a Query,
    pub calendar: Calendar,
    pub inputs: &'a BTreeMap<(RelationId, Key), Vec<Row>>,
    pub budget: Budget,
}

impl<'a> Evaluator<'a> {
    pub fn answer(&mut self) -> Outcome<Vec<Row>> {
        let query = self.query;
        let plan = query.plan.on(self.calendar);
        let limit = query.window.limit.unwrap_or(u64::MAX).min(ANSWER_ROWS_MAX + 1);
        let first = self.first(&plan, &query.order, limit.saturating_add(query.window.offset))?;
        let shown = first.into_iter().skip(query.window.offset.try_into().unwrap_or(usize::MAX));
        let rows = Vec::from_iter(shown.map(|it| Row::new(it[..query.columns.len()].to_vec())));
        let bytes: u64 = rows.iter().map(|row| size_of_val(&**row) as u64 + text_bytes(row)).sum();
        if rows.len() as u64 > ANSWER_ROWS_MAX || bytes > ANSWER_BYTES_MAX {
            let problem = "gives over 100,000 rows or 16 MB";
            return Err(QueryError::TooLarge { problem, advice: "add a LIMIT, or read in pages" });
        }
        let names: usize = query.columns.iter().map(|it| it.name.escape_default().count()).sum();
        if names as u64 * rows.len() as u64 > ANSWER_NAMES_BYTES_MAX {
            let problem = "gives over 32 MB of column names, which each row repeats";
            return Err(QueryError::TooLarge { problem, advice: "shorten them, or add a LIMIT" });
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
            Plan::Product { .. } => rows = self.join(plan, &[], None, true)?,
            Plan::Join { on, condition, .. } | Plan::LeftJoin { on, condition, .. } => {
                rows = self.join(plan, on, condition.as_ref(), true)?;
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
                    self.spend(aggregates.len() as u64 * sorting_steps(&row), row.weight_bytes())?;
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
            _ if let Some(found) = AntiJoin::find(plan, &self.query.app) => {
                derived = self.join(found.join, found.on, found.condition, false)?;
                (&derived[..], Some(found.filter))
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
        self.spend(rows.iter().map(|row| sorting_steps(row)).sum(), 0)?;
        Ok(BTreeSet::from_iter(rows))
    }

    fn read(&mut self, plan: &Plan) -> Outcome<&'a [Row]> {
        let read = read_of(plan).expect("it is a scan");
        // `CURRENT_DATE` has become a constant since the rows were gathered, which may lengthen the prefix.
        let mut gathered = self.inputs.range(..=&read).rev();
        let found = gathered.find(|((id, prefix), _)| *id == read.0 && read.1.starts_with(prefix));
        let rows = found.expect("it was gathered").1;
        self.spend(rows.len() as u64, size_of_val(&rows[..]) as u64).map(|()| &rows[..])
    }

    fn look_up(&self, id: RelationId, key: &Key) -> Value {
        let (tally, rows) = (&self.query.app[id], &self.inputs[&(id, Key::new([]))]);
        let kind = tally.tally_kind().expect("only tallies are looked up");
        match rows.binary_search_by(|row| row[..key.len()].cmp(key)) {
            _ if tally.retention.has_closed(key, self.calendar) => Value::Null,
            Ok(place) => rows[place].get(key.len()).cloned().unwrap_or(true.into()),
            Err(_) => kind.value(Default::default()),
        }
    }

    /// Unless it `keeps_pairs`, it gives only the padded rows, and so stops at each row's first match.
    fn join(
        &mut self,
        plan: &Plan,
        on: &[(Expr, Expr)],
        condition: Option<&Expr>,
        keeps_pairs: bool,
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
        let (mut rows, nulls) = (Vec::new(), vec![Value::Null; right.width(&self.query.app)]);
        for row in self.set(left)? {
            self.pay(&of_left, &row)?;
            let (mut is_matched, mut pair) = (false, row.to_vec());
            for partner in index.get(&Expr::eval_key(&keys[0], &row)).into_iter().flatten() {
                pair.truncate(row.len());
                pair.extend_from_slice(partner);
                self.spend(partner.len() as u64, 0).and_then(|()| self.pay(&of_pair, &pair))?;
                if condition.is_none_or(|it| it.holds(&pair)) {
                    is_matched = true;
                    if !keeps_pairs {
                        break;
                    }
                    rows.push(self.built(Row::concat(&row, partner))?);
                }
            }
            if matches!(plan, Plan::LeftJoin { .. }) && !is_matched {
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
            _ => (plan, (0..plan.width(&self.query.app)).map(Expr::Column).collect()),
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
            this.spend(order.len() as u64 + sorting_steps(&row), 0)?;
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
        Ok(self.budget.pay(price, row)?)
    }

    fn built(&mut self, row: Row) -> Outcome<Row> {
        self.spend(0, row.weight_bytes()).map(|()| row)
    }

    fn spend(&mut self, steps: u64, bytes: u64) -> Outcome<()> {
        Ok(self.budget.spend(steps, bytes)?)
    }
}
