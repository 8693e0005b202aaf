//! Which edge has said that it has which write on disk. This alone decides what is called safe, and
//! which totals may leave.
//!
//! Invariant: it holds only the word of each peer's present run. A peer that starts again may have
//! lost its disk, so all that it said is forgotten.
//!
//! Cost: a set of dots for each peer, and about 80 bytes for each batch that this edge holds.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::{DotSet, Lattice};
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::{EdgeId, batch::BatchId};

/// About as many batches as a round brings in a storm.
const ROOM_BATCHES: usize = 1024;

#[derive(Default)]
pub(in crate::edge) struct Confirmations {
    edits: BTreeMap<EdgeId, DotSet>,
    batches: HashMap<BatchId, SmallVec<[EdgeId; 4]>>,
    totals: BTreeMap<BatchId, BTreeSet<EdgeId>>,
}

/// What a client has written.
#[derive(Clone, Copy)]
pub(in crate::edge) enum Written<'a> {
    Edits(&'a DotSet),
    Batch(BatchId),
}

impl Written<'_> {
    pub fn is_empty(self) -> bool {
        match self {
            Self::Edits(dots) => dots.is_empty(),
            Self::Batch(id) => id.after == id.last,
        }
    }
}

impl Confirmations {
    pub fn note(&mut self, peer: EdgeId, written: Written) {
        match written {
            Written::Edits(dots) => _ = self.edits.entry(peer).or_default().merge(dots),
            Written::Batch(id) => {
                let peers = self.batches.entry(id).or_default();
                if !peers.contains(&peer) {
                    peers.push(peer);
                }
            }
        }
    }

    /// Whether some peer that `counts` has confirmed all of it.
    pub fn any(&self, written: Written, counts: impl Fn(EdgeId) -> bool) -> bool {
        match written {
            Written::Edits(dots) => {
                self.edits.iter().any(|(&peer, it)| it.covers(dots) && counts(peer))
            }
            Written::Batch(id) => self.batches.get(&id).into_iter().flatten().any(|&it| counts(it)),
        }
    }

    /// The peers that have a batch.
    pub fn holders(&self, id: BatchId) -> impl Iterator<Item = EdgeId> {
        self.batches.get(&id).into_iter().flatten().copied()
    }

    /// The batches that `peer` has.
    pub fn held_by(&self, peer: EdgeId) -> Vec<BatchId> {
        sorted(self.batches.iter().filter(|(_, peers)| peers.contains(&peer)).map(|(&id, _)| id))
    }

    /// Notes that `peer` has stored totals which count a batch, though not the batch.
    pub fn note_totals(&mut self, peer: EdgeId, id: BatchId) {
        self.totals.entry(id).or_default().insert(peer);
    }

    /// Whether some peer that `counts` has done so.
    pub fn any_totals(&self, id: BatchId, counts: impl Fn(EdgeId) -> bool) -> bool {
        self.totals.get(&id).into_iter().flatten().any(|&it| counts(it))
    }

    /// Each peer, with the edits that it has.
    pub fn edits(&self) -> impl Iterator<Item = (EdgeId, &DotSet)> {
        self.edits.iter().map(|(&peer, dots)| (peer, dots))
    }

    pub fn has_edits(&self, peer: EdgeId, dots: &DotSet) -> bool {
        self.edits.get(&peer).is_some_and(|it| it.covers(dots))
    }

    /// Those of `dots` that `peer` has not said that it has.
    pub fn unconfirmed_edits(&self, peer: EdgeId, dots: &DotSet) -> DotSet {
        self.edits.get(&peer).map_or_else(|| dots.clone(), |held| dots.difference(held))
    }

    /// Forgets what `peer` has said. Returns the batches that no other has confirmed.
    pub fn forget(&mut self, peer: EdgeId) -> Vec<BatchId> {
        self.edits.remove(&peer);
        self.totals.values_mut().for_each(|peers| _ = peers.remove(&peer));
        let unconfirmed = self.batches.extract_if(|_, peers| {
            peers.retain(|&mut it| it != peer);
            peers.is_empty()
        });
        sorted(unconfirmed.map(|(id, _)| id))
    }

    pub fn retain_batches(&mut self, is_needed: impl Fn(BatchId) -> bool) {
        self.batches.retain(|&id, _| is_needed(id));
        self.totals.retain(|&id, _| is_needed(id));
        // A backlog's room is given back.
        self.batches.shrink_to(ROOM_BATCHES.max(2 * self.batches.len()));
    }
}

/// A hash map's order must reach no result.
fn sorted(ids: impl Iterator<Item = BatchId>) -> Vec<BatchId> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_unstable();
    ids
}
