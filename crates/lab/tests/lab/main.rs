//! The lab's tests.

mod attached;
mod audit;
mod cluster_faults;
mod compare;
mod doctored;
mod flow;
mod load;
mod machine_faults;
mod model;
mod phone;
mod workload;
