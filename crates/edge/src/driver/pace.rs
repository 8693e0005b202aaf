//! When the next turn may begin.
//!
//! A turn costs a wake-up, an fsync and a packet to each peer, however little it holds. A device
//! can wait for company, so under load its syncs go in groups, [`GAP`] apart. A group waits only
//! once: its copy starts a turn at one mate, and so does the answer here. A server that writes in
//! a loop cannot wait, so its request starts a turn at once, here and at the edges that it waits for.
//!
//! In a crowd of devices, groups and their copies wait for the next [tick](crate::ticks) instead. A turn
//! that a server starts in between leaves them, unless it must commit and can end a long tick.
//!
//! Invariant: pacing delays an event by at most [`GAP`], or a tick, and a lone one not at
//! all. Only a disk that is very slow makes a turn [`linger`] besides.

use std::{
    collections::BTreeMap,
    ops::Range,
    time::{Duration, Instant},
};

use driftwood_protocol::EdgeId;

use crate::links::Label;

const GAP: Duration = Duration::from_millis(20);
/// A return takes one and a half, and a roamer's one more (`journal/ticks.md`).
pub(super) const TICK: Duration = Duration::from_millis(40);
/// Among many links an edge has few returns in a tick, and they wait for distant edges anyway. A roamer's
/// four ticks and two round trips must stay under the 450 ms after which another keeper is asked.
pub(super) const TICK_AMONG_MANY: Duration = Duration::from_millis(64);
/// So many gain little by waiting for more.
pub(super) const FULL_GROUP_SYNCS: usize = 32;
/// How many turns may follow one another at once, after a quiet time.
const BURST: u32 = 4;

/// A commit that takes less is followed by the next turn at once.
const SLOW_COMMIT: Duration = Duration::from_secs(1);
const LINGER_MAX: Duration = Duration::from_millis(300);

/// How long to wait after a commit, so that peers' answers to its messages make the next turn.
/// Otherwise they just miss it, and each round trip takes two commits.
pub(super) fn linger(commit: Duration) -> Duration {
    if commit < SLOW_COMMIT { Duration::ZERO } else { LINGER_MAX.min(commit / 10) }
}

/// A token bucket of turns, and the time of the ticks.
pub(super) struct Pace {
    /// When the bucket will be full again.
    rested_at: Instant,
    /// From the last tick to the next.
    tick: Option<Range<Instant>>,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self { rested_at: now, tick: None }
    }

    /// Counts a turn. One that could not wait runs up no debt.
    pub fn note_turn(&mut self, began: Instant) {
        self.rested_at = (self.rested_at.max(began) + GAP).min(began + BURST * GAP);
    }

    /// Follows a counted turn. Without a `length` there are no ticks.
    pub fn plan_tick(&mut self, began: Instant, length: Option<Duration>) {
        self.tick = length.map(|length| began..began + length);
    }

    /// A sync that came before this has waited for the tick, and not for a processor.
    pub fn gathered_until(&self) -> Option<Instant> {
        self.tick.as_ref().map(|tick| tick.end - GAP)
    }

    /// How long it is until the next tick, if there are ticks.
    pub fn until_tick(&self, now: Instant) -> Option<Duration> {
        self.tick.as_ref().map(|tick| tick.end.saturating_duration_since(now))
    }

    /// Whether a group may go in a turn that has begun. It goes early if the turn `has_to_commit` anyway.
    pub fn is_due(&self, now: Instant, has_to_commit: bool) -> bool {
        // No tick gets shorter than the usual one, before which new connections are timed to come in.
        let early =
            self.tick.as_ref().map_or(GAP / 2, |it| (it.end - it.start).saturating_sub(TICK));
        self.pause(now) <= if has_to_commit { early } else { Duration::ZERO }
    }

    /// How long to gather events before the next turn.
    pub fn pause(&self, now: Instant) -> Duration {
        let rest = self.rested_at.saturating_duration_since(now);
        self.until_tick(now).unwrap_or(rest.saturating_sub((BURST - 1) * GAP))
    }
}

/// For how many more messages between two edges, this one included, a client may be waiting.
/// It runs out, so that the answers to answers do not keep two busy edges hurrying for ever.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Priority(pub u8);

