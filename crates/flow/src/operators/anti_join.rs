//! Anti-join: each left row that no right row matches, followed by nulls. That is `NOT EXISTS`, `NOT IN`
//! and `EXCEPT`, which are planned as a left join and a test for the rows that it has padded.
//!
//! Invariant: as a join, it is suspended for what its sides hold now, and not for how they came to.
//! Cost: it builds no pair. A change tests each row of the other side that has its key, if there is a
//! condition beyond the key. Only then do pairs count against its room.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::{HashMap, HashSet};

use crate::{
    App, Expr, Key, Plan, Row, UnaryOp, Value,
    graph::{Bag, Batch, Sign, Tuple},
};

/// A filter that keeps only the padded rows of a left join.
pub(crate) struct AntiJoinPlan<'a> {
    pub join: &'a Arc<Plan>,
    pub left: &'a Arc<Plan>,
    pub right: &'a Arc<Plan>,
    /// The right side before it was narrowed to the left's partners, which takes a join that builds every pair.
    pub whole_right: &'a Arc<Plan>,
    pub on: &'a [(Expr, Expr)],
    pub condition: Option<&'a Expr>,
    /// All of the filter's condition, which is still to be tested.
    pub filter: &'a Expr,
}

pub(crate) struct AntiJoin<T> {
    keys: [Vec<Expr>; 2],
    condition: Option<Expr>,
    nulls: Vec<Value>,
    groups: HashMap<Key, Group<T>>,
    /// How many rows each side has.
    pub rows: [u64; 2],
    pub pairs: u64,
    pub is_suspended: bool,
}

/// The rows of both sides that have one key.
struct Group<T> {
    left: BTreeMap<T, Left>,
    right: Bag<T>,
    right_len: u64,
}

#[derive(Default)]
struct Left {
    copies: u64,
    /// How many right rows meet the condition with it. `None` until they have been counted.
    matches: Option<u64>,
    is_shown: bool,
}

impl<'a> AntiJoinPlan<'a> {
    pub fn find(plan: &'a Plan, app: &App) -> Option<Self> {
        let Plan::Filter { input: join, condition: filter } = plan else { return None };
        let Plan::LeftJoin { left, right, on, condition, whole_right } = &**join else {
            return None;
        };
        let (width, domains) = (left.width(app), right.domains(app).ok()?);
        let is_padded = |test: &Expr| {
            let Expr::Unary(UnaryOp::IsNull, tested) = test else { return false };
            let column = tested.as_column().and_then(|at| at.checked_sub(width));
            column.is_some_and(|at| !domains[at].nullable)
        };
        let whole_right = whole_right.as_ref().filter(|it| !it.reads_claims()).unwrap_or(right);
        let found =
            Self { join, left, right, whole_right, on, condition: condition.as_ref(), filter };
        filter.conjuncts().into_iter().any(is_padded).then_some(found)
    }
}

impl<T: Tuple> AntiJoin<T> {
    pub fn new(plan: &AntiJoinPlan, app: &App) -> Self {
        Self {
            keys: <[_; 2]>::from(plan.on.iter().cloned().unzip()),
            condition: plan.condition.cloned(),
            nulls: vec![Value::Null; plan.right.width(app)],
            groups: HashMap::default(),
            rows: [0; 2],
            pairs: 0,
            is_suspended: false,
        }
    }

