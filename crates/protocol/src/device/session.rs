//! One sync with one edge: a few bounded requests, each built from what is on disk.
//!
//! Uploads go first, from each stream's safe mark. Downloads ride with the last of them, so that
//! the views reflect the device's own batch, and name what [earlier attempts](super::unreflected) made safe.
//! An edge that lacks edits which the device has shown is
//! first [handed](crate::RelayRequest) those. [Questions](crate::basis) may follow, and in a new epoch
//! [checks](super::losses) do. A session holds nothing that matters: drop it at any point, and the
//! next one resumes from the safe marks and the staged pieces.

mod questions;

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use driftwood_flow::{Definition, RelationId, Withheld};
use driftwood_lattice::{DotSet, Lattice};

use super::{
    Denial, Device, DeviceError, WriteId, carried,
    homing::Folding,
    losses,
    slices::Unchecked,
    stream::Stream,
    unread::{self, UnreadWrites},
    uploads::{Deliveries, Extent, Uploads},
};
use crate::{
    Check, Coverage, Epoch, LedgerId, Receipt, RelayRequest, SqlFile, Storage, SyncReply,
    SyncRequest, Verdict, Version, VersionId,
    download::{self, DownloadError, Fetch, Piece, Progress},
    wire,
};

/// A sync does without packs once it has had to give up this many.
const PACKS_GIVEN_UP_MAX: u8 = 2;
/// A sync asks at most this often for more edits to carry, as they may come faster than they are sent.
const EDIT_PAGES_MAX: u8 = 16;

/// About the most that a request says of the edits that were shown, beside its cursors.
const SHOWN_BYTES_MAX: usize = 128 << 10;

/// What is left of one sync. Alternate [`Device::request`] and [`Device::receive`], but whenever
/// there is a [`Session::fetch`], get that first for [`Device::receive_part`].
#[derive(Clone, Debug)]
pub struct Session {
    /// The last write before the sync began. Later ones wait for the next.
    goal: WriteId,
    deliveries: Deliveries,
    downloads: Vec<RelationId>,
    /// The device's, when the downloads and the checks were last planned.
    subscription_mark: u64,
    /// The disk is full. It fetches and checks nothing, so all that it stores is small, and may be lost without harm.
    only_uploads: bool,
    /// The open stream, as it was when the sync began.
    before: Option<Stream>,
    /// The edge could not serve some download, as it has an earlier version or fewer edits.
    is_edge_behind: bool,
    /// The last reply with pieces came from an edge that could not tell that it is current.
    may_be_stale: bool,
    /// Some download has ended with such a reply.
    has_stale_list: bool,
    /// A request without downloads has left updates unsafe, so no edge has weighed them against the lists.
    has_unweighed: bool,
    suspended: Option<RelationId>,
    /// A ledger in which some write is not safe, and which has lost all its disks.
    short_ledger: Option<LedgerId>,
    /// What the edge's last answer to a download said of the edits that the device has.
    coverage: Coverage,
    was_asked_for_edits: bool,
    /// How many answers in a row have left more edits to carry.
    edit_pages: u8,
    /// The relations of which it has had a piece, and which so may have a question.
    askers: BTreeSet<RelationId>,
    shown_by: ShownBy,
    /// The last reply came from another edge than those before it, which was not told what to reflect.
    must_ask_again: bool,
    /// The last reply may have made updates safe that its edge does not show.
    has_unshown: bool,
    checking: Checking,
    /// The keys that its checks leave out. `None` if an edge has passed over others.
    unchecked: Option<Unchecked>,
    /// The writers that its checks have still to ask about.
    inquiries: Vec<UnreadWrites>,
    /// A roll call has ended since a keeper first lacked one of those.
    has_called_roll: bool,
    /// It has begun a reset. It checks the result, but leaves a second reset to the next sync.
    has_reset: bool,
    /// How many more packs it may give up. It asks for none if that is 0.
    pack_chances: u8,
    has_small_pieces: bool,
    /// The packs that the last reply named, each with the request that its next part answers.
    fetches: VecDeque<(Fetch, download::Request)>,
    /// That reply, but for its pieces.
    last_reply: Option<Box<SyncReply>>,
    outcome: Option<Outcome>,
}

