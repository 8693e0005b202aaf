//! The last phase: the edges must agree, on exactly the right state, and so must phones.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use driftwood_edge::api::{Digests, EdgeStatus};
use futures_util::future::join_all;
use rand::seq::IndexedRandom;

use super::{
    history::concurrently,
    model::{List, Miscount, Tables},
    operator::{parse_list, parse_tables},
    phone::{Errand, Outcome, Phone},
    run::Run,
    watch::Watch,
};
use crate::workload::PlannedSync;

/// The promise: all connected edges agree this soon after the last write.
pub const AGREE_MAX: Duration = Duration::from_secs(60);
/// An open real phone holds the whole view in memory.
const LAST_SYNCS_AT_ONCE: usize = 16;
const POLL_EVERY: Duration = Duration::from_millis(50);
/// A large cluster is polled whole only once this many of its edges, drawn anew each time, agree.
const SAMPLE_EDGES: usize = 24;

/// How the run ended.
#[derive(Default)]
pub struct Settled {
    /// `None` if the edges never agreed.
    pub agree_after: Option<Duration>,
    pub agreed_at: Option<Instant>,
    pub miscount: Option<Miscount>,
    /// The CPU time that the edges had used when they agreed.
    pub cpu_s: f64,
}

/// The moment when every edge showed the same, and what they showed.
pub struct Agreement {
    at: Instant,
    cpu_s: f64,
    tables: Tables,
}

/// Checks the final state of the edges, and then of `phones` after one more sync.
pub async fn settle(
    run: &Arc<Run>,
    phones: Vec<Phone>,
    last_write_at: Instant,
    watch: &Watch,
) -> anyhow::Result<Settled> {
    eprintln!("settling");
    let Some(Agreement { at, cpu_s, tables }) = await_agreement(run).await? else {
        run.score.wrong("the operator", format_args!("the edges do not agree after {AGREE_MAX:?}"));
        let cpu_s = run.cluster.cpu_s();
        return Ok(Settled { cpu_s, ..Settled::default() });
    };
    run.model.agreed();
    let edge = run.cluster.running()[0];
    let list = Arc::new(tables.list());
    let shown = parse_list(&run.plan, &run.model, &run.operator.rows(edge, "ads").await?);
    let checks = [
        run.model.check_tables(&tables, &run.model.floor()),
        shown.and_then(|shown| shown.check_equals(&list)),
    ];
    for wrong in checks.into_iter().filter_map(Result::err) {
        run.score.wrong("the operator, at the end", wrong);
    }
    watch.check_streams(run, &list).await;
    concurrently(
        LAST_SYNCS_AT_ONCE,
        phones.into_iter().map(|phone| last_sync(run.clone(), phone, list.clone())),
    )
    .await?;
    let miscount = Some(run.model.miscount(&tables.counts));
    let agree_after = Some(at.duration_since(last_write_at));
    Ok(Settled { agree_after, agreed_at: Some(at), miscount, cpu_s })
}

/// Polls every edge until all give the same digests, or for [`AGREE_MAX`].
///
/// Edges can agree for a moment while a batch is still in transit between them. So an agreement
/// that lacks impressions stands only once no edge holds a batch that is not folded.
pub async fn await_agreement(run: &Run) -> anyhow::Result<Option<Agreement>> {
    let deadline = Instant::now() + AGREE_MAX;
    let mut short = None;
    while Instant::now() < deadline {
        let drained = short.is_some() && nothing_in_transit(run).await;
        let edges = run.cluster.running();
        if sample_agrees(run, &edges).await
            && let Some(digests) = common_digests(run, &edges).await
        {
            let (at, cpu_s) = (Instant::now(), run.cluster.cpu_s());
            let tables = read_tables(run, edges[0]).await?;
            if common_digests(run, &edges).await == Some(digests) {
                if drained || run.model.miscount(&tables.counts).lost == 0 {
                    return Ok(Some(Agreement { at, cpu_s, tables }));
                }
                short = Some(Agreement { at, cpu_s, tables });
            }
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
    Ok(short)
}

async fn sample_agrees(run: &Run, edges: &[usize]) -> bool {
    let sample = Vec::from_iter(edges.sample(&mut rand::rng(), SAMPLE_EDGES).copied());
    edges.len() <= 2 * SAMPLE_EDGES || common_digests(run, &sample).await.is_some()
}

async fn common_digests(run: &Run, edges: &[usize]) -> Option<Digests> {
    let polls = edges.iter().map(|&edge| run.operator.get(edge, "/v1/digests"));
    let digests: Vec<Digests> = join_all(polls).await.into_iter().collect::<Result<_, _>>().ok()?;
    digests.iter().all(|other| *other == digests[0]).then(|| digests.into_iter().next())?
}

async fn nothing_in_transit(run: &Run) -> bool {
    let polls = run.cluster.running().into_iter().map(|edge| run.operator.get(edge, "/v1/status"));
    let is_drained = |status: EdgeStatus| {
        status.carried_batches == 0 && status.ledgers.iter().all(|kept| kept.unfolded_batches == 0)
    };
    join_all(polls).await.into_iter().all(|status| status.is_ok_and(is_drained))
}

/// Every row of every base variable, at one edge.
pub async fn read_tables(run: &Run, edge: usize) -> anyhow::Result<Tables> {
    let rows = |relation| run.operator.rows(edge, relation);
    let (campaigns, contracts, impressions) =
        tokio::try_join!(rows("campaigns"), rows("contracts"), rows("impressions"))?;
    Ok(parse_tables(&run.plan, &run.model, [&campaigns, &contracts, &impressions])?)
}

async fn last_sync(run: Arc<Run>, mut phone: Phone, list: Arc<List>) -> anyhow::Result<()> {
    let planned = run.plan.phone(phone.id());
    let slice = run.plan.targeting().map(|it| Arc::new(list.only(it.slice_of(phone.id()))));
    let (list, edges) = (slice.unwrap_or(list), run.cluster.running());
    let edge = edges[phone.id() as usize % edges.len()];
    let sync = PlannedSync::empty(phone.id(), planned.syncs.len() as u32 + 1, edge);
    match phone.sync(&run, &sync, Errand::before(None)).await? {
        Outcome::Finished(..) => {
            if let Err(wrong) = phone.list(&run).await?.and_then(|held| held.check_equals(&list)) {
                run.score.wrong(format_args!("{phone}, at the end"), wrong);
            }
        }
        Outcome::Abandoned => run.score.wrong(phone, "its last sync did not finish"),
    }
    Ok(())
}
