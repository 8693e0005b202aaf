//! A light phone: the real protocol, with its own token and writer, and no disk.
//!
//! It asks what the device library would ask, in the same order: uploads first, and the download
//! with the last of them. Between syncs it takes a few hundred bytes.

use std::{cell::LazyCell, sync::Arc};

use bytes::Bytes;
use driftwood_protocol::{
    Coverage, LedgerId, Mark, SyncReply, SyncRequest, Unreflected,
    download::{Cursor, DownloadError, DownloadState, Fetch, Next, Piece, Request},
};
use hyper::Uri;

use super::{
    Attempt, CATCHING_UP, Errand, Fetched, NOT_SAFE, Setback, StaleList,
    bits::digest,
    holding::{Holding, Spares},
    merging::{Parts, Reader, Received},
    outbox::{Delivery, Outbox, fitting},
    packing::impression,
    slice::{SavedSlice, SliceDownload},
    token,
    transfer::Transfer,
};
use crate::{
    load::{
        https::{Call, CutBody},
        model::{Floor, List, Wrong},
        run::Run,
        sabotage::Sabotage,
        timing::Part,
    },
    workload::{CampaignId, PhoneId, PlannedSync},
};

/// As in the library, an attempt does without packs once it has had to give up this many.
const PACKS_GIVEN_UP_MAX: i32 = 2;

pub(super) struct Light {
    home: LedgerId,
    disk: Disk,
    backup: Option<Box<Disk>>,
    open: Option<Box<OpenSync>>,
}

/// What a real phone would have on its disk.
#[derive(Clone, Default)]
struct Disk {
    outbox: Outbox,
    view: SavedView,
    /// In place of the view, if the workload has targeting.
    slice: SavedSlice,
}

/// The view that a phone holds. Clones share it.
#[derive(Clone, Default)]
pub struct SavedView {
    /// With its cursor, encoded to save room.
    held: Option<Arc<(Box<[u8]>, Holding)>>,
    spares: Spares,
}

/// What outlasts one attempt.
struct OpenSync {
    sync: PlannedSync,
    batch: Vec<CampaignId>,
    /// The batch as one upload, if it fits, and the first attempt's token. They are made with the batch,
    /// since phones that begin together then find the code and the tables in the cache.
    encoded: Option<(Bytes, Mark)>,
    token: Option<String>,
    /// `None` if the sync asks for no list.
    download: Option<Download>,
    /// A reply has been cut short, so it asks for smaller pieces.
    was_cut: bool,
}

pub(super) struct Download {
    pub download_state: DownloadState,
    /// The pieces so far, and the floor from before the first of them.
    staged: Option<(Received, Floor)>,
    has_advanced: bool,
    /// The parts of a pack that are not in `staged` yet.
    parts: Parts,
    /// The step after the last of those, until `download_state` has moved past it.
    merged_until: Option<Option<u16>>,
    /// In place of `staged`, for a slice. It has no floor until its first piece.
    slice: Option<(SliceDownload, Option<Floor>)>,
}

impl Light {
    pub fn new(home: LedgerId) -> Self {
        Self { home, disk: Disk::default(), backup: None, open: None }
    }

    pub fn home(&self) -> LedgerId {
        self.home
    }

    pub fn view_mut(&mut self) -> &mut SavedView {
        &mut self.disk.view
    }

    pub fn outbox_mut(&mut self) -> &mut Outbox {
        &mut self.disk.outbox
    }

    /// Whether the open sync has got further in its download since this was last asked.
    pub fn take_has_advanced(&mut self) -> bool {
        let download = self.open.as_mut().and_then(|sync| sync.download.as_mut());
        download.is_some_and(|download| std::mem::take(&mut download.has_advanced))
    }

    pub fn list(&self, run: &Run) -> Result<List, Wrong> {
        let Some((_, holding)) = self.disk.view.held.as_deref() else {
            return self.disk.slice.list(run);
        };
        Ok(run.shelf.list(holding, &run.facts.numberer().known, &run.plan))
    }

