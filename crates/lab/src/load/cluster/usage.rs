//! What a process and its folder use, as the kernel tells it.

use std::{fs, ops::RangeInclusive, os::unix::fs::MetadataExt, path::Path};

/// What an edge has cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time of all its threads.
    pub cpu_s: f64,
    /// The most memory that it ever had resident.
    pub rss_peak_bytes: u64,
}

/// What an edge takes now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    /// Resident memory.
    pub rss_bytes: u64,
    /// The same, with each shared page divided among the processes that share it.
    pub pss_bytes: u64,
    /// The blocks of its folder's files.
    pub disk_bytes: u64,
}

impl Usage {
    /// The cost of this process and the one that took its place.
    pub(super) fn then(self, next: Self) -> Self {
        let rss_peak_bytes = self.rss_peak_bytes.max(next.rss_peak_bytes);
        Self { cpu_s: self.cpu_s + next.cpu_s, rss_peak_bytes }
    }

    /// Nothing, if the process is gone.
    pub fn of(process_id: u32) -> Self {
        Self {
            cpu_s: cpu_s(process_id, 14..=15),
            rss_peak_bytes: bytes(&read(process_id, "status"), "VmHWM:"),
        }
    }

    /// What a process has resident now.
    pub fn resident_bytes(process_id: u32) -> u64 {
        bytes(&read(process_id, "status"), "VmRSS:")
    }

    /// The CPU time of a process with one thread, and of its descendants, running or ended.
    pub fn family_cpu_s(process_id: u32) -> f64 {
        let children = read(process_id, &format!("task/{process_id}/children"));
        let children = children.split_whitespace().flat_map(str::parse);
        // Not in ticks, which each of many idle workers would round down.
        let own = read(process_id, "schedstat");
        let own_ns = own.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0.0);
        own_ns / 1e9 + cpu_s(process_id, 16..=17) + children.map(Self::family_cpu_s).sum::<f64>()
    }
}

impl Footprint {
    /// It costs a walk of the process's page tables.
    pub(super) fn of(process_id: Option<u32>, folder: &Path) -> Self {
        let memory = process_id.map(|id| read(id, "smaps_rollup")).unwrap_or_default();
        let (rss_bytes, pss_bytes) = (bytes(&memory, "Rss:"), bytes(&memory, "Pss:"));
        Self { rss_bytes, pss_bytes, disk_bytes: disk_bytes(folder) }
    }
}

/// The blocks of the files without a name that a process has open.
pub(super) fn nameless_bytes(process_id: u32) -> u64 {
    let files = fs::read_dir(format!("/proc/{process_id}/fd")).into_iter().flatten().flatten();
    let files = files.flat_map(|link| fs::metadata(link.path()));
    files.filter(|file| file.is_file() && file.nlink() == 0).map(|file| 512 * file.blocks()).sum()
}

/// The blocks of a folder's files. One that goes meanwhile counts as empty.
pub(super) fn disk_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(inner) if inner.is_dir() => disk_bytes(&entry.path()),
        file => file.map_or(0, |file| 512 * file.blocks()),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// The sum of these fields of `stat`: 14 and 15 are its own times, 16 and 17 its ended children's.
fn cpu_s(process_id: u32, fields: RangeInclusive<usize>) -> f64 {
    let stat = read(process_id, "stat");
    // The second field, the name, may hold spaces.
    let after_name = stat.rsplit_once(')').map_or("", |(_, rest)| rest).split_whitespace();
    let wanted = (3..).zip(after_name).filter(|(number, _)| fields.contains(number));
    let ticks: u64 = wanted.flat_map(|(_, field)| field.parse::<u64>()).sum();
    ticks as f64 / rustix::param::clock_ticks_per_second() as f64
}

fn read(process_id: u32, file: &str) -> String {
    fs::read_to_string(format!("/proc/{process_id}/{file}")).unwrap_or_default()
}

/// From a line such as `Rss: 12 kB`.
fn bytes(lines: &str, name: &str) -> u64 {
    let line = lines.lines().find_map(|line| line.strip_prefix(name));
    1024 * line.and_then(|line| line.split_whitespace().next()?.parse().ok()).unwrap_or(0)
}
