//! What the times of many syncs add up to. Sums from different machines can be added.
//!
//! Cost: a few KB, whatever the number of syncs, and 8 bytes for each quarter second of the load.

mod stall;
mod stopwatch;

use std::{collections::BTreeMap, fmt, ops::Range};

use driftwood::Retry;
use serde::{Deserialize, Serialize};

use self::stopwatch::PartsUs;
pub use self::{
    stall::{Arrivals, Stalls},
    stopwatch::{Part, Stopwatch, Timing},
};
use super::{
    report::{ratio, row, shown},
    score::Waits,
};

/// Waits that share so many leading bits are summed together, so each is within 3% of the others.
const BUCKET_BITS: u32 = 6;

/// The times of finished syncs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timings {
    /// Until the phone was safe and had a list.
    safe_waits: Waits,
    /// Of the syncs that ended current.
    current_waits: Waits,
    /// Syncs that were current before the library's patience would have run out.
    ended_current: u64,
    /// Syncs that were current as soon as they were safe and had a list.
    current_at_once: u64,
    /// Light phones' syncs, by their wait in microseconds, rounded down.
    by_wait: BTreeMap<u64, Bucket>,
    /// When syncs finished.
    finishes: Arrivals,
    /// When they were safe and had a list.
    safes: Arrivals,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Bucket {
    count: u64,
    parts_us: PartsUs,
}

/// The figures of some [`Timings`].
#[derive(Serialize)]
pub struct TimingReport {
    safe_wait_p50_ms: Option<f64>,
    safe_wait_p99_ms: Option<f64>,
    safe_wait_max_ms: Option<f64>,
    current_wait_p50_ms: Option<f64>,
    current_wait_p99_ms: Option<f64>,
    /// Of the syncs that were due.
    ended_current_share: Option<f64>,
    current_at_once_share: Option<f64>,
    /// The mean of each part, over the middle fifth of light phones' syncs by their wait.
    typical_ms: BTreeMap<&'static str, f64>,
    /// The same over the slowest 1%.
    slowest_ms: BTreeMap<&'static str, f64>,
}

impl Timings {
    pub fn record(&mut self, timing: &Timing) {
        let Timing { due, wait, is_current, safe_wait, link_time, parts_us } = *timing;
        self.safe_waits.record(safe_wait);
        if is_current {
            self.current_waits.record(wait);
        }
        self.ended_current +=
            u64::from(is_current && wait <= Retry::default().patience + link_time);
        self.current_at_once += u64::from(is_current && safe_wait == wait);
        self.finishes.record(due + wait);
        self.safes.record(due + safe_wait);
        if let Some(parts_us) = parts_us {
            let wait_us = wait.as_micros() as u64;
            let spare_bits = (u64::BITS - wait_us.leading_zeros()).saturating_sub(BUCKET_BITS);
            let bucket = self.by_wait.entry(wait_us >> spare_bits << spare_bits).or_default();
            bucket.add(&Bucket { count: 1, parts_us });
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.safe_waits.add(&other.safe_waits);
        self.current_waits.add(&other.current_waits);
        self.ended_current += other.ended_current;
        self.current_at_once += other.current_at_once;
        self.finishes.add(&other.finishes);
        self.safes.add(&other.safes);
        for (&wait_us, bucket) in &other.by_wait {
            self.by_wait.entry(wait_us).or_default().add(bucket);
        }
    }

    /// The mean of each part, over the syncs between two quantiles of the wait. Empty if there are none.
    fn parts_ms(&self, quantiles: Range<f64>) -> BTreeMap<&'static str, f64> {
        let count = self.by_wait.values().map(|bucket| bucket.count).sum::<u64>() as f64;
        let (first, last) = (quantiles.start * count, quantiles.end * count);
        let (mut means, mut below) = (BTreeMap::new(), 0.0);
        for bucket in self.by_wait.values() {
            let above = below + bucket.count as f64;
            let taken = (above.min(last) - f64::max(below, first)).max(0.0);
            let weight = taken / bucket.count as f64 / (last - first);
            for (part, us) in Part::ALL.into_iter().zip(bucket.parts_us) {
                *means.entry(part.name()).or_default() += weight * us as f64 / 1e3;
            }
            below = above;
        }
        means
    }
}

impl Bucket {
    fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.parts_us.iter_mut().zip(other.parts_us).for_each(|(sum, us)| *sum += us);
    }
}