/// Which edge shows the device's unreflected updates, so that requests need not name them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ShownBy {
    /// None is known to.
    Unknown,
    /// There are none yet.
    Any,
    /// This run of an edge has taken them, or has looked them up.
    Run(u64),
    /// The session's requests reach different edges, as through a load balancer, so each names them.
    Varying,
}

/// How far a sync has come in asking whether the cluster still has what the device was shown.
#[derive(Clone, Debug)]
enum Checking {
    NotBegun,
    /// What is left to ask, last first, and the epoch in which it began.
    Asking(Vec<Check>, Epoch),
    Held,
    /// The edge lacks something, and cannot tell yet whether it is lost.
    Undecided,
}

/// A request, and what the device needs in order to understand the reply.
#[derive(Clone, Debug)]
pub struct Exchange {
    /// What to send.
    pub request: SyncRequest,
    /// The token to send it with. Under a later one, an edge would misjudge its writes.
    pub token: String,
    /// One for each upload, or none if the uploads are a check's inquiries.
    extents: Vec<Extent>,
    /// The downloads as their subscriptions asked for them, before any was made smaller.
    downloads: Vec<download::Request>,
    /// The time that the device had last been told.
    sent_at_s: Option<i64>,
}

/// How a sync ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// Every write made before it began is safe, or has been [discarded](Device::discard).
    pub safe: bool,
    /// Every write made before it began is safe, in doubt or declined, so another attempt here would gain nothing.
    pub settled: bool,
    /// How many of all the device's writes are [in doubt](super::Stage::InDoubt).
    pub in_doubt: u64,
    /// How many an edge has declined for now. Another may take them.
    pub waiting: u64,
    /// How many are [refused](super::Stage::Refused), and not yet discarded.
    pub refused: u64,
    /// It is not settled, and this ledger has lost all its disks. The writes wait for an operator.
    pub short_ledger: Option<LedgerId>,
    /// Every subscription is as current as the edge's, and none is known to hold what may be lost.
    pub current: bool,
    /// It is not current only because of a [`Denial`], so no other edge would do better.
    pub denied: bool,
    /// It has every list, and is not current only because the edge is not. That edge has told it not to ask again.
    pub best_effort: bool,
    /// It is not current, and the edge has suspended this view. Most likely the others have too.
    pub suspended: Option<RelationId>,
    /// The home has long failed to fold, and this edge offers no other: use another edge next time.
    pub stranded: bool,
}

impl Session {
    /// Lets edges answer with the names of packs.
    pub fn with_packs(self) -> Self {
        Self { pack_chances: PACKS_GIVEN_UP_MAX, ..self }
    }

    /// Asks for what comes without a pack in smaller pieces, and sends smaller batches, for a link that drops
    /// or a proxy that takes no large request. A download that is under way goes on from where it is.
    pub fn with_small_pieces(self, has_small_pieces: bool) -> Self {
        Self { has_small_pieces, ..self }
    }

    /// Only hands over the writes, for a disk that has no room for downloads. It is never current.
    pub fn without_downloads(self) -> Self {
        Self { only_uploads: true, downloads: Vec::new(), ..self }
    }

    /// The pack to fetch before the next request, if there is one.
    pub fn fetch(&self) -> Option<&Fetch> {
        self.fetches.front().map(|(fetch, _)| fetch)
    }

    /// Leaves the pack that no source has. The next request asks for what is left of it.
    pub fn give_up_pack(&mut self) {
        if self.fetches.pop_front().is_some() {
            self.pack_chances = self.pack_chances.saturating_sub(1);
        }
    }

    /// How the sync ended, once it has.
    pub fn outcome(&self) -> Option<Outcome> {
        self.outcome
    }

    /// How many updates are still to be sent.
    pub fn unsent(&self) -> u64 {
        self.deliveries.unsent()
    }

    /// Finds out whether the downloads in `reply` reflect the updates that were safe before its request.
    fn note_run(&mut self, request: &SyncRequest, reply: &SyncReply, has_none: bool) {
        let is_named = has_none || !request.unreflected.is_empty();
        let has_moved = matches!(self.shown_by, ShownBy::Run(run) if run != reply.run);
        self.must_ask_again = has_moved && !has_none;
        let has_unshown = std::mem::take(&mut self.has_unshown);
        self.shown_by = match self.shown_by {
            _ if self.must_ask_again => ShownBy::Varying,
            ShownBy::Varying => ShownBy::Varying,
            _ if has_unshown || reply.lacks_own_updates => ShownBy::Unknown,
            ShownBy::Unknown if !is_named || reply.catching_up => ShownBy::Unknown,
            _ => ShownBy::Run(reply.run),
        };
        // With a resend ahead, a keeper may yet get what it lacked.
        self.is_edge_behind |= reply.lacks_own_updates && self.deliveries.is_empty();
    }

