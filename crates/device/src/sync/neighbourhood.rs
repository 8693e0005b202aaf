//! What a device has learned of its cluster's edges, beyond those that it was configured with.
//!
//! A sync's reply names the revision of the cluster's edges, once they have ever changed. A device
//! that has an older one asks for a few that serve, and for those that have retired.

use driftwood_protocol::Storage;
use serde::{Deserialize, Serialize};

/// Beyond the protocol's keys.
const KEY: &[u8] = b"\xffedges";

/// The answer of `GET /v1/edges`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Neighbourhood {
    pub revision: u64,
    #[serde(default)]
    pub restoration: u64,
    pub serving: Vec<String>,
    pub retired: Vec<String>,
}

impl Neighbourhood {
    pub(super) fn load(disk: &mut dyn Storage) -> Self {
        disk.get(KEY).and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
    }

    /// An edge names the sum of its revision and its restore.
    pub(super) fn is_older_than(&self, named: u64) -> bool {
        self.revision < named.saturating_sub(self.restoration)
    }

    pub(super) fn save(&self, disk: &mut dyn Storage) {
        disk.put(KEY, &serde_json::to_vec(self).expect("it is plain data"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_revision_or_a_later_restore_is_news() {
        let learned = Neighbourhood { revision: 2, restoration: 1000, ..Neighbourhood::default() };
        assert!([1003, 2000].iter().all(|&named| learned.is_older_than(named)));
        assert!(![0, 3, 1001, 1002].iter().any(|&named| learned.is_older_than(named)));
    }
}