impl TimingReport {
    pub fn new(timings: &Timings, syncs_due: u64) -> Self {
        Self {
            safe_wait_p50_ms: timings.safe_waits.quantile_ms(0.5),
            safe_wait_p99_ms: timings.safe_waits.quantile_ms(0.99),
            safe_wait_max_ms: timings.safe_waits.quantile_ms(1.0),
            current_wait_p50_ms: timings.current_waits.quantile_ms(0.5),
            current_wait_p99_ms: timings.current_waits.quantile_ms(0.99),
            ended_current_share: ratio(timings.ended_current, syncs_due as f64),
            current_at_once_share: ratio(timings.current_at_once, syncs_due as f64),
            typical_ms: timings.parts_ms(0.4..0.6),
            slowest_ms: timings.parts_ms(0.99..1.0),
        }
    }

    /// Prints the waits until safe and until current, and the parts of the waits, with a row or two for each name.
    pub fn tables(f: &mut fmt::Formatter<'_>, reports: &[(&str, &Self)]) -> fmt::Result {
        let head = ["p50 ms", "p99 ms", "max ms", "% current", "% end current"];
        row(f, "safe with a list", head.map(String::from))?;
        for (name, it) in reports {
            let waits = [it.safe_wait_p50_ms, it.safe_wait_p99_ms, it.safe_wait_max_ms];
            let [p50, p99, max] = waits.map(|ms| shown(ms, 1));
            let [at_once, ended] = [it.current_at_once_share, it.ended_current_share]
                .map(|share| shown(share.map(|share| 100.0 * share), 2));
            row(f, name, [p50, p99, max, at_once, ended])?;
        }
        writeln!(f)?;
        row(f, "current", ["p50 ms", "p99 ms"].map(String::from))?;
        for (name, it) in reports {
            row(f, name, [it.current_wait_p50_ms, it.current_wait_p99_ms].map(|ms| shown(ms, 1)))?;
        }
        writeln!(f)?;
        row(f, "a wait's ms", Part::ALL.map(|part| part.name().into()))?;
        for (name, it) in reports {
            for (name, parts) in [(*name, &it.typical_ms), ("  slowest 1%", &it.slowest_ms)] {
                row(f, name, Part::ALL.map(|part| shown(parts.get(part.name()).copied(), 1)))?;
            }
        }
        writeln!(f)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    fn timing(request_ms: u64, back_off_ms: u64) -> Timing {
        let mut parts_us = PartsUs::default();
        parts_us[Part::Request as usize] = 1000 * request_ms;
        parts_us[Part::BackOff as usize] = 1000 * back_off_ms;
        Timing {
            due: Duration::ZERO,
            is_current: true,
            wait: Duration::from_millis(request_ms + back_off_ms),
            safe_wait: Duration::from_millis(request_ms),
            link_time: Duration::ZERO,
            parts_us: Some(parts_us),
        }
    }

    #[test]
    fn the_slowest_syncs_of_all_machines_show_their_own_parts() {
        let (mut quick, mut slow) = (Timings::default(), Timings::default());
        (0..980).for_each(|_| quick.record(&timing(20, 0)));
        (0..10).for_each(|_| slow.record(&timing(50, 4000)));
        (0..10).for_each(|_| slow.record(&timing(70, 40_000)));
        let bytes = postcard::to_stdvec(&slow).unwrap();
        quick.add(&postcard::from_bytes(&bytes).unwrap());

        let report = TimingReport::new(&quick, 2000);
        let ms = |parts: &BTreeMap<_, f64>| ["request", "back_off"].map(|it| parts[it].round());
        assert_eq!(ms(&report.typical_ms), [20.0, 0.0]);
        assert_eq!(ms(&report.slowest_ms), [70.0, 40_000.0]);
        assert_eq!(report.safe_wait_max_ms.map(f64::round), Some(70.0));
        assert_eq!(report.current_at_once_share, Some(0.49));
        assert_eq!(report.ended_current_share, Some(0.495));
    }

    #[test]
    fn a_sync_is_safe_with_a_list_early_only_if_it_had_both_before_a_setback() {
        let read = |steps: &[fn(&Stopwatch)]| {
            let (watch, start) = (Stopwatch::default(), Instant::now());
            watch.begin(Part::Request);
            steps.iter().for_each(|step| step(&watch));
            watch.begin(Part::Phone);
            let timing = watch.read(start, Duration::ZERO, start + Duration::from_secs(3600));
            assert_eq!(timing.parts_us.unwrap().iter().sum::<u64>(), 3_600_000_000);
            timing.safe_wait < timing.wait
        };
        let [safe, list, setback]: [fn(&Stopwatch); 3] =
            [Stopwatch::note_safe, Stopwatch::note_list, Stopwatch::note_setback];
        assert!(read(&[safe, list, setback]));
        assert!(read(&[list, setback, safe, setback]));
        assert!(!read(&[safe, setback, list]));
        assert!(!read(&[list, setback, safe]));
    }
}
