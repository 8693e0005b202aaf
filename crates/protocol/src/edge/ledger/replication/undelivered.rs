//! The carried batches that no total counts yet, and since when this edge could have delivered them.
//!
//! They are in no keeper's evidence, so their carrier's own watermark waits for them. A batch that is
//! delivered late still has the whole tree to climb, so the watermark stays put for as long as that may take.
//!
//! Invariant: only the silence of its keepers excuses a batch, and not even that if a safe edit waits for its adds.
//! Cost: a pass over these batches in each turn, or in each round if they are many.

use std::collections::BTreeMap;

use crate::{
    EdgeId, Millis,
    batch::BatchId,
    edge::{
        Io,
        ledger::Ledgers,
        links::Links,
        tuning::{AGE_MAX_MS, REQUEST_MS, ROUND_MS},
    },
};

/// Up to so many are looked at in each turn.
const FEW: usize = 64;

#[derive(Default)]
pub(in crate::edge::ledger) struct Undelivered {
    batches: BTreeMap<BatchId, Carried>,
    /// As of the last review.
    since: Option<Millis>,
    /// Since when some have been owed that were late, and until when their totals may be on the way.
    late: Option<(Millis, Millis)>,
}

struct Carried {
    came_at: Millis,
    /// Whether one of its writes has both an edit and an add to a counter. `None` until that has been looked at.
    ties_a_count: Option<bool>,
}

impl Undelivered {
    pub fn insert(&mut self, id: BatchId, now: Millis) {
        self.batches.entry(id).or_insert(Carried { came_at: now, ties_a_count: None });
    }

    pub fn remove(&mut self, id: BatchId) {
        self.batches.remove(&id);
    }
}

impl Ledgers {
    /// Other edges may lack a batch that this one has carried since then, whatever its keepers report.
    pub fn carried_since(&self) -> Option<Millis> {
        let Undelivered { since, late, .. } = self.undelivered;
        since.into_iter().chain(late.map(|it| it.0)).min()
    }

    /// Must come in each turn, before any hello or report.
    pub fn review_undelivered(&mut self, is_new_round: bool, links: &Links, now: Millis) {
        if !is_new_round && self.undelivered.batches.len() > FEW {
            return;
        }
        let Self { undelivered, pending, books, .. } = self;
        let is_carried = |id: BatchId| pending.get(id).is_some() && !books.contains_key(&id.ledger);
        undelivered.batches.retain(|&id, _| is_carried(id));
        let owed = self.undelivered.batches.iter().filter(|(id, _)| self.can_count(id.ledger));
        let since = owed.filter_map(|(&id, &Carried { came_at, ties_a_count })| {
            if ties_a_count == Some(true) {
                return Some(came_at);
            }
            let answering = self.lacking(id, links).filter_map(|it| links.answering_since(it, now));
            Some(answering.min()?.max(came_at))
        });
        self.undelivered.since = since.min();
        let Undelivered { since, late, .. } = &mut self.undelivered;
        late.take_if(|&mut (_, until)| until <= now);
        // Until then its client waits for a keeper's answer.
        if let Some(since) = since.filter(|&it| it + REQUEST_MS <= now) {
            *late = Some((late.map_or(since, |it| it.0.min(since)), now + AGE_MAX_MS));
        }
    }

    /// Asks once of each such batch that is safe and encloses an edit, whether it `ties_a_count`. No device is sent that
    /// write whole until a keeper has counted it.
    pub fn find_tied_counts(&mut self, mut ties_a_count: impl FnMut(BatchId) -> bool) {
        for (&id, carried) in &mut self.undelivered.batches {
            let has_edits = self.pending.get(id).is_some_and(|held| held.has_edits);
            if carried.ties_a_count.is_none() && has_edits && !self.pending.is_lone(id) {
                carried.ties_a_count = Some(ties_a_count(id));
            }
        }
    }

    /// The keepers that have not confirmed a carried batch.
    fn lacking(&self, id: BatchId, links: &Links) -> impl Iterator<Item = EdgeId> {
        let keepers = self.layout.keepers(id.ledger).iter().copied();
        keepers.filter(move |&keeper| links.confirmations.holders(id).all(|it| it != keeper))
    }

    /// Notes a batch that is carried from now on, unless a keeper has it.
    pub(in crate::edge::ledger) fn note_carried(&mut self, id: BatchId, io: &Io) {
        if !io.links.confirmations.holders(id).any(|it| self.is_keeper(it, id.ledger)) {
            self.undelivered.insert(id, io.now);
        }
    }

    /// Whether this keeper cannot pass a batch on to any mate.
    pub(super) fn is_stranded(&self, id: BatchId, io: &Io) -> bool {
        let (mates, links) = (self.mates_for(id), &io.links);
        !mates.is_empty()
            && self.holds(id)
            && !mates.iter().any(|&mate| links.has_just_acknowledged(mate, io.now))
            && !links.confirmations.holders(id).any(|it| mates.contains(&it))
    }

    /// A batch is [stranded](Self::is_stranded) at a keeper, so this carrier owes it to the others too.
    /// Names the one to try now. Those that have been silent are tried only with a probe.
    pub(super) fn way_around(&mut self, id: BatchId, io: &Io) -> Option<EdgeId> {
        let held = self.pending.get_mut(id)?;
        let is_probe = std::mem::take(&mut held.is_probe);
        self.undelivered.insert(id, io.now);
        let lacking = Vec::from_iter(self.lacking(id, io.links));
        let in_turn = lacking.iter().cycle().nth((io.now / ROUND_MS % 2) as usize);
        let likely = lacking.iter().find(|&&it| !io.links.is_suspect(it, io.now));
        likely.or(in_turn.filter(|_| is_probe)).copied()
    }
}
