//! The folders of one run, which go when it ends.

use std::path::{Path, PathBuf};

use anyhow::Context;
use tempfile::TempDir;

const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// A folder on a real disk, and one in memory for witnesses.
pub struct Scratch {
    disk: TempDir,
    witnesses: TempDir,
    /// The edges' witnesses are on the disk, as a real cluster's are, and so are synced.
    pub has_lasting_witnesses: bool,
}

impl Scratch {
    /// Makes the folders, the first inside `parent`, which must be on a real disk.
    pub fn create(parent: &Path) -> anyhow::Result<Self> {
        let scratch = Self::create_anywhere(parent)?;
        anyhow::ensure!(
            !scratch.is_in_memory(),
            "{} is in memory, where fsync is free; name a folder on a disk with --dir",
            parent.display()
        );
        Ok(scratch)
    }

    /// The same, even if `parent` is in memory.
    pub fn create_anywhere(parent: &Path) -> anyhow::Result<Self> {
        let inside = |parent: &Path| {
            let made = TempDir::with_prefix_in("driftwood-load-", parent);
            made.with_context(|| format!("cannot make a folder in {}", parent.display()))
        };
        let (disk, witnesses) = (inside(parent)?, inside(Path::new("/dev/shm"))?);
        Ok(Self { disk, witnesses, has_lasting_witnesses: false })
    }

    /// Whether the disk is only a tmpfs.
    pub fn is_in_memory(&self) -> bool {
        rustix::fs::statfs(self.disk.path()).is_ok_and(|disk| disk.f_type == TMPFS_MAGIC)
    }

    /// A path on the disk.
    pub fn disk(&self, name: &str) -> PathBuf {
        self.disk.path().join(name)
    }

    /// The witness folder of the replica with this name.
    pub fn witness(&self, name: &str) -> PathBuf {
        self.witnesses.path().join(name)
    }
}
