//! Whether this edge is a *straggler*: so slow, for so long, that others should not wait for it.
//!
//! An edge's totals pass through a third of a large cluster, so one slow relay would make most lists stale.
//! A watcher cannot tell whether old totals are its contact's fault, and if all sought other contacts,
//! all would get slower. So each edge judges itself, and says so in its hellos.
//!
//! Invariant: a straggler still answers for each safe write that no prompt edge has.

use crate::{Millis, edge::lag::DELAY_MAX_MS};

/// A round is late if something has waited so long for this edge's core.
const LATE_MS: Millis = 300;
/// Or if its evidence about every mate is this old, as when its network is starved. A round and a trip are usual.
pub(in crate::edge) const LATE_EVIDENCE_MS: Millis = 2000;
/// A late round adds this to the score, or twice as much if it was very late. Any other takes one off.
const LATE_ROUND: u8 = 3;
/// So a single pause makes no straggler, and one that recovers stays so for up to half a minute. Each change of contact costs totals.
const SCORE_ON: u8 = 2 * LATE_ROUND + 1;
const SCORE_MAX: u8 = 36;

#[derive(Default)]
pub(in crate::edge) struct Straggling {
    score: u8,
    is_on: bool,
}

impl Straggling {
    /// Ends a round, with its longest delay.
    pub fn on_round(&mut self, delay_ms: Millis, mates_age_ms: Millis) {
        let is_late = delay_ms >= LATE_MS || mates_age_ms >= LATE_EVIDENCE_MS;
        self.score = match u8::from(is_late) + u8::from(delay_ms >= DELAY_MAX_MS) {
            0 => self.score.saturating_sub(1),
            weight => SCORE_MAX.min(self.score + weight * LATE_ROUND),
        };
        self.is_on = self.score >= if self.is_on { 1 } else { SCORE_ON };
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }
}
