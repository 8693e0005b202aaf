//! How an edge is doing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    ExportBacklog, WebhookStatus,
    device_count::{DeviceCount, DeviceEstimate},
};

/// The answer to a probe of health or readiness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// Always true: anything else is an error.
    pub ok: bool,
}

/// Where a device may sync.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EdgeList {
    /// Grows whenever an edge comes, goes or moves. A restore may set it back.
    pub revision: u64,
    /// The number of the cluster's last restore, or 0. A sync's reply has the sum of the two, as `Edges-Revision`.
    #[serde(default)]
    pub restoration: u64,
    /// The URLs of some edges that serve, drawn at random.
    pub serving: Vec<String>,
    /// The URLs of the latest edges to have retired.
    pub retired: Vec<String>,
}

/// One edge, for operators. Counts run from the start of its process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EdgeStatus {
    /// The cluster's id.
    pub cluster: u64,
    /// This edge's seat.
    pub edge: u16,
    /// The version of Driftwood, and the commit that it was built from.
    pub version: String,
    /// The version of the application that is in force here: a number, a dash and a digest.
    pub application: String,
    /// Versions that were applied apart from that one, and lost to it. Their data is kept.
    pub rivals: Vec<String>,
    /// For each view that is suspended here, for readers or for devices, the join that is too large.
    #[serde(default)]
    pub large_joins: Vec<String>,
    /// Whether it was started with a SQL file that has never been applied, and so does not run it.
    pub file_unapplied: bool,
    /// Whether its SQL file has no variable whose values edges keep, as when all are only exported.
    #[serde(default)]
    pub keeps_no_values: bool,
    /// A number that is another after each start.
    pub run: u64,
    /// The version of the layout that it has.
    pub layout_version: u32,
    /// What its clock says, in seconds since 1970.
    #[serde(default)]
    pub clock_s: u64,
    /// The date that most edges' clocks have reached, by which old days close. Null unless the SQL file uses dates.
    #[serde(default)]
    pub agreed_date: Option<String>,
    /// The SQL file uses dates, and none is agreed yet.
    #[serde(default)]
    pub lacks_date: bool,
    /// How long the process has run.
    pub uptime_s: u64,
    /// What the process has cost, where the system tells.
    pub process: Option<ProcessCost>,
    /// Whether it answers reads that do not allow stale data.
    pub caught_up: bool,
    /// While it catches up: the edges that may hold more than it does, and have not answered.
    #[serde(default)]
    pub waits_for: Vec<u16>,
    /// If it has not caught up, why, and what an operator can do.
    pub advice: Option<String>,
    /// If it cannot call pages and lists current, why: whose writes or totals are too old, and how old.
    #[serde(default)]
    pub not_current: Option<String>,
    /// Why the last commit failed, if it did.
    pub disk_error: Option<String>,
    /// The edges that it gossips with and that answer.
    pub linked: Vec<u16>,
    /// The edges that it gossips with but that do not answer.
    pub silent: Vec<u16>,
    /// Retired edges that have just asked it for a link, without a present certificate.
    #[serde(default)]
    pub turned_away: Vec<u16>,
    /// Other restores whose machines have met this cluster. While there is one, nothing is folded or current.
    #[serde(default)]
    pub rival_restores: Vec<u64>,
    /// It logs all that it folds, until `driftwood cluster finish-restore`.
    #[serde(default)]
    pub restore_unfinished: bool,
    /// The ledgers that it keeps.
    pub ledgers: Vec<LedgerStatus>,
    /// Silent edges that may have what some device was shown. The device is not reset until they answer.
    #[serde(default)]
    pub resets_await: Vec<u16>,
    /// The setting `replace-after`, in seconds. Null for never.
    #[serde(default)]
    pub replace_after_s: Option<u32>,
    /// Its neighbours that have been silent for the whole of `replace-after`.
    #[serde(default)]
    pub overdue: Vec<u16>,
    /// The edges whose ledgers have gone to others for their silence, and that have not rejoined.
    #[serde(default)]
    pub away: Vec<u16>,
    /// What repairs wait for, in words. Only the edge that coordinates them knows.
    #[serde(default)]
    pub repairs_await: Vec<String>,
    /// Batches that it holds for other ledgers.
    pub carried_batches: usize,
    /// Those of them whose ledgers are not in the layout.
    pub stray_batches: usize,
    /// Batches that are on no other edge's disk yet.
    pub unsafe_batches: usize,
    /// Edits that are on no other edge's disk yet.
    pub unsafe_edits: usize,
    /// What waits here for `driftwood export --to`.
    #[serde(default)]
    pub export: ExportBacklog,
    /// The webhooks that it sends.
    #[serde(default)]
    pub webhooks: Vec<WebhookStatus>,
    /// How much it has merged, to compare with other edges.
    pub progress: Progress,
    /// The devices' syncs that it has answered.
    pub syncs: u64,
    /// The devices that have synced here in the last day, by the version of their SDK, or else as `other`.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, DeviceEstimate>)]
    pub devices_by_sdk: BTreeMap<String, DeviceCount>,
    /// What it has received from other edges.
    pub received: Traffic,
    /// What it has sent them.
    pub sent: Traffic,
    /// How often each notable thing has happened.
    pub events: BTreeMap<String, u64>,
}

