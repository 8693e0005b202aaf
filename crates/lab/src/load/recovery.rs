//! How long waits take to come back after a fault.

use std::time::Duration;

/// Waits are normal while at most 1% are longer than this.
const WAIT_MAX: Duration = Duration::from_millis(250);
const SLOT: Duration = Duration::from_millis(500);

/// The finished syncs, by the slot of the load in which they were due.
#[derive(Default)]
pub struct SlowSyncs(Vec<Slot>);

#[derive(Clone, Copy, Default)]
struct Slot {
    all: u64,
    slow: u64,
}

impl SlowSyncs {
    /// Notes a sync that was `due` so long after the start of the load.
    pub fn record(&mut self, due: Duration, wait: Duration) {
        let slot = due.div_duration_f64(SLOT) as usize;
        self.0.resize(self.0.len().max(slot + 1), Slot::default());
        self.0[slot].all += 1;
        self.0[slot].slow += u64::from(wait > WAIT_MAX);
    }

    /// From `healed` until the last slow slot ends. `None` unless the load goes on after both.
    pub fn recovery_after(&self, healed: Duration) -> Option<Duration> {
        let last_slow = self.0.iter().rposition(|slot| 100 * slot.slow > slot.all);
        let normal_from = healed.max(SLOT * last_slow.map_or(0, |slot| slot as u32 + 1));
        (normal_from < SLOT * self.0.len() as u32).then(|| normal_from - healed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten seconds of a sync each millisecond, with a fault that ends at four.
    fn recovery_ms(is_slow: fn(u64) -> bool) -> Option<u128> {
        let (mut syncs, ms) = (SlowSyncs::default(), Duration::from_millis);
        (0..10_000).for_each(|at| syncs.record(ms(at), ms(if is_slow(at) { 900 } else { 20 })));
        syncs.recovery_after(ms(4000)).map(|time| time.as_millis())
    }

    #[test]
    fn waits_have_recovered_only_once_they_stay_normal() {
        assert_eq!(recovery_ms(|at| at % 100 == 0), Some(0));
        assert_eq!(recovery_ms(|at| (2000..5400).contains(&at)), Some(1500));
        assert_eq!(recovery_ms(|at| at < 5000 || (7000..7100).contains(&at)), Some(3500));
        assert_eq!(recovery_ms(|at| at > 2000), None);
    }
}
