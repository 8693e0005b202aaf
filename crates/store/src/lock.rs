//! A file that only one store may have open. The lock ends with the process, however that ends.

use std::fs::{File, TryLockError};
use std::ops::Deref;
use std::path::Path;

#[cfg(unix)]
use rustix::fs::{FlockOperation, flock};

use crate::StoreError;

/// An open file, exclusively locked.
pub(crate) struct LockedFile(pub(crate) File);

impl LockedFile {
    /// Opens or creates the file. `None` if someone else holds it.
    pub(crate) fn open(path: &Path) -> Result<Option<Self>, StoreError> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = file.map_err(StoreError::at(path))?;
        match try_lock(&file) {
            Ok(()) => Ok(Some(Self(file))),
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
        // Closing is not enough: a child that another thread has just forked shares the lock.
        #[cfg(unix)]
        let _ = flock(&self.0, FlockOperation::Unlock);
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
