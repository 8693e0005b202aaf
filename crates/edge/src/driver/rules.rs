//! A copy, beside the witness, of the charter's parts that say who may write what.
//!
//! An edge takes adds while it catches up, even if it is cut off. On an old or empty disk it would
//! otherwise judge them by an earlier SQL file, and admit tokens that it has refused before.

use std::{fs, io, path::PathBuf, sync::Arc};

use driftwood_api::files::write_secret;
use driftwood_protocol::{Charter, Edge, Millis};

/// After a failed write, the next try waits this long.
const RETRY_MS: Millis = 5_000;

pub(super) struct RulesFile {
    path: PathBuf,
    /// What the file holds.
    pub rules: Option<Charter>,
    /// The last charter that the file was up to date with.
    matched: Arc<Charter>,
    retry_at: Millis,
}

impl RulesFile {
    /// A file that cannot be read is as good as a lost one: the other edges have the same rules.
    pub fn load(path: PathBuf) -> Self {
        let read = fs::read(&path).and_then(|json| Ok(serde_json::from_slice(&json)?));
        if let Some(error) = read.as_ref().err().filter(|it| it.kind() != io::ErrorKind::NotFound) {
            tracing::warn!(%error, file = %path.display(), "cannot read the copy of the rules");
        }
        Self { path, rules: read.ok(), matched: Arc::default(), retry_at: 0 }
    }

    /// Brings the file up to date with `edge`, whose charter has been committed.
    pub fn update(&mut self, edge: &Edge, now: Millis) {
        let charter = edge.charter();
        if Arc::ptr_eq(&self.matched, charter) || now < self.retry_at {
            return;
        }
        // The only edge of a cluster goes back with its disk, as its operator expects.
        let has_peers = charter.layout.edges().nth(1).is_some();
        let rules = charter.rules();
        if has_peers && self.rules.as_ref() != Some(&rules) {
            if let Err(error) = self.write(&rules) {
                tracing::warn!(%error, "cannot keep a copy of the rules beside the witness");
                self.retry_at = now + RETRY_MS;
                return;
            }
            self.rules = Some(rules);
        }
        self.matched = charter.clone();
    }

    fn write(&self, rules: &Charter) -> io::Result<()> {
        write_secret(&self.path, &serde_json::to_string(rules)?).map_err(io::Error::other)?;
        self.path.parent().map_or(Ok(()), |folder| fs::File::open(folder)?.sync_all())
    }
}
