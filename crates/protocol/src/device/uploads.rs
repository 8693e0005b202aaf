//! The upward half of a [sync](super::session): what to send, and what the receipts mean.
//!
//! Each stream is sent from its safe mark. Writes that an edge declines are [left out](super::gaps), which
//! splits the stream into stretches. A request has the writes of only one [token](super::tokens).

use std::collections::VecDeque;

use super::{
    Device, DeviceError, allowance,
    outbox::Outbox,
    stream::Stream,
    tokens::{SavedToken, file_of_game},
    withdrawals::Withdrawal,
    writes::{self, Writes},
};
use crate::{
    Declined, LedgerId, OpenError, Receipt, Run, SavedUnder, Storage, SyncReply, SyncRequest,
    Update, Updates, Upload, ranges::Runs,
};

/// With small pieces, a request that has this many bytes of batches takes no other.
const SMALL_UPLOADS_BYTES: usize = 16 << 10;

/// What one sync has still to send.
#[derive(Clone, Debug, Default)]
pub(super) struct Deliveries {
    due: Vec<Delivery>,
    /// They follow those.
    withdrawals: Vec<Withdrawal>,
    /// Waiting writes, which are sent only if there is a sign that this edge would take them.
    postponed: Vec<Delivery>,
    /// The edge has declined some write, so it lacks a file that would allow more than the followed one.
    has_declined: bool,
    has_retried: bool,
}

/// What is left to send of one stretch of a stream. With nothing left, it still asks once what is folded.
#[derive(Clone, Copy, Debug)]
struct Delivery {
    nonce: u64,
    start: u64,
    next: u64,
    goal: u64,
    resent: bool,
    /// It sends one waiting write, to find out whether the others are worth sending.
    is_trial: bool,
}

/// The uploads of one request.
#[derive(Default)]
pub(super) struct Uploads {
    pub uploads: Vec<Upload>,
    /// One for each upload.
    pub extents: Vec<Extent>,
    pub saved_under: Option<Box<SavedUnder>>,
    /// Nothing is left for a later request.
    pub is_last: bool,
}

/// Where an upload ends, and where its delivery does.
#[derive(Clone, Copy, Debug)]
pub(super) struct Extent {
    end: u64,
    goal: u64,
    /// The upload before it is of the same delivery.
    follows: bool,
}

/// What the receipts of one reply mean for the rest of the sync.
#[derive(Default)]
pub(super) struct Received {
    /// They may have made updates safe that their edge does not show.
    pub has_unshown: bool,
    /// The edge has taken updates that it could not make safe.
    pub has_unsafe: bool,
    /// A ledger that has lost all its disks.
    pub short_ledger: Option<LedgerId>,
}

impl Deliveries {
    /// All that `outbox` has to send or ask about. Of what waits, only a trial unless `retries_waiting`.
    pub fn plan(outbox: &Outbox, retries_waiting: bool) -> Self {
        let (mut plan, gaps) = (Self::default(), outbox.gaps());
        for stream in outbox.streams() {
            let unfolded = gaps.unfolded(stream);
            let waiting = unfolded.within(gaps.waiting());
            plan.due.extend(Delivery::stretches(outbox, stream, &unfolded));
            plan.postponed.extend(waiting.iter().map(|ids| Delivery::new(stream, ids)));
            if let Some(first) = waiting.iter().next().filter(|_| !retries_waiting) {
                plan.due.push(Delivery { is_trial: true, ..Delivery::new(stream, first) });
            }
        }
        plan.withdrawals.extend(outbox.withdrawals());
        if retries_waiting {
            plan.retry_waiting();
        }
        plan
    }

    /// Finds out how `stream` stands, even if all of it is folded.
    pub fn ask_about(&mut self, stream: &Stream) {
        let end = stream.ids(stream.head.seq, stream.head.seq);
        self.due.extend(stream.is_folded().then(|| Delivery::new(stream, end)));
    }

    pub fn is_empty(&self) -> bool {
        self.due.is_empty() && self.withdrawals.is_empty()
    }

    /// How many updates are still to be sent.
    pub fn unsent(&self) -> u64 {
        self.due.iter().map(|delivery| delivery.goal.saturating_sub(delivery.next)).sum()
    }

    /// Sends again all that is not folded.
    pub fn restart(&mut self) {
        self.due.iter_mut().for_each(|delivery| delivery.next = delivery.start);
    }

