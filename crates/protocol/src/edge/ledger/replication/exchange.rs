//! The one conversation about batches: "I hold this. Do you?", and its answer.
//!
//! Mates, carriers and stand-ins all have it. Every answer is sent after a commit, so it speaks
//! for the disk.

use super::retry_queue::RetryKind;
use crate::{
    EdgeId, LedgerId, Millis, Run, Standing, Storage,
    batch::{Batch, BatchId},
    edge::{
        Io,
        ledger::{
            Book, Event, Ledgers, PendingLog, SETTLE_MS, loss::twins::Admissions,
            visibility::third_disks::is_answering,
        },
        links::Session,
        message::Message,
        tree::{Entries, Node, Shape, Tree},
        tuning::{DETOUR_MS, ROUND_MS},
    },
    ranges::Runs,
};

/// A message of offers is closed once it is this long.
const MESSAGE_BYTES: usize = 64 << 10;
/// How often the pause between questions about a batch doubles: to 4.8 s. A carrier pauses twice as long.
const WAITS_MAX: u8 = 5;
/// About what a keeper's answer for one batch takes on a link.
const ANSWER_BYTES: usize = 200;

#[derive(Debug)]
pub(in crate::edge) enum Offered {
    /// Only its name.
    Id(BatchId),
    Batch(Batch),
    /// From a mate, with the updates that it has [admitted](crate::edge::ledger::loss::twins).
    Admitted((Batch, Runs)),
    /// From a carrier whose client waits for totals that reflect the batch.
    Inquiry(Batch),
    /// From a mate that has just been sent the batch by another. It has no answer.
    Held(BatchId),
    /// From a mate: the batch has its third copy on a stand-in, or is folded without one. It has no answer.
    Durable(BatchId),
    /// From a keeper to a stand-in: no mate is known to have the batch, so it is owed to them. It has no answer.
    Sole(BatchId),
}

#[derive(Debug)]
pub(in crate::edge) struct Holding {
    pub(in crate::edge::ledger) id: BatchId,
    pub(in crate::edge::ledger) on_disk: bool,
    /// From a keeper.
    pub(in crate::edge::ledger) standing: Option<Standing>,
    /// What the asker may take to be folded, at the batch. A device may be told less.
    pub(in crate::edge::ledger) folded: Run,
    /// The [third copy](crate::edge::ledger::recovery::third_copy) has the batch. A carrier is told this in place of `folded`.
    pub(in crate::edge::ledger) is_copied: bool,
    /// The asker may fold on the strength of this answer.
    pub(in crate::edge::ledger) is_evidence: bool,
    pub(in crate::edge::ledger) admissions: Admissions,
    pub(in crate::edge::ledger) is_destroyed: bool,
    /// From a keeper whose book is still empty. It holds batches, but no total counts them yet.
    pub(in crate::edge::ledger) is_unpublished: bool,
    /// From a keeper that can pass the batch on to no mate.
    pub(in crate::edge::ledger) is_stranded: bool,
    /// From a keeper that knows of no mate which has the batch, and that its mates would not wait for if it stalled.
    pub(in crate::edge::ledger) is_sole: bool,
    /// For an inquiry: the updates that a sealed ledger has in doubt.
    pub(in crate::edge::ledger) in_doubt: Runs,
    /// For an inquiry: the totals of the batch's cells, in the subtree that the carrier sees them in.
    pub(in crate::edge::ledger) totals: Option<Entries>,
}

impl Holding {
    /// Its totals, with the node at which `carrier` merges them.
    fn totals_at(&self, carrier: EdgeId, shape: &Shape) -> Option<(Node, &Entries)> {
        self.totals.as_ref().map(|totals| (shape.nearest(carrier, self.id.ledger), totals))
    }

    pub fn answers_inquiry(&self) -> bool {
        self.totals.is_some()
    }
}

impl Offered {
    fn bytes(&self) -> usize {
        match self {
            Self::Id(_) | Self::Held(_) | Self::Durable(_) | Self::Sole(_) => size_of::<BatchId>(),
            Self::Batch(batch) | Self::Admitted((batch, _)) | Self::Inquiry(batch) => {
                size_of::<Batch>() + batch.bytes()
            }
        }
    }
}

impl Ledgers {
    /// Sends a carried batch to a keeper. The answer turns up in [`Self::take_answers`].
    pub fn inquire(&mut self, keeper: EdgeId, batch: Batch) {
        self.offers.entry(keeper).or_default().push(Offered::Inquiry(batch));
    }

