//! Evidence that a folder is a copy, even if its witness was copied with it.
//!
//! A tool that copies files can set their contents and most of their times, but not when a file was made or
//! its inode last changed. Nothing writes to the folder's lock, so its time stands from launch to launch.
//! The witness's time changes with each commit, so its file says what that time should be.
//! An image of a whole disk keeps both times, but starts in a boot of its own.

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io};

use xxhash_rust::xxh3::xxh3_64;

use crate::lock;

/// A file's time comes from a coarser clock than ours.
const SLACK_NS: u128 = 20_000_000;
const TIMES_BYTES: usize = 2 * size_of::<i128>();

/// What a witness's file says of its own past. It begins with a zero byte, as no path does.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pedigree {
    /// When some other program was last found to have written the file.
    overwritten_ns: i128,
}

impl Pedigree {
    /// Splits what follows the id in a witness's file: the stored pedigree, and the folder's path.
    pub(crate) fn split(bytes: &[u8]) -> (&[u8], &[u8]) {
        let parts = bytes.strip_prefix(&[0]).and_then(|it| it.split_at_checked(TIMES_BYTES));
        parts.unwrap_or((&[], bytes))
    }

    /// Reads what is `stored` in `file`. Earlier releases stored nothing.
    pub(crate) fn read(file: &fs::File, stored: &[u8]) -> Self {
        let (&[overwritten, written], []) = stored.as_chunks() else { return Self::default() };
        let changed = file.metadata().ok().as_ref().and_then(changed_at);
        let foreign = changed.filter(|it| it.abs_diff(i128::from_le_bytes(written)) > SLACK_NS);
        Self { overwritten_ns: foreign.unwrap_or(i128::from_le_bytes(overwritten)) }
    }

    /// Has `write` store it, and again if the file's time then belies it, as after a
    /// pause or on a file system with a clock of its own.
    pub(crate) fn write(
        self,
        mut write: impl FnMut(&[u8]) -> io::Result<fs::Metadata>,
    ) -> io::Result<()> {
        let mut written_ns = since_1970(SystemTime::now()).unwrap_or(0);
        for _ in 0..3 {
            let times = [self.overwritten_ns, written_ns].map(i128::to_le_bytes);
            match changed_at(&write(&[&[0], times.as_flattened()].concat())?) {
                Some(changed) if changed.abs_diff(written_ns) > SLACK_NS => written_ns = changed,
                _ => break,
            }
        }
        Ok(())
    }
}

/// A hash of the `boot`, of when the `witness` was made or overwritten, and of the same for the lock of `folder`.
pub(crate) fn of(folder: &Path, witness: &Path, pedigree: Pedigree, boot: Option<u128>) -> u64 {
    let lock = folder.join(lock::FILE_NAME).metadata().ok();
    let lock = lock.and_then(|it| changed_at(&it).or_else(|| made_at(&it)));
    let witness = witness.metadata().ok().as_ref().and_then(made_at);
    let parts = [lock, witness, Some(pedigree.overwritten_ns), boot.map(u128::cast_signed)];
    xxh3_64(parts.map(|part| part.unwrap_or(0).to_le_bytes()).as_flattened())
}

#[cfg(unix)]
fn changed_at(file: &fs::Metadata) -> Option<i128> {
    use std::os::unix::fs::MetadataExt;
    Some(i128::from(file.ctime()) * 1_000_000_000 + i128::from(file.ctime_nsec()))
}

#[cfg(not(unix))]
fn changed_at(_: &fs::Metadata) -> Option<i128> {
    None
}

/// `None` where the file system does not say.
fn made_at(file: &fs::Metadata) -> Option<i128> {
    since_1970(file.created().ok()?)
}

fn since_1970(time: SystemTime) -> Option<i128> {
    time.duration_since(UNIX_EPOCH).ok()?.as_nanos().try_into().ok()
}
