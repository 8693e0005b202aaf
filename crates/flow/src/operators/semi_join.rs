//! Semi-join: for each *outer* row, only its least partner among the *inner* rows. It gives either that
//! pair, or as an anti-join the outer rows that have no partner, followed by nulls.
//!
//! Invariant: its output, and whether it is suspended, depend on what its sides hold now, and not on how
//! they came to. So replicas agree.
//! Cost: it builds no other pair. A change may test each row of the other side that has its key, if there
//! is a condition beyond the key. Only then do pairs count against its room.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};

use crate::{
    Expr, Key, Plan, Row, Value,
    graph::{Bag, Batch, Sign, Tuple},
};

pub(crate) struct SemiJoin<T> {
    /// Of the left side, and of the right.
    keys: [Vec<Expr>; 2],
    pairing: Pairing,
    groups: HashMap<Key, Group<T>>,
    /// How many rows each side has.
    pub rows: [u64; 2],
    pub pairs: u64,
    pub is_suspended: bool,
}

/// How an outer row is tested against an inner one, and what comes of it.
struct Pairing {
    /// 0 if the left side is the outer one, or else 1.
    outer: usize,
    condition: Option<Expr>,
    /// What follows a row that has no partner, if it is an anti-join.
    nulls: Option<Vec<Value>>,
    /// Room for the pair that is tested.
    pair: Vec<Value>,
}

/// The rows of both sides that have one key.
struct Group<T> {
    outer: BTreeMap<T, Outer<T>>,
    inner: Bag<T>,
    inner_len: u64,
}

struct Outer<T> {
    copies: u64,
    partner: Partner<T>,
    /// What has been put out for it.
    shown: Option<T>,
}

/// No inner row before the one that it names is a partner.
enum Partner<T> {
    Found(T),
    SoughtFrom(T),
    Unsought,
    Lacking,
}

impl<T: Tuple> SemiJoin<T> {
    /// One pair of a `join` for each row of its `outer` side.
    pub fn of_pairs(join: &Plan, outer: usize) -> Self {
        Self::new(join, outer, None)
    }

    /// The padded rows of a left `join`, whose right side has this `width`.
    pub fn of_padded(join: &Plan, width: usize) -> Self {
        Self::new(join, 0, Some(vec![Value::Null; width]))
    }

    fn new(join: &Plan, outer: usize, nulls: Option<Vec<Value>>) -> Self {
        let (Plan::Join { on, condition, .. } | Plan::LeftJoin { on, condition, .. }) = join else {
            unreachable!("it is given a join")
        };
        Self {
            keys: <[_; 2]>::from(on.iter().cloned().unzip()),
            pairing: Pairing { outer, condition: condition.clone(), nulls, pair: Vec::new() },
            groups: HashMap::default(),
            rows: [0; 2],
            pairs: 0,
            is_suspended: false,
        }
    }

    /// Runs a pass, and says whether it was suspended at any point of it.
    pub fn run(&mut self, inputs: [&Batch<T>; 2], pairs_max: u64, output: &mut Batch<T>) -> bool {
        let new_rows = self.index_outer(inputs[self.pairing.outer], output);
        let changes = self.index_inner(inputs[1 - self.pairing.outer]);
        let was_suspended = std::mem::replace(&mut self.is_suspended, self.pairs > pairs_max);
        let Self { groups, pairing, is_suspended, .. } = self;
        if was_suspended != *is_suspended {
            // In the order of the keys, since that of a hash map must reach no result.
            for Group { outer, inner, .. } in BTreeMap::from_iter(groups.iter_mut()).into_values() {
                for (row, it) in outer {
                    it.partner = Partner::Unsought;
                    match is_suspended {
                        true => output.replace(it.shown.take(), None),
                        false => pairing.settle(row, it, inner, output),
                    }
                }
            }
        }
        if was_suspended || *is_suspended {
            return true;
        }
        for (key, changed, sign) in &changes {
            let outer = groups.get_mut(key).filter(|_| pairing.condition.is_some());
            for (row, it) in outer.into_iter().flat_map(|group| &mut group.outer) {
                pairing.note(row, &mut it.partner, changed, *sign);
            }
        }
        let mut settled = HashSet::default();
        for (key, ..) in changes.iter().filter(|it| settled.insert(&it.0)) {
            let Some(Group { outer, inner, .. }) = groups.get_mut(key) else { continue };
            outer.iter_mut().for_each(|(row, it)| pairing.settle(row, it, inner, output));
        }
        for (key, row) in new_rows {
            if let Some(Group { outer, inner, .. }) = groups.get_mut(&key)
                && let Some(it) = outer.get_mut(row)
            {
                pairing.settle(row, it, inner, output);
            }
        }
        false
    }