impl Priority {
    pub const NONE: Self = Self(0);
    /// A question, and its answer.
    pub const ROUND_TRIP: Self = Self(2);
    /// An edit is announced, asked for, sent and confirmed.
    pub const FULL: Self = Self(4);
}

/// The priority of what one turn sends.
#[derive(Default)]
pub(super) struct Hurry {
    to_all: Priority,
    to_each: BTreeMap<EdgeId, Answers>,
}

#[derive(Clone, Copy, Default)]
struct Answers {
    any: Priority,
    about_batches: Priority,
}

impl Hurry {
    pub fn note_servers_request(&mut self) {
        self.to_all = Priority::FULL;
    }

    /// A device's batch hurries only answers about batches. Gossip that went with those would cost its receiver a turn.
    pub fn note_message(&mut self, from: EdgeId, label: Label) {
        let answers = self.to_each.entry(from).or_default();
        let answer =
            if label.is_for_devices() { &mut answers.about_batches } else { &mut answers.any };
        *answer = Priority(label.priority.0.saturating_sub(1)).max(*answer);
    }

    pub fn priority_to(&self, edge: EdgeId, is_batches: bool) -> Priority {
        let Answers { any, about_batches } = self.to_each.get(&edge).copied().unwrap_or_default();
        any.max(self.to_all).max(if is_batches { about_batches } else { Priority::NONE })
    }
}

impl Label {
    /// Whether it is of a message about batches that no server waits for.
    pub(super) fn is_for_devices(self) -> bool {
        self.is_batches && self.priority <= Priority::ROUND_TRIP
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_of_turns_is_prompt_and_later_ones_are_a_gap_apart() {
        let now = Instant::now();
        let mut pace = Pace::new(now);
        for _ in 0..BURST {
            assert_eq!(pace.pause(now), Duration::ZERO);
            pace.note_turn(now);
        }
        assert_eq!(pace.pause(now), GAP);
        pace.note_turn(now + GAP);
        assert_eq!(pace.pause(now + GAP), GAP);
    }

    #[test]
    fn hurried_turns_never_make_a_pause_longer_than_the_gap() {
        let now = Instant::now();
        let mut pace = Pace::new(now);
        (0..1000).for_each(|_| pace.note_turn(now));
        assert_eq!(pace.pause(now), GAP);
    }

    #[test]
    fn in_a_crowd_a_group_waits_for_the_tick_even_if_a_turn_must_commit_sooner() {
        let now = Instant::now();
        let mut pace = Pace::new(now);
        pace.plan_tick(now, Some(TICK));
        assert_eq!(pace.pause(now), TICK);
        assert!(!pace.is_due(now + TICK * 7 / 8, true) && pace.is_due(now + TICK, false));
        pace.plan_tick(now + TICK, None);
        assert_eq!(pace.pause(now + TICK), Duration::ZERO);
    }

    #[test]
    fn a_turn_that_must_commit_ends_a_long_tick_once_that_is_as_long_as_the_usual_one() {
        let now = Instant::now();
        let mut pace = Pace::new(now);
        pace.plan_tick(now, Some(TICK_AMONG_MANY));
        assert!(!pace.is_due(now + TICK * 7 / 8, true) && !pace.is_due(now + TICK, false));
        assert!(pace.is_due(now + TICK, true) && pace.is_due(now + TICK_AMONG_MANY, false));
    }

    #[test]
    fn priority_passes_only_to_the_answer_and_runs_out() {
        for is_batches in [false, true] {
            let mut priority = Priority::FULL;
            for left in (0..Priority::FULL.0).rev() {
                let mut hurry = Hurry::default();
                hurry.note_message(EdgeId(1), Label { is_batches, priority });
                assert_eq!(hurry.priority_to(EdgeId(2), is_batches), Priority::NONE);
                priority = hurry.priority_to(EdgeId(1), is_batches);
                assert_eq!(priority, Priority(left));
            }
        }
    }

    #[test]
    fn a_devices_batch_hurries_no_gossip() {
        let mut hurry = Hurry::default();
        hurry.note_message(EdgeId(1), Label { is_batches: true, priority: Priority::ROUND_TRIP });
        assert_eq!(hurry.priority_to(EdgeId(1), false), Priority::NONE);
    }
}