    /// Runs a pass, and says whether it was suspended at any point of it.
    pub fn run(&mut self, inputs: [&Batch<T>; 2], pairs_max: u64, output: &mut Batch<T>) -> bool {
        let new_rows = self.index_left(inputs[0], output);
        let partners = self.index_right(inputs[1]);
        let was_suspended = std::mem::replace(&mut self.is_suspended, self.pairs > pairs_max);
        let Self { groups, condition, nulls, is_suspended, .. } = self;
        let mut test = Test { condition: condition.as_ref(), pair: Vec::new() };
        let mut settle = |right: (&Bag<T>, u64), row: &T, left: &mut Left, test: &mut Test| {
            left.matches = match test.condition {
                _ if *is_suspended => None,
                None => Some(right.1),
                Some(_) => left.matches.or_else(|| Some(test.count(row, right.0.iter()))),
            };
            let is_shown = left.matches == Some(0);
            if std::mem::replace(&mut left.is_shown, is_shown) != is_shown {
                let sign = if is_shown { Sign::Added } else { Sign::Removed };
                output.push(row.derive(Row::concat(row.row(), nulls)), sign);
            }
        };
        if was_suspended || *is_suspended {
            // In the order of the keys, since that of a hash map must reach no result.
            let changed = groups.iter_mut().filter(|_| was_suspended != *is_suspended);
            for Group { left, right, right_len } in BTreeMap::from_iter(changed).into_values() {
                left.iter_mut()
                    .for_each(|(row, it)| settle((right, *right_len), row, it, &mut test));
            }
            return true;
        }
        for (key, partner, sign) in partners.iter().filter(|_| condition.is_some()) {
            for (row, left) in groups.get_mut(key).into_iter().flat_map(|it| &mut it.left) {
                if let Some(matches) = &mut left.matches {
                    *matches = sign.applied_by(test.count(row, [*partner]), *matches);
                }
            }
        }
        let mut settled = HashSet::default();
        for (key, ..) in partners.iter().filter(|it| settled.insert(&it.0)) {
            let Some(Group { left, right, right_len }) = groups.get_mut(key) else { continue };
            left.iter_mut().for_each(|(row, it)| settle((right, *right_len), row, it, &mut test));
        }
        for (key, row) in new_rows {
            if let Some(Group { left, right, right_len }) = groups.get_mut(&key)
                && let Some(left) = left.get_mut(row)
            {
                settle((right, *right_len), row, left, &mut test);
            }
        }
        false
    }

    /// Takes back the rows that go, and returns those that come.
    fn index_left<'a>(
        &mut self,
        changes: &'a Batch<T>,
        output: &mut Batch<T>,
    ) -> Vec<(Key, &'a T)> {
        let mut new_rows = Vec::new();
        for (row, sign) in changes.iter() {
            let key = Expr::eval_key(&self.keys[0], row.row());
            let group = self.groups.entry(key.clone()).or_insert_with(Group::new);
            let left = group.left.entry(row.clone()).or_default();
            left.copies = sign.applied_to(left.copies);
            if left.copies != u64::from(sign == Sign::Added) {
                continue;
            }
            let partners = if self.condition.is_some() { group.right_len } else { 0 };
            self.pairs = sign.applied_by(partners, self.pairs);
            self.rows[0] = sign.applied_to(self.rows[0]);
            if sign == Sign::Added {
                new_rows.push((key, row));
                continue;
            }
            if group.left.remove(row).is_some_and(|it| it.is_shown) {
                output.push(row.derive(Row::concat(row.row(), &self.nulls)), Sign::Removed);
            }
            if group.is_empty() {
                self.groups.remove(&key);
            }
        }
        new_rows
    }

    /// Returns the changes that may decide whether a left row has a match.
    fn index_right<'a>(&mut self, changes: &'a Batch<T>) -> Vec<(Key, &'a T, Sign)> {
        let mut deciding = Vec::new();
        for (row, sign) in changes.iter() {
            let key = Expr::eval_key(&self.keys[1], row.row());
            if key.contains(&Value::Null) {
                continue;
            }
            let group = self.groups.entry(key.clone()).or_insert_with(Group::new);
            if !group.right.apply(row, sign) {
                continue;
            }
            group.right_len = sign.applied_to(group.right_len);
            let partners = if self.condition.is_some() { group.left.len() as u64 } else { 0 };
            self.pairs = sign.applied_by(partners, self.pairs);
            self.rows[1] = sign.applied_to(self.rows[1]);
            let is_first_or_last = group.right_len == u64::from(sign == Sign::Added);
            if group.is_empty() {
                self.groups.remove(&key);
            } else if self.condition.is_some() || is_first_or_last {
                deciding.push((key, row, sign));
            }
        }
        deciding
    }
}

