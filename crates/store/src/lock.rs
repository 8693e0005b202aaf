//! A file that only one store may have open. The lock ends with the process, however that ends.
//!
//! These locks belong to an open file. SQLite's belong to the process, so they do not keep out another
//! SQLite in it, and they end when anything in it closes the database's file.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::fs::{File, TryLockError};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

#[cfg(unix)]
use rustix::fs::{FlockOperation, flock};

use crate::StoreError;

/// An open file, exclusively locked.
pub(crate) struct LockedFile(pub(crate) File, PathBuf);

/// The files that this process has locked, each with its descriptor. Those without one its parent had when
/// it forked. A child inherits what SQLite knew of the parent's database, so it must not open that even
/// after the parent has closed it.
static LOCKED: Mutex<BTreeMap<PathBuf, Option<c_int>>> = Mutex::new(BTreeMap::new());

fn locked() -> MutexGuard<'static, BTreeMap<PathBuf, Option<c_int>>> {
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
            Ok(()) => Ok(Self::register(file, path)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(cause)) => Err(StoreError::at(path)(cause)),
        }
    }

    /// `None` if this process, or its parent, has the file already.
    fn register(file: File, path: &Path) -> Option<Self> {
        let mut locked = locked();
        let is_new = !locked.contains_key(path);
        is_new.then(|| {
            locked.insert(path.into(), withhold_from_children(&file));
            Self(file, path.into())
        })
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
        // Closing is not enough: a child that another thread has just spawned shares the lock.
        #[cfg(unix)]
        let _ = flock(&self.0, FlockOperation::Unlock);
    }
}

/// Has a forked child let go of `file`. A worker that outlives a killed application would keep it locked.
#[cfg(unix)]
fn withhold_from_children(file: &File) -> Option<c_int> {
    extern "C" fn in_the_child() {
        // To wait for a thread that the child lacks would be to wait for ever.
        let Ok(mut locked) = LOCKED.try_lock() else { return };
        for descriptor in locked.values_mut().filter_map(Option::take) {
            // SAFETY: these calls are allowed after a fork. The descriptor stays open, so its `File` is valid.
            unsafe {
                let nothing = libc::open(c"/dev/null".as_ptr(), libc::O_RDONLY);
                libc::dup2(nothing, descriptor);
                libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC);
                libc::close(nothing);
            }
        }
    }
    static REGISTERED: std::sync::Once = std::sync::Once::new();
    // SAFETY: the handler neither waits nor allocates.
    REGISTERED.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(in_the_child)) });
    Some(std::os::fd::AsRawFd::as_raw_fd(file))
}

#[cfg(not(unix))]
fn withhold_from_children(_: &File) -> Option<c_int> {
    None
}

/// Keeps every other SQLite out of a database, on Linux and Android. One that got in would take itself
/// for the last user, and delete the log. To close the file would release our own SQLite's lock, so this
/// must outlive the connection.
pub(crate) struct SqliteGuard(LockedFile);

impl SqliteGuard {
    pub(crate) fn new(database: &Path) -> Result<Self, StoreError> {
        let file = File::options().write(true).open(database).map_err(StoreError::at(database))?;
        let file = LockedFile::register(file, database);
        let guard = Self(file.ok_or_else(|| StoreError::Locked(database.into()))?);
        guard.set(true);
        Ok(guard)
    }

    /// A reader must first lock the "pending" byte, which `unix-excl` never does. See
    /// <https://sqlite.org/lockingv3.html>. Where this fails, a commit still notices that the log has gone.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    fn set(&self, is_locked: bool) {
        #[cfg(target_os = "linux")]
        use libc::flock as Range;
        #[cfg(target_os = "android")]
        use libc::flock64 as Range;

        // SAFETY: zeros are a valid range, and the call only reads it.
        unsafe {
            let mut range: Range = std::mem::zeroed();
            range.l_type = if is_locked { libc::F_WRLCK } else { libc::F_UNLCK } as _;
            (range.l_start, range.l_len) = (0x4000_0000, 1);
            libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(&*self.0), libc::F_OFD_SETLK, &range);
        }
    }

    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    fn set(&self, _: bool) {
        _ = &self.0;
    }
}

impl Drop for SqliteGuard {
    fn drop(&mut self) {
        self.set(false);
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
