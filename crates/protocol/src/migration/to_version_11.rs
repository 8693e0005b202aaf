//! The steps to storage version 11, from the folders of `c662031f`.

use crate::{OpenError, Storage};

/// Rewrites one kind of record. It is given every folder, an edge's or a device's.
type Step = fn(&mut dyn Storage) -> Result<(), OpenError>;

/// In the order in which they run.
pub(super) const STEPS: &[Step] = &[];
