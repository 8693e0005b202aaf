//! Getting a second copy of a batch onto another disk, when its keepers do not give it one.
//!
//! A *lone* batch has never had a second copy. One that has had one may have lost it, if the edge
//! that confirmed it has started again since. And a client is told "safe" only of a copy that this
//! edge [would recover](crate::edge::Parts::would_recover).

use std::collections::BTreeSet;

use crate::{
    EdgeId, Millis,
    batch::BatchId,
    cell::mix,
    edge::{
        Io,
        ledger::{Ledgers, Offered, PendingLog},
        links::Written,
        tuning::RETRY_MS,
    },
};

/// How many of the oldest lone batches go to stand-ins in one round, and as many of the newest, and
/// of those that are copied again.
const STAND_IN_BATCHES: usize = 64;

/// A batch whose second copy may be gone.
pub(in crate::edge::ledger) struct Recopy {
    id: BatchId,
    try_at: Millis,
    tries: usize,
}

/// Some batches that are short of a copy.
pub(in crate::edge) struct Uncopied {
    /// How many batches came before the oldest.
    pub first_arrival: u64,
    /// The edges that have any of them.
    pub holders: BTreeSet<EdgeId>,
}

impl Ledgers {
    /// Has these batches copied again, unless some edge soon confirms them.
    pub fn recopy(&mut self, ids: Vec<BatchId>, now: Millis) {
        let copied = ids.into_iter().filter(|&id| !self.pending.is_lone(id));
        self.recopies.extend(copied.map(|id| Recopy { id, try_at: now + RETRY_MS, tries: 0 }));
    }

    /// For a client that waits: asks the mates about a batch that has had a second copy. If it has
    /// asked `tries` times before, it also sends the batch to an edge whose copy `counts`.
    pub fn seek_confirmation(
        &mut self,
        id: BatchId,
        tries: usize,
        counts: impl Fn(EdgeId) -> bool,
        io: &mut Io,
    ) {
        let mates = self.mates_for(id).to_vec();
        for &mate in &mates {
            self.offers.entry(mate).or_default().push(Offered::Id(id));
        }
        if tries > 0 && self.holds(id) {
            let edges = io.links.alive(io.now).filter(|it| counts(*it) && !mates.contains(it));
            self.offer_stand_in(id, tries - 1, edges.collect(), io);
        }
    }

    /// How many batches have come in this run.
    pub fn arrivals(&self) -> u64 {
        self.pending.arrivals
    }

    /// The batches of its own ledgers that a client may have been told are safe, and that have no copy that `counts`.
    pub fn uncopied_to(&self, counts: impl Fn(EdgeId) -> bool, io: &Io) -> Uncopied {
        let has_copy = |id, counts: &dyn Fn(EdgeId) -> bool| {
            io.links.confirmations.any(Written::Batch(id), counts)
        };
        let kept = self.books.keys().flat_map(|&ledger| self.pending.of_ledger(ledger));
        let confirmed = kept.filter(|&id| has_copy(id, &|_| true));
        // Others have had their confirmations forgotten, when this edge or a peer started again.
        let forgotten = self.recopies.iter().map(|it| it.id);
        let forgotten = forgotten.filter(|&id| self.keeps(id.ledger) && self.holds(id));
        let ids = Vec::from_iter(confirmed.chain(forgotten).filter(|&id| !has_copy(id, &counts)));
        let arrivals = ids.iter().filter_map(|&id| Some(self.pending.get(id)?.arrival));
        let holders = ids.iter().flat_map(|&id| io.links.confirmations.holders(id)).collect();
        Uncopied { first_arrival: arrivals.min().unwrap_or(u64::MAX), holders }
    }

    pub fn is_lone(&self, id: BatchId) -> bool {
        self.pending.is_lone(id)
    }

    /// Gets a second copy onto any edge at all, when no keeper is taking a ledger's batches.
    pub(super) fn find_stand_ins(&mut self, io: &mut Io) {
        for (id, tries) in self.pending.pressing(STAND_IN_BATCHES, io.now) {
            if self.offer_outsider(id, tries, io) {
                self.pending.note_stand_in_tried(id, io.now + io.links.detour_ms());
            }
        }
        let mut turns = 0;
        while let Some(Recopy { id, tries, .. }) =
            self.recopies.pop_front_if(|it| it.try_at <= io.now && turns < STAND_IN_BATCHES)
        {
            if self.holds(id) && !io.links.confirmations.any(Written::Batch(id), |_| true) {
                turns += 1;
                let tries = tries + usize::from(self.offer_outsider(id, tries, io));
                self.recopies.push_back(Recopy { id, try_at: io.now + RETRY_MS, tries });
            }
        }
    }

    fn offer_outsider(&mut self, id: BatchId, tries: usize, io: &mut Io) -> bool {
        if self.is_served(id.ledger, io.now) {
            return false;
        }
        let edges = io.links.alive(io.now).filter(|&it| !self.is_keeper(it, id.ledger));
        self.offer_stand_in(id, tries, edges.collect(), io).is_some()
    }

    /// Sends a batch to the next of `edges` that has room, and names it. An edge in
    /// another failure domain is preferred.
    pub(in crate::edge::ledger) fn offer_stand_in(
        &mut self,
        id: BatchId,
        tries: usize,
        edges: BTreeSet<EdgeId>,
        io: &mut Io,
    ) -> Option<EdgeId> {
        let mut edges = Vec::from_iter(edges);
        edges.retain(|&edge| !self.layout.is_retired(edge));
        edges.retain(|&edge| !io.links.is_clogged(edge, io.now));
        if edges.iter().any(|&edge| !self.layout.share_domain(self.me, edge)) {
            edges.retain(|&edge| !self.layout.share_domain(self.me, edge));
        }
        if edges.is_empty() {
            return None;
        }
        let batch = PendingLog::load(id, io.disk)?;
        io.note("batches_sent_to_stand_in");
        // All edges rank them alike, so a ledger's batches meet at one.
        let rank = |it: EdgeId| mix(id.ledger.0.into(), it.0.into());
        edges.sort_by_cached_key(|&it| (io.links.reluctance(it, io.now), rank(it)));
        let offer = Offered::Batch(batch);
        let stand_in = edges[tries % edges.len()];
        self.offers.entry(stand_in).or_default().push(offer);
        Some(stand_in)
    }
}