    pub fn begin(
        &mut self,
        run: &Run,
        id: PhoneId,
        sync: &PlannedSync,
        mut batch: Vec<CampaignId>,
        errand: Errand,
    ) {
        if let Some(backup) = self.backup.take() {
            self.disk = *backup;
            self.disk.outbox.close();
        }
        sabotage_batch(run, sync, &mut batch);
        self.disk.outbox.record(sync, batch.len());
        self.backup = errand.back_up.then(|| Box::new(self.disk.clone()));
        let download = errand.fetch.then(|| Download::of_disk(run, sync.phone, &self.disk));
        let fits = !batch.is_empty() && fitting(&batch, run.app.limits) == batch.len();
        let encoded = fits.then(|| run.packer.encode_with_span(&batch));
        let (sync, token) = (*sync, Some(token(run, id, self.home)));
        self.open =
            Some(Box::new(OpenSync { sync, batch, encoded, token, download, was_cut: false }));
    }

    /// One connection to one edge.
    pub async fn attempt(
        &mut self,
        run: &Run,
        id: PhoneId,
        attempt: &Attempt<'_>,
    ) -> Result<Fetched, Setback> {
        let Self { home, disk, open, .. } = self;
        let sync = open.as_mut().expect("a sync has begun");
        let token = sync.token.take().unwrap_or_else(|| token(run, id, *home));
        let only_uploads = sync.download.is_none();
        let mut connection = match only_uploads.then(|| run.spares.take(attempt.edge)).flatten() {
            Some(spare) => spare,
            None => attempt.connect(run).await?,
        };
        let mut deliveries = disk.outbox.deliveries();
        let mut pack_chances = PACKS_GIVEN_UP_MAX;
        let mut unreflected = sync.unreflected(run, *home, &disk.outbox);
        let (mut is_stale, watch) = (false, &attempt.link.watch);
        let fetched = loop {
            attempt.reconnect(run, &mut connection).await?;
            let mut request = sync.request(run, *home, &disk.outbox, &mut deliveries);
            if !request.downloads.is_empty() {
                request.unreflected.extend(unreflected.take());
            }
            request.takes_packs = pack_chances > 0;
            request.downloads.iter_mut().for_each(|it| it.spare_bytes = disk.view.spares.bytes);
            if sync.was_cut {
                request.downloads.iter_mut().for_each(Request::shrink);
            }
            let (floor, body) = (run.model.floor_at(attempt.edge), request.encode());
            let oldest_floor = run.model.floor();
            let body = Some(("application/octet-stream", body));
            let call = Call { path: "/v1/device/sync", token: &token, body };
            watch.begin(Part::Request);
            let (head, reply) = connection.respond(call).await?.into_parts();
            let reply = connection.collect_some(reply).await;
            if attempt.lose_reply {
                return Err(Setback::ReplyLost);
            }
            let reply = match reply {
                Ok(reply) => reply,
                Err(CutBody { start, error }) => {
                    sync.was_cut = true;
                    // The receipts come first, and count even if the rest does not arrive.
                    if let Ok(reply) = SyncReply::decode_head(&start) {
                        note_receipts(&mut disk.outbox, deliveries, &reply)?;
                    }
                    return Err(error.into());
                }
            };
            watch.begin(Part::Phone);
            let reply = read_reply(&request, &reply)?;
            deliveries = note_receipts(&mut disk.outbox, deliveries, &reply)?;
            if disk.outbox.is_safe() {
                watch.note_safe();
            }
            if !reply.pieces.is_empty() && sync.sync.cut_reply && !sync.was_cut {
                sync.was_cut = true;
                return Err(Setback::ReplyLost);
            }
            is_stale |= reply.lacks_own_updates;
            let mut fetched = None;
            // It relays no edits, so it goes elsewhere if the edge lacks some that it has.
            let has_no_list = reply.catching_up || reply.relay.coverage != Coverage::Whole;
            let answer = reply.pieces.first().filter(|_| !has_no_list);
            if let (Some(download), Some(answer)) = (&mut sync.download, answer) {
                let (sync, view) = (&sync.sync, &mut disk.view);
                let mut piece = Some(answer.clone());
                if let Some(mut fetch) = Fetch::parse(answer).map_err(Wrong::from)? {
                    let cache = head.headers.get("packs-at");
                    let cache = cache.and_then(|url| Uri::try_from(url.as_bytes()).ok());
                    let take = |fetch: &mut Fetch, part: &[u8]| {
                        watch.begin(Part::Phone);
                        let taken = download.receive_part(run, sync, fetch, part);
                        watch.begin(Part::Pack);
                        taken
                    };
                    watch.begin(Part::Pack);
                    let transfer = Transfer::new(run, attempt, &mut connection, &mut fetch, take);
                    let is_whole = transfer.finish(cache.as_ref()).await;
                    download.end_pack(run, view, &fetch, floor.clone())?;
                    if !is_whole? {
                        pack_chances -= 1;
                    }
                    watch.begin(Part::Phone);
                    piece = fetch.tail(download.download_state.request());
                }
                if let Some(piece) = piece {
                    fetched = match download.slice {
                        Some(_) => download.receive_slice(run, &mut disk.slice, &piece, floor)?,
                        None => download.receive(run, sync, view, &piece, floor)?,
                    };
                }
            }
            if fetched.is_some() {
                watch.note_list();
            }
            let is_safe = deliveries.is_empty() && disk.outbox.is_safe() && !is_stale;
            // The syncs of the history must be current, since the load begins from them.
            let makes_do = reply.is_best_effort && is_safe && sync.sync.number > 0;
            if let Some((list, floor)) = fetched.take_if(|_| makes_do) {
                watch.note_best_effort();
                break Some((list, floor.or_older(oldest_floor)));
            }
            // As a real phone does, it keeps a list that is not called current, and tries another edge.
            if let Some((list, floor)) = fetched.take_if(|_| reply.may_be_stale || is_stale) {
                sync.download = Some(Download::of_disk(run, id, disk));
                let (edge, floor) = (attempt.edge, floor.or_older(oldest_floor));
                let why = if reply.may_be_stale { "may be stale" } else { "lacks own updates" };
                return Err(Setback::NotCurrent(StaleList { edge, list, floor, is_safe }, why));
            }
            // With a resend ahead, the list does not yet reflect the phone's own impressions.
            if deliveries.is_empty() && (fetched.is_some() || only_uploads) {
                break fetched;
            }
            if deliveries.is_empty() && has_no_list {
                let why =
                    if reply.catching_up { "edge is behind" } else { "lacks the phone's edits" };
                return Err(Setback::retry(CATCHING_UP, why, None));
            }
        };
        if only_uploads {
            run.spares.keep(attempt.edge, connection);
        }
        if !disk.outbox.is_safe() {
            return Err(Setback::retry(NOT_SAFE, "one copy", None));
        }
        *open = None;
        Ok(fetched)
    }
}

