//! All that a client needs to reach a cluster, in one small file.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::files::{FileError, read_toml, write_secret};

/// Where the edges are, whom to trust, and who the client is.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// Each edge's URL, such as `https://127.0.0.1:7400`, by seat. A retired edge's is empty.
    pub edges: Vec<String>,
    /// The bearer token.
    pub token: String,
    /// The cluster's CA certificate, in PEM.
    pub ca: String,
}

impl Profile {
    /// Reads a profile.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        read_toml(path)
    }

    /// The seats that have a URL.
    pub fn seats(&self) -> impl Iterator<Item = usize> {
        (0..self.edges.len()).filter(|&seat| !self.edges[seat].is_empty())
    }

    /// Writes the profile, for its owner's eyes only.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        write_secret(path, &toml::to_string(self).expect("a profile is only text"))
    }
}
