//! The link that each sync of the load draws, if its cohort has one.

use std::{ops::Range, time::Duration};

use rand::RngExt;

use super::{
    draws::{Draws, draws, gap},
    file::Cohort,
};

/// How long a link that has dropped stays down.
const DOWN: Duration = Duration::from_millis(500);
/// Longer than any run.
const FOREVER_S: f64 = 1e7;

/// One sync's link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlannedLink {
    /// Infinite if the cohort names no rate.
    pub down_bytes_per_s: f64,
    /// The round trip.
    pub round_trip_s: f64,
    /// The mean time until it drops; 0 is never.
    pub cut_every_s: f64,
    /// Fixes when it drops.
    pub seed: u64,
}

/// When a link is up, from the start of its sync.
#[derive(Clone, Debug)]
pub struct Cuts {
    draws: Draws,
    every_s: f64,
    up: Range<Duration>,
}

impl PlannedLink {
    pub(super) fn draw(cohort: &Cohort, draws: &mut Draws) -> Option<Self> {
        let Cohort { down_kbit_s, rtt_ms: [low_ms, high_ms], cut_every_s, .. } = *cohort;
        let log_uniform = |[low, high]: [f64; 2]| low * (high / low).powf(draws.random());
        let kbit_s = down_kbit_s.map_or(f64::INFINITY, log_uniform);
        (kbit_s.is_finite() || high_ms > 0.0 || cut_every_s > 0.0).then(|| Self {
            down_bytes_per_s: kbit_s * 1000.0 / 8.0,
            round_trip_s: draws.random_range(low_ms..=high_ms) / 1000.0,
            cut_every_s,
            seed: draws.random(),
        })
    }

    /// A quarter of the rate down.
    pub fn up_bytes_per_s(&self) -> f64 {
        self.down_bytes_per_s / 4.0
    }

    /// Draws its cuts. It starts up.
    pub fn cuts(&self) -> Cuts {
        let (draws, up) = (draws(self.seed, "cuts", 0), Range::default());
        let mut cuts = Cuts { draws, every_s: self.cut_every_s, up };
        cuts.come_up(Duration::ZERO);
        cuts
    }
}

impl Cuts {
    /// The span without a cut that holds `now`, or `None` if the link is down. Time must not go back.
    pub fn up_around(&mut self, now: Duration) -> Option<Range<Duration>> {
        while self.up.end <= now {
            self.come_up(self.up.end + DOWN);
        }
        self.up.contains(&now).then(|| self.up.clone())
    }

    fn come_up(&mut self, at: Duration) {
        let up_s = if self.every_s > 0.0 { gap(&mut self.draws, self.every_s) } else { FOREVER_S };
        self.up = at..at + Duration::from_secs_f64(up_s.min(FOREVER_S));
    }
}
