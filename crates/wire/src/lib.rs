//! The messages that devices and edges exchange. The files in `proto/` are the contract.
//!
//! These types are generated, and have no behaviour. `driftwood-protocol` converts them to and from
//! its own, so a change to an internal or stored struct does not change what is sent.

mod bounded;
mod features;

pub use bounded::{Bounded, Limits, decode};
pub use features::Features;

/// Types that both devices and edges send.
#[allow(missing_docs, clippy::all)]
pub mod common {
    include!(concat!(env!("OUT_DIR"), "/driftwood.common.rs"));
}

/// What a device and an edge say to each other.
#[allow(missing_docs, clippy::all)]
pub mod device {
    include!(concat!(env!("OUT_DIR"), "/driftwood.device.rs"));
}

/// What edges say to each other.
#[allow(missing_docs, clippy::all)]
pub mod edge {
    include!(concat!(env!("OUT_DIR"), "/driftwood.edge.rs"));
}