    /// The `verdict` on the check that was asked, given the `answers` to its inquiries. It plans what is left of those.
    fn weigh_answers(&mut self, answers: &[Receipt], verdict: Option<Verdict>) -> Option<Verdict> {
        let Checking::Asking(checks, _) = &mut self.checking else { return verdict };
        if verdict == Some(Verdict::Lost) && checks.last().is_some_and(unread::is_roll_call) {
            // These answers may be from before its end.
            self.has_called_roll = true;
            checks.insert(0, unread::empty_check());
            return Some(Verdict::Held);
        }
        let (mut answers, mut is_lacking) = (answers.iter(), false);
        self.inquiries.retain(|writes| {
            let Some(answer) = answers.next() else { return true };
            let are_held = writes.are_held(answer);
            // With no keeper's word, the next sync checks again.
            self.unchecked.take_if(|_| are_held.is_none());
            is_lacking |= are_held == Some(false);
            are_held == Some(false)
        });
        if is_lacking && self.has_called_roll {
            return Some(Verdict::Lost);
        }
        if checks.len() == 1 && !self.inquiries.is_empty() {
            checks.insert(0, if is_lacking { unread::roll_call() } else { unread::empty_check() });
        }
        verdict
    }

    fn note_progress(
        &mut self,
        relation: RelationId,
        progress: Result<Progress, DownloadError>,
    ) -> Result<(), DeviceError> {
        match progress {
            Ok(Progress::Behind) => self.is_edge_behind = true,
            // Its counts are welcome, but it has sent none for the rows that it does not know of.
            Ok(Progress::Done) if self.coverage == Coverage::Lacking => self.is_edge_behind = true,
            // The rest of the edits come only with a download.
            Ok(Progress::Done) if (1..=EDIT_PAGES_MAX).contains(&self.edit_pages) => return Ok(()),
            Ok(Progress::Done) if self.must_ask_again => return Ok(()),
            // With a resend ahead, the view does not yet reflect the device's own updates.
            Ok(Progress::Done) if self.deliveries.is_empty() => {}
            Ok(_) | Err(DownloadError::Stale) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
        self.has_stale_list |= self.may_be_stale;
        self.downloads.retain(|&other| other != relation);
        Ok(())
    }

    /// Has it fetch and check all of `lists` again, so it no longer matters how old the last ones were.
    fn fetch_afresh(&mut self, lists: Vec<RelationId>) {
        (self.downloads, self.checking, self.has_stale_list) = (lists, Checking::NotBegun, false);
    }
}

impl Device {
    /// Begins a sync.
    pub fn begin_sync(&mut self) -> Session {
        self.subscriptions.begin_sync();
        let outbox = &self.record.outbox;
        let before = outbox.open_stream(self.record.homing.home).cloned();
        let mut deliveries = Deliveries::plan(outbox, self.retries_waiting);
        before.iter().filter(|_| self.suspects_rollback).for_each(|it| deliveries.ask_about(it));
        Session { deliveries, before, ..self.begin_download() }
    }

    /// Begins a sync that hands nothing over, for when an edge has refused or delayed the uploads.
    pub fn begin_download(&self) -> Session {
        Session {
            goal: WriteId(self.record.outbox.saved),
            deliveries: Deliveries::default(),
            downloads: self.readable(),
            subscription_mark: self.record.subscription_mark,
            only_uploads: false,
            is_edge_behind: false,
            may_be_stale: false,
            has_stale_list: false,
            has_unweighed: false,
            suspended: None,
            short_ledger: None,
            coverage: Coverage::Whole,
            was_asked_for_edits: false,
            edit_pages: 0,
            askers: BTreeSet::new(),
            before: None,
            has_unshown: false,
            must_ask_again: false,
            shown_by: if self.unreflected.is_empty() { ShownBy::Any } else { ShownBy::Unknown },
            checking: Checking::NotBegun,
            unchecked: None,
            inquiries: Vec::new(),
            has_called_roll: false,
            has_reset: false,
            pack_chances: 0,
            has_small_pieces: false,
            fetches: VecDeque::new(),
            last_reply: None,
            outcome: None,
        }
    }

