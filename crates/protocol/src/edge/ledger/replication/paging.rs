//! The unfolded batches that an edge which is [catching up](crate::edge::catch_up) fetches from each peer.
//!
//! After a power cut most are on its own disk, and after one peer's answer it has most of the next one's.
//! So a question names batches that the asker holds, and counts the rest. Among those that it only
//! counts, a page brings no more bytes than it would take to name them in another question.
//!
//! Cost: about 22 bytes for each batch named, and a round trip for each page.

use crate::{
    EdgeId,
    batch::{Batch, BatchId},
    edge::{
        Io,
        ledger::{Ledgers, PendingLog},
        message::Topic,
    },
};

/// Batches that an edge names in one question, which makes about 100 KB.
const LISTED_MAX: usize = 4096;

impl Ledgers {
    /// Some of the batches of its own ledgers, from `first` on, and how many more it holds.
    ///
    /// A peer that has sent no page yet may hold none at all, and is told only what fits one piece.
    pub fn held_from(&self, first: BatchId, is_first_page: bool) -> (Vec<BatchId>, u32) {
        let listed = match is_first_page {
            true => LISTED_MAX.min(self.tuning.piece_bytes.div_ceil(size_of::<BatchId>())),
            false => LISTED_MAX,
        };
        let mut held = self.pending.starting_at(first).filter(|id| self.keeps(id.ledger));
        (held.by_ref().take(listed).collect(), held.take(LISTED_MAX).count() as u32)
    }

    /// A page of the batches that this edge holds for the ledgers of `keeper`, from `first` on, and
    /// where the next page begins. After a long split they may come to more than fits in memory.
    ///
    /// A mate sends its own too. Two mates may each have the only copy of a safe batch, and their
    /// totals would not add up.
    ///
    /// Batches that came after the keeper's present run began are left out, as they would be from an
    /// answer made at that moment. They reach it by the usual way, and pages could not outrun a storm.
    pub fn carried_for(
        &self,
        keeper: EdgeId,
        first: BatchId,
        (held, more_held): (&[BatchId], u32),
        io: &mut Io,
    ) -> (Vec<Batch>, Option<BatchId>) {
        let is_for_keeper = |id: &BatchId| self.is_keeper(keeper, id.ledger);
        let is_lacked = |id: &BatchId| held.binary_search(id).is_err();
        let is_older = |id: &BatchId| self.came_before_run_of(keeper, *id);
        let ids = self.pending.starting_at(first).filter(is_for_keeper).filter(is_older);
        let mut ids = ids.filter(is_lacked).peekable();
        let naming_bytes = (more_held as usize).saturating_mul(size_of::<BatchId>());
        let (mut page, mut bytes, mut perhaps_held_bytes) = (Vec::new(), 0, 0);
        while let Some(id) = ids.next_if(|_| bytes < 2 * self.tuning.page_bytes) {
            let batch = PendingLog::load(id, io.disk);
            let size = size_of::<Batch>() + batch.as_ref().map_or(0, Batch::bytes);
            if more_held > 0 && held.last().is_some_and(|&last| last < id) {
                perhaps_held_bytes += size;
                if perhaps_held_bytes > naming_bytes.max(self.tuning.piece_bytes) {
                    return (page, Some(id));
                }
            }
            bytes += size;
            page.extend(batch);
        }
        (page, ids.next())
    }

    fn came_before_run_of(&self, peer: EdgeId, id: BatchId) -> bool {
        let arrivals = self.arrivals_before_run.get(&peer).copied().unwrap_or(u64::MAX);
        self.pending.get(id).is_some_and(|it| it.arrival < arrivals)
    }

    /// Notes the batches in an answer to `peer`.
    pub fn note_page(&mut self, peer: EdgeId, page: &[Batch]) {
        match page.first().zip(page.last()) {
            Some((first, last)) => self.paged.insert(peer, first.id..=last.id),
            None => self.paged.remove(&peer),
        };
    }

    /// Whether a batch is in a long answer that is on its way to `peer`. To deliver it too would halve the speed of that link.
    pub(super) fn is_in_page_for(&self, peer: EdgeId, id: BatchId, io: &Io) -> bool {
        io.links.unsent_bytes(peer, Topic::Answer) > 0
            && self.paged.get(&peer).is_some_and(|page| page.contains(&id))
            && self.came_before_run_of(peer, id)
    }
}
