//! *Spare* values: large values that a device keeps after their rows have left its view.
//!
//! Rows often come back, and a third of a long download is then values that the device once had. No
//! two devices have the same spares, and an edge is not told which. It is told their size. If that is
//! enough to hold every value that came back, the pack has none of those, and the device asks by name for
//! any that it lacks.
//!
//! Invariant: a spare goes when its cell is overwritten or its row deleted, and all go when the view's
//! edition is replaced. A slice has none, since a row that leaves it may no longer be read.

/// Spares take at most the size of the values in use divided by this, and at most [`BYTES_MAX`].
const USED_PER_SPARE: usize = 5;
const BYTES_MAX: usize = 2 << 20;

/// How many bytes of spares a device may keep beside `used_bytes` of large values that its rows use.
pub fn room_bytes(used_bytes: usize) -> usize {
    BYTES_MAX.min(used_bytes / USED_PER_SPARE)
}
