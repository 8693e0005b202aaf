//! Webhooks: each row that enters a view is posted to a receiver, at least once.
//!
//! The charter lists the webhooks. Three edges, the *senders*, each watch the view and record its
//! new rows in a queue on their own disks ([`watcher`], [`queue`]). They tell each other what waits
//! and what is delivered ([`exchange`]). The first posts, and the others step in when nothing
//! is delivered for a while ([`delivery`]).
//!
//! Invariant: an event stops waiting only when the receiver has answered 2xx for its key, at some
//! edge. So a lost message, queue or edge can cause a repeat, and never a gap. See `journal/webhooks.md`.

mod delivery;
mod event;
pub(crate) mod exchange;
mod queue;
mod receiver;
mod testimony;
mod watcher;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, Instant, UNIX_EPOCH},
};

use driftwood_protocol::{Charter, EdgeId, Election, Webhook};
use futures_util::future::{join_all, try_join_all};
use queue::{Queue, QueueError};
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::{sleep, timeout},
};
pub(crate) use watcher::find_view;

use crate::{api::WebhookStatus, http::Service};

/// Before anything that has failed inside the cluster is tried again.
const PAUSE: Duration = Duration::from_secs(1);
/// How often a queue is asked for work, while it has none.
const POLL: Duration = Duration::from_millis(200);

/// How long a status waits for the queue, and then for the receipts that are under way.
const STATUS_WAIT: Duration = Duration::from_millis(700);

/// The webhooks for which this edge has a queue, by id.
pub(crate) struct Hooks {
    running: Mutex<BTreeMap<u64, Arc<Hook>>>,
    folder: PathBuf,
}

/// What the tasks of one webhook share.
struct Hook {
    id: u64,
    webhook: Webhook,
    /// `None` while it cannot be opened.
    queue: Arc<Mutex<Option<Queue>>>,
    status: Mutex<WebhookStatus>,
    /// When the receiver last took an event from this edge.
    delivered_at: Mutex<Option<Instant>>,
    /// When a sender ahead of this one last said that it is delivering.
    relieved_at: Mutex<Instant>,
    /// The position in the queue up to which some other sender has given a receipt.
    told: AtomicI64,
    /// For each other sender, the position up to which it has all of the queue.
    receipts: Mutex<BTreeMap<EdgeId, i64>>,
    /// The position of the newest waiting event that the other senders have had time to copy. One whose
    /// receipt is short of that is not waited for.
    due: AtomicI64,
    /// The edges whose last offer completed the copy of their queue in this one.
    copied_from: Mutex<BTreeSet<EdgeId>>,
    /// Whether the last look at the view succeeded, so that the next finds every change since.
    is_watching: AtomicBool,
}

/// How commands, metrics and files name a webhook.
pub(crate) fn name_of(id: u64) -> String {
    format!("{id:016x}")
}

/// The edges that send every webhook, in the order in which they take over. They are the keepers of
/// one ledger, so they lie in different failure domains, and the cluster replaces one that stays silent.
fn senders(charter: &Charter) -> Vec<EdgeId> {
    Election::electors(&charter.layout).to_vec()
}

/// Runs the webhooks that this edge sends, or still has events for. Without any it only sleeps.
pub(crate) async fn supervise(service: Arc<Service>) {
    let folder_of = |id| service.webhooks.folder_of(id);
    let (mut charters, mut tasks) =
        (service.charter.clone(), BTreeMap::<u64, JoinHandle<()>>::new());
    loop {
        let charter = charters.borrow_and_update().clone();
        let is_sender = senders(&charter).contains(&service.seat);
        tasks.retain(|_, task| !task.is_finished());
        for (id, webhook) in charter.webhooks.iter() {
            if !tasks.contains_key(&id) && (is_sender || folder_of(id).exists()) {
                let hook = Arc::new(Hook::new(id, webhook.clone()));
                tasks.insert(id, tokio::spawn(hook.run(service.clone(), folder_of(id))));
            }
        }
        // A task deletes its own folder. These were removed while this edge was down.
        for id in charter.webhooks.removed().filter(|id| !tasks.contains_key(id)) {
            _ = fs::remove_dir_all(folder_of(id));
        }
        // A task may be ending just as the charter calls for it again.
        let wait = if tasks.is_empty() { Duration::MAX } else { PAUSE };
        if let Ok(Err(_core_has_ended)) = timeout(wait, charters.changed()).await {
            return;
        }
    }
}

