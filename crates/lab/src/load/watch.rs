//! Watching each edge while the load runs: its change stream, its counters and its gossip.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Context;
use driftwood_edge::api::{Change, ReadRequest};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::{
    findings::Finding,
    gossip::Gossip,
    https::{CallError, broken},
    model::{List, Wrong},
    operator::{parse_ad, parse_count},
    run::Run,
    settle::AGREE_MAX,
};
use crate::workload::CampaignId;

const POLL_EVERY: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How many campaigns' counters are read, in turn.
const COUNTERS: usize = 4;
/// A change stream begins with the whole list, which is 9 MB of JSON.
const SNAPSHOTS_AT_ONCE: usize = 64;

/// The watchers of every edge. They stop when this is dropped.
pub struct Watch {
    edges: Vec<Arc<Mutex<Seen>>>,
    pub gossip: Arc<Gossip>,
    tasks: JoinSet<()>,
}

/// What one edge has shown.
pub struct Seen {
    /// Its list, according to its change stream.
    pub list: List,
    /// Whether the stream has delivered the whole list.
    is_current: bool,
}

impl Seen {
    pub fn new(run: &Run) -> Self {
        Self { list: List::empty(&run.plan), is_current: false }
    }
}

impl Watch {
    /// Returns once every edge's change stream is current.
    pub async fn start(run: &Arc<Run>) -> anyhow::Result<Self> {
        let seen = || Seen::new(run);
        let edges: Vec<_> = (0..run.plan.edges()).map(|_| Arc::new(Mutex::new(seen()))).collect();
        let mut tasks = JoinSet::new();
        for (first, some) in (0..).step_by(SNAPSHOTS_AT_ONCE).zip(edges.chunks(SNAPSHOTS_AT_ONCE)) {
            for (edge, seen) in (first..).zip(some) {
                let shared = run.clone();
                let note = move |_: &List, dropped: &[CampaignId]| {
                    dropped.iter().for_each(|&campaign| shared.model.dropped(edge, campaign));
                };
                tasks.spawn(follow(run.clone(), edge, seen.clone(), note));
            }
            let all_current = wait_until(|| some.iter().all(|seen| seen.lock().is_current)).await;
            all_current.context("an edge's change stream does not start")?;
        }
        let (gossip, counters) = (Arc::new(Gossip::new(edges.len())), busy_campaigns(run));
        for edge in 0..edges.len() {
            tasks.spawn(read_counters(run.clone(), edge, counters.clone()));
            tasks.spawn(gossip.clone().follow(run.clone(), edge));
        }
        Ok(Self { edges, gossip, tasks })
    }

    /// Each edge's change stream must add up to the final list.
    pub async fn check_streams(&self, run: &Run, list: &List) {
        let edges = run.cluster.running();
        wait_until(|| edges.iter().all(|&edge| self.edges[edge].lock().list == *list)).await;
        for edge in edges {
            if let Err(wrong) = self.edges[edge].lock().list.check_equals(list) {
                run.score.found(
                    Finding::BadStream,
                    format_args!("the change stream of edge {edge}"),
                    wrong,
                );
            }
        }
    }

    /// Stops asking the edges anything.
    pub async fn stop(&mut self) {
        self.tasks.shutdown().await;
    }
}

/// `None` if it does not hold within [`AGREE_MAX`].
pub async fn wait_until(holds: impl Fn() -> bool) -> Option<()> {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(RETRY_AFTER).await;
        }
    };
    tokio::time::timeout(AGREE_MAX, waiting).await.ok()
}

/// Campaigns drawn as impressions are, so most likely hot ones.
pub fn busy_campaigns(run: &Run) -> Vec<CampaignId> {
    let syncs = run.plan.phones().flat_map(|phone| phone.syncs);
    syncs.flat_map(|sync| run.plan.batch(&sync)).take(COUNTERS).collect()
}

