//! The second phase: the load. Open loop: a sync or an edit starts when it is due, however slow
//! the system is, and its wait counts from then.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    sync::Arc,
    time::{Duration, Instant},
};

use driftwood_edge::api::{Durability, ErrorCode};
use tokio::{task::JoinSet, time::sleep_until};

use super::{
    currency::Currency,
    faults,
    findings::Finding,
    https::CallError,
    operator::operation,
    phone::{Errand, Outcome, Phone},
    run::Run,
    timeline::{sample_sizes, show_progress},
};
use crate::workload::{PlannedEdit, PlannedSync};

/// About this many light phones are kept for a last sync, beside all the real ones.
const LIGHT_PHONES_KEPT: u32 = 400;
/// Beyond this many, syncs that are due start late. Each holds its batch.
const OPEN_SYNCS_MAX: usize = 20_000;

/// What the load leaves for the last phase.
pub struct Played {
    pub start: Start,
    /// When the last sync, edit or fault ended.
    pub last_write_at: Instant,
    /// When the last fault ended.
    pub healed_at: Option<Instant>,
    /// The phones that will sync once more.
    pub phones: Vec<Phone>,
}

/// The moment when the load started.
#[derive(Clone, Copy)]
pub struct Start {
    pub at: Instant,
    /// The CPU time that the edges had used by then.
    pub cpu_s: f64,
    /// How many real seconds each second of the plan takes.
    pub stretch: f64,
}

impl Start {
    /// When a time of the plan comes.
    pub fn plus(self, seconds: f64) -> Instant {
        self.at + Duration::from_secs_f64(self.stretch * seconds.max(0.0))
    }
}

/// The phones that are between syncs. Each costs its own size, and 16 bytes.
#[derive(Default)]
struct Agenda {
    /// A phone's place is empty while it syncs, and after its last sync.
    phones: Vec<Option<Phone>>,
    turns: BinaryHeap<Reverse<Turn>>,
}

/// A phone's next sync.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    /// When it can begin, from the start of the load.
    after_us: u64,
    place: u32,
    /// Its place among the phone's syncs.
    sync: u32,
}

impl Agenda {
    /// Enters `sync`, which cannot begin before `free_after` the start.
    fn enter(&mut self, run: &Run, place: u32, sync: &PlannedSync, free_after: Duration) {
        let lead_s = self.phones[place as usize].as_ref().map_or(0.0, Phone::lead_s);
        let after_s = (run.plan.stretch() * sync.due_s - lead_s).max(free_after.as_secs_f64());
        let turn = Turn { after_us: (1e6 * after_s) as u64, place, sync: sync.number - 1 };
        self.turns.push(Reverse(turn));
    }
}

impl Turn {
    fn begins_at(self, start: Start) -> Instant {
        start.at + Duration::from_micros(self.after_us)
    }
}

/// Plays the load, and waits for the syncs that are still open at its end.
pub async fn load(run: &Arc<Run>, phones: Vec<Phone>) -> anyhow::Result<Played> {
    let mut agenda = Agenda { phones: phones.into_iter().map(Some).collect(), ..Agenda::default() };
    for place in 0..agenda.phones.len() {
        let Some(phone) = &agenda.phones[place] else { continue };
        let planned = run.plan.phone(phone.id());
        let totals = &mut *run.score.totals();
        totals.cohorts[planned.cohort].due += planned.syncs.len() as u64;
        for sync in &planned.syncs {
            totals.due.record(Duration::from_secs_f64(run.plan.stretch() * sync.due_s.max(0.0)));
        }
        if let Some(first) = planned.syncs.first() {
            agenda.enter(run, place as u32, first, Duration::ZERO);
        }
    }

    // The history presses the edges as hard as it can, and its retries say nothing of the load.
    run.score.totals().retries.clear();
    let (cpu_s, stretch) = (run.cluster.cpu_s(), run.plan.stretch());
    let start = Start { cpu_s, stretch, at: Instant::now() };
    let faults = faults::announce(run, start);
    run.score.totals().currency = Currency::new(faults);
    let work = async {
        let (phones, edits) =
            (start_phones(run.clone(), start, agenda), start_edits(run.clone(), start));
        let faults = tokio::spawn(faults::play(run.clone(), start));
        let (phones, edits) = (tokio::spawn(phones), tokio::spawn(edits));
        tokio::try_join!(async { phones.await? }, async { Ok(edits.await?) }, async {
            faults.await?
        })
    };
    let ((phones, last_sync_at), last_edit_at, healed_at) = tokio::select! {
        done = work => done?,
        never = show_progress(run, start) => match never {},
        never = sample_sizes(run) => match never {},
    };
    let last_write_at = healed_at.into_iter().fold(last_sync_at.max(last_edit_at), Instant::max);
    Ok(Played { start, last_write_at, healed_at, phones })
}