    pub(super) fn followed_id(&self) -> VersionId {
        self.subscriptions.version().map(Version::id).unwrap_or_default()
    }

    /// A right that a new token or a new version has lost must not get the rest refused too.
    pub(super) fn readable(&self) -> Vec<RelationId> {
        let app = self.subscriptions.followed();
        let held = self.subscriptions.relations();
        held.filter(|&relation| app.may_read(&self.identity.role, relation)).collect()
    }

    /// What keeps this device from being current at any edge with the version that it follows.
    pub fn denial(&self) -> Option<Denial> {
        let (followed, role) = (self.subscriptions.followed(), self.identity.role.clone());
        if !followed.roles().contains(role.as_str()) {
            return Some(Denial::UnknownRole(role));
        }
        let relation = self.subscribed().find(|&it| !followed.may_read(&role, it))?;
        Some(Denial::MayNotRead { role, relation: self.app[relation].name.clone() })
    }

    /// The next request of a session that has no outcome yet. Changes nothing.
    pub fn request(
        &self,
        disk: &mut dyn Storage,
        session: &Session,
    ) -> Result<Exchange, DeviceError> {
        let Uploads { mut uploads, extents, saved_under, is_last } =
            self.uploads(disk, &session.deliveries, session.has_small_pieces)?;
        let is_last = is_last && !session.only_uploads && self.question(session).is_none();
        let readable = self.readable();
        let held = session.downloads.iter().filter(|it| readable.contains(it));
        let due = held.take(if is_last { SyncRequest::DOWNLOADS_MAX } else { 0 });
        let mut downloads = Vec::from_iter(due.map(|&relation| {
            let mut download = self.subscriptions.request(relation);
            download.spare_bytes = self.subscriptions.spare_bytes(relation);
            download
        }));
        // Long cursors take turns.
        while downloads.len() > 1 && wire::size(&downloads) > download::Request::TOLD_BYTES_MAX {
            downloads.pop();
        }
        let mut sent = downloads.clone();
        let mut relay = self.relay_request(disk, session, &downloads);
        if session.has_small_pieces {
            relay.shrink();
            sent.iter_mut().for_each(download::Request::shrink);
        }
        let version = self.followed_id();
        let check = match &session.checking {
            Checking::Asking(checks, _) => checks.last().cloned().map(Box::new),
            _ => None,
        };
        if check.is_some() && uploads.is_empty() {
            let inquiries = session.inquiries.iter().take(SyncRequest::UPLOADS_MAX);
            uploads.extend(inquiries.map(UnreadWrites::inquiry));
        }
        let takes_packs = session.pack_chances > 0;
        let unreflected = match session.shown_by {
            ShownBy::Unknown | ShownBy::Varying if !downloads.is_empty() => {
                self.unreflected.to_request(&self.record.outbox)
            }
            _ => Vec::new(),
        };
        let request = SyncRequest {
            sdk: Default::default(),
            version,
            uploads,
            downloads: sent,
            unreflected,
            check,
            takes_packs,
            relay,
            saved_under,
        };
        let (token, sent_at_s) = (self.identity.token.clone(), self.clock.unix_s);
        Ok(Exchange { request, token, extents, downloads, sent_at_s })
    }

