//! Folders whose names survive a power cut.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// Creates the folder if need be, with this Unix mode, and returns its canonical path.
pub(crate) fn create(folder: &Path, _mode: u32) -> io::Result<PathBuf> {
    // The last ancestor of a relative name is the empty path, which never exists.
    let missing = std::path::absolute(folder)?.ancestors().take_while(|it| !it.exists()).count();
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, _mode);
    builder.recursive(true).create(folder)?;
    let folder = folder.canonicalize()?;
    folder.ancestors().skip(1).take(missing).try_for_each(sync)?;
    Ok(folder)
}

/// Puts the names in the folder on disk.
pub(crate) fn sync(folder: &Path) -> io::Result<()> {
    if cfg!(unix) { fs::File::open(folder)?.sync_all() } else { Ok(()) }
}

#[cfg(unix)]
pub(crate) fn share_a_volume(one: &Path, other: &Path) -> bool {
    use std::os::unix::fs::MetadataExt;
    matches!((one.metadata(), other.metadata()), (Ok(one), Ok(other)) if one.dev() == other.dev())
}

#[cfg(not(unix))]
pub(crate) fn share_a_volume(_: &Path, _: &Path) -> bool {
    false
}

/// How much more its volume can take, or 0 if that is unknown.
#[cfg(unix)]
pub(crate) fn free_bytes(folder: &Path) -> u64 {
    rustix::fs::statvfs(folder).map_or(0, |it| it.f_bavail.saturating_mul(it.f_frsize))
}

#[cfg(not(unix))]
pub(crate) fn free_bytes(_: &Path) -> u64 {
    0
}
