//! How fast this edge can take syncs, as measured by how long they wait for its processor.
//!
//! No fixed rate or length of queue would do, since an edge may have many cores or a sliver of one.
//! So, as in TCP, the rate falls below what was just served while syncs wait too long, and rises
//! again while they do not. Waits for the disk or for other edges never set a limit by themselves,
//! or a slow disk or a partition would turn devices away. Nor does the wait behind one large job, such
//! as a bulk write, which says nothing of how many syncs the edge can serve.
//!
//! A keeper must also count what its mates take, and that work waits at the mates, where no sync's delay shows it.
//! So the rate falls too while a busy core is [behind its peers](driftwood_protocol::Edge::is_swamped).
//!
//! Invariant: there is no limit until work has waited too long, and an edge with time
//! to spare raises it at once to what that time can serve.

use std::{
    ops::Range,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

/// A sync takes about four turns on two edges, and its batch is sent elsewhere too after 450 ms.
const DELAY_TARGET: Duration = Duration::from_millis(100);
/// The target while answers take over [`SLOW_ANSWER`]. An edge that is short of CPU may then be
/// swamping a keeper that is shorter still. The [pace](super::pace) alone stays under it.
const STRICT_DELAY_TARGET: Duration = Duration::from_millis(35);
const SLOW_ANSWER: Duration = Duration::from_millis(900);
/// The rate changes once in this time, so that each change has shown its effect before the next.
const PERIOD: Duration = Duration::from_millis(400);
/// The rate's factor for a period in which most syncs waited too long, and for any other.
const DECREASE: f64 = 0.75;
const INCREASE: f64 = 1.15;
/// One slow period, as in a large write, takes no more off the rate than this.
const DECREASE_MAX: f64 = 0.5;
/// So syncs go on being measured, whatever else keeps the edge busy.
const RATE_MIN_PER_S: f64 = 1.0;
/// Fewer syncs that wait together, far under the limit, were late for other work, and show nothing of the capacity.
const CROWD_MIN: u32 = 3;
const UNLIMITED_PER_S: f64 = 100_000.0;
/// While every sync is prompt, the rate is at least that which would keep the core's thread awake
/// for this share of its time. It is small since handshakes, on other threads, may share the processor.
const SAFE_AWAKE_SHARE: f64 = 0.125;
/// A core that is behind, and awake for less of its time than this, waits for a disk or a link.
const SWAMPED_AWAKE_SHARE: f64 = 0.2;
/// Syncs and messages are taken for 20 ms each, so a turn that computes for longer has a large job.
const LARGE_JOB_CPU: Duration = Duration::from_millis(60);

/// Tells how much of each sync's wait was for a processor that small work had filled.
pub(super) struct WaitMeter {
    /// The last commit, and the lingering after it.
    pub disk_wait: Range<Instant>,
    large_job_ended: Instant,
    cpu_used: Duration,
}

impl WaitMeter {
    pub fn new(now: Instant) -> Self {
        Self { disk_wait: now..now, large_job_ended: now, cpu_used: Duration::ZERO }
    }

    /// The calling thread has come to a turn's commit.
    pub fn note_turn(&mut self, now: Instant) {
        let cpu_used = thread_cpu();
        if cpu_used > std::mem::replace(&mut self.cpu_used, cpu_used) + LARGE_JOB_CPU {
            self.large_job_ended = now;
        }
    }

    pub fn delay(&self, arrived: Instant, now: Instant) -> Duration {
        let since = arrived.max(self.large_job_ended);
        let for_disk =
            self.disk_wait.end.saturating_duration_since(self.disk_wait.start.max(since));
        (now - since).saturating_sub(for_disk)
    }
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("no thread has used negative time")
}

/// The core's thread measures, and the network's threads obey.
pub(crate) struct Intake(Mutex<Period>);

struct Period {
    began: Instant,
    rate_per_s: f64,
    /// In the period before this one.
    served_per_s: f64,
    syncs: u32,
    late_syncs: u32,
    longest_delay: Duration,
    /// The time that the core's turns took, without their commits.
    awake: Duration,
    /// Those that were waiting already when the core came to the one before, as one device's never are.
    queued_syncs: u32,
    last_sync_at: Instant,
    strict_until: Instant,
    is_swamped: bool,
}

impl Intake {
    pub fn new(now: Instant) -> Self {
        let rate_per_s = UNLIMITED_PER_S;
        Self(Mutex::new(Period {
            began: now,
            rate_per_s,
            served_per_s: 0.0,
            syncs: 0,
            late_syncs: 0,
            longest_delay: Duration::ZERO,
            awake: Duration::ZERO,
            queued_syncs: 0,
            last_sync_at: now,
            strict_until: now,
            is_swamped: false,
        }))
    }

    /// The core has come to a sync that has waited for `delay`.
    pub fn note_sync(&self, delay: Duration, now: Instant) {
        let mut period = self.period_at(now);
        period.syncs += 1;
        period.queued_syncs += u32::from(now < period.last_sync_at + delay);
        period.last_sync_at = now;
        let target = if now < period.strict_until { STRICT_DELAY_TARGET } else { DELAY_TARGET };
        period.late_syncs += u32::from(delay > target);
        period.longest_delay = period.longest_delay.max(delay);
    }

    /// The core has been awake for `length`, until `now`.
    pub fn note_turn(&self, length: Duration, now: Instant) {
        self.period_at(now).awake += length;
    }

    /// The core has ended a turn behind its peers.
    pub fn note_swamped(&self, now: Instant) {
        self.period_at(now).is_swamped = true;
    }

    /// A sync that `arrived` then has been answered.
    pub fn note_answer(&self, arrived: Instant, now: Instant) {
        if arrived + SLOW_ANSWER < now {
            self.period_at(now).strict_until = now + 4 * PERIOD;
        }
    }

    /// How far apart syncs should begin.
    pub fn gap(&self, now: Instant) -> Duration {
        Duration::from_secs_f64(self.period_at(now).rate_per_s.recip())
    }

    fn period_at(&self, now: Instant) -> MutexGuard<'_, Period> {
        let mut period = self.0.lock().expect("nothing panics under this lock");
        if period.began + PERIOD <= now {
            *period = period.next(now);
        }
        period
    }
}

