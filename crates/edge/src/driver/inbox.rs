//! How the network's tasks reach the core's thread.
//!
//! The queue has no bound of its own: each event holds a share of a budget. Other edges and
//! clients have separate budgets, so a storm of devices cannot crowd out replication.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use driftwood_flow::{App, Key, RelationId};
use driftwood_protocol::{Edge, EdgeId, Request, Response};
use tokio::sync::oneshot;

use super::{
    Committed, Intake, Priority, Replies,
    pace::FULL_GROUP_SYNCS,
    queue::{Lane, Receiver, Sender, Urgency, queue},
};
use crate::{
    api::ErrorCode,
    budget::{Budget, Charges, Share},
    failure::Failure,
    links::Label,
    ticks::Ticks,
};

const MESSAGES_BYTES: usize = 16 << 20;
/// Requests that the core has not yet looked at. Beyond about a second's work, a client does
/// better at another edge.
const REQUESTS: usize = 1024;
/// Enough to keep the core busy and its commits shared, and few enough to be answered in time.
const BUSY_QUEUED_REQUESTS: usize = 64;
/// Syncs that wait for other edges each hold a connection, and may all be ready at once.
const BUSY_OPEN_SYNCS: usize = 384;
const READS: usize = 256;
/// Threshold reads and streams.
const WAITS: usize = 1024;

/// The sending side of the core's inbox.
#[derive(Clone)]
pub(crate) struct Inbox {
    sender: Arc<Sender<(Event, Option<Share>)>>,
    messages: Budget,
    requests: Budget,
    reads: Budget,
    waits: Budget,
    replies: Replies,
    is_catching_up: Arc<AtomicBool>,
    is_ticking: Arc<AtomicBool>,
    /// Those that have no answer yet. It refuses none: it only shows when the core is busy.
    open_syncs: Budget,
    intake: Arc<Intake>,
    ticks: Arc<Ticks>,
}

/// The core's side.
pub(crate) struct Events {
    pub queue: Receiver<(Event, Option<Share>)>,
    /// As of the core's last turn.
    pub is_catching_up: Arc<AtomicBool>,
    pub is_ticking: Arc<AtomicBool>,
    pub intake: Arc<Intake>,
    pub ticks: Arc<Ticks>,
}

#[allow(
    clippy::large_enum_variant,
    reason = "most events are requests, which a box would only slow"
)]
pub(crate) enum Event {
    /// This and the next have the time when they arrived.
    Message(EdgeId, Bytes, Label, Instant),
    Request(Box<Request>, Replier, Instant),
    Read(Read),
    /// Someone is about to read, and should see all that the core has counted.
    Refresh(Option<(RelationId, Key)>),
    /// Someone is about to copy the database, which should have all that is in the redo log.
    Checkpoint,
    Stop,
}

/// Where one request's answer goes.
pub(crate) struct Replier {
    sender: oneshot::Sender<Result<Response, Failure>>,
    replies: Replies,
    charges: Charges,
}

impl Replier {
    /// Takes room for a reply to a device, or refuses it. That loses nothing: its uploads are saved,
    /// and it asks again.
    pub(super) fn charge(&self, response: Response) -> Result<Response, Failure> {
        let Response::Synced(chunks) = response else { return Ok(response) };
        self.replies.charge(chunks).map(Response::Synced).ok_or_else(Failure::overloaded)
    }

    pub(super) fn send(self, answer: Result<Response, Failure>) {
        // First, or they would count against the client's next request.
        drop(self.charges);
        drop(self.sender.send(answer));
    }
}

/// Runs after each commit, until it returns true.
pub(super) type Read = Box<dyn FnMut(&mut Committed) -> bool + Send>;

impl Inbox {
    pub fn new() -> (Self, Events) {
        let (sender, queue) = queue();
        let [is_catching_up, is_ticking] = <[Arc<AtomicBool>; 2]>::default();
        let intake = Arc::new(Intake::new(Instant::now()));
        let ticks = Arc::<Ticks>::default();
        let events = Events {
            queue,
            is_catching_up: is_catching_up.clone(),
            is_ticking: is_ticking.clone(),
            intake: intake.clone(),
            ticks: ticks.clone(),
        };
        let [messages, requests, reads, waits, open_syncs] =
            [MESSAGES_BYTES, REQUESTS, READS, WAITS, BUSY_OPEN_SYNCS].map(Budget::new);
        let (sender, replies) = (Arc::new(sender), Replies::default());
        (
            Self {
                sender,
                messages,
                requests,
                reads,
                waits,
                replies,
                is_catching_up,
                is_ticking,
                open_syncs,
                intake,
                ticks,
            },
            events,
        )
    }

    /// Whether the core was catching up when it last finished a turn.
    pub fn is_catching_up(&self) -> bool {
        self.is_catching_up.load(Ordering::Relaxed)
    }

    pub fn intake(&self) -> &Intake {
        &self.intake
    }

    pub fn ticks(&self) -> &Arc<Ticks> {
        &self.ticks
    }

    pub fn replies(&self) -> &Replies {
        &self.replies
    }

    /// Waits until the inbox can take a message of this weight.
    pub async fn room_for_message(&self, weight_bytes: u32) -> Share {
        self.messages.take(weight_bytes).await
    }

    pub fn deliver(&self, from: EdgeId, message: Bytes, label: Label, room: Share) {
        self.send(Event::Message(from, message, label, Instant::now()), Some(room));
    }

