//! When this edge posts the events that wait.
//!
//! No sender is elected. Each posts once its events have waited for its turn, with no news of a delivery
//! from a sender ahead of it. So it does not matter why that one is of no use: it may be dead, cut off
//! from the cluster, or cut off from the receiver alone.

use std::{
    convert::Infallible,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use tokio::time::sleep;

use super::{
    Hook, POLL,
    event::Event,
    lock, name_of, now_s,
    queue::{QueueError, Waiting},
    receiver::Receiver,
};

/// How long a sender waits for each one that is ahead of it.
const TURN: Duration = Duration::from_secs(10);
/// How long events wait for another sender to say whether they are delivered already.
const RECEIPT_WAIT: Duration = Duration::from_secs(3);
const REQUESTS_AT_ONCE: u32 = 8;
const BACKOFF_MIN: Duration = Duration::from_secs(1);
const BACKOFF_MAX: Duration = Duration::from_secs(30);
/// How often a receiver may refuse a report of a gap before that is given up, if it has not failed at a row meanwhile.
/// One that was written for `cd8b256e` knows only events of rows.
const GAP_REFUSALS_MAX: u32 = 3;

/// `rank` is the number of senders that are ahead of this edge.
pub(super) async fn deliver(hook: &Hook, rank: usize) -> Result<Infallible, QueueError> {
    let mut receiver = Receiver::new(hook.webhook.clone());
    let (mut idle_at, mut told_at, mut backoff) = (Instant::now(), Instant::now(), Duration::ZERO);
    let (mut told, mut has_failed, mut gap_refusals) = (0, false, Some(0));
    let mut retries = Retries { reached: None, due_at: Instant::now(), pause: BACKOFF_MIN };
    loop {
        // A receiver that is failing gets one request at a time.
        let count = if backoff.is_zero() { REQUESTS_AT_ONCE } else { 1 };
        let mut waiting = hook.with_queue(move |queue| queue.next(count, has_failed)).await?;
        if backoff.is_zero() && waiting.iter().any(|it| it.failures == 0) {
            retries.mix_into(&mut waiting, hook).await?;
        }
        if waiting.is_empty() {
            (idle_at, backoff, has_failed) = (Instant::now(), Duration::ZERO, false);
        }
        if told != hook.told.load(Relaxed) {
            (told, told_at) = (hook.told.load(Relaxed), Instant::now());
        }
        let has_turn = idle_at.max(*lock(&hook.relieved_at)).elapsed() >= TURN * rank as u32;
        // A wiped edge takes every row of the view for new. Another sender's receipt corrects that.
        let is_alone = idle_at.max(told_at).elapsed() >= RECEIPT_WAIT;
        let due = waiting.into_iter().filter(|it| has_turn && (it.position <= told || is_alone));
        let (due, failures): (Vec<_>, Vec<_>) = due.map(|it| (it.event, it.failures)).unzip();
        if due.is_empty() {
            // The newest may never be due, if events come without a pause.
            has_failed = false;
            sleep(POLL).await;
            continue;
        }
        let outcome = attempt(hook, &receiver, due, &mut gap_refusals).await?;
        has_failed |= outcome != Outcome::Delivered;
        match outcome {
            Outcome::Delivered => {
                *lock(&hook.delivered_at) = Some(Instant::now());
                backoff = Duration::ZERO;
            }
            // It may take other events, so the long pause comes once each has been tried as often.
            Outcome::Refused if has_event_within(hook, failures[0]).await? => {
                backoff = backoff.max(BACKOFF_MIN);
                sleep(POLL).await;
            }
            Outcome::Refused | Outcome::Away => {
                // A new one reads the system's CAs again, which an operator may have mended.
                receiver = Receiver::new(hook.webhook.clone());
                backoff = (backoff * 2).clamp(BACKOFF_MIN, BACKOFF_MAX);
                sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
            }
        }
    }
}

/// New events come first, and may never stop coming. So the failed ones are passed over in turn, beside those.
struct Retries {
    /// The failures and the position that the present pass has come down to.
    reached: Option<(i64, i64)>,
    due_at: Instant,
    /// Between passes. It grows for as long as any event is left.
    pause: Duration,
}

impl Retries {
    /// Gives failed events up to half of the places.
    async fn mix_into(
        &mut self,
        waiting: &mut Vec<Waiting>,
        hook: &Hook,
    ) -> Result<(), QueueError> {
        if Instant::now() < self.due_at {
            return Ok(());
        }
        let bound = self.reached.unwrap_or((i64::MAX, 0));
        let failed =
            hook.with_queue(move |it| it.failed_below(bound, REQUESTS_AT_ONCE / 2)).await?;
        let Some(last) = failed.last() else {
            self.pause = if self.reached.is_none() {
                BACKOFF_MIN
            } else {
                (self.pause * 2).min(BACKOFF_MAX / 2)
            };
            (self.reached, self.due_at) = (None, Instant::now() + self.pause);
            return Ok(());
        };
        self.reached = Some((last.failures, last.position));
        waiting.retain(|it| it.failures == 0);
        waiting.truncate(REQUESTS_AT_ONCE as usize - failed.len());
        waiting.extend(failed);
        Ok(())
    }
}

/// What became of some requests that were made side by side.
#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    /// At least one was taken.
    Delivered,
    Refused,
    Away,
}

/// Whether an event waits that has failed at most so often.
async fn has_event_within(hook: &Hook, failures: i64) -> Result<bool, QueueError> {
    let next = hook.with_queue(|queue| queue.next(1, false)).await?;
    Ok(next.iter().any(|it| it.failures <= failures))
}

/// Posts `events` side by side. `gap_refusals` is `None` from a failure at a row until the receiver takes an event.
async fn attempt(
    hook: &Hook,
    receiver: &Receiver,
    events: Vec<Event>,
    gap_refusals: &mut Option<u32>,
) -> Result<Outcome, QueueError> {
    let outcomes = join_all(events.iter().map(|event| receiver.post(event.clone()))).await;
    let is_away = outcomes.iter().any(|it| it.as_ref().is_err_and(|it| !it.is_refusal));
    let (mut delivered, mut failed, mut failure) = (Vec::new(), Vec::new(), None);
    for (event, outcome) in events.into_iter().zip(outcomes) {
        let is_refused_gap = event.is_of_gap() && outcome.as_ref().is_err_and(|it| it.is_refusal);
        *gap_refusals = match &outcome {
            Ok(()) => gap_refusals.or(Some(0)),
            Err(_) if is_refused_gap => gap_refusals.map(|count| count + 1),
            Err(_) if event.is_of_gap() => gap_refusals.map(|_| 0),
            Err(_) => None,
        };
        match outcome {
            Err(it) if !(is_refused_gap && *gap_refusals >= Some(GAP_REFUSALS_MAX)) => {
                failed.push(event.key);
                failure = Some(it.why);
            }
            _ => delivered.push(event.key),
        }
    }
    let before = std::mem::replace(&mut lock(&hook.status).last_failure, failure.clone());
    if let Some(why) = failure.filter(|why| Some(why) != before.as_ref()) {
        tracing::warn!(
            webhook = name_of(hook.id),
            why,
            "a webhook has failed, and will be tried again"
        );
    }
    let outcome = match delivered.is_empty() {
        false => Outcome::Delivered,
        true if is_away => Outcome::Away,
        true => Outcome::Refused,
    };
    hook.with_queue(move |queue| queue.settle(&delivered, &failed, now_s())).await?;
    Ok(outcome)
}
