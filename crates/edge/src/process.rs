//! What this process has cost, as Linux tells it.

use std::{fs, path::Path};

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
    let bytes = |name| kibibytes_as_bytes(&status, name);
    let (memory_bytes, memory_peak_bytes) = (bytes("VmRSS:")?, bytes("VmHWM:")?);
    Some(ProcessCost { cpu_ms: TICK_MS * ticks, memory_bytes, memory_peak_bytes })
}

/// The most memory that this process could have.
pub(crate) fn memory_limit_bytes() -> Option<u64> {
    let machine = kibibytes_as_bytes(&fs::read_to_string("/proc/meminfo").ok()?, "MemTotal:")?;
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    Some(cgroup_limits(&groups, Path::new("/sys/fs/cgroup")).fold(machine, u64::min))
}

/// The limits of the cgroups that `groups` lists, and of those above them, in either version.
fn cgroup_limits(groups: &str, root: &Path) -> impl Iterator<Item = u64> {
    let places =
        groups.lines().filter_map(|line| match line.split_once(':')?.1.split_once(":/")? {
            ("", group) => Some(("", group, "memory.max")),
            ("memory", group) => Some(("memory", group, "memory.limit_in_bytes")),
            _ => None,
        });
    let files = places.flat_map(move |(mount, group, file)| {
        Path::new(group).ancestors().map(move |it| root.join(mount).join(it).join(file))
    });
    files.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok())
}

fn kibibytes_as_bytes(table: &str, name: &str) -> Option<u64> {
    let line = table.lines().find_map(|line| line.strip_prefix(name))?;
    Some(1024 * line.split_whitespace().next()?.parse::<u64>().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_is_found_above_the_cgroup_and_in_either_version() {
        let root = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("a/b/memory.max", "max\n"),
            ("a/memory.max", "7\n"),
            ("memory/memory.limit_in_bytes", "9\n"),
        ] {
            fs::create_dir_all(root.path().join(file).parent().unwrap()).unwrap();
            fs::write(root.path().join(file), limit).unwrap();
        }
        let groups = "0::/a/b\n3:cpu:/a\n4:memory:/docker/1\n";
        assert_eq!(Vec::from_iter(cgroup_limits(groups, root.path())), [7, 9]);
    }
}