    /// Whether any offer only names a batch of this edge's ledgers that has not reached it.
    pub fn lacks_any(&self, offers: &[Offered]) -> bool {
        offers.iter().any(|offer| {
            let &Offered::Id(id) = offer else { return false };
            let is_uncounted = |book: &Book| !book.has_counted(id.writer, id.run());
            self.books.get(&id.ledger).is_some_and(is_uncounted) && !self.holds(id)
        })
    }

    pub fn on_offer(
        &mut self,
        from: EdgeId,
        session: Session,
        offers: Vec<Offered>,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        self.receipts.note_question(from, session);
        let mut holdings = Vec::new();
        for holding in offers
            .iter()
            .filter_map(|o| self.consider(from, session, o, tree, io))
            .collect::<Vec<_>>()
        {
            match holding.totals {
                Some(_) => io.links.send_totals(from, Message::Have(session, vec![holding])),
                None => holdings.push(holding),
            }
        }
        if !holdings.is_empty() {
            io.send(from, Message::Have(session, holdings));
        }
    }

    fn consider(
        &mut self,
        from: EdgeId,
        session: Session,
        offer: &Offered,
        tree: &mut Tree,
        io: &mut Io,
    ) -> Option<Holding> {
        let mut in_doubt = Runs::default();
        let (id, forked, totals) = match offer {
            &Offered::Id(id) => (id, false, None),
            &Offered::Held(id) => {
                self.note_holder(from, id, io);
                return None;
            }
            &Offered::Sole(id) => {
                self.note_sole(id, io);
                return None;
            }
            &Offered::Durable(id) => {
                self.on_durable(from, id, io.now);
                return None;
            }
            Offered::Batch(batch) | Offered::Admitted((batch, _)) | Offered::Inquiry(batch) => {
                let updates = batch.updates().ok()?;
                let forked = self.take(batch, &updates, Some(from), tree, io);
                if let Offered::Admitted((_, runs)) = offer {
                    self.admit(from, batch.id, runs, tree, io);
                }
                let is_answered = matches!(offer, Offered::Inquiry(_))
                    && self.shows_counts_of(batch.id.ledger)
                    && !self.put_off_inquiry(batch.id, (from, session));
                let totals = is_answered.then(|| {
                    let under_seal = self.runs_under_seal(batch.id, &updates, &mut tree.cells);
                    in_doubt = self.runs_in_doubt(batch.id, &under_seal);
                    self.totals_reflecting((batch, &updates), from, tree)
                });
                (batch.id, forked, totals)
            }
        };
        self.note_holder(from, id, io);
        self.note_copy(id, tree, io.disk);
        if let Offered::Admitted(_) = offer {
            self.receipts.owe_answer(from, id);
            return None;
        }
        Some(Holding { in_doubt, totals, ..self.holding(from, id, forked, tree, io) })
    }

    /// Whether a batch, or its effect, is on this disk.
    pub fn has(&self, id: BatchId) -> bool {
        let is_counted =
            || self.standing(id, false).is_some_and(|it| it.applied.run().covers(id.run()));
        // A clone may have sent another body under the stamps of a device's batch.
        self.holds(id) || if id.digest.is_some() { self.has_folded(id) } else { is_counted() }
    }

    /// The answer to the question `from` an edge whether this one has a batch.
    pub(super) fn holding(
        &self,
        from: EdgeId,
        id: BatchId,
        forked: bool,
        tree: &Tree,
        io: &mut Io,
    ) -> Holding {
        let standing = self.standing(id, forked);
        let is_counted = standing.is_some_and(|standing| standing.applied.run().covers(id.run()));
        let (is_folded, on_disk) = (self.has_folded(id), self.has(id));
        // The export needs the body, so whoever has only named the batch must send it before letting go.
        let is_unspooled = (self.books.get(&id.ledger))
            .is_some_and(|it| !it.unspooled(id, &tree.cells, io.disk).is_empty());
        let on_disk = on_disk && !is_unspooled;
        // A carrier may be the third disk of what fewer than three keepers have folded.
        let is_carrier = !self.is_keeper(from, id.ledger) && !self.layout.is_retired(from);
        let book = self.books.get(&id.ledger);
        let short = book.filter(|it| is_carrier && it.is_short() && !self.cannot_copy(it, io));
        // A mate that was left behind would take the truth as a sign that its disk has gone back.
        let folded = book
            .filter(|it| !it.behind().contains(&from) && short.is_none())
            .filter(|_| !is_unspooled)
            .map_or(Run::default(), |it| it.folded_below(id.writer, id.last));
        let is_evidence =
            is_counted && on_disk && book.is_some_and(|book| book.gives_evidence_to(from));
        let is_unpublished = book.is_some_and(|book| !book.is_publishing());
        let is_destroyed = self.is_destroyed(id.ledger);
        Holding {
            id,
            on_disk,
            standing,
            folded,
            is_copied: is_folded && book.is_some_and(|it| it.has_copied(id)),
            is_evidence,
            admissions: self.admissions(from, id, is_evidence),
            is_destroyed,
            is_unpublished,
            is_stranded: is_carrier && self.is_stranded(id, io),
            is_sole: is_carrier && self.is_sole(id, io),
            in_doubt: Runs::default(),
            totals: None,
        }
    }

