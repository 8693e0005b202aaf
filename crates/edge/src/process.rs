//! What this process has cost, as Linux tells it.

use std::fs;

use crate::api::ProcessCost;

/// `/proc` counts in these on every architecture that Rust supports, whatever the kernel's own tick.
const TICK_MS: u64 = 10;

/// `None` on a system without `/proc`.
pub(crate) fn cost() -> Option<ProcessCost> {
    let stat = fs::read_to_string("/proc/self/stat").ok()?;
    let status = fs::read_to_string("/proc/self/status").ok()?;
    // Fields 14 and 15. The second, the name, may hold spaces.
    let after_name = stat.rsplit_once(')')?.1.split_whitespace();
    let ticks: u64 = after_name.skip(11).take(2).flat_map(str::parse::<u64>).sum();
    let bytes = |name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name))?;
        Some(1024 * line.split_whitespace().next()?.parse::<u64>().ok()?)
    };
    let (memory_bytes, memory_peak_bytes) = (bytes("VmRSS:")?, bytes("VmHWM:")?);
    Some(ProcessCost { cpu_ms: TICK_MS * ticks, memory_bytes, memory_peak_bytes })
}
