//! A phone: one sync at a time, retried until it finishes, with its list checked.
//!
//! Most phones are light: they speak the real protocol but keep almost nothing. Some are real: the
//! shipped library on a disk. All that is not the protocol is here, and the same for both.

mod bits;
mod facts;
mod holding;
mod lasting;
mod light;
mod memo;
mod merging;
mod outbox;
mod packing;
mod process;
mod real;
mod slice;
mod transfer;

use std::{
    fmt,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use driftwood_device::sync::{Backoff, Failover, Reached, first_connection_limit};
use driftwood_edge::api::ErrorCode;
use driftwood_protocol::{EdgeId, LedgerId};

pub use self::{
    facts::Facts,
    holding::Shelf,
    lasting::{Installed, Synced},
    light::SavedView,
    packing::Packer,
    process::serve as serve_process,
    slice::Members,
};
use self::{light::Light, process::Process, real::Real};
use super::{
    findings::Finding,
    https::{CallError, Connection},
    link::Link,
    model::{Floor, Impressions, List, Via, Wrong},
    run::{Run, TOKEN_LIFETIME},
    targeting,
    timing::{Part, Timing},
};
use crate::workload::{CampaignId, PhoneId, PlannedLink, PlannedSync};

/// A phone gives up on an edge that says nothing for this long.
const SILENCE: Duration = Duration::from_secs(2);
const SILENCE_MAX: Duration = Duration::from_secs(30);
const BACK_OFF_FIRST: Duration = Duration::from_millis(100);
const BACK_OFF_MAX: Duration = Duration::from_secs(5);
const SILENT: &str = "silence";
const CATCHING_UP: &str = "catching up";
const NOT_SAFE: &str = "not safe";
const NOT_CURRENT: &str = "not current";

/// One phone.
pub struct Phone {
    id: PhoneId,
    kind: Kind,
    last_list: Option<LastList>,
    failover: Failover<u16>,
    /// The edge that called its last finished sync current, if one did.
    current_at: Option<u16>,
}

enum Kind {
    Light(Light),
    Real(Box<Real>),
    /// A real phone in a process of its own.
    Process(Box<Process>),
}

/// When a phone got its list, and the time before which that list had every update.
#[derive(Clone, Copy)]
struct LastList {
    at: Instant,
    settled_at: Instant,
}

/// One try at one edge.
struct Attempt<'a> {
    edge: usize,
    lose_reply: bool,
    link: &'a Arc<Link>,
    silence: Duration,
    /// The handshakes get less time, as in the library's first attempt.
    is_hurried: bool,
}

impl Attempt<'_> {
    async fn connect(&self, run: &Run) -> Result<Connection, CallError> {
        let before = self.link.watch.begin(Part::Connect);
        let limit = self.is_hurried.then(|| first_connection_limit(self.silence, SILENCE));
        let connection =
            run.https.connect_within(self.edge, self.silence, limit, self.link).await?;
        self.link.watch.begin(before);
        Ok(connection)
    }

    /// Replaces the attempt's connection if it has closed, as it may while a pack comes over another.
    async fn reconnect(&self, run: &Run, connection: &mut Connection) -> Result<(), CallError> {
        if connection.is_closed() {
            *connection = self.connect(run).await?;
        }
        Ok(())
    }
}

/// Why an attempt did not finish the sync.
enum Setback {
    /// The plan said so.
    ReplyLost,
    /// It is worth trying another edge: why, and after how long if the edge said.
    Retry(Cause, Option<Duration>),
    /// The phone keeps the list, and tries another edge: why the list is not current.
    NotCurrent(StaleList, &'static str),
    /// No honest edge would answer so.
    Wrong(Wrong),
    /// The tool itself failed.
    Tool(anyhow::Error),
}

/// Why an attempt is made again.
#[derive(Clone, Copy)]
struct Cause {
    kind: &'static str,
    /// Without one, the report gives the part of the sync that failed.
    detail: Option<&'static str>,
}

/// A list that its edge did not call current. It may be as old as at an edge that a fault has hit,
/// and no older. So without a fault it is judged as any other.
pub struct StaleList {
    pub edge: usize,
    pub list: List,
    floor: Floor,
    /// Whether the phone's impressions had been called safe by then.
    pub is_safe: bool,
}

/// How a sync ended.
pub enum Outcome {
    /// The phone has its list, and was told that its impressions are safe: when, and at what cost.
    Finished(Instant, Arc<Link>),
    /// It was given up, or an answer made no sense. The phone cannot go on.
    Abandoned,
}

impl Phone {
    /// A light phone that has never synced.
    pub fn light(run: &Run, id: PhoneId, home: usize) -> Self {
        let kind = Kind::Light(Light::new(home_ledger(run, id, home)));
        Self { id, kind, last_list: None, failover: Failover::default(), current_at: None }
    }