impl<T: Tuple> Group<T> {
    fn new() -> Self {
        Self { left: BTreeMap::new(), right: Bag::default(), right_len: 0 }
    }

    fn is_empty(&self) -> bool {
        self.left.is_empty() && self.right_len == 0
    }
}

/// The condition, with room for the pair that it is tested on.
struct Test<'a> {
    condition: Option<&'a Expr>,
    pair: Vec<Value>,
}

impl Test<'_> {
    /// How many of `partners` meet the condition with `left`.
    fn count<'a, T: Tuple>(&mut self, left: &T, partners: impl IntoIterator<Item = &'a T>) -> u64 {
        self.pair.clear();
        self.pair.extend_from_slice(left.row());
        let meets = |partner: &&T| {
            self.pair.truncate(left.row().len());
            self.pair.extend_from_slice(partner.row());
            self.condition.is_none_or(|it| it.holds(&self.pair))
        };
        partners.into_iter().filter(meets).count() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::BinaryOp;

    /// The limit is crossed often, in either direction and within a pass.
    #[test]
    fn the_output_is_the_rows_with_no_match_if_the_pairs_fit_whatever_came_before() {
        let later = Expr::binary(BinaryOp::Lt, Expr::Column(1), Expr::Column(3));
        for condition in [None, Some(later)] {
            let mut join = AntiJoin {
                keys: [0, 0].map(|at| vec![Expr::Column(at)]),
                condition: condition.clone(),
                nulls: Vec::new(),
                groups: HashMap::default(),
                rows: [0; 2],
                pairs: 0,
                is_suspended: false,
            };
            let (mut sides, mut shown) = (<[Vec<Row>; 2]>::default(), BTreeSet::new());
            let mut throws = 0_u64;
            let mut dice = |faces: u64| {
                throws += 1;
                xxhash_rust::xxh3::xxh3_64(&throws.to_le_bytes()) % faces
            };
            for _ in 0..5_000 {
                let (mut inputs, mut output) = (<[Batch<Row>; 2]>::default(), Batch::default());
                for _ in 0..dice(8) {
                    let side = dice(2) as usize;
                    let key = [Value::Null, 1.into(), 2.into()][dice(3) as usize].clone();
                    let (row, place) = (Row::new([key, dice(5).cast_signed().into()]), dice(14));
                    if (place as usize) < sides[side].len() {
                        inputs[side].push(sides[side].remove(place as usize), Sign::Removed);
                    } else {
                        sides[side].push(row.clone());
                        inputs[side].push(row, Sign::Added);
                    }
                }
                join.run(inputs.each_ref(), 7, &mut output);
                for (row, sign) in output.iter() {
                    let is_added = sign == Sign::Added;
                    assert!(if is_added { shown.insert(row.clone()) } else { shown.remove(row) });
                }

                let [left, right] = sides.each_ref().map(BTreeSet::from_iter);
                let partners = |row: &Row| {
                    let same = right.iter().filter(|it| it[0] == row[0] && it[0] != Value::Null);
                    Vec::from_iter(same.map(|it| Row::concat(row, it)))
                };
                let pairs: usize = left.iter().map(|row| partners(row).len()).sum();
                assert_eq!(join.is_suspended, condition.is_some() && pairs > 7);
                let holds = |pair: &Row| condition.as_ref().is_none_or(|it| it.holds(pair));
                let alone =
                    left.iter().filter(|it| !join.is_suspended && !partners(it).iter().any(holds));
                assert_eq!(shown, alone.map(|it| (*it).clone()).collect());
            }
        }
    }
}
