//! The first phase, untimed: the catalog, days of edits, and each phone's syncs among them.
//!
//! Every phone really uploads its batch, and real phones really download. They do so at a *stop*,
//! which is at or before their true time. A light phone is given the view of its home edge's *scout*.
//! Between stops the edits are made a few at a time, while the scouts sync again and again, and the
//! phone gets the last view from before its true time. So its list is never newer than it should be.
//!
//! The edits go on while phones upload and download, until the next stop. So a real phone comes one
//! stop earlier than a light one. So does each phone that holds a slice, since it too downloads for itself.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Context;
use driftwood_edge::api::{Durability, Health, ReadRequest};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde_json::Value as Json;
use tokio::{sync::watch, task::block_in_place};
use tokio_util::task::AbortOnDropHandle;

use super::{
    operator::{new_contract, operation},
    phone::{Errand, Outcome, Phone, SavedView},
    run::Run,
    settle, targeting,
};
use crate::workload::{Change, PhoneId, Plan, PlannedEdit, PlannedSync, Row};

/// Stops are this far apart, or [`STOP_GAP_SHARE`] of the time offline if that is more.
const STOP_GAP_S: f64 = 300.0;
const STOP_GAP_SHARE: f64 = 0.01;
/// A phone's syncs before its last are made at stops that are at most this much too early.
const EARLIER_STOP_GAP_S: f64 = 4.0 * 3600.0;
/// Between stops, edits are made in one *step* for so many phones. Each step costs a write and a
/// sync at every edge, so there are at most so many steps, and so many of those syncs, in a history.
const PHONES_PER_STEP: usize = 4;
pub const STEPS_MAX: usize = 5000;
const STEP_SYNCS_MAX: usize = 25_000;
/// Where steps take longer than this, as on a slow disk or with several editing edges, some are joined.
const STEP_TIME: Duration = Duration::from_millis(5);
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
pub async fn play(
    run: &Arc<Run>,
    real_phones: usize,
    steps_max: usize,
) -> anyhow::Result<Vec<Phone>> {
    let began = Instant::now();
    await_edges(run).await?;
    let mut editor = Editor::load_catalog(run).await?;
    let (mut stops, mut phones) = enrol(run, real_phones)?;
    phones.reserve_exact(stops.values().map(Vec::len).sum());
    let at_once = run.gate.width().min(VISITS_PER_EDGE * run.plan.edges());
    let steps_max = steps_max.min(STEP_SYNCS_MAX / run.plan.edges()).max(1);
    let per_step = PHONES_PER_STEP.max((run.plan.phone_count() as usize).div_ceil(steps_max));
    let (mut scouts, mut report_at) = (BTreeMap::new(), began);
    while let Some((offline_s, visitors)) = stops.pop_last() {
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
        let views = send_scouts(run, &mut scouts, &visitors, editor.token().await?).await?;
        let is_done = |phone: &&Phone| next_stop_s(run, phone, offline_s).is_none();
        let leavers = visitors.iter().filter(|phone| !downloads(run, phone)).filter(is_done);
        let last_syncs = Vec::from_iter(leavers.map(|phone| last_sync(run, phone)));
        let visit = |phone| visit(run.clone(), phone, offline_s, views.clone());
        let (visitors, trails) = tokio::try_join!(
            concurrently(at_once, visitors.into_iter().map(visit)),
            spread_out(run, &mut editor, &mut scouts, last_syncs, per_step)
        )?;
        for mut phone in visitors {
            match next_stop_s(run, &phone, offline_s) {
                Some(stop_s) => stops.entry(stop_s).or_default().push(phone),
                None => {
                    move_along(run, &mut phone, &trails);
                    phones.push(phone);
                }
            }
        }
    }
    run.score.totals().frontiers = count_frontiers(&mut phones);
    run.spares.clear();
    editor.play_until(0.0).await?;
    // The tool numbers each row the first time that it sees it, under a lock. Left to the load's
    // first replies, that would stall every phone for half a second.
    let last_scout = Phone::light(run, run.plan.phone_count() + run.plan.edges() as PhoneId, 0);
    await_edits(run, 0..run.plan.edges(), editor.token().await?, SPREAD_MAX).await?;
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

/// Phones by their next stops, in seconds before the load.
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
        match next_stop_s(run, &phone, u64::MAX) {
            Some(stop_s) => stops.entry(stop_s).or_default().push(phone),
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

/// Whether a phone fetches its own list in the history, and is not given a scout's.
fn downloads(run: &Run, phone: &Phone) -> bool {
    phone.is_real() || run.plan.targeting().is_some()
}

/// The stop at which a phone makes one of its syncs of the history.
fn stop_of(run: &Run, phone: &Phone, sync: &PlannedSync) -> u64 {
    let offline_s = match -sync.due_s {
        last_s if sync.before_last == 0 => last_s,
        earlier_s => (earlier_s / EARLIER_STOP_GAP_S).ceil() * EARLIER_STOP_GAP_S,
    };
    // A real phone's download may bring edits from as late as the next stop.
    stop_s(if downloads(run, phone) { (stop_s(offline_s) + 1) as f64 } else { offline_s })
}

fn next_stop_s(run: &Run, phone: &Phone, after_s: u64) -> Option<u64> {
    let planned = run.plan.phone(phone.id());
    planned.past_syncs().map(|sync| stop_of(run, phone, sync)).find(|&stop_s| stop_s < after_s)
}

/// Makes the history's edits, many in a request.
///
/// They are minutes apart in the plan, so each must be made at an edge that has every earlier edit
/// of its row. Edits of different rows may be made in any order between two stops.
pub struct Editor<'a> {
    run: &'a Run,
    played: usize,
    /// When the edges are to be restarted, if that is still to come.
    restart_s: Option<f64>,
    /// By edge, a token for its last write.
    tokens: BTreeMap<usize, String>,
    /// The edge of each row's last edit, unless every edge is known to have that edit.
    in_flight: HashMap<Row, usize>,
}

/// The edits that each edge makes at the same time as the others. No row is edited at two edges.
type Round = BTreeMap<usize, Vec<Change>>;

impl<'a> Editor<'a> {
    /// For a cluster that has the catalog.
    pub fn new(run: &'a Run) -> Self {
        let (restart_s, (tokens, in_flight)) = (run.plan.history_restart_s(), Default::default());
        Self { run, played: 0, restart_s, tokens, in_flight }
    }

    pub async fn load_catalog(run: &'a Run) -> anyhow::Result<Self> {
        let mut editor = Self::new(run);
        let mut targets = targeting::inserts(&run.plan).peekable();
        while targets.peek().is_some() {
            let page = targets.by_ref().take(WRITE_ROWS_MAX).collect();
            run.operator
                .write(0, page, Durability::Safe)
                .await
                .context("cannot load the targets")?;
        }
        let contracts = (0..).zip(run.plan.contracts());
        let contracts =
            contracts.map(|(id, &on)| (Change::SetActive(id, on), new_contract(id, on)));
        let campaigns = (0..).zip(run.plan.campaigns()).map(|(id, &row)| Change::Insert(id, row));
        let campaigns = campaigns.map(|change| (change, operation(&run.plan, change)));
        editor.tokens.insert(0, write(run, 0, contracts.chain(campaigns)).await?);
        await_edits(run, 0..run.plan.edges(), editor.token().await?, PATIENCE).await?;
        Ok(editor)
    }

    pub async fn play_until(&mut self, end_s: f64) -> anyhow::Result<()> {
        if let Some(restart_s) = self.restart_s.take_if(|restart_s| *restart_s <= end_s) {
            self.edit_until(restart_s).await?;
            restart_edges(self.run).await?;
        }
        self.edit_until(end_s).await
    }

    /// A token that stands for every edit so far.
    async fn token(&self) -> anyhow::Result<String> {
        let mut tokens = self.tokens.values();
        let mut joined = tokens.next().cloned().unwrap_or_default();
        for token in tokens {
            joined = self.run.operator.join_tokens(&joined, token).await?;
        }
        Ok(joined)
    }

    fn has_edits_until(&self, end_s: f64) -> bool {
        self.run.plan.edits().0.get(self.played).is_some_and(|next| next.due_s <= end_s)
    }

    async fn edit_until(&mut self, end_s: f64) -> anyhow::Result<()> {
        let run = self.run;
        let left = &run.plan.edits().0[self.played..];
        let due = &left[..left.partition_point(|edit| edit.due_s <= end_s)];
        self.played += due.len();
        for round in rounds(due) {
            let rows = || {
                let rows_at = |(&edge, changes): (_, &[Change])| {
                    Vec::from_iter(changes.iter().map(|&change| (change.row(), edge)))
                };
                round.iter().map(|(edge, changes)| (edge, &changes[..])).flat_map(rows_at)
            };
            // Few edits are of a row that another edge has only just edited, so few must wait.
            if rows().any(|(row, edge)| self.in_flight.get(&row).is_some_and(|&at| at != edge)) {
                await_edits(run, 0..run.plan.edges(), self.token().await?, SPREAD_MAX).await?;
                self.in_flight.clear();
            }
            self.in_flight.extend(rows());
            let write_at = async |(edge, changes): (usize, Vec<Change>)| {
                let edits = changes.into_iter().map(|it| (it, operation(&run.plan, it)));
                write(run, edge, edits).await.map(|token| (edge, token))
            };
            self.tokens.extend(try_join_all(round.into_iter().map(write_at)).await?);
        }
        Ok(())
    }
}

/// As few rounds as keep each row's edits in order.
fn rounds(edits: &[PlannedEdit]) -> Vec<Round> {
    let (mut rounds, mut last_of_row) = (Vec::<Round>::new(), HashMap::new());
    for &PlannedEdit { edge, change, .. } in edits {
        let (round, last_edge) = last_of_row.entry(change.row()).or_insert((0, edge));
        *round += usize::from(std::mem::replace(last_edge, edge) != edge);
        rounds.resize_with(rounds.len().max(*round + 1), Round::new);
        rounds[*round].entry(edge).or_default().push(change);
    }
    rounds
}

/// Makes edits at an edge that has every earlier edit of their rows. Gives a token for them.
async fn write(
    run: &Run,
    edge: usize,
    mut edits: impl Iterator<Item = (Change, Json)>,
) -> anyhow::Result<String> {
    let mut token = String::new();
    loop {
        let (changes, ops): (Vec<_>, Vec<_>) = edits.by_ref().take(WRITE_ROWS_MAX).unzip();
        if changes.is_empty() {
            return Ok(token);
        }
        let sent = run.model.send_informed_edits(edge, &changes);
        let reply = run.operator.write(edge, ops, Durability::Saved).await;
        token = reply.context("an edit of the history failed")?.token;
        run.model.accept_edits(edge, &sent);
    }
}

/// Stops and starts each edge in turn, as a new release would.
async fn restart_edges(run: &Run) -> anyhow::Result<()> {
    if run.cluster.running().is_empty() {
        run.score.skipped("the history's restart", "somebody else runs these edges");
        return Ok(());
    }
    eprintln!("history: restarting every edge");
    run.spares.clear();
    for edge in run.cluster.running() {
        block_in_place(|| run.cluster.restart(edge))?;
    }
    await_edges(run).await?;
    // The model allows no time for a restart in the history, so let what it held up arrive.
    settle::await_agreement(run).await?.context("the edges do not agree after their restart")?;
    Ok(())
}

/// Syncs a scout at each visitor's home edge, once that edge has every edit so far.
async fn send_scouts(
    run: &Arc<Run>,
    scouts: &mut BTreeMap<usize, Phone>,
    visitors: &[Phone],
    read_token: String,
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

/// A phone's home edge, and the true time of its last sync.
fn last_sync(run: &Run, phone: &Phone) -> (usize, f64) {
    let planned = run.plan.phone(phone.id());
    (planned.home, planned.history.map_or(0.0, |sync| sync.due_s))
}

/// Plays the edits up to the times of these last syncs. Gives what each edge's scout saw meanwhile.
async fn spread_out(
    run: &Arc<Run>,
    editor: &mut Editor<'_>,
    scouts: &mut BTreeMap<usize, Phone>,
    last_syncs: Vec<(usize, f64)>,
    per_step: usize,
) -> anyhow::Result<BTreeMap<usize, Views>> {
    let (homes, mut times): (HashSet<_>, Vec<_>) = last_syncs.into_iter().unzip();
    times.sort_unstable_by(f64::total_cmp);
    let (begun, _) = watch::channel(f64::NEG_INFINITY);
    let send_out = |home| {
        let scout = scouts.remove(&home).expect("it was at the stop");
        AbortOnDropHandle::new(tokio::spawn(follow(run.clone(), home, scout, begun.subscribe())))
    };
    let followers = Vec::from_iter(homes.into_iter().map(send_out));
    let (began, played) = (Instant::now(), editor.played);
    for (step, &until_s) in (0..).zip(times.iter().step_by(per_step)).skip(1) {
        // However slow the machine is, some phones leave between two stops.
        let has_time = editor.played == played || began.elapsed() < step * STEP_TIME;
        if editor.has_edits_until(until_s) && has_time {
            begun.send_replace(until_s);
            editor.play_until(until_s).await?;
        }
    }
    if editor.played > played {
        // A scout's last sync may have overtaken the last step.
        await_edits(run, 0..run.plan.edges(), editor.token().await?, SPREAD_MAX).await?;
        begun.send_modify(|_| ());
    }
    drop(begun);
    let mut trails = BTreeMap::new();
    for follower in followers {
        let Trail { edge, scout, views } = follower.await??;
        scouts.insert(edge, scout);
        trails.insert(edge, views);
    }
    Ok(trails)
}

/// Gives a light phone the last view that its home edge's scout had before the phone's last sync.
fn move_along(run: &Run, phone: &mut Phone, trails: &BTreeMap<usize, Views>) {
    let (home, due_s) = last_sync(run, phone);
    let (Some(view), Some(trail)) = (phone.view_mut(), trails.get(&home)) else { return };
    let earlier = trail.partition_point(|&(until_s, _)| until_s <= due_s);
    if let Some((_, newer)) = trail[..earlier].last() {
        view.move_to(newer);
    }
}

/// In order, each with a time after which it has no edit.
type Views = Vec<(f64, SavedView)>;

/// What a scout has seen between two stops.
struct Trail {
    edge: usize,
    scout: Phone,
    views: Views,
}

/// Syncs a scout whenever a step has begun since its last sync. `begun` is where that step ends.
async fn follow(
    run: Arc<Run>,
    edge: usize,
    mut scout: Phone,
    mut begun: watch::Receiver<f64>,
) -> anyhow::Result<Trail> {
    let mut views = Vec::new();
    while begun.changed().await.is_ok() {
        (_, scout) = scout_edge(run.clone(), edge, scout).await?;
        // Read after the sync, since it may have brought edits of steps that began meanwhile.
        let until_s = *begun.borrow();
        views.extend(scout.view_mut().map(|view| (until_s, view.clone())));
    }
    Ok(Trail { edge, scout, views })
}

/// How many different sets of edits the light phones have seen.
fn count_frontiers(phones: &mut [Phone]) -> usize {
    let views = phones.iter_mut().filter_map(|phone| phone.view_mut());
    let cursors: HashSet<_> = views.filter_map(|view| view.encoded_cursor()).collect();
    HashSet::<_>::from_iter(cursors.into_iter().map(SavedView::frontier_digest)).len()
}

/// Waits until each of these edges has the edits that `token` stands for.
async fn await_edits(
    run: &Run,
    edges: impl IntoIterator<Item = usize>,
    token: String,
    patience: Duration,
) -> anyhow::Result<()> {
    let (relation, limit, token) = ("contracts".into(), Some(1), Some(token));
    let request = &ReadRequest { relation, limit, token, ..ReadRequest::default() };
    let await_edge = |edge| async move {
        let caught_up = async {
            while run.operator.read(edge, request).await.is_err() {
                tokio::time::sleep(Duration::from_millis(20)).await;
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

/// Plays the phone's syncs that belong to this stop.
async fn visit(
    run: Arc<Run>,
    mut phone: Phone,
    offline_s: u64,
    views: Arc<BTreeMap<usize, SavedView>>,
) -> anyhow::Result<Phone> {
    let planned = run.plan.phone(phone.id());
    for sync in planned.past_syncs() {
        if stop_of(&run, &phone, sync) != offline_s {
            continue;
        }
        let next = planned.syncs.first().filter(|_| sync.before_last == 0);
        let errand = Errand { fetch: downloads(&run, &phone), ..Errand::before(next) };
        finished(phone.sync(&run, sync, errand).await?)?;
    }
    if let Some(view) = phone.view_mut() {
        view.sync_to(&views[&planned.home], &run);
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