    /// A real phone that has never synced.
    pub fn real(run: &Run, id: PhoneId, home: usize) -> anyhow::Result<Self> {
        let real = Real::new(run, id, token(run, id, home_ledger(run, id, home)))?;
        let kind = Kind::Real(Box::new(real));
        Ok(Self { id, kind, last_list: None, failover: Failover::default(), current_at: None })
    }

    pub fn id(&self) -> PhoneId {
        self.id
    }

    pub fn is_real(&self) -> bool {
        !matches!(self.kind, Kind::Light(_))
    }

    /// The edge that called its last finished sync current, if one did.
    pub fn current_at(&self) -> Option<usize> {
        self.current_at.map(usize::from)
    }

    /// How long before a sync is due to call [`Self::sync`]. A real phone must first open its
    /// folder and record its impressions, which is no part of the wait.
    pub fn lead_s(&self) -> f64 {
        if self.is_real() { 2.0 } else { 0.0 }
    }

    /// A light phone's copy of the view.
    pub fn view_mut(&mut self) -> Option<&mut SavedView> {
        if let Kind::Light(light) = &mut self.kind { Some(light.view_mut()) } else { None }
    }

    /// The campaigns that the phone would show now.
    pub async fn list(&self, run: &Arc<Run>) -> anyhow::Result<Result<List, Wrong>> {
        match &self.kind {
            Kind::Light(light) => Ok(light.list(run)),
            Kind::Real(real) => real.list(run).await,
            Kind::Process(process) => process.list(run).await,
        }
    }

    /// The times of a sync over `link`, in a load that began at `start`.
    pub fn timing(
        &self,
        link: &Link,
        start: Instant,
        due_at: Instant,
        finished_at: Instant,
    ) -> Timing {
        let timing = link.watch.read(start, due_at - start, finished_at);
        let parts_us = timing.parts_us.filter(|_| !self.is_real());
        Timing { link_time: link.own_time().unwrap_or_default(), parts_us, ..timing }
    }

