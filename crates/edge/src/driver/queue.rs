//! The events that wait for the core, in two lanes that take turns.
//!
//! Syncs and batches are nearly all of the work, and have a lane to themselves. So however far an
//! edge falls behind with those, edits and totals still pass, and what it shows stays current.
//!
//! Cost: a lock for each event. One that can wait does not wake a core that is pausing.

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
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency {
    /// As the next, but not while it dozes.
    Background,
    /// Only if it has nothing else to wait for.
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
    /// An event that cannot wait has come since the last pause.
    is_urgent: bool,
    /// The receiver sleeps until any event comes.
    is_idle: bool,
    /// An event that is not background has come since the lanes were last empty.
    has_foreground: bool,
    /// The receiver sleeps until such an event comes.
    is_dozing: bool,
    is_closed: bool,
}

pub(super) fn queue<T>() -> (Sender<T>, Receiver<T>) {
    let lanes = Default::default();
    let state = State {
        lanes,
        next_lane: 0,
        is_urgent: false,
        is_idle: false,
        has_foreground: false,
        is_dozing: false,
        is_closed: false,
    };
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
        state.has_foreground |= urgency != Urgency::Background;
        let ends_doze = state.has_foreground && std::mem::take(&mut state.is_dozing);
        let wakes = std::mem::take(&mut state.is_idle) || ends_doze || urgency == Urgency::Now;
        drop(state);
        if wakes {
            self.0.changed.notify_one();
        }
    }
}

impl<T> Receiver<T> {
    /// Lets events pile up for this long, or until one comes that cannot wait.
    pub fn pause(&self, length: Duration) {
        let waited = self.0.changed.wait_timeout_while(self.0.lock(), length, |it| !it.is_urgent);
        waited.expect(NO_PANIC).0.is_urgent = false;
    }

    /// Lets background events pile up for this long, or until any other is waiting.
    pub fn doze(&self, length: Duration) {
        let waited = self.0.changed.wait_timeout_while(self.0.lock(), length, |state| {
            state.is_dozing = !state.has_foreground;
            state.is_dozing
        });
        waited.expect(NO_PANIC).0.is_dozing = false;
    }

    /// The next event, if one comes within `wait`.
    pub fn next(&self, wait: Duration) -> Option<T> {
        let waited = self.0.changed.wait_timeout_while(self.0.lock(), wait, |state| {
            state.is_idle = !wait.is_zero() && state.lanes.iter().all(VecDeque::is_empty);
            state.is_idle
        });
        let mut state = waited.expect(NO_PANIC).0;
        state.is_idle = false;
        let mut take = || {
            let lane = state.next_lane;
            state.next_lane = 1 - lane;
            state.lanes[lane].pop_front()
        };
        let event = take().or_else(take);
        state.has_foreground &= !state.lanes.iter().all(VecDeque::is_empty);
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
    use std::{iter::from_fn, thread};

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
    fn only_an_event_that_is_not_background_ends_a_doze() {
        let (sender, receiver) = queue();
        for _ in 0..2 {
            let (began, length) = (std::time::Instant::now(), Duration::from_millis(5));
            sender.send(1, Lane::Bulk, Urgency::Background);
            receiver.doze(length);
            assert!(began.elapsed() >= length);
            thread::scope(|scope| {
                scope.spawn(|| sender.send(2, Lane::Bulk, Urgency::CanWait));
                receiver.doze(FOR_EVER);
            });
            assert_eq!(Vec::from_iter(from_fn(|| receiver.next(Duration::ZERO))), [1, 2]);
        }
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
