//! Sizes and times. None of them affects what is right, only what it costs.

/// Sizes at which an edge changes its ways. A simulation shrinks them, to reach the rare paths.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Children of a node of the tree: more means fewer hops, but more links and more gossip.
    /// It must be the same on every edge.
    pub fan_out: u16,
    /// An edge that sends and receives this many totals in two seconds reports in waves, as rises. With
    /// fewer, the packets and commits that waves add would cost more than they save.
    pub busy_totals: usize,
    /// Gossip longer than this goes piece by piece, so that it cannot clog a link. The slowest link
    /// should carry four pieces in well under three seconds.
    pub piece_bytes: usize,
    /// A page of the edits, rows or carried batches that a peer lacks has a small multiple of this.
    pub page_bytes: usize,
    /// Logs grow at least this large before a checkpoint: more is cheaper, but slower to replay.
    pub log_bytes: usize,
    /// Of the edits that no other edge has, the newest this much are kept one by one. Older ones are merged.
    pub lone_bytes: usize,
    /// Up to this many changed totals are shown at once. More wait a moment, to be shown together.
    pub prompt_cells: usize,
    /// While a keeper is silent, its mates let this much pile up before they fold without it.
    pub unfolded_bytes: usize,
    /// A device then keeps this many of its updates, as their third copy.
    pub retained_updates: u64,
    /// And each of the two keeps this much of the batches that they fold. A dead keeper must fill no disk.
    pub retained_bytes: usize,
    /// Devices are given at most this much of the edits that some edge may lack: the newest.
    pub relay_bytes: usize,
    /// When it makes packs for devices, and how it cuts them.
    pub packs: crate::download::PackSizes,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            fan_out: 7,
            busy_totals: 300_000,
            piece_bytes: 32 << 10,
            page_bytes: 1 << 20,
            log_bytes: 2 << 20,
            lone_bytes: 256 << 10,
            prompt_cells: 512,
            unfolded_bytes: 4 << 20,
            retained_updates: 1 << 16,
            retained_bytes: 16 << 20,
            relay_bytes: 256 << 10,
            packs: Default::default(),
        }
    }
}

/// Between *rounds*, in which an edge merges the totals that it has been sent, reports its own, and
/// says hello on each link. Cap lag is up to one round for each level of the tree, and one more.
pub(super) const ROUND_MS: u64 = 800;
/// Silence after which a peer counts as unreachable: three lost hellos.
pub(super) const SILENCE_MS: u64 = 3200;
/// What is current must reflect all that is five seconds old.
pub(super) const AGE_MAX_MS: u64 = 4800;
/// The longest that a total waits to be shown, if nobody is waiting for it.
pub(super) const SHOW_MS: u64 = ROUND_MS;
/// After which an unanswered message counts as lost.
pub(super) const RETRY_MS: u64 = 1000;
/// After which a client's batch is tried at another edge, so that one paused peer costs little.
pub(super) const DETOUR_MS: u64 = 450;
/// The longest that a client's request waits. Devices give up on an edge after 2 s.
pub(super) const REQUEST_MS: u64 = 1500;
/// Between looks at deadlines, while there are any.
pub(super) const POLL_MS: u64 = 25;
/// The same at an edge that runs late, at most.
pub(super) const LATE_POLL_MS: u64 = 100;
/// The same at an edge that dozes.
pub(super) const DOZING_POLL_MS: u64 = 200;
/// The longest that such an edge lets packets gather while it is slow. Waking for each is a third of its work.
pub(super) const PACKET_GAP_MAX_MS: u64 = 60;