    fn relay_request(
        &self,
        disk: &mut dyn Storage,
        session: &Session,
        downloads: &[download::Request],
    ) -> RelayRequest {
        if downloads.is_empty() {
            let question = self.question(session).map(|(_, it)| it.clone()).unwrap_or_default();
            return RelayRequest { question, ..Default::default() };
        }
        // What a reset replaces may rest on edits that no edge will ever have.
        let kept = downloads.iter().filter(|it| !self.losses.is_outdated(it.relation));
        let untold = Vec::from_iter(kept.map(|it| self.subscriptions.untold(it.relation)));
        let (untold, carried) = (DotSet::join_all(&untold), carried::dots(disk));
        // An edge that lacks one of those which are left out is found out by its answer.
        let shown =
            carried.intersection(&untold).joined(&download::abridge(untold, SHOWN_BYTES_MAX));
        RelayRequest {
            shown,
            carried,
            // A download that starts again tells fewer edits, and the device may carry all of those.
            offers: session.coverage == Coverage::Whole || !session.was_asked_for_edits,
            room_bytes: RelayRequest::EDITS_BYTES_MAX as u32,
            edits: match &session.coverage {
                Coverage::Wants(wanted) => carried::select(disk, wanted),
                Coverage::Whole | Coverage::Lacking => Default::default(),
            },
            question: Bytes::new(),
        }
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
        let receipts = uploads.len().min(1)..=uploads.len();
        if !receipts.contains(&reply.receipts.len()) || reply.pieces.len() != pieces {
            return Err(DeviceError::WrongReply);
        }
        // An edge from before a restore speaks of counts and ledgers that are no more.
        if self.is_undone(disk, reply) {
            return Err(DeviceError::WrongReply);
        }
        session.fetches.clear();
        let received = self.take_in(now_ms, disk, session, reply, |device, disk, session| {
            device.receive_reply(disk, session, exchange, reply)
        });
        let has_fetches = !session.fetches.is_empty();
        let (pieces, relay) = Default::default();
        session.last_reply =
            has_fetches.then(|| Box::new(SyncReply { pieces, relay, ..reply.clone() }));
        received
    }

    /// Takes in the next part of [`Session::fetch`]. [`DownloadError::WrongPart`] changes nothing, so
    /// fetch that part from elsewhere. After any other error, begin again at another edge.
    pub fn receive_part(
        &mut self,
        now_ms: u64,
        disk: &mut dyn Storage,
        session: &mut Session,
        part: &[u8],
    ) -> Result<(), DeviceError> {
        let (Some((fetch, _)), Some(reply)) =
            (session.fetches.front_mut(), session.last_reply.clone())
        else {
            return Err(DeviceError::WrongReply);
        };
        let piece = fetch.open(part)?;
        let (fetch, request) = session.fetches.pop_front().expect("it was just used");
        match self.subscriptions.receive(disk, &request, piece) {
            // The subscription has changed since the pack was named.
            Err(DownloadError::Stale) => return Ok(()),
            received => _ = received?,
        }
        let request = self.subscriptions.request(request.relation);
        if fetch.part_bytes().is_some() {
            session.fetches.push_front((fetch, request));
            return Ok(());
        }
        let Some(tail) = fetch.tail(&request) else { return Ok(()) };
        self.take_in(now_ms, disk, session, &reply, |device, disk, session| {
            let progress = device.subscriptions.receive(disk, &request, tail);
            let fetched =
                Vec::from_iter((progress == Ok(Progress::Done)).then_some(request.relation));
            device.note_progress(disk, session, request.relation, progress)?;
            device.advance_reset(disk, &fetched)?;
            device.is_over(disk, session, &reply)
        })
    }

    /// Runs `receive`, which says whether the sync is over, and saves what it has changed.
    fn take_in(
        &mut self,
        now_ms: u64,
        disk: &mut dyn Storage,
        session: &mut Session,
        reply: &SyncReply,
        receive: impl FnOnce(&mut Self, &mut dyn Storage, &mut Session) -> Result<bool, DeviceError>,
    ) -> Result<(), DeviceError> {
        let (losses, unreflected) = (self.losses.clone(), self.unreflected.clone());
        let received = receive(self, disk, session);
        self.recall_own(disk, download::Subscriptions::needed);
        if self.losses != losses {
            self.losses.save(disk);
        }
        if received.as_ref().is_ok_and(|&is_over| is_over) && session.outcome.is_none() {
            let last_sync_ms = self.record.last_sync_ms;
            session.outcome = Some(self.end_sync(now_ms, session, reply));
            if session.outcome.is_some_and(|it| it.current) && !reply.may_lack_files {
                self.settle_rows(disk, true);
            }
            self.forget_beaten_values(disk, last_sync_ms);
        }
        if self.unreflected != unreflected {
            self.unreflected.save(disk);
        }
        self.conclude(disk);
        received.map(drop)
    }

