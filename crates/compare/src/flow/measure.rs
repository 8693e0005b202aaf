//! Clocks, quantiles and memory.

use std::time::{Duration, Instant};

/// Does `work`, and adds the time that it took to `spent`.
pub fn timed<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *spent += start.elapsed();
    result
}

/// A time in microseconds.
pub fn micros(time: Duration) -> f64 {
    time.as_secs_f64() * 1e6
}

/// The sample below which this share of the samples lies.
pub fn quantile(samples: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let mut sorted: Vec<_> = samples.into_iter().collect();
    sorted.sort_by(f64::total_cmp);
    sorted.get((sorted.len() as f64 * share) as usize).copied().unwrap_or(f64::NAN)
}

/// The resident memory of this whole process, in millions of bytes: code, scenario and whatever
/// the allocator has not given back. `None` where Linux's `/proc` is missing.
pub fn rss_mb() -> Option<f64> {
    status_mb("VmRSS:")
}

/// The most that [`rss_mb`] has been.
pub fn peak_rss_mb() -> Option<f64> {
    status_mb("VmHWM:")
}

/// The part of [`rss_mb`] that is no file: all that the engine and the scenario have allocated,
/// and the allocator's waste. The rest is mostly the lab's other commands, of which the kernel maps
/// more or less as its cache allows.
pub fn data_mb() -> Option<f64> {
    status_mb("RssAnon:")
}

fn status_mb(field: &str) -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix(field))?;
    let kib: f64 = line.split_whitespace().next()?.parse().ok()?;
    Some(kib * 1024.0 / 1e6)
}
