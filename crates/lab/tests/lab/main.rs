//! The lab's tests.

mod attached;
mod audit;
mod cluster_faults;
#[path = "../stories/command.rs"]
mod command;
mod compare;
mod doctored;
mod flow;
mod load;
mod machine_faults;
mod model;
mod phone;
mod workload;
