//! What an exporter needs to know of a cluster, and how much waits for it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ClusterStatus;

/// After which `status` fails. A running exporter takes a second or two.
const OVERDUE_S: u64 = 300;

/// The cluster, as one edge knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExportSource {
    /// The cluster's id.
    pub cluster: u64,
    /// Grows whenever an edge comes, goes or moves.
    pub revision: u64,
    /// The URL of each edge that has not retired, by seat.
    pub edges: BTreeMap<u16, String>,
    /// The SQL file in force, and then any that was applied apart from it.
    pub files: Vec<String>,
}

/// What waits for the exporter on one edge's disk. Each keeper of a ledger has its own copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExportBacklog {
    /// Updates to exported tallies.
    pub updates: u64,
    /// The room that they take.
    pub bytes: u64,
    /// The oldest has waited at least this long, across restarts too.
    pub waited_s: u64,
}

/// The most at any one edge.
fn worst(survey: &ClusterStatus) -> ExportBacklog {
    let all = || survey.edges.iter().flat_map(|edge| &edge.status).map(|it| it.export);
    let most = |part: fn(ExportBacklog) -> u64| all().map(part).max().unwrap_or(0);
    ExportBacklog {
        updates: most(|it| it.updates),
        bytes: most(|it| it.bytes),
        waited_s: most(|it| it.waited_s),
    }
}

pub(super) fn note(survey: &ClusterStatus) -> Option<String> {
    let ExportBacklog { updates, bytes, waited_s } = worst(survey);
    // Writes to other tallies leave a few bytes each.
    (updates > 0 || waited_s >= OVERDUE_S).then(|| {
        format!(
            "Updates that wait for the exporter, at the edge with the most: {updates}, in {:.1} MB. \
             The oldest has waited {waited_s} s.",
            bytes as f64 / 1e6
        )
    })
}

pub(super) fn is_overdue(survey: &ClusterStatus) -> bool {
    worst(survey).waited_s >= OVERDUE_S
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::Layout;

    use super::*;
    use crate::{Digest, EdgeReport, EdgeStatus};

    #[test]
    fn status_tells_of_a_backlog_and_fails_only_once_it_is_overdue() {
        for (waited_s, is_ok) in [(OVERDUE_S - 1, true), (OVERDUE_S, false)] {
            let export = ExportBacklog { updates: 70, bytes: 2_500_000, waited_s };
            let digest = Digest { name: "ads".into(), rows: 0, digest: String::new() };
            let answer =
                Ok((EdgeStatus { export, caught_up: true, ..EdgeStatus::default() }, vec![digest]));
            let edges = vec![EdgeReport::new(0, String::new(), answer)];
            let status = ClusterStatus::new(edges, &Layout::for_edges(1));
            assert_eq!(status.ok, is_ok, "{:?}", status.shortfall);
            assert!(status.notes[0].contains("70, in 2.5 MB"), "{:?}", status.notes);
        }
    }
}
