//! What a keeper has counted since it heard an [orphaned total](super::orphans).
//!
//! Each such batch may be new, or may be a missing one that its phone has sent again. If a carrier turns
//! out to have it in its backlog, that may be its third copy, so it counts towards explaining the total.
//!
//! Invariant: no third copy goes uncredited. The list is bounded and only in memory, so a keeper that
//! has lost some of it credits all that it has counted.

use std::collections::{BTreeMap, BTreeSet};

use crate::{EdgeId, batch::BatchId, edge::tree::Slot};

const BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
pub(super) struct Unproven {
    batches: BTreeMap<BatchId, Counted>,
    /// Of all the batches that have been listed.
    bytes: usize,
    /// Some of what was counted is not listed.
    pub is_incomplete: bool,
}

struct Counted {
    /// What it added to the cells of open orphaned totals.
    amounts: Vec<(Slot, u64)>,
    /// The carriers that a client has only just given it to.
    fresh_at: BTreeSet<EdgeId>,
}

/// What a batch from a carrier's backlog explains.
pub(super) enum Credit {
    Amounts(Vec<(Slot, u64)>),
    AllCounted,
}

impl Unproven {
    pub fn note_counted(&mut self, id: BatchId, amounts: Vec<(Slot, u64)>) {
        self.bytes += size_of::<(BatchId, Counted)>() + size_of_val(&amounts[..]);
        self.batches.insert(id, Counted { amounts, fresh_at: BTreeSet::new() });
        if self.bytes > BYTES_MAX {
            *self = Self { is_incomplete: true, ..Self::default() };
        }
    }

    pub fn note_fresh_at(&mut self, carrier: EdgeId, id: BatchId) {
        self.batches.entry(id).and_modify(|it| _ = it.fresh_at.insert(carrier));
    }

    /// Takes off the list what the `carrier`'s batch explains.
    pub fn take_credit(&mut self, carrier: EdgeId, id: BatchId) -> Credit {
        if self.batches.get(&id).is_some_and(|it| it.fresh_at.contains(&carrier)) {
            return Credit::Amounts(Vec::new());
        }
        if self.is_incomplete {
            *self = Self::default();
            return Credit::AllCounted;
        }
        // A phone that sends its writes again may cut other batches from them.
        let overlaps = |it: &BatchId, _: &mut Counted| it.after < id.last && id.after < it.last;
        let same = self.batches.extract_if(BatchId::all_of(id.ledger, id.writer), overlaps);
        Credit::Amounts(same.flat_map(|(_, it)| it.amounts).collect())
    }
}
