//! Syncing: the only part of the library that touches the network.

mod background;
mod backoff;
mod connection;
mod edges;
mod meter;
mod neighbourhood;
mod packs;
mod reuse;
mod run;
mod signal;
mod silence;
mod sources;

pub use background::BackgroundSync;
pub(crate) use run::Network;
pub use run::{SyncProgress, SyncReport};
