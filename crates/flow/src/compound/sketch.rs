//! A HyperLogLog, whose registers are the keys of a maximum.
//!
//! The estimate is the "improved raw estimator" of Ertl (2017). It needs no table of biases and no
//! logarithm, only the arithmetic that IEEE 754 fixes, so every platform gives the same number.
//!
//! Invariant: the estimate never falls when a register rises. Stored registers depend on the hash
//! and on the constants, so those never change.

use xxhash_rust::xxh3::xxh3_64;

const REGISTER_BITS: u32 = 10;
/// The standard error is 1.04 over the root of this: 3.3%.
pub(super) const REGISTERS: i64 = 1 << REGISTER_BITS;
/// Low enough that the gains of all registers fit a `BIGINT` together.
const RANK_MAX: u32 = 50;

/// The register that `text` falls in, and the rank that it offers there.
pub(super) fn observe(text: &str) -> (i64, i64) {
    let hash = xxh3_64(text.as_bytes());
    let rank = ((hash << REGISTER_BITS).leading_zeros() + 1).min(RANK_MAX);
    ((hash >> (u64::BITS - REGISTER_BITS)).cast_signed(), rank.into())
}

/// `1 - 2^-rank`, in fixed point. It rises with the rank, and integers add up alike in any order.
pub(crate) fn gain(rank: i64) -> i64 {
    (1 << RANK_MAX) - (1 << RANK_MAX >> rank.clamp(1, RANK_MAX.into()))
}

/// How many texts differ, if so many registers are `written`, and have these `gains` together.
pub(crate) fn estimate(written: i64, gains: i64) -> Option<i64> {
    (1..=REGISTERS).contains(&written).then_some(())?;
    let all = REGISTERS as f64;
    let of_written = (written << RANK_MAX).checked_sub(gains)? as f64 / (1u64 << RANK_MAX) as f64;
    let of_empty = all * sigma((REGISTERS - written) as f64 / all);
    Some((all * all / (2.0 * std::f64::consts::LN_2) / (of_empty + of_written)).round() as i64)
}

/// `x + x^2 + 2x^4 + 4x^8 + …`, for `x` below 1.
fn sigma(x: f64) -> f64 {
    let (mut sum, mut power, mut weight) = (x, x * x, 1.0);
    while sum + power * weight != sum {
        sum += power * weight;
        (power, weight) = (power * power, 2.0 * weight);
    }
    sum
}
