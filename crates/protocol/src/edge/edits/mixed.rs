//! Writes that both edit tables and add to tallies.
//!
//! Edits and batches spread apart, so a lost disk could take one and leave the other. Therefore the
//! batch *encloses* the edit, and an edge that stores the batch commits the edit in the same
//! transaction. And the edit alone leaves an edge only as totals do: once the batch has its copies.
//!
//! Invariant: no disk but its first has the edit of a write whose batch is only on that first disk,
//! and no disk has the batch without the edit.

use bytes::Bytes;
use driftwood_lattice::DotSet;

use super::Edits;
use crate::{WireError, edge::Io, stored};

/// A batch's [`edits`](crate::batch::Batch::edits), for one `edit`. Several are simply concatenated.
pub(in crate::edge) fn enclose(edit: &Bytes, rests_on: &DotSet) -> Bytes {
    stored::encode(&(edit, rests_on))
}

impl Edits {
    /// Commits the edits that another edge's batch has `enclosed`.
    pub fn commit_enclosed(&mut self, mut enclosed: &[u8], io: &mut Io) -> Result<(), WireError> {
        while !enclosed.is_empty() {
            let ((edit, rests_on), rest) = stored::decode_front(enclosed)?;
            io.note("edits_enclosed_in_batches");
            self.commit_passed_on(edit, &rests_on, io)?;
            enclosed = rest;
        }
        Ok(())
    }
}
