//! The first phase, untimed: the catalog, days of edits, and each phone's one sync among them.
//!
//! Every phone really uploads its batch, and real phones really download. Light phones that share
//! a home edge and a *stop* share one download, made by that edge's *scout*. A phone's stop is at
//! or before its true time, so its list is never newer than it should be.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Context;
use driftwood_edge::api::{Durability, Health, ReadRequest};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde_json::Value as Json;

use super::{
    operator::{new_contract, operation},
    phone::{Errand, Outcome, Phone, SavedView},
    run::Run,
    settle,
};
use crate::workload::{Change, PhoneId, Plan, PlannedSync};

/// Stops are this far apart, or [`STOP_GAP_SHARE`] of the time offline if that is more.
const STOP_GAP_S: f64 = 300.0;
const STOP_GAP_SHARE: f64 = 0.01;
/// At least this many of the phones that sync during the load are real.
pub const REAL_PHONES: usize = 100;
const WRITE_ROWS_MAX: usize = 2000;
const SCOUTS_AT_ONCE: usize = 128;
/// An upload mostly waits for two commits, so many must be open to keep the edges busy.
const VISITS_PER_EDGE: usize = 256;
/// A thousand edges on one machine take minutes to start, and to merge the catalog.
const PATIENCE: Duration = Duration::from_secs(600);
/// For later edits to reach an edge: as long as is promised.
const SPREAD_MAX: Duration = Duration::from_secs(60);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

/// Plays the history, and gives every phone as it is when the load starts.
pub async fn play(run: &Arc<Run>, real_phones: usize) -> anyhow::Result<Vec<Phone>> {
    let began = Instant::now();
    await_edges(run).await?;
    let mut editor = Editor::load_catalog(run).await?;
    let (stops, mut phones) = enrol(run, real_phones)?;
    phones.reserve_exact(stops.values().map(Vec::len).sum());
    let at_once = run.gate.width().min(VISITS_PER_EDGE * run.plan.edges());
    let (mut scouts, mut report_at) = (BTreeMap::new(), began);
    for (offline_s, visitors) in stops.into_iter().rev() {
        if Instant::now() >= report_at {
            let (hours, done, all) =
                (offline_s as f64 / 3600.0, phones.len(), run.plan.phone_count());
            let taken_s = began.elapsed().as_secs();
            eprintln!(
                "history: {taken_s} s, {hours:.1} hours before the load, {done} of {all} phones"
            );
            report_at = Instant::now() + PROGRESS_EVERY;
        }
        editor.play_until(-(offline_s as f64)).await?;
        let views = send_scouts(run, &mut scouts, &visitors, &editor.read_token).await?;
        let visits = visitors.into_iter().map(|phone| visit(run.clone(), phone, views.clone()));
        phones.extend(concurrently(at_once, visits).await?);
    }
    run.spares.clear();
    editor.play_until(0.0).await?;
    // The tool numbers each row the first time that it sees it, under a lock. Left to the load's
    // first replies, that would stall every phone for half a second.
    let last_scout = Phone::light(run, run.plan.phone_count() + run.plan.edges() as PhoneId, 0);
    await_edits(run, 0..run.plan.edges(), &editor.read_token, SPREAD_MAX).await?;
    scout_edge(run.clone(), 0, last_scout).await?;
    settle::await_agreement(run).await?.context("the edges do not agree after the history")?;
    run.model.agreed();
    Ok(phones)
}

