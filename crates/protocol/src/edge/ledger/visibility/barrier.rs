//! The barrier that totals pass before they leave an edge.
//!
//! Totals merge by max. One that outlived the writes under it would stand above their ledger for good,
//! and hide as many later ones. So a batch that the tree may count is *exposed* until it is on three
//! disks, and a message with totals waits for every batch that was exposed when it was made. The third
//! disk is nearly always a keeper's. While one is away, any edge [stands in](super::third_disks) (hinted handoff).
//!
//! Where there is no third, as on a side of two, it is enough that the receiver has the batch. The
//! message names the batch's ledger, and the receiver then takes what it carries for that as exposed too.
//! A receiver that is itself the third disk exposes nothing, or batches would spread from carrier to carrier.
//!
//! Invariant: a write under a total is on three disks, or on the disk of every edge that has the total.
//! If fewer than three keepers fold an exposed batch, totals wait for a [copy of the book](crate::edge::ledger::recovery::third_copy) instead.
//!
//! Cost: a keeper that is sent a batch tells the other mate so. Totals wait for the slower mate.

use std::collections::BTreeMap;

use driftwood_flow::Combine;

use super::third_disks::{Quest, Search, is_answering};
use crate::{
    EdgeId, Layout, LedgerId, Millis, Storage, WireError,
    batch::{Batch, BatchId},
    edge::{
        Io,
        edits::{Missing, Page, remake_batch},
        ledger::{
            Book, Ledgers, Offered, Slice,
            book::pending_log::{Held, PendingLog},
        },
        links::{Clearance, Links, Written},
        message::{Message, Resting},
        tree::{ClosedSlots, Node, Slot, Tree, Vector},
        tuning::DETOUR_MS,
    },
    storage::Space,
};

/// How many other edges must have a batch.
pub(super) const COPIES: usize = 2;
/// So many exposed batches cost little to read again.
const FEW_BATCHES: usize = 64;

#[derive(Default)]
pub(in crate::edge::ledger) struct Barrier {
    /// By their places, which count up in the order in which they were exposed.
    pub(super) exposed: BTreeMap<u64, Exposed>,
    pub(super) places: BTreeMap<BatchId, u64>,
    next_place: u64,
    /// For each receiver: its present run has every exposed batch before this place.
    receivers: BTreeMap<EdgeId, u64>,
    /// The carried batches that came since all were last exposed. `None` if that must be looked up.
    carried_since: Option<Vec<BatchId>>,
    /// Whether the tree may count exposed batches that are only carried. Otherwise those are only overlaid.
    is_marked: bool,
    /// No exposed batch from this place on encloses edits.
    edits_end: u64,
    sums: Sums,
    pub(super) search: Search,
}

pub(super) struct Exposed {
    pub id: BatchId,
    pub quest: Quest,
}

/// At least what the exposed batches add to each ledger. It is only worked out when it is asked for.
#[derive(Default)]
struct Sums {
    by_ledger: BTreeMap<LedgerId, Vector<u64>>,
    /// It has the batches before this place.
    up_to: u64,
    /// How many of those are no longer exposed.
    stale: usize,
}

fn mark_key() -> Vec<u8> {
    Space::Edge.key(&[b"carries exposed"])
}

/// What a bare book has against a message with totals, if anything.
fn objection(book: &Book, to: EdgeId, message: &Message, is_serving: bool) -> Option<Clearance> {
    match message {
        // A keeper needs these before it can have the book.
        Message::Edits { .. } | Message::Page { .. } => None,
        Message::Answer(answer) if answer.next_carried.is_some() => None,
        _ if !book.mates.contains(&to) => Some(Clearance::Held),
        // A partner that is catching up may have lost the book. It then asks for that in each question.
        Message::Answer(_) if !book.behind().contains(&to) => None,
        _ if !book.behind().contains(&to) && (is_serving || book.behind().is_empty()) => None,
        Message::Answer(answer) => {
            answer.ledgers.iter().all(|it| it.ledger != book.id).then_some(Clearance::Dropped)
        }
        _ => Some(Clearance::Held),
    }
}

