//! The end of a machine's run: each of its edges' tables are read in full. The edge's list, its
//! change stream and the phones must then show exactly what those tables give.

use anyhow::{Context, ensure};
use driftwood_edge::api::{Digests, JsonRow};
use futures_util::future::join_all;
use tokio::time::timeout;

use super::{
    history::{self, Event},
    observe::Observers,
    play::Player,
    prepare::persist,
};
use crate::{
    load::{
        model::{List, Tables},
        operator::parse_list,
        phone::{Errand, Phone},
        run::Run,
        settle::{AGREE_MAX, read_tables},
    },
    workload::PlannedSync,
};

/// Each wait is bounded, so the history gets its end however wrong things are.
pub async fn end(player: &Player, observers: &Observers) -> anyhow::Result<()> {
    let (run, mut hashes, mut lists) = (&player.machine.run, Vec::new(), Vec::new());
    for &edge in &player.machine.share.edges {
        let read = timeout(AGREE_MAX, persist(async || read_at_rest(run, edge).await)).await;
        // An edge that gives nothing has no hash, which fails the check.
        let Ok(Ok((tables, ads))) = read else { continue };
        let (list, shown) = (tables.list(), parse_list(&run.plan, &run.model, &ads));
        if let Err(wrong) = shown.and_then(|shown| shown.check_equals(&list)) {
            player.wrong(format!("the operator, at edge {edge}, at the end"), wrong);
        }
        if let Err(wrong) = observers.check_stream(edge, &list).await {
            player.wrong(format!("the change stream of edge {edge}"), wrong);
        }
        if hashes.is_empty() {
            history::save(&player.machine.dir.join("tables"), &tables)?;
        }
        hashes.push((edge, history::hash(&tables)));
        lists.push((edge, list));
    }
    let sync = async |(mut phone, (edge, list)): (Phone, &(usize, List))| {
        let synced = timeout(AGREE_MAX, last_sync(player, &mut phone, *edge, list)).await;
        if let Err(error) = synced.context("its sync did not finish").flatten() {
            player.wrong(format!("{phone}, at the end"), error);
        }
    };
    let phones = std::mem::take(&mut *player.kept.lock());
    join_all(phones.into_iter().zip(lists.iter().cycle()).map(sync)).await;
    observers.note_score(player);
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

async fn last_sync(
    player: &Player,
    phone: &mut Phone,
    edge: usize,
    list: &List,
) -> anyhow::Result<()> {
    let (run, sync) = (&player.machine.run, PlannedSync::empty(phone.id(), u32::MAX, edge));
    phone.begin(run, &sync, Vec::new(), Errand::before(None)).await?;
    let synced = phone.finish(run, &sync, drop).await?.context("it gave up")?;
    Ok(synced.list.check_equals(list)?)
}