/// Waits until every edge says that it is ready.
pub async fn await_edges(run: &Run) -> anyhow::Result<()> {
    let all_ready = async {
        for edge in 0..run.plan.edges() {
            while run.operator.get::<Health>(edge, "/ready").await.is_err() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    };
    tokio::time::timeout(PATIENCE, all_ready).await.context("the edges did not become ready")
}

/// Phones by their stops, in seconds before the load.
type Stops = BTreeMap<u64, Vec<Phone>>;

/// Makes the phones: those that have a history, and those that have none.
fn enrol(run: &Run, real_phones: usize) -> anyhow::Result<(Stops, Vec<Phone>)> {
    let real = choose_real(&run.plan, real_phones);
    run.score.totals().real_phones = real.len() as u64;
    let (mut stops, mut fresh) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for planned in run.plan.phones() {
        let phone = match real.binary_search(&planned.id) {
            Ok(_) => Phone::real(run, planned.id, planned.home)?,
            Err(_) => Phone::light(run, planned.id, planned.home),
        };
        match planned.history {
            Some(sync) => stops.entry(stop_s(-sync.due_s)).or_default().push(phone),
            None => fresh.push(phone),
        }
    }
    Ok((stops, fresh))
}

/// Real phones, in order: from each cohort in proportion, and evenly within it. The first restored
/// phone and the first to lose a reply are real too, since so few draw those by chance.
fn choose_real(plan: &Plan, real_phones: usize) -> Vec<PhoneId> {
    let syncing = |phones: std::ops::Range<PhoneId>| {
        Vec::from_iter(phones.filter(|&id| !plan.phone(id).syncs.is_empty()))
    };
    let cohorts: Vec<_> = plan.cohorts().map(|(_, phones)| syncing(phones)).collect();
    let all: usize = cohorts.iter().map(Vec::len).sum();
    let mut real = Vec::new();
    for phones in cohorts.iter().filter(|phones| !phones.is_empty()) {
        let count = (real_phones * phones.len()).div_ceil(all).min(phones.len());
        real.extend((0..count).map(|n| phones[n * phones.len() / count]));
        for rare in [|sync: &PlannedSync| sync.restored, |sync: &PlannedSync| sync.lose_reply] {
            real.extend(phones.iter().find(|&&id| plan.phone(id).syncs.iter().any(rare)));
        }
    }
    real.sort_unstable();
    real.dedup();
    real
}

/// The time offline, rounded up to the next stop.
pub fn stop_s(offline_s: f64) -> u64 {
    let even_until_s = STOP_GAP_S / STOP_GAP_SHARE;
    let stop_s = if offline_s <= even_until_s {
        (offline_s / STOP_GAP_S).ceil() * STOP_GAP_S
    } else {
        let ratio = 1.0 + STOP_GAP_SHARE;
        even_until_s * ratio.powf((offline_s / even_until_s).log(ratio).ceil())
    };
    stop_s.ceil() as u64
}

/// Makes the history's edits at edge 0, many in a request.
pub struct Editor<'a> {
    run: &'a Run,
    played: usize,
    /// Stands for every edit so far.
    read_token: String,
}

impl<'a> Editor<'a> {
    /// For a cluster that has the catalog.
    pub fn new(run: &'a Run) -> Self {
        Self { run, played: 0, read_token: String::new() }
    }

    pub async fn load_catalog(run: &'a Run) -> anyhow::Result<Self> {
        let mut editor = Self::new(run);
        let contracts = (0..).zip(run.plan.contracts());
        let contracts =
            contracts.map(|(id, &on)| (Change::SetActive(id, on), new_contract(id, on)));
        editor.write(contracts).await?;
        let campaigns = (0..).zip(run.plan.campaigns()).map(|(id, &row)| Change::Insert(id, row));
        editor.write(campaigns.map(|change| (change, operation(&run.plan, change)))).await?;
        await_edits(run, 0..run.plan.edges(), &editor.read_token, PATIENCE).await?;
        Ok(editor)
    }

    pub async fn play_until(&mut self, end_s: f64) -> anyhow::Result<()> {
        let plan = &self.run.plan;
        let left = &plan.edits().0[self.played..];
        let due = &left[..left.partition_point(|edit| edit.due_s <= end_s)];
        self.played += due.len();
        self.write(due.iter().map(|edit| (edit.change, operation(plan, edit.change)))).await
    }

    async fn write(
        &mut self,
        mut edits: impl Iterator<Item = (Change, Json)>,
    ) -> anyhow::Result<()> {
        loop {
            let (changes, ops): (Vec<_>, Vec<_>) = edits.by_ref().take(WRITE_ROWS_MAX).unzip();
            if changes.is_empty() {
                return Ok(());
            }
            let sent = self.run.model.send_edits(0, &changes);
            let reply = self.run.operator.write(0, ops, Durability::Safe).await;
            self.read_token = reply.context("an edit of the history failed")?.token;
            self.run.model.accept_edits(0, &sent);
        }
    }
}

