//! Writes that both edit tables and add to tallies.
//!
//! Edits and batches spread apart, so a lost disk could take one and leave the other. Therefore the
//! batch *encloses* the edit, and a keeper commits the edit in the step in which it
//! [counts](crate::edge::waiting) the batch. And the edit alone leaves an edge only as totals do: once the batch has its copies.
//!
//! A device cannot wait for those, since a side of two never has them. So the edit has the adds in it
//! too. An edge that gets it from a device, or from a retired edge, makes the batch again and stores it.
//!
//! Invariant: an edge has the edit without the batch only if the batch is on three disks, folded or not.
//! Cost: the adds travel to every edge with the edit, and stay in its log as long.

use bytes::Bytes;
use driftwood_lattice::{DotSet, Lattice};

use super::{
    Edits,
    encoding::{Adds, split_adds, with_adds},
    permits::{EnclosedEdit, Enclosure},
};
use crate::{
    Updates, WireError,
    batch::Batch,
    edge::{Io, tree::Tree},
    stored,
};

/// Why a keeper no longer waits to count a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::edge) enum Grounds {
    /// It shows all that the batch's writes follow.
    Reached,
    /// A mate has counted it, and this edge has that mate's ties. Those may be from another commit of the stamp.
    CountedByMate,
    /// No edge has what they follow.
    Lost,
}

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

    /// Commits the edits of a batch that is about to be counted.
    pub fn commit_enclosed(
        &mut self,
        Enclosure { edits, permits }: Enclosure,
        grounds: Grounds,
        tree: &Tree,
        io: &mut Io,
    ) -> Result<(), WireError> {
        for EnclosedEdit { bytes, dots, rests_on, .. } in edits {
            io.note("edits_enclosed_in_batches");
            if rests_on.intersects(&dots) && !self.seen().covers(&dots) {
                let levels = permits.iter().find(|it| it.dots == dots).map(|it| &it.levels);
                self.note_after_counts(&dots, levels, tree, io.disk);
            }
            let rests_on = match grounds {
                Grounds::Reached => rests_on.difference(&dots),
                Grounds::CountedByMate => rests_on,
                Grounds::Lost => DotSet::new(),
            };
            self.commit_passed_on(bytes, &rests_on, io)?;
            // It is on the disk that the batch came from, so devices are sent it with the adds.
            self.confirm(&dots, io.disk);
        }
        Ok(())
    }
}
