//! The totals with which a keeper answers a carrier whose client waits.
//!
//! A server's add shows at once at each edge that they pass. Those for a device's long batch take
//! [a cheaper way](crate::edge::tree).

use crate::{
    EdgeId, Updates,
    batch::{Batch, BatchId},
    edge::{
        Io,
        ledger::Ledgers,
        tree::{Entries, Node, Tree},
    },
};

impl Ledgers {
    /// The totals of the cells of a batch that it has counted, at the node through which `carrier` sees its ledger.
    pub(super) fn totals_reflecting(
        &mut self,
        (batch, updates): (&Batch, &Updates),
        carrier: EdgeId,
        tree: &mut Tree,
    ) -> Entries {
        let values = self.unshown_totals((batch, updates), carrier, tree).unwrap_or_else(|| {
            let slots = self.reflect(batch.id, updates, tree);
            tree.totals_for(carrier, batch.id.ledger, &slots)
        });
        Entries::listed(updates.cells(), &values)
    }

    /// Those totals, without raising this edge's own tree. `None` unless it is a long batch of a device's adds.
    fn unshown_totals(
        &mut self,
        (&Batch { id, ref edits, .. }, updates): (&Batch, &Updates),
        carrier: EdgeId,
        tree: &mut Tree,
    ) -> Option<Vec<u64>> {
        let is_plain =
            id.digest.is_some() && edits.is_empty() && !tree.cells.has_levels(updates.cells());
        // A writer's lone batches must be shown before they may be in a total.
        let has_lone =
            self.pending.of_writer(id.ledger, id.writer).any(|(it, _)| self.withholds(it));
        let is_long = updates.cells().len() > self.tuning.prompt_cells;
        let book = self.books.get_mut(&id.ledger);
        let book = book.filter(|it| is_plain && is_long && !has_lone && !it.is_muted())?;
        let slots = tree.cells.slots(updates.cells())?;
        book.applied_totals.settle();
        let totals = slots.iter().map(|&slot| book.shown_sum(slot)).collect();
        tree.totals_if_counted((id.ledger, tree.shape.nearest(carrier, id.ledger)), &slots, totals)
    }

    /// Takes a keeper's totals for a batch, from that keeper or from the batch's carrier.
    pub fn hear_totals_of(
        &self,
        id: BatchId,
        heard: (Node, Entries),
        tree: &mut Tree,
        io: &mut Io,
    ) {
        match id.digest {
            Some(_) => tree.keep(heard, self.tuning.prompt_cells, io.disk),
            None => tree.hear(&[heard], io.disk),
        }
    }
}