/// Syncs a scout at each visitor's home edge, once that edge has every edit so far.
async fn send_scouts(
    run: &Arc<Run>,
    scouts: &mut BTreeMap<usize, Phone>,
    visitors: &[Phone],
    read_token: &str,
) -> anyhow::Result<Arc<BTreeMap<usize, SavedView>>> {
    let mut going = BTreeMap::new();
    for home in visitors.iter().map(|phone| run.plan.phone(phone.id()).home) {
        let recruit = || Phone::light(run, run.plan.phone_count() + home as PhoneId, home);
        going.entry(home).or_insert_with(|| scouts.remove(&home).unwrap_or_else(recruit));
    }
    await_edits(run, going.keys().copied().collect::<Vec<_>>(), read_token, SPREAD_MAX).await?;
    let trips = going.into_iter().map(|(edge, scout)| scout_edge(run.clone(), edge, scout));
    let mut views = BTreeMap::new();
    for (edge, mut scout) in concurrently(SCOUTS_AT_ONCE, trips).await? {
        views.extend(scout.view_mut().map(|view| (edge, view.clone())));
        scouts.insert(edge, scout);
    }
    Ok(Arc::new(views))
}

/// Waits until each of these edges has the edits that `token` stands for.
async fn await_edits(
    run: &Run,
    edges: impl IntoIterator<Item = usize>,
    token: &str,
    patience: Duration,
) -> anyhow::Result<()> {
    let (relation, limit, token) = ("contracts".into(), Some(1), Some(token.to_owned()));
    let request = &ReadRequest { relation, limit, token, ..ReadRequest::default() };
    let await_edge = |edge| async move {
        let caught_up = async {
            while run.operator.read(edge, request).await.is_err() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let caught_up = tokio::time::timeout(patience, caught_up).await;
        caught_up.with_context(|| format!("edge {edge} does not get the history's edits"))
    };
    try_join_all(edges.into_iter().map(await_edge)).await.map(drop)
}

async fn scout_edge(
    run: Arc<Run>,
    edge: usize,
    mut scout: Phone,
) -> anyhow::Result<(usize, Phone)> {
    let sync = PlannedSync::empty(scout.id(), 0, edge);
    finished(scout.sync(&run, &sync, Errand::before(None)).await?)?;
    Ok((edge, scout))
}

async fn visit(
    run: Arc<Run>,
    mut phone: Phone,
    views: Arc<BTreeMap<usize, SavedView>>,
) -> anyhow::Result<Phone> {
    let planned = run.plan.phone(phone.id());
    let sync = planned.history.context("only phones with a history have a stop")?;
    let errand = Errand { fetch: phone.is_real(), ..Errand::before(planned.syncs.first()) };
    finished(phone.sync(&run, &sync, errand).await?)?;
    if let Some(view) = phone.view_mut() {
        *view = views[&planned.home].clone();
    }
    Ok(phone)
}

/// Fails unless the sync finished.
pub fn finished(outcome: Outcome) -> anyhow::Result<()> {
    anyhow::ensure!(matches!(outcome, Outcome::Finished(..)), "a sync of the history went wrong");
    Ok(())
}

/// Runs tasks on all cores, so many at a time, and gives their results in any order.
pub async fn concurrently<T: Send + 'static>(
    at_once: usize,
    tasks: impl Iterator<Item = impl Future<Output = anyhow::Result<T>> + Send + 'static>,
) -> anyhow::Result<Vec<T>> {
    let spawned = stream::iter(tasks).map(|task| async { tokio::spawn(task).await? });
    spawned.buffer_unordered(at_once).try_collect().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_is_a_little_before_the_true_time_and_never_after() {
        for offline_s in (0..400_000).step_by(97).map(f64::from) {
            let gap_s = STOP_GAP_S.max(STOP_GAP_SHARE * offline_s) + 1.0;
            assert!((offline_s..=offline_s + gap_s).contains(&(stop_s(offline_s) as f64)));
        }
    }
}
