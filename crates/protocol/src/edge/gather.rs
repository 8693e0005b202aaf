//! Hearing from every edge without a link to each, when no member can vouch for an edge in doubt.
//!
//! The edge starts a set that names only itself. Each edge that is sent such a set adds itself, and
//! merges it once it has the sender's edits. Edges in doubt take part, and a silent edge holds up
//! only those that need it. Neither is so of a [roll call](super::roll_call), which moves batches too.
//!
//! Invariant: this edge has every edit that each edge in its set had at some time when that edge
//! knew of the same disks. Its own disk is among those, so that time was after it lost the one before.
//!
//! Cost: a byte in each hello. Once begun, a message a round on each link until the sets are equal.

use std::collections::BTreeSet;

use driftwood_lattice::{DotSet, Lattice};
use xxhash_rust::xxh3::xxh3_64;

use super::quorum::LastingNote;
use crate::{EdgeId, Epoch, stored};

#[derive(Clone, Debug, Default)]
pub(super) struct Gathered {
    pub disks: Epoch,
    pub edges: BTreeSet<EdgeId>,
    /// The notes that those edges hold. Each comes with its holder's edits, without which it is not true.
    pub notes: BTreeSet<LastingNote>,
    /// The holder's edits when `edges` last grew. Not the latest, or under load a peer might never
    /// have them all.
    pub edits: DotSet,
    pub digest: Option<u64>,
}

impl Gathered {
    /// Forgets what was gathered among other disks. A new epoch is no reason to: edges that have just
    /// caught up may begin one, and would keep the rest from finishing.
    pub fn set_disks(&mut self, disks: Epoch) {
        if self.disks != disks {
            *self = Self { disks, ..Self::default() };
        }
    }

    pub fn has(&self, edge: EdgeId) -> bool {
        self.edges.contains(&edge)
    }

    /// Whether a note says that `edge` has left out `other`.
    pub fn has_left_out(&self, edge: EdgeId, other: EdgeId) -> bool {
        self.notes.iter().any(|note| note.edge == edge && note.left_out.contains(&other))
    }

    /// `None` until this edge takes part.
    pub fn digest(&self) -> Option<u64> {
        self.digest
    }

    /// Adds `edges`, all of whose edits are among those that this edge has `seen`, and their `notes`.
    pub fn add(
        &mut self,
        edges: impl IntoIterator<Item = EdgeId>,
        notes: BTreeSet<LastingNote>,
        seen: &DotSet,
    ) {
        let before = self.edges.len();
        self.edges.extend(edges);
        if self.edges.len() > before {
            self.notes.extend(notes);
            self.edits = seen.clone();
            self.digest = Some(xxh3_64(&stored::encode(&(self.disks, &self.edges))));
        }
    }

    /// Takes a peer's set. If edits are missing, they come as any do, and the peer sends it again.
    pub fn on_gathered(
        &mut self,
        me: EdgeId,
        own_notes: BTreeSet<LastingNote>,
        theirs: Self,
        seen: &DotSet,
    ) {
        if theirs.disks == self.disks {
            self.add([me], own_notes, seen);
            if seen.covers(&theirs.edits) {
                self.add(theirs.edges, theirs.notes, seen);
            }
        }
    }
}
