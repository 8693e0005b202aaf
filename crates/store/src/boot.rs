//! What the system says of its present boot.

use xxhash_rust::xxh3::xxh3_128;

/// Linux and Android draw a random id at each boot.
pub(crate) fn id() -> Option<u128> {
    let id = std::fs::read("/proc/sys/kernel/random/boot_id").ok();
    id.filter(|id| id.len() >= 32).map(|id| xxh3_128(&id))
}

/// The seconds since it began. They go on while the system sleeps, and nobody can set them.
#[cfg(unix)]
pub(crate) fn uptime_s() -> Option<i64> {
    use rustix::time::{ClockId, clock_gettime};
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let clock = ClockId::Boottime;
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let clock = ClockId::Monotonic;
    Some(clock_gettime(clock).tv_sec)
}

#[cfg(not(unix))]
pub(crate) fn uptime_s() -> Option<i64> {
    None
}