    /// Takes in what [`SyncReply::decode_head`] has read of a reply that was cut short, so that
    /// updates whose receipts have arrived are not sent again, nor most of the rows that have arrived.
    /// Those are only staged. That ends the session.
    pub fn receive_head(
        &mut self,
        now_ms: u64,
        disk: &mut dyn Storage,
        mut session: Session,
        exchange: &Exchange,
        head: &SyncReply,
    ) -> Result<(), DeviceError> {
        // It is then like the reply to a request for fewer downloads, in smaller pieces.
        let shorten = |(request, start): (&download::Request, &Bytes)| {
            Some((request.clone(), Bytes::from(Piece::shorten(start)?)))
        };
        let (downloads, pieces): (Vec<_>, _) =
            exchange.downloads.iter().zip(&head.pieces).filter_map(shorten).unzip();
        let mut exchange = exchange.clone();
        (exchange.request.downloads, exchange.downloads) = (downloads.clone(), downloads);
        self.receive(now_ms, disk, &mut session, &exchange, &SyncReply { pieces, ..head.clone() })
    }

    /// Says whether the sync is over.
    fn receive_reply(
        &mut self,
        disk: &mut dyn Storage,
        session: &mut Session,
        exchange: &Exchange,
        reply: &SyncReply,
    ) -> Result<bool, DeviceError> {
        // First, since the pieces of this reply lack the days that its date closes.
        self.receive_date(disk, exchange.sent_at_s, reply, session.only_uploads);
        if self.receive_losses(disk, reply)? {
            // The request was made in ignorance, so the reply is of no other use.
            session.deliveries.restart();
            session.fetch_afresh(self.readable());
            return Ok(false);
        }
        if !exchange.request.relay.question.is_empty() {
            return self.receive_answer(disk, session, exchange, reply);
        }
        self.note_overruled(disk, reply);
        let sent = (&exchange.request, &exchange.extents[..]);
        let received = self.receive_receipts(disk, &mut session.deliveries, sent, reply)?;
        session.has_unshown |= received.has_unshown;
        session.has_unweighed |= received.has_unsafe && reply.pieces.is_empty();
        session.short_ledger = received.short_ledger.or(session.short_ledger);
        session.note_run(&exchange.request, reply, self.unreflected.is_empty());
        if session.only_uploads {
            return Ok(session.deliveries.is_empty());
        }
        let answers = if exchange.extents.is_empty() { &reply.receipts[..] } else { &[] };
        let verdict = session.weigh_answers(answers, reply.verdict);
        self.receive_verdict(disk, session, reply, verdict);
        let mut fetched = Vec::new();
        let received = (self.receive_version(disk, session, reply))
            .and_then(|()| self.receive_pieces(disk, session, exchange, reply, &mut fetched));
        // What has gone back must be announced, even if a later piece was bad.
        self.advance_reset(disk, &fetched)?;
        received?;
        self.note_file_heard(disk, exchange.request.version, reply);
        self.is_over(disk, session, reply)
    }

    /// Whether nothing is left to do after `reply`, and the packs that it named.
    fn is_over(
        &mut self,
        disk: &mut dyn Storage,
        session: &mut Session,
        reply: &SyncReply,
    ) -> Result<bool, DeviceError> {
        let mark = std::mem::replace(&mut session.subscription_mark, self.record.subscription_mark);
        if mark != self.record.subscription_mark {
            session.fetch_afresh(self.readable());
            if !self.unreflected.is_empty() {
                session.shown_by = ShownBy::Unknown;
            }
        }
        session.downloads.retain(|&relation| self.subscriptions.holds(relation));
        if session.deliveries.is_empty() {
            self.settle_rows(disk, false);
        }
        if self.question(session).is_some() {
            return Ok(reply.catching_up);
        }
        if session.deliveries.is_empty() && session.downloads.is_empty() && !reply.catching_up {
            return Ok(!self.plan_checks(disk, session, reply.epoch)?);
        }
        Ok(session.deliveries.is_empty() && reply.catching_up)
    }

    /// Once all is delivered and fetched, finds out what is left to ask. Says whether there is any.
    fn plan_checks(
        &mut self,
        disk: &mut dyn Storage,
        session: &mut Session,
        epoch: Epoch,
    ) -> Result<bool, DeviceError> {
        if download::erased_levels::take_need_of_check(disk) {
            self.losses.epoch = None;
        }
        if matches!(session.checking, Checking::NotBegun)
            && !self.losses.is_resetting()
            && let Some((levels, unchecked)) = self.levels_to_check(disk)?
        {
            let mut checks = self.checks(levels, session.has_small_pieces);
            checks.extend(losses::pending_check(disk)?);
            session.checking = Checking::Asking(checks, epoch);
            session.unchecked = Some(unchecked);
            if self.losses.epoch.is_none() {
                session.inquiries = self.unread_writes(disk)?;
            }
        }
        Ok(matches!(session.checking, Checking::Asking(..)))
    }