    /// Takes back the rows that go, and returns those that come.
    fn index_outer<'a>(
        &mut self,
        changes: &'a Batch<T>,
        output: &mut Batch<T>,
    ) -> Vec<(Key, &'a T)> {
        let (side, mut new_rows) = (self.pairing.outer, Vec::new());
        for (row, sign) in changes.iter() {
            let key = Expr::eval_key(&self.keys[side], row.row());
            let group = self.groups.entry(key.clone()).or_insert_with(Group::new);
            let new = || Outer { copies: 0, partner: Partner::Unsought, shown: None };
            let outer = group.outer.entry(row.clone()).or_insert_with(new);
            outer.copies = sign.applied_to(outer.copies);
            if outer.copies != u64::from(sign == Sign::Added) {
                continue;
            }
            let partners = if self.pairing.condition.is_some() { group.inner_len } else { 0 };
            self.pairs = sign.applied_by(partners, self.pairs);
            self.rows[side] = sign.applied_to(self.rows[side]);
            if sign == Sign::Added {
                new_rows.push((key, row));
                continue;
            }
            output.replace(group.outer.remove(row).and_then(|it| it.shown), None);
            if group.is_empty() {
                self.groups.remove(&key);
            }
        }
        new_rows
    }

    /// Returns the changes that may alter the output.
    fn index_inner<'a>(&mut self, changes: &'a Batch<T>) -> Vec<(Key, &'a T, Sign)> {
        let (side, mut deciding) = (1 - self.pairing.outer, Vec::new());
        for (row, sign) in changes.iter() {
            let key = Expr::eval_key(&self.keys[side], row.row());
            if key.contains(&Value::Null) {
                continue;
            }
            let group = self.groups.entry(key.clone()).or_insert_with(Group::new);
            if !group.inner.apply(row, sign) {
                continue;
            }
            group.inner_len = sign.applied_to(group.inner_len);
            let Pairing { condition, nulls, .. } = &self.pairing;
            let partners = if condition.is_some() { group.outer.len() as u64 } else { 0 };
            self.pairs = sign.applied_by(partners, self.pairs);
            self.rows[side] = sign.applied_to(self.rows[side]);
            let decides = match (condition, nulls) {
                (Some(_), _) => true,
                (None, Some(_)) => group.inner_len == u64::from(sign == Sign::Added),
                (None, None) => group.inner.iter().next().is_none_or(|least| row <= least),
            };
            if group.is_empty() {
                self.groups.remove(&key);
            } else if decides {
                deciding.push((key, row, sign));
            }
        }
        deciding
    }
}

impl Pairing {
    /// Takes in that an inner row has `changed`, which may be the `partner` of `row`, or a lesser one.
    fn note<T: Tuple>(&mut self, row: &T, partner: &mut Partner<T>, changed: &T, sign: Sign) {
        let may_lead = match (&*partner, sign) {
            (Partner::Found(found), Sign::Removed) if found == changed => {
                return *partner = Partner::SoughtFrom(changed.clone());
            }
            (_, Sign::Removed) | (Partner::Unsought, _) => false,
            (Partner::Found(bound) | Partner::SoughtFrom(bound), _) => changed < bound,
            (Partner::Lacking, _) => true,
        };
        if may_lead && self.holds(row, changed) {
            *partner = Partner::Found(changed.clone());
        }
    }

