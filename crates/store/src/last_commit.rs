//! The file that says how far an edge's commits have come, so that a log which has lost its end is noticed
//! without the witness.
//!
//! Invariant: it names only a commit that was synced. So no crash leaves a folder behind it.
//! Cost: one small write after each commit, and an fsync only where that is asked for.

use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use crate::folder;

const FILE_NAME: &str = "driftwood.last";

/// A commit's place among those of its folder.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    /// The [number](crate::manifest::Manifest::number) of the database's last commit.
    pub(crate) number: u64,
    /// How much of the redo log lies on top of that.
    pub(crate) redo_bytes: u64,
}

impl Position {
    fn encode(self) -> Vec<u8> {
        let body = [self.number, self.redo_bytes].map(u64::to_le_bytes).concat();
        [&body[..], &xxh3_64(&body).to_le_bytes()].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let [number, redo_bytes] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        Some(Self { number, redo_bytes }).filter(|it| it.encode() == bytes)
    }
}

pub(crate) struct LastCommit {
    folder: PathBuf,
    file: Option<File>,
    /// Otherwise a power cut may leave it naming a commit from some seconds earlier.
    pub(crate) is_synced: bool,
}

impl LastCommit {
    pub(crate) fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), file: None, is_synced: false }
    }

    /// Whether a commit after the one at `found` had been synced.
    pub(crate) fn is_beyond(&self, found: Position) -> bool {
        let noted = fs::read(self.folder.join(FILE_NAME)).ok().and_then(|it| Position::decode(&it));
        noted.is_some_and(|noted| noted > found)
    }

    /// Notes a commit that has been synced. A failure harms no data, and the next commit tries again.
    pub(crate) fn note(&mut self, position: Position) {
        let held = self.file.take();
        self.file = self.write(held, position).ok();
    }

    fn write(&self, held: Option<File>, position: Position) -> io::Result<File> {
        let is_first = held.is_none();
        let path = || self.folder.join(FILE_NAME);
        let open = || File::options().write(true).create(true).truncate(false).open(path());
        let mut file = held.map_or_else(open, Ok)?;
        file.rewind()?;
        file.write_all(&position.encode())?;
        // The first may replace the position of lost commits, which must not come back after a power cut.
        if is_first || self.is_synced {
            file.sync_data()?;
        }
        if is_first {
            folder::sync(&self.folder)?;
        }
        Ok(file)
    }
}
