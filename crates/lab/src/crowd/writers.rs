//! The crowd. To be quick, each request speaks for as many writers as a request may.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use driftwood_flow::App;
use driftwood_lattice::Lane;
use driftwood_protocol::{Cell, LedgerId, Mark, SyncRequest, Update, Updates, Upload, VersionId};
use futures_util::future::try_join_all;
use indicatif::ProgressBar;

use super::{CAMPAIGNS, CARRIER, KEEPER, PATIENCE};
use crate::load::{
    cluster::{APP_SQL, Cluster},
    https::{Call, Https},
};

/// So many requests are under way at once. Every tenth connection is to the carrier.
const CONNECTIONS: u64 = 30;
const WRITERS: u64 = SyncRequest::UPLOADS_MAX as u64;

/// Has `phones` writers add up to `impressions`, evenly over the campaigns.
pub async fn play(cluster: &Cluster, phones: u64, impressions: u64) -> Result<()> {
    let (app, https) = (App::from_sql(APP_SQL)?, Https::new(cluster.folder())?);
    let (signer, progress) = (cluster.folder().signer()?, ProgressBar::new(phones));
    let play_share = async |number: u64| {
        let edge = if number.is_multiple_of(10) { CARRIER } else { KEEPER };
        let mut connection = https.connect(edge, PATIENCE, &Arc::default()).await?;
        for first in (number * WRITERS..phones).step_by((CONNECTIONS * WRITERS) as usize) {
            let token =
                signer.mint(&format!("crowd {first}"), "phone", 0, Duration::from_secs(3600));
            let request = request(&app, first..first + WRITERS, impressions / phones)?;
            let (body, began) =
                (Some(("application/octet-stream", request.encode())), Instant::now());
            let call = || Call { path: "/v1/device/sync", token: &token, body: body.clone() };
            while let Err(error) = connection.call(call()).await {
                ensure!(began.elapsed() < PATIENCE, "edge {edge} keeps refusing: {error}");
                tokio::time::sleep(Duration::from_secs(1)).await;
                connection =
                    https.connect(edge, PATIENCE, &Arc::default()).await.unwrap_or(connection);
            }
            progress.inc(WRITERS);
        }
        anyhow::Ok(())
    };
    try_join_all((0..CONNECTIONS).map(play_share)).await?;
    progress.finish_and_clear();
    Ok(())
}

fn request(app: &App, writers: Range<u64>, amount: u64) -> Result<SyncRequest> {
    let Some(tally) = app.find("impressions") else { bail!("the application counts nothing") };
    let upload = |nonce: u64| {
        let cell = Cell { tally, lane: Lane::Up, key: ((nonce % CAMPAIGNS) as i64).into() };
        let updates = Updates::pack([&Update { cell, amount }]).encode();
        Upload { ledger: LedgerId(0), nonce, base: Mark::default(), updates, withdrawn: 0 }
    };
    let uploads = writers.map(upload).collect();
    Ok(SyncRequest {
        sdk: Default::default(),
        version: VersionId::first(app),
        uploads,
        downloads: Vec::new(),
        unreflected: Vec::new(),
        check: None,
        takes_packs: false,
        relay: Default::default(),
        saved_under: None,
    })
}
