//! The file that has a device's [`Spare`], on other sectors than its database.
//!
//! Only a salvage believes it, and takes it for old. So a crash between a commit and the write of this
//! file does no harm. A database that is behind it is salvaged.
//! Cost: one small write after each commit, and an fsync when the spare's outline has changed, as by a write.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use driftwood_protocol::device::Spare;
use xxhash_rust::xxh3::xxh3_64;

use crate::{StoreError, folder};

/// It has a checksum, a length and the bytes. What follows those is left from a longer spare.
pub(crate) const FILE_NAME: &str = "driftwood.spare";

/// Keeps the file up to date.
#[derive(Default)]
pub struct SpareFile {
    /// What the file is known to have.
    written: Option<Spare>,
}

impl SpareFile {
    /// What the file in `folder` has, if that is sound.
    pub fn read(folder: &Path) -> Option<Vec<u8>> {
        read(folder)
    }

    /// Writes `spare`, unless the file has it. A store must have `folder` open.
    pub fn keep(&mut self, folder: &Path, spare: Spare) -> Result<(), StoreError> {
        let before = self.written.take();
        let is_there = match &before {
            Some(before) => before.bytes == spare.bytes,
            None => read(folder).is_some_and(|bytes| bytes == spare.bytes),
        };
        if !is_there {
            let must_last = before.is_none_or(|before| before.outline != spare.outline);
            write(folder, &spare.bytes, must_last).map_err(StoreError::at(folder))?;
        }
        self.written = Some(spare);
        Ok(())
    }
}

fn write(folder: &Path, bytes: &[u8], must_last: bool) -> io::Result<()> {
    let path = folder.join(FILE_NAME);
    let is_new = must_last && !path.exists();
    // It is overwritten in place, since a power cut could leave a truncated file empty.
    let mut file = fs::File::options().write(true).create(true).truncate(false).open(path)?;
    let head = [xxh3_64(bytes), bytes.len() as u64].map(u64::to_le_bytes);
    file.write_all(&[head.as_flattened(), bytes].concat())?;
    if must_last {
        file.sync_data()?;
    }
    if is_new { folder::sync(folder) } else { Ok(()) }
}

/// The bytes of the spare in `folder`, if it has a sound one.
pub(crate) fn read(folder: &Path) -> Option<Vec<u8>> {
    let file = fs::read(folder.join(FILE_NAME)).ok()?;
    let (checksum, rest) = file.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let bytes = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    (xxh3_64(bytes) == u64::from_le_bytes(*checksum)).then(|| bytes.to_vec())
}
