//! How far a device's writes have come.

use crate::LedgerId;

/// Names a write on the device that made it: the count of updates saved up to and including it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub u64);

/// How far a write has come. A later stage is better than an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// On the device's disk.
    Saved,
    /// The cluster's SQL file forbids it to the token under which it was saved, so it does not count.
    /// The device keeps it for the application to read, until that discards it.
    Refused,
    /// Whether the counts have the write cannot be known, and it comes no further. Its ledger lost
    /// all its disks or went back to a backup, or a clone of the device has used its stamp.
    InDoubt,
    /// On two edges' disks, with all that its writer wrote before it, but for what edges have declined.
    Safe,
    /// With all the keepers of its ledger. The device has let go of it.
    Folded,
}

/// A device's counts, over the life of its folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Status {
    /// How many updates have been saved.
    pub saved: u64,
    /// How many of those are safe, up to the first that is only saved. Unless some are in doubt or refused, a write
    /// is safe once this reaches its id.
    pub safe: u64,
    /// How many of those are folded, up to the first that is still to be.
    pub folded: u64,
    /// How many of the saved ones are [in doubt](Stage::InDoubt), and so neither safe nor folded.
    pub in_doubt: u64,
    /// How many of them an edge has declined for now. Later ones go on without them, and `safe` stops at the first.
    pub waiting: u64,
    /// How many of them are [refused](Stage::Refused), and not yet discarded.
    pub refused: u64,
    /// How many writes of rows have had no effect, and are not yet discarded. Each lost to a later write of its
    /// key that had not seen it, or was made on a row that is gone.
    pub overruled: u64,
    /// How many were not yet safe when their day closed, in a tally that is not exported. They count nowhere,
    /// though they are handed over as ever.
    pub expired: u64,
    /// How many operations it has made on a `SET` that its role may not read. Each has no effect if others have
    /// given its key a longer history than a view has brought the device, though it is safe.
    pub blind: u64,
    /// When a sync last ended with the writes safe or in doubt, and the views current, by the caller's clock.
    pub last_sync_ms: Option<u64>,
    /// The ledger that counts the next write.
    pub home: LedgerId,
    /// How many writers the device has taken. Each costs its ledger a mark, for good.
    pub writers: u64,
    /// How many of them turned out to be in use by a clone as well. Updates that the two wrote
    /// under the same stamps were counted once between them, so those may be lost, and are in doubt.
    pub forks: u64,
    /// How often it has taken the cluster's state in place of its own, because something that it had
    /// shown was lost. Its reads go back at no other time. One loss may take a reset for each relation.
    pub resets: u64,
    /// The number of the cluster's version of the application, once an edge has told it.
    pub version: Option<u32>,
}
