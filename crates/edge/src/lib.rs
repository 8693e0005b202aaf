//! The server: the shell that gives the protocol's core a disk, a clock and a network.
//!
//! ```text
//! devices, servers, curl -> http/  -+                  +-> replies
//!                                   +-> driver/ (core, then commit, then output)
//! other edges            -> links/ -+                  +-> links/
//! ```
//!
//! [`serve`] runs an edge as a process, and [`Server`] runs one inside another program.
//! [`cluster`] makes the files and keys that edges need, and [`api`] has the JSON that they speak.

mod budget;
pub mod cluster;
mod connection_limit;
mod driver;
mod failure;
mod http;
mod keyring;
mod link_chains;
mod links;
mod metrics;
pub mod network;
mod options;
mod outside;
mod packs;
mod process;
mod public_certificate;
mod readers;
mod sdk_counts;
mod server;
pub mod signals;
mod socket;
mod threads;
mod ticks;
mod tls;
mod tokens;
mod webhooks;

pub use driftwood_api as api;
pub use http::openapi;
pub use options::ServeOptions;
pub use server::{Allocator, STOP_LIMIT, ServeError, Server, configure_allocator, serve};
pub use tls::client_acceptor;
