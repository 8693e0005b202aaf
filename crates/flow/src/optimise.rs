//! Rewrites a plan so that little is computed, and little reaches those who hold the view.
//!
//! A run of maps, filters, products, joins and lookups is flattened into a [`Block`], which forgets
//! the order that they were written in, and is then assembled afresh. All other operators
//! are the block's *sources*; what lies inside them is optimised in the same way.
//!
//! Invariant: the rows never change. That rests on three facts: every plan is a set, expressions are
//! total, and a lookup adds exactly one value to each row. Cost: polynomial in the plan's size.

mod assemble;
mod block;
mod factor;
mod left_join;
mod lift;
mod slicing;
mod source;

use std::sync::Arc;

use self::block::Block;
pub(crate) use self::{factor::find_keys, left_join::widen};
use crate::{App, Plan};

/// A better plan for the same rows. `plan` must be well typed, and scan only variables.
pub(crate) fn optimise_view(plan: &Arc<Plan>, app: &App) -> Arc<Plan> {
    let plan = optimise(&slicing::optimise_subqueries(plan, app), app);
    // Other views get their keys later, for the sake of their hashes: see `factor.rs`.
    let with_keys = has_keys_at_once(&plan).then(|| factor::with_more_keys(&plan, app)).flatten();
    left_join::narrow(&with_keys.unwrap_or(plan), app)
}

/// The same for a one-off query, which may scan views, and has no holder.
pub(crate) fn optimise_query(plan: &Arc<Plan>, app: &App) -> Arc<Plan> {
    let plan = optimise(&slicing::optimise_subqueries(plan, app), app);
    factor::with_more_keys(&plan, app).unwrap_or(plan)
}

/// Whether no release has planned such a view without the keys that [`find_keys`] finds.
pub(crate) fn has_keys_at_once(plan: &Plan) -> bool {
    plan.reads_claims() || plan.has_top_or_left_join()
}

/// The same, for a plan whose subqueries have been optimised.
fn optimise(plan: &Arc<Plan>, app: &App) -> Arc<Plan> {
    assemble::assemble(Block::flatten(plan, app), app)
}
