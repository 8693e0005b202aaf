//! One sync with one edge: a few bounded requests, each built from what is on disk.
//!
//! Uploads go first, from each stream's safe mark. Downloads ride with the last of them, so that
//! the views reflect the device's own batch. A session holds nothing that matters: drop it at any
//! point, and the next one resumes from the safe marks and the staged pieces.

use driftwood_flow::RelationId;

use super::{
    Denial, Device, DeviceError, WriteId, allowance, divergence::Divergence, homing::Folding,
    stream::Stream,
};
use crate::{
    Receipt, Storage, SyncReply, SyncRequest, Update, Updates, Upload, Version, VersionId,
    download::{DownloadError, Progress},
};

/// What is left of one sync. Alternate [`Device::request`] and [`Device::receive`].
#[derive(Clone, Debug)]
pub struct Session {
    /// The last write before the sync began. Later ones wait for the next.
    goal: WriteId,
    /// The period of the allowance that it began, unless it only downloads.
    period: Option<u64>,
    deliveries: Vec<Delivery>,
    downloads: Vec<RelationId>,
    /// The open stream, as it was when the sync began.
    before: Option<Stream>,
    /// The edge could not serve some download, as it has an earlier version or fewer edits.
    is_edge_behind: bool,
    outcome: Option<Outcome>,
}

/// What is left to send of one stream. With nothing left, it still asks once what is folded.
#[derive(Clone, Copy, Debug)]
struct Delivery {
    nonce: u64,
    next: u64,
    goal: u64,
    resent: bool,
}

/// A request, and what the device needs in order to understand the reply.
#[derive(Clone, Debug)]
pub struct Exchange {
    /// What to send.
    pub request: SyncRequest,
    /// Where each upload ends.
    ends: Vec<u64>,
}

/// How a sync ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// Every write made before it began is safe, or has been recorded as in doubt.
    pub safe: bool,
    /// Every subscription is as current as the edge's.
    pub current: bool,
    /// It is not current only because of a [`Denial`], so no other edge would do better.
    pub denied: bool,
    /// The home has long failed to fold, and this edge offers no other: use another edge next time.
    pub stranded: bool,
}

impl Session {
    /// How the sync ended, once it has.
    pub fn outcome(&self) -> Option<Outcome> {
        self.outcome
    }

    /// How many updates are still to be sent.
    pub fn unsent(&self) -> u64 {
        self.deliveries.iter().map(|delivery| delivery.goal.saturating_sub(delivery.next)).sum()
    }
}

impl Device {
    /// Begins a sync.
    pub fn begin_sync(&mut self) -> Session {
        let outbox = &self.record.outbox;
        let unfolded = outbox.streams().iter().filter(|stream| !stream.is_folded());
        let delivery = |it: &Stream| Delivery {
            nonce: it.nonce,
            next: it.safe,
            goal: it.head.seq,
            resent: false,
        };
        Session {
            deliveries: unfolded.map(delivery).collect(),
            before: outbox.open_stream().cloned(),
            period: Some(self.record.allowance.start_period()),
            ..self.begin_download()
        }
    }

    /// Begins a sync that hands nothing over, for when an edge has refused or delayed the uploads.
    pub fn begin_download(&self) -> Session {
        Session {
            goal: WriteId(self.record.outbox.saved),
            period: None,
            deliveries: Vec::new(),
            downloads: self.readable(),
            is_edge_behind: false,
            before: None,
            outcome: None,
        }
    }

    fn followed_id(&self) -> VersionId {
        self.subscriptions.version().map(Version::id).unwrap_or_default()
    }

    /// A right that a new token or a new version has lost must not get the rest refused too.
    fn readable(&self) -> Vec<RelationId> {
        let app = self.subscriptions.followed();
        self.subscribed().filter(|&relation| app.may_read(&self.role, relation)).collect()
    }

    /// What keeps this device from being current at any edge with the version that it follows.
    pub fn denial(&self) -> Option<Denial> {
        let (followed, role) = (self.subscriptions.followed(), self.role.clone());
        if !followed.roles().contains(role.as_str()) {
            return Some(Denial::UnknownRole(role));
        }
        let relation = self.subscribed().find(|&it| !followed.may_read(&role, it))?;
        Some(Denial::MayNotRead { role, relation: self.app[relation].name.clone() })
    }

