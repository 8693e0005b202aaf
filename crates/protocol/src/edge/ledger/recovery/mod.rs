//! Keeping three whole copies of a book while keepers are wiped, fall silent or move.

pub(super) mod adoption;
pub(super) mod given_up;
pub(super) mod histories;
mod laggard;
pub(super) mod late_copy;
pub(super) mod moving;
pub(super) mod pact;
pub(super) mod restore_log;
pub(super) mod restored;
pub(super) mod retained_log;
pub(super) mod third_copy;