/// An edit must not outlive the adds of its write. Those that only a `bare` book has go with it, as batches.
fn enclose_bare_adds(clearance: Clearance, message: &Message, bare: &[(u64, &Book)]) -> Clearance {
    let edits = match message {
        _ if bare.is_empty() || matches!(clearance, Clearance::Held | Clearance::Dropped) => {
            return clearance;
        }
        Message::Edits { edits, .. } | Message::Page { page: Page::Logged(edits), .. } => edits,
        Message::Answer(answer) => match &answer.edits {
            Missing::Logged(edits) | Missing::State { unsettled: edits, .. } => edits,
        },
        _ => return clearance,
    };
    let is_bare = |batch: &Batch| {
        let BatchId { ledger, writer, .. } = batch.id;
        bare.iter().any(|(_, it)| it.id == ledger && it.has_folded(writer, batch.id.run()))
    };
    let batches = edits.iter().filter_map(|edit| remake_batch(edit).ok()?).filter(is_bare);
    match (Vec::from_iter(batches), clearance) {
        (batches, Clearance::RestingOnReceiver { mut enclosed, ledgers }) => {
            enclosed.extend(batches);
            Clearance::RestingOnReceiver { enclosed, ledgers }
        }
        (batches, clearance) if batches.is_empty() => clearance,
        (enclosed, _) => Clearance::RestingOnReceiver { enclosed, ledgers: Vec::new() },
    }
}

impl Barrier {
    pub fn is_exposed(&self, id: BatchId) -> bool {
        self.places.contains_key(&id)
    }

    pub fn forget(&mut self, closed: &ClosedSlots) {
        self.sums.by_ledger.values_mut().for_each(|sums| closed.clear(sums));
    }
}

/// The ledgers that have exposed batches.
fn ledgers_among(places: &BTreeMap<BatchId, u64>) -> impl Iterator<Item = LedgerId> {
    let from = |ledger| Some(places.range(BatchId::first_of(ledger)..).next()?.0.ledger);
    std::iter::successors(from(LedgerId(0)), move |it| from(LedgerId(it.0.checked_add(1)?)))
}

/// The other edges that have a batch, but for those that are about to take their disks away.
pub(super) fn copies_of(
    id: BatchId,
    layout: &Layout,
    links: &Links,
) -> impl Iterator<Item = EdgeId> {
    links.confirmations.holders(id).filter(|&it| !links.may_be_dead(it) && !layout.is_retired(it))
}

fn has_copy_beside(edge: EdgeId, id: BatchId, me: EdgeId, layout: &Layout, links: &Links) -> bool {
    !layout.is_retired(me) && copies_of(id, layout, links).any(|it| it != edge)
}

impl Ledgers {
    /// After a start, nothing is known of other disks.
    pub(in crate::edge::ledger) fn open_barrier(&mut self, io: &mut Io) {
        self.barrier.is_marked = io.disk.get(&mark_key()).is_some();
        self.barrier.search.start = (io.now, self.pending.arrivals);
        for id in Vec::from_iter(self.pending.ids()) {
            if self.barrier.is_marked || self.shows(id) || self.has_edits(id) {
                self.expose(id, io.now + DETOUR_MS, io);
            }
        }
    }

    /// Takes note of a batch that is new here. It came `from` another edge's disk, or from a client.
    pub(in crate::edge::ledger) fn admit_to_barrier(
        &mut self,
        id: BatchId,
        from: Option<EdgeId>,
        io: &mut Io,
    ) {
        if let Some(from) = from {
            io.links.confirmations.note(from, Written::Batch(id));
        }
        match self.books.get(&id.ledger) {
            // A mate that sent it looks for a stand-in itself, and says when it has found one.
            Some(book) if from.is_some_and(|it| book.mates.contains(&it)) => {
                self.expose(id, io.now + DETOUR_MS, io)
            }
            Some(_) => self.expose(id, io.now, io),
            // Its edits wait here too. A keeper will probably have it before a stand-in is tried.
            None if self.has_edits(id) => self.expose(id, io.now + DETOUR_MS, io),
            None => self.barrier.carried_since.iter_mut().for_each(|it| it.push(id)),
        }
    }

    /// Has totals wait for a batch, unless it has its copies. No stand-in is tried before `try_at`.
    pub(in crate::edge::ledger) fn expose(&mut self, id: BatchId, try_at: Millis, io: &Io) {
        if !self.is_durable(id, io.links) && !self.barrier.places.contains_key(&id) {
            let Barrier { exposed, places, next_place, search, .. } = &mut self.barrier;
            exposed
                .insert(*next_place, Exposed { id, quest: search.begin(*next_place, try_at, io) });
            places.insert(id, *next_place);
            *next_place += 1;
            if self.has_edits(id) {
                self.barrier.edits_end = self.barrier.next_place;
            }
        }
    }

    fn has_edits(&self, id: BatchId) -> bool {
        self.pending.get(id).is_some_and(|held| held.has_edits)
    }