    /// How many of the first `updates` go in one batch. Those that the cluster's version does not
    /// allow yet go apart, so that all before them get through.
    fn batch_len(&self, updates: &[Update]) -> usize {
        let followed = self.subscriptions.followed();
        let is_allowed = |it: &&Update| followed.may_write(&self.role, it.cell.tally).is_some();
        match updates.iter().take_while(is_allowed).count() {
            0 => allowance::fitting(&self.app, &self.role, updates),
            allowed => allowance::fitting(followed, &self.role, &updates[..allowed]),
        }
    }

    /// The next request of a session that has no outcome yet. Changes nothing.
    pub fn request(
        &self,
        disk: &mut dyn Storage,
        session: &Session,
    ) -> Result<Exchange, DeviceError> {
        let (mut uploads, mut ends, mut bytes) = (Vec::new(), Vec::new(), 0);
        let mut is_last = true;
        for delivery in &session.deliveries {
            if uploads.len() == SyncRequest::UPLOADS_MAX || bytes >= Updates::BYTES_MAX {
                is_last = false;
                break;
            }
            let Some(stream) = self.record.outbox.stream(delivery.nonce) else { continue };
            let (base, updates) =
                stream.read(disk, delivery.next.max(stream.folded), delivery.goal)?;
            let batch = Updates::pack(&updates[..self.batch_len(&updates)]);
            let (end, updates) = (base.seq + batch.len() as u64, batch.encode());
            is_last &= end >= delivery.goal;
            bytes += updates.len();
            let &Stream { ledger, nonce, lost_up_to, .. } = stream;
            uploads.push(Upload { ledger, nonce, base, updates, lost_up_to });
            ends.push(end);
        }
        let held = session.downloads.iter().filter(|&&it| self.subscriptions.holds(it));
        let due = held.take(if is_last { SyncRequest::DOWNLOADS_MAX } else { 0 });
        let downloads = due.map(|&relation| self.subscriptions.request(relation)).collect();
        let version = self.followed_id();
        Ok(Exchange { request: SyncRequest { version, uploads, downloads }, ends })
    }

    /// Takes in the edge's reply to `exchange`. After an error, begin again at another edge.
    pub fn receive(
        &mut self,
        now_ms: u64,
        disk: &mut dyn Storage,
        session: &mut Session,
        exchange: &Exchange,
        reply: &SyncReply,
    ) -> Result<(), DeviceError> {
        let SyncRequest { uploads, downloads, .. } = &exchange.request;
        let pieces = if reply.catching_up { 0 } else { downloads.len() };
        if reply.receipts.len() != uploads.len() || reply.pieces.len() != pieces {
            return Err(DeviceError::WrongReply);
        }
        // An edge from before a restore speaks of counts and ledgers that are no more.
        if self.record.restoration > Some(reply.restoration) {
            return Err(DeviceError::WrongReply);
        }
        if self.receive_losses(disk, reply)? {
            // The request was made in ignorance, so the reply is of no other use.
            session.deliveries.iter_mut().for_each(|delivery| delivery.next = 0);
            self.conclude(disk);
            return Ok(());
        }
        let received = (self.receive_receipts(disk, session, exchange, reply))
            .and_then(|()| self.receive_version(disk, session, reply))
            .and_then(|()| self.receive_pieces(disk, session, exchange, reply));
        session.downloads.retain(|&relation| self.subscriptions.holds(relation));
        let is_over = session.downloads.is_empty() || reply.catching_up && !reply.diverged;
        if received.is_ok() && session.outcome.is_none() && session.deliveries.is_empty() && is_over
        {
            session.outcome = Some(self.end_sync(now_ms, session, reply));
        }
        self.conclude(disk);
        received
    }

