//! The last phase: the edges must agree, on exactly the right state, and so must phones.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use driftwood_edge::api::{Digests, EdgeStatus};
use futures_util::{StreamExt, future::join_all, stream};
use rand::seq::IndexedRandom;

use super::{
    bounds::Bounds,
    findings::Finding,
    history::concurrently,
    model::{List, Miscount, Tables},
    operator::{parse_counts, parse_list, parse_tables},
    phone::{Errand, Outcome, Phone},
    run::Run,
    watch::Watch,
};
use crate::workload::PlannedSync;

/// The promise: all connected edges agree this soon after the last write.
pub const AGREE_MAX: Duration = Duration::from_secs(60);
/// An open real phone holds the whole view in memory.
const LAST_SYNCS_AT_ONCE: usize = 16;
const READS_AT_ONCE: usize = 32;
/// Edges may agree before the time is up that the last fault leaves them to be current again.
const CURRENT_MAX: Duration = super::faults::HEAL_MAX;
const SYNC_AGAIN_AFTER: Duration = Duration::from_millis(500);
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
    /// In place of that, if the edges never agreed.
    pub bounds: Option<Bounds>,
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
        run.score.found(
            Finding::EdgesDisagree,
            "the operator",
            format_args!("the edges do not agree after {AGREE_MAX:?}"),
        );
        let cpu_s = run.cluster.cpu_s();
        return Ok(Settled { cpu_s, bounds: judge_bounds(run).await, ..Settled::default() });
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
        run.score.found(Finding::WrongAtTheEnd, "the operator, at the end", wrong);
    }
    watch.check_streams(run, &list).await;
    // Every phone has a last sync, and so has every edge.
    let (edges, phone_count) = (run.cluster.running(), phones.len());
    let last_syncs = phones.into_iter().enumerate().map(|(place, phone)| {
        let edges = edges.iter().copied().skip(place % edges.len()).step_by(phone_count);
        last_syncs(run.clone(), phone, edges.collect(), list.clone())
    });
    concurrently(LAST_SYNCS_AT_ONCE, last_syncs).await?;
    let miscount = Some(run.model.miscount(&tables.counts));
    let agree_after = Some(at.duration_since(last_write_at));
    Ok(Settled { agree_after, agreed_at: Some(at), miscount, bounds: None, cpu_s })
}

/// Reads each edge's counters, as far as it gives them.
async fn judge_bounds(run: &Run) -> Option<Bounds> {
    let read = async |edge| Some((edge, run.model.miscount(&read_counts(run, edge).await?)));
    let reads = stream::iter(run.cluster.running()).map(read).buffered(READS_AT_ONCE);
    let by_edge = Vec::from_iter(reads.collect::<Vec<_>>().await.into_iter().flatten());
    Bounds::judge(&by_edge, &mut run.score.totals().findings)
}

/// Each campaign's counter at one edge, which need not be at rest. `None` if it gives none in time.
pub async fn read_counts(run: &Run, edge: usize) -> Option<Vec<u64>> {
    let rows = tokio::time::timeout(AGREE_MAX, run.operator.rows(edge, "impressions"));
    let counts = parse_counts(&run.plan, &run.model, &rows.await.ok()?.ok()?);
    let reader = format_args!("the operator, at edge {edge}");
    counts.map_err(|wrong| run.score.found(Finding::BadReply, reader, wrong)).ok()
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

/// Syncs at each of these edges until that edge has called a sync current.
async fn last_syncs(
    run: Arc<Run>,
    mut phone: Phone,
    edges: Vec<usize>,
    list: Arc<List>,
) -> anyhow::Result<()> {
    let number = run.plan.phone(phone.id()).syncs.len() as u32 + 1;
    let slice = run.plan.targeting().map(|it| Arc::new(list.only(it.slice_of(phone.id()))));
    let list = slice.unwrap_or(list);
    for edge in edges {
        let (sync, began) = (PlannedSync::empty(phone.id(), number, edge), Instant::now());
        loop {
            let outcome =
                tokio::time::timeout(AGREE_MAX, phone.sync(&run, &sync, Errand::before(None)));
            let Outcome::Finished(..) = outcome.await.unwrap_or(Ok(Outcome::Abandoned))? else {
                run.score.found(Finding::WrongAtTheEnd, phone, "its last sync did not finish");
                return Ok(());
            };
            if let Err(wrong) = phone.list(&run).await?.and_then(|held| held.check_equals(&list)) {
                run.score.found(Finding::WrongAtTheEnd, format_args!("{phone}, at the end"), wrong);
                return Ok(());
            }
            if !must_sync_again(&run, phone.current_at(), edge, began).await {
                break;
            }
        }
    }
    Ok(())
}

/// Whether a phone, whose last syncs at `edge` `began` then, must make another. The edge has agreed
/// with the rest, so it has `CURRENT_MAX` to call one current.
pub async fn must_sync_again(
    run: &Run,
    current_at: Option<usize>,
    edge: usize,
    began: Instant,
) -> bool {
    // One such edge fails the run, and to wait for each of a thousand would take a quarter of an hour.
    if current_at == Some(edge) || run.score.totals().findings.has(Finding::EdgeNotCurrent) {
        return false;
    }
    if began.elapsed() > CURRENT_MAX {
        let what = format_args!("no last sync there was current in {CURRENT_MAX:?}");
        run.score.found(Finding::EdgeNotCurrent, format_args!("edge {edge}"), what);
        return false;
    }
    tokio::time::sleep(SYNC_AGAIN_AFTER).await;
    true
}
