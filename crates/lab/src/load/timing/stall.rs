//! How long hardly any syncs finish after a healing.

use std::{fmt, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use super::Timings;
use crate::load::report::shown;

const SLOT: Duration = Duration::from_millis(250);
/// Seconds are judged whole, since a shorter time has too few syncs in a light load.
const SLOTS_PER_S: usize = 4;

/// How many things happened in each slot of the load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Arrivals(Vec<u32>);

/// The longest time after a healing in which under half as many syncs finished as were due.
/// `None` if no second of the load lies between a healing and the next fault.
#[derive(Default, Serialize)]
pub struct Stalls {
    stall_after_healing_s: Option<u32>,
    /// Counting a sync as soon as it is safe and has a list.
    safe_stall_after_healing_s: Option<u32>,
}

impl Arrivals {
    /// Counts something that happened so long after the start of the load.
    pub fn record(&mut self, at: Duration) {
        let slot = slot_of(at);
        self.0.resize(self.0.len().max(slot + 1), 0);
        self.0[slot] += 1;
    }

    pub fn add(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(sum, count)| *sum += count);
    }

    fn in_second_from(&self, slot: usize) -> u32 {
        self.0.iter().skip(slot).take(SLOTS_PER_S).sum()
    }

    /// The most seconds in a row within `slots` in which these are under half of `due`.
    fn longest_stall_s(&self, due: &Self, slots: Range<usize>) -> Option<u32> {
        let last_start = slots.end.min(due.0.len()).checked_sub(SLOTS_PER_S)?;
        let mut stall_s = 0;
        let lengths = (slots.start..=last_start).step_by(SLOTS_PER_S).map(|slot| {
            let (done, due) = (self.in_second_from(slot), due.in_second_from(slot));
            // A second in which nothing was due or done neither begins a stall nor ends one.
            let goes_on = 2 * done < due || (done == 0 && stall_s > 0);
            stall_s = if goes_on { stall_s + 1 } else { 0 };
            stall_s
        });
        lengths.max()
    }
}

impl Stalls {
    /// Each of the `faults` is from its start to its healing, counted from the start of the load.
    pub fn new(due: &Arrivals, timings: &Timings, faults: &[Range<Duration>]) -> Self {
        let calm_after = |healed: Duration| {
            let next = faults.iter().map(|fault| fault.start).filter(|&at| at > healed).min();
            slot_of(healed)..next.map_or(usize::MAX, slot_of)
        };
        let longest_s = |done: &Arrivals| {
            faults.iter().filter_map(|it| done.longest_stall_s(due, calm_after(it.end))).max()
        };
        Self {
            stall_after_healing_s: longest_s(&timings.finishes),
            safe_stall_after_healing_s: longest_s(&timings.safes),
        }
    }
}

impl fmt::Display for Stalls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [current, safe] = [self.stall_after_healing_s, self.safe_stall_after_healing_s]
            .map(|seconds| shown(seconds.map(f64::from), 0));
        write!(f, "under half finished for {current} s; were safe with a list, for {safe} s")
    }
}

fn slot_of(at: Duration) -> usize {
    at.div_duration_f64(SLOT) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Twenty seconds of a sync each 10 ms. Those that are due in `stuck_s` finish at its end.
    fn stall_s(stuck_s: Range<u64>, faults_s: &[Range<u64>]) -> Option<u32> {
        let (mut due, mut timings, s) =
            (Arrivals::default(), Timings::default(), Duration::from_secs);
        for at in (0..2000).map(|step| Duration::from_millis(10 * step)) {
            due.record(at);
            timings.finishes.record(if stuck_s.contains(&at.as_secs()) {
                s(stuck_s.end)
            } else {
                at
            });
        }
        let faults = Vec::from_iter(faults_s.iter().map(|it| s(it.start)..s(it.end)));
        Stalls::new(&due, &timings, &faults).stall_after_healing_s
    }

    #[test]
    fn only_a_stall_between_a_healing_and_the_next_fault_counts() {
        assert_eq!(stall_s(2..8, &[2..5, 10..11]), Some(3));
        assert_eq!(stall_s(12..15, &[2..5, 10..11]), Some(3));
        assert_eq!(stall_s(10..14, &[2..5, 10..14]), Some(0));
        assert_eq!(stall_s(2..8, &[]), None);
        assert_eq!(stall_s(2..8, &[2..20, 3..20]), None);
    }
}