    fn receive_receipts(
        &mut self,
        disk: &mut dyn Storage,
        session: &mut Session,
        exchange: &Exchange,
        reply: &SyncReply,
    ) -> Result<(), DeviceError> {
        let outbox = &mut self.record.outbox;
        for ((upload, &end), &receipt) in
            exchange.request.uploads.iter().zip(&exchange.ends).zip(&reply.receipts)
        {
            // An edge that lacks the seal would release the device from what nobody has recorded.
            let is_sealed = outbox.stream(upload.nonce).is_some_and(|stream| stream.is_sealed);
            let is_void = is_sealed && !reply.sealed.contains(&upload.ledger);
            let receipt = if is_void { Receipt::default() } else { receipt };
            outbox.note(disk, upload.nonce, (upload.base.seq, end), receipt)?;
            let Some(stream) = outbox.stream(upload.nonce) else { continue };
            // What was safe can still be lost, one disk after another. Then only the device has it.
            let is_lacking = receipt.standing.is_some_and(|it| it.applied.seq < upload.base.seq)
                && stream.folded < upload.base.seq;
            session.deliveries.retain_mut(|delivery| {
                if delivery.nonce != upload.nonce {
                    return true;
                }
                if is_lacking && !delivery.resent {
                    (delivery.next, delivery.resent) = (stream.folded, true);
                } else {
                    delivery.next = end.max(stream.folded);
                }
                delivery.next < delivery.goal
            });
        }
        session.deliveries.retain(|delivery| outbox.stream(delivery.nonce).is_some());
        if let Some(period) = session.period.filter(|_| session.deliveries.is_empty()) {
            self.record.allowance.settle(period);
        }
        Ok(())
    }

    fn receive_version(
        &mut self,
        disk: &mut dyn Storage,
        session: &mut Session,
        reply: &SyncReply,
    ) -> Result<(), DeviceError> {
        let is_news =
            |it: &&Version| it.id() > self.followed_id() || self.record.version_doubt.insists;
        let Some(version) = reply.version.as_ref().filter(is_news) else { return Ok(()) };
        if !version.app.is_related_to(&self.app) {
            return Err(DeviceError::OtherApp);
        }
        self.subscriptions.follow(disk, version.clone());
        self.record.version_doubt = Divergence::default();
        session.downloads = self.readable();
        Ok(())
    }

    fn receive_pieces(
        &mut self,
        disk: &mut dyn Storage,
        session: &mut Session,
        exchange: &Exchange,
        reply: &SyncReply,
    ) -> Result<(), DeviceError> {
        self.subscriptions.set_insists(self.record.divergence.insists);
        for request in exchange.request.downloads.iter().filter(|_| reply.diverged) {
            self.subscriptions.refetch(disk, request.relation);
        }
        for (request, piece) in exchange.request.downloads.iter().zip(&reply.pieces) {
            let progress = match piece.is_empty() {
                true if self.followed_id() != exchange.request.version => Ok(Progress::More),
                true => Ok(Progress::Behind),
                false => self.subscriptions.receive(disk, request, piece.clone()),
            };
            match progress {
                Ok(Progress::Behind) => {
                    session.downloads.retain(|&relation| relation != request.relation);
                    session.is_edge_behind = true;
                }
                // With a resend ahead, the view does not yet reflect the device's own updates.
                Ok(Progress::Done) if session.deliveries.is_empty() => {
                    session.downloads.retain(|&relation| relation != request.relation);
                }
                Ok(_) | Err(DownloadError::Stale) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn end_sync(&mut self, now_ms: u64, session: &Session, reply: &SyncReply) -> Outcome {
        let is_ahead = reply.version.as_ref().is_some_and(|it| it.id() < self.followed_id());
        let is_denied = self.denial().is_some();
        let record = &mut self.record;
        if is_ahead {
            record.version_doubt.turned_away(now_ms);
        } else if !reply.catching_up {
            record.version_doubt = Divergence::default();
        }
        let folding = match (record.outbox.open_stream(), &session.before) {
            (None, _) => Folding::NoWriter,
            (Some(now), Some(before))
                if now.folded == before.folded && now.folded < before.safe =>
            {
                Folding::Stalled
            }
            _ => Folding::Moving,
        };
        if record.homing.observe(now_ms, &reply.homes, folding) {
            record.outbox.close();
        }
        let safe = record.outbox.is_safe_through(session.goal);
        let is_served = session.downloads.is_empty() && !session.is_edge_behind;
        let (current, denied) = (is_served && !is_denied, is_served && is_denied);
        if is_served {
            record.divergence = Divergence::default();
        } else if session.is_edge_behind {
            record.divergence.turned_away(now_ms);
        }
        if safe && current {
            record.last_sync_ms = Some(now_ms);
        }
        Outcome { safe, current, denied, stranded: record.homing.has_long_stalled(now_ms) }
    }
}