    pub fn on_have(
        &mut self,
        from: EdgeId,
        session: Session,
        holdings: Vec<Holding>,
        tree: &mut Tree,
        io: &mut Io,
    ) {
        self.merging.note_answer();
        let ids = holdings.iter().map(|it| it.id);
        self.retry_queues.entry(from).and_modify(|it| it.note_answers(ids, io.now));
        for holding in holdings {
            let Holding { id, on_disk, standing, is_destroyed, ref totals, .. } = holding;
            if on_disk {
                self.note_holder(from, id, io);
                self.note_copy(id, tree, io.disk);
            }
            let is_served = standing.is_some() && !holding.is_unpublished;
            if is_served {
                self.served_until.insert(id.ledger, io.now + DETOUR_MS);
            }
            let Some(standing) = standing else { continue };
            if let Some(wait) = self.pending.wait_mut(id)
                && standing.applied.run().covers(id.run())
            {
                wait.counted_at = Some(from);
            }
            if totals.is_some() {
                self.answers.standings.push((id, standing));
                self.answers.in_doubt.push((id, holding.in_doubt.clone()));
            }
            if let Some((node, totals)) = holding.totals_at(self.me, &tree.shape) {
                self.hear_totals_of(id, (node, totals.clone()), tree, io);
                self.answers.totals.push((id, node, totals.clone()));
            }
            if !self.keeps(id.ledger) {
                match is_destroyed {
                    true => self.destroyed.insert(id.ledger),
                    false => self.destroyed.remove(&id.ledger),
                };
                self.on_keepers_holding(from, &holding, io);
            } else if session == io.links.session(from) {
                self.compare_marks(id, standing.applied, tree, io);
                self.on_mates_holding(from, &holding, tree, io);
            } else {
                io.note("answers_outdated");
            }
        }
    }

    /// The question whether `peer` has a batch.
    fn question(
        &self,
        peer: EdgeId,
        id: BatchId,
        retry: RetryKind,
        disk: &mut dyn Storage,
    ) -> Offered {
        // It may have been folded since the retry was planned.
        let is_whole = retry == RetryKind::Deliver && self.holds(id);
        let batch = is_whole.then(|| PendingLog::load(id, disk)).flatten();
        batch.map_or(Offered::Id(id), |batch| self.offer_to(peer, batch))
    }

    /// Another edge has had the batch on disk, so devices may be sent its counts.
    pub fn note_copy(&mut self, id: BatchId, tree: &mut Tree, disk: &mut dyn Storage) {
        if self.pending.is_lone(id) {
            self.resume_search(id);
        }
        self.pending.note_copy(id);
        self.release(id, tree, disk);
    }

    fn on_keepers_holding(&mut self, keeper: EdgeId, holding: &Holding, io: &mut Io) {
        let &Holding { id, on_disk, folded, .. } = holding;
        if on_disk {
            self.undrained.remove(&id);
        }
        self.note_keepers_word(holding, io);
        let mut others = self.keepers_to_try(id.ledger, io).into_iter().filter(|&it| it != keeper);
        let copied = self.pending.get_mut(id).filter(|_| holding.is_copied);
        let is_first_copy = copied.is_some_and(|it| *it.copied_by.get_or_insert(keeper) == keeper);
        // A retired edge asks every keeper, even about a folded batch: it may have been this keeper's
        // partner in a pact, and so have the only other copy.
        if on_disk && let Some(next) = self.hand_over(id, keeper) {
            self.ask_keeper(id, next, RetryKind::Ask, io.now);
        } else if is_first_copy && let Some(partner) = others.next() {
            self.ask_keeper(id, partner, RetryKind::Ask, io.now + SETTLE_MS);
        } else if holding.is_stranded
            && let Some(next) = self.way_around(id, io)
        {
            io.note("batches_sent_around_a_keeper");
            self.ask_keeper(id, next, RetryKind::Ask, io.now);
        } else if !folded.covers(id.run()) && !holding.is_copied {
            if let Some((retry, pause_ms)) = self.next_retry(id, on_disk) {
                // A batch that one keeper alone had would otherwise be sent to another before this asks again.
                let pause_ms = if holding.is_sole { pause_ms } else { 2 * pause_ms };
                self.ask_keeper(id, keeper, retry, io.now + pause_ms);
            }
        } else {
            self.end_wait(id, &self.mates_in(id.ledger), io.now);
            if let Some(held) = self.pending.remove(id) {
                self.cancel(id, held.asking);
                self.note_durable(id);
                PendingLog::erase(id, io.disk);
            }
        }
    }