    /// Sends a message with edits. It passes the barrier as totals do, if one of them may belong to an
    /// exposed batch or to a bare book.
    pub fn send_edits(&self, to: EdgeId, message: Message, io: &mut Io) {
        let is_exposed = self.barrier.exposed.range(..self.barrier.edits_end).next().is_some();
        match is_exposed || self.books.values().any(|it| it.bare_from().is_some()) {
            true => io.links.send_totals(to, message),
            false => io.send(to, message),
        }
    }

    /// Totals have come that rest on this disk, once it has the enclosed batches. They do not say
    /// which others they count, so all that are carried for their ledgers are exposed.
    pub fn bear_totals(
        &mut self,
        from: EdgeId,
        Resting { enclosed, names_ledgers, ledgers, .. }: &Resting,
        tree: &mut Tree,
        io: &mut Io,
    ) -> Result<(), WireError> {
        io.note("totals_resting_here");
        for batch in enclosed {
            self.take(batch, &batch.updates()?, Some(from), tree, io);
        }
        if *names_ledgers && ledgers.is_empty() {
            return Ok(());
        }
        self.mark_carried(true, io.disk);
        let (carried, mut unexposed) = (self.barrier.carried_since.take(), Vec::new());
        let all = || self.pending.ids().filter(|id| !self.keeps(id.ledger)).collect();
        for id in carried.unwrap_or_else(all) {
            if !names_ledgers || ledgers.contains(&id.ledger) {
                self.expose(id, io.now, io);
            } else if self.holds(id) {
                unexposed.push(id);
            }
        }
        self.barrier.carried_since = Some(unexposed);
        Ok(())
    }

    /// Has each batch of this edge's ledgers copied again, unless it still has its copies.
    pub(in crate::edge::ledger) fn expose_kept(&mut self, io: &Io) {
        self.barrier.sums = Sums::default();
        for id in Vec::from_iter(self.books.keys().flat_map(|&it| self.pending.of_ledger(it))) {
            self.expose(id, io.now + DETOUR_MS, io);
        }
    }

    /// A peer has started again, perhaps without the batches that it `held`.
    pub fn forget_holder(&mut self, peer: EdgeId, held: Vec<BatchId>, io: &Io) {
        self.barrier.receivers.remove(&peer);
        self.barrier.sums = Sums::default();
        for id in held {
            self.ask_again_if_undelivered(id, peer, io);
            if self.shows(id) || self.has_edits(id) {
                self.expose(id, io.now + DETOUR_MS, io);
            }
        }
    }

    /// `peer` has said that a batch is on its disk.
    pub(in crate::edge::ledger) fn note_holder(&mut self, peer: EdgeId, id: BatchId, io: &mut Io) {
        if self.is_keeper(peer, id.ledger) {
            self.undelivered.note_delivery(id, peer, io.links);
        }
        io.links.confirmations.note(peer, Written::Batch(id));
        let Some(place) = self.barrier.places.get(&id).filter(|_| self.is_durable(id, io.links))
        else {
            return;
        };
        let has_tried_stand_in = self.barrier.exposed[place].quest.has_tried_stand_in();
        // The mates hear each other, but not a stand-in.
        match has_tried_stand_in || self.mates_for(id).iter().any(|&it| !is_answering(it, io)) {
            true => self.announce_durable(id, io),
            false => self.note_durable(id),
        }
    }

    /// The batch is folded, or on three disks.
    pub fn note_durable(&mut self, id: BatchId) {
        if let Some(place) = self.barrier.places.remove(&id) {
            self.barrier.exposed.remove(&place);
            self.barrier.search.end(place);
            self.barrier.sums.stale += usize::from(place < self.barrier.sums.up_to);
        }
    }

    /// Has what waits for any of `parts` wait for the batch that is about to [replace](crate::edge::ledger::replication::merging) them.
    pub(in crate::edge::ledger) fn expose_merged(
        &mut self,
        parts: &[BatchId],
        id: BatchId,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        if self.barrier.sums.up_to > 0 {
            // The merged batch takes a place that may be summed already, so all its parts must be.
            self.sum_exposed(tree, io.disk);
        }
        let Barrier { exposed, places, carried_since, .. } = &mut self.barrier;
        let parts = parts.iter().filter_map(|part| exposed.remove_entry(&places.remove(part)?));
        if let Some((place, first)) = parts.min_by_key(|(place, _)| *place) {
            exposed.insert(place, Exposed { id, ..first });
            places.insert(id, place);
        }
        carried_since.take_if(|_| !self.books.contains_key(&id.ledger));
    }