/// How a ledger is doing at one keeper.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerStatus {
    /// The ledger.
    pub ledger: u16,
    /// Its other keepers.
    pub mates: Vec<u16>,
    /// How many writers have a folded mark.
    pub writers: usize,
    /// Batches that some keeper may still lack.
    pub unfolded_batches: usize,
    /// About how much room they take.
    pub unfolded_bytes: usize,
    /// How many runs of batches are counted ahead of an earlier batch of their writer's, which has not come.
    pub early_batches: usize,
    /// The other keepers that do not answer.
    pub silent: Vec<u16>,
    /// The keepers whose state this one has yet to cover since its disk came into doubt.
    pub awaited: Vec<u16>,
    /// Whether it can fold: with all its keepers, or under a pact with the one that answers.
    pub folding: bool,
    /// The keepers that lack something that was folded without them.
    pub behind: Vec<u16>,
    /// By how much, summed over its keys, its published totals exceed what this keeper has counted.
    pub uncounted: u64,
    /// By how much totals that have outlived their writes stand above the counts, summed over the keys.
    /// They may be totals of several ledgers together. They hide as many later updates.
    #[serde(default)]
    pub lost: u64,
    /// The keeper without which a pact folds now.
    #[serde(default)]
    pub left_out: Option<u16>,
    /// Its writes are not called safe until it is sealed or restored, as it is `destroyed`.
    #[serde(default)]
    pub awaits_seal: bool,
    /// It counts nothing more. Its writers are those that have handed over updates in doubt.
    pub sealed: bool,
    /// All its keepers' disks were lost. Its totals survive, but nothing written to it is safe.
    pub destroyed: bool,
    /// This keeper is fetching from its mates what is not yet exported.
    #[serde(default)]
    pub copying_export: bool,
}

/// Totals since the cluster began, which fall only when days close. An edge that has lower ones than another lags.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// Edits of tables, counted by the column.
    pub edits: u64,
    /// All that was added to counters, and the changes of sets and flags.
    pub updates: u64,
}

/// What an edge's process has cost since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProcessCost {
    /// The user and system time of all its threads.
    pub cpu_ms: u64,
    /// Its resident memory.
    pub memory_bytes: u64,
    /// The most that it has ever had resident.
    pub memory_peak_bytes: u64,
}

/// Bytes between edges, in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    /// All that crossed the sockets, TLS included.
    pub wire_bytes: u64,
    /// The messages that carried devices' batches. The rest of `wire_bytes` is gossip.
    pub batch_bytes: u64,
}