    fn on_mates_holding(&mut self, mate: EdgeId, holding: &Holding, tree: &mut Tree, io: &mut Io) {
        let &Holding { id, on_disk, folded, is_evidence, .. } = holding;
        let Some(book) = self.books.get_mut(&id.ledger).filter(|b| b.mates.contains(&mate)) else {
            return;
        };
        // A mate folds only what this keeper has counted, so this disk has gone back unnoticed.
        if !book.has_counted(id.writer, folded) && !book.awaited().contains(&mate) {
            io.note("ledgers_found_behind");
            book.apply_and_save(Event::MayLack(mate), &mut tree.cells, io.disk);
        }
        let is_agreed = self.merge_admissions((mate, id), (&holding.admissions, folded), tree, io);
        let is_on_its_way = self.is_left_to_source(mate, holding, io);
        if !(is_evidence && is_agreed) {
            if let Some((retry, pause_ms)) = self.next_retry(id, on_disk || is_on_its_way) {
                self.retry_queues.entry(mate).or_default().plan(id, retry, io.now + pause_ms);
            }
        } else if let Some(held) = self.pending.get_mut(id) {
            if !held.counted_by.contains(&mate) {
                held.counted_by.push(mate);
                self.end_wait(id, &[mate], io.now);
            }
            self.cancel(id, [mate]);
            self.fold(id, tree, io);
        }
    }

    /// Whether `mate` lacks a batch that the other mate has brought, and will probably get it from there too.
    ///
    /// If both sent a backlog, a keeper that is behind would read it twice. So this one waits once, and
    /// then for as long as the other's batches keep reaching `mate`.
    fn is_left_to_source(&mut self, mate: EdgeId, holding: &Holding, io: &Io) -> bool {
        let Some(held) = self.pending.get_mut(holding.id) else { return false };
        let Some(source) = held.source.filter(|&it| it != mate) else { return false };
        let retry_queue = self.retry_queues.entry(mate).or_default();
        if holding.on_disk {
            retry_queue.fed_until = io.now + 2 * ROUND_MS;
            return false;
        }
        let is_moving = held.waits == 0 || held.waits < WAITS_MAX && io.now < retry_queue.fed_until;
        held.source = held.source.filter(|_| is_moving && is_answering(source, io));
        held.source.is_some()
    }

    /// What follows an answer that does not settle a batch, and after how long.
    fn next_retry(&mut self, id: BatchId, may_wait: bool) -> Option<(RetryKind, u64)> {
        let held = self.pending.get_mut(id)?;
        if !may_wait {
            return Some((RetryKind::Deliver, 0));
        }
        (held.waits, held.is_probe) = ((held.waits + 1).min(WAITS_MAX), false);
        Some((RetryKind::Repeat, SETTLE_MS << held.waits))
    }

    /// Once a round, asks each peer about one waiting batch of each ledger. That *probe* finds out when
    /// the wait is over. It is chosen afresh each time, since the last may have been settled alone.
    pub fn send_probes(&mut self, now: Millis) {
        let quota = self.repeats_per_round();
        for retry_queue in self.retry_queues.values_mut() {
            for id in retry_queue.on_round(quota, now) {
                self.pending.get_mut(id).into_iter().for_each(|held| held.is_probe = true);
            }
        }
    }

    /// Their answers take about three pieces.
    fn repeats_per_round(&self) -> usize {
        (3 * self.tuning.piece_bytes).div_ceil(ANSWER_BYTES)
    }

