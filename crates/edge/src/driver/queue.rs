//! The events that wait for the core, in two lanes that take turns.
//!
//! Syncs and batches are nearly all of the work, and have a lane to themselves. So however far an
//! edge falls behind with those, edits and totals still pass, and what it shows stays current.
//!
//! Cost: a lock for each event. One that can wait does not wake a core that is pausing, nor a routine one a core that is dozing.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    time::Duration,
};

/// Which lane an event takes.
#[derive(Clone, Copy)]
pub(super) enum Lane {
    Bulk,
    Other,
}

/// What a sleeping receiver is woken by.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// Only if it has nothing else to wait for.
    Routine,
    /// Also if it is dozing.
    CanWait,
    /// Also if it is pausing.
    Now,
}

/// The sending side.
pub(super) struct Sender<T>(Arc<Shared<T>>);

/// The receiving side. Once it is dropped, so is each event.
pub(crate) struct Receiver<T>(Arc<Shared<T>>);

struct Shared<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
}

struct State<T> {
    lanes: [VecDeque<T>; 2],
    next_lane: usize,
    /// An event that cannot wait has come since the last pause, and since the lanes were last empty.
    is_urgent: bool,
    /// Such an event is in the bulk lane, or has been since that was last empty.
    is_bulk_urgent: bool,
    /// The least that wakes the receiver, while it sleeps.
    woken_by: Option<Urgency>,
    /// The most urgent of the events that have come since the lanes were last empty.
    waiting: Option<Urgency>,
    is_closed: bool,
}

pub(super) fn queue<T>() -> (Sender<T>, Receiver<T>) {
    let lanes = Default::default();
    let (woken_by, waiting) = (None, None);
    let (is_urgent, is_bulk_urgent, is_closed) = (false, false, false);
    let state =
        State { lanes, next_lane: 0, is_urgent, is_bulk_urgent, woken_by, waiting, is_closed };
    let shared = Arc::new(Shared { state: Mutex::new(state), changed: Condvar::new() });
    (Sender(shared.clone()), Receiver(shared))
}

impl<T> Sender<T> {
    pub fn send(&self, event: T, lane: Lane, urgency: Urgency) {
        let mut state = self.0.lock();
        if state.is_closed {
            return;
        }
        state.lanes[lane as usize].push_back(event);
        state.is_urgent |= urgency == Urgency::Now;
        state.is_bulk_urgent |= urgency == Urgency::Now && matches!(lane, Lane::Bulk);
        state.waiting = state.waiting.max(Some(urgency));
        let wakes = state.woken_by.take_if(|least| *least <= urgency).is_some();
        drop(state);
        if wakes {
            self.0.changed.notify_one();
        }
    }
}

impl<T> Receiver<T> {
    /// Lets events pile up for this long, or until one comes that cannot wait.
    pub fn pause(&self, length: Duration) {
        self.sleep(length, Urgency::Now, |it| it.is_urgent).is_urgent = false;
    }

    /// Lets routine events pile up for this long, or until another comes.
    pub fn doze(&self, length: Duration) {
        drop(self.sleep(length, Urgency::CanWait, |it| it.waiting > Some(Urgency::Routine)));
    }

    /// The next event, if one comes within `wait`.
    pub fn next(&self, wait: Duration) -> Option<T> {
        self.sleep(wait, Urgency::Routine, |it| it.waiting.is_some()).take(true)
    }

    /// The next event that is here, but none of the bulk lane unless that has one which cannot wait.
    pub fn next_hurried(&self) -> Option<T> {
        let mut state = self.0.lock();
        let takes_bulk = state.is_bulk_urgent;
        let event = state.take(takes_bulk);
        state.is_urgent &= event.is_some();
        event
    }

    fn sleep(
        &self,
        length: Duration,
        woken_by: Urgency,
        is_over: impl Fn(&State<T>) -> bool,
    ) -> MutexGuard<'_, State<T>> {
        let mut state = self.0.lock();
        if !length.is_zero() {
            let goes_on = |state: &mut State<T>| {
                state.woken_by = Some(woken_by);
                !is_over(state)
            };
            state = self.0.changed.wait_timeout_while(state, length, goes_on).expect(NO_PANIC).0;
            state.woken_by = None;
        }
        state
    }
}

