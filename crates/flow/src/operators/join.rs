//! Join: each pair of rows with equal keys. With no key it is a product, and with the whole row as
//! its key, an intersection.
//!
//! Invariant: the left's changes meet the right as it was, and then the right's meet the left as
//! it is, so each pair is counted once, also when both sides are one input.
//!
//! Invariant: a join that is larger than its room is *suspended*: it puts out nothing, and only
//! counts. That depends on what its sides hold now, and not on how they came to, so replicas agree.
//! Cost: for each change, a probe of each side and a row for each match. Suspending and resuming
//! each cost the room at most.

use crate::{
    Expr, Key, Plan, Row, Value,
    graph::{Batch, Index, Sign, Tuple},
};

/// A change mostly waits for memory, so that of so many is read at once.
const AHEAD_CHANGES: usize = 64;

pub(crate) struct Join<T> {
    sides: [Side<T>; 2],
    /// Null equals null then, and a pair gives its row once.
    is_intersection: bool,
    condition: Option<Expr>,
    pairs: u64,
    /// Of the pairs that meet the condition. Not counted while there are too many pairs.
    bytes: Option<u64>,
    is_suspended: bool,
}

struct Side<T> {
    key: Vec<Expr>,
    tuples: Index<Key, T>,
    len: u64,
    bytes: u64,
}

/// How large a join is, or may be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct JoinSize {
    /// The pairs with equal keys, each of which takes time.
    pub pairs: u64,
    /// The [weight](Tuple::weight_bytes) of those that meet the condition, which take memory.
    pub bytes: u64,
}

impl<T: Tuple> Join<T> {
    /// `plan` is a product, an intersection or a join. Of a left join it gives only the pairs.
    pub fn new(plan: &Plan) -> Self {
        let ((left, right), condition) = match plan {
            Plan::Join { on, condition, .. } | Plan::LeftJoin { on, condition, .. } => {
                (on.iter().cloned().unzip(), condition.clone())
            }
            _ => Default::default(),
        };
        let sides =
            [left, right].map(|key| Side { key, tuples: Index::default(), len: 0, bytes: 0 });
        let is_intersection = matches!(plan, Plan::Intersect { .. });
        Self { sides, is_intersection, condition, pairs: 0, bytes: Some(0), is_suspended: false }
    }

    pub fn size(&self) -> JoinSize {
        JoinSize { pairs: self.pairs, bytes: self.bytes.unwrap_or(0) }
    }

    /// How many rows that can match each side has.
    pub fn rows(&self) -> [u64; 2] {
        self.sides.each_ref().map(|side| side.len)
    }

    /// The weight of what its sides hold, which they do even while it is suspended.
    pub fn sides_bytes(&self) -> u64 {
        self.sides[0].bytes + self.sides[1].bytes
    }

    pub fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    /// Runs a pass, and says whether the join was suspended at any point of it.
    pub fn run(&mut self, inputs: [&Batch<T>; 2], room: JoinSize, output: &mut Batch<T>) -> bool {
        let changes = || {
            let of = move |side: usize| inputs[side].iter().map(move |(it, sign)| (side, it, sign));
            of(0).chain(of(1))
        };
        let mut keeps_up = !self.is_suspended;
        let (mut ahead, mut keys) = (changes(), Vec::new());
        let reads_ahead = inputs[0].len() + inputs[1].len() >= AHEAD_CHANGES;
        for (place, (side, tuple, sign)) in changes().enumerate() {
            if reads_ahead && place.is_multiple_of(AHEAD_CHANGES) {
                let next = ahead.by_ref().take(AHEAD_CHANGES);
                keys.splice(.., next.filter_map(|(side, tuple, _)| self.key_of(side, tuple)));
                self.sides.iter().for_each(|side| side.tuples.read_ahead(keys.iter(), T::touch));
            }
            let Some(key) = self.index(side, tuple, sign) else { continue };
            self.bytes = self.bytes.filter(|_| self.pairs <= room.pairs);
            if let Some(bytes) = self.bytes {
                let moved = self.meet(side, (&key, tuple), keeps_up.then_some((sign, output)));
                self.bytes = Some(sign.applied_by(moved, bytes));
            }
            keeps_up &= self.size().fits(room);
        }
        if keeps_up && self.size().fits(room) {
            return false;
        }
        if !self.is_suspended {
            // Take back what the join had put out before this pass, in place of half a pass.
            output.clear();
            changes().rev().for_each(|(side, it, sign)| _ = self.index(side, it, sign.opposite()));
            self.meet_all(Some((Sign::Removed, output)));
            changes().for_each(|(side, tuple, sign)| _ = self.index(side, tuple, sign));
        }
        if self.bytes.is_none() && self.pairs <= room.pairs {
            self.bytes = Some(self.meet_all(None));
        }
        self.is_suspended = !self.size().fits(room);
        if !self.is_suspended {
            self.meet_all(Some((Sign::Added, output)));
        }
        true
    }