    /// If the batch that an answer has settled was a probe, asks `peers` about all the rest now.
    fn end_wait(&mut self, id: BatchId, peers: &[EdgeId], now: Millis) {
        if self.pending.get(id).is_some_and(|held| held.is_probe) {
            for &peer in peers {
                self.retry_queues
                    .entry(peer)
                    .and_modify(|retry_queue| retry_queue.make_due(id.ledger, now));
            }
        }
    }

    /// Sends whatever is due, and checkpoints.
    pub fn poll(&mut self, catching_up: bool, tree: &mut Tree, io: &mut Io) {
        self.close_books(catching_up, tree, io);
        self.check_given_up(io);
        self.send_copies(tree, io);
        self.retry_overdue(io);
        self.run_retries(io);
        self.press_undelivered(io);
        self.find_stand_ins(io);
        self.find_third_disks(io);
        let receipts = self.make_receipts(tree, io);
        for (to, offers) in std::mem::take(&mut self.offers) {
            let mut offers = offers.into_iter().peekable();
            while offers.peek().is_some() {
                let (mut message, mut bytes) = (Vec::new(), 0);
                while let Some(offer) = offers.next_if(|_| bytes < MESSAGE_BYTES) {
                    bytes += offer.bytes();
                    let warning = self.warning(to, &offer, io);
                    message.extend([offer].into_iter().chain(warning));
                }
                io.send(to, Message::Offer(io.links.session(to), message));
            }
        }
        // They follow the offers, since a mate has no use for the receipt of a batch that it lacks.
        receipts.into_iter().for_each(|(mate, message)| io.send(mate, message));
        for book in self.books.values_mut() {
            book.recent.forget_old(io.now);
            book.refill.poll(&book.mates, io);
            if book.is_checkpoint_due(io) {
                book.checkpoint(&mut tree.cells, io.disk);
            }
        }
    }

    pub(super) fn is_served(&self, ledger: LedgerId, now: Millis) -> bool {
        self.served_until.get(&ledger).is_some_and(|&until| now < until)
    }

    fn retry_overdue(&mut self, io: &mut Io) {
        self.retry_queues.retain(|_, retry_queue| !retry_queue.is_idle());
        let overdue = self.retry_queues.iter_mut().flat_map(|(&to, it)| {
            it.overdue(to, io.links, io.now).into_iter().map(move |id| (to, id))
        });
        for (peer, id) in Vec::from_iter(overdue) {
            io.note("batches_retried");
            io.links.suspect(peer, io.now);
            if self.keeps(id.ledger) {
                self.retry_queues.entry(peer).or_default().plan(id, RetryKind::Ask, io.now);
            } else {
                let keepers = self.layout.keepers(id.ledger);
                let next = keepers.iter().skip_while(|&&keeper| keeper != peer).nth(1);
                self.ask_keeper(id, *next.unwrap_or(&keepers[0]), RetryKind::Ask, io.now);
            }
        }
    }

    fn run_retries(&mut self, io: &mut Io) {
        let quota = self.repeats_per_round();
        let mut retry_queues = std::mem::take(&mut self.retry_queues);
        for (&peer, retry_queue) in &mut retry_queues {
            // A silent mate is still asked, a window at a time: the same edge may keep another
            // ledger, for which this one carries batches that must move on to the next keeper.
            let mut room_bytes = io.links.room_bytes(peer, io.now);
            if room_bytes == 0 && io.links.is_stalled(peer, io.now) {
                // What is on its way may be lost. One question finds out, and the rest count as lost.
                let first = retry_queue.next(quota, io.now);
                let first = first.map(|(id, _)| self.question(peer, id, RetryKind::Ask, io.disk));
                self.offers.entry(peer).or_default().extend(first);
                while let Some((id, _)) = retry_queue.next(quota, io.now) {
                    retry_queue.note_sent(id, 0, io.now);
                }
            }
            let is_alive = io.links.is_alive(peer, io.now);
            while room_bytes > 0
                && !(is_alive && retry_queue.is_owed_a_round(quota))
                && let Some((id, retry)) = retry_queue.next(quota, io.now)
            {
                if retry == RetryKind::Deliver && self.is_in_page_for(peer, id, io) {
                    retry_queue.plan(id, RetryKind::Repeat, io.now + (SETTLE_MS << WAITS_MAX));
                    continue;
                }
                let offer = self.question(peer, id, retry, io.disk);
                retry_queue.note_sent(id, offer.bytes(), io.now);
                room_bytes = room_bytes.saturating_sub(offer.bytes());
                self.offers.entry(peer).or_default().push(offer);
            }
        }
        self.retry_queues = retry_queues;
    }
}
