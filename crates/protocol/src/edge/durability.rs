//! Whether a write is safe: one question, for edits and batches alike.

use super::{
    State,
    links::{Links, Written},
};
use crate::EdgeId;

/// Whether another edge has the write on disk now, and this one would get it back before it
/// answered, if it lost its own disk.
pub(super) fn would_recover(written: Written, state: &State, links: &Links) -> bool {
    let is_awaited = |peer| is_awaited(peer, state, links);
    // Beyond nine edges, most keepers of other ledgers are in no quorum of this edge's. Such a
    // keeper has the second copy, and the count comes back from a member that has its totals.
    let is_distant_keeper = |peer| match written {
        Written::Batch(id) => {
            !state.quorum.has(peer)
                && state.ledgers.is_keeper(peer, id.ledger)
                && !links.may_be_dead(peer)
                && links.confirmations.any_totals(id, is_awaited)
        }
        Written::Edits(_) => false,
    };
    let counts = |peer| is_awaited(peer) || is_distant_keeper(peer);
    state.ledgers.is_alone() || written.is_empty() || links.confirmations.any(written, counts)
}

/// Whether this edge would wait for the present run of `peer`, if it lost its own disk.
pub(super) fn is_awaited(peer: EdgeId, state: &State, links: &Links) -> bool {
    state.quorum.counts_on(peer) && !state.ledgers.has_left_out(peer) && !links.may_be_dead(peer)
}