    /// Sends all that waits.
    pub fn retry_waiting(&mut self) {
        self.due.retain(|delivery| !delivery.is_trial);
        self.has_retried |= !self.postponed.is_empty();
        self.due.append(&mut self.postponed);
    }

    /// Whether it has offered all that was waiting when it began, and there was some.
    pub fn has_retried(&self) -> bool {
        self.has_retried
    }
}

impl Delivery {
    fn new(stream: &Stream, ids: Run) -> Self {
        let Run { after: start, last: goal } = stream.places(ids);
        Self { nonce: stream.nonce, start, next: start, goal, resent: false, is_trial: false }
    }

    /// The places to send next. The application may have discarded some since the plan was made.
    fn next_run(&self, outbox: &Outbox, stream: &Stream) -> Run {
        let from = self.next.max(stream.folded);
        let end = self.goal.max(from);
        let left = Runs::from(stream.ids(from, end)).without(outbox.gaps().refused().iter());
        left.iter().next().map_or(Run { after: end, last: end }, |ids| stream.places(ids))
    }

    /// One for each run of `ids` between declined writes, from where that is safe.
    fn stretches(outbox: &Outbox, stream: &Stream, ids: &Runs) -> Vec<Self> {
        let (gaps, safe) = (outbox.gaps(), outbox.gaps().safe_and_unfolded(stream));
        let stretch = |ids: Run| Self {
            next: safe.end_from(ids.after).min(ids.last) - stream.offset,
            ..Self::new(stream, ids)
        };
        ids.without(gaps.waiting().iter())
            .without(gaps.refused().iter())
            .iter()
            .map(stretch)
            .collect()
    }
}

impl Device {
    /// The next request's share of `deliveries`.
    pub(super) fn uploads(
        &self,
        disk: &mut dyn Storage,
        deliveries: &Deliveries,
        is_small: bool,
    ) -> Result<Uploads, DeviceError> {
        let (mut chosen, mut bytes, mut is_last) = (Vec::new(), 0, true);
        // The token of the chosen writes, once there are any.
        let mut token = None;
        // The edge may have the game's own file, and fail a whole request for a batch beyond its limits.
        // So until it has declined a write, what the followed file does not grant goes last, and alone.
        let mut doubtful = None;
        let bytes_max = if is_small { SMALL_UPLOADS_BYTES } else { Updates::BYTES_MAX };
        let mut due = VecDeque::from_iter(deliveries.due.iter().map(|&it| (it, false)));
        while let Some((delivery, follows)) = due.pop_front() {
            if chosen.len() == SyncRequest::UPLOADS_MAX || bytes >= bytes_max {
                is_last = false;
                break;
            }
            let Some(stream) = self.record.outbox.stream(delivery.nonce) else { continue };
            if delivery.goal > stream.head.seq {
                // The folder has been salvaged since the session began.
                return Err(OpenError::Damaged("outbox").into());
            }
            let Run { after: from, last: to } = delivery.next_run(&self.record.outbox, stream);
            let own_token = self.tokens.at(stream.offset + from);
            let change = self.tokens.next_change(stream.offset + from) - stream.offset;
            let (base, writes) = stream.read(disk, from, to.min(change))?;
            let granted = match deliveries.has_declined {
                true => writes.updates.len(),
                false => {
                    writes.whole(writes.updates.iter().take_while(|it| self.is_granted(it)).count())
                }
            };
            let batch = match delivery.is_trial && !writes.updates.is_empty() {
                true => writes.pack(1),
                false => self.batch(&writes, granted, own_token, is_small),
            };
            let end = base.seq + batch.len() as u64;
            let extent = Extent { end, goal: delivery.goal, follows };
            // A batch that only a tag has ended costs no further request.
            let goes_on = writes.tag_at(batch.len()) != 0
                && end < delivery.goal
                && granted > 0
                && !self.record.outbox.has_gaps(stream);
            let updates = batch.encode();
            let upload =
                Upload { ledger: stream.ledger, nonce: stream.nonce, base, updates, withdrawn: 0 };
            is_last &= extent.end >= delivery.goal || delivery.is_trial || goes_on;
            if granted == 0 && !batch.is_empty() {
                is_last &= deliveries.due.len() == 1;
                doubtful.get_or_insert((upload, extent, own_token));
            } else if batch.is_empty() || *token.get_or_insert(own_token) == own_token {
                bytes += upload.updates.len();
                chosen.push((upload, extent));
            } else {
                // The stretches of a stream must go in order.
                is_last = false;
                break;
            }
            if goes_on {
                due.push_front((Delivery { next: end, ..delivery }, true));
            } else if extent.end < delivery.goal && self.record.outbox.has_gaps(stream) {
                is_last &= deliveries.due.len() == 1;
                break;
            }
        }
        if let Some((upload, extent, own_token)) = doubtful.filter(|_| chosen.is_empty()) {
            (chosen, token) = (vec![(upload, extent)], Some(own_token));
        }
        // Only a request's last batch can go in pieces, so withdrawals have requests of their own.
        let room = if chosen.is_empty() { SyncRequest::UPLOADS_MAX } else { 0 };
        is_last &= deliveries.withdrawals.len() <= room;
        for upload in deliveries.withdrawals.iter().take(room).map(Withdrawal::upload) {
            let end = upload.base.seq;
            chosen.push((upload, Extent { end, goal: end, follows: false }));
        }
        let (uploads, extents) = chosen.into_iter().unzip();
        let saved_under = token.map(|token| Box::new(self.saved_under(token)));
        Ok(Uploads { uploads, extents, saved_under, is_last })
    }

