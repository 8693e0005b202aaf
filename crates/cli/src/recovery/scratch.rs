//! Opening copies of a backup's snapshots, since to open a store changes it.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use driftwood_store::{Options as StoreOptions, SNAPSHOT_FILE, Store};
use tempfile::TempDir;

use super::manifest::Snapshot;

/// The name of the copies' folder in a target.
const COPIES: &str = "driftwood.restoring";
/// The name of a finished copy in a target, while its files are moved up one by one.
const FINISHED: &str = "driftwood.restored";

/// One edge's disk.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    Backup(&'a Snapshot),
    /// The data folder of an edge that is stopped.
    Data(&'a Path),
}

impl Source<'_> {
    pub fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Backup(one), Self::Backup(other)) => one.edge == other.edge,
            (Self::Data(one), Self::Data(other)) => one == other,
            _ => false,
        }
    }
}

/// A folder for such copies, on the volume of a data folder, so that a copy can be renamed.
pub struct Scratch<'a> {
    backup: &'a Path,
    target: PathBuf,
    /// What holds the copies: the target if that exists, since it may be a volume's root, or else its parent.
    home: PathBuf,
    /// Named after the target, so that the next run finds what a killed one has left.
    copies: TempDir,
    witnesses: TempDir,
}

impl<'a> Scratch<'a> {
    pub fn at(target: &Path, backup: &'a Path) -> Result<Self> {
        let target = std::path::absolute(target)?;
        let parent = target.parent().context("the data folder cannot be the root")?.to_owned();
        fs::create_dir_all(&parent)?;
        let (inside, beside) = (target.join(COPIES), target.with_added_extension("restoring"));
        _ = fs::remove_dir_all(&inside);
        _ = fs::remove_dir_all(&beside);
        let (home, name) =
            if target.is_dir() { (target.clone(), inside) } else { (parent, beside) };
        let name = name.file_name().context("the data folder has no name")?;
        let copies = tempfile::Builder::new().prefix(name).rand_bytes(0).tempdir_in(&home)?;
        Ok(Self { backup, target, home, copies, witnesses: tempfile::tempdir()? })
    }

    pub fn open(&self, source: Source) -> Result<(Store, TempDir)> {
        let copy = tempfile::tempdir_in(&self.copies)?;
        match source {
            Source::Backup(snapshot) => snapshot.copy(self.backup, copy.path())?,
            Source::Data(data) => copy_files(data, copy.path())
                .with_context(|| format!("cannot copy {}", data.display()))?,
        }
        self.store_in(copy)
    }

    pub fn empty(&self) -> Result<(Store, TempDir)> {
        self.store_in(tempfile::tempdir_in(&self.copies)?)
    }

    /// Makes `draft`, a closed copy, the target. Its file `mark` is there only once all the rest is.
    pub fn publish(&self, draft: &Path, mark: &str) -> Result<()> {
        let sync = || File::open(&self.home)?.sync_all();
        if self.home != self.target {
            fs::rename(draft, &self.target)?;
            return Ok(sync()?);
        }
        check_is_free(&self.target)?;
        fs::rename(draft, self.target.join(FINISHED))?;
        sync()?;
        finish_publishing(&self.target, mark)
    }

    fn store_in(&self, folder: TempDir) -> Result<(Store, TempDir)> {
        let options = StoreOptions { witness_folder: self.witnesses.path().into() };
        Ok((Store::open(folder.path(), options)?, folder))
    }
}

/// A store has no folders of its own.
fn copy_files(from: &Path, to: &Path) -> std::io::Result<()> {
    for file in fs::read_dir(from)? {
        let file = file?;
        if file.path().is_file() {
            fs::copy(file.path(), to.join(file.file_name()))?;
        }
    }
    Ok(())
}

/// Moves a finished copy's files into `target`, if a killed run has left some, and no edge has run there since.
pub fn finish_publishing(target: &Path, mark: &str) -> Result<()> {
    let finished = target.join(FINISHED);
    let Ok(files) = fs::read_dir(&finished) else { return Ok(()) };
    let mut names = files.map(|file| Ok(file?.file_name())).collect::<Result<Vec<_>>>()?;
    let is_free = names.iter().all(|name| !target.join(name).exists());
    ensure!(is_free, "{} is not empty; move it away first", target.display());
    // No edge may find the database without its logs.
    names.sort_by_key(|name| (name == mark, name == SNAPSHOT_FILE));
    for name in names {
        fs::rename(finished.join(&name), target.join(&name))?;
        File::open(target)?.sync_all()?;
    }
    Ok(fs::remove_dir(finished)?)
}

/// Fails if `target` holds more than a new volume does, or than a killed run has left.
pub fn check_is_free(target: &Path) -> Result<()> {
    let is_no_data =
        |file: fs::DirEntry| [COPIES, "lost+found"].iter().any(|&it| file.file_name() == it);
    let is_free =
        fs::read_dir(target).map_or(true, |mut files| files.all(|it| it.is_ok_and(is_no_data)));
    ensure!(is_free, "{} is not empty; move it away first", target.display());
    Ok(())
}
