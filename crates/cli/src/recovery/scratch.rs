//! Opening copies of a backup's snapshots, since to open a store changes it.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use driftwood_store::{Options as StoreOptions, Store};
use tempfile::TempDir;

use super::manifest::Snapshot;

/// A folder for such copies. A restore has it beside the data folders, so that a copy can be renamed.
pub struct Scratch<'a> {
    backup: &'a Path,
    pub parent: PathBuf,
    /// Named after the target, so that the next run finds what a killed one has left.
    copies: TempDir,
    witnesses: TempDir,
}

impl<'a> Scratch<'a> {
    pub fn beside(target: &Path, backup: &'a Path) -> Result<Self> {
        let target = std::path::absolute(target)?;
        let parent = target.parent().context("the data folder cannot be the root")?.to_owned();
        fs::create_dir_all(&parent)?;
        let name = target.with_added_extension("restoring");
        _ = fs::remove_dir_all(&name);
        let name = name.file_name().context("the data folder has no name")?;
        let copies = tempfile::Builder::new().prefix(name).rand_bytes(0).tempdir_in(&parent)?;
        Ok(Self { backup, parent, copies, witnesses: tempfile::tempdir()? })
    }

    pub fn open(&self, snapshot: &Snapshot) -> Result<(Store, TempDir)> {
        let copy = tempfile::tempdir_in(&self.copies)?;
        snapshot.copy(self.backup, copy.path())?;
        self.store_in(copy)
    }

    pub fn empty(&self) -> Result<(Store, TempDir)> {
        self.store_in(tempfile::tempdir_in(&self.copies)?)
    }

    fn store_in(&self, folder: TempDir) -> Result<(Store, TempDir)> {
        let options = StoreOptions { witness_folder: self.witnesses.path().into() };
        Ok((Store::open(folder.path(), options)?, folder))
    }
}
