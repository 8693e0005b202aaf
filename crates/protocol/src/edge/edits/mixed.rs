//! Writes that both edit tables and add to tallies.
//!
//! Edits and batches spread apart, so a lost disk could take one and leave the other. Therefore the
//! batch *encloses* the edit, and an edge that stores the batch commits the edit in the same
//! transaction. And the edit alone leaves an edge only as totals do: once the batch has its copies.
//!
//! A device cannot wait for those, since a side of two never has them. So the edit has the adds in it
//! too. An edge that gets it from a device, or from a retired edge, makes the batch again and stores it.
//!
//! Invariant: an edge has the edit without the batch only if the batch is on three disks, folded or not.
//! No disk has the batch without the edit.
//! Cost: the adds travel to every edge with the edit, and stay in its log as long.

use bytes::Bytes;
use driftwood_lattice::DotSet;

use super::{
    Edits, Permit,
    encoding::{Adds, split_adds, with_adds},
};
use crate::{Updates, WireError, batch::Batch, edge::Io, stored};

/// Puts each half of a write into the other. Returns the edit's new encoding.
pub(in crate::edge) fn entwine(batch: &mut Batch, edit: &[u8], rests_on: &DotSet) -> Bytes {
    let (stamps, chain) = (batch.id.stamps(), batch.chain);
    let adds = Adds { stamps, chain, body: batch.body.clone(), rests_on: rests_on.clone() };
    let edit = with_adds(&adds, edit);
    batch.edits = enclose(&edit, rests_on);
    edit
}

/// A batch's [`edits`](Batch::edits), for one `edit`. Several are simply concatenated.
pub(in crate::edge) fn enclose(edit: &[u8], rests_on: &DotSet) -> Bytes {
    stored::encode(&(edit, rests_on))
}

/// The batch of the write that made `edit`, if that had adds.
pub(in crate::edge) fn remake_batch(edit: &[u8]) -> Result<Option<Batch>, WireError> {
    Ok(split_adds(edit)?.0.map(|Adds { stamps, chain, body, rests_on }| Batch {
        edits: enclose(edit, &rests_on),
        ..Batch::new(stamps.into(), chain, body)
    }))
}

impl Edits {
    /// The batch of the write that made `edit`, if that had adds. It must be stored in the same
    /// transaction as the edit. Fails if it adds to a tally of a SQL file that this edge lacks.
    pub fn batch_of(&self, edit: &[u8]) -> Result<Option<(Batch, Updates)>, WireError> {
        let Some(batch) = remake_batch(edit)? else { return Ok(None) };
        let updates = batch.updates()?;
        match updates.cells().groups().iter().all(|it| self.vocabulary.get(it.tally).is_some()) {
            true => Ok(Some((batch, updates))),
            false => Err(WireError::Malformed),
        }
    }

    /// Commits the edits that another edge's batch has `enclosed`.
    pub fn commit_enclosed(&mut self, mut enclosed: &[u8], io: &mut Io) -> Result<(), WireError> {
        while !enclosed.is_empty() {
            let ((edit, rests_on), rest): ((Bytes, _), _) = stored::decode_front(enclosed)?;
            if let Some(permit) = Permit::read(&edit)? {
                self.keep_permit(&permit, io.disk);
            } else {
                io.note("edits_enclosed_in_batches");
                self.commit_passed_on(edit, &rests_on, io)?;
            }
            enclosed = rest;
        }
        Ok(())
    }
}