    /// A batch has left the pending log. What waited for it waits for a copy of the book, if that is short.
    pub(in crate::edge::ledger) fn note_folded(&mut self, id: BatchId, io: &Io) {
        let short = self.books.get_mut(&id.ledger).filter(|it| it.is_short());
        match (short, self.barrier.places.get(&id)) {
            (Some(book), Some(place)) => {
                book.third_copy.note_bare(Some(place + 1));
                self.note_durable(id);
            }
            _ => self.announce_durable(id, io),
        }
    }

    /// As [`Self::note_durable`], for a reason that the mates would be slow to learn.
    fn announce_durable(&mut self, id: BatchId, io: &Io) {
        if self.barrier.places.contains_key(&id) {
            self.note_durable(id);
            let mates = self.mates_for(id).to_vec();
            for mate in io.links.confirmations.holders(id).filter(|it| mates.contains(it)) {
                self.offers.entry(mate).or_default().push(Offered::Durable(id));
            }
        }
    }

    /// The other keepers of a batch's ledger, if this edge is one.
    pub(in crate::edge::ledger) fn mates_for(&self, id: BatchId) -> &[EdgeId] {
        self.books.get(&id.ledger).map_or(&[], |book| &book.mates)
    }

    pub(super) fn is_durable(&self, id: BatchId, links: &Links) -> bool {
        !self.holds(id) || copies_of(id, &self.layout, links).count() >= COPIES
    }

    /// Whether a batch would be on three disks if `edge` had it too.
    pub fn has_copy_beside(&self, edge: EdgeId, id: BatchId, links: &Links) -> bool {
        has_copy_beside(edge, id, self.me, &self.layout, links)
    }

    /// Whether what was heard of another ledger may count an exposed batch.
    pub fn has_heard_exposed(&self, ledger: LedgerId) -> bool {
        self.keeps(ledger) || self.barrier.is_marked
    }

    /// Stores whether the tree may count an exposed batch that is only carried.
    pub(in crate::edge::ledger) fn mark_carried(
        &mut self,
        is_marked: bool,
        disk: &mut dyn Storage,
    ) {
        if std::mem::replace(&mut self.barrier.is_marked, is_marked) != is_marked {
            (self.barrier.carried_since, self.barrier.sums) = Default::default();
            match is_marked {
                true => disk.put(&mark_key(), &[]),
                false => disk.delete(&mark_key()),
            }
        }
    }

    /// Sends the totals that may go. It must end each turn, so that they wait for all that it has counted.
    pub fn release_totals(&mut self, io: &mut Io) {
        if self.barrier.is_marked && ledgers_among(&self.barrier.places).all(|it| self.keeps(it)) {
            self.mark_carried(false, io.disk);
        }
        let bare = self.books.values().filter_map(|book| Some((book.bare_from()?, book)));
        let bare = Vec::from_iter(bare.filter(|(_, book)| !self.cannot_copy(book, io)));
        let Barrier { exposed, places, receivers, next_place, .. } = &mut self.barrier;
        let (now, piece_bytes) = (io.now, self.tuning.piece_bytes);
        let barrier = *next_place;
        let mut clear = |links: &Links, to, message: &Message, place: u64, waited_ms: Millis| {
            let counted = bare.iter().filter(|(from, _)| *from <= place);
            let is_serving = links.is_serving(to, now);
            let objections =
                counted.clone().filter_map(|(_, book)| objection(book, to, message, is_serving));
            if let Some(worst) = objections.max_by_key(|it| matches!(it, Clearance::Dropped)) {
                return worst;
            }
            if exposed.range(..place).next().is_none() {
                // A partner's successor must not take totals that rest on the partner's disk.
                return match counted.into_iter().any(|(_, book)| !book.behind().is_empty()) {
                    true => Clearance::RestingOnReceiver { enclosed: vec![], ledgers: vec![] },
                    false => Clearance::Free,
                };
            }
            let is_lacked = |id| !links.confirmations.holders(id).any(|it| it == to);
            let first_lacked = receivers.entry(to).or_default();
            let lacked = exposed.range(*first_lacked..).find(|(_, it)| is_lacked(it.id));
            *first_lacked = lacked.map_or(*next_place, |(&place, _)| place);
            // Totals that rest on the receiver hold up its own, so a third disk is given its chance.
            let is_overdue = waited_ms >= links.detour_ms();
            let has_no_third = is_overdue || links.alive(now).all(|it| it == to);
            if !has_no_third || links.may_be_dead(to) {
                return Clearance::Held;
            }
            // A slow receiver takes long to confirm what it is sent. A few batches go with the totals.
            let (mut enclosed, mut room_bytes) =
                (Vec::new(), if is_overdue { piece_bytes } else { 0 });
            let before = exposed.range((*first_lacked).min(place)..place).map(|(_, it)| it.id);
            for id in before.filter(|&id| is_lacked(id)) {
                match self.pending.get(id).map(Held::body_bytes) {
                    Some(bytes) if bytes + size_of::<Batch>() <= room_bytes => {
                        room_bytes -= bytes + size_of::<Batch>();
                        enclosed.push(id);
                    }
                    Some(_) => return Clearance::Held,
                    None => {}
                }
            }
            let is_short = |id| !has_copy_beside(to, id, self.me, &self.layout, links);
            let ledgers = ledgers_among(places).filter(|&ledger| {
                let from_first = places.range(BatchId::first_of(ledger)..);
                let mut own = from_first.take_while(|(id, _)| id.ledger == ledger);
                own.any(|(&id, &at)| at < place && is_short(id))
            });
            let enclosed =
                enclosed.into_iter().filter_map(|id| PendingLog::load(id, io.disk)).collect();
            Clearance::RestingOnReceiver { enclosed, ledgers: ledgers.collect() }
        };
        io.links.release(barrier, now, |links, to, message, place, waited_ms| {
            if let Message::Have(_, holdings) = message {
                holdings.iter_mut().for_each(|it| it.note_copies(&self.layout, links));
            }
            enclose_bare_adds(clear(links, to, message, place, waited_ms), message, &bare)
        });
    }

