//! A copy, beside the witness, of the charter's parts that say who may write what.
//!
//! An edge takes adds while it catches up, even if it is cut off. On an old or empty disk it would
//! otherwise judge them by an earlier SQL file, and admit tokens that it has refused before.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use driftwood_api::files::write_secret;
use driftwood_protocol::{Charter, Edge, Millis, Versions};

/// After a failed write, the next try waits this long.
const RETRY_MS: Millis = 5_000;
/// By how much the rules can grow while their disk is full.
const GROWTH_BYTES: usize = 16 << 10;

pub(super) struct RulesFile {
    path: PathBuf,
    /// What the file holds, or will once it can be written.
    pub rules: Option<Charter>,
    is_unwritten: bool,
    /// The SQL files that it does hold.
    written_versions: Versions,
    /// The last charter that `rules` was brought up to date with.
    matched: Arc<Charter>,
    was_assumed: bool,
    retry_at: Millis,
}

impl RulesFile {
    /// A file that cannot be read is as good as a lost one: the other edges have the same rules.
    pub fn load(path: PathBuf) -> Self {
        let read = fs::read(&path).and_then(|json| Ok(serde_json::from_slice(&json)?));
        if let Some(error) = read.as_ref().err().filter(|it| it.kind() != io::ErrorKind::NotFound) {
            tracing::warn!(%error, file = %path.display(), "cannot read the copy of the rules");
        }
        keep_reserve(&path);
        let rules: Option<Charter> = read.ok();
        Self {
            path,
            written_versions: rules.as_ref().map(|it| it.versions.clone()).unwrap_or_default(),
            rules,
            is_unwritten: false,
            matched: Arc::default(),
            was_assumed: false,
            retry_at: 0,
        }
    }

    /// The SQL files that this edge last knew the cluster to have since that restore, if any.
    pub fn versions(&self, restoration: u64) -> Versions {
        let kept = self.rules.as_ref().filter(|it| it.restoration == restoration);
        kept.map(|it| it.versions.clone()).unwrap_or_default()
    }

    /// Brings the file up to date with `edge`, whose charter has been committed.
    pub fn update(&mut self, edge: &Edge, now: Millis) {
        let charter = edge.charter();
        // Rules that may be old must not pass for the latest on a later disk.
        let is_assumed = edge.holds_uploads();
        if !Arc::ptr_eq(&self.matched, charter) || self.was_assumed != is_assumed {
            (self.matched, self.was_assumed) = (charter.clone(), is_assumed);
            let mut rules = charter.rules();
            if is_assumed {
                rules.versions = self.versions(rules.restoration);
            }
            if self.rules.as_ref() != Some(&rules) {
                (self.rules, self.is_unwritten) = (Some(rules), true);
            }
        }
        if self.is_unwritten && self.retry_at <= now {
            let rules = self.rules.clone().unwrap_or_default();
            match self.write(&rules) {
                Ok(()) => (self.is_unwritten, self.written_versions) = (false, rules.versions),
                Err(error) => {
                    // A long SQL file that does not fit must not keep a revocation out.
                    if rules.versions != self.written_versions {
                        let versions = self.written_versions.clone();
                        _ = self.write(&Charter { versions, ..rules });
                    }
                    tracing::warn!(%error, "cannot keep a copy of the rules beside the witness");
                    self.retry_at = now + RETRY_MS;
                }
            }
        }
    }

    fn write(&self, rules: &Charter) -> io::Result<()> {
        let text = serde_json::to_string(rules)?;
        let _ = fs::remove_file(reserve_path(&self.path));
        let written = write_secret(&self.path, &text);
        keep_reserve(&self.path);
        written.map_err(io::Error::other)?;
        self.path.parent().map_or(Ok(()), |folder| fs::File::open(folder)?.sync_all())
    }
}

fn reserve_path(rules: &Path) -> PathBuf {
    rules.with_extension("reserve")
}

/// Holds room for the next copy of the `rules`, or as much of that as the disk has.
fn keep_reserve(rules: &Path) {
    if let Ok(file) = fs::metadata(rules) {
        let _ = fs::write(reserve_path(rules), vec![0; file.len() as usize + GROWTH_BYTES]);
    }
}
