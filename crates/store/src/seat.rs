//! Naming an edge's witness for its seat, so that it follows the edge from one folder to another.
//!
//! If each folder had a witness of its own, as on a phone, a folder that the edge had moved away
//! from would still be vouched for.

use std::{
    fs,
    path::{Path, PathBuf},
};

use crate::witness::{EXTENSION, recorded_folder};

pub(crate) const PREFIX: &str = "edge-";

/// Whose witness it is.
#[derive(Clone, Copy, Debug)]
pub struct Seat {
    /// The cluster's id.
    pub cluster: u64,
    /// The edge's number in it.
    pub edge: u16,
    /// A replaced edge may still run beside its successor, so each has a witness of its own.
    pub tenure: u64,
}

impl Seat {
    /// The seat's witness among `witnesses`. If it has none yet, it takes over the one that `folder`
    /// has had: under another tenure, or `by_path`, as earlier versions named it.
    pub(crate) fn witness(&self, witnesses: &Path, folder: &Path, by_path: PathBuf) -> PathBuf {
        let prefix = format!("{PREFIX}{}-{}-", self.cluster, self.edge);
        let path = witnesses.join(format!("{prefix}{}.{EXTENSION}", self.tenure));
        // In an empty folder, a witness that is named for the path may be of another cluster.
        if !path.exists() && folder.join(crate::database::FILE_NAME).exists() {
            let is_earlier = |entry: &fs::DirEntry| {
                entry.file_name().to_string_lossy().starts_with(&prefix)
                    && recorded_folder(&entry.path()).is_some_and(|it| it == folder)
            };
            let earlier = fs::read_dir(witnesses).into_iter().flatten().flatten().find(is_earlier);
            // A witness that is not taken over is only lost.
            if fs::rename(earlier.map_or(by_path, |entry| entry.path()), &path).is_ok() {
                _ = crate::folder::sync(witnesses);
            }
        }
        path
    }
}