impl OpenSync {
    /// The impressions of this sync that earlier attempts have made safe, if there are any.
    fn unreflected(&self, run: &Run, home: LedgerId, outbox: &Outbox) -> Option<Unreflected> {
        let safe = &self.batch[..self.batch.len().saturating_sub(outbox.unsafe_count())];
        let mut unreflected = Unreflected::new(home);
        unreflected.extend(safe.iter().map(|&id| impression(run.app.impressions, id)));
        unreflected.unfolded = outbox.unfolded();
        let is_forgotten = run.sabotage == Some(Sabotage::ForgetUnreflected);
        Some(unreflected).filter(|it| !it.is_empty() && !is_forgotten)
    }

    fn request(
        &self,
        run: &Run,
        home: LedgerId,
        outbox: &Outbox,
        deliveries: &mut [Delivery],
    ) -> SyncRequest {
        let batch_of = |sync: &PlannedSync| {
            if *sync == self.sync {
                return self.batch.clone();
            }
            let mut batch = run.plan.batch(sync);
            sabotage_batch(run, sync, &mut batch);
            batch
        };
        let encode = |campaigns: &[CampaignId]| {
            let ready = self.encoded.clone().filter(|_| campaigns == self.batch);
            ready.unwrap_or_else(|| run.packer.encode_with_span(campaigns))
        };
        let due = deliveries.iter_mut().take(SyncRequest::UPLOADS_MAX);
        let uploads: Vec<_> =
            due.map(|it| outbox.upload(run, home, it, batch_of, encode)).collect();
        let is_last =
            uploads.len() == deliveries.len() && deliveries.iter().all(|it| outbox.is_last(it));
        let download = self.download.as_ref().filter(|_| is_last);
        let downloads = download.map(|download| {
            let mut request = download.download_state.request().clone();
            request.slice = download.slice.as_ref().map(|(slice, _)| slice.cursor());
            request
        });
        SyncRequest {
            sdk: Default::default(),
            version: run.app.version,
            uploads,
            downloads: downloads.into_iter().collect(),
            unreflected: Vec::new(),
            check: None,
            takes_packs: false,
            relay: Default::default(),
            saved_under: None,
        }
    }
}

