//! Phones that outlast the tool's process, and whose lists are checked later.
//!
//! A real phone has its own disk. A light one is made again from two things that the tool keeps:
//! its outbox as it was when it last connected, and the view that it had at the start.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use anyhow::Context;
use driftwood_protocol::{SyncReply, SyncRequest, download::Cursor};
use serde::{Deserialize, Serialize};

use super::{
    Kind, Phone, SILENCE, SavedView, StaleList, home_ledger, light::Download, process::Process,
    token,
};
use crate::{
    load::{
        https::Call,
        link::{Link, Relay},
        model::List,
        run::Run,
    },
    workload::{PhoneId, PlannedSync},
};

/// The pieces of a new phone's first download, as an edge sent them.
#[derive(Default, Serialize, Deserialize)]
pub struct Installed(Vec<Vec<u8>>);

/// A sync that finished.
pub struct Synced {
    pub list: List,
    /// Each edge that was tried, when, and whether part of the list may have come from it.
    pub tries: Vec<(usize, Instant, bool)>,
    pub link: Arc<Link>,
}

impl Phone {
    /// A real phone in a process of its own, on whatever `folder` holds: `saved` impressions.
    pub fn process(
        run: &Run,
        id: PhoneId,
        home: usize,
        folder: PathBuf,
        saved: u64,
    ) -> anyhow::Result<Self> {
        let profile = run.cluster.folder().profile(token(run, id, home_ledger(run, id, home)))?;
        let relay = run.plan.has_link(id).then(Relay::start).transpose()?;
        let kind = Kind::Process(Box::new(Process::launch(folder, profile, saved, relay)?));
        Ok(Self { id, kind, last_list: None, failover: Default::default(), current_at: None })
    }

    /// What a light phone must have kept before it connects.
    pub fn outbox(&mut self) -> Option<Vec<u8>> {
        let Kind::Light(light) = &mut self.kind else { return None };
        Some(postcard::to_stdvec(light.outbox_mut()).expect("an outbox is only numbers"))
    }

    /// Gives a light phone back its [outbox](Self::outbox).
    pub fn restore_outbox(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if let Kind::Light(light) = &mut self.kind {
            *light.outbox_mut() = postcard::from_bytes(bytes)?;
        }
        Ok(())
    }

    /// Finishes a sync that has [begun](Self::begin), and checks nothing that takes the model.
    /// Each list that is not called current goes to `record`. `None` if the sync was abandoned.
    pub async fn finish(
        &mut self,
        run: &Arc<Run>,
        sync: &PlannedSync,
        record: impl FnMut(StaleList),
    ) -> anyhow::Result<Option<Synced>> {
        // A sync numbered 0 is of the history, which ignores links.
        let link = run.plan.link(sync).filter(|_| sync.number > 0);
        let (link, mut began) = (Link::new(link), Vec::new());
        let note = |edge| began.push((edge, Instant::now(), link.meter.down.load(Relaxed)));
        // A real phone's reply is cut by a relay, for which only a certificate of loopback is good.
        let sync = PlannedSync { lose_reply: sync.lose_reply && !self.is_real(), ..*sync };
        let pass = self.pass(run, &sync, Instant::now()).await;
        let Some((list, _)) = self.retry(run, &sync, pass, &link, note, record).await?.flatten()
        else {
            return Ok(None);
        };
        // The library does not say what a failed attempt received.
        let after = began.iter().skip(1).map(|&(.., bytes)| bytes).chain([u64::MAX]);
        let judge = |(&(edge, at, before), after)| (edge, at, self.is_real() || after > before);
        let tries = began.iter().zip(after).map(judge).collect();
        Ok(Some(Synced { list, tries, link }))
    }
}

impl Installed {
    /// Downloads the view from `edge`.
    pub async fn fetch(run: &Run, edge: usize) -> anyhow::Result<Self> {
        let id = run.plan.phone_count();
        let token = token(run, id, home_ledger(run, id, edge));
        let mut connection = run.https.connect(edge, 10 * SILENCE, &Arc::default()).await?;
        let (mut installed, mut download) =
            (Self::default(), Download::new(run, Cursor::default()));
        loop {
            let (version, downloads) =
                (run.app.version, vec![download.download_state.request().clone()]);
            let request = SyncRequest {
                sdk: Default::default(),
                version,
                uploads: vec![],
                downloads,
                unreflected: Vec::new(),
                check: None,
                takes_packs: false,
                relay: Default::default(),
                saved_under: None,
            };
            let body = Some(("application/octet-stream", request.encode()));
            let call = Call { path: "/v1/device/sync", token: &token, body };
            let reply = SyncReply::decode(&connection.call(call).await?)?;
            let piece = reply.pieces.first().context("the edge is catching up")?;
            installed.0.push(piece.to_vec());
            if merge(run, &mut download, piece)?.is_some() {
                return Ok(installed);
            }
        }
    }

    /// The view that the pieces add up to.
    pub fn view(&self, run: &Run) -> anyhow::Result<SavedView> {
        let mut download = Download::new(run, Cursor::default());
        let mut views = self.0.iter().map(|piece| merge(run, &mut download, piece));
        views.find_map(Result::transpose).context("the installed view is not whole")?
    }
}

/// Gives the view, if this piece ends the download.
fn merge(run: &Run, download: &mut Download, piece: &[u8]) -> anyhow::Result<Option<SavedView>> {
    let (sync, mut view) = (PlannedSync::empty(0, 0, 0), SavedView::default());
    Ok(download.receive(run, &sync, &mut view, piece, run.model.floor())?.map(|_| view))
}
