//! What may be shown, and to whom: this edge's readers, devices, and other edges.

pub(super) mod barrier;
pub(super) mod showing;
pub(super) mod third_disks;
pub(super) mod withheld;
