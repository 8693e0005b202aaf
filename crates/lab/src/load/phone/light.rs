//! A light phone: the real protocol, with its own token and writer, and no disk.
//!
//! It asks what the device library would ask, in the same order: uploads first, and the download
//! with the last of them. Between syncs it takes a few hundred bytes.

use std::{cell::LazyCell, sync::Arc};

use driftwood_protocol::{
    LedgerId, SyncReply, SyncRequest,
    download::{Course, Cursor, DownloadError, Next, Piece},
};

use super::{
    Attempt, Errand, Fetched, SILENCE, Setback,
    holding::Holding,
    merging::{Reader, Received},
    outbox::{Delivery, Outbox},
    token,
};
use crate::{
    load::{
        https::Call,
        model::{Floor, List, Wrong},
        run::Run,
    },
    workload::{CampaignId, PhoneId, PlannedSync},
};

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
}

/// The view that a phone holds, and its cursor, encoded to save room. Clones share it.
#[derive(Clone, Default)]
pub struct SavedView(Option<Arc<(Box<[u8]>, Holding)>>);

/// What outlasts one attempt.
struct OpenSync {
    sync: PlannedSync,
    batch: Vec<CampaignId>,
    /// `None` if the sync asks for no list.
    download: Option<Download>,
}

pub(super) struct Download {
    pub course: Course,
    /// The pieces so far, and the floor from before the first of them.
    staged: Option<(Received, Floor)>,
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

    pub fn list(&self, run: &Run) -> List {
        let Some((_, holding)) = self.disk.view.0.as_deref() else { return List::empty(&run.plan) };
        run.shelf.list(holding, &run.facts.numberer().known, &run.plan)
    }

    pub fn begin(
        &mut self,
        run: &Run,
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
        let download = errand.fetch.then(|| Download::new(run, self.disk.view.cursor()));
        self.open = Some(Box::new(OpenSync { sync: *sync, batch, download }));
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
        let token = token(run, id, *home);
        let only_uploads = sync.download.is_none();
        let mut connection = match only_uploads.then(|| run.spares.take(attempt.edge)).flatten() {
            Some(spare) => spare,
            None => run.https.connect(attempt.edge, SILENCE, attempt.meter).await?,
        };
        let mut deliveries = disk.outbox.deliveries();
        let fetched = loop {
            let request = sync.request(run, *home, &disk.outbox, &mut deliveries);
            let (floor, body) = (run.model.floor_at(attempt.edge), request.encode());
            let body = Some(("application/octet-stream", body));
            let reply =
                connection.call(Call { path: "/v1/device/sync", token: &token, body }).await?;
            if attempt.lose_reply {
                return Err(Setback::ReplyLost);
            }
            let reply = read_reply(&request, &reply)?;
            deliveries = note_receipts(&mut disk.outbox, deliveries, &reply)?;
            let fetched = match (&mut sync.download, reply.pieces.first()) {
                (Some(download), Some(piece)) => {
                    download.receive(run, &sync.sync, &mut disk.view, piece, floor)?
                }
                _ => None,
            };
            // With a resend ahead, the list does not yet reflect the phone's own impressions.
            if deliveries.is_empty() && (fetched.is_some() || only_uploads) {
                break fetched;
            }
            if deliveries.is_empty() && reply.catching_up {
                return Err(Setback::CATCHING_UP);
            }
        };
        if only_uploads {
            run.spares.keep(attempt.edge, connection);
        }
        if !disk.outbox.is_safe() {
            return Err(Setback::NOT_SAFE);
        }
        *open = None;
        Ok(fetched)
    }
}

impl OpenSync {
    fn request(
        &self,
        run: &Run,
        home: LedgerId,
        outbox: &Outbox,
        deliveries: &mut [Delivery],
    ) -> SyncRequest {
        let batch_of = |sync: &PlannedSync| {
            if sync.number == self.sync.number {
                return self.batch.clone();
            }
            let mut batch = run.plan.batch(sync);
            sabotage_batch(run, sync, &mut batch);
            batch
        };
        let due = deliveries.iter_mut().take(SyncRequest::UPLOADS_MAX);
        let uploads: Vec<_> = due.map(|it| outbox.upload(run, home, it, batch_of)).collect();
        let is_last =
            uploads.len() == deliveries.len() && deliveries.iter().all(|it| outbox.is_last(it));
        let download = self.download.as_ref().filter(|_| is_last);
        let downloads = download.map(|download| download.course.request().clone());
        SyncRequest {
            version: run.app.version,
            uploads,
            downloads: downloads.into_iter().collect(),
            check: None,
        }
    }
}

impl Download {
    pub fn new(run: &Run, cursor: Cursor) -> Self {
        Self { course: Course::new(run.app.app.edition(run.app.ads), cursor), staged: None }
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
        let fresh = || (view.open(), floor.clone());
        let (mut received, first_floor) = self.staged.take().unwrap_or_else(fresh);
        let floor = first_floor.or_older(floor);
        let sabotage = run.sabotage.filter(|_| sync.number > 0);
        let damaged = sabotage.and_then(|sabotage| sabotage.piece(sync.phone, bytes));
        let piece = Piece::decode(self.course.request(), damaged.as_deref().unwrap_or(bytes))?;
        let mut reader = Reader { run, facts: run.facts.numberer(), sabotage };
        reader.merge(&piece, &mut received)?;
        drop(reader);

        let known = || run.facts.numberer().known;
        let rows = LazyCell::new(|| run.shelf.rows(&received, &known()));
        match self.course.advance(&piece, || Arc::clone(&rows).lacking(&received, &known())) {
            Next::Continue => {
                drop(rows);
                self.staged = Some((received, floor));
            }
            Next::Restart => {}
            Next::Apply => {
                let rows = Arc::clone(&rows);
                // The list does not depend on them, so the sync goes on, and the list is judged too.
                let checked = rows.check_exclusions(self.course.cursor().frontier(), &known());
                if let Err(wrong) = checked {
                    run.score.wrong(format_args!("light phone {}", sync.phone), wrong);
                }
                let holding = run.shelf.hold(rows, &received.bounds, &known());
                let list = run.shelf.list(&holding, &known(), &run.plan);
                let cursor = postcard::to_stdvec(self.course.cursor()).expect("a cursor encodes");
                view.0 = Some(Arc::new((cursor.as_slice().into(), holding)));
                return Ok(Some((list, floor)));
            }
        }
        Ok(None)
    }
}

impl SavedView {
    fn cursor(&self) -> Cursor {
        let decode = |bytes| postcard::from_bytes(bytes).expect("it was encoded here");
        self.0.as_ref().map(|view| decode(&view.0)).unwrap_or_default()
    }

    fn open(&self) -> Received {
        self.0.as_ref().map(|view| view.1.open()).unwrap_or_default()
    }
}

impl From<DownloadError> for Wrong {
    fn from(error: DownloadError) -> Self {
        Self::from_error(error)
    }
}

fn read_reply(request: &SyncRequest, bytes: &bytes::Bytes) -> Result<SyncReply, Wrong> {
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
