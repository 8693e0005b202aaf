//! A note, beside the profile, of the version that `apply` last handed to an edge.
//!
//! Edges cannot tell in which order files were applied on two sides of a split. This tells it for
//! one operator's files, and so tells a file that is applied to undo another from a mere repetition.
//! Without the note, as beside a profile that is read-only, a file follows only what the edges have.

use std::{fs, path::PathBuf};

use driftwood_client::api::files::write_public;
use driftwood_protocol::VersionId;

pub struct LastApplied {
    path: PathBuf,
    /// As the command found it. Below all versions if there is no note.
    pub version: VersionId,
}

impl LastApplied {
    pub fn load(path: PathBuf) -> Self {
        let version = fs::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok());
        Self { path, version: version.unwrap_or_default() }
    }

    pub fn save(&self, version: VersionId) {
        _ = write_public(&self.path, &serde_json::json!(version).to_string());
    }
}