    /// The totals of `slots` at a node that this edge holds, as far as their writes are on three disks.
    pub fn durable_totals(
        &mut self,
        node: Node,
        slots: &[Slot],
        tree: &mut Tree,
        io: &mut Io,
    ) -> Vec<u64> {
        self.sum_exposed(tree, io.disk);
        let is_exposed = |slot| self.barrier.sums.by_ledger.values().any(|it| it.get(slot) > 0);
        if slots.iter().any(|&slot| is_exposed(slot)) {
            self.show_all(tree);
        }
        let is_lacked = |book: &Book| {
            !book.behind().is_empty() || self.layout.edges().any(|it| !self.is_keeper(it, book.id))
        };
        let bare = self.books.values().filter(|it| it.bare_from().is_some() && is_lacked(it));
        let bare = Vec::from_iter(bare.filter(|it| !self.cannot_copy(it, io)).map(|it| it.id));
        slots.iter().map(|&slot| self.durable_total(node, slot, &bare, tree)).collect()
    }

    fn durable_total(&self, node: Node, slot: Slot, bare: &[LedgerId], tree: &Tree) -> u64 {
        let is_under = |ledger| tree.shape.above(ledger).any(|it| it == node);
        let sums = self.barrier.sums.by_ledger.iter();
        let mut exposed = sums.filter(|(ledger, it)| it.get(slot) > 0 && is_under(**ledger));
        let combine = tree.cells.combine(slot);
        let of_children = || {
            let children = tree.shape.children(node).filter(|&it| tree.shape.holds(self.me, it));
            children.fold(0, |sum, it| combine.apply(sum, self.durable_total(it, slot, bare, tree)))
        };
        if let Some(ledger) = bare.iter().find(|&&it| is_under(it)) {
            return of_children().max(self.books[ledger].third_copy.durable_totals.get(slot));
        }
        let Some((&ledger, added)) = exposed.next() else { return tree.total_of(node, slot) };
        match self.books.get(&ledger).filter(|_| node == ledger.into()) {
            Some(book) if combine == Combine::Sum && book.is_publishing() && !book.is_muted() => {
                book.shown_sum(slot).saturating_sub(added.get(slot))
            }
            // Nothing says what a maximum was before, or which batches another edge's total counts.
            _ => of_children(),
        }
    }

    fn sum_exposed(&mut self, tree: &mut Tree, disk: &mut dyn Storage) {
        let Barrier { exposed, next_place, sums, is_marked, .. } = &mut self.barrier;
        // Beginning again reads every exposed batch, so a long backlog does it only now and then.
        if sums.stale > 0 && exposed.len() <= FEW_BATCHES.max(2 * sums.stale) {
            *sums = Sums::default();
        }
        for (_, &Exposed { id, .. }) in exposed.range(sums.up_to..) {
            let book = self.books.get(&id.ledger);
            let counted =
                self.pending.get(id).filter(|_| book.is_some()).map(|it| it.counted.clone());
            let runs = counted.unwrap_or_else(|| id.run().into());
            let seal = book.and_then(|it| it.seal.as_deref());
            if (book.is_some() || *is_marked)
                && !runs.is_empty()
                && let Some(slice) = Slice::load(id, &runs, seal, &mut tree.cells, disk)
            {
                slice.add_to(sums.by_ledger.entry(id.ledger).or_default());
            }
        }
        sums.up_to = *next_place;
    }
}
