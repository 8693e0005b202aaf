//! The operators, one a file. Each turns changes of its inputs into changes of its output.
//!
//! Map, filter, meter, join (which also intersects) and union are monotone, and work on rows and derivations alike.
//! Distinct, fold, top, padding, semi-join, lookup and gate are not, and work on rows, above a view's cut.

mod distinct;
mod filter;
mod fold;
mod gate;
mod join;
mod lookup;
mod map;
mod meter;
mod padding;
mod semi_join;
mod top;
mod union;

pub(crate) use distinct::Distinct;
pub(crate) use filter::Filter;
pub(crate) use fold::Fold;
pub(crate) use gate::{Gate, GatePlan, Limit};
pub(crate) use join::{Join, JoinSize};
pub(crate) use lookup::Lookup;
pub(crate) use map::Map;
pub(crate) use meter::Meter;
pub(crate) use padding::Padding;
pub(crate) use semi_join::SemiJoin;
pub(crate) use top::Top;
pub(crate) use union::Union;

/// Seeded throws of a die with so many faces.
#[cfg(test)]
fn dice() -> impl FnMut(u64) -> u64 {
    let mut throws = 0_u64;
    move |faces| {
        throws += 1;
        xxhash_rust::xxh3::xxh3_64(&throws.to_le_bytes()) % faces
    }
}