    /// Finds the partner of `row` if that is in doubt, and puts out what that changes.
    fn settle<T: Tuple>(
        &mut self,
        row: &T,
        outer: &mut Outer<T>,
        inner: &Bag<T>,
        output: &mut Batch<T>,
    ) {
        let partner = match &outer.partner {
            _ if self.condition.is_none() => inner.iter().next(),
            Partner::Unsought => inner.iter().find(|it| self.holds(row, it)),
            Partner::SoughtFrom(start) => inner.starting_at(start).find(|it| self.holds(row, it)),
            Partner::Found(found) => Some(found),
            Partner::Lacking => None,
        };
        let shown = match (&self.nulls, partner) {
            (Some(nulls), None) => Some(row.derive(Row::concat(row.row(), nulls))),
            (None, Some(partner)) => {
                let [left, right] = self.sides(row, partner);
                Some(left.derive_with(right, Row::concat(left.row(), right.row())))
            }
            _ => None,
        };
        outer.partner = partner.cloned().map_or(Partner::Lacking, Partner::Found);
        if shown != outer.shown {
            output.replace(std::mem::replace(&mut outer.shown, shown.clone()), shown);
        }
    }

    fn holds<T: Tuple>(&mut self, outer: &T, inner: &T) -> bool {
        self.pair.clear();
        self.sides(outer, inner).iter().for_each(|it| self.pair.extend_from_slice(it.row()));
        self.condition.as_ref().is_none_or(|it| it.holds(&self.pair))
    }

    fn sides<'a, T>(&self, outer: &'a T, inner: &'a T) -> [&'a T; 2] {
        if self.outer == 0 { [outer, inner] } else { [inner, outer] }
    }
}

impl<T: Tuple> Group<T> {
    fn new() -> Self {
        Self { outer: BTreeMap::new(), inner: Bag::default(), inner_len: 0 }
    }

    fn is_empty(&self) -> bool {
        self.outer.is_empty() && self.inner_len == 0
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, sync::Arc};

    use super::*;
    use crate::{BinaryOp, RelationId};

    const PAIRS_MAX: usize = 7;

    /// The limit is crossed often, in either direction and within a pass.
    #[test]
    fn the_output_follows_the_least_partners_if_the_pairs_fit_whatever_came_before() {
        let later = Expr::binary(BinaryOp::Lt, Expr::Column(1), Expr::Column(3));
        for condition in [None, Some(later)] {
            let (scan, on) =
                (Arc::new(Plan::Scan(RelationId(0))), vec![(Expr::Column(0), Expr::Column(0))]);
            let plan = Plan::Join { left: scan.clone(), right: scan, on, condition };
            [0, 1].into_iter().for_each(|outer| play(SemiJoin::of_pairs(&plan, outer)));
            play(SemiJoin::of_padded(&plan, 0));
        }
    }

    fn play(mut join: SemiJoin<Row>) {
        let (mut sides, mut shown) = (<[Vec<Row>; 2]>::default(), BTreeSet::new());
        let mut dice = crate::operators::dice();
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
            join.run(inputs.each_ref(), PAIRS_MAX as u64, &mut output);
            for (row, sign) in output.iter() {
                let is_added = sign == Sign::Added;
                assert!(if is_added { shown.insert(row.clone()) } else { shown.remove(row) });
            }
            let expected = expected(&join.pairing, &sides);
            assert_eq!(join.is_suspended, expected.is_none());
            assert_eq!(shown, expected.unwrap_or_default());
        }
    }

    /// `None` if there are too many pairs.
    fn expected(pairing: &Pairing, sides: &[Vec<Row>; 2]) -> Option<BTreeSet<Row>> {
        let Pairing { outer, condition, nulls, .. } = pairing;
        let (mut rows, mut count) = (BTreeSet::new(), 0);
        for row in BTreeSet::from_iter(&sides[*outer]) {
            let has_key = |it: &&Row| it[0] == row[0] && it[0] != Value::Null;
            let partners = BTreeSet::from_iter(sides[1 - outer].iter().filter(has_key));
            count += partners.len();
            let pairs = partners.into_iter().map(|it| pairing.sides(row, it));
            let mut pairs = pairs.map(|[left, right]| Row::concat(left, right));
            let first = pairs.find(|pair| condition.as_ref().is_none_or(|it| it.holds(pair)));
            rows.extend(if nulls.is_some() { first.is_none().then(|| row.clone()) } else { first });
        }
        (condition.is_none() || count <= PAIRS_MAX).then_some(rows)
    }
}
