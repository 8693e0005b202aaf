//! Evidence that a folder is a copy, even if its witness was copied with it.
//!
//! A tool that copies files can set their contents and most of their times, but not when a file was made or
//! its inode last changed. Nothing writes to the folder's lock, so its time stands from launch to launch.
//! A snapshot of a whole disk or machine leaves no such trace.

use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use crate::lock;

/// A hash of when the `witness` was made, and of when the lock of `folder` was made or last overwritten.
pub(crate) fn of(folder: &Path, witness: &Path) -> u64 {
    let lock = folder.join(lock::FILE_NAME).metadata().ok();
    #[cfg(unix)]
    let lock = lock.map(|it| {
        use std::os::unix::fs::MetadataExt;
        nanoseconds(it.ctime().into(), it.ctime_nsec().into())
    });
    #[cfg(not(unix))]
    let lock = lock.and_then(made_at);
    let witness = witness.metadata().ok().and_then(made_at);
    xxh3_64([lock, witness].map(|time| time.unwrap_or(0).to_le_bytes()).as_flattened())
}

/// `None` where the file system does not say.
fn made_at(file: std::fs::Metadata) -> Option<i128> {
    let time = file.created().ok()?.duration_since(std::time::UNIX_EPOCH).ok()?;
    Some(nanoseconds(time.as_secs().into(), time.subsec_nanos().into()))
}

fn nanoseconds(seconds: i128, nanoseconds: i128) -> i128 {
    seconds * 1_000_000_000 + nanoseconds
}
