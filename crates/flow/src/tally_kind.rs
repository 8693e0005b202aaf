//! The variables that devices may write, each as a reading of a [`Level`].
//!
//! Replication sees only numbers that are added up or maximised. This file gives them meaning.

use driftwood_lattice::{Lane, Level};
use serde::{Deserialize, Serialize};

use crate::Value;

/// What a tally's levels mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum TallyKind {
    /// A grow-only counter for each key.
    Counter,
    /// A counter that also goes down, for each key.
    PnCounter,
    /// A causal-length set of keys: odd is present, and the longer history wins.
    Set,
    /// A set of keys that only grows.
    GrowSet,
    /// A flag for each key, which stays raised.
    Flag,
    /// The greatest integer offered for each key.
    Max,
    /// The least integer offered for each key.
    Min,
}

/// A write to one key of a tally.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TallyOp {
    /// Adds to a counter.
    Add(i64),
    /// Puts the key in a set, or raises its flag.
    Insert,
    /// Takes the key out of a causal-length set.
    Remove,
    /// Offers a value to a max or a min.
    Offer(i64),
}

/// How the amounts of different writes make one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Combine {
    /// They add up, so each must count exactly once. The sum stops at `i64::MAX`.
    Sum,
    /// The greatest stands.
    Max,
    /// The number stays 0. No kind combines so: it is for keys whose totals an edge does not hold.
    Discard,
}

/// A write that does not suit the tally.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", .0.usage())]
pub struct TallyOpError(pub TallyKind);

impl TallyOp {
    /// Its name in every interface: `add`, `insert`, `remove` or `offer`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Add(_) => "add",
            Self::Insert => "insert",
            Self::Remove => "remove",
            Self::Offer(_) => "offer",
        }
    }

    /// What it adds or offers.
    pub fn number(self) -> Option<i64> {
        match self {
            Self::Add(number) | Self::Offer(number) => Some(number),
            Self::Insert | Self::Remove => None,
        }
    }
}

impl Combine {
    /// `total` with one more `amount` in it.
    #[inline]
    pub fn apply(self, total: u64, amount: u64) -> u64 {
        match self {
            Self::Sum => total.saturating_add(amount).min(i64::MAX as u64),
            Self::Max => total.max(amount),
            Self::Discard => 0,
        }
    }
}

/// Flipping the sign bit maps integers to levels in the same order.
const SIGN: u64 = 1 << 63;

impl TallyKind {
    /// How writes to this kind combine.
    pub fn combine(self) -> Combine {
        match self {
            Self::Counter | Self::PnCounter => Combine::Sum,
            _ => Combine::Max,
        }
    }

    /// Whether the tally's rows are keys alone, with no column for the value.
    pub fn is_set(self) -> bool {
        matches!(self, Self::Set | Self::GrowSet)
    }

    /// Whether a key at this level is one of the tally's rows.
    pub fn is_present(self, level: Level) -> bool {
        if self == Self::Set { level.up % 2 == 1 } else { level != Level::default() }
    }

    /// What a level reads as. For sets and flags, that is whether the key is present.
    #[inline]
    pub fn value(self, level: Level) -> Value {
        let count = |n: u64| i64::try_from(n).unwrap_or(i64::MAX);
        match self {
            Self::Counter => Value::Int(count(level.up)),
            Self::PnCounter => Value::Int(count(level.up) - count(level.down)),
            Self::Set | Self::GrowSet | Self::Flag => Value::Bool(self.is_present(level)),
            Self::Max | Self::Min if level.up == 0 => Value::Null,
            Self::Max => Value::Int((level.up ^ SIGN).cast_signed()),
            Self::Min => Value::Int((!level.up ^ SIGN).cast_signed()),
        }
    }

    /// The amount, and its lane, that carries out `op` on a key known to be at `level`.
    ///
    /// An amount of 0 changes nothing.
    pub fn amount(self, op: TallyOp, level: Level) -> Result<(Lane, u64), TallyOpError> {
        let up = match (self, op) {
            (Self::Counter | Self::PnCounter, TallyOp::Add(n @ 0..)) => n.unsigned_abs(),
            (Self::PnCounter, TallyOp::Add(n)) => return Ok((Lane::Down, n.unsigned_abs())),
            (Self::Set, TallyOp::Insert) => level.up | 1,
            (Self::Set, TallyOp::Remove) => level.up.saturating_add(level.up % 2),
            (Self::GrowSet | Self::Flag, TallyOp::Insert) => 1,
            (Self::Max, TallyOp::Offer(n)) if n != i64::MIN => n.cast_unsigned() ^ SIGN,
            (Self::Min, TallyOp::Offer(n)) if n != i64::MAX => !(n.cast_unsigned() ^ SIGN),
            _ => return Err(TallyOpError(self)),
        };
        Ok((Lane::Up, up))
    }

    /// The operation for which [`Self::amount`] gave this lane and amount.
    pub fn op(self, lane: Lane, amount: u64) -> TallyOp {
        match (self, lane) {
            (Self::Counter | Self::PnCounter, Lane::Up) => TallyOp::Add(amount.cast_signed()),
            (Self::Counter | Self::PnCounter, Lane::Down) => {
                TallyOp::Add(amount.cast_signed().wrapping_neg())
            }
            (Self::Set, _) if amount.is_multiple_of(2) => TallyOp::Remove,
            (Self::Set | Self::GrowSet | Self::Flag, _) => TallyOp::Insert,
            (Self::Max, _) => TallyOp::Offer((amount ^ SIGN).cast_signed()),
            (Self::Min, _) => TallyOp::Offer((!amount ^ SIGN).cast_signed()),
        }
    }

    /// Whether a lane at `total` can take `amount`. A counter that stops at its limit is still a lower
    /// bound, but the difference of two that have stopped is nothing at all.
    pub fn has_room(self, total: u64, amount: u64) -> bool {
        self != Self::PnCounter || total.saturating_add(amount) <= self.total_max()
    }

    /// Whether [`Self::amount`] could have given this amount in this lane.
    pub fn accepts(self, lane: Lane, amount: u64) -> bool {
        match self {
            Self::PnCounter => true,
            Self::GrowSet | Self::Flag => lane == Lane::Up && amount <= 1,
            _ => lane == Lane::Up,
        }
    }

    /// The most that the amounts which this kind accepts can come to.
    pub fn total_max(self) -> u64 {
        match self {
            Self::GrowSet | Self::Flag => 1,
            _ => self.combine().apply(0, u64::MAX),
        }
    }

    fn usage(self) -> &'static str {
        match self {
            Self::Counter => "this counter only grows: add a number that is not negative",
            Self::PnCounter => "this is a counter: add a number to it",
            Self::Set => "this is a set: insert or remove a key",
            Self::GrowSet => "this set only grows: insert a key",
            Self::Flag => "this is a flag, which stays raised: insert its key",
            Self::Max => "this is a maximum: offer it an integer above the least BIGINT",
            Self::Min => "this is a minimum: offer it an integer below the greatest BIGINT",
        }
    }
}
