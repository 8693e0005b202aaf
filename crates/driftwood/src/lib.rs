//! The library that an application embeds.
//!
//! A [`Device`] is a replica in a folder. It writes and reads with no network, and syncs with any
//! edge of its cluster when it can. Each write is counted exactly once, whatever happens to
//! replies, and even if the folder is restored from a backup or copied.
//!
//! ```
//! use driftwood::{App, Config, Device, Stage, Value};
//!
//! let app = App::from_sql(
//!     "CREATE TABLE plays (song BIGINT PRIMARY KEY, count COUNTER);
//!      GRANT SELECT, INSERT ON plays TO player;",
//! )?;
//! # let folder = tempfile::tempdir()?;
//! # use driftwood_edge::cluster::{Addresses, ClusterFolder};
//! # let cluster = ClusterFolder::create(&folder.path().join("keys"), Addresses::loopback(1)?)?;
//! # let token = cluster.signer()?.mint("ada", "player", 0, std::time::Duration::from_secs(60));
//! # let driftwood_edge::cluster::Profile { edges, ca, token } = cluster.profile(token)?;
//! // The edges' URLs, the cluster's CA certificate and a token come from whoever runs the cluster.
//! let device = Device::open(folder.path().join("device"), Config::new(app, edges, ca, token))?;
//! device.subscribe("plays")?;
//!
//! let write = device.add("plays", 7, 1)?; // On disk when it returns.
//! assert_eq!(device.value("plays", 7)?, Value::Int(1));
//! assert_eq!(device.stage(write)?, Stage::Saved); // `device.sync()` would make it safe.
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod allocator;
mod config;
mod days;
mod device;
mod listener;
mod read;
mod state;
mod sync;
mod write;

pub use allocator::Allocator;
pub use config::Config;
pub use days::Clock;
pub use device::Device;
pub use driftwood_device::sync::{Retry, SyncProgress, SyncReport};
pub use driftwood_device::{Columns, ErrorKind, Event, Operation, read::Answer};
pub use driftwood_flow::{
    self as flow, App, Changes, Date, Key, Numeric, Row, Rows, TallyOp, Timestamp, Uuid, Value,
};
pub use driftwood_lattice as lattice;
pub use driftwood_protocol::device::{DeviceError, Holdup, Stage, Status, Undelivered, WriteId};
pub use driftwood_protocol::{LedgerId, OpenError};
pub use driftwood_store::{Options as StoreOptions, StoreError};
pub use listener::Listener;
pub use sync::BackgroundSync;
pub use write::Write;

/// Why a call to a [`Device`] failed. No failure costs a write that was saved.
pub type Error = driftwood_device::Error<StoreError>;