    fn receive_verdict(
        &mut self,
        disk: &mut dyn Storage,
        session: &mut Session,
        reply: &SyncReply,
        verdict: Option<Verdict>,
    ) {
        let Checking::Asking(checks, epoch) = &mut session.checking else { return };
        let Some(check) = checks.pop() else { return };
        match verdict {
            Some(verdict @ (Verdict::Held | Verdict::HeldWithinSlices)) => {
                losses::set_pending_check(disk, None);
                // The slice has changed since it was fetched.
                session.unchecked.take_if(|_| verdict == Verdict::HeldWithinSlices);
                if checks.is_empty() {
                    // Updates that were sent and are not safe may be in a total twice over, and staged
                    // pieces were in no claim. So then the next sync checks again.
                    let is_whole = self.record.outbox.is_settled_through(session.goal)
                        && session.subscription_mark == self.record.subscription_mark
                        && session.unchecked.is_some()
                        && !session.is_edge_behind;
                    session.unchecked.iter().for_each(|keys| keys.save(disk));
                    self.losses.epoch = (is_whole && *epoch == reply.epoch).then_some(*epoch);
                    self.note_missed(disk, super::sharing::Missed::Check);
                    session.checking = Checking::Held;
                }
            }
            Some(Verdict::Lost) if !session.has_reset => {
                self.begin_reset(disk);
                session.fetch_afresh(self.readable());
                (session.has_reset, session.is_edge_behind) = (true, false);
            }
            Some(Verdict::Pending(ticket)) if check.ticket != Some(ticket) => {
                losses::set_pending_check(disk, Some(&Check { ticket: Some(ticket), ..check }));
                session.checking = Checking::Undecided;
            }
            _ => session.checking = Checking::Undecided,
        }
    }

    fn receive_version(
        &mut self,
        disk: &mut dyn Storage,
        session: &mut Session,
        reply: &SyncReply,
    ) -> Result<(), DeviceError> {
        // The version that the device follows may be among what was lost.
        let is_news = |it: &&SqlFile| it.id > self.followed_id() || self.losses.is_resetting();
        let Some(file) = reply.version.as_ref().filter(is_news) else { return Ok(()) };
        let version = file.known_part(&self.app);
        if !version.app.is_related_to(&self.app) {
            return Err(DeviceError::OtherApp);
        }
        if version.id() < self.followed_id() {
            // Any relation may read otherwise under it, even one that has been replaced already.
            self.begin_reset(disk);
        }
        // The operator may yet apply the lost file again.
        if self.losses.is_resetting() && self.subscriptions.followed().digest() != self.app.digest()
        {
            self.tokens.doubt(disk, self.followed_id());
        }
        let checked = self.tallies_read();
        self.subscriptions.follow(disk, file, version);
        self.fetch_inputs(disk);
        // An edge judges claims only of the tallies that the role reads, so a check has passed over these.
        if checked
            .is_some_and(|checked| !self.tallies_read().is_some_and(|it| it.is_subset(&checked)))
        {
            self.losses.epoch = None;
        }
        self.retries_waiting = true;
        session.deliveries.retry_waiting();
        self.refetch_outdated(disk);
        session.fetch_afresh(self.readable());
        Ok(())
    }

    /// The tallies under all that the device may read. `None` until an edge has told its version.
    fn tallies_read(&self) -> Option<BTreeSet<RelationId>> {
        let app = &self.subscriptions.version()?.app;
        let under = |relation| match &app[relation].definition {
            Definition::View(plan) => plan.variables(),
            _ => BTreeSet::from([relation]),
        };
        let variables = self.readable().into_iter().flat_map(under);
        Some(variables.filter(|&it| app[it].tally_kind().is_some()).collect())
    }