    /// The core's answer, which comes only once all that it rests on is on disk.
    pub async fn request(&self, request: Request) -> Result<Response, Failure> {
        let share = self.requests.try_take(1).ok_or_else(Failure::overloaded)?;
        let open_sync = matches!(request, Request::Sync(..)).then(|| self.open_syncs.try_take(1));
        let (sender, reply) = oneshot::channel();
        let replier =
            Replier { sender, replies: self.replies.clone(), charges: Charges::current() };
        let arrived = Instant::now();
        self.send(Event::Request(request.into(), replier, arrived), Some(share));
        let answer = reply.await.map_err(|_| unavailable())?;
        if open_sync.is_some() {
            self.intake.note_answer(arrived, Instant::now());
        }
        answer
    }

    /// Whether the core has enough in hand that new connections should wait.
    pub fn is_busy(&self) -> bool {
        self.queued_requests() >= BUSY_QUEUED_REQUESTS || self.open_syncs.left() == 0
    }

    /// How many requests the core has not yet looked at.
    fn queued_requests(&self) -> usize {
        REQUESTS - self.requests.left()
    }

    /// What `read` finds after the next commit.
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut Committed) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        self.read_within(None, read).await
    }

    /// The same, but if a `scope` is given, counts are brought up to date only for that relation's
    /// rows under that key.
    pub async fn read_within<T: Send + 'static>(
        &self,
        scope: Option<(RelationId, Key)>,
        read: impl FnOnce(&mut Committed) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        self.send(Event::Refresh(scope), None);
        let mut read = Some(read);
        self.look(&self.reads, move |committed| read.take().map(|read| read(committed))).await?
    }

    /// The same, as the last step of a write that the core has taken. It is never refused for overload,
    /// which would say that the write had no effect.
    pub async fn finish<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut Committed) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        self.send(Event::Refresh(None), None);
        let mut read = Some(read);
        self.look(&Budget::new(1), move |committed| read.take().map(|read| read(committed))).await
    }

    /// Ends once the database itself has every earlier commit.
    pub async fn checkpoint(&self) -> Result<(), Failure> {
        self.send(Event::Checkpoint, None);
        self.read(|committed| committed.check_database_is_whole()).await
    }

    /// Runs `look` after each commit until it finds something, or this future is dropped.
    pub async fn wait<T: Send + 'static>(
        &self,
        look: impl FnMut(&mut Committed) -> Option<T> + Send + 'static,
    ) -> Result<T, Failure> {
        self.look(&self.waits, look).await
    }

    /// Waits a few seconds at most for a sliced `relation` of `app` to be [indexed](Committed::want_index).
    pub async fn await_index(&self, app: &App, relation: RelationId) {
        /// Less than a client's patience with a silent edge.
        const PATIENCE: Duration = Duration::from_secs(5);
        if app.reads_claims(relation) {
            let indexed = self.wait(move |committed| committed.want_index(relation).then_some(()));
            // The read that follows says what is wrong.
            _ = tokio::time::timeout(PATIENCE, indexed).await;
        }
    }

    /// Counts someone who shares another's [`Self::wait`] against the same limit.
    pub fn place_to_wait(&self) -> Result<Share, Failure> {
        self.waits.try_take(1).ok_or_else(Failure::overloaded)
    }

    /// Ends the core's thread, after what is already in the inbox.
    pub fn stop(&self) {
        self.send(Event::Stop, None);
    }

    async fn look<T: Send + 'static>(
        &self,
        budget: &Budget,
        mut look: impl FnMut(&mut Committed) -> Option<T> + Send + 'static,
    ) -> Result<T, Failure> {
        let share = budget.try_take(1).ok_or_else(Failure::overloaded)?;
        let (finder, found) = oneshot::channel();
        let mut open = Some((finder, share));
        let read = move |committed: &mut Committed| {
            let Some((finder, share)) = open.take().filter(|(finder, _)| !finder.is_closed())
            else {
                return true;
            };
            match look(committed) {
                Some(answer) => drop(finder.send(answer)),
                None => open = Some((finder, share)),
            }
            open.is_none()
        };
        self.send(Event::Read(Box::new(read)), None);
        found.await.map_err(|_| unavailable())
    }

    /// If the thread has ended, the event is dropped, and whoever waits on it learns that way.
    fn send(&self, event: Event, share: Option<Share>) {
        let (lane, urgency) = self.route(&event);
        self.sender.send((event, share), lane, urgency);
    }

    fn route(&self, event: &Event) -> (Lane, Urgency) {
        let now_if = |is_urgent| if is_urgent { Urgency::Now } else { Urgency::CanWait };
        match event {
            Event::Message(_, _, label, _) if label.is_batches => {
                let awaits_tick = label.is_for_devices() && self.is_ticking.load(Ordering::Relaxed);
                (Lane::Bulk, now_if(label.priority > Priority::NONE && !awaits_tick))
            }
            Event::Message(_, message, label, _)
                if label.priority == Priority::NONE && Edge::is_routine(message) =>
            {
                (Lane::Other, Urgency::Routine)
            }
            Event::Message(_, _, label, _) => {
                (Lane::Other, now_if(label.priority > Priority::NONE))
            }
            Event::Request(request, ..) if matches!(**request, Request::Sync(..)) => {
                (Lane::Bulk, now_if(self.queued_requests() >= FULL_GROUP_SYNCS))
            }
            // A read follows, and one turn does for both.
            Event::Refresh(_) => (Lane::Other, Urgency::Routine),
            Event::Request(..) | Event::Read(_) | Event::Checkpoint => (Lane::Other, Urgency::Now),
            Event::Stop => (Lane::Bulk, Urgency::Now),
        }
    }
}

fn unavailable() -> Failure {
    Failure::new(
        ErrorCode::Unavailable,
        "this edge is stopping or cannot read its disk; try another",
    )
}