impl Download {
    pub fn new(run: &Run, cursor: Cursor) -> Self {
        Self {
            download_state: DownloadState::new(run.app.app.edition(run.app.ads), cursor),
            staged: None,
            has_advanced: false,
            parts: Parts::default(),
            merged_until: None,
            slice: None,
        }
    }

    fn of_disk(run: &Run, phone: PhoneId, disk: &Disk) -> Self {
        if run.plan.targeting().is_none() {
            return Self::new(run, disk.view.cursor());
        }
        let slice = Some((SliceDownload::new(run, phone, &disk.slice), None));
        Self { slice, ..Self::new(run, disk.slice.cursor()) }
    }

    /// Takes a piece of a slice. If that ends the download, saves the slice and gives its list.
    fn receive_slice(
        &mut self,
        run: &Run,
        saved: &mut SavedSlice,
        bytes: &[u8],
        floor: Floor,
    ) -> Result<Fetched, Wrong> {
        let (slice, first_floor) = self.slice.as_mut().expect("it fetches a slice");
        let floor = first_floor.take().into_iter().fold(floor, Floor::or_older);
        let piece = Piece::decode(self.download_state.request(), bytes)?;
        let Some(whole) = slice.receive(run, &mut self.download_state, &piece)? else {
            (*first_floor, self.has_advanced) = (Some(floor), true);
            return Ok(None);
        };
        *saved = whole;
        Ok(Some((saved.list(run)?, floor)))
    }

    /// Merges a piece. If that ends the download, saves the view and gives its list.
    pub fn receive(
        &mut self,
        run: &Run,
        sync: &PlannedSync,
        view: &mut SavedView,
        bytes: &[u8],
        floor: Floor,
    ) -> Result<Fetched, Wrong> {
        let sabotage = run.sabotage.filter(|_| sync.number > 0);
        let damaged = sabotage.and_then(|sabotage| sabotage.piece(sync.phone, bytes));
        let piece =
            Piece::decode(self.download_state.request(), damaged.as_deref().unwrap_or(bytes))?;
        Reader::new(run, sabotage).merge(&piece, self.stage(view, floor))?;
        Ok(self.advance(run, view, &piece))
    }

    /// Takes the next part of a pack. `false`, and nothing has changed, if its hash is wrong.
    fn receive_part(
        &mut self,
        run: &Run,
        sync: &PlannedSync,
        fetch: &mut Fetch,
        part: &[u8],
    ) -> Result<bool, Wrong> {
        let sabotage = run.sabotage.filter(|_| sync.number > 0);
        let damaged = sabotage.and_then(|sabotage| sabotage.piece(sync.phone, part));
        let (request, part) = (self.download_state.request(), damaged.as_deref().unwrap_or(part));
        if !self.parts.open(run, sabotage, request, fetch, part)? {
            return Ok(false);
        }
        let (next_step, before) = (fetch.skip(), self.merged_until);
        // Each part must end at a later step than the last, and the first beyond the request's.
        match before {
            None => _ = Piece::decode(self.download_state.request(), &fetch.skipped(next_step))?,
            Some(before) if next_step.is_none() || before < next_step => {}
            Some(_) => return Err(DownloadError::Malformed.into()),
        }
        self.merged_until = Some(next_step);
        Ok(true)
    }

    /// Merges all the parts of a pack that have been taken, and moves past them, at once.
    fn end_pack(
        &mut self,
        run: &Run,
        view: &mut SavedView,
        fetch: &Fetch,
        floor: Floor,
    ) -> Result<(), Wrong> {
        let Some(next_step) = self.merged_until.take() else { return Ok(()) };
        let said = std::mem::take(&mut self.parts).joined(run);
        self.stage(view, floor).add(&said);
        let piece = fetch.skipped(next_step);
        match self.advance(run, view, &Piece::decode(self.download_state.request(), &piece)?) {
            Some(_) => Err(Wrong("a pack ended a download, without its tail".into())),
            None => Ok(()),
        }
    }

