//! The sync loop: which edge to try and when, what to make of its answers, and where packs come from.
//!
//! It is written as `async` functions that await only their [`Shell`]. A shell that blocks runs them
//! with [`run_blocking`], and one in a browser suspends them. Neither needs a runtime.

mod backoff;
mod connection;
mod edges;
mod failover;
mod neighbourhood;
mod network;
mod packs;
mod report;
mod retry;
mod run;
mod shell;
mod silence;
mod sources;

pub use backoff::Backoff;
pub use edges::WrongUrl;
pub use failover::{Failover, Reached, first_answer_limit, first_connection_limit};
pub use network::{Network, Platform};
pub use report::{SyncProgress, SyncReport};
pub use retry::{Retry, Schedule};
pub use run::{sync, sync_at};
pub use shell::{
    Body, Commit, Link, Request, Response, SLOW_LINK_BYTES_PER_S, Shell, Stall, Traffic, Waits,
    run_blocking,
};