    /// Records the sync's impressions, syncs, and checks the list.
    pub async fn sync(
        &mut self,
        run: &Arc<Run>,
        sync: &PlannedSync,
        errand: Errand,
    ) -> anyhow::Result<Outcome> {
        // An older list than this is one that the new list's floor covers.
        let is_recent = |last: &LastList| last.at >= run.model.floor().settled_at();
        let last = match self.last_list.filter(|last| is_recent(last) && !sync.restored) {
            Some(last) => self.list(run).await?.ok().map(|list| (list, last.settled_at)),
            None => None,
        };
        let batch = run.plan.batch(sync);
        let own = Impressions::of(&batch);
        self.begin(run, sync, batch, errand).await?;
        let pass = self.pass(run, sync, errand.due_at).await;
        run.model.send_impressions(&own);

        let (link, mut edges) = (Link::new(errand.link), Vec::new());
        // Each list must go forward from all that the phone has shown.
        let (mut shown, nothing) = (Vec::from_iter(last), Impressions::default());
        let slice = run.plan.targeting().map(|it| it.slice_of(self.id));
        let mut check =
            |reader: fmt::Arguments, list: List, floor: &Floor, must_show, is_current| {
                let forward = |(old, at): &(List, _)| run.model.check_forward(old, &list, *at);
                let mut settled_at = floor.settled_at();
                if let Err(wrong) = run.model.check_slice(&list, slice, floor, must_show) {
                    run.score.found(
                        run.model.kind_of_wrong_list(&list, slice, is_current),
                        reader,
                        wrong,
                    );
                    // It may lack edits from before its floor, so a later list that has those is no step back.
                    settled_at = run.model.agreed_at();
                } else if let Err(wrong) = shown.iter().try_for_each(forward) {
                    run.score.found(Finding::BackwardRead, reader, wrong);
                }
                shown.push((list, settled_at));
                settled_at
            };
        let name = self.to_string();
        let mut was_called_safe = false;
        let judge = |StaleList { edge, list, floor, is_safe }| {
            was_called_safe |= is_safe;
            let reader = format_args!("{name}, told by edge {edge} that it is not current");
            let must_show =
                if is_safe && !run.model.is_held_up(Via::Any) { &own } else { &nothing };
            check(reader, list, &floor, must_show, false);
        };
        let got = self.retry(run, sync, pass, &link, |edge| edges.push(edge), judge).await?;
        if sync.number > 0 && link.was_refused.load(Relaxed) {
            run.score.totals().refusals += 1;
        }
        let Some(got) = got else {
            if was_called_safe {
                run.model.confirm_impressions(&own, Via::Any);
            }
            return Ok(Outcome::Abandoned);
        };
        let finished_at = Instant::now();
        let last_edge = edges[edges.len() - 1];
        let via = self.via(run, &mut edges);
        if let Some((list, floor)) = got {
            let reader = format_args!("{self}, at edge {last_edge}, sync {}", sync.number);
            let shown_via = if link.watch.is_best_effort() { Via::Any } else { via };
            let must_show = if run.model.is_held_up(shown_via) { &nothing } else { &own };
            let settled_at = check(reader, list, &floor, must_show, self.current_at.is_some());
            self.last_list = Some(LastList { at: finished_at, settled_at });
        }
        run.model.confirm_impressions(&own, via);
        Ok(Outcome::Finished(finished_at, link))
    }

    /// Records the batch, and waits until the sync is due.
    pub async fn begin(
        &mut self,
        run: &Run,
        sync: &PlannedSync,
        batch: Vec<CampaignId>,
        errand: Errand,
    ) -> anyhow::Result<()> {
        match &mut self.kind {
            Kind::Light(light) => light.begin(run, self.id, sync, batch, errand),
            Kind::Real(real) => real.begin(sync, batch, errand).await?,
            Kind::Process(process) => process.record(batch).await?,
        }
        if Instant::now() < errand.due_at {
            tokio::time::sleep_until(errand.due_at.into()).await;
        }
        Ok(())
    }

