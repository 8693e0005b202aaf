//! What an application is told of a sync.

/// How a sync ended, if any edge served it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct SyncReport {
    /// The URL of the edge that served it.
    pub edge: String,
    /// Every write made before the sync is safe. If not, the edge has them but is cut off, or some
    /// are in doubt. After that no sync is safe until the application has discarded those.
    pub safe: bool,
    /// How many of all the device's writes are in doubt. Syncing again
    /// does not change them.
    pub in_doubt: u64,
    /// How many writes the edge has declined for now. Later ones go on without them, and each sync
    /// offers them again. See `Device::undelivered`.
    #[serde(skip_serializing_if = "is_zero")]
    pub waiting: u64,
    /// How many writes are refused for good. No sync is safe until the application
    /// has discarded them.
    #[serde(skip_serializing_if = "is_zero")]
    pub refused: u64,
    /// The writes are not safe because this ledger has lost all its disks. They wait
    /// until an operator seals it. None is lost meanwhile.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub short_ledger: Option<u16>,
    /// Every subscription is as current as the edge's. If not, the edge is catching up, or cannot yet
    /// tell whether something that the device has is lost; or see `denied` and `suspended`.
    pub current: bool,
    /// Why no edge would make the device current: its role is unknown, or may not read a subscription.
    pub denied: Option<String>,
    /// The device keeps its last rows of this view, which has outgrown its room at the edge. It
    /// returns once an operator has made it smaller.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub suspended: Option<String>,
    /// How many times an edge was tried.
    pub attempts: u32,
    /// Bytes sent, with TLS and HTTP, in all attempts, to edges and to caches.
    pub bytes_up: u64,
    /// Bytes received, likewise.
    pub bytes_down: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// How far a sync has come. It is told before each request, and as the parts of a pack arrive.
#[derive(Clone, Copy, Debug)]
pub struct SyncProgress<'a> {
    /// The URL of the edge that is being tried.
    pub edge: &'a str,
    /// Which attempt this is, from 1.
    pub attempt: u32,
    /// How many updates are still to be sent to it.
    pub unsent: u64,
    /// Bytes sent so far.
    pub bytes_up: u64,
    /// Bytes received so far.
    pub bytes_down: u64,
}