    /// What the next piece is to be merged into. That piece must reflect `floor`.
    fn stage(&mut self, view: &SavedView, floor: Floor) -> &mut Received {
        let fresh = || (view.open(), floor.clone());
        let (received, first_floor) = self.staged.take().unwrap_or_else(fresh);
        &mut self.staged.insert((received, first_floor.or_older(floor))).0
    }

    /// Moves past a piece that has been merged.
    fn advance(&mut self, run: &Run, view: &mut SavedView, piece: &Piece<'_>) -> Fetched {
        let (received, floor) = self.staged.take().expect("the piece has been merged");
        let known = || run.facts.numberer().known;
        let rows = LazyCell::new(|| run.shelf.rows(&received, &known()));
        match self.download_state.advance(piece, || Arc::clone(&rows).lacking(&received, &known()))
        {
            Next::Continue => {
                drop(rows);
                (self.staged, self.has_advanced) = (Some((received, floor)), true);
            }
            Next::Restart => {}
            Next::Apply => {
                let rows = Arc::clone(&rows);
                let holding = run.shelf.hold(rows, &received.bounds, &known());
                let list = run.shelf.list(&holding, &known(), &run.plan);
                let cursor =
                    postcard::to_stdvec(self.download_state.cursor()).expect("a cursor encodes");
                view.spares = run.shelf.spares(&received.values, &holding, &run.plan);
                view.held = Some(Arc::new((cursor.as_slice().into(), holding)));
                return Some((list, floor));
            }
        }
        None
    }
}

impl SavedView {
    /// Takes the rows of `other` as if by a sync. The spares come only from what this phone has had.
    pub fn sync_to(&mut self, other: &Self, run: &Run) {
        if let (Some(own), Some(other)) = (&self.held, &other.held) {
            self.spares = run.shelf.spares(&own.1.names(&self.spares), &other.1, &run.plan);
        }
        self.move_to(other);
    }

    /// Takes the rows of `other` as if its last sync had come later. It gains no spares by that.
    pub fn move_to(&mut self, other: &Self) {
        self.held.clone_from(&other.held);
    }

    /// Its cursor, unless the phone has never synced.
    pub fn encoded_cursor(&self) -> Option<&[u8]> {
        self.held.as_ref().map(|view| &*view.0)
    }

    /// A name for the edits that an [encoded cursor](Self::encoded_cursor) has seen.
    pub fn frontier_digest(cursor: &[u8]) -> u128 {
        let cursor: Cursor = postcard::from_bytes(cursor).expect("it was encoded here");
        digest(postcard::to_stdvec(cursor.frontier()).expect("a frontier encodes"))
    }

    fn cursor(&self) -> Cursor {
        let decode = |bytes| postcard::from_bytes(bytes).expect("it was encoded here");
        self.held.as_ref().map(|view| decode(&view.0)).unwrap_or_default()
    }

    fn open(&self) -> Received {
        self.held.as_ref().map(|view| view.1.open(&self.spares)).unwrap_or_default()
    }
}

impl From<DownloadError> for Wrong {
    fn from(error: DownloadError) -> Self {
        Self::from_error(error)
    }
}

fn read_reply(request: &SyncRequest, bytes: &Bytes) -> Result<SyncReply, Wrong> {
    let reply = SyncReply::decode(bytes).map_err(Wrong::from_error)?;
    let pieces = if reply.catching_up { 0 } else { request.downloads.len() };
    let fits = reply.receipts.len() == request.uploads.len() && reply.pieces.len() == pieces;
    fits.then_some(reply).ok_or_else(|| Wrong("a reply does not answer its request".into()))
}

/// Gives the deliveries that have more to send.
fn note_receipts(
    outbox: &mut Outbox,
    deliveries: Vec<Delivery>,
    reply: &SyncReply,
) -> Result<Vec<Delivery>, Wrong> {
    let (mut receipts, mut left) = (reply.receipts.iter(), Vec::new());
    for mut delivery in deliveries {
        if receipts.next().map_or(Ok(true), |&receipt| outbox.note(&mut delivery, receipt))? {
            left.push(delivery);
        }
    }
    Ok(left)
}

fn sabotage_batch(run: &Run, sync: &PlannedSync, batch: &mut Vec<CampaignId>) {
    if let Some(sabotage) = run.sabotage.filter(|_| sync.number > 0) {
        sabotage.batch(batch);
    }
}
