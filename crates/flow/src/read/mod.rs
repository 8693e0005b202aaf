//! What readers see: the rows of a relation, and how they have changed.

mod bookmark;
mod census;
mod changes;
mod product;
mod rows;
mod snapshot;
mod sorted;
mod watches;

pub use bookmark::Bookmark;
pub(crate) use census::{Census, hash_row};
pub use changes::{Changes, Step};
pub use rows::Rows;
pub use snapshot::Snapshot;
pub(crate) use sorted::Sorted;
pub(crate) use watches::{Form, Watches};