    fn receive_pieces(
        &mut self,
        disk: &mut dyn Storage,
        session: &mut Session,
        exchange: &Exchange,
        reply: &SyncReply,
        fetched: &mut Vec<RelationId>,
    ) -> Result<(), DeviceError> {
        self.subscriptions.let_go_back(|relation| self.losses.is_outdated(relation));
        let lacks_file = reply.version.as_ref().is_some_and(|it| it.id < self.followed_id());
        if !reply.pieces.is_empty() {
            self.subscriptions.set_edge_lacks_file(lacks_file);
            carried::receive(disk, &reply.relay);
            session.suspended = reply.suspended.or(session.suspended);
            session.coverage = reply.relay.coverage.clone();
            session.may_be_stale = reply.may_be_stale;
            self.take_offer(disk, session, exchange, &reply.relay);
            session.edit_pages =
                if reply.relay.has_more { session.edit_pages.saturating_add(1) } else { 0 };
        }
        if let Coverage::Wants(_) = session.coverage {
            session.was_asked_for_edits = true;
            let is_in_turn = exchange.request.relay.offers || reply.pieces.is_empty();
            return if is_in_turn { Ok(()) } else { Err(DeviceError::WrongReply) };
        }
        for (request, piece) in exchange.downloads.iter().zip(&reply.pieces) {
            if let Some(fetch) = Fetch::parse(piece)? {
                let is_asked_for = exchange.request.takes_packs.then_some((fetch, request.clone()));
                session.fetches.push_back(is_asked_for.ok_or(DeviceError::WrongReply)?);
                continue;
            }
            let progress = match piece.is_empty() {
                true if self.followed_id() != exchange.request.version => Ok(Progress::More),
                true => Ok(Progress::Behind),
                false => self.subscriptions.receive(disk, request, piece.clone()),
            };
            fetched.extend((progress == Ok(Progress::Done)).then_some(request.relation));
            // An empty piece is a refusal, unless the edge's SQL file is too old to have the relation.
            match piece.is_empty() && !lacks_file {
                true => session.note_progress(request.relation, progress)?,
                false => self.note_progress(disk, session, request.relation, progress)?,
            }
        }
        Ok(())
    }

    fn end_sync(&mut self, now_ms: u64, session: &Session, reply: &SyncReply) -> Outcome {
        let is_denied = self.denial().is_some();
        // Another edge may have this game's SQL file.
        let lacks_column = |id| matches!(self.holder().withheld(id), Some(Withheld::Column { .. }));
        let is_readable = !self.subscribed().any(lacks_column);
        let followed = self.followed_id();
        let record = &mut self.record;
        let folding = match (record.outbox.open_stream(record.homing.home), &session.before) {
            (None, _) => Folding::NoWriter,
            (Some(now), Some(before))
                if now.folded == before.folded && now.folded < before.safe =>
            {
                Folding::Stalled
            }
            _ => Folding::Moving,
        };
        record.homing.observe(now_ms, &reply.homes, folding);
        let settled = record.outbox.is_settled_through(session.goal);
        let safe = settled && !record.outbox.has_open_doubts();
        let (waiting, refused) = (record.outbox.waiting().len(), record.outbox.refused());
        let safe = safe && waiting + refused == 0;
        // An edge that lacks the device's version says nothing of what the others would take.
        let is_edge_older = reply.version.as_ref().is_some_and(|it| it.id < followed);
        self.retries_waiting &= !session.deliveries.has_retried() || is_edge_older;
        let is_in_doubt =
            matches!(session.checking, Checking::Undecided) || self.losses.is_resetting();
        let is_served = session.downloads.is_empty() && !session.is_edge_behind && !is_in_doubt;
        let may_be_stale =
            reply.may_be_stale || session.has_stale_list || session.has_unweighed && !settled;
        let best_effort = is_served && reply.is_best_effort;
        let is_served = is_served && !session.only_uploads && !may_be_stale;
        let (current, denied) = (is_served && !is_denied && is_readable, is_served && is_denied);
        if is_served {
            self.unreflected.clear();
        }
        if settled && current && waiting == 0 {
            record.last_sync_ms = Some(now_ms);
        }
        let (in_doubt, stranded) =
            (record.outbox.in_doubt(), record.homing.has_long_stalled(now_ms));
        let short_ledger = session.short_ledger.filter(|_| !settled);
        let suspended = session.suspended.filter(|_| !current);
        Outcome {
            safe,
            settled,
            in_doubt,
            waiting,
            refused,
            short_ledger,
            current,
            denied,
            best_effort,
            suspended,
            stranded,
        }
    }
}
