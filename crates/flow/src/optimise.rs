//! Rewrites a plan so that little is computed, and little reaches those who hold the view.
//!
//! A run of maps, filters, products, joins and lookups is flattened into a [`Block`], which forgets
//! the order that they were written in, and is then assembled afresh. Scans, unions, intersections
//! and folds are the block's *sources*; what lies inside them is optimised in the same way.
//!
//! Invariant: the rows never change. That rests on three facts: every plan is a set, expressions are
//! total, and a lookup adds exactly one value to each row. Cost: polynomial in the plan's size.

mod assemble;
mod block;
mod factor;
mod lift;
mod slicing;
mod source;

use std::sync::Arc;

use self::block::Block;
pub(crate) use self::factor::find_keys;
use crate::{App, Plan};

/// A better plan for the same rows. `plan` must be well typed, and scan only variables.
pub(crate) fn optimise_view(plan: &Arc<Plan>, app: &App) -> Arc<Plan> {
    let plan = optimise(&slicing::optimise_subqueries(plan, app), app);
    // Other views get their keys later, for the sake of their hashes: see `factor.rs`.
    plan.reads_claims().then(|| factor::with_more_keys(&plan, app)).flatten().unwrap_or(plan)
}

/// The same, for a plan whose subqueries have been optimised.
fn optimise(plan: &Arc<Plan>, app: &App) -> Arc<Plan> {
    assemble::assemble(Block::flatten(plan, app), app)
}
