//! The end of a machine's run: each of its edges' tables are read in full. The edge's list, its
//! change stream and the phones must then show exactly what those tables give.

use std::{sync::Arc, time::Instant};

use anyhow::{Context, ensure};
use driftwood_edge::api::{Digests, JsonRow};
use futures_util::future::join_all;
use tokio::time::timeout;

use super::{
    history::{self, Event},
    observe::{Observers, note_score},
    play::Player,
    prepare::persist,
};
use crate::{
    load::{
        findings::Finding,
        model::{List, Tables},
        operator::parse_list,
        phone::{Errand, Phone},
        run::Run,
        settle::{AGREE_MAX, must_sync_again, read_counts, read_tables},
    },
    workload::PlannedSync,
};

/// Each wait is bounded, so the history gets its end however wrong things are.
pub async fn end(player: &Player, observers: &Observers) -> anyhow::Result<()> {
    let (run, mut hashes, mut lists) = (&player.machine.run, Vec::new(), Vec::new());
    for &edge in &player.machine.share.edges {
        let read = timeout(AGREE_MAX, persist(async || read_at_rest(run, edge).await)).await;
        let asked_at = Instant::now();
        if let Some(counts) = read_counts(run, edge).await {
            let asked_ago_ms = asked_at.elapsed().as_millis() as u32;
            player.journal.note(Event::LastCounts { edge, counts, asked_ago_ms });
        }
        // An edge that does not come to rest has no hash, which fails the check.
        let Ok(Ok((tables, ads))) = read else { continue };
        let (list, shown) = (tables.list(), parse_list(&run.plan, &run.model, &ads));
        if let Err(wrong) = shown.and_then(|shown| shown.check_equals(&list)) {
            run.score.found(
                Finding::WrongAtTheEnd,
                format!("the operator, at edge {edge}, at the end"),
                wrong,
            );
        }
        if let Err(wrong) = observers.check_stream(edge, &list).await {
            run.score.found(Finding::BadStream, format!("the change stream of edge {edge}"), wrong);
        }
        if hashes.is_empty() {
            history::save(&player.machine.dir.join("tables"), &tables)?;
        }
        hashes.push((edge, history::hash(&tables)));
        lists.push((edge, list));
    }
    let phones = std::mem::take(&mut *player.kept.lock());
    let phone_count = phones.len();
    // Every phone has a last sync, and so has every edge.
    let sync = async |(place, mut phone): (usize, Phone)| {
        let syncs = async {
            for (edge, list) in lists.iter().skip(place % lists.len().max(1)).step_by(phone_count) {
                let synced = timeout(AGREE_MAX, last_syncs(run, &mut phone, *edge, list)).await;
                synced.context("its sync did not finish")??;
            }
            anyhow::Ok(())
        };
        if let Err(error) = syncs.await {
            run.score.found(Finding::WrongAtTheEnd, format!("{phone}, at the end"), error);
        }
    };
    join_all(phones.into_iter().enumerate().map(sync)).await;
    note_score(player);
    player.journal.note(Event::Ended { tables: hashes });
    player.journal.sync().await
}

/// The tables and the list, unless they changed meanwhile: pages are no snapshot.
async fn read_at_rest(run: &Run, edge: usize) -> anyhow::Result<(Tables, Vec<JsonRow>)> {
    let digests = || run.operator.get::<Digests>(edge, "/v1/digests");
    let before = digests().await?;
    let read = (read_tables(run, edge).await?, run.operator.rows(edge, "ads").await?);
    ensure!(digests().await? == before, "it is still changing");
    Ok(read)
}

/// Syncs at `edge` until it has called a sync current.
async fn last_syncs(
    run: &Arc<Run>,
    phone: &mut Phone,
    edge: usize,
    list: &List,
) -> anyhow::Result<()> {
    let (sync, began) = (PlannedSync::empty(phone.id(), u32::MAX, edge), Instant::now());
    loop {
        phone.begin(run, &sync, Vec::new(), Errand::before(None)).await?;
        let synced = phone.finish(run, &sync, drop).await?.context("it gave up")?;
        synced.list.check_equals(list)?;
        if !must_sync_again(run, phone.current_at(), edge, began).await {
            return Ok(());
        }
    }
}