    /// `None` if the tuple can match nothing.
    fn key_of(&self, side: usize, tuple: &T) -> Option<Key> {
        match self.is_intersection {
            true => Some(Key::new(tuple.row().iter().cloned())),
            false => Some(Expr::eval_key(&self.sides[side].key, tuple.row()))
                .filter(|key| !key.contains(&Value::Null)),
        }
    }

    /// Counts a change, and returns the tuple's key if it came or went by it and can match.
    fn index(&mut self, side: usize, tuple: &T, sign: Sign) -> Option<Key> {
        let key = self.key_of(side, tuple)?;
        let own = &mut self.sides[side];
        own.tuples.apply(&key, tuple, sign).then_some(())?;
        own.len = sign.applied_to(own.len);
        own.bytes = sign.applied_by(tuple.weight_bytes(), own.bytes);
        self.pairs = sign.applied_by(self.sides[1 - side].tuples.count(&key), self.pairs);
        Some(key)
    }

    /// Pairs a tuple of one side with the other side, and returns the weight of the pairs that
    /// meet the condition. Those go to `output`, if there is one.
    fn meet(
        &self,
        side: usize,
        (key, tuple): (&Key, &T),
        mut output: Option<(Sign, &mut Batch<T>)>,
    ) -> u64 {
        let mut bytes = 0;
        for partner in self.sides[1 - side].tuples.get(key) {
            let (left, right) = if side == 0 { (tuple, partner) } else { (partner, tuple) };
            let row = match self.is_intersection {
                true => left.row().clone(),
                false => Row::concat(left.row(), right.row()),
            };
            if self.condition.as_ref().is_none_or(|condition| condition.holds(&row)) {
                bytes += left.weight_bytes() + right.weight_bytes();
                if let Some((sign, output)) = &mut output {
                    output.push(left.derive_with(right, row), *sign);
                }
            }
        }
        bytes
    }

    /// Does as [`Self::meet`] for every pair.
    fn meet_all(&self, mut output: Option<(Sign, &mut Batch<T>)>) -> u64 {
        let meet = |left| self.meet(0, left, output.as_mut().map(|(sign, it)| (*sign, &mut **it)));
        self.sides[0].tuples.iter().map(meet).sum()
    }
}

impl JoinSize {
    pub fn fits(self, room: Self) -> bool {
        self.pairs <= room.pairs && self.bytes <= room.bytes
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, sync::Arc};

    use super::*;
    use crate::{BinaryOp, RelationId};

    /// Both limits are crossed often, in either direction and within a pass.
    #[test]
    fn the_output_is_the_join_if_that_fits_and_else_nothing_whatever_came_before() {
        let scan = Arc::new(Plan::Scan(RelationId(0)));
        let on = vec![(Expr::Column(0), Expr::Column(0))];
        let condition = Some(Expr::binary(BinaryOp::Le, Expr::Column(1), Expr::Column(3)));
        let mut join = Join::new(&Plan::Join { left: scan.clone(), right: scan, on, condition });
        let (mut sides, mut shown) = (<[BTreeSet<Row>; 2]>::default(), BTreeSet::new());
        let mut outcomes = BTreeSet::new();
        let mut dice = crate::operators::dice();
        for _ in 0..5_000 {
            let (mut inputs, mut output) = (<[Batch<Row>; 2]>::default(), Batch::default());
            for _ in 0..dice(8) {
                let side = dice(2) as usize;
                let row = Row::new([2, 6].map(|faces| dice(faces).cast_signed().into()));
                let is_new = !sides[side].remove(&row) && sides[side].insert(row.clone());
                inputs[side].push(row, if is_new { Sign::Added } else { Sign::Removed });
            }
            let room = JoinSize { pairs: 18 + dice(3), bytes: 128 * (9 + dice(3)) };
            join.run(inputs.each_ref(), room, &mut output);
            for (row, sign) in output.iter() {
                assert!(if sign == Sign::Added {
                    shown.insert(row.clone())
                } else {
                    shown.remove(row)
                });
            }

            let all =
                sides[0].iter().flat_map(|it| sides[1].iter().map(|other| Row::concat(it, other)));
            let pairs = Vec::from_iter(all.filter(|pair| pair[0] == pair[2]));
            let rows = BTreeSet::from_iter(pairs.iter().filter(|it| it[1] <= it[3]).cloned());
            let fits = [pairs.len() as u64 <= room.pairs, 128 * rows.len() as u64 <= room.bytes];
            assert_eq!(join.is_suspended(), fits != [true; 2]);
            assert_eq!(shown, if join.is_suspended() { BTreeSet::new() } else { rows });
            outcomes.insert(fits);
        }
        assert_eq!(outcomes.len(), 4);
    }
}