    fn saved_under(&self, token: Option<&SavedToken>) -> SavedUnder {
        let earlier = token.filter(|it| !it.is_like(&self.identity));
        let known =
            token.filter(|it| it.is_known() && earlier.is_none_or(|it| !it.text.is_empty()));
        // This game's file may allow what an earlier one saved, so the cluster must have that too.
        let game = file_of_game(self.app.digest());
        let files = known.filter(|it| !it.is_only_of(game)).map(|it| &it.files | &[game].into());
        SavedUnder {
            token: earlier.map(|it| it.text.clone()).unwrap_or_default(),
            role: token.map(|it| it.role.clone()).unwrap_or_default(),
            file: known.filter(|it| it.is_only_of(game)).map(|_| game.digest),
            files: files.into_iter().flatten().collect(),
            caller: None,
        }
    }

    fn is_granted(&self, update: &Update) -> bool {
        self.subscriptions.followed().may_write(&self.identity.role, update.cell.tally).is_some()
    }

    /// The first of `writes`, as many as go in one batch. If the cluster's version has `granted` the first
    /// few, then only of those.
    fn batch(
        &self,
        writes: &Writes,
        granted: usize,
        token: Option<&SavedToken>,
        is_small: bool,
    ) -> Updates {
        let (app, updates) = match granted {
            0 => (&*self.app, &writes.updates[..]),
            _ => (&**self.subscriptions.followed(), &writes.updates[..granted]),
        };
        // The edge may have the limits of either role, since it may not know the earlier token's key.
        let mut count = allowance::fitting(app, &self.identity.role, updates);
        if let Some(earlier) = token.filter(|it| it.role != self.identity.role) {
            count = allowance::fitting(app, &earlier.role, &updates[..count]);
        }
        writes.pack(if is_small { writes::small_len(&updates[..count]) } else { count })
    }

