//! Writes a file as a shell's `>` would, except that no reader finds half of it.

use std::{
    fs::{self, File, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};

/// Has `fill` write what takes the place of the file at `path`, or at the end of its symlinks.
pub(super) fn replace<T>(path: &Path, fill: impl FnOnce(&File) -> Result<T>) -> Result<T> {
    let cannot_write = || format!("cannot write {}", path.display());
    let old = match fs::metadata(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
        found => Some(found.with_context(cannot_write)?),
    };
    if old.as_ref().is_some_and(|it| !it.is_file()) {
        // A pipe or a device cannot be replaced.
        return fill(&File::create(path).with_context(cannot_write)?);
    }
    let target = follow_links(std::path::absolute(path)?);
    // The umask applies. In place of an old file, the draft is private until it has that one's group.
    let mode = Permissions::from_mode(if old.is_some() { 0o600 } else { 0o666 });
    let draft = tempfile::Builder::new().permissions(mode).tempfile_in(target.with_file_name(""));
    let draft = draft.with_context(cannot_write)?;
    let file = draft.as_file();
    if let Some(old) = old {
        // Only root may give a file away. A group that cannot be kept must not pass on its rights.
        let kept = fchown(file, Some(old.uid()), Some(old.gid()))
            .or_else(|_| fchown(file, None, Some(old.gid())));
        let mode = if kept.is_ok() { old.mode() } else { old.mode() & !0o070 };
        file.set_permissions(Permissions::from_mode(mode)).with_context(cannot_write)?;
    }
    let outcome = fill(file)?;
    file.sync_all().with_context(cannot_write)?;
    draft.persist(target).with_context(cannot_write)?;
    Ok(outcome)
}

/// Where the links lead, even if no file is there yet. The caller has ruled out a loop.
fn follow_links(path: PathBuf) -> PathBuf {
    match fs::read_link(&path) {
        Ok(link) => follow_links(path.with_file_name(link)),
        Err(_) => path,
    }
}
