//! Watching a machine and its own edges: their change streams, counters, digests and costs.

use std::{
    collections::BTreeMap,
    fs,
    sync::Arc,
    time::{Duration, Instant},
};

use driftwood_edge::api::{Digests, EdgeStatus};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::{
    task::JoinSet,
    time::{sleep, sleep_until, timeout},
};

use super::{
    history::{EdgeSample, Event, Sample, Scored},
    play::Player,
};
use crate::{
    load::{
        findings::Finding,
        model::{List, Wrong},
        watch::{Count, Seen, busy_campaigns, follow, read_count, wait_until},
    },
    workload::CampaignId,
};

/// Samples are taken at multiples of this from the start, so that all machines' line up.
pub const SAMPLE_EVERY_S: f64 = 5.0;
const SCORE_EVERY: Duration = Duration::from_secs(1);
const COUNT_EVERY: Duration = Duration::from_secs(2);
const DIGEST_EVERY: Duration = Duration::from_millis(250);
const STATUS_WAIT_MAX: Duration = Duration::from_secs(2);

/// A machine's watchers. They stop when this is dropped.
pub struct Observers {
    streams: BTreeMap<usize, Arc<Mutex<Seen>>>,
    _tasks: JoinSet<()>,
}

impl Observers {
    pub fn start(player: &Arc<Player>) -> Self {
        let (mut tasks, mut streams, run) = (JoinSet::new(), BTreeMap::new(), &player.machine.run);
        for &edge in &player.machine.share.edges {
            let (seen, shared) = (Arc::new(Mutex::new(Seen::new(run))), player.clone());
            let note = move |list: &List, _: &[CampaignId]| {
                shared.journal.note_list(list, |list| Event::Streamed { edge, list });
            };
            tasks.spawn(follow(run.clone(), edge, seen.clone(), note));
            tasks.spawn(read_counters(player.clone(), edge));
            tasks.spawn(read_digests(player.clone(), edge));
            streams.insert(edge, seen);
        }
        tasks.spawn(sample(player.clone()));
        tasks.spawn(keep_score(player.clone()));
        Self { streams, _tasks: tasks }
    }

    /// The edge's change stream must add up to this list.
    pub async fn check_stream(&self, edge: usize, list: &List) -> Result<(), Wrong> {
        wait_until(|| self.streams[&edge].lock().list == *list).await;
        self.streams[&edge].lock().list.check_equals(list)
    }
}

async fn keep_score(player: Arc<Player>) {
    loop {
        sleep(SCORE_EVERY).await;
        note_score(&player);
        _ = player.journal.sync().await;
    }
}

/// Moves what has been found into the journal.
pub fn note_score(player: &Player) {
    let mut totals = player.machine.run.score.totals();
    let findings = totals.findings.take_new();
    let retries = Vec::from_iter(std::mem::take(&mut totals.retries));
    if !findings.is_empty() || !retries.is_empty() {
        player.journal.note(Event::Scored(Box::new(Scored { findings, retries })));
    }
}

async fn read_counters(player: Arc<Player>, edge: usize) {
    let run = &player.machine.run;
    sleep_until(player.journal.at(0.0).into()).await;
    for &campaign in busy_campaigns(run).iter().cycle() {
        let asked_at = Instant::now();
        match read_count(run, edge, campaign).await {
            Ok(Ok(Count { count, is_current })) => {
                let asked_ago_ms = asked_at.elapsed().as_millis() as u32;
                player.journal.note(Event::Counted {
                    edge,
                    campaign,
                    count,
                    is_current,
                    asked_ago_ms,
                });
            }
            Ok(Err(wrong)) => run.score.found(
                Finding::BadReply,
                format_args!("the operator, at edge {edge}"),
                wrong,
            ),
            Err(_) => {}
        }
        sleep(COUNT_EVERY).await;
    }
}

