//! When the next turn may begin.
//!
//! A turn costs a wake-up, an fsync and a packet to each peer, however little it holds. A device
//! can wait for company, so under load its syncs go in groups, [`GAP`] apart. A group waits only
//! once: its copy starts a turn at one mate, and so does the answer here. A server that writes in
//! a loop cannot wait, so its request starts a turn at once, here and at the edges that it waits for.
//!
//! In a crowd of devices, groups and their copies wait for the next [tick](crate::ticks) instead.
//!
//! Invariant: pacing delays an event by at most [`GAP`], or a [`TICK`], and a lone one not at
//! all. Only a disk that is very slow makes a turn [`linger`] besides.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use driftwood_protocol::EdgeId;

const GAP: Duration = Duration::from_millis(20);
/// A return takes one and a half, and a roamer's one more (`journal/ticks.md`).
const TICK: Duration = Duration::from_millis(40);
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
    next_tick: Option<Instant>,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self { rested_at: now, next_tick: None }
    }

    /// Counts a turn. One that could not wait runs up no debt.
    pub fn note_turn(&mut self, began: Instant) {
        self.rested_at = (self.rested_at.max(began) + GAP).min(began + BURST * GAP);
    }

    /// Follows a counted turn.
    pub fn plan_tick(&mut self, began: Instant, is_crowded: bool) {
        self.next_tick = is_crowded.then_some(began + TICK);
    }

    /// A sync that came before this has waited for the tick, and not for a processor.
    pub fn gathered_until(&self) -> Option<Instant> {
        self.next_tick.map(|due| due - GAP)
    }

    /// Whether a group may go in a turn that has begun. It goes early if the turn `has_to_commit` anyway.
    pub fn is_due(&self, now: Instant, has_to_commit: bool) -> bool {
        match self.next_tick {
            Some(due) => due <= now,
            None => self.pause(now) <= if has_to_commit { GAP / 2 } else { Duration::ZERO },
        }
    }

    /// How long to gather events before the next turn.
    pub fn pause(&self, now: Instant) -> Duration {
        match self.next_tick {
            Some(due) => due.saturating_duration_since(now),
            None => self.rested_at.saturating_duration_since(now).saturating_sub((BURST - 1) * GAP),
        }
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
    to_each: BTreeMap<EdgeId, Priority>,
}

impl Hurry {
    pub fn note_servers_request(&mut self) {
        self.to_all = Priority::FULL;
    }

    pub fn note_message(&mut self, from: EdgeId, priority: Priority) {
        let answer = self.to_each.entry(from).or_default();
        *answer = Priority(priority.0.saturating_sub(1)).max(*answer);
    }

    pub fn priority_to(&self, edge: EdgeId) -> Priority {
        self.to_each.get(&edge).copied().unwrap_or_default().max(self.to_all)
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
        pace.plan_tick(now, true);
        assert_eq!(pace.pause(now), TICK);
        assert!(!pace.is_due(now + TICK * 7 / 8, true) && pace.is_due(now + TICK, false));
        pace.plan_tick(now + TICK, false);
        assert_eq!(pace.pause(now + TICK), Duration::ZERO);
    }

    #[test]
    fn priority_passes_only_to_the_answer_and_runs_out() {
        let mut priority = Priority::FULL;
        for _ in 0..Priority::FULL.0 {
            let mut hurry = Hurry::default();
            hurry.note_message(EdgeId(1), priority);
            assert_eq!(hurry.priority_to(EdgeId(2)), Priority::NONE);
            priority = hurry.priority_to(EdgeId(1));
        }
        assert_eq!(priority, Priority::NONE);
    }
}
