//! What an edge holds of the cluster's data. Clients, and peers that catch up, read and write it.

use super::{
    amendments::Amendments,
    clients::Unjudged,
    edits::Edits,
    incarnation_history::{Extent, IncarnationHistory, Revision},
    ledger::Ledgers,
    own_adds::OwnAdds,
    quorum::Quorum,
    roll_call::RollCall,
    tree::Tree,
    views::Views,
};

/// Each field owns its rules and its records on disk. [`turn`](super::turn) says in what order they run.
pub(super) struct State {
    // An impression is counted by a ledger, summed by the tree, and shown in the views.
    pub unjudged: Unjudged,
    pub ledgers: Ledgers,
    pub tree: Tree,
    pub own_adds: OwnAdds,
    pub views: Views,
    /// The tables, and the replicas whose views readers and devices see.
    pub edits: Edits,
    // Who is in the cluster, and whose disks count.
    pub amendments: Amendments,
    pub roll_call: RollCall,
    pub quorum: Quorum,
    pub incarnation_history: IncarnationHistory,
    /// Its own clock says that the charter's [date](super::days) is today.
    pub is_date_confirmed: bool,
    /// What that clock last gave, in milliseconds since 1970.
    pub unix_ms: Option<u64>,
}

impl State {
    /// How much reads see now. It only grows.
    pub fn extent(&self) -> Extent {
        let totals =
            self.tree.sum() + self.tree.closed_sum() + u128::from(self.tree.overlay_changes());
        Extent { edits: self.edits.change_count(), totals }
    }

    /// Names all that reads see now.
    pub fn revision(&self) -> Revision {
        self.incarnation_history.revision(self.extent())
    }
}