/// Follows the edge's list, starting afresh whenever the stream breaks.
/// Tells `note` each new list, and the campaigns that have left it.
pub async fn follow(
    run: Arc<Run>,
    edge: usize,
    seen: Arc<Mutex<Seen>>,
    note: impl Fn(&List, &[CampaignId]),
) {
    loop {
        if let Ok(Err(wrong)) = follow_once(&run, edge, &seen, &note).await {
            run.score.found(
                Finding::BadStream,
                format_args!("the change stream of edge {edge}"),
                wrong,
            );
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

async fn follow_once(
    run: &Run,
    edge: usize,
    seen: &Mutex<Seen>,
    note: &impl Fn(&List, &[CampaignId]),
) -> Result<Result<(), Wrong>, CallError> {
    let (_connection, mut body) = run.operator.follow(edge, "/v1/relations/ads/changes").await?;
    // After a reset, the list is built aside until it is current.
    let (mut unread, mut event, mut rebuilt) = (Vec::new(), String::new(), None);
    while let Some(frame) = body.frame().await {
        let data = frame.map_err(broken)?.into_data().unwrap_or_default();
        for part in data.split_inclusive(|&byte| byte == b'\n') {
            unread.extend_from_slice(part);
            let Some(line) = unread.strip_suffix(b"\n") else { continue };
            if let Some(name) = line.strip_prefix(b"event:") {
                event = String::from_utf8_lossy(name).trim().to_owned();
            } else if let Some(data) = line.strip_prefix(b"data:")
                && let Err(wrong) = apply(run, &mut seen.lock(), &mut rebuilt, &event, data, note)
            {
                return Ok(Err(wrong));
            }
            unread.clear();
        }
    }
    Ok(Ok(()))
}

fn apply(
    run: &Run,
    seen: &mut Seen,
    rebuilt: &mut Option<List>,
    event: &str,
    data: &[u8],
    note: &impl Fn(&List, &[CampaignId]),
) -> Result<(), Wrong> {
    let left: Vec<_> = match (event, rebuilt.as_mut()) {
        ("reset", _) => {
            *rebuilt = Some(List::empty(&run.plan));
            return Ok(());
        }
        ("change", Some(list)) => return change(run, list, data).map(drop),
        ("change", None) => change(run, &mut seen.list, data)?,
        ("current", Some(list)) => {
            std::mem::swap(&mut seen.list, list);
            let changed = seen.list.differences(list).collect();
            (*rebuilt, seen.is_current) = (None, true);
            changed
        }
        _ => return Ok(()),
    };
    let dropped = left.into_iter().filter(|&campaign| seen.list.get(campaign).is_none());
    note(&seen.list, &Vec::from_iter(dropped));
    Ok(())
}

/// Applies a change, which must fit the list, and gives the campaigns whose rows it removed.
fn change(run: &Run, list: &mut List, data: &[u8]) -> Result<Vec<CampaignId>, Wrong> {
    let change: Change = serde_json::from_slice(data).map_err(Wrong::from_error)?;
    let mut removed = Vec::new();
    for (rows, adding) in [(&change.removed, false), (&change.added, true)] {
        for row in rows {
            let (campaign, payload) = parse_ad(&run.model, row)?;
            let (before, after) =
                if adding { (None, Some(payload)) } else { (Some(payload), None) };
            if list.get(campaign) != before {
                return Err(Wrong(format!(
                    "a change of campaign {campaign} does not fit the list"
                )));
            }
            list.set(campaign, after);
            removed.extend((!adding).then_some(campaign));
        }
    }
    Ok(removed)
}

/// An edge's counter must lie between what is settled and what was sent, and never fall.
async fn read_counters(run: Arc<Run>, edge: usize, campaigns: Vec<CampaignId>) {
    let mut highest = BTreeMap::new();
    tokio::time::sleep(POLL_EVERY.mul_f64(edge as f64 / run.plan.edges() as f64)).await;
    for &campaign in campaigns.iter().cycle() {
        tokio::time::sleep(POLL_EVERY).await;
        let floor = run.model.floor_at(edge);
        let Ok(row) = read_count(&run, edge, campaign).await else { continue };
        let reader = format_args!("the operator, at edge {edge}");
        let Count { count, is_current } = match row {
            Ok(count) => count,
            Err(wrong) => {
                run.score.found(Finding::BadReply, reader, wrong);
                continue;
            }
        };
        let before = highest.entry(campaign).or_insert(0);
        match run.model.check_count(campaign, count, &floor) {
            Ok(()) if count >= *before => *before = count,
            Ok(()) => {
                let what = format!("count {campaign}: {before}, {count}");
                run.score.found(Finding::BackwardRead, reader, what);
            }
            Err(wrong) => {
                let kind = run.model.kind_of_wrong_count(campaign, count, is_current);
                run.score.found(kind, reader, wrong);
            }
        }
    }
}

/// A counter, as an edge gave it.
pub struct Count {
    pub count: u64,
    pub is_current: bool,
}

/// One campaign's counter, at one edge.
pub async fn read_count(
    run: &Run,
    edge: usize,
    campaign: CampaignId,
) -> Result<Result<Count, Wrong>, CallError> {
    let (relation, key) = ("impressions".into(), vec![campaign.into()]);
    let request = ReadRequest { relation, key, ..ReadRequest::default() };
    let page = run.operator.read(edge, &request).await?;
    let count = page.rows.first().map_or(Ok(0), |row| Ok(parse_count(&run.model, row)?.1));
    Ok(count.map(|count| Count { count, is_current: page.current }))
}