impl<T> State<T> {
    fn take(&mut self, takes_bulk: bool) -> Option<T> {
        let mut take = || {
            let lane = self.next_lane;
            self.next_lane = 1 - lane;
            self.lanes[lane].pop_front_if(|_| takes_bulk || lane != Lane::Bulk as usize)
        };
        let event = take().or_else(take);
        self.is_bulk_urgent &= !self.lanes[Lane::Bulk as usize].is_empty();
        if self.lanes.iter().all(VecDeque::is_empty) {
            (self.waiting, self.is_urgent) = (None, false);
        }
        event
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.is_closed = true;
        let _abandoned = std::mem::take(&mut state.lanes);
        drop(state);
    }
}

const NO_PANIC: &str = "nothing panics under this lock";

impl<T> Shared<T> {
    fn lock(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().expect(NO_PANIC)
    }
}

#[cfg(test)]
mod tests {
    use std::{iter::from_fn, thread, time::Instant};

    use super::*;

    const FOR_EVER: Duration = Duration::from_secs(3600);

    #[test]
    fn an_event_passes_a_backlog_in_the_other_lane_and_each_lane_keeps_its_order() {
        let (sender, receiver) = queue();
        (0..4).for_each(|event| sender.send(event, Lane::Bulk, Urgency::CanWait));
        (10..12).for_each(|event| sender.send(event, Lane::Other, Urgency::CanWait));
        let order = Vec::from_iter(from_fn(|| receiver.next(Duration::ZERO)));
        assert_eq!(order, [0, 10, 1, 11, 2, 3]);
    }

    #[test]
    fn a_hurried_turn_takes_the_bulk_lane_only_for_an_event_there_that_cannot_wait() {
        let (sender, receiver) = queue();
        let hurried = || Vec::from_iter(from_fn(|| receiver.next_hurried()));
        sender.send(1, Lane::Bulk, Urgency::CanWait);
        sender.send(2, Lane::Other, Urgency::Now);
        assert_eq!(hurried(), [2]);
        sender.send(3, Lane::Bulk, Urgency::Now);
        assert_eq!(hurried(), [1, 3]);
        sender.send(4, Lane::Bulk, Urgency::CanWait);
        assert!(hurried().is_empty());
        assert_eq!(receiver.next(FOR_EVER), Some(4));
    }

    #[test]
    fn any_event_wakes_an_idle_receiver_and_an_urgent_one_ends_a_pause() {
        let (sender, receiver) = queue();
        thread::scope(|scope| {
            scope.spawn(|| sender.send(1, Lane::Bulk, Urgency::CanWait));
            assert_eq!(receiver.next(FOR_EVER), Some(1));
            scope.spawn(|| sender.send(2, Lane::Other, Urgency::Now));
            receiver.pause(FOR_EVER);
            assert_eq!(receiver.next(Duration::ZERO), Some(2));
        });
    }

    #[test]
    fn a_doze_outlasts_routine_events_and_ends_with_any_other() {
        let (sender, receiver) = queue();
        let (began, length) = (Instant::now(), Duration::from_millis(20));
        sender.send(1, Lane::Other, Urgency::Routine);
        receiver.doze(length);
        assert!(began.elapsed() >= length);
        thread::scope(|scope| {
            scope.spawn(|| sender.send(2, Lane::Other, Urgency::CanWait));
            receiver.doze(FOR_EVER);
        });
        assert_eq!(Vec::from_iter(from_fn(|| receiver.next(Duration::ZERO))), [1, 2]);
    }

    #[test]
    fn events_are_dropped_with_the_receiver_and_after_it() {
        let ((sender, receiver), event) = (queue(), Arc::new(()));
        sender.send(event.clone(), Lane::Bulk, Urgency::CanWait);
        drop(receiver);
        sender.send(event.clone(), Lane::Bulk, Urgency::CanWait);
        assert_eq!(Arc::strong_count(&event), 1);
    }
}