    /// Waits at the gate, for an attempt that is due. The history bounds its own syncs.
    async fn pass<'a>(&self, run: &'a Run, sync: &PlannedSync, due_at: Instant) -> Pass<'a> {
        if sync.number == 0 {
            return None;
        }
        let pass = run.gate.enter().await;
        // A real phone may be late because of its own disk.
        if !self.is_real() {
            run.score.totals().held_back.record(due_at.elapsed());
        }
        Some(pass)
    }

    /// The edges on which a batch depends: those `tried`, and its ledger's keepers.
    fn via<'a>(&self, run: &Run, tried: &'a mut Vec<usize>) -> Via<'a> {
        // A real phone chooses its ledger for itself.
        let Kind::Light(light) = &self.kind else { return Via::Any };
        let keepers = run.cluster.folder().file().ledgers.keepers(light.home());
        tried.extend(keepers.iter().map(|keeper| usize::from(keeper.0)));
        Via::Edges(tried)
    }

    /// `None` if the sync is abandoned. Notes each edge that it tries, and has each list judged that
    /// is not called current.
    async fn retry<'a>(
        &mut self,
        run: &'a Arc<Run>,
        sync: &PlannedSync,
        mut pass: Pass<'a>,
        link: &Arc<Link>,
        mut note: impl FnMut(usize),
        mut judge: impl FnMut(StaleList),
    ) -> anyhow::Result<Option<Fetched>> {
        let PlannedSync { edge, lose_reply, .. } = *sync;
        let is_hurried = sync.number > 0 && run.plan.edges() > 1;
        let mut attempt = Attempt { edge, lose_reply, link, silence: SILENCE, is_hurried };
        let afresh = || Backoff::new(BACK_OFF_FIRST, BACK_OFF_MAX);
        let (mut back_off, mut uploads_again) = (afresh(), false);
        let mut pauses = Pauses::default();
        self.failover.begin_sync();
        loop {
            note(attempt.edge);
            link.watch.begin(Part::Phone);
            let result = match &mut self.kind {
                Kind::Light(light) => light.attempt(run, self.id, &attempt).await,
                Kind::Real(real) => real.attempt(run, &attempt).await,
                Kind::Process(process) => process.attempt(run, &attempt).await,
            };
            drop(pass);
            let last_part = link.watch.begin(Part::BackOff);
            let was_answered = link.was_answered.swap(false, Relaxed);
            let (reached, wait) = match result {
                Ok(fetched) => {
                    self.failover.finish(attempt.edge as u16);
                    self.current_at = (!link.watch.is_best_effort()).then_some(attempt.edge as u16);
                    return Ok(Some(fetched));
                }
                Err(Setback::Tool(error)) => return Err(error),
                Err(Setback::Wrong(wrong)) => {
                    run.score.found(
                        Finding::BadReply,
                        format_args!("{self}, at edge {}", attempt.edge),
                        wrong,
                    );
                    return Ok(None);
                }
                Err(Setback::ReplyLost) => (Reached::Nothing, Duration::ZERO),
                Err(setback) => {
                    link.watch.note_setback();
                    let (Cause { kind: cause, detail }, named) = match setback {
                        Setback::Retry(cause, named) => (cause, named),
                        Setback::NotCurrent(stale, why) => {
                            judge(stale);
                            (Cause { kind: NOT_CURRENT, detail: Some(why) }, None)
                        }
                        _ => unreachable!("the other arms take the rest"),
                    };
                    run.score
                        .retry(format_args!("{cause}: {}", detail.unwrap_or(last_part.name())));
                    // A real phone's replies cannot be seen from here.
                    link.was_refused.fetch_or(
                        named.is_some() || [CATCHING_UP, NOT_CURRENT].contains(&cause),
                        Relaxed,
                    );
                    if let Kind::Light(light) = &mut self.kind
                        && sync.number > 0
                        && was_answered
                        && !light.outbox_mut().is_safe()
                        && !std::mem::replace(&mut uploads_again, true)
                    {
                        run.score.totals().uploads_after_receipt += 1;
                    }
                    // As in the library, only failures that get no further make the wait longer.
                    if let Kind::Light(light) = &mut self.kind
                        && light.take_has_advanced()
                    {
                        back_off = afresh();
                    }
                    if cause == SILENT {
                        attempt.silence = (attempt.silence * 3 / 2).min(SILENCE_MAX);
                    }
                    pauses.extend(named.map(|wait| (attempt.edge as u16, Instant::now() + wait)));
                    let reached = match cause {
                        NOT_CURRENT | NOT_SAFE => Reached::Views,
                        CATCHING_UP => Reached::Answer,
                        _ => Reached::Nothing,
                    };
                    (reached, back_off.next_wait(&mut rand::rng()))
                }
            };
            let (next, asked) = self.next_edge(run, attempt.edge as u16, reached, &pauses);
            let pause = tokio::time::sleep(wait.max(asked));
            if run.give_up.run_until_cancelled(pause).await.is_none() {
                return Ok(None);
            }
            attempt =
                Attempt { edge: next.into(), lose_reply: false, is_hurried: false, ..attempt };
            link.watch.begin(Part::Queued);
            pass = self.pass(run, sync, Instant::now()).await;
        }
    }

    /// The edge to try after `failed`, and how much is left of the pause that it has asked for.
    fn next_edge(
        &mut self,
        run: &Run,
        failed: u16,
        reached: Reached,
        pauses: &Pauses,
    ) -> (u16, Duration) {
        let (edges, now) = (0..run.plan.edges() as u16, Instant::now());
        let left = |edge: &u16| {
            pauses.get(edge).map_or(Duration::ZERO, |end| end.saturating_duration_since(now))
        };
        let ready = edges.clone().filter(|edge| left(edge).is_zero());
        let next = self.failover.next(failed, reached, ready, &mut rand::rng());
        let next = next.or_else(|| edges.min_by_key(left)).unwrap_or(failed);
        (next, left(&next))
    }
}

