//! Seeded draws of values. Domains are tiny, so that writes collide and joins match.

use std::ops::{Deref, DerefMut, RangeInclusive};

use driftwood_flow::{Relation, TallyKind, TallyOp, Type, Value};
use driftwood_lattice::Level;
use rand::{RngExt as _, SeedableRng as _, rngs::Xoshiro256PlusPlus};

/// A generator that gives the same draws on every machine.
pub struct Dice(Xoshiro256PlusPlus);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.random_range(0..choices.len())].clone()
    }

    pub fn several<T>(
        &mut self,
        how_many: RangeInclusive<usize>,
        mut draw: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        (0..self.random_range(how_many)).map(|_| draw(self)).collect()
    }

    /// A key of this variable.
    pub fn key(&mut self, variable: &Relation) -> Vec<Value> {
        let choices = if variable.key_len == 1 { 3 } else { 2 };
        let key = variable.columns[..variable.key_len].iter().map(|column| match column.ty {
            Type::Int => Value::Int(self.random_range(0..choices)),
            ty => self.value(ty, false),
        });
        key.collect()
    }

    pub fn value(&mut self, ty: Type, nullable: bool) -> Value {
        match (ty, self.random_range(0..20)) {
            (_, 0 | 1) if nullable => Value::Null,
            (Type::Int, 2 | 3) => self.one_of(&[i64::MAX, i64::MAX, i64::MIN, -1]).into(),
            (Type::Int, 4..9) => self.limit().into(),
            (Type::Int, _) => self.random_range(0..3_i64).into(),
            (Type::Bool, _) => self.random_bool(0.6).into(),
            (Type::Text, _) => self.one_of(&["", "a", "ab"]).into(),
            (Type::Date, _) => self.parsed(ty, &["1969-12-31", "1970-01-01", "9999-12-31"]),
            (Type::Timestamp, _) => {
                self.parsed(ty, &["1969-12-31 23:59:59.999999", "1970-01-01", "1970-01-01 12:00"])
            }
            (Type::Numeric, _) => self.parsed(ty, &["-0.25", "0.5", "0.50", "2", "10.75"]),
            (Type::Uuid, _) => {
                self.parsed(ty, &[&"0".repeat(32), &"f".repeat(32), &"F".repeat(32)])
            }
            (Type::Real | Type::Bytes, _) => panic!("no variable has a column of type {ty}"),
        }
    }

    fn parsed(&mut self, ty: Type, texts: &[&str]) -> Value {
        ty.parse(self.one_of(texts)).unwrap()
    }

    /// A cap: large enough for a coarse bound to differ from the count, and not always a multiple of 4.
    pub fn limit(&mut self) -> i64 {
        self.one_of(&[8, 9, 11, 13])
    }

    /// A level that writes to this kind of tally could have reached.
    pub fn level(&mut self, kind: TallyKind) -> Level {
        let up = match kind {
            TallyKind::Counter | TallyKind::PnCounter if self.random_bool(0.02) => i64::MAX as u64,
            TallyKind::Counter | TallyKind::PnCounter => self.random_range(0..15),
            TallyKind::Set => self.random_range(0..6),
            TallyKind::GrowSet | TallyKind::Flag => 1,
            TallyKind::Max | TallyKind::Min => {
                let offer = TallyOp::Offer(self.random_range(-3..12));
                kind.amount(offer, Level::default()).expect("it takes offers").1
            }
        };
        let down = if kind == TallyKind::PnCounter { self.random_range(0..8) } else { 0 };
        Level { up, down }
    }
}

impl Deref for Dice {
    type Target = Xoshiro256PlusPlus;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Dice {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
