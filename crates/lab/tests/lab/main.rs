//! The lab's tests.

mod audit;
mod cluster_faults;
#[path = "../stories/command.rs"]
mod command;
mod doctored;
mod machine_faults;
mod model;
mod phone;
mod workload;