async fn read_digests(player: Arc<Player>, edge: usize) {
    sleep_until(player.journal.at(player.machine.duration_s()).into()).await;
    let mut last = None;
    loop {
        if let Ok(digests) = player.machine.run.operator.get::<Digests>(edge, "/v1/digests").await {
            let text = String::from_iter(digests.relations.into_iter().map(|it| it.digest));
            let hash = xxhash_rust::xxh3::xxh3_64(text.as_bytes());
            if last.replace(hash) != Some(hash) {
                player.journal.note(Event::Digested { edge, hash });
            }
        }
        sleep(DIGEST_EVERY).await;
    }
}

async fn sample(player: Arc<Player>) {
    let (journal, edges) = (&player.journal, &player.machine.share.edges);
    let status = async |&edge| {
        let status = player.machine.run.operator.get::<EdgeStatus>(edge, "/v1/status");
        Some((edge, timeout(STATUS_WAIT_MAX, status).await.ok()?.ok()?))
    };
    let (mut ticks_before, mut before) = (None, BTreeMap::new());
    let times = (0..).map(|step| journal.at(f64::from(step) * SAMPLE_EVERY_S));
    for at in times.filter(|&at| Instant::now() < at + STATUS_WAIT_MAX) {
        sleep_until(at.into()).await;
        let ticks = Ticks::read();
        let statuses = join_all(edges.iter().map(status)).await.into_iter().flatten();
        let since = |(edge, now): (usize, EdgeStatus)| {
            let earlier = before.insert(edge, now.clone())?;
            Some(EdgeSample::between(edge, &earlier, &now))
        };
        let edges = statuses.filter_map(since).collect();
        if let Some(earlier) = ticks_before.replace(ticks) {
            let [busy_percent, stolen_percent] = ticks.percents_since(earlier);
            let sample = Sample { busy_percent, stolen_percent, memory_mb: memory_mb(), edges };
            journal.note(Event::Sampled(Box::new(sample)));
        }
    }
}

impl EdgeSample {
    fn between(edge: usize, earlier: &EdgeStatus, now: &EdgeStatus) -> Self {
        let totals = |status: &EdgeStatus| {
            let gossip_bytes =
                status.received.wire_bytes.saturating_sub(status.received.batch_bytes);
            [status.process.unwrap_or_default().cpu_ms, gossip_bytes / 1000]
        };
        let restarted = now.uptime_s < earlier.uptime_s;
        let ([cpu_ms, gossip_kb], before) = (totals(now), totals(earlier));
        let [cpu_before_ms, gossip_before_kb] = if restarted { [0, 0] } else { before };
        Self {
            edge,
            restarted,
            cpu_ms: cpu_ms.saturating_sub(cpu_before_ms),
            memory_peak_mb: (now.process.unwrap_or_default().memory_peak_bytes / 1_000_000) as u32,
            gossip_kb: gossip_kb.saturating_sub(gossip_before_kb),
        }
    }
}

/// The time of all the machine's cores since it started.
#[derive(Clone, Copy)]
struct Ticks {
    busy: u64,
    stolen: u64,
    all: u64,
}

impl Ticks {
    fn read() -> Self {
        let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
        let mut columns = stat.split_whitespace().skip(1).map_while(|it| it.parse().ok());
        let ticks: [u64; 8] = std::array::from_fn(|_| columns.next().unwrap_or(0));
        let ([.., idle, waiting, _, _, stolen], all) = (ticks, ticks.iter().sum());
        Self { busy: all - idle - waiting - stolen, stolen, all }
    }

    fn percents_since(self, earlier: Self) -> [u8; 2] {
        let all = self.all.saturating_sub(earlier.all).max(1);
        [self.busy.saturating_sub(earlier.busy), self.stolen.saturating_sub(earlier.stolen)]
            .map(|ticks| (100 * ticks / all) as u8)
    }
}

fn memory_mb() -> u32 {
    let info = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let kib = |name| {
        let line = info.lines().find_map(|line| line.strip_prefix(name));
        line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok()).unwrap_or(0)
    };
    (kib("MemTotal:").saturating_sub(kib("MemAvailable:")) * 1024 / 1_000_000) as u32
}