impl Hooks {
    pub fn new(data: &Path) -> Self {
        Self { running: Mutex::default(), folder: data.join("webhooks") }
    }

    /// It covers every event that was recorded before the call.
    pub async fn status(&self) -> Vec<WebhookStatus> {
        let hooks = Vec::from_iter(lock(&self.running).values().cloned());
        join_all(hooks.iter().map(|hook| hook.status())).await
    }

    fn get(&self, id: u64) -> Option<Arc<Hook>> {
        lock(&self.running).get(&id).cloned()
    }

    fn folder_of(&self, id: u64) -> PathBuf {
        self.folder.join(name_of(id))
    }
}

impl Hook {
    fn new(id: u64, webhook: Webhook) -> Self {
        let status =
            WebhookStatus { id: name_of(id), view: webhook.view.clone(), ..Default::default() };
        let (status, relieved_at) = (status.into(), Instant::now().into());
        let (queue, delivered_at, told, receipts, due, copied_from, is_watching) =
            Default::default();
        Self {
            id,
            webhook,
            queue,
            status,
            delivered_at,
            relieved_at,
            told,
            receipts,
            due,
            copied_from,
            is_watching,
        }
    }

    /// Ends when the webhook is removed, or this edge is no sender and none of its events waits.
    async fn run(self: Arc<Self>, service: Arc<Service>, folder: PathBuf) {
        lock(&service.webhooks.running).insert(self.id, self.clone());
        let mut charters = service.charter.clone();
        while !charters.borrow().webhooks.is_removed(self.id) {
            let present = senders(&charters.borrow());
            let is_outdated =
                |it: &Arc<Charter>| senders(it) != present || it.webhooks.is_removed(self.id);
            let outcome = tokio::select! {
                outcome = self.work(&service, &present, &folder) => outcome,
                true = async { charters.wait_for(is_outdated).await.is_ok() } => continue,
            };
            let Err(error) = outcome else { break };
            self.set_blocked(Some(error.to_string()));
            lock(&self.copied_from).clear();
            // The other senders and the view fill a new queue again.
            if error.is_damage() {
                self.delete_queue(&folder).await;
            }
            sleep(PAUSE).await;
        }
        self.delete_queue(&folder).await;
        lock(&service.webhooks.running).remove(&self.id);
    }

    async fn work(
        &self,
        service: &Service,
        senders: &[EdgeId],
        folder: &Path,
    ) -> Result<(), QueueError> {
        let opening = self.open_queue(folder).await;
        lock(&self.receipts).clear();
        lock(&self.copied_from).clear();
        opening?;
        // An edge alone has no receipt to wait for.
        self.told.store(if senders == [service.seat] { i64::MAX } else { 0 }, Relaxed);
        let rank = senders.iter().position(|&edge| edge == service.seat);
        let others = senders.iter().filter(|&&edge| edge != service.seat);
        let offers = try_join_all(others.map(|&to| exchange::keep_told(self, to, &service.links)));
        tokio::select! {
            Err(error) = offers => Err(error),
            Err(error) = watcher::watch(self, &service.inbox), if rank.is_some() => Err(error),
            Err(error) = delivery::deliver(self, rank.unwrap_or(senders.len())) => Err(error),
            Err(error) = watcher::await_date(self, &service.inbox), if rank.is_none() => Err(error),
            outcome = self.keep_tidy(rank.is_some()) => outcome,
        }
    }

