//! Which columns of a plan identify its rows.
//!
//! Every value that the plan computes on the way gets a number, and a *dependency* says that some
//! values fix others. Values that a map drops keep their dependencies, so a chain can pass through
//! them. Invariant: "is a key" is always right; "is not" may only mean that no proof was found.

use crate::{App, BinaryOp, Concurrent, Definition, Expr, Plan};

/// What is known about the keys of one well-typed plan.
#[derive(Default)]
pub(crate) struct Keys {
    /// The number of the value in each of the plan's columns.
    columns: Vec<usize>,
    /// Rows that agree on the values to the left agree on those to the right.
    dependencies: Vec<(Vec<usize>, Vec<usize>)>,
    values: usize,
}

impl Keys {
    pub fn of(plan: &Plan, app: &App) -> Self {
        let mut keys = Self::default();
        keys.columns = keys.visit(plan, app);
        keys
    }

    /// How many columns the plan has.
    pub fn width(&self) -> usize {
        self.columns.len()
    }

    /// How many leading columns it takes to identify a row.
    pub fn key_len(&self) -> usize {
        (0..self.width()).find(|len| self.is_key(0..*len)).unwrap_or(self.width())
    }

    /// Whether no two rows agree on all of `columns`.
    pub fn is_key(&self, columns: impl IntoIterator<Item = usize>) -> bool {
        self.fixes(columns.into_iter().map(|column| self.columns[column]), &self.columns)
    }

    /// Whether rows that agree on the `known` values agree on the `sought` ones.
    fn fixes(&self, known: impl IntoIterator<Item = usize>, sought: &[usize]) -> bool {
        let mut fixed = vec![false; self.values];
        known.into_iter().for_each(|value| fixed[value] = true);
        let mut waiting: Vec<_> = self.dependencies.iter().collect();
        loop {
            let before = waiting.len();
            waiting.retain(|(from, to)| {
                let applies = from.iter().all(|value| fixed[*value]);
                to.iter().filter(|_| applies).for_each(|value| fixed[*value] = true);
                !applies
            });
            if waiting.len() == before {
                return sought.iter().all(|value| fixed[*value]);
            }
        }
    }

    fn visit(&mut self, plan: &Plan, app: &App) -> Vec<usize> {
        let inputs: Vec<_> =
            plan.inputs().into_iter().map(|input| self.visit(input, app)).collect();
        let mut row = inputs.concat();
        match plan {
            Plan::Scan(id) => {
                let relation = &app[*id];
                row = self.fresh(relation.columns.len());
                if relation.definition != Definition::Table(Concurrent::KeepAll) {
                    self.dependencies.push((row[..relation.key_len].to_vec(), row.clone()));
                }
            }
            Plan::Map { columns, .. } => row = self.values_of(columns, &row),
            Plan::Filter { condition, .. } => self.assume(condition, &row),
            Plan::Product { .. } => {}
            Plan::Join { on, condition, .. } => {
                for (left, right) in on {
                    let pair = (self.value_of(left, &inputs[0]), self.value_of(right, &inputs[1]));
                    self.equate(pair);
                }
                condition.iter().for_each(|condition| self.assume(condition, &row));
            }
            Plan::LeftJoin { on, condition, .. } => {
                row = self.left_join([&inputs[0], &inputs[1]], on, condition.as_ref());
            }
            Plan::Top { limit: ..=1, .. } => self.dependencies.push((Vec::new(), row.clone())),
            Plan::Top { .. } => {}
            Plan::Union { .. } => row = self.fresh(inputs[0].len()),
            Plan::Intersect { .. } => {
                inputs[0].iter().zip(&inputs[1]).for_each(|(a, b)| self.equate((*a, *b)));
                row.truncate(inputs[0].len());
            }
            Plan::Fold { group, aggregates, .. } => {
                row = group.iter().map(|column| row[*column]).collect();
                row.extend(self.fixed_by(row.clone(), aggregates.len()));
            }
            Plan::Lookup { key, .. } => {
                let key = self.values_of(key, &row);
                row.extend(self.fixed_by(key, 1));
            }
        }
        row
    }

    /// The right side's values get new numbers, since what is known of them is not true of nulls.
    fn left_join(
        &mut self,
        [left, right]: [&[usize]; 2],
        on: &[(Expr, Expr)],
        condition: Option<&Expr>,
    ) -> Vec<usize> {
        let mut deciding = Vec::from_iter(on.iter().map(|(key, _)| self.value_of(key, left)));
        deciding.extend(condition.iter().flat_map(|it| it.columns()).filter_map(|at| left.get(at)));
        let matched = Vec::from_iter(on.iter().map(|(_, key)| self.value_of(key, right)));
        // The partners of one left row differ in these columns. Most often there is only one partner.
        let is_enough = |len: &usize| self.fixes([&matched, &right[..*len]].concat(), right);
        let len = (0..right.len()).find(is_enough).unwrap_or(right.len());
        let padded = self.fresh(right.len());
        deciding.extend(&padded[..len]);
        self.dependencies.push((deciding, padded.clone()));
        [left, &padded].concat()
    }

    fn assume(&mut self, condition: &Expr, row: &[usize]) {
        for conjunct in condition.conjuncts() {
            if let Expr::Binary(BinaryOp::Eq, left, right) = conjunct {
                let pair = (self.value_of(left, row), self.value_of(right, row));
                self.equate(pair);
            }
        }
    }

    fn equate(&mut self, (a, b): (usize, usize)) {
        self.dependencies.extend([(vec![a], vec![b]), (vec![b], vec![a])]);
    }

    fn values_of(&mut self, exprs: &[Expr], row: &[usize]) -> Vec<usize> {
        exprs.iter().map(|expr| self.value_of(expr, row)).collect()
    }

    fn value_of(&mut self, expr: &Expr, row: &[usize]) -> usize {
        match expr {
            Expr::Column(column) => row[*column],
            _ => self.fixed_by(expr.columns().into_iter().map(|c| row[c]).collect(), 1)[0],
        }
    }

    fn fixed_by(&mut self, from: Vec<usize>, count: usize) -> Vec<usize> {
        let values = self.fresh(count);
        self.dependencies.push((from, values.clone()));
        values
    }

    fn fresh(&mut self, count: usize) -> Vec<usize> {
        self.values += count;
        (self.values - count..self.values).collect()
    }
}
