//! A light phone: the real protocol, with its own token and writer, and no disk.
//!
//! It asks what the device library would ask, in the same order: uploads first, and the download
//! with the last of them. Between syncs it takes a few hundred bytes, and its [`Shelved`] view.

use std::sync::Arc;

use driftwood_protocol::{
    LedgerId, SyncReply, SyncRequest,
    download::{Course, Cursor, Item, Next, Piece},
};

use super::{
    Attempt, Errand, Fetched, SILENCE, Setback,
    holding::{Holding, Merging, Shelved},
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

/// The view that a phone holds, and its cursor. Clones share it.
#[derive(Clone, Default)]
pub struct SavedView(Option<Arc<(Cursor, Shelved)>>);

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
    staged: Option<(Merging, Floor)>,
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
        self.disk.view.take_out().list(&run.facts.numberer().known, &run.plan)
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
        let cursor = self.disk.view.0.as_ref().map(|view| view.0.clone()).unwrap_or_default();
        let download = errand.fetch.then(|| Download::new(run, cursor));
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
            insists: false,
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
        let facts = &mut run.facts.numberer();
        let fresh = || (Merging::new(view.take_out()), floor.clone());
        let (mut merging, first_floor) = self.staged.take().unwrap_or_else(fresh);
        let floor = first_floor.or_older(floor);
        let request = self.course.request().clone();
        let piece = Piece::decode(&request, bytes).map_err(Wrong::from_error)?;
        let mut first_wrong = None;
        let mut merge = |item: Item<'_, '_>| {
            if let Err(wrong) = merging.merge(item, facts, &run.plan, &run.model) {
                first_wrong.get_or_insert(wrong);
            }
        };
        let visited = match run.sabotage.filter(|_| sync.number > 0) {
            Some(sabotage) => piece.visit(|item| sabotage.item(item, &mut merge)),
            None => piece.visit(merge),
        };
        visited.map_err(Wrong::from_error)?;
        first_wrong.map_or(Ok(()), Err)?;

        match self.course.advance(&piece, || merging.lacking(&facts.known)) {
            Next::Continue => self.staged = Some((merging, floor)),
            Next::Restart => {}
            Next::Apply => {
                let holding = merging.finish(&facts.known);
                let list = holding.list(&facts.known, &run.plan);
                view.0 = Some(Arc::new((self.course.cursor().clone(), run.shelf.put(holding))));
                return Ok(Some((list, floor)));
            }
        }
        Ok(None)
    }
}

impl SavedView {
    fn take_out(&self) -> Holding {
        self.0.as_ref().map(|view| view.1.take_out()).unwrap_or_default()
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