impl Period {
    fn next(&self, now: Instant) -> Self {
        let length = now - self.began;
        let served_per_s = f64::from(self.syncs) / PERIOD.as_secs_f64();
        let mut calm_periods = length.div_duration_f64(PERIOD);
        let mut rate_per_s = self.rate_per_s;
        let is_crowded = 1 + self.queued_syncs >= CROWD_MIN || 2.0 * served_per_s >= rate_per_s;
        if is_crowded && 2 * self.late_syncs > self.syncs {
            let least_per_s = DECREASE_MAX * self.served_per_s;
            rate_per_s = (DECREASE * served_per_s).max(least_per_s).min(DECREASE * rate_per_s);
            calm_periods -= 1.0;
        }
        rate_per_s *= INCREASE.powf(calm_periods);
        if self.longest_delay < STRICT_DELAY_TARGET && now >= self.strict_until {
            let capacity_per_s = f64::from(self.syncs) / self.awake.as_secs_f64();
            // With no sync and no turn that is not a number, which `max` leaves out.
            rate_per_s = rate_per_s.max(SAFE_AWAKE_SHARE * capacity_per_s);
        }
        if self.is_swamped && self.awake >= length.mul_f64(SWAMPED_AWAKE_SHARE) {
            rate_per_s = DECREASE_MAX * self.rate_per_s.min(served_per_s.max(self.served_per_s));
        }
        Self {
            began: now,
            rate_per_s: rate_per_s.clamp(RATE_MIN_PER_S, UNLIMITED_PER_S),
            served_per_s,
            syncs: 0,
            late_syncs: 0,
            longest_delay: Duration::ZERO,
            awake: Duration::ZERO,
            queued_syncs: 0,
            is_swamped: false,
            ..*self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATE: Duration = Duration::from_millis(300);

    /// Plays so many periods, in each of which a crowd takes every turn. Syncs are late beyond
    /// `capacity_per_s`. Returns the last period's rate.
    fn crowd(intake: &Intake, now: &mut Instant, periods: u32, capacity_per_s: f64) -> f64 {
        let mut rate_per_s = 0.0;
        for _ in 0..periods {
            rate_per_s = intake.gap(*now).as_secs_f64().recip().min(10.0 * capacity_per_s);
            let delay = if rate_per_s > capacity_per_s { LATE } else { Duration::ZERO };
            let syncs = (rate_per_s * PERIOD.as_secs_f64()).ceil() as u32;
            (0..syncs).for_each(|_| intake.note_sync(delay, *now));
            intake.note_turn(Duration::from_secs_f64(f64::from(syncs) / capacity_per_s), *now);
            *now += PERIOD;
        }
        rate_per_s
    }

    #[test]
    fn the_rate_follows_the_capacity_down_and_up() {
        let mut now = Instant::now();
        let intake = Intake::new(now);
        for capacity_per_s in [20.0, 2000.0, 100.0] {
            let share = crowd(&intake, &mut now, 50, capacity_per_s) / capacity_per_s;
            assert!((0.6..1.3).contains(&share), "{share} of {capacity_per_s} a second");
        }
    }

    #[test]
    fn an_edge_that_has_its_processor_back_takes_a_hundred_syncs_a_second_within_one() {
        let mut now = Instant::now();
        let intake = Intake::new(now);
        assert!(crowd(&intake, &mut now, 50, 2.0) < 3.0);
        assert!(crowd(&intake, &mut now, 2, 1000.0) > 100.0);
    }

    #[test]
    fn a_busy_core_that_is_behind_its_peers_takes_few_syncs_though_each_is_prompt() {
        for (awake, is_limited) in [(PERIOD / 2, true), (PERIOD / 10, false)] {
            let mut now = Instant::now();
            let intake = Intake::new(now);
            for _ in 0..8 {
                (0..20).for_each(|_| intake.note_sync(Duration::ZERO, now));
                intake.note_turn(awake, now);
                intake.note_swamped(now);
                now += PERIOD;
            }
            assert_eq!(intake.gap(now) == Duration::from_secs(1), is_limited);
            assert!(crowd(&intake, &mut now, 2, 1000.0) > 100.0, "it stays shut");
        }
    }

    #[test]
    fn the_wait_behind_a_large_job_is_not_measured() {
        let arrived = Instant::now();
        let (mut meter, now) = (WaitMeter::new(arrived), arrived + LATE);
        meter.note_turn(arrived);
        meter.note_turn(now);
        assert_eq!(meter.delay(arrived, now), LATE);
        while thread_cpu() <= meter.cpu_used + LARGE_JOB_CPU {}
        meter.note_turn(now);
        assert_eq!(meter.delay(arrived, now + DELAY_TARGET), DELAY_TARGET);
    }

    #[test]
    fn slow_answers_set_a_limit_only_at_an_edge_that_is_short_of_cpu() {
        for (delay_ms, is_limited) in [(25, false), (60, true)] {
            let arrived = Instant::now();
            let now = arrived + 2 * SLOW_ANSWER;
            let intake = Intake::new(now);
            intake.note_answer(arrived, now);
            (0..CROWD_MIN).for_each(|_| intake.note_sync(Duration::from_millis(delay_ms), now));
            assert_eq!(intake.gap(now) < intake.gap(now + PERIOD), is_limited);
        }
    }

    #[test]
    fn the_late_requests_of_one_device_set_no_limit() {
        let (now, delay) = (Instant::now(), Duration::from_millis(110));
        let intake = Intake::new(now);
        let unlimited = intake.gap(now);
        (1..=3).for_each(|n| intake.note_sync(delay, now + n * delay));
        assert_eq!(intake.gap(now + PERIOD), unlimited);
    }

    #[test]
    fn the_limit_wears_off_when_no_sync_comes() {
        let now = Instant::now();
        let intake = Intake::new(now);
        let unlimited = intake.gap(now);
        (0..10).for_each(|_| intake.note_sync(LATE, now));
        assert!(intake.gap(now + PERIOD) > Duration::from_millis(40));
        assert_eq!(intake.gap(now + Duration::from_secs(86_400)), unlimited);
    }
}
