//! The lab's tests.

mod audit;
mod cluster_faults;
mod doctored;
mod machine_faults;
mod model;
mod phone;
mod starved;
mod workload;
