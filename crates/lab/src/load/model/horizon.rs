//! How old an answer may be.
//!
//! Without faults, an answer must reflect every update accepted more than five seconds earlier.
//! A fault excuses three things, each for a bounded time:
//!
//! - The edges that it hits may stand still.
//! - Updates that depend on those edges may be late everywhere.
//! - Any other edge may stand still for five seconds, to notice and route around them.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

/// The promise of the main job.
pub const STALENESS_MAX: Duration = Duration::from_secs(5);
const NOTICE_MAX: Duration = Duration::from_secs(5);

/// A fault that may hold updates up.
#[derive(Clone, Debug)]
pub struct Disturbance {
    /// The edges that it hits, in order.
    pub edges: Vec<usize>,
    /// From its start until the edges must have recovered.
    pub span: Range<Instant>,
}

/// The edges that an answer comes from, or that an update depends on.
#[derive(Clone, Copy, Debug)]
pub enum Via<'a> {
    /// These, and no others.
    Edges(&'a [usize]),
    /// It is not known which.
    Any,
}

/// Says, for an answer asked for at some time, before which time every update must show in it.
#[derive(Debug)]
pub(super) struct Horizon {
    /// The last time at which every edge was seen to have everything.
    pub agreed_at: Instant,
    disturbances: Vec<Disturbance>,
}

impl Disturbance {
    fn hits(&self, via: Via<'_>) -> bool {
        let Via::Edges(edges) = via else { return true };
        edges.iter().any(|edge| self.edges.binary_search(edge).is_ok())
    }

    fn holds_still(&self, via: Via<'_>, at: Instant) -> bool {
        let Range { start, end } = self.span;
        start < at && at <= if self.hits(via) { end } else { end.min(start + NOTICE_MAX) }
    }
}

impl Horizon {
    pub fn new(start: Instant) -> Self {
        Self { agreed_at: start, disturbances: Vec::new() }
    }

    pub fn at(&self, via: Via<'_>, asked_at: Instant) -> Instant {
        // Disturbances that overlap or touch act as one.
        let mut calm_at = asked_at;
        while let Some(found) = self.disturbances.iter().find(|it| it.holds_still(via, calm_at)) {
            calm_at = found.span.start;
        }
        self.when_calm(calm_at)
    }

    /// The time at which an update counts as accepted: later, if a fault can hold it up.
    pub fn counts_from(&self, via: Via<'_>, accepted_at: Instant) -> Instant {
        let mut due_at = accepted_at + STALENESS_MAX;
        let holds_up = |due_at| move |it: &&Disturbance| it.span.contains(&due_at) && it.hits(via);
        while let Some(found) = self.disturbances.iter().find(holds_up(due_at)) {
            due_at = found.span.end;
        }
        due_at - STALENESS_MAX
    }

    /// Each horizon that some edge may have now, or later because of a fault.
    pub fn stops(&self, now: Instant) -> Vec<Instant> {
        let oldest = self.at(Via::Any, now);
        let stops = self.disturbances.iter().map(|it| self.when_calm(it.span.start));
        stops.filter(|&stop| stop >= oldest).chain([self.when_calm(now)]).collect()
    }

    pub fn agreed(&mut self, at: Instant) {
        self.agreed_at = at;
    }

    pub fn disturb(&mut self, disturbance: Disturbance) {
        self.disturbances.push(disturbance);
    }

    fn when_calm(&self, asked_at: Instant) -> Instant {
        asked_at.checked_sub(STALENESS_MAX).map_or(self.agreed_at, |at| at.max(self.agreed_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_widen_the_allowance_only_while_they_last_and_where_they_hit() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut horizon = Horizon::new(start);
        horizon.disturb(Disturbance { edges: vec![0], span: at(27)..at(40) });
        horizon.disturb(Disturbance { edges: vec![0, 1], span: at(20)..at(30) });

        let asked = |edge| [3, 19, 24, 26, 39, 41].map(|s| horizon.at(Via::Edges(&[edge]), at(s)));
        assert_eq!(asked(0), [0, 14, 15, 15, 15, 36].map(at));
        assert_eq!(asked(1), [0, 14, 15, 15, 34, 36].map(at));
        assert_eq!(asked(2), [0, 14, 15, 21, 34, 36].map(at));

        let taken = |edge| [14, 16, 36].map(|s| horizon.counts_from(Via::Edges(&[edge]), at(s)));
        assert_eq!(taken(0), [14, 35, 36].map(at));
        assert_eq!(taken(1), [14, 25, 36].map(at));
        assert_eq!(taken(2), [14, 16, 36].map(at));
    }
}