/// When each pause that an edge has asked for ends.
type Pauses = std::collections::BTreeMap<u16, Instant>;

/// Leave to hold a connection, if that takes any.
type Pass<'a> = Option<tokio::sync::SemaphorePermit<'a>>;

/// The list that a sync brought, and all that it must reflect; `None` if it asked for none.
type Fetched = Option<(List, Floor)>;

/// What a sync must do beyond what its plan says.
#[derive(Clone, Copy, Debug)]
pub struct Errand {
    /// When to connect. The impressions are recorded at once.
    pub due_at: Instant,
    /// Whether to ask for the list. In the history, light phones are given a scout's instead.
    pub fetch: bool,
    /// Whether to copy the disk first, because the phone will be restored from it.
    pub back_up: bool,
    /// Only the syncs of the load have slow links.
    pub link: Option<PlannedLink>,
}

impl Errand {
    /// For a sync that is due now, and that `next` follows, if any does.
    pub fn before(next: Option<&PlannedSync>) -> Self {
        Self {
            due_at: Instant::now(),
            fetch: true,
            back_up: next.is_some_and(|next| next.restored),
            link: None,
        }
    }
}

impl fmt::Display for Phone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} phone {}", if self.is_real() { "real" } else { "light" }, self.id)
    }
}

impl Setback {
    fn retry(kind: &'static str, detail: &'static str, after: Option<Duration>) -> Self {
        Self::Retry(Cause { kind, detail: Some(detail) }, after)
    }

    /// What a real phone's attempt comes to, if an edge served it. Its library does not say whether
    /// it got a list that is not current.
    fn of_report(link: &Link, safe: bool, current: bool) -> Result<(), Self> {
        if safe {
            link.watch.note_safe();
        }
        if !current {
            return Err(Self::retry(CATCHING_UP, "real phone", None));
        }
        link.watch.note_list();
        if safe { Ok(()) } else { Err(Self::retry(NOT_SAFE, "real phone", None)) }
    }

    fn tool(error: impl Into<anyhow::Error>) -> Self {
        Self::Tool(error.into())
    }
}

impl From<Wrong> for Setback {
    fn from(wrong: Wrong) -> Self {
        Self::Wrong(wrong)
    }
}

impl From<CallError> for Setback {
    fn from(error: CallError) -> Self {
        use ErrorCode::*;
        let of_kind = |kind, after| Self::Retry(Cause { kind, detail: None }, after);
        let (code, after) = match error {
            CallError::Silence => return of_kind(SILENT, None),
            CallError::Broken(_) => return of_kind("connection", None),
            CallError::Refused { code, retry_after, .. } => (code, retry_after),
        };
        match code {
            Overloaded => of_kind("overloaded", after),
            SlowRequest => Self::retry("unavailable", "slow request", after),
            CatchingUp => Self::retry("unavailable", "catching up", after),
            Unavailable => Self::retry("unavailable", "edge", after),
            DiskFull => Self::retry("unavailable", "disk full", after),
            _ => Self::Wrong(Wrong(format!("an honest sync was refused: {error}"))),
        }
    }
}

/// One of the ledgers that the phone's home edge keeps, or is near.
fn home_ledger(run: &Run, id: PhoneId, home: usize) -> LedgerId {
    let layout = &run.cluster.folder().file().ledgers;
    let near = layout.ledgers_near(EdgeId(home as u16));
    near[id as usize % near.len()]
}

fn token(run: &Run, id: PhoneId, home: LedgerId) -> String {
    run.signer.mint_with(&targeting::claims(&run.plan, id), "phone", home.0, TOKEN_LIFETIME)
}
