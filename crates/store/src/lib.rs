//! What is kept: the database and its witness.
//!
//! A [`Store`] is the protocol's [`Storage`](driftwood_protocol::Storage) on a real disk. Edges and
//! devices both use it.

mod birthmark;
mod boot;
mod copies;
mod database;
mod error;
mod folder;
mod held;
mod in_place;
mod last_commit;
mod lock;
mod log;
mod manifest;
mod pages;
mod redo;
mod room;
mod salvage;
mod seat;
mod snapshot;
mod spare;
mod store;
mod usage;
mod version;
mod witness;

pub use boot::uptime_s;
pub use error::StoreError;
pub use held::Held;
pub use in_place::InPlace;
pub use log::intact_log_bytes;
pub use redo::Replay;
pub use salvage::Wreck;
pub use seat::Seat;
pub use snapshot::{SNAPSHOT_FILE, snapshot, verify_snapshot};
pub use spare::SpareFile;
pub use store::{Options, Store};
pub use usage::{Usage, usage};
pub use witness::{Term, WitnessFlaw, random};
