//! Lets new connections in one at a time on each thread, and only as fast as the edge gets through its work.
//!
//! A refusal over TLS costs a handshake, so an edge that refused that way would spend its core on
//! the retries of those that it had refused. A connection that gets no turn is closed before its
//! handshake instead, which is almost free, and its client backs off (`journal/retry-storm.md`).
//! Only as many as a small part of a core can afford are let in to be told when to come back.

use std::{
    io, sync,
    time::{Duration, Instant},
};

use tokio::{
    sync::{Mutex, Notify},
    task::yield_now,
    time::timeout,
};

use crate::{driver::Inbox, socket::within};

/// A device's first attempt goes to another edge after 600 ms, and a turn that came later would be wasted.
const WAIT_LIMIT: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// Turns may be taken this far ahead of their time, since timers are coarse.
const TURNS_AHEAD: Duration = Duration::from_millis(100);
/// Refusals over TLS are so many turns apart, and at least this far, after a first burst.
const TURNS_PER_REFUSAL: u32 = 2;
const REFUSAL_GAP_MIN: Duration = Duration::from_millis(5);
const REFUSALS_AHEAD: Duration = Duration::from_millis(155);

/// One thread's queue of connections that have not begun their handshakes.
#[derive(Default)]
pub(super) struct Line(Mutex<()>);

/// What the threads' queues share.
#[derive(Default)]
pub(crate) struct AdmissionControl {
    turns: RateLimit,
    refusals: RateLimit,
    given_back: Notify,
}

/// When the next event is due.
#[derive(Default)]
struct RateLimit(sync::Mutex<Option<Instant>>);

/// On what terms a connection came in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    Taken,
    /// Its syncs are refused. Its other requests are not the crowd's, and are served.
    Missed,
}

impl AdmissionControl {
    /// Fails if no turn comes in time, and the edge cannot afford to say so.
    pub(super) async fn pass(&self, line: &Line, inbox: &Inbox) -> io::Result<Turn> {
        match within(WAIT_LIMIT, self.take_turn(line, inbox)).await {
            Ok(()) => Ok(Turn::Taken),
            Err(_) if self.can_afford_refusal(inbox, Instant::now()) => Ok(Turn::Missed),
            Err(error) => Err(error),
        }
    }

    /// Turns come at the rate at which syncs are served, so a server that has come for something else returns its own.
    pub(super) fn give_back(&self, inbox: &Inbox) {
        self.turns.give_back(inbox.intake().gap(Instant::now()));
        self.given_back.notify_waiters();
    }

    async fn take_turn(&self, line: &Line, inbox: &Inbox) -> io::Result<()> {
        let _first = line.0.lock().await;
        // Links, and connections that are already in, go first.
        yield_now().await;
        while !self.can_afford_turn(inbox, Instant::now()) {
            let pause = LOOK_EVERY.max(inbox.intake().gap(Instant::now()) / 4);
            _ = timeout(pause, self.given_back.notified()).await;
        }
        Ok(())
    }

    fn can_afford_turn(&self, inbox: &Inbox, now: Instant) -> bool {
        !inbox.is_busy() && self.turns.take(inbox.intake().gap(now), TURNS_AHEAD, now)
    }

    fn can_afford_refusal(&self, inbox: &Inbox, now: Instant) -> bool {
        let gap = REFUSAL_GAP_MIN.max(TURNS_PER_REFUSAL * inbox.intake().gap(now));
        self.refusals.take(gap, REFUSALS_AHEAD, now)
    }
}

impl RateLimit {
    /// Allows an event that is due within `ahead`, and makes the next one due a `gap` later.
    fn take(&self, gap: Duration, ahead: Duration, now: Instant) -> bool {
        let mut next_at = self.0.lock().expect("nothing panics under this lock");
        let due_at = next_at.unwrap_or(now).max(now);
        let is_allowed = due_at <= now + ahead;
        if is_allowed {
            *next_at = Some(due_at + gap);
        }
        is_allowed
    }

    fn give_back(&self, gap: Duration) {
        let mut next_at = self.0.lock().expect("nothing panics under this lock");
        *next_at = next_at.and_then(|at| at.checked_sub(gap));
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::{ReadToken, Request};
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_connection_gets_no_turn_until_the_core_has_taken_some_of_its_queue() {
        let (admission_control, (inbox, events)) = (AdmissionControl::default(), Inbox::new());
        while !inbox.is_busy() {
            inbox.request(Request::Reach(ReadToken::default())).now_or_never();
        }
        assert_eq!(admission_control.pass(&Line::default(), &inbox).await.unwrap(), Turn::Missed);
        drop(events.queue.next(Duration::ZERO));
        assert_eq!(admission_control.pass(&Line::default(), &inbox).await.unwrap(), Turn::Taken);
    }

    #[tokio::test]
    async fn a_connection_with_no_turn_is_closed_once_refusals_are_used_up() {
        let (admission_control, (inbox, _events)) = (AdmissionControl::default(), Inbox::new());
        while !inbox.is_busy() {
            inbox.request(Request::Reach(ReadToken::default())).now_or_never();
        }
        *admission_control.refusals.0.lock().unwrap() =
            Some(Instant::now() + Duration::from_secs(3600));
        assert!(admission_control.pass(&Line::default(), &inbox).await.is_err());
    }

    #[test]
    fn refusals_are_explained_in_a_burst_and_then_at_a_steady_rate() {
        let (admission_control, (inbox, _events)) = (AdmissionControl::default(), Inbox::new());
        let now = Instant::now();
        for _ in 0..32 {
            assert!(admission_control.can_afford_refusal(&inbox, now));
        }
        assert!(!admission_control.can_afford_refusal(&inbox, now));
        assert!(admission_control.can_afford_refusal(&inbox, now + REFUSAL_GAP_MIN));
        assert!(!admission_control.can_afford_refusal(&inbox, now + REFUSAL_GAP_MIN));
    }

    #[test]
    fn a_turn_that_is_given_back_is_free_at_once() {
        let (admission_control, (inbox, _events)) = (AdmissionControl::default(), Inbox::new());
        (0..4).for_each(|_| inbox.intake().note_sync(Duration::from_secs(1), Instant::now()));
        let now = Instant::now() + Duration::from_millis(500);
        assert!(admission_control.can_afford_turn(&inbox, now));
        assert!(!admission_control.can_afford_turn(&inbox, now));
        admission_control.give_back(&inbox);
        assert!(admission_control.can_afford_turn(&inbox, now));
    }

    #[test]
    fn an_edge_whose_syncs_wait_long_pays_for_few_handshakes_though_its_queue_is_short() {
        let (admission_control, (inbox, _events)) = (AdmissionControl::default(), Inbox::new());
        let now = Instant::now();
        (0..8).for_each(|_| inbox.intake().note_sync(Duration::from_millis(300), now));
        let second = (500..1500).map(|ms| now + Duration::from_millis(ms));
        let is_let_in = |&at: &Instant| {
            admission_control.can_afford_turn(&inbox, at)
                || admission_control.can_afford_refusal(&inbox, at)
        };
        assert!((20..60).contains(&second.filter(is_let_in).count()));
    }
}
