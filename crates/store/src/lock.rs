//! A file that only one store may have open. The lock ends with the process, however that ends.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

#[cfg(unix)]
use rustix::fs::{FlockOperation, flock};

use crate::StoreError;

/// An open file, exclusively locked.
pub(crate) struct LockedFile(pub(crate) File, PathBuf);

/// The files that this process has locked, or that its parent had when it forked. A child inherits what
/// SQLite knew of the parent's database, so it must not open that even after the parent has closed it.
fn locked() -> MutexGuard<'static, BTreeSet<PathBuf>> {
    static LOCKED: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    LOCKED.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) const FILE_NAME: &str = "lock";

/// Locks a store's folder.
pub(crate) fn folder(folder: &Path) -> Result<LockedFile, StoreError> {
    LockedFile::open(&folder.join(FILE_NAME))?.ok_or_else(|| StoreError::Locked(folder.into()))
}

impl LockedFile {
    /// Opens or creates the file. `None` if someone else holds it.
    pub(crate) fn open(path: &Path) -> Result<Option<Self>, StoreError> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = file.map_err(StoreError::at(path))?;
        match try_lock(&file) {
            Ok(()) => {
                let is_new = locked().insert(path.into());
                Ok(is_new.then(|| Self(file, path.into())))
            }
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(cause)) => Err(StoreError::at(path)(cause)),
        }
    }
}

impl Deref for LockedFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        locked().remove(&self.1);
        // Closing is not enough: a child that another thread has just forked shares the lock.
        #[cfg(unix)]
        let _ = flock(&self.0, FlockOperation::Unlock);
    }
}

/// Lets one process at a time try the locks of the files in a folder, where folders can be locked.
pub(crate) struct FolderGuard(File);

impl FolderGuard {
    pub(crate) fn wait_for(folder: &Path) -> Option<Self> {
        File::open(folder).ok().filter(|it| it.lock().is_ok()).map(Self)
    }
}

impl Drop for FolderGuard {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// The standard library's locks fail on Android, as unsupported.
#[cfg(unix)]
fn try_lock(file: &File) -> Result<(), TryLockError> {
    flock(file, FlockOperation::NonBlockingLockExclusive).map_err(|cause| match cause {
        rustix::io::Errno::WOULDBLOCK => TryLockError::WouldBlock,
        cause => TryLockError::Error(cause.into()),
    })
}

#[cfg(not(unix))]
fn try_lock(file: &File) -> Result<(), TryLockError> {
    file.try_lock()
}