/// Gives the phones to keep, and when the last sync ended.
async fn start_phones(
    run: Arc<Run>,
    start: Start,
    mut agenda: Agenda,
) -> anyhow::Result<(Vec<Phone>, Instant)> {
    let (mut open, mut kept) = (JoinSet::new(), Vec::new());
    let kept_every = run.plan.phone_count().div_ceil(LIGHT_PHONES_KEPT);
    // A list that was not called current may have been excused its own batch, so a later one is judged.
    let is_kept = |phone: &Phone| {
        phone.is_real() || phone.id().is_multiple_of(kept_every) || phone.current_at().is_none()
    };
    loop {
        let next = agenda.turns.peek().filter(|_| open.len() < OPEN_SYNCS_MAX).map(|turn| turn.0);
        let next_at = next.map(|turn| turn.begins_at(start));
        if let Some(turn) = next.filter(|_| next_at <= Some(Instant::now())) {
            agenda.turns.pop();
            let phone = agenda.phones[turn.place as usize].take().expect("it has one turn");
            open.spawn(take_turn(run.clone(), start, turn, phone));
            continue;
        }
        let ended = tokio::select! {
            Some(ended) = open.join_next() => ended??,
            () = sleep_until(next_at.unwrap_or(start.at).into()), if next.is_some() => continue,
            else => return Ok((kept, Instant::now())),
        };
        match ended {
            Some((place, phone, Some(sync))) => {
                agenda.phones[place as usize] = Some(phone);
                agenda.enter(&run, place, &sync, start.at.elapsed());
            }
            Some((_, phone, None)) if is_kept(&phone) => kept.push(phone),
            _ => {}
        }
    }
}

/// Gives the phone back with its place and its next sync, unless it cannot go on.
async fn take_turn(
    run: Arc<Run>,
    start: Start,
    turn: Turn,
    mut phone: Phone,
) -> anyhow::Result<Option<(u32, Phone, Option<PlannedSync>)>> {
    let planned = run.plan.phone(phone.id());
    let (sync, next) =
        (planned.syncs[turn.sync as usize], planned.syncs.get(turn.sync as usize + 1));
    let due_at = start.plus(sync.due_s);
    let link = run.plan.link(&sync);
    let errand = Errand { due_at: due_at.max(turn.begins_at(start)), link, ..Errand::before(next) };
    run.score.totals().currency.begin(due_at - start.at, sync.edge);
    let Outcome::Finished(at, link) = phone.sync(&run, &sync, errand).await? else {
        return Ok(None);
    };
    let timing = phone.timing(&link, start.at, due_at, at);
    let (wait, totals) = (timing.wait, &mut *run.score.totals());
    let span = timing.due..timing.due + wait;
    totals.currency.finish(span, phone.current_at(), &phone, &mut totals.findings);
    totals.recent_waits.record(wait);
    totals.slow_syncs.record(timing.due, wait.saturating_sub(timing.link_time));
    let score = &mut totals.cohorts[planned.cohort];
    score.finish(wait, &link.meter);
    score.timings.record(&timing);
    if let Some(own_time) = link.own_time() {
        score.over_link.record(wait.div_f64(own_time.as_secs_f64()));
    }
    Ok(Some((turn.place, phone, next.copied())))
}

/// Gives the time when the last edit ended.
async fn start_edits(run: Arc<Run>, start: Start) -> Instant {
    let mut open = JoinSet::new();
    for together in run.plan.edits().1.chunk_by(|a, b| (a.due_s, a.edge) == (b.due_s, b.edge)) {
        sleep_until(start.plus(together[0].due_s).into()).await;
        open.spawn(write(run.clone(), start, together.to_vec()));
    }
    open.join_all().await;
    Instant::now()
}

/// One write, of edits that are due at the same time and edge.
async fn write(run: Arc<Run>, start: Start, edits: Vec<PlannedEdit>) {
    let PlannedEdit { due_s, edge, .. } = edits[0];
    let changes = Vec::from_iter(edits.iter().map(|edit| edit.change));
    let operations = changes.iter().map(|&change| operation(&run.plan, change)).collect();
    let floor = run.model.floor_at(edge);
    let sent = run.model.send_edits(edge, &changes);
    match run.operator.write(edge, operations, Durability::Saved).await {
        Ok(_) => {
            run.model.accept_edits(edge, &sent);
            run.score.totals().edits.waits.record(start.plus(due_s).elapsed());
        }
        Err(CallError::Refused { code: ErrorCode::Invalid, .. }) => {
            run.score.totals().edits.refused += 1;
            // One absent row is reason enough to refuse them all.
            let reasons = sent.iter().map(|&edit| run.model.refuse_edit(edit, &floor));
            if let Some(Err(wrong)) = reasons.reduce(Result::or) {
                run.score.found(
                    Finding::BadReply,
                    format_args!("the operator, at edge {edge}"),
                    wrong,
                );
            }
        }
        Err(_) => run.score.totals().edits.unanswered += 1,
    }
}