    /// Takes in what `reply` says of the uploads of `request`.
    pub(super) fn receive_receipts(
        &mut self,
        disk: &mut dyn Storage,
        deliveries: &mut Deliveries,
        (request, extents): (&SyncRequest, &[Extent]),
        reply: &SyncReply,
    ) -> Result<Received, DeviceError> {
        let (outbox, mut received) = (&mut self.record.outbox, Received::default());
        let uncounted_before = outbox.in_doubt() + outbox.gaps().refused().len();
        for (place, ((upload, &Extent { end, goal, follows }), &receipt)) in
            request.uploads.iter().zip(extents).zip(&reply.receipts).enumerate()
        {
            if upload.withdrawn > 0 {
                outbox.note_withdrawal(disk, upload, receipt);
                deliveries.withdrawals.retain(|it| !it.is_in(upload));
                continue;
            }
            let Some(stream) = outbox.stream(upload.nonce) else { continue };
            let receipt = outbox.without_own_note(stream, receipt);
            let sent = stream.ids(upload.base.seq, end);
            let declined = Vec::from_iter(reply.declined.iter().filter(|it| it.upload == place));
            // An edge that lacks the seal would release the device from what nobody has recorded.
            let is_void = stream.is_sealed && !reply.sealed.contains(&upload.ledger);
            let mut receipt = if is_void { Receipt::default() } else { receipt };
            receipt.safe &= declined.is_empty();
            let in_doubt = reply.in_doubt.iter().filter(|run| run.upload == place);
            let in_doubt = in_doubt.map(|run| (run.after, run.last));
            self.unreflected.note(disk, &self.app, outbox, stream, sent, &receipt)?;
            // The edge shows only what this session has sent it, and only once a keeper has answered.
            received.has_unshown |= receipt.standing.is_none_or(|it| end < it.folded.last);
            received.has_unshown |= !declined.is_empty();
            received.has_unsafe |= !receipt.safe && declined.is_empty() && !sent.is_empty();
            let declined_for = |is_final| {
                let runs =
                    declined.iter().filter(|it| is_settled(it, stream, receipt, reply) == is_final);
                Runs::from_iter(runs.map(|it| stream.ids(it.after, it.last).within(sent)))
            };
            let (waiting, refused) = (declined_for(false), declined_for(true));
            if !declined.is_empty() && waiting.is_empty() && refused.is_empty() {
                return Err(DeviceError::WrongReply);
            }
            let withdrawals =
                outbox.note_verdict(disk, (upload.nonce, sent), &waiting, &refused)?;
            deliveries.withdrawals.extend(withdrawals);
            outbox.note(disk, upload.nonce, (upload.base.seq, end), receipt, in_doubt)?;
            let Some(stream) = outbox.stream(upload.nonce) else { continue };
            // These updates may never count: their ledger is sealed, or a clone had others counted
            // under their stamps. Once the keeper is past the end of the stream, its hash cannot tell.
            let is_overtaken =
                receipt.standing.is_some_and(|it| it.applied.end.seq > stream.head.seq);
            if stream.is_sealed || stream.forked || is_overtaken {
                self.losses.epoch = None;
            }
            if receipt.is_destroyed {
                received.short_ledger = Some(stream.ledger);
            }
            let is_its_own = |it: &Delivery| it.nonce == upload.nonce && it.goal == goal;
            let Some(at) = deliveries.due.iter().position(is_its_own) else { continue };
            let delivery = &mut deliveries.due[at];
            deliveries.has_declined |= !declined.is_empty();
            if follows && delivery.next < upload.base.seq {
                // The receipt before this one has sent the delivery back.
                continue;
            }
            if delivery.is_trial {
                deliveries.due.remove(at);
                if !outbox.gaps().waiting().overlaps(sent) {
                    deliveries.retry_waiting();
                }
            } else if declined.is_empty() {
                // What was safe can still be lost, one disk after another. Then only the device has it.
                let held = Run { after: stream.folded.max(delivery.start), last: upload.base.seq };
                let is_lacking = receipt.standing.is_some_and(|it| !it.applied.run().covers(held));
                if is_lacking && !delivery.resent {
                    (delivery.next, delivery.resent) = (held.after, true);
                } else {
                    delivery.next = end.max(stream.folded);
                }
                if delivery.goal <= delivery.next {
                    deliveries.due.remove(at);
                }
            } else {
                // The edge took nothing. What is left goes again, in the stretches around its refusals.
                let left = stream.ids(delivery.start.max(stream.folded), goal);
                let left = Runs::from(left).without(waiting.with(&refused).iter());
                let mut stretches = Delivery::stretches(outbox, stream, &left);
                // So does the rest of a waiting run that was too long for one batch.
                let rest = stream.ids(end, goal);
                if stretches.last().is_none_or(|it| it.goal <= end)
                    && outbox.gaps().waiting().overlaps(rest)
                {
                    stretches.push(Delivery::new(stream, rest));
                }
                deliveries.due.splice(at..=at, stretches);
            }
        }
        if outbox.in_doubt() + outbox.gaps().refused().len() > uncounted_before {
            self.losses.epoch = None;
        }
        deliveries.due.retain(|delivery| outbox.stream(delivery.nonce).is_some());
        Ok(received)
    }
}

/// Whether `declined` is refused for good. A keeper must confirm that it has counted none of it: an edge
/// may have taken it under an earlier SQL file, and lost its reply.
fn is_settled(declined: &Declined, stream: &Stream, receipt: Receipt, reply: &SyncReply) -> bool {
    let is_uncounted =
        receipt.standing.is_some_and(|it| it.applied.end.seq.max(it.skipped) <= declined.after);
    let may_have_missed =
        stream.is_sealed || receipt.is_destroyed || reply.may_be_stale || reply.catching_up;
    declined.is_final && is_uncounted && !may_have_missed
}
