//! How a view, or a variable, gets from any edge to a device.
//!
//! An edge keeps nothing about a device. The device's [`Cursor`] is a *frontier*: the edits that
//! some edge had seen when the device last finished a download. A derivation is true until one of
//! its dots dies, so the device needs only the derivations with a dot beyond that frontier, the
//! removed dots, and the bounds. All three merge in any order: sending too much costs bytes, never
//! correctness, and an edge that is behind the device does no harm. One that has *diverged* from it, so
//! that each has edits which the other lacks, first [gets those from the device](crate::RelayRequest).
//! If it cannot, the device takes only removals and counts from its answer.
//!
//! A large value is *named* by the dot of the cell that it came from. It travels only if the edge
//! can tell that the device lacks it, or the device asks for it by name. A device keeps some [`spares`].
//!
//! A download is one or more *rounds*, each of one or more bounded [`Piece`]s. [`DownloadState`]
//! decides what to ask next, and when the pieces add up to a state that an edge really had. The
//! pieces of a large download come as the parts of a pack, which many devices share: see [`Fetch`].
//!
//! A view that reads a token's claims goes the same way, but without removed dots or packs: see [`slice`](mod@slice).

mod download_state;
mod format;
mod pack;
mod publisher;
mod request;
pub mod slice;
pub mod spares;
mod subscriptions;
mod wire;

pub use download_state::{DownloadState, Next};
pub use format::{Bundle, Field, Item, Part, Piece, expand_part};
pub(crate) use pack::apply_keystream;
pub use pack::{Fetch, PACKS_KEPT_BYTES, PackId, PackSizes};
pub use publisher::Publisher;
pub(crate) use request::abridge;
pub use request::{Cursor, Request};
pub use subscriptions::{Offer, Progress, Subscriptions};
pub(crate) use subscriptions::{erased_levels, migrate_views, recall, set_lengths};

/// A piece that cannot be used. Nothing has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DownloadError {
    /// It does not decode, or does not fit the relation.
    #[error("the edge sent a malformed piece of a view; try another edge")]
    Malformed,
    /// It answers a request that is not the current one.
    #[error("this piece answers an earlier request; ask again")]
    Stale,
    /// A part of a pack is not what the edge has named.
    #[error("a part of a pack is damaged; fetch it from elsewhere")]
    WrongPart,
}