    /// Forgets old deliveries, and keeps the status current. At a former sender it ends once nothing waits or is held.
    async fn keep_tidy(&self, is_sender: bool) -> Result<(), QueueError> {
        let mut earlier = None;
        loop {
            // First, since held rows become events.
            let may_end = !is_sender && !self.with_queue(|queue| queue.holds_any()).await?;
            let newest = self.measure().await?;
            // That of the look before, or steady events would always have some copy under way.
            self.due.store(earlier.replace(newest).unwrap_or(newest), Relaxed);
            if may_end && newest == 0 {
                return Ok(());
            }
            sleep(PAUSE).await;
        }
    }

    /// Puts the queue's figures in the status. Gives the position of the newest event that waits, or 0.
    async fn measure(&self) -> Result<i64, QueueError> {
        let look = |it: &mut Queue| Ok((it.tidy(now_s())?, it.last_waiting()?, it.gap()?));
        let (backlog, newest, gap) = self.with_queue(look).await?;
        let mut status = lock(&self.status);
        (status.waiting, status.waited_s) = (backlog.events, backlog.waited_s);
        status.last_failure.take_if(|_| backlog.events == 0);
        status.gap =
            gap.map(|(first, last)| format!("between {} and {}", in_utc(first), in_utc(last)));
        Ok(newest.unwrap_or(0))
    }

    async fn status(&self) -> WebhookStatus {
        let newest = timeout(STATUS_WAIT, self.measure()).await.ok().and_then(Result::ok);
        let under_way = self.due.load(Relaxed)..newest.unwrap_or(0);
        let copying = async {
            while lock(&self.receipts).values().any(|told| under_way.contains(told)) {
                sleep(POLL / 10).await;
            }
        };
        _ = timeout(STATUS_WAIT, copying).await;
        let has_all = |(edge, &told): (&EdgeId, &i64)| (told >= newest?).then_some(edge.0);
        let copied_to = Some(lock(&self.receipts).iter().filter_map(has_all).collect());
        let copied_from = Some(lock(&self.copied_from).iter().map(|edge| edge.0).collect());
        WebhookStatus { copied_from, copied_to, ..lock(&self.status).clone() }
    }

    /// Runs `work` off the network's threads, since it may wait for the disk.
    async fn with_queue<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Queue) -> Result<T, QueueError> + Send + 'static,
    ) -> Result<T, QueueError> {
        let queue = self.queue.clone();
        spawn_blocking(move || lock(&queue).as_mut().ok_or(QueueError::Closed)?.durably(work))
            .await?
    }

    async fn open_queue(&self, folder: &Path) -> Result<(), QueueError> {
        let (queue, folder, id) = (self.queue.clone(), folder.to_owned(), self.id);
        let open = move || {
            let mut queue = lock(&queue);
            *queue = None;
            Queue::open(&folder, id).map(|opened| *queue = Some(opened))
        };
        spawn_blocking(open).await?
    }

    async fn delete_queue(&self, folder: &Path) {
        let (queue, folder) = (self.queue.clone(), folder.to_owned());
        let delete = move || {
            *lock(&queue) = None;
            fs::remove_dir_all(folder)
        };
        if let Ok(Err(error)) = spawn_blocking(delete).await {
            tracing::warn!(webhook = name_of(self.id), %error, "cannot delete a webhook's queue");
        }
    }

    /// Says why new rows are not recorded, or that they are.
    fn set_blocked(&self, why: Option<String>) {
        let before = std::mem::replace(&mut lock(&self.status).blocked_by, why.clone());
        if let Some(why) = why.filter(|why| Some(why) != before.as_ref()) {
            tracing::warn!(
                webhook = name_of(self.id),
                why,
                "a webhook's new rows are not recorded"
            );
        }
    }
}

/// Only ages and signatures use the clock. No event is dropped by it.
fn now_s() -> i64 {
    jsonwebtoken::get_current_timestamp().cast_signed()
}

fn in_utc(unix_s: i64) -> humantime::Rfc3339Timestamp {
    // Later years have no such form.
    let unix_s = unix_s.clamp(0, 253_402_300_799).cast_unsigned();
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(unix_s))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
