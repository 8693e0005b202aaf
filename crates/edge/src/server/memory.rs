//! Returning freed memory to the system, and holding the rest in huge pages.
//!
//! A catalog that arrives at once, or a whole download, leaves megabytes free in the middle of the
//! heap, and the C library by itself only ever gives back the end of it.
//!
//! A busy edge's work is scattered over its whole heap, so much of it is looking up pages. To ask for
//! huge pages everywhere would cost half as much memory again (`journal/huge-pages.md`). So only ranges
//! that are nearly all resident anyway are joined into one, and only in a crowd of devices.

#![allow(unsafe_code, reason = "no library has these calls, and none changes what memory holds")]

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use crate::ticks::Ticks;

const LOOK_EVERY: Duration = Duration::from_secs(2);
const TRIM_EVERY: Duration = Duration::from_secs(10);
/// Trimming breaks up huge pages, and each must then be copied again.
const TRIM_JOINED_EVERY: Duration = Duration::from_secs(60);

const HUGE_PAGE_BYTES: usize = 2 << 20;
const PAGE_BYTES: usize = 4096;
const PAGES: usize = HUGE_PAGE_BYTES / PAGE_BYTES;
const RESIDENT_PAGES_MIN: usize = PAGES / 8 * 7;
const PAGEMAP: &str = "/proc/self/pagemap";
const PAGE_IS_PRESENT: u64 = 1 << 63;

/// Looks after the heap for as long as the process lives.
pub(super) fn tend(ticks: Arc<Ticks>) -> io::Result<()> {
    let (mut trimmed_at, mut joined) = (Instant::now(), None);
    let tend = move || {
        loop {
            thread::sleep(LOOK_EVERY);
            let is_crowded = ticks.is_crowded(Instant::now());
            let is_due = match joined {
                Some(_) => trimmed_at.elapsed() >= TRIM_JOINED_EVERY,
                None => trimmed_at.elapsed() >= TRIM_EVERY || is_crowded,
            };
            if is_due {
                // SAFETY: it takes no pointer, and any thread may call it at any time.
                unsafe { libc::malloc_trim(0) };
                (trimmed_at, joined) = (Instant::now(), None);
            }
            if is_crowded {
                joined = Some(join_dense_pages(&joined.unwrap_or_default()));
            }
        }
    };
    thread::Builder::new().name("memory".into()).spawn(tend).map(drop)
}

/// Takes and gives the starts of the ranges that have had their turn.
fn join_dense_pages(joined: &BTreeSet<usize>) -> BTreeSet<usize> {
    let (Ok(maps), Ok(pagemap)) = (fs::read_to_string("/proc/self/maps"), File::open(PAGEMAP))
    else {
        return BTreeSet::new();
    };
    let starts = maps.lines().filter_map(parse_heap).flat_map(huge_page_starts);
    let is_dense = |&start: &usize| resident_pages(&pagemap, start) >= RESIDENT_PAGES_MIN;
    let dense = BTreeSet::from_iter(starts.filter(is_dense));
    // Each call interrupts every core, even if it finds nothing to do.
    for run in Vec::from_iter(&dense - joined).chunk_by(|a, b| a + HUGE_PAGE_BYTES == *b) {
        // A system that has no huge page to spare, or is older than Linux 6.1, only runs slower.
        // SAFETY: the kernel checks the range, and keeps its contents.
        unsafe { libc::madvise(run[0] as _, run.len() * HUGE_PAGE_BYTES, libc::MADV_COLLAPSE) };
    }
    dense
}

/// The addresses in a line of `/proc/self/maps`, if they are writable and belong to no file.
fn parse_heap(line: &str) -> Option<Range<usize>> {
    let [addresses, "rw-p", _, _, "0", ..] = Vec::from_iter(line.split_whitespace())[..] else {
        return None;
    };
    let (start, end) = addresses.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

fn huge_page_starts(addresses: Range<usize>) -> impl Iterator<Item = usize> {
    let whole = addresses.start.div_ceil(HUGE_PAGE_BYTES)..addresses.end / HUGE_PAGE_BYTES;
    whole.map(|page| page * HUGE_PAGE_BYTES)
}

/// 0 where pages are not of [`PAGE_BYTES`]. `mincore` would be simpler, but systemd's filter kills a service that calls it.
fn resident_pages(pagemap: &File, start: usize) -> usize {
    let mut entries = [[0; 8]; PAGES];
    _ = pagemap.read_exact_at(entries.as_flattened_mut(), (start / PAGE_BYTES * 8) as u64);
    entries.iter().filter(|&&entry| u64::from_ne_bytes(entry) & PAGE_IS_PRESENT != 0).count()
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn only_whole_huge_pages_of_the_heap_are_considered() {
        let maps = "00100000-00700000 rw-p 00000000 00:00 0          [heap]\n\
                    00800000-00c00000 rw-p 00000000 fe:00 17         /data/driftwood.db\n\
                    00c00000-01000000 ---p 00000000 00:00 0\n\
                    01001000-01200000 rw-p 00000000 00:00 0\n\
                    01200000-01400000 rw-p 00000000 00:00 0\n";
        let starts = maps.lines().filter_map(parse_heap).flat_map(huge_page_starts);
        assert_eq!(Vec::from_iter(starts), [0x20_0000, 0x40_0000, 0x120_0000]);
    }

    #[test]
    fn joining_keeps_the_contents_and_makes_no_untouched_range_resident() {
        let (mut heap, used) = (vec![0_u8; 32 * HUGE_PAGE_BYTES], 4 * HUGE_PAGE_BYTES);
        black_box(&mut heap)[..used].fill(7);
        let addresses = heap.as_ptr_range();
        let starts = Vec::from_iter(huge_page_starts(addresses.start.addr()..addresses.end.addr()));
        let joined = join_dense_pages(&BTreeSet::new());
        assert!(joined.contains(&starts[0]));
        assert_eq!(resident_pages(&File::open(PAGEMAP).unwrap(), starts[16]), 0);
        assert!(black_box(&heap)[..used].iter().all(|&byte| byte == 7));
    }
}
