//! Benchmarks, load and checks.

pub mod audit;
pub mod crowd;
pub mod fault;
pub mod gossip;
pub mod image;
#[expect(missing_docs, reason = "its parts are public only for the comparisons")]
pub mod load;
pub mod phone;
pub mod workload;
