//! Lets new connections in one at a time on each thread, and only as fast as the edge gets through its work.
//!
//! A refusal over TLS costs a handshake, so an edge that refused that way would spend its core on
//! the retries of those that it had refused. A connection that gets no turn is closed before its
//! handshake instead, which is almost free, and its client backs off (`journal/retry-storm.md`).
//! Only as many as a small part of a core can afford are let in to be told when to come back.

use std::{io, time::Duration};

use tokio::{
    sync::Mutex,
    task::yield_now,
    time::{Instant, sleep},
};

use crate::{driver::Inbox, socket::within};

/// Devices give up after 2 s of silence, and do better at another edge well before that.
const WAIT_LIMIT: Duration = Duration::from_millis(750);
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// Refusals over TLS are this far apart, after a first burst.
const REFUSAL_GAP: Duration = Duration::from_millis(5);
const REFUSAL_BURST: u32 = 32;

/// One thread's queue of connections that have not begun their handshakes.
#[derive(Default)]
pub(super) struct Line(Mutex<()>);

/// What the threads' queues share.
#[derive(Default)]
pub(crate) struct AdmissionControl {
    /// When all refusals so far would have ended, at one each [`REFUSAL_GAP`].
    refusals_end_at: Mutex<Option<Instant>>,
}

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
        match line.wait_for_turn(inbox).await {
            Ok(()) => Ok(Turn::Taken),
            Err(_) if self.can_afford_refusal(Instant::now()).await => Ok(Turn::Missed),
            Err(error) => Err(error),
        }
    }

    async fn can_afford_refusal(&self, now: Instant) -> bool {
        let mut end_at = self.refusals_end_at.lock().await;
        let next_end_at = end_at.unwrap_or(now).max(now) + REFUSAL_GAP;
        let can_afford = next_end_at <= now + REFUSAL_BURST * REFUSAL_GAP;
        if can_afford {
            *end_at = Some(next_end_at);
        }
        can_afford
    }
}

impl Line {
    async fn wait_for_turn(&self, inbox: &Inbox) -> io::Result<()> {
        within(WAIT_LIMIT, async {
            let _turn = self.0.lock().await;
            // Links, and connections that are already in, go first.
            yield_now().await;
            while inbox.is_busy() {
                sleep(LOOK_EVERY).await;
            }
            Ok(())
        })
        .await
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
        *admission_control.refusals_end_at.lock().await =
            Some(Instant::now() + Duration::from_secs(3600));
        assert!(admission_control.pass(&Line::default(), &inbox).await.is_err());
    }

    #[tokio::test]
    async fn refusals_are_explained_in_a_burst_and_then_at_a_steady_rate() {
        let (admission_control, now) = (AdmissionControl::default(), Instant::now());
        for _ in 0..REFUSAL_BURST {
            assert!(admission_control.can_afford_refusal(now).await);
        }
        assert!(!admission_control.can_afford_refusal(now).await);
        assert!(admission_control.can_afford_refusal(now + REFUSAL_GAP).await);
        assert!(!admission_control.can_afford_refusal(now + REFUSAL_GAP).await);
    }
}
