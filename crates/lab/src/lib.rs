//! Benchmarks, load and checks.

pub mod audit;
pub mod compare;
pub mod crowd;
pub mod fault;
pub mod flow;
pub mod gossip;
pub mod load;
pub mod phone;
pub mod sim;
pub mod workload;
